//! Feeds the view from one snapshot and one watch.
//!
//! A watch can lag, fall silent, or follow a history that a restore has discarded. So it never
//! makes the view count as current. Only a linearizable read of the ledger's position does, once the
//! watch has delivered that very commit. All requests that wait at a time share one such read.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use onesum_storage::{Ledger, LedgerError, MIN_LEDGER_RATE, Position, StoreSet};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::feed::TaskFeed;
use super::links::LedgerTrust;
use super::mirror::Mirror;
use super::view::LedgerView;
use crate::error::{LedgerMismatch, Result, StateError};
use crate::retry::{FailureLog, RETRY_INTERVAL};

/// The shortest time between two reads of the position. It bounds the load that requests cause.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(50);

/// A watch that is behind a read, and delivers nothing for this long plus that read's duration, is
/// opened again. The timeout doubles with each attempt, so that a slow link still makes progress.
/// A busy ledger delays all watches at once, and a shorter timeout would make it send everything twice.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(8);

/// The longest time for which arriving bytes excuse a silent watch. They may be those of other calls.
const MAX_DELIVERY_TIME: Duration = Duration::from_secs(600);

/// Keeps a [`LedgerView`] up to date.
pub struct LedgerFollower {
    /// The ledger to follow.
    pub ledger: Arc<dyn Ledger>,
    /// The commits and the position of `ledger`.
    pub feed: Arc<TaskFeed>,
    /// It gets each chain before the view does.
    pub trust: LedgerTrust,
    /// It gets each map before the view does.
    pub stores: StoreSet,
    /// The view to update.
    pub view: Arc<LedgerView>,
    /// Counts the reads and watches that are retried.
    pub failures: FailureLog,
}

/// What the watch and the reads of the position tell each other.
struct WatchProgress {
    /// The view's positions since the latest read began, in order. It is never empty.
    positions: watch::Sender<Vec<Position>>,
    stalls: watch::Sender<()>,
}

