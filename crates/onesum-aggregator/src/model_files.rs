//! The files of published models in the blob stores, and the bounded memory that serves them.
//!
//! A file is stored among the results of its round, so it shares their repair, expiry and backup.
//! Its directory names the model's digest, so the ledger needs no record but the assignment.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, ModelDigest, RoundNumber};
use onesum_runtime::run_blocking;
use onesum_storage::BlobStore;
use onesum_tensors::ModelFile;
use onesum_transport::ConnectionHandle;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use crate::blobs::{RESULTS, build_round_directory};
use crate::error::AggregatorError;
use crate::ledger::{Head, LedgerView};
use crate::lifecycle::Unready;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};
use crate::results::{DownloadPins, start_long_response};

/// The downloads of models that no check-in offers, such as a restarted trainer's. Each reads a store.
const MAX_UNCACHED_DOWNLOADS: usize = 2;

/// One for each announced round, those downloads, and two copies of one that is being published.
pub(crate) const MAX_LOADED_MODEL_COUNT: u64 =
    DESCRIPTOR_LOOKAHEAD + MAX_UNCACHED_DOWNLOADS as u64 + 2;

pub(crate) struct ModelFiles {
    blobs: BlobStore,
    view: Arc<LedgerView>,
    /// The files that check-ins offer. A round's cohort shares one read.
    offered: Mutex<BTreeMap<RoundNumber, Arc<OnceCell<Bytes>>>>,
    pins: DownloadPins<DESCRIPTOR_LOOKAHEAD>,
    download_permits: Arc<Semaphore>,
    publication_lock: tokio::sync::Mutex<()>,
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
        }
    }

    /// Receives `file`, checks that it has `digest`, and stores it durably.
    pub async fn store_file(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
        file: impl Future<Output = RequestResult<Bytes>>,
    ) -> RequestResult<()> {
        let _guard = self.publication_lock.lock().await;
        let file = file.await?;
        let (file, actual) =
            run_blocking(move || (file.clone(), ModelFile::hash_bytes(&file))).await;
        let actual = actual.map_err(|error| RequestError::new(ErrorCode::BadRequest, error))?;
        if actual != digest {
            let detail = format!("the body has model digest {actual}, but {digest} is assigned");
            return Err(RequestError::new(ErrorCode::WrongDigest, detail));
        }
        let directory = build_model_directory(round, digest);
        let stored = apply_storage_timeout(self.blobs.put(&directory, file)).await?;
        stored
            .map(drop)
            .map_err(|error| AggregatorError::from(error).into())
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
        let Some(slot) = self.find_slot(&head, round) else {
            let _permit = (Arc::clone(&self.download_permits).try_acquire_owned())
                .map_err(|_| AggregatorError::TooManyOldDownloads)?;
            let bytes = self.read_file(round, digest).await?;
            return Ok(Bytes::from_owner(UncachedFile { bytes, _permit }));
        };
        let bytes = slot.get_or_try_init(|| self.read_file(round, digest));
        let bytes = bytes.await?.clone();
        Ok(match connection {
            Some(connection) => (self.pins).pin_file(round, bytes, connection.get_close_token()),
            None => bytes,
        })
    }

    /// Returns the cache's slot for `round`, if a check-in can offer that round.
    fn find_slot(&self, head: &Head, round: RoundNumber) -> Option<Arc<OnceCell<Bytes>>> {
        let offered_rounds = head.open_round()..head.open_round().advance_by(DESCRIPTOR_LOOKAHEAD);
        let mut offered = self.offered.lock();
        offered.retain(|&round, _| round >= offered_rounds.start);
        (offered_rounds.contains(&round)).then(|| Arc::clone(offered.entry(round).or_default()))
    }

    async fn read_file(&self, round: RoundNumber, digest: ModelDigest) -> RequestResult<Bytes> {
        let read = async {
            let directory = build_model_directory(round, digest);
            let listing = self.blobs.read_listing(&directory).await?;
            match listing.names.first() {
                Some(name) => Ok::<_, AggregatorError>(Some(self.blobs.get(name).await?)),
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
}

/// A segment of a blob's directory is too short for the whole digest, so it has the first 224 bits.
fn build_model_directory(round: RoundNumber, digest: ModelDigest) -> String {
    let round_directory = build_round_directory(RESULTS, round);
    format!("{round_directory}/model-{:.56}", digest.to_string())
}

fn describe_absence(round: RoundNumber, digest: ModelDigest) -> RequestError {
    let detail = format!("the trainer has published no file of model {digest} for round {round}");
    RequestError::new(ErrorCode::ModelNotPublished, detail)
}
