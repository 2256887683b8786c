//! The enrolment authority: one credential per real device, and the rotation of its key.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, slice};

use onesum_client::DeviceFile;
use onesum_client::authority::CredentialIssuer;
use onesum_protocol::{
    Credential, DelegatedKey, Device, DeviceId, DeviceIdKey, Document, PublicKey, Roster,
    SigningKey,
};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::chain_file::needs_genesis_pin;
use crate::deployment::find_authority_directory;
use crate::enrolment_servers::get_unix_seconds;
use crate::owners::read_request;
use crate::roster_change::RosterChangeFile;
use crate::{ClusterError, Deployment, LinkOptions, files, layout, secrets};

/// Issues credentials with a deployment's enrolment key.
#[derive(Clone)]
pub struct Enroller(CredentialIssuer);

impl Enroller {
    /// Reads the enrolment key of the deployment in `directory`, and checks it against the task.
    ///
    /// Fails while `directory` still holds a separate host's platform secret, or its trust file
    /// lacks the genesis of separate hosts, so that no device can upload before the key ceremony is complete.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        if let Some(path) = secrets::list_original_secrets(directory).next() {
            return Err(ClusterError::OriginalSecretRemains(path));
        }
        let authority_directory = find_authority_directory(directory)?;
        if needs_genesis_pin(directory)? {
            return Err(ClusterError::GenesisUnpinned(directory.to_owned()));
        }
        let path = authority_directory.join(layout::ENROLMENT_KEY_FILE);
        let issuer = CredentialIssuer::read_keys(&path)?;
        // No node need be running, so the last roster that this authority has proposed stands for the current one.
        let enrolment_keys = match RosterChangeFile::read_last(&authority_directory)? {
            Some(file) => file.request.to_proposal().roster.enrolment_keys,
            None => files::read_trust(directory)?.task.enrolment_keys().to_vec(),
        };
        if !enrolment_keys.contains(&issuer.key.public_key()) {
            let reason =
                "it is not the enrolment_key of the trust file, or of the last roster change";
            return Err(ClusterError::from_contents(&path, reason));
        }
        Ok(Self(issuer))
    }

    /// Returns the enrolment key.
    pub fn get_key(&self) -> &SigningKey {
        &self.0.key
    }

    /// Generates and enrols a device in memory.
    pub fn enroll_device(&self) -> Device {
        self.0.enroll_device()
    }

    /// Enrols a key that a device generated and keeps. A key always gets the same id.
    pub fn issue_credential(&self, device_key: PublicKey) -> Result<Credential, ClusterError> {
        (self.0.issue_credential(device_key))
            .map_err(|error| ClusterError::InvalidOption(error.to_string()))
    }

    /// Writes `count` new devices to `output_directory` as `DEVICE_ID.json`, in parallel, and
    /// calls `on_written` with each path.
    pub fn write_device_files(
        &self,
        count: u64,
        output_directory: &Path,
        on_written: impl Fn(&Path) + Sync,
    ) -> Result<(), ClusterError> {
        files::create_private_directory(output_directory)?;
        onesum_fs::remove_abandoned_files(output_directory)
            .map_err(files::map_io_error("read", output_directory))?;
        (0..count).into_par_iter().try_for_each(|_| {
            let device = self.enroll_device();
            let path = build_path(output_directory, device.id(), "json");
            DeviceFile::create(&path, &device)?;
            on_written(&path);
            Ok(())
        })
    }

    /// Writes the credential for `device_key` to `output_directory` as `DEVICE_ID.credential`.
    pub fn write_credential_file(
        &self,
        device_key: PublicKey,
        output_directory: &Path,
    ) -> Result<PathBuf, ClusterError> {
        let credential = self.issue_credential(device_key)?;
        files::create_private_directory(output_directory)?;
        let path = build_path(
            output_directory,
            credential.enrolment.device_id,
            "credential",
        );
        files::replace_files(
            slice::from_ref(&path),
            &credential.to_bytes(),
            files::Mode::Public,
        )?;
        Ok(path)
    }
}

impl Deployment {
    /// Adds a new enrolment key to the roster, and makes it the one that [`Enroller`] uses. The old key's
    /// credentials stay valid. The call can be repeated after a failure.
    pub async fn rotate_enrolment_key(
        &self,
        options: &LinkOptions<'_>,
    ) -> Result<(), ClusterError> {
        let session = self.connect_replicas(options, &[]).await?;
        let staged_path = (self.authority_directory).join(layout::STAGED_ENROLMENT_KEY_FILE);
        let new_key = match staged_path.exists() {
            true => files::read_key(&staged_path)?,
            false => SigningKey::generate(),
        };
        let add_key = |roster: &mut Roster| add_enrolment_key(roster, new_key.public_key());
        session.plan_roster(add_key).await??;
        let contents = new_key.to_file_bytes();
        files::replace_files(
            slice::from_ref(&staged_path),
            &contents,
            files::Mode::Secret,
        )?;
        self.change_roster(&session, options, add_key).await?;
        let path = self.authority_directory.join(layout::ENROLMENT_KEY_FILE);
        write_device_id_key(&path, &read_device_id_key(&path)?)?;
        fs::rename(&staged_path, path).map_err(files::map_io_error("rename", &staged_path))?;
        files::sync_filesystem(&self.directory)
    }

