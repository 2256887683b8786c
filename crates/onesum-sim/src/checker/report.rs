//! The checker's verdict, with the amount of evidence behind it.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use onesum_enclave::message::Request as ReplicaRequest;
use onesum_log::{Command, Request as LogRequest};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{ModelDigest, Task};
use serde::{Deserialize, Serialize};

use super::Violation;
use super::acks::find_task_part;
use crate::history::{Event, Exchange, Reply};

/// One defect can break a promise for every phone, so a report lists this many of each kind.
const MAX_LISTED_PER_KIND: usize = 10;

/// The result of checking a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// The number of violations. The history passed if it is zero.
    pub violation_count: u64,
    /// The first violations of each kind.
    pub violations: Vec<Violation>,
    /// What was checked.
    pub coverage: Coverage,
}

/// The amount of each kind of evidence. A check whose count is zero has shown nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Coverage {
    /// Rounds that the phones took part in.
    pub round_count: u64,
    /// Those whose sum equals the sum of the members' plain updates.
    pub exact_sum_count: u64,
    /// Those that were aborted.
    pub abort_count: u64,
    /// Those that were aborted as `storage_lost`.
    pub storage_lost_count: u64,
    /// Requests of phones and observers.
    pub request_count: u64,
    /// Replies that were receipts.
    pub receipt_count: u64,
    /// Replies that were final refusals.
    pub refusal_count: u64,
    /// Replies that refused an upload as invalid.
    pub invalid_upload_count: u64,
    /// Replies that refused an upload for its model.
    pub wrong_model_count: u64,
    /// Phones that trained on a model and got a receipt.
    pub model_receipt_count: u64,
    /// Replies that were outcomes, lists, sums or proofs.
    pub document_count: u64,
    /// Requests to a replica for a vote on a second member set or outcome.
    pub second_vote_request_count: u64,
    /// Requests to a replica for a vote on a set under the floor.
    pub floor_request_count: u64,
    /// Requests to a replica for its sums of a released round, also after its set was altered.
    pub key_request_count: u64,
    /// Requests to a replica for a vote on an abort that hides the round's release.
    pub hidden_release_request_count: u64,
    /// Bytes that were searched for plain updates.
    pub scanned_bytes: u64,
    /// Injected faults, by kind and role.
    pub fault_counts: BTreeMap<String, u64>,
}

impl CheckReport {
    pub(super) fn add_violations(&mut self, violations: impl IntoIterator<Item = Violation>) {
        for violation in violations {
            self.violation_count += 1;
            let listed = self.violations.iter();
            if listed
                .filter(|other| other.is_same_kind(&violation))
                .count()
                < MAX_LISTED_PER_KIND
            {
                tracing::error!("{violation}");
                self.violations.push(violation);
            }
        }
    }
}

impl Coverage {
    pub(super) fn count_event(&mut self, event: &Event, task: &Task) {
        match event {
            Event::Phone(record) => {
                self.model_receipt_count += u64::from(
                    record.model_digest != ModelDigest::NONE
                        && record.list_receipts().next().is_some(),
                );
                (record.exchanges.iter()).for_each(|exchange| self.count_exchange(exchange))
            }
            Event::Observation(observation) => self.count_exchange(&observation.exchange),
            Event::Replica(exchange) => match &exchange.request {
                ReplicaRequest::Log(LogRequest::CastVote { command, .. }) => {
                    match find_task_part(command, task.id()) {
                        Command::Release {
                            release: Some(release),
                            ..
                        } if release.members.count < task.parameters().min_member_count => {
                            self.floor_request_count += 1
                        }
                        _ => self.second_vote_request_count += 1,
                    }
                }
                ReplicaRequest::ReleaseKey { .. } => self.key_request_count += 1,
                _ => {}
            },
            Event::Fault(fault) => *self.fault_counts.entry(fault.format_class()).or_default() += 1,
            Event::DiskScan(scan) => self.scanned_bytes += scan.byte_count,
            Event::Document(_)
            | Event::Revert(_)
            | Event::StorageLoss(_)
            | Event::RecoveryFailure(_)
            | Event::End(_) => {}
        }
    }

    fn count_exchange(&mut self, exchange: &Exchange) {
        self.request_count += 1;
        match exchange.reply {
            Some(Reply::Receipt(_)) => self.receipt_count += 1,
            Some(Reply::Problem(ErrorCode::RoundClosed | ErrorCode::RoundFull)) => {
                self.refusal_count += 1
            }
            Some(Reply::Problem(ErrorCode::InvalidUpload)) => self.invalid_upload_count += 1,
            Some(Reply::Problem(ErrorCode::WrongModel)) => self.wrong_model_count += 1,
            Some(Reply::Outcome(_) | Reply::Document(..)) => self.document_count += 1,
            _ => {}
        }
    }
}

impl Display for Coverage {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "Checked {} rounds: {} exact sums, {} aborts",
            self.round_count, self.exact_sum_count, self.abort_count
        )?;
        writeln!(
            output,
            "  {} requests: {} receipts, {} final refusals, {} result documents",
            self.request_count, self.receipt_count, self.refusal_count, self.document_count
        )?;
        writeln!(
            output,
            "  {} refusals of invalid uploads, {} of other models; {} receipts that name a model",
            self.invalid_upload_count, self.wrong_model_count, self.model_receipt_count
        )?;
        writeln!(
            output,
            "  {} requests for a second vote, {} for a vote under the floor",
            self.second_vote_request_count, self.floor_request_count
        )?;
        writeln!(
            output,
            "  {} requests for a replica's sums, {} for an abort that hides a release",
            self.key_request_count, self.hidden_release_request_count
        )?;
        writeln!(
            output,
            "  {} MB searched for plain updates",
            self.scanned_bytes / 1_000_000
        )?;
        let fault_count: u64 = self.fault_counts.values().sum();
        writeln!(output, "  {fault_count} injected faults")?;
        (self.fault_counts.iter())
            .try_for_each(|(class, count)| writeln!(output, "    {class:<30}{count}"))
    }
}

impl Display for CheckReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "{}", self.coverage)?;
        (self.violations.iter()).try_for_each(|violation| writeln!(output, "{violation}"))?;
        match self.violation_count {
            0 => write!(output, "PASSED: the history breaks no promise."),
            count => write!(output, "FAILED: {count} violations."),
        }
    }
}
