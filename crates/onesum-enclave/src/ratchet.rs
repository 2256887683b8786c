//! The hash chain from which every replica derives the same round secrets.
//!
//! A link gives its own round's secrets and all later ones, and nothing about earlier rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Descriptor, Digest, Round, RoundNumber, RoundSecretKey, Task};

use crate::Secret;

const STEP_CONTEXT: &str = "onesum v1 ratchet step";
const ROUND_KEY_CONTEXT: &str = "onesum v1 round key";
const SELECTION_SEED_CONTEXT: &str = "onesum v1 selection seed";
const ID_CONTEXT: &str = "onesum v3 ratchet id";

/// Derives the public name of the ratchet that starts with `first_link`.
pub(crate) fn derive_ratchet_id(first_link: &Secret) -> Digest {
    Digest(*first_link.derive_secret(ID_CONTEXT, &[]).as_bytes())
}

/// The link of one round.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ratchet {
    pub round: RoundNumber,
    pub secret: Secret,
}

impl Ratchet {
    /// Erases the links before `round`. It takes one hash per round, so the caller bounds `round`.
    pub fn advance_to(&mut self, round: RoundNumber) {
        while self.round < round {
            self.secret = self.secret.derive_secret(STEP_CONTEXT, &[]);
            self.round = self.round.next();
        }
    }

    /// Derives the descriptor and private key of `round`, which must not be erased.
    pub fn derive_round(&self, task: &Task, round: RoundNumber) -> (Round, RoundSecretKey) {
        assert!(round >= self.round, "the link of round {round} is erased");
        let mut link = self.clone();
        link.advance_to(round);
        let derive_seed = |context| link.secret.derive_secret(context, &task.digest().0);
        let round_key = RoundSecretKey::derive(derive_seed(ROUND_KEY_CONTEXT).as_bytes());
        let descriptor = Descriptor {
            task_digest: task.digest(),
            round,
            round_public_key: round_key.public_key(),
            selection_seed: *derive_seed(SELECTION_SEED_CONTEXT).as_bytes(),
        };
        (
            Round::from_trusted_descriptor(task.clone(), descriptor),
            round_key,
        )
    }
}
