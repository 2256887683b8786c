//! Seeded sequences of commands, backups, losses and recoveries, against a model that keeps every
//! command in one list.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use onesum_admin::{ActivationOptions, Admin, AdminError, ResultRetention};
use onesum_migrate::LedgerSnapshot;
use onesum_protocol::{DeviceId, SigningKey};
use onesum_state::ledger::{keys, merge_decisions, read_decisions, read_map};
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryLedger};
use onesum_storage::{Ledger, Transaction};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::harness::Cluster;

const SEED_COUNT: u64 = 16;
const STEP_COUNT: usize = 30;
const DEVICE_COUNT: u8 = 3;

/// Whether the operator activates a ledger that lacks acknowledged commands.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LostRevocations {
    Refuse,
    Accept,
}

/// Indexes of [`Model::commands`].
type CommandSet = BTreeSet<usize>;

struct Model {
    cluster: Cluster,
    random: StdRng,
    /// Every acknowledged command: its device, and whether it revokes that.
    commands: Vec<(DeviceId, bool)>,
    /// How many of them release 0.3.0 ran.
    old_count: usize,
    in_ledger: CommandSet,
    /// What the replicas can show to have been acknowledged.
    required: CommandSet,
    /// The commands whose loss the operator has accepted.
    waived: CommandSet,
    snapshots: Vec<(MemoryLedger, CommandSet)>,
    backups: [(TempDir, Option<CommandSet>); 2],
    is_active: bool,
    has_lost_ledger: bool,
    /// Whether each command draws its time, instead of following the previous one.
    is_clock_random: bool,
    steps: Vec<String>,
}

impl Model {
    async fn new(seed: u64) -> Self {
        let cluster = Cluster::new(1);
        Self {
            cluster,
            random: StdRng::seed_from_u64(seed),
            commands: Vec::new(),
            old_count: 0,
            in_ledger: CommandSet::new(),
            required: CommandSet::new(),
            waived: CommandSet::new(),
            snapshots: vec![(MemoryLedger::new(), CommandSet::new())],
            backups: [(); 2].map(|()| (TempDir::new().unwrap(), None)),
            is_active: false,
            has_lost_ledger: false,
            is_clock_random: seed % 2 == 1,
            steps: vec![format!("seed {seed}")],
        }
    }

    fn connect_admin(&mut self) -> Admin {
        let mut dependencies = self.cluster.open_dependencies(&FaultInjector::new());
        let unix_time = Duration::from_secs(match self.is_clock_random {
            true => self.random.random_range(0..3),
            false => self.steps.len() as u64,
        });
        dependencies.wall_clock = Arc::new(move || unix_time);
        self.cluster.connect_admin_on(dependencies)
    }

    fn choose_command(&mut self) -> (u8, bool) {
        let device_index = self.random.random_range(0..DEVICE_COUNT);
        (device_index, self.random.random_bool(0.6))
    }

    fn record_command(&mut self, (device_index, is_revoked): (u8, bool)) -> (DeviceId, bool) {
        self.steps.push(format!("set {device_index} {is_revoked}"));
        self.in_ledger.insert(self.commands.len());
        self.commands
            .push((DeviceId([device_index; 16]), is_revoked));
        (DeviceId([device_index; 16]), is_revoked)
    }

    fn save_snapshot(&mut self) {
        self.steps
            .push(format!("snapshot {}", self.snapshots.len()));
        let snapshot = self.cluster.ledger.create_snapshot();
        self.snapshots.push((snapshot, self.in_ledger.clone()));
    }

