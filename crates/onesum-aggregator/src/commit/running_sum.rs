//! One process's running sum of one round, and the checkpoints that make it durable.
//!
//! Invariant: `committed` is the sum of exactly the bodies in this process's batches in the log.
//! A candidate is computed beside it, so a batch that fails leaves nothing to undo.

use std::sync::Arc;

use onesum_crypto::v1::{add_masked, add_masked_batch};
use onesum_protocol::{Digest, RoundNumber};
use onesum_runtime::run_blocking;
use onesum_storage::{BlobBuffer, BlobStore};
use rayon::prelude::*;

use super::queue::QueuedUpload;
use crate::blobs::{build_checkpoint_directory, build_checkpoint_name, delete_in_background};
use crate::error::{AggregatorError, Result};
use crate::ingest::CHUNK_SIZE;
use crate::ledger::{Checkpoint, ProcessId};

/// Retired sums kept for reuse, since fresh memory costs a page fault per 4 KiB.
pub(crate) const SPARE_SUM_COUNT: usize = 2;

/// The fewest chunks that one thread reads in an addition, about 2 ms of work. Waking a thread for
/// less costs more CPU time than it saves in latency.
const MIN_TASK_CHUNK_COUNT: usize = 256;

/// A running sum that is durable in the blob stores.
pub(super) struct StoredSum {
    pub checkpoint: Checkpoint,
    buffer: Arc<BlobBuffer>,
}

pub(super) struct RunningSum {
    blobs: BlobStore,
    process: ProcessId,
    sum_size: usize,
    round: RoundNumber,
    committed: Option<StoredSum>,
    attempt_count: u64,
    spare_sums: Vec<Arc<BlobBuffer>>,
}

impl RunningSum {
    pub fn new(blobs: BlobStore, process: ProcessId, sum_size: usize) -> Self {
        Self {
            blobs,
            process,
            sum_size,
            round: RoundNumber::FIRST,
            committed: None,
            attempt_count: 0,
            spare_sums: Vec::new(),
        }
    }

    /// Starts an empty sum if `round` is a new one. The old round's checkpoint stays for the finalizer.
    pub fn enter_round(&mut self, round: RoundNumber) {
        if std::mem::replace(&mut self.round, round) != round
            && let Some(sum) = self.committed.take()
        {
            self.keep_spare(sum.buffer);
        }
    }

    /// Computes the committed sum plus the bodies of `uploads`.
    pub async fn add_uploads(
        &mut self,
        uploads: &Arc<Vec<QueuedUpload>>,
    ) -> Result<Arc<BlobBuffer>> {
        let mut sum = self.take_buffer().map_err(AggregatorError::Staging)?;
        let base = self.committed.as_ref().map(|sum| Arc::clone(&sum.buffer));
        let uploads = Arc::clone(uploads);
        let addition = run_blocking(move || {
            // Each chunk of the sum stays in cache while every body is added to it.
            sum.par_chunks_mut(CHUNK_SIZE)
                .with_min_len(MIN_TASK_CHUNK_COUNT / (uploads.len() + 1))
                .enumerate()
                .try_for_each_init(Vec::new, |scratch, (chunk_index, chunk)| {
                    match &base {
                        Some(base) => {
                            chunk.copy_from_slice(&base[chunk_index * CHUNK_SIZE..][..chunk.len()])
                        }
                        None => chunk.fill(0),
                    }
                    let mut resident_chunks = Vec::with_capacity(uploads.len());
                    for body in uploads.iter().map(|upload| &upload.body) {
                        match body.get_resident_chunk(chunk_index) {
                            Some(addend) => resident_chunks.push(addend),
                            None => add_masked(chunk, body.read_chunk(chunk_index, scratch)?),
                        }
                    }
                    add_masked_batch(chunk, &resident_chunks);
                    std::io::Result::Ok(())
                })?;
            Ok(Arc::new(sum))
        });
        addition.await.map_err(AggregatorError::Staging)
    }

    /// Writes a sum to the blob stores under a name that has never been deleted.
    ///
    /// A retry reuses the name. Otherwise an outage of a majority would fill the remaining store.
    pub async fn store_checkpoint(&mut self, buffer: Arc<BlobBuffer>) -> Result<StoredSum> {
        let attempt = self.attempt_count + 1;
        let directory = build_checkpoint_directory(self.round, self.process, attempt);
        let name = self
            .blobs
            .put_transient(&directory, buffer.share_bytes())
            .await?;
        self.attempt_count = attempt;
        let checkpoint = Checkpoint {
            process: self.process,
            attempt,
            digest: Digest(name.digest),
        };
        Ok(StoredSum { checkpoint, buffer })
    }

    /// Makes `sum`, which the log now names, the committed sum.
    pub fn commit_checkpoint(&mut self, sum: StoredSum) {
        if let Some(superseded) = self.committed.replace(sum) {
            self.discard_checkpoint(superseded);
        }
    }

    /// Deletes a sum that the log does not name, and that no transaction in flight can make it name.
    pub fn discard_checkpoint(&mut self, sum: StoredSum) {
        delete_in_background(
            &self.blobs,
            build_checkpoint_name(self.round, sum.checkpoint),
        );
        self.keep_spare(sum.buffer);
    }

    fn keep_spare(&mut self, buffer: Arc<BlobBuffer>) {
        self.spare_sums.insert(0, buffer);
        self.spare_sums.truncate(SPARE_SUM_COUNT);
    }

    /// Reuses a spare sum, unless a write to a slow store still refers to each of them.
    fn take_buffer(&mut self) -> std::io::Result<BlobBuffer> {
        let spare = self
            .spare_sums
            .extract_if(.., |sum| Arc::strong_count(sum) == 1)
            .next();
        spare
            .and_then(Arc::into_inner)
            .map_or_else(|| BlobBuffer::new(self.sum_size), Ok)
    }
}
