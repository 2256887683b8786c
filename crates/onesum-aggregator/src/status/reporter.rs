//! Collects the status from the node's parts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use onesum_protocol::api::{OpenRoundStatus, OutcomeStatus, Status, TaskStatus};
use onesum_protocol::catalogue::TaskPhase;
use onesum_protocol::{FIRST_TASK_NAME, ModelDigest, RoundNumber, TaskId};
use onesum_state::ledger::{Head, LedgerTrust, LedgerView, ProcessId};
use parking_lot::Mutex;
use prometheus::Registry;
use prometheus::proto::MetricFamily;
use tokio::time::timeout;

use super::gauges::collect_gauges;
use super::member_history::MemberHistory;
use super::shared_reply::SharedReply;
use crate::confirmation::DELAY_REASON;
use crate::ingest::{Admission, Staging};
use crate::lifecycle::Unready;
use crate::memory::MemoryBudget;
use crate::metrics::{Metrics, encode_families};
use crate::probes::{LedgerProbe, StoreProbe};
use crate::readiness::Readiness;
use crate::replica_probe::ReplicaProbe;
use crate::results::Archive;
use crate::round::{RoundTimer, get_deadline_ms};

/// How many of the latest outcomes a status lists.
const LISTED_OUTCOME_COUNT: usize = 20;

/// How long a status waits for another read of a ledger that was empty.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A status omits an outcome that takes longer to load, so that it answers during a store outage.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(500);

/// It only reads the parts that it holds.
pub(crate) struct StatusReporter {
    pub name: String,
    /// `None` for the first task, which reports for the node.
    pub task_name: Option<String>,
    /// The reporters of the other tasks. It is empty unless this is the first.
    pub later_reporters: Arc<Mutex<BTreeMap<TaskId, Arc<StatusReporter>>>>,
    pub node_metrics: Registry,
    pub process: ProcessId,
    pub trust: LedgerTrust,
    pub has_models: bool,
    pub view: Arc<LedgerView>,
    pub readiness: Arc<Readiness>,
    pub timer: Arc<RoundTimer>,
    pub member_history: Arc<MemberHistory>,
    pub archive: Arc<Archive>,
    pub ledger_probe: Arc<LedgerProbe>,
    pub store_probe: Arc<StoreProbe>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub admission: Arc<Admission>,
    pub staging: Arc<Staging>,
    pub metrics: Metrics,
    pub memory_budget: MemoryBudget,
    pub status_reply: SharedReply,
    pub metrics_reply: SharedReply,
}

impl StatusReporter {
    /// Formats the [`Status`] of the task `name` as JSON, if this node runs it. `self` is the first task's.
    pub async fn encode_status(&self, name: &str) -> Option<Bytes> {
        let mut later = self.list_later_reporters();
        later.sort_by(|left, right| left.task_name.cmp(&right.task_name));
        let reporters = [self].into_iter().chain(later.iter().map(|other| &**other));
        let reporter = reporters.clone().find(|one| one.get_task_name() == name)?;
        let tasks = Vec::from_iter(reporters);
        let collect = async {
            let mut status = reporter.build_status(LISTED_OUTCOME_COUNT).await;
            status.tasks = tasks.into_iter().map(Self::describe_task).collect();
            serde_json::to_vec(&status)
                .expect("a status has only string keys")
                .into()
        };
        Some(reporter.status_reply.get_or_collect(collect).await)
    }

    fn get_task_name(&self) -> &str {
        self.task_name.as_deref().unwrap_or(FIRST_TASK_NAME)
    }

    fn describe_task(&self) -> TaskStatus {
        let head = self.view.head();
        let has = |predicate: fn(&Head) -> bool| head.as_deref().is_some_and(predicate);
        TaskStatus {
            name: self.get_task_name().into(),
            state: TaskPhase::new(has(|head| head.last_round.is_some()), has(Head::has_ended)),
            unready_reason: self
                .readiness
                .check_health()
                .err()
                .map(|reason| reason.to_string()),
            is_halted: has(|head| head.rollback.is_some()),
            is_awaiting_confirmation: has(is_awaiting_confirmation),
            open_round: (head
                .as_deref()
                .and_then(|head| self.describe_open_round(head)))
            .map(|open| OpenRoundStatus {
                member_history: Vec::new(),
                ..open
            }),
            unfinalized_round_count: head.as_deref().map_or(0, count_unfinalized_rounds),
        }
    }

    /// Formats all metrics in the Prometheus text format.
    pub async fn encode_metrics(&self) -> Bytes {
        self.metrics_reply
            .get_or_collect(self.collect_metrics())
            .await
    }

