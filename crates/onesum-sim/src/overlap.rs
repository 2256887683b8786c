//! The peak concurrency of a set of intervals.

use std::ops::Range;

/// Returns the largest total weight of the intervals that contain one point.
pub(crate) fn compute_peak_weight<T: Ord>(
    intervals: impl Iterator<Item = (Range<T>, usize)>,
) -> usize {
    let mut changes: Vec<_> = intervals
        .flat_map(|(interval, weight)| {
            [
                (interval.start, weight as isize),
                (interval.end, -(weight as isize)),
            ]
        })
        .collect();
    changes.sort_unstable();
    let counts = changes.iter().scan(0_isize, |count, (_, change)| {
        *count += change;
        Some(*count)
    });
    counts.max().unwrap_or(0).unsigned_abs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_and_empty_intervals_do_not_overlap() {
        let intervals = [(0..2, 1), (2..4, 2), (1..3, 4), (2..2, 8)];
        assert_eq!(compute_peak_weight(intervals.into_iter()), 6);
        assert_eq!(compute_peak_weight(std::iter::empty::<(Range<u8>, _)>()), 0);
    }
}
