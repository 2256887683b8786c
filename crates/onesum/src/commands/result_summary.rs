//! How `result`, `verify` and `audit` report a round.

use std::fmt;
use std::process::ExitCode;

use onesum_client::{Gap, RoundResult};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, Digest, Hashable, ModelDigest, RoundNumber, VerifiedOutcome};
use serde::Serialize;
use serde_json::json;

use super::EXIT_ROUND_ABORTED;
use super::tensor_arguments::MeanSummary;
use crate::output::print_line;

/// What was verified about one round.
#[derive(Serialize)]
pub struct ResultSummary {
    round: RoundNumber,
    outcome: &'static str,
    member_count: u32,
    abort_reason: Option<AbortReason>,
    outcome_digest: Digest,
    /// The model that every member signed, if the round has one.
    model_digest: Option<ModelDigest>,
    /// The set whose sum the aggregator could unmask although the round was aborted.
    released: Option<ReleasedSet>,
    /// False if only the certificate and the chain were checked.
    audited: bool,
    /// Absent without a receipt. A receipt that the result omits is an error instead.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    receipt_included: bool,
    #[serde(flatten)]
    mean: Option<MeanSummary>,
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
            receipt_included: result.is_receipt_included,
            ..Self::from_outcome(&result.outcome)
        }
    }

    /// Summarizes a certificate.
    pub fn from_outcome(outcome: &VerifiedOutcome) -> Self {
        let outcome = outcome.outcome();
        let abort_reason = outcome.verdict.abort_reason();
        Self {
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
        let checks = match (self.audited, self.receipt_included) {
            (false, _) => "expired, so only its certificate was verified",
            (true, false) => "verified",
            (true, true) => "verified, with the receipted update among them",
        };
        write!(formatter, ", {} members; {checks}", self.member_count)?;
        if let Some(digest) = self.model_digest {
            write!(formatter, "; model {digest}")?;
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
