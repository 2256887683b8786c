//! A device's preparation of an upload, and the parser of its prefix.

use onesum_crypto::UpdateError;
use onesum_protocol::testing::{Fixture, prepare_dropout};
use onesum_protocol::*;
use rand::prelude::*;

use crate::case::{alter, flip_each_byte};
use crate::scenario::*;

/// Returns the sum of `submissions`, in a round that cheap entries fill to 1,000 members.
fn publish_values(fixture: &Fixture, round: &Round, submissions: &[Submission]) -> Vec<i64> {
    let entries = submissions.iter().map(|submission| submission.entry);
    let cheap_entries =
        (submissions.len() as u64..1000).map(|index| fixture.sign_cheap_entry(round, index));
    let members = build_list(entries.chain(cheap_entries));
    fixture.certify_batch(round, submissions);
    let (outcome, result) = fixture.publish_sum(round, Digest::default(), &members, submissions);
    let outcome = verify_outcome(fixture, outcome);
    assert!(outcome.audit_members(&members.to_bytes()).is_ok());
    assert!(result.len() <= compute_max_result_size(round.task()));
    outcome.verify_sum(&result).unwrap().into_values()
}

/// Equal seeds would repeat the first envelope's encapsulation, and answer two challenges with one pad.
#[test]
fn each_input_changes_the_seeds_even_if_the_randomness_repeats() {
    let fixture = Fixture::new(1);
    let round = fixture.derive_round(RoundNumber::FIRST);
    let encapsulate = |round: &Round, device: &Device, value, seed| {
        let submission =
            prepare_submission(round, device, &[value], &mut StdRng::seed_from_u64(seed));
        submission.unwrap().body[..1120].to_vec()
    };
    let device = fixture.derive_device(0);
    let original = encapsulate(&round, &device, 0, 1);
    assert_eq!(encapsulate(&round, &device, 0, 1), original);

    let with_last_key = |key| {
        let keys = alter(&round.round_keys().to_vec(), |keys| keys[3] = key);
        round.clone().with_round_keys(keys)
    };
    let later_round = fixture
        .derive_round(RoundNumber(2))
        .with_round_keys(round.round_keys().to_vec());
    let with_other_key = Device::enroll_as(
        &fixture.enrolment_key,
        device.id(),
        SigningKey::from_seed(&[1; 32]),
    );
    for other in [
        encapsulate(&round, &device, 1, 1),
        encapsulate(&round, &device, 0, 2),
        encapsulate(&round, &fixture.derive_device(1), 0, 1),
        encapsulate(&round, &with_other_key, 0, 1),
        encapsulate(&later_round, &device, 0, 1),
        encapsulate(
            &round.clone().with_model(ModelDigest([1; 32])),
            &device,
            0,
            1,
        ),
        encapsulate(&with_last_key(None), &device, 0, 1),
        encapsulate(
            &with_last_key(Some(RoundSecretKey::derive(&[7; 32]).to_public_key())),
            &device,
            0,
            1,
        ),
    ] {
        assert!(other != original);
    }
}

#[test]
fn a_round_without_round_keys_gets_no_submission() {
    let round = ROUND.clone().with_round_keys(vec![None; 4]);
    let device = FIXTURE.derive_device(find_first_selected());
    let submission = prepare_submission(
        &round,
        &device,
        &[0; DIMENSION],
        &mut StdRng::seed_from_u64(1),
    );
    assert_eq!(
        submission.err(),
        Some(onesum_crypto::SeedError::KeyCount(0).into())
    );
}

#[test]
fn clipping_is_reported_and_enters_the_sum() {
    let fixture = Fixture::with_parameters(|parameters| {
        (parameters.dimension, parameters.norm_bound) = (2, Some(50))
    });
    let round = fixture.derive_round(RoundNumber::FIRST);
    let submissions =
        [(0, [60, -80], true), (1, [0, 50], false)].map(|(index, update, is_clipped)| {
            let submission = fixture.prepare(&round, index, &update);
            assert_eq!(submission.is_clipped, is_clipped);
            assert_eq!(check_update(round.task(), &update), Ok(is_clipped));
            submission
        });
    assert_eq!(publish_values(&fixture, &round, &submissions), [30, 10]);
}

#[test]
fn the_scalars_of_floats_are_summed_exactly_and_never_clipped() {
    let fixture = Fixture::with_parameters(|parameters| {
        parameters.dimension = 1002;
        parameters.value_type = ValueType::Floats {
            level: 2,
            scalar_count: 2,
            scalar_bound: 500,
        };
    });
    let round = fixture.derive_round(RoundNumber::FIRST);
    let build_update = |value, scalars: [i32; 2]| [&[value; 1000][..], &scalars].concat();
    let submissions = [
        fixture.prepare(&round, 0, &build_update(2, [300, -400])),
        fixture.prepare(&round, 1, &build_update(-1, [1, 1])),
    ];
    let expected = Vec::from_iter(build_update(1, [301, -399]).into_iter().map(i64::from));
    assert_eq!(publish_values(&fixture, &round, &submissions), expected);

    let oversized = fixture.prepare(&round, 0, &build_update(1_000_000, [300, -400]));
    let values = publish_values(&fixture, &round, &[oversized]);
    assert_eq!(values[1000..], [300, -400]);
    assert!(
        values[..1000].iter().all(|value| (1..1000).contains(value)),
        "{values:?}"
    );
    assert_eq!(
        check_update(round.task(), &build_update(0, [301, -400])),
        Err(UpdateError::RunNorm { run_bound: 500 })
    );
}

#[test]
fn a_changed_or_truncated_prefix_is_damaged_and_not_invalid() {
    let Submission { entry, body, .. } = prepare(&ROUND, find_first_selected());
    assert_eq!(body.len(), ROUND.upload_size());
    let prefix = &body[..ROUND.body_offset()];
    assert!(
        UploadPrefix::parse(&ROUND, &entry, prefix)
            .unwrap()
            .verify_proof()
    );
    let resized = [0, prefix.len() - 1, prefix.len() + 1].map(|size| body[..size].to_vec());
    for (index, bytes) in flip_each_byte(prefix).chain(resized).enumerate() {
        let error = UploadPrefix::parse(&ROUND, &entry, &bytes).err();
        assert_eq!(error, Some(UploadError::Damaged), "byte {index}");
    }
}

#[test]
fn an_upload_that_is_copied_to_another_device_or_model_does_not_parse() {
    let Submission { entry, body, .. } = prepare(&ROUND, find_first_selected());
    let copied_entry = sign_again(&FIXTURE.derive_device(u64::MAX), &entry);
    let other_model = ROUND.clone().with_model(ModelDigest::NONE);
    for (round, entry) in [(&*ROUND, copied_entry), (&other_model, entry)] {
        let error = UploadPrefix::parse(round, &entry, &body[..round.body_offset()]).err();
        assert_eq!(error, Some(UploadError::Damaged));
    }
}

#[test]
fn a_simulated_dropout_passes_every_check_before_its_body() {
    let (entry, prefix) = prepare_dropout(&ROUND, &FIXTURE.derive_device(find_first_selected()));
    assert!(ROUND.validate_entry(&entry).is_ok());
    assert!(UploadPrefix::parse(&ROUND, &entry, &prefix).is_ok());
}
