//! The public state that the log's commands change.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Boundary, DESCRIPTOR_LOOKAHEAD, Delegate, Descriptor, Digest, Hashable, Link, LinkProposal,
    PublicKey, Release, ReplicaSet, Roster, RoundNumber, SignedPolicy, TaskId, get_round_range,
};

use crate::TaskPlan;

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
    /// The latest policy, if the owners have set one.
    pub policy: Option<SignedPolicy>,
    /// The members' keys, by replica index. An index that was absent from a recovery has none.
    #[borsh(deserialize_with = "read_ballot_keys")]
    pub ballot_keys: Vec<Option<PublicKey>>,
    /// The number of tasks that were ever created.
    pub created_task_count: u64,
    /// The tasks.
    pub tasks: BTreeMap<TaskId, TaskState>,
    /// The next link's `deleted_tasks`.
    pub deleted_tasks: Vec<(TaskId, RoundNumber)>,
    /// The delegate of the genesis. It counts until the first policy.
    pub first_delegate: Option<Delegate>,
}

/// Bounds the list, since each byte of its encoding can take 33 bytes of a replica's memory.
fn read_ballot_keys(reader: &mut impl io::Read) -> io::Result<Vec<Option<PublicKey>>> {
    let key_count = u32::deserialize_reader(reader)?;
    if key_count > ReplicaSet::FourOfSix.replica_count().into() {
        return Err(io::Error::other(
            "ballot_keys has more entries than a roster",
        ));
    }
    (0..key_count)
        .map(|_| Option::deserialize_reader(reader))
        .collect()
}

impl Hashable for LogState {
    const CONTEXT: &'static str = "onesum v1 log state";
}

impl LogState {
    /// Whether `ballot_key` is the key of the member at `replica_index`.
    pub fn has_member(&self, replica_index: u8, ballot_key: PublicKey) -> bool {
        self.ballot_keys.get(usize::from(replica_index)) == Some(&Some(ballot_key))
    }

    /// Lists the delegates of the policy, or else of the genesis.
    pub fn list_delegates(&self) -> &[Delegate] {
        (self.policy.as_ref()).map_or(self.first_delegate.as_slice(), |signed| {
            &signed.policy.delegates
        })
    }

    /// Whether this state comes after `other`, if both are of one deployment.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.recovery_count, self.log_index) > (other.recovery_count, other.log_index)
    }

    /// Returns the descriptor of `round`, if it is described and has no outcome.
    pub fn find_descriptor(&self, task_id: TaskId, round: RoundNumber) -> Option<&Descriptor> {
        (self.tasks.get(&task_id)?.descriptors.iter()).find(|descriptor| descriptor.round == round)
    }

    /// Lists the boundaries of a link that follows this state, with `recovery_count`.
    pub(crate) fn list_boundaries(&self, recovery_count: u32) -> Vec<Boundary> {
        let min_round = *get_round_range(recovery_count).start();
        (self.tasks.iter())
            .map(|(&task_id, task)| Boundary {
                task_id,
                first_round: task.next_round.max(min_round),
                gap_start: task.next_round,
                last_outcome_digest: task.last_outcome_digest,
            })
            .collect()
    }

    /// Builds the link under which this is the first state, and moves `deleted_tasks` into it.
    pub(crate) fn build_link(&mut self, proposal: LinkProposal, boundaries: Vec<Boundary>) -> Link {
        Link {
            deleted_tasks: std::mem::take(&mut self.deleted_tasks),
            ..Link::new(proposal, self.log_index, &self.ballot_keys, boundaries)
        }
    }

    /// Describes each task's missing rounds, with selection seeds that derive from `entropy`.
    pub(crate) fn describe_rounds(&mut self, entropy: Digest) {
        let rounds = get_round_range(self.recovery_count);
        for (&task_id, task) in &mut self.tasks {
            for offset in task.descriptors.len() as u64..DESCRIPTOR_LOOKAHEAD {
                let round = task.next_round.advance_by(offset);
                let is_planned = task.last_round.is_none_or(|last| round <= last);
                task.descriptors
                    .extend((is_planned && rounds.contains(&round)).then(|| {
                        Descriptor {
                            task_digest: task_id.0,
                            spec_digest: task.spec_digest,
                            round,
                            seed_count: self.ballot_keys.len() as u8,
                            selection_seed: Digest::hash_in_context(
                                "onesum v1 log selection seed",
                                &(entropy, task_id, round),
                            )
                            .0,
                        }
                    }));
            }
            task.drop_unused_spec();
        }
    }
}

/// One task's progress.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskState {
    /// The digest of the spec of the rounds that are described from now on.
    pub spec_digest: Digest,
    /// The first round without an outcome.
    pub next_round: RoundNumber,
    /// The descriptors of `next_round` and the seven rounds after it.
    pub descriptors: Vec<Descriptor>,
    /// The decision on `next_round`: a release, or that it has none.
    pub release: Option<Option<Release>>,
    /// The digest of the latest known outcome, or zero.
    pub last_outcome_digest: Digest,
    /// Whether the log decided that outcome, so that a certified state has its certificate.
    pub has_outcome: bool,
    /// `None` for a task of the genesis, whose spec is in the trust file and cannot change.
    pub plan: Option<TaskPlan>,
    /// Once the task is retired, no round after this one is described.
    pub last_round: Option<RoundNumber>,
}
