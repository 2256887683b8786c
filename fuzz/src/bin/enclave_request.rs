//! A request to a replica, behind a byte that selects the replica's state within a round.
//!
//! A refusal changes no state, and no request gets another key than the round's one release.

#![no_main]

use onesum_enclave::message::{MAX_REPLY_BYTES, Reply};
use onesum_fuzz::exchanges::EXCHANGES;
use onesum_protocol::Document;

onesum_fuzz::define_target!(
    (0..)
        .zip(&*EXCHANGES)
        .map(|(index, exchange)| [vec![index], exchange.encode_call()].concat()),
    check_input
);

fn check_input(input: &[u8]) {
    let Some((&index, call)) = input.split_first() else {
        return;
    };
    let original = &EXCHANGES[usize::from(index) % EXCHANGES.len()].replica;
    let mut replica = original.clone();
    let reply = replica.0.handle_frame(call);
    assert!(reply.len() <= MAX_REPLY_BYTES);
    match Reply::from_bytes(&reply).unwrap() {
        Reply::Refused(_) | Reply::Log(onesum_log::Response(Err(_))) => {
            assert!(replica.platform().stored_state == original.platform().stored_state);
        }
        reply @ Reply::Key { .. } => {
            assert!(EXCHANGES.iter().any(|exchange| exchange.reply == reply))
        }
        _ => {}
    }
}
