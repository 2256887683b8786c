//! The generation of a ratchet, with crashes, competing aggregators, and lost or copied disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::future::join_all;
use onesum_protocol::{AbortReason, Hashable, Outcome};
use onesum_quorum::testing::{TestReplica, TestReplicas, recover_without};
use onesum_quorum::{
    LinkError, LinkReply, Quorum, QuorumError, Refusal, ReplicaError, ReplicaLink,
};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn generation_needs_all_four_and_exports_no_ratchet() {
    let enclave = TestReplicas::without_ratchet(|_| {});
    let quorum = enclave.connect();
    enclave.replicas[3].stop();
    quorum.generate_ratchet().await.unwrap_err();
    assert_eq!(
        quorum.probe_replicas().await[0],
        Err(ReplicaError::AwaitsGeneration)
    );

    enclave.replicas[3].restart();
    quorum.generate_ratchet().await.unwrap();
    assert_all_vote(&enclave).await;
    for replica in &enclave.replicas {
        assert_eq!(fetch_status(replica).unwrap().ratchet_export_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn generation_survives_a_restart_or_a_lost_disk_after_any_request() {
    let faults: [fn(&[Arc<TestReplica>; 4]); 4] = [
        |replicas| replicas.iter().for_each(|replica| replica.restart()),
        |replicas| replicas[1].restart(),
        |replicas| replicas[0].wipe(),
        |replicas| replicas[3].wipe(),
    ];
    for fault in faults {
        for request_limit in 1.. {
            let enclave = TestReplicas::without_ratchet(|_| {});
            if connect_until(&enclave, request_limit)
                .generate_ratchet()
                .await
                .is_ok()
            {
                assert!(request_limit > 40);
                break;
            }
            wait_until_idle().await;
            fault(&enclave.replicas);
            // A replica that stored the ratchet before it lost its disk has used up its permit.
            enclave.permit_epoch();
            enclave.connect().generate_ratchet().await.unwrap();
            assert_all_vote(&enclave).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn competing_aggregators_generate_one_ratchet() {
    for seed in 0..20 {
        let enclave = TestReplicas::without_ratchet(|_| {});
        let run_aggregator = async |aggregator_index| {
            let mut links = enclave.to_links();
            for (replica_index, link) in (0..).zip(&mut links) {
                *link = delay_link(link.clone(), [seed, aggregator_index, replica_index]);
            }
            let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
            let (result, _) = tokio::join!(quorum.generate_ratchet(), quorum.probe_replicas());
            result.unwrap();
        };
        join_all((0..3).map(run_aggregator)).await;
        assert_all_vote(&enclave).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_current_or_copied_state_stops_a_second_generation() {
    for keep_state in [TestReplica::restart, TestReplica::restart_from_copy] {
        let (mut enclave, quorum, _) = start_round().await;
        enclave.replicas[1..]
            .iter()
            .for_each(|replica| replica.wipe());
        keep_state(&enclave.replicas[0]);
        enclave.permit_epoch();
        quorum.generate_ratchet().await.unwrap_err();
        assert_eq!(quorum.probe_replicas().await[1], Err(ReplicaError::Empty));

        enclave.fixture = enclave.fixture.recover(None, ROUND.advance_by(10));
        enclave.permit_epoch();
        enclave.connect().generate_ratchet().await.unwrap();
        assert_all_vote(&enclave).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ratchet_of_the_absent_replica_stops_a_second_generation() {
    let mut enclave = TestReplicas::new(1);
    enclave.fixture = recover_without(&enclave.fixture, ROUND.advance_by(10), 3);
    enclave.permit_epoch();
    enclave.replicas[3].permit_epoch(&enclave.fixture.trust.task);
    let quorum = enclave.connect();
    quorum.generate_ratchet().await.unwrap();
    assert_all_vote(&enclave).await;
    (enclave.replicas[..3].iter()).for_each(|replica| replica.wipe());
    enclave.permit_epoch();
    quorum.generate_ratchet().await.unwrap_err();
    assert_eq!(quorum.probe_replicas().await[0], Err(ReplicaError::Empty));

    // If it is cut off meanwhile, it does not show as a voter beside the second ratchet.
    let partitioned = connect_without(&enclave, &enclave.replicas, 3);
    partitioned.generate_ratchet().await.unwrap();
    let quorum = enclave.connect();
    quorum.require_ratchet(quorum.fetch_ratchet_id().await.unwrap());
    let states = quorum.probe_replicas().await;
    assert!(states[..3].iter().all(Result::is_ok) && states[3].is_err());
}

#[tokio::test(start_paused = true)]
async fn state_of_a_deployment_with_the_same_keys_cannot_vote() {
    let (enclave, _, _) = start_round().await;
    let quorum = enclave.connect();
    let other_disk = enclave.replicas[0].take_snapshot();
    enclave.replicas.iter().for_each(|replica| replica.wipe());
    enclave.permit_epoch();
    quorum.generate_ratchet().await.unwrap();
    assert_all_vote(&enclave).await;
    enclave.replicas[0].roll_back(&other_disk);
    let states = quorum.probe_replicas().await;
    assert!(states[0].is_err() && states[1..].iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn migrated_task_continues_the_chain_of_its_last_version_1_outcome() {
    let enclave = TestReplicas::without_ratchet(|parameters| parameters.first_round = ROUND.next());
    let (fixture, quorum) = (&enclave.fixture, enclave.connect());
    let Err(QuorumError::NoQuorum { failures }) = quorum.generate_ratchet().await else {
        panic!("the generation needs the previous outcome");
    };
    let first_round = ROUND.next();
    assert_eq!(
        failures[0].1,
        Refusal::NeedPreviousOutcome { first_round }.into()
    );

    let previous = build_abort(&fixture.derive_round(ROUND), AbortReason::TooFewMembers, 0);
    quorum.observe_outcome(&fixture.certify(previous));
    quorum.generate_ratchet().await.unwrap();
    quorum.fetch_announcement(ROUND).await.unwrap_err();
    let round = fetch_round(&enclave, &quorum, first_round).await;
    let unchained = build_abort(&round, AbortReason::TooFewMembers, 0);
    quorum.decide_outcome(&unchained).await.unwrap_err();
    let chained = Outcome {
        previous_digest: previous.digest(),
        ..unchained
    };
    assert_eq!(decide_outcome(&quorum, &chained).await, chained);
}

/// Returns a client that reaches no replica after `request_limit` requests, as if it had crashed.
fn connect_until(enclave: &TestReplicas, request_limit: usize) -> Quorum {
    struct Link(Arc<TestReplica>, Arc<AtomicUsize>, usize);

    #[async_trait::async_trait]
    impl ReplicaLink for Link {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            if self.1.fetch_add(1, Ordering::Relaxed) >= self.2 {
                return Err(LinkError("the aggregator has crashed".into()));
            }
            self.0.send_request(request).await
        }
    }

    let request_count = Arc::<AtomicUsize>::default();
    let links = (enclave.replicas.clone())
        .map(|replica| Arc::new(Link(replica, request_count.clone(), request_limit)) as _);
    Quorum::with_links(enclave.fixture.trust.clone(), links)
}

#[tokio::test(start_paused = true)]
async fn a_first_start_without_faults_exports_no_ratchet() {
    for seed in 0..100 {
        let enclave = TestReplicas::without_ratchet(|_| {});
        let run_aggregator = async |aggregator_index| {
            let mut links = enclave.to_links();
            for (replica_index, link) in (0..).zip(&mut links) {
                *link = delay_link(link.clone(), [seed, aggregator_index, replica_index]);
            }
            let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
            let probing =
                async { while quorum.probe_replicas().await.iter().any(Result::is_err) {} };
            tokio::join!(quorum.generate_ratchet(), probing).0.unwrap();
        };
        join_all((0..3).map(run_aggregator)).await;
        assert_all_vote(&enclave).await;
        assert_eq!(
            (enclave.replicas).map(|replica| fetch_status(&replica).unwrap().ratchet_export_count),
            [0; 4],
            "seed {seed}"
        );
    }
}
