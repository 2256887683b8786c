//! The packing of a version 1 task.

use crate::shape::{LayoutError, Shape};
use crate::v1::packing::Packing;
use crate::v1::word::WORD_SIZE;

/// The validated shape of a version 1 task: vector length, value width and client limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub(crate) shape: Shape,
}

impl Layout {
    /// Describes sums of up to `max_clients` vectors of `dimension` signed `value_bits`-bit values.
    pub fn new(dimension: usize, value_bits: u32, max_clients: u32) -> Result<Self, LayoutError> {
        Shape::new(dimension, value_bits, max_clients).map(|shape| Self { shape })
    }

    /// The number of values in an update.
    pub fn dimension(&self) -> usize {
        self.shape.dimension
    }

    /// The width of a value in bits, including its sign.
    pub fn value_bits(&self) -> u32 {
        self.shape.value_bits
    }

    /// The largest number of updates in one sum.
    pub fn max_clients(&self) -> u32 {
        self.shape.max_clients
    }

    /// The size of a masked update in bytes, a multiple of [`WORD_SIZE`].
    pub fn upload_size(&self) -> usize {
        self.dimension().div_ceil(self.get_packing().slot_count) * WORD_SIZE
    }

    pub(crate) fn get_packing(&self) -> Packing {
        // The rounding error of n masks is between 0 and n inclusive.
        let guard_bits = self.max_clients().ilog2() + 1;
        Packing::new(guard_bits, self.shape.sum_bits(), self.shape.min_value())
    }
}
