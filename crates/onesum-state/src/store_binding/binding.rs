//! A store's binding, and its comparison with a ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::FileIdentity;
use onesum_protocol::{Digest, Document};
use onesum_storage::{LedgerId, StoreId};

use crate::error::StoreMismatch;
use crate::ledger::StoreIdentity;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoreBinding {
    pub owner: StoreOwner,
    pub store_id: StoreId,
    /// See [`StoreIdentity::first_location`].
    pub first_location: String,
    /// The paths of a directory and its SQLite ledger below their common parent. They stay the same
    /// if the ledger's file is replaced, or if both are copied together.
    pub relative_location: Option<String>,
    /// The identities of that directory and of the common parent, once both exist.
    pub directory_ids: Option<(DirectoryId, DirectoryId)>,
}

/// What a directory keeps at every mount point, and a copy of it does not.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct DirectoryId(pub FileIdentity);

impl PartialEq for DirectoryId {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_same_file(&other.0)
    }
}

impl Document for StoreBinding {
    const NAME: &'static str = "store binding";
    const MAGIC: [u8; 4] = *b"1SSB";
}

/// A ledger, and the state in which the replicas have accepted it as the task's.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoreOwner {
    /// The digest of the task in epoch 0.
    pub task_digest: Digest,
    pub epoch_digest: Digest,
    pub ledger_id: LedgerId,
    /// The ledger's `Lineage::generation`.
    pub generation: u64,
}

impl StoreBinding {
    /// Whether the ledger of `self` is that of `stored`, or has provably replaced it. An epoch has one
    /// set of replicas, which name one ledger. Across epochs, both ledgers may be in use.
    fn supersedes(&self, stored: &Self) -> bool {
        let (own, other) = (&self.owner, &stored.owner);
        let is_mounted_elsewhere = (self.directory_ids.zip(stored.directory_ids)).is_some_and(
            |((store, parent), (other_store, other_parent))| {
                store == other_store && parent != other_parent
            },
        );
        own.ledger_id == other.ledger_id
            || (self.relative_location.is_some()
                && !is_mounted_elsewhere
                && self.relative_location == stored.relative_location)
            || (own.epoch_digest == other.epoch_digest && own.generation > other.generation)
    }

    /// Checks that this binding may replace the `stored` ones of the store at `location`. `identity`
    /// is the ledger's record of `self.store_id`.
    pub fn check_store(
        &self,
        stored: &[Self],
        location: &str,
        identity: Option<&StoreIdentity>,
    ) -> Result<(), StoreMismatch> {
        if (stored.iter()).any(|one| one.owner.task_digest != self.owner.task_digest) {
            return Err(StoreMismatch::OtherTask);
        }
        if !stored.iter().all(|one| self.supersedes(one)) {
            return Err(StoreMismatch::OtherLedger);
        }
        let is_same_store = match stored {
            // A new disk at a known location replaces the store that was there.
            [] => identity.is_none_or(|identity| identity.locations.contains(location)),
            _ => stored.iter().any(|one| {
                one.store_id == self.store_id && one.first_location == self.first_location
            }),
        };
        is_same_store.then_some(()).ok_or(StoreMismatch::OtherStore)
    }
}
