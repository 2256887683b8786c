//! Replicas that begin a new history, beside aggregators and replicas that remain in the old one.

use onesum_enclave::message::MAX_ORDERED_REQUEST_BYTES;
use onesum_log::{self as log, CertifiedState};
use onesum_protocol::AbortReason::TooFewMembers;
use onesum_protocol::{Document, Hashable, ROUNDS_PER_RECOVERY, RoundNumber};
use onesum_quorum::testing::{TestReplica, TestReplicas};
use onesum_quorum::{LinkRequest, Quorum, QuorumError, Refusal, ReplicaError};

use crate::harness::*;
use crate::watermarks::sign_watermark;

/// The first round after the first recovery.
const FIRST_ROUND: RoundNumber = RoundNumber(ROUNDS_PER_RECOVERY + 1);

#[tokio::test(start_paused = true)]
async fn recovery_erases_the_old_rounds_and_continues_the_chain_of_outcomes() {
    let (enclave, old_quorum, round) = start_round().await;
    let last_outcome = abort_round(&old_quorum, &round).await;
    let cohort = Cohort::new(
        &enclave,
        &fetch_round(&old_quorum, ROUND.next()).await,
        0..1_000,
    );
    cohort.release_sums(&old_quorum).await.unwrap();
    (enclave.replicas[..2].iter()).for_each(|replica| replica.wipe());

    let quorum = enclave.connect();
    quorum
        .complete_link(&permit_recovery(&enclave, &old_quorum, &[]))
        .await
        .unwrap();
    (enclave.replicas.iter()).for_each(|replica| replica.restart());
    assert_all_vote(&quorum).await;
    expect_failures(cohort.release_sums(&old_quorum).await);
    let error = cohort.release_sums(&quorum).await.err();
    assert!(
        matches!(
            error,
            Some(QuorumError::RoundFinished {
                next_round: FIRST_ROUND
            })
        ),
        "{error:?}"
    );
    for state in old_quorum.probe_replicas().await {
        assert_eq!(
            state,
            Err(ReplicaError::LaterEpoch(Box::new(quorum.get_trust())))
        );
    }

    let first_round = fetch_round(&quorum, FIRST_ROUND).await;
    expect_failures(
        quorum
            .decide_outcome(&build_abort(&first_round, TooFewMembers, 0))
            .await,
    );
    assert_eq!(
        abort_round(&quorum, &first_round).await.previous_digest,
        last_outcome.digest()
    );
    old_quorum.bind_trust(&quorum.get_trust());
    assert_all_vote(&old_quorum).await;
}

