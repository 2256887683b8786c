//! `onesum recover`: continues a deployment whose replicas were lost or rolled back.
//!
//! The owners sign an epoch, and one transaction moves the ledger to that epoch and to a new cluster id.
//! Aggregators follow the signed chain, as devices do. The stores of any other copy keep the old id, so
//! the two deployments never share a store.
//!
//! A replica enters the epoch only with a permit, which is valid in no copy. The command writes the
//! permits on one host, and waits for `onesum permit` on separate hosts. Every call signs a new epoch, so
//! no epoch can get a second ratchet.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use onesum_admin::{Admin, ReplicaInspection};
use onesum_protocol::{
    Certificate, Document, EpochChain, OWNER_THRESHOLD, Outcome, SigningKey, Task,
};
use onesum_state::ledger::read_map;
use onesum_state::{ClusterAccess, StateError};
use onesum_storage::{LedgerConfig, LedgerError, StoreAddress, StoreConfig, StoreId, Volume};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::access::open_directory_volume;
use crate::files::{self, Mode};
use crate::ledger_connection::LedgerConnection;
use crate::readiness::Prober;
use crate::storage_plan::build_store_address;
use crate::{ClusterError, Deployment, Role, layout};

/// How long the operator has to run `onesum permit` on each replica's host.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3600);

/// The choices of a recovery.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// Files of the owner's keys, in addition to those in the authority's directory.
    pub owner_key_files: Vec<PathBuf>,
    /// A replica that is declared lost. The other three begin the epoch without it.
    pub absent_replica: Option<u8>,
    /// Whether to recover although an aggregator takes uploads, or only awaits `onesum restore`.
    pub is_forced: bool,
}

/// The result of a recovery.
#[derive(Clone, Debug)]
pub struct RecoveryReport {
    /// The task in the new epoch.
    pub task: Task,
    /// The stores that still have the old cluster id, because they are outside the deployment's
    /// directory, on a mount of their own, or failed. Each joins through `onesum set-store`.
    pub excluded_stores: Vec<(StoreId, StoreAddress)>,
}

impl Deployment {
    /// Begins a new epoch, and has the replicas generate its keys. On one host the nodes may be stopped.
    /// `program` is the `onesum` binary. A call after an error or a crash is safe, and begins another epoch.
    ///
    /// On separate hosts, `request_permits` gets the file for `onesum permit`, and the call waits for that.
    pub async fn recover(
        &self,
        program: &Path,
        options: &RecoveryOptions,
        request_permits: impl FnOnce(&Path),
    ) -> Result<RecoveryReport, ClusterError> {
        self.require_current_release()?;
        let base_path = (self.trust.build_base_path())
            .map_err(|_| ClusterError::MigrationRequired(self.directory.clone()))?;
        let owner_keys = self.read_owner_keys(&options.owner_key_files)?;
        if !options.is_forced {
            self.require_halt(&base_path).await?;
        }
        let mut connection = self.connect_ledger(program).await?;
        self.require_cluster_map(&connection).await?;
        let (access, absent_replica) = (&mut connection.access, options.absent_replica);
        let started = self.start_stopped_replicas(program, absent_replica, access)?;
        let admin = Admin::connect(access).await?;
        // A firewall, or a changed `listen` or certificate, hides an aggregator from the probes.
        if !options.is_forced && admin.is_clock_running().await? {
            return Err(ClusterError::NotHalted("an aggregator".into()));
        }
        let inspection = (self.inspect_replicas(&admin, access, &started, absent_replica)).await?;
        if !options.is_forced && admin.compare_with_replicas(&inspection).await?.is_some() {
            return Err(ClusterError::RestoreRequired("this deployment".into()));
        }
        self.store_later_epoch(&admin, &inspection).await?;
        let last_outcome = inspection.find_last_outcome();
        let report =
            (self.begin_epoch(&admin, access, &owner_keys, last_outcome, absent_replica)).await?;

        let mut deadline = Instant::now();
        if self.spec.topology.has_separate_hosts() {
            request_permits(&self.authority_directory.join(layout::EPOCHS_FILE));
            deadline += PERMIT_TIMEOUT;
        }
        loop {
            match admin.generate_ratchet().await {
                Ok(()) => return Ok(report),
                Err(error) if Instant::now() < deadline => {
                    tracing::info!("waiting for the replicas: {error}")
                }
                Err(error) => return Err(ClusterError::GenerationFailed(error.into())),
            }
        }
    }