    /// Writes commands, snapshots and backups as release 0.3.0 did. Each command has the index of the
    /// backup that follows it, if that exists.
    async fn run_old_release(&mut self, commands: &[((u8, bool), usize)]) {
        let ledger = self.cluster.ledger.clone();
        let mut schedule = (ledger.get(keys::SCHEDULE).await.unwrap().unwrap().value).to_vec();
        schedule[4] = 2;
        for (count, &(command, backup_index)) in (1_u64..).zip(commands) {
            let (device_id, is_revoked) = self.record_command(command);
            let lineage = borsh::to_vec(&(*b"1SLG\x01", 0_u64, count)).unwrap();
            let change = (Transaction::new().put(keys::SCHEDULE, schedule.clone()))
                .put(keys::LINEAGE, lineage)
                .put(keys::build_revocation_shard_key(device_id), "");
            let key = keys::build_revocation_key(device_id);
            let change = match is_revoked {
                true => change.put(key, ""),
                false => change.delete(key),
            };
            let _applied = ledger.commit(change).await.unwrap();
            self.save_snapshot();
            if let Some((directory, saved)) = self.backups.get_mut(backup_index) {
                let revoked = onesum_state::ledger::read_revoked_devices(&ledger).await;
                let digest = self.cluster.trust().task.digest();
                let fields = (*b"1SBK\x02", digest, 1_u64, revoked.unwrap(), count);
                let bytes = borsh::to_vec(&fields).unwrap();
                std::fs::write(directory.path().join("backup.bin"), bytes).unwrap();
                *saved = Some(self.in_ledger.clone());
                self.steps.push(format!("old backup {saved:?}"));
            }
        }
        self.old_count = self.commands.len();
    }

    /// Runs `onesum migrate`, and `onesum restore` without a backup.
    async fn update_ledger(&self) {
        let (cluster, ledger) = (&self.cluster, &self.cluster.ledger);
        if let Some(snapshot) = LedgerSnapshot::read(ledger, cluster.trust()).await.unwrap()
            && !snapshot.is_migrated()
        {
            let (map, waiting_ids) = (read_map(ledger).await.unwrap().unwrap(), BTreeSet::new());
            (snapshot
                .migrate_ledger(
                    ledger,
                    cluster.trust(),
                    &map,
                    &cluster.enclave.sign_genesis(),
                    &waiting_ids,
                )
                .await)
                .unwrap();
        }
        let restore = cluster
            .connect_admin()
            .restore(cluster.build_restore_options(None))
            .await;
        restore.unwrap_or_else(|error| panic!("{error}: {:?}", self.steps));
    }

    async fn run_command(&mut self, command: (u8, bool)) {
        let ((device_id, is_revoked), admin) = (self.record_command(command), self.connect_admin());
        let ledger = admin.verify_ledger().await.unwrap();
        match is_revoked {
            true => ledger.revoke_devices(&[device_id]).await,
            false => ledger.reinstate_devices(&[device_id]).await,
        }
        .unwrap_or_else(|error| panic!("{error}: {:?}", self.steps));
        self.required = self.in_ledger.clone();
    }

    async fn write_backup(&mut self, index: usize) {
        self.steps.push(format!("backup {index}"));
        if self.try_backup(index).await {
            let lost = &self.required - &self.in_ledger;
            assert!(lost.is_subset(&self.waived), "{:?}", self.steps);
        }
    }

    /// Returns whether backup `index` was written.
    async fn try_backup(&mut self, index: usize) -> bool {
        let admin = self.connect_admin();
        let (directory, saved) = &mut self.backups[index];
        let write = async {
            admin
                .verify_ledger()
                .await?
                .write_backup(directory.path(), ResultRetention::All)
                .await
        };
        let result = write.await;
        let lost = saved.iter().flatten();
        let lost = CommandSet::from_iter(lost.filter(|one| !self.in_ledger.contains(one)).copied());
        let context = (&result, &self.steps);
        if result.is_ok() {
            assert!(lost.is_subset(&self.waived), "{context:?}");
            *saved = Some(&self.in_ledger | &lost);
        } else {
            assert!(self.has_lost_ledger, "{context:?}");
            let is_exact = self.waived.is_empty() && self.old_count == 0;
            assert!(
                !lost.is_empty() || !is_exact || !self.is_active,
                "{context:?}"
            );
        }
        result.is_ok()
    }

