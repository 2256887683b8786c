//! The owners' keys, and the files of the link requests that they have signed.

use std::fs;
use std::path::{Path, PathBuf};

use onesum_protocol::{Document, OWNER_THRESHOLD, SigningKey};
use onesum_quorum::LinkRequest;

use crate::files::{self, Mode};
use crate::{ClusterError, Deployment, layout};

impl Deployment {
    /// Returns two distinct keys from `key_files` and the authority's directory.
    pub(crate) fn read_owner_keys(
        &self,
        key_files: &[PathBuf],
    ) -> Result<[SigningKey; OWNER_THRESHOLD], ClusterError> {
        let stored_files = layout::OWNER_KEY_FILES.map(|name| self.authority_directory.join(name));
        let mut keys = Vec::<SigningKey>::new();
        for path in (key_files.iter()).chain(stored_files.iter().filter(|path| path.exists())) {
            let key = files::read_key(path)?;
            if !self.trust.owner_keys.contains(&key.public_key()) {
                let reason = "its key is not one of the trust file's owner_keys";
                return Err(ClusterError::from_contents(path, reason));
            }
            if (keys.iter()).all(|known| known.public_key() != key.public_key()) {
                keys.push(key);
            }
        }
        (keys.first_chunk().cloned()).ok_or(ClusterError::TooFewOwnerKeys(keys.len()))
    }
}

pub(crate) fn read_request(path: &Path) -> Result<LinkRequest, ClusterError> {
    let bytes = fs::read(path).map_err(files::map_io_error("read", path))?;
    LinkRequest::from_bytes(&bytes).map_err(|error| ClusterError::from_contents(path, error))
}

/// Durably replaces the file at `path`.
pub(crate) fn store_request(path: &Path, request: &LinkRequest) -> Result<(), ClusterError> {
    files::replace_files(&[path.to_owned()], &request.to_bytes(), Mode::Public)
}
