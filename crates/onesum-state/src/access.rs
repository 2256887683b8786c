//! Opens the ledger, the stores and the replicas that an aggregator's configuration names.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use onesum_protocol::{REPLICA_COUNT, SigningKey, Trust};
use onesum_quorum::{HttpLink, Quorum};
use onesum_storage::{BackendConfig, BlobStore, Ledger, LedgerConfig, StoreSet};
use onesum_transport::ClientTls;
use rand::rngs::StdRng;
use url::Url;
use zeroize::Zeroizing;

use crate::error::AggregatorError;
use crate::ledger::{
    RecoveryScope, assign_recorded_ids, load_epochs, read_ratchet_id, read_store_changes,
};
use crate::ledger_file::LedgerMarker;
use crate::metered::CallMetrics;
use crate::recovery::LedgerMarks;
use crate::store_binding::assign_directory_ids;

/// The part of an aggregator's configuration that reaches the ledger, the stores and the replicas.
#[derive(Clone, Debug)]
#[allow(
    missing_docs,
    reason = "the aggregator's configuration documents the fields"
)]
pub struct ClusterAccess {
    pub trust: PathBuf,
    pub receipt_key: PathBuf,
    pub enclave_urls: [Url; REPLICA_COUNT],
    pub internal_tls: ClientTls,
    pub ledger: LedgerConfig,
    pub stores: Vec<BackendConfig>,
    pub archive_store_count: Option<usize>,
    pub round_seconds: u32,
    pub retained_rounds: u64,
    pub marker_directory: PathBuf,
}

/// Returns the time since the Unix epoch. It only aligns deadlines, so it may be wrong or jump.
pub type WallClock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// Everything outside the process. Tests substitute versions that fail on demand.
pub struct Dependencies {
    /// The ledger.
    pub ledger: Arc<dyn Ledger>,
    /// The blob stores.
    pub blobs: BlobStore,
    /// The enclave replicas.
    pub quorum: Quorum,
    /// The source of the process id and of all jitter. No two processes may share its seed.
    pub rng: StdRng,
    /// The wall clock.
    pub wall_clock: WallClock,
    /// The metrics of the calls to the ledger, the stores and the replicas.
    pub call_metrics: CallMetrics,
}

/// What [`ClusterAccess::open_dependencies_with`] does if it cannot read the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UnreachableLedger {
    Fail,
    /// It keeps the configured epoch and stores. Only a node may do so: it follows the ledger's
    /// stores, and its first read of a later epoch fails with [`AggregatorError::EpochChanged`].
    Ignore,
}

impl ClusterAccess {
    pub fn load_receipt_key(&self, trust: &Trust) -> Result<SigningKey, AggregatorError> {
        let receipt_key = read_key_file(&self.receipt_key)?;
        if !trust.receipt_keys.contains(&receipt_key.public_key()) {
            return Err(AggregatorError::Config(format!(
                "devices would reject this node's receipts; add \"{}\" to receipt_keys in {}",
                receipt_key.public_key(),
                self.trust.display()
            )));
        }
        Ok(receipt_key)
    }

    pub fn load_trust(&self) -> Result<Trust, AggregatorError> {
        let text =
            std::fs::read_to_string(&self.trust).map_err(describe_file_error(&self.trust))?;
        Trust::from_toml(&text).map_err(describe_file_error(&self.trust))
    }

    pub fn locate_ledger_marker(&self, trust: &Trust) -> LedgerMarker {
        LedgerMarker::new(&self.marker_directory, &trust.task)
    }

    /// Creates a SQLite file only if this node has never had one.
    pub async fn open_ledger(&self, trust: &Trust) -> Result<Arc<dyn Ledger>, AggregatorError> {
        let marker = self.locate_ledger_marker(trust);
        marker.open_ledger(&self.ledger, &self.internal_tls).await
    }

