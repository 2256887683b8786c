//! The first link, under restarts, lost disks and competing aggregators.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use onesum_log::{self as log, RecoveryBase};
use onesum_protocol::{Document, RoundNumber};
use onesum_quorum::testing::{TestReplica, TestReplicas};
use onesum_quorum::{LinkRequest, ReplicaError};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn genesis_needs_every_replica_and_then_only_a_quorum() {
    for replica_count in [4, 6] {
        let enclave = TestReplicas::without_genesis(replica_count, |_| {});
        let request = LinkRequest::from_bytes(&enclave.sign_genesis().to_bytes()).unwrap();
        let quorum = enclave.connect();
        enclave.replicas[3].stop();
        assert_eq!(
            expect_failures(quorum.complete_link(&request).await)[0].0,
            3
        );
        assert_eq!(
            quorum.probe_replicas().await[0],
            Err(ReplicaError::AwaitsGenesis)
        );
        assert!(!request.is_in_chain(&quorum.get_trust()));

        enclave.replicas[3].restart();
        let state = quorum.complete_link(&request).await.unwrap();
        assert!(request.is_in_chain(&quorum.get_trust()));
        assert_all_vote(&quorum).await;
        assert!(
            quorum
                .probe_replicas()
                .await
                .into_iter()
                .all(|state| !state.unwrap().needs_repair)
        );
        enclave.replicas[0].set_paused(true);
        assert_eq!(
            enclave.connect().complete_link(&request).await.unwrap(),
            state
        );
    }
}

#[tokio::test(start_paused = true)]
async fn genesis_survives_a_restart_or_a_lost_disk_after_any_request() {
    for (is_wiped, lose_memory) in [
        (false, TestReplica::restart as fn(&_)),
        (true, TestReplica::wipe),
    ] {
        for fault_index in 0..5 {
            let enclave = TestReplicas::without_genesis(4, |_| {});
            let (replica, request_count) = (Arc::clone(&enclave.replicas[1]), AtomicUsize::new(0));
            let mut links = enclave.to_links();
            links[1] = build_link(Arc::clone(&links[1]), move |_, _| {
                if request_count.fetch_add(1, Ordering::Relaxed) == fault_index {
                    lose_memory(&replica);
                }
            });
            let (quorum, request) = (connect_links(&enclave, links), enclave.sign_genesis());
            if quorum.complete_link(&request).await.is_err() {
                // The others have signed a link with the lost key, which uses up its count.
                assert!(is_wiped);
                let LinkRequest::Recovery { base, .. } = request else {
                    unreachable!()
                };
                let request = sign_again(&enclave, base, 1);
                enclave.permit_link(&request);
                quorum.complete_link(&request).await.unwrap();
            }
            quorum.probe_replicas().await;
            assert_all_vote(&quorum).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn competing_aggregators_complete_one_genesis() {
    for seed in 0..20 {
        let enclave = TestReplicas::without_genesis(4, |_| {});
        let complete_link = async |client_index| {
            let links = (0..).zip(enclave.to_links());
            let links = links.map(|(index, link)| jitter_link(link, [seed, client_index, index]));
            let quorum = connect_links(&enclave, links);
            quorum
                .complete_link(&enclave.sign_genesis())
                .await
                .unwrap()
                .digest()
        };
        let digests = join_all((0..4).map(complete_link)).await;
        assert_eq!(digests, [digests[0]; 4], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_lost_their_disks_sign_no_second_genesis() {
    let (enclave, quorum, _) = start_round().await;
    (enclave.replicas.iter()).for_each(|replica| replica.wipe());
    let new_quorum = quorum.with_trust(enclave.fixture.without_genesis().trust);
    for (_, error) in expect_failures(new_quorum.complete_link(&enclave.sign_genesis()).await) {
        assert!(
            matches!(
                error,
                ReplicaError::LogRefused(log::Refusal::NotPermitted { .. })
            ),
            "{error}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_current_or_copied_state_stops_a_second_genesis() {
    for start_process in [TestReplica::restart, TestReplica::restart_from_copy] {
        let (enclave, quorum, _) = start_round().await;
        start_process(&enclave.replicas[0]);
        (enclave.replicas[1..].iter()).for_each(|replica| replica.wipe());
        let LinkRequest::Recovery { base, .. } = enclave.sign_genesis() else {
            unreachable!()
        };
        let request = sign_again(&enclave, base, 1);
        enclave.permit_link(&request);
        let failures = expect_failures(quorum.complete_link(&request).await);
        assert!(
            matches!(
                failures[..],
                [(0, ReplicaError::LogRefused(log::Refusal::LaterState(_)))]
            ),
            "{failures:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn state_of_a_deployment_with_the_same_keys_cannot_vote() {
    let (enclave, _, round) = start_round().await;
    let mut other = TestReplicas::without_genesis(4, |_| {});
    other.replicas[0].wipe();
    other.complete_link(&other.sign_genesis());
    let mut replicas = enclave.replicas.clone();
    replicas[2] = other.replicas[2].clone();
    let quorum = connect_to(&enclave, &replicas);
    assert_eq!(
        quorum.probe_replicas().await[2],
        Err(ReplicaError::OtherHistory)
    );
    abort_round(&quorum, &round).await;
    assert_all_vote(&other.connect()).await;
    for state in connect_to(&enclave, &other.replicas).probe_replicas().await {
        assert_eq!(state, Err(ReplicaError::OtherHistory));
    }
}

#[tokio::test(start_paused = true)]
async fn migrated_task_starts_at_its_first_round() {
    let first_round = RoundNumber(7);
    let enclave =
        TestReplicas::without_genesis(4, |parameters| parameters.first_round = first_round);
    let quorum = enclave.connect();
    quorum.complete_link(&enclave.sign_genesis()).await.unwrap();
    abort_round(&quorum, &fetch_round(&quorum, first_round).await).await;
}

fn sign_again(enclave: &TestReplicas, base: RecoveryBase, recovery_count: u32) -> LinkRequest {
    let [first, _, third] = &enclave.fixture.owner_keys;
    LinkRequest::sign_recovery(base, recovery_count, [(2, third), (0, first)])
}
