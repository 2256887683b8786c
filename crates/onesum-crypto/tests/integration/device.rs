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
        ClippedUpdate::new(&layout, &[0]),
        Err(UpdateError::Length { .. })
    ));
    assert!(matches!(
        ClippedUpdate::new(&layout, &[0, 128]),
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
            let update = ClippedUpdate::new(&layout, &values).unwrap();
            let clipped: Vec<_> = update.values().collect();
            assert_eq!(
                update.is_clipped(),
                sum_squares(&values) > u128::from(bound).pow(2)
            );
            assert_eq!(update.is_clipped(), clipped != values);
            assert!(sum_squares(&clipped) <= u128::from(bound).pow(2));
            let min_scale = (bound as f64 / (norm + 1) as f64).min(1.0);
            for (value, clipped) in values.iter().zip(clipped) {
                assert!(
                    f64::from(clipped) * f64::from(value.signum())
                        >= f64::from(*value).abs() * min_scale - 1.5
                );
            }
        }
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
        *ClippedUpdate::new(&layout, &values)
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
        ClippedUpdate::new(&layout, &values).unwrap(),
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
    let expected = ClippedUpdate::new(&round.layout, &values).unwrap();
    assert!(
        published
            .verify_result()
            .unwrap()
            .into_iter()
            .eq(expected.values().map(i64::from))
    );
}
