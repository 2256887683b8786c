//! A task's view of a chain. All its epochs share one copy, so its memory is linear in the chain's size.

use std::sync::Arc;

use crate::legacy::SignedEpoch;
use crate::{EpochChain, SignedLink, SignedPolicy};

/// The first links of a chain, with a policy if they are all of it.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedChain {
    /// It has no policy.
    whole: Arc<EpochChain>,
    link_count: usize,
    policy: Option<Arc<SignedPolicy>>,
}

impl SharedChain {
    pub fn from_links(links: &[SignedLink]) -> Self {
        Self {
            whole: EpochChain::from_links(links.to_vec()).into(),
            link_count: links.len(),
            policy: None,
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
            policy: None,
        }
    }

    /// Like [`EpochChain::with_policy`].
    pub fn with_policy(&self, policy: Option<&SignedPolicy>) -> Self {
        Self {
            policy: (policy.filter(|_| self.link_count > 0).cloned()).map(Arc::new),
            ..self.clone()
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
