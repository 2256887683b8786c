//! Reads and writes the bindings of the stores, and their records in the ledger.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use onesum_fs::FileIdentity;
use onesum_protocol::{Certificate, Document, Outcome, RoundNumber, Task};
use onesum_runtime::run_blocking;
use onesum_storage::{
    BlobName, CommitStatus, DiskMarker, Ledger, LedgerId, StoreAccess, StoreHandle, StoreId,
    StoreSet,
};
use tokio::time::timeout;

use super::binding::{DirectoryId, StoreBinding, StoreOwner};
use crate::blobs::build_outcome_directory;
use crate::error::{Result, StoreMismatch};
use crate::ledger::{
    StoreIdentity, StoredDiskChange, StoredIdentity, StoredToken, read_store_locations,
};

/// The directory of a store's binding. It holds several only while one replaces another.
pub const BINDING_DIRECTORY: &str = "binding";

/// Holds the store's copies of the ledger's records of its disk changes.
pub const DISK_CHANGE_DIRECTORY: &str = "disk-changes";

/// Holds a blob for each path or URL that has been compared with an added store's.
const ALIAS_DIRECTORY: &str = "aliases";

/// An added store that does not answer within this time counts as moved.
const ALIAS_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A directory whose path is not resolved within this time gets its id only from its binding.
const PATH_RESOLUTION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct StoreBinder {
    pub task: Task,
    pub ledger: Arc<dyn Ledger>,
    pub stores: StoreSet,
}

/// What one store and the ledger say about each other.
pub struct Inspection {
    pub names: Vec<BlobName>,
    stored: Vec<StoreBinding>,
    /// The binding that the store should have.
    expected: StoreBinding,
    location: String,
    identity: StoredIdentity,
    is_bucket: bool,
    /// Whether the store is of an epoch that this chain lacks, and the ledger has recorded only others.
    pub may_belong_to_drill: bool,
    /// Whether the store has no binding, although the ledger has recorded one.
    has_lost_binding: bool,
    /// Whether the store is new, and listed instead of a recorded one.
    is_replacement: bool,
    /// See [`StoreBinder::holds_other_task`].
    holds_other_task: bool,
    move_token: MoveToken,
    /// See [`StoreBinder::find_missing_token`].
    pub missing_token: Option<StoredToken>,
    pub disk: DiskInspection,
}

/// What one store and the ledger say about the store's disk.
pub struct DiskInspection {
    /// The store's copies of records, if the ledger has one.
    pub names: Option<Vec<BlobName>>,
    /// Whether the disk has changed since the ledger's record, or else since the store was bound.
    pub is_changed: bool,
    pub last_change: StoredDiskChange,
}

/// Whether a store has the token of its latest move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MoveToken {
    /// It has, or it has never moved.
    Current,
    /// It lacks the token at the latest location, as after the replacement of its disk.
    Lost,
    /// It lacks the token at any other location.
    Elsewhere,
}

impl Inspection {
    pub fn check_match(&self) -> Result<(), StoreMismatch> {
        if self.holds_other_task {
            return Err(StoreMismatch::OtherTask);
        }
        (self.expected).check_store(&self.stored, &self.location, self.identity.value())?;
        if self.is_replacement {
            return Err(StoreMismatch::OtherStore);
        }
        // An etcd cluster on an isolated network can have the live one's id and records, and reach its
        // bucket. Only the epoch tells such a drill from the live task.
        let is_etcd = matches!(self.expected.owner.ledger_id, LedgerId::Etcd { .. });
        let is_shared = self.is_bucket && (is_etcd || self.identity.value().is_none());
        if (is_shared && self.has_other_epoch()) || self.may_belong_to_drill {
            return Err(StoreMismatch::OtherLedger);
        }
        if self.move_token == MoveToken::Elsewhere {
            return Err(StoreMismatch::Moved);
        }
        // The first token must not go to a missing mount either.
        if (self.missing_token.as_ref())
            .is_some_and(|token| token.value().is_some() || self.has_lost_binding)
        {
            return Err(StoreMismatch::OtherDirectory);
        }
        Ok(())
    }

    fn has_other_epoch(&self) -> bool {
        (self.stored.iter()).any(|one| one.owner.epoch_digest != self.expected.owner.epoch_digest)
    }

