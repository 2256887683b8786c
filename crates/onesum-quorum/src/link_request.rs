//! Completes a genesis, recovery, roster change or policy that the owners have signed.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use onesum_enclave::message::Request;
use onesum_log::{
    self as log, Command, LogState, RecoveryBase, RecoveryRequest, RosterChange, VerifiedState,
};
use onesum_protocol::{
    Document, Hashable, LinkProposal, OWNER_THRESHOLD, Roster, SignedLink, SignedPolicy,
    SigningKey, Trust, Vote,
};

use crate::gather::{ask_replicas, gather_all, gather_replies};
use crate::joins::to_offer;
use crate::proposer::Step;
use crate::quorum::to_log_response;
use crate::state::find_first_link;
use crate::{Quorum, QuorumError, ReplicaError};

/// A link that the owners have signed, and that the replicas have yet to sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a process holds one request")]
pub enum LinkRequest {
    /// A genesis or a recovery.
    Recovery {
        /// What the new log starts from.
        base: RecoveryBase,
        /// The count of the new link.
        recovery_count: u32,
        /// Two owners' signatures on the proposal.
        owner_votes: Vec<Vote>,
    },
    /// A change of the roster.
    RosterChange {
        /// What the owners signed. It has the next roster.
        proposal: LinkProposal,
        /// Two current owners' signatures on `proposal`.
        owner_votes: Vec<Vote>,
    },
}

impl Document for LinkRequest {
    const NAME: &'static str = "link request";
    const MAGIC: [u8; 4] = *b"1LLR";
    const VERSION: u8 = 2;
}

impl LinkRequest {
    /// Signs a genesis or recovery. Each of `owners` is an owner's index and key.
    pub fn sign_recovery(
        base: RecoveryBase,
        recovery_count: u32,
        owners: [(u8, &SigningKey); OWNER_THRESHOLD],
    ) -> Self {
        Self::Recovery {
            owner_votes: sign_proposal(&base.to_proposal(recovery_count), owners),
            base,
            recovery_count,
        }
    }

    /// Signs the change from the roster of `state` to `roster`.
    pub fn sign_roster_change(
        state: &LogState,
        roster: Roster,
        owners: [(u8, &SigningKey); OWNER_THRESHOLD],
    ) -> Self {
        let proposal = state.propose_roster(&roster);
        Self::RosterChange {
            owner_votes: sign_proposal(&proposal, owners),
            proposal,
        }
    }

    /// Returns what the owners signed. Each replica's host must permit its digest.
    pub fn to_proposal(&self) -> LinkProposal {
        match self {
            Self::Recovery {
                base,
                recovery_count,
                ..
            } => base.to_proposal(*recovery_count),
            Self::RosterChange { proposal, .. } => proposal.clone(),
        }
    }

    /// Whether the chain of `trust` has the link.
    pub fn is_in_chain(&self, trust: &Trust) -> bool {
        has_proposal(trust.task.links(), &self.to_proposal())
    }
}

impl Quorum {
    /// Returns a state whose chain has the link of `request`, once a quorum has adopted it. The client
    /// is then bound to its history. Any number of callers may repeat this, also at the same time.
    pub async fn complete_link(&self, request: &LinkRequest) -> Result<VerifiedState, QuorumError> {
        match request {
            LinkRequest::RosterChange {
                proposal,
                owner_votes,
            } => {
                let plan_step = |state| self.plan_roster_change(state, proposal, owner_votes);
                self.advance_log(None, plan_step).await
            }
            LinkRequest::Recovery {
                base,
                recovery_count,
                owner_votes,
            } => {
                let request = RecoveryRequest {
                    base: base.clone(),
                    recovery_count: *recovery_count,
                    owner_votes: owner_votes.clone(),
                    offers: Vec::new(),
                };
                self.complete_recovery(request).await
            }
        }
    }

    /// Returns a state that has `signed`, once a quorum has adopted it. It fails if the log has a later
    /// link, or another policy of that version or a higher one.
    pub async fn set_policy(&self, signed: &SignedPolicy) -> Result<VerifiedState, QuorumError> {
        let plan_step = |state: VerifiedState| async move {
            if state.chain().policy() == Some(signed) {
                return Ok(Step::Done(state));
            }
            let command = Command::SetPolicy(Box::new(signed.clone()));
            state.apply_command(&command)?;
            Ok(Step::Propose(command))
        };
        self.advance_log(None, plan_step).await
    }

    async fn plan_roster_change(
        &self,
        state: VerifiedState,
        proposal: &LinkProposal,
        owner_votes: &[Vote],
    ) -> Result<Step<VerifiedState>, QuorumError> {
        if has_proposal(state.chain().links(), proposal) {
            return Ok(Step::Done(state));
        }
        let (held_keys, roster) = (&state.state().roster.platform_keys, &proposal.roster);
        let new_indexes = Vec::from_iter(
            ((0..).zip(&roster.platform_keys))
                .filter(|&(index, key)| held_keys.get(usize::from(index)) != Some(key))
                .map(|(index, _)| index),
        );
        let offers = gather_all(&new_indexes, |index| self.fetch_offer(index, &state)).await?;
        let command = Command::ChangeRoster(Box::new(RosterChange {
            roster: roster.clone(),
            owner_votes: owner_votes.to_vec(),
            offers,
        }));
        state.apply_command(&command)?;
        if !roster.is_retirement_from(&state.state().roster) {
            self.require_permits(&state, proposal).await?;
        }
        Ok(Step::Propose(command))
    }

