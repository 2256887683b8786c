//! Fetches and verifies what the replicas report about themselves.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{
    EpochId, LedgerMark, LogPosition, Refusal, Reply, Request, Role, Status, StatusReply, Watermark,
};
use onesum_log::VerifiedState;
use onesum_protocol::{Digest, RoundNumber, Signed, TaskId, generate_secret};
use tokio::time::{Instant, timeout};

use crate::gather::{gather_matching, gather_replies, require_replica};
use crate::state::MAX_ATTEMPT_COUNT;
use crate::{LinkError, Quorum, QuorumError, ReplicaError};

/// Bounds a probe, which unlike most calls waits for every replica.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Each further task adds this to the shortest time between two status requests to one replica.
const STATUS_INTERVAL_PER_TASK: Duration = Duration::from_millis(1);

/// Multiplies that time for a replica that failed its last probe. Each request to one that is gone holds a
/// connection until its timeout.
const DOWN_INTERVAL_FACTOR: u32 = 5;

/// Each further task adds this to the age of the statuses that a periodic probe accepts.
const STATUS_AGE_PER_TASK: Duration = Duration::from_millis(20);

/// The result of one client's [`Quorum::fetch_member_status`].
#[derive(Clone)]
pub(crate) struct SharedStatus {
    task_id: TaskId,
    reply: Result<Arc<StatusReply>, ReplicaError>,
    round_trip: Duration,
    peak_memory_bytes: Option<u64>,
}

/// What a member that has caught up reports about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    /// The log's epoch, in which the replica answered.
    pub epoch: u64,
    /// The first round whose outcome it does not hold.
    pub next_round: RoundNumber,
    /// Whether it holds that round's release decision.
    pub holds_release: bool,
    /// Its watermarks of unfinished rounds, whose signatures the caller must verify.
    pub watermarks: Vec<Signed<Watermark>>,
    /// Its ledger mark, whose signature the caller must verify.
    pub ledger_mark: Option<Signed<LedgerMark>>,
    /// The same of the trust file's task, which an activation replaces.
    pub first_ledger_mark: Option<Signed<LedgerMark>>,
    /// The enclave process's peak resident memory, if its host reports it.
    pub peak_memory_bytes: Option<u64>,
    /// The round trip of a recent request for its status.
    pub latency: Option<Duration>,
    /// Identifies its last start without evidence against a reverted disk, until that is confirmed.
    pub unconfirmed_start: Option<Digest>,
    /// Whether it has joined, and may still lack the seeds of an unfinished round of any task. It votes meanwhile.
    pub needs_repair: bool,
    /// The same for this client's task.
    pub needs_task_repair: bool,
}

impl Quorum {
    /// Reports on every replica, and waits two seconds for a silent one. It also gives each the latest state, lets an empty
    /// one join, and catches up one that restarted, so call it periodically.
    pub async fn probe_replicas(&self) -> Vec<Result<ReplicaState, ReplicaError>> {
        self.probe_replicas_since(Instant::now()).await
    }

    /// Like [`Self::probe_replicas`], but takes the statuses that another task has recently requested, after `since`.
    pub async fn probe_replicas_since(
        &self,
        since: Instant,
    ) -> Vec<Result<ReplicaState, ReplicaError>> {
        let since = since.max(Instant::now() - self.compute_shared_status_age());
        let probe_replica = |index| async move {
            let probe = timeout(PROBE_TIMEOUT, self.probe_replica(index, since)).await;
            probe.unwrap_or_else(|_| {
                Err(LinkError(format!("not ready within {PROBE_TIMEOUT:?}")).into())
            })
        };
        let results = join_all(self.list_replicas().map(probe_replica)).await;
        // A join during the probe has made the earlier replies those of another epoch.
        let update_result = |(index, result): (u8, Result<ReplicaState, _>)| async move {
            let result = match result {
                Ok(state) if Some(state.epoch) != self.get_epoch() => {
                    (timeout(PROBE_TIMEOUT, self.fetch_replica_state(index)).await)
                        .unwrap_or_else(|_| Err(ReplicaError::from_timeout(PROBE_TIMEOUT)))
                }
                result => result,
            };
            self.lock_observations(index).is_working = Some(result.is_ok());
            result
        };
        let results = join_all((0..).zip(results).map(update_result)).await;
        self.wake_feeder();
        results
    }

    /// Returns the fresh states of the first `required_count` members that answer, by replica index.
    /// All are of the latest known epoch.
    pub async fn fetch_replica_states(
        &self,
        required_count: usize,
    ) -> Result<Vec<(u8, ReplicaState)>, QuorumError> {
        (self.fetch_replica_states_since(required_count, Instant::now())).await
    }

    /// Returns the age up to which the periodic probes of the process's other tasks usually have a status.
    pub fn compute_shared_status_age(&self) -> Duration {
        STATUS_AGE_PER_TASK * self.count_other_tasks()
    }

