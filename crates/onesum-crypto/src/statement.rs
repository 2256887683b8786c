//! The two claims of a proof, one about the values and one about the noise, and their masks.

use std::ops::Range;

use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::key::Seed;
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::projection::PROJECTION_LENGTH;
use crate::scalar::{EncodedScalar, SCALAR_SIZE, sample_scalars};

/// One row of `w` or of `u`.
pub(crate) type ShareRow = [u64; PROJECTION_LENGTH];

/// The claim that the projections of some rows, with a gap row, have squared norm `threshold`.
pub(crate) struct Statement {
    index: u64,
    /// The rows of the message.
    pub rows: Range<usize>,
    pub threshold: u128,
    /// `V`, the largest magnitude of an honest projection.
    pub projection_bound: u64,
}

impl Statement {
    pub fn list(layout: &Layout) -> [Self; 2] {
        let noise_start = layout.value_row_count();
        [
            Self {
                index: 0,
                rows: 0..noise_start,
                threshold: layout.value_threshold(),
                projection_bound: 1 << (layout.value_bits() + 9),
            },
            Self {
                index: 1,
                rows: noise_start..noise_start + layout.block_count,
                threshold: layout.noise_threshold(),
                projection_bound: 1 << 20,
            },
        ]
    }

    /// `A`, which includes the gap row.
    pub fn share_row_count(&self) -> usize {
        self.rows.len() + 1
    }

    /// The number of scalars in `p`.
    pub fn product_count(&self) -> usize {
        self.share_row_count() + 1
    }

    /// Opens the keystream whose words are the rows of `u`.
    pub fn open_share_masks(&self, seed: &Seed) -> Keystream {
        Keystream::new("onesum v2 share mask", &seed.0, self.index)
    }

    /// Returns `mu_0` and `mu_1`.
    pub fn sample_mask_rows(&self, seed: &Seed) -> Buffer<[EncodedScalar; PROJECTION_LENGTH]> {
        let mut rows = Buffer::new(2);
        sample_scalars(
            &mut Keystream::new("onesum v2 mask row", &seed.0, self.index),
            rows.as_flattened_mut(),
        );
        rows
    }

    /// Returns `o_1` to `o_(A + 1)`.
    pub fn sample_product_masks(&self, seed: &Seed) -> Zeroizing<Vec<EncodedScalar>> {
        let mut masks = Zeroizing::new(vec![[0; SCALAR_SIZE]; self.product_count()]);
        let mut keystream = Keystream::new("onesum v2 product mask", &seed.0, self.index);
        sample_scalars(&mut keystream, &mut masks);
        masks
    }
}
