//! Converts one stripe of a block between its slots and the residues of `m = pack(x, e)`.
//!
//! Both directions pass through digits of `m + bias`, where the bias makes every field unsigned. So
//! the cost depends on the number of primes, and not on the number of slots.

use num_bigint::BigUint;

use crate::layout::Layout;
use crate::linear_combination::LinearCombination;
use crate::modular::Modulus;
use crate::prime::Prime;
use crate::simd::{Simd, dispatch};
use crate::tile::{RESIDUE_BITS, RESIDUE_MASK, TILE_LENGTH, Tile};

/// One stripe of one run.
pub(crate) type Segment = [i64; TILE_LENGTH];

/// Holds any noise value that a proof permits. The modulus leaves at least 19 bits above the slots.
const NOISE_BITS: u32 = 16;

/// The products that the decoder adds before it splits off their carries.
const MAX_TERM_COUNT: usize = 11;

fn list_fields(layout: &Layout) -> Vec<Field> {
    Field::list_all(layout.slot_count, layout.slot_bits, NOISE_BITS)
}

fn compute_bias(fields: &[Field]) -> BigUint {
    fields
        .iter()
        .map(|field| BigUint::from(1_u8) << field.sign_position())
        .sum()
}

/// Computes the residues of a message, in constant time.
///
/// Its digits have 32 bits, and skip the bits between fields.
pub(crate) struct Encoder {
    fields: Vec<Field>,
    /// The position in the message of each digit's lowest bit.
    digit_positions: Vec<u32>,
    /// By prime.
    combinations: Vec<LinearCombination>,
}

impl Encoder {
    /// The values of the runs must fit `value_bits`, with their sign.
    pub fn new(layout: &Layout, value_bits: u32) -> Self {
        let mut fields = list_fields(layout);
        for field in &mut fields[..layout.slot_count] {
            field.width = field.width.min(value_bits);
        }
        Self::with_fields(layout.primes(), fields)
    }

    pub fn with_fields(primes: &[Prime], fields: Vec<Field>) -> Self {
        let (mut digit_positions, mut position) = (Vec::new(), 0);
        for field in &fields {
            position = field.start.max(position);
            while position <= field.sign_position() {
                digit_positions.push(position);
                position += u32::BITS;
            }
        }
        let bias = compute_bias(&fields);
        let build_combination = |prime: &Prime| {
            let reduce_scaled = |value: BigUint| {
                ((value << 32_u32) % prime.value)
                    .iter_u32_digits()
                    .sum::<u32>()
            };
            let powers = (digit_positions.iter()).map(|position| BigUint::from(1_u8) << position);
            let constant = (prime.value - reduce_scaled(bias.clone())) % prime.value;
            LinearCombination::new(*prime, constant, &Vec::from_iter(powers.map(reduce_scaled)))
        };
        Self {
            combinations: primes.iter().map(build_combination).collect(),
            digit_positions,
            fields,
        }
    }

    /// Counts the tiles of one stripe's digits.
    pub fn count_digits(&self) -> usize {
        self.digit_positions.len()
    }

    /// Writes one stripe's `digits`. `read_segment` supplies slots 0 to `L - 1`, and the noise as slot `L`.
    pub fn write_digits(&self, read_segment: impl Fn(usize, &mut Segment), digits: &mut [Tile]) {
        let mut segment = [0; TILE_LENGTH];
        for (slot_index, field) in self.fields.iter().enumerate() {
            read_segment(slot_index, &mut segment);
            for (&position, digit) in self.digit_positions.iter().zip(&mut *digits) {
                if field.start < position + u32::BITS && position <= field.sign_position() {
                    dispatch!(|_simd| field.insert_values(&segment, position, digit));
                }
            }
        }
    }

    /// Adds the message that `digits` hold to its canonical `residues`. It requests the digits of the
    /// next stripe, if they follow in memory.
    #[inline(always)]
    pub fn add_digits<S: Simd>(&self, modulus: Modulus<S>, digits: &[Tile], residues: &mut Tile) {
        self.combinations[modulus.prime.index].add_to_tile(modulus, digits, residues);
    }
}

/// Recovers the centered slots of a public message from its CRT terms. It drops the noise.
pub(crate) struct Decoder {
    primes: &'static [Prime],
    fields: Vec<Field>,
    /// For each digit of the slots: that of the bias, that of `-Q`, and that of each `Q / q`.
    constants: Vec<(u32, u32, Vec<u32>)>,
}

impl Decoder {
    pub fn new(layout: &Layout) -> Self {
        let (primes, mut fields) = (layout.primes(), list_fields(layout));
        fields.pop();
        let modulus: BigUint = primes
            .iter()
            .map(|prime| BigUint::from(prime.value))
            .product();
        let negated_modulus =
            (BigUint::from(1_u8) << (RESIDUE_BITS as usize * primes.len())) - &modulus;
        let (bias, cofactors) = (
            compute_bias(&fields),
            Vec::from_iter(primes.iter().map(|prime| &modulus / prime.value)),
        );
        let list_digits = |index: u32| {
            let get_digit = |value: &BigUint| {
                (value >> (RESIDUE_BITS * index))
                    .iter_u32_digits()
                    .next()
                    .unwrap_or(0)
                    & RESIDUE_MASK
            };
            (
                get_digit(&bias),
                get_digit(&negated_modulus),
                cofactors.iter().map(get_digit).collect(),
            )
        };
        let digit_count = (layout.slot_count as u32 * layout.slot_bits).div_ceil(RESIDUE_BITS);
        Self {
            primes,
            fields,
            constants: (0..digit_count).map(list_digits).collect(),
        }
    }

