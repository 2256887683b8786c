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
use crate::group::scalars::{
    BiasedInteger, Row, Words, add_scaled_row, add_words, add_wrapping, bias_integer,
    compute_power_of_two, convert_biased_integer, convert_integer, multiply_rows, multiply_wide,
    reduce_montgomery, reduce_sums, sample_wide_weights, to_montgomery, to_scalar, to_words,
    widen_weight,
};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::{Columns, GAMMA_COUNT, INTEGER_BIAS};
use crate::proof::Proof;
use crate::range::combine_range_rows;
use crate::simd::dispatch;
use crate::tile::{RESIDUE_BITS, TILE_LENGTH};
use crate::words::{RANGE_COUNT, WordLayout};

/// A sum of [`RANGE_COUNT`] weights of this width fits an `i128`.
const RANGE_WEIGHT_BITS: u32 = 120;

/// One row's `mu` and `c`.
pub(crate) struct RowClaim {
    pub norm_weight: Scalar,
    /// One term of `c`, for each column.
    integers: Vec<BiasedInteger>,
    /// The other term: for each run in the row, these factors times part `pattern_index` of the patterns.
    run_factors: Vec<[Words; 2]>,
    pattern_index: usize,
    blinding_weight: Scalar,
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
        let column_integers = weigh_columns(layout, challenges, columns, check_matrix);
        // An unused column has a random weight and no projection, so it must be zero.
        let unused_weights = sample_integers(
            &mut keystream,
            layout.rows_per_run() * row_length - layout.run_length(),
        );
        let word_weights = combine_range_rows(
            challenges,
            &range_weights,
            words.word_row_count() * row_length,
        );
        // Only the rows hold these, since a second copy of the largest layout's exceeds a replica's memory.
        let weights_after_columns = [unused_weights, word_weights, range_weights.clone()];
        let mut integers = (column_integers.into_iter())
            .chain(
                (weights_after_columns.into_iter().flatten()).map(|weight| bias_integer(weight, 0)),
            )
            .peekable();
        let rows = Vec::from_iter(iter::from_fn(move || {
            integers.peek()?;
            let mut row = Vec::with_capacity(row_length);
            row.extend(integers.by_ref().take(row_length));
            row.resize(row_length, bias_integer(0, 0));
            Some(RowClaim {
                norm_weight: Scalar::ZERO,
                integers: row,
                run_factors: Vec::new(),
                pattern_index: 0,
                blinding_weight: Scalar::ZERO,
            })
        }));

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
        let blinding_weight = to_words(row.blinding_weight);
        let mut coefficients = Vec::from_iter(
            row.integers
                .iter()
                .copied()
                .map(convert_biased_integer)
                .chain([blinding_weight]),
        );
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
            inner_product += weight
                * (multiply_rows(values, &row.integers) - bias_product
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

    /// Gives each group of words a weight of its own, so that none can use another's threshold.
    fn add_norm_weights(&mut self, layout: &Layout, keystream: &mut Keystream) {
        let (words, row_length) = (WordLayout::new(layout), layout.row_length);
        let (rows, groups) = (
            &mut self.rows[layout.rows_per_run()..][..words.word_row_count()],
            words.list_groups(),
        );
        if words.rows_per_run > 1 {
            self.column_weights.push((0..row_length, Scalar::ONE));
            for group in groups {
                let (weight, entries) = (sample_scalar(keystream), group.list_entries());
                rows[entries.start / row_length..entries.end.div_ceil(row_length)]
                    .iter_mut()
                    .for_each(|row| row.norm_weight = weight);
                self.target += weight * Scalar::from(group.threshold);
            }
            return;
        }
        rows.iter_mut()
            .for_each(|row| row.norm_weight = sample_scalar(keystream));
        let first_row_groups = groups
            .iter()
            .take_while(|group| group.words.start < row_length);
        self.column_weights = first_row_groups
            .map(|group| (group.list_entries(), sample_scalar(keystream)))
            .collect();
        for (group, (_, column_weight)) in groups.iter().zip(self.column_weights.iter().cycle()) {
            self.target += rows[group.words.start / row_length].norm_weight
                * column_weight
                * Scalar::from(group.threshold);
        }
    }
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
