//! Runs the generation of a ratchet without a runtime.

use onesum_enclave::message::{Participant, Reply, Request};
use onesum_protocol::{Digest, Task};

/// Relays the generation between the empty replicas of `task`, which `handle_request` reaches by index.
///
/// # Panics
/// If a replica cannot take part.
pub fn generate_ratchet(task: &Task, mut handle_request: impl FnMut(u8, &Request) -> Reply) {
    let indexes = Participant::list_indexes(task);
    let status_request = Request::GetStatus {
        challenge: Digest::default(),
        recipient: None,
    };
    let mut has_participant = true;
    while std::mem::take(&mut has_participant) {
        for replica_index in indexes.clone() {
            let Reply::Status(own) = handle_request(replica_index, &status_request) else {
                panic!("replica {replica_index} gives no status");
            };
            if own.status.is_some() {
                continue;
            }
            has_participant = true;
            let request = Request::OfferContribution {
                identity: own.identity,
                recipient: own.participant.expect("the replica can generate"),
            };
            let mut contributions = Vec::new();
            for peer_index in indexes.clone() {
                match handle_request(peer_index, &request) {
                    Reply::Contribution(_) if peer_index == replica_index => {}
                    Reply::Contribution(signed) => contributions.push((peer_index, signed)),
                    reply => panic!("expected a contribution, got {reply:?}"),
                }
            }
            let request = Request::AcceptContributions {
                contributions,
                previous_outcome: None,
            };
            assert_eq!(handle_request(replica_index, &request), Reply::Done);
        }
    }
}
