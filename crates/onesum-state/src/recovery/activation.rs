//! Records at an activation which watermarks of the replaced ledgers can have led to an answer.
//!
//! An aggregator answers only on a watermark that a quorum has stored. A replica with the activation's mark
//! stores none of an earlier generation. So a quorum of such replicas holds all the evidence of those
//! generations, and any other watermark of theirs reached too few replicas, however late it arrives.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Document, TaskId};
use onesum_quorum::Status;
use onesum_storage::{Ledger, Transaction};

use super::marks::LedgerMarks;
use crate::error::Result;
use crate::ledger::{EarlierWatermarks, Head, TaskLedger, Versioned, keys};

impl LedgerMarks {
    /// Gives each task the [`EarlierWatermarks`] of the generation of `head`, unless it has them. `head` is the
    /// first task's, and a quorum of replicas must hold its mark.
    pub async fn record_earlier_watermarks(&self, head: &Head) -> Result<()> {
        let (first_task_id, generation) = (head.trust.task.id(), head.get_generation());
        if generation == 0 {
            return Ok(());
        }
        let has_current_mark = |status: &Status| {
            let marked = self.open_mark(&status.ledger_marks.get(&first_task_id).cloned());
            matches!(marked, Ok(Some(marked)) if marked.lineage.generation >= generation)
        };
        let statuses = self.quorum.fetch_voter_statuses(has_current_mark).await?;
        for &task_id in statuses[0].tasks.keys() {
            let task_ledger = TaskLedger::new(self.ledger.clone(), task_id);
            let ledger: &dyn Ledger = match task_id == first_task_id {
                true => &*self.ledger,
                false => &task_ledger,
            };
            let previous = (ledger.get(keys::EARLIER_WATERMARKS).await?)
                .map(|record| Versioned::<EarlierWatermarks>::decode(&record))
                .transpose()?
                .map(|record| record.value)
                .filter(|record| record.epoch_digest == head.links.epoch_digest);
            if previous
                .as_ref()
                .is_some_and(|record| record.generation >= generation)
            {
                continue;
            }
            if let Some(record) = build_record(head, task_id, &statuses, previous) {
                let write = Transaction::new().put(keys::EARLIER_WATERMARKS, record.to_bytes());
                let _unconditional = ledger.commit(write).await?;
            }
        }
        Ok(())
    }
}

/// Returns `None` if one of `statuses` lacks the task, or may come from a reverted disk.
fn build_record(
    head: &Head,
    task_id: TaskId,
    statuses: &[Status],
    previous: Option<EarlierWatermarks>,
) -> Option<EarlierWatermarks> {
    let generation = head.get_generation();
    let mut watermarks = Vec::from_iter(previous.iter().flat_map(|record| &record.watermarks));
    for status in statuses {
        let task = (status.tasks.get(&task_id)).filter(|task| task.unconfirmed_start.is_none())?;
        // A faulty replica can report any number.
        let held = task.watermarks.iter().take(DESCRIPTOR_LOOKAHEAD as usize);
        watermarks.extend(held.filter(|signed| {
            let watermark = &signed.statement;
            watermark.generation < generation
                && !previous.iter().any(|record| record.excludes(watermark))
        }));
    }
    // The minimum is at most the round of a replica that is not faulty.
    let pending_round = (statuses
        .iter()
        .map(|status| status.tasks[&task_id].next_round))
    .min()?;
    let mut record = EarlierWatermarks {
        epoch_digest: head.links.epoch_digest,
        generation,
        watermarks: Vec::new(),
    };
    for signed in watermarks {
        if signed.statement.round >= pending_round && !record.watermarks.contains(signed) {
            record.watermarks.push(signed.clone());
        }
    }
    Some(record)
}
