//! A batch names exactly its invalid proofs, and their errors cannot cancel.

use curve25519_dalek::Scalar;

use super::harness::*;
use crate::group::scalars::{add_words, convert_integer, to_words};
use crate::group::{Generators, IDENTITY, decode_points};
use crate::link::INTEGER_BIAS;
use crate::verifier::locate_invalid;
use crate::*;

/// Adds `offset * H` to the residual of the claim's equation. No challenge changes.
fn shift_claim_blinding(upload: &Upload, offset: Scalar) -> Upload {
    upload.alter_proof(|proof| {
        let blinding = proof.opening.last_mut().unwrap();
        *blinding = add_words(*blinding, to_words(offset));
    })
}

#[test]
fn a_batch_names_its_invalid_proofs_and_sums_the_others() {
    let fixture = Fixture::with_short_rows();
    let valid = [0, 1].map(|index| fixture.build_valid_upload(index));
    // A body of zeros with a constant proof costs a device nothing, and passes the aggregator.
    let mut zeros = valid[0].alter_proof(|proof| {
        *proof = Proof::allocate(&proof.id);
        proof.body_digest = header::create_body_hasher()
            .update(&vec![0; valid[0].body.len()])
            .finalize()
            .into();
        proof
            .masked_integers
            .fill([0, (INTEGER_BIAS >> 64) as u64, 0]);
    });
    zeros.body.fill(0);
    assert_eq!(zeros.validate_body(), Ok(()));
    let undecodable = valid[1].alter_proof(|proof| proof.final_commitments[0] = [0xff; 32]);
    let verdict = fixture.verify_batch(&[&zeros, &valid[0], &undecodable, &zeros, &valid[1]]);
    assert_eq!(verdict.invalid_indexes, [0, 2, 3]);
    assert_eq!(
        verdict.row_sums.to_bytes(),
        fixture.sum_uploads(&valid).row_sums.to_bytes()
    );
    assert!(fixture.verify_batch(&[]).invalid_indexes.is_empty());
}

#[test]
fn locating_one_invalid_proof_reads_the_batch_once_more() {
    let error = Generators::get().value;
    for invalid_indexes in
        (0..32)
            .map(|index| vec![index])
            .chain([vec![], vec![3, 4, 31], (0..32).collect()])
    {
        let mut lengths = Vec::new();
        let located = locate_invalid(32, |range| {
            lengths.push(range.len());
            range
                .filter(|index| invalid_indexes.contains(index))
                .fold(IDENTITY, |sum, _| sum.add_point(error))
        });
        assert_eq!(located, invalid_indexes);
        match located.len() {
            0 => assert_eq!(lengths, [32]),
            1 => assert_eq!(lengths, [32, 16, 8, 4, 2, 1]),
            _ => assert!(lengths.len() <= 32),
        }
    }
}

#[test]
fn commitment_offsets_that_cancel_in_a_batch_are_both_named() {
    let fixture = Fixture::with_short_rows();
    let build_with_offset = |device_index, offset| {
        let mut update = fixture.commit_values(&fixture.values);
        update.points[0] = update.points[0].add_point(offset);
        fixture.build_upload(device_index, &update, |_| ())
    };
    let (offset, valid) = (
        multiply_generator(&fixture.layout, 0, Scalar::ONE),
        fixture.build_valid_upload(0),
    );
    assert_eq!(
        fixture
            .verify_batch(&[
                &build_with_offset(1, offset),
                &build_with_offset(2, offset.negate())
            ])
            .invalid_indexes,
        [0, 1]
    );
    let commitment = decode_points(&valid.parse_proof().row_commitments).unwrap()[0];
    assert_eq!(
        fixture
            .verify_batch(&[&valid, &build_with_offset(1, commitment.negate())])
            .invalid_indexes,
        [1]
    );
}

#[test]
fn errors_that_cancel_between_proofs_or_between_equations_are_named() {
    let fixture = Fixture::with_short_rows();
    let valid = fixture.build_valid_upload(0);
    let [raised, lowered] =
        [Scalar::ONE, -Scalar::ONE].map(|offset| shift_claim_blinding(&valid, offset));
    assert_eq!(
        fixture.verify_batch(&[&raised, &lowered]).invalid_indexes,
        [0, 1]
    );
    // The error of the opening's equation must not move into the claim's, whatever else it changes.
    let mut verifier = BatchVerifier::new(&fixture.round).unwrap();
    verifier.add_proof(&ExpandedProof::new(valid.parse_proof()));
    assert_ne!(verifier.derive_weights()[0], verifier.derive_weights()[1]);
    let both = raised.alter_proof(|proof| {
        let blinding = &mut proof.opening[fixture.layout.row_length];
        *blinding = add_words(*blinding, convert_integer(-1));
    });
    assert_eq!(fixture.verify_batch(&[&both]).invalid_indexes, [0]);
}

#[test]
fn known_randomness_does_not_let_a_later_proof_cancel_an_error() {
    let fixture = Fixture::with_short_rows();
    let (first, second) = (
        shift_claim_blinding(&fixture.build_valid_upload(0), Scalar::ONE),
        fixture.build_valid_upload(1),
    );
    let run_batch = |uploads: [&Upload; 2]| {
        let mut verifier = BatchVerifier::with_randomness(&fixture.round, &[3; 32]);
        let weights = uploads.map(|upload| {
            verifier.add_proof(&ExpandedProof::new(upload.parse_proof()));
            Scalar::from(verifier.derive_weights()[1])
        });
        (weights, verifier.finalize().invalid_indexes)
    };
    let ([first_weight, second_weight], _) = run_batch([&first, &second]);
    let forged = shift_claim_blinding(&second, -first_weight * second_weight.invert());
    assert_eq!(run_batch([&first, &forged]).1, [0, 1]);
}

#[test]
fn each_verifier_draws_its_own_weights() {
    let round = Fixture::with_short_rows().round;
    let [first, second] = [(); 2].map(|()| BatchVerifier::new(&round).unwrap().derive_weights());
    assert_ne!(first, second);
}
