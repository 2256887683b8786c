//! Durable compare-and-swap registers, one per unfinished round and one for each task's ledger. Aggregators
//! interpret their values.
//!
//! A swap counts toward a quorum of one epoch. A peer that has given its status to a new member is in
//! that member's epoch, so it acknowledges no swap together with the process that was replaced.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, Hashable, Signed, TaskId};

use super::Replica;
use crate::message::{
    EpochId, LedgerMark, MAX_CREATED_MARK_BYTES, MAX_GROUPED_SWAP_COUNT, MAX_LEDGER_MARK_BYTES,
    Refusal, Reply, Watermark, WatermarkSwap,
};

impl Replica {
    pub(super) fn swap_watermark(
        &mut self,
        epoch: EpochId,
        mark_digest: Option<Digest>,
        expected: Option<Watermark>,
        new: Signed<Watermark>,
    ) -> Result<Option<Signed<Watermark>>, Refusal> {
        let Watermark { task_id, round, .. } = new.statement;
        self.require_voter(epoch)?;
        let (_, record) = self.require_round(task_id, round, DESCRIPTOR_LOOKAHEAD)?;
        // An activation replaces only the first task's mark, and it applies to all tasks.
        if let Some(mark) = self.state.ledger_marks.get(&self.tasks.first_task.id())
            && Some(mark.statement.digest()) != mark_digest
        {
            return Err(Refusal::OtherLedgerMark(Box::new(mark.clone())));
        }
        let held = record.watermarks.get(&round);
        if held.map(|held| held.statement) != expected || held == Some(&new) {
            return Ok(held.cloned());
        }
        (self.edit_task(task_id)?.watermarks).insert(round, new.clone());
        Ok(Some(new))
    }

    pub(super) fn swap_watermarks(&mut self, swaps: Vec<WatermarkSwap>) -> Result<Reply, Refusal> {
        Refusal::check_count("swaps", swaps.len(), MAX_GROUPED_SWAP_COUNT)?;
        let results = (swaps.into_iter())
            .map(|swap| self.swap_watermark(swap.epoch, swap.mark_digest, swap.expected, swap.new));
        Ok(Reply::Watermarks(results.collect()))
    }

    pub(super) fn swap_ledger_mark(
        &mut self,
        task_id: TaskId,
        epoch: EpochId,
        expected: Option<&LedgerMark>,
        new: Signed<LedgerMark>,
    ) -> Result<Reply, Refusal> {
        let length = new.statement.content.len();
        Refusal::check_count("bytes of content", length, self.get_max_mark_size(task_id))?;
        self.require_voter(epoch)?;
        if !self.require_member()?.1.tasks.contains_key(&task_id) {
            return Err(Refusal::UnknownTask);
        }
        let held = self.state.ledger_marks.get(&task_id);
        if held.map(|held| &held.statement) == expected && held != Some(&new) {
            self.state.ledger_marks.insert(task_id, new);
            self.is_changed = true;
        }
        Ok(Reply::LedgerMark(
            self.state.ledger_marks.get(&task_id).cloned(),
        ))
    }

    pub(super) fn get_max_mark_size(&self, task_id: TaskId) -> usize {
        match task_id == self.tasks.first_task.id() {
            true => MAX_LEDGER_MARK_BYTES,
            false => MAX_CREATED_MARK_BYTES,
        }
    }

    fn require_voter(&self, epoch: EpochId) -> Result<(), Refusal> {
        let own_epoch = EpochId::from_state(self.require_member()?.0);
        if own_epoch != epoch {
            return Err(Refusal::OtherEpoch(own_epoch));
        }
        (self.is_caught_up.then_some(())).ok_or(Refusal::NotCaughtUp)
    }
}
