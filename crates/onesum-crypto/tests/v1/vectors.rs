//! Finalizes and verifies the rounds of `test-vectors/crypto-v1.json`, which version 1 wrote. The file
//! has only the digest of each upload, so the reference rebuilds its bytes.

use hex::FromHex;
use onesum_crypto::v1::*;
use onesum_crypto::{Backend, Commitment};
use serde_json::{Value, json};

use crate::unmask::Total;
use crate::{CONTEXT, get_value_range, reference};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../test-vectors/crypto-v1.json"
);

#[test]
fn stored_rounds_finalize_and_verify_on_every_backend() {
    let vectors: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!(vectors["steps"], describe_steps());
    let rounds = vectors["rounds"].as_array().unwrap();
    assert_eq!(rounds.len(), 10);
    rounds.iter().for_each(check_round);
}

/// Intermediate values, which help to locate the first difference in another implementation.
fn describe_steps() -> Value {
    let seed = [1; 32];
    let key = reference::expand_key(&seed);
    let evaluations = reference::sample_evaluations(&CONTEXT, 1, 9, reference::PRIMES[9].0);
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

fn check_round(round: &Value) {
    let [dimension, value_bits, max_clients] =
        ["dimension", "value_bits", "max_clients"].map(|key| round[key].as_u64().unwrap());
    let layout = Layout::new(dimension as usize, value_bits as u32, max_clients as u32).unwrap();
    let mut total = Total::new(&layout);
    let (mut blinding_sum, mut commitment_sum) = (Blinding::default(), Commitment::default());
    for client in round["clients"].as_array().unwrap() {
        let read_bytes = |key| <[u8; 32]>::from_hex(client[key].as_str().unwrap()).unwrap();
        let [start, step] =
            ["update_start", "update_step"].map(|key| client[key].as_u64().unwrap());
        let update: Vec<i32> = (0..dimension)
            .map(|index| ((start + index * step) % (1 << value_bits)) as i32)
            .map(|value| value.wrapping_add(get_value_range(&layout).0))
            .collect();
        let key = reference::expand_key(&read_bytes("seed"));
        let upload = reference::mask_update(&layout, &CONTEXT, &key, &update);
        assert_eq!(client["upload_blake3"], format_digest(&upload));
        total.add_upload(read_bytes("seed"), &upload);
        blinding_sum += &Blinding::from_bytes(&read_bytes("blinding")).unwrap();
        commitment_sum += Commitment::from_bytes(&read_bytes("commitment")).unwrap();
    }
    assert_eq!(round["masked_sum_blake3"], format_digest(&total.masked_sum));
    assert_eq!(
        round["key_sum_blake3"],
        format_digest(&total.key_sum.to_bytes())
    );
    assert_eq!(round["blinding_sum"], hex::encode(blinding_sum.to_bytes()));
    assert_eq!(
        round["commitment_sum"],
        hex::encode(commitment_sum.to_bytes())
    );
    for backend in Backend::list_supported() {
        backend.run_scoped(|| {
            let sum = total.unmask(&layout);
            assert_eq!(
                round["sum_blake3"],
                format_digest(bytemuck::cast_slice(&sum))
            );
            verify_opening(&layout, 2, &sum, &blinding_sum, &commitment_sum).unwrap();
        });
    }
}

fn format_digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// Decimal strings, because JSON parsers may round large numbers.
fn format_integers(integers: &[impl ToString]) -> Vec<String> {
    integers.iter().map(ToString::to_string).collect()
}
