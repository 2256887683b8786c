//! Finds and converts the aggregators' files. On separate hosts, the operator has copied them back into
//! the deployment's directory.

use std::path::PathBuf;

use onesum_admin::StoragePlan;
use onesum_migrate::{EarlierConfig, NodeSettings, convert_config};
use onesum_storage::{StoreAddress, VolumeOpener};
use onesum_transport::ClientTls;

use super::writes::{MigrationWrite, WriteReporter};
use crate::files::{self, Mode};
use crate::storage_plan::request_format;
use crate::{ClusterError, Deployment, Role, layout, manifest, read_cluster_access};

/// The config files of the aggregators that no host's manifest has dropped.
#[derive(Default)]
pub(super) struct AggregatorFiles {
    /// Those that are in the deployment's directory, in the order of the nodes.
    pub paths: Vec<PathBuf>,
    /// Those of them that have yet to be converted.
    pub earlier_configs: Vec<EarlierConfig>,
    /// Those that are only on their hosts.
    pub absent_paths: Vec<PathBuf>,
}

impl AggregatorFiles {
    pub fn has_converted_config(&self) -> bool {
        self.earlier_configs.len() < self.paths.len()
    }

    /// Returns what opens the stores with the paths and credentials of these files, of either release.
    pub fn open_volumes(&self, tls: &ClientTls) -> Result<VolumeOpener, ClusterError> {
        let (mut storage_root, mut buckets) = (None, Vec::new());
        for path in &self.paths {
            let access = read_cluster_access(path)?;
            storage_root = storage_root.or(access.storage_root);
            buckets.extend(access.buckets);
        }
        for config in &self.earlier_configs {
            storage_root.get_or_insert_with(|| config.resolve_storage_root());
            buckets.extend(config.resolve_buckets());
        }
        Ok(VolumeOpener::new(
            storage_root.as_deref(),
            &buckets,
            Some(tls),
        )?)
    }
}

impl Deployment {
    pub(super) fn read_aggregator_files(&self) -> Result<AggregatorFiles, ClusterError> {
        let mut found = AggregatorFiles::default();
        for node in self.spec.topology.select_nodes(Role::Aggregator) {
            let path = node
                .resolve_directory(&self.directory)
                .join(layout::CONFIG_FILE);
            // The manifest of a separate host in this directory lists only a node that was added.
            if !node.host.is_separate_host()
                && !(manifest::read_manifest(&self.directory)?.iter())
                    .any(|one| one.name == node.get_name())
            {
                continue;
            }
            if path.exists() {
                let config = EarlierConfig::parse(&path, &files::read_toml_text(&path)?)?;
                found.earlier_configs.extend(config);
                found.paths.push(path);
            } else {
                found.absent_paths.push(path);
            }
        }
        Ok(found)
    }

    /// Gives each aggregator of an earlier release `plan`, and then its new config.
    /// With `needs_format`, the first aggregator also gets the file that permits a format.
    pub(super) fn convert_aggregators(
        &self,
        aggregators: &AggregatorFiles,
        plan: &StoragePlan,
        needs_format: bool,
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        let stores: Vec<StoreAddress> = plan.stores.iter().map(|one| one.address.clone()).collect();
        for config in &aggregators.earlier_configs {
            let plan_path = config.path.with_file_name(StoragePlan::FILE_NAME);
            writes.replace_file(&plan_path, plan.to_toml(), Mode::Public)?;
            if needs_format && aggregators.paths.first() == Some(&config.path) {
                request_format(&config.path.with_file_name(""))?;
                files::sync_filesystem(&self.directory)?;
                let path = config.path.with_file_name(layout::PENDING_FORMAT_FILE);
                writes.report_write(MigrationWrite::File(path))?;
            }
            let mut nodes = self.spec.topology.select_nodes(Role::Aggregator);
            let node = nodes.find(|node| {
                config
                    .path
                    .starts_with(node.resolve_directory(&self.directory))
            });
            let settings = NodeSettings {
                zone: (node.filter(|node| node.host.is_separate_host()))
                    .map(|node| node.resolve_zone()),
                stores: &stores,
            };
            writes.replace_file(
                &config.path,
                convert_config(config, &settings)?,
                Mode::Public,
            )?;
        }
        Ok(())
    }
}
