//! The stores of a deployment, which can change while it runs.
//!
//! Every store holds checkpoints. The first few, by id, are also the archive. A store that is being
//! removed stays in the archive beside its successor, so each change adds or removes one member,
//! and any majority before it intersects any majority after it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use onesum_transport::ClientTls;
use parking_lot::RwLock;

use super::hedge::HedgeDelay;
use super::name::get_health_blob;
use super::replica::Replica;
use super::{Backend, BackendConfig, BlobError};

/// A store's index in the configured list, or the id under which it was added. It is never reused.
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
}

/// The stores behind a [`BlobStore`](super::BlobStore) and a
/// [`CheckpointStore`](super::CheckpointStore). Clones share their connections and changes.
#[derive(Clone)]
pub struct StoreSet(Arc<Shared>);

type OpenUrl = dyn Fn(StoreId, &str) -> Result<Arc<dyn Backend>, BlobError> + Send + Sync;

struct Shared {
    configured: Vec<Arc<Replica>>,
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
    draining: Option<StoreId>,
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
        let backends = (backends.iter().zip(0..=u16::MAX))
            .map(|(config, index)| Ok(wrap_backend(StoreId(index), config.open(tls)?)));
        let backends: Vec<_> = backends.collect::<Result<_, BlobError>>()?;
        let (archive_count, tls) = (archive_count.unwrap_or(backends.len()), tls.cloned());
        Self::from_backends(backends, archive_count, move |id, url| {
            let describe_error = |error| BlobError::Configuration(format!("store {url}: {error}"));
            let url = url.parse().map_err(describe_error)?;
            Ok(wrap_backend(
                id,
                BackendConfig::Store { url }.open(tls.as_ref())?,
            ))
        })
    }

    /// Like [`Self::open`], for distinct open `backends`. `open_url` opens an added store.
    pub fn from_backends(
        backends: Vec<Arc<dyn Backend>>,
        archive_count: usize,
        open_url: impl Fn(StoreId, &str) -> Result<Arc<dyn Backend>, BlobError> + Send + Sync + 'static,
    ) -> Result<Self, BlobError> {
        // With two, the loss of either would stop all writes.
        if matches!(archive_count, 0 | 2) {
            return Err(BlobError::Configuration(format!(
                "the archive has {archive_count} backends; use 1, or at least 3"
            )));
        }
        let configured: Vec<_> = (backends.into_iter().zip(0..=u16::MAX))
            .map(|(backend, index)| Arc::new(Replica::new(StoreId(index), backend)))
            .collect();
        let members = Members::new(configured.clone(), archive_count, None)?;
        Ok(Self(Arc::new(Shared {
            configured,
            archive_count,
            open_url: Box::new(open_url),
            members: RwLock::new(Arc::new(members)),
            hedge_delay: HedgeDelay::default(),
        })))
    }

    /// Makes the stores those that are configured, with `changes`. Calls in flight keep their stores.
    /// Fails, and changes nothing, if too few for the archive would remain.
    pub fn apply_changes(&self, changes: &StoreChanges) -> Result<(), BlobError> {
        let (shared, current) = (&self.0, self.get_members());
        let mut replicas = shared.configured.clone();
        for (&id, url) in &changes.added {
            if usize::from(id.0) >= shared.configured.len() && !changes.removed.contains(&id) {
                let added = Replica::new(id, (shared.open_url)(id, url)?);
                // A store that stays keeps its connections and its health.
                let known = current.find_replica(id);
                let known = known.filter(|known| known.name == added.name);
                replicas.push(known.unwrap_or_else(|| Arc::new(added)));
            }
        }
        replicas.retain(|replica| !changes.removed.contains(&replica.id));
        let members = Members::new(replicas, shared.archive_count, changes.draining)?;
        *shared.members.write() = Arc::new(members);
        Ok(())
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
            let write = replica.clone().put(name.clone(), content.clone());
            BackendHealth {
                id: replica.id,
                name: replica.name.clone(),
                error: write.await.err().map(|error| error.to_string()),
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
        draining: Option<StoreId>,
    ) -> Result<Self, BlobError> {
        let mut names = HashSet::new();
        if let Some(replica) = replicas.iter().find(|replica| !names.insert(&replica.name)) {
            return Err(BlobError::Configuration(format!(
                "backend {} is configured twice; each copy needs its own backend",
                replica.name
            )));
        }
        let mut active_indices =
            (0..replicas.len()).filter(|&index| Some(replicas[index].id) != draining);
        let active_count = active_indices.clone().count();
        let last_archive_index = active_indices.nth(archive_count - 1).ok_or_else(|| {
            BlobError::Configuration(format!(
                "the archive needs {archive_count} stores, but there would be {active_count}; add a store first"
            ))
        })?;
        Ok(Self {
            replicas,
            archive_length: last_archive_index + 1,
            draining,
        })
    }

    pub fn archive(&self) -> &[Arc<Replica>] {
        &self.replicas[..self.archive_length]
    }

    pub fn get_majority_count(&self) -> usize {
        self.archive_length / 2 + 1
    }

    pub fn is_draining(&self, replica: &Replica) -> bool {
        self.draining == Some(replica.id)
    }

    pub fn find_replica(&self, id: StoreId) -> Option<Arc<Replica>> {
        let mut replicas = self.replicas.iter();
        replicas.find(|replica| replica.id == id).cloned()
    }
}
