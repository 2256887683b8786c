//! Verified outcomes and sums.

use std::path::PathBuf;
use std::sync::Arc;

use numpy::PyArray1;
use onesum_client::Bundle;
use onesum_protocol::{AbortReason, Hashable, VerifiedOutcome};
use pyo3::prelude::*;

use crate::arrays::export_read_only;
use crate::errors::RoundAbortedError;
use crate::model::format_model;
use crate::runtime::{block_on, run_blocking};
use crate::trust::Trust;
use crate::upload::Receipt;

/// How a round ended, as the enclave replicas certified it.
#[pyclass(frozen, subclass, module = "onesum")]
pub(crate) struct Outcome(onesum_protocol::Outcome);

#[pymethods]
impl Outcome {
    /// The round's number.
    #[getter]
    fn round_number(&self) -> u64 {
        self.0.round().0
    }

    /// The number of members.
    #[getter]
    pub fn member_count(&self) -> u32 {
        self.0.members.count
    }

    /// Why the round has no sum, or `None` if it was published.
    #[getter]
    fn abort_reason(&self) -> Option<&'static str> {
        self.0.verdict.abort_reason().map(format_abort_reason)
    }

    /// The digest of the model that every member named, or `None` if the round had no model.
    #[getter]
    fn model_digest(&self) -> Option<String> {
        format_model(self.0.model_digest)
    }

    /// The set whose sum the service could unmask although the round was aborted, if any.
    #[getter]
    fn released_set(&self) -> Option<MemberSet> {
        self.0.verdict.released_set().map(|set| MemberSet {
            count: set.count,
            root: set.root.to_string(),
        })
    }

    /// The outcome's digest, in hexadecimal. It also covers every earlier outcome.
    #[getter]
    fn digest(&self) -> String {
        self.0.digest().to_string()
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
        Self(*outcome.outcome())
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
    pub trust: Arc<onesum_protocol::Trust>,
    sum: Result<Py<PyArray1<i64>>, AbortReason>,
    members: Option<onesum_protocol::MemberList>,
    /// Whether a receipt was given and is proven to be in the member list.
    #[pyo3(get)]
    is_receipt_included: bool,
}

#[pymethods]
impl RoundResult {
    /// The exact sum, as a read-only array. Raises `RoundAbortedError` if the round has none.
    #[getter]
    pub fn sum(&self) -> PyResult<&Py<PyArray1<i64>>> {
        self.sum.as_ref().map_err(|&reason| {
            let message = format!("the round was aborted and has no sum: {reason}");
            RoundAbortedError::new_err((message, format_abort_reason(reason)))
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
        trust: &Arc<onesum_protocol::Trust>,
        result: onesum_client::RoundResult,
    ) -> PyResult<Bound<'py, Self>> {
        let sum = match result.abort_reason() {
            Some(reason) => Err(reason),
            None => {
                let sum = result
                    .sum
                    .expect("a verified result is aborted or has a sum");
                Ok(export_read_only(py, sum.into_values()))
            }
        };
        let this = Self {
            trust: Arc::clone(trust),
            sum,
            members: result.members,
            is_receipt_included: result.is_receipt_included,
        };
        let base = PyClassInitializer::from(Outcome::from(&result.outcome));
        Bound::new(py, base.add_subclass(this))
    }
}

/// Runs the full audit on a bundle directory, offline, and checks that it includes `receipt`.
#[pyfunction]
#[pyo3(signature = (directory, trust, *, receipt = None))]
pub(crate) fn verify_bundle<'py>(
    directory: PathBuf,
    trust: &Bound<'py, PyAny>,
    receipt: Option<&Receipt>,
) -> PyResult<Bound<'py, RoundResult>> {
    let (py, trust) = (trust.py(), Trust::resolve(trust)?);
    let (audit_trust, receipt) = (
        Arc::clone(&trust),
        receipt.map(|receipt| receipt.signed.clone()),
    );
    let audit = run_blocking(move || {
        Bundle::read(&directory, &audit_trust.task)?.audit(&audit_trust, receipt.as_ref())
    });
    RoundResult::export(py, &trust, block_on(py, audit)?)
}

/// Returns the name that the HTTP API and the command line use.
pub(crate) fn format_abort_reason(reason: AbortReason) -> &'static str {
    match reason {
        AbortReason::TooFewMembers => "too_few_members",
        AbortReason::CommitmentMismatch => "commitment_mismatch",
        AbortReason::StorageLost => "storage_lost",
    }
}
