//! What the holder of a replica's root secret reads from its sealed state.

use onesum_protocol::{Round, RoundSecretKey, SigningKey};

use crate::sealing::Sealer;
use crate::{Provision, Secret};

/// Returns the ballot key in the current state of `provision`, and its private key for `round`.
pub fn extract_secrets(provision: &Provision, round: &Round) -> (SigningKey, RoundSecretKey) {
    let task = provision.build_task().expect("the task is valid");
    let config = provision.build_config(&task).expect("the task has owners");
    let sealer = Sealer::new(&provision.root_secret, &task);
    let opened = (provision.stored_state).open_state(&sealer, &config, &Secret::generate());
    let opened = opened.expect("the state is of this task");
    let membership = opened.state.membership.expect("the state is a member's");
    let ratchet = &membership.tasks[&round.task().id()].ratchet;
    (
        opened.log.ballot_signing_key().clone(),
        ratchet.derive_round_key(round),
    )
}
