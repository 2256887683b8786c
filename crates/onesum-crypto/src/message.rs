//! Converts between slots with noise and the residues of `m = pack(x, e)`.
//!
//! Both directions pass through base-2^30 digits of `m + bias`, where the bias makes every field
//! unsigned. So the cost depends on the number of primes, and not on the number or width of slots.

use num_bigint::BigUint;

use crate::layout::Layout;
use crate::modular::Modulus;
use crate::prime::{PRIME_COUNT, Prime};
use crate::simd::dispatch;
use crate::tile::{RESIDUE_BITS, RESIDUE_MASK, TILE_LENGTH, Tile, add_combination};

/// One stripe of one row.
pub(crate) type Segment = [i64; TILE_LENGTH];

/// Rows of `W` integers: the `L * B` rows of slots, and then the `B` rows of noise.
pub(crate) trait Message {
    fn read_segment(
        &self,
        layout: &Layout,
        row_index: usize,
        stripe_index: usize,
        segment: &mut Segment,
    );
}

/// A message that is held in full.
pub(crate) struct Plaintext {
    /// All `L * B * W` slots, including the padding.
    pub slots: Vec<i64>,
    pub noise: Vec<i64>,
}

impl Plaintext {
    pub fn new(layout: &Layout) -> Self {
        Self {
            slots: vec![0; layout.slot_count * layout.coefficient_count()],
            noise: vec![0; layout.coefficient_count()],
        }
    }
}

impl Message for Plaintext {
    fn read_segment(
        &self,
        layout: &Layout,
        row_index: usize,
        stripe_index: usize,
        segment: &mut Segment,
    ) {
        let start = row_index * layout.block_length + stripe_index * TILE_LENGTH;
        let source = match start.checked_sub(self.slots.len()) {
            Some(start) => &self.noise[start..],
            None => &self.slots[start..],
        };
        segment.copy_from_slice(&source[..TILE_LENGTH]);
    }
}

/// Computes the residues of a message, in constant time.
pub(crate) struct Encoder<'a> {
    layout: &'a Layout,
    fields: Vec<Field>,
    /// For each prime, `-bias * 2^32` and the `2^(30 * digit + 32)`.
    factors: Vec<(u32, Vec<u32>)>,
}

impl<'a> Encoder<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let fields = list_fields(layout);
        let compute_factors = |prime: &Prime| {
            let get_power = |exponent| prime.raise_to_power(2, exponent + 32);
            let bias: i128 = fields
                .iter()
                .map(|field| i128::from(get_power(field.sign_position())))
                .sum();
            let powers =
                (0..layout.prime_count as u32).map(|index| get_power(RESIDUE_BITS * index));
            (prime.reduce(-bias), powers.collect())
        };
        let factors = layout.primes().iter().map(compute_factors).collect();
        Self {
            layout,
            fields,
            factors,
        }
    }

    /// Writes `P` tiles of digits for each stripe of a block. Each value must fit its field.
    pub fn write_digits(&self, message: &dyn Message, block_index: usize, digits: &mut [Tile]) {
        let layout = self.layout;
        let mut segment = [0; TILE_LENGTH];
        for (stripe_index, digits) in digits.chunks_exact_mut(layout.prime_count).enumerate() {
            digits.as_flattened_mut().fill(0);
            let slot_rows = (block_index * layout.slot_count..).take(layout.slot_count);
            let rows = slot_rows.chain([layout.value_row_count() + block_index]);
            for (field, row_index) in self.fields.iter().zip(rows) {
                message.read_segment(layout, row_index, stripe_index, &mut segment);
                dispatch!(|_simd| field.insert_values(&segment, digits));
            }
        }
    }

    /// Adds the block that `digits` hold to its canonical `residues` modulo `prime`.
    pub fn add_digits(&self, prime: Prime, digits: &[Tile], residues: &mut [Tile]) {
        let (constant, factors) = &self.factors[prime.index];
        for (sums, digits) in residues.iter_mut().zip(digits.chunks_exact(factors.len())) {
            dispatch!(|simd| add_combination(
                Modulus::new(simd, prime),
                sums,
                *constant,
                digits,
                factors
            ));
        }
    }
}

/// Recovers a public message from the CRT terms of its coefficients.
pub(crate) struct Decoder<'a> {
    layout: &'a Layout,
    fields: Vec<Field>,
    /// `Q / q` for each prime.
    cofactors: Vec<Digits>,
    /// `-Q` modulo 2^300.
    negated_modulus: Digits,
    bias: Digits,
}

type Digits = [u32; PRIME_COUNT];

