//! Fetches and verifies what the replicas report about themselves.

use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{
    LedgerMark, Refusal, Reply, Request, Role, Status, StatusReply, Watermark,
};
use onesum_protocol::{Digest, RoundNumber, Signed, generate_secret};
use tokio::time::{Instant, timeout};

use crate::gather::{gather_replies, require_replica};
use crate::state::MAX_ATTEMPT_COUNT;
use crate::{LinkError, Quorum, QuorumError, ReplicaError};

/// Bounds a probe, which unlike most calls waits for every replica.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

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
    /// The enclave process's peak resident memory, if its host reports it.
    pub peak_memory_bytes: Option<u64>,
    /// Identifies its last start without evidence against a reverted disk, until that is confirmed.
    pub unconfirmed_start: Option<Digest>,
    /// Whether it has joined, and may still lack the seeds of an unfinished round. It votes meanwhile.
    pub needs_repair: bool,
}

impl Quorum {
    /// Reports on every replica, and waits two seconds for a silent one. It also gives each the latest state, lets an empty
    /// one join, and catches up one that restarted, so call it periodically.
    pub async fn probe_replicas(&self) -> Vec<Result<ReplicaState, ReplicaError>> {
        let probe_replica = |index| async move {
            let probe = timeout(PROBE_TIMEOUT, self.probe_replica(index)).await;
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
        for _ in 0..MAX_ATTEMPT_COUNT {
            let fetch_state = |index| self.fetch_replica_state(index);
            let states = gather_replies(self.list_replicas(), required_count, fetch_state).await?;
            let epoch = self.get_epoch();
            if states.iter().all(|(_, state)| Some(state.epoch) == epoch) {
                return Ok(states);
            }
        }
        Err(QuorumError::Contended)
    }

    /// Returns the fresh state of one member, which first catches up if necessary.
    pub async fn fetch_replica_state(
        &self,
        replica_index: u8,
    ) -> Result<ReplicaState, ReplicaError> {
        let challenge = Digest(*generate_secret());
        let mut reply = self.fetch_member_status(replica_index, challenge).await?;
        if reply.status.statement.role != Role::Voter {
            self.catch_up(replica_index, reply.boot_nonce, |_| true)
                .await?;
            reply = self.fetch_member_status(replica_index, challenge).await?;
        }
        let mut status = reply.status.statement;
        let (Role::Voter, Some(position)) = (status.role, status.position) else {
            return Err(Refusal::NotCaughtUp.into());
        };
        let task = (status.tasks.remove(&self.0.task_id)).ok_or(Refusal::UnknownTask)?;
        Ok(ReplicaState {
            epoch: position.epoch.number,
            next_round: task.next_round,
            holds_release: task.has_release,
            watermarks: task.watermarks,
            ledger_mark: status.ledger_marks.remove(&self.0.task_id),
            peak_memory_bytes: self.lock_observations(replica_index).peak_memory_bytes,
            unconfirmed_start: task.unconfirmed_start,
            needs_repair: task.needs_repair,
        })
    }

    /// Returns a status that a member signed for `challenge`, in the latest state that was known when
    /// it was requested, or in a later one. A replica that holds another state first exchanges it.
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
            let Some(state) = states.find(|state| Some(state.digest()) == held_digest) else {
                self.adopt_latest_state(replica_index).await?;
                continue;
            };
            if Status::verify(&reply.status, state.state(), challenge).is_none() {
                return Err(match status.role {
                    Role::Replaced => ReplicaError::Replaced,
                    _ => ReplicaError::NotMember,
                });
            }
            let task_id = self.0.task_id;
            let expected = (state.state().tasks.get(&task_id))
                .map(|task| (task.next_round, task.release.is_some()));
            let reported =
                (status.tasks.get(&task_id)).map(|task| (task.next_round, task.has_release));
            if reported != expected {
                return Err(ReplicaError::from_invalid(
                    "its status contradicts its state",
                ));
            }
            let mut observed = self.lock_observations(replica_index);
            observed.adopted_digest = held_digest;
            observed.needs_repair =
                (status.tasks.get(&self.0.task_id)).is_some_and(|task| task.needs_repair);
            return Ok(reply);
        }
        Err(ReplicaError::from_invalid("its state keeps changing"))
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

        let mut observed = self.lock_observations(replica_index);
        observed.round_trip = sent_at.elapsed();
        let process = Some((reply.boot_nonce, reply.attestation.statement));
        if std::mem::replace(&mut observed.process, process) != process {
            observed.progress.clear();
            observed.withheld_key_at = None;
        }
        Ok(*reply)
    }

    async fn probe_replica(&self, replica_index: u8) -> Result<ReplicaState, ReplicaError> {
        match self.fetch_replica_state(replica_index).await {
            Err(ReplicaError::NotMember) => {
                self.join_replica(replica_index).await?;
                self.fetch_replica_state(replica_index).await
            }
            result => result,
        }
    }
}