    /// Signs the epoch after the ledger's and after every one that this authority has signed. It then
    /// moves the ledger to that epoch, with the replicas and stores that are in the deployment's directory.
    pub(crate) async fn begin_epoch(
        &self,
        admin: &Admin,
        access: &ClusterAccess,
        owner_keys: &[SigningKey; OWNER_THRESHOLD],
        replica_outcome: Option<&Certificate<Outcome>>,
        absent_replica: Option<u8>,
    ) -> Result<RecoveryReport, ClusterError> {
        let path = self.authority_directory.join(layout::EPOCHS_FILE);
        let known_epochs = read_epochs(&path)?;
        let signing = admin.sign_recovery(
            owner_keys.each_ref(),
            &known_epochs,
            replica_outcome,
            absent_replica,
        );
        let task = signing.await?.task;
        // Stored first, so that no later epoch has this one's recovery_count or first round.
        let chain = task.to_chain();
        files::replace_files(&[path], &chain.to_bytes(), Mode::Public)?;
        if !self.spec.topology.has_separate_hosts() {
            self.write_permits(&task)?;
        }
        let mut excluded_stores = Vec::new();
        for (id, store) in admin.begin_recovery(replica_outcome, &chain).await?.stores {
            let adopt_store = async {
                let Some(volume) = self.open_own_volume(access, &store.address)? else {
                    return Ok(false);
                };
                admin.adopt_store(id, Some(volume)).await?;
                Ok::<_, ClusterError>(true)
            };
            let result = (adopt_store.await).inspect_err(|error| tracing::warn!("{id}: {error}"));
            if !result.unwrap_or(false) {
                excluded_stores.push((id, store.address));
            }
        }
        Ok(RecoveryReport {
            task,
            excluded_stores,
        })
    }

    /// Opens the store at `address` if its directory is inside the deployment's, after resolving
    /// links, and on the mount of that directory or of the SQLite ledger. Any other store may be in
    /// use by the deployment of which this one is a copy.
    fn open_own_volume(
        &self,
        access: &ClusterAccess,
        address: &StoreAddress,
    ) -> Result<Option<Arc<dyn Volume>>, ClusterError> {
        let directory = match address {
            _ if self.spec.topology.has_separate_hosts() => None,
            StoreAddress::Directory { path } => {
                Some(access.storage_root.clone().unwrap_or_default().join(path))
            }
            _ => self.find_server_directory(address)?,
        };
        let Some(directory) = directory else {
            return Ok(None);
        };
        let resolve_path =
            |path: &Path| fs::canonicalize(path).map_err(files::map_io_error("resolve", path));
        let directory = resolve_path(&directory)?;
        let mut own_mount_ids = vec![read_mount_id(&self.directory)?];
        if let LedgerConfig::Sqlite { path } = &access.ledger {
            own_mount_ids.push(read_mount_id(path)?);
        }
        (directory.starts_with(resolve_path(&self.directory)?)
            && own_mount_ids.contains(&read_mount_id(&directory)?))
        .then(|| open_directory_volume(&directory))
        .transpose()
    }

