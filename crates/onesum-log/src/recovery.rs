//! Genesis and recovery: the two ways to create a state without a quorum of ballot keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, ChainError, Digest, EpochChain, Genesis, GenesisTask, Hashable, LinkChain,
    LinkKind, LinkProposal, MAX_TASK_COUNT, MigrationRequired, Outcome, Roster, RosterError,
    RoundNumber, SignedLink, SignedPolicy, TaskId, Trust, TrustAnchor, Vote,
};

use crate::offer::apply_offers;
use crate::successor::NewStatement;
use crate::{
    CertifiedState, LogState, Offer, OfferError, StateError, Successor, TaskState, VerifiedState,
};

/// What a new log starts from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryBase {
    /// There is no earlier state.
    Genesis {
        /// The first roster, which has the trust anchor's authorities.
        roster: Box<Roster>,
        /// The tasks, and where each starts.
        genesis: Genesis,
        /// The first task's last outcome under an earlier release, for a replica that has not seen it.
        last_outcome: Option<Box<Certificate<Outcome>>>,
    },
    /// The log has halted.
    State {
        /// The latest state that the owners can find.
        certified: Box<CertifiedState>,
        /// What the owners know of the states after it.
        extension: BaseExtension,
        /// The replicas that take no part, in strictly ascending order.
        absent_indexes: Vec<u8>,
        /// Random, so that two copies of one deployment recover to different links.
        nonce: [u8; 32],
    },
}

/// The parts of a lost state that survive in a chain document, such as a device's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BaseExtension {
    /// The links that follow those of the base state.
    pub links: Vec<SignedLink>,
    /// It replaces the base state's policy, if it is later.
    pub policy: Option<Box<SignedPolicy>>,
}

impl BaseExtension {
    /// Verifies the extension of `base`, and returns the state, chain and outcomes that a recovery continues.
    fn apply_to(&self, base: &VerifiedState) -> Result<BaseParts, StateError> {
        let CertifiedState {
            mut state,
            mut outcomes,
            links,
            ..
        } = base.certified().clone();
        let links = [&links[..], &self.links].concat();
        let chain = base.chain().verify_replacement(&links)?;
        let chain = chain.with_policy(self.policy.as_deref())?;
        let build_chain = |policy| EpochChain::from_links(links.clone()).with_policy(policy);
        let merged =
            build_chain(chain.policy().cloned()).keep_later_policy(&build_chain(state.policy));
        state.policy = merged.policy().cloned();
        if let Some(SignedLink { link, .. }) = self.links.last() {
            state.roster = link.proposal.roster.clone();
            state.log_index = state.log_index.max(link.log_index);
            state.deleted_tasks.clear();
            // The link decides which rounds precede it, also if the base state is of a fork.
            state.tasks.retain(|&task_id, task| {
                let Some(boundary) = link.find_boundary(task_id) else {
                    return false;
                };
                task.has_outcome &= task.last_outcome_digest == boundary.last_outcome_digest;
                (task.next_round, task.last_outcome_digest) =
                    (boundary.first_round, boundary.last_outcome_digest);
                true
            });
            outcomes.retain(|task_id, _| {
                state
                    .tasks
                    .get(task_id)
                    .is_some_and(|task| task.has_outcome)
            });
        }
        Ok((state, chain, outcomes))
    }
}

type BaseParts = (LogState, LinkChain, BTreeMap<TaskId, Certificate<Outcome>>);

impl RecoveryBase {
    /// Describes the genesis of the new deployment of `trust`.
    pub fn for_new_task(trust: &Trust) -> Result<Self, MigrationRequired> {
        Self::for_migration(trust, None, trust.task.root().parameters().first_round)
    }

    /// Describes the genesis that continues `trust` at `first_round`: see [`Genesis::continue_task`].
    pub fn for_migration(
        trust: &Trust,
        last_outcome: Option<Certificate<Outcome>>,
        first_round: RoundNumber,
    ) -> Result<Self, MigrationRequired> {
        let statement = last_outcome.as_ref().map(|last| &last.statement);
        Ok(Self::Genesis {
            roster: Box::new(trust.to_roster()?),
            genesis: Genesis::continue_task(&trust.task, statement, first_round),
            last_outcome: last_outcome.map(Box::new),
        })
    }

    /// Makes `key` the first delegate, if this is a genesis.
    #[must_use]
    pub fn with_delegate(mut self, key: onesum_protocol::PublicKey) -> Self {
        if let Self::Genesis { genesis, .. } = &mut self {
            genesis.delegate_key = Some(key);
        }
        self
    }

    /// Lists the links that precede the new one. They are unverified.
    pub fn list_links(&self) -> Vec<SignedLink> {
        match self {
            Self::Genesis { .. } => Vec::new(),
            Self::State {
                certified,
                extension,
                ..
            } => [&certified.links[..], &extension.links].concat(),
        }
    }

    /// Returns what the owners sign and the hosts permit. An attempt that any replica has signed
    /// uses up its `recovery_count`, so the next attempt, also at a genesis, needs a higher one.
    pub fn to_proposal(&self, recovery_count: u32) -> LinkProposal {
        let (previous_digest, roster, kind) = match self {
            Self::Genesis {
                roster, genesis, ..
            } => (
                roster.deployment_id,
                &**roster,
                LinkKind::Genesis(genesis.clone()),
            ),
            Self::State {
                certified,
                extension,
                absent_indexes,
                nonce,
            } => {
                let state = &certified.state;
                let kind = LinkKind::Recovery {
                    base_digest: Digest::hash_in_context(
                        "onesum v3 recovery base",
                        &(state.digest(), &extension.policy),
                    ),
                    absent_indexes: absent_indexes.clone(),
                    nonce: *nonce,
                };
                match extension.links.last() {
                    Some(last) => (last.link.digest(), &last.link.proposal.roster, kind),
                    None => (state.link_digest, &state.roster, kind),
                }
            }
        };
        LinkProposal {
            previous_digest,
            recovery_count,
            roster: roster.clone(),
            kind,
        }
    }
}

