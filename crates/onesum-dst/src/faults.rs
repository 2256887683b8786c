//! Carries out a seed's faults on the cluster.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_enclave::message::{Reply, Request, Role};
use onesum_protocol::{Digest, RoundNumber};
use onesum_quorum::testing::TestReplica;
use onesum_sim::history::{Event, StorageLoss, Timestamp};
use onesum_storage::testing::{MemoryBackend, MemoryLedger};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::{Cluster, Rollback};
use crate::network::{Host, HostFault, Rule, sleep_randomly};
use crate::plan::{Fault, FaultKind, STORE_COUNT, StorageScope, Trigger, list_stores};
use crate::trace;

/// How long each crash of a crash loop lasts, in milliseconds.
const CRASH_LOOP_DOWNTIME_MS: Range<f64> = 50.0..1_000.0;
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A restore stops the storage for at least this long, as the aggregator assumes.
const MIN_RESTORE_TIME: Duration = Duration::from_secs(1);

pub struct FaultInjector<'a> {
    cluster: &'a Cluster,
    prefix_end: Instant,
    main_round: RoundNumber,
    /// Held from a replica's loss of state until it has caught up: the fault model allows one at a time.
    replica_state_lock: Mutex<()>,
}

struct StorageSnapshot {
    taken_at: Timestamp,
    ledger: MemoryLedger,
    stores: [MemoryBackend; STORE_COUNT],
}

impl<'a> FaultInjector<'a> {
    /// Must be called at the end of the prefix.
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            prefix_end: Instant::now(),
            main_round: cluster.get_last_round(),
            replica_state_lock: Mutex::default(),
        }
    }

    pub async fn wait_for_trigger(&self, trigger: Trigger) {
        match trigger {
            Trigger::AfterPrefix(delay) => sleep_until(self.prefix_end + delay).await,
            Trigger::AfterClose(delay) => {
                self.cluster.wait_for_close(self.main_round).await;
                sleep(delay).await;
            }
        }
    }

    /// Waits for the start of `fault`, and returns once it has ended.
    pub async fn run_fault(&self, fault: &Fault) {
        let (cluster, duration) = (self.cluster, fault.duration);
        match fault.kind {
            FaultKind::Rule(ref rule) => {
                self.wait_for_start(fault).await;
                self.apply_rule(rule.clone(), duration).await;
            }
            FaultKind::CrashLoop {
                aggregator_index,
                uptime,
            } => {
                self.wait_for_start(fault).await;
                let _elapsed =
                    timeout(duration, self.repeat_crashes(aggregator_index, uptime)).await;
            }
            FaultKind::OperatorClose => {
                self.wait_for_start(fault).await;
                cluster.close_round(cluster.get_last_round()).await;
            }
            FaultKind::StoreRollback {
                store_index,
                snapshot,
            } => {
                let store = &cluster.stores[store_index];
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, || store.create_snapshot())
                    .await;
                restore_store(store, snapshot.as_ref());
                self.crash_hosts(vec![Host::Store(store_index)], duration)
                    .await;
            }
            FaultKind::ReplicaRollback {
                replica_index,
                snapshot,
            } => {
                let take_snapshot = || self.get_replica(replica_index).take_snapshot();
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, take_snapshot)
                    .await;
                let _guard = self.replica_state_lock.lock().await;
                trace::record_event(format_args!("replica {replica_index} loses its state"));
                self.get_replica(replica_index)
                    .roll_back(&snapshot.unwrap_or_default());
                self.crash_hosts(vec![Host::Replica(replica_index)], duration)
                    .await;
                self.wait_for_catch_up(replica_index).await;
            }
            FaultKind::ReplicaClone {
                replica_index,
                is_empty,
            } => {
                self.wait_for_start(fault).await;
                let _guard = self.replica_state_lock.lock().await;
                self.clone_replica(replica_index, is_empty, duration).await;
                self.wait_for_catch_up(replica_index).await;
            }
            FaultKind::StorageRollback {
                scope,
                snapshot,
                stops_aggregators,
            } => {
                let take_snapshot = || StorageSnapshot {
                    taken_at: cluster.clock.read(),
                    ledger: cluster.ledger.create_snapshot(),
                    stores: cluster
                        .stores
                        .each_ref()
                        .map(MemoryBackend::create_snapshot),
                };
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, take_snapshot)
                    .await;
                let mut hosts = self.restore_storage(scope, snapshot);
                if stops_aggregators {
                    hosts.extend(cluster.plan.list_aggregators());
                }
                self.crash_hosts(hosts, duration.max(MIN_RESTORE_TIME))
                    .await;
            }
        }
        trace::record_event(format_args!("FAULT ENDS {:?}", fault.kind));
    }

    async fn wait_for_start(&self, fault: &Fault) {
        self.wait_for_trigger(fault.start).await;
        trace::record_event(format_args!("FAULT STARTS {:?}", fault.kind));
        trace::add_count(format!("faults: {}", classify_fault(&fault.kind)), 1);
    }

    /// Waits for the start of `fault`. Takes a snapshot at `trigger`, or at that start if it is earlier.
    async fn snapshot_before_start<T>(
        &self,
        fault: &Fault,
        trigger: Option<Trigger>,
        take_snapshot: impl FnOnce() -> T,
    ) -> Option<T> {
        let snapshot = async {
            tokio::select! {
                () = self.wait_for_trigger(trigger?) => {}
                () = self.wait_for_trigger(fault.start) => {}
            }
            trace::record_event(format_args!("snapshot for {:?}", fault.kind));
            Some(take_snapshot())
        };
        tokio::join!(snapshot, self.wait_for_start(fault)).0
    }

    async fn apply_rule(&self, rule: Rule, duration: Duration) {
        if let Rule::Hosts(HostFault::Crash, hosts) = &rule {
            for host in hosts {
                if let &Host::Replica(index) = host {
                    // The rule keeps requests from the new process until the fault ends.
                    (self.cluster.replicas[index].lock().iter())
                        .for_each(|instance| instance.restart());
                }
            }
        }
        let _guard = self.cluster.network.add_rule(rule);
        sleep(duration).await;
    }

    async fn crash_hosts(&self, hosts: Vec<Host>, duration: Duration) {
        self.apply_rule(Rule::Hosts(HostFault::Crash, hosts), duration)
            .await;
    }

    async fn repeat_crashes(&self, aggregator_index: usize, uptime: Duration) {
        let rule = Rule::Hosts(HostFault::Crash, vec![Host::Aggregator(aggregator_index)]);
        loop {
            let guard = self.cluster.network.add_rule(rule.clone());
            sleep_randomly(CRASH_LOOP_DOWNTIME_MS).await;
            drop(guard);
            sleep(uptime).await;
        }
    }

    /// Runs a second instance. Then either instance is removed, and the other restarts.
    async fn clone_replica(&self, replica_index: usize, is_empty: bool, duration: Duration) {
        trace::record_event(format_args!("replica {replica_index} is cloned"));
        let original = self.get_replica(replica_index);
        let clone = match is_empty {
            true => original.start_replacement(),
            false => original.start_clone(),
        };
        let instances = &self.cluster.replicas[replica_index];
        instances.lock().push(clone);
        sleep(duration).await;
        instances.lock().remove(rand::random_range(0..2));
        self.get_replica(replica_index).restart();
    }

    async fn wait_for_catch_up(&self, replica_index: usize) {
        let request = Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let replica = self.get_replica(replica_index);
        while !matches!(replica.handle_request(&request), Reply::Status(reply) if reply.role == Role::Voter)
        {
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }

    /// Restores `snapshot`, or empty disks, and returns the affected hosts.
    fn restore_storage(&self, scope: StorageScope, snapshot: Option<StorageSnapshot>) -> Vec<Host> {
        let (cluster, last_round) = (self.cluster, self.cluster.get_last_round());
        // Every snapshot holds the results of the rounds before the main round.
        let first_round = snapshot
            .as_ref()
            .map_or(RoundNumber::FIRST, |_| self.main_round);
        let rounds = first_round..=last_round;
        let taken_at = snapshot.as_ref().map(|snapshot| snapshot.taken_at);
        cluster.rollbacks.record_rollback(Rollback {
            scope,
            rounds: rounds.clone(),
            lost_interval: taken_at.unwrap_or_default()..=cluster.clock.read(),
        });
        cluster.history.record(Event::StorageLoss(StorageLoss {
            rounds,
            includes_blobs: scope.includes_stores(),
        }));
        cluster.timeline.lock().permit_early_close(last_round);

        let mut hosts = Vec::new();
        if scope.includes_stores() {
            for (index, store) in cluster.stores.iter().enumerate() {
                restore_store(
                    store,
                    snapshot.as_ref().map(|snapshot| &snapshot.stores[index]),
                );
            }
            hosts.extend(list_stores());
        }
        if scope.includes_ledger() {
            (cluster.ledger)
                .restore_snapshot(&snapshot.map(|snapshot| snapshot.ledger).unwrap_or_default());
            hosts.push(Host::Ledger);
        }
        hosts
    }

    fn get_replica(&self, replica_index: usize) -> Arc<TestReplica> {
        self.cluster.replicas[replica_index].lock()[0].clone()
    }
}

