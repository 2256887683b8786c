//! Faults in which replicas lose or duplicate their state.

use std::sync::atomic::Ordering;
use std::time::Duration;

use onesum_enclave::message::{Role, Status};
use onesum_quorum::testing::DiskSnapshot;
use onesum_sim::history::{Event, Revert};
use tokio::time::sleep;

use super::FaultInjector;
use crate::network::{Host, HostFault, Rule};
use crate::plan::{CloneDisk, ReplicaDisk};
use crate::trace;

const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl FaultInjector<'_> {
    pub(super) async fn roll_back_replica(
        &self,
        index: usize,
        snapshot: &DiskSnapshot,
        is_detected: bool,
        downtime: Duration,
    ) {
        let _guard = self.replica_state_lock.lock().await;
        trace::record_event(format_args!("replica {index} loses its state"));
        self.cluster.replicas[index].roll_back(snapshot);
        match is_detected {
            true => self.cluster.replicas[index]
                .get_original()
                .restart_from_copy(),
            false => self.record_revert(index, Duration::ZERO),
        }
        self.crash_hosts(vec![Host::Replica(index)], downtime).await;
        self.wait_for_repair(&[index]).await;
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
        disk: CloneDisk,
        keeps_original: bool,
        duration: Duration,
    ) {
        let _guard = self.replica_state_lock.lock().await;
        trace::record_event(format_args!("replica {index} is cloned"));
        if disk == CloneDisk::BlockCopy {
            self.record_revert(index, duration);
        }
        self.cluster.replicas[index].start_clone(disk);
        sleep(duration).await;
        self.cluster.replicas[index].remove_instance(keeps_original);
        // The removed instance's join can be decided after that restart. The remaining one cannot know
        // that its successor is gone, so the aggregators ask the operator for one more restart.
        self.wait_for_statuses(&[index], |status| {
            status.role == Role::Replaced || is_repaired(status)
        })
        .await;
        if self.read_status(index).role == Role::Replaced {
            trace::record_event(format_args!("the operator restarts replica {index}"));
            self.cluster.replicas[index].restart();
        }
        self.wait_for_repair(&[index]).await;
    }

    fn record_revert(&self, index: usize, duration: Duration) {
        let revert = Revert::new(index, self.cluster.clock, duration);
        self.cluster.history.record(Event::Revert(revert));
    }

    /// Restarts the replicas with `indexes` at once, without a state.
    pub fn wipe_replicas(&self, indexes: &[usize], disk: ReplicaDisk) {
        trace::record_event(format_args!("replicas {indexes:?} lose their state"));
        for replica in indexes.iter().map(|&index| &self.cluster.replicas[index]) {
            match disk {
                ReplicaDisk::SameHost => replica.roll_back(&DiskSnapshot::default()),
                ReplicaDisk::NewHost => {
                    replica.start_clone(CloneDisk::Empty);
                    replica.remove_instance(false);
                }
            }
        }
    }

    /// Waits until the replicas with `indexes` are members that hold their peers' watermarks.
    pub async fn wait_for_catch_up(&self, indexes: &[usize]) {
        self.wait_for_statuses(indexes, |status| status.role == Role::Voter)
            .await;
    }

    /// Like [`Self::wait_for_catch_up`], and until they have the seeds of every unfinished round.
    pub async fn wait_for_repair(&self, indexes: &[usize]) {
        self.wait_for_statuses(indexes, is_repaired).await;
    }

    async fn wait_for_statuses(&self, indexes: &[usize], is_ready: fn(&Status) -> bool) {
        while !(indexes.iter()).all(|&index| is_ready(&self.read_status(index))) {
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }

    fn read_status(&self, index: usize) -> Status {
        let instance = self.cluster.replicas[index].get_original();
        instance.read_status().status.statement
    }
}

fn is_repaired(status: &Status) -> bool {
    status.role == Role::Voter && !status.needs_repair()
}
