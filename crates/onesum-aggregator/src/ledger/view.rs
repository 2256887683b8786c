//! This process's view of the ledger: the head, and the logs of unfinished rounds.
//!
//! The view may be stale, but it never goes back. Whatever must be current is a condition of a
//! transaction instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, ModelDigest, RoundNumber, Task};
use onesum_storage::Ledger;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::epochs::build_epoch_start;
use super::head::Head;
use super::records::Clock;
use super::round_log::RoundLog;
use crate::error::{AggregatorError, Result};

pub(crate) struct LedgerView {
    ledger: Arc<dyn Ledger>,
    task: Task,
    round_duration: Duration,
    /// Serializes refreshes, so that each reads a later snapshot than the one before.
    refresh_lock: tokio::sync::Mutex<()>,
    head: watch::Sender<Option<Arc<Head>>>,
    /// The pending round of `head`. Tens of thousands of requests wait for it, and must not be woken
    /// by every read.
    pending_round: watch::Sender<RoundNumber>,
    logs: Mutex<BTreeMap<RoundNumber, Arc<RoundLog>>>,
}

impl LedgerView {
    pub fn new(ledger: Arc<dyn Ledger>, task: &Task, round_duration: Duration) -> Self {
        Self {
            ledger,
            task: task.clone(),
            round_duration,
            refresh_lock: Default::default(),
            head: Default::default(),
            pending_round: watch::Sender::new(RoundNumber::FIRST),
            logs: Default::default(),
        }
    }

    /// The latest head, once the ledger has been read.
    pub fn head(&self) -> Option<Arc<Head>> {
        self.head.borrow().clone()
    }

    /// Waits until the latest head satisfies `predicate`.
    pub async fn wait_for(&self, predicate: impl Fn(&Head) -> bool) -> Arc<Head> {
        let mut receiver = self.head.subscribe();
        let head = receiver
            .wait_for(|head| head.as_deref().is_some_and(&predicate))
            .await;
        head.ok()
            .and_then(|head| head.clone())
            .expect("the sender is alive and the predicate saw a head")
    }

    /// Waits until the latest head shows the outcome of `round`.
    pub async fn wait_for_outcome(&self, round: RoundNumber) -> Arc<Head> {
        let mut receiver = self.pending_round.subscribe();
        drop(
            receiver
                .wait_for(|&pending_round| pending_round > round)
                .await,
        );
        self.wait_for(|head| head.pending_round() > round).await
    }

    /// Returns the log of a round that has opened and has no outcome.
    pub fn get_log(&self, round: RoundNumber) -> Result<Arc<RoundLog>> {
        self.logs
            .lock()
            .get(&round)
            .cloned()
            .ok_or(AggregatorError::RoundNotLoaded(round))
    }

    /// Brings the view up to every write that finished before this call.
    pub async fn refresh(&self) -> Result<Arc<Head>> {
        self.read_since(Instant::now()).await
    }

    /// Brings the view up to every write that finished before `time`. Concurrent callers share one
    /// read, so requests cannot multiply the ledger's load.
    pub async fn read_since(&self, time: Instant) -> Result<Arc<Head>> {
        // A read releases all of its waiters at once. If they took the lock in turn, thousands of
        // requests would delay the next read of the committer or the scheduler.
        let _guard = tokio::select! {
            biased;
            head = self.wait_for(|head| head.read_at > time) => return Ok(head),
            guard = self.refresh_lock.lock() => guard,
        };
        let head = self.read_head(self.head().as_deref()).await?;
        let head = Arc::new(self.catch_up_logs(head).await?);
        self.head.send_replace(Some(Arc::clone(&head)));
        (self.pending_round)
            .send_if_modified(|round| std::mem::replace(round, head.pending_round()) != *round);
        self.logs
            .lock()
            .retain(|&round, _| round >= head.pending_round());
        Ok(head)
    }

    /// Returns the model of `round`, which becomes `model` if it has none. Returns `None` if the
    /// round closed without one.
    pub async fn get_or_set_model(
        &self,
        round: RoundNumber,
        model: ModelDigest,
    ) -> Result<Option<ModelDigest>> {
        let mut head = self.wait_for(|_| true).await;
        while round >= head.open_round() && !head.models.contains_key(&round) {
            let put = Head::put_model(head.require_open_round(), round, model);
            let _read_back = self.ledger.commit(put).await?;
            head = self.refresh().await?;
        }
        Ok(head.find_model(round))
    }

    async fn read_head(&self, previous: Option<&Head>) -> Result<Head> {
        loop {
            match (Head::read(&*self.ledger, &self.task).await?, previous) {
                (Some(head), Some(previous)) if head.is_behind(previous) => {
                    return Err(AggregatorError::LedgerRewound);
                }
                (Some(head), _) => return Ok(head),
                (None, Some(_)) => return Err(AggregatorError::LedgerRewound),
                (None, None) => {
                    let clock = Clock::start(self.round_duration);
                    let _ = self
                        .ledger
                        .commit(build_epoch_start(None, &self.task, clock))
                        .await?;
                }
            }
        }
    }

    /// Reads the logs that `head` names, and returns a head under which all closed ones are complete.
    async fn catch_up_logs(&self, mut head: Head) -> Result<Head> {
        loop {
            let (logs, open_round) = (self.list_incomplete_logs(&head), head.open_round());
            let mut is_any_absent = false;
            let mut last_emptied_round = None;
            for log in &logs {
                let had_members = log.count_members() > 0;
                if !log.catch_up(&*self.ledger).await? {
                    is_any_absent = true;
                    last_emptied_round = last_emptied_round.max(had_members.then_some(log.round()));
                }
            }
            let closed_logs = || logs.iter().filter(|log| log.round() < open_round);
            if !is_any_absent && closed_logs().next().is_none() {
                return Ok(head);
            }
            // A log is deleted with its round's outcome. Only a head that still lacks the outcome
            // shows that the scan above read the log rather than its absence.
            let later = self.read_head(Some(&head)).await?;
            if last_emptied_round >= Some(later.pending_round()) {
                return Err(AggregatorError::LedgerRewound);
            }
            (closed_logs().filter(|log| log.round() >= later.pending_round()))
                .for_each(|log| log.mark_complete());
            if later.pending_round() == head.pending_round() {
                return Ok(head);
            }
            head = later;
        }
    }

    fn list_incomplete_logs(&self, head: &Head) -> Vec<Arc<RoundLog>> {
        // The open round is further ahead than this only while a lost ledger is being recovered.
        let closed_end = head
            .open_round()
            .min(head.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD));
        let rounds = (head.pending_round().0..closed_end.0)
            .map(RoundNumber)
            .chain([head.open_round()]);
        let mut logs = self.logs.lock();
        rounds
            .map(|round| {
                Arc::clone(logs.entry(round).or_insert_with(|| {
                    Arc::new(RoundLog::new(round, self.task.parameters().max_clients))
                }))
            })
            .filter(|log| !log.is_complete())
            .collect()
    }
}