impl<'a> Decoder<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let split_digits = |value: BigUint| -> Digits {
            std::array::from_fn(|index| {
                let shifted = &value >> (RESIDUE_BITS as usize * index);
                shifted.iter_u32_digits().next().unwrap_or(0) & RESIDUE_MASK
            })
        };
        let get_power = |exponent: u32| BigUint::from(1_u8) << exponent;
        let (fields, modulus) = (list_fields(layout), layout.compute_modulus());
        Self {
            layout,
            cofactors: layout
                .primes()
                .iter()
                .map(|prime| split_digits(&modulus / prime.value))
                .collect(),
            negated_modulus: split_digits(get_power(RESIDUE_BITS * PRIME_COUNT as u32) - modulus),
            bias: split_digits(
                fields
                    .iter()
                    .map(|field| get_power(field.sign_position()))
                    .sum(),
            ),
            fields,
        }
    }

    /// Writes the `L * W` slots and the `W` noise values of a block. `terms` has a row for each prime.
    pub fn decode_block(&self, terms: &[&[Tile]], slots: &mut [i64], noise: &mut [i64]) {
        let mut digits = vec![[0; TILE_LENGTH]; self.layout.prime_count];
        for stripe_index in 0..self.layout.stripe_count() {
            dispatch!(|_simd| self.reconstruct_digits(terms, stripe_index, &mut digits));
            let rows = slots
                .chunks_exact_mut(self.layout.block_length)
                .chain([&mut *noise]);
            for (field, row) in self.fields.iter().zip(rows) {
                dispatch!(
                    |_simd| field.extract_values(&digits, &mut row.as_chunks_mut().0[stripe_index])
                );
            }
        }
    }

    /// Computes `bias + sum(term * Q / q) - Q * round(sum(term / q))`.
    ///
    /// The binding inequality keeps `|m| / Q` more than 2^-31 below 1/2, and the floating-point sum
    /// is accurate to 2^-45, so it rounds correctly.
    #[inline(always)]
    fn reconstruct_digits(&self, terms: &[&[Tile]], stripe_index: usize, digits: &mut [Tile]) {
        let mut fractions = [0.0; TILE_LENGTH];
        for (prime, terms) in self.layout.primes().iter().zip(terms) {
            let reciprocal = f64::from(prime.value).recip();
            for (fraction, term) in fractions.iter_mut().zip(&terms[stripe_index]) {
                *fraction += f64::from(term.cast_signed()) * reciprocal;
            }
        }
        // Adding 2^52 rounds to an integer in the low bits. A cast saturates, so it does not vectorize.
        let mut quotients = [0; TILE_LENGTH];
        for (quotient, fraction) in quotients.iter_mut().zip(&fractions) {
            *quotient = (fraction + f64::EPSILON.recip()).to_bits() as u32;
        }
        let mut sums = [0_u64; TILE_LENGTH];
        for (digit_index, digits) in digits.iter_mut().enumerate() {
            add_scaled(&mut sums, &quotients, self.negated_modulus[digit_index]);
            for (cofactor, terms) in self.cofactors.iter().zip(terms) {
                add_scaled(&mut sums, &terms[stripe_index], cofactor[digit_index]);
            }
            for (digit, sum) in digits.iter_mut().zip(&mut sums) {
                *sum += u64::from(self.bias[digit_index]);
                *digit = *sum as u32 & RESIDUE_MASK;
                *sum >>= RESIDUE_BITS;
            }
        }
    }
}

#[inline(always)]
pub(crate) fn add_scaled(sums: &mut [u64; TILE_LENGTH], values: &Tile, factor: u32) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum += u64::from(*value) * u64::from(factor);
    }
}

/// The bits of one slot, or of the noise. The width is at most 64.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    start: u32,
    width: u32,
}

fn list_fields(layout: &Layout) -> Vec<Field> {
    Field::list_all(layout.slot_count, layout.slot_bits, layout.noise_bits())
}

impl Field {
    /// Returns the field of each slot, and then that of the noise.
    pub fn list_all(slot_count: usize, slot_bits: u32, noise_bits: u32) -> Vec<Self> {
        let widths = std::iter::repeat_n(slot_bits, slot_count).chain([noise_bits]);
        widths
            .zip(0..)
            .map(|(width, index)| Self {
                start: index * slot_bits,
                width,
            })
            .collect()
    }

    pub fn sign_position(self) -> u32 {
        self.start + self.width - 1
    }

    /// Lists each digit that shares bits with the field, with the position of the first shared bit
    /// within the digit and within the field.
    #[inline(always)]
    fn list_overlaps(self) -> impl Iterator<Item = (usize, u32, u32)> {
        (self.start / RESIDUE_BITS..self.sign_position() / RESIDUE_BITS + 1).map(move |index| {
            let start = index * RESIDUE_BITS;
            (
                index as usize,
                self.start.saturating_sub(start),
                start.saturating_sub(self.start),
            )
        })
    }

    #[inline(always)]
    pub fn insert_values(self, values: &Segment, digits: &mut [Tile]) {
        let bias = 1_u64 << (self.width - 1);
        for (index, digit_offset, field_offset) in self.list_overlaps() {
            for (digit, value) in digits[index].iter_mut().zip(values) {
                *digit |= ((bias.wrapping_add_signed(*value) >> field_offset) as u32)
                    << digit_offset
                    & RESIDUE_MASK;
            }
        }
    }

    /// `values` must be zero before.
    #[inline(always)]
    pub fn extract_values(self, digits: &[Tile], values: &mut Segment) {
        for (index, digit_offset, field_offset) in self.list_overlaps() {
            for (digit, value) in digits[index].iter().zip(values.iter_mut()) {
                *value |= i64::from(digit >> digit_offset) << field_offset;
            }
        }
        let mask = (u64::MAX >> (u64::BITS - self.width)).cast_signed();
        for value in values {
            *value = (*value & mask).wrapping_sub(1 << (self.width - 1));
        }
    }
}
