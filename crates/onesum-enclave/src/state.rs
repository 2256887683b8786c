//! What a replica seals together with the log's record.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, RoundNumber, Signed, TaskId};

use crate::EarlierState;
use crate::message::{LedgerMark, Watermark};
use crate::ratchet::Ratchet;

/// A replica's durable state beyond the log.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DurableState {
    /// Present exactly while the log's record is that of a member.
    pub membership: Option<Membership>,
    pub ledger_marks: BTreeMap<TaskId, Signed<LedgerMark>>,
    /// What an earlier release had decided, until the replica adopts a state.
    pub earlier_state: Option<EarlierState>,
}

/// What belongs to one ballot key in one log. A recovery or a replacement erases all of it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Membership {
    /// See [`Status::is_admitted`](crate::message::Status::is_admitted).
    pub is_admitted: bool,
    /// One for each task of the adopted state.
    pub tasks: BTreeMap<TaskId, TaskRecord>,
}

/// A member's durable state in one task.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TaskRecord {
    /// The link of the adopted state's `next_round`.
    pub ratchet: Ratchet,
    pub watermarks: BTreeMap<RoundNumber, Signed<Watermark>>,
    pub unconfirmed_start: Option<Digest>,
    /// See [`TaskStatus::needs_repair`](crate::message::TaskStatus::needs_repair).
    pub needs_repair: bool,
}

impl TaskRecord {
    /// Erases the keys and watermarks of the rounds before `next_round`.
    pub fn advance_to(&mut self, next_round: RoundNumber) {
        self.ratchet.advance_to(next_round);
        self.watermarks = self.watermarks.split_off(&next_round);
    }
}
