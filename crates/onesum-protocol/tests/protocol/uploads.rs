//! An upload through every role: its preparation, its validation and the opening of its sum.

use std::num::NonZeroUsize;

use onesum_crypto::{InvalidUpload, Responder, UploadError};
use onesum_protocol::testing::{Fault, Fixture, prepare_dropout};
use onesum_protocol::*;
use rand::prelude::*;

use crate::case::alter;
use crate::scenario::*;

fn answer_query(round: &Round, query: &ValidationQuery) -> ValidationReply {
    FIXTURE.derive_round_key(round.number()).answer_query(
        round,
        &Responder::new(NonZeroUsize::MIN),
        query,
    )
}

#[test]
fn identical_randomness_gives_different_encapsulations_for_different_inputs() {
    let index = find_first_selected();
    let encapsulate = |round: &Round, update: [i32; DIMENSION]| {
        FIXTURE.prepare(round, index, &update).entry.encapsulation
    };
    let original = encapsulate(&ROUND, [0; DIMENSION]);
    assert_eq!(encapsulate(&ROUND, [0; DIMENSION]), original);
    assert_ne!(encapsulate(&ROUND, [0, 0, 0, 0, 0, 0, 1]), original);
    assert_ne!(
        encapsulate(&ROUND.clone().with_model(ModelDigest::NONE), [0; DIMENSION]),
        original
    );
}

#[test]
fn the_encapsulation_depends_on_the_randomness_the_device_and_the_round() {
    let fixture = Fixture::new(1);
    let encapsulate = |seed, device_index, round| {
        let (round, device) = (
            fixture.derive_round(RoundNumber(round)),
            fixture.derive_device(device_index),
        );
        prepare_submission(&round, &device, &[0], &mut StdRng::seed_from_u64(seed))
            .unwrap()
            .entry
            .encapsulation
    };
    for other in [
        encapsulate(2, 1, 1),
        encapsulate(1, 2, 1),
        encapsulate(1, 1, 2),
    ] {
        assert_ne!(other, encapsulate(1, 1, 1));
    }
}

#[test]
fn clipping_is_reported_and_enters_the_sum() {
    let fixture = Fixture::with_parameters(|parameters| {
        (parameters.dimension, parameters.norm_bound) = (2, Some(50))
    });
    let round = fixture.derive_round(RoundNumber::FIRST);
    let submissions = [
        fixture.prepare(&round, 0, &[60, -80]),
        fixture.prepare(&round, 1, &[0, 50]),
    ];
    assert_eq!(
        submissions
            .each_ref()
            .map(|submission| submission.is_clipped),
        [true, false]
    );
    let entries = submissions.iter().map(|submission| submission.entry);
    let members =
        build_list(entries.chain((2..1000).map(|index| fixture.sign_cheap_entry(&round, index))));
    let (outcome, result) = fixture.publish_sum(&round, Digest::default(), &members, &submissions);
    let outcome =
        VerifiedOutcome::new(fixture.certify(outcome), round.task(), round.number()).unwrap();
    assert_eq!(outcome.verify_sum(&result).unwrap().values(), [30, 10]);
    assert!(outcome.audit_members(&members.to_bytes()).is_ok());
    assert!(result.len() <= compute_max_result_size(round.task()));
}

#[test]
fn every_fault_is_refused() {
    for fault in Fault::ALL {
        let submission =
            FIXTURE.prepare_faulty(&ROUND, find_first_selected(), &[1; DIMENSION], fault);
        let error = FIXTURE.sum_submissions(&ROUND, &[submission]).err();
        assert!(
            matches!(error, Some(UploadError::Invalid(_))),
            "{fault:?}: {error:?}"
        );
    }
}

#[test]
fn an_altered_query_gets_no_share() {
    let Submission { entry, body, .. } = prepare(&ROUND, find_first_selected());
    let (entry, challenge) = (
        ROUND.validate_entry(&entry).unwrap(),
        RoundChallenge::new(&ROUND, &[1; 32]),
    );
    let mut validator = challenge.create_validator(&entry);
    validator.update(&body);
    let query = challenge.build_query(&entry, validator.header().unwrap());
    let upload = validator.finalize().unwrap();

    // A replica does not know the round's model yet.
    let round = FIXTURE.derive_round(ROUND.number());
    assert!(
        challenge
            .check_reply(&upload, &answer_query(&round, &query))
            .is_ok()
    );
    let edits: [fn(&mut ValidationQuery); 6] = [
        |query| query.model_digest = ModelDigest::NONE,
        |query| query.device_id.0[0] ^= 1,
        |query| query.encapsulation.0[31] ^= 0x80,
        |query| query.encapsulation.0 = [0; 32],
        |query| query.header[0] ^= 1,
        |query| query.header[32] ^= 1,
    ];
    for edit in edits {
        assert_eq!(
            answer_query(&round, &alter(&query, edit)),
            ValidationReply::InvalidTag
        );
    }
    for reply in [
        ValidationReply::InvalidTag,
        ValidationReply::Share(Vec::new()),
    ] {
        assert_eq!(
            challenge.check_reply(&upload, &reply).err(),
            Some(InvalidUpload::Proof)
        );
    }
}

#[test]
fn a_simulated_dropout_gets_a_share() {
    let (entry, header) = prepare_dropout(
        &ROUND,
        &FIXTURE.derive_device(find_first_selected()),
        &[2; 32],
    )
    .unwrap();
    let (entry, challenge) = (
        ROUND.validate_entry(&entry).unwrap(),
        RoundChallenge::new(&ROUND, &[1; 32]),
    );
    let mut validator = challenge.create_validator(&entry);
    validator.update(&header);
    let reply = answer_query(
        &ROUND,
        &challenge.build_query(&entry, validator.header().unwrap()),
    );
    assert!(matches!(reply, ValidationReply::Share(_)));
}

#[test]
fn an_entry_for_another_model_is_not_summed() {
    let accumulator =
        MemberAccumulator::new(ROUND.clone(), FIXTURE.derive_round_key(ROUND.number()));
    let empty = accumulator.to_release(Digest::default());
    let other = prepare(
        &ROUND.clone().with_model(ModelDigest::NONE),
        find_first_selected(),
    )
    .entry;
    assert_eq!(
        (accumulator.round_key())
            .sum_entries(&ROUND, &[PUBLISHED.members.entries()[1], other])
            .err(),
        Some(InvalidEntry {
            index: 1,
            source: EntryError::InvalidSignature
        })
    );
    assert!(accumulator.export_key().matches_release(&empty));
    assert!(
        !accumulator
            .export_key()
            .matches_release(&PUBLISHED.outcome.to_release().unwrap())
    );
}
