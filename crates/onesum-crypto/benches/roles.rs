//! Times each role on one thread, and checks that each sum is exact:
//! `cargo bench -p onesum-crypto --bench roles [-- ARGUMENTS]`.
//!
//! | Argument | Effect |
//! |---|---|
//! | `floats` | Clipped floats instead of int32 |
//! | `4096` to `32768` | That degree |
//! | `uncoded` | No carry code |
//! | `dimension=N` | Instead of 2,000,000 values |
//! | `threads=N` | For the whole upload |
//! | `device` | Only the device |
//! | `avx2`, `portable` | That backend, which also excludes IFMA |

mod timing;

use std::error::Error;
use std::num::NonZeroUsize;

use onesum_crypto::*;
use rand::prelude::*;
use timing::measure;

const MAX_CLIENTS: u32 = 40_000;
const SEED_COUNT: usize = 4;
const RUN_COUNT: usize = 9;
const BATCH_LENGTH: usize = 32;
const CHUNK_SIZE: usize = 256 << 10;
const SAMPLE_COUNT: usize = 4;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

struct Upload {
    id: UploadId,
    envelopes: Vec<Vec<u8>>,
    proof: Vec<u8>,
    body: Vec<u8>,
}

fn main() -> Outcome {
    let arguments = Vec::from_iter(std::env::args());
    let has_argument = |name: &str| arguments.iter().any(|argument| argument == name);
    let dimension = (arguments.iter())
        .find_map(|argument| argument.strip_prefix("dimension="))
        .map_or(Ok(2_000_000), str::parse)?;
    let thread_count = (arguments.iter())
        .find_map(|argument| argument.strip_prefix("threads="))
        .map_or(Ok(NonZeroUsize::MIN), str::parse)?;
    // The floats have about the root mean square of their level, and the integers are at both ends.
    let (value_range, choices) = if has_argument("floats") {
        (
            ValueRange::Floats {
                level: 2,
                scalar_count: 1,
                scalar_bound: 277,
            },
            &[-3, -2, -1, 0, 1, 2, 3][..],
        )
    } else {
        (
            ValueRange::Integers {
                value_bits: 32,
                norm_bound: None,
            },
            &[i32::MIN, i32::MAX][..],
        )
    };
    let degree = (Degree::ALL.into_iter())
        .find(|degree| has_argument(&degree.coefficient_count().to_string()));
    let options = LayoutOptions {
        degree,
        permits_carry_code: !has_argument("uncoded"),
        row_length: None,
    };
    let layout = Layout::new(
        &TaskShape {
            dimension,
            max_clients: MAX_CLIENTS,
            value_range,
        },
        &options,
    )?;
    let round = RoundParameters::new(&layout, SEED_COUNT, &[1; 32], &[2; 32])?;
    let backend = Backend::list_supported()
        .find(|backend| has_argument(backend.name()))
        .unwrap_or_else(Backend::get_current);
    println!(
        "{}, {:?}: upload {} bytes, proof {}",
        backend.name(),
        layout.list_parameters(),
        round.upload_size(),
        round.proof_size()
    );
    let mut rng = StdRng::seed_from_u64(1);
    let values = Vec::from_iter((0..dimension).map(|_| choices[rng.random_range(..choices.len())]));
    let keys =
        Vec::from_iter((0..SEED_COUNT as u8).map(|index| RoundSecretKey::derive(&[index; 32])));
    backend.run_scoped(|| {
        time_whole_upload(&round, &keys, &values, thread_count)?;
        let upload = run_device(&round, &keys, &values)?;
        if has_argument("device") {
            return Ok(());
        }
        let (releases, row_sums) = run_replicas(&round, &keys, &upload)?;
        let result = run_aggregator(&round, &upload, releases, row_sums)?;
        run_verifier(&layout, &result, &values)
    })
}

/// Times all of a device's work on rounded values, as in a new process.
fn time_whole_upload(
    round: &RoundParameters,
    keys: &[RoundSecretKey],
    values: &[i32],
    thread_count: NonZeroUsize,
) -> Outcome {
    let (layout, round_keys) = (
        round.layout(),
        Vec::from_iter(keys.iter().map(|key| Some(key.to_public_key()))),
    );
    println!("Device, on {thread_count} threads");
    measure("whole upload, with table", RUN_COUNT, || -> Outcome {
        let mut clipped = None;
        if layout.scalar_count() > 0 {
            layout.clip_runs_with_threads(clipped.insert(values.to_vec()), &[6; 32], thread_count);
        }
        let (table, values) = (
            CommitmentTable::with_threads(layout, thread_count),
            clipped.as_deref().unwrap_or(values),
        );
        let update = CommittedUpdate::with_threads(&table, values, &[], &[3; 32], thread_count)?;
        let attempt = UploadAttempt::new(round, &round_keys, b"", &update, &[3; 32], 0)?;
        attempt.prepare_upload(&mut vec![0; layout.body_size()])?;
        Ok(())
    })
}

