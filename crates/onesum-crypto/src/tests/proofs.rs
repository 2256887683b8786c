//! The proof bounds each committed run, and belongs to one upload.

use curve25519_dalek::Scalar;
use num_bigint::BigUint;

use super::harness::*;
use crate::carry::MODULUS;
use crate::challenges::{Challenges, FingerprintWeights, Matrices};
use crate::claim::Claim;
use crate::column_weights::Columns;
use crate::group::scalars::*;
use crate::prover::{Step, write_gaps};
use crate::words::{GAP_LENGTH, WordGroup, WordLayout};
use crate::*;

/// The two ways in which rows hold words.
fn list_fixtures() -> [Fixture; 2] {
    [Fixture::new(), Fixture::with_short_rows()]
}

pub fn sum_squares(words: &[i64]) -> u128 {
    words
        .iter()
        .map(|word| u128::from(word.unsigned_abs()).pow(2))
        .sum()
}

#[test]
fn a_run_whose_bound_is_in_one_value_is_accepted() {
    for fixture in list_fixtures() {
        assert_eq!(fixture.check_prover(&[NORM_BOUND], |_| ()), ACCEPTED);
    }
}

#[test]
fn excessive_values_or_noise_fail_the_proof() {
    for fixture in list_fixtures() {
        assert_eq!(
            fixture.check_prover(&[3 * NORM_BOUND], |_| ()),
            INVALID_PROOF
        );
        let verdicts = fixture.check_prover(&fixture.values, |step| {
            if let Step::Secrets { noise, .. } = step {
                noise[0] = 3 * fixture.layout.noise_bound() as i16;
            }
        });
        assert_eq!(verdicts, INVALID_PROOF);
    }
}

#[test]
fn a_run_cannot_use_the_threshold_of_another_run_or_of_its_check_words() {
    for fixture in list_fixtures() {
        let words = WordLayout::new(&fixture.layout);
        let groups = words.list_groups();
        // Its own check words, the next run, and the run in the same columns of the next row.
        for donor in [1, 2, 2 * words.runs_per_row].map(|index| &groups[index]) {
            let verdicts = fixture.check_prover(&[NORM_BOUND * 17 / 10], |step| {
                if let Step::Gaps(entries) = step {
                    let excess =
                        sum_squares(&entries[groups[0].list_entries()]) - groups[0].threshold;
                    let reduced = WordGroup {
                        words: donor.words.clone(),
                        threshold: donor.threshold - excess,
                        leader_index: None,
                    };
                    assert!(bool::from(write_gaps(&[reduced], entries)));
                    assert_eq!(
                        sum_squares(entries),
                        groups.iter().map(|group| group.threshold).sum()
                    );
                }
            });
            assert_eq!(verdicts, INVALID_PROOF, "donor {:?}", donor.words);
        }
    }
}

#[test]
fn a_gap_entry_that_is_a_modular_square_root_fails_the_proof() {
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1_u8;
    let find_root = |square: Scalar| {
        let root =
            BigUint::from_bytes_le(square.as_bytes()).modpow(&((&order + 3_u8) / 8_u8), &order);
        Some(to_scalar(root.to_u64_digits().try_into().ok()?)).filter(|root| root * root == square)
    };
    // With short rows, the entries after a gap also count towards its group.
    for (fixture, offset) in list_fixtures().into_iter().zip([0, GAP_LENGTH]) {
        let (group, row_length) = (
            &WordLayout::new(&fixture.layout).list_groups()[0],
            fixture.layout.row_length,
        );
        let mut gap = Scalar::ZERO;
        let verdicts = fixture.check_prover(&[3 * NORM_BOUND], |step| match step {
            Step::Gaps(entries) => {
                gap = Scalar::from(group.threshold)
                    - Scalar::from(sum_squares(&entries[group.list_entries()]))
            }
            Step::AuxiliaryRows { rows, points } => {
                let entries = (0_u8..)
                    .map(Scalar::from)
                    .find_map(|first| Some([first, find_root(gap - first * first)?]));
                for (entry, index) in entries.unwrap().into_iter().zip(group.words.end + offset..) {
                    rows[index / row_length][index % row_length] = to_words(entry);
                }
                recommit_rows(rows, points);
            }
            _ => (),
        });
        assert_eq!(verdicts, INVALID_PROOF);
    }
}

