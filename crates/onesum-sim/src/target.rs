//! The service under load: a cluster that the run starts, or a deployment that is running.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{Client, HttpTransport, read_key_file, read_trust_file};
use onesum_cluster::{
    Cluster, Deployment, Enroller, InitOptions, Link, ProcessEntry, Role,
    create_deployment_with_routes, layout,
};
use onesum_protocol::{SigningKey, Trust, ValueType};
use parking_lot::Mutex;
use tempfile::TempDir;
use url::Url;

use crate::faults::{Network, ignore_file_size_signal};
use crate::resources::Probe;
use crate::workers::run_on_cores;
use crate::{Scenario, Shard, SimulationError};

/// What phones and the monitor need to know about the service.
pub(crate) struct Target {
    pub trust: Arc<Trust>,
    pub enrolment_key: SigningKey,
    /// Present if the scenario assigns models.
    pub trainer_key: Option<SigningKey>,
    pub urls: Vec<Url>,
    kind: TargetKind,
}

enum TargetKind {
    Owned(OwnedCluster),
    /// `process_list` is the deployment's `processes.json`, if it runs on this host.
    Running {
        process_list: Option<PathBuf>,
    },
}

struct OwnedCluster {
    /// Declared first, so that its nodes end before their directory.
    handle: ClusterHandle,
    /// The proxies between its nodes, if the scenario has faults.
    network: Option<Arc<Network>>,
    temporary_directory: Option<TempDir>,
}

/// Shared access to the run's own cluster.
#[derive(Clone)]
pub(crate) struct ClusterHandle {
    /// `None` while it starts, and once it has stopped.
    cluster: Arc<Mutex<Option<Cluster>>>,
    pub round_duration: Duration,
}

impl ClusterHandle {
    pub fn use_cluster<T>(&self, action: impl FnOnce(&mut Cluster) -> T) -> T {
        action((self.cluster.lock().as_mut()).expect("the cluster is neither starting nor stopped"))
    }

    pub fn get_aggregator_config_path(&self) -> PathBuf {
        self.use_cluster(|cluster| cluster.get_config_path("aggregator-0"))
    }
}

impl Target {
    /// Reads a deployment's files, or creates a cluster's without starting it.
    pub fn open(scenario: &Scenario, program: &Path) -> Result<Self, SimulationError> {
        match scenario.deployment.is_set() {
            true => Self::open_deployment(scenario),
            false => Self::create_cluster(scenario, program),
        }
    }

    /// Advances `trust` to the running service's latest link, which must accept the enrolment key.
    pub async fn fetch_epochs(&mut self) -> Result<(), SimulationError> {
        let client = Client::new(self.trust.clone(), self.urls.clone())?;
        self.trust = client.fetch_epochs().await?;
        if !(self.trust.task.enrolment_keys()).contains(&self.enrolment_key.public_key()) {
            return Err(SimulationError::ForeignEnrolmentKey);
        }
        Ok(())
    }

    /// Reads the key with which the run creates tasks.
    pub fn read_delegate_key(&self, scenario: &Scenario) -> Result<SigningKey, SimulationError> {
        let settings = &scenario.deployment;
        let directory = (self.get_cluster())
            .map(|cluster| cluster.use_cluster(|cluster| cluster.get_directory().to_owned()))
            .or_else(|| settings.directory.clone());
        let default_path = directory
            .map(|path| (path.join(layout::AUTHORITY_DIRECTORY)).join(layout::DELEGATE_KEY_FILE));
        let path = (settings.delegate_key.clone().or(default_path))
            .ok_or(SimulationError::MissingSetting("delegate_key"))?;
        Ok(read_key_file(path)?)
    }

    /// Returns the run's own cluster, if it has one.
    pub fn get_cluster(&self) -> Option<&ClusterHandle> {
        match &self.kind {
            TargetKind::Owned(owned) => Some(&owned.handle),
            TargetKind::Running { .. } => None,
        }
    }

    /// Returns the run's own cluster with its proxies, if the scenario has faults.
    pub fn get_faulty_cluster(&self) -> Option<(ClusterHandle, Arc<Network>)> {
        match &self.kind {
            TargetKind::Owned(owned) => Some((owned.handle.clone(), owned.network.clone()?)),
            TargetKind::Running { .. } => None,
        }
    }

    /// Whether the service's processes are known to run on this host.
    pub fn is_local(&self) -> bool {
        !matches!(self.kind, TargetKind::Running { process_list: None })
    }

