//! The stores of a deployment, which follow its cluster map.
//!
//! Every store holds checkpoints. Those of the archive also hold results and certificates.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;

use super::hedge::HedgeDelay;
use super::prefix::PrefixedBackend;
use super::store_client::StoreClient;
use super::store_list::StoreList;
use super::{Backend, BlobError, VolumeOpener};
use crate::{ClusterMap, MapError, StoreId, StoreRecord, Zone};

/// The stores behind a [`BlobStore`](super::BlobStore) and a
/// [`CheckpointStore`](super::CheckpointStore). Clones share their connections and their map.
#[derive(Clone)]
pub struct StoreSet(Arc<Shared>);

/// Returns the backend to use instead of a store's own.
pub type WrapBackend = dyn Fn(StoreId, Arc<dyn Backend>) -> Arc<dyn Backend> + Send + Sync;

/// What differs between the processes that use the same stores.
#[derive(Clone)]
pub struct StoreOptions {
    /// The zone of this process. Reads prefer its stores.
    pub zone: Option<Zone>,
    /// Names the blobs that this process's health checks rewrite. The default is random.
    pub probe_id: u64,
    /// Applies to each current and later store, for metrics or fault injection.
    pub wrap_backend: Option<Arc<WrapBackend>>,
}

/// The sets of [`StoreSet::with_prefix`] share each store's budget for unfinished writes.
type BackgroundBudgets = Arc<Mutex<BTreeMap<StoreId, Arc<Semaphore>>>>;

struct Shared {
    opener: VolumeOpener,
    options: StoreOptions,
    skips_silent_stores: AtomicBool,
    list: RwLock<Option<Arc<StoreList>>>,
    hedge_delay: HedgeDelay,
    background_budgets: BackgroundBudgets,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            zone: None,
            probe_id: rand::random(),
            wrap_backend: None,
        }
    }
}

impl StoreSet {
    /// Returns a set without stores. Its calls fail with [`BlobError::NoMap`] until [`Self::apply_map`].
    pub fn new(opener: VolumeOpener, options: StoreOptions) -> Self {
        Self::with_budgets(opener, options, BackgroundBudgets::default())
    }

    fn with_budgets(
        opener: VolumeOpener,
        options: StoreOptions,
        background_budgets: BackgroundBudgets,
    ) -> Self {
        Self(Arc::new(Shared {
            background_budgets,
            opener,
            options,
            skips_silent_stores: AtomicBool::new(false),
            list: RwLock::default(),
            hedge_delay: HedgeDelay::default(),
        }))
    }

    /// Opens the stores of `map` without contacting them.
    pub fn open(
        map: &ClusterMap,
        opener: VolumeOpener,
        options: StoreOptions,
    ) -> Result<Self, BlobError> {
        let stores = Self::new(opener, options);
        stores.apply_map(map).map(|()| stores)
    }

    /// Uses distinct `backends` without a map, for a backup, a migration or a test. Each has its index
    /// as its id, and is a zone of its own. The first `archive_count` are the archive.
    pub fn from_backends(
        backends: Vec<Arc<dyn Backend>>,
        archive_count: usize,
    ) -> Result<Self, BlobError> {
        let ids = Vec::from_iter((0..=u16::MAX).map(StoreId).take(backends.len()));
        let archive_ids = &ids[..archive_count.min(ids.len())];
        if matches!(archive_ids.len(), 0 | 2) {
            return Err(MapError::ArchiveSize(archive_ids.len()).into());
        }
        let clients = ids.iter().zip(backends).map(|(&id, backend)| {
            Arc::new(StoreClient::new(id, backend.get_name(), id.into(), backend))
        });
        let opener = VolumeOpener::from_fn(|_| Err(BlobError::NoMap));
        let stores = Self::new(opener, StoreOptions::default());
        let list = StoreList::new(None, clients.collect(), archive_ids);
        *stores.0.list.write() = Some(Arc::new(list));
        Ok(stores)
    }

    /// Returns a set without a map, whose blobs are below `prefix` on each store. `prefix` ends with `/`.
    pub fn with_prefix(&self, prefix: &str) -> Self {
        let (wrap_inner, prefix) = (self.0.options.wrap_backend.clone(), prefix.to_owned());
        let wrap_backend = move |id, backend| {
            let inner = match &wrap_inner {
                Some(wrap_inner) => wrap_inner(id, backend),
                None => backend,
            };
            let prefix = prefix.clone();
            Arc::new(PrefixedBackend { inner, prefix }) as _
        };
        let options = StoreOptions {
            wrap_backend: Some(Arc::new(wrap_backend)),
            ..self.0.options.clone()
        };
        Self::with_budgets(
            self.0.opener.clone(),
            options,
            self.0.background_budgets.clone(),
        )
    }

