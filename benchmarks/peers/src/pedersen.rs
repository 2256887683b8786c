//! A Pedersen vector commitment without compression. Its time and memory are linear in the dimension.

use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::RngExt;

/// A slot holds the signed sum of 65,536 32-bit values.
const SLOT_BITS: u32 = 48;
/// The slots that fit a scalar.
pub const MAX_SLOT_COUNT: usize = 5;
/// Points per multiplication. It bounds the memory for their tables, about 1.3 kB each.
const BATCH_LENGTH: usize = 256;

pub struct Pedersen {
    /// The values in each scalar.
    slot_count: usize,
    generators: Vec<RistrettoPoint>,
    blinding_generator: RistrettoPoint,
}

impl Pedersen {
    pub fn new(dimension: usize, slot_count: usize) -> Self {
        let draw_point = |_| RistrettoPoint::from_uniform_bytes(&rand::rng().random());
        Self {
            slot_count,
            generators: (0..dimension.div_ceil(slot_count))
                .map(draw_point)
                .collect(),
            blinding_generator: draw_point(0),
        }
    }

    /// Commits to `update`, with constant-time multiplications.
    pub fn commit_update(&self, update: &[i32], blinding: Scalar) -> RistrettoPoint {
        let scalars = Vec::from_iter(update.chunks(self.slot_count).map(pack_values));
        let batches = (scalars.chunks(BATCH_LENGTH)).zip(self.generators.chunks(BATCH_LENGTH));
        let terms =
            batches.map(|(scalars, points)| RistrettoPoint::multiscalar_mul(scalars, points));
        terms.sum::<RistrettoPoint>() + blinding * self.blinding_generator
    }

    /// Reports in variable time whether `sum` opens `commitment`. It omits the range check.
    pub fn verify_opening(
        &self,
        sum: &[i64],
        blinding: Scalar,
        commitment: RistrettoPoint,
    ) -> bool {
        // A negative value is a full-width scalar. Negating its generator instead keeps it short.
        let (scalars, points): (Vec<_>, Vec<_>) =
            (sum.chunks(self.slot_count).zip(&self.generators))
                .map(|(values, &point)| match values[values.len() - 1] < 0 {
                    true => (-pack_values(values), -point),
                    false => (pack_values(values), point),
                })
                .unzip();
        RistrettoPoint::vartime_multiscalar_mul(scalars, points)
            + blinding * self.blinding_generator
            == commitment
    }
}

fn pack_values<T: Copy + Into<i64>>(values: &[T]) -> Scalar {
    let (radix, offset) = (Scalar::from(1_u64 << SLOT_BITS), 1_i64 << SLOT_BITS);
    (values.iter().rev()).fold(Scalar::ZERO, |packed, &value| {
        packed * radix + Scalar::from((value.into() + offset) as u64) - radix
    })
}
