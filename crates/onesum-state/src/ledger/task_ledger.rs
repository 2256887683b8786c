//! Gives a task its own records in a ledger that it shares with the deployment's first task.
//!
//! The cluster map, the links and the revocations belong to the deployment, so their keys have no prefix.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use onesum_protocol::TaskId;
use onesum_storage::{
    Change, CommitStatus, CommitStream, Ledger, LedgerError, LedgerId, MemberHealth, Position,
    Record, Snapshot, Transaction,
};

use super::keys::SHARED_PREFIXES;

const LATER_TASK_PREFIX: &str = "tasks/";

/// Returns what precedes the ledger keys and blob directories of every task but the first.
///
/// A segment of a blob's directory is too short for the whole id, so it has the first 128 bits.
pub fn build_task_prefix(task_id: TaskId) -> String {
    format!("{LATER_TASK_PREFIX}{:.32}/", task_id.to_string())
}

/// The records of one task and those of its deployment, under the keys that the first task uses.
pub struct TaskLedger {
    inner: Arc<dyn Ledger>,
    prefix: String,
}

impl TaskLedger {
    /// Wraps the ledger of the first task.
    pub fn new(inner: Arc<dyn Ledger>, task_id: TaskId) -> Self {
        let prefix = build_task_prefix(task_id);
        Self { inner, prefix }
    }

    fn add_prefix(&self, key: &str) -> String {
        build_stored_key(&self.prefix, key)
    }

    /// Returns `None` for a key of another task.
    fn remove_prefix(&self, key: String) -> Option<String> {
        find_task_key(&self.prefix, &key).map(str::to_owned)
    }

    fn convert_record(&self, record: Record) -> Option<Record> {
        let key = self.remove_prefix(record.key)?;
        Some(Record { key, ..record })
    }

    /// Lists the disjoint prefixes of the stored keys that stand for those under `prefix`.
    fn expand_prefix(&self, prefix: &str) -> Vec<String> {
        let shared = (SHARED_PREFIXES.iter())
            .filter(|shared| !is_shared(prefix) && shared.starts_with(prefix));
        (shared.map(|shared| shared.to_string()))
            .chain([self.add_prefix(prefix)])
            .collect()
    }
}

/// Returns the key under which the task with `task_prefix` stores `key`.
pub(super) fn build_stored_key(task_prefix: &str, key: &str) -> String {
    match is_shared(key) {
        true => key.to_owned(),
        false => [task_prefix, key].concat(),
    }
}

/// Returns `stored_key` as the task with `task_prefix` spells it, unless it is another task's.
pub(super) fn find_task_key<'a>(task_prefix: &str, stored_key: &'a str) -> Option<&'a str> {
    match stored_key.starts_with(LATER_TASK_PREFIX) {
        true => (stored_key.strip_prefix(task_prefix)).filter(|_| !task_prefix.is_empty()),
        false => (task_prefix.is_empty() || is_shared(stored_key)).then_some(stored_key),
    }
}

fn is_shared(key: &str) -> bool {
    SHARED_PREFIXES.iter().any(|shared| key.starts_with(shared))
}

