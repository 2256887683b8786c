//! What two owners can change without a link: receipt keys, TLS certificates and delegates.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::encode;
use crate::{
    Delegate, Digest, Hashable, OWNER_THRESHOLD, PublicKey, RoundNumber, SignedLink, TaskId, Trust,
    Vote, VoteError, verify_votes,
};

/// The limit on the size of an encoded policy, which is part of every state of the log.
pub const MAX_POLICY_BYTES: usize = 32 << 10;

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

impl Policy {
    /// Makes `last_rounds` the last in which receipts count of the keys before `active_key`, unless they are retired.
    ///
    /// Each key then lists every task. So that a policy never outgrows [`MAX_POLICY_BYTES`], the oldest retired keys
    /// share the list of a later one once the keys take half of that.
    pub fn retire_receipt_keys(
        &mut self,
        active_key: PublicKey,
        last_rounds: &BTreeMap<TaskId, RoundNumber>,
    ) {
        let earlier_count = (self.receipt_keys.iter())
            .take_while(|one| one.key != active_key)
            .count();
        for earlier in &mut self.receipt_keys[..earlier_count] {
            earlier
                .last_rounds
                .get_or_insert_with(|| last_rounds.clone());
        }
        for index in 0..earlier_count.saturating_sub(1) {
            if encode(&self.receipt_keys).len() > MAX_POLICY_BYTES / 2 {
                self.receipt_keys[index].last_rounds = Some(BTreeMap::new());
            }
        }
    }

    /// Appends `key` to `receipt_keys`, unless it is there.
    pub fn add_receipt_key(&mut self, key: PublicKey) {
        if self.receipt_keys.iter().all(|one| one.key != key) {
            self.receipt_keys.push(key.into());
        }
    }
}

impl Hashable for Policy {
    const CONTEXT: &'static str = "onesum v3 policy";
}

/// A key that signs receipts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptKey {
    /// The key.
    pub key: PublicKey,
    /// Once it is retired, the last round of each task in which its receipts count. An empty list stands
    /// for the next one of the policy that is not empty.
    pub last_rounds: Option<BTreeMap<TaskId, RoundNumber>>,
}

impl From<PublicKey> for ReceiptKey {
    fn from(key: PublicKey) -> Self {
        Self {
            key,
            last_rounds: None,
        }
    }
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
        let (size, receipt_keys) = (encode(&self.policy).len(), &self.policy.receipt_keys);
        if size > MAX_POLICY_BYTES {
            return Err(PolicyError::TooLarge(size));
        }
        if !receipt_keys.iter().all(|one| one.key.is_strong())
            || receipt_keys.iter().all(|one| one.last_rounds.is_some())
        {
            return Err(PolicyError::ReceiptKeys);
        }
        Ok(())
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

    /// Lists the keys whose receipts count in `round`.
    pub fn list_receipt_keys(&self, round: RoundNumber) -> Vec<PublicKey> {
        let Some(policy) = self.policy() else {
            return self.receipt_keys.clone();
        };
        let (mut keys, mut last_round) = (Vec::new(), None);
        for one in policy.receipt_keys.iter().rev() {
            if let Some(rounds) = one.last_rounds.as_ref().filter(|rounds| !rounds.is_empty()) {
                last_round = rounds.get(&self.task.id());
            }
            if one.last_rounds.is_none() || Some(&round) <= last_round {
                keys.push(one.key);
            }
        }
        keys.reverse();
        keys
    }

    /// Lists the receipt keys of the trust file and of the policy, also the retired ones. Any of them may
    /// have signed a watermark or a ledger mark.
    pub fn list_known_receipt_keys(&self) -> Vec<PublicKey> {
        let policy_keys = self
            .policy()
            .into_iter()
            .flat_map(|policy| &policy.receipt_keys);
        let added_keys = policy_keys
            .map(|one| one.key)
            .filter(|key| !self.receipt_keys.contains(key));
        self.receipt_keys
            .iter()
            .copied()
            .chain(added_keys)
            .collect()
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
    #[error("the policy's receipt_keys must be strong, and one must not be retired")]
    ReceiptKeys,
}
