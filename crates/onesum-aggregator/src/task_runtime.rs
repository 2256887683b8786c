//! One start of one task: the state that its parts share, and what each part gets of that.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use onesum_state::StateError;
use onesum_state::catalogue::open_task;
use onesum_state::ledger::{Duty, LedgerFollower, LedgerTrust, LedgerView, ProcessId};
use onesum_state::recovery::{History, LedgerMarks};
use onesum_state::retry::RETRY_INTERVAL;
use onesum_storage::CheckpointStore;
use tokio::time::{Instant, sleep};

use crate::announcements::{Announcements, Announcer};
use crate::batches::{BatchStore, Feeder};
use crate::catalogue::{CatalogueFollower, CatalogueRequests};
use crate::check_in::CheckIns;
use crate::checkpoint_health::CheckpointHealth;
use crate::commit::{
    CheckpointMonitor, CommitProgress, CommitQueue, Committer, CoveragePublisher, Pacing, Receipts,
    Watermarks,
};
use crate::commitment_pages::{PageStore, PageWriter};
use crate::confirmation::StateConfirmer;
use crate::error::Result;
use crate::finalize::{CheckpointAdder, CheckpointLoss, Finalizer, OutcomeBuilder, RangeWorker};
use crate::http::{ErrorReplies, Handlers, build_router};
use crate::ingest::{Admission, Submissions, Validation, compute_max_upload_size};
use crate::lease::{Lease, MIN_STALL_TIMEOUT};
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::lifecycle::{Lifecycle, Unready};
use crate::link_completer::LinkCompleter;
use crate::maintenance::Maintenance;
use crate::model_files::ModelFiles;
use crate::models::Models;
use crate::node::{NodeContext, TaskContext};
use crate::readiness::Readiness;
use crate::recovery::{DeviceConfirmations, ReceiptChecker, Reconciler, WitnessChecker};
use crate::replica_probe::ReplicaProbe;
use crate::reservations::Reserver;
use crate::results::{Archive, Downloads, MetricReader, RefusalReader, RowReader};
use crate::retirement::RetirementFollower;
use crate::round::{RoundTimer, Scheduler, UploadLosses};
use crate::status::{MemberHistory, StatusReporter};

/// No part has a reference to this.
pub(crate) struct TaskRuntime {
    pub node: Arc<NodeContext>,
    pub task: Arc<TaskContext>,
    process: ProcessId,
    pub trust: LedgerTrust,
    pub checkpoints: CheckpointStore,
    pub lifecycle: Arc<Lifecycle>,
    pub view: Arc<LedgerView>,
    ledger_checks: Arc<LedgerChecks>,
    marks: Arc<LedgerMarks>,
    pub announcements: Arc<Announcements>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub admission: Arc<Admission>,
    pub validation: Arc<Validation>,
    pub losses: Arc<UploadLosses>,
    pub commit_queue: Arc<CommitQueue>,
    pub commit_progress: Arc<CommitProgress>,
    checkpoint_health: Arc<CheckpointHealth>,
    pub watermarks: Arc<Watermarks>,
    pub archive: Arc<Archive>,
    timer: Arc<RoundTimer>,
    reserver: OnceLock<Arc<Reserver>>,
    member_history: Arc<MemberHistory>,
}

impl TaskRuntime {
    /// Connects the parts. Nothing runs until the jobs are polled.
    pub fn new(node: Arc<NodeContext>, task: Arc<TaskContext>) -> Arc<Self> {
        let (trust, receipt_key) = (
            LedgerTrust::new(task.trust.clone()),
            &node.settings.receipt_key,
        );
        let view = Arc::new(LedgerView::new(task.trust.task.clone()));
        let ledger_checks = Arc::<LedgerChecks>::default();
        let lifecycle = Arc::new(Lifecycle::new(node.draining.clone()));
        Arc::new(Self {
            process: ProcessId(node.jitter.draw_value(0..=u128::MAX)),
            lifecycle: lifecycle.clone(),
            ledger_checks: ledger_checks.clone(),
            marks: Arc::new(LedgerMarks::new(
                trust.clone(),
                receipt_key.clone(),
                task.quorum.clone(),
                task.ledger.clone(),
                node.ledger_endpoints.clone(),
                task.blobs.stores().clone(),
            )),
            announcements: Announcements::new(
                trust.clone(),
                task.ledger.clone(),
                task.quorum.clone(),
            )
            .into(),
            replica_probe: Arc::default(),
            admission: (node.admission).add_task(compute_max_upload_size(
                task.trust.task.select_larger_version(),
            )),
            validation: Arc::default(),
            losses: Arc::default(),
            commit_queue: Arc::default(),
            commit_progress: Arc::default(),
            checkpoint_health: Arc::default(),
            watermarks: Arc::new(Watermarks::new(
                task.trust.clone(),
                receipt_key.clone(),
                task.quorum.clone(),
                view.clone(),
                ledger_checks,
                task.failures.clone(),
            )),
            archive: Archive::new(
                task.blobs.clone(),
                trust.clone(),
                view.clone(),
                lifecycle,
                task.memory_budget.old_file_count,
            )
            .into(),
            timer: Arc::default(),
            reserver: OnceLock::new(),
            member_history: Arc::default(),
            checkpoints: CheckpointStore::new(task.blobs.stores().clone()),
            node,
            task,
            trust,
            view,
        })
    }

