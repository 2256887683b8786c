//! `onesum init --from`: the options that a new task takes from an earlier deployment.

use std::path::Path;
use std::time::Duration;

use onesum_admin::Admin;
use onesum_aggregator::DEFAULT_COMMIT_INTERVAL_MS;
use onesum_crypto::v2;
use onesum_protocol::{SELECT_ALL_PPM, Task, Trust, Version};
use onesum_storage::TaskSettings;
use serde::Deserialize;

use crate::{ClusterError, Deployment, InitOptions, files, layout};

/// How long the earlier deployment's ledger may take to answer.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

/// Where [`InitOptions::read_from_deployment`] found the round settings. Only the ledger has the task's reshapes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SettingsSource {
    /// The cluster map in the ledger.
    ClusterMap,
    /// An aggregator's config file of a release before 0.5.
    NodeConfig,
    /// The deployment file, which lacks later changes.
    DeploymentFile {
        /// Why the current values could not be read.
        reason: String,
        /// Whether the deployment has run, so that its task may have a later spec than its trust file.
        may_be_reshaped: bool,
    },
}

/// The keys of an aggregator's config that a new task takes over.
#[derive(Deserialize)]
struct NodeSettings {
    commit_interval_ms: Option<u64>,
    /// Before release 0.5, this key and the next were not in the cluster map.
    round_seconds: Option<u32>,
    retained_rounds: Option<u64>,
}

impl InitOptions {
    /// Returns the task's parameters, round settings and enrolment key of the deployment in
    /// `directory`, which may be of a release before 0.5.0. Nodes, ports and memory have their defaults.
    pub async fn read_from_deployment(
        directory: &Path,
    ) -> Result<(Self, SettingsSource), ClusterError> {
        let deployment = Deployment::open(directory)?;
        // Only its ledger has its reshapes and settings. Its apps work with this release, so it need not stay behind.
        if deployment.spec.is_of_release_0_5() {
            return Err(ClusterError::MigrationRequired(directory.to_owned()));
        }
        let (trust, initial) = (&deployment.trust, &deployment.spec.aggregator);
        // The operator may have edited a config. Those on separate hosts are out of reach.
        let node_settings: Option<NodeSettings> = (deployment.find_aggregator_directory()?)
            .map(|directory| files::read_toml(&directory.join(layout::CONFIG_FILE)))
            .transpose()?;
        let (task, settings, source) =
            match deployment.read_task_settings(node_settings.as_ref()).await {
                Ok(found) => found,
                Err(reason) => {
                    let settings = TaskSettings {
                        round_seconds: initial.round_seconds,
                        retained_rounds: initial.retained_rounds,
                        target_member_count: initial.target_member_count,
                        max_round_seconds: initial.max_round_seconds,
                    };
                    (
                        trust.task.clone(),
                        settings,
                        SettingsSource::DeploymentFile {
                            reason,
                            may_be_reshaped: deployment.may_be_reshaped(),
                        },
                    )
                }
            };
        let (norm_bound, task) = (find_clipping_bound(&task), task.parameters());
        let options = Self {
            dimension: task.dimension,
            value_bits: task.value_bits,
            max_clients: task.max_clients,
            min_member_count: task.min_member_count,
            norm_bound,
            selection_rate: f64::from(task.selection_ppm) / f64::from(SELECT_ALL_PPM),
            value_type: task.value_type,
            schema_digest: task.schema_digest,
            has_models: trust.has_models,
            round_seconds: settings.round_seconds,
            retained_rounds: settings.retained_rounds,
            target_member_count: settings.target_member_count,
            max_round_seconds: settings.max_round_seconds,
            commit_interval_ms: node_settings.map_or(initial.commit_interval_ms, |node| {
                node.commit_interval_ms
                    .unwrap_or(DEFAULT_COMMIT_INTERVAL_MS)
            }),
            tls: initial.tls,
            enrolment_key: Some(
                deployment
                    .authority_directory
                    .join(layout::ENROLMENT_KEY_FILE),
            ),
            earlier_deployment: Some(directory.to_owned()),
            ..Self::DEFAULT
        };
        Ok((options, source))
    }
}

/// Returns the task's `norm_bound`, unless it is the one that earlier releases wrote for a task that clips no update.
fn find_clipping_bound(task: &Task) -> Option<u64> {
    let parameters = task.parameters();
    match task.version() {
        Version::V3 => parameters.norm_bound,
        Version::V1 | Version::V2 => {
            let (dimension, value_bits) = (parameters.dimension as usize, parameters.value_bits);
            v2::Layout::new(
                dimension,
                value_bits,
                parameters.max_clients,
                parameters.norm_bound,
            )
            .ok()?
            .clipping_bound()
        }
    }
}

impl Deployment {
    /// No release before 0.5 has reshapes, and nor has a deployment that awaits its format or its pinned genesis.
    fn may_be_reshaped(&self) -> bool {
        let mut nodes = self.spec.topology.nodes.iter();
        let is_new = match self.trust.genesis_digest {
            Some(digest) => digest == Trust::UNPINNED_DIGEST,
            None => nodes.any(|node| {
                (node
                    .resolve_directory(&self.directory)
                    .join(layout::PENDING_FORMAT_FILE))
                .exists()
            }),
        };
        !is_new && !self.needs_migration()
    }

    /// Reads the task with its latest spec, and the round settings that are in force. The error says why they are out of reach.
    async fn read_task_settings(
        &self,
        node_settings: Option<&NodeSettings>,
    ) -> Result<(Task, TaskSettings, SettingsSource), String> {
        if self.needs_migration() {
            let node = node_settings.ok_or("its aggregators' config files are on other hosts")?;
            let settings = TaskSettings {
                round_seconds: node.round_seconds.ok_or("its migration is unfinished")?,
                retained_rounds: node
                    .retained_rounds
                    .unwrap_or(InitOptions::DEFAULT.retained_rounds),
                target_member_count: None,
                max_round_seconds: None,
            };
            return Ok((
                self.trust.task.clone(),
                settings,
                SettingsSource::NodeConfig,
            ));
        }
        let read_ledger = async {
            let (access, _key_file) = self.configure_access()?;
            let admin = Admin::connect(&access).await?;
            Ok::<_, ClusterError>((admin.read_trust().await?.task, admin.read_map().await?))
        };
        let (task, map) = (tokio::time::timeout(LEDGER_TIMEOUT, read_ledger).await)
            .map_err(|_| format!("its ledger did not answer within {LEDGER_TIMEOUT:?}"))?
            .map_err(|error| error.to_string())?;
        Ok((task, map.task, SettingsSource::ClusterMap))
    }
}