fn run_device(round: &RoundParameters, keys: &[RoundSecretKey], values: &[i32]) -> Outcome<Upload> {
    let (layout, round_keys) = (
        round.layout(),
        Vec::from_iter(keys.iter().map(|key| Some(key.to_public_key()))),
    );
    let table = measure("table, once per task", 1, || CommitmentTable::new(layout));
    println!(
        "Device, with {} field multiplications for its rows",
        table.count_multiplications()
    );
    if layout.scalar_count() > 0 {
        let mut floats = Vec::from_iter(values.iter().copied().map(f64::from));
        measure("rotate", RUN_COUNT, || {
            Rotation::new(values.len(), &[5; 32]).rotate_update(&mut floats)
        });
        let mut rounded = values.to_vec();
        measure("clip runs", RUN_COUNT, || {
            layout.clip_runs(&mut rounded, &[6; 32])
        });
    }
    let pool = [measure("commit rows", RUN_COUNT, || {
        CommittedUpdate::new(&table, values, &[], &[3; 32])
    })?];
    let attempt = measure("seal envelopes", RUN_COUNT, || {
        UploadAttempt::new(round, &round_keys, b"", &pool[0], &[3; 32], 0)
    })?;
    let mut body = vec![0; layout.body_size()];
    let proof = measure("mask and prove", RUN_COUNT, || {
        attempt.prepare_upload(&mut body)
    })?
    .to_bytes();
    println!("Load generator");
    measure("update from a pool", RUN_COUNT, || {
        CommittedUpdate::from_pool(&pool, |_| 0)
    });
    let mut copy = vec![0; body.len()];
    for part_count in [1, 4] {
        measure(&format!("body in {part_count} parts"), RUN_COUNT, || {
            let generator = attempt.create_body_generator();
            for range in layout.split_body(part_count) {
                generator.write_part(range.start, &mut copy[range]);
            }
        });
        assert!(copy == body);
    }
    Ok(Upload {
        id: *attempt.id(),
        envelopes: attempt.envelopes().to_vec(),
        proof,
        body,
    })
}

/// Returns two replicas' sums and the row sums, of this one upload.
fn run_replicas(
    round: &RoundParameters,
    keys: &[RoundSecretKey],
    upload: &Upload,
) -> Outcome<([ReplicaSum; 2], RowSums)> {
    println!(
        "Replica, with a release of {} bytes",
        ReplicaSum::get_encoded_size(round)
    );
    let expand_proof = |bytes: &[u8]| Proof::from_bytes(&upload.id, bytes).map(ExpandedProof::new);
    let checker = measure("weights, once per round", RUN_COUNT, || {
        SeedChecker::new(round)
    })?;
    let proof = measure("expand proof", RUN_COUNT, || expand_proof(&upload.proof))?;
    let header = proof.proof().to_header();
    let open_seeds = |index: usize| {
        CheckedSeeds::open_envelope(&header, index, &keys[index], &upload.envelopes[index])
    };
    let seeds = measure("open envelope", RUN_COUNT, || open_seeds(0))?;
    for length in [1, 8, BATCH_LENGTH] {
        measure(&format!("check seeds of {length}"), RUN_COUNT, || {
            let mut batch = checker.start_batch();
            (0..length).try_for_each(|_| batch.add_upload(&proof, &seeds))?;
            assert!(batch.finalize().is_empty());
            Ok::<_, Rejection>(())
        })?;
    }
    // The last scalar is no part of the transcript, so this proof decodes and is invalid.
    let mut invalid = upload.proof.clone();
    invalid[round.proof_size() - 32] ^= 1;
    let invalid = expand_proof(&invalid)?;
    for (length, invalid_count) in [
        (1, 0),
        (BATCH_LENGTH, 0),
        (BATCH_LENGTH, 1),
        (BATCH_LENGTH, BATCH_LENGTH),
    ] {
        let verdict = measure(
            &format!("verify {length}, {invalid_count} invalid"),
            RUN_COUNT,
            || {
                let mut verifier = BatchVerifier::new(round)?;
                (0..length).for_each(|index| {
                    verifier.add_proof(if index < invalid_count {
                        &invalid
                    } else {
                        &proof
                    })
                });
                Ok::<_, RandomnessError>(verifier.finalize())
            },
        )?;
        assert!(verdict.invalid_indexes.into_iter().eq(0..invalid_count));
    }
    let row_sums = measure("add rows unverified", RUN_COUNT, || {
        let mut row_sums = RowSums::new(round.layout());
        row_sums
            .add_member(&header, proof.proof().row_commitments())
            .map(|()| row_sums)
    })?;
    let mut releases = [ReplicaSum::new(round, 0)?, ReplicaSum::new(round, 1)?];
    let mut scratch = releases[0].clone();
    measure("add seeds", RUN_COUNT, || scratch.add_seeds(&seeds))?;
    for (index, release) in releases.iter_mut().enumerate() {
        release.add_seeds(&open_seeds(index)?)?;
    }
    Ok((releases, row_sums))
}

