//! What a replica must remember across restarts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Certificate, Digest, Outcome, RoundNumber, Signed};

use crate::generation::{Generation, Stage};
use crate::message::{Acceptor, LedgerMark, Registry, Subject, Watermark};
use crate::ratchet::Ratchet;

/// A replica's durable state in its epoch. A replica that is not active is *empty*.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DurableState {
    /// It knows of no ratchet in this epoch.
    Generating(Box<Generation>),
    /// Its disk has a copied or unreadable state, so a ratchet may exist. It can only catch up.
    Lost,
    /// It holds the epoch's ratchet.
    Active(Box<ActiveState>),
}

impl Default for DurableState {
    fn default() -> Self {
        Self::Generating(Box::default())
    }
}

impl DurableState {
    /// Returns what a copy of this state still proves: whether the epoch has had a ratchet.
    pub(crate) fn into_copy(self) -> Self {
        match self {
            Self::Generating(generation) => Self::Generating(Box::new(Generation {
                previous_outcome: generation.previous_outcome,
                ledger_mark: generation.ledger_mark,
                ..Generation::default()
            })),
            Self::Lost | Self::Active(_) => Self::Lost,
        }
    }

    /// Returns the state with which a later epoch begins.
    pub(crate) fn to_next_epoch(&self) -> Self {
        let ledger_mark = match self {
            Self::Generating(generation) => generation.ledger_mark.clone(),
            Self::Active(state) => state.ledger_mark.clone(),
            Self::Lost => None,
        };
        Self::Generating(Box::new(Generation {
            ledger_mark,
            ..Generation::default()
        }))
    }

    /// Whether it holds its epoch's ratchet, or a share or candidate of that.
    pub(crate) fn has_secret(&self) -> bool {
        match self {
            Self::Generating(generation) => generation.stage != Stage::NotStarted,
            Self::Lost => false,
            Self::Active(_) => true,
        }
    }

    pub(crate) fn as_active(&self) -> Option<&ActiveState> {
        match self {
            Self::Active(state) => Some(state),
            Self::Generating(_) | Self::Lost => None,
        }
    }

    pub(crate) fn as_active_mut(&mut self) -> Option<&mut ActiveState> {
        match self {
            Self::Active(state) => Some(state),
            Self::Generating(_) | Self::Lost => None,
        }
    }
}

/// The state of a replica that holds its epoch's ratchet.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActiveState {
    /// The link of the round after `last_outcome`, or of the epoch's first round.
    pub(crate) ratchet: Ratchet,
    pub(crate) ratchet_id: Digest,
    pub(crate) last_outcome: Option<Certificate<Outcome>>,
    /// The decisions of the round after `last_outcome`.
    pub(crate) acceptors: BTreeMap<Subject, Acceptor>,
    pub(crate) registry: Registry,
    pub(crate) watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
    pub(crate) ledger_mark: Option<Signed<LedgerMark>>,
    pub(crate) ratchet_export_count: u64,
    pub(crate) unconfirmed_start: Option<Digest>,
}

impl ActiveState {
    /// The first round without an adopted outcome.
    pub(crate) fn next_round(&self) -> RoundNumber {
        self.ratchet.round
    }

    /// A state that knows of no vote and is not admitted.
    pub(crate) fn new(
        ratchet: Ratchet,
        ratchet_id: Digest,
        last_outcome: Option<Certificate<Outcome>>,
    ) -> Self {
        Self {
            ratchet,
            ratchet_id,
            last_outcome,
            acceptors: BTreeMap::new(),
            registry: Registry::default(),
            watermarks: BTreeMap::new(),
            ledger_mark: None,
            ratchet_export_count: 0,
            unconfirmed_start: None,
        }
    }

    /// Returns a copy of the state in the next round's decision of `subject`.
    pub(crate) fn get_acceptor(&self, subject: Subject) -> Acceptor {
        self.acceptors.get(&subject).cloned().unwrap_or_default()
    }

    /// Moves past the round of a verified `outcome`, unless that has already happened. Every
    /// outcome of an earlier epoch is of a round before this epoch's first.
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
