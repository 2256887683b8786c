//! The shape of a version 1 task.

use crate::errors::LayoutError;
use crate::shape::Shape;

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
}