    /// Starts the run's own cluster, if it has one, and waits until a round is open. Then it kills
    /// `down_replica`.
    pub async fn start(
        &self,
        timeout: Duration,
        down_replica: Option<usize>,
        replica_core_count: Option<usize>,
    ) -> Result<(), SimulationError> {
        let TargetKind::Owned(owned) = &self.kind else {
            return Ok(());
        };
        let mut cluster = owned
            .handle
            .cluster
            .lock()
            .take()
            .expect("the cluster has not been stopped");
        for node in cluster.get_nodes().to_vec().iter().rev() {
            let core_count = replica_core_count.filter(|_| node.role == Role::Enclave);
            let start_node = || cluster.start_with(&node.name, ignore_file_size_signal);
            run_on_cores(core_count, start_node).map_err(SimulationError::Affinity)??;
        }
        cluster.wait_until_ready(timeout).await?;
        if let Some(index) = down_replica {
            cluster.kill(&format_replica_name(index))?;
        }
        *owned.handle.cluster.lock() = Some(cluster);
        Ok(())
    }

    /// The merge takes the service's figures from the first shard, so only that one scrapes it.
    pub fn create_probe(&self, shard: Shard) -> Result<Probe, SimulationError> {
        Ok(match &self.kind {
            TargetKind::Owned(owned) => {
                let cluster = owned.handle.cluster.clone();
                Probe::Local(Box::new(move || {
                    cluster
                        .lock()
                        .as_ref()
                        .map(list_processes)
                        .unwrap_or_default()
                }))
            }
            TargetKind::Running {
                process_list: Some(path),
            } => {
                let path = path.clone();
                Probe::Local(Box::new(move || {
                    read_process_list(&path).unwrap_or_default()
                }))
            }
            TargetKind::Running { .. } if !shard.is_first() => Probe::Local(Box::new(Vec::new)),
            TargetKind::Running { process_list: None } => Probe::Remote {
                transport: Box::new(HttpTransport::new(
                    self.trust.tls_authority.as_deref(),
                    &self.urls,
                )?),
                urls: self.urls.clone(),
            },
        })
    }

    /// Lists the nodes of the run's own cluster that have exited, apart from `down_replica`.
    pub fn list_exited_nodes(&self, down_replica: Option<usize>) -> Vec<String> {
        let TargetKind::Owned(owned) = &self.kind else {
            return Vec::new();
        };
        let cluster = owned.handle.cluster.lock();
        let nodes = cluster.iter().flat_map(|cluster| {
            cluster
                .get_nodes()
                .iter()
                .filter(|node| !cluster.is_running(&node.name))
        });
        let down_name = down_replica.map(format_replica_name);
        let names = nodes.map(|node| node.name.clone());
        names
            .filter(|name| Some(name) != down_name.as_ref())
            .collect()
    }

    /// Kills the run's own cluster. With `keep_logs`, returns the directory in which its logs remain.
    pub fn stop(self, keep_logs: bool) -> Option<PathBuf> {
        let TargetKind::Owned(owned) = self.kind else {
            return None;
        };
        let log_directory = owned
            .handle
            .cluster
            .lock()
            .take()?
            .get_directory()
            .join(layout::LOG_DIRECTORY);
        keep_logs.then(|| {
            drop(owned.temporary_directory.map(TempDir::keep));
            log_directory
        })
    }

