//! The stores of a deployment, which can change while it runs.
//!
//! Every store holds checkpoints. The first few, by id, are also the archive. A store that is being
//! removed stays in the archive beside its successor, so each change adds or removes one member,
//! and any majority before it intersects any majority after it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::num::ParseIntError;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use onesum_transport::ClientTls;
use parking_lot::{Mutex, RwLock};

use super::handle::StoreHandle;
use super::hedge::HedgeDelay;
use super::name::get_health_blob;
use super::replica::Replica;
use super::{Backend, BackendConfig, BlobError};

/// A store's index in the list in which it was first configured, or the id under which it was added.
/// It is never reused.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct StoreId(pub u16);

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "store-{}", self.0)
    }
}

impl FromStr for StoreId {
    type Err = ParseIntError;

    /// Takes `store-N`, or the bare number.
    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.strip_prefix("store-")
            .unwrap_or(text)
            .parse()
            .map(Self)
    }
}

/// How the stores differ from the configured list.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreChanges {
    /// The URL of each added store server. An id that is also configured keeps its configuration.
    pub added: BTreeMap<StoreId, String>,
    /// The store that is being removed. It is still read, and takes no new checkpoint.
    pub draining: Option<StoreId>,
    /// The stores that are no longer contacted.
    pub removed: BTreeSet<StoreId>,
}

impl StoreChanges {
    /// Returns whether `other` drains and has removed the same stores.
    pub fn has_same_removals(&self, other: &Self) -> bool {
        self.draining == other.draining && self.removed == other.removed
    }

    /// Returns `store_count`, less the added and plus the removed stores.
    pub fn compute_initial_count(&self, store_count: usize) -> i64 {
        (store_count + self.removed.len()) as i64 - self.added.len() as i64
    }

    /// Adds the changes of `other`, an earlier or later state of the same record.
    pub fn merge(&mut self, other: &Self) {
        for (&id, url) in &other.added {
            self.added.entry(id).or_insert_with(|| url.clone());
        }
        self.removed.extend(&other.removed);
        let mut draining_ids = self.draining.into_iter().chain(other.draining);
        self.draining = draining_ids.find(|id| !self.removed.contains(id));
    }
}

/// The result of a test write to one store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackendHealth {
    /// The store's id.
    pub id: StoreId,
    /// The backend's path or URL.
    pub name: String,
    /// The cause of the failure, or `None` if the write succeeded.
    pub error: Option<String>,
    /// The cause of the latest other write that has failed since the previous check. A full disk can
    /// still take the test write.
    pub write_error: Option<String>,
}

/// The stores behind a [`BlobStore`](super::BlobStore) and a
/// [`CheckpointStore`](super::CheckpointStore). Clones share their connections and changes.
#[derive(Clone)]
pub struct StoreSet(Arc<Shared>);

type OpenUrl = dyn Fn(StoreId, &str) -> Result<Arc<dyn Backend>, BlobError> + Send + Sync;

type WrapBackend = dyn Fn(StoreId, Arc<dyn Backend>) -> Arc<dyn Backend> + Send + Sync;

struct Shared {
    configured: Vec<Arc<dyn Backend>>,
    /// The ids from [`StoreSet::assign_id`], by path or URL.
    assigned_ids: Mutex<BTreeMap<String, StoreId>>,
    /// The value from [`StoreSet::set_initial_count`].
    initial_count: Mutex<Option<i64>>,
    requires_access_checks: AtomicBool,
    skips_silent_stores: AtomicBool,
    wrap_backend: Box<WrapBackend>,
    archive_count: usize,
    open_url: Box<OpenUrl>,
    members: RwLock<Arc<Members>>,
    hedge_delay: HedgeDelay,
}

/// The stores at one time.
pub(super) struct Members {
    /// In the order of their ids.
    pub replicas: Vec<Arc<Replica>>,
    /// The archive is this many of the first `replicas`.
    archive_length: usize,
    pub changes: StoreChanges,
}

