//! Keeps a signed summary of the ledger at the replicas, where a restore of storage cannot reach.
//!
//! A replica holds one such *ledger mark*, and replaces it only by compare-and-swap. It is replaced
//! only by the summary of a ledger that includes it. Its quorums are those of the watermarks.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_protocol::{
    Document, ModelDigest, QUORUM_SIZE, REPLICA_COUNT, RoundNumber, Signed, SigningKey, Trust,
};
use onesum_quorum::{LedgerMark, Quorum, QuorumError, ReplicaState};
use onesum_storage::{CommitStatus, Ledger, LedgerId, Transaction};
use tokio::sync::OnceCell;

use super::summary::LedgerSummary;
use crate::error::{AggregatorError, LedgerMismatch, Result};
use crate::ledger::{Head, Lineage};

/// Swaps in a row that may lose to other writers before an attempt fails.
const MAX_SWAP_COUNT: usize = 8;

/// What the replicas that answered hold, by replica index.
pub(crate) type HeldMarks = BTreeMap<u8, Option<Signed<LedgerMark>>>;

pub(crate) struct LedgerMarks {
    trust: Trust,
    receipt_key: SigningKey,
    quorum: Quorum,
    ledger: Arc<dyn Ledger>,
    ledger_id: OnceCell<LedgerId>,
}

/// What [`LedgerAdmin::adopt_ledger`](crate::LedgerAdmin::adopt_ledger) does if the ledger lacks acknowledged revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostRevocations {
    /// It fails with [`AggregatorError::RevocationsLost`].
    Refuse,
    /// It goes on without them.
    Accept,
}

impl LedgerMarks {
    pub fn new(
        trust: Trust,
        receipt_key: SigningKey,
        quorum: Quorum,
        ledger: Arc<dyn Ledger>,
    ) -> Self {
        Self {
            trust,
            receipt_key,
            quorum,
            ledger,
            ledger_id: OnceCell::new(),
        }
    }

    /// Whether `head` includes all of `marks`. If not, it may only be older than they are.
    pub async fn is_included_in(&self, marks: &HeldMarks, head: &Head) -> Result<bool> {
        let lost_models = self.find_lost_models(&self.summarize(head).await?, head, marks);
        Ok(lost_models.is_ok_and(|models| models.is_empty()))
    }

    /// Returns a head that includes `marks`, after writing the models that the ledger has lost.
    /// Any other difference is an [`AggregatorError::LedgerMismatch`].
    pub async fn reconcile_ledger(&self, marks: &HeldMarks) -> Result<Head> {
        loop {
            let head = self.read_head().await?;
            let lost_models = self.find_lost_models(&self.summarize(&head).await?, &head, marks)?;
            if lost_models.is_empty() {
                return Ok(head);
            }
            let transaction = put_models(head.require_open_round(), &lost_models);
            if self.ledger.commit(transaction).await? != CommitStatus::Conflict {
                let rounds: Vec<_> = lost_models.keys().map(|round| round.0).collect();
                tracing::warn!(
                    ?rounds,
                    "restored the model assignments that the ledger had lost"
                );
            }
        }
    }

