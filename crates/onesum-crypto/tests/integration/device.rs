//! Layouts, clipping and restarts.

use onesum_crypto::*;
use rand::prelude::*;

use crate::harness::{CONTEXT, TestRound};

#[test]
fn invalid_tasks_and_updates_are_refused() {
    assert_eq!(
        Layout::new(0, 8, 1000, None),
        Err(LayoutError::Dimension(0))
    );
    assert_eq!(
        Layout::new(4, 8, 999, None),
        Err(LayoutError::TooFewClients(999))
    );
    for actual in [0, 257, u64::MAX] {
        assert_eq!(
            Layout::new(4, 8, 1000, Some(actual)),
            Err(LayoutError::NormBound {
                actual,
                maximum: 256
            })
        );
    }
    let create_largest = |bound| Layout::new(MAX_DIMENSION, 32, MAX_CLIENTS, Some(bound));
    let Err(LayoutError::NormBound { maximum, .. }) = create_largest(u64::MAX) else {
        panic!("a norm_bound of u64::MAX was accepted");
    };
    assert!(format!("{:?}", create_largest(maximum)).contains("slot_bits: 64"));

    let layout = Layout::new(2, 8, 1000, Some(5)).unwrap();
    assert!(matches!(
        ClippedUpdate::new(&layout, &[0], &[], &[0; 32]),
        Err(UpdateError::Length { .. })
    ));
    assert!(matches!(
        ClippedUpdate::new(&layout, &[0, 128], &[], &[0; 32]),
        Err(UpdateError::Range { index: 1, .. })
    ));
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
            let Ok(layout) = Layout::new(values.len(), 32, 1000, Some(bound)) else {
                continue;
            };
            let update = ClippedUpdate::new(&layout, &values, &[], &[0; 32]).unwrap();
            let (clipped, squared_bound) = (update.values(), u128::from(bound).pow(2));
            assert_eq!(update.is_clipped(), sum_squares(&values) > squared_bound);
            assert_eq!(update.is_clipped(), clipped != values);
            assert_eq!(
                ClippedUpdate::check(&layout, &values, &[]),
                Ok(update.is_clipped())
            );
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
        let layout = Layout::new(values.len(), 16, 1000, Some(bound)).unwrap();
        let mut sums = [0; 6];
        for key in 0..KEY_COUNT {
            let update = ClippedUpdate::new(&layout, &values, &[], &[key; 32]).unwrap();
            for (index, value) in update.values().iter().enumerate() {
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
fn clipping_keeps_exact_ranges_in_any_order_on_every_backend() {
    let layout = Layout::new(103, 16, 1000, Some(1_300)).unwrap();
    let mut values = vec![-5_000; 103];
    (values[0], values[50], values[102]) = (400, 0, -300);
    let clip_values = || {
        let update =
            ClippedUpdate::new(&layout, &values, &[102..103, 7..7, 50..51, 0..1], &[1; 32]);
        update.unwrap().values().to_vec()
    };
    let clipped = clip_values();
    assert_eq!([clipped[0], clipped[50], clipped[102]], [400, 0, -300]);
    let count_near = |value: &&i32| (-120..=-119).contains(*value);
    assert_eq!(clipped.iter().filter(count_near).count(), 100);
    for backend in Backend::list_supported() {
        assert_eq!(backend.run_scoped(clip_values), clipped);
    }
}

#[test]
fn key_material_depends_on_the_update_the_randomness_and_the_attempt() {
    let layout = Layout::new(2, 8, 1000, None).unwrap();
    let materials = [
        ([1, 2], 0, 0),
        ([1, 3], 0, 0),
        ([1, 2], 1, 0),
        ([1, 2], 0, 1),
    ]
    .map(|(values, byte, attempt_index)| {
        *ClippedUpdate::new(&layout, &values, &[], &[0; 32])
            .unwrap()
            .derive_key_material(&[byte; 32], attempt_index)
    });
    assert_eq!(std::collections::HashSet::from(materials).len(), 4);
}

#[test]
fn share_near_a_wraparound_restarts_and_erases_the_body() {
    let layout = Layout::new(163_840, 32, 65_535, None).unwrap();
    // The projections of zeros are zero, so the first row of `w` is that of `u`.
    let seed = (0_u32..)
        .map(|index| *blake3::hash(&index.to_le_bytes()).as_bytes())
        .find(|seed| {
            let row: [u8; 2048] = crate::reference::Stream::new("share mask", seed, 0).read_bytes();
            row.as_chunks()
                .0
                .iter()
                .any(|bytes| i64::from_le_bytes(*bytes).unsigned_abs() < 1 << 41)
        });
    let (values, mut body) = (vec![0; layout.dimension()], vec![1; layout.upload_size()]);
    let (round, update) = (
        RoundParameters::new(&layout, &CONTEXT),
        ClippedUpdate::new(&layout, &values, &[], &[0; 32]).unwrap(),
    );
    assert_eq!(
        prepare_upload(
            &round,
            b"",
            Seed::from_bytes(seed.unwrap()),
            &update,
            &mut body
        ),
        Err(Restart)
    );
    assert!(body.iter().all(|byte| *byte == 0));
}

#[test]
fn extreme_values_are_exact_in_the_largest_layout() {
    let round = TestRound::new(MAX_DIMENSION, 32, MAX_CLIENTS, Some(6_000_000_000_000));
    let values: Vec<_> = [i32::MIN, i32::MAX, 0]
        .into_iter()
        .cycle()
        .take(MAX_DIMENSION)
        .collect();
    let published = round.publish_sum([vec![&round.stage_honest(&values)]]);
    let expected = ClippedUpdate::new(&round.layout, &values, &[], &[0; 32]).unwrap();
    assert!(
        published.verify_result().unwrap().into_iter().eq(expected
            .values()
            .iter()
            .copied()
            .map(i64::from))
    );
}

#[test]
fn clipping_gives_the_same_mean_however_large_the_update() {
    let layout = Layout::new(10_000, 32, 1000, Some(99)).unwrap();
    for value in [1_000, 1 << 20, 1 << 29, 1 << 30, i32::MAX, i32::MIN] {
        let values = vec![value; layout.dimension()];
        let update = ClippedUpdate::new(&layout, &values, &[], &[0; 32]).unwrap();
        // The bound admits 99^2 values of magnitude 1, and a step of the search adds about 10.
        let count = update.values().iter().sum::<i32>() * value.signum();
        assert!((9_770..=9_801).contains(&count), "{value}: {count}");
    }
}
