//! Removes the rounding error from the floats of a mean that no member has changed.
//!
//! The rotation gives every float the same small error, which an optimizer that normalizes each change would scale to
//! a whole step. `spec/lineage.md` defines the rule, and `journal/rounding-error-under-adam.md` derives it.
//!
//! Invariant: each sum has a fixed order, so every machine computes the same bits.

/// The rounding error exceeds this many deviations in one of 1.7 million floats.
const THRESHOLD_DEVIATION_COUNT: f64 = 5.0;

/// The mean square of the floats within the threshold, in variances, up to which they count as unchanged. It is 1 for
/// the error alone, and 8.3 for a dense change.
const MAX_MEAN_SQUARE: f64 = 1.5;

/// Whether the sum of squares of a tensor's `small_count` floats within the threshold, in variances, is explained by
/// the error and by at most one changed float for each of the `large_count` floats beyond the threshold.
fn is_sparse(small_squares: f64, small_count: f64, large_count: f64) -> bool {
    let max_error_squares = small_count + THRESHOLD_DEVIATION_COUNT * (2.0 * small_count).sqrt();
    let max_change_squares = THRESHOLD_DEVIATION_COUNT * THRESHOLD_DEVIATION_COUNT * large_count;
    small_squares <= (MAX_MEAN_SQUARE * small_count).min(max_error_squares + max_change_squares)
}

/// One tensor of a mean, and the standard deviation of its rounding error.
pub(crate) struct RoundedChange<'a> {
    pub(crate) values: &'a mut [f64],
    pub(crate) deviation: f64,
}

/// Sets the floats within the threshold to zero, in each tensor where they are no larger than the error alone.
/// `changes` are in ascending order of name.
pub(crate) fn remove_rounding_error(changes: Vec<RoundedChange<'_>>) {
    let (mut removed_squares, mut kept_squares, mut sparse_changes) = (0.0, 0.0, Vec::new());
    for change in changes {
        let (mut small_count, mut small_squares) = (0.0, 0.0);
        for value in change.values.iter().map(|value| value / change.deviation) {
            if value.abs() <= THRESHOLD_DEVIATION_COUNT {
                small_count += 1.0;
                small_squares += value * value;
            } else {
                kept_squares += value * value;
            }
        }
        let large_count = change.values.len() as f64 - small_count;
        if is_sparse(small_squares, small_count, large_count) {
            removed_squares += small_squares;
            sparse_changes.push(change);
        } else {
            kept_squares += small_squares;
        }
    }
    // Small updates have a smaller error than `deviation`, so their whole mean may be within the threshold.
    if removed_squares > kept_squares {
        return;
    }
    for RoundedChange { values, deviation } in sparse_changes {
        for value in values {
            if (*value / deviation).abs() <= THRESHOLD_DEVIATION_COUNT {
                *value = 0.0;
            }
        }
    }
}
