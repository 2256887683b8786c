//! Carries out an operator's script, and checks what each of its commands promises.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use onesum_admin::{Admin, AdminError, ConfigurationChange, LostResults, NewStore, StoreChange};
use onesum_aggregator::DEFAULT_RETAINED_ROUNDS;
use onesum_storage::testing::MemoryBackend;
use onesum_storage::{
    Backend, BlobName, ClusterId, ClusterMap, LabelCondition, StoreId, Volume, VolumeId,
    VolumeLabel,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::FaultInjector;
use super::storage::{MIN_DOWNTIME, StorageSnapshot};
use crate::cluster::{build_store_address, build_zone, find_store_host};
use crate::network::{Host, HostFault, Rule, sleep_randomly};
use crate::operator::{
    Backup, format_store, is_disk_reported, repair_stores, repeat_command,
    repeat_command_with_kill, run_command,
};
use crate::plan::{
    Action, ReplicaDisk, Restore, STORE_HOST_COUNT, Script, StorageScope, WrongDisk, ZONE_COUNT,
};
use crate::trace;

/// The longest wait for the receipt after which a zone is lost. All phones may have finished.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

struct ScriptRunner<'a> {
    injector: &'a FaultInjector<'a>,
    /// The hosts that have ever had a store.
    used_hosts: Mutex<BTreeSet<usize>>,
    backup: Backup,
    /// From the script's start.
    snapshot: Mutex<Option<StorageSnapshot>>,
}

impl FaultInjector<'_> {
    pub(super) async fn run_script(&self, script: &Script) {
        let cluster = self.cluster;
        let runner = ScriptRunner {
            injector: self,
            used_hosts: Mutex::new((0..cluster.plan.store_count).collect()),
            backup: Backup::new(),
            snapshot: Mutex::new(Some(StorageSnapshot::take(cluster))),
        };
        let delay = Rule::Hosts(HostFault::DelayedRelease, self.cluster.plan.list_replicas());
        let mut release_delay = script.delays_releases.then(|| self.start_rule(delay));
        let run_actions = async {
            for &action in &script.actions {
                trace::record_event(format_args!("ACTION {action:?}"));
                trace::add_count(format!("operator actions: {action}"), 1);
                if let Action::LoseLedger { .. } | Action::LoseStorage = action {
                    // No repair is complete until a round that has lost its checkpoints is aborted.
                    release_delay = None;
                }
                runner.run_action(action).await;
            }
        };
        let changes = (1..).zip(&script.configuration_delays);
        let changes = changes.map(|(increase, &delay)| runner.raise_retention(increase, delay));
        join(run_actions, join_all(changes)).await;
        if release_delay.is_some() {
            (self.crash_hosts(cluster.plan.list_aggregators(), MIN_DOWNTIME)).await;
        }
    }
}

