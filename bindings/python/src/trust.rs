//! The trust file.

use std::path::PathBuf;
use std::sync::Arc;

use onesum_client::read_trust_file;
use pyo3::prelude::*;

use crate::errors::{FileError, IntoPyResult};

/// The task and the keys that every reply is checked against, read from `trust.toml`.
#[pyclass(frozen, eq, module = "onesum")]
#[derive(PartialEq)]
pub(crate) struct Trust(pub Arc<onesum_protocol::Trust>);

#[pymethods]
impl Trust {
    #[new]
    fn new(py: Python<'_>, path: PathBuf) -> PyResult<Self> {
        let trust = py.detach(|| read_trust_file(path)).into_py_result()?;
        Ok(Self(trust.into()))
    }

    /// Parses the text of a trust file.
    #[staticmethod]
    fn from_toml(text: &str) -> PyResult<Self> {
        let trust = onesum_protocol::Trust::from_toml(text);
        let trust = trust.map_err(|error| FileError::new_err(error.to_string()))?;
        Ok(Self(trust.into()))
    }

    /// The number of values in an update.
    #[getter]
    fn dimension(&self) -> u32 {
        self.0.task.parameters().dimension
    }

    /// The width of each signed value.
    #[getter]
    fn value_bits(&self) -> u32 {
        self.0.task.parameters().value_bits
    }

    /// The most members in one round.
    #[getter]
    fn max_clients(&self) -> u32 {
        self.0.task.parameters().max_clients
    }

    /// The fewest members whose sum is released.
    #[getter]
    fn min_member_count(&self) -> u32 {
        self.0.task.parameters().min_member_count
    }

    /// The Euclidean norm to which an update is clipped, if any.
    #[getter]
    fn norm_bound(&self) -> Option<u64> {
        self.0.task.parameters().norm_bound
    }

    /// The digest of the task's schema, if it has one.
    #[getter]
    fn schema_digest(&self) -> Option<String> {
        let digest = self.0.task.parameters().schema_digest;
        digest.map(|digest| digest.to_string())
    }

    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyAny>, (String,))> {
        Ok((this.getattr("from_toml")?, (this.get().0.to_toml(),)))
    }

    fn __repr__(&self) -> String {
        let (digest, dimension) = (self.0.task.digest(), self.dimension());
        format!("<onesum.Trust task={digest} dimension={dimension}>")
    }
}

impl Trust {
    /// Converts an argument that is a `Trust` or the path of a trust file.
    pub fn resolve(argument: &Bound<'_, PyAny>) -> PyResult<Arc<onesum_protocol::Trust>> {
        match argument.cast::<Self>() {
            Ok(trust) => Ok(Arc::clone(&trust.get().0)),
            Err(_) => Ok(Self::new(argument.py(), argument.extract()?)?.0),
        }
    }
}