/// Each bit of the mask says whether that replica has adopted the recovery.
#[tokio::test(start_paused = true)]
async fn old_history_decides_only_with_three_replicas_that_have_not_left_it() {
    for mask in 0..16_u8 {
        let (enclave, old_quorum, round) = start_round().await;
        let request = permit_recovery(&enclave, &old_quorum, &[]);
        let mut copy = clone_replicas(&enclave);
        let state = copy.complete_link(&request);
        for (index, replica) in enclave.replicas.iter().enumerate() {
            if mask >> index & 1 == 1 {
                send_log_request(
                    replica,
                    log::Request::AdoptState(Box::new(state.certified().clone())),
                );
                replica.restart();
            }
        }
        let result = old_quorum
            .decide_outcome(&build_abort(&round, TooFewMembers, 0))
            .await;
        assert_eq!(result.is_ok(), mask.count_ones() <= 1, "{mask:04b}");
        assert_eq!(old_quorum.get_trust().task.recovery_count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn absent_replica_answers_nothing_from_the_old_history_and_joins_with_a_permit() {
    for absent_index in 0..4 {
        let (enclave, old_quorum, _) = start_round().await;
        let absent = enclave.replicas[absent_index].clone();
        let request = permit_recovery(&enclave, &old_quorum, &[absent_index as u8]);
        let quorum = connect_without(&enclave, &enclave.replicas, absent_index);
        quorum.complete_link(&request).await.unwrap();

        let quorum = old_quorum.with_trust(quorum.get_trust());
        let proposal_digest = request.to_proposal().digest();
        let refusal = ReplicaError::from(Refusal::RecoveryNotPermitted { proposal_digest });
        assert_eq!(
            quorum.probe_replicas().await[absent_index],
            Err(refusal.clone())
        );
        assert!(fetch_round(&quorum, FIRST_ROUND).await.round_keys()[absent_index].is_none());
        let watermark = sign_watermark(&enclave, FIRST_ROUND, 0);
        let swap_watermark =
            || quorum.swap_watermark(absent_index as u8, None, watermark.clone(), |_| true);
        assert_eq!(swap_watermark().await, Err(refusal));
        assert_eq!(absent.read_state().unwrap().state.recovery_count, 0);

        absent.permit_link(proposal_digest);
        assert_all_vote(&quorum).await;
        assert_eq!(swap_watermark().await.unwrap().held, Some(watermark));
    }
}

#[tokio::test(start_paused = true)]
async fn old_or_empty_disk_is_brought_to_the_last_of_a_long_chain() {
    let (mut enclave, quorum, _) = start_round().await;
    let old_disk = enclave.replicas[0].take_snapshot();
    let old_host = enclave.replicas[0].start_clone();
    let mut state = quorum.get_state().unwrap();
    for recovery_count in 1..=64 {
        state =
            enclave.complete_link(&enclave.sign_recovery(state.certified(), recovery_count, &[]));
    }
    assert!(state.certified().to_bytes().len() <= MAX_ORDERED_REQUEST_BYTES / 2);
    let quorum = enclave.connect();
    assert_all_vote(&quorum).await;
    // A host that detects the old disk offers it as a copy.
    enclave.replicas[0].roll_back(&old_disk);
    enclave.replicas[0].restart_from_copy();
    assert_all_vote(&enclave.connect()).await;

    // Otherwise only the host's record tells it from the disk of a replica whose history still runs.
    enclave.replicas[0].roll_back(&old_disk);
    assert_all_vote(&enclave.connect()).await;
    enclave.replicas[0].wipe();
    assert_all_vote(&quorum).await;
    let state = connect_to(&enclave, &[&[old_host], &enclave.replicas[1..]].concat())
        .probe_replicas()
        .await
        .swap_remove(0);
    assert!(
        matches!(
            state,
            Err(ReplicaError::Refused(Refusal::RecoveryNotPermitted { .. }))
        ),
        "{state:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn recovered_copy_leaves_the_members_of_the_original_in_their_history() {
    let (original, quorum, round) = start_round().await;
    let copy = start_recovered_copy(&original, &quorum);
    // A reboot leaves a state unconfirmed, but live.
    original.replicas[2].reboot();
    let mixed_quorum = connect_to(
        &copy,
        &[&copy.replicas[..2], &original.replicas[2..]].concat(),
    );
    for state in &mixed_quorum.probe_replicas().await[2..] {
        assert!(
            matches!(
                state,
                Err(ReplicaError::Refused(Refusal::RecoveryNotPermitted { .. }))
            ),
            "{state:?}"
        );
    }
    assert_all_vote(&quorum).await;
    abort_round(&quorum, &round).await;
}

#[tokio::test(start_paused = true)]
async fn recovered_copy_leaves_an_empty_replica_of_the_original_in_its_history() {
    let (original, quorum, _) = start_round().await;
    let copy = start_recovered_copy(&original, &quorum);
    original.replicas[3].wipe();
    let mixed_quorum = connect_to(
        &copy,
        &[&copy.replicas[..3], &original.replicas[3..]].concat(),
    );
    let proposal_digest = copy.fixture.trust.task.links()[1].link.proposal.digest();
    assert_eq!(
        mixed_quorum.probe_replicas().await[3],
        Err(Refusal::RecoveryNotPermitted { proposal_digest }.into())
    );
    assert_all_vote(&quorum).await;
}

#[tokio::test(start_paused = true)]
async fn recovered_copy_leaves_a_new_replica_that_its_roster_lacks_to_the_original() {
    let (original, quorum, _) = start_round().await;
    let copy = start_recovered_copy(&original, &quorum);
    let root_secret = onesum_enclave::Secret::from_bytes([7; 32]);
    let platform_key = onesum_protocol::SigningKey::generate();
    let replica = original.replicas[0].start_new_replica(3, root_secret, platform_key);
    let adopt_state = |deployment: &TestReplicas| {
        let state = Box::new(deployment.replicas[0].read_state().unwrap());
        let request = onesum_enclave::message::Request::Log(log::Request::AdoptState(state));
        replica.handle_request(&request);
        replica.read_state()
    };
    assert!(adopt_state(&copy).is_none());
    assert!(adopt_state(&original) == original.replicas[0].read_state());
}

#[tokio::test(start_paused = true)]
async fn owners_alone_cannot_end_a_history() {
    let (enclave, quorum, round) = start_round().await;
    let certified = get_certified(&quorum);
    let [request, other] = [1, 2].map(|count| enclave.sign_recovery(&certified, count, &[]));
    // One hostile host permits it, and another has permitted a different recovery.
    enclave.replicas[0].permit_link(request.to_proposal().digest());
    enclave.replicas[1].permit_link(other.to_proposal().digest());
    let proposal_digest = request.to_proposal().digest();
    let refusal = ReplicaError::from(log::Refusal::NotPermitted { proposal_digest });
    let failures = expect_failures(enclave.connect().complete_link(&request).await);
    assert_eq!(failures, [1, 2, 3].map(|index| (index, refusal.clone())));
    abort_round(&quorum, &round).await;
}

#[tokio::test(start_paused = true)]
async fn permitted_recovery_cannot_drop_an_outcome() {
    let (enclave, quorum, round) = start_round().await;
    let request = permit_recovery(&enclave, &quorum, &[]);
    abort_round(&quorum, &round).await;
    wait_until_idle().await;
    for (_, error) in expect_failures(quorum.complete_link(&request).await) {
        assert!(
            matches!(error, ReplicaError::LogRefused(log::Refusal::LaterState(_))),
            "{error}"
        );
    }
    assert_all_vote(&quorum).await;
}

#[tokio::test(start_paused = true)]
async fn inspection_reads_any_history_and_changes_no_replica() {
    let (original, quorum, round) = start_round().await;
    abort_round(&quorum, &round).await;
    let copy = start_recovered_copy(&original, &quorum);
    original.replicas[1].wipe();
    original.replicas[2].restart_from_copy();
    let replicas = [&original.replicas[..3], &copy.replicas[3..]].concat();
    let inspector = connect_to(&original, &replicas);
    for (index, (recovery_count, is_member)) in (0..).zip([
        (Some(0), true),
        (None, false),
        (Some(0), false),
        (Some(1), true),
    ]) {
        let records = inspector.inspect_replica(index).await.unwrap();
        assert_eq!(
            records.state.map(|state| state.state().recovery_count),
            recovery_count
        );
        assert_eq!(
            records.trust.task.recovery_count(),
            recovery_count.unwrap_or(0)
        );
        assert_eq!(records.is_member, is_member);
        assert_eq!(
            records.last_outcome,
            recovery_count.and(quorum.get_last_outcome())
        );
    }
    assert_eq!(original.replicas[1].read_state(), None);
}

fn get_certified(quorum: &Quorum) -> CertifiedState {
    quorum.get_state().unwrap().certified().clone()
}

fn permit_recovery(enclave: &TestReplicas, quorum: &Quorum, absent_indexes: &[u8]) -> LinkRequest {
    let request = enclave.sign_recovery(&get_certified(quorum), 1, absent_indexes);
    enclave.permit_link(&request);
    request
}

fn clone_replicas(enclave: &TestReplicas) -> TestReplicas {
    TestReplicas {
        fixture: enclave.fixture.clone(),
        replicas: enclave
            .replicas
            .iter()
            .map(|replica| replica.start_clone())
            .collect(),
    }
}

/// Copies the files of every replica of `original` to other hosts, and recovers those.
fn start_recovered_copy(original: &TestReplicas, quorum: &Quorum) -> TestReplicas {
    let mut copy = clone_replicas(original);
    (copy.replicas.iter()).for_each(|replica| TestReplica::restart_from_copy(replica));
    copy.complete_link(&copy.sign_recovery(&get_certified(quorum), 1, &[]));
    copy
}
