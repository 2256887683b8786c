//! Faults in which replicas lose or duplicate their state.

use std::sync::atomic::Ordering;
use std::time::Duration;

use onesum_quorum::testing::DiskSnapshot;
use tokio::time::sleep;

use super::FaultInjector;
use crate::network::{Host, HostFault, Rule};
use crate::plan::ReplicaDisk;
use crate::trace;

const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl FaultInjector<'_> {
    pub(super) async fn roll_back_replica(
        &self,
        index: usize,
        snapshot: &DiskSnapshot,
        downtime: Duration,
    ) {
        let _guard = self.replica_state_lock.lock().await;
        trace::record_event(format_args!("replica {index} loses its state"));
        self.cluster.replicas[index].roll_back(snapshot);
        self.crash_hosts(vec![Host::Replica(index)], downtime).await;
        self.wait_for_catch_up(&[index]).await;
    }

    pub(super) async fn reboot_hosts(
        &self,
        replica_indexes: &[usize],
        other_hosts: &[Host],
        downtime: Duration,
    ) {
        let replicas = replica_indexes.iter().copied().map(Host::Replica);
        let hosts = replicas.chain(other_hosts.iter().copied()).collect();
        let _guard = self.start_rule(Rule::Hosts(HostFault::Crash, hosts));
        for &index in replica_indexes {
            self.cluster.replicas[index].get_original().reboot();
        }
        self.cluster.has_rebooted.store(true, Ordering::Relaxed);
        sleep(downtime).await;
    }

    pub(super) async fn clone_replica(
        &self,
        index: usize,
        is_empty: bool,
        keeps_original: bool,
        duration: Duration,
    ) {
        let _guard = self.replica_state_lock.lock().await;
        trace::record_event(format_args!("replica {index} is cloned"));
        self.cluster.replicas[index].start_clone(is_empty);
        sleep(duration).await;
        self.cluster.replicas[index].remove_instance(keeps_original);
        self.wait_for_catch_up(&[index]).await;
    }

    /// Restarts the replicas with `indexes` at once, without a state.
    pub fn wipe_replicas(&self, indexes: &[usize], disk: ReplicaDisk) {
        trace::record_event(format_args!("replicas {indexes:?} lose their state"));
        for replica in indexes.iter().map(|&index| &self.cluster.replicas[index]) {
            match disk {
                ReplicaDisk::SameHost => replica.roll_back(&DiskSnapshot::default()),
                ReplicaDisk::NewHost => {
                    replica.start_clone(true);
                    replica.remove_instance(false);
                }
            }
        }
        // The operator's step for two hosts that are replaced at once.
        if let (&[index, _], ReplicaDisk::NewHost) = (indexes, disk) {
            (self.cluster.replicas[index].get_original()).declare_predecessor_stopped();
        }
    }

    pub async fn wait_for_catch_up(&self, indexes: &[usize]) {
        while !(indexes.iter()).all(|&index| self.cluster.replicas[index].is_voter()) {
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }
}
