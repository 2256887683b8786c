//! Streams a round's certified batches into its accumulator.
//!
//! Both requests are compare-and-swap operations on the member set. Concurrent feeders of one list
//! therefore never undo each other's work: a request that lost a race only reports the progress.
//! An accumulator is a function of the member list alone, so it is never stored.

use std::sync::Arc;

use onesum_protocol::{
    AppendError, BatchError, BatchSums, BatchView, Digest, MemberSet, RoundNumber, TaskId,
};

use super::accumulators::{Accumulator, AccumulatorState, SharedAccumulator, estimate_memory};
use super::{Answer, Replica, SeedHolder};
use crate::Workers;
use crate::device_set::DeviceTable;
use crate::memory_budget::JobMemory;
use crate::message::{MAX_APPEND_BATCH_COUNT, MAX_APPEND_COUNT, Refusal, Reply};

/// The round being finalized, and the one that is open meanwhile.
const ACCUMULATED_ROUND_COUNT: u64 = 2;

/// The threads of one request. Two threads' sums take as much memory as one thread's batch of proofs.
const MAX_THREAD_COUNT: usize = 2;

/// A request uses a second thread only if each has this many members.
const MIN_MEMBERS_PER_THREAD: usize = 32;

impl SharedAccumulator {
    /// Adds all of `batches` if the accumulator holds `prefix`, or none of them.
    fn append_batches(
        &self,
        holder: SeedHolder,
        prefix: MemberSet,
        batches: Vec<BatchView>,
        (workers, hash_key): (&Workers, Digest),
    ) -> Result<Reply, Refusal> {
        if let Some(progress) = check_prefix(&self.lock_state(), prefix, &holder)? {
            return Ok(Reply::Progress(progress));
        }
        let holder = Arc::new(holder);
        let Some(batch_sums) = sum_batches(&holder, batches, workers)? else {
            return Ok(Reply::Progress(prefix));
        };
        let mut state = self.lock_state();
        if let Some(progress) = check_prefix(&state, prefix, &holder)? {
            return Ok(Reply::Progress(progress));
        }
        let mut sums = match state.sums.take() {
            Some(sums) => sums,
            None => create_accumulator(&holder, hash_key)?,
        };
        let (result, progress) = (sums.add_sums(&batch_sums), sums.to_set());
        state.sums = (progress.count > 0).then_some(sums);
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
        is_closed: bool,
    ) -> Result<Answer, Refusal> {
        self.require_seed_round(task_id, round, ACCUMULATED_ROUND_COUNT)?;
        Refusal::check_count("batches", batches.len(), MAX_APPEND_BATCH_COUNT)?;
        Refusal::check_count("members", count_members(&batches), MAX_APPEND_COUNT)?;
        let progress = self.get_progress(task_id, round);
        let Some(first_batch) = batches.first().filter(|_| prefix == progress) else {
            return Ok(Answer::Reply(Reply::Progress(progress)));
        };
        let model_digest = first_batch.certificate.statement.model_digest;
        let holder = self.derive_holder(task_id, round, model_digest)?;
        let (workers, hash_key) = (self.workers.clone(), self.boot_nonce);
        let member_count = prefix.count as usize + count_members(&batches);
        let (sums_bytes, table_bytes) = estimate_memory(&holder.round, member_count);
        let accumulator = (self.accumulators).reserve_memory(
            (task_id, round),
            (sums_bytes + table_bytes, member_count),
            is_closed,
        )?;
        // Each thread expands seeds beside its sums. Then a growing table is copied, beside the total.
        let thread_count = count_threads(&batches);
        let memory = JobMemory {
            own_bytes: (2 * thread_count * sums_bytes).max(sums_bytes + table_bytes),
            checked_round: None,
        };
        Ok(Answer::from_job(memory, move || {
            accumulator.append_batches(holder, prefix, batches, (&workers, hash_key))
        }))
    }

    pub(super) fn reset_entries(
        &mut self,
        task_id: TaskId,
        round: RoundNumber,
        expected: MemberSet,
    ) -> Result<Reply, Refusal> {
        self.require_seed_round(task_id, round, ACCUMULATED_ROUND_COUNT)?;
        if self.get_progress(task_id, round) == expected {
            (self.accumulators).retain_rounds(|round_id| round_id != (task_id, round));
        }
        Ok(Reply::Progress(self.get_progress(task_id, round)))
    }

