//! The log's commands. The next state is a function of the state and the command alone.

use std::{io, slice};

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    ChainError, Descriptor, Digest, Hashable, LinkKind, LinkProposal, MAX_TASK_COUNT, Outcome,
    PolicyError, Release, RequiredSigners, Roster, RosterError, RoundNumber, Signed, SignedPolicy,
    TaskId, TaskRequest, Version, Vote, VoteError,
};

use crate::offer::apply_offers;
use crate::successor::NewStatement;
use crate::{LogState, Offer, OfferError, Successor, TaskChangeError, TaskState, VerifiedState};

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "releases and outcomes are almost all commands"
)]
pub enum Command {
    /// Decides which set's key a round releases, or that it releases none.
    Release {
        /// The task.
        task_id: TaskId,
        /// The task's `next_round`.
        round: RoundNumber,
        /// The release, or `None` if the round releases nothing.
        release: Option<Release>,
    },
    /// Ends a round that has a release decision, and describes the eighth round after it.
    Outcome {
        /// How the task's `next_round` ends.
        outcome: Box<Outcome>,
        /// The signatures of a quorum of members on the round's [`SeedShare`].
        seed_shares: Vec<Vote>,
    },
    /// Replaces the ballot key of one index.
    Join(Box<Offer>),
    /// Replaces the roster, and creates a link.
    ChangeRoster(Box<RosterChange>),
    /// Replaces the policy with a higher version that the current owners signed under the last link.
    SetPolicy(Box<SignedPolicy>),
    /// Creates, reshapes or retires a task.
    ChangeTask {
        /// A delegate's request.
        request: Box<Signed<TaskRequest>>,
        /// For a creation, the signatures of a quorum of members on [`LogState::to_creation_share`].
        seed_shares: Vec<Vote>,
    },
    /// Removes a retired task that has no round left, with its last outcome's certificate.
    DeleteTask(TaskId),
    /// Applies two or more releases and outcomes in order, or none of them. Their task ids ascend strictly.
    Group(#[borsh(deserialize_with = "read_group")] Vec<Command>),
}

/// Refuses all but releases and outcomes before it decodes them, so that no input makes the decoder recurse.
fn read_group(reader: &mut impl io::Read) -> io::Result<Vec<Command>> {
    let command_count = u32::deserialize_reader(reader)?;
    if command_count as usize > MAX_TASK_COUNT {
        return Err(io::Error::other(CommandError::InvalidGroup));
    }
    let read_command = |_| match u8::deserialize_reader(reader)? {
        tag @ (0 | 1) => Command::deserialize_variant(reader, tag),
        _ => Err(io::Error::other(CommandError::InvalidGroup)),
    };
    (0..command_count).map(read_command).collect()
}

impl Command {
    /// Returns the commands of a group, and otherwise this one.
    pub fn list_parts(&self) -> &[Self] {
        match self {
            Self::Group(commands) => commands,
            _ => slice::from_ref(self),
        }
    }

    /// Returns the task of a release or an outcome.
    pub fn find_round_task(&self) -> Option<TaskId> {
        match self {
            Self::Release { task_id, .. } => Some(*task_id),
            Self::Outcome { outcome, .. } => Some(outcome.descriptor.task_id()),
            _ => None,
        }
    }
}

impl Hashable for Command {
    const CONTEXT: &'static str = "onesum v1 log command";
}

/// The fields of [`Command::ChangeRoster`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterChange {
    /// The next roster.
    pub roster: Roster,
    /// Two current owners' signatures on [`LogState::propose_roster`].
    pub owner_votes: Vec<Vote>,
    /// One offer for each index that gets a new replica, in ascending order.
    pub offers: Vec<Offer>,
}

/// What members sign to contribute to a selection seed.
///
/// It names no state, so an aggregator gets no other shares by deciding other commands first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct SeedShare {
    /// The task.
    pub task_id: TaskId,
    /// The round whose outcome uses the share.
    pub round: RoundNumber,
}

impl SeedShare {
    /// Returns the share of a task's first descriptors. No round has the number 0.
    pub(crate) fn for_creation(task_id: TaskId) -> Self {
        let round = RoundNumber(0);
        Self { task_id, round }
    }
}

pub(crate) fn hash_seed_shares(seed_shares: &[Vote]) -> Digest {
    Digest::hash_in_context("onesum v1 log seed shares", &seed_shares)
}

