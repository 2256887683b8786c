//! One node's periodic work on storage: garbage collection, repair, scrubbing and compaction.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use onesum_protocol::RoundNumber;
use onesum_quorum::Quorum;
use onesum_state::blobs::{
    BATCHES, CHECKPOINTS, COMMITMENTS, RESULTS, build_outcome_directory,
    build_outcome_group_directory, build_round_directory, is_expired_commitment_page,
    list_group_directories, list_outcome_groups, locate_checkpoint, needs_repair, parse_round,
};
use onesum_state::ledger::{
    Duty, Head, LedgerView, TaskFeed, delete_finished_round, delete_refusals,
};
use onesum_state::recovery::{LedgerMarks, archive_log_state};
use onesum_state::retry::FailureLog;
use onesum_storage::{
    BlobError, BlobStore, CheckpointLocation, CheckpointStore, CopyCheck, Ledger,
};
use prometheus::IntCounter;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::error::Result;
use crate::finalize::archive_and_relay_outcome;
use crate::jitter::Jitter;
use crate::lease::Lease;
use crate::results::Archive;

/// The longest time between two passes of maintenance. A pass also follows each outcome.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(15);

/// The time between two scrubs. Each reads all copies of one result and of one certificate.
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);

/// The time between two checks of the checkpoints' copies. It exceeds the commit interval, so a busy
/// node has replaced its checkpoint by the next.
const CHECKPOINT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Each further task adds this to the time between two listings of a task's batch files. A listing reads
/// a directory for each commit, so those of fifty tasks would otherwise occupy the stores.
const BATCH_CHECK_INTERVAL_PER_TASK: Duration = Duration::from_millis(200);

/// Leaves the stores' threads and connections free for checkpoints while a backlog is deleted or copied.
const CONCURRENT_CALL_COUNT: usize = 4;

/// A holder that has not reached every store of the archive in this many passes lets another node try.
const MAX_INCOMPLETE_PASS_COUNT: u32 = 2;

pub(crate) struct Maintenance {
    /// The first task also maintains the deployment's copies of the log's state and of the map.
    pub is_first_task: bool,
    pub lease: Lease,
    pub marks: Arc<LedgerMarks>,
    pub ledger: Arc<dyn Ledger>,
    pub feed: Arc<TaskFeed>,
    pub blobs: BlobStore,
    pub checkpoints: CheckpointStore,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub archive: Arc<Archive>,
    pub repaired_blobs: IntCounter,
    pub jitter: Jitter,
    pub failures: FailureLog,
}

