//! Reads what the replicas hold before a recovery erases it.

use std::path::Path;
use std::time::Duration;

use onesum_admin::ReplicaInspection;
use onesum_launcher::{LauncherConfig, StateFile, StoredState};
use onesum_protocol::REPLICA_COUNT;
use tokio::time::{Instant, sleep};
use url::Url;

use crate::ledger_connection::{LedgerConnection, POLL_INTERVAL};
use crate::{ClusterError, Deployment, Node, Role, files, layout, manifest, ports};

/// A replica that has not answered after this time counts as unreachable.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a replica that this command starts may take to answer.
const START_TIMEOUT: Duration = Duration::from_secs(60);

impl Deployment {
    /// Reads the replicas' records. Each but `absent_replica` must answer, unless it is on this host and
    /// stopped, since a slow one may hold the evidence against the ledger, or the latest certificate.
    pub(crate) async fn inspect_replicas(
        &self,
        connection: &LedgerConnection,
        absent_replica: Option<u8>,
    ) -> Result<ReplicaInspection, ClusterError> {
        let local_replicas = self.list_local_replicas()?;
        let must_answer = |&index: &u8| {
            Some(index) != absent_replica
                && (local_replicas.get(usize::from(index)))
                    .is_none_or(|node| ports::check_ports(node).is_err())
        };
        self.wait_for_replies(
            connection,
            self.list_replica_urls()?,
            must_answer,
            INSPECTION_TIMEOUT,
        )
        .await
    }

    /// Lists the replicas by index, or none if they are on separate hosts.
    fn list_local_replicas(&self) -> Result<Vec<Node>, ClusterError> {
        if self.spec.topology.has_separate_hosts() {
            return Ok(Vec::new());
        }
        let nodes = manifest::read_manifest(&self.directory)?.into_iter();
        Ok(nodes.filter(|node| node.role == Role::Enclave).collect())
    }

    /// Returns the first inspection with a reply of each replica whose index meets `must_answer`.
    async fn wait_for_replies(
        &self,
        connection: &LedgerConnection,
        urls: [Url; REPLICA_COUNT],
        must_answer: impl Fn(&u8) -> bool + Copy,
        timeout: Duration,
    ) -> Result<ReplicaInspection, ClusterError> {
        let deadline = Instant::now() + timeout;
        loop {
            let inspection = connection.admin.inspect_replicas(&urls, &connection.tls);
            let inspection = inspection.await.map_err(Box::new)?;
            let Some(index) = inspection.list_unreachable_replicas().find(must_answer) else {
                return Ok(inspection);
            };
            if Instant::now() >= deadline {
                let url = urls[usize::from(index)].to_string();
                return Err(ClusterError::ReplicaUnreachable { index, url });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// On one host, repeats `inspection` while `program` runs the stopped replicas that have state, except
    /// `absent_replica`. One that fails to start is left out.
    pub(crate) async fn inspect_stopped_replicas(
        &self,
        program: &Path,
        connection: &LedgerConnection,
        absent_replica: Option<u8>,
        inspection: &mut ReplicaInspection,
    ) -> Result<(), ClusterError> {
        let (mut processes, mut urls) = (Vec::new(), self.list_replica_urls()?);
        for ((index, node), url) in (0..).zip(self.list_local_replicas()?).zip(&mut urls) {
            if Some(index) != absent_replica
                && ports::check_ports(&node).is_ok()
                && self.has_original_state(&node)
            {
                // A proxy in `enclave_urls` may be stopped too.
                *url = node.url.clone();
                match self.start_node(program, &node) {
                    Ok(process) => processes.push((index, process)),
                    Err(error) => {
                        tracing::warn!(replica_index = index, %error, "the recovery omits the certificate of a stopped replica")
                    }
                }
            }
        }
        if !processes.is_empty() {
            let answered = Vec::from_iter(inspection.list_records().map(|(index, _)| index));
            let must_answer = |index: &u8| {
                answered.contains(index)
                    || (processes.iter())
                        .any(|(own_index, process)| own_index == index && !process.has_exited())
            };
            *inspection = self
                .wait_for_replies(connection, urls, must_answer, START_TIMEOUT)
                .await?;
        }
        Ok(())
    }

    /// Whether the replica `node` has a readable state that is no copy. Any other starts empty, or not at all.
    fn has_original_state(&self, node: &Node) -> bool {
        let directory = self.directory.join(&node.name);
        files::read_toml(&directory.join(layout::CONFIG_FILE)).is_ok_and(
            |config: LauncherConfig| {
                let file = StateFile::new(&directory.join(config.state_directory));
                matches!(file.load_state(), Ok(StoredState::Current(_)))
            },
        )
    }
}
