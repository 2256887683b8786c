//! Reads what the replicas hold before a recovery erases it.
//!
//! A silent replica may hold the evidence against the ledger, or the latest certificate. So each one
//! answers, unless the operator has declared it lost.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use onesum_admin::{Admin, ReplicaInspection};
use onesum_launcher::STATE_FILE_NAME;
use onesum_quorum::{Quorum, ReplicaRecords};
use onesum_state::{ClusterAccess, StateError};
use tokio::time::{Instant, sleep};

use crate::cluster::build_startup_error;
use crate::ledger_connection::POLL_INTERVAL;
use crate::process::NodeProcess;
use crate::readiness::is_listening;
use crate::{ClusterError, Deployment, Node, Role, layout, ports};

/// A running replica that has not answered after this time counts as unreachable.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a replica that this command starts may take to answer.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A replica that runs only for this command. Dropping it kills the process.
pub(crate) struct StartedReplica {
    index: u8,
    node: Node,
    process: NodeProcess,
}

impl Deployment {
    /// On one host, has `program` run the stopped replicas outside `absent_indexes`. `access` then
    /// reaches those directly, since a proxy in its `enclave_urls` may be stopped too.
    pub(crate) fn start_stopped_replicas(
        &self,
        program: &Path,
        absent_indexes: &[u8],
        access: &mut ClusterAccess,
    ) -> Result<Vec<StartedReplica>, ClusterError> {
        let mut started = Vec::new();
        let replicas = (0..).zip(self.spec.topology.select_nodes(Role::Enclave));
        for ((index, placement), url) in replicas.zip(&mut access.enclave_urls) {
            if placement.host.is_separate_host() || absent_indexes.contains(&index) {
                continue;
            }
            let node = self.find_listed_node(placement)?;
            if ports::check_ports(&node).is_ok() {
                let process = (self.start_node(program, &node))
                    .map_err(|error| ClusterError::ReplicaUnstartable(index, error.into()))?;
                *url = node.url.clone();
                started.push(StartedReplica {
                    index,
                    node,
                    process,
                });
            }
        }
        Ok(started)
    }

    /// Returns the first inspection with a reply of each replica that is neither in `absent_indexes` nor undelivered.
    pub(crate) async fn inspect_replicas(
        &self,
        admin: &Admin,
        access: &ClusterAccess,
        started: &[StartedReplica],
        absent_indexes: &[u8],
    ) -> Result<ReplicaInspection, ClusterError> {
        let start_time = Instant::now();
        loop {
            let inspection = admin.inspect_replicas().await?;
            let silent_index = (inspection.list_unreachable_replicas())
                .find(|index| !absent_indexes.contains(index) && !self.is_undelivered(*index));
            let Some(index) = silent_index else {
                return Ok(inspection);
            };
            let timeout = match started.iter().find(|replica| replica.index == index) {
                Some(replica) if replica.process.has_exited() => {
                    let cause = build_startup_error(&self.directory, &replica.node.name);
                    return Err(ClusterError::ReplicaUnstartable(index, cause.into()));
                }
                Some(_) => START_TIMEOUT,
                None => INSPECTION_TIMEOUT,
            };
            if start_time.elapsed() >= timeout {
                let url = access.enclave_urls[usize::from(index)].to_string();
                return Err(ClusterError::ReplicaUnreachable { index, url });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether replica `index` is restored without a state, and still awaits `onesum update-host`. It then holds
    /// nothing, and its first update can carry its permit.
    fn is_undelivered(&self, index: u8) -> bool {
        (self.spec.topology.find_replica(index.into())).is_some_and(|node| {
            let directory = node.resolve_directory(&self.directory);
            node.host.is_separate_host()
                && directory.join(layout::PLATFORM_SECRET_FILE).exists()
                && !(directory.join(layout::DATA_DIRECTORY).join(STATE_FILE_NAME)).exists()
        })
    }
}

/// Returns the records of each replica that answers, by index. It needs no ledger.
pub(crate) async fn inspect_each_replica(
    access: &ClusterAccess,
) -> Result<Vec<Option<ReplicaRecords>>, ClusterError> {
    let urls = &access.enclave_urls;
    let quorum = Quorum::connect(access.load_trust()?, urls, &access.internal_tls);
    let quorum = quorum.map_err(StateError::from)?;
    let inspections = (0..urls.len() as u8).map(|index| quorum.inspect_replica(index));
    Ok((join_all(inspections).await.into_iter().map(Result::ok)).collect())
}

/// Waits until each of `started` listens or has exited, for at most [`START_TIMEOUT`].
pub(crate) async fn wait_for_started_replicas(started: &[StartedReplica]) {
    let deadline = Instant::now() + START_TIMEOUT;
    for StartedReplica { node, process, .. } in started {
        while !process.has_exited()
            && !is_listening(&node.listen[..]).await
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
    }
}