    async fn restore_backup(&mut self, index: usize, lost_revocations: LostRevocations) {
        self.steps
            .push(format!("restore {index} {lost_revocations:?}"));
        let admin = self.connect_admin();
        let backup = (self.backups.get(index))
            .and_then(|(directory, saved)| Some((directory.path(), saved.as_ref()?)));
        let directory = backup.map(|(directory, _)| directory);
        let restore = admin
            .restore(self.cluster.build_restore_options(directory))
            .await;
        let report = restore.unwrap_or_else(|error| panic!("{error}: {:?}", self.steps));
        let options = ActivationOptions {
            accepts_lost_revocations: lost_revocations == LostRevocations::Accept,
            ..ActivationOptions::default()
        };
        let result = match &report.replaced_ledger_id {
            Some(id) => admin.activate(id, options).await,
            None => Ok(false),
        };
        (self.in_ledger).extend(backup.into_iter().flat_map(|(_, saved)| saved));
        let (lost, context) = (&self.required - &self.in_ledger, (&result, &self.steps));
        self.is_active = result.is_ok();
        if let Err(error) = &result {
            assert!(
                matches!(error, AdminError::RevocationsLost(_)),
                "{context:?}"
            );
            let is_exact = self.waived.is_empty() && self.old_count == 0;
            assert!(!lost.is_empty() || !is_exact, "{context:?}");
            return;
        }
        if lost_revocations == LostRevocations::Accept {
            self.waived.extend(&lost);
        }
        assert!(lost.is_subset(&self.waived), "{context:?}");
        self.required = self.in_ledger.clone();
        // If the replicas have marked no map since a recovery, the activated one can be from before it.
        let blobs = self.cluster.open_dependencies(&FaultInjector::new()).blobs;
        for failure in blobs.stores().check_labels().await {
            admin.adopt_store(failure.id, None).await.unwrap();
        }
    }

    async fn roll_back_ledger(&mut self, index: usize) {
        self.steps.push(format!("rollback {index}"));
        let (snapshot, saved) = &self.snapshots[index];
        self.cluster.ledger.restore_snapshot(snapshot);
        (self.in_ledger, self.is_active, self.has_lost_ledger) = (saved.clone(), false, true);
        self.update_ledger().await;
    }

    async fn recover_task(&mut self, is_state_lost: bool) {
        self.begin_epoch(is_state_lost).await;
        (self.restore_backup(usize::MAX, LostRevocations::Refuse)).await;
    }

    async fn begin_epoch(&mut self, is_state_lost: bool) {
        self.steps.push(format!("recover {is_state_lost}"));
        let enclave = &self.cluster.enclave;
        if is_state_lost {
            enclave.replicas.iter().for_each(|replica| replica.wipe());
            self.required.clear();
        }
        self.cluster.recover_task().await;
    }

    async fn assert_devices(&self) {
        let decisions = read_decisions(&self.cluster.ledger).await.unwrap();
        for device_id in (0..DEVICE_COUNT).map(|byte| DeviceId([byte; 16])) {
            let latest = (self.in_ledger.iter()).rfind(|&&one| self.commands[one].0 == device_id);
            let expected = latest.is_some_and(|&one| self.commands[one].1);
            // Release 0.3.0 recorded no reinstatement, and a wrong clock hides the order of two epochs.
            let may_stay_revoked = self.has_lost_ledger
                && (latest.is_some_and(|&one| one < self.old_count)
                    || (self.is_clock_random && self.cluster.trust().task.epoch().is_some()));
            let actual = decisions.is_revoked(device_id);
            assert!(
                actual == expected || (actual && may_stay_revoked),
                "{device_id}: {:?}",
                self.steps
            );
        }
    }

