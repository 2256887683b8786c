//! An aggregator's connections to the ledger, the stores and the replicas, over the network.

use std::fmt::{Debug, Display};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_admin::{LedgerAdmin, StorageAdmin};
use onesum_aggregator::{DEFAULT_RETAINED_ROUNDS, Dependencies};
use onesum_protocol::Trust;
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_storage::testing::{MemoryBackend, MemoryLedger, list_written_keys};
use onesum_storage::{
    Backend, BackendError, BlobName, BlobStore, CommitStatus, CommitStream, Ledger, LedgerError,
    Position, Record, Snapshot, Transaction,
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::Cluster;
use super::process::Process;
use crate::network::{ConnectionError, Host, HostFault};
use crate::plan::STORE_COUNT;
use crate::processor::Work;
use crate::trace::{self, format_variant_name};

/// The timeout of a ledger call, as in the etcd client.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout of a silent store, as in the client of a store server.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most commits in one message of a watch, as in etcd.
const MAX_WATCH_BATCH: usize = 1_000;
/// Only the key of a batch has this.
const BATCH_KEY_PART: &str = "/log/";
const FULL_DISK_MESSAGE: &str = "no space left on device";

/// Connects an operator's command to the ledger and the replicas.
pub fn connect_ledger_admin(cluster: &Arc<Cluster>) -> LedgerAdmin {
    let process = Process::new(cluster.network.clone(), Host::Operator);
    let trust = (*cluster.get_trust()).clone();
    let Dependencies {
        ledger,
        quorum,
        wall_clock,
        ..
    } = connect_dependencies(cluster, &process, cluster.get_ledger(), trust.clone());
    LedgerAdmin::new(
        ledger,
        quorum,
        trust,
        cluster.receipt_key.clone(),
        wall_clock,
    )
}

/// Like [`connect_ledger_admin`], with the stores, and in the ledger's epoch.
pub async fn connect_storage_admin(cluster: &Arc<Cluster>) -> StorageAdmin {
    let process = Process::new(cluster.network.clone(), Host::Operator);
    let trust = (cluster.get_admin().read_trust().await).expect("the memory ledger does not fail");
    StorageAdmin::new(
        connect_dependencies(cluster, &process, cluster.get_ledger(), trust.clone()),
        trust,
        cluster.receipt_key.clone(),
        cluster.plan.round_duration,
        DEFAULT_RETAINED_ROUNDS,
    )
}

pub(super) fn connect_dependencies(
    cluster: &Arc<Cluster>,
    process: &Process,
    ledger: MemoryLedger,
    trust: Trust,
) -> Dependencies {
    let connect = |target| {
        Arc::new(Link {
            cluster: cluster.clone(),
            process: process.clone(),
            target,
        })
    };
    let connect_store = |index| {
        Arc::new(StoreLink(
            connect(Host::Store(index)),
            cluster.stores[index].clone(),
        )) as _
    };
    let connect_replica = |index| Arc::new(EnclaveLink(connect(Host::Replica(index)), index)) as _;
    let clock = cluster.clock;
    Dependencies {
        ledger: Arc::new(LedgerLink(connect(Host::Ledger), ledger)),
        blobs: BlobStore::from_backends((0..STORE_COUNT).map(connect_store).collect())
            .expect("the stores have distinct names"),
        quorum: Quorum::with_links(trust, std::array::from_fn(connect_replica)),
        rng: rand::make_rng(),
        call_metrics: Default::default(),
        wall_clock: Arc::new(move || Duration::from_micros(clock.read().0)),
    }
}

struct Link {
    cluster: Arc<Cluster>,
    process: Process,
    target: Host,
}

/// A process keeps the ledger that it opened at its start.
struct LedgerLink(Arc<Link>, MemoryLedger);

struct StoreLink(Arc<Link>, MemoryBackend);

/// A link with the index of its replica.
struct EnclaveLink(Arc<Link>, usize);

impl Link {
    /// Runs `effect` at the target, and records `request` with the output in the trace.
    async fn send_request<T: Debug + Send + 'static, E: Display + Send + 'static>(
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

    fn has_fault(&self, fault: HostFault) -> bool {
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

impl StoreLink {
    async fn call_store<T: Debug + Send + 'static>(
        &self,
        request: String,
        effect: impl Future<Output = Result<T, BackendError>> + Send + 'static,
    ) -> Result<T, BackendError> {
        (timeout(STORE_TIMEOUT, self.0.send_request(request, effect)).await)
            .map_err(|_| BackendError::Timeout(STORE_TIMEOUT))?
            .map_err(|error| BackendError::Failed(error.to_string()))?
    }
}

#[async_trait]
impl Backend for StoreLink {
    fn get_name(&self) -> String {
        self.1.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let (link, store, name) = (self.0.clone(), self.1.clone(), name.clone());
        let request = format!("put {name}");
        let effect = async move {
            if link.has_fault(HostFault::FullDisk) {
                return Err(BackendError::Failed(FULL_DISK_MESSAGE.into()));
            }
            (link.cluster.network.run_work(link.target, Work::StoreWrite)).await;
            store.put(&name, content).await?;
            link.cluster.network.wait_for_disk(link.target).await;
            Ok(())
        };
        self.call_store(request, effect).await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        let (store, name) = (self.1.clone(), name.clone());
        self.call_store(format!("get {name}"), async move { store.get(&name).await })
            .await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let (store, directory) = (self.1.clone(), directory.to_owned());
        self.call_store(format!("list {directory}"), async move {
            store.list(&directory).await
        })
        .await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        let (store, name) = (self.1.clone(), name.clone());
        self.call_store(format!("delete {name}"), async move {
            store.delete(&name).await
        })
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
        })
    }
}
