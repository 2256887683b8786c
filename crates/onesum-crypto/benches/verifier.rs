//! Times a replica's proof verification on one thread, for each backend, dimension and batch length:
//! `cargo bench -p onesum-crypto --bench verifier [-- ARGUMENTS]`.
//!
//! | Argument | Effect |
//! |---|---|
//! | `avx512`, `avx2`, `neon`, `portable` | Only that backend |
//! | `floats` | Clipped floats instead of int32 |
//! | `dimension=N`, `batch=N` | Only that dimension, or that batch length |
//! | `runs=N` | Instead of 15 runs of each case |

mod timing;

use std::error::Error;

use onesum_crypto::*;
use timing::measure;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let has_argument = |name: &str| std::env::args().any(|argument| argument == name);
    let value_range = match has_argument("floats") {
        true => ValueRange::Floats {
            level: 2,
            scalar_count: 1,
            scalar_bound: 277,
        },
        false => ValueRange::Integers {
            value_bits: 32,
            norm_bound: None,
        },
    };
    let mut backends = Vec::from_iter(Backend::list_supported());
    if backends.iter().any(|backend| has_argument(backend.name())) {
        backends.retain(|backend| has_argument(backend.name()));
    }
    let batch_lengths = parse_numbers("batch=", &[1, 5, 16, 32])?;
    let run_count = parse_numbers("runs=", &[15])?[0];
    for dimension in parse_numbers("dimension=", &[8, 4_000, 200_000, 2_000_000])? {
        let task = TaskShape {
            dimension,
            max_clients: 40_000,
            value_range,
        };
        let layout = Layout::new(&task, &LayoutOptions::default())?;
        let round = RoundParameters::new(&layout, 4, &[1; 32], &[2; 32])?;
        let proof = ExpandedProof::new(prepare_proof(&round)?);
        for backend in &backends {
            println!("{}, {dimension} values", backend.name());
            backend.run_scoped(|| time_batches(&round, &proof, &batch_lengths, run_count))?;
        }
    }
    Ok(())
}

/// Returns the numbers of the arguments that start with `prefix`, or else `defaults`.
fn parse_numbers(prefix: &str, defaults: &[usize]) -> Outcome<Vec<usize>> {
    let numbers: Vec<usize> = std::env::args()
        .filter_map(|argument| argument.strip_prefix(prefix).map(str::parse))
        .collect::<Result<_, _>>()?;
    Ok(if numbers.is_empty() {
        defaults.to_vec()
    } else {
        numbers
    })
}

fn prepare_proof(round: &RoundParameters) -> Outcome<Proof> {
    let keys = [0, 1, 2, 3].map(|index| Some(RoundSecretKey::derive(&[index; 32]).to_public_key()));
    let (layout, table) = (round.layout(), CommitmentTable::new(round.layout()));
    let values = vec![1; layout.dimension()];
    let update = CommittedUpdate::new(&table, &values, &[], &[3; 32])?;
    let attempt = UploadAttempt::new(round, &keys, b"", &update, &[3; 32], 0)?;
    Ok(attempt.prepare_upload(&mut vec![0; layout.body_size()])?)
}

/// A verifier encodes the row sums of its batch, and every replica decodes and adds them.
fn time_batches(
    round: &RoundParameters,
    proof: &ExpandedProof,
    batch_lengths: &[usize],
    run_count: usize,
) -> Outcome {
    let mut encoded_sums = Vec::new();
    for &length in batch_lengths {
        encoded_sums = measure(&format!("batch of {length}"), run_count, || {
            let mut verifier = BatchVerifier::new(round)?;
            (0..length).for_each(|_| verifier.add_proof(proof));
            let verdict = verifier.finalize();
            assert_eq!(verdict.invalid_indexes, [0; 0]);
            Ok::<_, RandomnessError>(verdict.row_sums.to_bytes())
        })?;
    }
    let mut total = RowSums::new(round.layout());
    measure("add a batch's row sums", run_count, || {
        RowSums::from_bytes(round.layout(), &encoded_sums).map(|sums| total.add_sums(&sums))
    })?;
    Ok(())
}
