//! The record of a genesis, roster change or recovery, which devices verify.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::legacy::SignedEpoch;
use crate::{Digest, Hashable, Outcome, PublicKey, Roster, RoundNumber, Task, TaskId, Vote};

/// The limit on the number of tasks.
pub const MAX_TASK_COUNT: usize = 64;

/// The limit on a link's `deleted_tasks`.
pub const MAX_DELETED_TASK_COUNT: usize = 1_024;

/// The number of round numbers that belong to each `recovery_count`.
pub const ROUNDS_PER_RECOVERY: u64 = 1_000_000_000;

/// Returns the rounds that a log with `recovery_count` may decide.
pub fn get_round_range(recovery_count: u32) -> RangeInclusive<RoundNumber> {
    let offset = u64::from(recovery_count) * ROUNDS_PER_RECOVERY;
    RoundNumber(offset + 1)..=RoundNumber(offset + ROUNDS_PER_RECOVERY)
}

/// The event that creates a link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkKind {
    /// The first link. Every replica signs it.
    Genesis(Genesis),
    /// The log decided a new roster. A quorum of the previous roster signs the link.
    RosterChange,
    /// A new log continues from a certified state. Every replica that is not absent signs the link.
    Recovery {
        /// The digest of that state.
        base_digest: Digest,
        /// The replicas that take no part, in strictly ascending order.
        #[borsh(deserialize_with = "crate::codec::read_bytes")]
        absent_indexes: Vec<u8>,
        /// Random, so that two copies of one deployment recover to different links.
        nonce: [u8; 32],
    },
}

/// What a deployment's log starts from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    /// The recoveries under earlier releases. No other such epoch counts after the genesis.
    pub earlier_epochs: Vec<SignedEpoch>,
    /// The first tasks. The first has the deployment's id.
    pub tasks: Vec<GenesisTask>,
    /// A delegate without limits, until the first policy. A policy can only follow the genesis.
    pub delegate_key: Option<PublicKey>,
    /// Zero in the first attempt. It is random in each later one, so that two copies of one deployment
    /// propose different links.
    pub nonce: [u8; 32],
}

impl Genesis {
    /// Describes a deployment with `task` alone, which is new or at an earlier release's last epoch.
    ///
    /// `last_outcome` is that release's last. A `first_round` above the round after it leaves a gap.
    pub fn continue_task(
        task: &Task,
        last_outcome: Option<&Outcome>,
        first_round: RoundNumber,
    ) -> Self {
        let epoch_start = task.parameters().first_round;
        let last_outcome =
            last_outcome.filter(|last| last.round() >= epoch_start || task.epoch().is_none());
        let epoch_digest = task.epoch().map(|epoch| epoch.last_outcome_digest);
        let first_task = GenesisTask {
            spec_digest: task.spec_digest(),
            gap_start: last_outcome.map_or(epoch_start, |last| last.round().next()),
            first_round,
            last_outcome_digest: (last_outcome.map(Outcome::digest).or(epoch_digest))
                .unwrap_or_default(),
        };
        Self {
            earlier_epochs: task.to_chain().legacy_epochs().to_vec(),
            tasks: vec![first_task],
            delegate_key: None,
            nonce: [0; 32],
        }
    }
}

/// Where one task starts, or continues after an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisTask {
    /// See [`Task::spec_digest`].
    pub spec_digest: Digest,
    /// The first round without a known outcome.
    pub gap_start: RoundNumber,
    /// The first round of the log, unless `recovery_count` requires a later one.
    pub first_round: RoundNumber,
    /// The digest of the last known outcome, or zero.
    pub last_outcome_digest: Digest,
}

/// Where one task stands when a link is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    /// The task.
    pub task_id: TaskId,
    /// Its first round under the link.
    pub first_round: RoundNumber,
    /// Its first round without a known outcome.
    pub gap_start: RoundNumber,
    /// The digest of its last known outcome, or zero.
    pub last_outcome_digest: Digest,
}

