//! What this node last learned about the ledger, the stores and the replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{ReplicaStatus, StoreStatus};
use onesum_protocol::{QUORUM_SIZE, RoundNumber};
use onesum_quorum::{Quorum, Refusal, ReplicaError, ReplicaState};
use onesum_state::ledger::{Head, LedgerView};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use onesum_storage::{Ledger, StoreId, StoreRecord, StoreSet, StoreState};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{AggregatorError, Result};
use crate::lifecycle::{Lifecycle, Unready};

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
                ..StoreStatus::default()
            });
            *self.0.lock() = statuses.collect();
            sleep(LEDGER_PROBE_INTERVAL).await;
        }
    }
}

/// Decides readiness while no checkpoint is being written.
pub(crate) struct StoreProbe {
    stores: StoreSet,
    /// Why each store that failed its latest probe did so. One that has had none counts as working.
    faults: Mutex<BTreeMap<StoreId, Unready>>,
}

impl StoreProbe {
    pub fn new(stores: StoreSet) -> Self {
        Self {
            stores,
            faults: Mutex::default(),
        }
    }

    /// Describes each store of the current map.
    pub fn list_statuses(&self) -> Vec<StoreStatus> {
        let (map, faults) = (self.stores.get_map(), self.faults.lock());
        let to_status = |(id, store): (&StoreId, &StoreRecord)| StoreStatus {
            name: id.to_string(),
            error: faults.get(id).map(|fault| match fault {
                Unready::WrongLabel(_) => fault.to_string(),
                _ => REDACTED_ERROR.into(),
            }),
            zone: Some(store.zone.to_string()),
            is_archive: store.is_archive,
            is_draining: store.state == StoreState::Draining,
            has_label_mismatch: matches!(faults.get(id), Some(Unready::WrongLabel(_))),
        };
        (map.iter().flat_map(|map| &map.stores).map(to_status)).collect()
    }

    /// Fails unless enough stores of the archive take writes, in enough zones. Those stores suffice for
    /// checkpoints too.
    pub fn check_stores(&self) -> Result<(), Unready> {
        let faults = self.faults.lock();
        if faults.is_empty() || (self.stores).can_store_results(|id| !faults.contains_key(&id)) {
            return Ok(());
        }
        let mut faults =
            (self.stores.list_archive_ids().into_iter()).filter_map(|id| faults.get(&id));
        let wrong_label = faults.find(|fault| matches!(fault, Unready::WrongLabel(_)));
        Err(wrong_label.cloned().unwrap_or(Unready::StorageFailing))
    }

    /// Never returns. A probe follows each change of the map.
    pub async fn run(&self, view: &LedgerView, failures: &FailureLog) -> Result<()> {
        for probe_index in 0_usize.. {
            let map_version = view.wait_for(|_| true).await.map.version;
            let archive = self.stores.list_archive_ids();
            let mut others = self.stores.list_store_ids();
            others.retain(|id| !archive.contains(id));
            let mut groups = others.chunks(ROTATING_STORE_COUNT);
            let group = (probe_index.checked_rem(groups.len())).and_then(|index| groups.nth(index));
            let failed_ids = Vec::from_iter(self.faults.lock().keys().copied());
            let selected_ids = [&archive, group.unwrap_or_default(), &failed_ids].concat();
            let mut faults = BTreeMap::new();
            for backend in (self.stores.check_backends(|id| selected_ids.contains(&id))).await {
                if let Some(error) = backend.error {
                    let (step, fault) = match backend.has_wrong_label {
                        true => ("store label", Unready::WrongLabel(backend.id)),
                        false => ("store probe", Unready::StorageFailing),
                    };
                    log_error(failures, step, &backend.name, &error);
                    faults.insert(backend.id, fault);
                } else if let Some(reason) = backend.write_error {
                    let name = backend.name;
                    failures.report_failure("store", &AggregatorError::StoreWrite { name, reason });
                }
            }
            *self.faults.lock() = faults;
            let map_change = view.wait_for(|head| head.map.version != map_version);
            let _ = timeout(PROBE_INTERVAL, map_change).await;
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
                    | ReplicaError::Refused(
                        Refusal::OtherRatchet | Refusal::OtherReplica(_) | Refusal::NotPermitted,
                    ) => error.to_string(),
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
