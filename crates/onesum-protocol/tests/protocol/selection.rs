//! Public cohort selection.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use rand::prelude::*;

use crate::scenario::{DIMENSION, FIXTURE, ROUND};

const DEVICE_COUNT: u32 = 100_000;

/// Counts the devices that are selected in every one of `round_numbers`.
fn count_selected(selection_ppm: u32, round_numbers: &[u64]) -> f64 {
    let fixture = Fixture::with_parameters(|parameters| parameters.selection_ppm = selection_ppm);
    let derive_round = |&number| fixture.derive_round(RoundNumber(number));
    let rounds: Vec<_> = round_numbers.iter().map(derive_round).collect();
    let device_ids = (0..DEVICE_COUNT).map(|index| DeviceId(u128::from(index).to_le_bytes()));
    device_ids
        .filter(|&id| rounds.iter().all(|round| round.is_selected(id)))
        .count() as f64
}

fn assert_binomial(count: f64, probability: f64) {
    let mean = f64::from(DEVICE_COUNT) * probability;
    let tolerance = 4.0 * (mean * (1.0 - probability)).sqrt();
    assert!(
        (count - mean).abs() <= tolerance,
        "selected {count} devices; expected {mean}"
    );
}

#[test]
fn the_cohort_has_the_configured_rate() {
    for selection_ppm in [1, 13_334, 500_000, SELECT_ALL_PPM] {
        assert_binomial(
            count_selected(selection_ppm, &[1]),
            f64::from(selection_ppm) / 1e6,
        );
    }
}

#[test]
fn cohorts_of_different_rounds_are_independent() {
    assert_binomial(count_selected(200_000, &[1, 2]), 0.2 * 0.2);
}

#[test]
fn an_unselected_device_prepares_nothing() {
    let mut devices = (0..).map(|index| FIXTURE.derive_device(index));
    let device = devices
        .find(|device| !ROUND.is_selected(device.id()))
        .unwrap();
    let submission = prepare_submission(
        &ROUND,
        &device,
        &[0; DIMENSION],
        &mut StdRng::seed_from_u64(1),
    );
    assert_eq!(
        submission.err(),
        Some(SubmissionError::NotSelected(ROUND.number()))
    );
}

#[test]
fn a_device_is_selected_exactly_below_the_rate() {
    let device_id = DeviceId([1; 16]);
    let input = [&ROUND.descriptor().selection_seed[..], &device_id.0].concat();
    let digest = blake3::derive_key("onesum v1 selection", &input);
    let sample = (u64::from_le_bytes(*digest.first_chunk().unwrap()) % 1_000_000) as u32;
    let is_selected = |selection_ppm| {
        let fixture =
            Fixture::with_parameters(|parameters| parameters.selection_ppm = selection_ppm);
        fixture.derive_round(ROUND.number()).is_selected(device_id)
    };
    assert_eq!([sample, sample + 1].map(is_selected), [false, true]);
}

fn derive_arm_round(arm: Option<&str>, number: u64) -> Round {
    let fixture = Fixture::with_parameters(|parameters| parameters.selection_ppm = SELECT_ALL_PPM);
    let spec = TaskSpec {
        arm: arm.map(|text| text.parse().unwrap()),
        ..TaskSpec::from_parameters("arm", fixture.trust.task.parameters())
    };
    let definition = TaskDefinition {
        first_spec_digest: spec.compute_digest().unwrap(),
        created_task_count: 1,
        link_digest: fixture.trust.task.link_digest().unwrap(),
        spec,
    };
    (fixture.for_task(&definition)).derive_round(RoundNumber(number))
}

#[test]
fn the_arms_of_an_experiment_partition_the_fleet_in_every_round() {
    let arms = [("a:0-0.25", 1), ("a:0.25-1", 2), ("b:0-0.5", 3)];
    let rounds = arms.map(|(arm, number)| derive_arm_round(Some(arm), number));
    let (mut first_count, mut shared_count) = (0.0, 0.0);
    for index in 0..DEVICE_COUNT {
        let device_id = DeviceId(u128::from(index).to_le_bytes());
        let [first, second, other] = rounds.each_ref().map(|round| round.is_selected(device_id));
        assert_ne!(first, second);
        first_count += f64::from(first);
        shared_count += f64::from(first && other);
    }
    assert_binomial(first_count, 0.25);
    assert_binomial(shared_count, 0.25 * 0.5);
}

#[test]
fn an_entry_from_another_arm_is_invalid_although_its_device_ignored_the_arm() {
    let round = derive_arm_round(Some("a:0-0.5"), 1);
    let unrestricted_task = derive_arm_round(None, 1).task().clone();
    let unrestricted = Round::from_trusted_descriptor(unrestricted_task, *round.descriptor())
        .with_round_keys(round.round_keys().to_vec());
    let values = vec![0; round.task().parameters().dimension as usize];
    for is_in_arm in [true, false] {
        let device = ((0..).map(|index| FIXTURE.derive_device(index)))
            .find(|device| round.is_selected(device.id()) == is_in_arm)
            .unwrap();
        let mut rng = StdRng::seed_from_u64(1);
        let submission = prepare_submission(&unrestricted, &device, &values, &mut rng).unwrap();
        let expected = (!is_in_arm).then_some(EntryError::NotSelected);
        assert_eq!(round.validate_entry(&submission.entry).err(), expected);
    }
}

#[test]
fn an_arm_has_one_text_form_and_a_nonempty_range() {
    let arm: Arm = "test-7:0.50-1".parse().unwrap();
    assert_eq!((arm.start_ppm, arm.end_ppm), (500_000, SELECT_ALL_PPM));
    assert_eq!(arm.to_string(), "test-7:0.5-1");
    for text in [
        "a",
        ":0-1",
        "A:0-1",
        "a:0.5-0.5",
        "a:1-0",
        "a:0-2",
        "a:0-nan",
    ] {
        assert_eq!(text.parse::<Arm>(), Err(TaskError::InvalidArm), "{text}");
    }
}
