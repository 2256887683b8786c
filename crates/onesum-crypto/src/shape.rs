//! The shape of a task, and the checks of an update against it.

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

/// A task parameter is outside its permitted range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The dimension is zero or above [`MAX_DIMENSION`].
    #[error("dimension is {0}; it must be between 1 and {MAX_DIMENSION}")]
    Dimension(usize),
    /// The value width is not between 2 and 32 bits.
    #[error("value_bits is {0}; it must be between 2 and 32")]
    ValueBits(u32),
    /// The client limit is zero or above [`MAX_CLIENTS`].
    #[error("max_clients is {0}; it must be between 1 and {MAX_CLIENTS}")]
    MaxClients(u32),
    /// The client limit is below [`crate::MIN_CLIENTS`].
    #[error("max_clients is {0}; it must be at least {minimum}", minimum = crate::MIN_CLIENTS)]
    TooFewClients(u32),
    /// The norm bound is zero, exceeds the norm of every update, or lets a sum exceed 64 bits.
    #[error(
        "norm_bound is {actual}; with this dimension, value_bits and max_clients it must be between 1 and {maximum}"
    )]
    NormBound {
        /// The requested bound.
        actual: u64,
        /// The largest permitted bound.
        maximum: u64,
    },
    /// Without a norm bound, the sum of accepted uploads could exceed 64 bits.
    #[error(
        "with this dimension, value_bits and max_clients, a sum of accepted uploads could exceed 64 bits; lower one of them, or set a norm_bound of at most {maximum}"
    )]
    NormBoundRequired {
        /// The largest permitted bound.
        maximum: u64,
    },
}

/// An update does not fit the layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// The update has the wrong number of values.
    #[error("the update has {actual} values, but the task's dimension is {expected}")]
    Length {
        /// The task's dimension.
        expected: usize,
        /// The length of the update.
        actual: usize,
    },
    /// The values that clipping must not change exceed the norm bound by themselves.
    #[error(
        "the update's exact values, such as its weight and its integer tensors, exceed the task's norm_bound of {norm_bound}; reduce them, and check the schema against the task"
    )]
    ExactNorm {
        /// The task's bound.
        norm_bound: u64,
    },
    /// A value does not fit `value_bits`. The value is secret, so the error omits it.
    #[error(
        "the value at index {index} is outside the task's range {minimum}..={maximum}; clip the update to that range"
    )]
    Range {
        /// The index of the first such value.
        index: usize,
        /// The smallest permitted value.
        minimum: i32,
        /// The largest permitted value.
        maximum: i32,
    },
}

/// A sum has more members than the layout can hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("member_count is {member_count}, but max_clients is {max_clients}")]
pub struct MemberCountError {
    /// The number of updates in the sum.
    pub member_count: u32,
    /// The layout's limit.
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
