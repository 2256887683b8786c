//! Copies a task's retirement from the replicas' log to the ledger, where it takes effect at the next close.

use std::sync::Arc;

use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerView, RoundTimerRecord};
use onesum_state::retry::FailureLog;
use onesum_storage::{Ledger, Transaction};

use crate::error::Result;

pub(crate) struct RetirementFollower {
    pub has_models: bool,
    pub ledger: Arc<dyn Ledger>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub failures: FailureLog,
}

impl RetirementFollower {
    /// Runs until a fatal error.
    pub async fn run(&self) -> Result<()> {
        let mut states = self.quorum.subscribe_state();
        loop {
            states.mark_unchanged();
            let head = self.view.wait_for(|_| true).await;
            let Some(transaction) = self.plan_step(&head) else {
                tokio::select! {
                    biased;
                    _ = states.changed() => {}
                    _ = self.view.wait_for(|later| later.last_round != head.last_round) => {}
                }
                continue;
            };
            let commit = async {
                let status = self.ledger.commit(transaction).await?;
                self.view.wait_for_commit(status).await
            };
            if let Err(error) = commit.await {
                self.failures.back_off("retire", error).await?;
            }
        }
    }

    fn plan_step(&self, head: &Head) -> Option<Transaction> {
        if head.last_round.is_none() {
            let state = self.quorum.get_state()?;
            let last_round = state.state().tasks.get(&head.trust.task.id())?.last_round?;
            let is_of_epoch = state.state().recovery_count == head.links.count_recoveries();
            return is_of_epoch.then(|| head.build_retirement(last_round));
        }
        // No trainer may remain to give the open round its model.
        let round = head.open_round();
        (!head.is_after_end(round) && head.resolve_model(round, self.has_models).is_none()).then(
            || {
                head.build_close(
                    round.next(),
                    RoundTimerRecord::start(head.get_round_duration()),
                )
            },
        )
    }
}
