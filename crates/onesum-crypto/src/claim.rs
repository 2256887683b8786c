//! The one equation that a proof establishes, which both sides derive from the transcript.
//!
//! It is `sum(mu_i * Q(z_i) + <c_i, z_i>) = target + pad_weight * pad`, over the folded rows, the word
//! rows and the rows of range pads. `Q` is a sum of squares with a weight for each column. Only the
//! inner product covers a row's blinding.

use std::iter;
use std::ops::Range;

use bytemuck::cast_slice;
use curve25519_dalek::Scalar;

use crate::carry::{CheckMatrix, CheckWeights, DIGIT_FACTORS};
use crate::challenges::{Challenges, FingerprintWeights, Transcript};
use crate::column_weights::{ColumnWeights, Columns, LIMB_BITS};
use crate::group::scalars::{
    Words, add_words, add_wrapping, compute_power_of_two, convert_integer, multiply_outer,
    multiply_rows, multiply_wide, reduce_montgomery, sample_wide_weights, subtract_words,
    to_montgomery, to_scalar, to_words, widen_weight,
};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::{GAMMA_COUNT, INTEGER_BIAS};
use crate::proof::Proof;
use crate::range::combine_range_rows;
use crate::simd::dispatch;
use crate::tile::{RESIDUE_BITS, RESIDUE_MASK, TILE_LENGTH};
use crate::words::{RANGE_COUNT, WordGroup, WordLayout};

/// A sum of [`RANGE_COUNT`] weights of this width fits an `i128`.
const RANGE_WEIGHT_BITS: u32 = 120;

/// Makes an `i128` nonnegative.
const COLUMN_BIAS: u128 = 1 << 127;

/// One row's `mu` and `c`.
pub(crate) struct RowClaim {
    pub norm_weight: Scalar,
    /// One term of `c`, for each column.
    integers: RowIntegers,
    /// The other term: for each run in the row, these factors times part `pattern_index` of the patterns.
    run_factors: Vec<[Words; 2]>,
    pattern_index: usize,
    blinding_weight: Scalar,
}

/// The integers of a row. Two words hold nearly all of them, which saves time and a replica's memory.
struct RowIntegers {
    /// Each integer plus [`COLUMN_BIAS`], modulo 2^128.
    biased: Vec<u128>,
    /// The column and the remaining multiple of 2^128, for about one integer in 5,000 of a folded row.
    overflows: Vec<(usize, Scalar)>,
}

impl From<Vec<u128>> for RowIntegers {
    fn from(biased: Vec<u128>) -> Self {
        Self {
            biased,
            overflows: Vec::new(),
        }
    }
}

pub(crate) struct Claim {
    pub transcript: Transcript,
    pub rows: Vec<RowClaim>,
    /// The weights of `Q`. Other columns have none.
    column_weights: Vec<(Range<usize>, Scalar)>,
    /// The weights of one run's words in the projection equation.
    projection_pattern: Vec<[u64; 2]>,
    /// Their weights in the fingerprints.
    fingerprint_pattern: Vec<[u64; 3]>,
    /// The length of the part of a pattern that lies in one row.
    part_length: usize,
    pub target: Scalar,
    pub pad_weight: Scalar,
}

