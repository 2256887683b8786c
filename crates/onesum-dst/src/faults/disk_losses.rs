//! The loss of disks under several tasks, and the runbook's commands for each loss.

use std::time::Duration;

use onesum_admin::{ActivationOptions, Admin, AdminError};
use onesum_protocol::RoundNumber;
use tokio::time::sleep;

use super::FaultInjector;
use super::storage::StorageSnapshot;
use crate::cluster::AuthorityFiles;
use crate::operator::{Backup, format_store, repeat_command, repeat_command_with_kill};
use crate::plan::{DiskLoss, ReplicaDisk, Restore, StorageScope};
use crate::trace;

impl FaultInjector<'_> {
    /// `snapshot` applies only to [`DiskLoss::Ledger`].
    pub async fn lose_disks(&self, loss: DiskLoss, snapshot: Option<StorageSnapshot>) {
        trace::add_count(format!("faults: lose {loss} with several tasks"), 1);
        let indexes = Vec::from_iter(0..self.cluster.replicas.len());
        if loss.includes_replicas() {
            self.wipe_replicas(&indexes, ReplicaDisk::SameHost);
        }
        let (scope, snapshot) = match loss {
            DiskLoss::AllReplicas => return,
            DiskLoss::Ledger => (StorageScope::Ledger, snapshot),
            DiskLoss::AllStores => (StorageScope::AllStores, None),
            DiskLoss::LedgerAndStores | DiskLoss::EveryDisk => {
                (StorageScope::LedgerAndStores, None)
            }
        };
        let restore = Restore {
            scope,
            stops_aggregators: loss == DiskLoss::EveryDisk || rand::random(),
        };
        (self.restore_storage(restore, snapshot, Duration::from_secs(1))).await;
        if loss == DiskLoss::EveryDisk {
            // A wipe takes no time, so a call that was in flight can have given a replica the state again.
            self.wipe_replicas(&indexes, ReplicaDisk::SameHost);
        }
    }

    /// Returns once each command of the runbook for `loss` has succeeded, apart from `onesum abort`.
    pub async fn run_runbook(
        &self,
        loss: DiskLoss,
        backup: &Backup,
        authority: &mut AuthorityFiles,
    ) {
        let cluster = self.cluster;
        match loss {
            DiskLoss::Ledger | DiskLoss::AllReplicas => {}
            DiskLoss::AllStores => self.format_all_stores().await,
            DiskLoss::LedgerAndStores => cluster.format_storage().await,
            DiskLoss::EveryDisk => {
                cluster.format_storage().await;
                backup.restore(cluster).await;
            }
        }
        if loss.includes_replicas() {
            cluster.recover_with_files(&[], authority).await;
            repeat_command(cluster, "recover", Admin::complete_link).await;
        }
        if loss != DiskLoss::AllReplicas {
            self.restore_and_activate(backup).await;
        }
    }

    /// Closes `open_round` of the task `task_id`, and permits the abort of each round from `first_round` to it.
    pub async fn abort_rounds(
        &self,
        task_id: &str,
        first_round: RoundNumber,
        open_round: RoundNumber,
    ) {
        let abort = async |admin: &Admin| {
            let ledger = admin.verify_ledger().await?;
            let result = ledger.run_on_task(task_id, async |task| {
                match task.close_round(open_round).await {
                    Ok(()) | Err(AdminError::TaskEnded(_)) => {}
                    Err(error) => return Err(error),
                }
                for round in (first_round.0..=open_round.0).map(RoundNumber) {
                    match task.abort_round(round).await {
                        Ok(()) | Err(AdminError::NotAbortable(_)) => {}
                        Err(error) => return Err(error),
                    }
                }
                Ok(())
            });
            match result.await {
                Err(AdminError::TaskEnded(_)) => Ok(()),
                result => result,
            }
        };
        repeat_command(self.cluster, "abort", abort).await;
    }

    async fn format_all_stores(&self) {
        let head = self.cluster.read_ledger().read_head().await;
        for &id in head.expect("the ledger is intact").map.value.stores.keys() {
            let format = async |admin: &Admin| format_store(admin, id).await;
            let name = format!("set-store {id} --format");
            repeat_command_with_kill(self.cluster, &name, format).await;
        }
    }

    async fn restore_and_activate(&self, backup: &Backup) {
        let report = loop {
            let report = backup.restore(self.cluster).await;
            let mut tasks = report.backup.iter().flat_map(|backup| &backup.tasks);
            if report.replica_error.is_none() && tasks.all(|(_, result)| result.is_ok()) {
                break report;
            }
            trace::record_event(format_args!("the restore is incomplete: {report:?}"));
            sleep(Duration::from_secs(1)).await;
        };
        if let Some(replaced_id) = report.replaced_ledger_id {
            let options = ActivationOptions {
                accepts_lost_map: self.cluster.rollbacks.includes_stores(),
                ..ActivationOptions::default()
            };
            let activate =
                async |admin: &Admin| admin.activate(&replaced_id, options.clone()).await;
            repeat_command_with_kill(self.cluster, "activate", activate).await;
        }
    }
}
