//! Shares the addition of many checkpoints, which one node's link would take seconds to read.
//!
//! Each checkpoint is split into the same ranges. At the close, the nodes that committed last each
//! add one range of all checkpoints, store that sum and name it in the ledger. The finalizer reads
//! those sums, which together have the size of one checkpoint. It waits for none: until a range's sum
//! appears, it adds that range itself.
//!
//! No digest covers a range of a checkpoint. The unmasked total is checked against the members'
//! commitments. `journal/finalization-by-ranges.md` compares this with a tree.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use onesum_crypto::parallel::{add_checkpoint_range, add_to_range_sum};
use onesum_crypto::{CheckpointRange, MaskedSum, RangeSum};
use onesum_protocol::{Digest, Round};
use onesum_state::blobs::{build_range_directory, locate_checkpoint, locate_range_sum};
use onesum_state::ledger::{
    Checkpoint, Head, LedgerView, ProcessId, RangeRecord, RoundLog, read_range_records,
};
use onesum_state::retry::FailureLog;
use onesum_storage::{CheckpointStore, Ledger};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use super::checkpoints::{CONCURRENT_READ_COUNT, add_checkpoints, describe_error, fold_reads};
use crate::announcements::Announcements;
use crate::error::Result;
use crate::lease::Lease;

/// A node reads about as many bytes as this many checkpoints have. With no more than that, the
/// finalizer reads them whole.
const CHECKPOINTS_PER_RANGE: usize = 4;

/// More ranges would only add requests, since the stores' links then bound the addition.
const MAX_RANGE_COUNT: usize = 32;

/// Each range beyond the first two needs this many bytes in a checkpoint, to be worth its requests.
const MIN_RANGE_SIZE: usize = 512 << 10;

/// The time between the finalizer's reads of the range records.
const POLL_INTERVAL: Duration = Duration::from_millis(15);

#[derive(Clone)]
pub(crate) struct CheckpointAdder {
    pub process: ProcessId,
    pub ledger: Arc<dyn Ledger>,
    pub store: CheckpointStore,
}

/// The division of a closed round's addition. Every node computes the same one.
struct AdditionPlan<'a> {
    round: &'a Round,
    /// The process of each of the first adds the range with its index.
    checkpoints: Vec<Checkpoint>,
    ranges: Vec<CheckpointRange>,
}

impl<'a> AdditionPlan<'a> {
    /// Returns `None` if there are too few checkpoints to share.
    fn new(round: &'a Round, log: &RoundLog) -> Option<Self> {
        let (layout, checkpoints) = (round.task().layout(), log.list_checkpoints());
        let range_count = (checkpoints.len().div_ceil(CHECKPOINTS_PER_RANGE))
            .min(2 + MaskedSum::get_checkpoint_size(layout) / MIN_RANGE_SIZE)
            .min(MAX_RANGE_COUNT);
        let ranges = CheckpointRange::split(layout, range_count);
        (ranges.len() > 1).then_some(Self {
            round,
            checkpoints,
            ranges,
        })
    }

    fn find_range_index(&self, process: ProcessId) -> Option<usize> {
        let mut workers = self.checkpoints.iter().take(self.ranges.len());
        workers.position(|checkpoint| checkpoint.process == process)
    }
}

impl CheckpointAdder {
    /// Adds the checkpoints of `log` with the help of other nodes, if there are many.
    pub async fn add_by_ranges(&self, round: &Round, log: &RoundLog) -> Result<MaskedSum> {
        let Some(plan) = AdditionPlan::new(round, log) else {
            return add_checkpoints(&self.store, round, log).await;
        };
        let (records, local_addition) = (watch::Sender::default(), Mutex::new(()));
        let get_range_sum = async |index: usize| {
            // The lock is fair, so this node adds one range at a time, and its own first.
            let add_locally = async {
                let _guard = local_addition.lock().await;
                self.add_range(&plan, index).await
            };
            let range_sum = tokio::select! {
                biased;
                Some(range_sum) = self.fetch_range_sum(round, index, records.subscribe()) => range_sum,
                range_sum = add_locally => range_sum?,
            };
            Ok((plan.ranges[index].clone(), range_sum))
        };
        let own_index = plan.find_range_index(self.process).unwrap_or(0);
        let indices = (own_index..plan.ranges.len()).chain(0..own_index);
        let range_sums: FuturesUnordered<_> = indices.map(get_range_sum).collect();
        let parameters = round.to_parameters();
        let addition = fold_reads(
            round.number(),
            range_sums,
            move || MaskedSum::new(&parameters),
            |sum, (range, bytes): (_, Bytes)| add_checkpoint_range(sum, &range, &bytes),
        );
        tokio::select! {
            biased;
            sum = addition => sum,
            never = self.poll_range_records(round, &records) => match never {},
        }
    }

