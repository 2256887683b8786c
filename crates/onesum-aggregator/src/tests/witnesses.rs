//! A device's witness halts an epoch exactly if the replicas lack what it shows.

use onesum_protocol::api::{self, ErrorCode, Problem};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Document, MemberList, RoundNumber, Witness};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, TestNode, get_code, send};

pub async fn post_witness(node: &TestNode, witness: &Witness) -> Result<(), Problem> {
    let request = node.http.post([&node.url, api::WITNESS_PATH].concat());
    send(request.body(witness.to_bytes())).await.map(drop)
}

pub fn witness_outcome(fixture: &Fixture, round: u64) -> Witness {
    let round = fixture.derive_round(RoundNumber(round));
    let outcome = fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    Witness {
        epochs: fixture.trust.task.to_chain(),
        outcome: Some(fixture.certify(outcome)),
        descriptor: None,
    }
}

/// Returns a descriptor of round 1 that the replicas do not hold.
pub fn witness_other_descriptor(fixture: &Fixture) -> Witness {
    let mut descriptor = *fixture.derive_round(RoundNumber::FIRST).descriptor();
    descriptor.selection_seed = [7; 32];
    Witness {
        epochs: fixture.trust.task.to_chain(),
        outcome: None,
        descriptor: Some(fixture.certify(descriptor)),
    }
}

fn witness_chain(fixture: Fixture) -> Witness {
    Witness {
        epochs: fixture.trust.task.to_chain(),
        ..Witness::default()
    }
}

async fn read_witnessed_round(cluster: &Cluster) -> Option<u64> {
    Some(
        cluster
            .read_head()
            .await
            .rollback?
            .value
            .find_last_round()?
            .0,
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_service_itself_served_halts_nothing() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let mut witnesses = vec![Witness::default()];
    for round in [1, 2].map(RoundNumber) {
        let descriptor = *cluster.fetch_open_round(&node).await.descriptor();
        cluster.close_round().await;
        witnesses.push(Witness {
            outcome: Some(
                cluster
                    .fetch_outcome(&node, round)
                    .await
                    .certificate()
                    .clone(),
            ),
            descriptor: Some(cluster.enclave.fixture.certify(descriptor)),
            epochs: cluster.trust().task.to_chain(),
        });
    }
    for witness in &witnesses {
        post_witness(&node, witness).await.unwrap();
    }
    assert_eq!(read_witnessed_round(&cluster).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_witness_is_refused_and_halts_nothing() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let mut witness = witness_outcome(&cluster.enclave.fixture, 5);
    witness.outcome.as_mut().unwrap().statement.descriptor.round = RoundNumber(6);
    let result = post_witness(&node, &witness).await;
    assert_eq!(get_code(result), Some(ErrorCode::InvalidSignature));
    assert_eq!(read_witnessed_round(&cluster).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_evidence_halts_every_node() {
    let builders: [fn(&Fixture) -> Witness; 5] = [
        // As long as eight links with 64 tasks.
        |fixture| {
            let recover = |fixture: Fixture, count| fixture.recover(None, count);
            let witness = witness_chain((1..=50).fold(fixture.clone(), recover));
            assert!(witness.to_bytes().len() > 52 << 10);
            witness
        },
        |fixture| witness_outcome(fixture, 1),
        witness_other_descriptor,
        |fixture| witness_chain(fixture.recover(None, 1)),
        |fixture| {
            witness_chain(
                fixture.change_roster(None, |next| next.trust.measurements.push(Digest([7; 32]))),
            )
        },
    ];
    for build_witness in builders {
        let cluster = Cluster::new(1);
        let witness = build_witness(&cluster.enclave.fixture);
        let nodes = [cluster.start_node().await, cluster.start_node().await];
        post_witness(&nodes[0], &witness).await.unwrap();
        for node in &nodes {
            let problem = wait_for_value(async || node.get(api::CURRENT_ROUND_PATH).await.err());
            assert!(problem.await.detail.contains("onesum recover"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halt_keeps_the_furthest_evidence() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    for (round, expected_round) in [(3, 3), (7, 7), (5, 7)] {
        let witness = witness_outcome(&cluster.enclave.fixture, round);
        post_witness(&node, &witness).await.unwrap();
        assert_eq!(read_witnessed_round(&cluster).await, Some(expected_round));
    }
}