    /// Writes the stripe at `stripe_index` of each of the `L` `runs`, which must be zero before.
    /// `terms` has the stripe's tile for each prime.
    pub fn decode_stripe(&self, terms: &[&Tile], stripe_index: usize, runs: &mut [i64]) {
        let mut digits = vec![[0; TILE_LENGTH]; self.constants.len()];
        dispatch!(|_simd| self.reconstruct_digits(terms, &mut digits));
        let run_length = runs.len() / self.fields.len();
        for (field, run) in self.fields.iter().zip(runs.chunks_mut(run_length)) {
            dispatch!(
                |_simd| field.extract_values(&digits, &mut run.as_chunks_mut().0[stripe_index])
            );
        }
    }

    /// Computes the low digits of `bias + sum(term * Q / q) - Q * round(sum(term / q))`.
    ///
    /// The layout keeps `|m| / Q` more than 2^-31 below 1/2, and the floating-point sum is accurate
    /// to 2^-43, so it rounds correctly.
    #[inline(always)]
    fn reconstruct_digits(&self, terms: &[&Tile], digits: &mut [Tile]) {
        let mut fractions = [0.0; TILE_LENGTH];
        for (prime, tile) in self.primes.iter().zip(terms) {
            let reciprocal = f64::from(prime.value).recip();
            for index in 0..TILE_LENGTH {
                fractions[index] += f64::from(tile[index].cast_signed()) * reciprocal;
            }
        }
        // Adding 2^52 rounds to an integer in the low bits.
        let quotients =
            fractions.map(|fraction| (fraction + f64::EPSILON.recip()).to_bits() as u32);
        let mut carries = [0_u64; TILE_LENGTH];
        for (digits, (bias, negated_modulus, cofactors)) in digits.iter_mut().zip(&self.constants) {
            let mut sums = std::mem::replace(&mut carries, [0; TILE_LENGTH]);
            add_scaled(&mut sums, &quotients, *negated_modulus);
            add_scaled(&mut sums, &[1; TILE_LENGTH], *bias);
            // A u64 holds at most 16 products of 60 bits, so the carries are split off after each group.
            for (tiles, cofactors) in terms
                .chunks(MAX_TERM_COUNT)
                .zip(cofactors.chunks(MAX_TERM_COUNT))
            {
                for (tile, cofactor) in tiles.iter().zip(cofactors) {
                    add_scaled(&mut sums, tile, *cofactor);
                }
                for index in 0..TILE_LENGTH {
                    carries[index] += sums[index] >> RESIDUE_BITS;
                    sums[index] &= u64::from(RESIDUE_MASK);
                }
            }
            *digits = sums.map(|sum| sum as u32);
        }
    }
}

#[inline(always)]
fn add_scaled(sums: &mut [u64; TILE_LENGTH], values: &Tile, factor: u32) {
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

    fn sign_position(self) -> u32 {
        self.start + self.width - 1
    }

    /// Lists each base-2^30 digit that shares bits with the field, with the position of the first shared bit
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

    /// Writes the field's bits of the `digit` at `position`. The field that has a digit's lowest bit
    /// must be the first to write it.
    #[inline(always)]
    fn insert_values(self, values: &Segment, position: u32, digit: &mut Tile) {
        let (bias, pairs) = (1_u64 << (self.width - 1), digit.iter_mut().zip(values));
        if let Some(offset) = position.checked_sub(self.start) {
            for (digit, value) in pairs {
                *digit = (bias.wrapping_add_signed(*value) >> offset) as u32;
            }
        } else {
            for (digit, value) in pairs {
                *digit |= (bias.wrapping_add_signed(*value) as u32) << (self.start - position);
            }
        }
    }

    /// `values` must be zero before.
    #[inline(always)]
    fn extract_values(self, digits: &[Tile], values: &mut Segment) {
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

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;
    use rand::prelude::*;

    use super::*;
    use crate::ring::Degree;

    #[test]
    fn digits_skip_unused_bits_and_give_the_residues_of_the_message() {
        let (mut rng, primes) = (StdRng::seed_from_u64(1), Degree::N32768.list_primes());
        for (slot_count, slot_bits, value_bits, expected_digit_count) in [
            (10, 51, 32, 11),
            (10, 51, 51, 17),
            (9, 63, 63, 19),
            (12, 33, 32, 13),
            (12, 32, 32, 13),
            (45, 11, 11, 16),
        ] {
            let mut fields = Field::list_all(slot_count, slot_bits, NOISE_BITS);
            (fields[..slot_count].iter_mut()).for_each(|field| field.width = value_bits);
            let segments = Vec::from_iter(fields.iter().map(|field| {
                let max_value = (1_i64 << (field.width - 1)) - 1;
                let mut segment: Segment =
                    std::array::from_fn(|_| rng.random_range(!max_value..=max_value));
                segment[..2].copy_from_slice(&[!max_value, max_value]);
                segment
            }));
            let encoder = Encoder::with_fields(primes, fields.clone());
            assert_eq!(encoder.count_digits(), expected_digit_count);
            let mut digits = vec![[u32::MAX; TILE_LENGTH]; expected_digit_count];
            encoder.write_digits(|index, segment| *segment = segments[index], &mut digits);
            let messages: [BigInt; TILE_LENGTH] = std::array::from_fn(|index| {
                let terms = segments.iter().zip(&fields);
                (terms.map(|(segment, field)| BigInt::from(segment[index]) << field.start)).sum()
            });
            for &prime in primes {
                let mut residues = [0; TILE_LENGTH];
                dispatch!(|simd| encoder.add_digits(
                    Modulus::new(simd, prime),
                    &digits,
                    &mut residues
                ));
                for (message, residue) in messages.iter().zip(residues) {
                    assert_eq!((message - residue) % prime.value, BigInt::ZERO);
                }
            }
        }
    }
}