    /// Returns once [`QUORUM_SIZE`] replicas hold a mark that includes `head`.
    pub async fn persist_head(&self, head: &Head) -> Result<()> {
        let marks = self.fetch_marks().await?;
        // No replica is written for a ledger that another replica's mark excludes.
        let current = self
            .summarize(&self.reconcile_ledger(&marks).await?)
            .await?;
        let target = self.summarize(head).await?;
        let mut writes: FuturesUnordered<_> = (0..REPLICA_COUNT as u8)
            .map(|index| self.update_replica(index, &marks, current.clone(), &target))
            .collect();
        let (mut holder_count, mut last_error) = (0, None);
        while let Some(result) = writes.next().await {
            match result {
                Ok(()) if holder_count + 1 == QUORUM_SIZE => return Ok(()),
                Ok(()) => holder_count += 1,
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.expect("a write failed, since fewer than a quorum succeeded"))
    }

    /// Writes a mark to each replica in `marks` whose own does not include `head`.
    pub async fn repair_marks(&self, marks: &HeldMarks, head: &Head) -> Result<()> {
        let target = self.summarize(head).await?;
        for (&index, held) in marks {
            if !(self.open_mark(held)).is_some_and(|marked| marked.includes(&target)) {
                let current = self.summarize(&self.reconcile_ledger(marks).await?).await?;
                self.update_replica(index, marks, current, &target).await?;
            }
        }
        Ok(())
    }

    /// Makes this ledger the task's, unless it is that already, and thereby excludes every other.
    /// The ledger holds at least the first `revocation_count` revocations. Returns whether it changed.
    pub async fn adopt_ledger(
        &self,
        revocation_count: u64,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        let mut is_adopted = false;
        loop {
            let marks = self.fetch_marks().await?;
            let result = match self.reconcile_ledger(&marks).await {
                // After a recovery, no mark counts the revoke commands that a backup has added.
                Ok(head) if head.get_lineage().revocation_count < revocation_count => {
                    let lineage = Lineage {
                        revocation_count,
                        ..head.get_lineage()
                    };
                    let change = head.build_lineage_change(lineage);
                    let _read_back = self.ledger.commit(change).await?;
                    continue;
                }
                Ok(head) => self.persist_head(&head).await,
                Err(error) => Err(error),
            };
            if !matches!(result, Err(AggregatorError::LedgerMismatch(_))) {
                return result.map(|()| is_adopted);
            }
            // The mismatch may be with the one replica that `marks` lacks.
            let states = (0..).zip(self.quorum.probe_replicas().await);
            let mut marks = marks;
            marks
                .extend(states.filter_map(|(index, state)| Some((index, state.ok()?.ledger_mark))));
            let head = self.read_head().await?;
            let adoption =
                self.build_adoption(&head, &marks, revocation_count, lost_revocations)?;
            is_adopted |= self.ledger.commit(adoption).await? != CommitStatus::Conflict;
        }
    }

    pub async fn fetch_marks(&self) -> Result<HeldMarks> {
        let states = self.quorum.fetch_replica_states(QUORUM_SIZE).await?;
        Ok(collect_marks(
            states.iter().map(|(index, state)| (*index, state)),
        ))
    }

    /// Builds the transaction that begins a generation above that of every mark, with their models.
    fn build_adoption(
        &self,
        head: &Head,
        marks: &HeldMarks,
        revocation_count: u64,
        lost_revocations: LostRevocations,
    ) -> Result<Transaction> {
        let summaries: Vec<_> = marks
            .values()
            .filter_map(|held| self.open_mark(held))
            .collect();
        let own = head.get_lineage();
        let lineages = || summaries.iter().map(|marked| marked.lineage);
        let generation = lineages().fold(own.generation, |max, next| max.max(next.generation));
        let held_count = own.revocation_count.max(revocation_count);
        let marked_count = lineages().fold(held_count, |max, next| max.max(next.revocation_count));
        if marked_count > held_count && lost_revocations == LostRevocations::Refuse {
            return Err(AggregatorError::RevocationsLost(marked_count - held_count));
        }
        let first_round = (summaries.iter().map(|marked| marked.pending_round))
            .fold(head.open_round(), RoundNumber::max);
        let mut models = BTreeMap::new();
        for marked in &summaries {
            models.extend(marked.models.range(first_round..));
        }
        models.retain(|round, _| !head.models.contains_key(round));
        let lineage = Lineage {
            generation: generation.saturating_add(1),
            revocation_count: marked_count,
        };
        Ok(put_models(head.build_lineage_change(lineage), &models))
    }

    /// Gives one replica a mark that includes `target`. `current` is a ledger that includes `marks`.
    async fn update_replica(
        &self,
        replica_index: u8,
        marks: &HeldMarks,
        mut current: LedgerSummary,
        target: &LedgerSummary,
    ) -> Result<()> {
        let mut marks = marks.clone();
        let mut held = marks.get(&replica_index).cloned().flatten();
        for _ in 0..MAX_SWAP_COUNT {
            // A mark of an earlier receipt key is replaced, since the trust file may drop that key.
            let is_own =
                (held.iter()).any(|held| held.verify(&[self.receipt_key.public_key()]).is_ok());
            if is_own && (self.open_mark(&held)).is_some_and(|marked| marked.includes(target)) {
                return Ok(());
            }
            if !current.includes(target) {
                return Err(AggregatorError::LedgerRewound);
            }
            let (expected, new) = (
                held.map(|held| held.statement),
                self.sign_mark(&current, &marks),
            );
            let swap = self
                .quorum
                .swap_ledger_mark(replica_index, expected, new.clone());
            held = swap.await.map_err(|error| QuorumError::NoQuorum {
                failures: vec![(replica_index, error)],
            })?;
            if held.as_ref() == Some(&new) {
                return Ok(());
            }
            marks.insert(replica_index, held.clone());
            current = self
                .summarize(&self.reconcile_ledger(&marks).await?)
                .await?;
        }
        Err(AggregatorError::MarkContended(replica_index))
    }

    /// The sequence number exceeds those of `marks`, so that an empty replica adopts this mark.
    fn sign_mark(&self, summary: &LedgerSummary, marks: &HeldMarks) -> Signed<LedgerMark> {
        let authentic_marks = marks.values().filter(|held| self.open_mark(held).is_some());
        let sequences = authentic_marks
            .flatten()
            .map(|held| held.statement.sequence);
        let mark = LedgerMark {
            task_digest: self.trust.task.digest(),
            sequence: sequences.max().unwrap_or(0).saturating_add(1),
            content: summary.to_bytes(),
        };
        Signed::sign(mark, &self.receipt_key)
    }

    /// Returns the summary in `held`, if an aggregator of this epoch signed it.
    fn open_mark(&self, held: &Option<Signed<LedgerMark>>) -> Option<LedgerSummary> {
        let mark = held.as_ref()?.verify(&self.trust.receipt_keys).ok()?;
        (LedgerSummary::from_bytes(&mark.content).ok())
            .filter(|_| mark.task_digest == self.trust.task.digest())
    }

    fn find_lost_models(
        &self,
        summary: &LedgerSummary,
        head: &Head,
        marks: &HeldMarks,
    ) -> Result<BTreeMap<RoundNumber, ModelDigest>, LedgerMismatch> {
        let mut lost_models = BTreeMap::new();
        for marked in marks.values().filter_map(|held| self.open_mark(held)) {
            lost_models.extend(summary.find_lost_models(&marked, head.open_round())?);
        }
        Ok(lost_models)
    }

    async fn summarize(&self, head: &Head) -> Result<LedgerSummary> {
        let ledger_id = self.ledger_id.get_or_try_init(|| self.ledger.read_id());
        Ok(LedgerSummary::new(ledger_id.await?.clone(), head))
    }

    async fn read_head(&self) -> Result<Head> {
        (Head::read(&*self.ledger, &self.trust.task).await?).ok_or(AggregatorError::EmptyLedger)
    }
}

pub(super) fn collect_marks<'a>(states: impl Iterator<Item = (u8, &'a ReplicaState)>) -> HeldMarks {
    (states.map(|(index, state)| (index, state.ledger_mark.clone()))).collect()
}

fn put_models(
    transaction: Transaction,
    models: &BTreeMap<RoundNumber, ModelDigest>,
) -> Transaction {
    (models.iter()).fold(transaction, |transaction, (&round, &model)| {
        Head::put_model(transaction, round, model)
    })
}
