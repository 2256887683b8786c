//! Genesis and recovery: the two ways to create a state without a quorum of ballot keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, RoundNumber};

use crate::boundary::list_boundaries;
use crate::offer::apply_offers;
use crate::state::get_round_range;
use crate::successor::NewStatement;
use crate::{
    CertifiedState, ChainError, Link, LinkChain, LinkKind, LinkProposal, LogState, MAX_TASK_COUNT,
    Offer, OfferError, Roster, RosterError, StateError, Successor, TaskId, TaskState, TrustAnchor,
    VerifiedState, Vote,
};

/// What a new log starts from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryBase {
    /// There is no earlier state.
    Genesis {
        /// The first roster, which has the trust anchor's authorities.
        roster: Box<Roster>,
        /// The spec digest of each task.
        spec_digests: Vec<Digest>,
    },
    /// The log has halted.
    State {
        /// The latest state that the owners can find.
        certified: Box<CertifiedState>,
        /// The replicas that take no part, in strictly ascending order.
        absent_indexes: Vec<u8>,
    },
}

impl RecoveryBase {
    /// Returns what the owners sign and the hosts permit. An attempt that any replica has signed
    /// uses up its `recovery_count`, so the next attempt, also at a genesis, needs a higher one.
    pub fn to_proposal(&self, recovery_count: u32) -> LinkProposal {
        match self {
            Self::Genesis {
                roster,
                spec_digests,
            } => {
                let specs_digest = Digest::hash_in_context("onesum v1 log specs", spec_digests);
                let kind = LinkKind::Genesis { specs_digest };
                LinkProposal::new(roster.deployment_id, recovery_count, roster, kind)
            }
            Self::State {
                certified,
                absent_indexes,
            } => {
                let state = &certified.state;
                let kind = LinkKind::Recovery {
                    base_digest: state.digest(),
                    absent_indexes: absent_indexes.clone(),
                };
                LinkProposal::new(state.link_digest, recovery_count, &state.roster, kind)
            }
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
                roster,
                spec_digests,
            } => {
                let state = build_initial_state(roster, spec_digests)?;
                (state, LinkChain::new(anchor.clone()), BTreeMap::new())
            }
            RecoveryBase::State { certified, .. } => {
                let base = VerifiedState::verify(anchor, certified)?;
                let mut state = certified.state.clone();
                state.log_index = state.log_index.saturating_add(1);
                state.epoch = state.epoch.saturating_add(1);
                (state, base.chain().clone(), certified.outcomes.clone())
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

        let boundaries = list_boundaries(&state, self.recovery_count);
        let link = Link::new(proposal, state.log_index, &state.ballot_keys, &boundaries);
        (state.link_digest, state.recovery_count) = (link.digest(), self.recovery_count);
        // Every honest replica that saw the latest release may have lost its disk.
        for task in state.tasks.values_mut() {
            task.next_round = *get_round_range(self.recovery_count).start();
            (task.descriptors, task.release) = (Vec::new(), None);
        }
        state.describe_rounds(state.link_digest);
        Ok(Successor {
            state,
            statement: Some(NewStatement::Link {
                link,
                owner_votes: self.owner_votes.clone(),
                boundaries,
            }),
            signers,
            outcomes,
            links: chain.links().to_vec(),
        })
    }
}

/// Builds a state that has its roster and tasks, but no link, members or descriptors.
fn build_initial_state(
    roster: &Roster,
    spec_digests: &[Digest],
) -> Result<LogState, RecoveryError> {
    roster.validate()?;
    if spec_digests.len() > MAX_TASK_COUNT {
        return Err(RecoveryError::TooManyTasks);
    }
    let tasks = (spec_digests.iter().zip(0..)).map(|(&spec_digest, task_index)| {
        let task = TaskState {
            spec_digest,
            next_round: RoundNumber::FIRST,
            descriptors: Vec::new(),
            release: None,
            last_outcome_digest: None,
        };
        (
            TaskId::compute(spec_digest, task_index, roster.deployment_id),
            task,
        )
    });
    Ok(LogState {
        link_digest: roster.deployment_id,
        recovery_count: 0,
        log_index: 0,
        epoch: 0,
        roster: roster.clone(),
        ballot_keys: Vec::new(),
        created_task_count: spec_digests.len() as u64,
        tasks: tasks.collect(),
    })
}

/// Why a genesis or recovery was rejected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RecoveryError {
    #[error("the roster is invalid: {0}")]
    InvalidRoster(#[from] RosterError),
    #[error("spec_digests has more than {MAX_TASK_COUNT} entries")]
    TooManyTasks,
    #[error("the base state is invalid: {0}")]
    InvalidBase(#[from] StateError),
    #[error(transparent)]
    InvalidLink(#[from] ChainError),
    #[error(transparent)]
    InvalidOffer(#[from] OfferError),
}
