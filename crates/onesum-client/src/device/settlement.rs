//! Decides from certificates whether a released set holds an attempt. No network I/O.
//!
//! An attempt counts against the privacy budget from its preparation on. It is refunded only if the enclave
//! certifies that it released no set with the device. No reply of an aggregator and no gap proves that.
//! The same certificate frees an evaluation, and an update that was refused for its size, for another
//! round. `journal/budget-refunds.md` gives the reasons.

use std::time::Duration;

use onesum_protocol::api::{build_members_path, build_outcome_path};
use onesum_protocol::{
    AbortReason, Digest, Document, Hashable, MemberList, MemberSet, Outcome, ReceiptStatement,
    RoundNumber, Task, Verdict, Version,
};
use serde::{Deserialize, Serialize};

use super::{Attempt, History};
use crate::compute_list_size;
use crate::open_round::DEFAULT_UPLINK_BYTES_PER_SECOND;

/// Bounds the requests for [`Evidence`] that one check-in or one search for the open round makes.
pub const MAX_EVIDENCE_REQUEST_COUNT: usize = 8;

/// Bounds the time that those requests take.
pub const MAX_SETTLEMENT_TIME: Duration = Duration::from_secs(15);

/// What a device knows about the release of an attempt's entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptStatus {
    /// The round's outcome is unknown, and the device has no receipt.
    Prepared,
    /// The same, and the upload got a proxy's status 413.
    #[serde(alias = "awaiting_outcome")]
    SizeRefused,
    /// The round's outcome is unknown, and the device is taken to be a member.
    #[default]
    Saved,
    /// The round released this set, whose list may lack the device.
    #[allow(
        missing_docs,
        reason = "three fields are the outcome's, and the last selects `Void`"
    )]
    AwaitingMembers {
        count: u32,
        root: Digest,
        list_digest: Digest,
        frees_update: bool,
    },
    /// A released set may hold the entry, and the device asks for no more evidence.
    Spent,
    /// No released set holds the entry, so it costs no privacy budget.
    Refunded,
    /// The same, and its update may join another round.
    Void,
}

impl AttemptStatus {
    /// Whether no released set holds the entry. That is final.
    pub fn is_refunded(self) -> bool {
        matches!(self, Self::Refunded | Self::Void)
    }

    fn from_refund(frees_update: bool) -> Self {
        match frees_update {
            true => Self::Void,
            false => Self::Refunded,
        }
    }
}

/// A file that settles the attempts of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Evidence {
    /// The outcome. Pass it to [`record_progress`](crate::record_progress).
    Outcome { round: RoundNumber },
    /// The member list of at most `size` bytes. Pass it to [`Settlement::from_member_list`].
    Members {
        round: RoundNumber,
        list_digest: Digest,
        size: usize,
    },
}

impl Evidence {
    /// The round.
    pub fn round(&self) -> RoundNumber {
        let (Self::Outcome { round } | Self::Members { round, .. }) = *self;
        round
    }

    /// The file's path, after [`Trust::build_base_path`](onesum_protocol::Trust::build_base_path).
    pub fn build_path(&self) -> String {
        match *self {
            Self::Outcome { round } => build_outcome_path(round),
            Self::Members { round, .. } => build_members_path(round),
        }
    }
}

/// What a device has learned about its attempts, other than an outcome or a receipt.
#[derive(Clone, Debug)]
pub enum Settlement {
    /// The upload of the entry with this digest was refused for its size.
    SizeRefusal(Digest),
    /// A member list. It settles only the attempts whose certified set it is.
    Members(MemberList),
    /// The evidence of this round, in the epoch with this task digest, does not exist or is invalid.
    NoEvidence(Digest, RoundNumber),
}

impl Settlement {
    /// Returns what the file with the certified `list_digest` of `round` establishes.
    pub fn from_member_list(task: &Task, round: RoundNumber, encoded_list: &[u8]) -> Self {
        MemberList::from_bytes(encoded_list)
            .map_or_else(|_| Self::from_absence(task, round), Self::Members)
    }

    /// Returns what an [absence claim](crate::RequestError::is_absence_claim) for `round` establishes.
    pub fn from_absence(task: &Task, round: RoundNumber) -> Self {
        Self::NoEvidence(task.for_round(round).digest(), round)
    }
}

impl History {
    /// Lists the evidence that the device lacks, latest round first. `pending_round` is the first without an
    /// outcome. A member list is omitted if its download would take over `max_time`.
    ///
    /// With noise, the list depends on no training result, since a server sees the requests.
    pub fn list_missing_evidence(
        &self,
        task: &Task,
        pending_round: RoundNumber,
        open_round: RoundNumber,
        max_time: Duration,
    ) -> Vec<Evidence> {
        let max_size = max_time.as_secs_f64() * DEFAULT_UPLINK_BYTES_PER_SECOND as f64;
        let find_evidence = |attempt: &Attempt| {
            let round = attempt.round;
            if attempt.descriptor_digest.is_none()
                || attempt.task_digest != task.for_round(round).digest()
            {
                return None;
            }
            match attempt.status {
                AttemptStatus::Prepared | AttemptStatus::Saved
                    if round < pending_round
                        && (attempt.zcdp.is_some() || attempt.is_evaluation) =>
                {
                    Some(Evidence::Outcome { round })
                }
                // An abort frees this update, and a phone checks only the rounds of its receipts.
                AttemptStatus::Prepared
                    if round < pending_round && attempt.is_exact_training_result() =>
                {
                    Some(Evidence::Outcome { round })
                }
                // The app is about to repeat this update, so its outcome is worth a wait.
                AttemptStatus::SizeRefused if round < open_round => {
                    Some(Evidence::Outcome { round })
                }
                AttemptStatus::AwaitingMembers {
                    count, list_digest, ..
                } => {
                    let size = compute_list_size(count);
                    (size as f64 <= max_size).then_some(Evidence::Members {
                        round,
                        list_digest,
                        size,
                    })
                }
                _ => None,
            }
        };
        let mut missing: Vec<_> = (self.0.iter().rev()).filter_map(find_evidence).collect();
        missing.dedup();
        missing
    }

