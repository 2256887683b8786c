//! One process's running sum of one round, and the blobs that make each commit durable.
//!
//! Invariant: `committed` is the sum of exactly the bodies in this process's batches in the log.
//! The sum with a further batch is written to another buffer, so a void batch leaves nothing to undo.
//! Memory can flip a bit, so a sum is appended only if it has the checksum of its bodies at their validation.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_crypto::parallel::write_next_checkpoint;
use onesum_crypto::{BodyChecksum, MaskedSum};
use onesum_protocol::{Digest, Round, RoundNumber};
use onesum_runtime::run_blocking;
use onesum_state::blobs::{build_batch_directory, build_checkpoint_directory};
use onesum_state::ledger::{BatchFile, Checkpoint, LedgerView, ProcessId};
use onesum_storage::{BlobBuffer, CheckpointStore, WrittenCheckpoint};
use tokio::time::{Instant, timeout};

use super::lost_checkpoints::CHECK_INTERVAL;
use super::queue::CertifiedUploads;
use crate::error::{AggregatorError, Result};

/// Retired sums kept for reuse, since fresh memory costs a page fault per 4 KiB.
pub(crate) const SPARE_SUM_COUNT: usize = 2;

/// After this time since their write, the blobs are also checked before each attempt to append their record.
const BLOB_RECHECK_DELAY: Duration = Duration::from_secs(1);

/// A running sum and the certified batches of its latest members, both durable in the blob stores.
pub(super) struct StoredSum {
    pub checkpoint: Checkpoint,
    pub batch_file: BatchFile,
    sum: WrittenSum,
    batches: (WrittenCheckpoint, Bytes),
    write_started_at: Instant,
}

struct WrittenSum {
    written: WrittenCheckpoint,
    buffer: Arc<BlobBuffer>,
    /// What `buffer` must have.
    checksum: BodyChecksum,
}

impl StoredSum {
    /// Whether the sum has the checksum of its bodies. The check follows the write, so it also finds a
    /// flip that entered the checkpoint's digest.
    pub async fn matches_checksum(&self, round: &Round) -> bool {
        compute_checksum(round, self.sum.buffer.share_bytes()).await == Some(self.sum.checksum)
    }

    fn list_blobs(&self) -> [(&WrittenCheckpoint, Bytes); 2] {
        [
            (&self.sum.written, self.sum.buffer.share_bytes()),
            (&self.batches.0, self.batches.1.clone()),
        ]
    }
}

async fn compute_checksum(round: &Round, checkpoint: Bytes) -> Option<BodyChecksum> {
    let parameters = round.to_parameters();
    run_blocking(move || BodyChecksum::from_checkpoint(&parameters, &checkpoint)).await
}

/// A checkpoint that its process no longer reads. It stays in the stores if this is dropped.
#[must_use]
pub(super) struct SupersededCheckpoint {
    store: CheckpointStore,
    written: WrittenCheckpoint,
}

impl SupersededCheckpoint {
    pub fn delete_in_background(self) {
        tokio::spawn(async move { self.store.delete(&self.written).await });
    }
}

pub(super) struct RunningSum {
    store: CheckpointStore,
    process: ProcessId,
    round: RoundNumber,
    committed: Option<WrittenSum>,
    attempt_count: u64,
    spare_sums: Vec<Arc<BlobBuffer>>,
}

impl RunningSum {
    pub fn new(store: CheckpointStore, process: ProcessId) -> Self {
        Self {
            store,
            process,
            round: RoundNumber::FIRST,
            committed: None,
            attempt_count: 0,
            spare_sums: Vec::new(),
        }
    }

    /// Starts an empty sum if `round` is a new one. The old round's checkpoint stays for the finalizer.
    fn enter_round(&mut self, round: RoundNumber) {
        if std::mem::replace(&mut self.round, round) != round
            && let Some(sum) = self.committed.take()
        {
            self.keep_spare(sum.buffer);
        }
    }

    /// Returns the encoding of the committed sum plus the bodies of `batches`, and the checksum that it must
    /// have. It leaves `batches` as they are.
    pub async fn add_uploads(
        &mut self,
        round: &Round,
        batches: &mut Vec<CertifiedUploads>,
    ) -> Result<(Arc<BlobBuffer>, BodyChecksum)> {
        self.enter_round(round.number());
        let mut checksum =
            (self.committed.as_ref()).map_or_else(BodyChecksum::default, |sum| sum.checksum);
        for upload in batches.iter().flat_map(|batch| &batch.uploads) {
            checksum.add_checksum(round.task().layout(), &upload.content.checksum);
        }
        let sum_size = MaskedSum::get_checkpoint_size(round.task().layout());
        let mut checkpoint = self
            .take_buffer(sum_size)
            .map_err(AggregatorError::Staging)?;
        let committed = self.committed.as_ref().map(|sum| Arc::clone(&sum.buffer));
        let (parameters, moved_batches) = (round.to_parameters(), std::mem::take(batches));
        let addition = run_blocking(move || {
            let bodies = Vec::from_iter(moved_batches.iter().flat_map(|batch| &batch.uploads));
            let previous = committed.as_ref().map(|buffer| &buffer[..]);
            let result = write_next_checkpoint(&parameters, previous, &bodies, &mut checkpoint);
            (result.map(|()| Arc::new(checkpoint)), moved_batches)
        });
        let result;
        (result, *batches) = addition.await;
        Ok((result?, checksum))
    }