impl StoreSet {
    /// Opens `backends` without contacting them. `tls` applies to `https` store servers. The first
    /// `archive_count` are the archive; the default is all.
    pub fn open(
        backends: &[BackendConfig],
        archive_count: Option<usize>,
        tls: Option<&ClientTls>,
    ) -> Result<Self, BlobError> {
        Self::open_wrapped(backends, archive_count, tls, |_, backend| backend)
    }

    /// Like [`Self::open`], and uses what `wrap_backend` returns for each configured or added store.
    pub fn open_wrapped(
        backends: &[BackendConfig],
        archive_count: Option<usize>,
        tls: Option<&ClientTls>,
        wrap_backend: impl Fn(StoreId, Arc<dyn Backend>) -> Arc<dyn Backend> + Send + Sync + 'static,
    ) -> Result<Self, BlobError> {
        let backends = backends.iter().map(|config| config.open(tls));
        let backends: Vec<_> = backends.collect::<Result<_, BlobError>>()?;
        let (archive_count, tls) = (archive_count.unwrap_or(backends.len()), tls.cloned());
        let open_url = move |_, url: &str| {
            let describe_error = |error| BlobError::Configuration(format!("store {url}: {error}"));
            let url = url.parse().map_err(describe_error)?;
            BackendConfig::Store { url }.open(tls.as_ref())
        };
        Self::new(
            backends,
            archive_count,
            Box::new(open_url),
            Box::new(wrap_backend),
        )
    }

    /// Like [`Self::open`], for distinct open `backends`. `open_url` opens an added store.
    pub fn from_backends(
        backends: Vec<Arc<dyn Backend>>,
        archive_count: usize,
        open_url: impl Fn(StoreId, &str) -> Result<Arc<dyn Backend>, BlobError> + Send + Sync + 'static,
    ) -> Result<Self, BlobError> {
        Self::new(
            backends,
            archive_count,
            Box::new(open_url),
            Box::new(|_, backend| backend),
        )
    }

    fn new(
        configured: Vec<Arc<dyn Backend>>,
        archive_count: usize,
        open_url: Box<OpenUrl>,
        wrap_backend: Box<WrapBackend>,
    ) -> Result<Self, BlobError> {
        // With two, the loss of either would stop all writes.
        if matches!(archive_count, 0 | 2) {
            return Err(BlobError::Configuration(format!(
                "the archive has {archive_count} backends; use 1, or at least 3"
            )));
        }
        let replicas = (configured.iter().zip((0..=u16::MAX).map(StoreId)))
            .map(|(backend, id)| Arc::new(Replica::new(id, wrap_backend(id, backend.clone()))));
        // Added stores may complete the archive, so only `apply_changes` requires all of it.
        let initial_count = archive_count.min(configured.len().max(1));
        let members = Members::new(replicas.collect(), initial_count, StoreChanges::default())?;
        Ok(Self(Arc::new(Shared {
            configured,
            assigned_ids: Mutex::default(),
            initial_count: Mutex::default(),
            requires_access_checks: AtomicBool::new(false),
            skips_silent_stores: AtomicBool::new(false),
            wrap_backend,
            archive_count,
            open_url,
            members: RwLock::new(Arc::new(members)),
            hedge_delay: HedgeDelay::default(),
        })))
    }

    /// Makes the stores those that are configured, with `changes`. Calls in flight keep their stores.
    /// Fails, and changes nothing, if too few for the archive would remain.
    pub fn apply_changes(&self, changes: &StoreChanges) -> Result<(), BlobError> {
        let (shared, current) = (&self.0, self.get_members());
        let mut added = BTreeMap::new();
        for (&id, url) in &changes.added {
            added.insert(id, (shared.open_url)(id, url)?);
        }
        let select_backends = |may_take_removed_id| {
            let mut backends = added.clone();
            backends.extend(self.identify_configured_backends(
                &added,
                &changes.removed,
                may_take_removed_id,
            ));
            backends.retain(|id, _| !changes.removed.contains(id));
            backends
        };
        let mut backends = select_backends(true);
        // With too few stores, an entry at a removed index is another store, whose binding has its id.
        if Some(changes.compute_initial_count(backends.len())) < *shared.initial_count.lock() {
            backends = select_backends(false);
        }
        let replicas = backends.into_iter().map(|(id, backend)| {
            // A store that stays keeps its connections, its health and its access.
            let known = current.find_replica(id);
            (known.filter(|known| known.name == backend.get_name())).unwrap_or_else(|| {
                let replica = Replica::new(id, (shared.wrap_backend)(id, backend));
                if shared.requires_access_checks.load(Ordering::Relaxed) {
                    replica.access.send_replace(None);
                }
                let is_skipped = shared.skips_silent_stores.load(Ordering::Relaxed);
                (replica.silence.is_enabled).store(is_skipped, Ordering::Relaxed);
                Arc::new(replica)
            })
        });
        let members = Members::new(replicas.collect(), shared.archive_count, changes.clone())?;
        *shared.members.write() = Arc::new(members);
        Ok(())
    }

