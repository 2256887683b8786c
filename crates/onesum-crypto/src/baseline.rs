//! The constructions that onesum replaces, for benchmarks to run beside it. Not for production.

use curve25519_dalek::ristretto::RistrettoPoint;
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::MultiscalarMul;

use crate::buffer::Buffer;
use crate::keystream::Keystream;
pub use crate::pedersen::Blinding;
use crate::pedersen::{derive_generator, multiply_public};
use crate::scalar::SCALAR_BITS;
use crate::simd::dispatch;
use crate::v1::commitment::{count_scalars, pack_values};
use crate::v2::{Commitment, Layout, Seed};

/// A Pedersen vector commitment without compression. Its time and memory are linear in the dimension.
pub struct PlainPedersen {
    field_bits: u32,
    dimension: usize,
    generators: Vec<RistrettoPoint>,
}

impl PlainPedersen {
    /// Derives one generator, of 160 bytes, for each value.
    pub fn new(layout: &Layout) -> Self {
        // Only one field of this width fits a scalar.
        Self::with_field_bits(layout, SCALAR_BITS / 2 + 1)
    }

    /// Derives one generator for as many values as a scalar can hold the sums of.
    pub fn new_packed(layout: &Layout) -> Self {
        Self::with_field_bits(layout, layout.shape.sum_bits())
    }

    /// Commits to `update` in constant time.
    ///
    /// # Panics
    ///
    /// If the length of `update` is not the layout's dimension.
    pub fn commit_update(&self, update: &[i32], blinding: &Blinding) -> Commitment {
        assert_eq!(
            update.len(),
            self.dimension,
            "update length differs from the dimension"
        );
        multiply_secret(&pack_values(update, self.field_bits), blinding, |index| {
            &self.generators[index]
        })
    }

    /// Reports in variable time whether `sum` opens `commitment`. It omits the range check.
    pub fn verify_opening(
        &self,
        sum: &[i64],
        blinding: &Blinding,
        commitment: &Commitment,
    ) -> bool {
        if sum.len() != self.dimension {
            return false;
        }
        // A negative value is a full-width scalar. Negating its generator instead keeps it short.
        let mut scalars = pack_values(sum, self.field_bits);
        let mut generators = self.generators.clone();
        for (scalar, generator) in scalars.iter_mut().zip(&mut generators[1..]) {
            let negated: Scalar = -*scalar;
            if negated
                .as_bytes()
                .iter()
                .rev()
                .lt(scalar.as_bytes().iter().rev())
            {
                (*scalar, *generator) = (negated, -*generator);
            }
        }
        multiply_public(&scalars, blinding, |index| &generators[index]) == *commitment
    }

    fn with_field_bits(layout: &Layout, field_bits: u32) -> Self {
        let scalar_count = count_scalars(layout.dimension(), field_bits);
        Self {
            field_bits,
            dimension: layout.dimension(),
            generators: (0..=scalar_count).map(derive_generator).collect(),
        }
    }
}

/// Adds the AES-256-CTR keystream of `seed` to `sum`, one 64-bit word for each value.
///
/// This mask is not key-homomorphic. A client adds it to its update, and the trusted component must
/// repeat the call for every member, on a model-sized `sum`.
pub fn add_aes_mask(seed: &Seed, sum: &mut [i64]) {
    const CHUNK_LENGTH: usize = 1024;
    let mut keystream = Keystream::new("onesum baseline mask", &seed.0, 0);
    let mut masks = Buffer::<i64>::new(CHUNK_LENGTH);
    for sums in sum.chunks_mut(CHUNK_LENGTH) {
        keystream.fill(&mut masks);
        dispatch!(
            |_simd| for (sum, mask) in sums.iter_mut().zip(masks.iter()) {
                *sum = sum.wrapping_add(*mask);
            }
        );
    }
}

/// Computes a commitment in constant time.
fn multiply_secret<'a>(
    scalars: &[Scalar],
    blinding: &Blinding,
    get_generator: impl Fn(usize) -> &'a RistrettoPoint,
) -> Commitment {
    /// Points per multiplication. It bounds the memory for their tables, about 1.3 kB each.
    const BATCH_LENGTH: usize = 256;

    let get_scalar = |index: usize| {
        index
            .checked_sub(1)
            .map_or(&blinding.0, |index| &scalars[index])
    };
    let term_count = scalars.len() + 1;
    (0..term_count)
        .step_by(BATCH_LENGTH)
        .map(|start| start..term_count.min(start + BATCH_LENGTH))
        .map(|batch| {
            RistrettoPoint::multiscalar_mul(
                batch.clone().map(get_scalar),
                batch.map(&get_generator),
            )
        })
        .map(Commitment)
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_pedersen_opens_only_to_the_sum() {
        let layout = Layout::new(7, 32, 1000, None).unwrap();
        let update = [i32::MIN, i32::MAX, 0, -1, 1, 77, -77];
        let blinding = Blinding::from_uniform_bytes(&[3; 64]);
        for scheme in [
            PlainPedersen::new(&layout),
            PlainPedersen::new_packed(&layout),
        ] {
            let commitment = scheme.commit_update(&update, &blinding)
                + scheme.commit_update(&update, &Blinding::default());
            let mut sum = update.map(|value| 2 * i64::from(value));
            assert!(scheme.verify_opening(&sum, &blinding, &commitment));
            sum[6] += 1;
            assert!(!scheme.verify_opening(&sum, &blinding, &commitment));
        }
    }

    #[test]
    fn aes_mask_is_added_to_every_value() {
        let seed = Seed::from_bytes([1; 32]);
        let (mut mask, mut masked) = (vec![0; 1500], vec![5; 1500]);
        add_aes_mask(&seed, &mut mask);
        add_aes_mask(&seed, &mut masked);
        assert!(
            mask.iter()
                .zip(masked)
                .all(|(mask, masked)| *mask != 0 && masked.wrapping_sub(*mask) == 5)
        );
    }
}