impl ScriptRunner<'_> {
    async fn run_action(&self, action: Action) {
        let cluster = self.injector.cluster;
        let map = self.fetch_map().await;
        let select_store = |selector| {
            let mut stores = map.stores.iter();
            let (&id, store) = (stores.nth(selector % map.stores.len())).expect("a map has stores");
            (id, find_store_host(&store.address))
        };
        let guard = cluster.store_maintenance.lock().await;
        match action {
            Action::AddStore { zone_index } => self.add_store(zone_index).await,
            Action::RemoveStore { selector, is_lost } => {
                let (id, host) = select_store(selector);
                if map.stores.values().all(|store| store.is_archive) {
                    self.add_store(host % ZONE_COUNT).await;
                }
                self.remove_store(id, host, is_lost).await;
            }
            Action::MoveStore {
                selector,
                is_live_copy,
                returns,
            } => {
                let (id, host) = select_store(selector);
                let new_host = self.allocate_host(host % ZONE_COUNT);
                self.move_store(id, host, new_host, is_live_copy).await;
                if returns {
                    self.move_store(id, new_host, host, is_live_copy).await;
                }
            }
            Action::ReplaceDisk { selector } => {
                let (id, host) = select_store(selector);
                cluster.stores[host].clear();
                self.format_stores(&[id]).await;
            }
            Action::MountWrongDisk {
                selector,
                disk,
                duration,
            } => {
                let ((id, host), (_, other_host)) =
                    (select_store(selector), select_store(selector + 1));
                let disk = build_wrong_disk(disk, &cluster.stores[other_host]).await;
                self.mount_wrong_disk(id, host, disk, duration).await;
            }
            Action::LoseZone { selector, downtime } => {
                self.lose_zone(&map, selector, downtime).await;
            }
            Action::ReplaceReplica { selector, is_lost } => {
                return self.injector.replace_replica(selector, is_lost).await;
            }
            Action::AddReplicas => return self.injector.add_replicas().await,
            Action::RotateReceiptKey => return self.injector.rotate_receipt_key().await,
            Action::RotateOwnerKeys => return self.injector.rotate_owner_keys().await,
            Action::WriteBackup => {
                self.backup.update(cluster).await;
                return;
            }
            Action::RestoreBackup => {
                if !self.backup.exists() {
                    self.backup.update(cluster).await;
                }
                self.backup.restore(cluster).await;
                return self.require_stores_of(&map, "a restore").await;
            }
            Action::LoseLedger { is_wiped } => {
                let snapshot = self.snapshot.lock().take().filter(|_| !is_wiped);
                self.lose_storage(StorageScope::Ledger, snapshot).await;
                return self.require_stores_of(&map, "the ledger's loss").await;
            }
            Action::LoseStorage => {
                drop(guard);
                return self.restore_lost_storage().await;
            }
        }
        // The manual asks for this before the next store is touched.
        repair_stores(cluster).await;
    }

    /// Waits until the ledger is the task's, and returns its map.
    async fn fetch_map(&self) -> ClusterMap {
        repeat_command(self.injector.cluster, "configure", async |admin| {
            admin.verify_ledger().await?.fetch_map().await
        })
        .await
    }

    async fn require_stores_of(&self, earlier: &ClusterMap, cause: &str) {
        if self.fetch_map().await.stores != earlier.stores {
            trace::record_violation(format!("{cause} changed the stores of the map"));
        }
    }

    fn allocate_host(&self, zone_index: usize) -> usize {
        let mut used_hosts = self.used_hosts.lock();
        let mut hosts = (zone_index..STORE_HOST_COUNT).step_by(ZONE_COUNT);
        (hosts.find(|&host| used_hosts.insert(host))).expect("each action has a spare host")
    }

    /// Replaces the map beside the script's commands, and expires no result.
    async fn raise_retention(&self, increase: u64, delay: Duration) {
        sleep(delay).await;
        let change = ConfigurationChange {
            retained_rounds: Some(DEFAULT_RETAINED_ROUNDS + increase),
            ..ConfigurationChange::default()
        };
        repeat_command_with_kill(self.injector.cluster, "configure", async |admin| {
            admin.verify_ledger().await?.configure(change.clone()).await
        })
        .await;
    }

    async fn add_store(&self, zone_index: usize) {
        let host = self.allocate_host(zone_index);
        let store = NewStore {
            address: build_store_address(host),
            zone: Some(build_zone(host)),
            expected_id: None,
            local_volume: None,
        };
        let id = repeat_command_with_kill(self.injector.cluster, "add-store", async |admin| {
            admin.verify_ledger().await?.add_store(store.clone()).await
        })
        .await;
        self.require_host(id, Some(host)).await;
    }

    /// The disk is destroyed as soon as the command has succeeded, if not before.
    async fn remove_store(&self, id: StoreId, host: usize, is_lost: bool) {
        let cluster = self.injector.cluster;
        let _outage = is_lost.then(|| {
            cluster.stores[host].clear();
            (self.injector).start_rule(Rule::Hosts(HostFault::Crash, vec![Host::Store(host)]))
        });
        let lost_results = match cluster.rollbacks.includes_stores() {
            true => LostResults::Accept,
            false => LostResults::Refuse,
        };
        let remove = async |admin: &Admin| {
            let ledger = admin.verify_ledger().await?;
            ledger.remove_store(id, lost_results).await
        };
        let name = format!("remove-store {id}");
        while !(repeat_command_with_kill(cluster, &name, &remove).await).is_complete() {
            sleep(POLL_INTERVAL).await;
        }
        cluster.stores[host].clear();
        self.require_host(id, None).await;
    }

    async fn move_store(&self, id: StoreId, host: usize, new_host: usize, is_live_copy: bool) {
        let cluster = self.injector.cluster;
        let stop = Rule::Hosts(HostFault::Crash, vec![Host::Store(host)]);
        let outage = (!is_live_copy).then(|| self.injector.start_rule(stop));
        cluster.stores[new_host].restore_snapshot(&cluster.stores[host]);
        sleep_randomly(1.0..3_000.0).await;
        let change = StoreChange {
            address: Some(build_store_address(new_host)),
            ..StoreChange::default()
        };
        repeat_command_with_kill(cluster, &format!("set-store {id}"), async |admin| {
            let ledger = admin.verify_ledger().await?;
            ledger.set_store(id, change.clone()).await
        })
        .await;
        drop(outage);
        self.require_host(id, Some(new_host)).await;
    }

    async fn require_host(&self, id: StoreId, expected_host: Option<usize>) {
        let map = self.fetch_map().await;
        let host = (map.stores.get(&id)).map(|store| find_store_host(&store.address));
        if host != expected_host {
            trace::record_violation(format!(
                "the map has {id} on host {host:?} after a command for host {expected_host:?}"
            ));
        }
    }

    async fn format_stores(&self, ids: &[StoreId]) {
        for &id in ids {
            let name = format!("set-store {id} --format");
            let format = async |admin: &Admin| format_store(admin, id).await;
            repeat_command_with_kill(self.injector.cluster, &name, format).await;
        }
    }

    /// Requires an aggregator to report `disk`, and no node or command to change it.
    async fn mount_wrong_disk(
        &self,
        id: StoreId,
        host: usize,
        disk: MemoryBackend,
        duration: Duration,
    ) {
        let cluster = self.injector.cluster;
        let expected_content = read_content(&disk).await;
        cluster.stores[host].swap_contents(&disk);
        sleep(duration).await;
        while !is_disk_reported(cluster, id).await {
            sleep(POLL_INTERVAL).await;
        }
        let set_store = async |admin: &Admin| -> Result<_, AdminError> {
            // An empty disk can be formatted, so only a move to it must fail.
            let change = StoreChange {
                is_formatted: !expected_content.1.is_empty() && rand::random(),
                ..StoreChange::default()
            };
            admin.verify_ledger().await?.set_store(id, change).await
        };
        if (run_command(cluster, &format!("set-store {id}"), set_store).await).is_ok() {
            trace::record_violation(format!("set-store accepted a wrong disk for {id}"));
        }
        cluster.stores[host].swap_contents(&disk);
        if read_content(&disk).await != expected_content {
            trace::record_violation(format!("the wrong disk of {id} was changed"));
        }
    }

    /// Destroys a zone whose loss the map claims to survive without a loss of data.
    async fn lose_zone(&self, map: &ClusterMap, selector: usize, downtime: Duration) {
        let cluster = self.injector.cluster;
        let losses = map.assess_zone_losses();
        let is_survived = |&index: &usize| {
            (losses.iter()).any(|loss| loss.zone == build_zone(index) && loss.keeps_data)
        };
        let Some(index) = (selector..selector + ZONE_COUNT).find(is_survived) else {
            return;
        };
        let zone_index = index % ZONE_COUNT;
        if (timeout(RECEIPT_TIMEOUT, cluster.receipt_sent.notified()).await).is_ok() {
            trace::add_count("zones lost directly after a receipt", 1);
        }
        let list_indexes = |count| (zone_index..count).step_by(ZONE_COUNT);
        list_indexes(STORE_HOST_COUNT).for_each(|host| cluster.stores[host].clear());
        // After a growth, the rounds that have four seeds can still spare only one replica.
        let spare_count = cluster.plan.replica_set.spare_count();
        let replica_indexes =
            Vec::from_iter(list_indexes(cluster.plan.count_replicas()).take(spare_count));
        (self.injector).wipe_replicas(&replica_indexes, ReplicaDisk::NewHost);
        let hosts = (list_indexes(STORE_HOST_COUNT).map(Host::Store))
            .chain(list_indexes(cluster.plan.aggregator_count).map(Host::Aggregator))
            .chain(replica_indexes.iter().copied().map(Host::Replica));
        self.injector.crash_hosts(hosts.collect(), downtime).await;
        let stores = map.stores.iter();
        let lost_stores = stores.filter(|(_, store)| store.zone == build_zone(zone_index));
        (self.format_stores(&Vec::from_iter(lost_stores.map(|(&id, _)| id)))).await;
        self.injector.wait_for_repair(&replica_indexes).await;
    }

    async fn lose_storage(&self, scope: StorageScope, snapshot: Option<StorageSnapshot>) {
        let restore = Restore {
            scope,
            stops_aggregators: rand::random(),
        };
        (self
            .injector
            .restore_storage(restore, snapshot, POLL_INTERVAL))
        .await;
    }

    /// The operator formats and activates the storage on request. The backup must then bring back
    /// each result and certificate of the rounds that had finished before it.
    async fn restore_lost_storage(&self) {
        let cluster = self.injector.cluster;
        let head = cluster.read_ledger().read_head().await;
        let pending_round = head.expect("the ledger has a map").pending_round();
        let mut saved_names = self.list_archived_blobs().await;
        saved_names.retain(|name| onesum_state::blobs::parse_round(name) < Some(pending_round));
        self.backup.update(cluster).await;
        self.lose_storage(StorageScope::LedgerAndStores, None).await;
        self.fetch_map().await;
        self.backup.restore(cluster).await;
        // Only an aggregator advances the restored ledger, so its pending round must not limit this list.
        let restored_names = self.list_archived_blobs().await;
        if let Some(name) = saved_names.difference(&restored_names).next() {
            trace::record_violation(format!("the backup did not bring back {name}"));
        }
        repair_stores(cluster).await;
    }

    /// Lists the certificates and the results on any disk.
    async fn list_archived_blobs(&self) -> BTreeSet<BlobName> {
        let cluster = self.injector.cluster;
        let mut names = BTreeSet::new();
        for disk in &cluster.stores {
            for directory in ["outcomes", "results"] {
                let listing = disk.list(directory).await;
                names.extend(listing.expect("a memory store does not fail"));
            }
        }
        names
    }
}

