//! What this node last learned about the ledger, the stores and the replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{ReplicaStatus, StoreStatus};
use onesum_protocol::{QUORUM_SIZE, RoundNumber};
use onesum_quorum::{Quorum, Refusal, ReplicaError, ReplicaState};
use onesum_state::ledger::{Head, LedgerView};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use onesum_storage::{Ledger, StoreId, StoreSet};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{AggregatorError, Result};
use crate::lifecycle::Lifecycle;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Each probe also covers this many stores outside the archive, in rotation, and those that failed.
const ROTATING_STORE_COUNT: usize = 3;

/// Only operators use this probe's result, and each one costs every etcd member a read.
const LEDGER_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Stands for an error in the public status, which names no address or path.
const REDACTED_ERROR: &str = "unavailable; see this aggregator's log";

/// Reveals a failed etcd member, which the ledger's client would only avoid.
#[derive(Default)]
pub(crate) struct LedgerProbe(Mutex<Vec<StoreStatus>>);

impl LedgerProbe {
    pub fn list_statuses(&self) -> Vec<StoreStatus> {
        self.0.lock().clone()
    }

    /// Never returns.
    pub async fn run(&self, ledger: &dyn Ledger, failures: &FailureLog) -> Result<()> {
        loop {
            let members = ledger.check_members().await.into_iter().enumerate();
            let statuses = members.map(|(index, member)| StoreStatus {
                name: format!("etcd-{index}"),
                error: member.error.map(|error| {
                    log_error(failures, "ledger probe", member.url.as_str(), &error);
                    REDACTED_ERROR.into()
                }),
            });
            *self.0.lock() = statuses.collect();
            sleep(LEDGER_PROBE_INTERVAL).await;
        }
    }
}

/// Decides readiness while no checkpoint is being written.
#[derive(Default)]
pub(crate) struct StoreProbe(Mutex<StoreReport>);

#[derive(Default)]
struct StoreReport {
    /// Whether each store took its latest probe. One that has had none counts as working.
    is_working: BTreeMap<StoreId, bool>,
    archive_length: usize,
}

impl StoreProbe {
    pub fn list_statuses(&self) -> Vec<StoreStatus> {
        let to_status = |(id, &is_working): (&StoreId, &bool)| StoreStatus {
            name: id.to_string(),
            error: (!is_working).then(|| REDACTED_ERROR.into()),
        };
        self.0.lock().is_working.iter().map(to_status).collect()
    }

    /// Whether a majority of the archive takes writes. Those stores suffice for checkpoints too.
    pub fn has_majority(&self) -> bool {
        let report = self.0.lock();
        let archive = report.is_working.values().take(report.archive_length);
        2 * archive.filter(|&is_working| !is_working).count() < report.archive_length.max(1)
    }

    /// Never returns.
    pub async fn run(&self, stores: &StoreSet, failures: &FailureLog) -> Result<()> {
        for probe_index in 0_usize.. {
            let (ids, archive_length) = stores.list_ids();
            let (archive, others) = ids.split_at(archive_length);
            let previous = self.0.lock().is_working.clone();
            let mut is_working: BTreeMap<_, _> = (ids.iter())
                .map(|&id| (id, previous.get(&id) != Some(&false)))
                .collect();
            let mut groups = others.chunks(ROTATING_STORE_COUNT);
            let group = (probe_index.checked_rem(groups.len())).and_then(|index| groups.nth(index));
            let is_selected = |id| {
                [archive, group.unwrap_or_default()]
                    .iter()
                    .any(|ids| ids.contains(&id))
                    || is_working.get(&id) == Some(&false)
            };
            for backend in stores.check_backends(is_selected).await {
                is_working.insert(backend.id, backend.error.is_none());
                if let Some(error) = backend.error {
                    log_error(failures, "store probe", &backend.name, &error);
                } else if let Some(reason) = backend.write_error {
                    let name = backend.name;
                    let error = AggregatorError::StoreWrite { name, reason };
                    failures.report_failure("store", &error);
                }
            }
            *self.0.lock() = StoreReport {
                is_working,
                archive_length,
            };
            sleep(PROBE_INTERVAL).await;
        }
        Ok(())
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
        lifecycle: &Lifecycle,
        failures: &FailureLog,
    ) -> Result<()> {
        loop {
            let (started_at, head) = (Instant::now(), view.head());
            // The probe may precede the leader's relay of this outcome, so it delivers the outcome too.
            // Before the start, that would hide replicas which were reverted.
            if let Some(certificate) = head.as_deref().and_then(Head::last_certificate)
                && lifecycle.is_started()
            {
                quorum.observe_outcome(certificate);
            }
            if let Some(record) = head.as_ref().and_then(|head| head.ratchet.as_ref()) {
                quorum.require_ratchet(record.value.0);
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
                ratchet_export_count: Some(state.ratchet_export_count),
            },
            Err(error) => ReplicaStatus {
                error: Some(match error {
                    ReplicaError::Empty
                    | ReplicaError::AwaitsGeneration
                    | ReplicaError::NotAdmitted
                    | ReplicaError::Replaced
                    | ReplicaError::Refused(Refusal::OtherRatchet | Refusal::OtherReplica(_)) => {
                        error.to_string()
                    }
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