impl Hashable for SeedShare {
    const CONTEXT: &'static str = "onesum v1 log seed share";
}

impl LogState {
    /// Returns what the owners sign, and the hosts permit, to change to `roster`.
    pub fn propose_roster(&self, roster: &Roster) -> LinkProposal {
        LinkProposal {
            previous_digest: self.link_digest,
            recovery_count: self.recovery_count,
            roster: roster.clone(),
            kind: LinkKind::RosterChange,
        }
    }

    /// Returns the descriptor and the release decision of `round`, which must be the task's next.
    pub fn get_next_round(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<(&Descriptor, Option<Option<&Release>>), CommandError> {
        let task = self.tasks.get(&task_id).ok_or(CommandError::UnknownTask)?;
        if round != task.next_round {
            let next_round = task.next_round;
            return Err(CommandError::OtherRound { next_round });
        }
        let descriptor = (task.descriptors.first()).ok_or(CommandError::RoundsExhausted)?;
        Ok((descriptor, task.release.as_ref().map(Option::as_ref)))
    }

    fn get_task_mut(&mut self, task_id: TaskId) -> Result<&mut TaskState, CommandError> {
        (self.tasks.get_mut(&task_id)).ok_or(CommandError::UnknownTask)
    }
}

impl VerifiedState {
    /// Applies `command`, with every check that needs neither a host's entries nor its permit.
    pub fn apply_command(&self, command: &Command) -> Result<Successor, CommandError> {
        let mut next = self.state().clone();
        next.log_index = next.log_index.saturating_add(1);
        if let Command::Group(commands) = command {
            let task_ids: Option<Vec<_>> = commands.iter().map(Command::find_round_task).collect();
            (task_ids.filter(|ids| ids.len() > 1 && ids.is_sorted_by(|left, right| left < right)))
                .ok_or(CommandError::InvalidGroup)?;
        }
        let mut statements = Vec::new();
        for part in command.list_parts() {
            statements.extend(self.apply_part(&mut next, part)?);
        }
        let voting_keys = &self.state().roster.authorities.voting_keys;
        let mut outcomes = self.certified().outcomes.clone();
        outcomes.retain(|task_id, _| next.tasks.contains_key(task_id));
        Ok(Successor {
            state: next,
            statements,
            signers: RequiredSigners {
                keys: voting_keys.iter().copied().map(Some).collect(),
                count: self.replica_set().quorum_size(),
            },
            outcomes,
            links: self.certified().links.clone(),
        })
    }

    fn apply_part(
        &self,
        next: &mut LogState,
        command: &Command,
    ) -> Result<Option<NewStatement>, CommandError> {
        Ok(match *command {
            Command::Group(_) => return Err(CommandError::InvalidGroup),
            Command::Release {
                task_id,
                round,
                release,
            } => {
                let (descriptor, None) = next.get_next_round(task_id, round)? else {
                    return Err(CommandError::ReleaseDecided);
                };
                if release.is_some_and(|release| release.descriptor != *descriptor) {
                    return Err(CommandError::OtherDescriptor);
                }
                next.get_task_mut(task_id)?.release = Some(release);
                None
            }
            Command::Outcome {
                ref outcome,
                ref seed_shares,
            } => Some(self.apply_outcome(next, outcome, seed_shares)?),
            Command::Join(ref offer) => {
                let (offers, indexes) = (slice::from_ref(&**offer), [offer.replica_index()]);
                next.ballot_keys = apply_offers(
                    offers,
                    &indexes,
                    self.digest(),
                    &next.roster,
                    next.ballot_keys.clone(),
                )?;
                next.epoch = next.epoch.saturating_add(1);
                None
            }
            Command::ChangeTask {
                ref request,
                ref seed_shares,
            } => {
                self.apply_task_request(next, request, seed_shares)?;
                None
            }
            Command::DeleteTask(task_id) => {
                next.delete_task(task_id)?;
                None
            }
            Command::ChangeRoster(ref change) => Some(self.apply_roster(next, change)?),
            Command::SetPolicy(ref signed) => {
                let version = next.policy.as_ref().map_or(0, |held| held.policy.version);
                if signed.policy.link_digest != next.link_digest || signed.policy.version <= version
                {
                    return Err(CommandError::OutdatedPolicy { version });
                }
                signed.verify(self.chain().links())?;
                next.policy = Some(SignedPolicy::clone(signed));
                None
            }
        })
    }