impl Claim {
    /// Combines the equations of the projections, of each group's squares, of the range values and
    /// of the fingerprints. `check_matrix` is `None` without the carry code.
    pub fn derive(
        proof: &Proof,
        challenges: &Challenges,
        weights: &FingerprintWeights,
        columns: &Columns,
        check_matrix: Option<&CheckMatrix>,
    ) -> Self {
        let layout = &proof.id.round.layout;
        let (words, row_length) = (WordLayout::new(layout), layout.row_length);
        let transcript = weights
            .transcript
            .append_message(&[cast_slice(&proof.fingerprints)]);
        let mut keystream = transcript.open_stream(0);
        let range_weights = sample_integers(&mut keystream, RANGE_COUNT);
        // An unused column has a random weight and no projection, so it must be zero.
        let unused_weights = sample_integers(
            &mut keystream,
            layout.rows_per_run() * row_length - layout.run_length(),
        );
        let mut folded_rows = weigh_columns(layout, challenges, columns, check_matrix);
        let last_row = folded_rows.last_mut().expect("a run has a row");
        (last_row.biased).extend(unused_weights.iter().map(|weight| weight + COLUMN_BIAS));
        let word_rows = combine_range_rows(
            challenges,
            &range_weights,
            COLUMN_BIAS,
            words.word_row_count(),
            row_length,
        );
        let pad_rows = range_weights.chunks(row_length).map(|weights| {
            let padded = weights.iter().chain(iter::repeat(&0)).take(row_length);
            Vec::from_iter(padded.map(|weight| weight + COLUMN_BIAS))
        });
        let rows = (folded_rows.into_iter())
            .chain(word_rows.into_iter().chain(pad_rows).map(RowIntegers::from))
            .map(|integers| RowClaim {
                norm_weight: Scalar::ZERO,
                integers,
                run_factors: Vec::new(),
                pattern_index: 0,
                blinding_weight: Scalar::ZERO,
            })
            .collect();

        let pad_weight = sample_scalar(&mut keystream);
        let [low, high] = bytemuck::cast(INTEGER_BIAS);
        let fingerprint_sum: Scalar = proof.fingerprints.iter().copied().map(to_scalar).sum();
        let unmasked_sum = multiply_rows(&weights.integer_weights, &proof.masked_integers)
            - multiply_rows(
                &weights.integer_weights,
                &vec![[low, high]; proof.masked_integers.len()],
            )
            - fingerprint_sum;
        let (projection_pattern, fingerprint_pattern) = build_patterns(&words, challenges, weights);
        let mut claim = Self {
            transcript,
            rows,
            column_weights: Vec::new(),
            projection_pattern,
            fingerprint_pattern,
            part_length: words.stride.min(row_length),
            target: pad_weight * unmasked_sum
                + multiply_rows::<2>(
                    &proof.range_values.map(widen_weight),
                    cast_slice(&range_weights),
                ),
            pad_weight,
        };
        for (row, weight) in claim.rows.iter_mut().zip(&weights.folded_weights) {
            row.blinding_weight = -pad_weight * Scalar::from(*weight);
        }
        claim.add_run_factors(layout, challenges, weights);
        claim.add_norm_weights(layout, &mut keystream);
        claim
    }

    /// Returns the bilinear form of `Q`, in constant time.
    pub fn multiply_weighted(&self, left: &[Words], right: &[Words]) -> Scalar {
        let weigh_columns = |(columns, weight): &(Range<usize>, Scalar)| {
            weight * multiply_rows(&left[columns.clone()], &right[columns.clone()])
        };
        self.column_weights.iter().map(weigh_columns).sum()
    }

    /// Returns the `c` of `row`, with the weight of the blinding last.
    pub fn expand_coefficients(&self, row: &RowClaim) -> Vec<Words> {
        let remove_bias =
            |biased: &u128| subtract_words(widen_weight(*biased), widen_weight(COLUMN_BIAS));
        let integers = row.integers.biased.iter().map(remove_bias);
        let mut coefficients = Vec::from_iter(integers.chain([to_words(row.blinding_weight)]));
        for (column, overflow) in &row.integers.overflows {
            coefficients[*column] = add_words(coefficients[*column], to_words(*overflow));
        }
        let (first, second) = self.get_pattern_parts(row.pattern_index);
        for (run, factors) in coefficients
            .chunks_mut(self.part_length)
            .zip(&row.run_factors)
        {
            let factors = factors.map(to_scalar).map(to_montgomery);
            for ((coefficient, first), second) in run.iter_mut().zip(first).zip(second) {
                let sum = add_wrapping(
                    multiply_wide(&factors[0], first),
                    multiply_wide(&factors[1], second),
                );
                *coefficient = add_words(*coefficient, reduce_montgomery(sum));
            }
        }
        coefficients
    }

