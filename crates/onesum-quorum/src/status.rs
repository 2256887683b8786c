//! Fetches and verifies what the replicas report about themselves.

use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{
    LedgerMark, Refusal, Reply, Request, Role, Status, StatusReply, Subject, Watermark,
};
use onesum_protocol::{
    Certificate, Digest, EnclaveIdentity, Outcome, QUORUM_SIZE, RoundNumber, Signed,
    generate_secret,
};
use tokio::time::{Instant, timeout};

use crate::gather::require_replica;
use crate::quorum::list_replicas;
use crate::{LinkError, Quorum, QuorumError, ReplicaError};

/// Bounds a probe, which unlike every other call waits for all four replicas.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a voting replica reports about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    /// The id of its ratchet.
    pub ratchet_id: Digest,
    /// The first round whose outcome it does not hold.
    pub next_round: RoundNumber,
    /// Whether it holds a lock in that round's release decision.
    pub holds_release: bool,
    /// Its watermarks of unfinished rounds, whose signatures the caller must verify.
    pub watermarks: Vec<Signed<Watermark>>,
    /// Its ledger mark, whose signature the caller must verify.
    pub ledger_mark: Option<Signed<LedgerMark>>,
    /// The enclave process's peak resident memory, if its host reports it.
    pub peak_memory_bytes: Option<u64>,
    /// How often it has given the ratchet to a replica that started empty.
    pub ratchet_export_count: u64,
    /// Identifies its last start without evidence against a reverted disk, until that is confirmed.
    pub unconfirmed_start: Option<Digest>,
}

impl Quorum {
    /// Returns the latest outcome that three replicas, or this client, know of.
    pub async fn fetch_last_outcome(&self) -> Result<Option<Certificate<Outcome>>, QuorumError> {
        self.fetch_quorum_status().await?;
        Ok(self.get_last_outcome())
    }

    /// Reports on all four replicas, within two seconds. It also catches up those that restarted or
    /// fell behind, and resumes feeding them, so call it periodically. `Ok` means that one can vote.
    pub async fn probe_replicas(&self) -> Vec<Result<ReplicaState, ReplicaError>> {
        let statuses = join_all(list_replicas().map(|index| self.probe_replica(index))).await;
        let describe_replica = |index: usize| {
            let status = statuses[index].clone()?;
            self.require_current(&status)?;
            Ok(self.describe_state(status))
        };
        (0..statuses.len()).map(describe_replica).collect()
    }

    /// Returns the fresh states of the first `required_count` voters that answer, by replica index.
    pub async fn fetch_replica_states(
        &self,
        required_count: usize,
    ) -> Result<Vec<(u8, ReplicaState)>, QuorumError> {
        let fetch_status = |index| self.fetch_current_status(index);
        let statuses = self
            .gather_current_statuses(required_count, fetch_status)
            .await?;
        let describe_status = |(index, status)| (index, self.describe_state(status));
        Ok(statuses.into_iter().map(describe_status).collect())
    }

    /// Returns the fresh state of one voter.
    pub async fn fetch_replica_state(
        &self,
        replica_index: u8,
    ) -> Result<ReplicaState, ReplicaError> {
        Ok(self.describe_state(self.fetch_current_status(replica_index).await?))
    }

    fn describe_state(&self, status: Status) -> ReplicaState {
        let connection = &self.0.connections[usize::from(status.replica_index)];
        ReplicaState {
            ratchet_id: status.ratchet_id,
            ratchet_export_count: status.ratchet_export_count,
            unconfirmed_start: status.unconfirmed_start,
            next_round: status.next_round(),
            holds_release: status.holds_lock(Subject::Release),
            watermarks: status.watermarks,
            ledger_mark: status.ledger_mark,
            peak_memory_bytes: *connection.peak_memory_bytes.lock(),
        }
    }

    /// Fetches the fresh statuses of three voters, each with its replica index.
    pub(crate) async fn fetch_quorum_status(&self) -> Result<Vec<(u8, Status)>, QuorumError> {
        self.gather_current_statuses(QUORUM_SIZE, |index| self.fetch_current_status(index))
            .await
    }

    pub(crate) async fn fetch_status(
        &self,
        replica_index: u8,
        challenge: Digest,
    ) -> Result<StatusReply, ReplicaError> {
        let request = Request::GetStatus {
            challenge,
            recipient: None,
        };
        self.call_for_status(replica_index, &request, challenge)
            .await
    }

