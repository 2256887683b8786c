//! Times format version 1 and the baselines:
//! `cargo bench -p onesum-crypto --bench baseline --features baseline [-- pedersen]`.
//!
//! The first call in the process, which fills the tables, is reported separately.

mod timing;

use std::hint::black_box;

use onesum_crypto::Backend;
use onesum_crypto::baseline::{PlainPedersen, add_aes_mask};
use onesum_crypto::v1::*;
use rand::prelude::*;
use timing::measure;

const FULL_DIMENSION: usize = 2_000_000;
const MAX_CLIENTS: u32 = 65_535;
const CONTEXT: [u8; 32] = [7; 32];

fn main() {
    for backend in Backend::list_supported() {
        backend.run_scoped(|| measure_round(FULL_DIMENSION));
    }
    for dimension in [1, 100, 1000, 10_000, 100_000] {
        measure_round(dimension);
    }
    measure_server();
    measure_addition();
    measure_finalization(10 * FULL_DIMENSION);
    if std::env::args().any(|argument| argument == "pedersen") {
        measure_plain_pedersen();
    }
}

fn measure_round(dimension: usize) {
    println!("dimension {dimension}, {}", Backend::get_current().name());
    let (layout, update, blinding) = create_inputs(dimension);
    let seed = MaskSeed::from_bytes([1; 32]);
    let mut key = KeySum::default();
    key.add_seed(&seed);
    let mut upload = vec![1; layout.upload_size()];

    measure("mask_update", 15, || {
        mask_update(&layout, &CONTEXT, &seed, &update, &mut upload).unwrap()
    });
    let commitment = measure("commit_update", 15, || {
        commit_update(&layout, &update, &blinding).unwrap()
    });
    let sum = measure("unmask_sum", 15, || {
        unmask_sum(&layout, &CONTEXT, &key, 1, &upload).unwrap()
    });
    measure("verify_opening", 15, || {
        verify_opening(&layout, 1, &sum, &blinding, &commitment).unwrap()
    });
}

fn measure_server() {
    println!("one member of dimension {FULL_DIMENSION}");
    let seed = MaskSeed::from_bytes([1; 32]);
    let mut key_sum = KeySum::default();
    measure("add_seed", 1001, || key_sum.add_seed(&seed));
    let mut mask_sum = vec![1; FULL_DIMENSION];
    measure("baseline: add_aes_mask", 15, || {
        add_aes_mask(&seed, &mut mask_sum)
    });
}

/// Adds uploads to one chunk of the sum at a time, as the aggregator does. Together they exceed the
/// last-level cache, so each is read from memory.
fn measure_addition() {
    const UPLOAD_COUNT: usize = 26;
    const CHUNK_SIZE: usize = 256 << 10;

    println!("{UPLOAD_COUNT} uploads of dimension {FULL_DIMENSION}");
    let size = create_inputs(FULL_DIMENSION).0.upload_size();
    let uploads = vec![vec![1u8; size]; UPLOAD_COUNT];
    let mut sum = vec![1; size];
    let mut measure_kernel = |name, kernel: fn(&mut [u8], &[&[u8]])| {
        measure(name, 15, || {
            for (index, chunk) in black_box(&mut sum).chunks_mut(CHUNK_SIZE).enumerate() {
                let addends: Vec<_> = (uploads.iter())
                    .map(|upload| &upload[index * CHUNK_SIZE..][..chunk.len()])
                    .collect();
                kernel(chunk, &addends);
            }
        })
    };
    measure_kernel("add_masked", |sum, addends| {
        addends.iter().for_each(|addend| add_masked(sum, addend))
    });
    measure_kernel("add_masked_batch", add_masked_batch);
    measure_kernel("roofline: read", |sum, addends| {
        for group in addends.chunks(4) {
            let offsets = (0..sum.len()).step_by(64);
            black_box(offsets.fold(0, |bits, offset| {
                group
                    .iter()
                    .fold(bits, |bits, addend| bits ^ addend[offset])
            }));
        }
    });
}

/// Times the aggregator's unmasking and check on one thread, and on `RAYON_NUM_THREADS` threads.
fn measure_finalization(dimension: usize) {
    println!("finalization of dimension {dimension}");
    let (layout, update, blinding) = create_inputs(dimension);
    let commitment = commit_update(&layout, &update, &blinding).unwrap();
    let sum: Vec<i64> = update.into_iter().map(i64::from).collect();
    let (key, upload) = (KeySum::default(), vec![1; layout.upload_size()]);
    measure("unmask_sum", 3, || {
        unmask_sum(&layout, &CONTEXT, &key, 1, &upload).unwrap()
    });
    measure("parallel::unmask_sum", 3, || {
        parallel::unmask_sum(&layout, &CONTEXT, &key, 1, &upload).unwrap()
    });
    measure("verify_opening", 3, || {
        verify_opening(&layout, 1, &sum, &blinding, &commitment).unwrap()
    });
    measure("parallel::verify_opening", 3, || {
        parallel::verify_opening(&layout, 1, &sum, &blinding, &commitment).unwrap()
    });
}

fn measure_plain_pedersen() {
    let (layout, update, blinding) = create_inputs(FULL_DIMENSION);
    let sum: Vec<i64> = update.iter().copied().map(i64::from).collect();
    for (name, create) in [
        ("plain", PlainPedersen::new as fn(&_) -> _),
        ("packed", PlainPedersen::new_packed),
    ] {
        println!("baseline: {name} Pedersen");
        let scheme = measure("derive generators", 1, || create(&layout));
        let commitment = measure("commit_update", 1, || {
            scheme.commit_update(&update, &blinding)
        });
        measure("verify_opening", 1, || {
            assert!(scheme.verify_opening(&sum, &blinding, &commitment))
        });
    }
}

fn create_inputs(dimension: usize) -> (Layout, Vec<i32>, Blinding) {
    let update = StdRng::seed_from_u64(1)
        .random_iter()
        .take(dimension)
        .collect();
    let layout = Layout::new(dimension, 32, MAX_CLIENTS).unwrap();
    (layout, update, Blinding::from_uniform_bytes(&[2; 64]))
}
