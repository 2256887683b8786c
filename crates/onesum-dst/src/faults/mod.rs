//! Carries out a seed's faults on the cluster.

mod disk_losses;
mod forger;
mod replicas;
mod revert;
mod revocation;
mod rival;
mod rosters;
mod script;
mod storage;
mod total_loss;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::forger::run_forger;
use self::rival::run_rival_proposer;
pub use self::storage::StorageSnapshot;
use self::storage::restore_store;
use crate::cluster::Cluster;
use crate::network::{Host, HostFault, Rule, RuleGuard, sleep_randomly};
use crate::operator::{change_roster, close_round};
use crate::plan::{Fault, FaultKind, Trigger};
use crate::trace;

/// How long each crash of a crash loop lasts, in milliseconds.
const CRASH_LOOP_DOWNTIME_MS: Range<f64> = 50.0..1_000.0;

pub struct FaultInjector<'a> {
    cluster: &'a Arc<Cluster>,
    prefix_end: Instant,
    main_round: RoundNumber,
    /// Held from a replica's loss of state until it has been repaired: the fault model allows one at a time.
    replica_state_lock: tokio::sync::Mutex<()>,
    permanent_rules: Mutex<Vec<RuleGuard>>,
}

impl<'a> FaultInjector<'a> {
    /// Must be called at the end of the prefix.
    pub fn new(cluster: &'a Arc<Cluster>) -> Self {
        Self {
            cluster,
            prefix_end: Instant::now(),
            main_round: cluster.get_last_round(),
            replica_state_lock: Default::default(),
            permanent_rules: Mutex::default(),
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
            FaultKind::PermanentRule(ref rule) => {
                self.wait_for_start(fault).await;
                let guard = self.start_rule(rule.clone());
                return self.permanent_rules.lock().push(guard);
            }
            FaultKind::Forger { hostile_index } => {
                self.wait_for_start(fault).await;
                let _elapsed = timeout(duration, run_forger(cluster, hostile_index)).await;
            }
            FaultKind::RivalProposer => {
                self.wait_for_start(fault).await;
                let _elapsed = timeout(duration, run_rival_proposer(cluster)).await;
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
                cluster.early_close_count.fetch_add(1, Ordering::Relaxed);
                let _refused = close_round(cluster, cluster.get_last_round()).await;
            }
            FaultKind::RosterChange => {
                self.wait_for_start(fault).await;
                change_roster(cluster).await;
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
                is_detected,
            } => {
                let replica = &cluster.replicas[replica_index];
                let take_snapshot = || replica.get_original().take_snapshot();
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, take_snapshot)
                    .await;
                self.roll_back_replica(
                    replica_index,
                    &snapshot.unwrap_or_default(),
                    is_detected,
                    duration,
                )
                .await;
            }
            FaultKind::Reboot {
                ref replica_indexes,
                ref other_hosts,
            } => {
                self.wait_for_start(fault).await;
                (self.reboot_hosts(replica_indexes, other_hosts, duration)).await;
            }
            FaultKind::ReplicaClone {
                replica_index,
                disk,
                keeps_original,
            } => {
                self.wait_for_start(fault).await;
                self.clone_replica(replica_index, disk, keeps_original, duration)
                    .await;
            }
            FaultKind::StorageRollback { restore, snapshot } => {
                let take_snapshot = || StorageSnapshot::take(cluster);
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, take_snapshot)
                    .await;
                self.restore_storage(restore, snapshot, duration).await;
            }
            FaultKind::SiteLoss(ref loss) => {
                self.wait_for_start(fault).await;
                self.lose_site(loss, duration).await;
            }
            FaultKind::ForkedLedger {
                aggregator_index,
                snapshot,
                is_adopted,
            } => {
                let take_snapshot = || StorageSnapshot::take(cluster);
                let snapshot = self
                    .snapshot_before_start(fault, snapshot, take_snapshot)
                    .await;
                let host = Host::Aggregator(aggregator_index);
                match is_adopted {
                    true => self.replace_ledger(host, snapshot, duration).await,
                    false => self.fork_ledger(host, snapshot, duration).await,
                }
            }
            FaultKind::OperatorScript(ref script) => {
                self.wait_for_start(fault).await;
                self.run_script(script).await;
            }
            FaultKind::LostRevocation(restore) => {
                self.wait_for_start(fault).await;
                self.lose_revocation(restore, duration).await;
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

    pub fn start_rule(&self, rule: Rule) -> RuleGuard {
        if let Rule::Hosts(HostFault::Crash, hosts) = &rule {
            for host in hosts {
                if let &Host::Replica(index) = host {
                    // The rule keeps requests from the new process until the fault ends.
                    self.cluster.replicas[index].restart();
                }
            }
        }
        self.cluster.network.add_rule(rule)
    }

    async fn apply_rule(&self, rule: Rule, duration: Duration) {
        let _guard = self.start_rule(rule);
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
        FaultKind::Rule(rule) => classify_rule(rule),
        FaultKind::PermanentRule(rule) => format!("permanent {}", classify_rule(rule)),
        FaultKind::Forger { .. } => "forger".into(),
        FaultKind::RivalProposer => "rival_proposer".into(),
        FaultKind::CrashLoop { .. } => "crash_loop aggregator".into(),
        FaultKind::OperatorClose => "operator_close".into(),
        FaultKind::RosterChange => "roster_change".into(),
        FaultKind::StoreRollback { snapshot, .. } => format!("{} store", name_rollback(snapshot)),
        FaultKind::ReplicaRollback {
            is_detected: false, ..
        } => "undetected rollback replica".into(),
        FaultKind::ReplicaRollback { snapshot, .. } => {
            format!("{} replica", name_rollback(snapshot))
        }
        FaultKind::Reboot {
            replica_indexes, ..
        } => format!("reboot of {} replicas", replica_indexes.len()),
        FaultKind::ReplicaClone { disk, .. } => format!("clone replica from {disk:?}"),
        FaultKind::StorageRollback { restore, snapshot } => {
            format!("{} {}", name_rollback(snapshot), restore.scope)
        }
        FaultKind::SiteLoss(loss) => {
            let replica_count = loss.lost_replica_sets.concat().len();
            format!("site_loss with {replica_count} replicas")
        }
        FaultKind::ForkedLedger {
            is_adopted: true, ..
        } => "replace ledger".into(),
        FaultKind::ForkedLedger { .. } => "fork ledger".into(),
        FaultKind::OperatorScript(_) => "operator_script".into(),
        FaultKind::LostRevocation(_) => "rollback revocation".into(),
    }
}

fn classify_rule(rule: &Rule) -> String {
    match rule {
        Rule::Hosts(fault, hosts) if hosts.len() > 1 && hosts.contains(&Host::Ledger) => {
            format!("{fault} everything")
        }
        Rule::Hosts(fault, hosts) => format!("{fault} {}", hosts[0]),
        Rule::SlowDisks(_, hosts) => format!("slow_disk {}", hosts[0]),
        Rule::SlowProcessors(_, hosts) => format!("slow_processor {}", hosts[0]),
        Rule::Links { fault, .. } => fault.to_string(),
    }
}
