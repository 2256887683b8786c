//! The one equation that a proof establishes, which both sides derive from the transcript.
//!
//! It is `sum(mu_i * Q(z_i) + <c_i, z_i>) = target + pad_weight * pad`, over the folded rows, the word
//! rows and the rows of range pads. `Q` is a sum of squares with a weight for each column. Only the
//! inner product covers a row's blinding.

use std::iter;
use std::ops::Range;

use bytemuck::cast_slice;
use curve25519_dalek::Scalar;

use crate::carry::{CheckMatrix, DIGIT_FACTORS};
use crate::challenges::{Challenges, FingerprintWeights, Transcript};
use crate::column_weights::Columns;
use crate::group::scalars::{
    BiasedInteger, Row, Words, add_scaled_row, add_words, add_wrapping, bias_integer,
    compute_power_of_two, convert_biased_integer, convert_integer, multiply_rows, multiply_wide,
    reduce_montgomery, reduce_sums, sample_wide_weights, to_montgomery, to_scalar, to_words,
    widen_weight,
};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::{GAMMA_COUNT, INTEGER_BIAS};
use crate::proof::Proof;
use crate::range::combine_range_rows;
use crate::simd::dispatch;
use crate::tile::{RESIDUE_BITS, TILE_LENGTH};
use crate::words::{RANGE_COUNT, WordGroup, WordLayout};

/// A sum of [`RANGE_COUNT`] weights of this width fits an `i128`.
const RANGE_WEIGHT_BITS: u32 = 120;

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

/// The word rows take most of a replica's memory in the largest layouts, so theirs are narrower.
enum RowIntegers {
    Biased(Vec<BiasedInteger>),
    NonNegative(Vec<i128>),
}

pub(crate) struct Claim {
    pub transcript: Transcript,
    pub rows: Vec<RowClaim>,
    /// The weights of `Q`. Other columns have none.
    column_weights: Vec<(Range<usize>, Scalar)>,
    /// The weights of one run's words: in the projection equation, and in the fingerprints.
    patterns: [Row; 2],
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
        let mut column_integers = weigh_columns(layout, challenges, columns, check_matrix);
        // An unused column has a random weight and no projection, so it must be zero.
        let unused_weights = sample_integers(
            &mut keystream,
            layout.rows_per_run() * row_length - layout.run_length(),
        );
        column_integers.extend(unused_weights.iter().map(|weight| bias_integer(*weight, 0)));
        let word_weights = combine_range_rows(
            challenges,
            &range_weights,
            words.word_row_count(),
            row_length,
        );
        let pad_weights = (range_weights.chunks(row_length)).map(|weights| {
            Vec::from_iter((weights.iter().copied().chain(iter::repeat(0))).take(row_length))
        });
        let rows = (column_integers.chunks(row_length))
            .map(|integers| RowIntegers::Biased(integers.to_vec()))
            .chain((word_weights.into_iter().chain(pad_weights)).map(RowIntegers::NonNegative))
            .map(|integers| RowClaim {
                norm_weight: Scalar::ZERO,
                integers,
                run_factors: Vec::new(),
                pattern_index: 0,
                blinding_weight: Scalar::ZERO,
            })
            .collect();
        drop(column_integers);

        let pad_weight = sample_scalar(&mut keystream);
        let [low, high] = bytemuck::cast(INTEGER_BIAS);
        let fingerprint_sum: Scalar = proof.fingerprints.iter().copied().map(to_scalar).sum();
        let unmasked_sum = multiply_rows(&weights.integer_weights, &proof.masked_integers)
            - multiply_rows(
                &weights.integer_weights,
                &vec![[low, high]; proof.masked_integers.len()],
            )
            - fingerprint_sum;
        let mut claim = Self {
            transcript,
            rows,
            column_weights: Vec::new(),
            patterns: build_patterns(&words, challenges, weights),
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
        let mut coefficients = match &row.integers {
            RowIntegers::Biased(integers) => {
                Vec::from_iter(integers.iter().copied().map(convert_biased_integer))
            }
            RowIntegers::NonNegative(integers) => {
                Vec::from_iter(integers.iter().copied().map(convert_integer))
            }
        };
        coefficients.push(to_words(row.blinding_weight));
        let [first, second] = self.get_pattern_parts(row.pattern_index);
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
        let pattern_products = Vec::from_iter((0..self.patterns[0].len() / self.part_length).map(
            |pattern_index| {
                let multiply_run = |run| {
                    self.get_pattern_parts(pattern_index)
                        .map(|part| to_words(multiply_rows(run, part)))
                };
                Vec::from_iter(values.chunks_exact(self.part_length).flat_map(multiply_run))
            },
        ));
        let bias_product = multiply_rows(values, &vec![bias_integer(0, 0); values.len()]);
        let (mut norm_weight, mut inner_product) = (Scalar::ZERO, Scalar::ZERO);
        for (row, weight) in self.rows.iter().zip(row_weights) {
            norm_weight += weight * row.norm_weight;
            let integer_product = match &row.integers {
                RowIntegers::Biased(integers) => multiply_rows(values, integers) - bias_product,
                RowIntegers::NonNegative(integers) => {
                    multiply_rows::<2>(values, cast_slice(integers))
                }
            };
            inner_product += weight
                * (integer_product
                    + multiply_rows(
                        &pattern_products[row.pattern_index],
                        row.run_factors.as_flattened(),
                    )
                    + row.blinding_weight * blinding);
        }
        norm_weight * self.multiply_weighted(values, values) + challenge * inner_product
    }