/// Its blobs have names that this deployment's maintenance would delete.
async fn build_wrong_disk(kind: WrongDisk, other_store: &MemoryBackend) -> MemoryBackend {
    let disk = MemoryBackend::new("wrong disk");
    match kind {
        WrongDisk::Empty => return disk,
        WrongDisk::Unlabelled => {}
        WrongDisk::OtherCluster => {
            let label = VolumeLabel {
                cluster_id: ClusterId::generate(&mut rand::rng()),
                volume_id: VolumeId::generate(&mut rand::rng()),
            };
            let result = disk.write_label(label, LabelCondition::Empty).await;
            result.expect("the disk is empty");
        }
        WrongDisk::OtherStore => disk.restore_snapshot(other_store),
    }
    for round in 1..=3 {
        let content = Bytes::from_static(b"another deployment's checkpoint");
        let name = BlobName {
            directory: format!("checkpoints/{round}/0-0"),
            digest: blake3::hash(&content).into(),
        };
        (disk.put(&name, content).await).expect("a memory store does not fail");
    }
    disk
}

async fn read_content(disk: &MemoryBackend) -> (Option<VolumeLabel>, Vec<BlobName>) {
    let content = tokio::try_join!(disk.read_label(), disk.list(""));
    content.expect("a memory store does not fail")
}
