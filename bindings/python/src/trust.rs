//! The trust file.

use std::path::PathBuf;
use std::sync::Arc;

use onesum_client::{ClientError, get_task_name, read_trust_file};
use onesum_protocol::Document;
use onesum_protocol::catalogue::{TaskVersion, TaskVersions};
use pyo3::prelude::*;

use crate::errors::{FileError, IntoPyResult};

/// The task and the keys that every reply is checked against, read from `trust.toml`.
#[pyclass(frozen, eq, module = "onesum")]
#[derive(Clone, PartialEq)]
pub(crate) struct Trust(
    pub Arc<onesum_protocol::Trust>,
    /** The file's own, whichever task the first field is of. */ pub Arc<onesum_protocol::Trust>,
);

#[pymethods]
impl Trust {
    #[new]
    fn new(py: Python<'_>, path: PathBuf) -> PyResult<Self> {
        let trust = py.detach(|| read_trust_file(path)).into_py_result()?;
        Ok(Self::from_file_trust(trust.into()))
    }

    /// Parses the text of a trust file.
    #[staticmethod]
    fn from_toml(text: &str) -> PyResult<Self> {
        let trust = onesum_protocol::Trust::from_toml(text);
        let trust = trust.map_err(|error| FileError::new_err(error.to_string()))?;
        Ok(Self::from_file_trust(trust.into()))
    }

    /// Restores a pickled value.
    #[staticmethod]
    fn _from_parts(text: &str, versions: &[u8]) -> PyResult<Self> {
        let versions = TaskVersions::from_bytes(versions)
            .map_err(|error| FileError::new_err(error.to_string()))?;
        Self::for_versions(&Self::from_toml(text)?.0, &versions.0)
    }

    /// The task's name. That of the trust file's task is `default`.
    #[getter]
    fn task_name(&self) -> &str {
        get_task_name(&self.0.task)
    }

    /// The task's permanent id, in hexadecimal.
    #[getter]
    fn task_id(&self) -> String {
        self.0.task.id().to_string()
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

    #[allow(clippy::type_complexity, reason = "the shape that pickle requires")]
    fn __reduce__<'py>(
        this: &Bound<'py, Self>,
    ) -> PyResult<(Bound<'py, PyAny>, (String, Vec<u8>))> {
        let trust = &this.get().0;
        let versions = TaskVersions(trust.task.versions().to_vec()).to_bytes();
        Ok((
            this.getattr("_from_parts")?,
            (this.get().1.to_toml(), versions),
        ))
    }

    fn __repr__(&self) -> String {
        let (digest, dimension) = (self.0.task.digest(), self.dimension());
        format!("<onesum.Trust task={digest} dimension={dimension}>")
    }
}

impl Trust {
    pub fn from_file_trust(trust: Arc<onesum_protocol::Trust>) -> Self {
        Self(Arc::clone(&trust), trust)
    }

    pub fn for_versions(
        file_trust: &Arc<onesum_protocol::Trust>,
        versions: &[TaskVersion],
    ) -> PyResult<Self> {
        let trust = file_trust
            .for_versions(versions)
            .map_err(ClientError::Epoch);
        Ok(Self(trust.into_py_result()?.into(), Arc::clone(file_trust)))
    }

    /// Converts an argument that is a `Trust` or the path of a trust file.
    pub fn resolve(argument: &Bound<'_, PyAny>) -> PyResult<Self> {
        match argument.cast::<Self>() {
            Ok(trust) => Ok(trust.get().clone()),
            Err(_) => Self::new(argument.py(), argument.extract()?),
        }
    }
}
