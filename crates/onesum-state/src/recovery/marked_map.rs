//! What a ledger mark says about the cluster map.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_storage::{ClusterId, ClusterMap, StoreId};

/// What a ledger mark records of the cluster map.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarkedMap {
    /// The ledger, the stores and each backup hold the map with `digest`.
    Stored {
        /// The map's cluster id.
        cluster_id: ClusterId,
        /// The map's version.
        version: u64,
        /// The digest of the encoded map.
        digest: [u8; 32],
    },
    /// The mark is from a release without a map.
    Unmigrated {
        /// How many stores had been added, plus how many removed.
        change_count: u64,
        /// The stores that had been removed.
        removed_stores: BTreeSet<StoreId>,
        /// The largest `retained_rounds` of any aggregator. No mark of this release has this variant.
        #[borsh(skip)]
        retained_rounds: u64,
    },
}

impl MarkedMap {
    /// Describes `map`.
    pub fn new(map: &ClusterMap) -> Self {
        Self::Stored {
            cluster_id: map.cluster_id,
            version: map.version,
            digest: map.compute_digest(),
        }
    }

    /// `onesum migrate` gives the first map the version that counts the earlier changes of the stores.
    pub fn get_version(&self) -> u64 {
        match self {
            Self::Stored { version, .. } => *version,
            Self::Unmigrated { change_count, .. } => change_count.saturating_add(1),
        }
    }

    /// Returns `None` for the mark of a release without a map.
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        match self {
            Self::Stored { cluster_id, .. } => Some(*cluster_id),
            Self::Unmigrated { .. } => None,
        }
    }

    /// Returns the `retained_rounds` that `map` lacks, if it is unchanged since its migration from a ledger
    /// and from config files that had lost a higher value.
    pub(crate) fn find_lost_retention(&self, map: &ClusterMap) -> Option<u64> {
        match *self {
            Self::Unmigrated {
                retained_rounds, ..
            } if self.get_version() == map.version => {
                Some(retained_rounds).filter(|&count| count > map.task.retained_rounds)
            }
            _ => None,
        }
    }

    /// Whether `map` was migrated from a ledger that had lost a change of the stores which this counts.
    pub fn has_change_missing_from(&self, map: &ClusterMap) -> bool {
        matches!(self, Self::Unmigrated { removed_stores, .. }
            if self.get_version() > map.version
                || removed_stores.iter().any(|id| map.stores.contains_key(id)))
    }
}