#[test]
fn an_offset_in_a_value_an_unused_slot_or_column_or_a_blinding_fails_the_proof() {
    let fixture = Fixture::new();
    let layout = &fixture.layout;
    let last_slot = compute_power_of_two(
        (layout.runs_per_packed_run() as u32 - 1) * layout.commitment_slot_bits(),
    );
    for (column, offset) in [
        (0, Scalar::ONE),
        (0, last_slot),
        (layout.row_length - 1, Scalar::ONE),
        (layout.row_length, Scalar::ONE),
    ] {
        let mut update = fixture.commit_values(&fixture.values);
        let point = update.points.last_mut().unwrap();
        *point = point.add_point(multiply_generator(layout, column, offset));
        // The folded row opens the altered commitment, so only the claim is false.
        let upload = fixture.build_upload(0, &update, |step| {
            if let Step::FoldedRows { rows, weights } = step {
                let entry = &mut rows[layout.rows_per_run() - 1][column];
                *entry = add_words(
                    *entry,
                    to_words(offset * Scalar::from(weights[weights.len() - 1])),
                );
            }
        });
        assert_eq!(
            fixture.collect_verdicts(&upload),
            INVALID_PROOF,
            "column {column}"
        );
    }
}

#[test]
fn a_commitment_that_the_folded_rows_do_not_open_fails_the_proof() {
    let fixture = Fixture::with_short_rows();
    let mut update = fixture.commit_values(&fixture.values);
    update.points[0] =
        update.points[0].add_point(multiply_generator(&fixture.layout, 0, Scalar::ONE));
    assert_eq!(
        fixture.collect_verdicts(&fixture.build_upload(0, &update, |_| ())),
        INVALID_PROOF
    );
}

#[test]
fn check_words_that_match_a_wrong_syndrome_fail_the_proof() {
    for fixture in list_fixtures() {
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::Body(body) => add_syndrome_errors(&fixture.layout, body, 0, &[1]),
            Step::Words(entries, matrices) => {
                let words = entries[WordLayout::new(&fixture.layout).check_offset..]
                    .iter_mut()
                    .step_by(3);
                words
                    .zip(matrices.sample_combinations().combine_symbols(&[1]))
                    .for_each(|(word, error)| *word += i64::from(error));
            }
            _ => (),
        });
        assert_eq!(verdicts, INVALID_PROOF);
    }
}

/// The two errors cancel in the packed words, so only the bound on check words refuses them.
#[test]
fn check_words_cannot_hide_a_wrong_syndrome_in_a_carry_between_slots() {
    for fixture in list_fixtures() {
        let (layout, words) = (&fixture.layout, WordLayout::new(&fixture.layout));
        let factors = [1_i64 << layout.commitment_slot_bits(), -1];
        let verdicts = fixture.check_prover(&fixture.values, |step| match step {
            Step::Body(body) => {
                for (run_index, factor) in factors.iter().enumerate() {
                    add_syndrome_errors(
                        layout,
                        body,
                        run_index,
                        &[factor.rem_euclid(MODULUS.into()) as u32],
                    );
                }
            }
            Step::Words(entries, matrices) => {
                let errors = matrices.sample_combinations().combine_symbols(&[1]);
                for (run_index, factor) in factors.iter().enumerate() {
                    let check_words = entries[words.locate_run(run_index) + words.check_offset..]
                        .iter_mut()
                        .step_by(3);
                    check_words
                        .zip(errors)
                        .for_each(|(word, error)| *word += factor * i64::from(error));
                }
            }
            Step::AuxiliaryRows { rows, points } => recommit_rows(rows, points),
            _ => (),
        });
        assert_eq!(verdicts, INVALID_PROOF);
    }
}

#[test]
fn each_challenge_depends_on_every_earlier_field() {
    let fixture = Fixture::with_short_rows();
    let list_challenges = |proof: &Proof| {
        let (matrices, challenges, mut entries) = (
            Matrices::derive(&proof.to_header()),
            Challenges::derive(proof),
            [0_u128],
        );
        matrices.open_projection_matrix().fill(&mut entries);
        let weights = FingerprintWeights::derive(proof, &challenges);
        let claim = Claim::derive(
            proof,
            &challenges,
            &weights,
            &Columns::new(&fixture.layout, &challenges),
            None,
        );
        let combination: [u128; 2] =
            bytemuck::cast(matrices.sample_combinations().combine_symbols(&[1]));
        let pad_weight: [u128; 2] = bytemuck::cast(claim.pad_weight.to_bytes());
        [
            entries[0],
            combination[0],
            challenges.packed_run_weights[0],
            weights.run_weights[0],
            pad_weight[0],
        ]
    };
    let proof = Proof::allocate(&UploadId::new(&fixture.round, b"", &[0; 32]));
    // For each field up to the fingerprints, the first challenge that follows it.
    for (field_index, first_index) in [0, 0, 0, 2, 3, 3, 3, 3, 4].into_iter().enumerate() {
        let mut altered = proof.clone();
        *altered.list_fields_mut()[field_index].last_mut().unwrap() = 1;
        let are_changed = list_challenges(&proof)
            .into_iter()
            .zip(list_challenges(&altered))
            .map(|(left, right)| left != right);
        assert!(
            are_changed.eq((0..5).map(|index| index >= first_index)),
            "field {field_index}"
        );
    }
}