    /// Adds and stores the range of `log` that is this process's, if it has one.
    async fn add_own_range(&self, head: &Head, round: &Round, log: &RoundLog) -> Result<()> {
        if let Some(plan) = AdditionPlan::new(round, log)
            && let Some(index) = plan.find_range_index(self.process)
        {
            let range_sum = self.add_range(&plan, index).await?;
            let directory = build_range_directory(round.number(), index);
            let location = self.store.put(&directory, range_sum).await?.location;
            let record = RangeRecord {
                digest: Digest(location.name.digest),
                holder_ids: location.holders.0,
            };
            // A conflict means that the round has its outcome.
            let _ = (self.ledger.commit(head.build_range_record(index, &record))).await?;
        }
        Ok(())
    }

    async fn add_range(&self, plan: &AdditionPlan<'_>, index: usize) -> Result<Bytes> {
        let (number, parameters) = (plan.round.number(), plan.round.to_parameters());
        let range = plan.ranges[index].clone();
        let offsets = range.to_offsets();
        let read_range = async |checkpoint| {
            let location = locate_checkpoint(number, checkpoint);
            let read = self.store.get_range(&location, offsets.clone(), index);
            read.await.map_err(|error| describe_error(number, error))
        };
        // Each node starts at another checkpoint, or all would read from the same stores at a time.
        let mut reads = Vec::from_iter(plan.checkpoints.iter().copied().map(read_range));
        reads.rotate_left(index * plan.checkpoints.len() / plan.ranges.len());
        // These hold no more memory than as many whole checkpoints as the finalizer reads.
        let read_count = CONCURRENT_READ_COUNT * plan.ranges.len().min(2 * CONCURRENT_READ_COUNT);
        let sum = fold_reads(
            number,
            stream::iter(reads).buffer_unordered(read_count),
            move || RangeSum::new(&parameters, range),
            |sum, bytes| add_to_range_sum(sum, &bytes),
        );
        Ok(sum.await?.to_bytes().into())
    }

    /// Waits for another node's sum of a range. Returns `None` if that is unreadable.
    async fn fetch_range_sum(
        &self,
        round: &Round,
        index: usize,
        mut records: watch::Receiver<BTreeMap<usize, RangeRecord>>,
    ) -> Option<Bytes> {
        let has_record = records.wait_for(|records| records.contains_key(&index));
        let record = has_record.await.ok()?[&index];
        let location = locate_range_sum(round.number(), index, record);
        self.store.get(&location).await.ok()
    }

    async fn poll_range_records(
        &self,
        round: &Round,
        records: &watch::Sender<BTreeMap<usize, RangeRecord>>,
    ) -> Infallible {
        loop {
            // A failure only makes this node add more ranges itself.
            if let Ok(latest) = read_range_records(&*self.ledger, round.number()).await {
                records.send_replace(latest);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Adds this node's range of each closed round for the finalizer.
pub(crate) struct RangeWorker {
    pub adder: CheckpointAdder,
    pub finalizer_lease: Lease,
    pub view: Arc<LedgerView>,
    pub announcements: Arc<Announcements>,
    pub failures: FailureLog,
}

impl RangeWorker {
    /// Runs until a fatal error. It makes one attempt for each round, since the finalizer needs none.
    pub async fn run(self) -> Result<()> {
        loop {
            let head = self.view.wait_for(Head::can_finalize).await;
            tokio::select! {
                biased;
                _ = self.view.wait_for_outcome(head.pending_round()) => {}
                Err(error) = self.add_pending_range(&head) => {
                    self.failures.back_off("add range", error).await?;
                    self.view.wait_for_outcome(head.pending_round()).await;
                }
            }
        }
    }

    async fn add_pending_range(&self, head: &Head) -> Result<()> {
        let log = self.view.get_log(head.pending_round())?;
        if self.finalizer_lease.is_held(head) || !log.is_complete() {
            return Ok(());
        }
        let Some(announced) = self.announcements.get(log.round()) else {
            return Ok(());
        };
        let round = (announced.round.clone()).with_model(head.get_model(log.round()));
        if log.count_members() < round.task().parameters().min_member_count {
            return Ok(());
        }
        self.adder.add_own_range(head, &round, &log).await
    }
}
