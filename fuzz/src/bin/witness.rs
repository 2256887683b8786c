//! A witness, which anyone may send and which can halt a deployment. Only certified statements verify.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{EPOCH_VECTORS, FIXTURES, list_cases};
use onesum_protocol::{Document, Witness};

/// For versions 2 and 3. The first of each has every field, and every valid signature of the others.
static SEEDS: LazyLock<[Vec<Vec<u8>>; 2]> = LazyLock::new(|| {
    (EPOCH_VECTORS.each_ref()).map(|vectors| list_cases(vectors, "witnesses", "witness"))
});

onesum_fuzz::define_target!(SEEDS.concat(), check_input);

fn check_input(input: &[u8]) {
    let Some(witness) = decode_canonical::<Witness>(input) else {
        return;
    };
    for (seeds, fixture) in SEEDS.iter().zip([&FIXTURES[1], &FIXTURES[3]]) {
        if witness.verify(&fixture.trust).is_ok() {
            let complete = Witness::from_bytes(&seeds[0]).unwrap();
            assert!(complete.epochs.links().starts_with(witness.epochs.links()));
            assert!(
                complete
                    .epochs
                    .legacy_epochs()
                    .starts_with(witness.epochs.legacy_epochs())
            );
            assert!(witness.outcome.is_none() || witness.outcome == complete.outcome);
            assert!(witness.descriptor.is_none() || witness.descriptor == complete.descriptor);
            assert!(witness.find_last_round() <= complete.find_last_round());
        }
    }
}