    /// A store of another ledger still holds this task's certificates, so it can be read. At a new
    /// location they may be a drill's, which would halt the task.
    pub fn select_access(&self) -> StoreAccess {
        match self.check_match() {
            Ok(()) => StoreAccess::Full,
            Err(reason @ StoreMismatch::OtherLedger) if !self.may_belong_to_drill => {
                StoreAccess::ReadOnly(reason.to_string())
            }
            Err(reason) => StoreAccess::Denied(reason.to_string()),
        }
    }

    /// Returns the blob whose absence is a change of the store's disk. A bucket has no mount.
    pub fn select_disk_marker(&self) -> Option<DiskMarker> {
        let (directory, digest) = match self.disk.last_change.value() {
            Some(change) => (DISK_CHANGE_DIRECTORY, Some(change.compute_digest())),
            None => self.identity.value().map(|_| (BINDING_DIRECTORY, None))?,
        };
        (!self.is_bucket).then_some(DiskMarker { directory, digest })
    }

    /// Returns the id that the store has in this task, if it is bound.
    pub fn find_bound_id(&self) -> Option<StoreId> {
        let is_own = |one: &&StoreBinding| one.owner.task_digest == self.expected.owner.task_digest;
        self.stored.iter().find(is_own).map(|one| one.store_id)
    }

    /// Whether the ledger knows this store at this location. Every node then uses the same store.
    pub fn is_recorded(&self) -> bool {
        (self.identity.value()).is_some_and(|identity| {
            identity.first_location == self.expected.first_location
                && identity.locations.contains(&self.location)
        })
    }

    /// Whether the store is bound, and the ledger has found it only at other locations.
    fn has_moved(&self) -> bool {
        !self.stored.is_empty()
            && (self.identity.value())
                .is_some_and(|known| !known.locations.contains(&self.location))
    }

    /// Whether [`StoreBinder::bind_store`] has nothing to write.
    pub fn is_bound(&self) -> bool {
        let get_directory_id = |one: &StoreBinding| one.directory_ids.map(|(store, _)| store);
        let is_current = |one: &StoreBinding| {
            one.owner == self.expected.owner
                && get_directory_id(one) == get_directory_id(&self.expected)
        };
        self.check_match().is_ok()
            && self.is_recorded()
            && !self.disk.is_changed
            && self.move_token == MoveToken::Current
            && self.names.len() == 1
            && self.stored.iter().any(is_current)
    }

    /// Makes this store, and not the one that the ledger has recorded, the one with its id.
    pub fn replace_recorded_store(&mut self) {
        self.expected.first_location = select_first_location(&self.stored, &self.location);
    }
}

impl StoreBinder {
    pub async fn inspect_store(&self, store: &StoreHandle, generation: u64) -> Result<Inspection> {
        // The reverse of the order of writes, so a record implies that its binding is listed.
        let identity = StoredIdentity::read(&*self.ledger, store.id()).await?;
        let (names, stored) = read_bindings(store).await?;
        let relative_location = match self.ledger.get_path().zip(store.path()) {
            Some((ledger_path, store_path)) => {
                let paths = [ledger_path, store_path].map(Path::to_owned);
                Some(run_blocking(move || describe_relative_location(paths)).await)
            }
            None => None,
        };
        let (relative_location, directory_ids) = relative_location.unzip();
        let location = (relative_location.clone()).unwrap_or_else(|| store.name().to_owned());
        let expected = StoreBinding {
            owner: StoreOwner {
                task_digest: self.task.root().digest(),
                epoch_digest: self.task.digest(),
                ledger_id: self.ledger.read_id().await?,
                generation,
            },
            store_id: store.id(),
            first_location: match identity.value() {
                Some(known) if !known.first_location.is_empty() => known.first_location.clone(),
                _ => select_first_location(&stored, &location),
            },
            relative_location,
            directory_ids: directory_ids.flatten(),
        };
        let has_lost_binding = names.is_empty() && identity.value().is_some();
        let is_own_epoch = |one: &StoreBinding| {
            let digest = one.owner.epoch_digest;
            digest == self.task.digest() || self.task.descends_from(digest)
        };
        let may_belong_to_drill = match identity.value() {
            _ if stored.iter().all(is_own_epoch) => false,
            Some(known) if known.locations.contains(&location) => false,
            _ => {
                let locations = read_store_locations(&*self.ledger).await?;
                !locations.is_empty() && !locations.contains_key(&location)
            }
        };
        let is_new = stored.is_empty() && identity.value().is_none();
        Ok(Inspection {
            may_belong_to_drill,
            has_lost_binding,
            is_replacement: is_new && self.would_replace_store(store.id()).await?,
            holds_other_task: is_new && self.holds_other_task(store).await?,
            move_token: self
                .inspect_move_token(store, identity.value(), &location)
                .await?,
            missing_token: self.find_missing_token(store).await?,
            disk: self.inspect_disk(store, has_lost_binding).await?,
            names,
            stored,
            expected,
            location,
            identity,
            is_bucket: store.is_bucket(),
        })
    }

