//! What this node last learned about the replicas.
//!
//! A probe also gives a replica the log's latest state, proposes its join if it has started empty, and
//! catches it up.

use std::sync::Arc;

use onesum_protocol::api::{Membership, ReplicaStatus};
use onesum_protocol::{Digest, Round, RoundNumber};
use onesum_quorum::{Quorum, Refusal, ReplicaError, ReplicaState};
use onesum_state::ledger::{Head, LedgerView};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::error::Result;
use crate::probes::{PROBE_INTERVAL, REDACTED_ERROR, log_error};

/// Why a replica that votes is not yet healthy.
const REPAIR_REASON: &str =
    "it has joined, and does not yet hold the seeds of every unfinished round of every task";

/// Keeps the replicas' status current.
#[derive(Default)]
pub(crate) struct ReplicaProbe(watch::Sender<Option<Arc<ReplicaReport>>>);

/// The result of one probe of all replicas.
pub(crate) struct ReplicaReport {
    /// By replica index. It is empty while a recovery is pending.
    pub states: Vec<Result<ReplicaState, ReplicaError>>,
    pub quorum_size: usize,
    /// The number of joins, roster changes and recoveries, once a replica has shown a state.
    pub log_epoch: Option<u64>,
    /// Whether only replicas of the ledger's chain have counted. Otherwise `states` says nothing about the ledger.
    pub is_bound: bool,
    /// Whether a replica is in a later epoch than the ledger.
    pub has_later_epoch: bool,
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

    /// Never returns. A probe follows each outcome and link, since that changes every replica's state.
    pub async fn run(
        &self,
        quorum: &Quorum,
        view: &LedgerView,
        failures: &FailureLog,
    ) -> Result<()> {
        // Only the ledger shows a pending recovery, but a status must not need the ledger.
        if view.head().is_none() {
            let _ = timeout(PROBE_INTERVAL, view.refresh()).await;
        }
        let mut probed_at = Instant::now();
        loop {
            let head = view.head();
            let report = Arc::new(probe_replicas(quorum, head.as_deref(), probed_at).await);
            probed_at = Instant::now();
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
            let needs_repair =
                (report.states.iter().flatten()).any(|state| state.needs_task_repair);
            let delay = match report.has_quorum() && !needs_repair {
                true => PROBE_INTERVAL,
                false => RETRY_INTERVAL,
            };
            let progress = head.as_deref().map(measure_progress);
            let change = view.wait_for(|head| Some(measure_progress(head)) != progress);
            let _ = timeout(delay, change).await;
        }
    }
}

async fn probe_replicas(quorum: &Quorum, head: Option<&Head>, since: Instant) -> ReplicaReport {
    let is_bound = head.is_some_and(|head| head.links.bind_quorum(quorum).is_ok());
    let states = match head {
        // A join would change the state that the recovery continues, and the replicas would refuse it.
        Some(head) if head.links.awaits_recovery() => Vec::new(),
        _ => quorum.probe_replicas_since(since).await,
    };
    // A client that is not bound follows any epoch.
    let has_other_epoch = |head: &Head| head.links.precedes_epoch_of(&quorum.get_trust().task);
    ReplicaReport {
        has_later_epoch: head.is_some_and(has_other_epoch)
            || (states.iter()).any(|state| matches!(state, Err(ReplicaError::LaterEpoch(_)))),
        states,
        quorum_size: quorum.quorum_size(),
        log_epoch: quorum.get_epoch(),
        is_bound,
    }
}

fn measure_progress(head: &Head) -> (RoundNumber, Option<Digest>) {
    (head.pending_round(), head.trust.task.link_digest())
}

impl ReplicaReport {
    pub fn count_working_replicas(&self) -> usize {
        self.states.iter().flatten().count()
    }

    /// Whether a quorum of the replicas of the ledger's chain has answered.
    pub fn has_quorum(&self) -> bool {
        self.is_bound && self.count_working_replicas() >= self.quorum_size
    }

    /// Whether enough replicas with seeds of `round` work. A round from before a growth has only four.
    pub fn can_certify(&self, round: &Round) -> bool {
        let signers = self.states.iter().take(round.seed_count().into());
        signers.flatten().count() >= round.quorum_size()
    }

    /// The number of replicas that a quorum can omit.
    pub fn count_spare_replicas(&self) -> usize {
        self.states.len().saturating_sub(self.quorum_size)
    }

    pub fn count_replicas_with(&self, error: &ReplicaError) -> usize {
        (self.states.iter())
            .filter(|state| state.as_ref().err() == Some(error))
            .count()
    }

    /// Lists the states, each with its replica index, if they are evidence about the ledger.
    pub fn list_bound_states(&self) -> impl Iterator<Item = (u8, &ReplicaState)> + Clone {
        ((0..).zip(&self.states))
            .filter_map(|(index, state)| Some((index, state.as_ref().ok()?)))
            .filter(|_| self.is_bound)
    }

    pub fn list_statuses(&self) -> Vec<ReplicaStatus> {
        self.states.iter().map(describe_replica).collect()
    }
}

fn describe_replica(state: &Result<ReplicaState, ReplicaError>) -> ReplicaStatus {
    let error = match state {
        Ok(state) => {
            return ReplicaStatus {
                error: state.needs_repair.then(|| REPAIR_REASON.into()),
                membership: Some(match state.needs_repair {
                    true => Membership::Repairing,
                    false => Membership::Member,
                }),
                next_round: Some(state.next_round),
                peak_memory_bytes: state.peak_memory_bytes,
                latency_us: state.latency.map(crate::probes::convert_latency),
            };
        }
        Err(error) => error,
    };
    let membership = match error {
        ReplicaError::AwaitsGenesis | ReplicaError::NotMember => Some(Membership::Outsider),
        ReplicaError::Replaced => Some(Membership::Replaced),
        _ => None,
    };
    let is_public = membership.is_some()
        || matches!(
            error,
            ReplicaError::OtherHistory
                | ReplicaError::Refused(
                    Refusal::OtherReplica(_) | Refusal::RecoveryNotPermitted { .. }
                )
        );
    ReplicaStatus {
        error: Some(match is_public {
            true => error.to_string(),
            false => REDACTED_ERROR.into(),
        }),
        membership,
        ..ReplicaStatus::default()
    }
}
