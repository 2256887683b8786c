//! Which link a round belongs to. An outcome verifies under that link only, so neither an earlier
//! nor a later roster can certify it.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, Hashable, MerkleFrontier, RoundNumber};

use crate::state::get_round_range;
use crate::{LinkChain, LogState, Outcome, OutcomeCertificate, TaskId, VoteError};

/// Where one task stands when a link is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    /// The task.
    pub task_id: TaskId,
    /// Its first round under the link.
    pub first_round: RoundNumber,
    /// Its first round without a known outcome. A certificate from here to `first_round` stands.
    pub gap_start: RoundNumber,
    /// The digest of its last known outcome.
    pub last_outcome_digest: Option<Digest>,
}

impl Hashable for Boundary {
    const CONTEXT: &'static str = "onesum v1 log boundary";
}

/// Lists the boundaries of a link that follows `state`, with `recovery_count`.
pub(crate) fn list_boundaries(state: &LogState, recovery_count: u32) -> Vec<Boundary> {
    let min_round = *get_round_range(recovery_count).start();
    (state.tasks.iter())
        .map(|(&task_id, task)| Boundary {
            task_id,
            first_round: task.next_round.max(min_round),
            gap_start: task.next_round,
            last_outcome_digest: task.last_outcome_digest,
        })
        .collect()
}

pub(crate) fn compute_boundary_root(leaves: impl Iterator<Item = Digest>) -> Digest {
    let mut frontier = MerkleFrontier::default();
    leaves.for_each(|leaf| frontier.push(leaf));
    frontier.compute_root()
}

/// One task's boundary in one link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BoundaryProof {
    /// The boundary.
    pub boundary: Boundary,
    /// The digests of all the link's boundaries.
    pub leaves: Vec<Digest>,
}

impl BoundaryProof {
    /// Builds the proof for `task_id` from all `boundaries` of a link.
    pub fn build(boundaries: &[Boundary], task_id: TaskId) -> Option<Self> {
        Some(Self {
            boundary: *(boundaries.iter()).find(|boundary| boundary.task_id == task_id)?,
            leaves: boundaries.iter().map(Hashable::digest).collect(),
        })
    }
}

/// What a device needs, besides its chain, to verify an outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeProof {
    /// The outcome and its votes.
    pub certificate: OutcomeCertificate,
    /// The task's boundary in each link of the chain.
    pub boundaries: Vec<BoundaryProof>,
}

impl Document for OutcomeProof {
    const NAME: &'static str = "outcome proof";
    const MAGIC: [u8; 4] = *b"1LOP";
}

impl OutcomeProof {
    /// Returns the outcome if a quorum of its round's link in `chain` certified it.
    pub fn verify(&self, chain: &LinkChain) -> Result<&Outcome, OutcomeError> {
        let (links, outcome) = (chain.links(), &self.certificate.statement.outcome);
        let (task_id, round) = (outcome.descriptor.task_id, outcome.descriptor.round);
        if self.boundaries.len() != links.len() {
            let link_count = links.len();
            return Err(OutcomeError::BoundaryCount { link_count });
        }
        let mut min_round = RoundNumber::FIRST;
        for (link_index, (signed, proof)) in links.iter().zip(&self.boundaries).enumerate() {
            let BoundaryProof { boundary, leaves } = proof;
            if boundary.task_id != task_id
                || !leaves.contains(&boundary.digest())
                || compute_boundary_root(leaves.iter().copied()) != signed.link.boundary_root
            {
                return Err(OutcomeError::InvalidBoundaryProof { link_index });
            }
            if !(min_round..=boundary.first_round).contains(&boundary.gap_start) {
                return Err(OutcomeError::DecreasingBoundary { link_index });
            }
            min_round = boundary.first_round;
        }
        let link_index = chain.find_link(&self.certificate)?;
        let expected_index =
            (self.boundaries.iter()).rposition(|proof| proof.boundary.first_round <= round);
        if expected_index != Some(link_index) {
            return Err(OutcomeError::WrongLink { link_index });
        }
        let recovery_count = links[link_index].link.proposal.recovery_count;
        if !get_round_range(recovery_count).contains(&round) {
            return Err(OutcomeError::RoundOutOfRange { recovery_count });
        }
        chain.verify_outcome_votes(&self.certificate)?;
        Ok(outcome)
    }
}

/// Why an outcome was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OutcomeError {
    #[error("expected one boundary proof for each of the {link_count} links")]
    BoundaryCount { link_count: usize },
    #[error("the boundary proof of link {link_index} is not for this task and link")]
    InvalidBoundaryProof { link_index: usize },
    #[error("the boundary of link {link_index} is below that of the previous link")]
    DecreasingBoundary { link_index: usize },
    #[error("the certificate's link_digest is not in the chain")]
    UnknownLink,
    #[error("the round does not belong to link {link_index}, which the certificate names")]
    WrongLink { link_index: usize },
    #[error("the round is outside the range of recovery_count {recovery_count}")]
    RoundOutOfRange { recovery_count: u32 },
    #[error("the outcome's votes are invalid: {0}")]
    InvalidVotes(#[from] VoteError),
}