#[test]
fn a_changed_bit_in_any_field_invalidates_the_proof() {
    let fixture = Fixture::with_short_rows();
    let (upload, mut start) = (fixture.build_valid_upload(0), 0);
    for size in upload
        .parse_proof()
        .list_fields_mut()
        .map(|field| field.len())
    {
        for offset in [1, size - 31] {
            let mut altered = upload.clone();
            altered.proof[start + offset] ^= 2;
            assert_eq!(
                fixture.verify_batch(&[&altered]).invalid_indexes,
                [0],
                "start {start}, offset {offset}"
            );
        }
        start += size;
    }
    assert_eq!(start, fixture.round.proof_size());
}

#[test]
fn wrong_sizes_and_non_canonical_values_are_refused() {
    let fixture = Fixture::with_short_rows();
    let (id, size) = (
        UploadId::new(&fixture.round, b"", &[0; 32]),
        fixture.round.proof_size(),
    );
    let alterations: [fn(&mut Proof); 5] = [
        |proof| proof.range_values[127] = 1 << 112,
        |proof| {
            proof.link_shares.last_mut().unwrap()[3] =
                proof.id.round.layout.primes().last().unwrap().value
        },
        |proof| proof.syndrome_shares[1] = [1; 17],
        |proof| proof.fingerprints[3] = add_wrapping(to_words(-Scalar::ONE), [1, 0, 0, 0]),
        |proof| *proof.opening.last_mut().unwrap() = [u64::MAX; 4],
    ];
    let altered_proofs = alterations.map(|alter_proof| {
        let mut proof = Proof::allocate(&id);
        alter_proof(&mut proof);
        proof.to_bytes()
    });
    assert!(Proof::from_bytes(&id, &vec![0; size]).is_ok());
    for (index, bytes) in altered_proofs
        .into_iter()
        .chain([0, size - 1, size + 1].map(|size| vec![0; size]))
        .enumerate()
    {
        assert_eq!(
            Proof::from_bytes(&id, &bytes).err(),
            Some(Rejection::Encoding),
            "case {index}"
        );
    }
}

#[test]
fn a_proof_fails_for_another_device_envelope_descriptor_model_or_layout() {
    let fixture = Fixture::with_short_rows();
    let upload = fixture.build_valid_upload(0);
    let digest = compute_envelopes_digest(&upload.envelopes);
    assert_eq!(UploadId::new(&fixture.round, &[0], &digest), upload.id);
    let mut other_layout = fixture.layout;
    other_layout.shape.dimension -= 1;
    let other_rounds = [
        (fixture.layout, 0, 8),
        (fixture.layout, 7, 0),
        (other_layout, 7, 8),
    ]
    .map(|(layout, descriptor, model)| {
        RoundParameters::new(&layout, 4, &[descriptor; 32], &[model; 32]).unwrap()
    });
    let other_ids = [
        UploadId::new(&fixture.round, &[1], &digest),
        UploadId::new(&fixture.round, &[0], &[0; 32]),
    ];
    for id in other_ids
        .into_iter()
        .chain(other_rounds.map(|round| UploadId::new(&round, &[0], &digest)))
    {
        let mut verifier = BatchVerifier::new(&id.round).unwrap();
        verifier.add_proof(&ExpandedProof::new(
            Proof::from_bytes(&id, &upload.proof).unwrap(),
        ));
        assert_eq!(verifier.finalize().invalid_indexes, [0]);
    }
    let mut verifier = BatchVerifier::new(&other_rounds[0]).unwrap();
    verifier.add_proof(&ExpandedProof::new(upload.parse_proof()));
    assert_eq!(verifier.finalize().invalid_indexes, [0]);
}

#[test]
fn a_proof_with_every_field_at_its_maximum_is_refused_by_every_role() {
    let fixture = Fixture::with_short_rows();
    let upload = fixture.build_valid_upload(0).alter_proof(|proof| {
        proof.range_values.fill((1 << 112) - 1);
        proof.masked_integers.fill([u64::MAX; 3]);
        for (index, residues) in proof.link_shares.iter_mut().enumerate() {
            residues.fill(fixture.layout.get_tile_prime(index).value - 1);
        }
        for share in &mut proof.syndrome_shares {
            *share = std::array::from_fn(|index| if index == 16 { 0xff } else { 0 });
        }
        proof.fingerprints.fill(to_words(-Scalar::ONE));
        proof.opening.fill(to_words(-Scalar::ONE));
    });
    let seeds = [1, 0, 0, 0].map(|index| Some(Rejection::Fingerprint(index)));
    assert_eq!(
        fixture.collect_verdicts(&upload),
        Verdicts {
            body: Some(Rejection::Link),
            is_proof_valid: false,
            seeds
        }
    );
}
