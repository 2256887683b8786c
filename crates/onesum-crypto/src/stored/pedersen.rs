//! Pedersen vector commitments on ristretto255: `blinding * P_0 + sum(scalar_i * P_(i + 1))`.
//!
//! The generators P come from a hash, so nobody knows a relation between them. They are embedded in
//! compressed form, because decompressing one takes half the time of deriving it.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use once_cell::race::OnceBox;
use zeroize::ZeroizeOnDrop;

use crate::group::scalars::SCALAR_BITS;
use crate::group::{ENCODED_GENERATORS, GENERATOR_COUNT};

/// The secret scalar that hides a commitment, or a sum of such scalars.
#[derive(Clone, Default, ZeroizeOnDrop)]
pub struct Blinding(pub(crate) Scalar);

impl Blinding {
    /// Reduces 64 uniformly random bytes modulo the group order.
    pub fn from_uniform_bytes(bytes: &[u8; 64]) -> Self {
        Self(Scalar::from_bytes_mod_order_wide(bytes))
    }

    /// Decodes a canonical little-endian scalar.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Option::from(Scalar::from_canonical_bytes(*bytes)).map(Self)
    }

    /// Encodes the scalar.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }
}

impl AddAssign<&Blinding> for Blinding {
    fn add_assign(&mut self, other: &Blinding) {
        self.0 += other.0;
    }
}

/// A commitment to one update, or a sum of commitments. The default is the empty sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Commitment(pub(crate) RistrettoPoint);

impl Commitment {
    /// Decodes a canonical ristretto255 element.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        CompressedRistretto(*bytes).decompress().map(Self)
    }

    /// Encodes the element.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.compress().to_bytes()
    }
}

impl Add for Commitment {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for Commitment {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sub for Commitment {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Sum for Commitment {
    fn sum<I: Iterator<Item = Self>>(commitments: I) -> Self {
        commitments.fold(Self::default(), Add::add)
    }
}

/// The most scalars in one commitment, besides the blinding.
pub(crate) const MAX_SCALAR_COUNT: usize = GENERATOR_COUNT - 1;

/// Computes a commitment in variable time, for published values.
pub(crate) fn multiply_public<'a>(
    scalars: &[Scalar],
    blinding: &Blinding,
    get_generator: impl Fn(usize) -> &'a RistrettoPoint,
) -> Commitment {
    Commitment(RistrettoPoint::vartime_multiscalar_mul(
        [&blinding.0].into_iter().chain(scalars),
        (0..scalars.len() + 1).map(get_generator),
    ))
}

/// Commits to public `fields` of `field_bits` bits each, without a blinding and in variable time.
pub(crate) fn commit_fields<F: Copy + Into<u64>>(fields: &[F], field_bits: u32) -> Commitment {
    let pack_scalar = |fields: &[F]| {
        let mut words = [0_u64; 5];
        for (&field, start) in fields.iter().zip((0..).step_by(field_bits as usize)) {
            let shifted = u128::from(field.into()) << (start % 64);
            words[start / 64] |= shifted as u64;
            words[start / 64 + 1] |= (shifted >> 64) as u64;
        }
        let [words @ .., _] = words;
        Scalar::from_bytes_mod_order(bytemuck::cast(words))
    };
    let scalars: Vec<_> = fields
        .chunks((SCALAR_BITS / field_bits) as usize)
        .map(pack_scalar)
        .collect();
    multiply_public(&scalars, &Blinding::default(), get_generator)
}

/// Hashes `index` to a generator.
#[cfg(test)]
fn derive_generator(index: usize) -> RistrettoPoint {
    let mut bytes = [0; 64];
    blake3::Hasher::new_derive_key("onesum v1 commitment generator")
        .update(&(index as u64).to_le_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

/// Returns an embedded generator, decompressing it on first use.
pub(crate) fn get_generator(index: usize) -> &'static RistrettoPoint {
    static POINTS: [OnceBox<RistrettoPoint>; GENERATOR_COUNT] =
        [const { OnceBox::new() }; GENERATOR_COUNT];

    POINTS[index].get_or_init(|| {
        let point = CompressedRistretto(ENCODED_GENERATORS.as_chunks().0[index]).decompress();
        Box::new(point.expect("a test checks every embedded generator"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn embedded_generators_match_their_derivation() {
        for index in 0..GENERATOR_COUNT {
            assert_eq!(
                *get_generator(index),
                derive_generator(index),
                "index {index}"
            );
        }
    }
}