    async fn run_step(&mut self) {
        let index = self.random.random_range(0..self.backups.len());
        let snapshot_index = self.random.random_range(0..self.snapshots.len());
        let command = self.choose_command();
        match self.random.random_range(0..20) {
            0..6 if self.is_active => self.run_command(command).await,
            6..9 => self.write_backup(index).await,
            9..11 => self.save_snapshot(),
            11..14 => self.roll_back_ledger(snapshot_index).await,
            14 => self.recover_task(false).await,
            15..17 => self.recover_task(true).await,
            0 => self.restore_backup(index, LostRevocations::Accept).await,
            _ => self.restore_backup(index, LostRevocations::Refuse).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ledger_has_the_latest_command_of_each_device_and_no_loss_is_unnoticed() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed).await;
        if seed % 3 == 0 {
            let commands =
                [(); 4].map(|()| (model.choose_command(), model.random.random_range(0..4)));
            model.run_old_release(&commands).await;
        }
        model.update_ledger().await;
        (model.restore_backup(0, LostRevocations::Refuse)).await;
        for _ in 0..STEP_COUNT {
            model.assert_devices().await;
            model.run_step().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_a_recovery_hides_no_later_loss() {
    let mut model = Model::new(0).await;
    model.run_command((1, true)).await;
    model.run_command((2, true)).await;
    model.write_backup(0).await;
    model.roll_back_ledger(0).await;
    model.recover_task(true).await;
    model.run_command((0, true)).await;
    model.roll_back_ledger(0).await;
    model.restore_backup(0, LostRevocations::Refuse).await;
    assert!(!model.is_active);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reinstatement_two_recoveries_ago_undoes_no_later_revocation() {
    let mut model = Model::new(0).await;
    model.run_command((0, true)).await;
    model.run_command((0, false)).await;
    model.write_backup(0).await;
    model.roll_back_ledger(0).await;
    model.recover_task(true).await;
    model.run_command((0, true)).await;
    model.recover_task(true).await;
    model.restore_backup(0, LostRevocations::Refuse).await;
    model.assert_devices().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_backup_does_not_outrank_a_later_one() {
    let mut model = Model::new(0).await;
    model.run_command((0, true)).await;
    model.run_command((0, false)).await;
    model.write_backup(0).await;
    model.run_command((0, true)).await;
    model.write_backup(1).await;
    model.recover_task(false).await;
    model.roll_back_ledger(0).await;
    for index in 0..2 {
        model.restore_backup(index, LostRevocations::Refuse).await;
        model.assert_devices().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reinstatement_by_release_0_3_outlasts_an_earlier_backup() {
    let mut model = Model::new(0).await;
    (model.run_old_release(&[((0, true), 0), ((0, false), usize::MAX)])).await;
    model.update_ledger().await;
    model.restore_backup(0, LostRevocations::Refuse).await;
    model.assert_devices().await;
    model.write_backup(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_of_release_0_3_reinstates_a_device() {
    let mut model = Model::new(0).await;
    (model.run_old_release(&[((0, true), usize::MAX), ((0, false), 0)])).await;
    model.roll_back_ledger(1).await;
    model.restore_backup(0, LostRevocations::Refuse).await;
    let decisions = read_decisions(&model.cluster.ledger).await.unwrap();
    assert_eq!(decisions.list_revoked_devices(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reinstatement_in_a_higher_epoch_of_a_fork_undoes_no_later_revocation() {
    let (mut fork, mut model) = (Model::new(0).await, Model::new(0).await);
    for _ in 0..2 {
        fork.recover_task(true).await;
    }
    fork.run_command((0, false)).await;
    model.steps = fork.steps.clone();
    model.recover_task(true).await;
    model.run_command((0, true)).await;
    let saved = read_decisions(&fork.cluster.ledger).await.unwrap();
    merge_decisions(&model.cluster.ledger, &saved)
        .await
        .unwrap();
    model.assert_devices().await;
    model.run_command((0, false)).await;
    merge_decisions(&model.cluster.ledger, &saved)
        .await
        .unwrap();
    model.assert_devices().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_restore_counts_the_devices_that_its_first_run_has_changed() {
    let mut model = Model::new(0).await;
    model.run_command((0, true)).await;
    model.write_backup(0).await;
    model.roll_back_ledger(0).await;
    (model.restore_backup(usize::MAX, LostRevocations::Accept)).await;
    model.write_backup(1).await;
    let replicas = model.cluster.enclave.replicas.clone();
    replicas[..2].iter().for_each(|replica| replica.stop());
    let (admin, path) = (model.connect_admin(), model.backups[0].0.path());
    let report = admin
        .restore(model.cluster.build_restore_options(Some(path)))
        .await;
    assert!(report.unwrap().replica_error.is_some());
    replicas[..2].iter().for_each(|replica| replica.restart());
    model.restore_backup(0, LostRevocations::Refuse).await;

    model.roll_back_ledger(0).await;
    model.restore_backup(1, LostRevocations::Refuse).await;
    assert!(!model.is_active);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_receipt_key_and_a_recovery_hide_no_lost_revocation() {
    let mut model = Model::new(0).await;
    model.run_command((0, true)).await;
    model.roll_back_ledger(0).await;
    let settings = &mut model.cluster.settings;
    settings.receipt_key = SigningKey::generate();
    settings.trust.receipt_keys = vec![settings.receipt_key.public_key()];
    model.begin_epoch(false).await;
    let error = model
        .cluster
        .restore_and_activate(None)
        .await
        .unwrap_err()
        .to_string();
    assert!(error.contains("under the receipt key"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_covers_more_than_one_shard() {
    let mut model = Model::new(0).await;
    model.run_command((0, true)).await;
    model.run_command((1, true)).await;
    let node = model.cluster.start_node().await;
    let calls = node.faults.take_calls().into_iter();
    let prefixes = calls.flat_map(|call| call.keys);
    let prefixes =
        BTreeSet::from_iter(prefixes.filter(|key| key.starts_with(keys::REVOKED_PREFIX)));
    assert!(
        prefixes.iter().eq(["revoked/00", "revoked/01"]),
        "{prefixes:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_another_interrupts_writes_later_versions() {
    let mut model = Model::new(0).await;
    let device_ids = Vec::from_iter((0..=200).map(|byte| DeviceId([byte; 16])));
    let (faults, last_id) = (FaultInjector::new(), device_ids[200]);
    let key = keys::build_revocation_key(last_id);
    let fault = faults.inject_once(Fault::BlockBefore, move |call| {
        call.matches(CallKind::Commit, &key)
    });
    let ledger = model
        .cluster
        .verify_ledger_on(model.cluster.open_dependencies(&faults))
        .await;
    let interrupt = async {
        fault.wait_until_triggered().await;
        let other = model.connect_admin();
        other
            .verify_ledger()
            .await
            .unwrap()
            .revoke_devices(&[last_id])
            .await
            .unwrap();
        model.write_backup(0).await;
        fault.release().await;
    };
    let (result, ()) = tokio::join!(ledger.reinstate_devices(&device_ids), interrupt);
    result.unwrap();

    model.restore_backup(0, LostRevocations::Refuse).await;
    let decisions = read_decisions(&model.cluster.ledger).await.unwrap();
    assert_eq!(decisions.devices.len(), device_ids.len());
    assert_eq!(decisions.list_revoked_devices(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_backup_is_refused_if_the_replicas_show_a_lost_revocation() {
    let mut model = Model::new(0).await;
    let snapshot = model.cluster.ledger.create_snapshot();
    model.run_command((0, true)).await;
    model.cluster.ledger.restore_snapshot(&snapshot);
    model.has_lost_ledger = true;
    let error = model
        .connect_admin()
        .verify_ledger()
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("has lost 1 revoke command"), "{error}");
    assert!(!model.try_backup(0).await);
    assert!(!model.backups[0].0.path().join("backup.bin").exists());
}
