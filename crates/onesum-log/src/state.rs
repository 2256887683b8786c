//! The public state that the log's commands change.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, Hashable, PublicKey, RoundNumber};

use crate::{Roster, Vote};

/// The limit on the number of tasks.
pub const MAX_TASK_COUNT: usize = 64;

/// The limit on the length of a [`Payload`], in bytes.
pub const MAX_PAYLOAD_SIZE: usize = 1_024;

/// The number of round numbers that belong to each `recovery_count`.
pub const ROUNDS_PER_RECOVERY: u64 = 1_000_000_000;

/// Returns the rounds that a log with `recovery_count` may decide.
pub(crate) fn get_round_range(recovery_count: u32) -> RangeInclusive<RoundNumber> {
    let offset = u64::from(recovery_count) * ROUNDS_PER_RECOVERY;
    RoundNumber(offset + 1)..=RoundNumber(offset + ROUNDS_PER_RECOVERY)
}

/// The state at one index of the log. It holds nothing secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    /// The digest of the latest link.
    pub link_digest: Digest,
    /// That link's `recovery_count`.
    pub recovery_count: u32,
    /// The number of commands and recoveries since the genesis.
    pub log_index: u64,
    /// The number of joins, roster changes and recoveries since the genesis.
    pub epoch: u64,
    /// The current roster.
    pub roster: Roster,
    /// The members' keys, by replica index. An index that was absent from a recovery has none.
    pub ballot_keys: Vec<Option<PublicKey>>,
    /// The number of tasks that were ever created.
    pub created_task_count: u64,
    /// The tasks.
    pub tasks: BTreeMap<TaskId, TaskState>,
}

impl Hashable for LogState {
    const CONTEXT: &'static str = "onesum v1 log state";
}

impl LogState {
    /// Whether `ballot_key` is the key of the member at `replica_index`.
    pub fn has_member(&self, replica_index: u8, ballot_key: PublicKey) -> bool {
        self.ballot_keys.get(usize::from(replica_index)) == Some(&Some(ballot_key))
    }

    /// Whether this state comes after `other`, if both are of one deployment.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.recovery_count, self.log_index) > (other.recovery_count, other.log_index)
    }

    /// Describes each task's missing rounds, with selection seeds that derive from `entropy`.
    pub(crate) fn describe_rounds(&mut self, entropy: Digest) {
        let rounds = get_round_range(self.recovery_count);
        for (&task_id, task) in &mut self.tasks {
            for offset in task.descriptors.len() as u64..DESCRIPTOR_LOOKAHEAD {
                let round = task.next_round.advance_by(offset);
                task.descriptors
                    .extend(rounds.contains(&round).then(|| Descriptor {
                        task_id,
                        spec_digest: task.spec_digest,
                        round,
                        seed_count: self.ballot_keys.len() as u8,
                        selection_seed: Digest::hash_in_context(
                            "onesum v1 log selection seed",
                            &(entropy, task_id, round),
                        ),
                    }));
            }
        }
    }
}

/// A task's permanent identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TaskId(pub Digest);

impl TaskId {
    /// Computes the id of a task that is created after `created_task_count` others, under
    /// `link_digest`. For a task of the genesis, `link_digest` is the deployment id.
    pub fn compute(spec_digest: Digest, created_task_count: u64, link_digest: Digest) -> Self {
        let origin = (spec_digest, created_task_count, link_digest);
        Self(Digest::hash_in_context("onesum v1 log task id", &origin))
    }
}

/// One task's progress.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskState {
    /// The digest of the task's parameters.
    pub spec_digest: Digest,
    /// The first round without an outcome.
    pub next_round: RoundNumber,
    /// The descriptors of `next_round` and the seven rounds after it.
    pub descriptors: Vec<Descriptor>,
    /// The decided release of `next_round`.
    pub release: Option<Payload>,
    /// The digest of the latest [`Outcome`].
    pub last_outcome_digest: Option<Digest>,
}

/// What is fixed about a round. It names no key, so it survives every change of replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    /// The task.
    pub task_id: TaskId,
    /// The digest of the task's parameters.
    pub spec_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The number of replicas when the round was described. A higher index must get no seed.
    pub seed_count: u8,
    /// The seed that selects the round's devices.
    pub selection_seed: Digest,
}

/// An encoded release or verdict of at most [`MAX_PAYLOAD_SIZE`] bytes, which only a
/// [`Host`](crate::Host) interprets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Payload(Vec<u8>);

impl Payload {
    /// Wraps `bytes`, unless they exceed [`MAX_PAYLOAD_SIZE`].
    pub fn new(bytes: Vec<u8>) -> Option<Self> {
        (bytes.len() <= MAX_PAYLOAD_SIZE).then_some(Self(bytes))
    }

    /// The encoded value.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(Vec::deserialize_reader(reader)?)
            .ok_or_else(|| io::Error::other(format!("a payload exceeds {MAX_PAYLOAD_SIZE} bytes")))
    }
}

/// How a round ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// The round's descriptor.
    pub descriptor: Descriptor,
    /// The digest of the task's previous outcome.
    pub previous_digest: Option<Digest>,
    /// The verdict.
    pub verdict: Payload,
}

impl Hashable for Outcome {
    const CONTEXT: &'static str = "onesum v1 log outcome";
}

/// The statement that the votes on an outcome sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkedOutcome {
    /// The link under which the outcome was decided.
    pub link_digest: Digest,
    /// The outcome.
    pub outcome: Outcome,
}

impl Hashable for LinkedOutcome {
    const CONTEXT: &'static str = "onesum v1 log linked outcome";
}

/// An outcome with a quorum's votes. [`OutcomeProof`](crate::OutcomeProof) verifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeCertificate {
    /// What the votes sign.
    pub statement: LinkedOutcome,
    /// Signatures by the voting keys of the statement's link.
    pub votes: Vec<Vote>,
}
