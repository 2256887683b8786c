//! A state with the votes of the voting keys, and the marker type that its verification returns.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    AnnouncementError, Certificate, ChainError, Descriptor, Digest, Document, EpochError, Hashable,
    LinkChain, Outcome, PolicyError, ReplicaSet, RosterError, RoundKey, RoundPublicKey, SignedLink,
    TaskId, Trust, TrustAnchor, Vote, VoteError, verify_votes,
};

use crate::LogState;

/// A state with everything that is needed to verify it and to serve its latest outcomes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedState {
    /// It is unverified until it is part of a [`VerifiedState`].
    pub state: LogState,
    /// Signatures on `state` by voting keys. The first state under a link has that link's signers.
    pub votes: Vec<Vote>,
    /// The certificate of each task's last outcome.
    pub outcomes: BTreeMap<TaskId, Certificate<Outcome>>,
    /// The links, from the genesis.
    pub links: Vec<SignedLink>,
}

impl Document for CertifiedState {
    const NAME: &'static str = "certified log state";
    const MAGIC: [u8; 4] = *b"1LCS";
    const VERSION: u8 = 2;
}

/// A [`CertifiedState`] whose signatures have all been verified. Clones share their data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedState {
    certified: Arc<CertifiedState>,
    chain: Arc<LinkChain>,
    digest: Digest,
    replica_set: ReplicaSet,
}

impl VerifiedState {
    /// Verifies `certified` from `anchor`.
    pub fn verify(anchor: &TrustAnchor, certified: &CertifiedState) -> Result<Self, StateError> {
        Self::verify_under(&LinkChain::new(anchor.clone()), &BTreeMap::new(), certified)
    }

    /// Verifies `certified`, and that it may replace this state.
    pub fn verify_later(&self, certified: &CertifiedState) -> Result<Self, StateError> {
        if !certified.state.is_later_than(self.state()) {
            return Err(StateError::NotLater);
        }
        Self::verify_under(&self.chain, &self.certified.outcomes, certified)
    }

    fn verify_under(
        held_chain: &LinkChain,
        held_outcomes: &BTreeMap<TaskId, Certificate<Outcome>>,
        certified: &CertifiedState,
    ) -> Result<Self, StateError> {
        let chain = held_chain.verify_replacement(&certified.links)?;
        let chain = chain.with_policy(certified.state.policy.as_ref())?;
        let CertifiedState { state, votes, .. } = certified;
        let link = &chain.links().last().ok_or(StateError::OtherLink)?.link;
        let voting_keys = &link.proposal.roster.authorities.voting_keys;
        if state.link_digest != link.digest()
            || state.recovery_count != link.proposal.recovery_count
            || state.roster != link.proposal.roster
            || state.log_index < link.log_index
            || state.ballot_keys.len() != voting_keys.len()
        {
            return Err(StateError::OtherLink);
        }
        let replica_set = ReplicaSet::from_count(voting_keys.len())?;
        if state.log_index == link.log_index {
            let signers = chain.list_signers(chain.links().len() - 1, &link.proposal)?;
            verify_votes(votes, state, &signers.keys, signers.count)?;
        } else {
            verify_votes(votes, state, voting_keys, replica_set.quorum_size())?;
        }

        // An aggregator that could withhold these would leave a decided round without a certificate.
        let expected_digests = (state.tasks.iter()).filter_map(|(task_id, task)| {
            task.has_outcome
                .then_some((task_id, task.last_outcome_digest))
        });
        let digests = (certified.outcomes.iter())
            .map(|(task_id, certificate)| (task_id, certificate.statement.digest()));
        if !digests.eq(expected_digests) {
            return Err(StateError::OtherOutcomes);
        }
        for (task_id, certificate) in &certified.outcomes {
            let mut links = chain.links().iter().map(|signed| &signed.link);
            let link = (links.rfind(|link| link.digest() == certificate.link_digest))
                .ok_or(StateError::OtherOutcomes)?;
            if held_outcomes.get(task_id) != Some(certificate) {
                (certificate.verify_votes(&link.proposal.roster.authorities.voting_keys))
                    .map_err(StateError::InvalidOutcome)?;
            }
        }
        Ok(Self {
            certified: Arc::new(CertifiedState {
                links: chain.links().to_vec(),
                ..certified.clone()
            }),
            chain: Arc::new(chain),
            digest: state.digest(),
            replica_set,
        })
    }

    /// The state.
    pub fn state(&self) -> &LogState {
        &self.certified.state
    }

    /// The state with its certificates.
    pub fn certified(&self) -> &CertifiedState {
        &self.certified
    }

    /// The links up to the state's.
    pub fn chain(&self) -> &LinkChain {
        &self.chain
    }

    /// The state's digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The size and the quorum of the state's roster.
    pub fn replica_set(&self) -> ReplicaSet {
        self.replica_set
    }

    /// Returns `trust` at the end of this state's chain. The result may be older than `trust`.
    pub fn to_trust(&self, trust: &Trust) -> Result<Trust, EpochError> {
        trust.with_chain(self.chain())
    }

    /// Returns the key of `round_key`, if the current member of its index signed it for `descriptor`
    /// under this state's link. Seeds may be forwarded to no other key.
    pub fn verify_round_key(
        &self,
        round_key: &RoundKey,
        descriptor: &Descriptor,
    ) -> Result<RoundPublicKey, AnnouncementError> {
        let (state, replica_index) = (self.state(), round_key.replica_index());
        if !state.has_member(replica_index, round_key.ballot_key()) {
            return Err(AnnouncementError::ForeignKey { replica_index });
        }
        round_key.verify_under(state.link_digest, &state.roster, descriptor)
    }

    /// Checks that `votes` are those of a quorum of this state's members on `statement`.
    pub(crate) fn verify_member_votes(
        &self,
        votes: &[Vote],
        statement: &impl Hashable,
    ) -> Result<(), VoteError> {
        let quorum_size = self.replica_set.quorum_size();
        verify_votes(votes, statement, &self.state().ballot_keys, quorum_size)
    }
}

/// Why a certified state was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StateError {
    #[error("its recovery_count and log_index are not above those of the held state")]
    NotLater,
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error("it does not match the last link of its chain")]
    OtherLink,
    #[error("its roster is invalid: {0}")]
    InvalidRoster(#[from] RosterError),
    #[error("its votes are invalid: {0}")]
    InvalidVotes(#[from] VoteError),
    #[error("its outcome certificates are not those of the tasks' last outcomes")]
    OtherOutcomes,
    #[error("one of its outcome certificates is invalid: {0}")]
    InvalidOutcome(VoteError),
    #[error(transparent)]
    InvalidPolicy(#[from] PolicyError),
}
