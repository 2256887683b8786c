//! A certified state of the log, or the owners' request for a link. Each has one encoding, and only a
//! state that the replicas signed verifies.

#![no_main]

use onesum_fuzz::decode_canonical;
use onesum_fuzz::exchanges::HISTORY;
use onesum_log::{CertifiedState, VerifiedState};
use onesum_protocol::Document;
use onesum_quorum::LinkRequest;

onesum_fuzz::define_target!(list_seeds(), check_input);

fn list_seeds() -> impl Iterator<Item = Vec<u8>> {
    let (deployment, states) = &*HISTORY;
    let [first_key, second_key, _] = &deployment.fixture.owner_keys;
    let request = LinkRequest::sign_recovery(
        deployment.to_recovery_base(&[]),
        2,
        [(0, first_key), (1, second_key)],
    );
    states
        .iter()
        .map(Document::to_bytes)
        .chain([request.to_bytes()])
}

fn check_input(input: &[u8]) {
    let (deployment, states) = &*HISTORY;
    let trust = &deployment.fixture.trust;
    if let Some(request) = decode_canonical::<LinkRequest>(input) {
        request.is_in_chain(trust);
    }
    if let Some(certified) = decode_canonical::<CertifiedState>(input)
        && let Ok(verified) = VerifiedState::verify(&trust.to_anchor().unwrap(), &certified)
    {
        assert!(states.iter().any(|signed| signed.state == certified.state));
        verified.to_trust(trust).unwrap();
    }
}