    /// Returns the first task of a node without a registry.
    #[cfg(test)]
    pub fn create_first(
        settings: crate::config::Settings,
        dependencies: onesum_state::Dependencies,
    ) -> Result<Arc<Self>> {
        let node = NodeContext::new(settings, dependencies)?;
        let task = node.open_first_task()?;
        Ok(Self::new(node.into(), task.into()))
    }

    /// Returns once the jobs may run. A later task needs its own records, and takes the deployment's on
    /// the strength of the first task's comparison with the replicas.
    pub async fn wait_until_open(&self) -> Result<()> {
        let task = &self.task;
        if task.is_first() {
            self.node.checked_epoch.send_replace(None);
            return Ok(());
        }
        let mut checked_epochs = self.node.checked_epoch.subscribe();
        loop {
            let checked = checked_epochs
                .wait_for(Option::is_some)
                .await
                .map(|epoch| *epoch);
            let Some(record) = self.node.find_record(task.trust.task.id()) else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            match open_task(&*task.ledger, &task.blobs, &task.trust, &record).await {
                Ok(Some(head))
                    if checked.is_ok_and(|epoch| epoch == Some(head.links.epoch_digest)) =>
                {
                    return Ok(());
                }
                Ok(_) | Err(StateError::EpochChanged) => sleep(RETRY_INTERVAL).await,
                Err(error) => task.failures.back_off("open task", error).await?,
            }
        }
    }

    pub fn build_reporter(&self) -> Arc<StatusReporter> {
        Arc::new(StatusReporter {
            task_name: self.task.name.clone(),
            later_reporters: match self.task.is_first() {
                true => self.node.later_reporters.clone(),
                false => Arc::default(),
            },
            node_metrics: self.node.metrics_registry.clone(),
            has_models: self.task.has_models,
            name: self.node.settings.name.clone(),
            process: self.process,
            trust: self.trust.clone(),
            view: self.view.clone(),
            readiness: self.build_readiness(),
            timer: self.timer.clone(),
            member_history: self.member_history.clone(),
            ledger_probe: self.node.ledger_probe.clone(),
            archive: self.archive.clone(),
            store_probe: self.node.store_probe.clone(),
            replica_probe: self.replica_probe.clone(),
            admission: self.admission.clone(),
            staging: self.task.staging.clone(),
            metrics: self.task.metrics.clone(),
            memory_budget: self.task.memory_budget,
            status_reply: Default::default(),
            metrics_reply: Default::default(),
        })
    }

