//! A witness, which anyone may send and which can halt a deployment. Only certified statements verify.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, list_epoch_documents};
use onesum_protocol::{Document, Witness};

static SEEDS: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| list_epoch_documents("witnesses", "witness"));

/// The first seed has every field, and every valid signature of the others.
static COMPLETE: LazyLock<Witness> = LazyLock::new(|| Witness::from_bytes(&SEEDS[0]).unwrap());

onesum_fuzz::define_target!(SEEDS.clone(), check_input);

fn check_input(input: &[u8]) {
    let Some(witness) = decode_canonical::<Witness>(input) else {
        return;
    };
    if witness.verify(&FIXTURES[1].trust).is_ok() {
        assert!(COMPLETE.epochs.0.starts_with(&witness.epochs.0));
        assert!(witness.outcome.is_none() || witness.outcome == COMPLETE.outcome);
        assert!(witness.descriptor.is_none() || witness.descriptor == COMPLETE.descriptor);
        assert!(witness.find_last_round() <= COMPLETE.find_last_round());
    }
}
