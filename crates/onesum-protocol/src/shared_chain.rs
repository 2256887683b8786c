//! A task's view of a chain. All its epochs share one copy, so its memory is linear in the chain's size.

use std::sync::{Arc, OnceLock};

use crate::legacy::SignedEpoch;
use crate::{ChainRank, Digest, EpochChain, Hashable, SignedLink, SignedPolicy};

/// The first links of a chain, with a policy if they are all of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedChain {
    /// It has no policy.
    whole: Arc<EpochChain>,
    link_count: usize,
    policy: Option<Arc<SignedPolicy>>,
    /// Each request and each periodic check reads these two, and a link can have many kilobytes.
    link_digest: OnceLock<Option<Digest>>,
    rank: OnceLock<ChainRank>,
}

impl SharedChain {
    pub fn from_links(links: &[SignedLink]) -> Self {
        Self {
            whole: EpochChain::from_links(links.to_vec()).into(),
            link_count: links.len(),
            ..Self::default()
        }
    }

    pub fn from_legacy_epochs(epochs: Vec<SignedEpoch>) -> Self {
        Self {
            whole: EpochChain::from_legacy_epochs(epochs).into(),
            ..Self::default()
        }
    }

    /// Returns the first `link_count` links, without a policy.
    pub fn to_prefix(&self, link_count: usize) -> Self {
        Self {
            whole: Arc::clone(&self.whole),
            link_count,
            ..Self::default()
        }
    }

    /// Like [`EpochChain::with_policy`].
    pub fn with_policy(&self, policy: Option<&SignedPolicy>) -> Self {
        Self {
            policy: (policy.filter(|_| self.link_count > 0).cloned()).map(Arc::new),
            ..self.to_prefix(self.link_count)
        }
    }

    pub fn links(&self) -> &[SignedLink] {
        &self.whole.links()[..self.link_count]
    }

    pub fn legacy_epochs(&self) -> &[SignedEpoch] {
        self.whole.legacy_epochs()
    }

    pub fn policy(&self) -> Option<&SignedPolicy> {
        self.policy.as_deref()
    }

    /// The digest of the last link.
    pub fn link_digest(&self) -> Option<Digest> {
        let hash_link = || self.links().last().map(|signed| signed.link.digest());
        *self.link_digest.get_or_init(hash_link)
    }

    pub fn rank(&self) -> ChainRank {
        *self.rank.get_or_init(|| self.to_chain().rank())
    }

    pub fn to_chain(&self) -> EpochChain {
        match self.links() {
            [] => EpochChain::from_legacy_epochs(self.legacy_epochs().to_vec()),
            links => EpochChain::from_links(links.to_vec()).with_policy(self.policy().cloned()),
        }
    }
}

impl PartialEq for SharedChain {
    fn eq(&self, other: &Self) -> bool {
        (self.links(), self.legacy_epochs(), self.policy())
            == (other.links(), other.legacy_epochs(), other.policy())
    }
}

impl Eq for SharedChain {}
