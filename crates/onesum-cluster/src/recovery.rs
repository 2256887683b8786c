//! `onesum recover`: continues a deployment whose replicas were lost or rolled back.
//!
//! The owners sign a recovery link, and one transaction gives the ledger that request and a new cluster id.
//! Aggregators follow the signed chain, as devices do. The stores of any other copy keep the old id, so
//! the two deployments never share a store.
//!
//! A replica signs the link only with a permit, which is valid in no copy. Every call takes a new
//! `recovery_count`, so no count can get a second log.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use onesum_admin::{ActivationOptions, Admin, AdminError, OwnerRecords, ReplicaInspection};
use onesum_protocol::{OWNER_THRESHOLD, PublicKey, SigningKey, Task};
use onesum_quorum::LinkRequest;
use onesum_state::ledger::read_map;
use onesum_state::{ClusterAccess, LedgerMismatch, StateError};
use onesum_storage::{
    ClusterMap, LedgerConfig, LedgerError, StoreAddress, StoreConfig, StoreId, Volume,
};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::access::open_directory_volume;
use crate::chain_file::read_chain;
use crate::files;
use crate::ledger_connection::LedgerConnection;
use crate::owners::{read_request, store_request};
use crate::readiness::Prober;
use crate::storage_plan::build_store_address;
use crate::{ClusterError, Deployment, Role, layout};

const HALT_AGREEMENT_TIMEOUT: Duration = Duration::from_secs(15);
const BASE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const HALT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Only the decisions that were in progress outlast the first request, so the second normally succeeds.
const MAX_REQUEST_COUNT: usize = 4;

/// The choices of a recovery.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// Files of the owner's keys, in addition to those in the authority's directory.
    pub owner_key_files: Vec<PathBuf>,
    /// The replicas that are declared lost: at most one of four, or two of six. They may join later.
    pub absent_indexes: Vec<u8>,
    /// The stores that are declared lost, and need not answer.
    pub lost_store_ids: Vec<StoreId>,
    /// For a delegate's key, a copy of the directory in which it keeps its changes of tasks.
    pub delegate_histories: Vec<(PublicKey, PathBuf)>,
    /// The delegates that need no entry in `delegate_histories`.
    pub absent_delegate_keys: Vec<PublicKey>,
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

/// Returns once a replica refuses `request` for good, because it holds a later state.
async fn wait_for_outdated_base(admin: &Admin, request: &LinkRequest) {
    while !(admin.inspect_replicas().await).is_ok_and(|found| found.has_outdated_base(request)) {
        tokio::time::sleep(BASE_POLL_INTERVAL).await;
    }
}

/// Activates the recovered ledger if surviving replicas have marked a later map, as they have after a format.
/// No store can join before that. The activation accepts no loss, and the recovery has excluded every other ledger.
async fn activate_outdated_map(admin: &Admin) -> Result<(), AdminError> {
    if let Some(LedgerMismatch::LostMap(_)) = admin.find_loss_before_recovery().await {
        let ledger_id = admin.read_map().await?.ledger_id;
        (admin.activate(&ledger_id, ActivationOptions::default())).await?;
    }
    Ok(())
}

