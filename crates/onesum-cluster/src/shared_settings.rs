//! Gives an added aggregator the settings that the others have now, which the operator may have edited.

use std::fs;
use std::path::Path;

use onesum_admin::StoragePlan;
use onesum_aggregator::AggregatorConfig;
use onesum_state::ReplicaAddresses;
use zeroize::Zeroizing;

use crate::files::{self, Mode};
use crate::storage_plan::write_storage_plan;
use crate::{ClusterError, layout};

/// Copies the settings that all aggregators share from the node in `source_directory` to the one in
/// `target_directory`.
pub(crate) fn copy_shared_settings(
    source_directory: &Path,
    target_directory: &Path,
) -> Result<(), ClusterError> {
    let source: AggregatorConfig = files::read_toml(&source_directory.join(layout::CONFIG_FILE))?;
    let bucket_files = (source.buckets.iter()).flat_map(|bucket| {
        bucket
            .authority
            .iter()
            .chain([&bucket.secret_access_key_file])
    });
    for path in bucket_files {
        copy_node_file(
            &source_directory.join(path),
            &target_directory.join(path),
            path,
        )?;
    }
    let plan = files::read_toml(&source_directory.join(StoragePlan::FILE_NAME))?;
    write_storage_plan(target_directory, &plan)?;
    let addresses = ReplicaAddresses::load(&source_directory.join(ReplicaAddresses::PATH))?;
    let config_path = target_directory.join(layout::CONFIG_FILE);
    let config = AggregatorConfig {
        commit_interval_ms: source.commit_interval_ms,
        enclave_urls: addresses.map_or(source.enclave_urls, |file| file.enclave_urls),
        ledger: source.ledger,
        storage_root: source.storage_root,
        store_directories: source.store_directories,
        buckets: source.buckets,
        routes: source.routes,
        ..files::read_toml(&config_path)?
    };
    files::write_toml(&config_path, &config)
}

/// Copies the file that a config names by `path`, if it is inside the node's own directory.
fn copy_node_file(source: &Path, target: &Path, path: &Path) -> Result<(), ClusterError> {
    if path.is_absolute() || path.starts_with("..") {
        return Ok(());
    }
    let contents = Zeroizing::new(fs::read(source).map_err(files::map_io_error("read", source))?);
    files::create_private_directory(onesum_fs::get_parent_directory(target))?;
    files::write_file(target, &*contents, Mode::Secret)
}
