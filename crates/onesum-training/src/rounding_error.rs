//! Removes the rounding error from the floats of a mean that no member has changed.
//!
//! The rotation gives every float the same small error, which an optimizer that normalizes each change would scale to
//! a whole step. What is removed accumulates in a residual, in which a steady change outgrows the error and is then
//! applied. `spec/lineage.md` defines the rule, and `journal/rounding-error-under-adam.md` derives it.
//!
//! Invariant: each sum has a fixed order, so every machine computes the same bits.

use std::collections::BTreeMap;
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};

/// The rounding error exceeds this many deviations in one of 1.7 million floats.
const THRESHOLD_DEVIATION_COUNT: f64 = 5.0;

/// The mean square of the floats within the threshold, in variances, up to which they count as unchanged. It is 1 for
/// the error alone, and 8.3 for a dense change.
const MAX_MEAN_SQUARE: f64 = 1.5;

/// A shorter row has too few floats to tell a change near the error from none.
const MIN_ROW_LENGTH: usize = 32;

/// The share of a residual's floats that the error alone leaves within one deviation.
const UNCHANGED_CENTRAL_SHARE: f64 = 0.68;

/// A share within one deviation below this shows that more than half of the floats have changed.
const MAX_DENSE_CENTRAL_SHARE: f64 = 0.3;

/// A share of floats above this that have the sign of their residual shows the same. The error alone gives a half.
const MIN_DENSE_AGREEING_SHARE: f64 = 0.75;

/// The median magnitude of a normal variable, in deviations.
const MEDIAN_MAGNITUDE: f64 = 0.6745;

/// The residual of each tensor from which the latest mean has lost floats, by name.
pub(crate) type Residuals = BTreeMap<String, Residual>;

/// The sum of the floats that successive means of one tensor have lost.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Residual {
    shape: Vec<usize>,
    values: Vec<f64>,
    /// The variance of the rounding error in each row of `values`. A float that has since been applied has less.
    row_variances: Vec<f64>,
}

/// The floats of a tensor or a row, divided at the threshold.
#[derive(Default)]
struct FloatStatistics {
    small_count: f64,
    /// The sum of squares of the floats within the threshold, in variances.
    small_squares: f64,
    large_count: f64,
}

impl FloatStatistics {
    fn new(values: &[f64], deviation: f64) -> Self {
        let mut statistics = Self::default();
        for value in values.iter().map(|value| value / deviation) {
            if value.abs() <= THRESHOLD_DEVIATION_COUNT {
                statistics.small_count += 1.0;
                statistics.small_squares += value * value;
            } else {
                statistics.large_count += 1.0;
            }
        }
        statistics
    }

    /// Each float beyond the threshold explains one changed float within it, up to `MAX_MEAN_SQUARE`.
    fn bound_change_squares(&self) -> f64 {
        (THRESHOLD_DEVIATION_COUNT * THRESHOLD_DEVIATION_COUNT * self.large_count)
            .min((MAX_MEAN_SQUARE - 1.0) * self.small_count)
    }

    /// Whether the error and a few changed floats explain a tensor's `small_squares`.
    fn is_sparse_tensor(&self) -> bool {
        let count = self.small_count;
        let max_error_squares = count + THRESHOLD_DEVIATION_COUNT * (2.0 * count).sqrt();
        self.small_squares
            <= (MAX_MEAN_SQUARE * count).min(max_error_squares + self.bound_change_squares())
    }

    /// Whether the error and a few changed floats explain a row's `small_squares`.
    fn is_sparse_row(&self) -> bool {
        self.small_squares <= bound_error_squares(self.small_count) + self.bound_change_squares()
    }
}

/// Bounds the error's sum of squares in `count` floats, in variances. It exceeds this bound in under four of a million
/// rows (Laurent and Massart, 2000).
fn bound_error_squares(count: f64) -> f64 {
    count + THRESHOLD_DEVIATION_COUNT * ((2.0 * count).sqrt() + THRESHOLD_DEVIATION_COUNT)
}

/// Whether the error alone explains the sum of squares of `row`.
fn is_within_error(row: &[f64], deviation: f64) -> bool {
    let squares = (row.iter().map(|value| value / deviation)).fold(0.0, |sum, z| sum + z * z);
    squares <= bound_error_squares(row.len() as f64)
}

/// Whether so few of the `count` floats in a residual's row are within one deviation that most must have changed. Unlike a sum
/// of squares, this count does not grow with the steady change of a few floats.
fn is_dense(central_count: f64, count: f64) -> bool {
    // The count of the error alone has a standard deviation below half of the root.
    let min_error_count =
        UNCHANGED_CENTRAL_SHARE * count - THRESHOLD_DEVIATION_COUNT / 2.0 * count.sqrt();
    central_count < min_error_count.min(MAX_DENSE_CENTRAL_SHARE * count)
}

/// Whether so many of the `count` floats in a row have the sign of their residual that most must have changed. Unlike
/// [`is_dense`], this needs no deviation, whose estimate includes a dense change.
fn is_repeated(agreeing_count: f64, count: f64) -> bool {
    let max_error_count = 0.5 * count + THRESHOLD_DEVIATION_COUNT / 2.0 * count.sqrt();
    agreeing_count > max_error_count.max(MIN_DENSE_AGREEING_SHARE * count)
}

