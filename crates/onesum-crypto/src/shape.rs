//! The shape of a task, and the checks of an update against it.

use crate::errors::{LayoutError, MemberCountError, UpdateError};

/// The smallest permitted `max_clients`.
pub const MIN_CLIENTS: u32 = 1_000;

/// The largest permitted `max_clients`.
pub const MAX_CLIENTS: u32 = 500_000;

/// The largest permitted dimension.
pub const MAX_DIMENSION: usize = 1 << 25;

/// The validated shape of a task: vector length, value width and client limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    pub dimension: usize,
    pub value_bits: u32,
    pub max_clients: u32,
}

impl Shape {
    /// Describes sums of up to `max_clients` vectors of `dimension` signed `value_bits`-bit values.
    pub fn new(dimension: usize, value_bits: u32, max_clients: u32) -> Result<Self, LayoutError> {
        if !(1..=MAX_DIMENSION).contains(&dimension) {
            return Err(LayoutError::Dimension(dimension));
        }
        if !(2..=i32::BITS).contains(&value_bits) {
            return Err(LayoutError::ValueBits(value_bits));
        }
        if !(1..=MAX_CLIENTS).contains(&max_clients) {
            return Err(LayoutError::MaxClients(max_clients));
        }
        Ok(Self {
            dimension,
            value_bits,
            max_clients,
        })
    }

    /// Checks the length and the range of `update`. The time does not depend on valid values.
    pub fn check_update(&self, update: &[i32]) -> Result<(), UpdateError> {
        if update.len() != self.dimension {
            return Err(UpdateError::Length {
                expected: self.dimension,
                actual: update.len(),
            });
        }
        if self.value_bits == i32::BITS {
            return Ok(());
        }
        let get_excess =
            |value: &i32| value.wrapping_sub(self.min_value()).cast_unsigned() >> self.value_bits;
        if update
            .iter()
            .fold(0, |bits, value| bits | get_excess(value))
            == 0
        {
            return Ok(());
        }
        Err(UpdateError::Range {
            index: update.iter().take_while(|v| get_excess(v) == 0).count(),
            minimum: self.min_value(),
            maximum: self.max_value(),
        })
    }

    pub fn check_member_count(&self, member_count: u32) -> Result<(), MemberCountError> {
        if member_count > self.max_clients {
            return Err(MemberCountError {
                member_count,
                max_clients: self.max_clients,
            });
        }
        Ok(())
    }

    pub fn min_value(&self) -> i32 {
        i32::MIN >> (i32::BITS - self.value_bits)
    }

    pub fn max_value(&self) -> i32 {
        !self.min_value()
    }

    /// The width that holds the difference of any two possible sums.
    pub fn sum_bits(&self) -> u32 {
        self.value_bits + self.max_clients.next_power_of_two().ilog2()
    }
}
