//! The blob by which release 0.4 bound a store to one task, one ledger and one id.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::FileIdentity;
use onesum_protocol::{Digest, Document, Task};
use onesum_storage::{LedgerId, StoreId};

use crate::formats::define_document;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreBinding {
    /// The digest of the task in epoch 0.
    pub task_digest: Digest,
    epoch_digest: Digest,
    ledger_id: LedgerId,
    /// The ledger's `Lineage::generation`.
    generation: u64,
    pub store_id: StoreId,
    /// It distinguishes the store from any other that has had its id.
    pub first_location: String,
    relative_location: Option<String>,
    directory_ids: Option<DirectoryIds>,
}

define_document!(StoreBinding, "store binding", *b"1SSB", 1);

/// The identities of a store's directory, and of its common parent with a SQLite ledger.
type DirectoryIds = (FileIdentity, FileIdentity);

/// The ledger that is being migrated.
pub(crate) struct Owner<'a> {
    pub task: &'a Task,
    pub ledger_id: LedgerId,
    pub generation: u64,
}

/// The paths of a directory and its SQLite ledger below their common parent. They stay the same if the
/// ledger's file is replaced, or if both are copied together.
pub(crate) struct RelativeLocation {
    pub text: String,
    directory_ids: Option<DirectoryIds>,
}

impl StoreBinding {
    /// Whether `owner` is the ledger of this binding, or has provably replaced it. Otherwise either
    /// ledger may be that of a restore test, and the other in service.
    pub fn belongs_to(
        &self,
        owner: &Owner,
        location: Option<&RelativeLocation>,
        is_bucket: bool,
    ) -> bool {
        let is_same_epoch = self.epoch_digest == owner.task.digest();
        // A copy of etcd on an isolated network has the original's id, and can reach its bucket.
        let needs_same_epoch = is_bucket && matches!(owner.ledger_id, LedgerId::Etcd { .. });
        let is_own_epoch =
            is_same_epoch || (!needs_same_epoch && owner.task.descends_from(self.epoch_digest));
        is_own_epoch
            && (self.ledger_id == owner.ledger_id
                || (is_same_epoch && self.generation < owner.generation)
                || location.is_some_and(|location| self.was_copied_with_ledger(location)))
    }

    fn was_copied_with_ledger(&self, location: &RelativeLocation) -> bool {
        let is_mounted_elsewhere = (self.directory_ids.zip(location.directory_ids)).is_some_and(
            |((store, parent), (other_store, other_parent))| {
                store.is_same_file(&other_store) && !parent.is_same_file(&other_parent)
            },
        );
        self.relative_location.as_ref() == Some(&location.text) && !is_mounted_elsewhere
    }
}

impl RelativeLocation {
    pub fn new(ledger_path: &Path, store_path: &Path) -> Self {
        let paths = [ledger_path, store_path].map(resolve_links);
        let pairs = paths[0].iter().zip(&paths[1]);
        let common_count = pairs.take_while(|(left, right)| left == right).count();
        let read_id = |path: &Path| FileIdentity::from_path(path).ok();
        let parent = PathBuf::from_iter(paths[1].iter().take(common_count));
        let directory_ids = read_id(&paths[1]).zip(read_id(&parent));
        let [ledger_path, store_path] =
            paths.map(|path| PathBuf::from_iter(path.iter().skip(common_count)));
        Self {
            text: format!("{} beside {}", store_path.display(), ledger_path.display()),
            directory_ids,
        }
    }
}

/// Canonicalizes the part of `path` that exists.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve_below =
        |parent: &Path| Some((parent.canonicalize().ok()?).join(path.strip_prefix(parent).ok()?));
    (path.ancestors().find_map(resolve_below)).unwrap_or_else(|| path.to_owned())
}
