//! A batch names exactly the uploads with a false link share, and their errors cannot cancel.

use super::harness::*;
use crate::carry::{CODEWORD_COUNT, MODULUS, decode_symbols, encode_symbols};
use crate::link::GAMMA_COUNT;
use crate::link_check::{LinkChecker, MAX_UPLOAD_COUNT};
use crate::prover::Step;
use crate::seed_check::WeightedClaims;
use crate::*;

/// Returns fixtures that are checked modulo each prime, with a sampled block, and with stored polynomials.
fn create_fixtures(seed_count: usize) -> [Fixture; 3] {
    let create_layout =
        |dimension| create_default_layout(&create_integer_task(dimension, 32, 40_000));
    let [small, large] = [8, 4_000].map(create_layout);
    assert!(small.prime_count <= 3 && large.prime_count > 3 && large.block_count == 1);
    [(small, 2), (large, 1), (large, 2)].map(|(layout, block_count)| {
        // A second block holds zeros.
        let layout = Layout {
            block_count,
            ..layout
        };
        let fixture = Fixture::with_layout(&layout, seed_count, 32);
        let size = SeedChecker::get_memory_size(&fixture.round);
        assert_eq!(
            size > 10_000,
            layout.prime_count > 3 && block_count == 2,
            "{layout:?}"
        );
        fixture
    })
}

/// Adds `offset` to one residue of the link shares of seed 0. Every upload has the same seeds and challenges.
fn build_upload(fixture: &Fixture, share_index: usize, offset: i128) -> Upload {
    build_upload_with_errors(fixture, share_index, &[offset])
}

/// Adds each of `offsets` to the same residue of the next seed's link shares.
fn build_upload_with_errors(fixture: &Fixture, share_index: usize, offsets: &[i128]) -> Upload {
    let (layout, update) = (&fixture.layout, fixture.commit_values(&fixture.values));
    fixture.build_upload(0, &update, |step| {
        if let Step::LinkValues(proof) = step {
            let seeds = proof.link_shares.chunks_mut(layout.tiles_per_stripe());
            for (shares, offset) in seeds.zip(offsets) {
                let residue = &mut shares[share_index][share_index % GAMMA_COUNT];
                *residue =
                    (layout.get_tile_prime(share_index)).reduce(i128::from(*residue) + offset);
            }
        }
    })
}

/// Adds each of `offsets` to the last symbol of the next seed's syndrome shares.
fn build_upload_with_syndrome_errors(fixture: &Fixture, offsets: &[i128]) -> Upload {
    let update = fixture.commit_values(&fixture.values);
    fixture.build_upload(0, &update, |step| {
        if let Step::LinkValues(proof) = step {
            let seeds = (proof.syndrome_shares).chunks_mut(fixture.layout.coded_run_count());
            for (shares, offset) in seeds.zip(offsets) {
                let (bytes, mut symbols) = (shares.last_mut().unwrap(), [0; CODEWORD_COUNT]);
                assert!(decode_symbols(bytes, &mut symbols));
                let [.., symbol] = &mut symbols;
                *symbol = (i128::from(*symbol) + offset).rem_euclid(MODULUS.into()) as u32;
                encode_symbols(&symbols, bytes);
            }
        }
    })
}

fn list_invalid(fixture: &Fixture, checker: &SeedChecker, uploads: &[&Upload]) -> Vec<usize> {
    let mut batch = checker.start_batch();
    for upload in uploads {
        let proof = ExpandedProof::new(upload.parse_proof());
        assert_eq!(
            batch.add_upload(&proof, &fixture.open_seeds(upload, 1)),
            Ok(())
        );
    }
    batch.finalize()
}

#[test]
fn opposite_errors_of_two_uploads_are_found_modulo_every_prime() {
    for fixture in create_fixtures(4) {
        let checker = SeedChecker::new(&fixture.round).unwrap();
        let valid = fixture.build_valid_upload(1);
        for share_index in 0..fixture.layout.tiles_per_stripe() {
            let [above, below] = [1, -1].map(|offset| build_upload(&fixture, share_index, offset));
            let invalid_indexes = list_invalid(&fixture, &checker, &[&above, &valid, &below]);
            assert_eq!(invalid_indexes, [0, 2], "share {share_index}");
        }
    }
}