    /// Succeeds if any task takes uploads, so that one that is halted keeps the node from no other's devices.
    pub fn check_node_readiness(&self) -> Result<(), Unready> {
        self.readiness.check_health().or_else(|reason| {
            let is_ready = |other: &Arc<Self>| other.readiness.check_health().is_ok();
            (self
                .list_later_reporters()
                .iter()
                .any(is_ready)
                .then_some(()))
            .ok_or(reason)
        })
    }

    fn list_later_reporters(&self) -> Vec<Arc<Self>> {
        self.later_reporters.lock().values().cloned().collect()
    }

    async fn collect_metrics(&self) -> Bytes {
        let later = self.list_later_reporters();
        let reporters = [self].into_iter().chain(later.iter().map(|other| &**other));
        let mut families = join_all(reporters.map(Self::gather_task_metrics)).await;
        families.push(self.node_metrics.gather());
        encode_families(families.concat()).into()
    }

    async fn gather_task_metrics(&self) -> Vec<MetricFamily> {
        let (status, head) = (self.build_status(1).await, self.view.head());
        let gauges = collect_gauges(
            self.task_name.as_deref(),
            &status,
            self.process,
            head.as_deref(),
            &self.admission,
            &self.staging,
            &self.memory_budget,
        );
        [self.metrics.gather(), gauges.gather()].concat()
    }

    async fn build_status(&self, outcome_count: usize) -> Status {
        // `onesum recover` acts on a mismatch, and may have just restored the ledger.
        let refresh = tokio::time::timeout(ABSENCE_TIMEOUT, self.view.refresh_absence());
        let is_current = refresh.await.is_ok();
        let outcomes = match self.view.head() {
            Some(head) => self.list_outcomes(&head, outcome_count).await,
            None => Vec::new(),
        };
        let (head, replicas) = (self.view.head(), self.replica_probe.get_report());
        let unready = self.readiness.check_health().err();
        Status {
            node: self.name.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            task_digest: self.trust.root().digest(),
            task: self.get_task_name().into(),
            tasks: Vec::new(),
            epoch: self.trust.get().task.epoch_number(),
            log_epoch: replicas.as_ref().and_then(|report| report.log_epoch),
            has_pending_link: head
                .as_ref()
                .is_some_and(|head| head.links.pending.is_some()),
            map_version: head.as_ref().map(|head| head.map.value.version),
            dimension: (head.as_deref())
                .map_or(self.trust.root().parameters(), Head::get_open_parameters)
                .dimension,
            unready_reason: unready.as_ref().map(Unready::to_string),
            has_ledger_mismatch: is_current && matches!(unready, Some(Unready::LedgerMismatch(_))),
            delay_reason: (head.as_ref())
                .filter(|head| is_awaiting_confirmation(head))
                .map(|_| DELAY_REASON.into()),
            open_round: head
                .as_deref()
                .and_then(|head| self.describe_open_round(head)),
            unfinalized_round_count: head.as_deref().map_or(0, count_unfinalized_rounds),
            outcomes,
            replicas: replicas.map_or_else(Vec::new, |report| report.list_statuses()),
            stores: self.store_probe.list_statuses(),
            ledger_members: self.ledger_probe.list_statuses(),
        }
    }

    fn describe_open_round(&self, head: &Head) -> Option<OpenRoundStatus> {
        let round = head.open_round();
        let model = head.resolve_model(round, self.has_models);
        (!head.is_after_end(round)).then(|| OpenRoundStatus {
            round,
            duration_ms: get_deadline_ms(head),
            remaining_ms: self.timer.estimate_remaining_ms(head),
            is_awaiting_model: model.is_none(),
            model_digest: model.filter(|&model| model != ModelDigest::NONE),
            member_count: (self.view.get_log(round)).map_or(0, |log| log.count_members()),
            member_history: self.member_history.list_samples(),
        })
    }

    async fn list_outcomes(&self, head: &Head, outcome_count: usize) -> Vec<OutcomeStatus> {
        let load_status = async |round: RoundNumber| {
            let verified = timeout(OUTCOME_TIMEOUT, self.archive.load_outcome(head, round));
            let verified = verified.await.ok()?.ok()?;
            Some(OutcomeStatus {
                round,
                member_count: verified.outcome().members.count,
                abort_reason: verified.outcome().verdict.abort_reason(),
            })
        };
        let rounds = (1..).map_while(|age| head.trust.task.count_back(head.pending_round(), age));
        let loads: Vec<_> = rounds.take(outcome_count).map(load_status).collect();
        join_all(loads).await.into_iter().flatten().collect()
    }
}

fn is_awaiting_confirmation(head: &Head) -> bool {
    head.unconfirmed_start.is_some() && !head.has_ended()
}

fn count_unfinalized_rounds(head: &Head) -> u64 {
    (head.open_round().0).saturating_sub(head.pending_round().0)
}
