//! What outlives a restart of a task: the process's connections and budgets, and each task's share of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{Digest, TaskId, Trust, UrlKey};
use onesum_quorum::Quorum;
use onesum_state::catalogue::TaskRecord;
use onesum_state::ledger::{LedgerFeed, Revocations, TaskFeed, TaskLedger, build_task_prefix};
use onesum_state::metered::CallMeter;
use onesum_state::retry::FailureLog;
use onesum_state::{Dependencies, StateError, WallClock};
use onesum_storage::{BlobStore, Ledger};
use parking_lot::Mutex;
use prometheus::Registry;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::catalogue::{RecordSender, Schemas};
use crate::commit::PublisherGroup;
use crate::config::Settings;
use crate::error::{AggregatorError, Result};
use crate::ingest::{LoadMeter, NodeAdmission, SpillFile, Staging};
use crate::jitter::Jitter;
use crate::memory::MemoryBudget;
use crate::metrics::{Metrics, create_task_registry, register_process_metrics};
use crate::probes::{LedgerProbe, StoreProbe};
use crate::staging_quotas::StagingBudget;
use crate::status::StatusReporter;

/// What all tasks of one process share.
pub(crate) struct NodeContext {
    /// Its `trust` is that of the first task.
    pub settings: Settings,
    /// The plan for the first task alone.
    pub memory_budget: MemoryBudget,
    pub staging_budget: Arc<StagingBudget>,
    pub admission: Arc<NodeAdmission>,
    pub load_meter: Arc<LoadMeter>,
    ledger: Arc<dyn Ledger>,
    feed: Arc<LedgerFeed>,
    pub ledger_endpoints: Vec<String>,
    blobs: BlobStore,
    quorum: Quorum,
    pub jitter: Jitter,
    pub started_at: Instant,
    pub wall_clock: WallClock,
    /// The metrics of the process, and of its calls to the ledger, the stores and the replicas.
    pub metrics_registry: Registry,
    /// Cancelled when the process is asked to stop.
    pub draining: CancellationToken,
    /// A confined process can create no file after its start.
    spill_file: Arc<SpillFile>,
    /// The first task keeps these three current.
    pub revocations: Arc<Revocations>,
    pub ledger_probe: Arc<LedgerProbe>,
    pub store_probe: Arc<StoreProbe>,
    /// The epoch in which the first task has compared the deployment's records with the replicas.
    pub checked_epoch: watch::Sender<Option<Digest>>,
    /// The first task keeps it current.
    pub task_records: RecordSender,
    pub schemas: Arc<Schemas>,
    pub metric_decoding_lock: Arc<tokio::sync::Mutex<()>>,
    pub publisher_group: Arc<PublisherGroup>,
    /// The reporter of each running task but the first.
    pub later_reporters: Arc<Mutex<BTreeMap<TaskId, Arc<StatusReporter>>>>,
}

/// One task's part of a [`NodeContext`].
pub(crate) struct TaskContext {
    /// The label of its metrics. The first task has none, and no prefix in the ledger or the stores.
    pub name: Option<String>,
    /// Whether the task has ended, so that it serves only its results.
    pub is_read_only: bool,
    pub trust: Trust,
    pub url_key: UrlKey,
    pub has_models: bool,
    pub ledger: Arc<dyn Ledger>,
    pub feed: Arc<TaskFeed>,
    pub blobs: BlobStore,
    pub quorum: Quorum,
    pub memory_budget: MemoryBudget,
    pub staging: Arc<Staging>,
    pub metrics: Metrics,
    pub certification_meter: CallMeter,
    pub failures: FailureLog,
}

impl NodeContext {
    pub fn new(settings: Settings, dependencies: Dependencies) -> Result<Self> {
        let Dependencies {
            ledger,
            ledger_endpoints,
            blobs,
            quorum,
            rng,
            wall_clock,
            call_metrics,
        } = dependencies;
        let jitter = Jitter::new(rng);
        let blobs = blobs.with_reader_index(jitter.draw_value(0..=usize::from(u16::MAX)));
        register_process_metrics(&call_metrics.registry);
        let memory_budget = MemoryBudget::from_settings(&settings)?;
        Ok(Self {
            memory_budget,
            staging_budget: StagingBudget::new(
                &settings.staging,
                memory_budget.staging_bytes,
                memory_budget.unused_bytes,
            ),
            admission: NodeAdmission::new(),
            load_meter: Arc::default(),
            feed: LedgerFeed::new(ledger.clone()),
            spill_file: SpillFile::create_shared(&settings.staging)?,
            revocations: Revocations::new(ledger.clone()).into(),
            ledger_probe: Arc::default(),
            store_probe: StoreProbe::new(blobs.stores().clone()).into(),
            metrics_registry: call_metrics.registry,
            started_at: Instant::now(),
            draining: CancellationToken::new(),
            checked_epoch: watch::Sender::default(),
            task_records: RecordSender::default(),
            schemas: Schemas::new(blobs.clone()).into(),
            metric_decoding_lock: Arc::default(),
            publisher_group: Arc::default(),
            later_reporters: Arc::default(),
            settings,
            ledger,
            ledger_endpoints,
            blobs,
            quorum,
            jitter,
            wall_clock,
        })
    }