/// Any two signers must notice errors that do not add up to zero, since those can hide a wrong body.
#[test]
fn errors_that_cancel_at_one_replica_fail_at_every_other() {
    for seed_count in [4, 6] {
        let [_, fixture, _] = create_fixtures(seed_count);
        let checker = SeedChecker::new(&fixture.round).unwrap();
        for target_index in 0..seed_count {
            // They add up to 1, and to 0 under the weights of the target.
            let offsets = [1 - target_index as i128, target_index as i128];
            let upload = build_upload_with_errors(&fixture, target_index, &offsets);
            let uploads = [
                (upload, Rejection::LinkShares),
                (
                    build_upload_with_syndrome_errors(&fixture, &offsets),
                    Rejection::SyndromeShares,
                ),
            ];
            for (upload, rejection) in uploads {
                let proof = ExpandedProof::new(upload.parse_proof());
                for replica_index in 0..seed_count {
                    let verdict =
                        checker.check_seeds(&proof, &fixture.open_seeds(&upload, replica_index));
                    let expected = (replica_index != target_index).then_some(rejection);
                    assert_eq!(verdict.err(), expected, "{target_index} at {replica_index}");
                }
            }
        }
    }
}

#[test]
fn errors_that_cancel_at_every_replica_leave_the_sum_exact() {
    let [_, fixture, _] = create_fixtures(4);
    let upload = build_upload_with_errors(&fixture, 0, &[1, -2, 1]);
    assert_eq!(fixture.collect_verdicts(&upload), ACCEPTED);
    let result = fixture.sum_uploads(&[upload]).unmask();
    let sum = verify_result(&fixture.layout, &result.certified, &result.bytes).unwrap();
    assert!((sum.values.into_iter()).eq(fixture.values.iter().copied().map(i64::from)));
}

#[test]
fn a_batch_longer_than_one_sum_names_its_false_uploads_on_every_backend() {
    for fixture in create_fixtures(6) {
        let (valid, invalid) = (fixture.build_valid_upload(1), build_upload(&fixture, 0, 1));
        for backend in Backend::list_supported() {
            let (mut uploads, expected) = ([&valid; MAX_UPLOAD_COUNT + 1], [7, MAX_UPLOAD_COUNT]);
            expected.iter().for_each(|index| uploads[*index] = &invalid);
            backend.run_scoped(|| {
                let checker = SeedChecker::new(&fixture.round).unwrap();
                assert_eq!(list_invalid(&fixture, &checker, &uploads), expected);
                assert_eq!(list_invalid(&fixture, &checker, &[]), [0; 0]);
            });
        }
    }
}

#[test]
fn an_upload_that_is_refused_at_once_has_no_index() {
    let [fixture, ..] = create_fixtures(4);
    let checker = SeedChecker::new(&fixture.round).unwrap();
    let (invalid, mut batch) = (build_upload(&fixture, 0, 1), checker.start_batch());
    let refused = invalid.alter_proof(|proof| proof.fingerprints[3][0] ^= 1);
    for (upload, expected) in [(refused, Err(Rejection::Fingerprint(3))), (invalid, Ok(()))] {
        let proof = ExpandedProof::new(upload.parse_proof());
        let verdict = batch.add_upload(&proof, &fixture.open_seeds(&upload, 1));
        assert_eq!(verdict, expected);
    }
    assert_eq!(batch.finalize(), [0]);
}

/// Replica 0 has the largest integers. A sum that overflowed would only cost time, so this test reads the
/// verdict on the sum itself.
#[test]
fn a_full_sum_of_valid_uploads_passes_without_single_checks() {
    for fixture in create_fixtures(6).into_iter().chain([Fixture::new()]) {
        let upload = fixture.build_valid_upload(0);
        let (proof, seeds) = (
            ExpandedProof::new(upload.parse_proof()),
            fixture.open_seeds(&upload, 0),
        );
        let seeds = seeds.to_weighted();
        let claims = WeightedClaims::derive(&proof, &seeds).unwrap().links;
        let key = seeds.sample_key();
        let checker = LinkChecker::new(&fixture.round, &[1; 32]);
        let mut sum = checker.create_sum();
        for _ in 0..MAX_UPLOAD_COUNT {
            checker.add_upload(&mut sum, &proof.columns, &key, &claims);
        }
        assert!(bool::from(checker.finalize_sum(&mut sum)));
    }
}