    /// Whether `store` has a first certificate, and only from other replicas than this task's. A release
    /// before 0.4 writes no binding.
    async fn holds_other_task(&self, store: &StoreHandle) -> Result<bool> {
        let mut certificates = Vec::new();
        for name in store
            .list(&build_outcome_directory(RoundNumber::FIRST))
            .await?
        {
            let content = store.get(&name).await?;
            certificates
                .extend(content.and_then(|one| Certificate::<Outcome>::from_bytes(&one).ok()));
        }
        Ok(
            !certificates.is_empty()
                && !certificates.iter().any(|one| one.has_votes_of(&self.task)),
        )
    }

    /// Gives `store` the id in its binding, from the next [`StoreSet::apply_changes`] on. Returns
    /// whether that call is needed.
    pub async fn adopt_bound_id(
        &self,
        store: &StoreHandle,
        inspection: &Inspection,
    ) -> Result<bool> {
        // A binding with another id at a recorded location is that of a copied disk.
        let identity = (inspection.identity.value())
            .filter(|identity| identity.locations.contains(&inspection.location));
        let bound_id = inspection.find_bound_id().filter(|_| identity.is_none());
        let id = bound_id.unwrap_or(store.id());
        let mut configured =
            (self.stores.list_configured_names().into_iter()).zip((0..).map(StoreId));
        let index_id = configured.find_map(|(name, id)| (name == store.name()).then_some(id));
        if let Some(index_id) = index_id.filter(|&index_id| index_id != id)
            && self.would_displace_added_store(store, id).await
        {
            if id != store.id() {
                return Ok(false);
            }
            // It took the id while the ledger had lost the added store.
            if let Some(mut identity) = identity.cloned() {
                identity.locations.remove(&inspection.location);
                let change = inspection.identity.build_change(&identity);
                let _read_back = self.ledger.commit(change).await?;
            }
            return Ok(self.stores.assign_id(store.name(), index_id));
        }
        Ok(bound_id.is_some_and(|id| self.stores.assign_id(store.name(), id) && id != store.id()))
    }

    /// Whether the store that was added as `id` answers, and is not `store` under another URL.
    async fn would_displace_added_store(&self, store: &StoreHandle, id: StoreId) -> bool {
        let Some(added) =
            (self.stores.open_added_store(id)).filter(|one| one.name() != store.name())
        else {
            return false;
        };
        let is_own = |one: &StoreBinding| {
            one.store_id == id && one.owner.task_digest == self.task.root().digest()
        };
        let Ok(Ok((_, bindings))) = timeout(ALIAS_CHECK_TIMEOUT, read_bindings(&added)).await
        else {
            return false;
        };
        let comparison = async {
            let name = (store.put(ALIAS_DIRECTORY, store.name().to_owned().into())).await?;
            added.get(&name).await
        };
        bindings.iter().any(is_own) && matches!(comparison.await, Ok(None))
    }