fn restore_store(store: &MemoryBackend, snapshot: Option<&MemoryBackend>) {
    match snapshot {
        Some(snapshot) => store.restore_snapshot(snapshot),
        None => store.clear(),
    }
}

/// Names the summary's counter of `kind`.
fn classify_fault(kind: &FaultKind) -> String {
    let name_rollback = |snapshot: &Option<Trigger>| {
        if snapshot.is_some() {
            "rollback"
        } else {
            "wipe"
        }
    };
    match kind {
        FaultKind::Rule(Rule::Hosts(fault, hosts))
            if hosts.len() > 1 && hosts.contains(&Host::Ledger) =>
        {
            format!("{fault} everything")
        }
        FaultKind::Rule(Rule::Hosts(fault, hosts)) => format!("{fault} {}", hosts[0]),
        FaultKind::Rule(Rule::Links { fault, .. }) => fault.to_string(),
        FaultKind::CrashLoop { .. } => "crash_loop aggregator".into(),
        FaultKind::OperatorClose => "operator_close".into(),
        FaultKind::StoreRollback { snapshot, .. } => format!("{} store", name_rollback(snapshot)),
        FaultKind::ReplicaRollback { snapshot, .. } => {
            format!("{} replica", name_rollback(snapshot))
        }
        FaultKind::ReplicaClone { .. } => "clone replica".into(),
        FaultKind::StorageRollback {
            scope, snapshot, ..
        } => format!("{} {scope}", name_rollback(snapshot)),
    }
}
