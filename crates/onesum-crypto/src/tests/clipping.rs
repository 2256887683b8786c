//! Clipping is unbiased, and changes only the updates above the bound.

use rand::prelude::*;

use crate::*;

fn clip_copy(
    values: &[i32],
    exact_ranges: &[std::ops::Range<usize>],
    bound: u64,
    key: u8,
) -> Vec<i32> {
    let mut clipped = values.to_vec();
    let is_clipped = clip_update(&mut clipped, exact_ranges, bound, &[key; 32]).unwrap();
    assert_eq!(is_clipped, clipped != values);
    assert_eq!(check_norm(values, exact_ranges, bound), Ok(is_clipped));
    clipped
}

#[test]
fn clipping_changes_exactly_the_updates_above_the_bound() {
    let mut rng = StdRng::seed_from_u64(1);
    let sum_squares = |values: &[i32]| {
        values
            .iter()
            .map(|value| u128::from(value.unsigned_abs()).pow(2))
            .sum::<u128>()
    };
    let mut updates = vec![vec![3, -4], vec![i32::MIN; 4], vec![0]];
    updates.extend((0..200).map(|index| {
        (0..=index)
            .map(|_| rng.random::<i32>() >> (index % 30))
            .collect()
    }));
    for values in updates {
        let norm = sum_squares(&values).isqrt() as u64;
        for bound in [1, norm / 3, norm.saturating_sub(1), norm, norm + 1] {
            let (clipped, squared_bound) =
                (&clip_copy(&values, &[], bound, 0), u128::from(bound).pow(2));
            assert_eq!(*clipped != values, sum_squares(&values) > squared_bound);
            assert!(sum_squares(clipped) <= squared_bound);
            let margin = (values.len().isqrt() + 1) as f64;
            let min_scale = ((bound as f64 - margin) / (norm + 1) as f64).min(1.0);
            let max_scale = bound as f64 / norm.max(1) as f64;
            for (value, clipped) in values.iter().zip(clipped) {
                let magnitude = f64::from(*value).abs();
                let range = magnitude * min_scale - 1.5..magnitude * max_scale + 1.0;
                assert!(range.contains(&(f64::from(*clipped) * f64::from(value.signum()))));
            }
        }
    }
}

#[test]
fn clipping_scales_small_and_large_values_alike_on_average() {
    const KEY_COUNT: u8 = 200;
    let pattern = [1, -1, 2, -3, 7, -40];
    let values = pattern.repeat(500);
    // The norm is 912.
    for (bound, expected_scale) in [(900, 0.986), (456, 0.499), (30, 0.028)] {
        let mut sums = [0; 6];
        for key in 0..KEY_COUNT {
            for (index, value) in clip_copy(&values, &[], bound, key).into_iter().enumerate() {
                sums[index % pattern.len()] += value;
            }
        }
        let means = sums.map(|sum| f64::from(sum) / 500.0 / f64::from(KEY_COUNT));
        let scale = means[5] / f64::from(pattern[5]);
        assert!((scale - expected_scale).abs() < 0.002, "{scale}");
        for (mean, value) in means.into_iter().zip(pattern) {
            // Four standard errors.
            assert!(
                (mean - scale * f64::from(value)).abs() < 0.0064,
                "{means:?}"
            );
        }
    }
}

#[test]
fn clipping_to_a_small_bound_keeps_the_direction() {
    const KEY_COUNT: u32 = 20_000;
    let updates: [&[i32]; 3] = [
        &[100_000, 10_000],
        &[-10, 70, 0, 3, -25],
        &[i32::MIN, 1 << 29, 1 << 27],
    ];
    for (values, bound) in updates
        .into_iter()
        .flat_map(|values| [1, 2, 4, 10].map(|bound| (values, bound)))
    {
        let (mut rng, mut sums) = (StdRng::seed_from_u64(bound), vec![0; values.len()]);
        for _ in 0..KEY_COUNT {
            let mut clipped = values.to_vec();
            clip_update(&mut clipped, &[], bound, &rng.random()).unwrap();
            assert!(clipped.iter().map(|value| value.pow(2) as u64).sum::<u64>() <= bound * bound);
            (sums.iter_mut().zip(clipped)).for_each(|(sum, value)| *sum += value);
        }
        let means = Vec::from_iter(
            sums.iter()
                .map(|sum| f64::from(*sum) / f64::from(KEY_COUNT)),
        );
        let multiply = |left: &[f64], right: &[f64]| -> f64 {
            left.iter()
                .zip(right)
                .map(|(left, right)| left * right)
                .sum()
        };
        let values = Vec::from_iter(values.iter().copied().map(f64::from));
        let scale = multiply(&means, &values) / multiply(&values, &values);
        assert!(
            multiply(&means, &means).sqrt() > bound as f64 / 2.0,
            "{means:?}"
        );
        for (mean, value) in means.iter().zip(&values) {
            // Four standard errors.
            assert!((mean - scale * value).abs() < 0.014, "{bound}: {means:?}");
        }
    }
}

#[test]
fn clipping_keeps_exact_ranges_in_any_order_on_every_backend() {
    let mut values = vec![-5_000; 103];
    (values[0], values[50], values[102]) = (400, 0, -300);
    let clip_values = || clip_copy(&values, &[102..103, 7..7, 50..51, 0..1], 1_300, 1);
    let clipped = clip_values();
    assert_eq!([clipped[0], clipped[50], clipped[102]], [400, 0, -300]);
    let count_near = |value: &&i32| (-120..=-119).contains(*value);
    assert_eq!(clipped.iter().filter(count_near).count(), 100);
    for backend in Backend::list_supported() {
        assert_eq!(backend.run_scoped(clip_values), clipped);
    }
}

#[test]
fn clipping_gives_the_same_mean_however_large_the_update() {
    for value in [1_000, 1 << 20, 1 << 29, 1 << 30, i32::MAX, i32::MIN] {
        let clipped = clip_copy(&[value; 10_000], &[], 99, 0);
        // The bound admits 99^2 values of magnitude 1, and a step of the search adds about 10.
        let count = clipped.iter().sum::<i32>() * value.signum();
        assert!((9_770..=9_801).contains(&count), "{value}: {count}");
    }
}

#[test]
fn exact_values_above_the_bound_are_refused() {
    let mut values = [3, 9, -5];
    assert_eq!(
        clip_update(&mut values, &[0..1, 2..3], 5, &[0; 32]),
        Err(UpdateError::ExactNorm { norm_bound: 5 })
    );
    assert_eq!(values, [3, 9, -5]);
}
