//! The body, the seeds and the proof describe the same update.

use super::harness::*;
use crate::carry::{CODEWORD_COUNT, MODULUS, add_symbols, decode_symbols, encode_symbols};
use crate::challenges::Challenges;
use crate::column_weights::Columns;
use crate::group::scalars::{add_words, add_wrapping, multiply_rows, to_scalar, to_words};
use crate::link::{
    GAMMA_COUNT, MaskedInteger, add_packed_integers, count_masked_integers, project_masks,
};
use crate::prime::Prime;
use crate::prover::Step;
use crate::tile::TILE_SIZE;
use crate::words::WordLayout;
use crate::*;

#[test]
fn one_wrong_residue_of_any_prime_and_block_fails_the_link() {
    let fixture = Fixture::new();
    let (layout, update) = (&fixture.layout, fixture.commit_values(&fixture.values));
    for index in 0..layout.tiles_per_stripe() {
        let stripe_index = index % 2 * (layout.stripe_count() - 1);
        let upload = fixture.build_upload(0, &update, |step| {
            if let Step::Body(body) = step {
                body[(stripe_index * layout.tiles_per_stripe() + index) * TILE_SIZE] ^= 1;
            }
        });
        assert_eq!(upload.validate_body(), Err(Rejection::Link), "tile {index}");
    }
}

#[test]
fn a_body_has_one_verdict_in_chunks_of_any_size_and_none_if_it_is_damaged() {
    let fixture = Fixture::with_short_rows();
    let upload = fixture.build_valid_upload(0);
    for chunk_size in [1, TILE_SIZE - 1, TILE_SIZE, usize::MAX] {
        let mut validator = BodyValidator::new(&upload.parse_proof()).unwrap();
        upload
            .body
            .chunks(chunk_size)
            .for_each(|chunk| validator.update(chunk));
        assert_eq!(validator.finalize(), Ok(()), "chunk_size {chunk_size}");
    }
    let mut flipped = upload.body.clone();
    flipped[0] ^= 1;
    assert_eq!(
        Upload {
            body: flipped,
            ..upload.clone()
        }
        .validate_body(),
        Err(Rejection::Damaged)
    );
    // The proof has the digest of the short or long body.
    for body in [
        Vec::new(),
        upload.body[..upload.body.len() - 1].to_vec(),
        upload.body.repeat(2),
    ] {
        let altered = upload.alter_proof(|proof| {
            proof.body_digest = header::create_body_hasher().update(&body).finalize().into()
        });
        assert_eq!(
            Upload { body, ..altered }.validate_body(),
            Err(Rejection::Damaged)
        );
    }
    for range in [0..4, upload.body.len() - 1..upload.body.len()] {
        let verdicts = fixture.check_prover(&fixture.values, |step| {
            if let Step::Body(body) = step {
                body[range.clone()].fill(0xff);
            }
        });
        assert_eq!(verdicts, expect_body_rejection(Rejection::Encoding));
    }
}

#[test]
fn wrong_projections_fail_the_link_and_those_of_values_also_the_proof() {
    let fixture = Fixture::new();
    for (run_index, is_proof_valid) in
        [(0, false), (fixture.layout.projected_run_count() - 1, true)]
    {
        let verdicts = fixture.check_prover(&fixture.values, |step| {
            if let Step::Words(entries, _) = step {
                entries[WordLayout::new(&fixture.layout).locate_run(run_index) + 255] += 1;
            }
        });
        assert_eq!(
            verdicts,
            Verdicts {
                is_proof_valid,
                ..expect_body_rejection(Rejection::Link)
            }
        );
    }
}