impl LedgerFollower {
    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        let mut mirror = Mirror::new(&self.trust, &self.stores, &self.view);
        loop {
            let started_at = Instant::now();
            match self.follow_history(&mut mirror).await {
                // The next snapshot shows whether a restore has undone anything in the view.
                Err(StateError::Ledger(error @ LedgerError::PositionLost)) => {
                    tracing::info!(%error, "reading a new snapshot of the ledger");
                    sleep_until(started_at + RETRY_INTERVAL).await;
                }
                Err(error) => self.handle_failure(started_at, error).await?,
                Ok(()) => {}
            }
        }
    }

    /// Applies a snapshot and all commits after it. Returns only after an error.
    async fn follow_history(&self, mirror: &mut Mirror<'_>) -> Result<()> {
        let read_at = Instant::now();
        let snapshot = self.ledger.read_snapshot(&mirror.list_prefixes()).await?;
        if !mirror.apply_snapshot(snapshot.records, read_at)? {
            return Err(StateError::EmptyLedger);
        }
        let progress = WatchProgress {
            positions: watch::Sender::new(vec![snapshot.position]),
            stalls: watch::Sender::new(()),
        };
        self.view.publish_version(snapshot.position.version);
        tokio::select! {
            biased;
            result = self.apply_commits(mirror, &progress) => result,
            result = self.serve_reads(&progress) => result,
        }
    }

    /// Opens the watch again whenever it fails or stalls. The reads report a ledger that is down.
    async fn apply_commits(&self, mirror: &mut Mirror<'_>, progress: &WatchProgress) -> Result<()> {
        loop {
            let (opened_at, mut stalls) = (Instant::now(), progress.stalls.subscribe());
            let mut commits = self.feed.watch(progress.get_position());
            loop {
                let next = tokio::select! {
                    biased;
                    next = commits.next() => next,
                    _ = stalls.changed() => None,
                };
                match next {
                    Some(Ok(commit)) => {
                        let position = commit.position;
                        if commit.changes.is_empty() {
                            self.view.skip_to_version(position.version);
                        } else {
                            mirror.apply_commit(commit).await?;
                            self.view.publish_version(position.version);
                        }
                        (progress.positions).send_modify(|positions| positions.push(position));
                    }
                    Some(Err(error @ (LedgerError::PositionLost | LedgerError::Replaced(_)))) => {
                        return Err(error.into());
                    }
                    Some(Err(error)) => {
                        self.failures.report_failure("watch", &error);
                        break;
                    }
                    None => break,
                }
            }
            drop(commits);
            sleep_until(opened_at + RETRY_INTERVAL).await;
        }
    }

    async fn serve_reads(&self, progress: &WatchProgress) -> Result<()> {
        // No read serves twice, and none that began before the snapshot ended.
        let mut attempted_at = Instant::now();
        loop {
            let since = self.view.wait_for_read_request().await.max(attempted_at);
            let started_at = Instant::now();
            let result = self.reach_current_position(progress, since).await;
            attempted_at = *result.as_ref().unwrap_or(&Instant::now());
            match result {
                Ok(read_at) => self.view.confirm_head(read_at),
                Err(error @ LedgerError::PositionLost) => return Err(error.into()),
                Err(error) => self.handle_failure(started_at, error.into()).await?,
            }
            sleep_until(started_at + MIN_READ_INTERVAL).await;
        }
    }

    /// Reads the ledger's position after `since`, and waits until the view has been at it. Returns the start
    /// of that read.
    async fn reach_current_position(
        &self,
        progress: &WatchProgress,
        since: Instant,
    ) -> Result<Instant, LedgerError> {
        // An intact ledger is at least where the view is now.
        (progress.positions).send_modify(|positions| drop(positions.drain(..positions.len() - 1)));
        let (started_at, min_version) = (Instant::now(), progress.get_position().version);
        let (mut read_at, mut target) = self.feed.read_position(since).await?;
        if read_at <= started_at && target.version < min_version {
            // Another task's read may precede the view, and so cannot show a restore.
            (read_at, target) = self.feed.read_position(Instant::now()).await?;
        }
        let mut stall_timeout = MIN_STALL_TIMEOUT + started_at.elapsed();
        let mut positions = progress.positions.subscribe();
        loop {
            let is_target = |position: &Position| position.commit_id == target.commit_id;
            if positions.borrow_and_update().iter().rev().any(is_target) {
                return Ok(read_at);
            }
            if progress.get_position().version >= target.version {
                return Err(LedgerError::PositionLost);
            }
            let start_bytes = self.ledger.count_received_bytes();
            if timeout(stall_timeout, positions.changed()).await.is_err() {
                // A large commit is arriving, which a new watch would receive from its first byte.
                let received_bytes = self
                    .ledger
                    .count_received_bytes()
                    .saturating_sub(start_bytes);
                if received_bytes >= stall_timeout.as_secs() * MIN_LEDGER_RATE
                    && read_at.elapsed() < MAX_DELIVERY_TIME
                {
                    continue;
                }
                progress.stalls.send_replace(());
                if stall_timeout >= MAX_STALL_TIMEOUT {
                    return Err(LedgerError::Timeout(stall_timeout));
                }
                stall_timeout *= 2;
            }
        }
    }

    async fn handle_failure(&self, read_at: Instant, error: StateError) -> Result<()> {
        let absence = match error {
            StateError::EmptyLedger => Some(LedgerMismatch::Unformatted),
            StateError::Ledger(LedgerError::Missing(_)) => Some(LedgerMismatch::MissingFile),
            _ => None,
        };
        self.view.publish_absence(read_at, absence);
        if let StateError::Ledger(error) = &error {
            self.view.publish_failure(error.clone());
        }
        self.failures.back_off("read ledger", error).await
    }
}

impl WatchProgress {
    fn get_position(&self) -> Position {
        *(self.positions.borrow().last()).expect("`positions` is never empty")
    }
}
