//! Seeds, the keys that they expand to, and sums of keys over the integers.

use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::buffer::Buffer;
use crate::keystream::{Keystream, derive_digest};
use crate::ring::DEGREE;
use crate::sampling::{BINOMIAL_BITS, sample_binomial};
use crate::shape::MAX_CLIENTS;

/// The secret that one device shares with the enclave. Use it for one upload only.
#[derive(ZeroizeOnDrop)]
#[cfg_attr(feature = "testing", derive(Clone))]
pub struct Seed(pub(crate) [u8; 32]);

impl Seed {
    /// Wraps 32 uniformly random bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

/// The sum of the keys of a set of devices. It is erased on drop. The default is the empty sum.
#[derive(Clone)]
pub struct KeySum(pub(crate) Buffer<i32>);

impl Default for KeySum {
    fn default() -> Self {
        Self(Buffer::new(DEGREE))
    }
}

impl KeySum {
    /// The size of the encoding in bytes.
    pub const ENCODED_SIZE: usize = DEGREE * size_of::<i32>();

    /// Adds the key that `seed` expands to, in constant time.
    pub fn add_seed(&mut self, seed: &Seed) {
        let key = sample_binomial(Keystream::new("onesum v2 mask key", &seed.0, 0), DEGREE);
        for (sum, coefficient) in self.0.iter_mut().zip(key.iter()) {
            *sum = sum.wrapping_add((*coefficient).into());
        }
    }

    /// Adds the keys of another set of devices.
    pub fn add_sum(&mut self, other: &Self) {
        for (sum, coefficient) in self.0.iter_mut().zip(other.0.iter()) {
            *sum = sum.wrapping_add(*coefficient);
        }
    }

    /// Returns the digest that votes and certificates contain instead of the sum.
    pub fn compute_digest(&self) -> [u8; 32] {
        derive_digest("onesum v2 key digest", &[self.as_bytes()])
    }

    /// Encodes each coefficient as a little-endian `i32`.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(self.as_bytes().to_vec())
    }

    /// Decodes a released sum. Fails unless there are [`Self::ENCODED_SIZE`] bytes, and each
    /// coefficient is possible in a sum of [`MAX_CLIENTS`] keys.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bytes: &[u8; Self::ENCODED_SIZE] = bytes.try_into().ok()?;
        let mut sum = Self::default();
        bytemuck::cast_slice_mut(&mut sum.0).copy_from_slice(bytes);
        let is_possible = |value: &i32| value.unsigned_abs() <= MAX_CLIENTS * BINOMIAL_BITS / 2;
        sum.0.iter().all(is_possible).then_some(sum)
    }

    pub(crate) fn from_seed(seed: &Seed) -> Self {
        let mut key = Self::default();
        key.add_seed(seed);
        key
    }

    /// Expands the noise from the key, so that the mask is a function of the key alone.
    pub(crate) fn derive_noise(&self, length: usize) -> Buffer<i8> {
        sample_binomial(
            Keystream::new("onesum v2 mask noise", self.as_bytes(), 0),
            length,
        )
    }

    fn as_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}
