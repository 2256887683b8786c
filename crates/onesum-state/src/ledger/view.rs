//! This process's view of the ledger: the head, and the logs of unfinished rounds.
//!
//! The view may be stale, but it never goes back. Whatever must be current is a condition of a
//! transaction instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::Task;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_storage::{CommitStatus, LedgerError, Version};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::head::Head;
use super::round_log::RoundLog;
use crate::error::{LedgerMismatch, Result, StateError};

/// How long a caller waits for the watch to deliver a write before it has the ledger read.
const WATCH_DELAY: Duration = Duration::from_millis(100);

/// A [`LedgerFollower`](super::LedgerFollower) must run to keep it up to date.
pub struct LedgerView {
    task: Task,
    head: watch::Sender<Option<Arc<Head>>>,
    /// Changes with each head and each read. A read wakes only its receivers, not those of `head`.
    head_updates: watch::Sender<()>,
    /// The pending round of `head`. Tens of thousands of requests wait for it, and must not be woken
    /// by every change.
    pending_round: watch::Sender<RoundNumber>,
    logs: Mutex<BTreeMap<RoundNumber, Arc<RoundLog>>>,
    /// The version of the latest commit that the head and the logs show.
    version: watch::Sender<Option<Version>>,
    /// The latest time after which a caller has requested a read.
    read_request: watch::Sender<Option<Instant>>,
    /// The latest failure of such a read.
    read_failure: watch::Sender<Option<LedgerError>>,
    /// When the latest read began and why it found no ledger, if it found none.
    absence: watch::Sender<Option<(Instant, LedgerMismatch)>>,
    /// The version of the latest clock record that this process failed to replace, and when it first tried.
    clock_failure: Mutex<Option<(Version, Instant)>>,
}

impl LedgerView {
    /// Returns a view without a head. Each round's log admits up to its `max_clients` in `task`.
    pub fn new(task: Task) -> Self {
        Self {
            task,
            head: Default::default(),
            head_updates: Default::default(),
            pending_round: watch::Sender::new(RoundNumber::FIRST),
            logs: Default::default(),
            version: Default::default(),
            read_request: Default::default(),
            read_failure: Default::default(),
            absence: Default::default(),
            clock_failure: Default::default(),
        }
    }

    /// The latest head, once the ledger has been read.
    pub fn head(&self) -> Option<Arc<Head>> {
        self.head.borrow().clone()
    }

    /// Returns why there has been no head so far, if the ledger is empty or its file is missing.
    pub fn explain_absence(&self) -> Option<LedgerMismatch> {
        let (_, absence) = self.absence.borrow().clone()?;
        self.head().is_none().then_some(absence)
    }

    /// Waits until [`Self::explain_absence`] reports nothing that was read before this call.
    pub async fn refresh_absence(&self) {
        let (called_at, mut absences) = (Instant::now(), self.absence.subscribe());
        let is_current = |absence: &Option<(Instant, _)>| {
            (absence.as_ref()).is_none_or(|(read_at, _)| *read_at >= called_at)
        };
        tokio::select! {
            biased;
            _ = self.wait_for(|_| true) => {}
            _ = absences.wait_for(is_current) => {}
        }
    }

    /// Waits until the latest head satisfies `predicate`. A read that changes only `read_at` does not call it again.
    pub async fn wait_for(&self, predicate: impl Fn(&Head) -> bool) -> Arc<Head> {
        let mut receiver = self.head.subscribe();
        let head = receiver
            .wait_for(|head| head.as_deref().is_some_and(&predicate))
            .await;
        head.ok()
            .and_then(|head| head.clone())
            .expect("the sender is alive and the predicate saw a head")
    }

    /// Like [`Self::wait_for`], but also calls `predicate` after each read of the ledger.
    pub async fn wait_for_update(&self, predicate: impl Fn(&Head) -> bool) -> Arc<Head> {
        let mut updates = self.head_updates.subscribe();
        loop {
            if let Some(head) = self.head().filter(|head| predicate(head)) {
                return head;
            }
            // This fails only if the sender is dropped, and `self` holds it.
            let _ = updates.changed().await;
        }
    }

