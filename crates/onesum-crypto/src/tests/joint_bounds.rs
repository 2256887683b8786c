//! A task's `norm_bound` is proved for the whole update.

use super::harness::*;
use super::proofs::sum_squares;
use crate::prover::{Step, write_gaps};
use crate::words::WordLayout;
use crate::*;

fn list_fixtures() -> [Fixture; 2] {
    [Fixture::new(), Fixture::with_short_rows()].map(|fixture| fixture.to_joint())
}

/// Returns an update with `value` at the start of each of `run_indexes`.
fn place_value(layout: &Layout, run_indexes: &[usize], value: i32) -> Vec<i32> {
    let mut values = vec![0; layout.dimension()];
    for run_index in run_indexes {
        values[run_index * layout.values_per_run] = value;
    }
    values
}

fn create_bounded_task(dimension: usize, norm_bound: u64) -> TaskShape {
    TaskShape {
        dimension,
        max_clients: 40_000,
        value_range: ValueRange::Integers {
            value_bits: 32,
            norm_bound: Some(norm_bound),
        },
    }
}

#[test]
fn an_update_at_the_bound_is_accepted_in_any_runs() {
    for fixture in list_fixtures() {
        let last_index = fixture.layout.run_count() - 1;
        for values in [
            place_value(&fixture.layout, &[0], NORM_BOUND),
            place_value(&fixture.layout, &[last_index], -NORM_BOUND),
            place_value(&fixture.layout, &[0, 1, 2, last_index], NORM_BOUND / 2),
            fixture.values.clone(),
        ] {
            assert!(CommittedUpdate::new(&fixture.table, &values, &[], &[0; 32]).is_ok());
            assert_eq!(fixture.check_prover(&values, |_| ()), ACCEPTED);
        }
    }
}

#[test]
fn runs_that_are_each_within_the_norm_bound_fail_together() {
    // The third bound is above the norm of a run of extreme values.
    for (dimension, norm_bound, row_length) in [
        (60_000, 1 << 20, 2048),
        (60_000, 1 << 20, 128),
        (60_000, 1 << 38, 2048),
    ] {
        let task = create_bounded_task(dimension, norm_bound);
        let layout = create_layout(&task, Degree::N16384, true, Some(row_length));
        let fixture = Fixture::with_layout(&layout, 4, 1);
        let value = (1.9 * norm_bound as f64 / (dimension as f64).sqrt()) as i32;
        assert!(f64::from(value) * (layout.values_per_run as f64).sqrt() < norm_bound as f64);
        let values = vec![value; dimension];
        assert_eq!(fixture.check_prover(&values, |_| ()), INVALID_PROOF);
        let error = CommittedUpdate::new(&fixture.table, &values, &[], &[0; 32]).err();
        assert!(matches!(error, Some(UpdateError::RunNorm { .. })));
        let halved = vec![value / 2; dimension];
        assert_eq!(fixture.check_prover(&halved, |_| ()), ACCEPTED);
    }
}

#[test]
fn values_check_words_and_the_noise_of_each_block_keep_their_own_thresholds() {
    for fixture in list_fixtures() {
        let layout = &fixture.layout;
        let list_groups = || WordLayout::new(layout).list_groups();
        let (noise_index, last_index) = (2 * layout.run_count(), list_groups().len() - 2);
        for (donor_index, recipient_index) in [
            (1, 0),
            (0, noise_index),
            (noise_index, 0),
            (noise_index, last_index),
        ] {
            if donor_index == recipient_index {
                continue;
            }
            let mut groups = list_groups();
            groups[donor_index].threshold -= 1;
            groups[recipient_index].threshold += 1;
            let verdicts = fixture.check_prover(&fixture.values, |step| {
                if let Step::Gaps(entries) = step {
                    let total = sum_squares(entries);
                    assert!(bool::from(write_gaps(&groups, entries)));
                    assert_eq!(sum_squares(entries), total);
                }
            });
            assert_eq!(verdicts, INVALID_PROOF, "{donor_index}, {recipient_index}");
        }
    }
}

#[test]
fn a_norm_bound_is_joint_below_the_largest_norm_and_below_2_to_the_39() {
    for (dimension, norm_bound, expected) in [
        (10_000, (100 << 31) - 1, true),
        (10_000, 100 << 31, false),
        (2_000_000, (1 << 39) - 1, true),
        (2_000_000, 1 << 39, false),
    ] {
        let layout = create_default_layout(&create_bounded_task(dimension, norm_bound));
        assert_eq!(layout.has_joint_bound(), expected);
        assert_eq!(layout.run_bound() == norm_bound, expected);
    }
}
