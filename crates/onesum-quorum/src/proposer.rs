//! Drives the decision of one subject in one round, starting at ballot 0.
//!
//! A replica that refuses shows its ballot and lock, which the proposer verifies and adopts. It
//! opens a new ballot only if the latest one is split, so proposers of equal values open none.

use std::time::Duration;

use onesum_enclave::message::{
    Acceptor, Ballot, Confirmation, Lock, Refusal, Request, Subject, Value, VoteRequest,
};
use onesum_protocol::{Digest, RoundNumber};
use tokio::time::sleep;

use crate::error::Failures;
use crate::feed::RoundMembers;
use crate::{Quorum, QuorumError, ReplicaError};

/// Bounds one call. An attempt fails only if it meets another proposer's votes.
const MAX_ATTEMPT_COUNT: u32 = 12;

/// The wait before a new ballot is up to 255 of these for each failed attempt.
const BACKOFF_UNIT: Duration = Duration::from_micros(200);

const BACKOFF_CONTEXT: &str = "onesum v1 ballot backoff";

pub(crate) struct Proposer<'a> {
    quorum: &'a Quorum,
    round: RoundNumber,
    subject: Subject,
    /// The latest certified ballot and lock that any replica has shown.
    latest: Acceptor,
}

/// What replicas need to validate a value that has no lock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Evidence<'a> {
    /// The entries of a release.
    pub members: Option<&'a RoundMembers>,
    /// The release decision that an outcome follows.
    pub release: Option<&'a Confirmation>,
}

impl<'a> Proposer<'a> {
    pub fn new(quorum: &'a Quorum, round: RoundNumber, subject: Subject) -> Self {
        Self {
            quorum,
            round,
            subject,
            latest: Acceptor::default(),
        }
    }

    /// Decides `value`, or the value of a lock that a replica shows.
    pub async fn decide_value(
        &mut self,
        value: Value,
        evidence: Evidence<'_>,
    ) -> Result<Confirmation, QuorumError> {
        let mut attempt_count = 0;
        loop {
            let failures = match self.run_ballot(value, evidence).await {
                Ok(confirmation) => return Ok(confirmation),
                Err(failures) => failures,
            };
            attempt_count += 1;
            let attempted = (self.latest.ballot.clone(), self.latest.lock.clone());
            let has_conflict = self.record_conflicts(&failures);
            if !has_conflict || attempt_count == MAX_ATTEMPT_COUNT {
                return Err(failures.into());
            }
            if (&attempted.0, &attempted.1) == (&self.latest.ballot, &self.latest.lock) {
                self.open_next_ballot(value, attempt_count).await?;
            }
        }
    }

    /// Adopts the certificates in one replica's `report`. Returns whether they are valid.
    pub fn record_report(&mut self, report: &Acceptor) -> bool {
        let is_valid = report.is_valid(self.quorum.task(), self.round, self.subject);
        if is_valid {
            self.latest.merge(report);
        }
        is_valid
    }

    /// The value of the latest lock that a replica has shown.
    pub fn locked_value(&self) -> Option<Value> {
        self.latest.locked_value()
    }

    async fn run_ballot(
        &mut self,
        value: Value,
        evidence: Evidence<'_>,
    ) -> Result<Confirmation, Failures> {
        let lock = match &self.latest.lock {
            Some(lock) if lock.proposal.ballot_number >= self.latest.ballot.number() => {
                lock.clone()
            }
            _ => self.gather_votes(value, evidence).await?,
        };
        self.latest.lock = Some(lock.clone());
        let (proposal, request) = (lock.proposal, Request::HoldLock(Box::new(lock)));
        let hold_lock = |index| self.quorum.call_caught_up(index, &request);
        self.quorum.gather_proof(proposal, hold_lock).await
    }

    async fn gather_votes(&self, value: Value, evidence: Evidence<'_>) -> Result<Lock, Failures> {
        let (quorum, round) = (self.quorum, self.round);
        let request = VoteRequest {
            round,
            ballot: self.latest.ballot.clone(),
            value: self.latest.locked_value().unwrap_or(value),
            lock: self.latest.lock.clone(),
            release: evidence.release.cloned(),
        };
        let proposal = request.to_proposal(quorum.task());
        let request = &Request::CastVote(Box::new(request));
        let cast_vote = |index| async move {
            match (proposal.value, evidence.members) {
                (Value::Release(Some(release)), Some(members)) => {
                    (quorum.call_with_entries(index, request, members, release.members)).await
                }
                _ => quorum.call_caught_up(index, request).await,
            }
        };
        quorum.gather_proof(proposal, cast_vote).await
    }

    /// Returns whether any of `failures` is a valid report of a conflict.
    fn record_conflicts(&mut self, failures: &Failures) -> bool {
        let mut has_conflict = false;
        for (_, error) in &failures.0 {
            if let ReplicaError::Refused(Refusal::Conflict(report)) = error {
                has_conflict |= self.record_report(report);
            }
        }
        has_conflict
    }

    async fn open_next_ballot(
        &mut self,
        value: Value,
        attempt_count: u32,
    ) -> Result<(), QuorumError> {
        let successor = self.latest.ballot.to_successor(self.quorum.task());
        // Proposers of different values wait for different times, so they do not split it again.
        let jitter = Digest::hash_in_context(BACKOFF_CONTEXT, &(value, successor)).0[0];
        sleep(BACKOFF_UNIT * u32::from(jitter) * attempt_count).await;
        let (round, subject, ballot) = (self.round, self.subject, successor.number);
        tracing::info!(%round, ?subject, ballot, "the replicas' votes conflict; opening a new ballot");
        let request = Request::EndorseBallot(self.latest.ballot.clone());
        let certificate = self.quorum.certify_statement(successor, &request).await?;
        self.latest.ballot = Ballot(Some(certificate));
        Ok(())
    }
}
