//! Injects the scheduled faults into the run's own cluster, and ends each as an operator would.
//!
//! Any number of nodes may be down, paused or cut off at once. Disks are lost only within the
//! fault model: of each role one at a time, and the next only after [`recovery`].

mod actions;
mod corruption;
mod disk;
mod etcd;
mod network;
mod recovery;
mod schedule;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use onesum_admin::StoragePlan;
use onesum_client::HttpTransport;
use onesum_cluster::{Cluster, ClusterError, Role, read_cluster_access, read_toml};
use onesum_state::ClusterAccess;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

pub(crate) use self::corruption::ReplyCorruptor;
pub(crate) use self::disk::{ignore_file_size_signal, list_files};
use self::etcd::EtcdAdmin;
pub(crate) use self::network::Network;
use self::schedule::{Component, PlannedFault, Schedule};
pub use self::schedule::{FaultKind, FaultSettings};
use crate::SimulationError;
use crate::history::{Event, FaultRecord};
use crate::observer::EventLog;
use crate::phone::Fleet;
use crate::schedule::RoundPoller;
use crate::target::ClusterHandle;

/// The blob directories of the local backend.
const LOCAL_STORE_COUNT: usize = 3;
/// An aimed fault fixes its start once the deadline is within this time.
const AIM_HORIZON: Duration = Duration::from_secs(2);

pub(crate) struct Injector {
    cluster: ClusterHandle,
    network: Arc<Network>,
    fleet: Arc<Fleet>,
    log: EventLog,
    poller: RoundPoller,
    transport: HttpTransport,
    etcd: EtcdAdmin,
    components: Vec<Component>,
    archive_store_count: usize,
    /// How the operator's commands reach the cluster. No partition cuts them off.
    operator_access: ClusterAccess,
    /// Held from before a component's fault to its end. Taken in the order of their names.
    component_locks: BTreeMap<String, Mutex<()>>,
    /// Held from before a role loses a disk until it has recovered. Taken before the others.
    loss_locks: BTreeMap<Role, Mutex<()>>,
}

/// A fault that is due, with the locks that it holds.
struct PreparedFault<'a> {
    targets: Vec<Component>,
    hits_leader: bool,
    component_guards: Vec<MutexGuard<'a, ()>>,
    loss_guard: Option<MutexGuard<'a, ()>>,
}