    /// Also moves `trust` to the ledger's epoch, and applies the ledger's changes of the stores.
    pub async fn open_dependencies(
        &self,
        trust: &mut Trust,
    ) -> Result<Dependencies, AggregatorError> {
        let dependencies = (self.open_dependencies_with(trust, UnreachableLedger::Fail)).await?;
        let stores = dependencies.blobs.stores().list_handles();
        let store_urls = Vec::from_iter(stores.iter().map(|store| store.name()));
        tokio::join!(
            onesum_transport::resolve_url_names(store_urls),
            onesum_transport::resolve_url_names(&self.enclave_urls)
        );
        Ok(dependencies)
    }

    /// Like [`Self::open_dependencies`], with a choice of what a failed read of the ledger does.
    pub async fn open_dependencies_with(
        &self,
        trust: &mut Trust,
        unreachable_ledger: UnreachableLedger,
    ) -> Result<Dependencies, AggregatorError> {
        let tls = &self.internal_tls;
        let ledger = self.open_ledger(trust).await?;
        let call_metrics = CallMetrics::default();
        let store_metrics = call_metrics.clone();
        let meter_store = move |id, backend| store_metrics.meter_store(id, backend);
        let stores = StoreSet::open_wrapped(
            &self.stores,
            self.archive_store_count,
            Some(tls),
            meter_store,
        )?;
        let ratchet_id = match tokio::try_join!(
            load_epochs(&*ledger, trust),
            read_store_changes(&*ledger),
            read_ratchet_id(&*ledger),
            assign_recorded_ids(&*ledger, &stores),
            assign_directory_ids(&*ledger, &stores)
        ) {
            Ok((latest_trust, changes, ratchet_id, (), ())) => {
                *trust = latest_trust;
                stores.apply_changes(&changes)?;
                ratchet_id
            }
            Err(AggregatorError::Ledger(_)) if unreachable_ledger == UnreachableLedger::Ignore => {
                None
            }
            Err(error) => return Err(error),
        };
        let links = HttpLink::connect_replicas(&self.enclave_urls, tls)?;
        let quorum = Quorum::with_links(trust.clone(), call_metrics.meter_links(links));
        if let Some(ratchet_id) = ratchet_id {
            quorum.require_ratchet(ratchet_id);
        }
        // Only an aggregator ignores an unreachable ledger, and only it generates the ratchet.
        let may_begin_epoch =
            unreachable_ledger == UnreachableLedger::Ignore && ratchet_id.is_none();
        if trust.task.epoch().is_some()
            && let scope =
                RecoveryScope::new(&*ledger, &trust.task, &self.trust, &self.enclave_urls).await?
            && !(may_begin_epoch && scope.is_recorded(&*ledger).await?)
        {
            let predicate = LedgerMarks::build_foreign_mark_predicate(ledger.read_id().await?);
            quorum.set_foreign_mark_predicate(Some(predicate));
        }
        let change_ledger = ledger.clone();
        let read_changes = move || {
            let ledger = change_ledger.clone();
            async move { (read_store_changes(&*ledger).await).map_err(|error| error.to_string()) }
                .boxed()
        };
        Ok(Dependencies {
            ledger: call_metrics.meter_ledger(ledger),
            blobs: BlobStore::new(stores).with_change_reader(read_changes),
            quorum,
            call_metrics,
            rng: rand::make_rng(),
            wall_clock: Arc::new(|| UNIX_EPOCH.elapsed().unwrap_or_default()),
        })
    }
}

pub fn read_key_file(path: &Path) -> Result<SigningKey, AggregatorError> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(describe_file_error(path))?);
    SigningKey::from_file_bytes(&bytes).map_err(describe_file_error(path))
}

fn describe_file_error<E: std::fmt::Display>(path: &Path) -> impl FnOnce(E) -> AggregatorError {
    move |error| AggregatorError::Config(format!("cannot load {}: {error}", path.display()))
}
