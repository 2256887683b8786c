//! What a replica reports about itself, to aggregators and to its peers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_log::{LogState, VerifiedState};
use onesum_protocol::{
    Attestation, Digest, Hashable, PublicKey, ReplicaSet, RoundNumber, Signed, TaskId,
};

use super::{LedgerMark, Watermark};

/// Counts the peers from which a replica catches up. They include another member of every quorum.
pub fn count_required_peers(replica_set: ReplicaSet) -> usize {
    replica_set.spare_count() + 1
}

/// Names one set of members. Every join, roster change and recovery begins another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochId {
    /// The latest link, which distinguishes the logs of two copies of a deployment.
    pub link_digest: Digest,
    /// The log's `epoch`.
    pub number: u64,
}

impl EpochId {
    /// Returns the epoch of `state`.
    pub fn from_state(state: &LogState) -> Self {
        Self {
            link_digest: state.link_digest,
            number: state.epoch,
        }
    }
}

/// Which certified state a replica has adopted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    /// The state's digest.
    pub state_digest: Digest,
    /// Its `recovery_count`.
    pub recovery_count: u32,
    /// Its `log_index`.
    pub log_index: u64,
    /// Its epoch.
    pub epoch: EpochId,
}

impl LogPosition {
    /// Returns the position of `verified`.
    pub fn from_state(verified: &VerifiedState) -> Self {
        let state = verified.state();
        Self {
            state_digest: verified.digest(),
            recovery_count: state.recovery_count,
            log_index: state.log_index,
            epoch: EpochId::from_state(state),
        }
    }
}

/// What one process of a replica may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Its ballot key is no member's. It adopts states and makes offers.
    Outsider,
    /// Another process took its index. It makes no offer until it is restarted.
    Replaced,
    /// A member that has yet to catch up. It refuses only swaps.
    Starting,
    /// A member that has caught up since its start, and since it became a member of this log.
    Voter,
}

/// The answer to [`Request::GetStatus`](super::Request::GetStatus).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusReply {
    /// The platform's statement about the process and its ballot key.
    pub attestation: Signed<Attestation>,
    /// The challenge that statuses must carry to catch this replica up. It is new at each start.
    pub boot_nonce: Digest,
    /// The status, signed with that ballot key.
    pub status: Signed<Status>,
}

impl StatusReply {
    /// Returns the status if a process that `platform_key` attests signed it for `challenge`.
    pub fn verify(&self, platform_key: PublicKey, challenge: Digest) -> Option<&Status> {
        let attestation = self.attestation.verify(&[platform_key]).ok()?;
        let status = self.status.verify(&[attestation.ballot_key]).ok()?;
        let is_valid = status.challenge == challenge
            && status.deployment_id == attestation.deployment_id
            && status.replica_index == attestation.replica_index;
        is_valid.then_some(status)
    }
}

/// What a replica knows beyond its certified state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The task digest of the first trust file.
    pub deployment_id: Digest,
    /// The signer's index.
    pub replica_index: u8,
    /// The request's challenge.
    pub challenge: Digest,
    /// What the process may do.
    pub role: Role,
    /// `None` until the replica has adopted a state.
    pub position: Option<LogPosition>,
    /// Whether its ballot key has completed a catch-up, or signed the genesis or recovery. Otherwise
    /// it may lack a watermark or ledger mark that an earlier member of its index acknowledged.
    pub is_admitted: bool,
    /// Empty unless the replica is a member.
    pub tasks: BTreeMap<TaskId, TaskStatus>,
    /// Each task's ledger mark, once one has been stored.
    pub ledger_marks: BTreeMap<TaskId, Signed<LedgerMark>>,
    /// Whether it was started on a state of an earlier release, and has adopted no state since.
    pub has_earlier_state: bool,
}

impl Hashable for Status {
    const CONTEXT: &'static str = "onesum v8 replica status";
}

impl Status {
    /// Whether any task [needs repair](TaskStatus::needs_repair).
    pub fn needs_repair(&self) -> bool {
        self.tasks.values().any(|task| task.needs_repair)
    }

    /// Returns the status if a member of `state` signed it for `challenge`, in the epoch of `state`.
    pub fn verify<'a>(
        signed: &'a Signed<Self>,
        state: &LogState,
        challenge: Digest,
    ) -> Option<&'a Self> {
        let index = usize::from(signed.statement.replica_index);
        let status = signed.verify(&[(*state.ballot_keys.get(index)?)?]).ok()?;
        let is_valid =
            status.challenge == challenge && status.position?.epoch == EpochId::from_state(state);
        is_valid.then_some(status)
    }
}

/// What a member knows about one task.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskStatus {
    /// The first round without an outcome in the adopted state.
    pub next_round: RoundNumber,
    /// Whether that state has the release decision of `next_round`.
    pub has_release: bool,
    /// The watermarks of unfinished rounds, by ascending round.
    pub watermarks: Vec<Signed<Watermark>>,
    /// The boot nonce of the last start that joined, or whose host could not show that its disk was
    /// not reverted. A catch-up from confirmed peers clears it, and so do the task's devices.
    pub unconfirmed_start: Option<Digest>,
    /// Whether it joined a running log, and no leader has confirmed that it can open the task's seeds.
    pub needs_repair: bool,
}
