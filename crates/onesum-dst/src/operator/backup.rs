//! The operator's backup.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fs, process};

use onesum_admin::{RestoreOptions, RestoreReport, ResultRetention};
use onesum_storage::Volume;

use super::repeat_command_with_kill;
use crate::cluster::{Cluster, build_store_address};
use crate::trace;

/// A real directory, which dropping this deletes. Each seed has its own process.
pub struct Backup(PathBuf);

impl Backup {
    /// Creates no file.
    pub fn new() -> Self {
        Self(env::temp_dir().join(format!("onesum-dst-backup-{}", process::id())))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Returns once `onesum backup` has written the first task. The result is whether it has written every other too.
    pub async fn update(&self, cluster: &Arc<Cluster>) -> bool {
        let report = repeat_command_with_kill(cluster, "backup", async |admin| {
            let ledger = admin.verify_ledger().await?;
            ledger.write_backup(&self.0, ResultRetention::All).await
        })
        .await;
        let is_complete = report.tasks.iter().all(|(_, result)| result.is_ok());
        if !is_complete {
            trace::record_event(format_args!("the backup is incomplete: {report:?}"));
        }
        is_complete
    }

    /// Returns once `onesum restore` has succeeded.
    pub async fn restore(&self, cluster: &Arc<Cluster>) -> RestoreReport {
        repeat_command_with_kill(cluster, "restore", async |admin| {
            let options = RestoreOptions {
                backup: Some(self.0.clone()),
                store_addresses: Vec::new(),
            };
            admin.restore(options).await
        })
        .await
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        let _absent = fs::remove_dir_all(&self.0);
    }
}

/// Returns the options of a restore without a backup. They name every labelled disk, including
/// those of removed stores and the originals of moved ones.
pub(super) async fn list_restore_sources(cluster: &Cluster) -> RestoreOptions {
    let mut options = RestoreOptions::default();
    for (index, disk) in cluster.stores.iter().enumerate() {
        if let Ok(Some(_)) = disk.read_label().await {
            options.store_addresses.push(build_store_address(index));
        }
    }
    options
}
