//! The files of published models in the blob stores, and the bounded memory that serves them.
//!
//! A file is stored among the results of its round, so it shares their repair, expiry and backup.
//! Its directory names the model's digest, so the ledger needs no record but the assignment.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, TryStreamExt};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, ModelDigest, RoundNumber, Trust};
use onesum_runtime::run_blocking;
use onesum_state::blobs::build_model_directory;
use onesum_state::ledger::{Head, LedgerView};
use onesum_state::retry::RETRY_INTERVAL;
use onesum_storage::BlobStore;
use onesum_tensors::{ModelFile, check_model_file};
use onesum_transport::ConnectionHandle;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::error::AggregatorError;
use crate::lifecycle::Unready;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};
use crate::results::{DownloadPins, start_long_response};

/// The downloads of models that no check-in offers, such as a restarted trainer's. Each reads a store.
const MAX_UNCACHED_DOWNLOADS: usize = 2;

/// One for each announced round, those downloads, and two copies of one that is being published.
pub(crate) const MAX_LOADED_MODEL_COUNT: u64 =
    DESCRIPTOR_LOOKAHEAD + MAX_UNCACHED_DOWNLOADS as u64 + 2;

/// A publication whose body is silent for this long ends as soon as another waits for it.
const MAX_CONTENDED_SILENCE: Duration = Duration::from_secs(3);

/// How long a publication waits for earlier ones.
const PUBLICATION_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A read that runs whether or not a request still waits for it.
type SharedRead = Shared<BoxFuture<'static, RequestResult<Bytes>>>;

pub(crate) struct ModelFiles {
    blobs: BlobStore,
    view: Arc<LedgerView>,
    /// The files that check-ins offer. A round's cohort shares one read.
    offered: Mutex<BTreeMap<RoundNumber, SharedRead>>,
    pins: DownloadPins<DESCRIPTOR_LOOKAHEAD>,
    download_permits: Arc<Semaphore>,
    publication_lock: tokio::sync::Mutex<()>,
    /// Has one receiver for each publication that waits for that lock.
    waiting_publications: watch::Sender<()>,
}

/// A file that returns its permit when its download ends.
struct UncachedFile {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for UncachedFile {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ModelFiles {
    pub fn new(blobs: BlobStore, view: Arc<LedgerView>) -> Self {
        Self {
            blobs,
            view,
            offered: Mutex::default(),
            pins: DownloadPins::default(),
            download_permits: Semaphore::new(MAX_UNCACHED_DOWNLOADS).into(),
            publication_lock: Default::default(),
            waiting_publications: Default::default(),
        }
    }

    /// Receives the `size` bytes of `frames`, checks them against `digest` and the schema of `trust`, and stores
    /// them durably.
    pub async fn store_file(
        &self,
        trust: &Trust,
        round: RoundNumber,
        digest: ModelDigest,
        size: usize,
        frames: impl Stream<Item = io::Result<Bytes>>,
    ) -> RequestResult<()> {
        let waiter = self.waiting_publications.subscribe();
        let guard = timeout(PUBLICATION_WAIT_TIMEOUT, self.publication_lock.lock()).await;
        drop(waiter);
        let _guard = guard.map_err(|_| {
            let detail = "the aggregator is receiving another model; retry here or at another node";
            RequestError::new(ErrorCode::Unavailable, detail)
        })?;
        let file = (self.receive_file(size, frames).await)
            .map_err(|error| RequestError::new(ErrorCode::IncompleteBody, error))?;
        let (file, actual) =
            run_blocking(move || (file.clone(), ModelFile::hash_bytes(&file))).await;
        let actual = actual.map_err(|error| RequestError::new(ErrorCode::BadRequest, error))?;
        if actual != digest {
            let detail = format!("the body has model digest {actual}, but {digest} is assigned");
            return Err(RequestError::new(ErrorCode::WrongDigest, detail));
        }
        check_model_file(trust, &file[..])
            .map_err(|error| RequestError::new(ErrorCode::BadRequest, error))?;
        let directory = build_model_directory(round, digest);
        let stored = apply_storage_timeout(self.blobs.put(&directory, file)).await?;
        stored
            .map(drop)
            .map_err(|error| AggregatorError::from(error).into())
    }

