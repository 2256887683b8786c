//! The plan of a deployment's stores, and its application at the first start.
//!
//! Invariant: only [`layout::PENDING_FORMAT_FILE`] lets a start format storage, and the first success
//! deletes that file. So a later start on emptied disks formats nothing.

use std::path::Path;
use std::{fs, thread};

use onesum_admin::{Admin, AdminError, PlannedStore, StoragePlan};
use onesum_fs::{get_parent_directory, ignore_not_found, sync_directory};
use onesum_storage::{ClusterId, StoreAddress, StoreId, Zone, select_archive};

use crate::access::read_cluster_access;
use crate::files::{self, Mode};
use crate::spec::DeploymentSpec;
use crate::topology::{LOCAL_REPLICATION_FACTOR, Placement};
use crate::{Backend, ClusterError, Role, layout};

/// Returns the plan of the stores that `spec` lists, with the archive spread over their zones.
pub(crate) fn build_storage_plan(spec: &DeploymentSpec) -> Result<StoragePlan, ClusterError> {
    let topology = &spec.topology;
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
    Ok(StoragePlan {
        round_seconds: spec.aggregator.round_seconds,
        retained_rounds: spec.aggregator.retained_rounds,
        stores: Vec::from_iter(
            stores.map(|((name, address, zone), is_archive)| PlannedStore {
                name,
                address,
                zone,
                is_archive,
            }),
        ),
    })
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
    let text =
        "`onesum up` or `onesum format` applies the storage plan, and then deletes this file.\n";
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

/// Applies the plan beside `config_path`, unless a start or a command has done so. It makes one attempt.
pub(crate) async fn apply_pending_format(config_path: &Path) -> Result<(), ClusterError> {
    if !config_path
        .with_file_name(layout::PENDING_FORMAT_FILE)
        .exists()
    {
        return Ok(());
    }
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

/// Runs [`apply_pending_format`] on a thread of its own, so the caller may be inside a Tokio runtime.
pub(crate) fn apply_pending_format_blocking(config_path: &Path) -> Result<(), ClusterError> {
    let apply_format = || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        (runtime.map_err(files::map_io_error("format the storage of", config_path))?)
            .block_on(apply_pending_format(config_path))
    };
    thread::scope(|scope| scope.spawn(apply_format).join())
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
