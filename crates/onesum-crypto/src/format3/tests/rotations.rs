//! The rotation is invertible, and fits any clipped update into the bound of each run.

use rand::prelude::*;

use crate::format3::*;

const LEVEL: u32 = 2;

fn create_rotation(dimension: usize, key: u8) -> (Layout, Rotation) {
    let task = Task {
        dimension,
        max_clients: 40_000,
        value_range: ValueRange::Floats { level: LEVEL },
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
    (layout, Rotation::new(&layout, &[key; 32]))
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
        let values = Vec::from_iter(
            rotation
                .rotate_update(&update)
                .iter()
                .map(|value| (value + rng.random::<f32>()).floor() as i32),
        );
        assert_eq!(
            CommittedUpdate::new(&table, &values, &[], &[0; 32]).err(),
            None,
            "{indexes:?}"
        );
    }
}
