//! The plaintexts that releases 0.1.0 to 0.3.0 sealed.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use onesum_protocol::v1::Unversioned;
use onesum_protocol::{Certificate, Digest, Outcome, Release, RoundNumber, Signed};

use crate::generation::Generation;
use crate::message::{Acceptor, Registry, Subject, Value, Watermark};
use crate::ratchet::Ratchet;
use crate::state::ActiveState;
use crate::{DurableState, MigrationError};

/// Format version 1.
#[derive(BorshDeserialize)]
pub(super) struct StateV1 {
    ratchet: Ratchet,
    last_outcome: Option<Unversioned<Certificate<Outcome>>>,
    voted_release: Option<Unversioned<Release>>,
    releases: Vec<Unversioned<Certificate<Release>>>,
    voted_outcome: Option<Unversioned<Outcome>>,
}

impl StateV1 {
    /// The first round in which the replica has taken no part in a decision. Release 0.1.0 could serve
    /// an outcome before any replica had adopted it.
    pub fn next_round(&self) -> RoundNumber {
        let has_voted = self.voted_release.is_some()
            || !self.releases.is_empty()
            || self.voted_outcome.is_some();
        self.ratchet.round.advance_by(has_voted.into())
    }

    /// Keeps only the outcome that precedes `first_round`. The ratchet is in every backup of the
    /// state, so the replicas generate another.
    pub fn upgrade_state(self, first_round: RoundNumber) -> Result<DurableState, MigrationError> {
        let next_round = self.next_round();
        if next_round > first_round {
            return Err(MigrationError::FirstRoundTooEarly {
                first_round,
                next_round,
            });
        }
        let previous_outcome = self
            .last_outcome
            .filter(|_| self.ratchet.round == first_round);
        Ok(DurableState::Generating(Box::new(Generation {
            previous_outcome: previous_outcome.map(|outcome| outcome.0),
            ..Generation::default()
        })))
    }
}

/// Format version 2, after the task binding.
#[derive(BorshDeserialize)]
pub(super) struct StateV2 {
    ratchet: Ratchet,
    last_outcome: Option<Certificate<Outcome>>,
    /// The value is a vote in a version 1 round.
    acceptors: BTreeMap<Subject, (Acceptor, Option<Value>)>,
    registry: Registry,
    watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
    ratchet_export_count: u64,
}

impl StateV2 {
    /// Keeps everything. The ratchet came from `onesum init`, and has the id zero at every replica.
    pub fn upgrade_state(self, first_round: RoundNumber) -> Result<DurableState, MigrationError> {
        let next_round = self.ratchet.round;
        if next_round < first_round {
            return Err(MigrationError::UnfinishedVersion1Round {
                first_round,
                next_round,
            });
        }
        Ok(DurableState::Active(Box::new(ActiveState {
            ratchet: self.ratchet,
            ratchet_id: Digest::default(),
            last_outcome: self.last_outcome,
            acceptors: (self.acceptors.into_iter())
                .map(|(subject, (acceptor, _))| (subject, acceptor))
                .collect(),
            registry: self.registry,
            watermarks: self.watermarks,
            ledger_mark: None,
            ratchet_export_count: self.ratchet_export_count,
            unconfirmed_start: None,
        })))
    }
}

/// Format version 3, after the epoch chain. Each stored variant lacks its last field, an `Option`.
pub(super) struct StateV3(pub DurableState);

impl BorshDeserialize for StateV3 {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const ENCODED_NONE: &[u8] = &[0];
        DurableState::deserialize_reader(&mut reader.chain(ENCODED_NONE)).map(Self)
    }
}