    pub fn build_router(&self, reporter: Arc<StatusReporter>) -> Router {
        let task = self.task.clone();
        let submissions = Submissions {
            has_memory_for: Box::new(move |member_count, revoked_count| {
                task.reserve_members(member_count, revoked_count)
            }),
            has_models: self.task.has_models,
            view: self.view.clone(),
            readiness: self.build_readiness(),
            timer: self.timer.clone(),
            announcements: self.announcements.clone(),
            revocations: self.node.revocations.clone(),
            admission: self.admission.clone(),
            staging: self.task.staging.clone(),
            load_meter: self.node.load_meter.clone(),
            validation: self.validation.clone(),
            pending_verdicts: Arc::default(),
            group_advisor: Default::default(),
            losses: self.losses.clone(),
            commit_queue: self.commit_queue.clone(),
            pacing: self.build_pacing(),
            quorum: self.task.quorum.clone(),
            receipts: Receipts {
                ledger_checks: self.ledger_checks.clone(),
                task: self.task.trust.task.clone(),
                receipt_key: self.node.settings.receipt_key.clone(),
                view: self.view.clone(),
                watermarks: self.watermarks.clone(),
                archive: self.archive.clone(),
            },
            receipt_seconds: self.task.metrics.receipt_seconds.clone(),
            wall_clock: self.node.wall_clock.clone(),
        };
        let downloads = Arc::new(Downloads {
            ledger_checks: self.ledger_checks.clone(),
            view: self.view.clone(),
            archive: self.archive.clone(),
            lifecycle: self.lifecycle.clone(),
            rows: RowReader::new(self.task.blobs.clone()),
            pins: Default::default(),
            page_pins: Default::default(),
            detached_reads: Default::default(),
        });
        let metrics = MetricReader::new(
            downloads.clone(),
            self.node.schemas.clone(),
            self.task.trust.schema.as_deref(),
            self.node.metric_decoding_lock.clone(),
        );
        let models = Models {
            archive: self.archive.clone(),
            files: ModelFiles::new(self.task.blobs.clone(), self.view.clone()),
            ledger: self.task.ledger.clone(),
            ledger_checks: self.ledger_checks.clone(),
            marks: self.marks.clone(),
            trust: self.trust.clone(),
            view: self.view.clone(),
            readiness: self.build_readiness(),
        };
        let refusals = RefusalReader {
            ledger: self.task.ledger.clone(),
            blobs: self.task.blobs.clone(),
            view: self.view.clone(),
            read_lock: Default::default(),
        };
        let handlers = Handlers {
            submissions,
            reserver: self.get_reserver(),
            models,
            refusals,
            downloads,
            metrics,
            witness_checker: self.build_witness_checker(),
            receipt_checker: ReceiptChecker {
                history: self.build_history(),
                marks: self.marks.clone(),
                view: self.view.clone(),
                ledger_checks: self.ledger_checks.clone(),
                readiness: self.build_readiness(),
            },
            confirmations: DeviceConfirmations {
                ledger: self.task.ledger.clone(),
                view: self.view.clone(),
                revocations: self.node.revocations.clone(),
                queued: Default::default(),
                recorded: Default::default(),
            },
            reporter,
            catalogue: (self.task.is_first()).then(|| self.build_catalogue_requests().into()),
        };
        build_router(self.task.url_key, handlers, self.build_error_replies())
    }

    pub fn build_error_replies(&self) -> ErrorReplies {
        ErrorReplies {
            reply_counts: self.task.metrics.error_replies.clone(),
            jitter: self.node.jitter.clone(),
            failures: self.task.failures.clone(),
        }
    }

