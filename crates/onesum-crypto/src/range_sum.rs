//! Adds checkpoints range by range, so that several machines can share a round's addition.
//!
//! Invariant: adding the [`RangeSum`] of each range of a split to a [`RunningSum`] gives the same sum
//! as adding the whole checkpoints.

use std::ops::Range;

use crate::layout::Layout;
use crate::round::RoundParameters;
use crate::sum::RunningSum;
use crate::tile::TILE_SIZE;

/// Consecutive bytes of a checkpoint that can be added without the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointRange {
    pub(crate) tiles: Range<usize>,
    /// The size of the fields that precede the tiles. They belong to the range with the first tile.
    header_size: usize,
}

impl CheckpointRange {
    /// Splits a checkpoint into 1 to `max_count` ranges of about equal size.
    pub fn split(layout: &Layout, max_count: usize) -> Vec<Self> {
        let (tile_count, header_size) = (layout.tile_count(), RunningSum::get_header_size(layout));
        let count = max_count.clamp(1, tile_count);
        let build_range = |index| Self {
            tiles: index * tile_count / count..(index + 1) * tile_count / count,
            header_size,
        };
        (0..count).map(build_range).collect()
    }

    /// Returns the offsets of the range's bytes in a checkpoint.
    pub fn to_offsets(&self) -> Range<usize> {
        let get_offset = |tile_index| self.header_size + tile_index * TILE_SIZE;
        get_offset(self.tiles.start) - self.count_header_bytes()..get_offset(self.tiles.end)
    }

    pub(crate) fn count_header_bytes(&self) -> usize {
        if self.tiles.start == 0 {
            self.header_size
        } else {
            0
        }
    }
}

/// The sum of one range of several checkpoints.
pub struct RangeSum {
    pub(crate) range: CheckpointRange,
    /// It has only the tiles of `range`, and members only if that has the header.
    pub(crate) sum: RunningSum,
}

impl RangeSum {
    /// Returns the empty sum. `range` must be from a split of the layout of `round`.
    pub fn new(round: &RoundParameters, range: CheckpointRange) -> Self {
        let sum = RunningSum::with_tile_count(round, range.tiles.len());
        Self { range, sum }
    }

    /// Returns the range's bytes in the checkpoint of the whole sum.
    pub fn to_bytes(&self) -> Vec<u8> {
        let header = &self.sum.encode_header()[..self.range.count_header_bytes()];
        [header, self.sum.tiles.as_flattened()].concat()
    }
}
