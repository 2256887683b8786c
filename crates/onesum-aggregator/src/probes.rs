//! What this node last learned about the stores and the replicas.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{ReplicaStatus, StoreStatus};
use onesum_protocol::{QUORUM_SIZE, RoundNumber};
use onesum_quorum::{Quorum, ReplicaError, ReplicaState};
use onesum_storage::BlobStore;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Result;
use crate::ledger::{Head, LedgerView};
use crate::retry::{FailureLog, RETRY_INTERVAL};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Stands for an error in the public status, which names no address or path.
const REDACTED_ERROR: &str = "unavailable; see this aggregator's log";

/// Decides readiness while no checkpoint is being written.
#[derive(Default)]
pub(crate) struct StoreProbe(Mutex<Vec<StoreStatus>>);

impl StoreProbe {
    pub fn list_statuses(&self) -> Vec<StoreStatus> {
        self.0.lock().clone()
    }

    pub fn has_majority(&self) -> bool {
        let stores = self.0.lock();
        2 * stores.iter().filter(|store| store.error.is_some()).count() < stores.len().max(1)
    }

    /// Never returns.
    pub async fn run(&self, blobs: &BlobStore, failures: &FailureLog) -> Result<()> {
        loop {
            let backends = blobs.check_backends().await.into_iter().enumerate();
            let stores = backends.map(|(index, backend)| StoreStatus {
                name: format!("store-{index}"),
                error: backend.error.map(|error| {
                    log_error(failures, "store probe", &backend.name, &error);
                    REDACTED_ERROR.into()
                }),
            });
            *self.0.lock() = stores.collect();
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// Keeps the replicas' status current, and catches up those that restarted.
#[derive(Default)]
pub(crate) struct ReplicaProbe(watch::Sender<Option<Arc<ReplicaReport>>>);

/// The result of one probe of all replicas.
pub(crate) struct ReplicaReport {
    pub started_at: Instant,
    /// By replica index.
    pub states: Vec<Result<ReplicaState, ReplicaError>>,
}

impl ReplicaProbe {
    /// Returns the latest report, once there is one.
    pub fn get_report(&self) -> Option<Arc<ReplicaReport>> {
        self.0.borrow().clone()
    }

    /// Waits for a report other than `previous`.
    pub async fn wait_for_report(
        &self,
        previous: Option<&Arc<ReplicaReport>>,
    ) -> Arc<ReplicaReport> {
        let is_new =
            |report: &Option<_>| report.as_ref().map(Arc::as_ptr) != previous.map(Arc::as_ptr);
        let mut receiver = self.0.subscribe();
        let report = receiver.wait_for(is_new).await;
        (report.ok().and_then(|report| report.clone()))
            .expect("the sender is alive and has a report")
    }

    /// Never returns. A probe follows each outcome, since that changes every replica's `next_round`.
    pub async fn run(
        &self,
        quorum: &Quorum,
        view: &LedgerView,
        failures: &FailureLog,
    ) -> Result<()> {
        loop {
            let (started_at, head) = (Instant::now(), view.head());
            // The probe may precede the leader's relay of this outcome, so it delivers the outcome too.
            if let Some(certificate) = head.as_deref().and_then(Head::last_certificate) {
                quorum.observe_outcome(certificate);
            }
            let report = Arc::new(ReplicaReport {
                started_at,
                states: quorum.probe_replicas().await,
            });
            for (index, state) in report.states.iter().enumerate() {
                if let Err(error) = state {
                    log_error(
                        failures,
                        "replica probe",
                        &index.to_string(),
                        &error.to_string(),
                    );
                }
            }
            self.0.send_replace(Some(Arc::clone(&report)));
            let delay = if report.count_working_replicas() < QUORUM_SIZE {
                RETRY_INTERVAL
            } else {
                PROBE_INTERVAL
            };
            let pending_round = head.map_or(RoundNumber::FIRST, |head| head.pending_round());
            let _ = timeout(delay, view.wait_for_outcome(pending_round)).await;
        }
    }
}

impl ReplicaReport {
    pub fn count_working_replicas(&self) -> usize {
        self.states.iter().flatten().count()
    }

    pub fn count_replicas_with(&self, error: &ReplicaError) -> usize {
        self.list_errors().filter(|other| *other == error).count()
    }

    pub fn has_later_epoch(&self) -> bool {
        (self.list_errors()).any(|error| matches!(error, ReplicaError::LaterEpoch(_)))
    }

    pub fn list_errors(&self) -> impl Iterator<Item = &ReplicaError> {
        self.states.iter().filter_map(|state| state.as_ref().err())
    }

    pub fn list_statuses(&self) -> Vec<ReplicaStatus> {
        let to_status = |state: &Result<ReplicaState, ReplicaError>| match state {
            Ok(state) => ReplicaStatus {
                error: None,
                next_round: Some(state.next_round),
                peak_memory_bytes: state.peak_memory_bytes,
            },
            Err(error) => ReplicaStatus {
                error: Some(match error {
                    ReplicaError::Empty | ReplicaError::AwaitsGeneration => error.to_string(),
                    _ => REDACTED_ERROR.into(),
                }),
                ..ReplicaStatus::default()
            },
        };
        self.states.iter().map(to_status).collect()
    }
}

fn log_error(failures: &FailureLog, step: &'static str, component: &str, error: &str) {
    if failures.should_log(step) {
        tracing::warn!(step, component, error, "a component is unavailable");
    }
}
