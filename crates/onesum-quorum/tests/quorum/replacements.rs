//! Replicas that are replaced while their old processes still run.

use onesum_protocol::{AbortReason, Digest};
use onesum_quorum::testing::{TestReplica, build_entries, share_members};
use onesum_quorum::{Refusal, ReplicaError};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn three_replacements_before_or_after_the_release_allow_one_set() {
    for start_process in [TestReplica::start_replacement, TestReplica::start_clone] {
        for is_released_first in [true, false] {
            let (enclave, _, round) = start_round().await;
            let entries = build_entries(&enclave.fixture, &round, 0..1_001);
            let (old_set, new_set) = (share_members(&entries), share_members(&entries[1..]));
            let old_quorum = connect_without(&enclave, &enclave.replicas, 3);
            let new_processes = [0, 1, 2].map(|index| start_process(&enclave.replicas[index]));
            if is_released_first {
                old_quorum
                    .release_key(&round, &old_set, Digest::default())
                    .await
                    .unwrap();
            }
            let mut replicas = enclave.replicas.clone();
            for (index, process) in new_processes.into_iter().enumerate() {
                replicas[index] = process;
                assert!(connect_to(&enclave, &replicas).probe_replicas().await[index].is_ok());
            }

            assert!(
                old_quorum
                    .release_key(&round, &old_set, Digest::default())
                    .await
                    .is_err()
            );
            let result = connect_without(&enclave, &replicas, 3)
                .release_key(&round, &new_set, Digest::default())
                .await;
            match is_released_first {
                true => assert_other_release(result),
                false => assert_eq!(result.unwrap().0.members.count, 1_000),
            }
            assert_eq!(
                old_quorum.probe_replicas().await[0],
                Err(Refusal::Superseded.into())
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_is_listed_twice_counts_once() {
    let (enclave, quorum, round) = start_round().await;
    let abort = build_abort(&round, AbortReason::TooFewMembers, 0);
    let certificate = quorum.decide_outcome(&abort).await.unwrap();
    let mut replicas = enclave.replicas.clone();
    replicas[2] = replicas[1].clone();
    let misconfigured = connect_without(&enclave, &replicas, 3);
    let error = misconfigured.relay_outcome(&certificate).await.unwrap_err();
    assert!(error.to_string().contains("each replica once"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn two_replacements_form_no_second_quorum_across_a_partition() {
    let (enclave, _, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    for (replaced_index, absent_index) in [(0, 3), (1, 2)] {
        let mut replicas = enclave.replicas.clone();
        replicas[replaced_index] = replicas[replaced_index].start_replacement();
        let quorum = connect_without(&enclave, &replicas, absent_index);
        // Intake goes on.
        fetch_round(&enclave, &quorum, ROUND.next()).await;
        assert!(
            quorum
                .release_key(&round, &members, Digest::default())
                .await
                .is_err()
        );
        assert_eq!(
            quorum.probe_replicas().await[replaced_index],
            Err(ReplicaError::NotAdmitted)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn two_replacements_at_once_become_voters_only_once_an_old_process_is_stopped() {
    let (enclave, _, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    for replica in &mut replicas[..2] {
        *replica = replica.start_replacement();
    }
    let quorum = connect_to(&enclave, &replicas);
    for _ in 0..2 {
        let states = quorum.probe_replicas().await;
        assert_eq!(states[..2], [const { Err(ReplicaError::NotAdmitted) }; 2]);
    }
    replicas[0].declare_predecessor_stopped();
    quorum.probe_replicas().await;
    let states = quorum.probe_replicas().await;
    assert!(states.iter().all(Result::is_ok), "{states:?}");
}

#[tokio::test(start_paused = true)]
async fn replacement_that_cannot_become_a_voter_does_not_supersede_the_original() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[3].stop();
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    let states = connect_to(&enclave, &replicas).probe_replicas().await;
    assert_eq!(states[0], Err(ReplicaError::NotAdmitted));

    enclave.replicas[0].restart();
    let abort = build_abort(&round, AbortReason::TooFewMembers, 0);
    assert_eq!(decide_outcome(&quorum, &abort).await, abort);
}

#[tokio::test(start_paused = true)]
async fn replicas_that_return_to_their_former_hosts_form_no_quorum() {
    for replaced_at_once in [1, 2] {
        let (enclave, _, round) = start_round().await;
        let mut replicas = enclave.replicas.clone();
        for first_index in (0..4).step_by(replaced_at_once) {
            for replica in &mut replicas[first_index..][..replaced_at_once] {
                replica.stop();
                *replica = replica.start_replacement();
            }
            if replaced_at_once == 2 {
                replicas[first_index + 1].declare_predecessor_stopped();
            }
            let quorum = connect_to(&enclave, &replicas);
            quorum.probe_replicas().await;
            assert!(quorum.probe_replicas().await.iter().all(Result::is_ok));
        }
        let abort = build_abort(&round, AbortReason::TooFewMembers, 0);
        decide_outcome(&connect_to(&enclave, &replicas), &abort).await;

        for start_process in [
            TestReplica::restart,
            TestReplica::reboot,
            TestReplica::declare_predecessor_stopped,
        ] {
            (enclave.replicas.iter()).for_each(|replica| start_process(replica));
            let quorum = enclave.connect();
            quorum.probe_replicas().await;
            let states = quorum.probe_replicas().await;
            assert!(states.iter().flatten().count() < 3, "{states:?}");
            assert_eq!(states[..2], [const { Err(ReplicaError::Replaced) }; 2]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_can_return_to_its_former_host() {
    let (enclave, quorum, _) = start_round().await;
    let mut replicas = enclave.replicas.clone();
    replicas[0] = replicas[0].start_replacement();
    replicas[0].declare_predecessor_stopped();
    assert!(
        connect_without(&enclave, &replicas, 3)
            .probe_replicas()
            .await[0]
            .is_ok()
    );
    enclave.replicas[0].restart();
    assert!(quorum.probe_replicas().await[0].is_ok());
}