    /// Gives each configured backend its assigned id, or else that of the same `added` store, or else
    /// its index. One whose id another has taken, had until its removal, or exceeds at a lower index, gets an
    /// unused id.
    fn identify_configured_backends(
        &self,
        added: &BTreeMap<StoreId, Arc<dyn Backend>>,
        removed: &BTreeSet<StoreId>,
        may_take_removed_id: bool,
    ) -> BTreeMap<StoreId, Arc<dyn Backend>> {
        let mut known_ids: BTreeMap<_, _> =
            (added.iter().map(|(&id, one)| (one.get_name(), id))).collect();
        known_ids.extend(self.0.assigned_ids.lock().clone());
        let mut candidates: Vec<_> = (self.0.configured.iter().zip(0..=u16::MAX))
            .map(|(backend, index)| (known_ids.get(&backend.get_name()), index, backend))
            .collect();
        candidates.sort_by_key(|&(known_id, index, _)| {
            (known_id.is_none(), known_id != Some(&StoreId(index)))
        });
        let is_new_list = candidates.iter().all(|(known_id, ..)| known_id.is_none());
        let mut backends = BTreeMap::new();
        for (known_id, index, backend) in candidates {
            // A directory's path differs between nodes, and a release before 0.4 removed a store without
            // recording its location.
            let is_other_store = !may_take_removed_id
                || known_ids.iter().any(|(name, id)| {
                    (id.0 == index && (backend.get_path().is_none() || name.contains("://")))
                        || (is_new_list && !added.contains_key(id))
                });
            // An empty store must not precede, and so displace from the archive, one that is listed before it.
            // A store in `added` may be listed anywhere, also before the unbound ones of a release before 0.4.
            let is_index_taken = known_ids.values().any(|id| id.0 == index);
            let previous_id = (self.0.configured[..index.into()].iter())
                .filter_map(|previous| known_ids.get(&previous.get_name()))
                .filter(|id| is_index_taken || !added.contains_key(id))
                .max();
            let index_id = Some(StoreId(index)).filter(|id| match removed.contains(id) {
                true => !is_other_store,
                false => Some(id) > previous_id,
            });
            let unused_ids =
                ((0..=u16::MAX).skip(self.0.configured.len()).map(StoreId)).filter(|id| {
                    Some(id) > previous_id && !added.contains_key(id) && !removed.contains(id)
                });
            let id = (known_id.copied().or(index_id).into_iter().chain(unused_ids))
                .find(|id| !backends.contains_key(id));
            backends.extend(id.map(|id| (id, backend.clone())));
        }
        backends
    }

    /// Gives the configured store with the path or URL `name` the id `id` instead of its index, from
    /// the next [`Self::apply_changes`] on. Returns `false` if `name` already had that assignment.
    pub fn assign_id(&self, name: &str, id: StoreId) -> bool {
        self.0.assigned_ids.lock().insert(name.to_owned(), id) != Some(id)
    }

    /// Sets the expected result of [`StoreChanges::compute_initial_count`], from the next
    /// [`Self::apply_changes`] on.
    pub fn set_initial_count(&self, initial_count: i64) {
        *self.0.initial_count.lock() = Some(initial_count);
    }

    /// The configured size of the archive, to which a draining store adds one.
    pub fn archive_count(&self) -> usize {
        self.0.archive_count
    }

