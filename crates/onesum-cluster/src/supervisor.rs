//! `onesum up`: keeps every node of a host running, and `processes.json` true.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::build_startup_error;
use crate::files::{self, Mode};
use crate::{Cluster, ClusterError, Node, Role, layout, logs, ports};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the manifest is read for changes, and logs are checked for rotation.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const WAITING_LOG_INTERVAL: Duration = Duration::from_secs(10);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// A node that has run this long is restarted without backoff.
const STABLE_UPTIME: Duration = Duration::from_secs(5);
/// After this many consecutive exits, start-up stops waiting for a node.
const CRASH_LOOP_EXIT_COUNT: u32 = 4;
/// The nodes of a supervisor that was killed a moment ago may still hold their ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// An element of `processes.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessEntry {
    /// The node's name.
    pub name: String,
    /// The kind of node.
    pub role: Role,
    /// The node's latest process. For an enclave, it is the capped process and not its launcher.
    pub pid: u32,
    /// The node's URL, without a trailing slash.
    pub url: String,
}

/// Runs every node of `cluster` until `shutdown` is cancelled, and restarts any that exits.
///
/// Once the nodes listen and the aggregators take uploads, this writes `processes.json` and calls
/// `on_ready`. It waits for other hosts without a timeout, and fails only if every node of one
/// role keeps exiting before then, or the first start cannot format the storage.
/// At shutdown, aggregators have `drain_timeout` to finish.
pub async fn supervise(
    cluster: Cluster,
    drain_timeout: Duration,
    shutdown: CancellationToken,
    on_ready: impl FnOnce(&[ProcessEntry]),
) -> Result<(), ClusterError> {
    let mut supervisor = Supervisor {
        cluster,
        histories: BTreeMap::new(),
        written_entries: Vec::new(),
        last_maintenance: Instant::now(),
    };
    supervisor.remove_process_list();
    let result = shutdown.run_until_cancelled(supervisor.run(on_ready)).await;
    supervisor.remove_process_list();
    supervisor.cluster.stop_all(drain_timeout).await;
    result.unwrap_or(Ok(()))
}

struct Supervisor {
    cluster: Cluster,
    histories: BTreeMap<String, NodeHistory>,
    written_entries: Vec<ProcessEntry>,
    last_maintenance: Instant,
}

struct NodeHistory {
    /// When the node was last started or, while it is down, when to start it next.
    start_time: Instant,
    is_running: bool,
    is_draining: bool,
    consecutive_exit_count: u32,
    last_pid: Option<u32>,
}

impl Supervisor {
    async fn run(&mut self, on_ready: impl FnOnce(&[ProcessEntry])) -> Result<(), ClusterError> {
        self.wait_for_free_ports().await?;
        self.cluster.start_all()?;
        self.wait_until_ready().await?;
        // The loop repeats the write, and a full store must still serve its results.
        if let Err(error) = self.write_process_list() {
            tracing::warn!("{error}");
        }
        on_ready(&self.written_entries);

        loop {
            sleep(POLL_INTERVAL).await;
            self.restart_exited_nodes();
            let result = self.write_process_list();
            self.run_maintenance_if_due(result);
        }
    }

    /// Logs the error of `result` too. A full disk or a mistyped manifest must not stop nodes that work.
    fn run_maintenance_if_due(&mut self, result: Result<(), ClusterError>) {
        if self.last_maintenance.elapsed() >= MAINTENANCE_INTERVAL {
            self.last_maintenance = Instant::now();
            self.stop_unlisted_nodes();
            let result = (result.and(self.rotate_logs())).and(self.cluster.load_added_nodes());
            if let Err(error) = result {
                tracing::warn!("{error}");
            }
        }
    }

    fn stop_unlisted_nodes(&mut self) {
        for Node { name, role, .. } in self.cluster.list_unlisted_nodes() {
            // A second signal would end the drain.
            if let Some(history) = self.histories.get_mut(&name)
                && matches!(role, Role::Aggregator | Role::Enclave)
                && !history.is_draining
            {
                history.is_draining = self.cluster.terminate(&name).is_ok();
            }
        }
    }

