//! Exact integers of any size, as several values of an update.
//!
//! An integer is split into digits that all carry its sign. Digits add without carries, because a
//! round's sum never wraps, so the digit sums recombine to the exact sum of the integers.

/// A fixed number of digits, least significant first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Digits {
    pub(crate) count: usize,
    bits: u32,
    /// The factor of the most significant digit.
    top_scale: u32,
}

impl Digits {
    /// Chooses the fewest digits of `bits` bits and a sign that hold `max_magnitude`.
    pub(crate) fn new(max_magnitude: u128, bits: u32) -> Self {
        Self {
            count: (max_magnitude.max(1).ilog2() / bits + 1) as usize,
            bits,
            top_scale: 1,
        }
    }

    /// Like [`Self::new`], but scales the most significant digit to fill its range. A bound on the
    /// digits' norm then bounds the integer in proportion to `max_magnitude`.
    pub(crate) fn new_scaled(max_magnitude: u128, bits: u32) -> Self {
        let digits = Self::new(max_magnitude, bits);
        let max_top = max_magnitude.max(1) >> (bits * (digits.count as u32 - 1));
        Self {
            top_scale: ((1 << bits) - 1) / max_top as u32,
            ..digits
        }
    }

    /// Writes `value`, whose magnitude is at most `max_magnitude`, to `count` digits.
    pub(crate) fn split(self, value: i128, digits: &mut [i32]) {
        let mut magnitude = value.unsigned_abs();
        for digit in digits.iter_mut() {
            *digit = (magnitude & ((1 << self.bits) - 1)) as i32 * value.signum() as i32;
            magnitude >>= self.bits;
        }
        digits[self.count - 1] *= self.top_scale.cast_signed();
    }

    /// Recombines `count` digit sums. Only sums of invalid digits are rounded, or saturate.
    pub(crate) fn combine(self, digit_sums: &[i64]) -> i128 {
        let top_index = self.count - 1;
        let top = divide_rounding(digit_sums[top_index].into(), self.top_scale.into());
        (digit_sums[..top_index].iter()).rfold(top, |total, &digit_sum| {
            (total.saturating_mul(1 << self.bits)).saturating_add(digit_sum.into())
        })
    }
}

/// Divides, and rounds to the nearest integer with ties to even. `divisor` is positive.
pub(crate) fn divide_rounding(dividend: i128, divisor: u64) -> i128 {
    let divisor = i128::from(divisor);
    let (quotient, remainder) = (dividend.div_euclid(divisor), dividend.rem_euclid(divisor));
    quotient + i128::from(2 * remainder + (quotient & 1) > divisor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn division_rounds_ties_to_even() {
        let quotients =
            [-7, -6, -2, -1, 1, 2, 3, 6, 10].map(|dividend| divide_rounding(dividend, 4));
        assert_eq!(quotients, [-2, -2, 0, 0, 0, 0, 1, 2, 2]);
    }
}