    /// Calls `find_value` with the latest head after each commit of this task, until it returns a value. Unlike
    /// the predicate of [`Self::wait_for`], it may depend on the logs.
    pub async fn wait_for_value<T>(&self, find_value: impl Fn(&Arc<Head>) -> Option<T>) -> T {
        let mut versions = self.version.subscribe();
        loop {
            if let Some(value) = self.head().as_ref().and_then(&find_value) {
                return value;
            }
            // This fails only if the sender is dropped, and `self` holds it.
            let _ = versions.changed().await;
        }
    }

    /// Waits for another head than `head`. One follows each change under `head/`, each announcement
    /// and each read.
    pub async fn wait_for_next_head(&self, head: &Arc<Head>) -> Arc<Head> {
        (self.wait_for_update(|later| !std::ptr::eq(later, &**head))).await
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

    /// Whether the view has a head in which `round` takes uploads.
    pub fn is_round_open(&self, round: RoundNumber) -> bool {
        self.head().is_some_and(|head| head.open_round() == round)
    }

    /// Notes that a write, which began at `started_at`, failed to replace the clock of `head`.
    pub fn record_clock_failure(&self, head: &Head, started_at: Instant) {
        let mut failure = self.clock_failure.lock();
        failure.take_if(|(version, _)| *version != head.clock.version);
        failure.get_or_insert((head.clock.version, started_at));
    }

    /// Returns for how long this process has failed to write the clock, and no other has written it.
    pub fn measure_write_outage(&self) -> Duration {
        let latest_version = self.head().map(|head| head.clock.version);
        (self.clock_failure.lock())
            .filter(|&(version, _)| Some(version) == latest_version)
            .map_or(Duration::ZERO, |(_, started_at)| started_at.elapsed())
    }

    /// Returns the log of a round that has opened and has no outcome.
    pub fn get_log(&self, round: RoundNumber) -> Result<Arc<RoundLog>> {
        self.logs
            .lock()
            .get(&round)
            .cloned()
            .ok_or(StateError::RoundNotLoaded(round))
    }

    /// Lists the view's logs of `first_round` and later rounds, in ascending order.
    pub fn list_logs_from(&self, first_round: RoundNumber) -> Vec<Arc<RoundLog>> {
        let logs = self.logs.lock();
        (logs.range(first_round..).map(|(_, log)| Arc::clone(log))).collect()
    }

    /// Brings the view up to every write that finished before this call.
    pub async fn refresh(&self) -> Result<Arc<Head>> {
        self.read_since(Instant::now()).await
    }

    /// Like [`Self::refresh`], unless the view was current less than `max_age` ago.
    pub async fn refresh_if_older(&self, max_age: Duration) -> Result<Arc<Head>> {
        match self.head().filter(|head| head.read_at.elapsed() < max_age) {
            Some(head) => Ok(head),
            // Another task's recent read may then serve.
            None => self.read_since(Instant::now() - max_age / 2).await,
        }
    }

    /// Brings the view up to every write that finished before `time`. Callers share rate-limited
    /// reads, so requests cannot multiply the ledger's load.
    pub async fn read_since(&self, time: Instant) -> Result<Arc<Head>> {
        let mut failures = self.read_failure.subscribe();
        self.read_request.send_if_modified(|latest| {
            std::mem::replace(latest, Some(time).max(*latest)) < Some(time)
        });
        let failure = async {
            let _ = failures.changed().await;
            failures.borrow().clone()
        };
        tokio::select! {
            biased;
            head = self.wait_for_update(|head| head.read_at > time) => Ok(head),
            Some(error) = failure => Err(error.into()),
        }
    }

    /// Brings the view up to a write that has finished. That takes no read if the watch soon makes
    /// `is_visible` true.
    pub async fn wait_for_write(&self, is_visible: impl Fn() -> bool) -> Result<Arc<Head>> {
        let requested_at = Instant::now();
        let delivery = self.wait_for_value(|head| is_visible().then(|| Arc::clone(head)));
        match timeout(WATCH_DELAY, delivery).await {
            Ok(head) => Ok(head),
            Err(_) => self.read_since(requested_at).await,
        }
    }

    /// Brings the view up to the commit that returned `status`, or to the write that it conflicted with.
    ///
    /// If the ledger was restored, a version can belong to two commits. So only [`Self::refresh`]
    /// shows that the commit had no effect.
    pub async fn wait_for_commit(&self, status: CommitStatus) -> Result<Arc<Head>> {
        match status {
            CommitStatus::Applied(version) => {
                (self.wait_for_write(|| *self.version.borrow() >= Some(version))).await
            }
            CommitStatus::Conflict => self.refresh().await,
        }
    }
}

/// The follower's side.
impl LedgerView {
    /// Returns once a read that begins now would serve a caller of [`Self::read_since`], with that caller's time.
    pub(crate) async fn wait_for_read_request(&self) -> Instant {
        let read_at = self.head().map(|head| head.read_at);
        let mut requests = self.read_request.subscribe();
        let request = requests.wait_for(|&time| time.is_some() && time >= read_at);
        let time = (request.await.ok().and_then(|time| *time)).unwrap_or_else(Instant::now);
        // The clock may not have advanced since the request.
        if time >= Instant::now() {
            sleep_until(time + Duration::from_nanos(1)).await;
        }
        time
    }

