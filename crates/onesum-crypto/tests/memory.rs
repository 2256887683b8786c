//! The heap that each role needs for 2,000,000 int32 values and six seeds, and that a batch needs in any layout.

use std::alloc::{self, GlobalAlloc, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use onesum_crypto::*;

static LIVE_SIZE: AtomicUsize = AtomicUsize::new(0);
static PEAK_SIZE: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[allow(unsafe_code, reason = "only an allocator sees each block")]
// SAFETY: `System` makes and frees every allocation.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: alloc::Layout) -> *mut u8 {
        PEAK_SIZE.fetch_max(
            LIVE_SIZE.fetch_add(layout.size(), Relaxed) + layout.size(),
            Relaxed,
        );
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: alloc::Layout) {
        LIVE_SIZE.fetch_sub(layout.size(), Relaxed);
        // SAFETY: `System` allocated `block` with `layout`.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Requires that `operation` never holds more than `max_size` bytes, including its result.
fn run_within<R>(name: &str, max_size: usize, operation: impl FnOnce() -> R) -> R {
    let initial_size = LIVE_SIZE.load(Relaxed);
    PEAK_SIZE.store(initial_size, Relaxed);
    let result = operation();
    let size = PEAK_SIZE.load(Relaxed) - initial_size;
    println!("{name}: {size} bytes");
    assert!(size <= max_size, "{name} took {size} bytes");
    result
}

#[test]
fn each_role_stays_within_its_memory() {
    let value_range = ValueRange::Integers {
        value_bits: 32,
        norm_bound: None,
    };
    let task = TaskShape {
        dimension: 2_000_000,
        max_clients: 65_535,
        value_range,
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
    let round = RoundParameters::new(&layout, 6, &[1; 32], &[2; 32]).unwrap();
    let keys = [0, 1, 2, 3, 4, 5].map(|index| RoundSecretKey::derive(&[index; 32]));
    let round_keys = keys.each_ref().map(|key| Some(key.to_public_key()));
    let values = vec![i32::MIN; task.dimension];

    // The device's figure includes the process's tables of twiddles, which the other roles then share.
    let (envelopes, proof, body) = run_within("a device", 48_000_000, || {
        let table = CommitmentTable::with_threads(&layout, 4.try_into().unwrap());
        let update =
            CommittedUpdate::with_threads(&table, &values, &[], &[3; 32], 4.try_into().unwrap())
                .unwrap();
        let attempt = UploadAttempt::new(&round, &round_keys, b"", &update, &[3; 32], 0).unwrap();
        let mut body = vec![0; layout.body_size()];
        (
            attempt.envelopes().to_vec(),
            attempt.prepare_upload(&mut body).unwrap(),
            body,
        )
    });
    run_within("a validator", 350_000, || {
        let mut validator = BodyValidator::new(&proof).unwrap();
        validator.update(&body);
        validator.finalize().unwrap()
    });

    let header = proof.to_header();
    let open_seeds = |index: usize| {
        CheckedSeeds::open_envelope(&header, index, &keys[index], &envelopes[index]).unwrap()
    };
    let checker = run_within("a round's seed checker", 5_500_000, || {
        SeedChecker::new(&round).unwrap()
    });
    let verdict = run_within("a batch of 32 proofs", 12_000_000, || {
        let mut verifier = BatchVerifier::new(&round).unwrap();
        let mut batch = checker.start_batch();
        for _ in 0..32 {
            let proof = ExpandedProof::new(proof.clone());
            batch.add_upload(&proof, &open_seeds(0)).unwrap();
            verifier.add_proof(&proof);
        }
        assert!(batch.finalize().is_empty());
        verifier.finalize()
    });
    let releases = [0, 1].map(|index| {
        run_within("a replica's sum", 4_000_000, || {
            let mut sum = ReplicaSum::new(&round, index).unwrap();
            sum.add_seeds(&open_seeds(index)).unwrap();
            sum
        })
    });

    let (mut sum, mut row_sums) = (MaskedSum::new(&round), RowSums::new(&layout));
    sum.add_bodies(&[body]).unwrap();
    row_sums
        .add_member(&header, proof.row_commitments())
        .unwrap();
    assert_eq!(verdict.invalid_indexes, [0; 0]);
    let result = sum.unmask(&releases, 1, &row_sums).unwrap();
    run_within("a full check", 20_000_000, || {
        verify_result(&layout, &result.certified, &result.bytes).unwrap()
    });
    check_largest_claim();
    // This takes over 20 minutes under emulation. It is no test of its own, since all share the allocator.
    if std::env::var_os("ONESUM_EMULATED").is_none() {
        check_batch_estimates();
    }
}

/// A joint bound has the most word rows. A replica has room for 16 bytes for each of their entries.
fn check_largest_claim() {
    let task = TaskShape {
        dimension: MAX_DIMENSION,
        max_clients: MAX_CLIENTS,
        value_range: ValueRange::Integers {
            value_bits: 32,
            norm_bound: Some((1 << 39) - 1),
        },
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
    let round = RoundParameters::new(&layout, 6, &[1; 32], &[2; 32]).unwrap();
    let proof = ExpandedProof::new(testing::prepare_dropout(&round, b"").1);
    let mut verifier = BatchVerifier::new(&round).unwrap();
    run_within("the largest proof", 14_000_000, || {
        verifier.add_proof(&proof)
    });
}

/// The most uploads of a batch, and the most bytes of their proofs, that a replica accepts.
const MAX_BATCH_SIZE: usize = 32;
const MAX_REQUEST_BYTES: usize = 2 << 20;

fn list_layouts() -> Vec<Layout> {
    let integers = |value_bits, norm_bound| ValueRange::Integers {
        value_bits,
        norm_bound,
    };
    let floats = |level| ValueRange::Floats {
        level,
        scalar_count: 4,
        scalar_bound: 1 << 20,
    };
    let value_ranges = [
        integers(2, None),
        integers(16, None),
        integers(32, None),
        integers(32, Some(1 << 8)),
        integers(32, Some(1 << 26)),
        integers(32, Some(1 << 34)),
        integers(32, Some(1 << 38)),
        floats(4),
        floats(1 << 10),
    ];
    let dimensions = [
        8,
        3_000,
        20_000,
        300_000,
        2_000_000,
        9_000_000,
        MAX_DIMENSION,
    ];
    let mut layouts = Vec::new();
    for dimension in dimensions {
        for value_range in value_ranges {
            for max_clients in [MIN_CLIENTS, 40_000, MAX_CLIENTS] {
                let task = TaskShape {
                    dimension,
                    max_clients,
                    value_range,
                };
                layouts.push(Layout::new(&task, &LayoutOptions::default()).unwrap());
            }
        }
    }
    layouts
}

/// Returns the proof of an update of zeros, with the seeds of replica 0.
fn prepare_upload(round: &RoundParameters) -> (Proof, Option<CheckedSeeds>) {
    let (layout, thread_count) = (round.layout(), 4.try_into().unwrap());
    let keys = [0, 1, 2, 3, 4, 5].map(|index| RoundSecretKey::derive(&[index; 32]));
    let round_keys = keys.each_ref().map(|key| Some(key.to_public_key()));
    let table = CommitmentTable::with_threads(layout, thread_count);
    let values = vec![0; layout.dimension()];
    let scalars = vec![0; layout.scalar_count()];
    let update =
        CommittedUpdate::with_threads(&table, &values, &scalars, &[3; 32], thread_count).unwrap();
    let attempt = UploadAttempt::new(round, &round_keys, b"", &update, &[3; 32], 0).unwrap();
    let envelope = attempt.envelopes()[0].clone();
    let proof = attempt
        .prepare_upload(&mut vec![0; layout.body_size()])
        .unwrap();
    let seeds = CheckedSeeds::open_envelope(&proof.to_header(), 0, &keys[0], &envelope).unwrap();
    (proof, Some(seeds))
}

/// A full batch of each layout stays within its estimate. Most layouts have a proof of zeros and no seeds, which
/// lacks only the few kilobytes that the seed check keeps for each upload, and takes no time to prepare.
fn check_batch_estimates() {
    let backends = Vec::from_iter(Backend::list_supported());
    for (index, layout) in list_layouts().into_iter().enumerate() {
        let round = RoundParameters::new(&layout, 6, &[1; 32], &[2; 32]).unwrap();
        let (proof, seeds) = match index % 14 {
            0 => prepare_upload(&round),
            _ => (testing::prepare_dropout(&round, b"").1, None),
        };
        let checker = SeedChecker::new(&round).unwrap();
        let upload_count = MAX_BATCH_SIZE.min(MAX_REQUEST_BYTES / round.proof_size());
        for verifies_proofs in [false, true] {
            let request = vec![proof.to_bytes(); upload_count];
            let check_batch = || {
                let mut verifier = verifies_proofs.then(|| BatchVerifier::new(&round).unwrap());
                let mut batch = checker.start_batch();
                for bytes in request {
                    let proof = ExpandedProof::new(Proof::from_bytes(proof.id(), &bytes).unwrap());
                    seeds
                        .iter()
                        .for_each(|seeds| batch.add_upload(&proof, seeds).unwrap());
                    verifier
                        .iter_mut()
                        .for_each(|verifier| verifier.add_proof(&proof));
                }
                assert!(batch.finalize().is_empty());
                verifier.map(|verifier| verifier.finalize().row_sums.to_bytes())
            };
            let (backend, estimate) = (
                backends[index % backends.len()],
                round.estimate_batch_memory(verifies_proofs),
            );
            let name = format!(
                "a batch of {:?} on {backend:?}, estimated at {estimate}",
                layout.list_parameters()
            );
            backend.run_scoped(|| run_within(&name, estimate, check_batch));
        }
    }
}
