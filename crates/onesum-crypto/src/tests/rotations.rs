//! The rotation is invertible, and with `clip_runs` it fits any update into the bound of each run.

use rand::prelude::*;

use super::harness::{create_default_layout, create_float_task};
use crate::*;

const LEVEL: u32 = 2;

fn rotate_update(update: &[f64], key: u8) -> Vec<f64> {
    let mut values = update.to_vec();
    Rotation::new(update.len(), &[key; 32]).rotate_update(&mut values);
    values
}

fn create_float_layout(dimension: usize) -> Layout {
    create_default_layout(&create_float_task(dimension, 0, 0))
}

fn round_values(values: &[f64], rng: &mut StdRng) -> Vec<i32> {
    let round_value = |value: &f64| (value + rng.random::<f64>()).floor() as i32;
    values.iter().map(round_value).collect()
}

#[test]
fn the_sum_of_rotated_updates_restores_to_the_sum_of_the_updates() {
    let mut rng = StdRng::seed_from_u64(1);
    for dimension in [1, 3, 1000, 16_384, 16_385, 50_000] {
        let updates =
            [(); 2].map(|()| Vec::from_iter((0..dimension).map(|_| rng.random_range(-1.0..1.0))));
        let [first, second] = updates.each_ref().map(|update| rotate_update(update, 0));
        let mut sum = Vec::from_iter(
            first
                .iter()
                .zip(second.iter())
                .map(|(left, right)| left + right),
        );
        Rotation::new(dimension, &[0; 32]).restore_sum(&mut sum);
        for (index, value) in sum.into_iter().enumerate() {
            assert!(
                (value - (updates[0][index] + updates[1][index])).abs() < 1e-13,
                "index {index} of {dimension}"
            );
        }
        assert!(dimension < 1000 || rotate_update(&updates[0], 1) != first);
    }
}

/// Devices and trainers of different builds must agree on every bit.
#[test]
fn the_rotation_has_the_bits_of_its_definition() {
    for dimension in [1_usize, 7, 63, 64, 200, 1000, 16_385, 163_840, 300_007] {
        let update = Vec::from_iter((0..dimension).map(|index| (index as f64).sin()));
        let (mut expected, length) = (update.clone(), 16_384.min(1 << dimension.ilog2()));
        let mut step_index = 0;
        for _ in 0..3 {
            for start in (0..dimension).step_by(length) {
                let chunk = &mut expected[start.min(dimension - length)..][..length];
                let mut signs = vec![0_i8; length];
                keystream::Keystream::new("onesum v3 rotation", &[0; 32], step_index)
                    .fill(&mut signs);
                step_index += 1;
                for (value, sign) in chunk.iter_mut().zip(signs) {
                    *value *= f64::from(sign >> 7 | 1) * (length as f64).sqrt().recip();
                }
                for stride in (0..length.ilog2()).map(|level| 1 << level) {
                    for low in (0..length).filter(|index| index & stride == 0) {
                        let (first, second) = (chunk[low], chunk[low + stride]);
                        (chunk[low], chunk[low + stride]) = (first + second, first - second);
                    }
                }
            }
            expected = (0..length)
                .flat_map(|column| expected[column..].iter().step_by(length).copied())
                .collect();
        }
        assert!(rotate_update(&update, 0) == expected, "{dimension}");
    }
}

#[test]
fn concentrated_updates_fit_every_run_after_rotation_and_rounding() {
    let (dimension, mut rng) = (300_000, StdRng::seed_from_u64(2));
    let layout = create_float_layout(dimension);
    let table = CommitmentTable::new(&layout);
    let stride = 16_384;
    // One value, the last value, one run, the values that the transposition puts together, and all.
    for indexes in [
        (0..1).step_by(1),
        (dimension - 1..dimension).step_by(1),
        (0..layout.values_per_run()).step_by(1),
        (0..dimension).step_by(stride),
        (0..dimension).step_by(1),
    ] {
        let mut update = vec![0.0; dimension];
        let magnitude = LEVEL as f64 * (dimension as f64 / indexes.len() as f64).sqrt();
        indexes.clone().for_each(|index| update[index] = magnitude);
        let values = round_values(&rotate_update(&update, 0), &mut rng);
        assert_eq!(
            CommittedUpdate::new(&table, &values, &[], &[0; 32]).err(),
            None,
            "{indexes:?}"
        );
    }
}

/// The first chunk has half of the values, and each run takes a coset of a subspace of its indexes.
#[test]
fn sparse_updates_of_a_small_task_fit_every_run_under_256_keys() {
    let (dimension, mut rng) = (4000, StdRng::seed_from_u64(3));
    let layout = create_float_layout(dimension);
    let table = CommitmentTable::new(&layout);
    for stride in [1, 64] {
        let mut update = vec![0.0; dimension];
        for index in 0..4 {
            update[index * stride] = LEVEL as f64 * (dimension as f64 / 4.0).sqrt();
        }
        for key in 0..=u8::MAX {
            let rotated = rotate_update(&update, key);
            let values = round_values(&rotated, &mut rng);
            assert_eq!(
                CommittedUpdate::new(&table, &values, &[], &[0; 32]).err(),
                None,
                "stride {stride}, key {key}"
            );
        }
    }
}

/// The chunks overlap by anything from all to nothing.
#[test]
fn one_value_spreads_over_the_runs_at_any_dimension() {
    for dimension in [
        300, 511, 513, 1500, 5000, 16_383, 16_385, 32_767, 40_000, 68_104, 2_000_000,
    ] {
        let layout = create_float_layout(dimension);
        for (index, key) in [0, dimension / 2, dimension - 1].into_iter().zip(0..) {
            let mut update = vec![0.0; dimension];
            update[index] = f64::from(LEVEL) * (dimension as f64).sqrt();
            for run in rotate_update(&update, key).chunks(layout.values_per_run()) {
                let squared_norm: f64 = run.iter().map(|value| value * value + 0.25).sum();
                assert!(
                    squared_norm.sqrt() < layout.run_bound() as f64,
                    "index {index} of {dimension}"
                );
            }
        }
    }
}

/// The key is public, so the aggregator can compute an update that the rotation concentrates.
#[test]
fn an_update_that_rotates_into_one_run_is_clipped_instead_of_refused() {
    let (dimension, mut rng) = (4000, StdRng::seed_from_u64(4));
    let layout = create_float_layout(dimension);
    let (table, run_length) = (CommitmentTable::new(&layout), layout.values_per_run());
    let mut target = vec![0.5; dimension];
    target[..run_length].fill(1.5 * f64::from(LEVEL));
    let mut update = target;
    Rotation::new(dimension, &[0; 32]).restore_sum(&mut update);
    let squared_norm: f64 = update.iter().map(|value| value * value).sum();
    assert!(squared_norm <= (LEVEL.pow(2) as usize * dimension) as f64);

    let get_error = |values: &[i32]| CommittedUpdate::new(&table, values, &[], &[0; 32]).err();
    let (rounded, run_bound) = (
        round_values(&rotate_update(&update, 0), &mut rng),
        layout.run_bound(),
    );
    assert_eq!(
        get_error(&rounded),
        Some(UpdateError::RunNorm { run_bound })
    );
    let mut clipped = rounded.clone();
    layout.clip_runs(&mut clipped, &[1; 32]);
    assert_eq!(get_error(&clipped), None);
    assert_eq!(clipped[run_length..], rounded[run_length..]);
    let squared_run_norm: i32 = clipped[..run_length]
        .iter()
        .map(|value| value * value)
        .sum();
    assert!(squared_run_norm as u64 >= (run_bound - 1).pow(2));
}