impl Deployment {
    /// Begins a new epoch, and has the replicas sign its link. On one host the nodes may be stopped.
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
        let absent_indexes = &options.absent_indexes;
        let owner_keys = self.read_owner_keys(&options.owner_key_files)?;
        if !options.is_forced {
            self.require_halt(&base_path).await?;
        }
        self.replace_outdated_binaries(program)?;
        self.format_local_storage().await?;
        let mut connection = self.connect_ledger(program).await?;
        self.require_cluster_map(&connection).await?;
        let access = &mut connection.access;
        let started = self.start_stopped_replicas(program, absent_indexes, access)?;
        let admin = Admin::connect(access).await?;
        // A firewall, or a changed `listen` or certificate, hides an aggregator from the probes.
        if !options.is_forced && !admin.has_halted_task().await? && admin.is_clock_running().await?
        {
            return Err(ClusterError::NotHalted("an aggregator".into()));
        }
        let mut inspection =
            (self.inspect_replicas(&admin, access, &started, absent_indexes)).await?;
        if !options.is_forced && admin.compare_with_replicas(&inspection).await?.is_some() {
            return Err(ClusterError::RestoreRequired("this deployment".into()));
        }
        let path = self.authority_directory.join(layout::RECOVERY_FILE);
        // Running aggregators go on deciding until the ledger has a request, which outdates its base.
        let (mut attempt_count, mut request_permits) = (0, Some(request_permits));
        loop {
            attempt_count += 1;
            let request = self.request_recovery(&admin, access, options, &owner_keys, &inspection);
            let (request, excluded_stores) = request.await?;
            let request_once = |path: &Path| {
                if let Some(request_permits) = request_permits.take() {
                    request_permits(path);
                }
            };
            let result = tokio::select! {
                biased;
                () = wait_for_outdated_base(&admin, &request), if attempt_count < MAX_REQUEST_COUNT => None,
                result = self.complete_link(&admin, &request, &path, request_once) => Some(result?),
            };
            if let Some(result) = result {
                let trust =
                    result.map_err(|error| ClusterError::RecoveryIncomplete(error.into()))?;
                if self.spec.topology.has_separate_hosts()
                    && let Err(error) = activate_outdated_map(&admin).await
                {
                    tracing::warn!("the recovered ledger needs `onesum restore`: {error}");
                }
                return Ok(RecoveryReport {
                    task: trust.task,
                    excluded_stores,
                });
            }
            tracing::warn!(
                "the replicas have decided more since the inspection, so a new request replaces {}; separate hosts must permit that one",
                path.display()
            );
            inspection = (self.inspect_replicas(&admin, access, &started, absent_indexes)).await?;
        }
    }

    /// Signs a recovery that continues `inspection`, and leaves it in the ledger. Also returns the result of
    /// [`Self::begin_recovery`].
    async fn request_recovery(
        &self,
        admin: &Admin,
        access: &ClusterAccess,
        options: &RecoveryOptions,
        owner_keys: &[SigningKey; OWNER_THRESHOLD],
        inspection: &ReplicaInspection,
    ) -> Result<(LinkRequest, Vec<(StoreId, StoreAddress)>), ClusterError> {
        let absent_indexes = &options.absent_indexes;
        let path = self.authority_directory.join(layout::RECOVERY_FILE);
        let open_local = |address: &_| self.open_own_volume(access, address).ok().flatten();
        let lost_ids = &options.lost_store_ids;
        let search = admin.find_later_map(inspection, absent_indexes, lost_ids, &open_local);
        let later_map = (admin.raise_marked_retention(inspection, search.await?)).await?;
        let search = admin.read_stored_states(
            inspection,
            absent_indexes,
            lost_ids,
            &open_local,
            later_map.as_ref(),
        );
        let (states, mut histories) = (search.await?, self.read_task_histories(options)?);
        let mut records = OwnerRecords {
            states,
            request: path.exists().then(|| read_request(&path)).transpose()?,
            chain: read_chain(&self.authority_directory)?,
        };
        let foreign_count =
            (self.remove_foreign_histories(&mut histories, admin, &records, inspection)).await?;
        (records.states).extend(histories.iter().map(|one| one.history.certified.clone()));
        let used_count = self.read_permitted_count().max(foreign_count);
        let request = loop {
            let sign_with = async |keys: &[SigningKey; OWNER_THRESHOLD]| {
                (admin.sign_recovery(keys.each_ref(), &records, inspection, absent_indexes)).await
            };
            let request = match sign_with(owner_keys).await {
                // The base of the recovery may follow a rotation whose command was interrupted.
                Err(error @ AdminError::UnknownOwnerKey(_)) => {
                    sign_with(&self.find_staged_owner_keys(|_| true).ok_or(error)?).await?
                }
                result => result?,
            };
            // A host or a delegate can remember an attempt that a restored ledger and authority lack.
            if Some(request.to_proposal().recovery_count) > used_count {
                break request;
            }
            records.request = Some(request);
        };
        if !inspection.has_latest_state(absent_indexes) {
            self.require_delegate_histories(&request, options)?;
        }
        // Stored first, so that no later recovery has this one's recovery_count.
        store_request(&path, &request)?;
        self.write_local_permits(&request)?;
        for mut stored in histories {
            // A digest authenticates a schema, so that of a dropped record is used too.
            let schemas = stored.read_schemas()?;
            stored.select_records(&request, &self.trust);
            (admin.restore_task_records(&stored.history, &schemas)).await?;
        }
        let excluded_stores =
            (self.begin_recovery(admin, access, &request, later_map.as_ref())).await?;
        Ok((request, excluded_stores))
    }

    /// Gives the ledger `request`, and the stores in the deployment's directory the new cluster id.
    /// Returns the other stores.
    async fn begin_recovery(
        &self,
        admin: &Admin,
        access: &ClusterAccess,
        request: &LinkRequest,
        later_map: Option<&ClusterMap>,
    ) -> Result<Vec<(StoreId, StoreAddress)>, ClusterError> {
        let mut excluded_stores = Vec::new();
        for (id, store) in admin.begin_recovery(request, later_map).await?.stores {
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
        Ok(excluded_stores)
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

    /// Each aggregator notices a halt by itself. So if one refuses uploads, the others get some time to agree.
    async fn require_halt(&self, base_path: &str) -> Result<(), ClusterError> {
        let prober = Prober::new(&self.trust, base_path, self.spec.aggregator.tls)?;
        let deadline = tokio::time::Instant::now() + HALT_AGREEMENT_TIMEOUT;
        loop {
            let (mut refusal, mut is_halt_reported) = (None, false);
            for placement in self.spec.topology.select_nodes(Role::Aggregator) {
                let node = self.spec.describe_node(placement)?;
                let status = prober.fetch_status(&node).await;
                let has_halted_task = status
                    .iter()
                    .flat_map(|status| &status.tasks)
                    .any(|task| task.is_halted);
                if !has_halted_task && prober.probe_aggregator(&node).await.is_ok() {
                    refusal.get_or_insert(ClusterError::NotHalted(node.name));
                    continue;
                }
                is_halt_reported |= status.is_some();
                if status.is_some_and(|status| status.has_ledger_mismatch) {
                    // A new epoch would erase the replicas' evidence of what the ledger has lost.
                    return Err(refusal.unwrap_or(ClusterError::RestoreRequired(node.name)));
                }
            }
            match refusal {
                None => return Ok(()),
                Some(_) if is_halt_reported && tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(HALT_POLL_INTERVAL).await;
                }
                Some(error) => return Err(error),
            }
        }
    }
}

/// Identifies the mount that holds `path`. Unlike the device number, it differs for a bind mount.
fn read_mount_id(path: &Path) -> Result<u64, ClusterError> {
    let status = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)
        .map_err(|error| files::map_io_error("read", path)(error.into()))?;
    Ok(status.stx_mnt_id)
}