    /// Replaces the committed sum of `round` with its checkpoint, whose digest the stores check.
    pub async fn reload_checkpoint(&mut self, round: &Round) -> Result<()> {
        let Some(sum) = &mut self.committed else {
            return Ok(());
        };
        let content = self.store.get(&sum.written.location).await?;
        let mut buffer = BlobBuffer::new(content.len()).map_err(AggregatorError::Staging)?;
        buffer.copy_from_slice(&content);
        let checksum = compute_checksum(round, content).await;
        sum.checksum = checksum.ok_or(AggregatorError::ChecksumMismatch(round.number()))?;
        sum.buffer = Arc::new(buffer);
        Ok(())
    }

    /// Writes a sum and its `batch_file` to the blob stores, under names that have never been deleted.
    ///
    /// A retry reuses the names. Otherwise an outage of a majority would fill the remaining store.
    pub async fn store_blobs(
        &mut self,
        (buffer, checksum): (Arc<BlobBuffer>, BodyChecksum),
        batch_file: Bytes,
    ) -> Result<StoredSum> {
        let (attempt, write_started_at) = (self.attempt_count + 1, Instant::now());
        let sum_directory = build_checkpoint_directory(self.round, self.process, attempt);
        let batch_directory = build_batch_directory(self.round, self.process, attempt);
        let (written, written_batches) = tokio::join!(
            biased;
            self.store.put(&sum_directory, buffer.share_bytes()),
            self.store.put(&batch_directory, batch_file.clone())
        );
        let (written, written_batches) = (written?, written_batches?);
        self.attempt_count = attempt;
        Ok(StoredSum {
            checkpoint: Checkpoint {
                process: self.process,
                attempt,
                digest: Digest(written.location.name.digest),
                holder_ids: written.location.holders.0,
            },
            batch_file: BatchFile {
                digest: Digest(written_batches.location.name.digest),
                holder_ids: written_batches.location.holders.0,
            },
            sum: WrittenSum {
                written,
                buffer,
                checksum,
            },
            batches: (written_batches, batch_file),
            write_started_at,
        })
    }

    /// Writes each blob of `sum` again if a restore has removed it. A restore between its write and its
    /// append leaves no trace in the ledger, which would then name a blob that no store has.
    pub async fn repair_blobs(&self, sum: &StoredSum) -> Result<()> {
        let repair_blob = async |(written, content): (&WrittenCheckpoint, Bytes)| match self
            .store
            .has_copy(&written.location)
            .await?
        {
            true => Ok(()),
            false => self.rewrite_blob(written, content).await,
        };
        let [checkpoint, batch_file] = sum.list_blobs().map(repair_blob);
        tokio::try_join!(biased; checkpoint, batch_file).map(drop)
    }

    /// Writes the blobs of `sum` again if a command has changed the stores since their write. A delayed
    /// commit also gets [`Self::repair_blobs`], since the check after the append is lost if this process
    /// exits, which the restore that caused the delay makes likely.
    pub async fn prepare_append(&self, sum: &StoredSum) -> Result<()> {
        for (written, content) in sum.list_blobs() {
            if !self.store.is_placement_current(written) {
                self.rewrite_blob(written, content).await?;
            }
        }
        if sum.write_started_at.elapsed() < BLOB_RECHECK_DELAY {
            return Ok(());
        }
        self.repair_blobs(sum).await
    }

    /// Writes the committed checkpoint again whenever the stores lose it while its round is open.
    pub async fn keep_checkpoint(&self, view: &LedgerView) -> Infallible {
        loop {
            let map_version = view.wait_for(|_| true).await.map.version;
            let map_change = view.wait_for(|head| head.map.version != map_version);
            let _ = timeout(CHECK_INTERVAL, map_change).await;
            if let Some(sum) = self
                .committed
                .as_ref()
                .filter(|_| view.is_round_open(self.round))
                && self.store.has_copy(&sum.written.location).await == Ok(false)
            {
                let content = sum.buffer.share_bytes();
                let _repeated_after_interval = self.rewrite_blob(&sum.written, content).await;
            }
        }
    }

    async fn rewrite_blob(&self, written: &WrittenCheckpoint, content: Bytes) -> Result<()> {
        (self.store.put(&written.location.name.directory, content)).await?;
        Ok(())
    }

    /// Makes `sum`, which the log now names, the committed sum, and returns the previous checkpoint.
    pub fn commit_checkpoint(&mut self, sum: StoredSum) -> Option<SupersededCheckpoint> {
        let superseded = self.committed.replace(sum.sum)?;
        self.keep_spare(superseded.buffer);
        Some(self.release_blob(superseded.written))
    }

    /// Deletes the blobs of a sum that the log does not name, and that no transaction in flight can make it name.
    pub fn discard_checkpoint(&mut self, stored: StoredSum) {
        self.keep_spare(stored.sum.buffer);
        for written in [stored.sum.written, stored.batches.0] {
            self.release_blob(written).delete_in_background();
        }
    }

    fn release_blob(&self, written: WrittenCheckpoint) -> SupersededCheckpoint {
        SupersededCheckpoint {
            store: self.store.clone(),
            written,
        }
    }

    fn keep_spare(&mut self, buffer: Arc<BlobBuffer>) {
        self.spare_sums.insert(0, buffer);
        self.spare_sums.truncate(SPARE_SUM_COUNT);
    }

    /// Reuses a spare sum, unless a write to a slow store still refers to each of them.
    fn take_buffer(&mut self, sum_size: usize) -> std::io::Result<BlobBuffer> {
        self.spare_sums.retain(|sum| sum.len() == sum_size);
        let spare = self
            .spare_sums
            .extract_if(.., |sum| Arc::strong_count(sum) == 1)
            .next();
        spare
            .and_then(Arc::into_inner)
            .map_or_else(|| BlobBuffer::new(sum_size), Ok)
    }
}
