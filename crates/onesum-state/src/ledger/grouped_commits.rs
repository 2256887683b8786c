//! Commits small writes of several tasks in one transaction. The ledger's cost is per transaction, not per key.

use std::sync::Arc;
use std::time::Duration;

use onesum_storage::{CommitStatus, Ledger, LedgerError, Transaction};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// How long the first transaction of a group waits for others.
const GROUPING_DELAY: Duration = Duration::from_millis(5);

type CommitResult = Result<CommitStatus, LedgerError>;
type WaitingCommit = (Transaction, oneshot::Sender<CommitResult>);

/// The group that has not been sent yet.
#[derive(Default)]
pub(super) struct GroupedCommits(Arc<Mutex<Vec<WaitingCommit>>>);

impl GroupedCommits {
    /// Like [`Ledger::commit`]. No other caller may write a key of `transaction`.
    pub async fn commit(&self, ledger: &Arc<dyn Ledger>, transaction: Transaction) -> CommitResult {
        let (sender, receiver) = oneshot::channel();
        {
            let mut pending = self.0.lock();
            if pending.is_empty() {
                tokio::spawn(Self(self.0.clone()).send_pending(ledger.clone()));
            }
            pending.push((transaction.clone(), sender));
        }
        match receiver.await {
            // The group had no effect, perhaps for the conflict of another task.
            Ok(Ok(CommitStatus::Conflict)) => ledger.commit(transaction).await,
            Ok(result) => result,
            Err(_) => Err(LedgerError::Unavailable("the process is stopping".into())),
        }
    }

    async fn send_pending(self, ledger: Arc<dyn Ledger>) {
        sleep(GROUPING_DELAY).await;
        let mut groups: Vec<(Transaction, Vec<_>)> = Vec::new();
        for (transaction, sender) in std::mem::take(&mut *self.0.lock()) {
            match groups.last_mut() {
                Some((group, senders)) if group.has_room_for(&transaction) => {
                    group.append(transaction);
                    senders.push(sender);
                }
                _ => groups.push((transaction, vec![sender])),
            }
        }
        let send_group = async |(group, senders): (_, Vec<oneshot::Sender<_>>)| {
            let result = ledger.commit(group).await;
            for sender in senders {
                let _caller_may_be_gone = sender.send(result.clone());
            }
        };
        futures::future::join_all(groups.into_iter().map(send_group)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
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
