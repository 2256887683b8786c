//! Verified outcomes and sums.

use std::path::PathBuf;

use numpy::PyArray1;
use onesum_client::{Bundle, ClientError, Gap, get_task_name, select_task};
use onesum_protocol::{AbortReason, Hashable, RoundNumber, VerifiedOutcome};
use pyo3::prelude::*;
use pyo3::types::PyRange;

use crate::arrays::export_read_only;
use crate::errors::RoundAbortedError;
use crate::model::format_model;
use crate::runtime::{block_on, run_blocking};
use crate::trust::Trust;
use crate::upload::Receipt;

/// The `abort_reason` of a round in a gap.
pub(crate) const GAP_REASON: &str = "round_in_gap";

/// How a round ended, as the enclave replicas certified it, or the gap of a recovery that it is in.
#[pyclass(frozen, subclass, module = "onesum")]
pub(crate) struct Outcome {
    round: RoundNumber,
    pub statement: Result<onesum_protocol::Outcome, Gap>,
}

#[pymethods]
impl Outcome {
    /// The round's number. For a gap that an iterator yields, it is that of the gap's last round.
    #[getter]
    fn round_number(&self) -> u64 {
        self.round.0
    }

    /// The round to go on with: the following one, or the first after a gap.
    #[getter]
    fn next_round_number(&self) -> u64 {
        (self.statement.err())
            .map_or(self.round.next(), |gap| gap.next_round)
            .0
    }

    /// The rounds that count as aborted, if `abort_reason` is "round_in_gap".
    #[getter]
    fn gap<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let build_range = |gap: Gap| {
            py.get_type::<PyRange>()
                .call1((gap.round.0, gap.next_round.0))
        };
        self.statement.err().map(build_range).transpose()
    }

    /// The number of members.
    #[getter]
    pub fn member_count(&self) -> u32 {
        self.statement.map_or(0, |outcome| outcome.members.count)
    }

    /// Why the round has no sum, or `None` if it was published.
    #[getter]
    fn abort_reason(&self) -> Option<&'static str> {
        (self.statement).map_or(Some(GAP_REASON), |outcome| {
            outcome.verdict.abort_reason().map(format_abort_reason)
        })
    }

    /// The digest of the model that every member named, or `None` if the round had no model.
    #[getter]
    fn model_digest(&self) -> Option<String> {
        format_model(self.statement.ok()?.model_digest)
    }

    /// The set whose sum the service could unmask although the round was aborted, if any.
    #[getter]
    fn released_set(&self) -> Option<MemberSet> {
        (self.statement.ok()?.verdict.released_set()).map(|set| MemberSet {
            count: set.count,
            root: set.root.to_string(),
        })
    }

    /// The digest of the outcome, or of a gap's epoch, in hexadecimal. It also covers every earlier
    /// outcome outside a gap.
    #[getter]
    fn digest(&self) -> String {
        (self.statement)
            .map_or_else(|gap| gap.epoch_digest, |outcome| outcome.digest())
            .to_string()
    }

    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        let outcome = this.get();
        Ok(format!(
            "<onesum.{} round_number={} member_count={} {}>",
            this.get_type().name()?,
            outcome.round_number(),
            outcome.member_count(),
            outcome.abort_reason().unwrap_or("published"),
        ))
    }
}

impl From<&VerifiedOutcome> for Outcome {
    fn from(outcome: &VerifiedOutcome) -> Self {
        Self {
            round: outcome.outcome().round(),
            statement: Ok(*outcome.outcome()),
        }
    }
}

impl Outcome {
    /// Reports `gap` as the outcome of `round`.
    pub fn from_gap(gap: Gap, round: RoundNumber) -> Self {
        Self {
            round,
            statement: Err(gap),
        }
    }
}

/// A set of a round's members.
#[pyclass(frozen, eq, get_all, module = "onesum")]
#[derive(PartialEq)]
pub(crate) struct MemberSet {
    /// The number of members.
    count: u32,
    /// The Merkle root of their entries, in hexadecimal.
    root: String,
}

/// An outcome with its verified sum.
#[pyclass(frozen, extends = Outcome, module = "onesum")]
pub(crate) struct RoundResult {
    /// The round's spec, unless it is in a gap.
    pub spec: Option<onesum_protocol::Task>,
    /// The error is the `abort_reason` with its description.
    sum: Result<Py<PyArray1<i64>>, (&'static str, String)>,
    members: Option<onesum_protocol::MemberList>,
    /// Whether a receipt was given and is proven to be in the member list.
    #[pyo3(get)]
    is_receipt_included: bool,
    /// Whether an audit added the members' commitments. Otherwise the check relies on the replicas' sums of them.
    #[pyo3(get)]
    are_commitments_added: bool,
}

#[pymethods]
impl RoundResult {
    /// The exact sum, as a read-only array. Raises `RoundAbortedError` if the round has none.
    #[getter]
    pub fn sum(&self) -> PyResult<&Py<PyArray1<i64>>> {
        self.sum.as_ref().map_err(|(reason, description)| {
            let message = format!("the round was aborted and has no sum: {description}");
            RoundAbortedError::new_err((message, *reason))
        })
    }

