//! What an operator waits for after a node has lost its disk, before the next one may.
//!
//! These waits keep a run within the fault model. Each is also a check: the service must get there
//! in time, with no other command than the documented replacement of the disk.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use onesum_admin::{Admin, StoreChange};
use onesum_client::{HttpTransport, Transport, join_url};
use onesum_cluster::Role;
use onesum_enclave::message::{Reply, Request, Role as ReplicaRole};
use onesum_protocol::{Digest, Document};
use onesum_quorum::{HttpLink, ReplicaLink};
use onesum_state::blobs::{BATCHES, CHECKPOINTS};
use onesum_storage::StoreId;
use onesum_transport::NodeClient;
use tokio::time::{sleep, timeout};
use url::Url;

use super::disk::empty_directory;
use super::etcd::configure_rejoin;
use super::schedule::Component;
use super::{FaultError, Injector, list_files};
use crate::phone::collect_body;

/// The copies that `spec/storage.md` promises, after which another store may be lost.
const CHECKPOINT_COPY_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

impl Injector {
    /// Starts a store on its emptied disk, and formats that as `onesum set-store --format` does.
    pub(super) async fn replace_store_disk(&self, store: &Component) -> Result<(), FaultError> {
        if store.has_process {
            self.start_node(&store.name)?;
        }
        let index = (self.list_components(Role::Store)).position(|other| other.name == store.name);
        let id = StoreId(index.expect("the component is a store") as u16);
        let format_store = async || {
            let admin = Admin::connect(&self.operator_access).await?;
            let ledger = admin.verify_ledger().await?;
            ledger
                .set_store(
                    id,
                    StoreChange {
                        is_formatted: true,
                        ..StoreChange::default()
                    },
                )
                .await
        };
        let awaited = format!("the formatting of {}", store.name);
        self.wait_until(&awaited, async || {
            // A write that was in progress during the wipe can leave a blob, which a new disk lacks.
            empty_directory(&self.get_disk(store)).ok()?;
            (format_store()
                .await
                .inspect_err(|error| tracing::debug!("{awaited}: {error}")))
            .ok()
        })
        .await?;
        // A rollback returns a volume to its own past. The earlier copy is of another volume.
        self.copy_disk(store)
    }

    /// Waits until each blob that exists now has all its copies, or is deleted.
    pub(super) async fn wait_for_repair(&self) -> Result<(), FaultError> {
        let stores = self.list_components(Role::Store);
        let directories: Vec<_> = stores.map(|store| self.get_disk(store)).collect();
        let files = directories
            .iter()
            .flat_map(|directory| list_files(directory));
        let mut paths: BTreeSet<_> = files.map(|(path, _)| path).collect();
        // Other names are staging files.
        paths.retain(|path| path.file_name().is_some_and(|name| name.len() == 64));
        // A health check's blob is for one store. A map is written once, to the stores that answer.
        let uncopied_directories = ["health-check", "cluster-map"];
        paths.retain(|path| {
            !uncopied_directories
                .iter()
                .any(|name| path.starts_with(name))
        });
        let repair = self.wait_until("the stores' repair", async || {
            paths.retain(|path| {
                let copies = directories
                    .iter()
                    .filter(|directory| directory.join(path).exists());
                let expected_count =
                    match path.starts_with(CHECKPOINTS) || path.starts_with(BATCHES) {
                        true => CHECKPOINT_COPY_COUNT,
                        false => self.archive_store_count,
                    };
                (1..expected_count).contains(&copies.count())
            });
            paths.is_empty().then_some(())
        });
        let result = repair.await;
        result.inspect_err(|_| tracing::error!("these blobs lack a copy: {paths:?}"))
    }

    /// Waits until the aggregators have made the replica a voter, and have repaired its seeds.
    pub(super) async fn wait_for_catch_up(&self, replica: &Component) -> Result<(), FaultError> {
        let client = NodeClient::new(Some(&self.etcd.tls)).map_err(io::Error::other)?;
        let link = HttpLink::new(client, &self.get_url(&replica.name)).map_err(io::Error::other)?;
        let request = Request::GetStatus {
            challenge: Digest::default(),
        };
        self.wait_until(&format!("the catch-up of {}", replica.name), async || {
            let reply = timeout(
                REQUEST_TIMEOUT,
                link.send_request(request.encode_call(self.fleet.trust.task.id().0).into()),
            )
            .await;
            let reply = Reply::from_bytes(&reply.ok()?.ok()?.frame).ok()?;
            let Reply::Status(reply) = reply else {
                return None;
            };
            let status = reply.status.statement;
            (status.role == ReplicaRole::Voter && !status.needs_repair()).then_some(())
        })
        .await
    }

