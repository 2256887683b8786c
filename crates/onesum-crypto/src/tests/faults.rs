//! What [`crate::testing`] builds fails the check that it names, and no alteration gives a wrong sum.

use rand::prelude::*;

use super::harness::*;
use crate::group::scalars::add_words;
use crate::prover::Step;
use crate::testing::{Check, Fault};
use crate::*;

fn build_faulty_upload(fixture: &Fixture, fault: Option<Fault>) -> Upload {
    let (update, mut body) = (
        fixture.commit_values(&fixture.values),
        vec![0; fixture.layout.body_size()],
    );
    let attempt = testing::start_attempt(
        &fixture.round,
        &fixture.round_keys,
        &[0],
        &update,
        &[0; 32],
        fault,
    )
    .unwrap();
    let proof = testing::prepare_upload(&attempt, fault, &mut body).to_bytes();
    Upload {
        id: *attempt.id(),
        envelopes: attempt.envelopes().to_vec(),
        proof,
        body,
    }
}

fn list_fixtures() -> [Fixture; 3] {
    let create_fixture = |task, bits| Fixture::with_layout(&create_default_layout(&task), 4, bits);
    [
        create_fixture(create_integer_task(1, 2, 1000), 2),
        create_fixture(create_float_task(1000, 1, 274), 2),
        Fixture::with_short_rows(),
    ]
}

#[test]
fn each_fault_fails_exactly_its_check() {
    for fixture in list_fixtures() {
        assert!(build_faulty_upload(&fixture, None) == fixture.build_valid_upload(0));
        for fault in Fault::ALL
            .into_iter()
            .filter(|fault| fault.failing_check() != Check::Envelope)
        {
            let expected = match (fault, fault.failing_check()) {
                (Fault::NonCanonicalBody, Check::Body) => {
                    expect_body_rejection(Rejection::Encoding)
                }
                (_, Check::Body) => expect_body_rejection(Rejection::Link),
                (_, Check::Proof) => INVALID_PROOF,
                (Fault::WrongBlinding { .. }, _) => {
                    expect_seed_rejection(Rejection::Fingerprint(0))
                }
                _ => Verdicts {
                    seeds: [Some(Rejection::LinkShares); 4],
                    ..ACCEPTED
                },
            };
            let verdicts = fixture.collect_verdicts(&build_faulty_upload(&fixture, Some(fault)));
            assert_eq!(verdicts, expected, "{fault:?} in {:?}", fixture.layout);
        }
    }
}

#[test]
fn an_inconsistent_dealing_fails_at_one_replica_and_is_repaired() {
    let [fixture, ..] = list_fixtures();
    for (fault, expected) in [
        (Fault::WrongSeed { replica_index: 2 }, SeedError::Digest(0)),
        (
            Fault::UnreadableEnvelope { replica_index: 2 },
            SeedError::Envelope,
        ),
    ] {
        let upload = build_faulty_upload(&fixture, Some(fault));
        assert_eq!(
            upload.id,
            UploadId::new(
                &fixture.round,
                &[0],
                &compute_envelopes_digest(&upload.envelopes)
            )
        );
        assert_eq!(upload.validate_body(), Ok(()));
        assert_eq!(fixture.verify_batch(&[&upload]).invalid_indexes, [0; 0]);
        let (header, key) = (upload.parse_proof().to_header(), &fixture.keys[2]);
        assert_eq!(
            CheckedSeeds::open_envelope(&header, 2, key, &upload.envelopes[2]).err(),
            Some(expected)
        );
        let replies = [0, 3].map(|index| {
            fixture
                .open_seeds(&upload, index)
                .forward_seeds(2, &key.to_public_key())
                .unwrap()
        });
        assert_eq!(replies[0].len(), fixture.round.forwarded_envelope_size());
        let seeds =
            CheckedSeeds::open_forwarded(&header, 2, key, [(0, &replies[0]), (3, &replies[1])])
                .unwrap();
        let checker = SeedChecker::new(&fixture.round).unwrap();
        assert_eq!(
            checker.check_seeds(&ExpandedProof::new(upload.parse_proof()), &seeds),
            Ok(())
        );
    }
}