    /// The members' device ids after a full audit, and otherwise `None`.
    #[getter]
    fn member_ids(&self) -> Option<Vec<String>> {
        let entries = self.members.as_ref()?.entries().iter();
        Some(entries.map(|entry| entry.device_id().to_string()).collect())
    }
}

impl RoundResult {
    pub fn export<'py>(
        py: Python<'py>,
        result: onesum_client::RoundResult,
    ) -> PyResult<Bound<'py, Self>> {
        let sum = match result.abort_reason() {
            Some(reason) => Err((format_abort_reason(reason), reason.to_string())),
            None => {
                let sum = result
                    .sum
                    .expect("a verified result is aborted or has a sum");
                Ok(export_read_only(py, sum.into_values()))
            }
        };
        let this = Self {
            spec: Some(result.outcome.round().task().clone()),
            sum,
            members: result.members,
            is_receipt_included: result.is_receipt_included,
            are_commitments_added: result.are_commitments_added,
        };
        let base = PyClassInitializer::from(Outcome::from(&result.outcome));
        Bound::new(py, base.add_subclass(this))
    }

    /// Reports `gap` as the aborted result of `round`.
    pub fn export_gap<'py>(
        py: Python<'py>,
        gap: Gap,
        round: RoundNumber,
    ) -> PyResult<Bound<'py, Self>> {
        let this = Self {
            spec: None,
            sum: Err((GAP_REASON, gap.to_string())),
            members: None,
            is_receipt_included: false,
            are_commitments_added: false,
        };
        let base = PyClassInitializer::from(Outcome::from_gap(gap, round));
        Bound::new(py, base.add_subclass(this))
    }
}

/// An outcome whose sum has passed the routine check. It has no value of the sum.
#[pyclass(frozen, get_all, extends = Outcome, module = "onesum")]
#[derive(Default)]
pub(crate) struct CheckReport {
    /// Whether a receipt was given and is proven to be in the member list.
    is_receipt_included: bool,
    /// The indexes of the rows that are correct.
    checked_rows: Vec<usize>,
    /// The number of rows in the sum, which is 0 for an aborted round.
    row_count: usize,
    /// The size of all replies. It is 0 for a round in a gap.
    downloaded_bytes: u64,
}

impl CheckReport {
    pub fn export(
        py: Python<'_>,
        round: RoundNumber,
        report: Result<onesum_client::CheckReport, Gap>,
    ) -> PyResult<Bound<'_, Self>> {
        let (base, this) = match report {
            Ok(report) => (
                Outcome::from(&report.outcome),
                Self {
                    is_receipt_included: report.is_receipt_included,
                    checked_rows: report.checked_rows,
                    row_count: report.row_count,
                    downloaded_bytes: report.downloaded_bytes,
                },
            ),
            Err(gap) => (Outcome::from_gap(gap, round), Self::default()),
        };
        Bound::new(py, PyClassInitializer::from(base).add_subclass(this))
    }
}

/// Separates a gap, which counts as an abort, from the errors of `fetch`.
pub(crate) async fn separate_gap<T>(
    fetch: impl Future<Output = Result<T, ClientError>>,
) -> Result<Result<T, Gap>, ClientError> {
    match fetch.await {
        Err(ClientError::RoundInGap(gap)) => Ok(Err(gap)),
        result => result.map(Ok),
    }
}

/// Runs the full audit on a bundle directory, offline, and checks that it is of `task` and includes `receipt`.
/// The default task is that of `trust`.
#[pyfunction]
#[pyo3(signature = (directory, trust, *, task = None, receipt = None))]
pub(crate) fn verify_bundle<'py>(
    directory: PathBuf,
    trust: &Bound<'py, PyAny>,
    task: Option<String>,
    receipt: Option<&Receipt>,
) -> PyResult<Bound<'py, RoundResult>> {
    let (py, trust) = (trust.py(), Trust::resolve(trust)?.0);
    let (task, receipt) = (
        task.unwrap_or_else(|| get_task_name(&trust.task).into()),
        receipt.map(|receipt| receipt.signed.clone()),
    );
    let audit = run_blocking(move || {
        let own = Bundle::read_trust(&directory, &trust, &task)?;
        // The trust of a created task stands for its id, which a later task with its name lacks.
        let own = match trust.task.definition() {
            Some(_) => select_task(&trust, &trust.task.id().to_string(), own.task.versions())?,
            None => own,
        };
        Bundle::read(&directory, &own.task)?.audit(&own, receipt.as_ref())
    });
    RoundResult::export(py, block_on(py, audit)?)
}

/// Returns the name that the HTTP API and the command line use.
pub(crate) fn format_abort_reason(reason: AbortReason) -> &'static str {
    match reason {
        AbortReason::TooFewMembers => "too_few_members",
        AbortReason::CommitmentMismatch => "commitment_mismatch",
        AbortReason::StorageLost => "storage_lost",
    }
}
