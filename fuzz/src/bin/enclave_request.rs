//! A request to a replica, behind a byte that selects the replica's state within a round.
//!
//! A refusal changes no state, and no request gets another key than the round's one release.

#![no_main]

use onesum_enclave::message::{Call, MAX_REPLY_BYTES, Reply};
use onesum_fuzz::decode_canonical;
use onesum_fuzz::exchanges::EXCHANGES;
use onesum_protocol::Document;

onesum_fuzz::define_target!(
    (0..).zip(&*EXCHANGES).map(|(index, exchange)| [
        vec![index],
        exchange.request.encode_call(exchange.replica.task())
    ]
    .concat()),
    check_input
);

fn check_input(input: &[u8]) {
    let Some((&index, call)) = input.split_first() else {
        return;
    };
    let Some(call) = decode_canonical::<Call>(call) else {
        return;
    };
    let original = &EXCHANGES[usize::from(index) % EXCHANGES.len()].replica;
    let mut replica = original.clone();
    let reply = replica.handle_call(&call);
    assert!(reply.to_bytes().len() <= MAX_REPLY_BYTES);
    match reply {
        Reply::Refused(_) => assert!(replica.durable_state() == original.durable_state()),
        Reply::Key(_) => assert!(EXCHANGES.iter().any(|exchange| exchange.reply == reply)),
        _ => {}
    }
}
