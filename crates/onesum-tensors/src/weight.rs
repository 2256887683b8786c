//! The exact weight.

use crate::integer::Digits;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WeightEncoding {
    /// Version 1: an unscaled integer. It is negligible in the norm, so no proof limits it.
    Digits(Digits),
    /// `count` values that differ by at most 1, and add up to the weight times `scale`.
    Spread { count: usize, scale: u64 },
}

impl WeightEncoding {
    pub(crate) fn value_count(self) -> usize {
        match self {
            Self::Digits(digits) => digits.count,
            Self::Spread { count, .. } => count,
        }
    }

    /// Writes `weight`, which is at most the schema's `max_weight`, to the start of `update`.
    pub(crate) fn encode_weight(self, weight: u32, update: &mut [i32]) {
        let values = &mut update[..self.value_count()];
        match self {
            Self::Digits(digits) => digits.split(weight.into(), values),
            Self::Spread { count, scale } => {
                for (value, offset) in values.iter_mut().zip(0..) {
                    *value = ((u64::from(weight) * scale + offset) / count as u64) as i32;
                }
            }
        }
    }

    /// Reads the total weight from the start of `sum`. It is exact if every member encoded its own.
    pub(crate) fn decode_total(self, sum: &[i64]) -> f64 {
        let sums = &sum[..self.value_count()];
        match self {
            Self::Digits(digits) => digits.combine(sums) as f64,
            Self::Spread { scale, .. } => {
                let total: i128 = sums.iter().copied().map(i128::from).sum();
                let (quotient, remainder) = (total / i128::from(scale), total % i128::from(scale));
                quotient as f64 + remainder as f64 / scale as f64
            }
        }
    }
}
