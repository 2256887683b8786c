//! Holds a [`history`](crate::history) against the service's promises.
//!
//! The checker trusts only the trust file and the scenario's seed. Its verdict does not depend on
//! the order of events, so it takes them as they happen, or from the files of several shards.
//! `contributing/fault-testing.md` lists the checks.

mod acks;
mod files;
mod finality;
mod report;
mod round;
#[cfg(test)]
mod tests;
mod violation;
mod votes;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use onesum_enclave::message::{Reply as ReplicaReply, Request as ReplicaRequest};
use onesum_log::{CertifiedState, Reply as LogReply, Response};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, RoundNumber, Task};

pub use self::acks::find_task_part;
use self::acks::{AckEvidence, find_proposal, find_subject};
pub use self::files::{HistoryError, check_history_files};
use self::finality::FinalityEvidence;
pub use self::report::{CheckReport, Coverage};
use self::round::RoundEvidence;
pub use self::violation::{Promise, Violation};
use crate::audit::PlainSums;
use crate::history::{Event, Observation, ReplicaExchange, Reply, StorageLoss};
use crate::{OutcomeKind, Scenario, Shard};

/// Accumulates the events of one run.
pub struct Checker {
    task: Task,
    expected_outcome: OutcomeKind,
    retained_rounds: Option<u64>,
    sums: PlainSums,
    rounds: BTreeMap<RoundNumber, RoundEvidence>,
    /// The rounds that every finished shard ran to their end.
    finished_rounds: Option<RangeInclusive<RoundNumber>>,
    finished_shards: Vec<Shard>,
    last_open_round: RoundNumber,
    last_expired_round: Option<RoundNumber>,
    finality: FinalityEvidence,
    acks: AckEvidence,
    storage_losses: Vec<StorageLoss>,
    report: CheckReport,
}

impl Checker {
    /// Starts with no events.
    pub fn new(task: Task, scenario: &Scenario) -> Self {
        Self {
            sums: PlainSums::new(scenario),
            task,
            expected_outcome: scenario.expected_outcome,
            retained_rounds: scenario.get_retained_rounds(),
            rounds: BTreeMap::new(),
            finished_rounds: None,
            finished_shards: Vec::new(),
            last_open_round: RoundNumber::FIRST,
            last_expired_round: None,
            finality: FinalityEvidence::default(),
            acks: AckEvidence::default(),
            storage_losses: Vec::new(),
            report: CheckReport::default(),
        }
    }

    /// Takes one event. It blocks while it audits a member list or recomputes a sum.
    pub fn add_event(&mut self, event: Event) {
        self.report.coverage.count_event(&event, &self.task);
        let round = match &event {
            Event::Phone(record) => {
                for exchange in &record.exchanges {
                    self.finality.add_exchange(record.round, exchange);
                }
                record.round
            }
            Event::Document(document) => document.round,
            Event::Observation(observation) => {
                self.track_retention(observation);
                self.finality
                    .add_exchange(observation.round, &observation.exchange);
                observation.round
            }
            Event::Replica(exchange) => return self.add_replica_exchange(exchange),
            Event::Fault(_) => return,
            Event::Revert(revert) => return self.acks.reverts.push(*revert),
            Event::StorageLoss(loss) => return self.storage_losses.push(loss.clone()),
            Event::DiskScan(scan) => {
                for path in &scan.exposing_paths {
                    let detail = format!("{} holds a plain update", path.display());
                    self.report_violation(Promise::P7, None, detail);
                }
                return;
            }
            Event::RecoveryFailure(detail) => {
                return self.report_violation(Promise::P2, None, detail);
            }
            Event::End(end) => return self.add_end(end.shard, end.first_round..=end.last_round),
        };
        let evidence = get_evidence(&mut self.rounds, round);
        evidence.add_event(event, &self.task, &self.sums);
        self.report.add_violations(evidence.take_violations());
    }

    /// Runs the checks that compare times across devices. Call it between the events of two
    /// shards, whose clocks differ.
    pub fn finish_shard(&mut self) {
        let finality = std::mem::take(&mut self.finality);
        self.report.add_violations(finality.list_violations());
    }

    /// Runs the checks that need the whole history.
    pub fn finish(mut self) -> CheckReport {
        self.finish_shard();
        match self.finished_rounds.clone() {
            Some(rounds) => self.check_finished_rounds(rounds),
            None => self.report_violation(Promise::History, None, "the history has no end record"),
        }
        for (round, evidence) in &mut self.rounds {
            let has_lost_certificate = self.storage_losses.iter().any(
                |loss| matches!(loss, StorageLoss::Certificates(rounds) if rounds.contains(round)),
            );
            if !has_lost_certificate {
                evidence.check_certificate_votes();
            }
            evidence.check_conflicts();
            evidence.count_hostile_requests(&mut self.report.coverage);
            self.report.add_violations(evidence.take_violations());
        }
        let quorum_size = self.task.replica_set().quorum_size();
        (self.report).add_violations(self.acks.list_violations(quorum_size));
        if let Some((round, retained_rounds)) = self.last_expired_round.zip(self.retained_rounds)
            && round.advance_by(retained_rounds) >= self.last_open_round
        {
            let detail = format!("its result expired within {retained_rounds} rounds");
            self.report_violation(Promise::Api, Some(round), detail);
        }
        self.report
    }

