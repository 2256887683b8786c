//! Decides when a commit starts, and which of the queued decisions it appends.

use std::collections::HashSet;
use std::sync::Arc;

use onesum_protocol::api::RefusalReason;
use onesum_protocol::{DeviceId, Round, RoundNumber};
use onesum_state::ledger::{LedgerView, RoundLog};
use onesum_storage::Version;
use tokio::time::{Instant, sleep_until};

use super::pacing::Pacing;
use super::queue::{CertifiedUploads, CommitQueue, Decision, PendingUpload, QueuedUpload};
use crate::announcements::Announcements;

/// The verdicts on uploads of one round, at most one for each device.
pub(super) struct Commit {
    pub log: Arc<RoundLog>,
    pub round: Round,
    pub started_at: Instant,
    /// That of each batch in `certified`.
    pub repair_fence: Option<Version>,
    pub certified: Vec<CertifiedUploads>,
    pub refused: Vec<QueuedUpload<RefusalReason>>,
}

pub(super) struct Selector<'a> {
    pub pacing: &'a Pacing,
    pub view: &'a LedgerView,
    pub announcements: &'a Announcements,
    pub queue: &'a CommitQueue,
}

impl Commit {
    /// Lists the certified uploads, in the order in which they become members.
    pub fn list_uploads(&self) -> impl Iterator<Item = &QueuedUpload> {
        (self.certified.iter()).flat_map(|certified| &certified.uploads)
    }
}

impl Selector<'_> {
    /// Waits until the next commit is due. It is not empty.
    pub async fn wait_for_commit(&self, last_started_at: Instant) -> Commit {
        loop {
            self.wait_until_due(last_started_at).await;
            let decisions = self.queue.take_decisions(self.pacing.get_batch_limit());
            match self.select_decisions(decisions) {
                Some(commit) if !(commit.certified.is_empty() && commit.refused.is_empty()) => {
                    return commit;
                }
                _ => {}
            }
        }
    }

    /// A commit is due one interval after the last, or after the last byte of any of its uploads. Slow
    /// replicas make every upload that old, so only a recertified one shortens the interval by over half.
    async fn wait_until_due(&self, last_started_at: Instant) {
        self.queue.wait_for_decided(1).await;
        let node_count = self.view.head().map_or(0, |head| head.nodes.len());
        let interval = self.pacing.compute_interval(node_count);
        let compute_due_time = |upload: &PendingUpload| match upload.is_recertified {
            true => upload.completed_at + interval,
            false => (upload.completed_at + interval).max(last_started_at + interval / 2),
        };
        loop {
            let upload_count = self.queue.count_decided_uploads();
            if upload_count >= self.pacing.urgent_length {
                return;
            }
            let due_at = (self.queue.find_earliest_time(compute_due_time).into_iter())
                .fold(last_started_at + interval, Instant::min);
            tokio::select! {
                biased;
                () = self.queue.wait_for_flush_request() => return,
                () = sleep_until(due_at) => return,
                () = self.queue.wait_for_decided(upload_count + 1) => {}
            }
        }
    }

    /// Answers the uploads that the log settles, and selects one per device up to `max_clients`. The
    /// others return to the queue, since the log does not settle them until this commit is in it.
    fn select_decisions(&self, decisions: Vec<Decision>) -> Option<Commit> {
        let number = decisions.first()?.round();
        let Some((log, round)) = find_open_round(self.view, self.announcements, number) else {
            for decision in decisions {
                match decision {
                    Decision::Certified(one) => {
                        one.uploads.into_iter().for_each(QueuedUpload::settle)
                    }
                    Decision::Refused(upload) => upload.settle(),
                }
            }
            return None;
        };
        let (mut certified, mut refused, mut deferred) = (Vec::new(), Vec::new(), Vec::new());
        let (mut device_ids, mut free_count) = (HashSet::<DeviceId>::new(), log.count_free_slots());
        let repair_fence = self.view.head().and_then(|head| head.repair_fence);
        for decision in decisions {
            match decision {
                Decision::Refused(upload) if log.is_settled(upload.device_id()) => upload.settle(),
                Decision::Refused(upload) if device_ids.insert(upload.device_id()) => {
                    refused.push(upload);
                }
                Decision::Refused(_) => deferred.push(decision),
                Decision::Certified(batch) => {
                    let Some(batch) = self.keep_if_admissible(&log, repair_fence, batch) else {
                        continue;
                    };
                    let list_ids = || batch.uploads.iter().map(QueuedUpload::device_id);
                    if batch.uploads.len() <= free_count
                        && !list_ids().any(|id| device_ids.contains(&id))
                    {
                        device_ids.extend(list_ids());
                        free_count -= batch.uploads.len();
                        certified.push(batch);
                    } else {
                        deferred.push(Decision::Certified(batch));
                    }
                }
            }
        }
        self.queue.requeue_decisions(deferred);
        Some(Commit {
            log,
            round,
            started_at: Instant::now(),
            repair_fence,
            certified,
            refused,
        })
    }

    /// Returns `batch` if `log` can take all of it, and it was certified after `repair_fence`. Otherwise its
    /// remaining uploads need a new certificate.
    fn keep_if_admissible(
        &self,
        log: &RoundLog,
        repair_fence: Option<Version>,
        batch: CertifiedUploads,
    ) -> Option<CertifiedUploads> {
        let batch = (self.queue).remove_uploads(
            batch,
            |upload| log.is_settled(upload.device_id()),
            QueuedUpload::settle,
        )?;
        if batch.uploads.len() <= log.count_free_slots() && batch.repair_fence == repair_fence {
            return Some(batch);
        }
        self.queue.requeue_uploads(batch.uploads);
        None
    }
}

/// Returns the log of round `number`, and the round with its model, unless it has closed.
pub(super) fn find_open_round(
    view: &LedgerView,
    announcements: &Announcements,
    number: RoundNumber,
) -> Option<(Arc<RoundLog>, Round)> {
    let (model, log) = (view.head()?.get_model(number), view.get_log(number).ok()?);
    let round = announcements.get(number)?.round.clone().with_model(model);
    (!log.is_complete()).then_some((log, round))
}
