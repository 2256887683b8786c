//! What each kind of fault does to a component, and how it is undone.

use std::path::PathBuf;
use std::time::Duration;

use onesum_cluster::{ClusterError, Role, layout};
use onesum_launcher::get_memory_directory;
use tokio::time::sleep;
use url::Url;

use super::network::Cut;
use super::schedule::{Component, PlannedFault};
use super::{FaultError, FaultKind, Injector, disk, ignore_file_size_signal};
use crate::history::{Event, Revert};
use crate::observer::CALL_TIMEOUT;
use crate::target::format_replica_name;

/// In the cluster's directory: the copies of disks to which nodes are rolled back.
const COPY_DIRECTORY: &str = "disk-copies";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Injector {
    pub(super) fn begin_fault(
        &self,
        fault: &PlannedFault,
        target: &Component,
    ) -> Result<(), FaultError> {
        let name = target.name.as_str();
        if target.has_process {
            self.restart_if_exited(name)?;
        }
        match fault.kind {
            FaultKind::Kill | FaultKind::KillAll => self.kill_node(name)?,
            FaultKind::Drain => self.use_cluster(|cluster| cluster.terminate(name))?,
            FaultKind::Pause => self.use_cluster(|cluster| cluster.pause(name))?,
            FaultKind::Partition => self.network.add_cut(Cut {
                node: name.to_owned(),
                etcd_pid: self.get_pid(name).filter(|_| target.role == Role::Etcd),
                peer_role: fault.peer_role,
                passes_requests: fault.passes_requests,
            }),
            FaultKind::FillDisk => self.set_disk_full(name, true)?,
            FaultKind::Wipe | FaultKind::RollBack => {
                if target.has_process {
                    self.kill_node(name)?;
                }
                match fault.kind {
                    FaultKind::Wipe => disk::empty_directory(&self.get_disk(target))?,
                    _ => disk::replace_contents(
                        target.role,
                        &self.get_disk(target),
                        &self.get_disk_copy(target),
                    )?,
                }
                if (fault.kind, target.role) == (FaultKind::RollBack, Role::Enclave) {
                    self.erase_host_memory(name)?;
                }
            }
        }
        Ok(())
    }

    pub(super) async fn end_fault(
        &self,
        kind: FaultKind,
        target: &Component,
    ) -> Result<(), FaultError> {
        let name = target.name.as_str();
        match (kind, target.role) {
            (FaultKind::Wipe, Role::Store) => self.replace_store_disk(target).await,
            _ if !target.has_process => Ok(()),
            (FaultKind::Pause, _) => Ok(self.use_cluster(|cluster| cluster.resume(name))?),
            (FaultKind::Partition, _) => {
                self.network.remove_cut(name);
                Ok(())
            }
            (FaultKind::Wipe, Role::Etcd) => self.replace_etcd_member(name).await,
            // etcd may have exited, may be about to, or may wait forever to hand over its leadership.
            (FaultKind::FillDisk | FaultKind::Drain, Role::Etcd) => {
                self.kill_node(name).and_then(|()| self.start_node(name))
            }
            (FaultKind::FillDisk, _) => self.set_disk_full(name, false),
            _ => {
                let has_exited = async || (!self.is_running(name)).then_some(());
                self.wait_until(&format!("the exit of {name}"), has_exited)
                    .await?;
                self.start_node(name)
            }
        }
    }

    /// Reports and restarts each node that exits while no fault holds it.
    pub(super) async fn watch_for_exits(&self) -> ! {
        loop {
            sleep(EXIT_POLL_INTERVAL).await;
            for Component { name, .. } in self.components.iter().filter(|node| node.has_process) {
                if self.component_locks[name].try_lock().is_ok() {
                    self.report_error(self.restart_if_exited(name));
                }
            }
        }
    }

    fn restart_if_exited(&self, name: &str) -> Result<(), FaultError> {
        if self.is_running(name) {
            return Ok(());
        }
        let status = self.use_cluster(|cluster| cluster.kill(name))?;
        let status = status.map_or("unknown status".into(), |status| status.to_string());
        self.log
            .record_failure(format!("{name} exited by itself ({status})"));
        self.start_node(name)
    }

    pub(super) fn start_node(&self, name: &str) -> Result<(), FaultError> {
        Ok(self.use_cluster(|cluster| cluster.start_with(name, ignore_file_size_signal))?)
    }

    pub(super) fn kill_node(&self, name: &str) -> Result<(), FaultError> {
        self.use_cluster(|cluster| cluster.kill(name))?;
        Ok(())
    }

    /// Acts as a reboot of the replica's host, without which its launcher discards an old state.
    fn erase_host_memory(&self, name: &str) -> Result<(), FaultError> {
        let platform_keys = self.use_cluster(|cluster| cluster.get_trust().platform_keys.clone());
        for (index, platform_key) in platform_keys.iter().enumerate() {
            if format_replica_name(index) == name {
                disk::empty_directory(&get_memory_directory(platform_key))?;
                let revert = Revert::new(index, self.fleet.clock, CALL_TIMEOUT);
                self.log.record(Event::Revert(revert));
            }
        }
        Ok(())
    }

    fn set_disk_full(&self, name: &str, is_full: bool) -> Result<(), FaultError> {
        let pid = self
            .get_pid(name)
            .ok_or_else(|| ClusterError::NotRunning(name.to_owned()))?;
        Ok(disk::set_disk_full(pid, is_full)?)
    }

    pub(super) fn copy_disk(&self, component: &Component) -> Result<(), FaultError> {
        let (copy, disk) = (self.get_disk_copy(component), self.get_disk(component));
        Ok(disk::replace_contents(component.role, &copy, &disk)?)
    }

    pub(super) fn get_disk(&self, component: &Component) -> PathBuf {
        self.use_cluster(|cluster| match component.has_process {
            true => cluster.get_data_directory(&component.name),
            false => {
                (cluster.get_directory().join(layout::STORAGE_DIRECTORY)).join(&component.name)
            }
        })
    }

    fn get_disk_copy(&self, component: &Component) -> PathBuf {
        self.use_cluster(|cluster| {
            cluster
                .get_directory()
                .join(COPY_DIRECTORY)
                .join(&component.name)
        })
    }

    fn get_pid(&self, name: &str) -> Option<u32> {
        self.use_cluster(|cluster| cluster.get_child_pid(name))
    }

    fn is_running(&self, name: &str) -> bool {
        self.use_cluster(|cluster| cluster.is_running(name))
    }

    pub(super) fn get_url(&self, name: &str) -> Url {
        self.use_cluster(|cluster| {
            let node = cluster.get_nodes().iter().find(|node| node.name == name);
            node.expect("the name is a node's").url.clone()
        })
    }
}
