//! Gives all tasks of a process one watch of the ledger, and lets them share their reads of its position.
//!
//! A task whose position the *backlog* lacks opens its own watch, so the ledger checks that position. The first
//! such task is the *publisher*, and appends each commit to the backlog. The others close their watches once the
//! backlog has their position. When the publisher closes its watch, every other task's stream ends too.
//!
//! A task gets every commit, in order, but is woken only for one that concerns it or for which a read waits.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use onesum_runtime::SharedCall;
use onesum_storage::{
    Change, Commit, CommitStatus, CommitStream, Ledger, LedgerError, Position, Transaction, Version,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::grouped_commits::GroupedCommits;
use super::task_ledger::{build_stored_key, find_task_key};

/// A task reads the backlog at least twice a second. One that falls behind it opens its own watch.
const MAX_BACKLOG_COUNT: usize = 4_096;
const MAX_BACKLOG_BYTES: usize = 8 << 20;

/// Each further task adds this to the shortest time between two reads of the position. Each small upload
/// waits for such a read, so many tasks together would otherwise read far more often than one busy task may.
const READ_INTERVAL_PER_TASK: Duration = Duration::from_micros(1_500);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);

/// A compaction keeps the history since the previous one, which a watch needs to reconnect.
const MIN_COMPACTION_INTERVAL: Duration = Duration::from_secs(15);

/// The commits and the position of one ledger, for one process.
pub struct LedgerFeed {
    ledger: Arc<dyn Ledger>,
    position_read: SharedCall<Result<Position, LedgerError>>,
    grouped_commits: GroupedCommits,
    state: Mutex<FeedState>,
}

#[derive(Default)]
struct FeedState {
    next_id: u64,
    readers: BTreeMap<u64, Reader>,
    /// The id of the publisher's stream, and its latest commits. The first has only a position.
    backlog: Option<(u64, VecDeque<Commit>)>,
    backlog_bytes: usize,
    /// The reader that last compacted the ledger, and when.
    last_compaction: Option<(u64, Instant)>,
}

struct Reader {
    key_prefix: String,
    /// The latest position that a read has returned to it.
    awaited_version: Option<Version>,
    wakeup: Arc<Notify>,
}

/// One task's part of a [`LedgerFeed`], under the keys that the first task uses.
pub struct TaskFeed {
    feed: Arc<LedgerFeed>,
    id: u64,
    key_prefix: String,
    wakeup: Arc<Notify>,
}

struct Subscription<'a> {
    task: &'a TaskFeed,
    id: u64,
    position: Position,
    source: Source<'a>,
}

enum Source<'a> {
    Unopened,
    Watch(CommitStream<'a>),
    Backlog,
    Ended,
}

impl LedgerFeed {
    /// Wraps the ledger of the first task.
    pub fn new(ledger: Arc<dyn Ledger>) -> Arc<Self> {
        Arc::new(Self {
            ledger,
            position_read: SharedCall::default(),
            grouped_commits: GroupedCommits::default(),
            state: Mutex::default(),
        })
    }

    /// Adds the task whose keys have `key_prefix`, which is empty for the first task.
    pub fn add_task(self: &Arc<Self>, key_prefix: String) -> Arc<TaskFeed> {
        let (mut state, wakeup) = (self.state.lock(), Arc::<Notify>::default());
        let id = state.allocate_id();
        let reader = Reader {
            key_prefix: key_prefix.clone(),
            awaited_version: None,
            wakeup: wakeup.clone(),
        };
        state.readers.insert(id, reader);
        Arc::new(TaskFeed {
            feed: Arc::clone(self),
            id,
            key_prefix,
            wakeup,
        })
    }
}