#[test]
fn a_dropout_is_damaged_and_an_unproved_upload_has_the_real_header() {
    for fixture in list_fixtures() {
        let (envelopes, proof) = testing::prepare_dropout(&fixture.round, &[0]);
        let (id, mut body) = (*proof.id(), vec![0; fixture.layout.body_size()]);
        let dropout = Upload {
            id,
            envelopes,
            proof: proof.to_bytes(),
            body: body.clone(),
        };
        assert_eq!(dropout.validate_body(), Err(Rejection::Damaged));

        let (upload, update) = (
            fixture.build_valid_upload(0),
            fixture.commit_values(&fixture.values),
        );
        let (header, commitments) =
            testing::prepare_unproved(&fixture.start_attempt(0, &update), &mut body);
        assert_eq!(header, upload.parse_proof().to_header());
        assert!(commitments == upload.parse_proof().row_commitments() && body == upload.body);
    }
}

#[test]
fn a_forged_result_is_a_fraud_only_if_a_value_changed() {
    for fixture in list_fixtures() {
        let (layout, result) = (
            &fixture.layout,
            fixture
                .sum_uploads(&[fixture.build_valid_upload(0)])
                .unmask(),
        );
        let forge_result = |error| {
            testing::forge_result(layout, &result.certified, &result.bytes, |values| {
                values[values.len() - 1] += error
            })
        };
        assert!(forge_result(0) == (result.bytes.clone(), result.certified));
        let (bytes, certified) = forge_result(1);
        let verdict = verify_result(layout, &certified, &bytes);
        assert!(matches!(
            verdict,
            Err(ResultError::Fraud {
                fraud: Fraud::Opening,
                ..
            })
        ));
    }
}

/// The device alters one intermediate value, and derives all later ones from it.
#[test]
fn an_altered_upload_is_refused_or_the_sum_is_that_of_its_commitments() {
    const STEP_COUNT: usize = 9;

    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..62 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (dimension, value_bits) = (
            2_f64.powf(rng.random_range(0.0..14.0)) as usize,
            2 + seed as u32 % 31,
        );
        let max_clients = *[1000, 1025, 65_535, MAX_CLIENTS].choose(&mut rng).unwrap();
        let layout =
            create_default_layout(&create_integer_task(dimension, value_bits, max_clients));
        let fixture = Fixture::with_layout(&layout, 4, value_bits);
        let update = fixture.commit_values(&fixture.values);
        for step_index in 0..STEP_COUNT {
            let mut indexes = 0..;
            let upload = fixture.build_upload(0, &update, |step| {
                if indexes.next() == Some(step_index) {
                    alter_step(step, &mut rng);
                }
            });
            assert_eq!(indexes.next(), Some(STEP_COUNT));
            if Proof::from_bytes(&upload.id, &upload.proof).is_err()
                || fixture.collect_verdicts(&upload) != ACCEPTED
            {
                refused_count += 1;
                continue;
            }
            accepted_count += 1;
            let result = fixture.sum_uploads(&[upload]).unmask();
            let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
            assert!(
                sum.values
                    .into_iter()
                    .eq(fixture.values.iter().copied().map(i64::from)),
                "seed {seed}, step {step_index}"
            );
        }
    }
    assert!(
        accepted_count >= 15 && refused_count >= 300,
        "{accepted_count} accepted, {refused_count} refused"
    );
}

fn alter_step(step: Step, rng: &mut StdRng) {
    let (position, offset) = (rng.random::<u32>() as usize, 1 << rng.random_range(0..12));
    match step {
        Step::Secrets { total, .. } if rng.random_ratio(1, 4) => {
            let index = position % total.key.len();
            total.key[index] += offset
        }
        Step::Secrets { noise, .. } => noise[position % noise.len()] += offset as i16,
        Step::Body(bytes) => bytes[position % bytes.len()] ^= rng.random_range(1..=255_u8),
        Step::RowCommitments(points) => points[position % points.len()] = points[0].negate(),
        Step::Words(entries, _) | Step::Gaps(entries) => {
            entries[position % entries.len()] += i64::from(offset)
        }
        Step::AuxiliaryRows { rows, .. } | Step::FoldedRows { rows, .. } => {
            let row = rows.choose_mut(rng).unwrap();
            let index = position % row.len();
            row[index] = add_words(row[index], [1, 0, 0, 0]);
        }
        Step::LinkValues(proof) => {
            proof.masked_integers.choose_mut(rng).unwrap()[0] ^= offset as u64
        }
        Step::Fingerprints(proof, _) => {
            proof.fingerprints.choose_mut(rng).unwrap()[0] ^= offset as u64
        }
    }
}