/// The fields of [`Request::SignLink`](crate::Request::SignLink).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    /// What the log starts from.
    pub base: RecoveryBase,
    /// The count of the new link.
    pub recovery_count: u32,
    /// Two owners' signatures on [`RecoveryBase::to_proposal`].
    pub owner_votes: Vec<Vote>,
    /// One offer for that proposal from each replica that is not absent, in ascending order.
    pub offers: Vec<Offer>,
}

impl RecoveryRequest {
    /// Verifies the request from `anchor`, and computes its link and first state.
    pub fn compute_successor(&self, anchor: &TrustAnchor) -> Result<Successor, RecoveryError> {
        let (mut state, chain, outcomes) = match &self.base {
            RecoveryBase::Genesis {
                roster, genesis, ..
            } => {
                let state = build_initial_state(roster, genesis)?;
                (state, LinkChain::new(anchor.clone()), BTreeMap::new())
            }
            RecoveryBase::State {
                certified,
                extension,
                ..
            } => {
                let base = VerifiedState::verify(anchor, certified)?;
                let (mut state, chain, outcomes) = extension.apply_to(&base)?;
                state.log_index = state.log_index.saturating_add(1);
                state.epoch = state.epoch.saturating_add(1);
                (state, chain, outcomes)
            }
        };
        let proposal = self.base.to_proposal(self.recovery_count);
        let signers = chain.verify_proposal(&proposal, &self.owner_votes)?;
        let indexes: Vec<u8> = (signers.keys.iter().zip(0..))
            .filter_map(|(key, index)| key.map(|_| index))
            .collect();
        state.ballot_keys = apply_offers(
            &self.offers,
            &indexes,
            proposal.digest(),
            &state.roster,
            Vec::new(),
        )?;

        let mut boundaries = state.list_boundaries(self.recovery_count);
        if let RecoveryBase::Genesis {
            roster, genesis, ..
        } = &self.base
        {
            for (task_id, task) in list_genesis_tasks(roster, &genesis.tasks) {
                let boundary = boundaries
                    .iter_mut()
                    .find(|boundary| boundary.task_id == task_id);
                boundary.expect("the state has each task").gap_start = task.gap_start;
            }
        }
        // Every honest replica that saw the latest release may have lost its disk.
        for (task, boundary) in state.tasks.values_mut().zip(&boundaries) {
            (task.next_round, task.descriptors, task.release) =
                (boundary.first_round, Vec::new(), None);
        }
        let link = state.build_link(proposal, boundaries);
        chain.check_boundaries(&link)?;
        (state.link_digest, state.recovery_count) = (link.digest(), self.recovery_count);
        state.describe_rounds(state.link_digest);
        Ok(Successor {
            state,
            statements: vec![NewStatement::Link {
                link,
                owner_votes: self.owner_votes.clone(),
            }],
            signers,
            outcomes,
            links: chain.links().to_vec(),
        })
    }
}

/// Builds a state that has its roster and tasks, but no link, members or descriptors.
fn build_initial_state(roster: &Roster, genesis: &Genesis) -> Result<LogState, RecoveryError> {
    let genesis_tasks = &genesis.tasks;
    roster.validate()?;
    if genesis_tasks.len() > MAX_TASK_COUNT {
        return Err(RecoveryError::TooManyTasks);
    }
    let tasks = list_genesis_tasks(roster, genesis_tasks).map(|(task_id, task)| {
        let state = TaskState {
            spec_digest: task.spec_digest,
            next_round: task.first_round,
            descriptors: Vec::new(),
            release: None,
            last_outcome_digest: task.last_outcome_digest,
            has_outcome: false,
            plan: None,
            last_round: None,
        };
        (task_id, state)
    });
    Ok(LogState {
        link_digest: roster.deployment_id,
        recovery_count: 0,
        log_index: 0,
        epoch: 0,
        roster: roster.clone(),
        policy: None,
        ballot_keys: Vec::new(),
        created_task_count: genesis_tasks.len() as u64,
        tasks: tasks.collect(),
        deleted_tasks: Vec::new(),
        first_delegate: genesis
            .delegate_key
            .map(onesum_protocol::Delegate::without_limits),
    })
}

fn list_genesis_tasks<'a>(
    roster: &'a Roster,
    tasks: &'a [GenesisTask],
) -> impl Iterator<Item = (TaskId, &'a GenesisTask)> {
    (tasks.iter().zip(0..)).map(|(task, task_index)| {
        (
            TaskId::compute(task.spec_digest, task_index, roster.deployment_id),
            task,
        )
    })
}

/// Why a genesis or recovery was rejected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RecoveryError {
    #[error("the roster is invalid: {0}")]
    InvalidRoster(#[from] RosterError),
    #[error("the genesis has more than {MAX_TASK_COUNT} tasks")]
    TooManyTasks,
    #[error("the base state is invalid: {0}")]
    InvalidBase(#[from] StateError),
    #[error(transparent)]
    InvalidLink(#[from] ChainError),
    #[error(transparent)]
    InvalidOffer(#[from] OfferError),
}
