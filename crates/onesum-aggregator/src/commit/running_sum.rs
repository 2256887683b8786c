//! One process's running sum of one round, and the checkpoints that make it durable.
//!
//! Invariant: `committed` is the sum of exactly the bodies in this process's batches in the log.
//! A batch is added to a working copy, which is rebuilt from `committed` if the batch is void.

use std::sync::Arc;
use std::time::Duration;

use onesum_crypto::RoundParameters;
use onesum_crypto::parallel::BatchAdder;
use onesum_protocol::{Digest, RoundNumber};
use onesum_runtime::run_blocking;
use onesum_state::blobs::build_checkpoint_directory;
use onesum_state::ledger::{Checkpoint, ProcessId};
use onesum_storage::{BlobBuffer, CheckpointStore, WrittenCheckpoint};
use tokio::time::Instant;

use crate::error::{AggregatorError, Result};

type Sum = onesum_crypto::RunningSum;

/// Retired sums kept for reuse, since fresh memory costs a page fault per 4 KiB.
pub(crate) const SPARE_SUM_COUNT: usize = 2;

/// After this time since its write, a checkpoint is also checked before each attempt to append it.
const CHECKPOINT_RECHECK_DELAY: Duration = Duration::from_secs(1);

/// A running sum that is durable in the blob stores.
pub(super) struct StoredSum {
    pub checkpoint: Checkpoint,
    written: WrittenCheckpoint,
    buffer: Arc<BlobBuffer>,
    write_started_at: Instant,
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
    sum_size: usize,
    round: RoundNumber,
    committed: Option<StoredSum>,
    /// The committed sum, decoded, plus the batch that is being saved.
    working: Option<Sum>,
    attempt_count: u64,
    spare_sums: Vec<Arc<BlobBuffer>>,
}

impl RunningSum {
    pub fn new(store: CheckpointStore, process: ProcessId, sum_size: usize) -> Self {
        Self {
            store,
            process,
            sum_size,
            round: RoundNumber::FIRST,
            committed: None,
            working: None,
            attempt_count: 0,
            spare_sums: Vec::new(),
        }
    }

    /// Starts an empty sum if `round` is a new one. The old round's checkpoint stays for the finalizer.
    fn enter_round(&mut self, round: RoundNumber) {
        if std::mem::replace(&mut self.round, round) != round {
            self.working = None;
            if let Some(sum) = self.committed.take() {
                self.keep_spare(sum.buffer);
            }
        }
    }

    /// Returns the encoding of the committed sum plus the batch that `adder` has accepted.
    pub async fn add_batch(
        &mut self,
        round: RoundNumber,
        parameters: RoundParameters,
        adder: &mut BatchAdder,
    ) -> Result<Arc<BlobBuffer>> {
        self.enter_round(round);
        let mut checkpoint = self.take_buffer().map_err(AggregatorError::Staging)?;
        let committed = self.committed.as_ref().map(|sum| Arc::clone(&sum.buffer));
        let (working, mut moved_adder) = (self.working.take(), std::mem::take(adder));
        let addition = run_blocking(move || {
            let mut sum = match working {
                Some(sum) => sum,
                None => decode_sum(&parameters, committed.as_deref())?,
            };
            moved_adder.add_accepted(&mut sum)?;
            sum.write_checkpoint(&mut checkpoint);
            Result::<_>::Ok((Some(sum), moved_adder, checkpoint))
        });
        let checkpoint;
        (self.working, *adder, checkpoint) = addition.await?;
        Ok(Arc::new(checkpoint))
    }

    /// Writes a sum to the blob stores under a name that has never been deleted.
    ///
    /// A retry reuses the name. Otherwise an outage of a majority would fill the remaining store.
    pub async fn store_checkpoint(&mut self, buffer: Arc<BlobBuffer>) -> Result<StoredSum> {
        let (attempt, write_started_at) = (self.attempt_count + 1, Instant::now());
        let directory = build_checkpoint_directory(self.round, self.process, attempt);
        let written = self.store.put(&directory, buffer.share_bytes()).await?;
        self.attempt_count = attempt;
        let checkpoint = Checkpoint {
            process: self.process,
            attempt,
            digest: Digest(written.location.name.digest),
            holder_ids: written.location.holders.0,
        };
        Ok(StoredSum {
            checkpoint,
            written,
            buffer,
            write_started_at,
        })
    }

    /// Writes `sum` again if a restore has removed it. A restore between its write and its append
    /// leaves no trace in the ledger, which would then name a checkpoint that no store has.
    pub async fn repair_checkpoint(&self, sum: &StoredSum) -> Result<()> {
        if !self.store.has_copy(&sum.written.location).await? {
            self.rewrite_checkpoint(sum).await?;
        }
        Ok(())
    }

    /// Writes `sum` again if a command has changed the stores since its write. A delayed commit also gets
    /// [`Self::repair_checkpoint`], since the check after the append is lost if this process exits, which
    /// the restore that caused the delay makes likely.
    pub async fn prepare_append(&self, sum: &StoredSum) -> Result<()> {
        if !self.store.is_placement_current(&sum.written) {
            return self.rewrite_checkpoint(sum).await;
        }
        if sum.write_started_at.elapsed() < CHECKPOINT_RECHECK_DELAY {
            return Ok(());
        }
        self.repair_checkpoint(sum).await
    }

    async fn rewrite_checkpoint(&self, sum: &StoredSum) -> Result<()> {
        let directory = &sum.written.location.name.directory;
        self.store.put(directory, sum.buffer.share_bytes()).await?;
        Ok(())
    }

    /// Makes `sum`, which the log now names, the committed sum, and returns the previous one.
    pub fn commit_checkpoint(&mut self, sum: StoredSum) -> Option<SupersededCheckpoint> {
        let superseded = self.committed.replace(sum)?;
        Some(self.release_checkpoint(superseded))
    }

    /// Deletes a sum that the log does not name, and that no transaction in flight can make it name.
    pub fn discard_checkpoint(&mut self, sum: StoredSum) {
        self.discard_batch();
        self.release_checkpoint(sum).delete_in_background();
    }

    /// Undoes the last [`Self::add_batch`].
    fn discard_batch(&mut self) {
        self.working = None;
    }

    fn release_checkpoint(&mut self, sum: StoredSum) -> SupersededCheckpoint {
        self.keep_spare(sum.buffer);
        SupersededCheckpoint {
            store: self.store.clone(),
            written: sum.written,
        }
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

fn decode_sum(parameters: &RoundParameters, checkpoint: Option<&BlobBuffer>) -> Result<Sum> {
    Ok(match checkpoint {
        Some(checkpoint) => Sum::from_checkpoint(parameters, checkpoint)?,
        None => Sum::new(parameters),
    })
}