#[async_trait]
#[deny(
    clippy::missing_trait_methods,
    reason = "a default would bypass the ledger's own method"
)]
impl Ledger for TaskLedger {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        let record = self.inner.get(&self.add_prefix(key)).await?;
        Ok(record.and_then(|record| self.convert_record(record)))
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        let mut records = self.read_snapshot(&[prefix]).await?.records;
        records.retain(|record| record.key.as_str() >= start);
        Ok(records)
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        let mut keys = Vec::new();
        for prefix in self.expand_prefix(prefix) {
            let stored = self.inner.list_keys(&prefix, max_count).await?;
            keys.extend(stored.into_iter().filter_map(|key| self.remove_prefix(key)));
        }
        keys.sort();
        keys.truncate(max_count.get().into());
        Ok(keys)
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        let expanded = Vec::from_iter(prefixes.iter().flat_map(|one| self.expand_prefix(one)));
        let expanded = Vec::from_iter(expanded.iter().map(String::as_str));
        let Snapshot { position, records } = self.inner.read_snapshot(&expanded).await?;
        let records = records
            .into_iter()
            .filter_map(|one| self.convert_record(one));
        let mut records = Vec::from_iter(records);
        records.sort_by_cached_key(|record| {
            let index = prefixes.iter().position(|one| record.key.starts_with(one));
            (index, record.key.clone())
        });
        Ok(Snapshot { position, records })
    }

    /// It also yields the commits of other tasks, without changes, since they move the position.
    fn watch(&self, position: Position) -> CommitStream<'_> {
        let convert_change = |change: Change| {
            let key = self.remove_prefix(change.key)?;
            Some(Change { key, ..change })
        };
        let commits = self.inner.watch(position).map_ok(move |mut commit| {
            commit.changes = commit
                .changes
                .into_iter()
                .filter_map(convert_change)
                .collect();
            commit
        });
        commits.boxed()
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        (self
            .inner
            .commit(transaction.map_keys(|key| self.add_prefix(key))))
        .await
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        self.inner.read_id().await
    }

    fn count_received_bytes(&self) -> u64 {
        self.inner.count_received_bytes()
    }

    fn get_min_round_trip(&self) -> Duration {
        self.inner.get_min_round_trip()
    }

    async fn check_members(&self) -> Vec<MemberHealth> {
        self.inner.check_members().await
    }

    async fn move_leader(
        &self,
        leader_index: usize,
        successor_index: usize,
    ) -> Result<(), LedgerError> {
        self.inner.move_leader(leader_index, successor_index).await
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        self.inner.maintain().await
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::Digest;
    use onesum_storage::testing::MemoryLedger;

    use super::*;
    use crate::ledger::keys;

    async fn list_values(ledger: &dyn Ledger, prefix: &str) -> Vec<String> {
        let describe = |one: &Record| format!("{}={}", one.key, one.value.escape_ascii());
        Vec::from_iter(ledger.scan(prefix, "").await.unwrap().iter().map(describe))
    }

    #[tokio::test]
    async fn a_task_sees_its_own_records_and_the_shared_ones() {
        let first: Arc<dyn Ledger> = Arc::new(MemoryLedger::new());
        let [second, third] =
            [2, 3].map(|byte| TaskLedger::new(first.clone(), TaskId(Digest([byte; 32]))));
        let mut commits = second.watch(second.read_snapshot(&[]).await.unwrap().position);
        for (ledger, value) in [(&*first, "1"), (&second, "2"), (&third, "3")] {
            let write = (Transaction::new().require_absent(keys::CLOCK))
                .delete_prefix("rounds/")
                .put(keys::CLOCK, value)
                .put(keys::MAP, value)
                .put(keys::OUTCOME, value);
            assert_ne!(ledger.commit(write).await.unwrap(), CommitStatus::Conflict);
            let put = Transaction::new().put("rounds/1/abort", value);
            let _unconditional = ledger.commit(put).await.unwrap();
        }
        for (ledger, value) in [(&*first, "1"), (&second, "2"), (&third, "3")] {
            let expected = [
                format!("head/clock={value}"),
                "head/map=3".into(),
                format!("head/outcome={value}"),
            ];
            assert_eq!(list_values(ledger, keys::HEAD_PREFIX).await, expected);
            let expected = [format!("rounds/1/abort={value}")];
            assert_eq!(list_values(ledger, "rounds/").await, expected);
            let first_keys = ledger.list_keys("head/", 2.try_into().unwrap()).await;
            assert_eq!(first_keys.unwrap(), [keys::CLOCK, keys::MAP]);
        }
        let mut change_counts = Vec::new();
        for _ in 0..6 {
            change_counts.push(commits.next().await.unwrap().unwrap().changes.len());
        }
        assert_eq!(change_counts, [1, 0, 3, 1, 1, 0]);
    }
}
