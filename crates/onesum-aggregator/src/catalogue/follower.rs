//! Copies the created tasks from the replicas' log to the ledger, and from there to this node's memory.
//!
//! Each step derives from the latest state and records alone, so any node can continue after any crash.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_quorum::{Quorum, VerifiedState};
use onesum_state::StateError;
use onesum_state::blobs::{CATALOGUE, list_archive_directories, needs_repair};
use onesum_state::catalogue::{
    CatalogueWriter, TaskRecord, archive_task, import_records, list_changed_records,
    list_incomplete_records, open_task, read_records, store_record,
};
use onesum_state::ledger::{
    Head, LedgerTrust, LedgerView, ProcessId, TaskLedger, build_task_prefix,
};
use onesum_state::recovery::fetch_task_summaries;
use onesum_state::retry::FailureLog;
use onesum_storage::{BlobStore, Ledger};
use tokio::time::{sleep, timeout};

use super::records::{LoadedRecords, RecordSender};
use crate::error::Result;

/// How long a node that does not lead leaves the deletion of a task to the one that does.
const FOLLOWER_DELETION_DELAY: Duration = Duration::from_secs(5);

/// The time between the repairs of two ended tasks.
const REPAIR_INTERVAL: Duration = Duration::from_secs(15);

/// All parts are the first task's.
pub(crate) struct CatalogueFollower {
    pub process: ProcessId,
    pub records: RecordSender,
    pub trust: LedgerTrust,
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub failures: FailureLog,
}

impl CatalogueFollower {
    /// Keeps `records` equal to the ledger's, until a fatal error.
    pub async fn follow_ledger(&self) -> Result<()> {
        loop {
            let version = self.view.wait_for(|_| true).await.catalogue_version;
            let records = match version {
                None => Default::default(),
                Some(_) => {
                    (self
                        .failures
                        .retry_step("catalogue", || read_records(&*self.ledger)))
                    .await?
                }
            };
            (self.records).send_replace(Some(Arc::new(LoadedRecords { version, records })));
            (self.view.wait_for(|head| head.catalogue_version != version)).await;
        }
    }

    /// Gives the ledger the records that a restore has taken from it, from the stores and from the replicas.
    /// It must precede [`Self::follow_log`].
    pub async fn import_records(&self) -> Result<()> {
        let writer = self.build_writer();
        let import = || writer.synchronize_records();
        Ok(self
            .failures
            .retry_step("catalogue", import)
            .await
            .map(drop)?)
    }

    /// Records each change of a task in the log, and deletes the ended ones there, until a fatal error.
    pub async fn follow_log(&self) -> Result<()> {
        tokio::try_join!(
            biased;
            self.record_changes(),
            self.delete_ended_tasks(),
            self.repair_ended_tasks(),
            self.record_missing_boundaries(),
            self.complete_records(),
            self.record_first_retirement()
        )
        .map(drop)
    }

