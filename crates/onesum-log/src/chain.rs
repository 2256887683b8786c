//! The verified sequence of links, and the rule by which a device or a replica replaces it.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, OWNER_THRESHOLD, PublicKey};

use crate::vote::verify_votes;
use crate::{
    Authorities, LinkKind, LinkProposal, OutcomeCertificate, OutcomeError, ReplicaSet, RosterError,
    SignedLink, Vote, VoteError,
};

/// What the first trust file pins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustAnchor {
    /// The file's task digest.
    pub deployment_id: Digest,
    /// The keys that authorize the genesis.
    pub authorities: Authorities,
}

/// Links whose signatures and order have been verified from a [`TrustAnchor`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkChain {
    anchor: TrustAnchor,
    links: Vec<SignedLink>,
}

/// The replica votes that a link, and the first state under it, must have.
#[derive(Clone, Debug)]
pub(crate) struct RequiredSigners {
    pub(crate) keys: Vec<Option<PublicKey>>,
    pub(crate) count: usize,
}

impl LinkChain {
    /// Creates a chain without links.
    pub fn new(anchor: TrustAnchor) -> Self {
        Self {
            anchor,
            links: Vec::new(),
        }
    }

    /// The links, from the genesis.
    pub fn links(&self) -> &[SignedLink] {
        &self.links
    }

    /// Returns the chain of `links`, if it may replace this one: it is equal or an extension, or it
    /// has a higher `recovery_count` and contains every roster change of this one.
    pub fn verify_replacement(&self, links: &[SignedLink]) -> Result<Self, ChainError> {
        let common_count = self.count_common_links(links);
        // The held copies have verified signatures, which those in `links` may lack.
        let mut chain = self.to_prefix(common_count);
        for (link_index, signed) in links.iter().enumerate().skip(common_count) {
            let signers = chain.verify_proposal(&signed.link.proposal, &signed.owner_votes)?;
            verify_votes(
                &signed.replica_votes,
                &signed.link,
                &signers.keys,
                signers.count,
            )
            .map_err(|source| ChainError::InvalidReplicaVotes { link_index, source })?;
            chain.links.push(signed.clone());
        }
        match links.last() {
            _ if common_count == self.links.len() => {}
            Some(last) if common_count < links.len() => {
                self.check_fork(common_count, last.link.proposal.recovery_count)?;
            }
            _ => return Err(ChainError::Truncated),
        }
        Ok(chain)
    }

    pub(crate) fn count_common_links(&self, links: &[SignedLink]) -> usize {
        (self.links.iter().zip(links))
            .take_while(|(held, other)| held.link == other.link)
            .count()
    }

    /// Checks that a chain with `recovery_count` may drop this one's links from `link_index` on.
    pub(crate) fn check_fork(
        &self,
        link_index: usize,
        recovery_count: u32,
    ) -> Result<(), ChainError> {
        let mut dropped = (self.links.iter().skip(link_index)).map(|signed| &signed.link.proposal);
        if dropped
            .clone()
            .any(|held| held.recovery_count >= recovery_count)
        {
            return Err(ChainError::Forked { link_index });
        }
        if dropped.any(|held| held.kind == LinkKind::RosterChange) {
            return Err(ChainError::OmitsRosterChange);
        }
        Ok(())
    }

    pub(crate) fn to_prefix(&self, link_count: usize) -> Self {
        Self {
            anchor: self.anchor.clone(),
            links: self.links.iter().take(link_count).cloned().collect(),
        }
    }

