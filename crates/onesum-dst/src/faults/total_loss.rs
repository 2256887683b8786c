//! The loss of every disk, and the backup from which the operator rebuilds the deployment.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, process};

use onesum_admin::{ForeignStores, LostRevocations, ResultRetention};
use onesum_aggregator::AggregatorError;
use onesum_protocol::REPLICA_COUNT;
use tokio::time::sleep;

use super::FaultInjector;
use crate::cluster::{Cluster, connect_storage_admin};
use crate::network::{HostFault, Rule};
use crate::plan::{ReplicaDisk, Restore, StorageScope};
use crate::trace;

/// The calls of stopped aggregators have arrived after this time.
const DRAIN_DURATION: Duration = Duration::from_secs(2);

/// A real directory, which dropping this deletes. Each seed has its own process.
pub struct Backup(PathBuf);

impl Backup {
    /// Creates no file.
    pub fn new() -> Self {
        Self(env::temp_dir().join(format!("onesum-dst-backup-{}", process::id())))
    }

    /// Runs `onesum restore`.
    pub async fn restore_storage(&self, cluster: &Arc<Cluster>) -> Result<(), AggregatorError> {
        let admin = connect_storage_admin(cluster).await;
        let restore = admin.restore_storage(
            Some(&self.0),
            LostRevocations::Refuse,
            ForeignStores::Refuse,
        );
        restore.await.map(drop)
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        let _absent = fs::remove_dir_all(&self.0);
    }
}

impl FaultInjector<'_> {
    /// Updates `backup`, restarts every process with an empty disk, and restores `backup` after `delay`.
    pub async fn lose_all_disks(&self, backup: &Backup, delay: Duration) {
        let cluster = self.cluster;
        trace::add_count("faults: lose every disk", 1);
        let outage = self.start_rule(Rule::Hosts(
            HostFault::Crash,
            cluster.plan.list_aggregators(),
        ));
        sleep(DRAIN_DURATION).await;
        let admin = connect_storage_admin(cluster).await;
        if let Err(error) = admin.write_backup(&backup.0, ResultRetention::All).await {
            trace::record_violation(format!("the backup failed: {error}"));
        }
        for replica in &cluster.replicas {
            replica
                .get_original()
                .exclude_epoch(&cluster.get_trust().task);
        }
        self.wipe_replicas(&Vec::from_iter(0..REPLICA_COUNT), ReplicaDisk::SameHost);
        let restore = Restore {
            scope: StorageScope::LedgerAndStores,
            stops_aggregators: true,
        };
        self.restore_storage(restore, None, Duration::ZERO).await;
        drop(outage);
        sleep(delay).await;
        if backup.restore_storage(cluster).await.is_ok() {
            trace::record_violation(
                "a restore succeeded although every replica had lost its state",
            );
        }
    }
}
