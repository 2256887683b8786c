//! A model assignment. Only the one that was signed verifies.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, VECTORS, decode_hex};
use onesum_protocol::{ModelAssignment, Signed};

static SEED: LazyLock<Vec<u8>> =
    LazyLock::new(|| decode_hex(&VECTORS[2]["round"]["model_assignment"]));

onesum_fuzz::define_target!([SEED.clone()], check_input);

fn check_input(input: &[u8]) {
    let is_valid = decode_canonical::<Signed<ModelAssignment>>(input)
        .is_some_and(|signed| signed.verify_assignment(&FIXTURES[3].trust).is_ok());
    assert_eq!(is_valid, input == *SEED);
}
