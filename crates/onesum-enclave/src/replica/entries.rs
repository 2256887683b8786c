//! Streams a round's certified batches into its accumulator.
//!
//! Both requests are compare-and-swap operations on the member set. Concurrent feeders of one list
//! therefore never undo each other's work: a request that lost a race only reports the progress.
//! An accumulator is a function of the member list alone, so it is never stored.

use std::sync::{Arc, Mutex, MutexGuard};

use onesum_protocol::{
    AppendError, BatchError, BatchSums, BatchView, MemberAccumulator, MemberSet, RoundNumber,
    TaskId,
};

use super::{Answer, Replica, SeedHolder};
use crate::message::{MAX_APPEND_BATCH_COUNT, MAX_APPEND_COUNT, Refusal, Reply};
use crate::workers::lock_mutex;
use crate::{WORKER_COUNT, Workers};

/// The round being finalized, and the one that is open meanwhile.
const ACCUMULATED_ROUND_COUNT: u64 = 2;

/// The fewest members for which a request uses one more thread, which needs sums of its own.
const MIN_MEMBERS_PER_THREAD: usize = 32;

/// One round's sums, or `None` while it has no member. No thread holds the lock while it opens seeds.
#[derive(Clone, Default)]
pub(super) struct SharedAccumulator(Arc<Mutex<Option<MemberAccumulator>>>);

impl SharedAccumulator {
    pub fn lock_sums(&self) -> MutexGuard<'_, Option<MemberAccumulator>> {
        lock_mutex(&self.0)
    }

    /// Adds all of `batches` if the accumulator holds `prefix`, or none of them.
    fn append_batches(
        &self,
        holder: SeedHolder,
        prefix: MemberSet,
        batches: Vec<BatchView>,
        workers: &Workers,
    ) -> Result<Reply, Refusal> {
        if let Some(progress) = check_prefix(self.lock_sums().as_ref(), prefix, &holder)? {
            return Ok(Reply::Progress(progress));
        }
        let holder = Arc::new(holder);
        let Some(batch_sums) = sum_batches(&holder, batches, workers)? else {
            return Ok(Reply::Progress(prefix));
        };
        let mut guard = self.lock_sums();
        if let Some(progress) = check_prefix(guard.as_ref(), prefix, &holder)? {
            return Ok(Reply::Progress(progress));
        }
        let mut sums = match guard.take() {
            Some(sums) => sums,
            None => MemberAccumulator::new(holder.round.clone(), holder.replica_index)
                .map_err(|error| refuse_batch(0, error))?,
        };
        let (result, progress) = (sums.add_sums(&batch_sums), sums.to_set());
        *guard = (progress.count > 0).then_some(sums);
        match result {
            Ok(()) => Ok(Reply::Progress(progress)),
            Err(AppendError::RepeatedDevice(device_id)) => Err(Refusal::DuplicateDevice(device_id)),
            Err(AppendError::TooManyMembers) => Err(Refusal::from_member_count(
                prefix.count + batch_sums.member_count() as u32,
                holder.round.task(),
            )),
            Err(error @ AppendError::OtherRound) => Err(refuse_batch(0, error)),
        }
    }
}

impl Replica {
    pub(super) fn append_entries(
        &mut self,
        task_id: TaskId,
        round: RoundNumber,
        prefix: MemberSet,
        batches: Vec<BatchView>,
    ) -> Result<Answer, Refusal> {
        self.require_seed_round(task_id, round, ACCUMULATED_ROUND_COUNT)?;
        Refusal::check_count("batches", batches.len(), MAX_APPEND_BATCH_COUNT)?;
        Refusal::check_count("members", count_members(&batches), MAX_APPEND_COUNT)?;
        let accumulator = (self.accumulators.entry((task_id, round)).or_default()).clone();
        let Some(first_batch) = batches.first() else {
            let progress = get_progress(accumulator.lock_sums().as_ref());
            return Ok(Answer::Reply(Reply::Progress(progress)));
        };
        let model_digest = first_batch.certificate.statement.model_digest;
        let holder = self.derive_holder(task_id, round, model_digest)?;
        let workers = self.workers.clone();
        Ok(Answer::Job(Box::new(move || {
            accumulator.append_batches(holder, prefix, batches, &workers)
        })))
    }

