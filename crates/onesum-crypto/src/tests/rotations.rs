//! The rotation is invertible, and with `clip_runs` it fits any update into the bound of each run.

use rand::prelude::*;

use crate::*;

const LEVEL: u32 = 2;

fn create_rotation(dimension: usize, key: u8) -> (Layout, Rotation) {
    let task = TaskShape {
        dimension,
        max_clients: 40_000,
        value_range: ValueRange::Floats { level: LEVEL },
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
    (layout, Rotation::new(&layout, &[key; 32]))
}

fn round_values(values: &[f32], rng: &mut StdRng) -> Vec<i32> {
    let round_value = |value: &f32| (value + rng.random::<f32>()).floor() as i32;
    values.iter().map(round_value).collect()
}

#[test]
fn the_sum_of_rotated_updates_restores_to_the_sum_of_the_updates() {
    let mut rng = StdRng::seed_from_u64(1);
    for dimension in [1, 3, 1000, 16_384, 16_385, 50_000] {
        let (_, rotation) = create_rotation(dimension, 0);
        let updates =
            [(); 2].map(|()| Vec::from_iter((0..dimension).map(|_| rng.random_range(-1.0..1.0))));
        let [first, second] = updates
            .each_ref()
            .map(|update| rotation.rotate_update(update));
        let sum = Vec::from_iter(
            first
                .iter()
                .zip(second.iter())
                .map(|(left, right)| f64::from(left + right)),
        );
        for (index, value) in rotation.restore_sum(&sum).into_iter().enumerate() {
            assert!(
                (value - f64::from(updates[0][index] + updates[1][index])).abs() < 1e-5,
                "index {index} of {dimension}"
            );
        }
        assert!(
            dimension < 1000 || create_rotation(dimension, 1).1.rotate_update(&updates[0]) != first
        );
    }
}

#[test]
fn concentrated_updates_fit_every_run_after_rotation_and_rounding() {
    let (dimension, mut rng) = (300_000, StdRng::seed_from_u64(2));
    let (layout, rotation) = create_rotation(dimension, 0);
    let table = CommitmentTable::new(&layout);
    let stride = dimension.div_ceil(layout.values_per_run());
    // One value, the last value, one run, the values that the permutation puts in one run, and all.
    for indexes in [
        (0..1).step_by(1),
        (dimension - 1..dimension).step_by(1),
        (0..layout.values_per_run()).step_by(1),
        (0..dimension).step_by(stride),
        (0..dimension).step_by(1),
    ] {
        let mut update = vec![0.0; dimension];
        let magnitude = LEVEL as f32 * (dimension as f32 / indexes.len() as f32).sqrt();
        indexes.clone().for_each(|index| update[index] = magnitude);
        let values = round_values(&rotation.rotate_update(&update), &mut rng);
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
    let (layout, _) = create_rotation(dimension, 0);
    let table = CommitmentTable::new(&layout);
    for stride in [1, 64] {
        let mut update = vec![0.0; dimension];
        for index in 0..4 {
            update[index * stride] = LEVEL as f32 * (dimension as f32 / 4.0).sqrt();
        }
        for key in 0..=u8::MAX {
            let rotated = Rotation::new(&layout, &[key; 32]).rotate_update(&update);
            let values = round_values(&rotated, &mut rng);
            assert_eq!(
                CommittedUpdate::new(&table, &values, &[], &[0; 32]).err(),
                None,
                "stride {stride}, key {key}"
            );
        }
    }
}

/// The key is public, so the aggregator can compute an update that the rotation concentrates.
#[test]
fn an_update_that_rotates_into_one_run_is_clipped_instead_of_refused() {
    let (dimension, mut rng) = (4000, StdRng::seed_from_u64(4));
    let (layout, rotation) = create_rotation(dimension, 0);
    let (table, run_length) = (CommitmentTable::new(&layout), layout.values_per_run());
    let mut target = vec![0.5; dimension];
    target[..run_length].fill(7.0);
    let update = Vec::from_iter(
        rotation
            .restore_sum(&target)
            .iter()
            .map(|value| *value as f32),
    );
    let squared_norm: f32 = update.iter().map(|value| value * value).sum();
    assert!(squared_norm <= (LEVEL.pow(2) as usize * dimension) as f32);

    let get_error = |values: &[i32]| CommittedUpdate::new(&table, values, &[], &[0; 32]).err();
    let (rounded, run_bound) = (
        round_values(&rotation.rotate_update(&update), &mut rng),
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