#[test]
fn a_key_that_differs_from_the_seeds_fails_the_link_or_a_link_share() {
    let fixture = Fixture::new();
    let (layout, mut key_offset) = (
        &fixture.layout,
        vec![0; fixture.layout.degree.coefficient_count()],
    );
    key_offset[0] = 1;
    for (adjusts_share, expected) in [
        (false, expect_body_rejection(Rejection::Link)),
        (true, expect_seed_rejection(Rejection::LinkShares)),
    ] {
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::Secrets { total, .. } => total.key[0] += 1,
            Step::LinkValues(proof) if adjusts_share => {
                let offsets = project_masks(
                    crate::executor::Executor::CurrentThread,
                    &fixture.round,
                    &Columns::new(layout, &Challenges::derive(proof)),
                    &[&key_offset],
                );
                for (index, (shares, offsets)) in
                    proof.link_shares.iter_mut().zip(offsets.iter()).enumerate()
                {
                    *shares = std::array::from_fn(|gamma| {
                        (shares[gamma] + offsets[gamma]) % layout.get_tile_prime(index).value
                    });
                }
            }
            _ => (),
        });
        assert_eq!(verdicts, expected);
    }
}

#[test]
fn a_blinding_that_differs_from_the_seeds_fails_the_proof_or_a_fingerprint() {
    let fixture = Fixture::new();
    for (adjusts_fingerprint, expected) in [
        (false, INVALID_PROOF),
        (true, expect_seed_rejection(Rejection::Fingerprint(0))),
    ] {
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::Secrets { total, .. } => {
                total.blindings[1] = add_words(total.blindings[1], [1, 0, 0, 0])
            }
            Step::Fingerprints(proof, weights) if adjusts_fingerprint => {
                proof.fingerprints[0] = add_words(
                    proof.fingerprints[0],
                    to_words(to_scalar(weights.blinding_weights[1])),
                );
            }
            _ => (),
        });
        assert_eq!(verdicts, expected);
    }
}

/// `alter_step` gives the body an error, and `compute_offsets` the change of `w` that hides it.
fn assert_hidden_error_is_found(
    fixture: &Fixture,
    alter_step: impl Fn(Step),
    compute_offsets: impl Fn(&Challenges, &mut [MaskedInteger]),
) {
    for (adjusts_fingerprint, expected) in [
        (false, INVALID_PROOF),
        (true, expect_seed_rejection(Rejection::Fingerprint(0))),
    ] {
        let mut offsets = vec![[0; 3]; count_masked_integers(&fixture.layout)];
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::LinkValues(proof) => {
                compute_offsets(&Challenges::derive(proof), &mut offsets);
                for (integer, offset) in proof.masked_integers.iter_mut().zip(&offsets) {
                    *integer = add_wrapping(*integer, *offset);
                }
            }
            Step::Fingerprints(proof, weights) if adjusts_fingerprint => {
                proof.fingerprints[0] = add_words(
                    proof.fingerprints[0],
                    to_words(multiply_rows(&weights.integer_weights, &offsets)),
                );
            }
            step => alter_step(step),
        });
        assert_eq!(verdicts, expected);
    }
}

#[test]
fn masked_integers_that_hide_a_wrong_noise_projection_fail_the_proof_or_a_fingerprint() {
    let fixture = Fixture::new();
    let run_index = fixture.layout.projected_run_count() - 1;
    let alter_step = |step: Step| {
        if let Step::Words(entries, _) = step {
            entries[WordLayout::new(&fixture.layout).locate_run(run_index)] -= 1;
        }
    };
    assert_hidden_error_is_found(&fixture, alter_step, |challenges, offsets| {
        offsets[run_index * GAMMA_COUNT..][..GAMMA_COUNT]
            .copy_from_slice(&challenges.gammas.map(|gamma| [gamma[0].into(), 0, 0]));
    });
}

#[test]
fn masked_integers_that_hide_a_wrong_syndrome_fail_the_proof_or_a_fingerprint() {
    let fixture = Fixture::new();
    let alter_step = |step: Step| {
        if let Step::Body(body) = step {
            add_syndrome_errors(&fixture.layout, body, fixture.layout.run_count() - 1, &[1]);
        }
    };
    assert_hidden_error_is_found(&fixture, alter_step, |challenges, offsets| {
        *offsets.last_chunk_mut().unwrap() = challenges
            .matrices
            .sample_combinations()
            .combine_symbols(&[1])
            .map(|error| [error.into(), 0, 0]);
    });
}

