//! Restores and forks of the ledger and the stores, and what each of them loses.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_sim::history::{Event, StorageLoss};
use onesum_storage::Backend;
use onesum_storage::testing::{MemoryBackend, MemoryLedger};
use tokio::time::sleep;

use super::FaultInjector;
use crate::cluster::{Cluster, Rollback};
use crate::network::{Host, HostFault, Rule};
use crate::plan::{Restore, STORE_HOST_COUNT, SiteLoss, StorageScope, list_store_hosts};

/// The shortest stop that a process notices.
pub(super) const MIN_DOWNTIME: Duration = Duration::from_millis(1);

pub struct StorageSnapshot {
    ledger: MemoryLedger,
    stores: [MemoryBackend; STORE_HOST_COUNT],
}

impl StorageSnapshot {
    pub fn take(cluster: &Cluster) -> Self {
        Self {
            ledger: cluster.get_ledger().create_snapshot(),
            stores: (cluster.stores.each_ref()).map(MemoryBackend::create_snapshot),
        }
    }
}

impl FaultInjector<'_> {
    /// Restores `snapshot`, or empty disks. With a `downtime` of zero, no connection breaks.
    pub(super) async fn restore_storage(
        &self,
        restore: Restore,
        snapshot: Option<StorageSnapshot>,
        downtime: Duration,
    ) {
        let (cluster, scope) = (self.cluster, restore.scope);
        let rounds = self.record_rollback(scope, snapshot.as_ref());
        let mut lost_rounds = BTreeSet::new();
        if scope.includes_stores() {
            let checkpoints = self.list_checkpoints(&rounds).await;
            for (index, store) in cluster.stores.iter().enumerate() {
                let snapshot = snapshot.as_ref().map(|snapshot| &snapshot.stores[index]);
                restore_store(store, snapshot);
            }
            let remaining = self.list_checkpoints(&rounds).await;
            lost_rounds.extend(checkpoints.difference(&remaining).map(|(round, _)| *round));
            (cluster.history).record(Event::StorageLoss(StorageLoss::Results(rounds.clone())));
        }
        if scope.includes_ledger() {
            let restored = snapshot.map(|snapshot| snapshot.ledger).unwrap_or_default();
            lost_rounds.extend(
                self.list_lost_rounds(&cluster.get_ledger(), &restored)
                    .await,
            );
            cluster.get_ledger().restore_snapshot(&restored);
            (cluster.history).record(Event::StorageLoss(StorageLoss::Certificates(rounds)));
        }
        self.record_lost_rounds(lost_rounds);

        let mut hosts = list_storage_hosts(scope);
        if restore.stops_aggregators {
            hosts.extend(cluster.plan.list_aggregators());
            self.crash_hosts(hosts, downtime.max(MIN_DOWNTIME)).await;
        } else if !downtime.is_zero() {
            self.crash_hosts(hosts, downtime).await;
        }
    }

    pub(super) async fn lose_site(&self, loss: &SiteLoss, second_partition_duration: Duration) {
        let snapshot = StorageSnapshot::take(self.cluster);
        let (partition, duration) = loss.first_partition.clone();
        self.apply_rule(partition, duration).await;

        let mut outage = None;
        for (position, indexes) in loss.lost_replica_sets.iter().enumerate() {
            self.wipe_replicas(indexes, loss.replica_disk);
            if position + 1 < loss.lost_replica_sets.len() {
                // Without their storage, the aggregators write no watermark that repairs the loss.
                let hosts = list_storage_hosts(loss.restore.scope);
                outage.get_or_insert_with(|| self.start_rule(Rule::Hosts(HostFault::Crash, hosts)));
                self.wait_for_catch_up(indexes).await;
            }
        }
        let (cluster, lost_indexes) = (self.cluster, loss.lost_replica_sets.concat());
        let record_loss = |round| {
            (cluster.rollbacks).record_lost_seeds(
                round,
                &lost_indexes,
                cluster.plan.count_replicas(),
            )
        };
        let rounds = self.list_affected_rounds(Some(&snapshot));
        self.record_lost_rounds(list_rounds(&rounds).filter_map(record_loss));
        let partition = self.start_rule(loss.second_partition.clone());
        self.restore_storage(loss.restore, Some(snapshot), Duration::ZERO)
            .await;
        drop(outage);
        sleep(second_partition_duration).await;
        drop(partition);
        self.wait_for_catch_up(&lost_indexes).await;
    }

    /// Runs the aggregator `host` on a copy of `snapshot`, or on an empty ledger, for `duration`. No
    /// round may suffer from it.
    pub(super) async fn fork_ledger(
        &self,
        host: Host,
        snapshot: Option<StorageSnapshot>,
        duration: Duration,
    ) {
        let cluster = self.cluster;
        cluster.rollbacks.record_fork();
        *cluster.ledger_fork.lock() = Some((host, copy_ledger(snapshot)));
        self.crash_hosts(vec![host], MIN_DOWNTIME).await;
        sleep(duration).await;
        *cluster.ledger_fork.lock() = None;
        self.crash_hosts(vec![host], MIN_DOWNTIME).await;
    }

    /// Restores `snapshot` into another ledger, and restarts `host` on that. The other aggregators
    /// keep using the old one until they exit, or for `duration`.
    pub(super) async fn replace_ledger(
        &self,
        host: Host,
        snapshot: Option<StorageSnapshot>,
        duration: Duration,
    ) {
        let (cluster, replaced) = (self.cluster, self.cluster.get_ledger());
        let first_round = *self
            .record_rollback(StorageScope::Ledger, snapshot.as_ref())
            .start();
        let restored = copy_ledger(snapshot);
        cluster.replace_ledger(restored.create_snapshot());
        self.crash_hosts(vec![host], MIN_DOWNTIME).await;
        sleep(duration).await;
        (self.crash_hosts(cluster.plan.list_aggregators(), MIN_DOWNTIME)).await;
        // Every write to the replaced ledger is lost, also those after the restore.
        let rounds = first_round..=cluster.get_last_round();
        (cluster.history).record(Event::StorageLoss(StorageLoss::Certificates(
            rounds.clone(),
        )));
        cluster.rollbacks.record_rollback(Rollback {
            scope: StorageScope::Ledger,
            rounds,
        });
        self.record_lost_rounds(self.list_lost_rounds(&replaced, &restored).await);
    }

    /// Returns the rounds that the rollback can affect.
    fn record_rollback(
        &self,
        scope: StorageScope,
        snapshot: Option<&StorageSnapshot>,
    ) -> RangeInclusive<RoundNumber> {
        let rounds = self.list_affected_rounds(snapshot);
        self.cluster.rollbacks.record_rollback(Rollback {
            scope,
            rounds: rounds.clone(),
        });
        let mut timeline = self.cluster.timeline.lock();
        timeline.permit_early_close(*rounds.end());
        rounds
    }

    /// Every snapshot holds the results of the rounds that the prefix finished.
    fn list_affected_rounds(
        &self,
        snapshot: Option<&StorageSnapshot>,
    ) -> RangeInclusive<RoundNumber> {
        let first_round = match snapshot {
            Some(_) => self.cluster.plan.get_first_pending_round(),
            None => self.cluster.get_first_round(),
        };
        first_round..=self.cluster.get_last_round()
    }

    /// Permits a `storage_lost` abort of each of `rounds`.
    fn record_lost_rounds(&self, rounds: impl IntoIterator<Item = RoundNumber>) {
        (rounds.into_iter()).for_each(|round| self.cluster.record_lost_round(round));
    }

    /// Lists the rounds of which `restored` lacks a member of `current`, or the close, which a final
    /// watermark states.
    async fn list_lost_rounds(
        &self,
        current: &MemoryLedger,
        restored: &MemoryLedger,
    ) -> Vec<RoundNumber> {
        let read_log = async |ledger, round| {
            let reader = self.cluster.open_reader(ledger);
            let is_closed = reader.read_open_round().await > Some(round);
            (reader.read_members(round).await, is_closed)
        };
        let mut lost_rounds = Vec::new();
        for round in list_rounds(&self.list_affected_rounds(None)) {
            let (members, was_closed) = read_log(current, round).await;
            let (restored_members, is_closed) = read_log(restored, round).await;
            let set = members.read().to_set();
            if restored_members.read().to_prefix_set(set.count) != Some(set)
                || (was_closed && !is_closed)
            {
                lost_rounds.push(round);
            }
        }
        lost_rounds
    }

    /// Lists the round and the name of each checkpoint that any store holds.
    async fn list_checkpoints(
        &self,
        rounds: &RangeInclusive<RoundNumber>,
    ) -> BTreeSet<(RoundNumber, String)> {
        let mut checkpoints = BTreeSet::new();
        for round in list_rounds(rounds) {
            for store in &self.cluster.stores {
                let names = store.list(&format!("checkpoints/{round}")).await;
                let names = names.expect("a memory store does not fail");
                checkpoints.extend(names.iter().map(|name| (round, name.to_string())));
            }
        }
        checkpoints
    }
}

pub(super) fn restore_store(store: &MemoryBackend, snapshot: Option<&MemoryBackend>) {
    match snapshot {
        Some(snapshot) => store.restore_snapshot(snapshot),
        None => store.clear(),
    }
}

/// Returns a ledger with another id than the cluster's first.
fn copy_ledger(snapshot: Option<StorageSnapshot>) -> MemoryLedger {
    (snapshot.map(|snapshot| snapshot.ledger).unwrap_or_default()).create_snapshot()
}

fn list_storage_hosts(scope: StorageScope) -> Vec<Host> {
    let stores = scope.includes_stores().then(list_store_hosts);
    let ledger = scope.includes_ledger().then_some(Host::Ledger);
    stores.into_iter().flatten().chain(ledger).collect()
}

fn list_rounds(rounds: &RangeInclusive<RoundNumber>) -> impl Iterator<Item = RoundNumber> + use<> {
    (rounds.start().0..=rounds.end().0).map(RoundNumber)
}
