//! The state that an aggregator's request handlers and background tasks share.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{SigningKey, Task, Trust};
use onesum_quorum::Quorum;
use onesum_storage::{BlobStore, Ledger};
use tokio::time::{Instant, sleep, timeout};

use crate::admission::Admission;
use crate::error::Result;
use crate::finalization::Archive;
use crate::health::Health;
use crate::intake::{Announcements, CommitQueue, IntakeTimer, Watermarks};
use crate::ledger::{LedgerView, ProcessId};
use crate::metrics::Metrics;
use crate::staging::Staging;
use crate::{AggregatorError, StagingConfig};

/// The delay before a failed background step is tried again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// How long pending work waits for the leader before another node does it, in milliseconds. This
/// covers a leader that renews its lease but is cut off from the enclave.
const LEADER_TIMEOUT_MS: std::ops::Range<u64> = 4_000..8_000;

/// An aggregator's loaded settings. [`AggregatorConfig`](crate::AggregatorConfig) documents them.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields mirror AggregatorConfig")]
pub struct Settings {
    pub name: String,
    pub trust: Trust,
    pub receipt_key: SigningKey,
    pub round_duration: Duration,
    pub commit_interval: Duration,
    pub retained_rounds: u64,
    pub staging: StagingConfig,
}

/// Everything outside the process. Tests substitute versions that fail on demand.
pub struct Dependencies {
    /// The ledger.
    pub ledger: Arc<dyn Ledger>,
    /// The blob stores.
    pub blobs: BlobStore,
    /// The enclave replicas.
    pub quorum: Quorum,
    /// The source of the process id and of all jitter.
    pub rng: rand::rngs::StdRng,
}

pub(crate) struct Node {
    pub id: ProcessId,
    pub settings: Settings,
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub quorum: Quorum,
    pub view: LedgerView,
    pub timer: parking_lot::Mutex<IntakeTimer>,
    pub announcements: Announcements,
    pub admission: Admission,
    pub staging: Staging,
    pub commit_queue: CommitQueue,
    pub watermarks: Watermarks,
    pub archive: Archive,
    pub health: Health,
    pub metrics: Metrics,
}

impl Node {
    pub fn new(settings: Settings, dependencies: Dependencies) -> Result<Self> {
        let Dependencies {
            ledger,
            blobs,
            quorum,
            ..
        } = dependencies;
        let task = &settings.trust.task;
        Ok(Self {
            id: ProcessId::generate(),
            view: LedgerView::new(Arc::clone(&ledger), task, settings.round_duration),
            timer: IntakeTimer::new(Instant::now()).into(),
            announcements: Announcements::default(),
            admission: Admission::new(task.layout().upload_size()),
            staging: Staging::new(
                &settings.staging,
                task.layout().upload_size(),
                settings.round_duration,
            )?,
            commit_queue: CommitQueue::default(),
            watermarks: Watermarks::new(blobs.clone()),
            archive: Archive::new(blobs.clone(), task.clone()),
            health: Health::default(),
            metrics: Metrics::new(),
            settings,
            ledger,
            blobs,
            quorum,
        })
    }

    pub fn task(&self) -> &Task {
        &self.settings.trust.task
    }

    /// Whether this process held the lease when it last read the ledger.
    pub fn is_leader(&self) -> bool {
        self.view
            .head()
            .is_some_and(|head| head.clock.value.leader == self.id)
    }

    /// Returns once this process holds the lease, or once the leader has had time to act.
    pub async fn wait_for_turn(&self) {
        let leader_timeout = Duration::from_millis(rand::random_range(LEADER_TIMEOUT_MS));
        let _ = timeout(
            leader_timeout,
            self.view
                .wait_for(|head| head.clock.value.leader == self.id),
        )
        .await;
    }

    /// Passes a fatal error on. Any other is logged and counted, and the caller may retry on return.
    pub async fn back_off(&self, step: &'static str, error: AggregatorError) -> Result<()> {
        if error.is_fatal() {
            return Err(error);
        }
        self.report_failure(step, &error);
        sleep(RETRY_INTERVAL).await;
        Ok(())
    }

    pub fn report_failure(&self, step: &'static str, error: &AggregatorError) {
        if matches!(error, AggregatorError::Staging(_)) {
            // The node stays ready, since only further uploads show whether its disk has recovered.
            self.timer.lock().record_lost_upload();
        }
        self.metrics.step_failures.with_label_values(&[step]).inc();
        if self.health.should_log(step) {
            tracing::warn!(step, %error, "step failed and will be retried");
        }
    }
}
