//! The rules by which one member takes part in the decision of one log index.
//!
//! Once a quorum holds a lock, its members vote only for that command, or for that of a later lock.
//! Every later lock needs the vote of an honest one among them, so it has the same command.
//! Votes are sealed with the ballot key, so a member never has to infer a vote that it has lost.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable};

use crate::{Ballot, Command, Lock};

/// One member's durable state in the decision of one log index.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptor {
    /// The latest ballot in which the member has voted.
    pub ballot: Ballot,
    /// The digest of the command for which it voted in that ballot.
    pub vote: Option<Digest>,
    /// The lock of the latest ballot that it has seen.
    pub lock: Option<Lock>,
}

impl Acceptor {
    /// Keeps a verified `lock` if it is the latest, and returns whether it is new.
    pub(crate) fn record_lock(&mut self, lock: &Lock) -> bool {
        let is_later = self.get_lock_number() < Some(lock.proposal.ballot_number);
        if is_later {
            self.lock = Some(lock.clone());
        }
        is_later
    }

    /// Enters a verified `ballot` if it is the latest, and returns whether it is new.
    pub(crate) fn enter_ballot(&mut self, ballot: &Ballot) -> bool {
        let is_later = ballot.number > self.ballot.number;
        if is_later {
            (self.ballot, self.vote) = (ballot.clone(), None);
        }
        is_later
    }

    pub(crate) fn get_lock_number(&self) -> Option<u64> {
        self.lock.as_ref().map(|lock| lock.proposal.ballot_number)
    }

    /// Votes for `command` in a verified `ballot`. After `false`, the acceptor must be discarded.
    pub(crate) fn cast_vote(&mut self, ballot: &Ballot, command: &Command) -> bool {
        self.enter_ballot(ballot);
        let digest = command.digest();
        self.ballot.number == ballot.number
            && *self.vote.get_or_insert(digest) == digest
            && (self.lock.iter()).all(|lock| lock.proposal.command == *command)
    }

    /// Holds a verified `lock`. After `false`, the acceptor must be discarded.
    pub(crate) fn hold_lock(&mut self, lock: &Lock) -> bool {
        self.record_lock(lock);
        self.ballot.number <= lock.proposal.ballot_number
            && (self.lock.iter()).all(|held| held.proposal == lock.proposal)
    }
}
