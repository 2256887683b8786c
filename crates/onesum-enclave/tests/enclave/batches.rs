//! Signing batches, with faulty uploads and an aggregator that alters and replays them.

use onesum_crypto::testing::{Check, Fault};
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    BatchStatement, DESCRIPTOR_LOOKAHEAD, MAX_BATCH_SIZE, Round, UploadRejection,
};

use crate::common::*;

#[test]
fn two_verifiers_and_the_seed_checkers_certify_a_batch_and_store_nothing() {
    for deployment in [&*FOUR, &*SIX] {
        let (round, fixture) = (fetch_round(deployment, ROUND), &deployment.fixture);
        let submissions = [0, 1].map(|device_index| fixture.prepare(&round, device_index, &[7]));
        let batch = certify_batch(deployment, &round, &submissions);
        batch.verify(&round).unwrap();
        let mut restarted = deployment.clone();
        for replica in &mut restarted.replicas {
            *replica = replica.restart_with(|platform| platform.is_disk_full = true);
        }
        assert_eq!(certify_batch(&restarted, &round, &submissions), batch);
    }
}

/// Otherwise a few hostile devices would fail most batches, and every honest upload in them.
#[test]
fn replica_names_each_faulty_upload_and_votes_on_the_rest() {
    let (round, fixture) = (fetch_round(&FOUR, ROUND), &FOUR.fixture);
    let honest = [0, 2].map(|device_index| fixture.prepare(&round, device_index, &[7]));
    for fault in Fault::ALL {
        let faulty = fixture.prepare_faulty(&round, 1, &[7], fault);
        let submissions = [honest[0].clone(), faulty, honest[1].clone()];
        // Replica 0 lacks seed 0, and is the one whose envelope a fault damages.
        for (index, verifies_proofs) in [(0, true), (1, true), (1, false)] {
            let expected = match fault.failing_check() {
                Check::Proof if verifies_proofs => Some(UploadRejection::Proof),
                // A false link share has a second one that cancels it, so every replica holds one.
                Check::Seeds if index == 1 || matches!(fault, Fault::WrongLinkShare { .. }) => {
                    Some(UploadRejection::Seeds)
                }
                Check::Envelope if index == 0 => Some(UploadRejection::Envelope),
                _ => None,
            };
            let views = build_views(&FOUR, &round, &submissions, index);
            let request = build_sign_request(&round, views, verifies_proofs);
            let reply = expect_batch_reply(&FOUR.replicas[usize::from(index)], &request);
            let expected_rejections = Vec::from_iter(expected.map(|rejection| (1, rejection)));
            assert_eq!(
                reply.rejections, expected_rejections,
                "{fault:?} at {index}"
            );
            let accepted = (submissions.iter().zip(0..))
                .filter(|(_, position)| *position != 1 || expected.is_none())
                .map(|(submission, _)| &submission.entry);
            (reply.verify(round.task(), &BatchStatement::new(&round, accepted))).unwrap();
        }
    }
}

#[test]
fn entry_covers_every_byte_that_a_signer_is_shown() {
    let round = fetch_round(&FOUR, ROUND);
    let views = build_views(&FOUR, &round, &[FOUR.fixture.prepare(&round, 0, &[7])], 1);
    let (bytes, mut checked_count) = (borsh::to_vec(&views[0]).unwrap(), 0);
    for index in (0..bytes.len()).filter(|index| *index < 512 || index % 31 == 0) {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        if let Ok(view) = borsh::from_slice(&altered) {
            let request = build_sign_request(&round, vec![view], false);
            let reply = expect_batch_reply(&FOUR.replicas[1], &request);
            assert_eq!(
                (reply.rejections.len(), reply.vote),
                (1, None),
                "byte {index}"
            );
            checked_count += 1;
        }
    }
    assert!(checked_count > 500, "{checked_count}");
}

#[test]
fn upload_for_another_layout_model_or_replica_gets_no_vote() {
    let round = fetch_round(&FOUR, ROUND);
    let other_task = Fixture::new(2).trust.task;
    let other_layout = Round::from_trusted_descriptor(other_task, *round.descriptor())
        .with_round_keys(round.round_keys().to_vec())
        .with_model(MODEL);
    for (prepared_round, update, view_index) in [
        (other_layout, &[7, 7][..], 0),
        (FOUR.fetch_round(ROUND), &[7], 0),
        (round.clone(), &[7], 1),
    ] {
        let submission = FOUR.fixture.prepare(&prepared_round, 0, update);
        let views = build_views(&FOUR, &prepared_round, &[submission], view_index);
        let reply = expect_batch_reply(&FOUR.replicas[0], &build_sign_request(&round, views, true));
        assert_eq!((reply.rejections.len(), reply.vote), (1, None));
    }
}

#[test]
fn batch_has_a_bounded_size_and_each_device_once() {
    let round = fetch_round(&FOUR, ROUND);
    let view = build_views(&FOUR, &round, &[FOUR.fixture.prepare(&round, 0, &[7])], 0).remove(0);
    let repeat_view = |count| build_sign_request(&round, vec![view.clone(); count], false);
    let refusal = expect_refusal(&FOUR.replicas[0], &repeat_view(MAX_BATCH_SIZE + 1));
    assert!(matches!(refusal, Refusal::Malformed(_)), "{refusal}");
    let reply = expect_batch_reply(&FOUR.replicas[0], &repeat_view(2));
    assert_eq!(reply.rejections, [(1, UploadRejection::Entry)]);
}

#[test]
fn member_signs_for_exactly_the_rounds_that_it_describes() {
    let build_request = |number| {
        let round = fetch_round(&FOUR, number);
        let views = build_views(&FOUR, &round, &[FOUR.fixture.prepare(&round, 0, &[7])], 0);
        build_sign_request(&round, views, true)
    };
    let (first_request, mut last_request) = (
        build_request(ROUND),
        build_request(ROUND.advance_by(DESCRIPTOR_LOOKAHEAD - 1)),
    );
    let mut replica = FOUR.replicas[0].clone();
    // The cached seed checker follows the round.
    for request in [&first_request, &last_request, &first_request] {
        let reply = replica.handle_request(request);
        assert!(matches!(reply, Reply::Batch(reply) if reply.vote.is_some()));
    }
    if let Request::SignBatch { round, .. } = &mut last_request {
        *round = round.next();
    }
    assert_eq!(
        expect_refusal(&replica, &last_request),
        Refusal::Behind { next_round: ROUND }
    );
    assert_eq!(
        expect_refusal(&replica.start_copy(1), &first_request),
        Refusal::NotMember
    );

    let (mut deployment, next_round) = (FOUR.clone(), ROUND.next());
    deployment.abort_round();
    assert_eq!(
        expect_refusal(&deployment.replicas[0], &first_request),
        Refusal::RoundFinished { next_round }
    );
}
