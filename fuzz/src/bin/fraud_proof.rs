//! A proof of fraud. It has one encoding, and none verifies against the honest outcome.

#![no_main]

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, VECTORS, decode_hex, list_cases};
use onesum_protocol::{Certificate, Document, FraudProof, Outcome};

onesum_fuzz::define_target!(list_cases(&VECTORS[2], "frauds", "proof"), check_input);

fn check_input(input: &[u8]) {
    let Some(mut proof) = decode_canonical::<FraudProof>(input) else {
        return;
    };
    let trust = &FIXTURES[3].trust;
    let _ = proof.verify(trust);
    let honest = decode_hex(&VECTORS[2]["published"]["outcome"]);
    proof.certificate = Certificate::<Outcome>::from_bytes(&honest).unwrap();
    assert!(proof.verify(trust).is_err());
}
