//! Gives an added aggregator the settings that the others have now, which the operator may have edited.

use std::fs;
use std::path::Path;

use onesum_aggregator::AggregatorConfig;
use onesum_storage::BackendConfig;
use zeroize::Zeroizing;

use crate::files::{self, Mode};
use crate::{ClusterError, layout};

/// Copies the settings that all aggregators share from the node in `source_directory` to the one in
/// `target_directory`.
pub(crate) fn copy_shared_settings(
    source_directory: &Path,
    target_directory: &Path,
) -> Result<(), ClusterError> {
    let source: AggregatorConfig = files::read_toml(&source_directory.join(layout::CONFIG_FILE))?;
    for store in &source.stores {
        if let BackendConfig::S3(bucket) = store {
            for path in bucket
                .authority
                .iter()
                .chain([&bucket.secret_access_key_file])
            {
                copy_node_file(
                    &source_directory.join(path),
                    &target_directory.join(path),
                    path,
                )?;
            }
        }
    }
    let config_path = target_directory.join(layout::CONFIG_FILE);
    let config = AggregatorConfig {
        round_seconds: source.round_seconds,
        commit_interval_ms: source.commit_interval_ms,
        retained_rounds: source.retained_rounds,
        enclave_urls: source.enclave_urls,
        ledger: source.ledger,
        stores: source.stores,
        archive_store_count: source.archive_store_count,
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