/// Returns the result of `MAX_CLIENTS` copies of `upload`.
fn run_aggregator(
    round: &RoundParameters,
    upload: &Upload,
    releases: [ReplicaSum; 2],
    row_sums: RowSums,
) -> Outcome<UnmaskedResult> {
    println!("Aggregator");
    measure("validate", RUN_COUNT, || -> Outcome {
        let mut validator = BodyValidator::new(&Proof::from_bytes(&upload.id, &upload.proof)?)?;
        upload
            .body
            .chunks(CHUNK_SIZE)
            .for_each(|chunk| validator.update(chunk));
        Ok(validator.finalize()?)
    })?;
    let copies = vec![upload.body.clone(); 8];
    let mut previous = vec![0; MaskedSum::get_checkpoint_size(round.layout())];
    MaskedSum::new(round).write_checkpoint(&mut previous);
    let mut checkpoint = previous.clone();
    measure("add 8 bodies", RUN_COUNT, || {
        parallel::write_next_checkpoint(round, Some(&previous), &copies, &mut checkpoint)
    })?;
    measure("checksum of a checkpoint", RUN_COUNT, || {
        onesum_crypto::BodyChecksum::from_checkpoint(round, &checkpoint).ok_or("invalid checkpoint")
    })?;

    let mut member = (MaskedSum::new(round), releases, row_sums);
    member.0.add_bodies(&[&upload.body])?;
    let mut total = member.clone();
    for bit_index in (0..MAX_CLIENTS.ilog2()).rev() {
        for (masked, releases, row_sums) in [&total.clone(), &member]
            .into_iter()
            .take(1 + (MAX_CLIENTS >> bit_index & 1) as usize)
        {
            total.0.add_sum(masked)?;
            total
                .1
                .iter_mut()
                .zip(releases)
                .try_for_each(|(sum, addend)| sum.add_sum(addend))?;
            total.2.add_sums(row_sums);
        }
    }
    measure("unmask on all threads", RUN_COUNT, || {
        parallel::unmask(&total.0, &total.1, MAX_CLIENTS, &total.2)
    })?;
    Ok(measure("unmask a round", RUN_COUNT, || {
        total.0.unmask(&total.1, MAX_CLIENTS, &total.2)
    })?)
}

fn run_verifier(
    layout: &Layout,
    UnmaskedResult {
        bytes, certified, ..
    }: &UnmaskedResult,
    values: &[i32],
) -> Outcome {
    println!(
        "Verifier, with a result of {} bytes, at most {}",
        bytes.len(),
        layout.compute_max_result_size()
    );
    let sum = measure("check all rows", RUN_COUNT, || {
        verify_result(layout, certified, bytes)
    })?;
    assert!(
        sum.values.into_iter().eq(values
            .iter()
            .map(|value| i64::from(*value) * i64::from(MAX_CLIENTS)))
    );
    let downloaded_size = measure(
        &format!("check {SAMPLE_COUNT} rows"),
        RUN_COUNT,
        || -> Outcome<usize> {
            let (index, mut size) = (
                ResultIndex::from_bytes(layout, certified, &bytes[..layout.index_size()])?,
                layout.index_size(),
            );
            for row_index in index.sample_rows(SAMPLE_COUNT, &[4; 32]) {
                let row = &bytes[index.locate_row(row_index).ok_or("no such row")?];
                index.check_row(row_index, row)?;
                size += row.len();
            }
            Ok(size)
        },
    )?;
    println!("  The index and those rows have {downloaded_size} bytes");
    Ok(())
}