    pub(super) fn reset_entries(
        &mut self,
        task_id: TaskId,
        round: RoundNumber,
        expected: MemberSet,
    ) -> Result<Reply, Refusal> {
        self.require_seed_round(task_id, round, ACCUMULATED_ROUND_COUNT)?;
        let accumulator = self.accumulators.entry((task_id, round)).or_default();
        let mut guard = accumulator.lock_sums();
        guard.take_if(|sums| sums.to_set() == expected);
        Ok(Reply::Progress(get_progress(guard.as_ref())))
    }
}

pub(super) fn get_progress(sums: Option<&MemberAccumulator>) -> MemberSet {
    sums.map(MemberAccumulator::to_set).unwrap_or_default()
}

/// Returns the members of `sums` unless they are `prefix`. Their model must be that of `holder`.
fn check_prefix(
    sums: Option<&MemberAccumulator>,
    prefix: MemberSet,
    holder: &SeedHolder,
) -> Result<Option<MemberSet>, Refusal> {
    let progress = get_progress(sums);
    match sums.map(|sums| sums.round().model_digest()) {
        _ if progress != prefix => Ok(Some(progress)),
        Some(pinned) if pinned != holder.round.model_digest() => Err(Refusal::OtherModel(pinned)),
        _ => Ok(None),
    }
}

/// The sums of consecutive batches, or the indexes of their members whose seeds are missing.
#[derive(Default)]
struct PartialSums {
    sums: Option<BatchSums>,
    missing_indexes: Vec<u32>,
}

impl PartialSums {
    fn add_next(&mut self, next: Self) {
        self.missing_indexes.extend(next.missing_indexes);
        match (&mut self.sums, next.sums) {
            (Some(sums), Some(next_sums)) => sums.add_sums(&next_sums),
            (None, next_sums) => self.sums = next_sums,
            (_, None) => {}
        }
    }
}

/// Verifies `batches`, and sums their rows and seeds, on as many threads as they can occupy.
fn sum_batches(
    holder: &Arc<SeedHolder>,
    batches: Vec<BatchView>,
    workers: &Workers,
) -> Result<Option<BatchSums>, Refusal> {
    let members_per_thread =
        (count_members(&batches).div_ceil(WORKER_COUNT)).max(MIN_MEMBERS_PER_THREAD);
    let (mut groups, mut member_offset) = (Vec::<Vec<_>>::new(), 0);
    for (batch_index, batch) in batches.into_iter().enumerate() {
        let member_count = batch.members.len();
        groups.resize_with(member_offset / members_per_thread + 1, Vec::new);
        groups[member_offset / members_per_thread].push((batch_index, member_offset, batch));
        member_offset += member_count;
    }
    let build_job = |group: Vec<(usize, usize, BatchView)>| {
        let holder = Arc::clone(holder);
        move || {
            let mut total = PartialSums::default();
            for (batch_index, member_offset, batch) in group {
                total.add_next(sum_batch(&holder, &batch, batch_index, member_offset)?);
            }
            Ok::<_, Refusal>(total)
        }
    };
    let mut total = PartialSums::default();
    for result in workers.run_jobs(groups.into_iter().map(build_job).collect()) {
        total.add_next(result?);
    }
    if !total.missing_indexes.is_empty() {
        return Err(Refusal::NeedSeeds(total.missing_indexes));
    }
    Ok(total.sums)
}

fn sum_batch(
    holder: &SeedHolder,
    batch: &BatchView,
    batch_index: usize,
    member_offset: usize,
) -> Result<PartialSums, Refusal> {
    let mut partial = PartialSums::default();
    match batch.sum_batch(&holder.round, holder.replica_index, &holder.round_key) {
        Ok(sums) => partial.sums = Some(sums),
        Err(BatchError::NeedsSeeds(indexes)) => {
            let to_request_index = |index| (member_offset + usize::from(index)) as u32;
            partial.missing_indexes = indexes.into_iter().map(to_request_index).collect();
        }
        Err(error) => return Err(refuse_batch(batch_index, error)),
    }
    Ok(partial)
}

fn count_members(batches: &[BatchView]) -> usize {
    batches.iter().map(|batch| batch.members.len()).sum()
}

fn refuse_batch(batch_index: usize, reason: impl ToString) -> Refusal {
    Refusal::InvalidBatch {
        index: batch_index as u32,
        reason: reason.to_string(),
    }
}
