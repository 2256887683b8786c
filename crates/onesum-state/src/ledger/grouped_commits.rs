//! Commits small writes of several tasks in one transaction. The ledger's cost is per transaction, not per key.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_runtime::GroupedCall;
use onesum_storage::{CommitStatus, Ledger, LedgerError, Transaction};

/// How long the first transaction of a group waits for others.
const GROUPING_DELAY: Duration = Duration::from_millis(5);

type CommitResult = Result<CommitStatus, LedgerError>;

/// The group that has not been sent yet.
#[derive(Default)]
pub(super) struct GroupedCommits(GroupedCall<Transaction, CommitResult>);

impl GroupedCommits {
    /// Like [`Ledger::commit`]. No concurrent caller may write a key that `transaction` writes or requires.
    pub async fn commit(&self, ledger: &Arc<dyn Ledger>, transaction: Transaction) -> CommitResult {
        let group_ledger = Arc::clone(ledger);
        let send_group = |group| commit_group(group_ledger, group);
        match (self
            .0
            .send_request(transaction.clone(), GROUPING_DELAY, send_group))
        .await
        {
            // The group had no effect, perhaps for the conflict of another task.
            Some(Ok(CommitStatus::Conflict)) => ledger.commit(transaction).await,
            Some(result) => result,
            None => Err(LedgerError::Unavailable("the process is stopping".into())),
        }
    }
}

/// Commits `group` in as few transactions as the ledger's limit allows.
async fn commit_group(ledger: Arc<dyn Ledger>, group: Vec<Transaction>) -> Vec<CommitResult> {
    let mut parts: Vec<(Transaction, usize)> = Vec::new();
    for transaction in group {
        match parts.last_mut() {
            Some((part, caller_count)) if part.has_room_for(&transaction) => {
                part.append(transaction);
                *caller_count += 1;
            }
            _ => parts.push((transaction, 1)),
        }
    }
    let commit_part = async |(part, caller_count)| vec![ledger.commit(part).await; caller_count];
    join_all(parts.into_iter().map(commit_part)).await.concat()
}

#[cfg(test)]
mod tests {
    use onesum_storage::testing::MemoryLedger;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_share_transactions_and_a_conflict_fails_only_its_own() {
        let (ledger, commits) = (
            Arc::new(MemoryLedger::new()) as _,
            GroupedCommits::default(),
        );
        let create_key = |key: u32| {
            let put = Transaction::new()
                .require_absent(key.to_string())
                .put(key.to_string(), "");
            commits.commit(&ledger, put)
        };
        let mut statuses = join_all((0..64).map(create_key)).await;
        statuses.dedup();
        assert!(matches!(
            statuses[..],
            [Ok(CommitStatus::Applied(_)), Ok(CommitStatus::Applied(_))]
        ));
        let statuses = join_all([63, 64].map(create_key)).await;
        assert!(matches!(
            statuses[..],
            [Ok(CommitStatus::Conflict), Ok(CommitStatus::Applied(_))]
        ));
    }
}
