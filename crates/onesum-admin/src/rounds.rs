//! `onesum close`, `abort` and `confirm`, which let a round go on.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_state::StateError;
use onesum_state::ledger::{Head, build_clock_after_close, run_transaction};
use onesum_storage::CommitStatus;

use crate::VerifiedLedger;
use crate::error::{AdminError, Result};
use crate::verified_ledger::MAX_ATTEMPT_COUNT;

impl VerifiedLedger<'_> {
    /// Closes `round` before its deadline, unless it is closed. The next round also gets the remaining
    /// time, so that no later deadline moves earlier.
    pub async fn close_round(&self, round: RoundNumber) -> Result<()> {
        let plan_close = |head: Arc<Head>| async move {
            let open_round = head.open_round();
            if head.is_after_end(round) {
                return Err(AdminError::TaskEnded(self.admin.task_name().into()));
            }
            if round > open_round {
                return Err(AdminError::NotOpened { round, open_round });
            }
            let clock = build_clock_after_close(&head);
            Ok((round == open_round).then(|| head.build_close(round.next(), clock)))
        };
        (run_transaction(&*self.marks.ledger, &self.marks.trust, plan_close).await).map(drop)
    }

    /// Permits a public abort of a closed round whose checkpoints are lost. If the finalizer can
    /// read them after all, it publishes the round instead.
    pub async fn abort_round(&self, round: RoundNumber) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.read_head().await?;
            if !(head.pending_round()..head.open_round()).contains(&round) {
                return Err(AdminError::NotAbortable(round));
            }
            let request = head.build_abort_request(round);
            if self.marks.ledger.commit(request).await? != CommitStatus::Conflict {
                return Ok(());
            }
        }
        Err(StateError::LedgerContended.into())
    }

    /// Like [`Self::confirm_replicas`], for the first task and every other that has not ended.
    pub async fn confirm_all_tasks(&self) -> Result<()> {
        self.confirm_replicas().await?;
        let records = onesum_state::catalogue::read_records(self.admin.get_ledger()).await?;
        for record in records
            .values()
            .filter(|record| !record.has_ended && !record.is_first_task())
        {
            let task = self.admin.connect_task(record).await?;
            task.verify_ledger().await?.confirm_replicas().await?;
        }
        Ok(())
    }

    /// States that no replica's disk was reverted, so that this task's decisions need not wait for uploads.
    pub async fn confirm_replicas(&self) -> Result<()> {
        let quorum = &self.marks.quorum;
        let mut states =
            BTreeMap::from_iter(quorum.fetch_replica_states(quorum.quorum_size()).await?);
        // A replica that stays unconfirmed would be needed as soon as another is down.
        let probed = (0..).zip(quorum.probe_replicas().await);
        states.extend(probed.filter_map(|(index, state)| Some((index, state.ok()?))));
        let starts: Vec<_> = (states.iter())
            .filter_map(|(index, state)| Some((*index, state.unconfirmed_start?)))
            .collect();
        Ok(quorum.confirm_states(&starts).await?)
    }
}
