//! Reads how an aggregator reaches its cluster, for a process outside the aggregator's directory.

use std::path::Path;
use std::sync::Arc;

use onesum_state::{ClusterAccess, ReplicaAddresses};
use onesum_storage::{LedgerConfig, StoreAddress, Volume, VolumeOpener};

use crate::{ClusterError, files};

/// Reads the aggregator's config file at `config_path`, and resolves its paths against its directory.
/// It ignores the other keys, so the file may be that of an earlier release.
pub fn read_cluster_access(config_path: &Path) -> Result<ClusterAccess, ClusterError> {
    let mut access: ClusterAccess = files::read_toml(config_path)?;
    let tls = &mut access.internal_tls;
    let mut paths = vec![
        &mut access.trust,
        &mut access.receipt_key,
        &mut tls.authority,
        &mut tls.certificate,
        &mut tls.private_key,
    ];
    paths.extend(&mut access.storage_root);
    if let LedgerConfig::Sqlite { path } = &mut access.ledger {
        paths.push(path);
    }
    for bucket in &mut access.buckets {
        paths.push(&mut bucket.secret_access_key_file);
        paths.extend(&mut bucket.authority);
    }
    let directory = files::make_absolute(config_path)?.with_file_name("");
    paths
        .into_iter()
        .for_each(|path| *path = directory.join(&path));
    // The result names every replica itself, so that a caller can reroute one.
    access.address_file = None;
    if let Some(addresses) = ReplicaAddresses::load(&directory.join(ReplicaAddresses::PATH))? {
        access.enclave_urls = addresses.enclave_urls;
    }
    Ok(access)
}

/// Opens the directory of a store server on this machine, which need not be running.
pub(crate) fn open_directory_volume(directory: &Path) -> Result<Arc<dyn Volume>, ClusterError> {
    let address = StoreAddress::Directory {
        path: ".".to_owned(),
    };
    Ok(VolumeOpener::new(Some(directory), &[], None)?.open(&address)?)
}
