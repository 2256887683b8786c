//! Pins `test-vectors/crypto-v1.json`. After a deliberate change of format, run this test with
//! `ONESUM_WRITE_VECTORS=1`. docs/cryptography-v1.md describes the fields.

use onesum_crypto::Commitment;
use onesum_crypto::v1::*;
use serde_json::{Value, json};

use crate::mask::{Total, create_upload};
use crate::{CONTEXT, get_value_range, reference};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../test-vectors/crypto-v1.json"
);

#[test]
fn known_answers_are_unchanged() {
    let shapes = [
        (1, 32, 65_535),
        (7, 32, 65_535),
        (130, 2, 2),
        (23, 16, 1024),
        (9, 32, 500_000),
        (10_240, 32, 65_535),
        (10_241, 32, 65_535),
        (90_001, 32, 65_535),
        (86_101, 3, 2),
        (300_001, 32, 500_000),
    ];
    let vectors = json!({
        "version": 1,
        "context": hex::encode(CONTEXT),
        "steps": describe_steps(),
        "rounds": shapes.map(|(dimension, value_bits, max_clients)| {
            describe_round(&Layout::new(dimension, value_bits, max_clients).unwrap())
        }),
    });
    if std::env::var_os("ONESUM_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let expected: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!(vectors, expected);
}

/// Intermediate values, which help to locate the first difference in another implementation.
fn describe_steps() -> Value {
    let seed = [1; 32];
    let key = reference::expand_key(&seed);
    let evaluations = reference::sample_evaluations(&CONTEXT, 1, 9, reference::find_primes()[9].0);
    let evaluation_bytes: Vec<u8> = evaluations
        .iter()
        .flat_map(|value| (*value as u32).to_le_bytes())
        .collect();
    let generators =
        (0..3).map(|index| hex::encode(reference::derive_generator(index).compress().as_bytes()));
    json!({
        "seed": hex::encode(seed),
        "key_prefix": key[..4],
        "block_1_prime_9_evaluations_prefix": evaluations[..4],
        "block_1_prime_9_evaluations_blake3": format_digest(&evaluation_bytes),
        "prf_prefix": format_integers(&reference::evaluate_prf(&CONTEXT, &key, 0, &[0, 1])),
        "multipliers_prefix": format_integers(&reference::sample_multipliers(1)[..4]),
        "hash_of_1_2_3_prefix": format_integers(&reference::compute_hash(&[1, 2, 3])[..4]),
        "generators_prefix": generators.collect::<Vec<_>>(),
    })
}

fn describe_round(layout: &Layout) -> Value {
    let mut total = Total::new(layout);
    let (mut blinding_sum, mut commitment_sum) = (Blinding::default(), Commitment::default());
    let clients = [
        (1, 2_654_435_761u64, 0u64),
        (2, 2_246_822_519, 4_294_967_295),
    ]
    .map(|(id, step, start)| {
        let get_value = |index: u64| ((start + index * step) % (1 << layout.value_bits())) as i32;
        let update: Vec<i32> = (0..layout.dimension() as u64)
            .map(|index| get_value(index).wrapping_add(get_value_range(layout).0))
            .collect();
        let (seed, blinding) = ([id; 32], Blinding::from_uniform_bytes(&[id; 64]));
        let upload = create_upload(layout, seed, &update);
        let commitment = commit_update(layout, &update, &blinding).unwrap();
        total.add_upload(seed, &upload);
        blinding_sum += &blinding;
        commitment_sum += commitment;
        json!({
            "seed": hex::encode(seed),
            "blinding": hex::encode(blinding.to_bytes()),
            "update_start": start,
            "update_step": step,
            "upload_first_word": hex::encode(&upload[..WORD_SIZE]),
            "upload_blake3": format_digest(&upload),
            "commitment": hex::encode(commitment.to_bytes()),
        })
    });
    let sum = total.unmask(layout);
    verify_opening(layout, 2, &sum, &blinding_sum, &commitment_sum).unwrap();
    let sum_bytes: Vec<u8> = sum.iter().flat_map(|value| value.to_le_bytes()).collect();
    json!({
        "dimension": layout.dimension(),
        "value_bits": layout.value_bits(),
        "max_clients": layout.max_clients(),
        "upload_size": layout.upload_size(),
        "is_hashed": reference::get_hash_bits(layout).is_some(),
        "clients": clients,
        "masked_sum_blake3": format_digest(&total.masked_sum),
        "key_sum_blake3": format_digest(&total.key_sum.to_bytes()),
        "sum_blake3": format_digest(&sum_bytes),
        "blinding_sum": hex::encode(blinding_sum.to_bytes()),
        "commitment_sum": hex::encode(commitment_sum.to_bytes()),
    })
}

fn format_digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// Decimal strings, because JSON parsers may round large numbers.
fn format_integers(integers: &[impl ToString]) -> Vec<String> {
    integers.iter().map(ToString::to_string).collect()
}
