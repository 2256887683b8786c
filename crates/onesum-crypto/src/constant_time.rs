//! Integer arithmetic without branches on its operands, and the point where a secret becomes public.

use subtle::{Choice, ConditionallySelectable};

/// Marks `values`, which derive from a secret, as public. Only `examples/secret_flow.rs` observes it.
#[cfg_attr(not(feature = "testing"), expect(unused_variables))]
pub(crate) fn declassify<T: bytemuck::Pod>(values: &mut [T]) {
    #[cfg(feature = "testing")]
    if let Some(declassifier) = crate::testing::DECLASSIFIER.get() {
        declassifier(bytemuck::cast_slice_mut(values));
    }
}

/// Marks `values`, which the crate drew or decrypted, as secret. Only that example observes it.
#[cfg_attr(not(feature = "testing"), expect(unused_variables))]
pub(crate) fn classify(values: &mut [u8]) {
    #[cfg(feature = "testing")]
    if let Some(classifier) = crate::testing::CLASSIFIER.get() {
        classifier(values);
    }
}

/// Makes a condition public, so that the caller may branch on it.
pub(crate) fn declassify_choice(choice: Choice) -> bool {
    let mut bytes = [choice.unwrap_u8()];
    declassify(&mut bytes);
    bytes == [1]
}

/// Compares integers below 2^127.
pub(crate) fn is_less(left: u128, right: u128) -> Choice {
    Choice::from((left.wrapping_sub(right) >> 127) as u8)
}

/// Returns the largest integer of `bit_count` bits at which the monotonic `evaluate` is at most `limit`.
pub(crate) fn find_largest(bit_count: u32, limit: u128, evaluate: impl Fn(u128) -> u128) -> u64 {
    (0..bit_count).rev().fold(0, |prefix, bit_index| {
        let candidate = prefix | 1 << bit_index;
        u64::conditional_select(
            &candidate,
            &prefix,
            is_less(limit, evaluate(candidate.into())),
        )
    })
}

/// Returns the integer square root of `value`, which is below 2^126.
pub(crate) fn compute_square_root(value: u128) -> u64 {
    find_largest(63, value, |root| root * root)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::prime::PRIMES;

    #[test]
    fn square_root_is_exact_around_squares() {
        for root in (0..63).flat_map(|shift| [1_u128 << shift, (2 << shift) - 1]) {
            for value in [root * root - 1, root * root, root * root + 1] {
                assert_eq!(u128::from(compute_square_root(value)), value.isqrt());
            }
        }
    }

    #[test]
    fn secret_reduction_equals_division() {
        for prime in PRIMES {
            let multiples = (0..89).map(|shift| i128::from(prime.value) << shift);
            for center in multiples.chain((0..119).map(|shift| 1 << shift)) {
                for value in (center - 1..=center + 1).flat_map(|value| [value, -value]) {
                    assert_eq!(prime.reduce_secret(value), prime.reduce(value));
                }
            }
        }
    }
}
