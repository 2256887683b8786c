//! Reads and writes on a majority of replicas.
//!
//! Invariant: a put returns only once its blob is durable on a majority, or on two replicas if it is
//! transient, and a get returns only content that matches its digest.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use onesum_transport::ClientTls;

use super::fan_out::FanOut;
use super::hedge::HedgeDelay;
use super::name::{
    compute_digest, get_health_blob, is_health_blob, parse_list_directory, validate_directory,
};
use super::replica::Replica;
use super::{Backend, BackendConfig, BackendError, BlobError, BlobName, MAX_BLOB_SIZE};

/// The copies of a transient blob, which survive the loss of any one backend.
const TRANSIENT_COPY_COUNT: usize = 2;

/// Immutable blobs on a majority of the backends. Clones share their connections.
///
/// Every call has a bounded timeout. A minority of slow or dead backends delays a call by at most
/// half a second, or by one second while healthy transfers are slow, and retains bounded memory.
#[derive(Clone)]
pub struct BlobStore {
    pub(super) replicas: Arc<[Arc<Replica>]>,
    hedge_delay: Arc<HedgeDelay>,
}

/// The result of a test write to one backend.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct BackendHealth {
    /// The backend's path or URL.
    pub name: String,
    /// The cause of the failure, or `None` if the write succeeded.
    pub error: Option<String>,
}

impl BlobStore {
    /// Opens `backends` without contacting them. `tls` applies to `https` store servers.
    pub fn open(backends: &[BackendConfig], tls: Option<&ClientTls>) -> Result<Self, BlobError> {
        let backends = backends.iter().map(|config| config.open(tls));
        Self::from_backends(backends.collect::<Result<_, _>>()?)
    }

    /// Builds a store on one backend, or on at least three distinct ones.
    pub fn from_backends(backends: Vec<Arc<dyn Backend>>) -> Result<Self, BlobError> {
        // With two, the loss of either would stop all writes.
        if matches!(backends.len(), 0 | 2) {
            return Err(BlobError::Configuration(format!(
                "{} backends are configured; use 1, or at least 3",
                backends.len()
            )));
        }
        let replicas: Arc<[_]> = backends
            .into_iter()
            .map(Replica::new)
            .map(Arc::new)
            .collect();
        let mut names = HashSet::new();
        if let Some(replica) = replicas.iter().find(|replica| !names.insert(&replica.name)) {
            return Err(BlobError::Configuration(format!(
                "backend {} is configured twice; each copy needs its own backend",
                replica.name
            )));
        }
        Ok(Self {
            replicas,
            hedge_delay: Arc::default(),
        })
    }

    /// Writes `content` to every backend, and returns once it is durable on a majority.
    pub async fn put(&self, directory: &str, content: Bytes) -> Result<BlobName, BlobError> {
        let (initial_count, required_count) = (self.replicas.len(), self.get_majority_count());
        let writes = self.put_copies(directory, content, initial_count, required_count);
        Ok(writes.await?.0)
    }

    /// Returns once `content` is durable on two backends, and writes to another only if one fails
    /// or is slow. For a blob that is deleted within seconds: each backend's share of the writes
    /// falls as backends are added. [`repair`](Self::repair) adds copies to one that stays.
    pub async fn put_transient(
        &self,
        directory: &str,
        content: Bytes,
    ) -> Result<BlobName, BlobError> {
        let copy_count = TRANSIENT_COPY_COUNT.min(self.replicas.len());
        let (name, first_copy_duration) = self
            .put_copies(directory, content, copy_count, copy_count)
            .await?;
        self.hedge_delay.record_write(first_copy_duration);
        Ok(name)
    }

    /// Returns the content of `name`, checked against its digest, and rewrites any corrupt copy
    /// that it meets.
    ///
    /// Fails with [`BlobError::NotFound`] only if every backend answered that it has no intact copy.
    pub async fn get(&self, name: &BlobName) -> Result<Bytes, BlobError> {
        validate_directory(&name.directory)?;
        let hedge_delay = self.hedge_delay.get_delay();
        let mut reads = FanOut::start(self.order_replicas(name), 1, hedge_delay, |replica| {
            replica.get(name.clone())
        });
        if let Err(error) = reads.wait_for_successes(1).await {
            let is_absent = reads
                .failures
                .iter()
                .all(|(_, error)| error.is_absent_copy());
            return Err(if is_absent {
                BlobError::NotFound(name.clone())
            } else {
                error
            });
        }
        let (_, content) = reads.successes.swap_remove(0);
        // A missing copy is left to `repair`: a put or delete of it may be in progress.
        let failures = reads.failures.drain(..);
        let corrupt = failures.filter(|(_, error)| *error == BackendError::Corrupt);
        let corrupt = corrupt.map(|(replica, _)| replica).collect();
        FanOut::start_all(corrupt, |replica| {
            replica.put(name.clone(), content.clone())
        })
        .detach_remaining(content.len());
        Ok(content)
    }

