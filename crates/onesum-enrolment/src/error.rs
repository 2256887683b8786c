//! Why the server cannot start.

use std::path::{Path, PathBuf};

use onesum_transport::TransportError;

/// Why the server cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EnrolmentError {
    #[error("cannot use {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("verify_url must begin with http:// or https://")]
    VerifyUrl,
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl EnrolmentError {
    pub(crate) fn from_file(path: &Path, reason: impl ToString) -> Self {
        Self::File {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}