    /// Returns the changes that were last applied.
    pub fn get_changes(&self) -> StoreChanges {
        self.get_members().changes.clone()
    }

    /// Opens the store that was added as `id`, also if a configured store has taken that id.
    pub fn open_added_store(&self, id: StoreId) -> Option<StoreHandle> {
        let backend = (self.0.open_url)(id, self.get_members().changes.added.get(&id)?).ok()?;
        Some(StoreHandle::new(Arc::new(Replica::new(id, backend))))
    }

    /// Lists the path or URL of each configured store, including those that are removed.
    pub fn list_configured_names(&self) -> Vec<String> {
        (self.0.configured.iter().map(|backend| backend.get_name())).collect()
    }

    /// Lists the name and the path of each configured directory, including those that are removed.
    pub fn list_configured_directories(&self) -> Vec<(String, PathBuf)> {
        (self.0.configured.iter())
            .filter_map(|backend| Some((backend.get_name(), backend.get_path()?.to_owned())))
            .collect()
    }

    /// Returns whether [`Self::assign_id`] has named the path or URL `name`.
    pub fn has_assigned_id(&self, name: &str) -> bool {
        self.find_assigned_id(name).is_some()
    }

    /// Returns the id that [`Self::assign_id`] has given to the path or URL `name`.
    pub fn find_assigned_id(&self, name: &str) -> Option<StoreId> {
        self.0.assigned_ids.lock().get(name).copied()
    }

    /// Returns whether [`Self::assign_id`] has named a configured store.
    pub fn has_assigned_store(&self) -> bool {
        let assigned_ids = self.0.assigned_ids.lock();
        (self.0.configured.iter()).any(|backend| assigned_ids.contains_key(&backend.get_name()))
    }

    /// Returns whether `ids` has each configured store. A directory's path differs between nodes, so it
    /// also matches if `ids` has at least as many directories.
    pub fn has_configured_stores(&self, ids: &BTreeMap<String, StoreId>) -> bool {
        let directories = ids.iter().filter(|(name, _)| name.starts_with('/'));
        let saved_count = BTreeSet::from_iter(directories.map(|(_, id)| id)).len();
        let has_directories = saved_count >= self.list_configured_directories().len();
        self.0.configured.iter().all(|backend| {
            ids.contains_key(&backend.get_name())
                || (backend.get_path().is_some() && has_directories)
        })
    }

    /// Makes the calls to each current and later store wait for [`StoreHandle::set_access`].
    pub fn require_access_checks(&self) {
        (self.0.requires_access_checks).store(true, Ordering::Relaxed);
        for replica in &self.get_members().replicas {
            replica.access.send_replace(None);
        }
    }

    /// Makes reads and listings fail at once, for a while, at each current and later store that has stopped
    /// answering. It is for commands: a node must use a store as soon as that returns.
    pub fn skip_silent_stores(&self) {
        self.0.skips_silent_stores.store(true, Ordering::Relaxed);
        for replica in &self.get_members().replicas {
            replica.silence.is_enabled.store(true, Ordering::Relaxed);
        }
    }

    /// Returns each store by itself, in the order of their ids.
    pub fn list_handles(&self) -> Vec<StoreHandle> {
        (self
            .get_members()
            .replicas
            .iter()
            .cloned()
            .map(StoreHandle::new))
        .collect()
    }

    /// Lists the ids in ascending order, and returns how many of the first are the archive.
    pub fn list_ids(&self) -> (Vec<StoreId>, usize) {
        let members = self.get_members();
        let ids = members.replicas.iter().map(|replica| replica.id);
        (ids.collect(), members.archive_length)
    }

    /// Makes a small durable write to each store that `is_selected`, in the order of their ids.
    pub async fn check_backends(
        &self,
        is_selected: impl Fn(StoreId) -> bool,
    ) -> Vec<BackendHealth> {
        let ((name, content), members) = (get_health_blob(), self.get_members());
        let replicas = members.replicas.iter();
        let selected = replicas.filter(|replica| is_selected(replica.id));
        join_all(selected.map(|replica| async {
            let write_error = replica.take_write_error();
            let write = replica.clone().put(name.clone(), content.clone());
            BackendHealth {
                id: replica.id,
                name: replica.name.clone(),
                error: write.await.err().map(|error| error.to_string()),
                write_error: write_error.map(|error| error.to_string()),
            }
        }))
        .await
    }

