//! Gives a created task its head, and reduces that of an ended task to what its record says.

use onesum_protocol::{Document, Trust};
use onesum_storage::{BlobStore, CheckpointStore, Ledger};

use super::storage::MAX_ATTEMPT_COUNT;
use crate::blobs::{
    BATCHES, CHECKPOINTS, COMMITMENTS, RESULTS, build_outcome_directory, can_expire, needs_repair,
};
use crate::certificates::find_latest_certificate;
use crate::error::{Result, StateError};
use crate::ledger::{Head, open_later_task};
use crate::task_record::TaskRecord;

/// Like [`open_later_task`]. If the task has ended, its head then has the last outcome and the final
/// retention boundary, the stores have that certificate, and no record of a round remains.
/// `ledger`, `blobs` and `trust` are the task's.
pub async fn open_task(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    trust: &Trust,
    record: &TaskRecord,
) -> Result<Option<Head>> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Some(head) = open_later_task(ledger, trust, record.round_settings).await? else {
            return Ok(None);
        };
        blobs.stores().apply_map(&head.map.value)?;
        if !record.has_ended {
            return Ok(Some(head));
        }
        // The log deleted the task while no record here followed it, so only the stores have its outcomes.
        let stored = match record.last_outcome {
            None => {
                // The first search fixes the task's last round, so it waits for a slow store.
                let (task, first_round) = (&head.trust.task, head.find_uncertified_round());
                (find_latest_certificate(blobs, task, first_round, !head.has_ended()).await?).latest
            }
            Some(_) => None,
        };
        let stored = stored.filter(|last| last.verify(&head.trust.task).is_ok());
        let transaction = head.build_end(record, stored.as_ref());
        let Some(transaction) = transaction else {
            return Ok(Some(head));
        };
        archive_last_outcomes(blobs, &head, record).await?;
        let _read_back = ledger.commit(transaction).await?;
    }
    Err(StateError::LedgerContended)
}

/// Archives the last outcome of an ended task, and deletes its checkpoints and expired results. The log
/// may then delete the task. `head` is the result of [`open_task`].
pub async fn archive_task(blobs: &BlobStore, head: &Head, record: &TaskRecord) -> Result<()> {
    archive_last_outcomes(blobs, head, record).await?;
    let store = CheckpointStore::new(blobs.stores().clone());
    for directory in [CHECKPOINTS, BATCHES, RESULTS, COMMITMENTS] {
        let is_obsolete = |name: &_| !can_expire(name) || !needs_repair(head, name);
        if let Err(error) = store.delete_where(directory, is_obsolete).await {
            tracing::debug!(%error, directory, "a store keeps blobs of an ended task");
        }
    }
    Ok(())
}

async fn archive_last_outcomes(blobs: &BlobStore, head: &Head, record: &TaskRecord) -> Result<()> {
    let recorded = head.last_certificate();
    let unrecorded = (record.last_outcome.iter())
        .filter(|last| recorded.is_none_or(|held| held.statement != last.statement));
    for certificate in recorded.into_iter().chain(unrecorded) {
        let directory = build_outcome_directory(certificate.statement.round());
        blobs.put(&directory, certificate.to_bytes().into()).await?;
    }
    Ok(())
}