impl TaskFeed {
    /// Like [`Ledger::watch`]. Another task's commit has no changes, and may be yielded only after the next
    /// [`Self::read_position`]. The stream can end without an error.
    pub(super) fn watch(&self, position: Position) -> CommitStream<'_> {
        let subscription = Subscription {
            task: self,
            id: self.feed.state.lock().allocate_id(),
            position,
            source: Source::Unopened,
        };
        let commits = futures::stream::unfold(subscription, |mut subscription| async {
            Some((subscription.receive_commit().await?, subscription))
        });
        commits.boxed()
    }

    /// Returns the start and the result of a linearizable read that began after `since`.
    pub(super) async fn read_position(
        &self,
        since: Instant,
    ) -> Result<(Instant, Position), LedgerError> {
        let other_count = self.count_other_tasks();
        let ledger = Arc::clone(&self.feed.ledger);
        let read = async move { Ok(ledger.read_snapshot(&[]).await?.position) };
        let min_interval = (READ_INTERVAL_PER_TASK * other_count as u32).min(MAX_READ_INTERVAL);
        let (read_at, position) = (self
            .feed
            .position_read
            .call_since(since, min_interval, read))
        .await;
        let position = position?;
        if let Some(reader) = self.feed.state.lock().readers.get_mut(&self.id) {
            reader.awaited_version = Some(position.version);
        }
        self.wakeup.notify_one();
        Ok((read_at, position))
    }

    /// Counts the other tasks of the process.
    pub fn count_other_tasks(&self) -> usize {
        self.feed.state.lock().readers.len() - 1
    }

    /// Like [`Ledger::commit`], but shares a transaction with the other tasks that call this within a few
    /// milliseconds. `transaction` must be small, and write only this task's own keys.
    pub async fn commit_in_group(
        &self,
        transaction: Transaction,
    ) -> Result<CommitStatus, LedgerError> {
        let transaction = transaction.map_keys(|key| build_stored_key(&self.key_prefix, key));
        self.feed
            .grouped_commits
            .commit(&self.feed.ledger, transaction)
            .await
    }

    /// Calls [`Ledger::maintain`], unless another task of the process has done so recently.
    pub async fn maintain_ledger(&self) -> Result<(), LedgerError> {
        {
            let last = &mut self.feed.state.lock().last_compaction;
            if last.is_some_and(|(id, at)| id != self.id && at.elapsed() < MIN_COMPACTION_INTERVAL)
            {
                return Ok(());
            }
            *last = Some((self.id, Instant::now()));
        }
        self.feed.ledger.maintain().await
    }

    fn convert_commit(&self, commit: &Commit) -> Commit {
        let convert_change = |change: &Change| {
            Some(Change {
                key: find_task_key(&self.key_prefix, &change.key)?.to_owned(),
                value: change.value.clone(),
            })
        };
        Commit {
            position: commit.position,
            changes: commit.changes.iter().filter_map(convert_change).collect(),
        }
    }
}

impl Drop for TaskFeed {
    fn drop(&mut self) {
        self.feed.state.lock().readers.remove(&self.id);
    }
}

impl Subscription<'_> {
    async fn receive_commit(&mut self) -> Option<Result<Commit, LedgerError>> {
        let task = self.task;
        loop {
            let commit = match &mut self.source {
                Source::Ended => return None,
                Source::Unopened => {
                    self.source = match task.feed.state.lock().find_index(self.position) {
                        Some(_) => Source::Backlog,
                        None => Source::Watch(task.feed.ledger.watch(self.position)),
                    };
                    continue;
                }
                Source::Watch(commits) => match commits.next().await? {
                    Ok(commit) => self.publish_commit(commit),
                    Err(error) => {
                        self.source = Source::Ended;
                        return Some(Err(error));
                    }
                },
                Source::Backlog => {
                    let state = task.feed.state.lock();
                    let index = state.find_index(self.position)?;
                    let next = state.backlog.as_ref()?.1.get(index + 1);
                    next.map(|commit| task.convert_commit(commit))
                }
            };
            match commit {
                Some(commit) => {
                    self.position = commit.position;
                    return Some(Ok(commit));
                }
                None => task.wakeup.notified().await,
            }
        }
    }

    /// Takes the next commit of this stream's own watch. Returns `None` if the backlog will have it instead.
    fn publish_commit(&mut self, commit: Commit) -> Option<Commit> {
        let (own_commit, mut state) = (
            self.task.convert_commit(&commit),
            self.task.feed.state.lock(),
        );
        let start = Commit {
            position: self.position,
            changes: Vec::new(),
        };
        if state
            .backlog
            .get_or_insert_with(|| (self.id, [start].into()))
            .0
            == self.id
        {
            state.append_commit(commit);
        } else if state.find_index(self.position).is_some() {
            drop(state);
            self.source = Source::Backlog;
            // The backlog may already have the commit.
            self.task.wakeup.notify_one();
            return None;
        }
        Some(own_commit)
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut state = self.task.feed.state.lock();
        if state.backlog.take_if(|(id, _)| *id == self.id).is_some() {
            state.backlog_bytes = 0;
            (state.readers.values()).for_each(|reader| reader.wakeup.notify_one());
        }
    }
}

impl FeedState {
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// A restored ledger can have another commit of the same version, so the ids must be equal too.
    fn find_index(&self, position: Position) -> Option<usize> {
        let (_, commits) = self.backlog.as_ref()?;
        let index = commits.binary_search_by_key(&position.version, |one| one.position.version);
        index
            .ok()
            .filter(|&index| commits[index].position == position)
    }