    fn get_pattern_parts(&self, pattern_index: usize) -> [&[Words]; 2] {
        (self.patterns.each_ref())
            .map(|pattern| &pattern[pattern_index * self.part_length..][..self.part_length])
    }

    /// Subtracts the packed words from the projection equation, and adds the words to that of the fingerprints.
    fn add_run_factors(
        &mut self,
        layout: &Layout,
        challenges: &Challenges,
        weights: &FingerprintWeights,
    ) {
        let (words, slot_count) = (WordLayout::new(layout), layout.runs_per_packed_run());
        for (run_index, run_weight) in weights.run_weights.iter().enumerate() {
            let packing_factor = if run_index < layout.run_count() {
                let slot_factor = compute_power_of_two(
                    (run_index % slot_count) as u32 * layout.commitment_slot_bits(),
                );
                -slot_factor * Scalar::from(challenges.packed_run_weights[run_index / slot_count])
            } else {
                Scalar::ZERO
            };
            let factors =
                [packing_factor, self.pad_weight * Scalar::from(*run_weight)].map(to_words);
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
        for group in &groups {
            let (row_index, column) = (
                group.words.start / row_length,
                group.words.start % row_length,
            );
            if group.leader_index.is_some() {
                rows[row_index].norm_weight = rows[0].norm_weight;
            }
            let position = first_row.partition_point(|other| other.words.start < column);
            self.target += rows[row_index].norm_weight
                * self.column_weights[position].1
                * Scalar::from(group.threshold);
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

fn sample_integers(keystream: &mut Keystream, count: usize) -> Vec<i128> {
    let weights = sample_wide_weights(keystream, count).into_iter();
    weights
        .map(|weight| (weight >> (u128::BITS - RANGE_WEIGHT_BITS)).cast_signed())
        .collect()
}

/// Returns `sum(2^(30 * i) * (gamma_i^T * Pi + delta_i^T * C))`, for each of the `W` columns.
fn weigh_columns(
    layout: &Layout,
    challenges: &Challenges,
    columns: &Columns,
    check_matrix: Option<&CheckMatrix>,
) -> Vec<BiasedInteger> {
    let mut integers = Vec::with_capacity(layout.run_length());
    let mut limbs = [[0; TILE_LENGTH]; GAMMA_COUNT];
    for stripe_index in 0..layout.stripe_count() {
        dispatch!(|_simd| for (index, limbs) in limbs.iter_mut().enumerate() {
            columns.write_integers(stripe_index, index, limbs);
            if let Some(matrix) = check_matrix {
                matrix.add_column_weights(stripe_index, &challenges.deltas[index], limbs);
            }
        });
        integers.extend((0..TILE_LENGTH).map(|column| {
            let [a, b, c, d] = limbs.each_ref().map(|limbs| i128::from(limbs[column]));
            bias_integer(
                a + (b << RESIDUE_BITS) + (c << (2 * RESIDUE_BITS)),
                d << (3 * RESIDUE_BITS - 64),
            )
        }));
    }
    integers
}

fn build_patterns(
    words: &WordLayout,
    challenges: &Challenges,
    weights: &FingerprintWeights,
) -> [Row; 2] {
    let [mut projection_sums, mut fingerprint_sums] = [(); 2].map(|()| vec![[0; 8]; words.stride]);
    let widen_entries = |entries: &[u32]| {
        Vec::from_iter(entries.iter().map(|entry| convert_integer((*entry).into())))
    };
    let (gamma_weights, codeword_weights) = weights.form_weights.split_at(GAMMA_COUNT);
    for (index, gamma_weight) in gamma_weights.iter().enumerate() {
        let (gamma, power) = (
            widen_entries(&challenges.gammas[index]),
            1 << (RESIDUE_BITS as usize * index),
        );
        add_scaled_row(&mut projection_sums, &gamma, power);
        add_scaled_row(
            &mut projection_sums[words.check_offset..],
            &widen_entries(&challenges.deltas[index]),
            power,
        );
        add_scaled_row(&mut fingerprint_sums, &gamma, *gamma_weight);
    }
    for (sums, weight) in fingerprint_sums[words.check_offset..]
        .chunks_mut(DIGIT_FACTORS.len())
        .zip(codeword_weights)
    {
        add_scaled_row(sums, &widen_entries(&DIGIT_FACTORS), *weight);
    }
    [
        reduce_sums(&projection_sums),
        reduce_sums(&fingerprint_sums),
    ]
}
