//! Converts one stripe of a block between its slots and the residues of `m = pack(x, e)`.
//!
//! Both directions pass through base-2^30 digits of `m + bias`, where the bias makes every field
//! unsigned. So the cost depends on the number of primes, and not on the number of slots.

use num_bigint::BigUint;

use crate::layout::Layout;
use crate::modular::Modulus;
use crate::prime::Prime;
use crate::simd::dispatch;
use crate::tile::{MAX_TERM_COUNT, RESIDUE_BITS, RESIDUE_MASK, TILE_LENGTH, Tile, add_combination};

/// One stripe of one run.
pub(crate) type Segment = [i64; TILE_LENGTH];

/// Holds any noise value that a proof permits. The modulus leaves at least 19 bits above the slots.
const NOISE_BITS: u32 = 16;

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
pub(crate) struct Encoder {
    fields: Vec<Field>,
    /// For each prime, `-bias * 2^32` and the `2^(30 * digit + 32)`.
    factors: Vec<(u32, Vec<u32>)>,
}

impl Encoder {
    pub fn new(layout: &Layout) -> Self {
        Self::with_fields(layout.primes(), list_fields(layout))
    }

    pub fn with_fields(primes: &[Prime], fields: Vec<Field>) -> Self {
        let scaled_bias = compute_bias(&fields) << 32;
        let compute_factors = |prime: &Prime| {
            let remainder: BigUint = &scaled_bias % prime.value;
            let powers = std::iter::successors(Some(prime.reduce(1 << 32)), |power| {
                Some(prime.multiply(*power, 1 << RESIDUE_BITS))
            });
            (
                prime.value - remainder.iter_u32_digits().sum::<u32>(),
                powers.take(primes.len()).collect(),
            )
        };
        Self {
            factors: primes.iter().map(compute_factors).collect(),
            fields,
        }
    }

    /// Writes `P` tiles of `digits`. `read_segment` supplies slots 0 to `L - 1`, and the noise as slot `L`.
    pub fn write_digits(&self, read_segment: impl Fn(usize, &mut Segment), digits: &mut [Tile]) {
        let mut segment = [0; TILE_LENGTH];
        digits.as_flattened_mut().fill(0);
        for (slot_index, field) in self.fields.iter().enumerate() {
            read_segment(slot_index, &mut segment);
            dispatch!(|_simd| field.insert_values(&segment, digits));
        }
    }

    /// Adds the message that `digits` hold to its canonical `residues` modulo `prime`.
    pub fn add_digits(&self, prime: Prime, digits: &[Tile], residues: &mut Tile) {
        let (constant, factors) = &self.factors[prime.index];
        let groups = digits
            .chunks(MAX_TERM_COUNT)
            .zip(factors.chunks(MAX_TERM_COUNT));
        for ((digits, factors), constant) in groups.zip([*constant, 0]) {
            dispatch!(|simd| add_combination(
                Modulus::new(simd, prime),
                residues,
                constant,
                digits,
                factors
            ));
        }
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
    fn insert_values(self, values: &Segment, digits: &mut [Tile]) {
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
