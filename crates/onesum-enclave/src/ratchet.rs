//! The hash chain from which one replica derives its round keys of one task. It never leaves the replica.
//!
//! A link gives its own round's key and all later ones, and nothing about earlier rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Round, RoundNumber, RoundSecretKey};

use crate::Secret;

const STEP_CONTEXT: &str = "onesum v1 ratchet step";
const ROUND_KEY_CONTEXT: &str = "onesum v7 round key";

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

    /// Derives the private key of `round`, which must not be erased.
    pub fn derive_round_key(&self, round: &Round) -> RoundSecretKey {
        let number = round.number();
        assert!(number >= self.round, "the link of round {number} is erased");
        let mut link = self.clone();
        link.advance_to(number);
        let seed = (link.secret).derive_secret(ROUND_KEY_CONTEXT, &round.descriptor_digest().0);
        RoundSecretKey::derive(seed.as_bytes())
    }
}
