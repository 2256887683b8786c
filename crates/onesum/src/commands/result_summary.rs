//! How `result`, `check`, `verify` and `audit` report a round.

use std::fmt;
use std::process::ExitCode;

use onesum_client::{CheckReport, Gap, RoundResult};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AbortReason, Digest, Hashable, ModelDigest, RoundNumber, TaskId, VerifiedOutcome,
};
use serde::Serialize;
use serde_json::json;

use super::EXIT_ROUND_ABORTED;
use super::tensor_arguments::MeanSummary;
use crate::output::print_line;

/// What was verified about one round.
#[derive(Serialize)]
pub struct ResultSummary {
    /// Only a created task has it, since a later task can take its name.
    #[serde(skip_serializing_if = "Option::is_none")]
    task_id: Option<TaskId>,
    round: RoundNumber,
    outcome: &'static str,
    member_count: u32,
    abort_reason: Option<AbortReason>,
    outcome_digest: Digest,
    /// The model that every member signed, if the round has one.
    model_digest: Option<ModelDigest>,
    /// The set whose sum the aggregator could unmask although the round was aborted.
    released: Option<ReleasedSet>,
    /// Whether every row of the sum and every member's entry were checked.
    audited: bool,
    /// Whether an audit added the members' commitments. Absent unless a sum was audited.
    #[serde(skip_serializing_if = "Option::is_none")]
    commitments_added: Option<bool>,
    #[serde(flatten)]
    sample: Option<SampleSummary>,
    /// Absent without a receipt. A receipt that the result omits is an error instead.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    receipt_included: bool,
    #[serde(flatten)]
    mean: Option<MeanSummary>,
}

#[derive(Serialize)]
struct SampleSummary {
    checked_rows: Vec<usize>,
    row_count: usize,
    downloaded_bytes: u64,
}

#[derive(Serialize)]
struct ReleasedSet {
    member_count: u32,
    root: Digest,
}

impl ResultSummary {
    /// Summarizes a full audit.
    pub fn from_result(result: &RoundResult) -> Self {
        Self {
            audited: true,
            commitments_added: result.sum.as_ref().map(|_| result.are_commitments_added),
            receipt_included: result.is_receipt_included,
            ..Self::from_outcome(&result.outcome)
        }
    }

    /// Summarizes a routine check.
    pub fn from_report(report: CheckReport) -> Self {
        Self {
            receipt_included: report.is_receipt_included,
            sample: Some(SampleSummary {
                checked_rows: report.checked_rows,
                row_count: report.row_count,
                downloaded_bytes: report.downloaded_bytes,
            }),
            ..Self::from_outcome(&report.outcome)
        }
    }

    /// Summarizes a certificate.
    pub fn from_outcome(outcome: &VerifiedOutcome) -> Self {
        let (task, outcome) = (outcome.round().task(), outcome.outcome());
        let abort_reason = outcome.verdict.abort_reason();
        Self {
            task_id: task.definition().map(|_| task.id()),
            round: outcome.round(),
            outcome: abort_reason.map_or("published", |_| "aborted"),
            member_count: outcome.members.count,
            abort_reason,
            outcome_digest: outcome.digest(),
            model_digest: Some(outcome.model_digest).filter(|&digest| digest != ModelDigest::NONE),
            released: outcome.verdict.released_set().map(|set| ReleasedSet {
                member_count: set.count,
                root: set.root,
            }),
            audited: false,
            commitments_added: None,
            sample: None,
            receipt_included: false,
            mean: None,
        }
    }

    /// Adds the total weight and the metrics of the decoded sum.
    pub fn with_mean(self, mean: Option<MeanSummary>) -> Self {
        Self { mean, ..self }
    }

    /// Prints one line.
    pub fn print(&self, as_json: bool) -> anyhow::Result<()> {
        match as_json {
            true => print_line(serde_json::to_string(self)?),
            false => print_line(self),
        }
    }

    /// The exit code of a command that verified this round.
    pub fn exit_code(&self) -> ExitCode {
        self.abort_reason
            .map_or(ExitCode::SUCCESS, |_| EXIT_ROUND_ABORTED.into())
    }
}

impl fmt::Display for ResultSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "round {}: {}", self.round, self.outcome)?;
        if let Some(reason) = self.abort_reason {
            write!(formatter, " ({reason})")?;
        }
        write!(formatter, ", {} members; ", self.member_count)?;
        match &self.sample {
            Some(sample) if sample.row_count == 0 => write!(formatter, "certificate verified"),
            Some(sample) => write!(
                formatter,
                "certificate and {} of {} rows verified",
                sample.checked_rows.len(),
                sample.row_count
            ),
            None if self.audited => write!(formatter, "verified"),
            None => write!(formatter, "expired, so only its certificate was verified"),
        }?;
        if self.receipt_included {
            write!(
                formatter,
                ", with the receipted update among {}",
                if self.audited { "them" } else { "the members" }
            )?;
        }
        if self.commitments_added == Some(false) {
            write!(
                formatter,
                "; without the members' commitments, so their sums are the replicas'"
            )?;
        }
        if let Some(sample) = &self.sample {
            write!(formatter, "; downloaded {} bytes", sample.downloaded_bytes)?;
        }
        if let Some(digest) = self.model_digest {
            write!(formatter, "; model {digest}")?;
        }
        if let Some(task_id) = self.task_id {
            write!(formatter, "; task {task_id}")?;
        }
        if let Some(mean) = &self.mean {
            write!(formatter, "; total weight {}", mean.total_weight)?;
            for (name, value) in &mean.metrics {
                write!(formatter, ", {} {value}", name.escape_debug())?;
            }
        }
        if let Some(ReleasedSet { member_count, .. }) = self.released {
            write!(
                formatter,
                "; the key to a sum of {member_count} members was released"
            )?;
        }
        Ok(())
    }
}

/// Prints one line for the rounds of a recovery's gap that have no certificate.
pub fn print_gap(gap: &Gap, as_json: bool) -> anyhow::Result<()> {
    match as_json {
        true => print_line(json!({
            "round": gap.round,
            "outcome": "aborted",
            "abort_reason": ErrorCode::RoundInGap,
            "next_round": gap.next_round,
            "epoch_digest": gap.epoch_digest,
        })),
        false => print_line(gap),
    }
}
