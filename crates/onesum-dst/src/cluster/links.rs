//! An aggregator's connections to the ledger, the stores and the replicas, over the network.

use std::fmt::{Debug, Display};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_admin::Admin;
use onesum_protocol::Trust;
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_state::Dependencies;
use onesum_storage::testing::{MemoryLedger, list_written_keys};
use onesum_storage::{
    CommitStatus, CommitStream, Ledger, LedgerError, Position, Record, Snapshot, StoreOptions,
    StoreSet, Transaction, VolumeOpener,
};
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::process::Process;
use super::stores::VolumeLink;
use super::{Cluster, build_zone, find_store_host};
use crate::network::{ConnectionError, Host, HostFault};
use crate::processor::Work;
use crate::trace::{self, format_variant_name};

/// The timeout of a ledger call, as in the etcd client.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(8);
/// The most commits in one message of a watch, as in etcd.
const MAX_WATCH_BATCH: usize = 1_000;
/// Only the key of a batch has this.
const BATCH_KEY_PART: &str = "/log/";
pub(super) const FULL_DISK_MESSAGE: &str = "no space left on device";

/// Starts an operator's command, which exits when the guard is dropped.
pub fn connect_admin(cluster: &Arc<Cluster>) -> (Admin, DropGuard) {
    let process = Process::new(cluster.network.clone(), Host::Operator);
    let (trust, receipt_key) = cluster.read_node_files();
    let dependencies = connect_dependencies(cluster, &process, cluster.get_ledger(), trust.clone());
    let admin = Admin::new(dependencies, trust, receipt_key);
    (admin, process.exited.drop_guard())
}

pub(super) fn connect_dependencies(
    cluster: &Arc<Cluster>,
    process: &Process,
    ledger: MemoryLedger,
    trust: Trust,
) -> Dependencies {
    let zone = match process.host {
        Host::Aggregator(index) => Some(build_zone(index)),
        _ => None,
    };
    let (clock, disks, replica_count) = (
        cluster.clock,
        cluster.stores.clone(),
        cluster.replicas.len(),
    );
    let (cluster, process) = (cluster.clone(), process.clone());
    let connect = move |target| {
        Arc::new(Link {
            cluster: cluster.clone(),
            process: process.clone(),
            target,
        })
    };
    let connect_replica = |index| Arc::new(EnclaveLink(connect(Host::Replica(index)), index)) as _;
    let quorum = Quorum::with_links(trust, (0..replica_count).map(connect_replica));
    let ledger = Arc::new(LedgerLink(connect(Host::Ledger), ledger));
    let opener = VolumeOpener::from_fn(move |address| {
        let index = find_store_host(address);
        Ok(Arc::new(VolumeLink(
            connect(Host::Store(index)),
            disks[index].clone(),
        )))
    });
    let options = StoreOptions {
        zone,
        probe_id: rand::random(),
        ..StoreOptions::default()
    };
    Dependencies::new(
        ledger,
        Vec::new(),
        StoreSet::new(opener, options),
        quorum,
        rand::make_rng(),
        Arc::new(move || Duration::from_micros(clock.read().0)),
    )
}

pub(super) struct Link {
    pub cluster: Arc<Cluster>,
    process: Process,
    pub target: Host,
}

/// A process keeps the ledger that it opened at its start.
struct LedgerLink(Arc<Link>, MemoryLedger);

/// A link with the index of its replica.
struct EnclaveLink(Arc<Link>, usize);

impl Link {
    /// Runs `effect` at the target, and records `request` with the output in the trace.
    pub async fn send_request<T: Debug + Send + 'static, E: Display + Send + 'static>(
        &self,
        request: String,
        effect: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<Result<T, E>, ConnectionError> {
        let (source, target) = (self.process.host, self.target);
        let traced_effect = async move {
            let result = effect.await;
            let reply = result
                .as_ref()
                .map_or_else(E::to_string, format_variant_name);
            trace::record_request(format_args!("{source:?} -> {target:?}: {request}: {reply}"));
            result
        };
        self.process.send_request(target, traced_effect).await
    }

    pub fn has_fault(&self, fault: HostFault) -> bool {
        self.cluster.network.has_fault(self.target, fault)
    }
}

impl LedgerLink {
    async fn call_ledger<T: Debug + Send + 'static>(
        &self,
        request: String,
        effect: impl Future<Output = Result<T, LedgerError>> + Send + 'static,
    ) -> Result<T, LedgerError> {
        (self.0.cluster.ledger_request_count).fetch_add(1, Ordering::Relaxed);
        (timeout(LEDGER_TIMEOUT, self.0.send_request(request, effect)).await)
            .map_err(|_| LedgerError::Timeout(LEDGER_TIMEOUT))?
            .map_err(|error| LedgerError::Unavailable(error.to_string()))?
    }
}

