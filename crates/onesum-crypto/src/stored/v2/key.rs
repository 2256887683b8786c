//! The released sum of the members' keys.

use super::ring::DEGREE;
use crate::keystream::derive_digest;
use crate::sampling::BINOMIAL_BITS;
use crate::shape::MAX_CLIENTS;

/// The sum of the keys of a round's members.
#[derive(Clone)]
pub struct KeySum(pub(super) Vec<i32>);

impl KeySum {
    /// The size of the encoding in bytes.
    pub const ENCODED_SIZE: usize = DEGREE * size_of::<i32>();

    /// Returns the digest that votes and certificates contain instead of the sum.
    pub fn compute_digest(&self) -> [u8; 32] {
        derive_digest("onesum v2 key digest", &[self.as_bytes()])
    }

    /// Encodes each coefficient as a little-endian `i32`.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.as_bytes().to_vec()
    }

    /// Decodes a released sum. Fails unless there are [`Self::ENCODED_SIZE`] bytes, and each
    /// coefficient is possible in a sum of [`MAX_CLIENTS`] keys.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bytes: &[u8; Self::ENCODED_SIZE] = bytes.try_into().ok()?;
        let sum = Self(bytemuck::pod_collect_to_vec(bytes));
        let is_possible = |value: &i32| value.unsigned_abs() <= MAX_CLIENTS * BINOMIAL_BITS / 2;
        sum.0.iter().all(is_possible).then_some(sum)
    }

    fn as_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}