    /// Replaces a stopped member, whose disk is empty, and waits until the new one has caught up.
    pub(super) async fn replace_etcd_member(&self, name: &str) -> Result<(), FaultError> {
        let peers = self
            .list_components(Role::Etcd)
            .filter(|peer| peer.name != name);
        let peer_urls: Vec<_> = peers.map(|peer| self.get_url(&peer.name)).collect();
        let mut urls = peer_urls.iter().cycle();
        let mut next_url = || urls.next().expect("etcd has several members");
        let awaited = format!("the replacement of {name}");

        let find_member = async || self.etcd.find_member(next_url(), name).await.ok().flatten();
        let old_member = self.wait_until(&awaited, find_member).await?;
        self.wait_until(&awaited, async || {
            let result = self.etcd.advance_replacement(next_url(), &old_member).await;
            let result = result.inspect_err(|error| tracing::debug!("{awaited}: {error}"));
            result.ok()?.then_some(())
        })
        .await?;
        configure_rejoin(&self.use_cluster(|cluster| cluster.get_config_path(name)))?;
        self.wait_until(&awaited, async || {
            // A new member exits unless a peer gives it a member list that includes it.
            self.start_node(name).ok()?;
            self.etcd
                .is_current(&self.get_url(name))
                .await
                .then_some(())
        })
        .await
    }

    pub(super) async fn wait_for_aggregators(&self) -> Result<(), FaultError> {
        for url in self.fleet.urls.iter() {
            let awaited = format!("the readiness of {url}");
            self.wait_until(&awaited, async || {
                fetch_text(&self.transport, url, "/readyz").await
            })
            .await?;
        }
        Ok(())
    }

    /// Waits until a file size limit can stand in for the node's full disk. It would also fail a
    /// starting launcher's copy of the binary, which is in memory.
    pub(super) async fn wait_for_start(&self, node: &Component) -> Result<(), FaultError> {
        let name = &node.name;
        self.wait_until(&format!("the start of {name}"), async || match node.role {
            Role::Enclave => self.use_cluster(|cluster| cluster.get_pid(name)).map(drop),
            _ => Some(()),
        })
        .await
    }

    /// Whether the aggregator or etcd member considers itself the leader.
    pub(super) async fn is_leader(&self, node: &Component) -> bool {
        match node.role {
            Role::Etcd => self.etcd.is_leader(&self.get_url(&node.name)).await,
            Role::Aggregator => {
                (fetch_text(&self.transport, &self.get_url(&node.name), "/metrics").await)
                    .is_some_and(|metrics| metrics.lines().any(|line| line == "onesum_leader 1"))
            }
            Role::Enclave | Role::Store | Role::Enrolment => false,
        }
    }

    /// Repeats `attempt` until it returns a value, for at most the scenario's timeout.
    pub(super) async fn wait_until<T>(
        &self,
        awaited: &str,
        mut attempt: impl AsyncFnMut() -> Option<T>,
    ) -> Result<T, FaultError> {
        let time_limit = self.get_recovery_timeout();
        let polling = async {
            loop {
                match attempt().await {
                    Some(value) => return value,
                    None => sleep(POLL_INTERVAL).await,
                }
            }
        };
        (timeout(time_limit, polling).await)
            .map_err(|_| FaultError::Timeout(awaited.to_owned(), time_limit))
    }
}

/// Returns the body of a successful reply.
pub(super) async fn fetch_text(transport: &HttpTransport, url: &Url, path: &str) -> Option<String> {
    let fetching = async {
        let request = http::Request::get(join_url(url, path)).body(None).ok()?;
        let response = transport.send(request).await.ok()?;
        let body = response
            .status()
            .is_success()
            .then(|| response.into_body())?;
        String::from_utf8(collect_body(body).await.ok()?.into()).ok()
    };
    timeout(REQUEST_TIMEOUT, fetching).await.ok()?
}
