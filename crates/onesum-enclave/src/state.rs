//! What a replica must remember across restarts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Certificate, Outcome, RoundNumber, Signed};

use crate::Secret;
use crate::message::{Acceptor, Registry, Subject, Watermark};
use crate::ratchet::Ratchet;

/// A replica's durable state.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    /// The link of the round after `last_outcome`.
    pub(crate) ratchet: Ratchet,
    pub(crate) last_outcome: Option<Certificate<Outcome>>,
    /// The decisions of the round after `last_outcome`.
    pub(crate) acceptors: BTreeMap<Subject, Acceptor>,
    pub(crate) registry: Registry,
    pub(crate) watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
    pub(crate) ratchet_export_count: u64,
}

impl DurableState {
    /// The state before round 1. The key ceremony gives every replica the same `ratchet_secret`.
    pub fn create_genesis(ratchet_secret: Secret) -> Self {
        let ratchet = Ratchet {
            round: RoundNumber::FIRST,
            secret: ratchet_secret,
        };
        let mut state = Self::new(ratchet, None);
        state.registry.is_admitted = true;
        state
    }

    /// The first round without an adopted outcome.
    pub fn next_round(&self) -> RoundNumber {
        self.ratchet.round
    }

    /// A state that knows of no vote and is not admitted.
    pub(crate) fn new(ratchet: Ratchet, last_outcome: Option<Certificate<Outcome>>) -> Self {
        Self {
            ratchet,
            last_outcome,
            acceptors: BTreeMap::new(),
            registry: Registry::default(),
            watermarks: BTreeMap::new(),
            ratchet_export_count: 0,
        }
    }

    /// Returns a copy of the state in the next round's decision of `subject`.
    pub(crate) fn get_acceptor(&self, subject: Subject) -> Acceptor {
        self.acceptors.get(&subject).cloned().unwrap_or_default()
    }

    /// Moves past the round of a verified `outcome`, unless that has already happened.
    pub(crate) fn record_outcome(&mut self, outcome: &Certificate<Outcome>) {
        let round = outcome.statement.round();
        if round >= self.next_round() {
            self.ratchet.advance_to(round.next());
            self.last_outcome = Some(outcome.clone());
            self.acceptors.clear();
            self.watermarks = self.watermarks.split_off(&round.next());
        }
    }
}
