//! The owners' keys, their rotation, and the files of the link requests that they have signed.

use std::path::{Path, PathBuf};
use std::{fs, slice};

use onesum_admin::AdminError;
use onesum_protocol::{Document, OWNER_THRESHOLD, Roster, SigningKey};
use onesum_quorum::LinkRequest;

use crate::files::{self, Mode};
use crate::{ClusterError, Deployment, LinkOptions, layout};

impl Deployment {
    /// Replaces the three owner keys by a roster change, and returns the paths of the new keys.
    ///
    /// The new keys are stored before the roster changes, so the call can be repeated after a failure.
    pub async fn rotate_owner_keys(
        &self,
        options: &LinkOptions<'_>,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let mut session = self.connect_replicas(options, &[]).await?;
        let paths = layout::OWNER_KEY_FILES.map(|name| self.authority_directory.join(name));
        let staged_directory = self
            .authority_directory
            .join(layout::STAGED_OWNERS_DIRECTORY);
        let new_keys = (layout::OWNER_KEY_FILES.iter())
            .map(|name| files::read_or_generate_key(&staged_directory.join(name)))
            .collect::<Result<Vec<_>, _>>()?;
        let owner_keys = std::array::from_fn(|index| new_keys[index].public_key());
        (self.change_roster(&session, options, |roster| {
            roster.authorities.owner_keys = owner_keys
        }))
        .await?;
        // A policy of the new owners outranks any that the old keys could still sign.
        session.set_owner_keys(std::array::from_fn(|index| new_keys[index].clone()));
        session.change_policy(|_| ()).await?;
        for (path, key) in paths.iter().zip(&new_keys) {
            files::replace_files(slice::from_ref(path), &key.to_file_bytes(), Mode::Secret)?;
        }
        // A repetition that found only some staged keys would keep those, and generate the others.
        let removed_directory = staged_directory.with_extension("removed");
        files::remove_directory(&removed_directory)?;
        fs::rename(&staged_directory, &removed_directory)
            .map_err(files::map_io_error("rename", &staged_directory))?;
        files::remove_directory(&removed_directory)?;
        files::sync_filesystem(&self.directory)?;
        Ok(paths.into())
    }

    /// Returns two distinct keys from `key_files` and the authority's directory. The signer compares them with the roster.
    pub(crate) fn read_owner_keys(
        &self,
        key_files: &[PathBuf],
    ) -> Result<[SigningKey; OWNER_THRESHOLD], ClusterError> {
        let stored_files = layout::OWNER_KEY_FILES.map(|name| self.authority_directory.join(name));
        let mut keys = Vec::<SigningKey>::new();
        for path in (key_files.iter()).chain(stored_files.iter().filter(|path| path.exists())) {
            let key = files::read_key(path)?;
            if (keys.iter()).all(|known| known.public_key() != key.public_key()) {
                keys.push(key);
            }
        }
        (keys.first_chunk().cloned()).ok_or(ClusterError::TooFewOwnerKeys(keys.len()))
    }

    /// Returns the keys that an interrupted [`Self::rotate_owner_keys`] has staged, if they are those of `roster`,
    /// and otherwise `keys`. The aggregators complete that rotation once the replicas' hosts have permitted it.
    pub(crate) fn select_owner_keys(
        &self,
        keys: &[SigningKey; OWNER_THRESHOLD],
        roster: Option<&Roster>,
    ) -> [SigningKey; OWNER_THRESHOLD] {
        let is_owner = |key: &SigningKey| {
            roster.is_some_and(|roster| roster.authorities.owner_keys.contains(&key.public_key()))
        };
        (self.find_staged_owner_keys(is_owner)).unwrap_or_else(|| keys.clone())
    }

    /// Returns staged keys for which `is_candidate` holds, if there are enough to sign.
    pub(crate) fn find_staged_owner_keys(
        &self,
        is_candidate: impl Fn(&SigningKey) -> bool,
    ) -> Option<[SigningKey; OWNER_THRESHOLD]> {
        let directory = (self.authority_directory).join(layout::STAGED_OWNERS_DIRECTORY);
        let staged = (layout::OWNER_KEY_FILES.iter())
            .filter_map(|name| files::read_key(&directory.join(name)).ok());
        let keys = Vec::from_iter(staged.filter(is_candidate))
            .first_chunk()
            .cloned()?;
        tracing::warn!(
            "signing with the keys that an interrupted rotation has left in {}; repeat `onesum rotate-owner-keys` to finish it",
            directory.display()
        );
        Some(keys)
    }

    /// Like [`Self::read_owner_keys`], for keys of the trust file, which sign a genesis.
    pub(crate) fn read_first_owner_keys(
        &self,
        key_files: &[PathBuf],
    ) -> Result<[SigningKey; OWNER_THRESHOLD], ClusterError> {
        let keys = self.read_owner_keys(key_files)?;
        match (keys.iter().map(SigningKey::public_key))
            .find(|key| !self.trust.owner_keys.contains(key))
        {
            Some(key) => Err(AdminError::UnknownOwnerKey(key).into()),
            None => Ok(keys),
        }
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
