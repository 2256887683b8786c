//! Finds the private keys that a client signs with.

use std::env;
use std::path::{self, Path, PathBuf};

use onesum_client::{authority, read_key_file};
use onesum_protocol::SigningKey;
use pyo3::prelude::*;

use crate::errors::{CredentialError, IntoPyResult};

pub(crate) const TRAINER_KEY: KeyRole = KeyRole {
    purpose: "assigning a model to a round",
    file_name: authority::TRAINER_KEY_FILE,
    variable: "ONESUM_TRAINER_KEY",
    argument: "trainer_key",
};

pub(crate) const DELEGATE_KEY: KeyRole = KeyRole {
    purpose: "changing a task",
    file_name: authority::DELEGATE_KEY_FILE,
    variable: "ONESUM_DELEGATE_KEY",
    argument: "delegate_key",
};

pub(crate) struct KeyRole {
    purpose: &'static str,
    file_name: &'static str,
    variable: &'static str,
    argument: &'static str,
}

impl KeyRole {
    /// Returns the key's path in the deployment at `directory`.
    fn build_path(&self, directory: &Path) -> PathBuf {
        (directory.join(authority::AUTHORITY_DIRECTORY)).join(self.file_name)
    }

    /// Returns `argument`, or the path in the environment, or the key of the deployment that holds `trust`.
    pub fn find_path(
        &self,
        argument: Option<PathBuf>,
        trust: &Bound<'_, PyAny>,
    ) -> PyResult<Option<PathBuf>> {
        let variable = env::var_os(self.variable).filter(|value| !value.is_empty());
        let path = argument.or(variable.map(PathBuf::from)).or_else(|| {
            let path = self.build_path(trust.extract::<PathBuf>().ok()?.parent()?);
            path.exists().then_some(path)
        });
        Ok(path.map(path::absolute).transpose()?)
    }

    pub fn read_key(&self, py: Python<'_>, path: Option<&Path>) -> PyResult<SigningKey> {
        let Self {
            purpose,
            file_name,
            variable,
            argument,
        } = self;
        let path = path.ok_or_else(|| {
            CredentialError::new_err(format!(
                "{purpose} needs the deployment's authority/{file_name}; set {variable} to its path, or pass {argument} to onesum.Client"
            ))
        })?;
        py.detach(|| read_key_file(path)).into_py_result()
    }
}