    fn get_progress(&self, task_id: TaskId, round: RoundNumber) -> MemberSet {
        let accumulator = self.accumulators.get((task_id, round));
        accumulator.map_or_else(MemberSet::default, |held| {
            get_progress(held.lock_state().sums.as_ref())
        })
    }
}

pub(super) fn get_progress(sums: Option<&Accumulator>) -> MemberSet {
    sums.map(Accumulator::to_set).unwrap_or_default()
}

fn create_accumulator(holder: &SeedHolder, hash_key: Digest) -> Result<Accumulator, Refusal> {
    let (round, max_clients) = (&holder.round, holder.round.task().parameters().max_clients);
    let device_ids = DeviceTable::new(max_clients as usize, hash_key);
    Accumulator::with_device_set(round.clone(), holder.replica_index, device_ids)
        .map_err(|error| refuse_batch(0, error))
}

/// Returns the members of `state` unless a job may append to `prefix`. Their model must be that of `holder`.
fn check_prefix(
    state: &AccumulatorState,
    prefix: MemberSet,
    holder: &SeedHolder,
) -> Result<Option<MemberSet>, Refusal> {
    let sums = state.sums.as_ref();
    let progress = get_progress(sums);
    match sums.map(|sums| sums.round().model_digest()) {
        _ if progress != prefix || state.is_evicted => Ok(Some(progress)),
        Some(pinned) if pinned != holder.round.model_digest() => Err(Refusal::OtherModel(pinned)),
        _ => Ok(None),
    }
}

/// A batch after its index in the request, and that of its first member.
type IndexedBatch = (usize, usize, BatchView);

/// Verifies `batches`, and sums their rows and seeds.
fn sum_batches(
    holder: &Arc<SeedHolder>,
    batches: Vec<BatchView>,
    workers: &Workers,
) -> Result<Option<BatchSums>, Refusal> {
    let thread_count = count_threads(&batches);
    let members_per_thread = count_members(&batches).div_ceil(thread_count).max(1);
    let (mut groups, mut member_offset) = (Vec::<Vec<_>>::new(), 0);
    for (batch_index, batch) in batches.into_iter().enumerate() {
        let member_count = batch.members.len();
        // A last batch without members starts at the offset after the last group.
        let group_index = (member_offset / members_per_thread).min(thread_count - 1);
        groups.resize_with(group_index + 1, Vec::new);
        groups[group_index].push((batch_index, member_offset, batch));
        member_offset += member_count;
    }
    let build_job = |group| {
        let holder = Arc::clone(holder);
        move || sum_group(&holder, group)
    };
    let (mut total, mut missing_indexes) = (None::<BatchSums>, Vec::new());
    for result in workers.run_jobs(groups.into_iter().map(build_job).collect()) {
        match (result, &mut total) {
            (Ok(sums), Some(total)) => total.add_sums(&sums),
            (Ok(sums), None) => total = Some(sums),
            (Err(Refusal::NeedSeeds(indexes)), _) => missing_indexes.extend(indexes),
            (Err(refusal), _) => return Err(refusal),
        }
    }
    require_seeds(missing_indexes).map(|()| total)
}

fn sum_group(holder: &SeedHolder, group: Vec<IndexedBatch>) -> Result<BatchSums, Refusal> {
    let mut sums = BatchSums::new(&holder.round, holder.replica_index)
        .map_err(|error| refuse_batch(0, error))?;
    let mut missing_indexes = Vec::new();
    for (batch_index, member_offset, batch) in group {
        match sums.add_batch(&batch, &holder.round_key, &holder.cache) {
            Ok(()) => {}
            Err(BatchError::NeedsSeeds(indexes)) => {
                let to_request_index = |index| (member_offset + usize::from(index)) as u32;
                missing_indexes.extend(indexes.into_iter().map(to_request_index));
            }
            Err(error) => return Err(refuse_batch(batch_index, error)),
        }
    }
    require_seeds(missing_indexes).map(|()| sums)
}

fn require_seeds(missing_indexes: Vec<u32>) -> Result<(), Refusal> {
    (missing_indexes.is_empty().then_some(())).ok_or(Refusal::NeedSeeds(missing_indexes))
}

fn count_threads(batches: &[BatchView]) -> usize {
    (count_members(batches) / MIN_MEMBERS_PER_THREAD).clamp(1, MAX_THREAD_COUNT)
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