    fn build_writer(&self) -> CatalogueWriter<'_> {
        CatalogueWriter {
            trust: &self.trust,
            ledger: &*self.ledger,
            blobs: &self.blobs,
            quorum: &self.quorum,
        }
    }

    /// The first task may have no record, so only the log's state keeps its retirement.
    async fn record_first_retirement(&self) -> Result<()> {
        let find_retirement = |state: &VerifiedState, _: &LoadedRecords| {
            let task = state.state().tasks.get(&self.trust.root().id())?;
            task.last_round.map(|_| state.clone())
        };
        let state = self.wait_for_value(find_retirement).await;
        let writer = self.build_writer();
        let store = || writer.store_changes(&state, &[]);
        Ok(self.failures.retry_step("catalogue", store).await?)
    }

    /// Repeats the search for a task's first spec, which a store that was down or a later restore may have.
    async fn complete_records(&self) -> Result<()> {
        let find_incomplete = |state: &VerifiedState, loaded: &LoadedRecords| {
            list_incomplete_records(&loaded.records, state.certified()).pop()
        };
        loop {
            self.wait_for_value(find_incomplete).await;
            self.import_records().await?;
            sleep(REPAIR_INTERVAL).await;
        }
    }

    async fn record_changes(&self) -> Result<()> {
        let find_change = |state: &VerifiedState, loaded: &LoadedRecords| {
            (!list_changed_records(&loaded.records, state.certified()).is_empty())
                .then(|| state.clone())
        };
        loop {
            let state = self.wait_for_value(find_change).await;
            let attempt = async {
                let records = read_records(&*self.ledger).await?;
                let changed = list_changed_records(&records, state.certified());
                self.build_writer().store_changes(&state, &changed).await?;
                self.view.refresh().await
            };
            match attempt.await {
                Ok(head) => {
                    let mut receiver = self.records.subscribe();
                    let is_current =
                        |loaded: &Arc<LoadedRecords>| loaded.version >= head.catalogue_version;
                    drop(
                        receiver
                            .wait_for(|loaded| loaded.iter().any(is_current))
                            .await,
                    );
                }
                Err(error) => self.failures.back_off("catalogue", error).await?,
            }
        }
    }

    async fn delete_ended_tasks(&self) -> Result<()> {
        let list_ended = |state: &VerifiedState, loaded: &LoadedRecords| {
            let ended = (state.state().tasks.iter()).filter(|(_, task)| task.has_ended());
            let records = ended.filter_map(|(task_id, _)| loaded.records.get(task_id));
            Some(Vec::from_iter(
                records.filter(|record| record.has_ended).cloned(),
            ))
            .filter(|records| !records.is_empty())
        };
        loop {
            self.wait_for_value(list_ended).await;
            if !self.view.wait_for(|_| true).await.is_led_by(self.process) {
                sleep(FOLLOWER_DELETION_DELAY).await;
            }
            for record in self.wait_for_value(list_ended).await {
                // A damaged record of that task must not end the first.
                if let Err(error) = self.delete_task(&record).await {
                    self.failures.report_failure("delete task", &error);
                    sleep(FOLLOWER_DELETION_DELAY).await;
                }
            }
        }
    }

    /// Only the ledger has the retention boundary of a task that release 0.5.0 deleted, so no such task waits
    /// for its turn in [`Self::repair_ended_tasks`].
    async fn record_missing_boundaries(&self) -> Result<()> {
        let list_unbounded = |state: &VerifiedState, loaded: &LoadedRecords| {
            let records = (loaded.list_created().map(|(_, record)| record)).filter(|record| {
                lacks_boundary(record) && !state.state().tasks.contains_key(&record.compute_id())
            });
            Some(Vec::from_iter(records.cloned())).filter(|records| !records.is_empty())
        };
        loop {
            self.wait_for_value(list_unbounded).await;
            let leadership = self.view.wait_for(|head| head.is_led_by(self.process));
            let _is_follower = timeout(FOLLOWER_DELETION_DELAY, leadership).await;
            for record in self.wait_for_value(list_unbounded).await {
                if let Err(error) = self.archive_task(&record).await {
                    self.failures.report_failure("repair", &error);
                }
            }
            sleep(REPAIR_INTERVAL).await;
        }
    }

    /// An ended task has no maintenance of its own, so the leader repairs one of them at a time, and the records.
    async fn repair_ended_tasks(&self) -> Result<()> {
        for pass_index in 0.. {
            let ended = (self.wait_for_value(|_, loaded| {
                (!loaded.records.is_empty()).then(|| {
                    let ended = Vec::from_iter(
                        loaded
                            .list_created()
                            .map(|(_, record)| record)
                            .filter(|record| record.has_ended),
                    );
                    (pass_index + self.process.0 as u16 as usize)
                        .checked_rem(ended.len())
                        .map(|index| ended[index].clone())
                })
            }))
            .await;
            let repair = async {
                import_records(&*self.ledger, &self.blobs).await?;
                self.blobs.repair(CATALOGUE).await?;
                let Some(record) = &ended else {
                    return Ok(());
                };
                let (head, blobs) = self.archive_task(record).await?;
                for directory in
                    list_archive_directories(&blobs, &head.trust.task, head.pending_round()).await?
                {
                    blobs
                        .repair_where(&directory, |name| needs_repair(&head, name))
                        .await?;
                }
                Ok::<_, StateError>(())
            };
            if self.view.wait_for(|_| true).await.is_led_by(self.process)
                && let Err(error) = repair.await
            {
                self.failures.report_failure("repair", &error);
            }
            sleep(REPAIR_INTERVAL).await;
        }
        Ok(())
    }

    /// Gives `record` the final retention boundary, and returns the head and the blobs of its ended task.
    async fn archive_task(&self, record: &TaskRecord) -> Result<(Head, BlobStore), StateError> {
        let (task_id, trust) = (record.compute_id(), record.derive_trust(self.trust.file())?);
        let ledger = TaskLedger::new(self.ledger.clone(), task_id);
        let blobs = self.blobs.with_prefix(&build_task_prefix(task_id));
        let open_head = async |record: &TaskRecord| {
            (open_task(&ledger, &blobs, &trust, record).await?).ok_or(StateError::LinkPending)
        };
        let (mut head, mut record) = (open_head(record).await?, record.clone());
        if lacks_boundary(&record) {
            // The log deletes the task's marks with it, and this ledger may have lost their boundary.
            let marked = self.fetch_marked_retention(&record).await?;
            let boundary = head.retention.first_retained_round.max(marked);
            record.first_retained_round = boundary.or(Some(RoundNumber::FIRST));
            record = store_record(&*self.ledger, &self.blobs, &record).await?;
            head = open_head(&record).await?;
        }
        archive_task(&blobs, &head, &record).await?;
        Ok((head, blobs))
    }

    /// Returns the latest boundary in the marks of the task of `record`, while the log has that task.
    async fn fetch_marked_retention(
        &self,
        record: &TaskRecord,
    ) -> Result<Option<RoundNumber>, StateError> {
        let state = self.quorum.fetch_state().await?;
        if !state.state().tasks.contains_key(&record.compute_id()) {
            return Ok(None);
        }
        let trust = state.to_trust(self.trust.file())?;
        let summaries =
            fetch_task_summaries(&self.quorum, &trust, record.latest_definition()).await?;
        let rounds = summaries.iter().map(|marked| marked.first_retained_round);
        Ok(rounds.max().flatten())
    }

    async fn delete_task(&self, record: &TaskRecord) -> Result<()> {
        self.archive_task(record).await?;
        // A ledger that was restored beside new stores has the only copy.
        store_record(&*self.ledger, &self.blobs, record).await?;
        self.quorum.delete_task(record.compute_id()).await?;
        tracing::info!(
            task = record.name(),
            "the task has ended, and is deleted from the log"
        );
        Ok(())
    }

    /// Calls `find_value` with each state of the log and each version of the records, until it returns a value.
    async fn wait_for_value<T>(
        &self,
        find_value: impl Fn(&VerifiedState, &LoadedRecords) -> Option<T>,
    ) -> T {
        let (mut states, mut records) = (self.quorum.subscribe_state(), self.records.subscribe());
        loop {
            let (state, loaded) = (
                states.borrow_and_update().clone(),
                records.borrow_and_update().clone(),
            );
            if let Some(value) =
                (state.zip(loaded)).and_then(|(state, loaded)| find_value(&state, &loaded))
            {
                return value;
            }
            tokio::select! {
                biased;
                _ = states.changed() => {}
                _ = records.changed() => {}
            }
        }
    }
}

/// Whether `record` has the last outcome of its task, but not the final retention boundary.
fn lacks_boundary(record: &TaskRecord) -> bool {
    record.first_retained_round.is_none() && record.last_outcome.is_some()
}