impl Maintenance {
    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        loop {
            let acquisition = self.lease.acquire().await;
            let incomplete_passes = watch::Sender::new(0);
            let tenure = async {
                match acquisition {
                    Ok(_) => self.lease.wait_until_lost().await,
                    // A full disk can fail the lease's write too, and only maintenance frees space.
                    Err(error) => {
                        self.failures.back_off("maintain", error).await?;
                        sleep(MAINTENANCE_INTERVAL).await;
                    }
                }
                Ok(())
            };
            tokio::select! {
                biased;
                result = tenure => result,
                result = self.run_steps(&incomplete_passes) => result,
                never = self.renew_lease(incomplete_passes.subscribe()) => match never {},
            }?;
        }
    }

    /// Renews the lease, except while the latest passes have not reached a store.
    async fn renew_lease(&self, mut incomplete_passes: watch::Receiver<u32>) -> Infallible {
        loop {
            if *incomplete_passes.borrow_and_update() < MAX_INCOMPLETE_PASS_COUNT {
                tokio::select! {
                    biased;
                    _ = incomplete_passes.wait_for(|&count| count >= MAX_INCOMPLETE_PASS_COUNT) => {}
                    never = self.lease.renew_forever() => match never {},
                }
            }
            // Without a record, the leader's clock would go on renewing the lease.
            let head = self.view.wait_for(|head| self.lease.is_held(head)).await;
            let record = head.build_lease(Duty::Maintain, self.lease.process);
            let _repeated_after_next_pass = self.ledger.commit(record).await;
            let _sender_outlives_this = incomplete_passes.changed().await;
        }
    }

    /// Runs until a fatal error. It counts the consecutive `incomplete_passes`.
    async fn run_steps(&self, incomplete_passes: &watch::Sender<u32>) -> Result<()> {
        // No step waits for another: an enclave outage must not stop repair, and the repair of an empty
        // store must not let the ledger grow.
        tokio::try_join!(
            self.repeat_step(|head, _| async move {
                archive_and_relay_outcome(&self.archive, &self.quorum, &head).await
            }),
            self.run_shared_steps(),
            self.repeat_step(|head, _| self.delete_finished_blobs(head, CHECKPOINTS)),
            self.repeat_step(|head, _| self.delete_finished_blobs(head, BATCHES)),
            self.repeat_step(|head, _| self.delete_expired_results(head)),
            self.repeat_step(|head, _| self.delete_expired_commitments(head)),
            self.repeat_step(|head, pass_index| async move {
                let result = self.maintain_blobs(head, pass_index).await;
                incomplete_passes.send_modify(|count| match result {
                    Ok(true) => *count = 0,
                    _ => *count = count.saturating_add(1),
                });
                result.map(drop)
            }),
            self.repeat_step(|head, _| self.maintain_ledger(head)),
            self.run_checkpoint_repair(),
            self.run_batch_repair(),
            self.run_scrubber(),
        )
        .map(drop)
    }

    async fn run_shared_steps(&self) -> Result<()> {
        if !self.is_first_task {
            return Ok(());
        }
        let archive_state =
            |_, _| async { Ok(archive_log_state(&*self.ledger, &self.blobs).await?) };
        tokio::try_join!(self.repeat_step(archive_state), self.run_map_repair()).map(drop)
    }

    /// Runs `step` with the head and a pass index after each outcome and at least every
    /// [`MAINTENANCE_INTERVAL`], until a fatal error.
    async fn repeat_step<F: Future<Output = Result<()>>>(
        &self,
        step: impl Fn(Arc<Head>, u64) -> F,
    ) -> Result<()> {
        for pass_index in self.jitter.draw_value(0..u64::from(u32::MAX)).. {
            let head = self.view.wait_for(|_| true).await;
            let pending_round = head.pending_round();
            if let Err(error) = step(head, pass_index).await {
                self.failures.back_off("maintain", error).await?;
            }
            let _ = timeout(
                MAINTENANCE_INTERVAL,
                self.view.wait_for_outcome(pending_round),
            )
            .await;
        }
        Ok(())
    }

    /// Restores the lost copies of each checkpoint that has been current for a whole interval. Its
    /// process is idle or dead, and the round needs it until the outcome.
    async fn run_checkpoint_repair(&self) -> Result<()> {
        let mut previous = Vec::new();
        loop {
            let head = self.view.wait_for(|_| true).await;
            let mut current = Vec::new();
            for log in self.view.list_logs_from(head.pending_round()) {
                let checkpoints = log.list_checkpoints().into_iter();
                current.extend(checkpoints.map(|one| locate_checkpoint(log.round(), one)));
            }
            self.restore_copies(current.iter().filter(|one| previous.contains(*one)))
                .await;
            previous = current;
            sleep(CHECKPOINT_CHECK_INTERVAL).await;
        }
    }

    /// Restores the lost copies of certified batches and forwarded envelopes. A round has hundreds, so this
    /// compares listings. A blob that is being written or deleted lacks a copy in only one of them.
    async fn run_batch_repair(&self) -> Result<()> {
        let mut previous = BTreeSet::new();
        loop {
            let find_round_with_members = |head: &Arc<Head>| {
                let logs = self.view.list_logs_from(head.pending_round());
                (logs.iter().any(|log| log.count_members() > 0)).then(|| head.pending_round())
            };
            let pending_round = self.view.wait_for_value(find_round_with_members).await;
            match self.checkpoints.list_underreplicated(BATCHES).await {
                Ok(mut current) => {
                    current.retain(|name| parse_round(name) >= Some(pending_round));
                    let names = current.intersection(&previous).cloned();
                    self.restore_copies(&Vec::from_iter(names.map(Into::into)))
                        .await;
                    previous = current;
                }
                Err(error) => self.failures.report_failure("repair", &error),
            }
            let task_count = (self.quorum.get_state()).map_or(0, |held| held.state().tasks.len());
            let other_count = task_count.saturating_sub(1) as u32;
            sleep(CHECKPOINT_CHECK_INTERVAL + BATCH_CHECK_INTERVAL_PER_TASK * other_count).await;
        }
    }

    async fn restore_copies(&self, locations: impl IntoIterator<Item = &CheckpointLocation>) {
        let repairs = Vec::from_iter(
            (locations.into_iter())
                .map(|location| (self.checkpoints).restore_copies(location, CopyCheck::Presence)),
        );
        let mut repairs = futures::stream::iter(repairs).buffer_unordered(CONCURRENT_CALL_COUNT);
        while let Some(result) = repairs.next().await {
            match result {
                Ok(copied_count) => self.repaired_blobs.inc_by(copied_count as u64),
                // It was deleted meanwhile. If it is lost, the finalizer reports that.
                Err(BlobError::NotFound(_)) => {}
                Err(error) => self.failures.report_failure("repair", &error),
            }
        }
    }

    /// Checks the copies of randomly drawn finished rounds. Repair only compares
    /// listings, so damage to a blob that nobody downloads would accumulate until no copy is intact.
    async fn run_scrubber(&self) -> Result<()> {
        loop {
            let head = self.view.wait_for(|_| true).await;
            if let Err(error) = self.scrub_random_rounds(&head).await {
                self.failures.back_off("scrub", error).await?;
            }
            sleep(SCRUB_INTERVAL).await;
        }
    }

    /// Draws one of the latest `max_age` finished rounds, if there is any.
    fn draw_finished_round(&self, head: &Head, max_age: u64) -> Option<RoundNumber> {
        let finished_count = head.trust.task.count_rounds_before(head.pending_round());
        let age = (self.jitter).draw_value(1..=max_age.min(finished_count).max(1));
        head.trust.task.count_back(head.pending_round(), age)
    }

    async fn scrub_random_rounds(&self, head: &Head) -> Result<()> {
        let [certified_round, retained_round] = [u64::MAX, head.settings.retained_rounds]
            .map(|max_age| self.draw_finished_round(head, max_age));
        let directories = [
            certified_round.map(build_outcome_directory),
            retained_round.map(|round| build_round_directory(RESULTS, round)),
        ];
        for directory in directories.into_iter().flatten() {
            let report = self.blobs.scrub(&directory).await?;
            self.repaired_blobs.inc_by(report.copied_count as u64);
            for name in report.unrecoverable {
                tracing::warn!(%name, "no store has an intact copy; restore it unless it has just expired");
            }
        }
        Ok(())
    }

    /// A full ledger refuses the deletion, and must still be compacted.
    async fn maintain_ledger(&self, head: Arc<Head>) -> Result<()> {
        let deletion = delete_finished_round(&*self.ledger, &head).await;
        self.feed.maintain_ledger().await?;
        Ok(deletion?)
    }

    async fn delete_finished_blobs(&self, head: Arc<Head>, directory: &str) -> Result<()> {
        // Listing finds what a crash, a paused writer or an absent store left behind.
        let is_finished =
            |name: &_| parse_round(name).is_some_and(|round| round < head.pending_round());
        Ok(self
            .checkpoints
            .delete_where(directory, is_finished)
            .await?)
    }

    /// Returns whether every store of the archive answered.
    async fn maintain_blobs(&self, head: Arc<Head>, pass_index: u64) -> Result<bool> {
        // Each pass takes the newest group of certificates and, in rotation, one of the others.
        let is_complete = self.repair_directory(RESULTS).await?;
        self.repair_directory(COMMITMENTS).await?;
        let groups = list_outcome_groups(&head.trust.task, head.pending_round());
        let older_count = groups.len() - 1;
        (self.repair_directory(&build_outcome_group_directory(groups[older_count]))).await?;
        let Some(index) = (pass_index as usize).checked_rem(older_count) else {
            return Ok(is_complete);
        };
        for directory in list_group_directories(&self.blobs, &groups[index..]).await? {
            self.repair_directory(&directory).await?;
        }
        Ok(is_complete)
    }

    /// Returns whether every store of the archive answered.
    async fn repair_directory(&self, directory: &str) -> Result<bool> {
        let is_needed = |name: &_| (self.view.head()).is_none_or(|head| needs_repair(&head, name));
        let report = self.blobs.repair_where(directory, is_needed).await?;
        self.repaired_blobs.inc_by(report.copied_count as u64);
        Ok(report.unreachable_backends.is_empty())
    }

    /// It needs no write to the ledger, whose disk may be full until the deletion frees it.
    async fn delete_expired_results(&self, head: Arc<Head>) -> Result<()> {
        if head.retention.first_retained_round.is_none() {
            return Ok(());
        }
        // Every round has a member list, so the listing also names the rounds whose refusals expire.
        let results = self.blobs.list(RESULTS).await?;
        // After any restore of the ledger, the replicas then show that the results expired and were not lost.
        self.marks.persist_head(&head).await?;
        let is_expired = |round: &RoundNumber| head.retention.is_expired(*round);
        for round in BTreeSet::from_iter(results.iter().filter_map(parse_round).filter(is_expired))
        {
            if let Err(error) = delete_refusals(&*self.ledger, round).await {
                self.failures.back_off("maintain", error).await?;
                break;
            }
        }
        let is_obsolete = |name: &_| parse_round(name).as_ref().is_some_and(is_expired);
        self.checkpoints.delete_where(RESULTS, is_obsolete).await?;
        Ok(self
            .checkpoints
            .delete_where(COMMITMENTS, is_obsolete)
            .await?)
    }

    async fn delete_expired_commitments(&self, head: Arc<Head>) -> Result<()> {
        let is_obsolete = |name: &_| is_expired_commitment_page(name, head.pending_round());
        Ok(self
            .checkpoints
            .delete_where(COMMITMENTS, is_obsolete)
            .await?)
    }

    /// Writes each map to the stores until all have taken it. A command skips those that are down, and a
    /// ledger that loses the map gets it back from a store.
    async fn run_map_repair(&self) -> Result<()> {
        loop {
            let map = self.view.wait_for(|_| true).await.map.clone();
            let write = self.blobs.stores().write_map(&map.value).await;
            let change = self.view.wait_for(|head| head.map.version != map.version);
            // The probe of the stores reports their failures.
            match write.is_ok_and(|failures| failures.is_empty()) {
                true => drop(change.await),
                false => drop(timeout(MAINTENANCE_INTERVAL, change).await),
            }
        }
    }
}
