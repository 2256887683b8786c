//! The record of a genesis, roster change or recovery, which devices verify.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, PublicKey};

use crate::boundary::compute_boundary_root;
use crate::{Authorities, Boundary, Roster, Vote};

/// The event that creates a link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkKind {
    /// The first link. Every replica signs it.
    Genesis {
        /// The digest of the list of the first tasks' spec digests.
        specs_digest: Digest,
    },
    /// The log decided a new roster. A quorum of the previous roster signs the link.
    RosterChange,
    /// A new log continues from a certified state. Every replica that is not absent signs the link.
    Recovery {
        /// The digest of that state.
        base_digest: Digest,
        /// The replicas that take no part, in strictly ascending order.
        absent_indexes: Vec<u8>,
    },
}

/// What two owners sign, and what a host's permit names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkProposal {
    /// The digest of the previous link, or the deployment id for a genesis.
    pub previous_digest: Digest,
    /// That of the previous link for a roster change, and higher for a recovery.
    pub recovery_count: u32,
    /// The keys that are valid from this link on.
    pub authorities: Authorities,
    /// The digest of the roster that is valid from this link on.
    pub roster_digest: Digest,
    /// The event.
    pub kind: LinkKind,
}

impl Hashable for LinkProposal {
    const CONTEXT: &'static str = "onesum v1 log link proposal";
}

impl LinkProposal {
    pub(crate) fn new(
        previous_digest: Digest,
        recovery_count: u32,
        roster: &Roster,
        kind: LinkKind,
    ) -> Self {
        Self {
            previous_digest,
            recovery_count,
            authorities: roster.authorities.clone(),
            roster_digest: roster.digest(),
            kind,
        }
    }

    /// The replicas whose votes do not count.
    pub fn absent_indexes(&self) -> &[u8] {
        match &self.kind {
            LinkKind::Recovery { absent_indexes, .. } => absent_indexes,
            LinkKind::Genesis { .. } | LinkKind::RosterChange => &[],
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
    /// The Merkle root of the tasks' boundaries, by ascending task id.
    pub boundary_root: Digest,
}

impl Hashable for Link {
    const CONTEXT: &'static str = "onesum v1 log link";
}

impl Link {
    pub(crate) fn new(
        proposal: LinkProposal,
        log_index: u64,
        ballot_keys: &[Option<PublicKey>],
        boundaries: &[Boundary],
    ) -> Self {
        Self {
            proposal,
            log_index,
            members_digest: Digest::hash_in_context("onesum v1 log members", &ballot_keys),
            boundary_root: compute_boundary_root(boundaries.iter().map(Hashable::digest)),
        }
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