/// Why a fault could not be injected or ended.
#[derive(Debug, thiserror::Error)]
enum FaultError {
    #[error("{} took over {:.0} s", .0, .1.as_secs_f64())]
    Timeout(String, Duration),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Injector {
    pub fn new(
        cluster: ClusterHandle,
        network: Arc<Network>,
        fleet: Arc<Fleet>,
        log: EventLog,
    ) -> Result<Self, SimulationError> {
        let components = cluster.use_cluster(|cluster| list_components(cluster));
        let names = components.iter().map(|component| component.name.clone());
        let component_locks: BTreeMap<_, _> = names.map(|name| (name, Mutex::new(()))).collect();
        let mut long_lived_nodes = fleet.scenario.faults.long_lived_nodes.iter();
        if let Some(name) = long_lived_nodes.find(|&name| !component_locks.contains_key(name)) {
            return Err(ClusterError::UnknownNode(name.clone()).into());
        }
        let config_path = cluster.get_aggregator_config_path();
        let mut operator_access = read_cluster_access(&config_path)?;
        operator_access.routes.clear();
        cluster.use_cluster(|cluster| {
            let replicas = (cluster.get_nodes().iter()).filter(|node| node.role == Role::Enclave);
            for (url, replica) in operator_access.enclave_urls.iter_mut().zip(replicas) {
                *url = replica.url.clone();
            }
        });
        let plan: StoragePlan = read_toml(&config_path.with_file_name(StoragePlan::FILE_NAME))?;
        let tls = operator_access.internal_tls.clone();
        Ok(Self {
            poller: RoundPoller::new(fleet.trust.clone(), &fleet.urls)?,
            transport: HttpTransport::new(fleet.trust.tls_authority.as_deref(), &fleet.urls)?,
            etcd: EtcdAdmin { tls },
            loss_locks: (components
                .iter()
                .map(|component| (component.role, Mutex::new(()))))
            .collect(),
            component_locks,
            components,
            archive_store_count: plan.stores.iter().filter(|store| store.is_archive).count(),
            operator_access,
            cluster,
            network,
            fleet,
            log,
        })
    }

    /// Injects faults until `stop`. Returns once each has ended and every aggregator is ready.
    /// It blocks its thread on file operations.
    pub async fn inject_faults(&self, stop: &CancellationToken) {
        let (seed, settings) = (self.fleet.scenario.seed, &self.fleet.scenario.faults);
        let schedule = Mutex::new(Schedule::new(
            seed,
            settings.clone(),
            self.components.clone(),
        ));
        let run_sequence = async |_| {
            while !stop.is_cancelled() {
                let Some(fault) = schedule.lock().await.draw_fault() else {
                    return stop.cancelled().await;
                };
                self.report_error(self.run_fault(fault, stop).await);
            }
        };
        for component in self
            .list_components(Role::Enclave)
            .chain(self.list_components(Role::Store))
        {
            self.report_error(self.copy_disk(component));
        }
        tokio::select! {
            _ = join_all((0..settings.concurrency).map(run_sequence)) => {}
            never = self.watch_for_exits() => never,
        }
        // An aggregator with empty caches must read every result from the stores.
        let mut aggregators = self.list_components(Role::Aggregator);
        if let Some(node) = aggregators.find(|node| !settings.long_lived_nodes.contains(&node.name))
        {
            self.report_error(
                self.kill_node(&node.name)
                    .and_then(|()| self.start_node(&node.name)),
            );
        }
        self.report_error(self.wait_for_aggregators().await);
    }

    async fn run_fault(
        &self,
        fault: PlannedFault,
        stop: &CancellationToken,
    ) -> Result<(), FaultError> {
        let Some(prepared) = stop.run_until_cancelled(self.prepare_fault(&fault)).await else {
            return Ok(());
        };
        let PreparedFault {
            targets,
            hits_leader,
            component_guards,
            loss_guard,
        } = prepared?;
        let mut record = FaultRecord {
            kind: fault.kind,
            role: fault.role,
            targets: targets.iter().map(|target| target.name.clone()).collect(),
            hits_leader,
            start: self.fleet.clock.read(),
            end: self.fleet.clock.read(),
        };
        let description = format!("{} ({})", record.format_class(), record.targets.join(", "));
        tracing::info!("{description} for {:.1} s", fault.duration.as_secs_f64());
        for target in &targets {
            self.report_error(self.begin_fault(&fault, target));
        }
        sleep(fault.duration).await;
        for result in join_all(
            targets
                .iter()
                .map(|target| self.end_fault(fault.kind, target)),
        )
        .await
        {
            self.report_error(result);
        }
        tracing::info!("{description} has ended");
        record.end = self.fleet.clock.read();
        self.log.record(Event::Fault(record));
        drop(component_guards);

        match (loss_guard, &targets[0]) {
            (Some(_guard), store) if store.role == Role::Store => self.wait_for_repair().await,
            (Some(_guard), replica) if replica.role == Role::Enclave => {
                self.wait_for_catch_up(replica).await
            }
            _ => Ok(()),
        }
    }

    /// Waits until the fault is due and permitted.
    async fn prepare_fault(&self, fault: &PlannedFault) -> Result<PreparedFault<'_>, FaultError> {
        sleep(fault.gap).await;
        let loss_guard = match fault.role.filter(|_| fault.kind.loses_state()) {
            Some(role) => Some(self.loss_locks[&role].lock().await),
            None => None,
        };
        let mut targets = fault.candidates.clone();
        if fault.kind == FaultKind::RollBack && fault.uses_recent_copy {
            self.copy_disk(&targets[0])?;
        }
        let mut leader_index = None;
        if fault.prefers_leader && fault.role.is_some() {
            let answers = join_all(targets.iter().map(|target| self.is_leader(target))).await;
            leader_index = answers.iter().position(|&is_leader| is_leader);
        }
        targets.swap(0, leader_index.unwrap_or(0));
        targets.truncate(fault.target_count);

        let mut component_guards = Vec::new();
        for (name, lock) in &self.component_locks {
            if targets.iter().any(|target| target.name == *name) {
                component_guards.push(lock.lock().await);
            }
        }
        if fault.kind == FaultKind::FillDisk {
            try_join_all(targets.iter().map(|target| self.wait_for_start(target))).await?;
        }
        if let Some(offset_seconds) = fault.deadline_offset_seconds {
            let start: Instant = (self.poller.wait_for(|opening| {
                let delay =
                    Duration::try_from_secs_f64(opening.window.as_secs_f64() + offset_seconds);
                let is_near = !opening.window.is_zero() && opening.window <= AIM_HORIZON;
                delay
                    .ok()
                    .filter(|_| is_near)
                    .map(|delay| opening.seen_at + delay)
            }))
            .await;
            sleep_until(start).await;
        }
        Ok(PreparedFault {
            targets,
            hits_leader: leader_index.is_some(),
            component_guards,
            loss_guard,
        })
    }

    /// Recovery may have to wait for the end of a round that a fault has extended.
    fn get_recovery_timeout(&self) -> Duration {
        self.fleet.scenario.generator.get_timeout() + 2 * self.cluster.round_duration
    }

    fn list_components(&self, role: Role) -> impl Iterator<Item = &Component> {
        self.components
            .iter()
            .filter(move |component| component.role == role)
    }

    fn use_cluster<T>(&self, action: impl FnOnce(&mut Cluster) -> T) -> T {
        self.cluster.use_cluster(action)
    }

    fn report_error(&self, result: Result<(), FaultError>) {
        result.unwrap_or_else(|error| self.log.record_failure(error));
    }
}

fn list_components(cluster: &Cluster) -> Vec<Component> {
    let mut components: Vec<_> = (cluster.get_nodes().iter())
        .map(|node| Component {
            name: node.name.clone(),
            role: node.role,
            has_process: true,
        })
        .collect();
    if components
        .iter()
        .all(|component| component.role != Role::Store)
    {
        components.extend((0..LOCAL_STORE_COUNT).map(|index| Component {
            name: format!("blobs-{index}"),
            role: Role::Store,
            has_process: false,
        }));
    }
    components
}
