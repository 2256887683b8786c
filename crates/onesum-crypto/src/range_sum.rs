//! Adds checkpoints range by range, so that several machines can share a round's addition.
//!
//! Invariant: adding the [`RangeSum`] of each range of a split to a [`MaskedSum`] gives the same sum
//! as adding the whole checkpoints.

use std::ops::Range;

use crate::layout::Layout;
use crate::masked_sum::{CHECKPOINT_HEADER_SIZE, MaskedSum, encode_header};
use crate::round::RoundParameters;
use crate::tile::TILE_SIZE;

/// Consecutive bytes of a checkpoint that can be added without the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointRange {
    /// Whole tiles. The first range also has the checkpoint's header, and the last has the syndromes.
    pub(crate) body: Range<usize>,
}

impl CheckpointRange {
    /// Splits a checkpoint into 1 to `max_count` ranges of about equal size.
    pub fn split(layout: &Layout, max_count: usize) -> Vec<Self> {
        let ranges = layout.split_units(TILE_SIZE, max_count);
        ranges.into_iter().map(|body| Self { body }).collect()
    }

    /// Returns the offsets of the range's bytes in a checkpoint.
    pub fn to_offsets(&self) -> Range<usize> {
        CHECKPOINT_HEADER_SIZE + self.body.start - self.count_header_bytes()
            ..CHECKPOINT_HEADER_SIZE + self.body.end
    }

    pub(crate) fn count_header_bytes(&self) -> usize {
        if self.body.start == 0 {
            CHECKPOINT_HEADER_SIZE
        } else {
            0
        }
    }
}

/// The sum of one range of several checkpoints.
pub struct RangeSum {
    pub(crate) range: CheckpointRange,
    /// It has only the bytes of `range`, and members only if that has the header.
    pub(crate) sum: MaskedSum,
}

impl RangeSum {
    /// Returns the empty sum. `range` must be from a split of the layout of `round`.
    pub fn new(round: &RoundParameters, range: CheckpointRange) -> Self {
        let sum = MaskedSum::with_size(round, range.body.len());
        Self { range, sum }
    }

    /// Returns the range's bytes in the checkpoint of the whole sum.
    pub fn to_bytes(&self) -> Vec<u8> {
        let header = &encode_header(&self.sum.round, self.sum.member_count)
            [..self.range.count_header_bytes()];
        [header, &self.sum.body].concat()
    }
}