    /// Each job runs until a fatal error.
    pub fn build_jobs(self: &Arc<Self>) -> Vec<BoxFuture<'static, Result<()>>> {
        if self.task.is_read_only {
            return vec![
                self.build_follower().run().err_into().boxed(),
                self.clone().serve_results().boxed(),
            ];
        }
        vec![
            self.build_follower().run().err_into().boxed(),
            self.build_scheduler().run().boxed(),
            self.get_reserver().release_holds().boxed(),
            self.build_announcer().run().boxed(),
            self.build_committer().run().boxed(),
            self.clone().run_watermark_writers().boxed(),
            self.build_reconciler().serve_checks().boxed(),
            self.build_witness_checker().run().boxed(),
            self.clone().run_monitors().boxed(),
            self.clone().start_and_finalize().boxed(),
        ]
    }

    /// The record of an ended task has its last outcome, so no comparison with the replicas can add anything.
    async fn serve_results(self: Arc<Self>) -> Result<()> {
        self.view.wait_for(|_| true).await;
        self.lifecycle.mark_started();
        let serve_checks = async |absence| loop {
            self.ledger_checks.wait_for_request(absence).await;
            self.ledger_checks.complete_check(absence, Instant::now());
            sleep(Duration::from_millis(1)).await;
        };
        tokio::join!(
            serve_checks(Absence::Outcome),
            serve_checks(Absence::Record)
        )
        .0
    }

    async fn run_watermark_writers(self: Arc<Self>) -> Result<()> {
        self.watermarks.run_writers().await
    }

    pub async fn run_monitors(self: Arc<Self>) -> Result<()> {
        let retirement = self.build_retirement_follower();
        tokio::try_join!(
            retirement.run(),
            self.run_node_monitors(),
            self.replica_probe
                .run(&self.task.quorum, &self.view, &self.task.failures),
            (self.announcements).follow_membership(
                &self.replica_probe,
                &self.view,
                &self.task.failures
            ),
            self.task.staging.run_sweeper(&self.view),
            self.task.staging.run_prefaulter(&self.view),
            self.member_history.run_sampler(&self.view),
        )
        .map(drop)
    }

    /// The first task does these for all.
    async fn run_node_monitors(&self) -> Result<()> {
        let (node, task) = (&self.node, &self.task);
        if !task.is_first() {
            return Ok(());
        }
        let catalogue = self.build_catalogue_follower();
        tokio::try_join!(
            catalogue.follow_ledger(),
            node.ledger_probe.run(&*task.ledger, &task.failures),
            node.store_probe.run(&self.view, &task.failures),
            task.staging.run_spill_probe(&task.failures),
            self.build_link_completer().run(),
        )
        .map(drop)
    }

    /// Keeps the node's copy of the revocations and the ledger's catalogue current, if this is the first task.
    async fn follow_shared_records(&self) -> Result<()> {
        if !self.task.is_first() {
            return Ok(());
        }
        let revocations = self
            .node
            .revocations
            .follow_changes(&self.view, &self.task.failures);
        let catalogue = self.build_catalogue_follower();
        tokio::try_join!(revocations.err_into(), catalogue.follow_log()).map(drop)
    }

    /// Does what must precede the first upload, and then runs the parts that depend on it.
    async fn start_and_finalize(self: Arc<Self>) -> Result<()> {
        let (reconciler, witness_checker) = (self.build_reconciler(), self.build_witness_checker());
        witness_checker.check_ledger_at_start().await?;
        // A request for the catalogue is answered from these records once the task has started.
        drop(
            self.node
                .task_records
                .subscribe()
                .wait_for(Option::is_some)
                .await,
        );
        reconciler.reconcile_at_start().await?;
        witness_checker.check_stores().await?;
        if self.task.is_first() {
            // Loaded afterwards, since `onesum restore` adds revocations before the ledger is activated.
            let load_changes = || self.node.revocations.load_changes();
            (self.task.failures.retry_step("revocations", load_changes)).await?;
            self.build_catalogue_follower().import_records().await?;
            let epoch_digest = self.trust.get_links().map(|links| links.epoch_digest);
            self.node.checked_epoch.send_replace(epoch_digest);
        }
        let confirmer = self.build_confirmer();
        confirmer.check_replicas().await?;
        self.lifecycle.mark_started();
        tokio::try_join!(
            self.build_finalizer().run(),
            self.build_range_worker().run(),
            self.build_feeder().run(),
            self.build_page_writer().run(),
            self.build_maintenance().run(),
            self.build_publisher().run(),
            self.build_checkpoint_monitor().run(),
            reconciler.run(),
            confirmer.run(),
            self.follow_shared_records(),
        )
        .map(drop)
    }

    fn build_confirmer(&self) -> StateConfirmer {
        StateConfirmer {
            ledger: self.task.ledger.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            replica_probe: self.replica_probe.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_readiness(&self) -> Arc<Readiness> {
        let staging = self.task.staging.clone();
        Arc::new(Readiness {
            is_read_only: self.task.is_read_only,
            receipt_key: self.node.settings.receipt_key.public_key(),
            lifecycle: self.lifecycle.clone(),
            view: self.view.clone(),
            commit_progress: self.commit_progress.clone(),
            checkpoint_health: self.checkpoint_health.clone(),
            store_probe: self.node.store_probe.clone(),
            replica_probe: self.replica_probe.clone(),
            announcements: self.announcements.clone(),
            check_staging: Box::new(move || match staging.get_quota().acquire_guarantee() {
                Err(error) => Err(Unready::MemoryShortage(error.to_string())),
                Ok(()) if staging.is_failing() => Err(Unready::SpillFailing),
                Ok(()) => Ok(()),
            }),
        })
    }

    pub fn build_follower(&self) -> LedgerFollower {
        LedgerFollower {
            feed: self.task.feed.clone(),
            stores: self.task.blobs.stores().clone(),
            ledger: self.task.ledger.clone(),
            trust: self.trust.clone(),
            view: self.view.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_catalogue_follower(&self) -> CatalogueFollower {
        CatalogueFollower {
            process: self.process,
            records: self.node.task_records.clone(),
            trust: self.trust.clone(),
            ledger: self.task.ledger.clone(),
            blobs: self.task.blobs.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            failures: self.task.failures.clone(),
        }
    }

    pub fn build_catalogue_requests(&self) -> CatalogueRequests {
        let node = self.node.clone();
        CatalogueRequests {
            schemas: self.node.schemas.clone(),
            records: self.node.task_records.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            lifecycle: self.lifecycle.clone(),
            check_capacity: Box::new(move |trust| node.check_capacity(&trust)),
        }
    }

    fn build_retirement_follower(&self) -> RetirementFollower {
        RetirementFollower {
            has_models: self.task.has_models,
            ledger: self.task.ledger.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_link_completer(&self) -> LinkCompleter {
        LinkCompleter {
            process: self.process,
            trust: self.trust.clone(),
            ledger: self.task.ledger.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn get_reserver(&self) -> Arc<Reserver> {
        let build_reserver = || Reserver {
            process: self.process,
            check_ins: CheckIns {
                has_models: self.task.has_models,
                wall_clock: self.node.wall_clock.clone(),
                view: self.view.clone(),
                readiness: self.build_readiness(),
                timer: self.timer.clone(),
                announcements: self.announcements.clone(),
            },
            ledger: self.task.ledger.clone(),
            revocations: self.node.revocations.clone(),
            failures: self.task.failures.clone(),
            rounds: Default::default(),
        };
        Arc::clone(self.reserver.get_or_init(|| build_reserver().into()))
    }

    fn build_scheduler(&self) -> Scheduler {
        Scheduler {
            feed: self.task.feed.clone(),
            tick_origin: self.node.started_at,
            has_models: self.task.has_models,
            wall_clock: self.node.wall_clock.clone(),
            name: self.node.settings.name.clone(),
            process: self.process,
            ledger: self.task.ledger.clone(),
            view: self.view.clone(),
            timer: self.timer.clone(),
            readiness: self.build_readiness(),
            commit_queue: self.commit_queue.clone(),
            commit_progress: self.commit_progress.clone(),
            losses: self.losses.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_announcer(&self) -> Announcer {
        Announcer {
            lease: self.build_lease(Duty::Announce),
            announcements: self.announcements.clone(),
            view: self.view.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_pacing(&self) -> Pacing {
        let layout = self.task.trust.task.select_larger_version().layout();
        Pacing::new(
            self.node.settings.commit_interval,
            onesum_crypto::MaskedSum::get_checkpoint_size(layout),
            self.task.staging.slot_count(),
            self.task.staging.get_quota().budget.clone(),
        )
    }

    pub fn build_committer(&self) -> Committer {
        Committer {
            checkpoint_health: self.checkpoint_health.clone(),
            process: self.process,
            pacing: self.build_pacing(),
            ledger: self.task.ledger.clone(),
            checkpoints: self.checkpoints.clone(),
            quorum: self.task.quorum.clone(),
            certification_meter: self.task.certification_meter.clone(),
            view: self.view.clone(),
            announcements: self.announcements.clone(),
            revocations: self.node.revocations.clone(),
            queue: self.commit_queue.clone(),
            progress: self.commit_progress.clone(),
            watermarks: self.watermarks.clone(),
            metrics: self.task.metrics.clone(),
            failures: self.task.failures.clone(),
        }
    }

    pub fn build_publisher(&self) -> CoveragePublisher {
        CoveragePublisher {
            is_first_task: self.task.is_first(),
            group: self.node.publisher_group.clone(),
            feed: self.task.feed.clone(),
            pacing: self.build_pacing(),
            process: self.process,
            commit_interval: self.node.settings.commit_interval,
            ledger: self.task.ledger.clone(),
            view: self.view.clone(),
            watermarks: self.watermarks.clone(),
            jitter: self.node.jitter.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_checkpoint_monitor(&self) -> CheckpointMonitor {
        CheckpointMonitor {
            process: self.process,
            ledger: self.task.ledger.clone(),
            store: self.checkpoints.clone(),
            view: self.view.clone(),
            health: self.checkpoint_health.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_finalizer(&self) -> Finalizer {
        Finalizer {
            trust: self.trust.clone(),
            ledger: self.task.ledger.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            archive: self.archive.clone(),
            lease: self.build_lease(Duty::Finalize),
            outcome_builder: OutcomeBuilder {
                adder: self.build_adder(),
                batches: self.build_batch_store(),
                pages: self.build_page_store(),
                checkpoint_loss: CheckpointLoss::default(),
                ledger: self.task.ledger.clone(),
                blobs: self.task.blobs.clone(),
                quorum: self.task.quorum.clone(),
                view: self.view.clone(),
                announcements: self.announcements.clone(),
                watermarks: self.watermarks.clone(),
                archive: self.archive.clone(),
            },
            finalization_seconds: self.task.metrics.finalization_seconds.clone(),
        }
    }

    fn build_feeder(&self) -> Feeder {
        Feeder {
            process: self.process,
            quorum: self.task.quorum.clone(),
            batches: self.build_batch_store(),
            view: self.view.clone(),
        }
    }

    fn build_page_writer(&self) -> PageWriter {
        PageWriter {
            process: self.process,
            pages: self.build_page_store(),
            view: self.view.clone(),
            announcements: self.announcements.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_page_store(&self) -> PageStore {
        PageStore {
            blobs: self.task.blobs.clone(),
            batches: self.build_batch_store(),
        }
    }

    fn build_batch_store(&self) -> Arc<BatchStore> {
        Arc::new(BatchStore {
            ledger: self.task.ledger.clone(),
            store: self.checkpoints.clone(),
            view: self.view.clone(),
            health: self.checkpoint_health.clone(),
        })
    }

    fn build_range_worker(&self) -> RangeWorker {
        RangeWorker {
            adder: self.build_adder(),
            finalizer_lease: self.build_lease(Duty::Finalize),
            view: self.view.clone(),
            announcements: self.announcements.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_adder(&self) -> CheckpointAdder {
        CheckpointAdder {
            process: self.process,
            ledger: self.task.ledger.clone(),
            store: self.checkpoints.clone(),
        }
    }

    pub fn build_lease(&self, duty: Duty) -> Lease {
        /// A stage of a healthy finalization handles at least this many bytes of a sum per second.
        const MIN_STAGE_RATE: f64 = 32e6;
        let transfer_size = match duty {
            Duty::Finalize => onesum_crypto::MaskedSum::get_checkpoint_size(
                self.task.trust.task.select_larger_version().layout(),
            ),
            _ => 0,
        };
        Lease {
            duty,
            stall_timeout: MIN_STALL_TIMEOUT
                + Duration::from_secs_f64(transfer_size as f64 / MIN_STAGE_RATE),
            process: self.process,
            ledger: self.task.ledger.clone(),
            view: self.view.clone(),
            jitter: self.node.jitter.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_history(&self) -> History {
        History {
            trust: self.trust.clone(),
            ledger: self.task.ledger.clone(),
            quorum: self.task.quorum.clone(),
            blobs: self.task.blobs.clone(),
        }
    }

    fn build_witness_checker(&self) -> WitnessChecker {
        WitnessChecker {
            process: self.process,
            history: self.build_history(),
            marks: self.marks.clone(),
            view: self.view.clone(),
            announcements: self.announcements.clone(),
            lifecycle: self.lifecycle.clone(),
            failures: self.task.failures.clone(),
            check_lock: Default::default(),
        }
    }

    fn build_reconciler(&self) -> Reconciler {
        Reconciler {
            ledger_checks: self.ledger_checks.clone(),
            marks: self.marks.clone(),
            quorum: self.task.quorum.clone(),
            lifecycle: self.lifecycle.clone(),
            trust: self.trust.clone(),
            ledger: self.task.ledger.clone(),
            view: self.view.clone(),
            archive: self.archive.clone(),
            replica_probe: self.replica_probe.clone(),
            failures: self.task.failures.clone(),
        }
    }

    fn build_maintenance(&self) -> Maintenance {
        Maintenance {
            is_first_task: self.task.is_first(),
            feed: self.task.feed.clone(),
            lease: self.build_lease(Duty::Maintain),
            checkpoints: self.checkpoints.clone(),
            marks: self.marks.clone(),
            ledger: self.task.ledger.clone(),
            blobs: self.task.blobs.clone(),
            quorum: self.task.quorum.clone(),
            view: self.view.clone(),
            archive: self.archive.clone(),
            repaired_blobs: self.task.metrics.repaired_blobs.clone(),
            jitter: self.node.jitter.clone(),
            failures: self.task.failures.clone(),
        }
    }
}
