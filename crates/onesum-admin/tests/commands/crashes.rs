//! Each command crashes before each of its writes and after the last, and is then repeated.

use std::future::pending;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use onesum_admin::{
    Admin, AdminError, ConfigurationChange, LostResults, RepairMode, RestoreOptions,
    ResultRetention,
};
use onesum_enclave::message::{Call, Request};
use onesum_protocol::{DeviceId, Digest, Document, Hashable, Policy};
use onesum_quorum::{LinkError, LinkReply, ReplicaLink};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, ClusterId, ClusterMap, LedgerId, StoreId};
use tokio::sync::Notify;

use crate::harness::*;
use crate::recovery::lose_replicas;

const DEVICE_ID: DeviceId = DeviceId([7; 16]);

#[tokio::test(start_paused = true)]
async fn format_is_repeatable() {
    let attempt_count = AtomicUsize::default();
    let format = async |admin: &Admin| {
        let cluster_id =
            ClusterId((attempt_count.fetch_add(1, Ordering::Relaxed) as u128).to_le_bytes());
        admin.format(&build_plan(), cluster_id).await?;
        admin
            .verify_ledger()
            .await?
            .configure(Default::default())
            .await
    };
    let check =
        async |_: &Deployment, map: ClusterMap| assert_eq!((map.version, map.stores.len()), (1, 4));
    check_every_crash(async || Deployment::new(), format, check).await;
}