    /// Makes the stores those of `map`, unless a later version of the same cluster's map was applied.
    /// Calls in flight keep their stores. A store that this process cannot open fails each call.
    pub fn apply_map(&self, map: &ClusterMap) -> Result<(), BlobError> {
        let mut list = self.0.list.write();
        let current = list.as_ref().and_then(|list| list.map.as_deref());
        let is_superseded = current.is_some_and(|current| {
            current.cluster_id == map.cluster_id && current.version > map.version
        });
        if !is_superseded && current != Some(map) {
            *list = Some(Arc::new(self.build_list(map, list.as_deref())?));
        }
        Ok(())
    }

    /// Returns the map that was last applied.
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        self.get_list().ok()?.map.clone()
    }

    /// Opens the volume at any address, with this process's credentials.
    pub fn opener(&self) -> &VolumeOpener {
        &self.0.opener
    }

    /// Makes reads and listings fail at once, for a while, at each current and later store that has stopped
    /// answering. It is for commands: a node must use a store as soon as that returns. A write to a store that
    /// still answers then gets the time that a slow link needs.
    pub fn skip_silent_stores(&self) {
        self.0.skips_silent_stores.store(true, Ordering::Relaxed);
        for client in self.get_list().iter().flat_map(|list| &list.clients) {
            client.silence.is_enabled.store(true, Ordering::Relaxed);
        }
    }

    /// Lists the ids of all stores in ascending order.
    pub fn list_store_ids(&self) -> Vec<StoreId> {
        self.list_ids(|list| &list.clients)
    }

    /// Lists the ids of the archive's stores in ascending order, including a draining one.
    pub fn list_archive_ids(&self) -> Vec<StoreId> {
        self.list_ids(|list| &list.archive)
    }

    pub(super) fn get_list(&self) -> Result<Arc<StoreList>, BlobError> {
        self.0.list.read().clone().ok_or(BlobError::NoMap)
    }

    /// Opens the stores of `map`. One that `current` has with the same label, address and zone keeps
    /// its connections and its health.
    pub(super) fn build_list(
        &self,
        map: &ClusterMap,
        current: Option<&StoreList>,
    ) -> Result<StoreList, BlobError> {
        map.validate()?;
        let find_client = |id, store: &StoreRecord| {
            let current_map = current?.map.as_ref()?;
            let known = current_map.stores.get(&id)?;
            let is_unchanged = current_map.get_label(known) == map.get_label(store)
                && (&known.address, &known.zone) == (&store.address, &store.zone);
            current?.find_client(id).filter(|_| is_unchanged)
        };
        let clients = map.stores.iter().map(|(&id, store)| {
            find_client(id, store).unwrap_or_else(|| self.open_client(map, id, store))
        });
        let (clients, archive_ids) = (clients.collect(), map.list_archive_ids());
        Ok(StoreList::new(
            Some(Arc::new(map.clone())),
            clients,
            &archive_ids,
        ))
    }

    /// Puts the degraded stores last, and otherwise those of this process's zone first.
    pub(super) fn sort_for_reading(&self, clients: &mut [Arc<StoreClient>]) {
        let local_zone = self.0.options.zone.as_ref();
        clients
            .sort_by_cached_key(|client| (client.is_degraded(), Some(&client.zone) != local_zone));
    }

    pub(super) fn hedge_delay(&self) -> &HedgeDelay {
        &self.0.hedge_delay
    }

    pub(super) fn probe_id(&self) -> u64 {
        self.0.options.probe_id
    }

    fn open_client(&self, map: &ClusterMap, id: StoreId, store: &StoreRecord) -> Arc<StoreClient> {
        let mut backend = (self.0.opener).open_backend(&store.address, map.get_label(store));
        if let Some(wrap_backend) = &self.0.options.wrap_backend {
            backend = wrap_backend(id, backend);
        }
        let mut client =
            StoreClient::new(id, store.address.to_string(), store.zone.clone(), backend);
        let mut budgets = self.0.background_budgets.lock();
        client.background_budget = budgets
            .entry(id)
            .or_insert(client.background_budget)
            .clone();
        let is_skipped = self.0.skips_silent_stores.load(Ordering::Relaxed);
        (client.silence.is_enabled).store(is_skipped, Ordering::Relaxed);
        Arc::new(client)
    }

    fn list_ids(&self, select: fn(&StoreList) -> &[Arc<StoreClient>]) -> Vec<StoreId> {
        let list = self.get_list();
        let clients = list.iter().flat_map(|list| select(list));
        clients.map(|client| client.id).collect()
    }
}