    fn append_commit(&mut self, commit: Commit) {
        let Some((_, commits)) = &mut self.backlog else {
            return;
        };
        let previous_version = commits.back().map(|previous| previous.position.version);
        for reader in self.readers.values() {
            let is_own = |change: &Change| find_task_key(&reader.key_prefix, &change.key).is_some();
            if reader.awaited_version > previous_version || commit.changes.iter().any(is_own) {
                reader.wakeup.notify_one();
            }
        }
        self.backlog_bytes += measure_commit(&commit);
        commits.push_back(commit);
        let max_count = match self.readers.len() {
            1 => 1,
            _ => MAX_BACKLOG_COUNT,
        };
        while commits.len() > max_count
            || (self.backlog_bytes > MAX_BACKLOG_BYTES && commits.len() > 1)
        {
            self.backlog_bytes -= commits.pop_front().as_ref().map_or(0, measure_commit);
        }
    }
}

fn measure_commit(commit: &Commit) -> usize {
    let measure_change =
        |change: &Change| change.key.len() + change.value.as_ref().map_or(0, |value| value.len());
    commit.changes.iter().map(measure_change).sum()
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use onesum_storage::Transaction;
    use onesum_storage::testing::MemoryLedger;

    use super::*;

    async fn put_key(ledger: &dyn Ledger, key: &str) {
        let _unconditional = ledger
            .commit(Transaction::new().put(key, ""))
            .await
            .unwrap();
    }

    async fn receive_keys(commits: &mut CommitStream<'_>) -> Vec<String> {
        let commit = commits.next().await.unwrap().unwrap();
        Vec::from_iter(commit.changes.into_iter().map(|change| change.key))
    }

    #[tokio::test]
    async fn a_second_task_follows_the_watch_of_the_first_and_then_takes_its_place() {
        let ledger = Arc::new(MemoryLedger::new());
        let feed = LedgerFeed::new(ledger.clone());
        let [first, second] = ["", "tasks/2/"].map(|prefix| feed.add_task(prefix.into()));
        let (_, start) = first.read_position(Instant::now()).await.unwrap();
        let (mut first_commits, mut second_commits) = (first.watch(start), second.watch(start));
        for key in ["head/clock", "tasks/2/head/outcome", "head/map"] {
            put_key(&*ledger, key).await;
        }
        assert_eq!(receive_keys(&mut first_commits).await, ["head/clock"]);
        assert!(receive_keys(&mut second_commits).await.is_empty());
        assert!(
            poll!(second_commits.next()).is_pending(),
            "it has no watch of its own"
        );
        assert!(receive_keys(&mut first_commits).await.is_empty());
        assert_eq!(receive_keys(&mut second_commits).await, ["head/outcome"]);

        drop(first_commits);
        assert!(second_commits.next().await.is_none());
        let mut second_commits = second.watch(start);
        for expected in [&[][..], &["head/outcome"], &["head/map"]] {
            assert_eq!(receive_keys(&mut second_commits).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fifty_tasks_read_the_position_25_times_a_second() {
        let feed = LedgerFeed::new(Arc::new(MemoryLedger::new()));
        let reads = (0..50).map(|index| {
            let task = feed.add_task(format!("tasks/{index}/"));
            async move {
                tokio::time::sleep(Duration::from_millis(20 * index)).await;
                (task.read_position(Instant::now()).await.unwrap().0, task)
            }
        });
        let mut results = futures::future::join_all(reads).await;
        results.dedup_by_key(|(read_at, _)| *read_at);
        assert!(results.len() <= 26, "{} reads", results.len());
    }

    #[tokio::test]
    async fn a_position_of_a_discarded_history_does_not_continue_in_the_backlog() {
        let ledger = Arc::new(MemoryLedger::new());
        let feed = LedgerFeed::new(ledger.clone());
        let [first, second] = ["", "tasks/2/"].map(|prefix| feed.add_task(prefix.into()));
        let (snapshot, start) = (ledger.create_snapshot(), ledger.read_snapshot(&[]).await);
        put_key(&*ledger, "lost").await;
        let (_, lost) = second.read_position(Instant::now()).await.unwrap();
        ledger.restore_snapshot(&snapshot);
        let mut first_commits = first.watch(start.unwrap().position);
        for key in ["a", "b"] {
            put_key(&*ledger, key).await;
            assert_eq!(receive_keys(&mut first_commits).await, [key]);
        }
        let result = second.watch(lost).next().await;
        assert_eq!(result, Some(Err(LedgerError::PositionLost)));
    }
}
