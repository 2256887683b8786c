//! What this node last learned about the ledger and the stores.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_protocol::api::StoreStatus;
use onesum_state::ledger::LedgerView;
use onesum_state::retry::FailureLog;
use onesum_storage::{Ledger, StoreId, StoreRecord, StoreSet, StoreState};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::error::{AggregatorError, Result};
use crate::ledger_leader::find_slow_leader;
use crate::lifecycle::Unready;

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Each probe also covers this many stores outside the archive, in rotation, and those that failed.
const ROTATING_STORE_COUNT: usize = 3;

/// Each probe costs every etcd member a few reads.
const LEDGER_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// A slow leader loses its role if a second probe, this much later, finds it slow too.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

/// Stands for an error in the public status, which names no address or path.
pub(crate) const REDACTED_ERROR: &str = "unavailable; see this aggregator's log";

/// Reveals a failed etcd member, which the ledger's client would only avoid, and replaces a slow leader.
#[derive(Default)]
pub(crate) struct LedgerProbe(Mutex<Vec<StoreStatus>>);

impl LedgerProbe {
    pub fn list_statuses(&self) -> Vec<StoreStatus> {
        self.0.lock().clone()
    }

    /// Never returns.
    pub async fn run(&self, ledger: &dyn Ledger, failures: &FailureLog) -> Result<()> {
        let mut suspected_index = None;
        loop {
            let members = ledger.check_members().await;
            let slow_leader = find_slow_leader(&members);
            let statuses = (members.into_iter().enumerate()).map(|(index, member)| StoreStatus {
                is_leader: member.is_leader,
                latency_us: member.latency.map(convert_latency),
                name: format!("etcd-{index}"),
                error: member.error.map(|error| {
                    log_error(failures, "ledger probe", member.url.as_str(), &error);
                    REDACTED_ERROR.into()
                }),
                ..StoreStatus::default()
            });
            *self.0.lock() = statuses.collect();
            suspected_index = match slow_leader {
                Some((leader_index, successor_index)) if suspected_index == Some(leader_index) => {
                    let result = ledger.move_leader(leader_index, successor_index).await;
                    tracing::warn!(
                        leader_index,
                        successor_index,
                        ?result,
                        "moved etcd's leader away from a slow link or disk"
                    );
                    None
                }
                slow_leader => slow_leader.map(|(leader_index, _)| leader_index),
            };
            sleep(slow_leader.map_or(LEDGER_PROBE_INTERVAL, |_| CONFIRMATION_INTERVAL)).await;
        }
    }
}

/// Decides readiness while no checkpoint is being written.
pub(crate) struct StoreProbe {
    stores: StoreSet,
    /// Why each store that failed its latest probe did so. One that has had none counts as working.
    faults: Mutex<BTreeMap<StoreId, Unready>>,
    /// The duration of each store's latest probe that succeeded.
    latencies: Mutex<BTreeMap<StoreId, Duration>>,
}

impl StoreProbe {
    pub fn new(stores: StoreSet) -> Self {
        Self {
            stores,
            faults: Mutex::default(),
            latencies: Mutex::default(),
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
            is_leader: false,
            latency_us: (self
                .latencies
                .lock()
                .get(id)
                .filter(|_| !faults.contains_key(id)))
            .map(|&latency| convert_latency(latency)),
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
                if backend.error.is_none() {
                    self.latencies.lock().insert(backend.id, backend.latency);
                }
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

pub(crate) fn convert_latency(latency: Duration) -> u64 {
    latency.as_micros().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn log_error(failures: &FailureLog, step: &'static str, component: &str, error: &str) {
    if failures.should_log(step) {
        tracing::warn!(step, component, error, "a component is unavailable");
    }
}
