//! The rules by which one replica accumulates certified batches.

use std::slice;

use onesum_enclave::message::{MAX_APPEND_BATCH_COUNT, Refusal, Reply, Request};
use onesum_protocol::{BatchView, CertifiedBatch, Envelope, MemberSet, ModelDigest, Release};

use crate::common::*;

#[test]
fn first_batch_pins_the_model_until_a_reset() {
    let other = Members::certify(&FOUR, FOUR.fetch_round(ROUND), &[1..1_000, 1_000..1_001]);
    let mut replica = FED.replicas[0].clone();
    let last_batch = other.select_batches(999..1_000);
    let request = build_append(&other.round, 0, RELEASE.members, &last_batch);
    assert_eq!(
        expect_refusal(&replica, &request),
        Refusal::OtherModel(MODEL)
    );
    let mixed = [MEMBERS.select_batches(1_001..1_002), last_batch].concat();
    let refusal = expect_refusal(
        &replica,
        &build_append(&other.round, 0, RELEASE.members, &mixed),
    );
    assert!(
        matches!(refusal, Refusal::InvalidBatch { index: 1, .. }),
        "{refusal}"
    );

    replica.handle_request(&build_reset(1_000));
    other.feed_replica(&mut replica, 0..1_000);
    let release = describe_release(&replica, ROUND, other.get_set(1_000));
    assert_eq!(
        [RELEASE.model_digest, release.model_digest],
        [MODEL, ModelDigest::NONE]
    );
    let relabelled = Release {
        model_digest: MODEL,
        ..release
    };
    let request = build_vote_request(&FED, build_release_command(Some(relabelled)));
    assert_eq!(expect_refusal(&replica, &request), Refusal::ReleaseMismatch);
}

#[test]
fn bad_request_is_refused_whole() {
    let [first, second, third] =
        [1_000, 1_001, 1_002].map(|index| MEMBERS.select_batches(index..index + 1).remove(0));
    let append = |batches: &[CertifiedBatch]| {
        let mut replica = FED.replicas[0].clone();
        let reply =
            replica.handle_request(&build_append(&MEMBERS.round, 0, RELEASE.members, batches));
        assert_eq!(describe_release(&replica, ROUND, RELEASE.members), *RELEASE);
        match reply {
            Reply::Refused(refusal) => refusal,
            reply => panic!("expected a refusal, got {reply:?}"),
        }
    };
    let to_duplicate =
        |batch: &CertifiedBatch| Refusal::DuplicateDevice(batch.members[0].entry.device_id());
    let held = MEMBERS.select_batches(999..1_000).remove(0);
    assert_eq!(append(&[first.clone(), held.clone()]), to_duplicate(&held));
    assert_eq!(
        append(&[first.clone(), first.clone()]),
        to_duplicate(&first)
    );
    let other_round = Members::certify(&FOUR, fetch_round(&FOUR, ROUND.next()), &[2_000..2_001]);
    let refusal = append(&[first.clone(), other_round.batches[0].clone()]);
    assert!(
        matches!(refusal, Refusal::InvalidBatch { index: 1, .. }),
        "{refusal}"
    );
    for batches in [
        vec![first.clone(); MAX_APPEND_BATCH_COUNT + 1],
        MEMBERS.batches[..9].to_vec(),
    ] {
        assert!(matches!(append(&batches), Refusal::Malformed(_)));
    }
    let refusal = append(&[first, second, third]);
    assert!(
        matches!(refusal, Refusal::MemberCountOutOfRange { count: 1_003, .. }),
        "{refusal}"
    );
}

#[test]
fn batch_counts_only_whole_and_with_its_certificate() {
    let edits: [fn(&mut BatchView); 6] = [
        |view| drop(view.members.pop()),
        |view| view.members.swap(0, 1),
        |view| view.row_sums = MEMBERS.batches[1].row_sums.clone(),
        |view| view.certificate.checker_votes.clear(),
        |view| view.certificate.checker_votes = view.certificate.verifier_votes[..1].to_vec(),
        |view| view.certificate = MEMBERS.batches[1].certificate.clone(),
    ];
    for (edit_index, edit) in edits.into_iter().enumerate() {
        let mut request = MEMBERS.build_append(0, 0..1);
        edit(&mut get_batches(&mut request)[0]);
        let refusal = expect_refusal(&FOUR.replicas[0], &request);
        assert!(
            matches!(refusal, Refusal::InvalidBatch { index: 0, .. }),
            "{edit_index}: {refusal}"
        );
    }
}

#[test]
fn missing_envelopes_are_named_through_the_whole_request() {
    let (mut replica, mut request) = (FOUR.replicas[0].clone(), MEMBERS.build_append(0, 0..256));
    for (batch_index, member_index) in [(0, 5), (3, 0), (3, 31), (7, 1)] {
        get_batches(&mut request)[batch_index].members[member_index].envelope = Envelope::Missing;
    }
    let expected = Refusal::NeedSeeds(vec![5, 96, 127, 225]);
    assert_eq!(replica.handle_request(&request), Reply::Refused(expected));
    MEMBERS.feed_replica(&mut replica, 0..256);
}

#[test]
fn stale_append_or_reset_only_reports_progress() {
    let mut replica = FED.replicas[0].clone();
    for request in [
        MEMBERS.build_append(0, 0..1),
        MEMBERS.build_append(0, 0..0),
        build_reset(999),
    ] {
        assert_eq!(
            replica.handle_request(&request),
            Reply::Progress(RELEASE.members)
        );
    }
    assert_eq!(
        replica.handle_request(&build_reset(1_000)),
        Reply::Progress(MemberSet::default())
    );
}

/// Proofs are not stored, so no certificate can be issued again.
#[test]
fn batch_certificate_outlives_its_roster_only_for_the_rounds_that_it_described() {
    let mut deployment = FOUR.clone();
    change_replicas(&mut deployment, &[0]);
    for replica in &mut deployment.replicas[1..] {
        *replica = replica.restart();
        MEMBERS.feed_replica(replica, 0..1_000);
    }
    deployment.decide_command(build_release_command(Some(*RELEASE)));
    assert!(is_accepted(&send_request(
        &deployment.replicas[1],
        &build_key_request(&deployment, ROUND)
    )));
    deployment.decide_command(deployment.build_outcome_command(build_published(&RELEASE)));

    // Round 9 is the first that the new roster described.
    for _ in 2..8 {
        deployment.abort_round();
    }
    for (offset, is_valid) in [(7, true), (8, false)] {
        let round = fetch_round(&deployment, ROUND.advance_by(offset));
        let old_round = onesum_protocol::Round::from_trusted_descriptor(
            FOUR.fixture.trust.task.clone(),
            *round.descriptor(),
        )
        .with_round_keys(round.round_keys().to_vec())
        .with_model(MODEL);
        let batch = Members::certify(&FOUR, old_round, &[0..1])
            .batches
            .remove(0);
        let request = build_append(&round, 1, MemberSet::default(), slice::from_ref(&batch));
        let reply = send_request(&deployment.replicas[1], &request);
        assert_eq!(is_accepted(&reply), is_valid, "{reply:?}");
    }
}

fn get_batches(request: &mut Request) -> &mut Vec<BatchView> {
    match request {
        Request::AppendEntries { batches, .. } => batches,
        _ => unreachable!(),
    }
}

fn build_reset(member_count: usize) -> Request {
    Request::ResetEntries {
        task_id: FOUR.task_id(),
        round: ROUND,
        expected: MEMBERS.get_set(member_count),
    }
}
