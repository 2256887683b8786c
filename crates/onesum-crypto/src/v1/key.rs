//! Mask keys: polynomials with uniform signed 16-bit coefficients, added over the integers.
//!
//! This is all of the mask that the trusted component runs. It uses no transform and no table.

use std::ops::RangeInclusive;

use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::buffer::Buffer;
use crate::keystream::Keystream;
use crate::prime::MAX_DEGREE;
use crate::shape::MAX_CLIENTS;
use crate::simd::dispatch;

/// The number of coefficients in a key.
pub(crate) const KEY_DEGREE: usize = MAX_DEGREE;

const KEY_LABEL: &str = "onesum v1 mask key";

/// Coefficients expanded at a time, so that they stay in the first-level cache.
const CHUNK_LENGTH: usize = 2048;

/// The coefficients of sums of up to [`MAX_CLIENTS`] keys. The reduction to residues is wrong for
/// the largest `i64` values, so no decoded key may hold one.
const COEFFICIENT_RANGE: RangeInclusive<i64> =
    MAX_CLIENTS as i64 * i16::MIN as i64..=MAX_CLIENTS as i64 * i16::MAX as i64;

/// The secret from which one client's mask key is expanded.
#[derive(ZeroizeOnDrop)]
pub struct MaskSeed([u8; 32]);

impl MaskSeed {
    /// Wraps 32 uniformly random bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

/// The sum of the mask keys of a set of clients. It is erased on drop. The default is the empty sum.
#[derive(Clone)]
pub struct KeySum(Buffer<i64>);

impl Default for KeySum {
    fn default() -> Self {
        Self(Buffer::new(KEY_DEGREE))
    }
}

impl KeySum {
    /// The size of the encoding in bytes.
    pub const ENCODED_SIZE: usize = KEY_DEGREE * size_of::<i64>();

    /// Adds the key that `seed` expands to.
    pub fn add_seed(&mut self, seed: &MaskSeed) {
        let mut keystream = Keystream::new(KEY_LABEL, &seed.0, 0);
        let mut chunk = Buffer::<i16>::new(CHUNK_LENGTH);
        for sums in self.0.chunks_exact_mut(CHUNK_LENGTH) {
            keystream.fill(&mut chunk);
            dispatch!(|_simd| add_widened(sums, &chunk));
        }
    }

    /// Encodes each coefficient as a little-endian `i64`.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(bytemuck::cast_slice(&self.0).to_vec())
    }

    /// Decodes the output of [`Self::to_bytes`]. Fails unless there are [`Self::ENCODED_SIZE`] bytes,
    /// and each coefficient is possible in a sum of [`MAX_CLIENTS`] keys.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if bytes.len() != Self::ENCODED_SIZE {
            return None;
        }
        let mut sum = Self::default();
        bytemuck::cast_slice_mut(&mut sum.0).copy_from_slice(bytes);
        let is_in_range = sum.0.iter().all(|value| COEFFICIENT_RANGE.contains(value));
        is_in_range.then_some(sum)
    }

    pub(crate) fn coefficients(&self) -> &[i64] {
        &self.0
    }
}

#[inline(always)]
fn add_widened(sums: &mut [i64], addends: &[i16]) {
    for (sum, addend) in sums.iter_mut().zip(addends) {
        *sum = sum.wrapping_add((*addend).into());
    }
}
