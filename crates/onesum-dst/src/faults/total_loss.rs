//! The loss of every disk, after which the operator rebuilds the deployment from a backup.

use std::time::Duration;

use tokio::time::sleep;

use super::FaultInjector;
use crate::network::{HostFault, Rule};
use crate::operator::Backup;
use crate::plan::{ReplicaDisk, Restore, StorageScope};
use crate::trace;

/// The calls of stopped aggregators have arrived after this time.
const DRAIN_DURATION: Duration = Duration::from_secs(2);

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
        backup.update(cluster).await;
        self.wipe_replicas(
            &Vec::from_iter(0..cluster.replicas.len()),
            ReplicaDisk::SameHost,
        );
        let restore = Restore {
            scope: StorageScope::LedgerAndStores,
            stops_aggregators: true,
        };
        self.restore_storage(restore, None, Duration::ZERO).await;
        drop(outage);
        sleep(delay).await;
        cluster.format_storage().await;
        if backup.restore(cluster).await.replica_error.is_none() {
            trace::record_violation(
                "a restore did not report that every replica had lost its state",
            );
        }
    }
}
