//! A request to an enrolment server. Only a proof that its key has signed verifies.

#![no_main]

use std::sync::LazyLock;

use onesum_protocol::{Digest, EnrolmentRequest, SigningKey};

const DEPLOYMENT_ID: Digest = Digest([1; 32]);

static SIGNED: LazyLock<EnrolmentRequest> = LazyLock::new(|| {
    let token = Some("attestation".to_owned());
    EnrolmentRequest::sign(DEPLOYMENT_ID, &SigningKey::from_seed(&[2; 32]), token)
});

onesum_fuzz::define_target!(vec![serde_json::to_vec(&*SIGNED).unwrap()], check_input);

fn check_input(input: &[u8]) {
    if let Ok(request) = serde_json::from_slice::<EnrolmentRequest>(input)
        && request.verify_proof(DEPLOYMENT_ID).is_ok()
    {
        assert_eq!(request.proof.trim(), SIGNED.proof);
    }
}