    /// Like [`Self::fetch_replica_states`], but any task may have requested the statuses, after `since`.
    pub async fn fetch_replica_states_since(
        &self,
        required_count: usize,
        mut since: Instant,
    ) -> Result<Vec<(u8, ReplicaState)>, QuorumError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let fetch_state = |index| self.fetch_state_since(index, since);
            let states = gather_replies(self.list_replicas(), required_count, fetch_state).await?;
            let epoch = self.get_epoch();
            if states.iter().all(|(_, state)| Some(state.epoch) == epoch) {
                return Ok(states);
            }
            since = Instant::now();
        }
        Err(QuorumError::Contended)
    }

    /// Returns the fresh statuses, with all tasks, of a quorum of members in one epoch that have caught up and
    /// that `is_eligible` accepts.
    pub async fn fetch_voter_statuses(
        &self,
        is_eligible: impl Fn(&Status) -> bool,
    ) -> Result<Vec<Status>, QuorumError> {
        let fetch_status = async |index| {
            let (reply, position) = self.fetch_voter_status(index, Instant::now()).await?;
            let status = &reply.status.statement;
            (is_eligible(status).then(|| (position.epoch, status.clone())))
                .ok_or_else(|| ReplicaError::from_invalid("its status is outdated"))
        };
        let (_, statuses) =
            gather_matching(self.list_replicas(), self.quorum_size(), fetch_status).await?;
        Ok(statuses.into_iter().map(|(_, status)| status).collect())
    }

    /// Returns the fresh state of one member, which first catches up if necessary.
    pub async fn fetch_replica_state(
        &self,
        replica_index: u8,
    ) -> Result<ReplicaState, ReplicaError> {
        self.fetch_state_since(replica_index, Instant::now()).await
    }

    /// Returns the status of one member, which first catches up if necessary.
    async fn fetch_voter_status(
        &self,
        replica_index: u8,
        since: Instant,
    ) -> Result<(Arc<StatusReply>, LogPosition), ReplicaError> {
        let mut reply = self.fetch_shared_status(replica_index, since).await?;
        if reply.status.statement.role != Role::Voter {
            self.catch_up(replica_index, reply.boot_nonce, |_| true)
                .await?;
            reply = self.fetch_own_status(replica_index).await?;
        }
        let status = &reply.status.statement;
        let (Role::Voter, Some(position)) = (status.role, status.position) else {
            return Err(Refusal::NotCaughtUp.into());
        };
        Ok((reply, position))
    }

    async fn fetch_state_since(
        &self,
        replica_index: u8,
        since: Instant,
    ) -> Result<ReplicaState, ReplicaError> {
        let (reply, position) = self.fetch_voter_status(replica_index, since).await?;
        let status = &reply.status.statement;
        let task = (status.tasks.get(&self.0.task_id)).ok_or(Refusal::UnknownTask)?;
        let latency = self.lock_observations(replica_index).round_trip.into();
        Ok(ReplicaState {
            latency,
            epoch: position.epoch.number,
            next_round: task.next_round,
            holds_release: task.has_release,
            watermarks: task.watermarks.clone(),
            ledger_mark: status.ledger_marks.get(&self.0.task_id).cloned(),
            first_ledger_mark: (status.ledger_marks.get(&TaskId(self.0.deployment_id))).cloned(),
            peak_memory_bytes: self.lock_observations(replica_index).peak_memory_bytes,
            unconfirmed_start: task.unconfirmed_start,
            needs_repair: status.needs_repair(),
            needs_task_repair: task.needs_repair,
        })
    }

    /// Like [`Self::fetch_own_status`], but any task of the process may have requested it, after `since`.
    async fn fetch_shared_status(
        &self,
        replica_index: u8,
        since: Instant,
    ) -> Result<Arc<StatusReply>, ReplicaError> {
        let quorum = self.clone();
        let fetch_status = async move {
            let reply = quorum.fetch_own_status(replica_index).await;
            let observed = quorum.lock_observations(replica_index);
            SharedStatus {
                task_id: quorum.0.task_id,
                reply,
                round_trip: observed.round_trip,
                peak_memory_bytes: observed.peak_memory_bytes,
            }
        };
        let connection = &self.0.connections[usize::from(replica_index)];
        let is_down = self.lock_observations(replica_index).is_working == Some(false);
        let factor = if is_down { DOWN_INTERVAL_FACTOR } else { 1 };
        let min_interval = STATUS_INTERVAL_PER_TASK * self.count_other_tasks() * factor;
        let (_, shared) = (connection
            .shared
            .status
            .call_since(since, min_interval, fetch_status))
        .await;
        let is_current = |reply: &StatusReply| {
            (self.get_state())
                .is_some_and(|state| self.agrees_on_task(&reply.status.statement, &state))
        };
        match shared.reply {
            reply if shared.task_id == self.0.task_id => reply,
            Err(error @ ReplicaError::Link(_)) => Err(error),
            // The other client has verified it under the same members.
            Ok(reply) if is_current(&reply) => {
                self.record_process(replica_index, &reply, shared.round_trip);
                self.record_repair_need(replica_index, &reply.status.statement);
                self.lock_observations(replica_index).peak_memory_bytes = shared.peak_memory_bytes;
                Ok(reply)
            }
            _ => self.fetch_own_status(replica_index).await,
        }
    }

    async fn fetch_own_status(&self, replica_index: u8) -> Result<Arc<StatusReply>, ReplicaError> {
        let challenge = Digest(*generate_secret());
        Ok(self
            .fetch_member_status(replica_index, challenge)
            .await?
            .into())
    }

    /// Returns a status that a member signed for `challenge`. Its epoch and its round of this task are those of the
    /// latest state that was known when it was requested, or of a later one. A replica that holds another state
    /// exchanges it.
    pub(crate) async fn fetch_member_status(
        &self,
        replica_index: u8,
        challenge: Digest,
    ) -> Result<StatusReply, ReplicaError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let earlier = self.load_state_for(replica_index).await?;
            let reply = self.fetch_status(replica_index, challenge).await?;
            let status = &reply.status.statement;
            let held_digest = status.position.map(|position| position.state_digest);
            let mut states = self.get_state().into_iter().chain([earlier]);
            let state = match states.find(|state| Some(state.digest()) == held_digest) {
                Some(state) => state,
                // Other tasks' decisions may change the state faster than a status follows an exchange.
                None => match self.adopt_latest_state(replica_index).await? {
                    (state, true) if self.agrees_on_task(status, &state) => state,
                    _ => continue,
                },
            };
            if Status::verify(&reply.status, state.state(), challenge).is_none() {
                return Err(match status.role {
                    Role::Replaced => ReplicaError::Replaced,
                    _ => ReplicaError::NotMember,
                });
            }
            if !self.agrees_on_task(status, &state) {
                return Err(ReplicaError::from_invalid(
                    "its status contradicts its state",
                ));
            }
            *self.lock_adopted_digest(replica_index) = Some(state.digest());
            self.record_repair_need(replica_index, status);
            return Ok(reply);
        }
        Err(ReplicaError::from_invalid("its state keeps changing"))
    }

    /// Whether `status` has the epoch of `state`, and the same progress of this client's task.
    fn agrees_on_task(&self, status: &Status, state: &VerifiedState) -> bool {
        let (task_id, state) = (self.0.task_id, state.state());
        let expected =
            (state.tasks.get(&task_id)).map(|task| (task.next_round, task.release.is_some()));
        let reported = (status.tasks.get(&task_id)).map(|task| (task.next_round, task.has_release));
        reported == expected
            && status.position.map(|position| position.epoch) == Some(EpochId::from_state(state))
    }

    fn record_repair_need(&self, replica_index: u8, status: &Status) {
        self.lock_observations(replica_index).needs_repair =
            (status.tasks.get(&self.0.task_id)).is_some_and(|task| task.needs_repair);
    }

    pub(crate) fn count_other_tasks(&self) -> u32 {
        let clients = self.0.task_clients.lock();
        let live_count = clients.iter().filter(|one| one.strong_count() > 0).count();
        live_count.saturating_sub(1) as u32
    }

    /// Returns a status that an attested process signed for `challenge`, in any role.
    pub(crate) async fn fetch_status(
        &self,
        replica_index: u8,
        challenge: Digest,
    ) -> Result<StatusReply, ReplicaError> {
        let sent_at = Instant::now();
        let request = Request::GetStatus { challenge };
        let Reply::Status(reply) = self.send_request(replica_index, request).await? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        require_replica(reply.status.statement.replica_index, replica_index)?;
        let trust = self.0.trust.lock().clone();
        let platform_keys =
            (trust.task.roster()).map_or(&trust.platform_keys, |roster| &roster.platform_keys);
        (platform_keys.get(usize::from(replica_index)))
            .and_then(|&platform_key| reply.verify(platform_key, challenge))
            .ok_or_else(|| ReplicaError::from_invalid("its status is stale or not authentic"))?;
        self.record_process(replica_index, &reply, sent_at.elapsed());
        Ok(*reply)
    }

    fn record_process(&self, replica_index: u8, reply: &StatusReply, round_trip: Duration) {
        let mut observed = self.lock_observations(replica_index);
        observed.round_trip = round_trip;
        let process = Some((reply.boot_nonce, reply.attestation.statement));
        if std::mem::replace(&mut observed.process, process) != process {
            observed.progress.clear();
            observed.withheld_key_at = None;
        }
    }

    async fn probe_replica(
        &self,
        replica_index: u8,
        since: Instant,
    ) -> Result<ReplicaState, ReplicaError> {
        match self.fetch_state_since(replica_index, since).await {
            Err(ReplicaError::NotMember) => {
                self.join_replica(replica_index).await?;
                self.fetch_replica_state(replica_index).await
            }
            result => result,
        }
    }
}