    /// Removes every enrolment key but the authority's from the roster. Their credentials get no further receipt.
    pub async fn retire_enrolment_key(
        &self,
        options: &LinkOptions<'_>,
    ) -> Result<(), ClusterError> {
        const COMMAND: &str = "rotate-enrolment-key";
        let path = self.authority_directory.join(layout::ENROLMENT_KEY_FILE);
        let kept_key = files::read_key(&path)?.public_key();
        let session = self.connect_replicas(options, &[]).await?;
        let staged_path = (self.authority_directory).join(layout::STAGED_ENROLMENT_KEY_FILE);
        if staged_path.exists() {
            let key = files::read_key(&staged_path)?.public_key();
            let add_key = |roster: &mut Roster| add_enrolment_key(roster, key);
            (session.require_no_staged_key(COMMAND, &staged_path, add_key)).await?;
        }
        // A restored authority's directory may lack the newest key, and the trust file's has replaced none.
        let roster = session.plan_roster(|_| ()).await??;
        if roster.enrolment_keys.first() != Some(&kept_key)
            || self.trust.task.enrolment_keys().first() == Some(&kept_key)
        {
            return Err(ClusterError::FirstStepIncomplete(COMMAND));
        }
        let retire_keys =
            |roster: &mut Roster| roster.enrolment_keys.retain(|key| *key == kept_key);
        self.change_roster(&session, options, retire_keys).await
    }
}

/// Gives the genesis `roster` the other keys whose credentials are valid in the deployment in `earlier_directory`,
/// if the two share an enrolment key. A genesis has one such key, so any other becomes a delegated key for `validity`.
pub(crate) fn inherit_issuer_keys(
    roster: &mut Roster,
    earlier_directory: &Path,
    validity: Duration,
) -> Result<(), ClusterError> {
    // The earlier deployment need not run, so the last roster that it has proposed stands for the current one.
    let directory = find_authority_directory(earlier_directory)?;
    let genesis_path = directory.join(layout::GENESIS_FILE);
    let request = match RosterChangeFile::read_last(&directory)? {
        Some(file) => file.request,
        None if genesis_path.exists() => read_request(&genesis_path)?,
        None => return Ok(()),
    };
    let (earlier, now) = (request.to_proposal().roster, get_unix_seconds());
    let (shared_keys, other_keys): (Vec<_>, Vec<_>) =
        (earlier.enrolment_keys.into_iter()).partition(|key| roster.enrolment_keys.contains(key));
    if shared_keys.is_empty() {
        return Ok(());
    }
    let expires_at = now.saturating_add(validity.as_secs());
    let other_keys = (other_keys.into_iter()).map(|key| DelegatedKey { key, expires_at });
    for key in (earlier.delegated_enrolment_keys.into_iter()).chain(other_keys) {
        if key.expires_at <= now {
            continue;
        }
        roster.delegated_enrolment_keys.push(key);
        if roster.validate().is_err() {
            roster.delegated_enrolment_keys.pop();
            tracing::warn!(
                "the new roster has no room for the earlier enrolment key {}, so its devices must enrol again",
                key.key
            );
        }
    }
    Ok(())
}

fn add_enrolment_key(roster: &mut Roster, key: PublicKey) {
    if !roster.enrolment_keys.contains(&key) {
        roster.enrolment_keys.insert(0, key);
    }
}

/// Reads the secret of the deployment whose enrolment key is at `enrolment_key_path`. Until that key is
/// rotated, the secret derives from it.
pub(crate) fn read_device_id_key(enrolment_key_path: &Path) -> Result<DeviceIdKey, ClusterError> {
    Ok(CredentialIssuer::read_keys(enrolment_key_path)?.id_key)
}

pub(crate) fn write_device_id_key(
    enrolment_key_path: &Path,
    id_key: &DeviceIdKey,
) -> Result<(), ClusterError> {
    let paths = [enrolment_key_path.with_file_name(layout::DEVICE_ID_KEY_FILE)];
    files::replace_files(
        &paths,
        &Zeroizing::new(id_key.to_bytes()),
        files::Mode::Secret,
    )
}

fn build_path(directory: &Path, device_id: DeviceId, extension: &str) -> PathBuf {
    directory.join(format!("{device_id}.{extension}"))
}
