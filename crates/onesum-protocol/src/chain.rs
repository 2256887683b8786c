//! The verified sequence of links, and the rule by which a device or a replica replaces it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Authorities, Digest, Hashable, Link, LinkKind, LinkProposal, OWNER_THRESHOLD, PolicyError,
    PublicKey, ReplicaSet, RosterError, SignedLink, SignedPolicy, Vote, VoteError, verify_votes,
};

/// What the first trust file pins.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrustAnchor {
    /// The file's task digest.
    pub deployment_id: Digest,
    /// The keys that authorize the genesis.
    pub authorities: Authorities,
    /// The key that signs device credentials.
    pub enrolment_key: PublicKey,
}

impl crate::Document for TrustAnchor {
    const NAME: &'static str = "trust anchor";
    const MAGIC: [u8; 4] = *b"1STA";
}

/// Links whose signatures and order have been verified from a [`TrustAnchor`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkChain {
    anchor: TrustAnchor,
    links: Vec<SignedLink>,
    policy: Option<SignedPolicy>,
}

/// The replica votes that a link, and the first state under it, must have.
#[derive(Clone, Debug)]
pub struct RequiredSigners {
    /// The voting keys that count, by replica index.
    pub keys: Vec<Option<PublicKey>>,
    /// The number of votes.
    pub count: usize,
}

impl LinkChain {
    /// Creates a chain without links.
    pub fn new(anchor: TrustAnchor) -> Self {
        Self {
            anchor,
            links: Vec::new(),
            policy: None,
        }
    }

    /// What the chain was verified from.
    pub fn anchor(&self) -> &TrustAnchor {
        &self.anchor
    }

    /// The links, from the genesis.
    pub fn links(&self) -> &[SignedLink] {
        &self.links
    }

    /// The policy that [`Self::with_policy`] has verified.
    pub fn policy(&self) -> Option<&SignedPolicy> {
        self.policy.as_ref()
    }

    /// Returns these links with `policy`, if their owners signed it.
    pub fn with_policy(self, policy: Option<&SignedPolicy>) -> Result<Self, PolicyError> {
        policy.map_or(Ok(()), |policy| policy.verify(&self.links))?;
        Ok(Self {
            policy: policy.cloned(),
            ..self
        })
    }

    /// Returns the chain of `links`, if it may replace this one: it is equal or an extension, or it
    /// has a higher `recovery_count` and contains every roster change of this one. It has no policy.
    pub fn verify_replacement(&self, links: &[SignedLink]) -> Result<Self, ChainError> {
        let common_count = count_common_links(&self.links, links);
        // The held copies have verified signatures, which those in `links` may lack.
        let mut chain = self.to_prefix(common_count);
        for (link_index, signed) in links.iter().enumerate().skip(common_count) {
            let signers = chain.verify_proposal(&signed.link.proposal, &signed.owner_votes)?;
            chain.check_boundaries(&signed.link)?;
            verify_votes(
                &signed.replica_votes,
                &signed.link,
                &signers.keys,
                signers.count,
            )
            .map_err(|source| ChainError::InvalidReplicaVotes { link_index, source })?;
            chain.links.push(signed.clone());
        }
        check_replacement(&self.links, links)?;
        Ok(chain)
    }

    /// Checks that a recovery with `recovery_count` that follows `links` could replace this chain.
    pub fn check_recovery_base(
        &self,
        links: &[SignedLink],
        recovery_count: u32,
    ) -> Result<(), ChainError> {
        check_fork(
            &self.links,
            count_common_links(&self.links, links),
            recovery_count,
        )
    }

    /// Checks that the boundaries of `link` may follow those of the last link.
    pub fn check_boundaries(&self, link: &Link) -> Result<(), ChainError> {
        let link_index = self.links.len();
        (link.has_valid_boundaries(self.links.last().map(|signed| &signed.link)))
            .then_some(())
            .ok_or(ChainError::InvalidBoundary { link_index })
    }

    fn to_prefix(&self, link_count: usize) -> Self {
        Self {
            anchor: self.anchor.clone(),
            links: self.links.iter().take(link_count).cloned().collect(),
            policy: None,
        }
    }

    /// Checks that `proposal` may follow the last link, and that two owners signed it.
    pub fn verify_proposal(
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
        let (replica_set, roster) = (current.validate()?, &proposal.roster);
        roster.validate()?;
        let is_allowed = match (&proposal.kind, last.map(|link| &link.proposal)) {
            (LinkKind::Genesis(_), None) => {
                roster.authorities == *current
                    && roster.deployment_id == self.anchor.deployment_id
                    && roster.enrolment_keys == [self.anchor.enrolment_key]
            }
            (LinkKind::RosterChange, Some(last)) => {
                last.roster.list_new_indexes(roster)?;
                proposal.recovery_count == last.recovery_count
            }
            (LinkKind::Recovery { absent_indexes, .. }, Some(last)) => {
                proposal.recovery_count > last.recovery_count
                    && *roster == last.roster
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
    pub fn list_signers(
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
            LinkKind::Genesis(_) | LinkKind::Recovery { .. } => keys.iter().flatten().count(),
        };
        Ok(RequiredSigners { keys, count })
    }

    fn get_signing_authorities(&self, link_index: usize) -> &Authorities {
        (self.links[..link_index].last()).map_or(&self.anchor.authorities, |signed| {
            &signed.link.proposal.roster.authorities
        })
    }
}

/// Checks that `offered` may replace `held`. The signatures of both must be verified.
pub(crate) fn check_replacement(
    held: &[SignedLink],
    offered: &[SignedLink],
) -> Result<(), ChainError> {
    let common_count = count_common_links(held, offered);
    match offered.last() {
        _ if common_count == held.len() => Ok(()),
        Some(last) if common_count < offered.len() => {
            check_fork(held, common_count, last.link.proposal.recovery_count)
        }
        _ => Err(ChainError::Truncated),
    }
}

pub(crate) fn count_common_links(held: &[SignedLink], offered: &[SignedLink]) -> usize {
    (held.iter().zip(offered))
        .take_while(|(held, offered)| held.link == offered.link)
        .count()
}

/// Checks that a chain with `recovery_count` may drop the links of `held` from `link_index` on.
fn check_fork(
    held: &[SignedLink],
    link_index: usize,
    recovery_count: u32,
) -> Result<(), ChainError> {
    let mut dropped = (held.iter().skip(link_index)).map(|signed| &signed.link.proposal);
    if (dropped.clone()).any(|held| held.recovery_count >= recovery_count) {
        return Err(ChainError::Forked { link_index });
    }
    if dropped.any(|held| held.kind == LinkKind::RosterChange) {
        return Err(ChainError::OmitsRosterChange);
    }
    Ok(())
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
    #[error("a boundary of link {link_index} decreases, or skips rounds that its kind may not")]
    InvalidBoundary { link_index: usize },
    #[error("a link's roster is invalid: {0}")]
    InvalidRoster(#[from] RosterError),
    #[error("the chain lacks the last links of the held chain")]
    Truncated,
    #[error(
        "the chain differs from the held chain at link {link_index}, without a higher recovery_count"
    )]
    Forked { link_index: usize },
    #[error("the chain omits a roster change of the held chain")]
    OmitsRosterChange,
}