    /// Never returns.
    pub async fn run_congestion_probe(self: Arc<Self>) -> Result<()> {
        /// Names no record and no blob, so the replies are small.
        const UNUSED_NAME: &str = "probe";
        let ask_ledger = || self.ledger.get(UNUSED_NAME);
        let ask_stores = || self.blobs.list(UNUSED_NAME);
        let measure_load = || self.load_meter.measure_load();
        (self
            .admission
            .run_probe(ask_ledger, ask_stores, measure_load))
        .await
    }

    /// Returns the context of the deployment's first task, with only the trust file's spec.
    pub fn open_first_task(&self) -> Result<TaskContext> {
        self.open_task(None, self.settings.trust.clone(), false)
    }

    /// Returns the context of the task of `context`, with `versions`.
    pub fn reopen_task(
        &self,
        context: &TaskContext,
        versions: &[TaskVersion],
    ) -> Result<TaskContext> {
        let trust = (self.settings.trust.for_versions(versions)).map_err(StateError::from)?;
        self.open_task(context.name.clone(), trust, context.is_read_only)
    }

    /// Returns the context of a created task. See [`Self::open_task`].
    pub fn open_created_task(&self, record: &TaskRecord) -> Result<TaskContext> {
        let trust = record.derive_trust(&self.settings.trust)?;
        self.open_task(Some(record.name().into()), trust, record.has_ended)
    }

    /// Returns the record of the task `task_id`, as the ledger last had it.
    pub fn find_record(&self, task_id: TaskId) -> Option<TaskRecord> {
        self.task_records
            .borrow()
            .as_ref()?
            .records
            .get(&task_id)
            .cloned()
    }

    /// Returns the context of the task of `trust`. Only the first task has no `name`. If the other tasks leave no
    /// room for its guarantee, it takes no uploads until they do. Dropping the context returns its memory.
    fn open_task(
        &self,
        name: Option<String>,
        trust: Trust,
        is_read_only: bool,
    ) -> Result<TaskContext> {
        let specs = Vec::from_iter(trust.task.list_recent_versions());
        let memory_budget = self.plan_task(&trust, &specs);
        let staging = Staging::new(
            self.spill_file.clone(),
            &self.staging_budget,
            memory_budget.compute_min_reservation(),
            trust.task.select_larger_version(),
        )?;
        let staging = Arc::new(staging);
        self.load_meter.add_staging(&staging);
        if is_read_only {
            (staging.get_quota()).reserve_cache(memory_budget.compute_cache_bytes());
        }
        let task_id = trust.task.id();
        staging.get_quota().set_task_id(task_id);
        let (ledger, blobs, quorum) = match name {
            None => (self.ledger.clone(), self.blobs.clone(), self.quorum.clone()),
            Some(_) => (
                Arc::new(TaskLedger::new(self.ledger.clone(), task_id)) as _,
                self.blobs.with_prefix(&build_task_prefix(task_id)),
                self.quorum.add_task(trust.clone()),
            ),
        };
        let key_prefix = (name.as_ref()).map_or_else(String::new, |_| build_task_prefix(task_id));
        let registry = create_task_registry(name.as_deref());
        let certification_meter = CallMeter::register(
            &registry,
            "validation",
            "certifications of a batch, with their wait for the replicas",
            None,
        );
        let metrics = Metrics::new(registry);
        metrics.register_false_replies(quorum.clone());
        Ok(TaskContext {
            url_key: trust.derive_url_key()?,
            has_models: trust.has_models.ok_or(AggregatorError::HasModelsMissing)?,
            staging,
            feed: self.feed.add_task(key_prefix),
            failures: FailureLog::new(metrics.step_failures.clone()),
            is_read_only,
            name,
            trust,
            ledger,
            blobs,
            quorum,
            memory_budget,
            metrics,
            certification_meter,
        })
    }
}

impl TaskContext {
    pub fn is_first(&self) -> bool {
        self.name.is_none()
    }

    /// Whether there is memory for an open round of `member_count` members, beside `revoked_count` revocations.
    pub fn reserve_members(&self, member_count: u64, revoked_count: u64) -> bool {
        (self
            .memory_budget
            .compute_reservation(member_count, revoked_count))
        .is_some_and(|byte_count| self.staging.get_quota().try_reserve(byte_count))
    }
}
