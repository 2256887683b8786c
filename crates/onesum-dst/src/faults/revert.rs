//! A snapshot of every disk of the deployment, which no host can tell from its own state.

use std::time::Duration;

use onesum_quorum::testing::DiskSnapshot;

use super::FaultInjector;
use super::storage::StorageSnapshot;
use crate::network::{HostFault, Rule};
use crate::plan::{Restore, StorageScope};
use crate::trace;

const DOWNTIME: Duration = Duration::from_millis(100);

pub struct DeploymentSnapshot {
    storage: StorageSnapshot,
    replicas: Vec<DiskSnapshot>,
}

impl FaultInjector<'_> {
    pub fn snapshot_deployment(&self) -> DeploymentSnapshot {
        trace::record_event("snapshot of every disk");
        let replicas = self.cluster.replicas.iter();
        DeploymentSnapshot {
            storage: StorageSnapshot::take(self.cluster),
            replicas: replicas
                .map(|replica| replica.get_original().take_snapshot())
                .collect(),
        }
    }

    /// Restarts every process from `snapshot`.
    pub async fn revert_deployment(&self, snapshot: DeploymentSnapshot, reboots_hosts: bool) {
        trace::record_event("every disk is reverted");
        let _guard = self.start_rule(Rule::Hosts(
            HostFault::Crash,
            self.cluster.plan.list_replicas(),
        ));
        for (replica, disk) in self.cluster.replicas.iter().zip(&snapshot.replicas) {
            replica.roll_back(disk);
            if reboots_hosts {
                replica.get_original().reboot();
            }
        }
        let restore = Restore {
            scope: StorageScope::LedgerAndStores,
            stops_aggregators: true,
        };
        (self.restore_storage(restore, Some(snapshot.storage), DOWNTIME)).await;
    }
}