    async fn wait_for_free_ports(&self) -> Result<(), ClusterError> {
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        loop {
            match self
                .cluster
                .get_nodes()
                .iter()
                .try_for_each(ports::check_ports)
            {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    async fn wait_until_ready(&mut self) -> Result<(), ClusterError> {
        let mut last_log_time = Instant::now();
        loop {
            // This wait can be long, and can need an added node.
            self.run_maintenance_if_due(Ok(()));
            self.restart_exited_nodes();
            let (failing, starting): (Vec<&Node>, Vec<&Node>) = (self.cluster.get_nodes().iter())
                .partition(|node| {
                    self.histories[&node.name].consecutive_exit_count >= CRASH_LOOP_EXIT_COUNT
                });
            // The genesis needs every replica.
            let needs_all = failing.iter().any(|node| node.role == Role::Enclave)
                && self.cluster.is_genesis_pending().await;
            if let Some(node) = failing.iter().find(|node| {
                (needs_all && node.role == Role::Enclave)
                    || starting.iter().all(|other| other.role != node.role)
            }) {
                return Err(build_startup_error(
                    self.cluster.get_directory(),
                    &node.name,
                ));
            }
            let Err(reason) = self.cluster.advance_start(starting).await? else {
                return Ok(());
            };
            if last_log_time.elapsed() >= WAITING_LOG_INTERVAL {
                last_log_time = Instant::now();
                tracing::info!("waiting for {reason}");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn restart_exited_nodes(&mut self) {
        for Node { name, .. } in self.cluster.get_nodes().to_vec() {
            let history = self
                .histories
                .entry(name.clone())
                .or_insert_with(|| NodeHistory {
                    start_time: Instant::now(),
                    is_running: self.cluster.get_child_pid(&name).is_some(),
                    is_draining: false,
                    consecutive_exit_count: 0,
                    last_pid: None,
                });
            if history.is_running && !self.cluster.is_running(&name) {
                let status = self.cluster.kill(&name).ok().flatten();
                let status =
                    status.map_or_else(|| "unknown status".to_owned(), |status| status.to_string());
                let delay = history.schedule_restart();
                let log = self.cluster.get_log_path(&name);
                tracing::warn!(log = %log.display(), "{name} exited ({status}); restarting in {delay:?}");
            }
            if !history.is_running && history.start_time <= Instant::now() {
                if self.cluster.remove_unlisted_node(&name) {
                    tracing::info!(
                        "{name} is no longer in {}, and stays stopped",
                        layout::MANIFEST_FILE
                    );
                    self.histories.remove(&name);
                    continue;
                }
                history.start_time = Instant::now();
                history.is_running = true;
                if let Err(error) = self.cluster.start(&name) {
                    let delay = history.schedule_restart();
                    tracing::warn!("{name} did not start: {error}; retrying in {delay:?}");
                }
            }
        }
    }

    /// Writes `processes.json` if it has changed. A node that is down keeps its last pid.
    fn write_process_list(&mut self) -> Result<(), ClusterError> {
        let mut entries = Vec::new();
        for node in self.cluster.get_nodes() {
            let Some(history) = self.histories.get_mut(&node.name) else {
                continue;
            };
            history.last_pid = self.cluster.get_pid(&node.name).or(history.last_pid);
            entries.extend(history.last_pid.map(|pid| ProcessEntry {
                name: node.name.clone(),
                role: node.role,
                pid,
                url: node.format_url(),
            }));
        }
        if entries != self.written_entries {
            let json =
                serde_json::to_string_pretty(&entries).expect("entries have a JSON representation");
            let path = self.cluster.get_directory().join(layout::PROCESS_LIST_FILE);
            files::write_file(&path, json + "\n", Mode::Public)?;
            self.written_entries = entries;
        }
        Ok(())
    }

    /// The file's presence means that the host is ready, so it must not outlive the nodes.
    fn remove_process_list(&self) {
        let _ = fs::remove_file(self.cluster.get_directory().join(layout::PROCESS_LIST_FILE));
    }

    fn rotate_logs(&self) -> Result<(), ClusterError> {
        self.cluster.get_nodes().iter().try_for_each(|node| {
            let path = self.cluster.get_log_path(&node.name);
            logs::rotate_log(&path).map_err(files::map_io_error("rotate", &path))
        })
    }
}

impl NodeHistory {
    /// Records an exit, and returns the delay before the next start.
    fn schedule_restart(&mut self) -> Duration {
        if self.start_time.elapsed() >= STABLE_UPTIME {
            self.consecutive_exit_count = 0;
        }
        let factor = 2u32.saturating_pow(self.consecutive_exit_count);
        let delay = MIN_RESTART_DELAY
            .saturating_mul(factor)
            .min(MAX_RESTART_DELAY);
        self.consecutive_exit_count = self.consecutive_exit_count.saturating_add(1);
        (self.is_running, self.is_draining) = (false, false);
        self.start_time = Instant::now() + delay;
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restart_delay_doubles_up_to_its_bound_and_resets_after_a_stable_run() {
        let mut history = NodeHistory {
            start_time: Instant::now(),
            is_running: true,
            is_draining: false,
            consecutive_exit_count: 0,
            last_pid: None,
        };
        let delays: Vec<_> = (0..100)
            .map(|_| history.schedule_restart().as_millis())
            .collect();
        assert_eq!(delays[..7], [100, 200, 400, 800, 1600, 3200, 5000]);
        assert_eq!(delays[99], 5000);
        history.start_time = Instant::now() - STABLE_UPTIME;
        assert_eq!(history.schedule_restart(), MIN_RESTART_DELAY);
    }
}
