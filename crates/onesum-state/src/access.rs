//! Opens the ledger, the stores and the replicas that an aggregator's configuration names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use onesum_protocol::{SigningKey, Trust};
use onesum_quorum::Quorum;
use onesum_storage::{
    BlobStore, BucketConfig, Ledger, LedgerConfig, StoreAddress, StoreOptions, StoreSet,
    VolumeOpener, Zone, create_ledger, open_ledger,
};
use onesum_transport::{ClientTls, resolve_url_names};
use rand::rngs::StdRng;
use serde::Deserialize;
use url::Url;
use zeroize::Zeroizing;

use crate::error::{Result, StateError};
use crate::ledger::{TaskLedger, build_task_prefix, read_map};
use crate::metered::CallMetrics;
use crate::replica_addresses::{ReplicaAddresses, connect_replicas};

/// The part of an aggregator's configuration that reaches the ledger, the stores and the replicas.
/// Parsing ignores its other keys.
#[derive(Clone, Debug, Deserialize)]
pub struct ClusterAccess {
    /// The path of the trust file.
    pub trust: PathBuf,
    /// The path of the key that signs receipts, watermarks and ledger marks.
    pub receipt_key: PathBuf,
    /// The launchers, by replica index.
    pub enclave_urls: Vec<Url>,
    /// The [`ReplicaAddresses`] that replace `enclave_urls`, if that file exists.
    #[serde(skip, default = "ClusterAccess::get_default_address_file")]
    pub address_file: Option<PathBuf>,
    /// The node's client certificate, and the authority of the other nodes.
    pub internal_tls: ClientTls,
    /// The SQLite file or the etcd cluster.
    pub ledger: LedgerConfig,
    /// The zone whose stores a read prefers.
    pub zone: Option<Zone>,
    /// The base of relative directory addresses.
    pub storage_root: Option<PathBuf>,
    /// The credentials of the buckets that the cluster map names.
    #[serde(default)]
    pub buckets: Vec<BucketConfig>,
    /// The URL that this node dials instead of a store's or an etcd member's.
    #[serde(default)]
    pub routes: BTreeMap<Url, Url>,
}

/// Returns the time since the Unix epoch. It only aligns deadlines, so it may be wrong or jump.
pub type WallClock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// Everything outside the process. Tests substitute versions that fail on demand.
pub struct Dependencies {
    /// The task's ledger.
    pub ledger: Arc<dyn Ledger>,
    /// The URLs at which this process reaches `ledger`. The cluster map must list each.
    pub ledger_endpoints: Vec<String>,
    /// The blob stores. They may have no map until the ledger has been read.
    pub blobs: BlobStore,
    /// The enclave replicas.
    pub quorum: Quorum,
    /// The source of the process id and of all jitter. No two processes may share its seed.
    pub rng: StdRng,
    /// The source of the Unix time.
    pub wall_clock: WallClock,
    /// The metrics of the calls to the ledger, the stores and the replicas.
    pub call_metrics: CallMetrics,
}

impl Dependencies {
    /// Returns the parts of the created task of `trust`. These must be the first task's.
    pub fn for_task(&self, trust: &Trust) -> Self {
        let task_id = trust.task.id();
        Self {
            ledger: Arc::new(TaskLedger::new(self.ledger.clone(), task_id)),
            ledger_endpoints: self.ledger_endpoints.clone(),
            blobs: self.blobs.with_prefix(&build_task_prefix(task_id)),
            quorum: self.quorum.with_trust(trust.clone()),
            rng: rand::make_rng(),
            wall_clock: self.wall_clock.clone(),
            call_metrics: self.call_metrics.clone(),
        }
    }

    /// Lets a write to `stores` check the map in `ledger`. The metrics are empty.
    pub fn new(
        ledger: Arc<dyn Ledger>,
        ledger_endpoints: Vec<String>,
        stores: StoreSet,
        quorum: Quorum,
        rng: StdRng,
        wall_clock: WallClock,
    ) -> Self {
        let map_ledger = ledger.clone();
        let read_current_map = move || {
            let ledger = map_ledger.clone();
            async move {
                (read_map(&*ledger).await)
                    .and_then(|map| map.ok_or(StateError::EmptyLedger))
                    .map_err(|error| error.to_string())
            }
            .boxed()
        };
        Self {
            ledger,
            ledger_endpoints,
            blobs: BlobStore::new(stores).with_map_reader(read_current_map),
            quorum,
            rng,
            wall_clock,
            call_metrics: CallMetrics::default(),
        }
    }
}

/// What [`ClusterAccess::open_dependencies_with`] does if it cannot read the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UnreachableLedger {
    /// It returns the ledger's error.
    Fail,
    /// It applies no map. Only a node may do so, since it follows the ledger's map.
    Ignore,
}

impl ClusterAccess {
    /// Returns the `address_file` of a process in an aggregator's directory.
    pub fn get_default_address_file() -> Option<PathBuf> {
        Some(ReplicaAddresses::PATH.into())
    }

