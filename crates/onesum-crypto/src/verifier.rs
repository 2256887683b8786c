//! Verifies the proofs of a batch in one group equation, and locates the invalid ones.

use std::ops::Range;

use bytemuck::cast_slice;
use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use crate::challenges::{Challenges, FingerprintWeights};
use crate::claim::Claim;
use crate::column_weights::Columns;
use crate::errors::RandomnessError;
use crate::group::scalars::{
    Words, add_scaled_row, multiply_outer, reduce_sums, sample_wide_weights, to_words,
};
use crate::group::{AddendTable, Generators, Kernel, Point, multiply_public_scalars};
use crate::keystream::{Keystream, derive_digest, draw_randomness};
use crate::proof::Proof;
use crate::round::RoundParameters;
use crate::row_sums::RowSums;
use crate::sumcheck::compute_step_weights;

/// A proof with the challenges that both of a replica's checks use. It takes about 1 MB.
pub struct ExpandedProof {
    pub(crate) proof: Proof,
    pub(crate) challenges: Challenges,
    pub(crate) weights: FingerprintWeights,
    pub(crate) columns: Columns,
}

impl ExpandedProof {
    /// Derives the challenges of `proof`.
    pub fn new(proof: Proof) -> Self {
        let challenges = Challenges::derive(&proof);
        Self {
            weights: FingerprintWeights::derive(&proof, &challenges),
            columns: Columns::new(&proof.id.round.layout, &challenges),
            challenges,
            proof,
        }
    }

    /// The proof.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }
}

/// What a [`BatchVerifier`] found.
pub struct BatchVerdict {
    /// The invalid proofs, in ascending order of the calls to [`BatchVerifier::add_proof`].
    pub invalid_indexes: Vec<usize>,
    /// The sum of the row commitments of the other proofs.
    pub row_sums: RowSums,
}

/// Verifies proofs under private weights that it draws. It keeps about 120 kB for each.
pub struct BatchVerifier {
    round: RoundParameters,
    kernel: Kernel,
    /// A digest of the private randomness and of every proof so far.
    state: Zeroizing<[u8; 32]>,
    /// `None` for a proof of another round, or with a point that does not decode.
    equations: Vec<Option<Equation>>,
}

/// One proof's two group equations, combined. Their terms add up to the identity if it is valid.
struct Equation {
    /// Of the equation of the opening, and of that of the claim.
    weights: [u128; 2],
    opening: Vec<Words>,
    /// The factor of `V`.
    value: Scalar,
    /// The proof's points, starting with its row commitments.
    points: AddendTable,
    factors: Vec<Words>,
}

impl BatchVerifier {
    /// Starts an empty batch.
    pub fn new(round: &RoundParameters) -> Result<Self, RandomnessError> {
        Ok(Self::with_randomness(round, &*draw_randomness()?))
    }

    pub(crate) fn with_randomness(round: &RoundParameters, randomness: &[u8; 32]) -> Self {
        Self {
            round: *round,
            kernel: Kernel::get_current(),
            state: Zeroizing::new(*randomness),
            equations: Vec::new(),
        }
    }

    /// Appends `proof` to the batch.
    pub fn add_proof(&mut self, proof: &ExpandedProof) {
        let equation = self.build_equation(proof);
        self.equations.push(equation);
    }

    /// Makes the proof at `index` count as invalid, because its upload failed another check.
    pub fn exclude_proof(&mut self, index: usize) {
        self.equations[index] = None;
    }

    /// Returns the verdict on every proof. One invalid proof among `n` costs `log2(n)` more
    /// multiplications, of ever smaller parts of the batch.
    pub fn finalize(self) -> BatchVerdict {
        let mut invalid_indexes =
            locate_invalid(self.equations.len(), |range| self.compute_residual(range));
        let (mut row_sums, mut tables) = (RowSums::new(&self.round.layout), Vec::new());
        for (index, equation) in self.equations.iter().enumerate() {
            match equation {
                None => invalid_indexes.push(index),
                Some(equation) if !invalid_indexes.contains(&index) => {
                    tables.push(equation.points.get_all());
                }
                Some(_) => (),
            }
        }
        row_sums.add_tables(&tables);
        invalid_indexes.sort_unstable();
        BatchVerdict {
            invalid_indexes,
            row_sums,
        }
    }