impl Boundary {
    /// Returns where a task starts that is created under a link with `recovery_count`.
    pub(crate) fn for_new_task(task_id: TaskId, recovery_count: u32) -> Self {
        Self {
            task_id,
            first_round: *get_round_range(recovery_count).start(),
            gap_start: RoundNumber::FIRST,
            last_outcome_digest: Digest::default(),
        }
    }

    /// The rounds in which an existing certificate stands, and every other round counts as aborted.
    pub fn gap(&self) -> Range<RoundNumber> {
        self.gap_start..self.first_round
    }
}

/// What two owners sign, and what a host's permit names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkProposal {
    /// The digest of the previous link, or the deployment id for a genesis.
    pub previous_digest: Digest,
    /// That of the previous link for a roster change, and higher for a recovery.
    pub recovery_count: u32,
    /// The roster that is valid from this link on.
    pub roster: Roster,
    /// The event.
    pub kind: LinkKind,
}

impl Hashable for LinkProposal {
    const CONTEXT: &'static str = "onesum v3 link proposal";
}

impl LinkProposal {
    /// The replicas whose votes do not count.
    pub fn absent_indexes(&self) -> &[u8] {
        match &self.kind {
            LinkKind::Recovery { absent_indexes, .. } => absent_indexes,
            LinkKind::Genesis(_) | LinkKind::RosterChange => &[],
        }
    }
}

/// A proposal, with the values that the replicas add.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// What the owners signed.
    pub proposal: LinkProposal,
    /// The `log_index` of the first state under this link.
    pub log_index: u64,
    /// The digest of that state's `ballot_keys`. With it, a link determines its first state.
    pub members_digest: Digest,
    /// Each task's boundary, by strictly ascending task id.
    pub boundaries: Vec<Boundary>,
    /// Each task that was deleted under the previous link, with the round after its last.
    pub deleted_tasks: Vec<(TaskId, RoundNumber)>,
}

impl Hashable for Link {
    const CONTEXT: &'static str = "onesum v3 link";
}

impl Link {
    /// Builds the link whose first state has `log_index` and `ballot_keys`.
    pub fn new(
        proposal: LinkProposal,
        log_index: u64,
        ballot_keys: &[Option<PublicKey>],
        boundaries: Vec<Boundary>,
    ) -> Self {
        Self {
            proposal,
            log_index,
            members_digest: Digest::hash_in_context("onesum v3 members", &ballot_keys),
            boundaries,
            deleted_tasks: Vec::new(),
        }
    }

    /// Returns the boundary of `task_id`.
    pub fn find_boundary(&self, task_id: TaskId) -> Option<&Boundary> {
        (self.boundaries.iter()).find(|boundary| boundary.task_id == task_id)
    }

    /// Whether no round belongs both to this link and to one up to `previous`, and only a genesis or
    /// a recovery skips rounds.
    pub(crate) fn has_valid_boundaries(&self, previous: Option<&Self>) -> bool {
        let rounds = get_round_range(self.proposal.recovery_count);
        let is_valid = |boundary: &Boundary| {
            let earlier = previous.and_then(|link| link.find_boundary(boundary.task_id));
            let min_round = earlier.map_or(RoundNumber::FIRST, |earlier| earlier.first_round);
            (min_round..=boundary.first_round).contains(&boundary.gap_start)
                && match self.proposal.kind {
                    LinkKind::Genesis(_) => rounds.contains(&boundary.first_round),
                    LinkKind::RosterChange => boundary.gap().is_empty(),
                    LinkKind::Recovery { .. } => boundary.first_round == *rounds.start(),
                }
        };
        self.boundaries.len() <= MAX_TASK_COUNT
            && self.deleted_tasks.len() <= MAX_DELETED_TASK_COUNT
            && (self.boundaries).is_sorted_by(|left, right| left.task_id < right.task_id)
            && self.boundaries.iter().all(is_valid)
    }
}

/// A link with the signatures of the previous link's authorities.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLink {
    /// It is unverified until a [`LinkChain`](crate::LinkChain) accepts it.
    pub link: Link,
    /// Two owners' signatures on the link's proposal.
    pub owner_votes: Vec<Vote>,
    /// The replicas' signatures on the link.
    pub replica_votes: Vec<Vote>,
}