    /// Settles the attempts in the round of the verified `outcome`. Returns whether any changed.
    pub fn apply_outcome(&mut self, outcome: &Outcome) -> bool {
        let descriptor_digest = outcome.descriptor.digest();
        let released = match outcome.verdict {
            Verdict::Published { .. } => Release::Members,
            Verdict::Aborted { reason, released } => match released {
                Some(set) if set == outcome.members => Release::Members,
                // A version 1 abort does not record its release.
                None if outcome.version != Version::V1 || reason == AbortReason::TooFewMembers => {
                    Release::Nothing
                }
                _ => Release::UnlistedSet,
            },
        };
        let has_size_refusal = self.0.iter().any(|attempt| {
            attempt.status == AttemptStatus::SizeRefused && attempt.is_in_round(descriptor_digest)
        });
        self.update_round(outcome.descriptor.task_digest, outcome.round(), |attempt| {
            let frees_update = has_size_refusal || attempt.is_evaluation;
            // A list has 240 bytes a member, which an evaluation is not worth.
            let needs_list = has_size_refusal
                || (attempt.status == AttemptStatus::Prepared && attempt.zcdp.is_some());
            match released {
                // Another start of a copy of the deployment has this outcome.
                _ if !attempt.is_in_round(descriptor_digest) => AttemptStatus::Spent,
                Release::Nothing => AttemptStatus::from_refund(frees_update),
                Release::Members
                    if matches!(attempt.status, AttemptStatus::AwaitingMembers { .. }) =>
                {
                    attempt.status
                }
                Release::Members if needs_list => AttemptStatus::AwaitingMembers {
                    count: outcome.members.count,
                    root: outcome.members.root,
                    list_digest: outcome.list_digest,
                    frees_update,
                },
                Release::Members | Release::UnlistedSet => AttemptStatus::Spent,
            }
        })
    }

    /// Records that the device is a member of the round of `receipt`. Returns whether any attempt changed.
    pub fn apply_receipt(&mut self, receipt: &ReceiptStatement) -> bool {
        self.update_round(
            receipt.task_digest,
            receipt.round,
            |attempt| match attempt.status {
                AttemptStatus::Prepared | AttemptStatus::SizeRefused => AttemptStatus::Saved,
                AttemptStatus::AwaitingMembers { .. } => AttemptStatus::Spent,
                status => status,
            },
        )
    }

    /// Returns whether any attempt changed.
    pub fn apply_settlement(&mut self, settlement: &Settlement) -> bool {
        match settlement {
            Settlement::SizeRefusal(entry_digest) => {
                self.update_attempts(|attempt| match attempt.status {
                    AttemptStatus::Prepared if attempt.entry_digest == *entry_digest => {
                        AttemptStatus::SizeRefused
                    }
                    status => status,
                })
            }
            Settlement::Members(members) => {
                let set = members.to_set();
                self.update_attempts(|attempt| match (attempt.status, attempt.device_id) {
                    (
                        AttemptStatus::AwaitingMembers {
                            count,
                            root,
                            frees_update,
                            ..
                        },
                        device_id,
                    ) if set == (MemberSet { count, root }) => {
                        match device_id.is_some_and(|id| members.find_entry(id).is_none()) {
                            true => AttemptStatus::from_refund(frees_update),
                            false => AttemptStatus::Spent,
                        }
                    }
                    (status, _) => status,
                })
            }
            &Settlement::NoEvidence(task_digest, round) => {
                self.update_round(task_digest, round, |_| AttemptStatus::Spent)
            }
        }
    }

    fn update_round(
        &mut self,
        task_digest: Digest,
        round: RoundNumber,
        choose_status: impl Fn(&Attempt) -> AttemptStatus,
    ) -> bool {
        self.update_attempts(|attempt| {
            match (attempt.task_digest, attempt.round) == (task_digest, round) {
                true => choose_status(attempt),
                false => attempt.status,
            }
        })
    }

    fn update_attempts(&mut self, choose_status: impl Fn(&Attempt) -> AttemptStatus) -> bool {
        let mut has_changed = false;
        for attempt in (self.0.iter_mut()).filter(|attempt| !attempt.status.is_refunded()) {
            let status = choose_status(attempt);
            has_changed |= std::mem::replace(&mut attempt.status, status) != status;
        }
        has_changed
    }
}

/// What an outcome says about the set whose sum the aggregator could unmask.
#[derive(Clone, Copy)]
enum Release {
    Nothing,
    /// The set of the outcome's member list.
    Members,
    UnlistedSet,
}