    /// Returns `mu * Q(o) + challenge * <c, o>`, where `row_weights` combine the rows' `mu` and `c`.
    /// `opening` is `o` and its blinding.
    pub fn evaluate_opening(
        &self,
        row_weights: &[Scalar],
        challenge: Scalar,
        opening: &[Words],
    ) -> Scalar {
        let (values, blinding) = (
            &opening[..opening.len() - 1],
            to_scalar(opening[opening.len() - 1]),
        );
        let pattern_count = self.projection_pattern.len() / self.part_length;
        let pattern_products = Vec::from_iter((0..pattern_count).map(|pattern_index| {
            let (first, second) = self.get_pattern_parts(pattern_index);
            let multiply_run =
                |run| [multiply_rows(run, first), multiply_rows(run, second)].map(to_words);
            Vec::from_iter(values.chunks_exact(self.part_length).flat_map(multiply_run))
        }));
        let bias_product =
            Scalar::from(COLUMN_BIAS) * multiply_rows(values, &vec![[1]; values.len()]);
        // The terms of each row: its `mu`, the weight of its blinding, and the rest of its inner product.
        let mut terms = [(); 3].map(|()| Vec::with_capacity(self.rows.len()));
        for row in &self.rows {
            let overflows = row.integers.overflows.iter();
            let product = overflows.fold(
                multiply_rows::<2>(values, cast_slice(&row.integers.biased)),
                |sum, (column, overflow)| sum + overflow * to_scalar(values[*column]),
            );
            let pattern_product = multiply_rows(
                &pattern_products[row.pattern_index],
                row.run_factors.as_flattened(),
            );
            let rest = subtract_words(
                add_words(to_words(product), to_words(pattern_product)),
                to_words(bias_product),
            );
            terms[0].push(to_words(row.norm_weight));
            terms[1].push(to_words(row.blinding_weight));
            terms[2].push(rest);
        }
        let row_weights = Vec::from_iter(row_weights.iter().copied().map(to_words));
        let [norm_weight, blinding_weight, rest] =
            terms.map(|terms| multiply_rows(&terms, &row_weights));
        let inner_product = rest + blinding_weight * blinding;
        norm_weight * self.multiply_weighted(values, values) + challenge * inner_product
    }

    fn get_pattern_parts(&self, pattern_index: usize) -> (&[[u64; 2]], &[[u64; 3]]) {
        let part = pattern_index * self.part_length..(pattern_index + 1) * self.part_length;
        (
            &self.projection_pattern[part.clone()],
            &self.fingerprint_pattern[part],
        )
    }

    /// Subtracts the packed words from the projection equation, and adds the words to that of the fingerprints.
    fn add_run_factors(
        &mut self,
        layout: &Layout,
        challenges: &Challenges,
        weights: &FingerprintWeights,
    ) {
        let (words, slot_count) = (WordLayout::new(layout), layout.runs_per_packed_run());
        let slot_factors = Vec::from_iter(
            (0..slot_count as u32)
                .map(|index| -compute_power_of_two(index * layout.commitment_slot_bits())),
        );
        let mut packing_factors = multiply_outer(&challenges.packed_run_weights, &slot_factors);
        packing_factors.truncate(layout.run_count());
        let fingerprint_factors = multiply_outer(&weights.run_weights, &[self.pad_weight]);
        for (run_index, fingerprint_factor) in fingerprint_factors.into_iter().enumerate() {
            let packing_factor = packing_factors.get(run_index).copied().unwrap_or_default();
            let factors = [packing_factor, fingerprint_factor];
            let rows = &mut self.rows
                [layout.rows_per_run() + words.locate_run(run_index) / layout.row_length..];
            for (pattern_index, row) in rows[..words.rows_per_run].iter_mut().enumerate() {
                row.run_factors.push(factors);
                row.pattern_index = pattern_index;
            }
        }
    }