    /// Checks that `proposal` may follow the last link, and that two owners signed it.
    pub(crate) fn verify_proposal(
        &self,
        proposal: &LinkProposal,
        owner_votes: &[Vote],
    ) -> Result<RequiredSigners, ChainError> {
        let link_index = self.links.len();
        let last = self.links.last().map(|signed| &signed.link);
        if proposal.previous_digest != last.map_or(self.anchor.deployment_id, Hashable::digest) {
            return Err(ChainError::WrongPreviousDigest { link_index });
        }
        let current = self.get_signing_authorities(link_index);
        verify_votes(owner_votes, proposal, &current.owner_keys, OWNER_THRESHOLD)
            .map_err(|source| ChainError::InvalidOwnerVotes { link_index, source })?;
        let (replica_set, next_set) = (current.validate()?, proposal.authorities.validate()?);
        let is_allowed = match (&proposal.kind, last.map(|link| &link.proposal)) {
            (LinkKind::Genesis { .. }, None) => proposal.authorities == *current,
            (LinkKind::RosterChange, Some(last)) => {
                proposal.recovery_count == last.recovery_count && next_set >= replica_set
            }
            (LinkKind::Recovery { absent_indexes, .. }, Some(last)) => {
                proposal.recovery_count > last.recovery_count
                    && (proposal.roster_digest, &proposal.authorities)
                        == (last.roster_digest, current)
                    && absent_indexes.len() <= replica_set.spare_count()
                    && absent_indexes.is_sorted_by(|left, right| left < right)
                    && (absent_indexes.iter()).all(|&index| index < replica_set.replica_count())
            }
            _ => false,
        };
        if !is_allowed {
            return Err(ChainError::InvalidProposal { link_index });
        }
        Ok(self.list_signers(link_index, proposal)?)
    }

    /// Lists who must sign `proposal` at `link_index`, which is at most the number of links.
    pub(crate) fn list_signers(
        &self,
        link_index: usize,
        proposal: &LinkProposal,
    ) -> Result<RequiredSigners, RosterError> {
        let voting_keys = &self.get_signing_authorities(link_index).voting_keys;
        let replica_set = ReplicaSet::from_count(voting_keys.len())?;
        let keys: Vec<_> = (voting_keys.iter().zip(0..))
            .map(|(&key, index)| (!proposal.absent_indexes().contains(&index)).then_some(key))
            .collect();
        let count = match proposal.kind {
            LinkKind::RosterChange => replica_set.quorum_size(),
            LinkKind::Genesis { .. } | LinkKind::Recovery { .. } => keys.iter().flatten().count(),
        };
        Ok(RequiredSigners { keys, count })
    }

    /// Returns the index of the link that `certificate` names.
    pub(crate) fn find_link(
        &self,
        certificate: &OutcomeCertificate,
    ) -> Result<usize, OutcomeError> {
        (self.links.iter())
            .rposition(|signed| signed.link.digest() == certificate.statement.link_digest)
            .ok_or(OutcomeError::UnknownLink)
    }

    /// Checks that a quorum of the link that `certificate` names signed it.
    pub(crate) fn verify_outcome_votes(
        &self,
        certificate: &OutcomeCertificate,
    ) -> Result<(), OutcomeError> {
        let link = &self.links[self.find_link(certificate)?].link;
        let keys = &link.proposal.authorities.voting_keys;
        let replica_set = ReplicaSet::from_count(keys.len()).expect("the link was verified");
        let OutcomeCertificate { statement, votes } = certificate;
        Ok(verify_votes(
            votes,
            statement,
            keys,
            replica_set.quorum_size(),
        )?)
    }

    fn get_signing_authorities(&self, link_index: usize) -> &Authorities {
        (self.links[..link_index].last()).map_or(&self.anchor.authorities, |signed| {
            &signed.link.proposal.authorities
        })
    }
}

/// Why a list of links was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChainError {
    #[error("the previous_digest of link {link_index} is not that of its predecessor")]
    WrongPreviousDigest { link_index: usize },
    #[error("the owner votes of link {link_index} are invalid: {source}")]
    InvalidOwnerVotes {
        link_index: usize,
        source: VoteError,
    },
    #[error("the replica votes of link {link_index} are invalid: {source}")]
    InvalidReplicaVotes {
        link_index: usize,
        source: VoteError,
    },
    #[error(
        "the kind of link {link_index} forbids its position, recovery_count, keys or absent_indexes"
    )]
    InvalidProposal { link_index: usize },
    #[error("a link's keys are invalid: {0}")]
    InvalidAuthorities(#[from] RosterError),
    #[error("the chain lacks the last links of the held chain")]
    Truncated,
    #[error(
        "the chain differs from the held chain at link {link_index}, without a higher recovery_count"
    )]
    Forked { link_index: usize },
    #[error("the chain omits a roster change of the held chain")]
    OmitsRosterChange,
}