    fn check_finished_rounds(&mut self, rounds: RangeInclusive<RoundNumber>) {
        let mut previous = None;
        for round in (rounds.start().0..=rounds.end().0).map(RoundNumber) {
            let evidence = get_evidence(&mut self.rounds, round);
            let has_lost_members = self.storage_losses.contains(&StorageLoss::Members(round));
            evidence.check_verdict(self.expected_outcome, has_lost_members);
            let has_lost_result = (self.storage_losses.iter()).any(
                |loss| matches!(loss, StorageLoss::Results(rounds) if rounds.contains(&round)),
            );
            if !has_lost_result {
                evidence.check_completeness();
            }
            evidence.check_members_have_records(|device_id| {
                let phone_index = self.sums.find_phone_index(device_id);
                phone_index.is_none_or(|index| {
                    (self.finished_shards.iter()).any(|shard| shard.contains(index))
                })
            });
            let coverage = &mut self.report.coverage;
            coverage.round_count += 1;
            coverage.exact_sum_count += u64::from(evidence.is_sum_exact);
            let outcome = evidence.outcome.clone();
            if let Some(outcome) = &outcome {
                if let Some(reason) = outcome.outcome().verdict.abort_reason() {
                    coverage.abort_count += 1;
                    coverage.storage_lost_count += u64::from(reason == AbortReason::StorageLost);
                }
                if (previous.is_some() || round == RoundNumber::FIRST)
                    && let Err(error) = outcome.verify_chain(previous.as_ref())
                {
                    self.report_violation(Promise::P6, Some(round), error);
                }
            }
            previous = outcome;
        }
    }

    fn add_end(&mut self, shard: Shard, rounds: RangeInclusive<RoundNumber>) {
        self.finished_shards.push(shard);
        if *self.finished_rounds.get_or_insert(rounds.clone()) != rounds {
            let detail = format!("shard {shard} did not run the same rounds as the others");
            self.report_violation(Promise::History, None, detail);
        }
    }

    fn add_replica_exchange(&mut self, exchange: &ReplicaExchange) {
        if let (ReplicaRequest::Log(request), ReplicaReply::Log(Response(Ok(reply)))) =
            (&exchange.request, &exchange.reply)
        {
            (self.acks).add_exchange(exchange, request, reply, self.task.id());
            if let LogReply::State(Some(state)) = reply {
                self.add_state(state);
            }
        }
        let round = match &exchange.request {
            ReplicaRequest::DescribeRelease { round, .. }
            | ReplicaRequest::ReleaseKey { round, .. } => Some(*round),
            ReplicaRequest::Log(request) => find_proposal(request).and_then(|proposal| {
                Some(find_subject(find_task_part(&proposal.command, self.task.id()))?.1)
            }),
            _ => None,
        };
        if let Some(round) = round {
            get_evidence(&mut self.rounds, round).add_replica_exchange(exchange, &self.task);
        }
    }

    /// Takes the decisions in a state that a replica holds.
    fn add_state(&mut self, certified: &CertifiedState) {
        let task_id = self.task.id();
        if let Some(certificate) = certified.outcomes.get(&task_id) {
            get_evidence(&mut self.rounds, certificate.statement.round())
                .add_certificate(certificate, &self.task);
        }
        if let Some(release) =
            (certified.state.tasks.get(&task_id)).and_then(|task| task.release.flatten())
        {
            get_evidence(&mut self.rounds, release.descriptor.round).add_decided_release(&release);
        }
    }

    fn track_retention(&mut self, observation: &Observation) {
        match observation.exchange.reply {
            Some(Reply::CurrentRound(round)) => {
                self.last_open_round = self.last_open_round.max(round);
            }
            Some(Reply::Problem(ErrorCode::ResultExpired)) => {
                self.last_expired_round = self.last_expired_round.max(Some(observation.round));
            }
            _ => {}
        }
    }

    fn report_violation(
        &mut self,
        promise: Promise,
        round: Option<RoundNumber>,
        detail: impl ToString,
    ) {
        (self.report).add_violations([Violation::new(promise, round, detail)]);
    }
}

fn get_evidence(
    rounds: &mut BTreeMap<RoundNumber, RoundEvidence>,
    round: RoundNumber,
) -> &mut RoundEvidence {
    rounds
        .entry(round)
        .or_insert_with(|| RoundEvidence::new(round))
}
