//! What a replica must remember across restarts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Certificate, Outcome, Release, RoundNumber, Signed};

use crate::Secret;
use crate::message::Watermark;
use crate::ratchet::Ratchet;

/// Two different certificates prove a conflict; more would add nothing.
const MAX_HELD_RELEASES: usize = 2;

/// A replica's durable state. Its votes and releases concern the next round.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    /// The link of the round after `last_outcome`.
    pub(crate) ratchet: Ratchet,
    pub(crate) last_outcome: Option<Certificate<Outcome>>,
    pub(crate) voted_release: Option<Release>,
    /// Certificates for different releases; see [`MAX_HELD_RELEASES`].
    pub(crate) releases: Vec<Certificate<Release>>,
    pub(crate) voted_outcome: Option<Outcome>,
    pub(crate) watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
}

impl DurableState {
    /// The state before round 1. The key ceremony gives every replica the same `ratchet_secret`.
    pub fn create_genesis(ratchet_secret: Secret) -> Self {
        let ratchet = Ratchet {
            round: RoundNumber::FIRST,
            secret: ratchet_secret,
        };
        Self::begin_round(ratchet, None)
    }

    /// The first round without an adopted outcome.
    pub fn next_round(&self) -> RoundNumber {
        self.ratchet.round
    }

    pub(crate) fn begin_round(
        ratchet: Ratchet,
        last_outcome: Option<Certificate<Outcome>>,
    ) -> Self {
        Self {
            ratchet,
            last_outcome,
            voted_release: None,
            releases: Vec::new(),
            voted_outcome: None,
            watermarks: BTreeMap::new(),
        }
    }

    /// Moves past the round of a verified `outcome`, unless that has already happened.
    pub(crate) fn record_outcome(&mut self, outcome: &Certificate<Outcome>) {
        let round = outcome.statement.round();
        if round >= self.next_round() {
            self.ratchet.advance_to(round.next());
            *self = Self {
                watermarks: self.watermarks.split_off(&round.next()),
                ..Self::begin_round(self.ratchet.clone(), Some(outcome.clone()))
            };
        }
    }

    /// Keeps a verified `release` if it is new and of the next round.
    pub(crate) fn record_release(&mut self, release: &Certificate<Release>) {
        if release.statement.descriptor.round == self.next_round()
            && self.releases.len() < MAX_HELD_RELEASES
            && (self.releases.iter()).all(|held| held.statement != release.statement)
        {
            self.releases.push(release.clone());
        }
    }

    /// Whether a certificate for a release other than `release` is held.
    pub(crate) fn holds_other_release(&self, release: &Release) -> bool {
        self.releases.iter().any(|held| held.statement != *release)
    }
}