    fn apply_outcome(
        &self,
        next: &mut LogState,
        outcome: &Outcome,
        seed_shares: &[Vote],
    ) -> Result<NewStatement, CommandError> {
        let (task_id, round) = (outcome.descriptor.task_id(), outcome.round());
        let (descriptor, Some(release)) = next.get_next_round(task_id, round)? else {
            return Err(CommandError::ReleaseUndecided);
        };
        if outcome.descriptor != *descriptor || outcome.version != Version::V3 {
            return Err(CommandError::OtherDescriptor);
        }
        if !outcome.is_consistent_with(release) {
            return Err(CommandError::ContradictsRelease);
        }
        self.verify_member_votes(seed_shares, &SeedShare { task_id, round })?;
        let task = next.get_task_mut(task_id)?;
        if outcome.previous_digest != task.last_outcome_digest {
            return Err(CommandError::OtherPreviousDigest);
        }
        task.next_round = task.next_round.next();
        task.descriptors.remove(0);
        (task.release, task.last_outcome_digest, task.has_outcome) = (None, outcome.digest(), true);
        next.describe_rounds(hash_seed_shares(seed_shares));
        Ok(NewStatement::Outcome(*outcome))
    }

    fn apply_roster(
        &self,
        next: &mut LogState,
        change: &RosterChange,
    ) -> Result<NewStatement, CommandError> {
        let (state, roster) = (self.state(), &change.roster);
        let new_indexes = state.roster.list_new_indexes(roster)?;
        let proposal = state.propose_roster(roster);
        self.chain()
            .verify_proposal(&proposal, &change.owner_votes)?;
        let quorum_size = roster.validate()?.quorum_size();
        let remaining_members = (state.ballot_keys.iter().zip(0..))
            .filter(|(key, index)| key.is_some() && !new_indexes.contains(index));
        if remaining_members.count() < quorum_size {
            return Err(CommandError::TooFewRemainingMembers { quorum_size });
        }
        let ballot_keys = state.ballot_keys.clone();
        next.ballot_keys = apply_offers(
            &change.offers,
            &new_indexes,
            self.digest(),
            roster,
            ballot_keys,
        )?;
        let boundaries = state.list_boundaries(state.recovery_count);
        let link = next.build_link(proposal, boundaries);
        (next.link_digest, next.roster) = (link.digest(), roster.clone());
        next.epoch = next.epoch.saturating_add(1);
        Ok(NewStatement::Link {
            link,
            owner_votes: change.owner_votes.clone(),
        })
    }
}

/// Why a command is invalid in a state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CommandError {
    #[error("no task has this task_id")]
    UnknownTask,
    #[error("the task's next_round is {next_round}")]
    OtherRound { next_round: RoundNumber },
    #[error("the task has ended, or has used every round of this recovery_count")]
    RoundsExhausted,
    #[error("the round already has a release decision")]
    ReleaseDecided,
    #[error("the round has no release decision")]
    ReleaseUndecided,
    #[error("the round's decision is to release nothing")]
    NoRelease,
    #[error("the release or outcome does not have the round's descriptor")]
    OtherDescriptor,
    #[error("the outcome contradicts the round's release decision")]
    ContradictsRelease,
    #[error("previous_digest is not the task's last_outcome_digest")]
    OtherPreviousDigest,
    #[error("seed_shares is invalid: {0}")]
    InvalidSeedShares(#[from] VoteError),
    #[error(transparent)]
    InvalidOffer(#[from] OfferError),
    #[error("the roster is invalid: {0}")]
    InvalidRoster(#[from] RosterError),
    #[error(transparent)]
    InvalidLink(#[from] ChainError),
    #[error("fewer than {quorum_size} current members remain in the roster")]
    TooFewRemainingMembers { quorum_size: usize },
    #[error("the policy must name the last link, and have a version above {version}")]
    OutdatedPolicy { version: u64 },
    #[error(transparent)]
    InvalidPolicy(#[from] PolicyError),
    #[error(transparent)]
    InvalidTaskChange(#[from] TaskChangeError),
    #[error(
        "a group must have 2 to {MAX_TASK_COUNT} releases and outcomes, by strictly ascending task_id"
    )]
    InvalidGroup,
}