#[test]
fn a_pad_that_differs_from_the_seeds_fails_the_syndromes_or_a_syndrome_share() {
    let fixture = Fixture::new();
    let run_index = fixture.layout.run_count() - 1;
    for (adjusts_share, expected) in [
        (false, expect_body_rejection(Rejection::Syndromes)),
        (true, expect_seed_rejection(Rejection::SyndromeShares)),
    ] {
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::Body(body) => add_syndrome_errors(&fixture.layout, body, run_index, &[1]),
            Step::LinkValues(proof) if adjusts_share => {
                let mut symbols = [0; CODEWORD_COUNT];
                assert!(decode_symbols(
                    &proof.syndrome_shares[run_index],
                    &mut symbols
                ));
                add_symbols(
                    &mut symbols,
                    &Challenges::derive(proof)
                        .matrices
                        .sample_combinations()
                        .combine_symbols(&[1]),
                );
                encode_symbols(&symbols, &mut proof.syndrome_shares[run_index]);
            }
            _ => (),
        });
        assert_eq!(verdicts, expected);
    }
}

#[test]
fn a_syndrome_error_in_the_kernel_of_gamma_does_not_match_the_digest() {
    let (fixture, prime) = (Fixture::with_short_rows(), Prime::new(0, MODULUS, 3));
    let mut upload = fixture.build_valid_upload(0);
    let combinations = Challenges::derive(&upload.parse_proof())
        .matrices
        .sample_combinations();
    // Each step combines the vectors so that one more row of `Gamma` maps them to zero.
    let mut vectors = Vec::from_iter(
        (0..9).map(|unit| std::array::from_fn::<u32, 9, _>(|index| (index == unit).into())),
    );
    for row_index in 0..CODEWORD_COUNT {
        let (pivot, get_image) = (vectors.pop().unwrap(), |vector: &[u32; 9]| {
            i128::from(combinations.combine_symbols(vector)[row_index])
        });
        for vector in &mut vectors {
            *vector = std::array::from_fn(|index| {
                prime.reduce(
                    i128::from(vector[index]) * get_image(&pivot)
                        - i128::from(pivot[index]) * get_image(vector),
                )
            });
        }
    }
    assert!(
        vectors[0] != [0; 9] && combinations.combine_symbols(&vectors[0]) == [0; CODEWORD_COUNT]
    );
    add_syndrome_errors(&fixture.layout, &mut upload.body, 0, &vectors[0]);
    assert_eq!(upload.validate_body(), Err(Rejection::Damaged));
}

#[test]
fn link_share_errors_that_cancel_between_seeds_are_found_by_every_replica() {
    let fixture = Fixture::new();
    let (layout, mut offsets) = (
        &fixture.layout,
        vec![[0; 3]; count_masked_integers(&fixture.layout)],
    );
    offsets[GAMMA_COUNT - 1][0] = 1;
    let verdicts = fixture.check_prover(&fixture.values, |step| {
        if let Step::LinkValues(proof) = step {
            for (shares, sign) in proof
                .link_shares
                .chunks_mut(layout.tiles_per_stripe())
                .zip([1, -1])
            {
                add_packed_integers(layout, &offsets, 0, sign, shares);
            }
        }
    });
    assert_eq!(
        verdicts,
        Verdicts {
            seeds: [Some(Rejection::LinkShares); 4],
            ..ACCEPTED
        }
    );
}

#[test]
fn a_link_share_error_modulo_any_one_prime_is_found() {
    let fixture = Fixture::with_short_rows();
    let (layout, checker) = (&fixture.layout, SeedChecker::new(&fixture.round).unwrap());
    let update = fixture.commit_values(&fixture.values);
    for index in 0..layout.tiles_per_stripe() {
        let upload = fixture.build_upload(0, &update, |step| {
            if let Step::LinkValues(proof) = step {
                proof.link_shares[index][index % GAMMA_COUNT] ^= 1;
            }
        });
        let verdict = checker.check_seeds(
            &ExpandedProof::new(upload.parse_proof()),
            &fixture.open_seeds(&upload, 1),
        );
        assert_eq!(verdict, Err(Rejection::LinkShares), "share {index}");
    }
}
