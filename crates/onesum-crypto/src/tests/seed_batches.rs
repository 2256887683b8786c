//! A batch names exactly the uploads with a false link share, and their errors cannot cancel.

use super::harness::*;
use crate::link::{GAMMA_COUNT, add_packed_integers};
use crate::link_check::{LinkChecker, MAX_UPLOAD_COUNT};
use crate::prover::Step;
use crate::shares::Share;
use crate::*;

/// Returns fixtures that are checked modulo each prime, with a sampled block, and with stored polynomials.
fn create_fixtures(seed_count: usize) -> [Fixture; 3] {
    let create_layout =
        |dimension| create_default_layout(&create_integer_task(dimension, 32, 40_000));
    let [small, large] = [100, 4_000].map(create_layout);
    assert!(small.prime_count <= 5 && large.prime_count > 5 && large.block_count == 1);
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
            layout.prime_count > 5 && block_count == 2,
            "{layout:?}"
        );
        fixture
    })
}

/// Adds `offset` to one residue of the link shares of seed 0. Every upload has the same seeds and challenges.
fn build_upload(fixture: &Fixture, share_index: usize, offset: i128) -> Upload {
    let update = fixture.commit_values(&fixture.values);
    fixture.build_upload(0, &update, |step| {
        if let Step::LinkValues(proof) = step {
            let residue = &mut proof.link_shares[share_index][share_index % GAMMA_COUNT];
            let prime = fixture.layout.get_tile_prime(share_index);
            *residue = prime.reduce(i128::from(*residue) + offset);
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

/// Copies of one upload have the largest integers. A sum that overflowed would only cost time, so this
/// test reads the verdict on the sum itself.
#[test]
fn a_full_sum_of_valid_uploads_passes_without_single_checks() {
    for fixture in create_fixtures(6).into_iter().chain([Fixture::new()]) {
        let (upload, layout) = (fixture.build_valid_upload(0), &fixture.layout);
        let (proof, seeds) = (
            ExpandedProof::new(upload.parse_proof()),
            fixture.open_seeds(&upload, 0),
        );
        let mut claims = proof.proof.link_shares[layout.tiles_per_stripe()..].to_vec();
        let keys = Vec::from_iter(
            (seeds
                .list_seeds()
                .zip(claims.chunks_mut(layout.tiles_per_stripe())))
            .map(|((index, seed), claims)| {
                let share = Share::new(&upload.id, index, seed);
                add_packed_integers(layout, &share.masks, 0, 1, claims);
                share.key
            }),
        );
        let checker = LinkChecker::new(&fixture.round, &[1; 32]);
        let mut sum = checker.create_sum();
        for _ in 0..MAX_UPLOAD_COUNT {
            checker.add_upload(&mut sum, &proof.columns, &keys, &claims);
        }
        assert!(bool::from(checker.finalize_sum(&mut sum)));
    }
}
