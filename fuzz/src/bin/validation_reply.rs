//! A replica's reply for an honest upload. It has one encoding, and the honest reply passes.

#![no_main]

use std::sync::LazyLock;

use onesum_crypto::{ReceivedUpload, Reply};
use onesum_fuzz::rounds::ROUNDS;
use onesum_protocol::ValidationReply;

/// The honest upload, and the encoding of its reply.
static EXCHANGE: LazyLock<(ReceivedUpload, Vec<u8>)> = LazyLock::new(|| {
    let round = &ROUNDS[0];
    let (validator, reply) = round.receive_body(&round.claim, &round.body, usize::MAX);
    let reply = ValidationReply::Share(reply.to_bytes().to_vec());
    (
        validator.finalize().unwrap(),
        borsh::to_vec(&reply).unwrap(),
    )
});

onesum_fuzz::define_target!([EXCHANGE.1.clone()], check_input);

fn check_input(input: &[u8]) {
    let (upload, honest_reply) = &*EXCHANGE;
    if let Ok(ValidationReply::Share(bytes)) = &borsh::from_slice(input)
        && let Some(reply) = Reply::from_bytes(ROUNDS[0].parameters.layout(), bytes)
    {
        assert_eq!(*reply.to_bytes(), *bytes);
        assert_eq!(upload.check_reply(&reply).is_ok(), input == honest_reply);
    } else {
        assert!(input != honest_reply, "the honest reply does not decode");
    }
}