    /// Returns the sum of the equations in `range`.
    pub(crate) fn compute_residual(&self, range: Range<usize>) -> Point {
        let row_length = self.round.layout.row_length;
        let mut tables = Generators::list_addends(self.kernel, row_length).to_vec();
        let mut scalars = vec![[0; 4]; row_length + 2];
        let (mut sums, mut value) = (vec![[0; 8]; row_length + 1], Scalar::ZERO);
        for equation in self.equations[range].iter().flatten() {
            add_scaled_row(&mut sums, &equation.opening, equation.weights[0]);
            add_scaled_row(
                &mut sums[row_length..],
                &equation.opening[row_length + 1..],
                equation.weights[1],
            );
            value += equation.value;
            tables.push(equation.points.get_all());
            scalars.extend(&equation.factors);
        }
        scalars[..=row_length].copy_from_slice(&reduce_sums(&sums));
        scalars[row_length + 1] = to_words(value);
        multiply_public_scalars(&tables, &scalars)
    }

    /// Returns the weights of the last proof's equations.
    pub(crate) fn derive_weights(&self) -> [u128; 2] {
        cast_slice(&sample_wide_weights(
            &mut Keystream::new("onesum v3 batch weights", &*self.state, 0),
            2,
        ))[0]
    }

    fn build_equation(&mut self, expanded: &ExpandedProof) -> Option<Equation> {
        let ExpandedProof {
            proof,
            challenges,
            weights,
            columns,
        } = expanded;
        if proof.id.round != self.round {
            return None;
        }
        let encodings = [
            &proof.row_commitments[..],
            &proof.auxiliary_commitments,
            proof.step_commitments.as_flattened(),
            &proof.final_commitments,
        ];
        let points = AddendTable::decode(self.kernel, &encodings.concat())?;
        let claim = Claim::derive(
            proof,
            challenges,
            weights,
            columns,
            challenges.matrices.build_check_matrix().as_ref(),
        );
        let mut transcript = claim.transcript.clone();
        let steps = Vec::from_iter(
            proof
                .step_commitments
                .iter()
                .map(|points| transcript.draw_challenge(points)),
        );
        let challenge = transcript.draw_challenge(&proof.final_commitments);
        // A proof's weights depend on all of it, so knowing the randomness does not let it cancel another's error.
        *self.state = derive_digest(
            "onesum v3 batch state",
            &[
                &*self.state,
                &transcript.compute_digest(),
                cast_slice(&proof.opening),
            ],
        );
        let weights = self.derive_weights();
        let [opening_weight, claim_weight] = weights.map(|weight| -Scalar::from(weight));

        let mut row_weights = (steps.iter().rev()).fold(vec![Scalar::ONE], |weights, step| {
            weights
                .iter()
                .map(|weight| (weight, weight * step))
                .flat_map(|(weight, product)| [weight - product, product])
                .collect()
        });
        row_weights.truncate(claim.rows.len());
        let value = claim.evaluate_opening(
            &row_weights,
            challenge,
            &proof.opening[..=self.round.layout.row_length],
        );
        let row_factor = opening_weight * challenge;
        row_weights
            .iter_mut()
            .for_each(|weight| *weight *= row_factor);
        let (folded_weights, auxiliary_weights) =
            row_weights.split_at(self.round.layout.rows_per_run());
        let mut factors = auxiliary_weights.to_vec();
        // The factor of the commitment to the claim's value, from the last step back to the first.
        let mut factor = claim_weight * challenge * challenge;
        let step_factors = Vec::from_iter(steps.iter().rev().map(|step| {
            let factors = compute_step_weights(*step).map(|weight| weight * factor);
            factor *= step;
            factors
        }));
        factors.push(factor * claim.pad_weight);
        factors.extend(step_factors.iter().rev().flatten());
        factors.extend([opening_weight, claim_weight, claim_weight * challenge]);
        Some(Equation {
            weights,
            opening: proof.opening.clone(),
            value: factor * claim.target - claim_weight * value,
            points,
            factors: [
                multiply_outer(&challenges.packed_run_weights, folded_weights),
                factors.into_iter().map(to_words).collect(),
            ]
            .concat(),
        })
    }
}

/// Returns the indexes below `count` whose residual is not the identity. It bisects, and obtains each
/// second half by subtraction.
pub(crate) fn locate_invalid(
    count: usize,
    mut compute_residual: impl FnMut(Range<usize>) -> Point,
) -> Vec<usize> {
    let (mut pending, mut indexes) = (vec![(0..count, compute_residual(0..count))], Vec::new());
    while let Some((range, residual)) = pending.pop() {
        if residual.is_identity() {
            continue;
        }
        if range.len() == 1 {
            indexes.push(range.start);
            continue;
        }
        let middle = range.start.midpoint(range.end);
        let first_residual = compute_residual(range.start..middle);
        pending.push((
            middle..range.end,
            residual.add_point(first_residual.negate()),
        ));
        pending.push((range.start..middle, first_residual));
    }
    indexes
}
