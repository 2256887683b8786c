//! The plan of a deployment's stores, and its application at the first start.
//!
//! Invariant: only [`layout::PENDING_FORMAT_FILE`] lets a start format storage, and the first success
//! deletes that file. So a later start on emptied disks formats nothing. `init` formats nothing either, so
//! no copy of its output can replace a ledger or a store's label.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use onesum_admin::{Admin, AdminError, PlannedStore, StoragePlan};
use onesum_fs::{get_parent_directory, ignore_not_found, sync_directory};
use onesum_quorum::LinkRequest;
use onesum_storage::{ClusterId, StoreAddress, StoreId, Zone, select_archive};

use crate::access::read_cluster_access;
use crate::files::{self, Mode};
use crate::spec::DeploymentSpec;
use crate::topology::{LOCAL_REPLICATION_FACTOR, Placement, Topology};
use crate::{Backend, ClusterError, Role, layout};

/// Returns the plan of a deployment whose log starts with `genesis`.
pub(crate) fn build_storage_plan(
    spec: &DeploymentSpec,
    genesis: &LinkRequest,
) -> Result<StoragePlan, ClusterError> {
    Ok(StoragePlan {
        round_seconds: spec.aggregator.round_seconds,
        retained_rounds: spec.aggregator.retained_rounds,
        target_member_count: spec.aggregator.target_member_count,
        max_round_seconds: spec.aggregator.max_round_seconds,
        genesis: genesis.clone(),
        stores: plan_stores(&spec.topology)?,
    })
}

/// Returns the stores of `topology`, with the archive spread over their zones.
pub(crate) fn plan_stores(topology: &Topology) -> Result<Vec<PlannedStore>, ClusterError> {
    let stores: Vec<(StoreId, StoreAddress, Zone)> = match topology.backend {
        Backend::Local => (0..LOCAL_REPLICATION_FACTOR as u16)
            .map(|index| {
                let path = format!("blobs-{index}");
                (
                    StoreId(index),
                    StoreAddress::Directory { path },
                    StoreId(index).into(),
                )
            })
            .collect(),
        Backend::Cluster => (topology.select_nodes(Role::Store))
            .map(|node| {
                Ok((
                    node.get_store_id(),
                    build_store_address(node)?,
                    node.resolve_zone(),
                ))
            })
            .collect::<Result<_, ClusterError>>()?,
    };
    let zones = Vec::from_iter(stores.iter().map(|(_, _, zone)| zone.clone()));
    let archive = select_archive(&zones, topology.archive_store_count.unwrap_or(zones.len()));
    let stores = stores.into_iter().zip(archive);
    Ok(Vec::from_iter(stores.map(
        |((name, address, zone), is_archive)| PlannedStore {
            name,
            address,
            zone,
            is_archive,
        },
    )))
}

/// Returns the address that the cluster map has for the store server `node`.
pub(crate) fn build_store_address(node: &Placement) -> Result<StoreAddress, ClusterError> {
    let url = node.host.build_url(node.port, true)?;
    (url.as_str().parse()).map_err(|error| ClusterError::InvalidOption(format!("{error}")))
}

/// Writes `plan` beside the config file of the aggregator in `node_directory`.
pub(crate) fn write_storage_plan(
    node_directory: &Path,
    plan: &StoragePlan,
) -> Result<(), ClusterError> {
    files::write_toml(&node_directory.join(StoragePlan::FILE_NAME), plan)
}

/// Lets the next start of the aggregator in `node_directory` format the storage.
pub(crate) fn request_format(node_directory: &Path) -> Result<(), ClusterError> {
    let text = "The first start, or `onesum format`, applies the storage plan, and then deletes this file.\n";
    files::write_file(
        &node_directory.join(layout::PENDING_FORMAT_FILE),
        text,
        Mode::Public,
    )
}

/// Durably keeps every later start of the aggregator with `config_path` from formatting storage.
pub fn cancel_pending_format(config_path: &Path) -> Result<(), ClusterError> {
    let path = config_path.with_file_name(layout::PENDING_FORMAT_FILE);
    let remove_file = || match ignore_not_found(fs::remove_file(&path))? {
        Some(()) => sync_directory(get_parent_directory(&path)),
        None => Ok(()),
    };
    remove_file().map_err(files::map_io_error("delete", &path))
}

/// Applies the plan beside `config_path`, unless another process has done so or is doing so. It makes one attempt.
pub async fn apply_pending_format(config_path: &Path) -> Result<(), ClusterError> {
    let path = config_path.with_file_name(layout::PENDING_FORMAT_FILE);
    let marker = ignore_not_found(File::open(&path)).map_err(files::map_io_error("read", &path))?;
    let Some(_lock) =
        marker.filter(|file| !matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    else {
        return Ok(());
    };
    let plan = files::read_toml(&config_path.with_file_name(StoragePlan::FILE_NAME))?;
    let admin = Admin::create(&read_cluster_access(config_path)?).await?;
    let cluster_id = ClusterId::generate(&mut rand::rng());
    match admin.format(&plan, cluster_id).await {
        // The file has returned with a copy of the node, and commands have changed the stores since.
        Ok(_) | Err(AdminError::OtherMap) => {}
        Err(error) => return Err(error.into()),
    }
    cancel_pending_format(config_path)
}
