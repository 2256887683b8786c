//! Commitments to combined updates, by linearity: a few point additions instead of a pass over
//! the update. The result equals that of [`commit_update`].

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::scalar::Scalar;
use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, commit_update};
use rayon::prelude::*;

use crate::update::{SEGMENT_COUNT, UpdateId, UpdateSource, VARIANT_COUNT};

/// The unblinded commitment to each shared stream at its segment, and the blinding generator.
pub(crate) struct CommitmentBasis {
    segment_commitments: Vec<Commitment>,
    blinding_generator: RistrettoBasepointTable,
}

impl CommitmentBasis {
    /// Computes the basis on the current rayon pool.
    pub fn compute(source: &UpdateSource) -> Self {
        let create_zeros = || vec![0; source.layout.dimension()];
        let commit = |values: &[i32], blinding: Scalar| {
            let blinding =
                Blinding::from_bytes(blinding.as_bytes()).expect("a scalar is canonical");
            commit_update(&source.layout, values, &blinding)
                .expect("generated updates fit the layout")
        };
        let commit_segment = |index| {
            let mut values = create_zeros();
            let id = UpdateId::Combined {
                variants: [index % VARIANT_COUNT; SEGMENT_COUNT],
            };
            source.fill_segment(id, index / VARIANT_COUNT, &mut values);
            commit(&values, Scalar::ZERO)
        };
        let generator = CompressedRistretto(commit(&create_zeros(), Scalar::ONE).to_bytes());
        Self {
            segment_commitments: (0..SEGMENT_COUNT * VARIANT_COUNT)
                .into_par_iter()
                .map(commit_segment)
                .collect(),
            blinding_generator: RistrettoBasepointTable::create(
                &generator.decompress().expect("a commitment is a point"),
            ),
        }
    }

    /// Commits to the combined update with these `variants`.
    pub fn commit(&self, variants: [usize; SEGMENT_COUNT], blinding: &Blinding) -> Commitment {
        let blinding_term =
            &self.blinding_generator * &Scalar::from_bytes_mod_order(blinding.to_bytes());
        let blinding_term = Commitment::from_bytes(blinding_term.compress().as_bytes())
            .expect("a point is a commitment");
        let segments = self.segment_commitments.chunks(VARIANT_COUNT).zip(variants);
        segments.fold(blinding_term, |sum, (commitments, variant)| {
            sum + commitments[variant]
        })
    }
}

#[cfg(test)]
mod tests {
    use onesum_crypto::v1::Layout;

    use super::*;

    #[test]
    fn a_combined_commitment_equals_the_direct_one() {
        for dimension in [1, 5_003] {
            let source = UpdateSource {
                layout: Layout::new(dimension, 32, 1000).unwrap(),
                seed: 1,
            };
            let (variants, blinding) =
                ([3, 0, 15, 7, 7, 9], Blinding::from_uniform_bytes(&[5; 64]));
            let mut update = vec![0; dimension];
            source.fill_update(UpdateId::Combined { variants }, &mut update);
            let expected = commit_update(&source.layout, &update, &blinding).unwrap();
            assert_eq!(
                CommitmentBasis::compute(&source).commit(variants, &blinding),
                expected
            );
        }
    }
}