    pub(crate) fn get_or_create_log(&self, round: RoundNumber) -> Arc<RoundLog> {
        let create_log = || {
            Arc::new(RoundLog::new(
                round,
                self.task.for_round(round).parameters().max_clients,
            ))
        };
        Arc::clone(self.logs.lock().entry(round).or_insert_with(create_log))
    }

    /// The logs must hold every record that precedes `head`.
    pub(crate) fn publish_head(&self, head: Head) {
        let (pending_round, open_round) = (head.pending_round(), head.open_round());
        // The open round is further ahead than this only while a lost ledger is being recovered.
        let closed_end = open_round.min(pending_round.advance_by(DESCRIPTOR_LOOKAHEAD));
        for round in (pending_round.0..closed_end.0).chain([open_round.0]) {
            self.get_or_create_log(RoundNumber(round));
        }
        // A snapshot can skip a round's last records together with its outcome, so a finished
        // round's log does not become complete.
        (self.list_logs_from(pending_round).iter())
            .filter(|log| log.round() < open_round)
            .for_each(|log| log.mark_complete());
        self.head.send_replace(Some(Arc::new(head)));
        self.head_updates.send_replace(());
        (self.pending_round)
            .send_if_modified(|round| std::mem::replace(round, pending_round) != pending_round);
        self.logs.lock().retain(|&round, _| round >= pending_round);
    }

    /// Notes that the view holds every write that had finished at `read_at`.
    pub(crate) fn confirm_head(&self, read_at: Instant) {
        self.head.send_if_modified(|head| {
            if let Some(head) = head {
                Arc::make_mut(head).read_at = read_at;
            }
            false
        });
        self.head_updates.send_replace(());
    }

    /// Like [`Self::publish_version`], for a commit without changes of this task. It wakes no caller.
    pub(crate) fn skip_to_version(&self, version: Version) {
        self.version.send_if_modified(|held| {
            *held = Some(version);
            false
        });
    }

    pub(crate) fn publish_version(&self, version: Version) {
        self.version.send_replace(Some(version));
    }

    pub(crate) fn publish_absence(&self, read_at: Instant, absence: Option<LedgerMismatch>) {
        (self.absence).send_replace(absence.map(|absence| (read_at, absence)));
    }

    pub(crate) fn publish_failure(&self, error: LedgerError) {
        self.read_failure.send_replace(Some(error));
    }
}