    /// Sends `request`, and verifies the identity and the status for `challenge` in the reply.
    pub(crate) async fn call_for_status(
        &self,
        replica_index: u8,
        request: &Request,
        challenge: Digest,
    ) -> Result<StatusReply, ReplicaError> {
        let Reply::Status(reply) = self.call_replica(replica_index, request).await? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        self.verify_identity(&reply.identity, replica_index)?;
        if let Some(signed) = &reply.status {
            let status = Status::verify(signed, self.task(), challenge).ok_or_else(|| {
                ReplicaError::from_invalid("its status is stale or not authentic")
            })?;
            require_replica(status.replica_index, replica_index)?;
            if let Some(outcome) = &status.last_outcome {
                self.remember_outcome(outcome);
            }
            self.observe_registry(&status.registry);
            self.log_ratchet_exports(status);
        }
        if let Some(participant) = &reply.participant
            && let Some(outcome) = &participant.statement.previous_outcome
        {
            self.observe_outcome(outcome);
        }
        Ok(*reply)
    }

    pub(crate) fn verify_identity(
        &self,
        identity: &Signed<EnclaveIdentity>,
        replica_index: u8,
    ) -> Result<(), ReplicaError> {
        require_replica(identity.statement.replica_index, replica_index)?;
        let identity = (identity.verify_identity(&self.0.trust, replica_index))
            .map_err(ReplicaError::from_invalid)?;
        let connection = &self.0.connections[usize::from(replica_index)];
        *connection.measurement.lock() = Some(identity.measurement);
        Ok(())
    }

    /// Whether the replica of `identity` last attested another binary to this client.
    pub fn has_other_binary(&self, identity: &EnclaveIdentity) -> bool {
        (self.0.connections.get(usize::from(identity.replica_index)))
            .and_then(|connection| *connection.measurement.lock())
            .is_some_and(|measurement| measurement != identity.measurement)
    }

    /// The holder of a platform secret can ask for the ratchet, and this count reveals it. Exports
    /// before this client's first status may have been logged already; the launcher logs each one.
    fn log_ratchet_exports(&self, status: &Status) {
        let (replica_index, export_count) = (status.replica_index, status.ratchet_export_count);
        let last_count = &self.0.connections[usize::from(replica_index)].ratchet_export_count;
        let last_count = last_count.lock().replace(export_count);
        if last_count.is_some_and(|last_count| export_count > last_count) {
            tracing::warn!(
                replica_index,
                export_count,
                "a replica has exported the ratchet; this is expected only after another started empty"
            );
        }
    }

    async fn probe_replica(&self, replica_index: u8) -> Result<Status, ReplicaError> {
        let probe = timeout(PROBE_TIMEOUT, self.update_replica(replica_index)).await;
        let status =
            probe.map_err(|_| LinkError(format!("not ready within {PROBE_TIMEOUT:?}")))??;
        self.resume_feeding(replica_index);
        Ok(status)
    }

    /// Brings a replica up to the latest known outcome, and returns its status.
    async fn update_replica(&self, replica_index: u8) -> Result<Status, ReplicaError> {
        let sent_at = Instant::now();
        let status = self.fetch_current_status(replica_index).await?;
        (self.0.query_balancer).record_round_trip(replica_index, sent_at.elapsed());
        if !(self.send_last_outcome(replica_index, status.next_round())).await? {
            return Ok(status);
        }
        self.fetch_current_status(replica_index).await
    }

    /// Fetches the status of a voter, catching the replica up first if necessary.
    pub(crate) async fn fetch_current_status(
        &self,
        replica_index: u8,
    ) -> Result<Status, ReplicaError> {
        let challenge = Digest(*generate_secret());
        let mut reply = self.fetch_status(replica_index, challenge).await?;
        if reply.role != Role::Voter {
            self.catch_up(replica_index).await?;
            reply = self.fetch_status(replica_index, challenge).await?;
        }
        let status = match reply.status {
            Some(signed) if reply.role == Role::Voter => signed.statement,
            Some(signed) if !signed.statement.registry.is_admitted => {
                return Err(ReplicaError::NotAdmitted);
            }
            Some(signed) if signed.statement.registry.is_replaced(replica_index) => {
                return Err(ReplicaError::Replaced);
            }
            _ => return Err(Refusal::NotRegistered.into()),
        };
        self.require_current(&status)?;
        Ok(status)
    }
}
