//! The plaintexts that releases 0.1.0 to 0.4.0 sealed. Only their progress and ledger mark are kept.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use onesum_protocol::v1::Unversioned;
use onesum_protocol::{
    Certificate, Digest, Hashable, Outcome, PublicKey, RoundNumber, Signature, Signed, Vote, legacy,
};

use crate::message::{LedgerMark, Watermark};
use crate::ratchet::Ratchet;
use crate::{EarlierState, Secret};

/// What an earlier state leaves: its progress, and the ledger mark of its one task.
pub(super) type UpgradedState = (EarlierState, Option<Signed<LedgerMark>>);

/// Format version 1.
#[derive(BorshDeserialize)]
pub(super) struct StateV1 {
    ratchet: Ratchet,
    last_outcome: Option<Unversioned<Certificate<Outcome>>>,
    votes: VotesV1,
}

/// The rest of a version 1 state: an optional release, a list of releases and an optional outcome.
struct VotesV1 {
    is_empty: bool,
}

impl BorshDeserialize for VotesV1 {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let is_empty = bytes == borsh::to_vec(&(None::<()>, 0_u32, None::<()>))?;
        Ok(Self { is_empty })
    }
}

impl StateV1 {
    /// Release 0.1.0 could serve an outcome before any replica had adopted it, so a vote uses a round.
    pub fn upgrade_state(self) -> UpgradedState {
        let next_round = self.ratchet.round;
        let earlier_state = EarlierState {
            format_version: 1,
            next_round,
            first_unused_round: next_round.advance_by((!self.votes.is_empty).into()),
            last_outcome_digest: self.last_outcome.map(|last| last.0.statement.digest()),
            is_unconfirmed: false,
        };
        (earlier_state, None)
    }
}

/// Format version 2, after the task binding.
#[derive(BorshDeserialize)]
pub(super) struct StateV2 {
    ratchet: Ratchet,
    /// The value is a vote in a version 1 round.
    progress: Progress<(Acceptor, Option<Value>)>,
    _export_count: u64,
}

impl StateV2 {
    pub fn upgrade_state(self) -> UpgradedState {
        (self.progress.summarize(2, &self.ratchet), None)
    }
}

/// Format version 3, after the epoch chain. Each stored variant lacks its last field, an `Option`.
pub(super) struct StateV3(pub StateV4);

impl BorshDeserialize for StateV3 {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const ENCODED_NONE: &[u8] = &[0];
        StateV4::deserialize_reader(&mut reader.chain(ENCODED_NONE)).map(Self)
    }
}

/// Format version 4, after the epoch chain.
#[derive(BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a start decodes one")]
pub(super) enum StateV4 {
    Generating {
        previous_outcome: Option<Certificate<Outcome>>,
        _stage: Stage,
        ledger_mark: Option<Signed<LedgerMark>>,
    },
    Lost,
    Active {
        ratchet: Ratchet,
        _ratchet_id: Digest,
        progress: Progress<Acceptor>,
        ledger_mark: Option<Signed<LedgerMark>>,
        _export_count: u64,
        unconfirmed_start: Option<Digest>,
    },
}

impl StateV4 {
    /// `first_round` is that of the state's epoch.
    pub fn upgrade_state(self, format_version: u8, first_round: RoundNumber) -> UpgradedState {
        let describe_unstarted = |previous_outcome: Option<Certificate<Outcome>>| EarlierState {
            format_version,
            next_round: first_round,
            first_unused_round: first_round,
            last_outcome_digest: previous_outcome.map(|last| last.statement.digest()),
            is_unconfirmed: false,
        };
        match self {
            Self::Generating {
                previous_outcome,
                ledger_mark,
                ..
            } => (describe_unstarted(previous_outcome), ledger_mark),
            Self::Lost => (describe_unstarted(None), None),
            Self::Active {
                ratchet,
                progress,
                ledger_mark,
                unconfirmed_start,
                ..
            } => {
                let earlier_state = EarlierState {
                    is_unconfirmed: unconfirmed_start.is_some(),
                    ..progress.summarize(format_version, &ratchet)
                };
                (earlier_state, ledger_mark)
            }
        }
    }
}

/// The fields that versions 2 to 4 share.
#[derive(BorshDeserialize)]
pub(super) struct Progress<A> {
    last_outcome: Option<Certificate<Outcome>>,
    /// By subject, for the next round.
    acceptors: BTreeMap<u8, A>,
    _registry: (Incarnation, bool, [Option<Registration>; 4]),
    watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
}

impl<A> Progress<A> {
    fn summarize(&self, format_version: u8, ratchet: &Ratchet) -> EarlierState {
        let next_round = ratchet.round;
        let receipted_rounds = (self.watermarks.iter())
            .filter(|(_, watermark)| watermark.statement.members.count > 0)
            .map(|(round, _)| *round);
        let voted_round = (!self.acceptors.is_empty()).then_some(next_round);
        EarlierState {
            format_version,
            next_round,
            first_unused_round: (receipted_rounds.chain(voted_round).max())
                .map_or(next_round, RoundNumber::next),
            last_outcome_digest: (self.last_outcome.as_ref()).map(|last| last.statement.digest()),
            is_unconfirmed: false,
        }
    }
}

// The types below only skip their encodings.

type Incarnation = (u64, u64);

/// The task digest, index, incarnation, host id, boot nonce, signer and signature.
type Registration = (
    Digest,
    u8,
    Incarnation,
    Digest,
    Digest,
    PublicKey,
    Signature,
);

/// The task digest and number, with their votes.
type Ballot = Option<(Digest, u64, [Vote; 3])>;

/// The task digest, round, ballot number and value, with their acknowledgements.
type Lock = (Digest, u64, u64, Value, [([Incarnation; 4], Vote); 3]);

pub(super) type Acceptor = (Ballot, AllowedVote, Option<Lock>);

#[derive(BorshDeserialize)]
#[allow(dead_code, reason = "it only skips its encoding")]
pub(super) enum AllowedVote {
    Any,
    Only(Digest),
    Nothing,
}

#[derive(BorshDeserialize)]
#[allow(dead_code, reason = "it only skips its encoding")]
pub(super) enum Value {
    Release(Option<legacy::Release>),
    Outcome(Outcome),
}

#[derive(BorshDeserialize)]
#[allow(dead_code, reason = "it only skips its encoding")]
pub(super) enum Stage {
    NotStarted,
    Share(Secret),
    Candidate(Secret),
}
