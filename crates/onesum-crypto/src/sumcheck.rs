//! Proves a [`Claim`] in zero knowledge and in constant time: a sumcheck halves the rows until one
//! remains, and that row is opened under a uniform mask.

use curve25519_dalek::Scalar;

use crate::buffer::Buffer;
use crate::claim::Claim;
use crate::constant_time::declassify;
use crate::executor::Executor;
use crate::group::encode_points;
use crate::group::scalars::{
    Row, Words, add_multiple, add_words, multiply_rows, sample_row, subtract_words, to_scalar,
    to_words,
};
use crate::keystream::Keystream;
use crate::proof::Proof;
use crate::update::CommitmentTable;

/// One row `z` with its `c` and `mu`. Only `row` is secret.
struct Term {
    row: Row,
    coefficients: Vec<Words>,
    norm_weight: Scalar,
}

impl Term {
    fn create_zero(length: usize) -> Self {
        Self {
            row: Row::new(length),
            coefficients: vec![[0; 4]; length],
            norm_weight: Scalar::ZERO,
        }
    }

    fn subtract_term(&mut self, other: &Self) {
        for (values, subtrahends) in [
            (&mut *self.row, &*other.row),
            (&mut self.coefficients, &other.coefficients),
        ] {
            for (value, subtrahend) in values.iter_mut().zip(subtrahends) {
                *value = subtract_words(*value, *subtrahend);
            }
        }
        self.norm_weight -= other.norm_weight;
    }

    fn add_multiple(&mut self, other: &Self, factor: Scalar) {
        add_multiple(&mut self.row, &other.row, factor);
        add_multiple(&mut self.coefficients, &other.coefficients, factor);
        self.norm_weight += factor * other.norm_weight;
    }
}

/// Writes the step commitments, the final commitments and the opening of `proof`.
///
/// Each of `rows` ends with its blinding. `pad_blinding` is that of the commitment to the pad.
pub(crate) fn prove_claim(
    executor: Executor,
    table: &CommitmentTable,
    claim: &Claim,
    rows: Vec<Row>,
    pad_blinding: Scalar,
    randomness: &mut Keystream,
    proof: &mut Proof,
) {
    let (row_length, mut transcript) = (table.layout.row_length, claim.transcript.clone());
    let mut terms = executor.run_jobs(rows.into_iter().zip(&claim.rows), |(row, part)| Term {
        row,
        coefficients: claim.expand_coefficients(part),
        norm_weight: part.norm_weight,
    });
    // The blinding of the commitment to the claim's current value.
    let mut blinding = claim.pad_weight * pad_blinding;
    for commitments in &mut proof.step_commitments {
        terms.resize_with(terms.len().next_multiple_of(2), || {
            Term::create_zero(row_length + 1)
        });
        let mut cubics = Buffer::<[Words; 3]>::new(terms.len() / 2);
        let pairs = terms.as_chunks_mut().0.iter_mut();
        executor.run_jobs(pairs.zip(cubics.iter_mut()), |([start, slope], cubic)| {
            slope.subtract_term(start);
            *cubic = compute_cubic(claim, start, slope).map(to_words);
        });
        let cubic = [0, 1, 2].map(|index| {
            to_scalar(
                cubics
                    .iter()
                    .map(|cubic| cubic[index])
                    .fold([0; 4], add_words),
            )
        });
        let blindings = sample_row(randomness, 3);
        *commitments = table.commit_values(cubic, &blindings);
        let challenge = transcript.draw_challenge(commitments);
        blinding = challenge * blinding
            + multiply_rows(&compute_step_weights(challenge).map(to_words), &blindings);
        let pairs = terms.as_chunks_mut().0.iter_mut();
        executor.run_jobs(pairs, |[start, slope]| start.add_multiple(slope, challenge));
        terms = terms.into_iter().step_by(2).collect();
    }

    let term = &terms[0];
    let (mut mask, blindings) = (
        sample_row(randomness, row_length + 1),
        sample_row(randomness, 2),
    );
    let mut mask_point = [table
        .columns
        .multiply_scalars(executor, &mask[..row_length])];
    table
        .blinding_base
        .add_products(&mut mask_point, &mask[row_length..]);
    let cross_term = term.norm_weight * claim.multiply_weighted(&mask, &term.row);
    let constant = term.norm_weight * claim.multiply_weighted(&mask, &mask);
    let [constant, linear] = table.commit_values(
        [
            constant,
            cross_term + cross_term + multiply_rows(&term.coefficients, &mask),
        ],
        &blindings,
    );
    proof.final_commitments = [encode_points(&mask_point)[0], constant, linear];
    let challenge = transcript.draw_challenge(&proof.final_commitments);
    add_multiple(&mut mask, &term.row, challenge);
    proof.opening[..=row_length].copy_from_slice(&mask);
    proof.opening[row_length + 1] = to_words(
        to_scalar(blindings[0]) + challenge * (to_scalar(blindings[1]) + challenge * blinding),
    );
    declassify(&mut proof.opening);
}

/// For a cubic `g`, `g(x) - x * (g(0) + g(1))` has these weights on the degrees 0, 2 and 3.
pub(crate) fn compute_step_weights(challenge: Scalar) -> [Scalar; 3] {
    let square = challenge * challenge;
    [
        Scalar::ONE - challenge - challenge,
        square - challenge,
        square * challenge - challenge,
    ]
}

/// Returns the coefficients of degrees 0, 2 and 3 of `mu * Q(z) + <c, z>` at `start + t * slope`.
fn compute_cubic(claim: &Claim, start: &Term, slope: &Term) -> [Scalar; 3] {
    let mut cubic = [
        multiply_rows(&start.coefficients, &start.row),
        multiply_rows(&slope.coefficients, &slope.row),
        Scalar::ZERO,
    ];
    if [start.norm_weight, slope.norm_weight] == [Scalar::ZERO; 2] {
        return cubic;
    }
    let (cross_term, leading) = (
        claim.multiply_weighted(&start.row, &slope.row),
        claim.multiply_weighted(&slope.row, &slope.row),
    );
    cubic[0] += start.norm_weight * claim.multiply_weighted(&start.row, &start.row);
    cubic[1] += start.norm_weight * leading + slope.norm_weight * (cross_term + cross_term);
    cubic[2] += slope.norm_weight * leading;
    cubic
}