#[async_trait]
impl Ledger for LedgerLink {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        let (ledger, key) = (self.1.clone(), key.to_owned());
        self.call_ledger(format!("get {key}"), async move { ledger.get(&key).await })
            .await
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        let ledger = self.1.clone();
        let (prefix, start) = (prefix.to_owned(), start.to_owned());
        self.call_ledger(format!("scan {prefix}"), async move {
            ledger.scan(&prefix, &start).await
        })
        .await
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        let (ledger, prefix) = (self.1.clone(), prefix.to_owned());
        self.call_ledger(format!("list {prefix}"), async move {
            ledger.list_keys(&prefix, max_count).await
        })
        .await
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        let ledger = self.1.clone();
        let prefixes: Vec<_> = prefixes.iter().map(|&prefix| prefix.to_owned()).collect();
        let request = format!("snapshot {}", prefixes.join(" "));
        let effect = async move {
            let prefixes: Vec<_> = prefixes.iter().map(String::as_str).collect();
            ledger.read_snapshot(&prefixes).await
        };
        self.call_ledger(request, effect).await
    }

    /// Each message is a request without a timeout, so a lost one silences the watch.
    fn watch(&self, position: Position) -> CommitStream<'_> {
        let messages = stream::try_unfold(position, async |position| {
            let ledger = self.1.clone();
            let effect = async move {
                let mut batches = ledger.watch(position).ready_chunks(MAX_WATCH_BATCH);
                let batch = batches.next().await.into_iter().flatten();
                batch.collect::<Result<Vec<_>, _>>()
            };
            let reply = self.0.send_request("watch".into(), effect).await;
            let commits = reply.map_err(|error| LedgerError::Unavailable(error.to_string()))??;
            let position = commits.last().map_or(position, |last| last.position);
            Ok::<_, LedgerError>(Some((stream::iter(commits).map(Ok), position)))
        });
        messages.try_flatten().boxed()
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        let (link, ledger) = (self.0.clone(), self.1.clone());
        let request = format!("commit {}", list_written_keys(&transaction).join(" "));
        if request.contains(BATCH_KEY_PART) {
            (link
                .cluster
                .network
                .run_work(link.process.host, Work::Batch))
            .await;
        }
        let effect = async move {
            if link.has_fault(HostFault::FullDisk) {
                return Err(LedgerError::Full(FULL_DISK_MESSAGE.into()));
            }
            let status = ledger.commit(transaction).await?;
            link.cluster.observe_open_round(&ledger).await;
            link.cluster.network.wait_for_disk(link.target).await;
            Ok(status)
        };
        self.call_ledger(request, effect).await
    }

    async fn read_id(&self) -> Result<onesum_storage::LedgerId, LedgerError> {
        self.1.read_id().await
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        let ledger = self.1.clone();
        self.call_ledger("maintain".into(), async move { ledger.maintain().await })
            .await
    }
}

#[async_trait]
impl ReplicaLink for EnclaveLink {
    async fn send_request(&self, frame: Bytes) -> Result<LinkReply, LinkError> {
        let (link, replica_index) = (self.0.clone(), self.1);
        let disconnected = CancellationToken::new();
        let _guard = disconnected.clone().drop_guard();
        let effect = async move {
            let replica = &link.cluster.replicas[replica_index];
            (replica.serve_call(&link.cluster, link.process.host, &frame, &disconnected)).await
        };
        let result = self.0.process.send_request(self.0.target, effect).await;
        Ok(LinkReply {
            frame: (result.flatten()).map_err(|error| LinkError(error.to_string()))?,
            peak_memory_bytes: None,
            queue_time: None,
        })
    }
}
