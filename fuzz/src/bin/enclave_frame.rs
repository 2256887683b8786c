//! A frame between an enclave and its launcher, or a bare request or reply. Each has one encoding.

#![no_main]

use onesum_enclave::Platform;
use onesum_enclave::host::{EnclaveFrame, HostFrame, read_frame, write_frame};
use onesum_enclave::message::{Call, Reply};
use onesum_fuzz::decode_canonical;
use onesum_fuzz::exchanges::EXCHANGES;
use onesum_protocol::{Document, Task};

onesum_fuzz::define_target!(list_seeds(), check_input);

fn list_seeds() -> Vec<Vec<u8>> {
    let provision = EXCHANGES[0]
        .replica
        .platform()
        .clone()
        .load_provision()
        .unwrap();
    let mut seeds = vec![encode_frame(&HostFrame::Provision(provision))];
    for exchange in EXCHANGES.iter() {
        let (request, reply) = (exchange.encode_call(), exchange.reply.to_bytes());
        seeds.extend([
            encode_frame(&HostFrame::Request(7, request.clone())),
            encode_frame(&EnclaveFrame::Reply(7, reply.clone())),
            request,
            reply,
        ]);
    }
    seeds
}

fn check_input(input: &[u8]) {
    decode_canonical::<Call>(input);
    decode_canonical::<Reply>(input);
    decode_canonical_frame::<EnclaveFrame>(input);
    if let Some(HostFrame::Provision(provision)) = decode_canonical_frame(input)
        && let Ok(task) = Task::new(provision.task.clone())
    {
        assert_eq!(*task.parameters(), provision.task);
    }
}

fn decode_canonical_frame<T: Document>(input: &[u8]) -> Option<T> {
    let mut rest = input;
    let frame = read_frame(&mut rest).ok()?;
    assert_eq!([&encode_frame(&frame), rest].concat(), input);
    Some(frame)
}

fn encode_frame(frame: &impl Document) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_frame(&mut bytes, frame).unwrap();
    bytes
}