    /// Gives each threshold a weight of its own, so that no group can use that of another.
    fn add_norm_weights(&mut self, layout: &Layout, keystream: &mut Keystream) {
        let (words, row_length) = (WordLayout::new(layout), layout.row_length);
        let (rows, groups) = (
            &mut self.rows[layout.rows_per_run()..][..words.word_row_count()],
            words.list_groups(),
        );
        if words.rows_per_run > 1 {
            self.column_weights.push((0..row_length, Scalar::ONE));
            for (group, weight) in groups.iter().zip(sample_group_weights(&groups, keystream)) {
                let entries = group.list_entries();
                rows[entries.start / row_length..entries.end.div_ceil(row_length)]
                    .iter_mut()
                    .for_each(|row| row.norm_weight = weight);
                self.target += weight * Scalar::from(group.threshold);
            }
            return;
        }
        rows.iter_mut()
            .for_each(|row| row.norm_weight = sample_scalar(keystream));
        let first_row = &groups[..groups.partition_point(|group| group.words.start < row_length)];
        self.column_weights = (first_row.iter().map(WordGroup::list_entries))
            .zip(sample_group_weights(first_row, keystream))
            .collect();
        // Each row's thresholds under the weights of their positions. A group with a leader has none.
        let position_weights = Vec::from_iter(
            self.column_weights
                .iter()
                .map(|(_, weight)| to_words(*weight)),
        );
        for groups in groups
            .chunk_by(|left, right| left.words.start / row_length == right.words.start / row_length)
        {
            let row_index = groups[0].words.start / row_length;
            if groups.iter().any(|group| group.leader_index.is_some()) {
                rows[row_index].norm_weight = rows[0].norm_weight;
            }
            let thresholds = Vec::from_iter(groups.iter().map(|group| group.threshold));
            self.target += rows[row_index].norm_weight
                * multiply_rows::<2>(&position_weights, cast_slice(&thresholds));
        }
    }
}

/// Draws a weight for each of `groups`, and replaces it with that of the group's leader.
fn sample_group_weights(groups: &[WordGroup], keystream: &mut Keystream) -> Vec<Scalar> {
    let weights = sample_wide_weights(keystream, groups.len());
    (groups.iter().enumerate())
        .map(|(index, group)| weights[group.leader_index.unwrap_or(index)].into())
        .collect()
}

fn sample_scalar(keystream: &mut Keystream) -> Scalar {
    sample_wide_weights(keystream, 1)[0].into()
}

fn sample_integers(keystream: &mut Keystream, count: usize) -> Vec<u128> {
    let weights = sample_wide_weights(keystream, count).into_iter();
    weights
        .map(|weight| weight >> (u128::BITS - RANGE_WEIGHT_BITS))
        .collect()
}

/// Returns `sum(2^(30 * i) * (gamma_i^T * Pi + delta_i^T * C))` for each of the `W` columns, by folded row.
fn weigh_columns(
    layout: &Layout,
    challenges: &Challenges,
    columns: &Columns,
    check_matrix: Option<&CheckMatrix>,
) -> Vec<RowIntegers> {
    let (row_length, deltas) = (layout.row_length, CheckWeights::new(&challenges.deltas));
    let mut rows = Vec::from_iter(
        (0..layout.rows_per_run()).map(|_| RowIntegers::from(Vec::with_capacity(row_length))),
    );
    let (mut overflows, mut words) = ([0; TILE_LENGTH], [[0; 2]; TILE_LENGTH]);
    for (stripe_index, mut limbs) in columns.list_stripes().iter().copied().enumerate() {
        let has_overflow = dispatch!(|simd| {
            if let Some(matrix) = check_matrix {
                matrix.add_column_weights(simd, stripe_index, &deltas, &mut limbs);
            }
            join_limbs(&limbs, &mut words, &mut overflows)
        });
        let start = stripe_index * TILE_LENGTH;
        for (words, row) in words
            .chunks(row_length)
            .zip(&mut rows[start / row_length..])
        {
            row.biased
                .extend(words.iter().map(|words| bytemuck::cast::<_, u128>(*words)));
        }
        if has_overflow {
            for (column, multiple) in (start..)
                .zip(overflows)
                .filter(|(_, multiple)| *multiple != 0)
            {
                let overflow =
                    to_scalar(convert_integer(multiple.into())) * compute_power_of_two(128);
                rows[column / row_length]
                    .overflows
                    .push((column % row_length, overflow));
            }
        }
    }
    rows
}

