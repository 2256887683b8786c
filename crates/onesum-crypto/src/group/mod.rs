//! Ristretto255 with mixed additions and batched square roots, which `curve25519-dalek` keeps private.
//!
//! It serves only commitments and proofs. journal/public-norm-proof.md has its gain over that crate,
//! and the tests compare the two on every backend.

// The loops of the kernels index several arrays of vectors, and must unroll.
#![allow(clippy::needless_range_loop)]

mod buckets;
mod digits;
mod encoding;
mod field;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod floating;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod lanes;
mod multiples;
#[cfg(target_arch = "aarch64")]
mod neon;
mod point;
mod saturated;
pub(crate) mod scalars;
mod table;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

pub(crate) use buckets::{
    MAX_DIGIT_BITS, count_bucket_multiplications, multiply_public_scalars, sum_buckets,
};
pub(crate) use digits::write_signed_digits;
pub(crate) use encoding::{EncodedPoint, decode_points, encode_points};
pub(crate) use lanes::Kernel;
pub(crate) use multiples::{FixedBase, SecretMultiplier};
pub(crate) use point::{IDENTITY, Point};
pub(crate) use table::{AddendTable, Addends, add_tables};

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
            let mut columns =
                decode_points(get_encodings()).expect("a test checks every embedded generator");
            let (blinding, value) = (columns[MAX_ROW_LENGTH], columns[MAX_ROW_LENGTH + 1]);
            columns.truncate(MAX_ROW_LENGTH);
            Box::new(Self {
                columns,
                blinding,
                value,
            })
        })
    }

    /// Returns the first `row_length` of the `G_i`, then `H`, then `V`, as three parts.
    pub fn list_addends(kernel: Kernel, row_length: usize) -> [Addends<'static>; 3] {
        static TABLES: [OnceBox<AddendTable>; Kernel::COUNT] = [const { OnceBox::new() }; _];
        let table = TABLES[kernel.get_index()].get_or_init(|| {
            let table = AddendTable::decode(kernel, get_encodings());
            Box::new(table.expect("a test checks every embedded generator"))
        });
        let last = MAX_ROW_LENGTH + 1;
        [0..row_length, MAX_ROW_LENGTH..last, last..last + 1].map(|range| table.get_range(range))
    }
}

fn get_encodings() -> &'static [EncodedPoint] {
    &ENCODED_GENERATORS.as_chunks().0[..MAX_ROW_LENGTH + 2]
}