    /// Reads the receipt key, and fails unless `trust` lists it.
    pub fn load_receipt_key(&self, trust: &Trust) -> Result<SigningKey, StateError> {
        let receipt_key = read_key_file(&self.receipt_key)?;
        if !trust.receipt_keys.contains(&receipt_key.public_key()) {
            return Err(StateError::Config(format!(
                "devices would reject this node's receipts; add \"{}\" to receipt_keys in {}",
                receipt_key.public_key(),
                self.trust.display()
            )));
        }
        Ok(receipt_key)
    }

    /// Reads the trust file, which has no link. Its `genesis_digest` is for devices: a second installation
    /// must be able to recover.
    pub fn load_trust(&self) -> Result<Trust, StateError> {
        let text =
            std::fs::read_to_string(&self.trust).map_err(describe_file_error(&self.trust))?;
        Ok(Trust {
            genesis_digest: None,
            ..Trust::from_toml(&text).map_err(describe_file_error(&self.trust))?
        })
    }

    /// Opens the ledger without reading it. This creates no file.
    pub async fn open_ledger(&self) -> Result<Arc<dyn Ledger>> {
        Ok(open_ledger(&self.route_ledger(), Some(&self.internal_tls)).await?)
    }

    /// Like [`Self::open_ledger`], and creates a missing SQLite file. Only a command may do so.
    pub async fn create_ledger(&self) -> Result<Arc<dyn Ledger>> {
        Ok(create_ledger(&self.route_ledger(), Some(&self.internal_tls)).await?)
    }

    /// Returns what opens the address of a store with this node's paths and credentials.
    pub fn open_volumes(&self) -> Result<VolumeOpener> {
        let (root, tls) = (self.storage_root.as_deref(), Some(&self.internal_tls));
        let (opener, routes) = (
            VolumeOpener::new(root, &self.buckets, tls)?,
            self.routes.clone(),
        );
        Ok(VolumeOpener::from_fn(move |address| {
            let route = address
                .to_string()
                .parse()
                .ok()
                .and_then(|url| routes.get(&url));
            let routed: Option<StoreAddress> = route.and_then(|url| url.as_str().parse().ok());
            opener.open(routed.as_ref().unwrap_or(address))
        }))
    }

    /// Returns the ledger at the endpoints that this node dials.
    pub(crate) fn route_ledger(&self) -> LedgerConfig {
        let mut ledger = self.ledger.clone();
        if let LedgerConfig::Etcd { endpoints, .. } = &mut ledger {
            for endpoint in endpoints {
                *endpoint = self.routes.get(endpoint).unwrap_or(endpoint).clone();
            }
        }
        ledger
    }

    /// Also applies the ledger's map, if it has one. It compares nothing with the replicas.
    pub async fn open_dependencies(&self, trust: &Trust) -> Result<Dependencies> {
        let dependencies = (self.open_dependencies_with(trust, UnreachableLedger::Fail)).await?;
        let map = dependencies.blobs.stores().get_map();
        let stores = map.iter().flat_map(|map| map.stores.values());
        let addresses = Vec::from_iter(stores.map(|store| store.address.to_string()));
        tokio::join!(
            resolve_url_names(addresses),
            resolve_url_names(&self.enclave_urls)
        );
        Ok(dependencies)
    }

    /// Like [`Self::open_dependencies`], with a choice of what a failed read of the ledger does.
    pub async fn open_dependencies_with(
        &self,
        trust: &Trust,
        unreachable_ledger: UnreachableLedger,
    ) -> Result<Dependencies> {
        let (ledger, call_metrics) = (self.open_ledger().await?, CallMetrics::default());
        let store_metrics = call_metrics.clone();
        let options = StoreOptions {
            zone: self.zone.clone(),
            probe_id: rand::random(),
            wrap_backend: Some(Arc::new(move |id, backend| {
                store_metrics.meter_store(id, backend)
            })),
        };
        let stores = StoreSet::new(self.open_volumes()?, options);
        match read_map(&*ledger).await {
            Ok(Some(map)) => drop(stores.apply_map(&map)?),
            Ok(None) => {}
            Err(StateError::Ledger(_)) if unreachable_ledger == UnreachableLedger::Ignore => {}
            Err(error) => return Err(error),
        }
        let (urls, address_file) = (&self.enclave_urls, self.address_file.as_deref());
        let links = connect_replicas(urls, address_file, &self.internal_tls, &call_metrics)?;
        let quorum = Quorum::with_links(trust.clone(), links);
        let dependencies = Dependencies::new(
            call_metrics.meter_ledger(ledger),
            self.ledger.list_endpoints(),
            stores,
            quorum,
            rand::make_rng(),
            Arc::new(|| UNIX_EPOCH.elapsed().unwrap_or_default()),
        );
        Ok(Dependencies {
            call_metrics,
            ..dependencies
        })
    }
}

/// Reads a signing key. An error names `path`.
pub fn read_key_file(path: &Path) -> Result<SigningKey, StateError> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(describe_file_error(path))?);
    SigningKey::from_file_bytes(&bytes).map_err(describe_file_error(path))
}

fn describe_file_error<E: std::fmt::Display>(path: &Path) -> impl FnOnce(E) -> StateError {
    move |error| StateError::Config(format!("cannot load {}: {error}", path.display()))
}