    fn create_cluster(scenario: &Scenario, program: &Path) -> Result<Self, SimulationError> {
        let settings = &scenario.cluster;
        let defaults = InitOptions::default();
        let options = InitOptions {
            dimension: settings.dimension.unwrap_or(defaults.dimension),
            value_bits: settings.value_bits.unwrap_or(defaults.value_bits),
            max_clients: settings.max_clients.unwrap_or(defaults.max_clients),
            min_member_count: settings
                .min_member_count
                .unwrap_or(defaults.min_member_count),
            norm_bound: settings.norm_bound,
            selection_rate: (scenario.compute_selection_rate()).unwrap_or(defaults.selection_rate),
            value_type: (settings.float_level).map_or(ValueType::Integers, |level| {
                ValueType::Floats {
                    level,
                    scalar_count: 1,
                    scalar_bound: 1,
                }
            }),
            replica_count: settings.replica_count.unwrap_or(defaults.replica_count),
            has_models: Some(scenario.assign_models),
            round_seconds: settings.round_seconds.unwrap_or(defaults.round_seconds),
            commit_interval_ms: settings
                .commit_interval_ms
                .unwrap_or(defaults.commit_interval_ms),
            aggregator_count: settings
                .aggregator_count
                .unwrap_or(defaults.aggregator_count),
            store_count: settings.store_count.unwrap_or(defaults.store_count),
            retained_rounds: settings.retained_rounds.unwrap_or(defaults.retained_rounds),
            backend: settings.backend,
            tls: settings.tls,
            staging_memory_bytes: settings.staging_memory_bytes,
            staging_resident_bytes: settings.staging_resident_bytes,
            staging_spill_bytes: settings.staging_spill_bytes,
            ..defaults
        };
        let (directory, temporary_directory) = match &settings.directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let temporary = TempDir::with_prefix("onesum-simulate-")
                    .map_err(|error| SimulationError::from_file(&std::env::temp_dir(), error))?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let round_duration = Duration::from_secs(options.round_seconds.into());
        let (mut network, mut proxy_error) = (
            (scenario.faults.concurrency > 0).then(Network::default),
            None,
        );
        let mut route = |link: &Link| {
            let proxy = network.as_mut().map(|network| network.add_proxy(link));
            let address =
                proxy.and_then(|proxy| proxy.map_err(|error| proxy_error = Some(error)).ok());
            address.unwrap_or(link.address)
        };
        let cluster = match settings.base_port {
            None => Cluster::create_with_routes(&directory, program, options, route)?,
            Some(base_port) => {
                let options = InitOptions {
                    base_port,
                    enclave_binary: Some(program.with_file_name(layout::ENCLAVE_BINARY_FILE)),
                    ..options
                };
                create_deployment_with_routes(&directory, &options, &mut route)?;
                Cluster::open(&directory, program)?
            }
        };
        if let Some(error) = proxy_error {
            return Err(SimulationError::Proxy(error));
        }
        Ok(Self {
            trust: Arc::new(cluster.get_trust().clone()),
            enrolment_key: Enroller::open(&directory)?.get_key().clone(),
            trainer_key: (scenario.assign_models.then(|| read_trainer_key(&directory)))
                .transpose()?,
            urls: cluster.get_aggregator_urls(),
            kind: TargetKind::Owned(OwnedCluster {
                handle: ClusterHandle {
                    cluster: Arc::new(Mutex::new(Some(cluster))),
                    round_duration,
                },
                network: network.map(Arc::new),
                temporary_directory,
            }),
        })
    }

    fn open_deployment(scenario: &Scenario) -> Result<Self, SimulationError> {
        let settings = &scenario.deployment;
        let get_directory = |key| {
            settings
                .directory
                .as_deref()
                .ok_or(SimulationError::MissingSetting(key))
        };
        let trust = match &settings.trust {
            Some(path) => read_trust_file(path)?,
            None => read_trust_file(get_directory("trust")?.join(layout::TRUST_FILE))?,
        };
        let enrolment_key = match &settings.enrolment_key {
            Some(path) => read_key_file(path)?,
            None => Enroller::open(get_directory("enrolment_key")?)?
                .get_key()
                .clone(),
        };
        if trust.has_models == Some(!scenario.assign_models) {
            return Err(SimulationError::ModelsMismatch {
                has_models: !scenario.assign_models,
            });
        }
        let trainer_key = match &settings.trainer_key {
            _ if !scenario.assign_models => None,
            Some(path) => Some(read_key_file(path)?),
            None => Some(read_trainer_key(get_directory("trainer_key")?)?),
        };
        let mut urls = settings.urls.clone();
        if urls.is_empty() {
            let path = get_directory("urls")?.join(layout::PROCESS_LIST_FILE);
            for entry in read_process_list(&path)?
                .iter()
                .filter(|entry| entry.role == Role::Aggregator)
            {
                urls.push(
                    entry
                        .url
                        .parse()
                        .map_err(|error| SimulationError::from_file(&path, error))?,
                );
            }
        }
        let process_list = settings
            .directory
            .as_ref()
            .map(|directory| directory.join(layout::PROCESS_LIST_FILE))
            .filter(|path| path.exists());
        Ok(Self {
            trust: Arc::new(trust),
            enrolment_key,
            trainer_key,
            urls,
            kind: TargetKind::Running { process_list },
        })
    }
}

fn list_processes(cluster: &Cluster) -> Vec<ProcessEntry> {
    let nodes = cluster.get_nodes().iter();
    nodes
        .filter_map(|node| {
            Some(ProcessEntry {
                name: node.name.clone(),
                role: node.role,
                pid: cluster.get_pid(&node.name)?,
                url: node.url.to_string(),
            })
        })
        .collect()
}

fn read_process_list(path: &Path) -> Result<Vec<ProcessEntry>, SimulationError> {
    let bytes = fs::read(path).map_err(|error| {
        SimulationError::from_file(
            path,
            format!("{error}; run `onesum up` there, or give --url"),
        )
    })?;
    serde_json::from_slice(&bytes).map_err(|error| SimulationError::from_file(path, error))
}

fn read_trainer_key(directory: &Path) -> Result<SigningKey, SimulationError> {
    Ok(Deployment::open(directory)?.read_trainer_key()?)
}

pub(crate) fn format_replica_name(replica_index: usize) -> String {
    format!("{}-{replica_index}", Role::Enclave)
}