    async fn receive_file(
        &self,
        size: usize,
        frames: impl Stream<Item = io::Result<Bytes>>,
    ) -> io::Result<Bytes> {
        let (mut file, mut frames) = (Vec::with_capacity(size), pin!(frames));
        loop {
            let wait_for_contention = async {
                sleep(MAX_CONTENDED_SILENCE).await;
                while self.waiting_publications.receiver_count() == 0 {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                frame = frames.try_next() => match frame? {
                    Some(frame) => file.extend_from_slice(&frame),
                    None => return Ok(file.into()),
                },
                () = wait_for_contention => {
                    return Err(io::Error::other(format!(
                        "the body was silent for {MAX_CONTENDED_SILENCE:?}, and another model is waiting"
                    )));
                }
            }
        }
    }

    /// Fails unless a store that answers lists the file. A trainer then publishes it again, which is harmless.
    pub async fn require_stored_file(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
    ) -> RequestResult<()> {
        let directory = build_model_directory(round, digest);
        let listing = apply_storage_timeout(self.blobs.read_listing(&directory)).await?;
        match listing.map_err(AggregatorError::from)?.names.is_empty() {
            true => Err(describe_absence(round, digest)),
            false => Ok(()),
        }
    }

    /// Reads a file for a download on `connection`.
    pub async fn load_file(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<Bytes> {
        let mut head = self.view.head().ok_or(Unready::Starting)?;
        if round >= head.open_round() && head.find_model(round).is_none() {
            // The device may have learned of the model from a node with a later view.
            head = apply_storage_timeout(self.view.refresh()).await??;
        }
        if head.retention.is_expired(round) {
            let detail = format!("the model of round {round} has passed retained_rounds");
            return Err(RequestError::new(ErrorCode::ResultExpired, detail));
        }
        if round >= head.open_round() && head.find_model(round) != Some(digest) {
            return Err(describe_absence(round, digest));
        }
        start_long_response(connection)?;
        let Some(read) = self.share_read(&head, round, digest) else {
            let _permit = (Arc::clone(&self.download_permits).try_acquire_owned())
                .map_err(|_| AggregatorError::TooManyOldDownloads)?;
            let bytes = read_file(self.blobs.clone(), round, digest).await?;
            return Ok(Bytes::from_owner(UncachedFile { bytes, _permit }));
        };
        let bytes = read.await?;
        Ok(match connection {
            Some(connection) => (self.pins).pin_file(round, bytes, connection.get_close_token()),
            None => bytes,
        })
    }

    /// Returns the cached read of `round`, if a check-in can offer that round. The requests that wait
    /// for a read share its failure too, and only a later one starts another.
    fn share_read(
        &self,
        head: &Head,
        round: RoundNumber,
        digest: ModelDigest,
    ) -> Option<SharedRead> {
        let offered_rounds = head.open_round()..head.open_round().advance_by(DESCRIPTOR_LOOKAHEAD);
        let mut offered = self.offered.lock();
        offered.retain(|&round, read| {
            round >= offered_rounds.start && !matches!(read.peek(), Some(Err(_)))
        });
        let start_read = || {
            let read = read_file(self.blobs.clone(), round, digest)
                .boxed()
                .shared();
            tokio::spawn(read.clone());
            read
        };
        (offered_rounds.contains(&round))
            .then(|| offered.entry(round).or_insert_with(start_read).clone())
    }
}

async fn read_file(
    blobs: BlobStore,
    round: RoundNumber,
    digest: ModelDigest,
) -> RequestResult<Bytes> {
    let read = async {
        let directory = build_model_directory(round, digest);
        let listing = blobs.read_listing(&directory).await?;
        match listing.names.first() {
            Some(name) => Ok::<_, AggregatorError>(Some(blobs.get(name).await?)),
            None if listing.is_complete => Ok(None),
            None => Err(AggregatorError::ListingIncomplete(directory)),
        }
    };
    let file = apply_storage_timeout(read).await??;
    // The directory names only a part of `digest`.
    let has_digest = move |file: &Bytes| ModelFile::hash_bytes(file).ok() == Some(digest);
    let file = run_blocking(move || file.filter(has_digest)).await;
    file.ok_or_else(|| describe_absence(round, digest))
}

fn describe_absence(round: RoundNumber, digest: ModelDigest) -> RequestError {
    let detail = format!("the trainer has published no file of model {digest} for round {round}");
    RequestError::new(ErrorCode::ModelNotPublished, detail)
}
