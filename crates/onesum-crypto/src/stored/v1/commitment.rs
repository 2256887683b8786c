//! Opens an additive, perfectly hiding commitment to an integer vector.
//!
//! The vector, or its Ring-SIS hash if that is shorter, is packed into the scalars of a Pedersen
//! commitment. Every step is linear. Invariant: the packing is injective on the sums that pass the
//! range check, so two such sums with one commitment break Ring-SIS or the discrete logarithm.

use curve25519_dalek::scalar::Scalar;
use zeroize::Zeroizing;

use crate::errors::MemberCountError;
use crate::group::scalars::SCALAR_BITS;
use crate::modular::Coefficient;
use crate::stored::pedersen::{
    Blinding, Commitment, MAX_SCALAR_COUNT, get_generator, multiply_public,
};
use crate::stored::v1::hash::{HASH_DEGREE, compute_hash, get_hash_bits};
use crate::stored::v1::layout::Layout;
use crate::stored::v1::word::Word;

/// Why a sum does not open a commitment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    /// The sum has the wrong number of values.
    #[error("the sum has {actual} values, but the task's dimension is {expected}")]
    Length {
        /// The task's dimension.
        expected: usize,
        /// The length of the sum.
        actual: usize,
    },
    /// The sum has more members than the layout can hold.
    #[error(transparent)]
    MemberCount(#[from] MemberCountError),
    /// A value cannot be the sum of `member_count` permitted values.
    #[error(
        "the sum at index {index} is {value}, outside the possible range {minimum}..={maximum}"
    )]
    Range {
        /// The index of the first such value.
        index: usize,
        /// The value.
        value: i64,
        /// The smallest possible sum.
        minimum: i64,
        /// The largest possible sum.
        maximum: i64,
    },
    /// The sum and the blinding give another commitment.
    #[error("the sum does not match the commitment")]
    Mismatch,
}

/// Checks that `sum` is a possible sum of `member_count` updates and that it opens `commitment`.
///
/// It runs in variable time. `blinding` must come from a trusted source: with a blinding of its
/// choice, a server and one member that cancels the other commitments can open any sum.
pub fn verify_opening(
    layout: &Layout,
    member_count: u32,
    sum: &[i64],
    blinding: &Blinding,
    commitment: &Commitment,
) -> Result<(), OpeningError> {
    if sum.len() != layout.dimension() {
        return Err(OpeningError::Length {
            expected: layout.dimension(),
            actual: sum.len(),
        });
    }
    layout.shape.check_member_count(member_count)?;
    let minimum = i64::from(member_count) * i64::from(layout.shape.min_value());
    let maximum = i64::from(member_count) * i64::from(layout.shape.max_value());
    if let Some(index) = sum
        .iter()
        .position(|value| !(minimum..=maximum).contains(value))
    {
        return Err(OpeningError::Range {
            index,
            value: sum[index],
            minimum,
            maximum,
        });
    }
    let scalars = encode_scalars(layout, sum);
    if multiply_public(&scalars, blinding, get_generator) != *commitment {
        return Err(OpeningError::Mismatch);
    }
    Ok(())
}

/// The order of ristretto255.
const GROUP_ORDER: Word = Word([0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60]);

const _: () = assert!(HASH_DEGREE <= MAX_SCALAR_COUNT);

/// Maps `values`, or else their hash, to scalars. The map depends only on `layout`.
fn encode_scalars(layout: &Layout, values: &[i64]) -> Zeroizing<Vec<Scalar>> {
    let hash_bits = get_hash_bits(layout.dimension(), layout.shape.sum_bits());
    if count_scalars(values.len(), layout.shape.sum_bits()) <= count_scalars(HASH_DEGREE, hash_bits)
    {
        pack_values(values, layout.shape.sum_bits())
    } else {
        pack_scalars(
            &compute_hash(values, layout.shape.sum_bits()),
            hash_bits,
            |word| word,
        )
    }
}

pub(crate) fn pack_values<C: Coefficient>(values: &[C], field_bits: u32) -> Zeroizing<Vec<Scalar>> {
    pack_scalars(values, field_bits, |value| Word::from_signed(value.into()))
}

pub(crate) fn count_scalars(field_count: usize, field_bits: u32) -> usize {
    field_count.div_ceil(count_fields(field_bits))
}

fn count_fields(field_bits: u32) -> usize {
    (SCALAR_BITS / field_bits) as usize
}

/// Makes each scalar `sum(field_i * 2^(i * field_bits))`, from fields in two's complement.
fn pack_scalars<F: Copy>(
    fields: &[F],
    field_bits: u32,
    to_word: impl Fn(F) -> Word,
) -> Zeroizing<Vec<Scalar>> {
    let shift_field = |word: Word| {
        (0..field_bits)
            .step_by(63)
            .fold(word, |word, shifted_bits| {
                word * (1 << (field_bits - shifted_bits).min(63))
            })
    };
    let scalars = fields.chunks(count_fields(field_bits)).map(|fields| {
        let packed = fields.iter().rev().fold(Word::default(), |packed, field| {
            shift_field(packed) + to_word(*field)
        });
        // The magnitude is below the order, so adding the order makes the integer positive.
        Scalar::from_bytes_mod_order((packed + GROUP_ORDER).to_bytes())
    });
    Zeroizing::new(scalars.collect())
}
