//! Keeps devices out of an open round that cannot be published, because the stores have lost a checkpoint or a batch file.
//!
//! No node takes an upload meanwhile. A process that still runs [writes its checkpoint
//! again](super::running_sum::RunningSum::keep_checkpoint). Otherwise the round closes, and its abort still
//! waits for the operator.
//!
//! No process can write a batch file again. A round has many, so they are checked only after evidence of a loss.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use onesum_protocol::RoundNumber;
use onesum_state::blobs::{locate_batch_file, locate_checkpoint};
use onesum_state::ledger::{Head, LedgerView, ProcessId, build_clock_after_close};
use onesum_state::retry::FailureLog;
use onesum_storage::{
    BackendError, BlobError, CheckpointLocation, CheckpointStore, CommitStatus, Ledger,
};
use tokio::time::{Instant, timeout};

use crate::batches::CONCURRENT_READ_COUNT;
use crate::checkpoint_health::CheckpointHealth;
use crate::error::Result;

/// The time between two checks of a checkpoint, by its process and by the leader.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The same while a checkpoint is lost.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// How long every store must lack a checkpoint before its round closes. It outlasts [`CHECK_INTERVAL`].
const CLOSE_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct CheckpointMonitor {
    pub process: ProcessId,
    pub ledger: Arc<dyn Ledger>,
    pub store: CheckpointStore,
    pub view: Arc<LedgerView>,
    pub health: Arc<CheckpointHealth>,
    pub failures: FailureLog,
}

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    /// Its holders lack it or have another disk, and some store did not answer.
    AtHolders,
    Everywhere,
}

impl CheckpointMonitor {
    /// Runs until a fatal error. The ledger must have been compared with the replicas before.
    pub async fn run(self) -> Result<()> {
        let mut absent_since = None;
        loop {
            let head = self.view.wait_for(|_| true).await;
            self.health.apply_notice(&head);
            let is_known_intact = self.health.find_result(&head) == Some(true);
            if (!is_known_intact || head.is_led_by(self.process))
                && let Err(error) = self.check_round(&head, &mut absent_since).await
            {
                self.failures.back_off("checkpoint check", error).await?;
            }
            let interval = match self.health.find_result(&head) {
                Some(true) => CHECK_INTERVAL,
                _ => RECHECK_INTERVAL,
            };
            let change = self.view.wait_for(|later| {
                (later.map.version, later.loss_notice) != (head.map.version, head.loss_notice)
            });
            let _ = timeout(interval, change).await;
        }
    }

    /// `absent_since` has a blob that every store has lacked at each check since that time.
    async fn check_round(
        &self,
        head: &Head,
        absent_since: &mut Option<(CheckpointLocation, Instant)>,
    ) -> Result<()> {
        let locations = self.list_checkpoints(head);
        let results = join_all(locations.iter().map(|one| self.find_loss(one))).await;
        let mut losses = Vec::from_iter(
            (locations.into_iter().zip(results)).filter_map(|(one, loss)| Some((one, loss?))),
        );
        let mut current = None;
        if !losses.is_empty() {
            // A process deletes its checkpoint once the log names a later one.
            let later = current.insert(self.view.refresh().await?);
            let needed = self.list_checkpoints(later);
            losses.retain(|(location, _)| needed.contains(location));
        }
        let (round, mut min_delay) = (head.open_round(), CLOSE_DELAY);
        if !losses.is_empty() {
            self.health.report_loss(round);
        } else if self.health.is_suspect(round) {
            match self.find_lost_batch_file(round).await {
                Some(loss) => {
                    let later = self.view.refresh().await?;
                    if later.open_round() == round {
                        // Until they restart, the replicas may be able to release the round from memory.
                        (current, min_delay) = (Some(later), Duration::ZERO);
                        losses.push(loss);
                    }
                }
                None => self.health.clear_loss(round),
            }
        }
        *self.health.last_check.lock() = Some((Arc::clone(&head.map.value), losses.is_empty()));
        losses.retain(|(_, loss)| *loss == Loss::Everywhere);
        absent_since.take_if(|(earlier, _)| losses.iter().all(|(location, _)| location != earlier));
        let (Some(head), Some((location, _))) = (current, losses.pop()) else {
            return Ok(());
        };
        (self
            .health
            .announce_loss(&*self.ledger, &head, round, &location.name))
        .await?;
        let (location, since) = absent_since.get_or_insert((location, Instant::now()));
        if since.elapsed() >= self.choose_close_delay(&head, min_delay)? {
            let close = head.build_close(head.open_round().next(), build_clock_after_close(&head));
            if self.ledger.commit(close).await? != CommitStatus::Conflict {
                tracing::error!(
                    round = %head.open_round(),
                    blob = %location.name,
                    "closed the round, because no store has one of its checkpoints or batch files"
                );
            }
        }
        Ok(())
    }

    /// The close aborts a round that is under its minimum. Unless a command has changed the stores since,
    /// they may only be running on earlier copies of their disks, so the operator gets a round's time.
    fn choose_close_delay(&self, head: &Head, min_delay: Duration) -> Result<Duration> {
        let log = self.view.get_log(head.open_round())?;
        let is_under_minimum = log.count_members() < head.get_open_parameters().min_member_count;
        Ok(
            match is_under_minimum && log.get_last_version() > Some(head.map.version) {
                true => head.get_round_duration().max(CLOSE_DELAY),
                false => min_delay,
            },
        )
    }

    fn list_checkpoints(&self, head: &Head) -> Vec<CheckpointLocation> {
        let round = head.open_round();
        let checkpoints =
            (self.view.get_log(round).into_iter()).flat_map(|log| log.list_checkpoints());
        Vec::from_iter(checkpoints.map(|one| locate_checkpoint(round, one)))
    }

    /// Returns the first lost batch file of `round`, in log order.
    async fn find_lost_batch_file(&self, round: RoundNumber) -> Option<(CheckpointLocation, Loss)> {
        let commits = self.view.get_log(round).ok()?.list_commits();
        let checks = stream::iter(commits).map(|commit| async move {
            let location = locate_batch_file(round, &commit);
            let loss = self.find_loss(&location).await?;
            Some((location, loss))
        });
        (checks
            .buffered(CONCURRENT_READ_COUNT)
            .filter_map(ready)
            .next())
        .await
    }

    /// A holder that is merely down is no loss.
    async fn find_loss(&self, location: &CheckpointLocation) -> Option<Loss> {
        match self.store.get_range(location, 0..1, 0).await.err()? {
            BlobError::NotFound(_) => Some(Loss::Everywhere),
            BlobError::Unavailable(failures) => (failures.iter())
                .filter(|failure| location.holders.0.contains(&Some(failure.id.0)))
                .all(|failure| {
                    matches!(
                        failure.error,
                        BackendError::Missing | BackendError::WrongLabel(_)
                    )
                })
                .then_some(Loss::AtHolders),
            _ => None,
        }
    }
}