    /// Returns the directory that the deployment's store server at `address` serves.
    fn find_server_directory(
        &self,
        address: &StoreAddress,
    ) -> Result<Option<PathBuf>, ClusterError> {
        for node in self.spec.topology.select_nodes(Role::Store) {
            if build_store_address(node)? == *address {
                let node_directory = node.resolve_directory(&self.directory);
                let config: StoreConfig =
                    files::read_toml(&node_directory.join(layout::CONFIG_FILE))?;
                return Ok(Some(node_directory.join(config.directory)));
            }
        }
        Ok(None)
    }

    pub(crate) fn read_owner_keys(
        &self,
        key_files: &[PathBuf],
    ) -> Result<[SigningKey; OWNER_THRESHOLD], ClusterError> {
        let stored_files = layout::OWNER_KEY_FILES.map(|name| self.authority_directory.join(name));
        let mut keys = Vec::<SigningKey>::new();
        for path in (key_files.iter()).chain(stored_files.iter().filter(|path| path.exists())) {
            let key = files::read_key(path)?;
            if !self.trust.owner_keys.contains(&key.public_key()) {
                let reason = "its key is not one of the trust file's owner_keys";
                return Err(ClusterError::from_contents(path, reason));
            }
            if (keys.iter()).all(|known| known.public_key() != key.public_key()) {
                keys.push(key);
            }
        }
        (keys.first_chunk().cloned()).ok_or(ClusterError::TooFewOwnerKeys(keys.len()))
    }

    /// A recovery continues the ledger's map. In etcd, an empty ledger may also be a wrong `key_prefix`.
    async fn require_cluster_map(&self, connection: &LedgerConnection) -> Result<(), ClusterError> {
        match read_map(&*connection.ledger).await {
            Ok(None) | Err(StateError::Ledger(LedgerError::Missing { .. })) => {
                Err(match &connection.access.ledger {
                    LedgerConfig::Etcd { key_prefix, .. }
                        if self.spec.topology.has_separate_hosts() =>
                    {
                        ClusterError::UnknownKeyPrefix(key_prefix.clone())
                    }
                    _ => ClusterError::LedgerMissing,
                })
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Gives the authority the replicas' chain, unless its own is ahead. An epoch that forked from
    /// it would turn its published rounds into a gap.
    async fn store_later_epoch(
        &self,
        admin: &Admin,
        inspection: &ReplicaInspection,
    ) -> Result<(), ClusterError> {
        let path = self.authority_directory.join(layout::EPOCHS_FILE);
        let known_count = read_epochs(&path)?.recovery_count();
        match inspection.find_later_epoch(&admin.read_trust().await?) {
            Some(chain) if chain.recovery_count() >= known_count => {
                files::replace_files(&[path], &chain.to_bytes(), Mode::Public)
            }
            _ => Ok(()),
        }
    }

    async fn require_halt(&self, base_path: &str) -> Result<(), ClusterError> {
        let prober = Prober::new(&self.trust, base_path, self.spec.aggregator.tls)?;
        for placement in self.spec.topology.select_nodes(Role::Aggregator) {
            let node = self.spec.describe_node(placement)?;
            if prober.probe_aggregator(&node).await.is_ok() {
                return Err(ClusterError::NotHalted(node.name));
            }
            // A new epoch would erase the replicas' evidence of what the ledger has lost.
            if (prober.fetch_status(&node).await).is_some_and(|status| status.has_ledger_mismatch) {
                return Err(ClusterError::RestoreRequired(node.name));
            }
        }
        Ok(())
    }
}

fn read_epochs(path: &Path) -> Result<EpochChain, ClusterError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(EpochChain::default()),
        bytes => EpochChain::from_bytes(&bytes.map_err(files::map_io_error("read", path))?)
            .map_err(|error| ClusterError::from_contents(path, error)),
    }
}

/// Identifies the mount that holds `path`. Unlike the device number, it differs for a bind mount.
fn read_mount_id(path: &Path) -> Result<u64, ClusterError> {
    let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)
        .map_err(|error| files::map_io_error("read", path)(error.into()))?;
    Ok(status.stx_mnt_id)
}
