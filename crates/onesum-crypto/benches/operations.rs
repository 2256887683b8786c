//! Times each role: `cargo bench -p onesum-crypto --bench operations [-- DIMENSION BACKEND]`.
//!
//! The first call, which fills the tables and the enclave's cache, is reported separately.

mod timing;

use std::num::NonZeroUsize;

use onesum_crypto::testing::MemoryUpload;
use onesum_crypto::*;
use rand::prelude::*;
use timing::measure;

const FULL_DIMENSION: usize = 2_000_000;
const CHUNK_SIZE: usize = 256 << 10;
const BATCH_LENGTH: usize = 26;
const CHALLENGE_SEED: [u8; 32] = [2; 32];
const ID: &[u8] = b"device";

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    if let Some(dimension) = arguments.iter().find_map(|argument| argument.parse().ok()) {
        let backend = Backend::list_supported()
            .find(|backend| arguments.iter().any(|name| name == backend.name()));
        return backend
            .unwrap_or_else(Backend::get_current)
            .run_scoped(|| measure_round(dimension));
    }
    for backend in Backend::list_supported() {
        backend.run_scoped(|| measure_round(FULL_DIMENSION));
    }
    for dimension in [2, 1000, 100_000] {
        measure_round(dimension);
    }
}

fn measure_round(dimension: usize) {
    let (max_clients, run_count) = match dimension {
        ..=1000 => (1000, 1001),
        1001..=FULL_DIMENSION => (65_535, 15),
        _ => (65_535, 3),
    };
    let layout = Layout::new(dimension, 32, max_clients, None).unwrap();
    println!(
        "dimension {dimension}, {}, {} bytes",
        Backend::get_current().name(),
        layout.upload_size()
    );
    let round = RoundParameters::new(&layout, &[7; 32]);
    let values: Vec<i32> = StdRng::seed_from_u64(1)
        .random_iter()
        .take(dimension)
        .collect();
    let mut body = vec![1; layout.upload_size()];
    let mut run_attempt = |attempt_index| {
        let update = ClippedUpdate::new(&layout, &values, &[], &[0; 32]).unwrap();
        let seed = *update.derive_key_material(&[1; 32], attempt_index);
        let claim = prepare_upload(&round, ID, Seed::from_bytes(seed), &update, &mut body);
        claim.map(|claim| (Seed::from_bytes(seed), claim))
    };
    let mut attempt_index = 0;
    let (seed, claim) = measure("device: prepare", run_count, || {
        loop {
            match run_attempt(attempt_index) {
                Ok(prepared) => break prepared,
                Err(Restart) => attempt_index += 1,
            }
        }
    });

    let bounded_layout = Layout::new(dimension, 32, max_clients, Some(1 << 30)).unwrap();
    measure("device: clip to a norm bound", run_count, || {
        ClippedUpdate::new(&bounded_layout, &values, &[], &[0; 32]).unwrap()
    });

    let responder = Responder::new(NonZeroUsize::MIN);
    let header = Header::from_bytes(body.first_chunk().unwrap());
    let reply = measure("enclave: reply", run_count, || {
        responder
            .answer_query(&round, ID, &seed, &header, &CHALLENGE_SEED)
            .unwrap()
            .to_bytes()
    });
    let key_sum = measure("enclave: add_seed", run_count, || {
        let mut key_sum = KeySum::default();
        key_sum.add_seed(&seed);
        key_sum
    });

    let challenge = Challenge::new(&round, &CHALLENGE_SEED);
    measure("roofline: BLAKE3", run_count, || blake3::hash(&body));
    let proven = measure("validate", run_count, || {
        let mut validator = Validator::new(&challenge, ID, &claim);
        body.chunks(CHUNK_SIZE)
            .for_each(|chunk| validator.update(chunk));
        validator
            .finalize()
            .unwrap()
            .check_reply(&Reply::from_bytes(&layout, &reply).unwrap())
            .unwrap()
    });
    let batch_length = if dimension > FULL_DIMENSION {
        2
    } else {
        BATCH_LENGTH
    };
    let bodies = vec![body; batch_length];
    let uploads = Vec::from_iter(bodies.iter().map(|body| MemoryUpload {
        proven: proven.clone(),
        body,
    }));
    let [_, batch] = [batch_length, 1].map(|length| {
        measure(&format!("check_batch of {length}"), run_count, || {
            check_batch(&round, uploads[..length].to_vec())
                .unwrap()
                .accepted
        })
    });

    let mut sum = RunningSum::new(&round);
    sum.add_batch(batch).unwrap();
    let (mut total, mut addends) = (sum.clone(), vec![sum.clone(); 3]);
    measure("merge", addends.len(), || {
        total.merge(addends.pop().unwrap()).unwrap()
    });
    let sum = sum.close(1, &claim.commitment).unwrap();
    let certified = CertifiedSum {
        member_count: 1,
        commitment_sum: claim.commitment,
        key_digest: key_sum.compute_digest(),
        masked_sum_digest: measure("compute_digest", run_count, || sum.compute_digest()),
    };
    let bytes = measure("decode_result", run_count, || sum.decode_result(&key_sum)).to_bytes();
    let parse_result = || RoundResult::from_bytes(&round, &bytes).unwrap();
    measure("verifier: parse", run_count, parse_result);
    let mut results: Vec<_> = (0..run_count).map(|_| parse_result()).collect();
    let verified = measure("verifier: verify", run_count, || {
        results.pop().unwrap().verify(&certified).unwrap()
    });
    assert!(verified.into_iter().eq(values.into_iter().map(i64::from)));
}