/// One tensor of a mean, and the standard deviation that large updates give its rounding error.
pub(crate) struct RoundedChange<'a> {
    pub(crate) name: &'a str,
    pub(crate) shape: &'a [usize],
    pub(crate) values: &'a mut [f64],
    pub(crate) deviation: f64,
}

/// Returns an upper bound on the error's actual deviation, as a share of each `deviation`. Small updates have a smaller
/// error. It is the same share in all floats, and changes can only raise the expected median.
fn estimate_deviation_scale(changes: &[RoundedChange<'_>]) -> f64 {
    let mut magnitudes =
        Vec::from_iter(changes.iter().flat_map(|change| {
            (change.values.iter()).map(|value| (value / change.deviation).abs())
        }));
    let count = magnitudes.len();
    if count == 0 {
        return 0.0;
    }
    let (_, median, _) = magnitudes.select_nth_unstable_by(count / 2, f64::total_cmp);
    // The median's relative standard error is 1.17 / sqrt(count).
    let margin = 1.0 + THRESHOLD_DEVIATION_COUNT / (count as f64).sqrt();
    (*median / MEDIAN_MAGNITUDE * margin).min(1.0)
}

/// Moves the floats within the threshold to `residuals`, in each tensor or row where they are no larger than the error
/// alone. `changes` are in ascending order of name.
pub(crate) fn remove_rounding_error(
    mut changes: Vec<RoundedChange<'_>>,
    residuals: &mut Residuals,
) {
    let mut previous_residuals = mem::take(residuals);
    let scale = estimate_deviation_scale(&changes);
    (changes.iter_mut()).for_each(|change| change.deviation *= scale);
    // The estimate may include a dense change. That adds up in the residuals, which the error does not.
    if scale == 0.0 {
        return;
    }
    for change in changes {
        let is_selected = change.select_rows();
        if !is_selected.contains(&true) {
            continue;
        }
        let mut residual = (previous_residuals.remove(change.name))
            .filter(|residual| residual.shape == change.shape)
            .unwrap_or_else(|| Residual {
                shape: change.shape.to_vec(),
                values: vec![0.0; change.values.len()],
                row_variances: vec![0.0; is_selected.len()],
            });
        let row_length = change.get_row_length();
        let residual_rows =
            (residual.values.chunks_mut(row_length)).zip(&mut residual.row_variances);
        let rows = (change.values.chunks_mut(row_length)).zip(residual_rows);
        for ((row, (residual_row, variance)), is_selected) in rows.zip(is_selected) {
            if is_selected {
                let agreeing_count =
                    take_small_floats(row, change.deviation, residual_row, variance);
                return_changed_floats(row, residual_row, variance, agreeing_count);
            }
        }
        residuals.insert(change.name.into(), residual);
    }
}

impl RoundedChange<'_> {
    /// Returns the floats for each index of the first axis, if they are enough for a row.
    fn find_row_length(&self) -> Option<usize> {
        let row_length = self.shape.get(1..)?.iter().product();
        (row_length >= MIN_ROW_LENGTH).then_some(row_length)
    }

    /// A tensor without rows counts as one.
    fn get_row_length(&self) -> usize {
        self.find_row_length().unwrap_or(self.values.len().max(1))
    }

    /// Returns whether each row loses its floats within the threshold.
    fn select_rows(&self) -> Vec<bool> {
        let is_sparse = FloatStatistics::new(self.values, self.deviation).is_sparse_tensor();
        let has_rows = self.find_row_length().is_some();
        (self.values.chunks(self.get_row_length()))
            .map(|row| match is_sparse {
                true => FloatStatistics::new(row, self.deviation).is_sparse_row(),
                false => has_rows && is_within_error(row, self.deviation),
            })
            .collect()
    }
}

/// Returns how many of those floats had the sign of their residual.
fn take_small_floats(
    row: &mut [f64],
    deviation: f64,
    residual: &mut [f64],
    variance: &mut f64,
) -> f64 {
    let mut agreeing_count = 0.0;
    *variance += deviation * deviation;
    for (residual, value) in residual.iter_mut().zip(row) {
        if (*value / deviation).abs() <= THRESHOLD_DEVIATION_COUNT {
            agreeing_count += f64::from(*residual * *value > 0.0);
            *residual += mem::take(value);
        }
    }
    agreeing_count
}

/// Moves each float of `residual` beyond the threshold to `row`, or every float if the residual is dense.
fn return_changed_floats(
    row: &mut [f64],
    residual: &mut [f64],
    variance: &mut f64,
    agreeing_count: f64,
) {
    let deviation = variance.sqrt();
    let central_values = (residual.iter()).filter(|&value| (value / deviation).abs() <= 1.0);
    let count = residual.len() as f64;
    let returns_all =
        is_dense(central_values.count() as f64, count) || is_repeated(agreeing_count, count);
    for (residual, value) in residual.iter_mut().zip(row) {
        if returns_all || (*residual / deviation).abs() > THRESHOLD_DEVIATION_COUNT {
            *value += mem::take(residual);
        }
    }
    if returns_all {
        *variance = 0.0;
    }
}