/// Writes the low two words of each `sum(2^(30 * i) * c_i) + COLUMN_BIAS`, and the multiples of 2^128
/// that remain. Returns whether any of those is not zero.
#[inline(always)]
fn join_limbs(
    ColumnWeights(limbs): &ColumnWeights,
    words: &mut [[u64; 2]; TILE_LENGTH],
    overflows: &mut [i64; TILE_LENGTH],
) -> bool {
    const LAST_POSITION: u32 = 3 * RESIDUE_BITS;

    let mut overflow_bits = 0;
    for (column, words) in words.iter_mut().enumerate() {
        let get_integer = |index: usize| {
            i64::from(limbs[index][0][column]) + (i64::from(limbs[index][1][column]) << LIMB_BITS)
        };
        let first = get_integer(0);
        let second = get_integer(1) + (first >> RESIDUE_BITS);
        let third = get_integer(2) + (second >> RESIDUE_BITS);
        let last = get_integer(3) + (third >> RESIDUE_BITS) + (COLUMN_BIAS >> LAST_POSITION) as i64;
        let mask = i64::from(RESIDUE_MASK);
        *words = [
            (first & mask | (second & mask) << RESIDUE_BITS | third << (2 * RESIDUE_BITS))
                .cast_unsigned(),
            ((third & mask) >> (64 - 2 * RESIDUE_BITS) | last << (LAST_POSITION - 64))
                .cast_unsigned(),
        ];
        overflows[column] = last >> (u128::BITS - LAST_POSITION);
        overflow_bits |= overflows[column];
    }
    overflow_bits != 0
}

/// Returns the weights of one run's words: in the projection equation, and in the fingerprints.
fn build_patterns(
    words: &WordLayout,
    challenges: &Challenges,
    weights: &FingerprintWeights,
) -> (Vec<[u64; 2]>, Vec<[u64; 3]>) {
    let (mut projections, mut fingerprints) =
        (vec![0_u128; words.stride], vec![[0; 3]; words.stride]);
    let add_products = |sums: &mut [[u64; 3]], entries: &[u32], weight: u128| {
        for (sum, entry) in sums.iter_mut().zip(entries) {
            let [low, middle, high, ..] =
                multiply_wide(&widen_weight(weight), &[u64::from(*entry)]);
            *sum = add_wrapping(*sum, [low, middle, high]);
        }
    };
    let (gamma_weights, codeword_weights) = weights.form_weights.split_at(GAMMA_COUNT);
    for (index, gamma_weight) in gamma_weights.iter().enumerate() {
        let (gamma, delta) = (&challenges.gammas[index], &challenges.deltas[index]);
        for (offset, entries) in [(0, &gamma[..]), (words.check_offset, delta)] {
            for (sum, entry) in projections[offset..].iter_mut().zip(entries) {
                *sum += u128::from(*entry) << (RESIDUE_BITS as usize * index);
            }
        }
        add_products(&mut fingerprints, gamma, *gamma_weight);
    }
    for (sums, weight) in fingerprints[words.check_offset..]
        .chunks_mut(DIGIT_FACTORS.len())
        .zip(codeword_weights)
    {
        add_products(sums, &DIGIT_FACTORS, *weight);
    }
    (cast_slice(&projections).to_vec(), fingerprints)
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;
    use num_bigint::BigInt;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn joined_limbs_equal_their_integer() {
        let mut rng = StdRng::seed_from_u64(1);
        for (bound, expects_overflow) in [(1 << 21, false), (1 << 25, true)] {
            let mut limbs = ColumnWeights::zeroed();
            (limbs.0.as_flattened_mut().as_flattened_mut())
                .fill_with(|| rng.random_range(-bound..bound));
            let (mut overflows, mut words) = ([0; TILE_LENGTH], [[0; 2]; TILE_LENGTH]);
            assert_eq!(
                join_limbs(&limbs, &mut words, &mut overflows),
                expects_overflow
            );
            for (column, words) in words.into_iter().enumerate() {
                let expected = (limbs.0.as_flattened().iter().rev())
                    .fold(BigInt::ZERO, |sum, limbs| {
                        (sum << LIMB_BITS) + limbs[column]
                    });
                let actual =
                    (BigInt::from(overflows[column]) << 128) + bytemuck::cast::<_, u128>(words);
                assert_eq!(actual - COLUMN_BIAS, expected);
            }
        }
    }
}