    /// Fails unless a quorum of members has the permit for `proposal`. It spends no vote: one for a change
    /// that cannot pass would take each ballot from the decisions on rounds.
    async fn require_permits(
        &self,
        state: &VerifiedState,
        proposal: &LinkProposal,
    ) -> Result<(), QuorumError> {
        let target_digest = proposal.digest();
        let check_permit = |index| async move {
            // A replica makes an offer for a proposal only if its host has permitted that.
            let reply = self.send_log_request(index, log::Request::OfferKey { target_digest });
            let ballot_key = to_offer(reply.await?, index)?
                .statement
                .attestation
                .ballot_key;
            (state.state().has_member(index, ballot_key).then_some(()))
                .ok_or(ReplicaError::NotMember)
        };
        (gather_replies(self.list_replicas(), self.quorum_size(), check_permit).await).map(drop)
    }

    /// `request` has no offers yet.
    async fn complete_recovery(
        &self,
        request: RecoveryRequest,
    ) -> Result<VerifiedState, QuorumError> {
        let proposal = request.base.to_proposal(request.recovery_count);
        let signer_indexes = Vec::from_iter(
            ((0..).zip(&proposal.roster.platform_keys))
                .map(|(index, _)| index)
                .filter(|index| !proposal.absent_indexes().contains(index)),
        );
        let state = match self.find_first_state(&proposal, &signer_indexes).await {
            Some(state) => state,
            None => self.sign_first_state(request, &signer_indexes).await?,
        };
        let trust = state.to_trust(&self.get_trust());
        self.bind_trust(&trust.map_err(|_| QuorumError::Contended)?);
        self.relay_state(&state).await?;
        self.get_state().ok_or(QuorumError::Contended)
    }

    /// Looks for a state of the history that `proposal` begins. Once one exists, the link needs only
    /// a quorum of its signers.
    async fn find_first_state(
        &self,
        proposal: &LinkProposal,
        signer_indexes: &[u8],
    ) -> Option<VerifiedState> {
        let is_in_history = |links: &[SignedLink]| {
            find_first_link(links).is_some_and(|link| link.proposal == *proposal)
        };
        let known = self.get_state();
        if let Some(state) = known.filter(|state| is_in_history(state.chain().links())) {
            return Some(state);
        }
        let mut pending = ask_replicas(signer_indexes.to_vec(), |index| self.read_state(index));
        while let Some((_, result)) = pending.next().await {
            if let Ok(Some(certified)) = result
                && is_in_history(&certified.links)
                && let Ok(state) = self.verify_state(&certified)
            {
                return Some(state);
            }
        }
        None
    }

    async fn sign_first_state(
        &self,
        mut request: RecoveryRequest,
        signer_indexes: &[u8],
    ) -> Result<VerifiedState, QuorumError> {
        let offer_request = &Request::OfferForLink {
            base: Box::new(request.base.clone()),
            recovery_count: request.recovery_count,
        };
        let fetch_offer = |index| async move {
            let reply = self.send_request(index, offer_request.clone()).await?;
            to_offer(to_log_response(reply)?.0?, index)
        };
        request.offers = gather_all(signer_indexes, fetch_offer).await?;
        let name_signers = |error: ReplicaError| {
            QuorumError::from_failures(signer_indexes.iter().map(|&index| (index, error.clone())))
        };
        let anchor = self.get_trust().to_anchor();
        let anchor = anchor.map_err(|error| name_signers(ReplicaError::from_invalid(error)))?;
        let successor = &request.compute_successor(&anchor)?;
        let sign_request = &log::Request::SignLink(Box::new(request));
        let fetch_vote = |index| async move {
            match self.send_log_request(index, sign_request.clone()).await? {
                log::Reply::StateVote(vote)
                    if vote.state_vote.signer_index == index && successor.is_valid_vote(&vote) =>
                {
                    Ok(vote)
                }
                _ => Err(ReplicaError::from_invalid("its vote is not on the link")),
            }
        };
        let votes = gather_all(signer_indexes, fetch_vote).await?;
        let certified = (successor.assemble(&votes)).expect("each signer gave a valid vote");
        self.verify_state(&certified).map_err(name_signers)
    }
}

fn sign_proposal(
    proposal: &LinkProposal,
    mut owners: [(u8, &SigningKey); OWNER_THRESHOLD],
) -> Vec<Vote> {
    owners.sort_by_key(|(owner_index, _)| *owner_index);
    Vec::from(owners.map(|(owner_index, key)| Vote::sign(proposal, owner_index, key)))
}

fn has_proposal(links: &[SignedLink], proposal: &LinkProposal) -> bool {
    links.iter().any(|signed| signed.link.proposal == *proposal)
}
