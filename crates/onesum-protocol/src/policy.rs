//! What two owners can change without a link: receipt keys, TLS certificates and delegates.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::encode;
use crate::{
    Delegate, Digest, Hashable, OWNER_THRESHOLD, ReceiptKey, SignedLink, Trust, Vote, VoteError,
    verify_votes,
};

/// The limit on the size of an encoded policy, which is part of every state of the log.
pub const MAX_POLICY_BYTES: usize = 32 << 10;

/// The size beyond which the owners add no delegate, so that a policy has room for revocations.
pub const MAX_DELEGATE_BYTES: usize = MAX_POLICY_BYTES / 2;

const VERSIONS_PER_RECOVERY: u64 = 1_000_000_000;

/// One version of a deployment's policy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// The link whose owners sign it.
    pub link_digest: Digest,
    /// Above that of every earlier policy.
    pub version: u64,
    /// They replace the trust file's `receipt_keys`.
    pub receipt_keys: Vec<ReceiptKey>,
    /// The serial numbers of the TLS certificates and authorities that no node or device accepts.
    pub revoked_certificates: Vec<[u8; 20]>,
    /// The PEM certificates that replace the trust file's `tls_authority`, once that has been rotated.
    pub tls_authority: Option<String>,
    /// Who may create tasks, and within which limits.
    pub delegates: Vec<Delegate>,
}

impl Hashable for Policy {
    const CONTEXT: &'static str = "onesum v3 policy";
}

/// A policy with the signatures of two owners.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPolicy {
    /// It is unverified until [`LinkChain::with_policy`](crate::LinkChain::with_policy) accepts it.
    pub policy: Policy,
    /// The votes on `policy`, by the owner keys of its link's roster.
    pub owner_votes: Vec<Vote>,
}

impl SignedPolicy {
    /// Checks that the owners of one of the verified `links` signed the policy.
    pub fn verify(&self, links: &[SignedLink]) -> Result<(), PolicyError> {
        let (link_index, _) = self.rank(links).ok_or(PolicyError::UnknownLink)?;
        let owner_keys = &links[link_index]
            .link
            .proposal
            .roster
            .authorities
            .owner_keys;
        verify_votes(&self.owner_votes, &self.policy, owner_keys, OWNER_THRESHOLD)?;
        match encode(&self.policy).len() {
            size if size > MAX_POLICY_BYTES => Err(PolicyError::TooLarge(size)),
            _ => self.policy.check_receipt_keys(),
        }
    }

    /// Returns the index of the policy's link in `links`, and its version. The link comes first, so that
    /// removed owners cannot outrank the current ones with a high version.
    pub(crate) fn rank(&self, links: &[SignedLink]) -> Option<(usize, u64)> {
        let is_named = |signed: &SignedLink| signed.link.digest() == self.policy.link_digest;
        Some((links.iter().rposition(is_named)?, self.policy.version))
    }
}

impl Trust {
    /// The policy of the task's chain, if the owners have set one.
    pub fn policy(&self) -> Option<&Policy> {
        self.task.policy().map(|signed| &signed.policy)
    }

    /// The version of [`Self::policy`], or 0.
    pub fn policy_version(&self) -> u64 {
        self.policy().map_or(0, |policy| policy.version)
    }

    /// The private TLS authorities in force. A device without one in its trust file uses the platform's roots.
    pub fn current_tls_authority(&self) -> Option<&str> {
        let rotated = self
            .policy()
            .and_then(|policy| policy.tls_authority.as_deref());
        (self.tls_authority.as_deref()).map(|first| rotated.unwrap_or(first))
    }

    /// Returns the next version of the policy under the last link, without a change. The first version has
    /// the trust file's receipt keys and the delegate of the genesis.
    ///
    /// Versions continue above those that a recovery may have lost, since devices fetch only a higher one.
    pub fn draft_policy(&self) -> Policy {
        let link_digest = self.task.link_digest().unwrap_or_default();
        let recovery_base = u64::from(self.task.recovery_count()) * VERSIONS_PER_RECOVERY;
        let version = self.policy_version().max(recovery_base).saturating_add(1);
        match self.policy().cloned() {
            Some(policy) => Policy {
                link_digest,
                version,
                ..policy
            },
            None => Policy {
                link_digest,
                version,
                receipt_keys: self
                    .receipt_keys
                    .iter()
                    .copied()
                    .map(ReceiptKey::from)
                    .collect(),
                revoked_certificates: Vec::new(),
                tls_authority: None,
                delegates: match self.task.links().first().map(|one| &one.link.proposal.kind) {
                    Some(crate::LinkKind::Genesis(genesis)) => {
                        Vec::from_iter(genesis.delegate_key.map(Delegate::without_limits))
                    }
                    _ => Vec::new(),
                },
            },
        }
    }
}

/// Why a policy was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PolicyError {
    #[error("the policy names a link that the chain lacks")]
    UnknownLink,
    #[error("the owner votes of the policy are invalid: {0}")]
    Votes(#[from] VoteError),
    #[error("the policy has {0} bytes; the limit is {MAX_POLICY_BYTES}")]
    TooLarge(usize),
    #[error(
        "the policy's receipt_keys must be strong, one must not be retired, and the retirement table must be well-formed"
    )]
    ReceiptKeys,
}