#[tokio::test(start_paused = true)]
async fn add_store_is_repeatable() {
    let add = async |admin: &Admin| {
        admin
            .verify_ledger()
            .await?
            .add_store(build_new_store("new"))
            .await
    };
    let check = async |_: &Deployment, map: ClusterMap| {
        assert_eq!(map.stores[&StoreId(4)].address, build_address("new"));
        assert_eq!((map.version, map.stores.len()), (2, 5));
    };
    check_every_crash(Deployment::start, add, check).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_is_repeatable() {
    let prepare = async || {
        let deployment = Deployment::start().await;
        (deployment.get_disk("moved")).restore_snapshot(&deployment.get_disk(1));
        deployment
    };
    let set_store = async |admin: &Admin| {
        admin
            .verify_ledger()
            .await?
            .set_store(StoreId(1), build_move("moved"))
            .await
    };
    let check = async |deployment: &Deployment, map: ClusterMap| {
        let store = &map.stores[&StoreId(1)];
        assert_eq!(store.address, build_address("moved"));
        assert_ne!(deployment.read_disk(1).await.0, Some(map.get_label(store)));
    };
    check_every_crash(prepare, set_store, check).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_replacement_is_repeatable() {
    let prepare = async || {
        let deployment = Deployment::start().await;
        deployment.get_disk(1).move_to(&deployment.get_disk("old"));
        deployment
    };
    let set_store = async |admin: &Admin| {
        admin
            .verify_ledger()
            .await?
            .set_store(StoreId(1), build_format())
            .await
    };
    let check = async |deployment: &Deployment, map: ClusterMap| {
        assert_eq!(map.version, 2);
        assert_ne!(
            deployment.read_disk("old").await.0,
            deployment.read_disk(1).await.0
        );
    };
    check_every_crash(prepare, set_store, check).await;
}

#[tokio::test(start_paused = true)]
async fn remove_store_is_repeatable() {
    let prepare = async || {
        let deployment = Deployment::start().await;
        let blobs = deployment.open_blobs().await;
        blobs.put("results/1", Bytes::from("sum")).await.unwrap();
        deployment
    };
    let remove = async |admin: &Admin| {
        let ledger = admin.verify_ledger().await?;
        assert!(
            ledger
                .remove_store(StoreId(0), LostResults::Refuse)
                .await?
                .is_complete()
        );
        Ok(())
    };
    let check = async |deployment: &Deployment, map: ClusterMap| {
        assert_eq!(
            (map.version, map.list_archive_ids()),
            (3, [1, 2, 3].map(StoreId).into())
        );
        assert_eq!(
            deployment.get_disk(3).list("results").await.unwrap().len(),
            1
        );
    };
    check_every_crash(prepare, remove, check).await;
}

#[tokio::test(start_paused = true)]
async fn configure_is_repeatable() {
    let configure = async |admin: &Admin| {
        admin
            .verify_ledger()
            .await?
            .configure(build_retention_change())
            .await
    };
    let check = async |_: &Deployment, map: ClusterMap| {
        assert_eq!((map.version, map.task.retained_rounds), (2, 500))
    };
    check_every_crash(Deployment::start, configure, check).await;
}

#[tokio::test(start_paused = true)]
async fn revoke_is_repeatable() {
    let revoke = async |admin: &Admin| {
        admin
            .verify_ledger()
            .await?
            .revoke_devices(&[DEVICE_ID])
            .await
    };
    let check = async |deployment: &Deployment, _| {
        let revoked = deployment.connect().list_revoked_devices().await;
        assert_eq!(revoked.unwrap(), [DEVICE_ID]);
    };
    check_every_crash(Deployment::start, revoke, check).await;
}

#[tokio::test(start_paused = true)]
async fn repair_is_repeatable() {
    let prepare = async || {
        let deployment = Deployment::start().await;
        put_results(&deployment, 1..=3).await;
        for disk in [1, 2].map(|index| deployment.get_disk(index)) {
            for name in disk.list("results").await.unwrap() {
                disk.delete(&name).await.unwrap();
            }
        }
        deployment
    };
    let check = async |deployment: &Deployment, _| {
        for index in 0..3 {
            let names = deployment.get_disk(index).list("results").await.unwrap();
            assert_eq!(names.len(), 3, "store {index}");
        }
    };
    for mode in [RepairMode::List, RepairMode::Scrub] {
        let repair = async |admin: &Admin| {
            let report = admin.verify_ledger().await?.repair_stores(mode).await?;
            assert!(report.is_complete(), "{report:?}");
            Ok(())
        };
        check_every_crash(&prepare, repair, &check).await;
    }
}

/// The backup's directory takes no injected fault. But a read of the ledger or of a store precedes the
/// write of each blob and of the manifest, so the command crashes at each read.
#[tokio::test(start_paused = true)]
async fn backup_is_repeatable_and_keeps_the_previous_backup_meanwhile() {
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    let write_backup = async |admin: &Admin| {
        let ledger = admin.verify_ledger().await?;
        ledger.write_backup(&backup, ResultRetention::All).await
    };
    let prepare = async || {
        onesum_fs::ignore_not_found(std::fs::remove_dir_all(&backup)).unwrap();
        let deployment = Deployment::start().await;
        let admin = deployment.connect();
        put_results(&deployment, 1..=1).await;
        write_backup(&admin).await.unwrap();
        put_results(&deployment, 2..=3).await;
        let ledger = admin.verify_ledger().await.unwrap();
        ledger.revoke_devices(&[DEVICE_ID]).await.unwrap();
        deployment
    };
    let restore_and_write = async |admin: &Admin| {
        let (results, _) = read_backup(&backup).await;
        assert_eq!(results[0], "sum 1");
        write_backup(admin).await
    };
    let check = async |_: &Deployment, _| {
        let (results, revoked_ids) = read_backup(&backup).await;
        assert_eq!(results, ["sum 1", "sum 2", "sum 3"]);
        assert_eq!(revoked_ids, [DEVICE_ID]);
    };
    check_crashes_at(|_| true, prepare, restore_and_write, check).await;
}

#[tokio::test(start_paused = true)]
async fn restore_and_activate_are_repeatable_after_the_loss_of_the_ledger() {
    check_restore_crashes(false).await;
}

#[tokio::test(start_paused = true)]
async fn format_restore_and_activate_are_repeatable_after_the_loss_of_all_storage() {
    check_restore_crashes(true).await;
}

#[tokio::test(start_paused = true)]
async fn the_steps_of_a_recovery_are_repeatable() {
    let request = std::sync::Mutex::new(None);
    let recover = async |admin: &Admin| {
        let request = request.lock().unwrap().clone().unwrap();
        admin.begin_recovery(&request, None).await?;
        for index in 0..4 {
            admin.adopt_store(StoreId(index), None).await?;
        }
        admin.complete_link().await?;
        admin
            .verify_ledger()
            .await?
            .configure(Default::default())
            .await
    };
    let prepare = async || {
        let deployment = Deployment::start().await;
        let signed = deployment.permit_recovery().await;
        *request.lock().unwrap() = Some(signed);
        deployment
    };
    let check = async |_: &Deployment, map: ClusterMap| {
        assert_eq!(map.version, 2);
        assert_ne!(map.cluster_id, ClusterId([1; 16]));
    };
    check_every_crash(prepare, recover, check).await;
}

#[tokio::test(start_paused = true)]
async fn a_roster_change_and_a_policy_are_repeatable_and_survive_a_recovery() {
    const MEASUREMENT: Digest = Digest([7; 32]);
    const SERIAL_NUMBER: [u8; 20] = [9; 20];
    let replicas = std::sync::Mutex::new(Vec::new());
    let prepare = async || {
        let deployment = Deployment::start().await;
        *replicas.lock().unwrap() = deployment.enclave.replicas.clone();
        deployment
    };
    let [first, second, _] = &Deployment::new().enclave.fixture.owner_keys;
    let change = async |admin: &Admin| {
        let ledger = admin.verify_ledger().await?;
        let signing = ledger.sign_roster_change([first, second], |roster| {
            roster.measurements.retain(|held| *held != MEASUREMENT);
            roster.measurements.push(MEASUREMENT);
        });
        if let Some(request) = signing.await? {
            let digest = request.to_proposal().digest();
            (replicas.lock().unwrap().iter()).for_each(|replica| replica.permit_link(digest));
            ledger.begin_roster_change(&request).await?;
            admin.complete_link().await?;
        }
        let ledger = admin.verify_ledger().await?;
        let revoke = |policy: &mut Policy| policy.revoked_certificates = vec![SERIAL_NUMBER];
        ledger.change_policy([first, second], revoke).await
    };
    let check = async |deployment: &Deployment, _| {
        lose_replicas(deployment);
        deployment.recover().await;
        let trust = deployment.connect().read_trust().await.unwrap();
        // These are the genesis, one roster change and the recovery.
        assert_eq!(trust.task.links().len(), 3);
        assert!((trust.task.roster().unwrap().measurements).contains(&MEASUREMENT));
        assert_eq!(
            trust.policy().unwrap().revoked_certificates,
            [SERIAL_NUMBER]
        );
    };
    check_every_crash(prepare, change, check).await;
}

fn build_retention_change() -> ConfigurationChange {
    ConfigurationChange {
        retained_rounds: Some(500),
        ..ConfigurationChange::default()
    }
}

async fn put_results(deployment: &Deployment, rounds: RangeInclusive<u64>) {
    let blobs = deployment.open_blobs().await;
    for round in rounds {
        let (directory, content) = (format!("results/{round}"), format!("sum {round}"));
        blobs.put(&directory, content.into()).await.unwrap();
    }
    // The slowest store gets its copy after `put` has returned.
    tokio::time::sleep(Duration::from_secs(1)).await;
}

/// Restores `backup` into new storage, and returns its results by round and its revoked devices.
async fn read_backup(backup: &Path) -> (Vec<Bytes>, Vec<DeviceId>) {
    let deployment = Deployment::new();
    let admin = deployment.connect();
    (admin.format(&build_plan(), ClusterId([2; 16])).await).unwrap();
    let options = RestoreOptions {
        backup: Some(backup.into()),
        ..RestoreOptions::default()
    };
    admin.restore(options).await.unwrap();
    let (blobs, mut results) = (deployment.open_blobs().await, Vec::new());
    for name in blobs.list("results").await.unwrap() {
        results.push(blobs.get(&name).await.unwrap());
    }
    results.sort();
    (results, admin.list_revoked_devices().await.unwrap())
}

async fn check_restore_crashes(are_stores_lost: bool) {
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    let prepare = async || {
        let mut deployment = Deployment::start().await;
        let blobs = deployment.open_blobs().await;
        blobs.put("results/1", Bytes::from("sum")).await.unwrap();
        let admin = deployment.connect();
        let ledger = admin.verify_ledger().await.unwrap();
        ledger.revoke_devices(&[DEVICE_ID]).await.unwrap();
        ledger.configure(build_retention_change()).await.unwrap();
        // Every deployment of this test has the same contents.
        if !backup.exists() {
            ledger
                .write_backup(&backup, ResultRetention::All)
                .await
                .unwrap();
        }
        deployment.lose_ledger();
        (0..4)
            .filter(|_| are_stores_lost)
            .for_each(|index| deployment.get_disk(index).clear());
        deployment
    };
    let restore = async |admin: &Admin| {
        if are_stores_lost {
            admin.format(&build_plan(), ClusterId([2; 16])).await?;
        }
        let options = RestoreOptions {
            backup: Some(backup.clone()),
            ..RestoreOptions::default()
        };
        admin.restore(options).await?;
        admin
            .activate(&LedgerId::Memory(0), Default::default())
            .await
    };
    let check = async |deployment: &Deployment, map: ClusterMap| {
        assert_eq!(
            (map.ledger_id, map.task.retained_rounds),
            (LedgerId::Memory(1), 500)
        );
        assert_eq!(
            deployment.connect().list_revoked_devices().await.unwrap(),
            [DEVICE_ID]
        );
        assert_eq!(
            deployment
                .open_blobs()
                .await
                .list("results")
                .await
                .unwrap()
                .len(),
            1
        );
    };
    check_every_crash(prepare, restore, check).await;
}

/// Calls [`check_crashes_at`] for every write.
async fn check_every_crash<T>(
    prepare: impl AsyncFn() -> Deployment,
    command: impl AsyncFn(&Admin) -> Result<T, AdminError>,
    check: impl AsyncFn(&Deployment, ClusterMap),
) {
    use CallKind::{Commit, DeleteBlob, PutBlob, WriteLabel};
    let is_write = |kind: &_| matches!(kind, Commit | DeleteBlob | PutBlob | WriteLabel);
    check_crashes_at(is_write, prepare, command, check).await;
}

/// Runs `command` once for each crash, on a new deployment. `is_crash_point` selects the calls to the
/// ledger and the volumes. `check` gets the map after the repetition.
async fn check_crashes_at<T>(
    is_crash_point: fn(&CallKind) -> bool,
    prepare: impl AsyncFn() -> Deployment,
    command: impl AsyncFn(&Admin) -> Result<T, AdminError>,
    check: impl AsyncFn(&Deployment, ClusterMap),
) {
    for call_index in 0.. {
        let deployment = prepare().await;
        let crash = Arc::new(Crash {
            is_crash_point,
            call_index,
            call_count: AtomicUsize::default(),
            notification: Notify::new(),
        });
        let admin = crash.connect(&deployment);
        let has_crashed = tokio::select! {
            biased;
            () = crash.notification.notified() => true,
            result = command(&admin) => result.map(|_| false).unwrap(),
        };
        // The writes in flight end before the operator repeats the command.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let repetition = command(&deployment.connect()).await;
        repetition.unwrap_or_else(|error| panic!("call {call_index}: {error}"));
        check(&deployment, deployment.read_agreed_map().await).await;
        if !has_crashed {
            assert!(call_index >= 6, "the command made only {call_index} calls");
            break;
        }
    }
}

/// Ends a process at one call to the ledger, a volume or a replica. No later call takes effect.
struct Crash {
    is_crash_point: fn(&CallKind) -> bool,
    call_index: usize,
    call_count: AtomicUsize,
    notification: Notify,
}

impl Crash {
    fn connect(self: &Arc<Self>, deployment: &Deployment) -> Admin {
        let (faults, crash) = (FaultInjector::new(), self.clone());
        faults.inject_always(Fault::BlockBefore, move |call| {
            (crash.is_crash_point)(&call.kind) && !crash.begin_call()
        });
        let links = (deployment.enclave.to_links().into_iter())
            .map(|link| Arc::new(CrashingLink(link, self.clone())) as _);
        deployment.connect_through(&faults, links.collect())
    }

    /// Returns whether the call takes effect.
    fn begin_call(&self) -> bool {
        let index = self.call_count.fetch_add(1, Ordering::Relaxed);
        if index == self.call_index {
            self.notification.notify_one();
        }
        index < self.call_index
    }
}

struct CrashingLink(Arc<dyn ReplicaLink>, Arc<Crash>);

#[async_trait::async_trait]
impl ReplicaLink for CrashingLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let call = Call::from_bytes(&request).unwrap();
        let is_write = match call.request {
            Request::Log(onesum_log::Request::GetState) => false,
            Request::SwapLedgerMark { .. } | Request::Log(_) => true,
            _ => false,
        };
        if is_write && !self.1.begin_call() {
            return pending().await;
        }
        self.0.send_request(request).await
    }
}
