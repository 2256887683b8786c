//! Ristretto255 with mixed additions and batched square roots, which `curve25519-dalek` keeps private.
//!
//! It serves only commitments and proofs. journal/public-norm-proof.md has its gain over that crate,
//! and the tests compare the two on every backend.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod multiscalar;
mod point;
mod saturated;
pub(crate) mod scalars;
#[cfg(test)]
mod tests;

pub(crate) use multiscalar::{
    FixedBase, SecretMultiplier, multiply_public_scalars, sum_buckets, write_signed_digits,
};
pub(crate) use point::{
    Addend, EncodedPoint, IDENTITY, Point, decode_addends, decode_points, encode_points,
    normalize_points,
};

use once_cell::race::OnceBox;

use crate::layout::MAX_ROW_LENGTH;

/// Stored results need them all.
pub(crate) const GENERATOR_COUNT: usize = 4097;

/// Written by `scripts/derive_constants.py`.
pub(crate) static ENCODED_GENERATORS: &[u8; 32 * GENERATOR_COUNT] =
    include_bytes!("generators.bin");

/// The bases of every commitment.
pub(crate) struct Generators {
    /// `G_i`, for each column of the longest row.
    pub columns: Vec<Point>,
    /// `H`.
    pub blinding: Point,
    /// `V`, the base of a single value.
    pub value: Point,
}

impl Generators {
    pub fn get() -> &'static Self {
        static GENERATORS: OnceBox<Generators> = OnceBox::new();
        GENERATORS.get_or_init(|| {
            let encodings = &ENCODED_GENERATORS.as_chunks().0[..MAX_ROW_LENGTH + 2];
            let mut columns =
                decode_points(encodings).expect("a test checks every embedded generator");
            let (blinding, value) = (columns[MAX_ROW_LENGTH], columns[MAX_ROW_LENGTH + 1]);
            columns.truncate(MAX_ROW_LENGTH);
            Box::new(Self {
                columns,
                blinding,
                value,
            })
        })
    }

    /// Returns the first `row_length` of the `G_i`, then `H`, then `V`.
    pub fn list_addends(&self, row_length: usize) -> Vec<Addend> {
        let points = self.columns[..row_length]
            .iter()
            .chain([&self.blinding, &self.value]);
        points.map(|point| point.to_addend()).collect()
    }
}
