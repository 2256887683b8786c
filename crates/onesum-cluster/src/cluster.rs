//! Manual control of the nodes of one host. Nothing here restarts a node by itself.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use onesum_admin::Admin;
use onesum_protocol::Trust;
use rustix::process::Signal;
use tokio::time::sleep;
use url::Url;

use crate::files::make_absolute;
use crate::process::NodeProcess;
use crate::readiness::Prober;
use crate::storage_plan::apply_pending_format;
use crate::topology::count_one_host_ports;
use crate::{
    ClusterError, InitOptions, Link, Node, PortReservation, Role, create_deployment_with_routes,
    files, layout, logs, manifest, read_cluster_access,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long enclaves, stores and etcd have to exit. They are crash-safe, so a kill loses nothing.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The nodes of one host directory, each a separate process with a log file.
///
/// Only one value per directory exists at a time, across processes. Dropping it kills every node,
/// as does the death of this process.
pub struct Cluster {
    /// Declared first, so that the processes end before the locks below are released.
    processes: BTreeMap<String, NodeProcess>,
    directory: PathBuf,
    program: PathBuf,
    environment: BTreeMap<OsString, OsString>,
    nodes: Vec<Node>,
    trust: Trust,
    prober: Prober,
    _lock: files::FileLock,
    _ports: Option<PortReservation>,
}

impl Cluster {
    /// Opens a host directory, without starting a node. `program` is the `onesum` binary.
    pub fn open(directory: &Path, program: &Path) -> Result<Self, ClusterError> {
        let nodes = manifest::read_manifest(directory)?;
        let trust = files::read_trust(directory)?;
        let base_path = (trust.has_models.and(trust.build_base_path().ok()))
            .ok_or_else(|| ClusterError::MigrationRequired(directory.to_owned()))?;
        let _lock = files::lock_host_directory(directory)?;
        let uses_tls = nodes
            .iter()
            .any(|node| node.role == Role::Aggregator && node.url.scheme() == "https");
        Ok(Self {
            processes: BTreeMap::new(),
            directory: make_absolute(directory)?,
            program: make_absolute(program)?,
            environment: BTreeMap::new(),
            prober: Prober::new(&trust, &base_path, uses_tls)?,
            nodes,
            trust,
            _lock,
            _ports: None,
        })
    }

    /// Creates and opens a one-host deployment, on ports that no other such deployment uses, in any
    /// process. `options.base_port` is ignored, and the default enclave binary is beside `program`.
    pub fn create(
        directory: &Path,
        program: &Path,
        options: InitOptions,
    ) -> Result<Self, ClusterError> {
        Self::create_with_routes(directory, program, options, |link| link.address)
    }

    /// Like [`Self::create`], but each link between nodes goes to the address on 127.0.0.1 that
    /// `route` returns for it, such as a proxy's.
    pub fn create_with_routes(
        directory: &Path,
        program: &Path,
        mut options: InitOptions,
        mut route: impl FnMut(&Link) -> SocketAddr,
    ) -> Result<Self, ClusterError> {
        if options.hosts.is_some() {
            return Err(ClusterError::InvalidOption(
                "a deployment on reserved ports has one host; leave hosts unset".to_owned(),
            ));
        }
        let ports = PortReservation::acquire_ports(count_one_host_ports(
            options.aggregator_count,
            options.store_count,
        ))?;
        options.base_port = ports.get_base_port();
        options
            .enclave_binary
            .get_or_insert_with(|| program.with_file_name(layout::ENCLAVE_BINARY_FILE));
        create_deployment_with_routes(directory, &options, &mut route)?;
        Ok(Self {
            _ports: Some(ports),
            ..Self::open(directory, program)?
        })
    }

    /// Returns the host's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the contents of the trust file.
    pub fn get_trust(&self) -> &Trust {
        &self.trust
    }

    /// Returns every node, running or not.
    pub fn get_nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns the URL of each aggregator.
    pub fn get_aggregator_urls(&self) -> Vec<Url> {
        let aggregators = self
            .nodes
            .iter()
            .filter(|node| node.role == Role::Aggregator);
        aggregators.map(|node| node.url.clone()).collect()
    }

    /// Returns the node's config file, which may be edited between starts.
    pub fn get_config_path(&self, name: &str) -> PathBuf {
        let file_name =
            (self.find_node(name)).map_or(layout::CONFIG_FILE, Node::get_config_file_name);
        self.directory.join(name).join(file_name)
    }

    /// Connects to the ledger, the stores and the replicas as the host's first aggregator does.
    pub async fn connect_admin(&self) -> Result<Admin, ClusterError> {
        let name = manifest::find_aggregator_name(&self.directory)?;
        Ok(Admin::connect(&read_cluster_access(&self.get_config_path(&name))?).await?)
    }

    /// Returns the node's disk: an enclave's sealed state, a store's blobs, etcd's database or an
    /// aggregator's spill space. The local backend's shared data is in [`layout::STORAGE_DIRECTORY`].
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.directory.join(name).join(layout::DATA_DIRECTORY)
    }

    /// Returns the file that receives the node's output.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        get_log_path(&self.directory, name)
    }

    /// Returns the pid of a running node. For an enclave it is the capped process's, once the
    /// launcher has started that.
    pub fn get_pid(&self, name: &str) -> Option<u32> {
        let pid = self.get_child_pid(name).filter(|_| self.is_running(name))?;
        let path = self.get_pid_path(name);
        match self.find_node(name).ok()?.role {
            Role::Etcd if !path.with_file_name("").exists() => Some(pid),
            Role::Enclave | Role::Etcd => fs::read_to_string(path).ok()?.trim().parse().ok(),
            _ => Some(pid),
        }
    }

    /// Returns the pid of the process that [`Self::start`] created: for an enclave, its launcher.
    pub fn get_child_pid(&self, name: &str) -> Option<u32> {
        self.processes.get(name).map(NodeProcess::get_pid)
    }

    /// Whether the node has been started and has not exited. A paused node is running.
    pub fn is_running(&self, name: &str) -> bool {
        self.processes
            .get(name)
            .is_some_and(|process| !process.has_exited())
    }

    /// Sets an environment variable for every node that starts from now on.
    pub fn set_environment_variable(
        &mut self,
        key: impl Into<OsString>,
        value: impl Into<OsString>,
    ) {
        self.environment.insert(key.into(), value.into());
    }

    /// Adds the nodes that have been added to the manifest, without starting them.
    pub fn load_added_nodes(&mut self) -> Result<(), ClusterError> {
        for node in manifest::read_manifest(&self.directory)? {
            if self.find_node(&node.name).is_err() {
                self.nodes.push(node);
            }
        }
        Ok(())
    }

    /// Lists the nodes that the manifest has dropped or changed. An unreadable manifest drops none.
    pub(crate) fn list_unlisted_nodes(&self) -> Vec<Node> {
        let listed = manifest::read_manifest(&self.directory);
        let is_unlisted = |node: &&Node| listed.as_ref().is_ok_and(|nodes| !nodes.contains(node));
        self.nodes.iter().filter(is_unlisted).cloned().collect()
    }

    /// Forgets the stopped node `name` if it is unlisted. Returns whether it did.
    pub(crate) fn remove_unlisted_node(&mut self, name: &str) -> bool {
        let is_unlisted = (self.list_unlisted_nodes().iter()).any(|node| node.name == name);
        if is_unlisted {
            self.nodes.retain(|node| node.name != name);
        }
        is_unlisted
    }

    /// Starts every node that is not running.
    pub fn start_all(&mut self) -> Result<(), ClusterError> {
        // Aggregators come first in the manifest, and depend on all the others.
        self.nodes
            .clone()
            .iter()
            .rev()
            .try_for_each(|node| self.start(&node.name))
    }

    /// Starts the node unless it is running. Does not wait until it is ready.
    pub fn start(&mut self, name: &str) -> Result<(), ClusterError> {
        self.start_with(name, |_| {})
    }

    /// Like [`Self::start`], but lets `configure` change the command, such as its environment.
    pub fn start_with(
        &mut self,
        name: &str,
        configure: impl FnOnce(&mut Command),
    ) -> Result<(), ClusterError> {
        if self.is_running(name) {
            return Ok(());
        }
        self.kill(name)?;
        let node = self.find_node(name)?;
        let mut command = build_node_command(&self.directory, &self.program, node)?;
        configure(command.envs(&self.environment));
        let process = NodeProcess::spawn(command)?;
        self.processes.insert(name.to_owned(), process);
        Ok(())
    }

    /// Sends SIGKILL and waits. Returns how the process ended, if the node had one.
    pub fn kill(&mut self, name: &str) -> Result<Option<ExitStatus>, ClusterError> {
        self.find_node(name)?;
        let status = self.processes.remove(name).and_then(NodeProcess::kill);
        // Only an enclave or an etcd member has this file.
        let _ = fs::remove_file(self.get_pid_path(name));
        Ok(status)
    }

    /// Sends SIGTERM, which makes the node drain and exit. Does not wait.
    pub fn terminate(&self, name: &str) -> Result<(), ClusterError> {
        self.find_process(name).map(NodeProcess::request_exit)
    }

    /// Sends SIGSTOP; for an enclave, to its launcher too.
    pub fn pause(&self, name: &str) -> Result<(), ClusterError> {
        self.find_process(name)
            .map(|process| process.signal_group(Signal::STOP))
    }

    /// Sends SIGCONT.
    pub fn resume(&self, name: &str) -> Result<(), ClusterError> {
        self.find_process(name)
            .map(|process| process.signal_group(Signal::CONT))
    }

    /// Waits until every started node listens and every started aggregator offers an open round.
    /// At the deployment's first start, it formats the storage as soon as that answers.
    /// Fails at once, with the end of its log, if a node has exited without [`Self::kill`].
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClusterError> {
        let start_time = Instant::now();
        loop {
            if let Some(name) = self.processes.keys().find(|name| !self.is_running(name)) {
                return Err(build_startup_error(&self.directory, name));
            }
            let started = self
                .nodes
                .iter()
                .filter(|node| self.processes.contains_key(&node.name));
            match self.advance_start(started.collect()).await? {
                Ok(()) => return Ok(()),
                Err(reason) if start_time.elapsed() >= timeout => {
                    return Err(ClusterError::NotReady { timeout, reason });
                }
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Stops the aggregators, which have `drain_timeout` to finish their uploads, and then the
    /// nodes that they depend on. Kills any node that does not exit in time.
    pub async fn stop_all(&mut self, drain_timeout: Duration) {
        let (aggregators, others) = self
            .nodes
            .iter()
            .cloned()
            .partition::<Vec<_>, _>(|node| node.role == Role::Aggregator);
        for (nodes, timeout) in [(aggregators, drain_timeout), (others, EXIT_TIMEOUT)] {
            let processes: Vec<_> = nodes
                .iter()
                .filter_map(|node| self.processes.remove(&node.name))
                .collect();
            processes.iter().for_each(NodeProcess::request_exit);
            let start_time = Instant::now();
            while !processes.iter().all(NodeProcess::has_exited) && start_time.elapsed() < timeout {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Makes an attempt at a pending format, and checks that `nodes` are ready. The inner error says
    /// what to wait for, and the outer one that waiting cannot help.
    pub(crate) async fn advance_start(
        &self,
        nodes: Vec<&Node>,
    ) -> Result<Result<(), String>, ClusterError> {
        let (aggregators, others): (Vec<_>, _) =
            (nodes.into_iter()).partition(|node| node.role == Role::Aggregator);
        if let Err(reason) = self.check_readiness(others).await {
            return Ok(Err(reason));
        }
        for node in &aggregators {
            match apply_pending_format(&self.get_config_path(&node.name)).await {
                Err(ClusterError::Admin(error)) if error.is_transient() => {
                    return Ok(Err(format!("the storage, in order to format it: {error}")));
                }
                result => result?,
            }
        }
        Ok(self.check_readiness(aggregators).await)
    }

    /// Whether an aggregator of this host holds a link request, and has reached only replicas without a state.
    pub(crate) async fn is_genesis_pending(&self) -> bool {
        for node in (self.nodes.iter()).filter(|node| node.role == Role::Aggregator) {
            if let Some(status) = self.prober.fetch_status(node).await {
                return status.has_pending_link
                    && status.log_epoch.is_none()
                    && (status.replicas.iter()).any(|replica| replica.membership.is_some());
            }
        }
        false
    }

    /// Returns the first of `nodes` that is not ready, with the reason.
    async fn check_readiness(&self, nodes: Vec<&Node>) -> Result<(), String> {
        for node in nodes {
            let result = match self.get_pid(&node.name) {
                Some(_) => self.prober.probe_node(node).await,
                None => Err("it is not running".to_owned()),
            };
            result.map_err(|reason| format!("{}: {reason}", node.name))?;
        }
        Ok(())
    }

    fn get_pid_path(&self, name: &str) -> PathBuf {
        let is_etcd = self
            .find_node(name)
            .is_ok_and(|node| node.role == Role::Etcd);
        let file_name = if is_etcd {
            layout::ETCD_PID_FILE
        } else {
            layout::ENCLAVE_PID_FILE
        };
        self.directory.join(name).join(file_name)
    }

    fn find_node(&self, name: &str) -> Result<&Node, ClusterError> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.ok_or_else(|| ClusterError::UnknownNode(name.to_owned()))
    }

    fn find_process(&self, name: &str) -> Result<&NodeProcess, ClusterError> {
        self.find_node(name)?;
        self.processes
            .get(name)
            .ok_or_else(|| ClusterError::NotRunning(name.to_owned()))
    }
}

/// Builds the command that runs `node` in its own directory, with its output in its log.
pub(crate) fn build_node_command(
    host_directory: &Path,
    program: &Path,
    node: &Node,
) -> Result<Command, ClusterError> {
    let log_path = get_log_path(host_directory, &node.name);
    let (stdout, stderr) = logs::open_log(&log_path)
        .and_then(|log| Ok((log.try_clone()?, log)))
        .map_err(files::map_io_error("open", &log_path))?;
    let directory = make_absolute(&host_directory.join(&node.name))?;
    // Without this, the error of a missing directory would blame the program.
    fs::metadata(&directory).map_err(files::map_io_error("read", &directory))?;
    let mut command = Command::new(make_absolute(program)?);
    command
        .args([&node.role.to_string(), "--config"])
        .arg(directory.join(node.get_config_file_name()))
        .current_dir(directory)
        .stdin(Stdio::null())
        .stdout(stdout)
        .stderr(stderr);
    Ok(command)
}

pub(crate) fn build_startup_error(host_directory: &Path, name: &str) -> ClusterError {
    let log_path = get_log_path(host_directory, name);
    ClusterError::StartupFailed {
        node: name.to_owned(),
        log_tail: logs::read_log_tail(&log_path),
        log_path,
    }
}

fn get_log_path(host_directory: &Path, name: &str) -> PathBuf {
    let log_directory = host_directory.join(layout::LOG_DIRECTORY);
    log_directory.join(format!("{name}.log"))
}
