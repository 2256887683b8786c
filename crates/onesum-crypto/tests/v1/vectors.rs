//! Verifies the rounds of `test-vectors/crypto-v1.json`, which version 1 wrote.

use hex::FromHex;
use onesum_crypto::Backend;
use onesum_crypto::v1::*;
use onesum_crypto::v2::Commitment;
use serde_json::{Value, json};

use crate::{get_value_range, reference};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../test-vectors/crypto-v1.json"
);

#[test]
fn stored_rounds_verify_on_every_backend() {
    let vectors: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    for (name, expected) in describe_steps().as_object().unwrap() {
        assert_eq!(vectors["steps"][name], *expected, "{name}");
    }
    let rounds = vectors["rounds"].as_array().unwrap();
    assert_eq!(rounds.len(), 10);
    rounds.iter().for_each(check_round);
}

/// Intermediate values, which help to locate the first difference in another implementation.
fn describe_steps() -> Value {
    let generators =
        (0..3).map(|index| hex::encode(reference::derive_generator(index).compress().as_bytes()));
    json!({
        "multipliers_prefix": format_integers(&reference::sample_multipliers(1)[..4]),
        "hash_of_1_2_3_prefix": format_integers(&reference::compute_hash(&[1, 2, 3])[..4]),
        "generators_prefix": generators.collect::<Vec<_>>(),
    })
}

fn check_round(round: &Value) {
    let [dimension, value_bits, max_clients] =
        ["dimension", "value_bits", "max_clients"].map(|key| round[key].as_u64().unwrap());
    let layout = Layout::new(dimension as usize, value_bits as u32, max_clients as u32).unwrap();
    let mut sum = vec![0; layout.dimension()];
    let (mut blinding_sum, mut commitment_sum) = (Blinding::default(), Commitment::default());
    for client in round["clients"].as_array().unwrap() {
        let read_bytes = |key| <[u8; 32]>::from_hex(client[key].as_str().unwrap()).unwrap();
        let [start, step] =
            ["update_start", "update_step"].map(|key| client[key].as_u64().unwrap());
        for (index, sum) in (0..).zip(&mut sum) {
            let value = (start + index * step) % (1 << value_bits);
            *sum += value.cast_signed() + i64::from(get_value_range(&layout).0);
        }
        blinding_sum += &Blinding::from_bytes(&read_bytes("blinding")).unwrap();
        commitment_sum += Commitment::from_bytes(&read_bytes("commitment")).unwrap();
    }
    assert_eq!(
        round["sum_blake3"],
        format_digest(bytemuck::cast_slice(&sum))
    );
    assert_eq!(round["blinding_sum"], hex::encode(blinding_sum.to_bytes()));
    assert_eq!(
        round["commitment_sum"],
        hex::encode(commitment_sum.to_bytes())
    );
    for backend in Backend::list_supported() {
        backend.run_scoped(|| {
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
