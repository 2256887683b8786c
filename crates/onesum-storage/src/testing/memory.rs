//! A ledger in memory. Clones share its contents.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use futures::{StreamExt, stream};
use tokio::sync::watch;

use crate::ledger::Operation;
use crate::ledger::history::CompactionMargin;
use crate::{
    Change, Commit, CommitId, CommitStatus, CommitStream, Ledger, LedgerError, LedgerId, Position,
    Record, Snapshot, Transaction, Version,
};

/// Gives unique commit ids, and leaves a simulation's random numbers as they are.
static COMMIT_COUNT: AtomicU64 = AtomicU64::new(0);

/// A [`Ledger`] in memory.
#[derive(Clone, Default)]
pub struct MemoryLedger {
    state: watch::Sender<LedgerState>,
    id: u64,
    compaction_margin: Arc<CompactionMargin>,
}

#[derive(Clone)]
struct LedgerState {
    records: BTreeMap<String, Record>,
    /// The commits since the last compaction, by version. It is never empty.
    history: BTreeMap<Version, Commit>,
}

impl MemoryLedger {
    /// Returns an empty ledger.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy of the current contents, like a backup. Its id is not this ledger's.
    pub fn create_snapshot(&self) -> Self {
        let snapshot = Self {
            id: self.id + 1,
            ..Self::default()
        };
        snapshot.restore_snapshot(self);
        snapshot
    }

    /// Replaces the contents with those of `snapshot`, and keeps the id. Later writes reuse versions,
    /// as they do in a restored database.
    pub fn restore_snapshot(&self, snapshot: &Self) {
        let restored = snapshot.state.borrow().clone();
        self.state.send_replace(restored);
    }

    async fn wait_for_commit(&self, position: Position) -> Result<Commit, LedgerError> {
        let mut receiver = self.state.subscribe();
        let state = receiver.wait_for(|state| state.get_position() != position);
        let state = state.await.expect("`self` holds the sender");
        let mut commits = state
            .history
            .range(position.version..)
            .map(|(_, commit)| commit);
        match (commits.next(), commits.next()) {
            (Some(last), Some(next)) if last.position == position => Ok(next.clone()),
            _ => Err(LedgerError::PositionLost),
        }
    }
}

impl Default for LedgerState {
    fn default() -> Self {
        let position = Position {
            version: Version(0),
            commit_id: CommitId::default(),
        };
        let changes = Vec::new();
        Self {
            records: BTreeMap::new(),
            history: [(position.version, Commit { position, changes })].into(),
        }
    }
}

impl LedgerState {
    fn get_position(&self) -> Position {
        let last = self.history.values().next_back();
        last.expect("the history is never empty").position
    }

    fn scan_records(&self, prefix: &str, start: &str) -> Vec<Record> {
        let records = self.records.range(start.max(prefix).to_owned()..);
        let records = records.take_while(|(key, _)| key.starts_with(prefix));
        records.map(|(_, record)| record.clone()).collect()
    }

    fn apply_transaction(&mut self, transaction: Transaction) -> CommitStatus {
        let get_version = |key| self.records.get(key).map(|record| record.version);
        if (transaction.conditions.iter())
            .any(|condition| get_version(&condition.key) != condition.version)
        {
            return CommitStatus::Conflict;
        }
        let version = Version(self.get_position().version.0 + 1);
        let mut changes = Vec::new();
        for operation in transaction.operations {
            if let Operation::Put { key, value } = operation {
                changes.push(Change {
                    key: key.clone(),
                    value: Some(value.clone()),
                });
                self.records.insert(
                    key.clone(),
                    Record {
                        key,
                        value,
                        version,
                    },
                );
            } else {
                self.records.retain(|key, _| {
                    let is_deleted = operation.writes_key(key);
                    changes.extend(is_deleted.then(|| Change {
                        key: key.clone(),
                        value: None,
                    }));
                    !is_deleted
                });
            }
        }
        let commit_id = CommitId((COMMIT_COUNT.fetch_add(1, Ordering::Relaxed) + 1).into());
        let position = Position { version, commit_id };
        self.history.insert(version, Commit { position, changes });
        CommitStatus::Applied(version)
    }
}

#[async_trait]
impl Ledger for MemoryLedger {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        Ok(self.state.borrow().records.get(key).cloned())
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        Ok(self.state.borrow().scan_records(prefix, start))
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        let records = self.state.borrow().scan_records(prefix, "").into_iter();
        Ok((records
            .take(max_count.get().into())
            .map(|record| record.key))
        .collect())
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        let state = self.state.borrow();
        let records = (prefixes.iter()).flat_map(|prefix| state.scan_records(prefix, ""));
        Ok(Snapshot {
            position: state.get_position(),
            records: records.collect(),
        })
    }

    fn watch(&self, position: Position) -> CommitStream<'_> {
        let commits = stream::try_unfold(position, async |position| {
            let commit = self.wait_for_commit(position).await?;
            let position = commit.position;
            Ok(Some((commit, position)))
        });
        commits.boxed()
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        transaction.validate()?;
        let mut status = CommitStatus::Conflict;
        (self.state).send_modify(|state| status = state.apply_transaction(transaction));
        Ok(status)
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        Ok(LedgerId::Memory(self.id))
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        self.state.send_modify(|state| {
            if let Some(version) = (self.compaction_margin).advance_to(state.get_position().version)
            {
                state.history = state.history.split_off(&version);
            }
        });
        Ok(())
    }
}