    /// Returns the sorted names in `directory` and below it; `""` is the root.
    ///
    /// The result is the union over at least a majority, so it includes every blob that was put
    /// and not deleted. It may include blobs whose put or delete reached only some backends. With
    /// more than four backends, it lacks a transient blob if neither of its two answers in time.
    pub async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BlobError> {
        let directory = parse_list_directory(directory)?;
        let mut listings = FanOut::start_all(self.replicas.to_vec(), |replica| {
            replica.list(directory.to_owned())
        });
        listings
            .wait_for_successes(self.get_majority_count())
            .await?;
        listings.wait_for_remaining().await;
        let names = listings.successes.into_iter().flat_map(|(_, names)| names);
        let names: BTreeSet<_> = names.filter(|name| !is_health_blob(name)).collect();
        Ok(names.into_iter().collect())
    }

    /// Deletes `name` from every reachable backend, and fails if those are not a majority.
    ///
    /// Deleting an absent blob succeeds. A backend that was unreachable keeps its copy, which
    /// [`list`](Self::list) returns later so that the caller can delete it again.
    pub async fn delete(&self, name: &BlobName) -> Result<(), BlobError> {
        validate_directory(&name.directory)?;
        let mut deletes = FanOut::start_all(self.replicas.to_vec(), |replica| {
            replica.delete(name.clone())
        });
        let result = deletes.wait_for_successes(self.get_majority_count()).await;
        deletes.wait_for_remaining().await;
        deletes.detach_remaining(0);
        result
    }

    /// Makes a small durable write to each backend, and returns the results in configured order.
    pub async fn check_backends(&self) -> Vec<BackendHealth> {
        let (name, content) = get_health_blob();
        join_all(self.replicas.iter().map(|replica| async {
            let write = replica.clone().put(name.clone(), content.clone());
            BackendHealth {
                name: replica.name.clone(),
                error: write.await.err().map(|error| error.to_string()),
            }
        }))
        .await
    }

    pub(super) fn get_majority_count(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    /// Returns the blob's name, and the time that its first copy took.
    async fn put_copies(
        &self,
        directory: &str,
        content: Bytes,
        initial_count: usize,
        required_count: usize,
    ) -> Result<(BlobName, Duration), BlobError> {
        validate_directory(directory)?;
        if content.len() > MAX_BLOB_SIZE {
            return Err(BlobError::TooLarge(content.len()));
        }
        let name = BlobName {
            directory: directory.to_owned(),
            digest: compute_digest(&content).await,
        };
        let (replicas, hedge_delay) = (self.order_replicas(&name), self.hedge_delay.get_delay());
        let mut writes = FanOut::start(replicas, initial_count, hedge_delay, |replica| {
            replica.put(name.clone(), content.clone())
        });
        writes.wait_for_successes(required_count).await?;
        let first_copy_duration = writes.first_success_duration.unwrap_or_default();
        writes.detach_remaining(content.len());
        Ok((name, first_copy_duration))
    }

    /// Orders the replicas by rendezvous hashing of `name`, degraded ones last.
    ///
    /// A reader thus starts at a replica that `put_transient` wrote, whatever the configured order
    /// is, and a degraded replica's share is spread over all others. It goes on through the whole
    /// list, so it also finds a blob that was placed under another list or rule.
    fn order_replicas(&self, name: &BlobName) -> Vec<Arc<Replica>> {
        let mut replicas = self.replicas.to_vec();
        replicas.sort_by_cached_key(|replica| {
            let score = blake3::keyed_hash(&name.digest, replica.name.as_bytes());
            (replica.is_degraded(), *score.as_bytes())
        });
        replicas
    }
}
