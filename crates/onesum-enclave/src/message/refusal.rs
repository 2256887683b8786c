//! Why a replica did not carry out a request.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DeviceId, Digest, MemberSet, ModelDigest, RoundNumber, Signed, Task};

use super::{EpochId, LedgerMark};

/// Why a replica did not carry out a request. A refusal spends no vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("{0}")]
    Malformed(String),
    #[error("the replica cannot store its state: {0}")]
    StorageFailed(String),
    #[error("the replica belongs to another deployment; check its trust file")]
    OtherDeployment,
    #[error("the call reached replica {0}; enclave_urls must list each replica once, by index")]
    OtherReplica(u8),
    #[error("the replica's ballot key is not that of a member")]
    NotMember,
    #[error("the replica has not caught up from other members since it started or joined")]
    NotCaughtUp,
    #[error(
        "catch-up needs statuses for this start's boot nonce from enough other admitted members of the replica's epoch"
    )]
    InvalidStatus,
    #[error("the replica is in epoch {} of link {}, which is not the caller's", .0.number, .0.link_digest)]
    OtherEpoch(EpochId),
    #[error("no task has this task_id")]
    UnknownTask,
    #[error(
        "the task's spec_digest is neither that of the replica's trust file nor that of a created task"
    )]
    UnknownSpec,
    #[error("the replica is still waiting for the outcome of round {next_round}")]
    Behind { next_round: RoundNumber },
    #[error("the round has an outcome; the replica's next round is {next_round}")]
    RoundFinished { next_round: RoundNumber },
    #[error("the replica's index is not below the round's seed_count of {seed_count}")]
    IndexWithoutSeeds { seed_count: u8 },
    #[error("the replica holds {} entries that are not the requested set", .0.count)]
    NeedEntries(MemberSet),
    #[error("the replica has no usable envelope for {} members", .0.len())]
    NeedSeeds(Vec<u32>),
    #[error("batch {index} of the request is invalid: {reason}")]
    InvalidBatch { index: u32, reason: String },
    #[error("device {0} is already a member")]
    DuplicateDevice(DeviceId),
    #[error("the round's earlier entries signed the model {0}")]
    OtherModel(ModelDigest),
    #[error("the set has {count} members; a release needs {min_member_count} to {max_clients}")]
    MemberCountOutOfRange {
        count: u32,
        min_member_count: u32,
        max_clients: u32,
    },
    #[error("the release does not have the descriptor, model and summed rows of its members")]
    ReleaseMismatch,
    #[error("the outcome's verdict does not agree with its member count and the round's release")]
    UnjustifiedVerdict,
    #[error("the replica's state has no decision to release a set in this round")]
    NoRelease,
    #[error("the recipient is not the round key of another member: {0}")]
    UntrustedRecipient(String),
    #[error(
        "the replica's host has not permitted the recovery {proposal_digest}; if the owners have recovered the deployment without this replica, run `onesum permit FILE` on its host"
    )]
    RecoveryNotPermitted { proposal_digest: Digest },
    #[error("the genesis does not continue the replica's state of an earlier release: {0}")]
    EarlierState(String),
    #[error(
        "other rounds take the memory for accumulators; a closed round gets it once those are released"
    )]
    AccumulatorsFull,
    #[error("the replica's host has rebooted, and its state is not confirmed yet")]
    Unconfirmed,
    #[error(
        "the replica's ledger mark is not the one that mark_digest names, so another ledger may have been activated"
    )]
    OtherLedgerMark(Box<Signed<LedgerMark>>),
}

impl Refusal {
    pub(crate) fn from_member_count(count: u32, task: &Task) -> Self {
        Self::MemberCountOutOfRange {
            count,
            min_member_count: task.parameters().min_member_count,
            max_clients: task.parameters().max_clients,
        }
    }

    /// Refuses a list that has more than `max_count` of `item_name`.
    pub(crate) fn check_count(item_name: &str, count: usize, max_count: usize) -> Result<(), Self> {
        if count > max_count {
            return Err(Self::Malformed(format!(
                "the request has {count} {item_name}; the limit is {max_count}"
            )));
        }
        Ok(())
    }
}
