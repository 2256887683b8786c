//! Where the proof commits to the words of each run, and which words have a common sum of squares.
//!
//! A run's words are `Pi * x` and its gap, and with the carry code `C * x` and its gap. A row holds
//! whole runs, or each group has whole rows. So a group's norm weight is the product of one weight
//! for its row and one for its columns.
//!
//! With a joint bound, the groups of all runs of values have the weights and the thresholds of the
//! first run. All positions of a row then have equal weights, so each run of noise has its own row.

use std::ops::Range;

use crate::carry::CHECK_WORD_COUNT;
use crate::layout::Layout;
use crate::projection::PROJECTION_LENGTH;

/// The greedy decomposition of any gap has at most this many squares.
pub(crate) const GAP_LENGTH: usize = 10;

/// The squares of a group add up to this multiple of the run's squared bound.
const PROJECTION_THRESHOLD: u128 = 250;
const CHECK_THRESHOLD: u128 = 1 << 18;

/// The rows of the bit matrix `M`, and so the number of range pads.
pub(crate) const RANGE_COUNT: usize = 128;

/// Words whose squares, with those of the gap that follows them, add up to `threshold`.
pub(crate) struct WordGroup {
    /// The indexes among the entries of the word rows, without the gap.
    pub words: Range<usize>,
    pub threshold: u128,
    /// The earlier group whose weight, threshold and gap this one shares. Its own threshold is then 0.
    pub leader_index: Option<usize>,
}

impl WordGroup {
    /// Returns the indexes of the words and of the gap.
    pub fn list_entries(&self) -> Range<usize> {
        self.words.start..self.words.end + GAP_LENGTH
    }
}

pub(crate) struct WordLayout<'a> {
    layout: &'a Layout,
    /// The entries that a run occupies.
    pub stride: usize,
    /// The index of the first check word within those, or `stride` without the carry code.
    pub check_offset: usize,
    /// This or `rows_per_run` is 1.
    pub runs_per_row: usize,
    pub rows_per_run: usize,
}

impl<'a> WordLayout<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let check_length = if layout.syndrome_length == 0 {
            0
        } else {
            CHECK_WORD_COUNT + GAP_LENGTH
        };
        let lengths = [PROJECTION_LENGTH + GAP_LENGTH, check_length];
        let alignment = if lengths[0] + lengths[1] <= layout.row_length {
            1
        } else {
            layout.row_length
        };
        let [check_offset, check_length] = lengths.map(|length| length.next_multiple_of(alignment));
        let stride = check_offset + check_length;
        Self {
            layout,
            stride,
            check_offset,
            runs_per_row: (layout.row_length / stride).max(1),
            rows_per_run: stride.div_ceil(layout.row_length),
        }
    }

    pub fn word_row_count(&self) -> usize {
        self.locate_run(self.layout.projected_run_count() - 1) / self.layout.row_length
            + self.rows_per_run
    }

    /// The word rows, and the rows of range pads.
    pub fn auxiliary_row_count(&self) -> usize {
        self.word_row_count() + RANGE_COUNT.div_ceil(self.layout.row_length)
    }

    /// Each step of the sumcheck halves the folded and the auxiliary rows.
    pub fn step_count(&self) -> usize {
        (self.layout.rows_per_run() + self.auxiliary_row_count())
            .next_power_of_two()
            .ilog2() as usize
    }

    /// Returns the index of a run's first word among the entries of the word rows.
    pub fn locate_run(&self, run_index: usize) -> usize {
        let run_count = self.layout.run_count();
        let position = match run_index.checked_sub(run_count) {
            Some(block_index) if self.layout.has_joint_bound => {
                (run_count.div_ceil(self.runs_per_row) + block_index) * self.runs_per_row
            }
            _ => run_index,
        };
        position / self.runs_per_row * self.rows_per_run * self.layout.row_length
            + position % self.runs_per_row * self.stride
    }

    /// Lists the groups of every run. The noise has no syndrome, so its check words must be zero.
    pub fn list_groups(&self) -> Vec<WordGroup> {
        let (layout, mut groups) = (self.layout, Vec::new());
        for run_index in 0..layout.projected_run_count() {
            let (start, is_noise) = (self.locate_run(run_index), run_index >= layout.run_count());
            let is_follower = layout.has_joint_bound && !is_noise && run_index > 0;
            let squared_bound = if is_follower {
                0
            } else {
                u128::from(layout.get_run_bound(run_index)).pow(2)
            };
            groups.push(WordGroup {
                words: start..start + PROJECTION_LENGTH,
                threshold: PROJECTION_THRESHOLD * squared_bound,
                leader_index: is_follower.then_some(0),
            });
            if layout.syndrome_length > 0 {
                let start = start + self.check_offset;
                let threshold = if is_noise {
                    0
                } else {
                    CHECK_THRESHOLD * squared_bound
                };
                groups.push(WordGroup {
                    words: start..start + CHECK_WORD_COUNT,
                    threshold,
                    leader_index: is_follower.then_some(1),
                });
            }
        }
        groups
    }
}
