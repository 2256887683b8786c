//! Reads what the replicas have decided and voted for.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Refusal, Status, Watermark};
use onesum_protocol::{
    Certificate, Digest, Outcome, Release, RoundNumber, Signed, generate_secret,
};
use tokio::time::timeout;

use crate::gather::gather_quorum;
use crate::quorum::list_replicas;
use crate::{LinkError, Quorum, QuorumError, ReplicaError};

/// Bounds a probe, which unlike every other call waits for all four replicas.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a quorum of replicas knows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// The latest outcome that any of them holds.
    pub last_outcome: Option<Certificate<Outcome>>,
    /// The next round's outcomes that have votes, most votes first. A finalizer completes the first
    /// instead of proposing another, because a split vote would block every later round.
    pub voted_outcomes: Vec<Outcome>,
    /// The next round's release, if any of them holds it.
    pub release: Option<Certificate<Release>>,
}

/// What a replica that has caught up reports about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    /// The first round whose outcome it does not hold.
    pub next_round: RoundNumber,
    /// Its watermarks of unfinished rounds, whose signatures the caller must verify.
    pub watermarks: Vec<Signed<Watermark>>,
    /// The enclave process's peak resident memory, if its host reports it.
    pub peak_memory_bytes: Option<u64>,
}

impl Quorum {
    /// Combines the fresh statuses of three replicas.
    pub async fn survey(&self) -> Result<Survey, QuorumError> {
        let replies = gather_quorum(|index| self.fetch_current_status(index)).await?;
        let next_round = replies.iter().map(|(_, status)| status.next_round()).max();
        let mut survey = Survey::default();
        let mut tallies: Vec<(Outcome, usize)> = Vec::new();
        for (_, status) in replies {
            if Some(status.next_round()) != next_round {
                continue;
            }
            survey.last_outcome = status.last_outcome;
            survey.release = survey.release.or(status.releases.into_iter().next());
            if let Some(outcome) = status.voted_outcome {
                match tallies.iter_mut().find(|tally| tally.0 == outcome) {
                    Some((_, vote_count)) => *vote_count += 1,
                    None => tallies.push((outcome, 1)),
                }
            }
        }
        tallies.sort_by_key(|(_, vote_count)| Reverse(*vote_count));
        survey.voted_outcomes = tallies.into_iter().map(|(outcome, _)| outcome).collect();
        Ok(survey)
    }

    /// Reports on all four replicas, within two seconds. It also catches up those that restarted or
    /// fell behind, and resumes feeding them, so call it periodically.
    pub async fn probe_replicas(&self) -> Vec<Result<ReplicaState, ReplicaError>> {
        join_all(list_replicas().map(|index| self.probe_replica(index))).await
    }

    async fn probe_replica(&self, replica_index: u8) -> Result<ReplicaState, ReplicaError> {
        let probe = timeout(PROBE_TIMEOUT, self.update_replica(replica_index)).await;
        let status =
            probe.map_err(|_| LinkError(format!("not ready within {PROBE_TIMEOUT:?}")))??;
        self.resume_feeding(replica_index);
        let connection = &self.0.connections[usize::from(replica_index)];
        Ok(ReplicaState {
            next_round: status.next_round(),
            watermarks: status.watermarks,
            peak_memory_bytes: *connection.peak_memory_bytes.lock(),
        })
    }

    /// Brings a replica up to the latest known outcome, and returns its status.
    async fn update_replica(&self, replica_index: u8) -> Result<Status, ReplicaError> {
        let status = self.fetch_current_status(replica_index).await?;
        if !(self.send_last_outcome(replica_index, status.next_round())).await? {
            return Ok(status);
        }
        self.fetch_current_status(replica_index).await
    }

    /// Fetches the status of a replica that has caught up, catching it up first if necessary.
    async fn fetch_current_status(&self, replica_index: u8) -> Result<Status, ReplicaError> {
        let challenge = Digest(*generate_secret());
        let mut reply = self.fetch_status(replica_index, challenge, None).await?;
        if !reply.is_caught_up {
            self.catch_up(replica_index).await?;
            reply = self.fetch_status(replica_index, challenge, None).await?;
        }
        let status = reply.status.filter(|_| reply.is_caught_up);
        Ok(status.ok_or(Refusal::NotCaughtUp)?.statement)
    }
}