    pub(super) fn get_members(&self) -> Arc<Members> {
        self.0.members.read().clone()
    }

    pub(super) fn hedge_delay(&self) -> &HedgeDelay {
        &self.0.hedge_delay
    }
}

impl Members {
    fn new(
        replicas: Vec<Arc<Replica>>,
        archive_count: usize,
        changes: StoreChanges,
    ) -> Result<Self, BlobError> {
        let mut names = HashSet::new();
        if let Some(replica) = replicas.iter().find(|replica| !names.insert(&replica.name)) {
            return Err(BlobError::Configuration(format!(
                "backend {} is configured twice; each copy needs its own backend",
                replica.name
            )));
        }
        let mut active_indices =
            (0..replicas.len()).filter(|&index| Some(replicas[index].id) != changes.draining);
        let active_count = active_indices.clone().count();
        let last_archive_index = active_indices.nth(archive_count - 1).ok_or_else(|| {
            BlobError::Configuration(format!(
                "the archive needs {archive_count} stores, but there would be {active_count}; add a store first"
            ))
        })?;
        Ok(Self {
            replicas,
            archive_length: last_archive_index + 1,
            changes,
        })
    }

    pub fn archive(&self) -> &[Arc<Replica>] {
        &self.replicas[..self.archive_length]
    }

    pub fn get_majority_count(&self) -> usize {
        self.archive_length / 2 + 1
    }

    pub fn is_draining(&self, replica: &Replica) -> bool {
        self.changes.draining == Some(replica.id)
    }

    pub fn find_replica(&self, id: StoreId) -> Option<Arc<Replica>> {
        let mut replicas = self.replicas.iter();
        replicas.find(|replica| replica.id == id).cloned()
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::testing::MemoryBackend;

    #[tokio::test]
    async fn an_unknown_store_displaces_no_earlier_entry_from_the_archive() {
        let backends = ["bound", "empty"].map(|name| Arc::new(MemoryBackend::new(name)) as _);
        let stores = StoreSet::from_backends(backends.into(), 1, |_, _| unreachable!()).unwrap();
        stores.assign_id(&stores.list_configured_names()[0], StoreId(3));
        stores.apply_changes(&StoreChanges::default()).unwrap();
        assert_eq!(stores.list_ids(), (vec![StoreId(3), StoreId(4)], 1));
    }

    #[tokio::test]
    async fn an_added_store_at_a_removed_index_renumbers_no_later_entry() {
        let open_url = |_, url: &str| Ok(Arc::new(MemoryBackend::new(url)) as _);
        let backends = ["added", "b", "c"].map(|name| Arc::new(MemoryBackend::new(name)) as _);
        let stores = StoreSet::from_backends(backends.into(), 3, open_url).unwrap();
        let changes = StoreChanges {
            added: [(StoreId(3), "added".into())].into(),
            removed: [StoreId(0)].into(),
            draining: None,
        };
        stores.apply_changes(&changes).unwrap();
        assert_eq!(stores.list_ids().0, [1, 2, 3].map(StoreId));
    }

    #[tokio::test]
    async fn an_unknown_store_at_a_taken_index_displaces_no_added_store() {
        let open_url = |_, url: &str| Ok(Arc::new(MemoryBackend::new(url)) as _);
        let backends = ["added", "empty"].map(|name| Arc::new(MemoryBackend::new(name)) as _);
        let stores = StoreSet::from_backends(backends.into(), 1, open_url).unwrap();
        stores.assign_id("unlisted", StoreId(1));
        let mut changes = StoreChanges::default();
        changes.added.insert(StoreId(2), "added".into());
        stores.apply_changes(&changes).unwrap();
        assert_eq!(stores.list_ids().0, [2, 3].map(StoreId));
    }
}