    /// Writes the expected binding and its record, and deletes any other binding. Another process may
    /// do the same concurrently, so only a later inspection shows the result.
    pub async fn bind_store(&self, store: &StoreHandle, inspection: &Inspection) -> Result<()> {
        // This comes first, since the binding hides that the store was empty. A copy may lack checkpoints too.
        let needs_move_token =
            inspection.has_moved() || inspection.move_token != MoveToken::Current;
        if inspection.disk.is_changed || needs_move_token {
            self.record_disk_change(store, &inspection.disk).await?;
        }
        let first_location = &inspection.expected.first_location;
        let content = inspection.expected.to_bytes().into();
        let own_name = store.put(BINDING_DIRECTORY, content).await?;
        let (_, stored) = read_bindings(store).await?;
        let is_contended = (stored.iter()).any(|one| {
            !inspection.stored.contains(one)
                && one.owner.ledger_id != inspection.expected.owner.ledger_id
        });
        if is_contended {
            // Of two ledgers that bind an empty store at once, at least one sees the other's write.
            return Ok(store.delete(&own_name).await?);
        }
        if !inspection.is_recorded() || needs_move_token {
            let mut identity = (inspection.identity.value().cloned())
                .filter(|identity| identity.first_location == *first_location)
                .unwrap_or_else(|| StoreIdentity::new(first_location.clone()));
            identity.locations.insert(inspection.location.clone());
            let mut change = inspection.identity.build_change(&identity);
            if needs_move_token {
                change = self
                    .write_move_token(store, &inspection.location, change)
                    .await?;
            }
            if self.ledger.commit(change).await? == CommitStatus::Conflict {
                return Ok(());
            }
        }
        for name in inspection.names.iter().filter(|name| **name != own_name) {
            store.delete(name).await?;
        }
        Ok(())
    }
}

/// Gives each directory beside a SQLite ledger the id of its recorded location, which an emptied one
/// keeps too.
pub async fn assign_directory_ids(ledger: &dyn Ledger, stores: &StoreSet) -> Result<()> {
    let Some(ledger_path) = ledger.get_path() else {
        return Ok(());
    };
    let ids = read_store_locations(ledger).await?;
    for (name, path) in stores.list_configured_directories() {
        let paths = [ledger_path.to_owned(), path];
        let resolution = run_blocking(move || describe_relative_location(paths));
        if let Ok((location, _)) = timeout(PATH_RESOLUTION_TIMEOUT, resolution).await
            && let Some(&id) = ids.get(&location)
        {
            stores.assign_id(&name, id);
        }
    }
    Ok(())
}

/// Returns the names of the bindings of `store`, and those that are intact. A corrupt one counts as
/// absent, so it is replaced only at a known location.
async fn read_bindings(store: &StoreHandle) -> Result<(Vec<BlobName>, Vec<StoreBinding>)> {
    let mut names = store.list(BINDING_DIRECTORY).await?;
    loop {
        let mut bindings = Vec::new();
        for name in &names {
            if let Some(content) = store.get(name).await? {
                bindings.push(StoreBinding::from_bytes(&content)?);
            }
        }
        if bindings.len() == names.len() {
            return Ok((names, bindings));
        }
        // Another process may have replaced a binding since the listing.
        let current_names = store.list(BINDING_DIRECTORY).await?;
        if current_names == names {
            return Ok((names, bindings));
        }
        names = current_names;
    }
}

fn select_first_location(stored: &[StoreBinding], location: &str) -> String {
    (stored.first())
        .map_or(location, |one| &one.first_location)
        .to_owned()
}

/// Describes the paths of a ledger and a store below their common parent, and identifies the store
/// and that parent.
fn describe_relative_location(paths: [PathBuf; 2]) -> (String, Option<(DirectoryId, DirectoryId)>) {
    let paths = paths.map(|path| resolve_links(&path));
    let pairs = paths[0].iter().zip(&paths[1]);
    let common_count = pairs.take_while(|(left, right)| left == right).count();
    let read_id = |path: &Path| FileIdentity::from_path(path).ok().map(DirectoryId);
    let parent = PathBuf::from_iter(paths[1].iter().take(common_count));
    let directory_ids = read_id(&paths[1]).zip(read_id(&parent));
    let [ledger_path, store_path] =
        paths.map(|path| PathBuf::from_iter(path.iter().skip(common_count)));
    (
        format!("{} beside {}", store_path.display(), ledger_path.display()),
        directory_ids,
    )
}

/// Canonicalizes the part of `path` that exists.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve = |parent: &Path| {
        Some(
            parent
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(parent).ok()?),
        )
    };
    path.ancestors()
        .find_map(resolve)
        .unwrap_or_else(|| path.to_owned())
}
