//! Keeps a copy of the tasks after each change, so that a recovery from an older backup does not undo it.
//!
//! Each state has its own file, so commands that run at once need no lock, and none replaces a later state.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::BorshDeserialize;
use onesum_fs::{TemporaryFile, create_durable_directory, ignore_not_found};
use onesum_log::{CertifiedState, VerifiedState};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::catalogue::{TASK_HISTORY_PATH, TaskEntry, TaskPhase};
use onesum_protocol::{Digest, Hashable, LinkKind, PublicKey, SignedLink, Trust};

use crate::authority::{
    DELEGATE_KEY_FILE, DEPLOYMENT_FILE, build_delegate_history_path, build_history_schema_path,
    build_key_history_path, list_history_paths,
};
use crate::files::write_file_atomically;
use crate::{Client, ClientError, FileError, MAX_CATALOGUE_BYTES, RequestError, check_status};

/// The magic and the version, after which a task history begins with its state. Only a recovery decodes the rest.
const HISTORY_HEADER_SIZE: usize = 5;

/// Only that many of a task's latest specs can have a round without an outcome.
const LIVE_SPEC_COUNT: usize = 2;

impl Client {
    /// Returns the first result of `parse` for the body of a reply to `GET BASE/task-history`. This must be a
    /// client of the first task.
    pub async fn fetch_task_history<T>(
        &self,
        parse: impl Fn(&[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let aggregators = self
            .aggregators
            .with_max_reply_bytes(2 * MAX_CATALOGUE_BYTES);
        let parse = |status, body: &[u8]| parse(check_status(status, body)?);
        aggregators.fetch(TASK_HISTORY_PATH, parse).await
    }

    /// Like [`Self::store_task_history`], in `KEY.history` beside the delegate's key file at `key_path`.
    pub async fn store_delegate_history(
        &self,
        key_path: &Path,
        entry: &TaskEntry,
    ) -> Result<(), ClientError> {
        let directory = resolve_history_directory(key_path, &self.trust)?;
        self.store_task_history(&directory, entry).await
    }

    /// Keeps a state of the replicas' log that includes the change `entry` in `directory`, with the tasks' records
    /// and schemas. This must be a client of the first task.
    pub async fn store_task_history(
        &self,
        directory: &Path,
        entry: &TaskEntry,
    ) -> Result<(), ClientError> {
        let parse = |body: &[u8]| Ok((self.verify_history(entry, body)?, body.to_vec()));
        let (certified, body) = self.fetch_task_history(parse).await?;
        write_history_file(directory, &certified, &body)?;
        let trust = self.fetch_epochs().await?;
        self.store_schemas(directory, &trust, entry).await?;
        for other in &self.fetch_catalogue().await?.tasks {
            // Another task's schema may be lost, which must not fail this task's change.
            let _optional = self.store_schemas(directory, &trust, other).await;
        }
        Ok(())
    }

    /// Keeps each schema that a round of the task of `entry` can still have.
    async fn store_schemas(
        &self,
        directory: &Path,
        trust: &Trust,
        entry: &TaskEntry,
    ) -> Result<(), ClientError> {
        if entry.versions.is_empty() || entry.state == TaskPhase::Ended {
            return Ok(());
        }
        let task = (trust
            .for_versions(&entry.versions)
            .map_err(ClientError::Epoch)?)
        .task;
        for version in entry.versions.iter().rev().take(LIVE_SPEC_COUNT) {
            let Some(digest) = version.definition.spec.schema_digest else {
                continue;
            };
            let path = build_history_schema_path(directory, digest);
            let mut specs = task.list_specs().into_iter();
            if !path.exists()
                && let Some(spec) =
                    specs.find(|spec| spec.parameters().schema_digest == Some(digest))
                && let Some(schema) = self.fetch_schema(spec).await?
            {
                write_file_atomically(&path, schema.to_compact_json().as_bytes())?;
            }
        }
        Ok(())
    }

    /// Returns the state of the history in `body`, if it is authentic and includes `entry`.
    fn verify_history(
        &self,
        entry: &TaskEntry,
        body: &[u8],
    ) -> Result<CertifiedState, RequestError> {
        let verify_state = || -> Result<_, Box<dyn std::error::Error>> {
            let mut payload = body.get(HISTORY_HEADER_SIZE..).unwrap_or_default();
            let certified = CertifiedState::deserialize(&mut payload)?;
            VerifiedState::verify(&self.get_latest_trust().to_anchor()?, &certified)?;
            Ok(certified)
        };
        let detail = match verify_state() {
            Ok(certified) if includes_entry(&certified, entry) => return Ok(certified),
            Ok(_) => format!("the log's state lacks the change of task {}", entry.name),
            Err(error) => format!("the log's state is invalid: {error}"),
        };
        let problem = Problem::new(ErrorCode::Unavailable, detail);
        Err(RequestError::Problem(problem))
    }
}

/// Fails if a recovery could undo a change by the delegate `key`, whose file is at `key_path`, without a question.
/// Call it before that change, with the latest `trust`.
///
/// Returns whether [`Client::store_delegate_history`] must then succeed. Otherwise the delegate has no history, so
/// a recovery that needs one fails until the owners waive it.
pub fn prepare_delegate_history(
    trust: &Trust,
    key_path: &Path,
    key: PublicKey,
) -> Result<bool, FileError> {
    let is_in_authority = |path: &Path| {
        path.ends_with(DELEGATE_KEY_FILE) && path.with_file_name(DEPLOYMENT_FILE).exists()
    };
    let is_first_key = find_first_delegate_key(trust.task.links()) == Some(key);
    if is_first_key
        && !is_in_authority(key_path)
        && !fs::canonicalize(key_path).is_ok_and(|path| is_in_authority(&path))
    {
        let reason = "it is a copy of the authority's delegate.key, whose changes a recovery would undo; nothing was changed. Use the file in DIR/authority, or a key from `onesum task add-delegate DIR --key FILE`";
        return Err(FileError::new("use", key_path, io::Error::other(reason)));
    }
    // A recovery takes an existing history as complete. Any other key may be on a read-only mount.
    let directory = match resolve_history_directory(key_path, trust) {
        Ok(directory) if is_first_key || directory.is_dir() => directory,
        _ => return Ok(false),
    };
    (create_durable_directory(&directory))
        .and_then(|()| TemporaryFile::create(&directory.join("probe")).map(drop))
        .map_err(|cause| FileError::new("record a change of a task in", &directory, cause))?;
    Ok(true)
}

/// Returns the key that the genesis in `links` has made a delegate. `init` and `migrate` write it to the
/// authority's directory.
pub fn find_first_delegate_key(links: &[SignedLink]) -> Option<PublicKey> {
    match &links.first()?.link.proposal.kind {
        LinkKind::Genesis(genesis) => genesis.delegate_key,
        _ => None,
    }
}

/// Fails if `key_path` is a pipe.
fn resolve_history_directory(key_path: &Path, trust: &Trust) -> Result<PathBuf, FileError> {
    let key_path = (fs::canonicalize(key_path))
        .map_err(|cause| FileError::new("write beside", key_path, cause))?;
    Ok(build_delegate_history_path(
        &build_key_history_path(&key_path),
        trust.task.deployment_id(),
    ))
}

/// Returns the digest of the proposal of the last recovery in `links`. It differs between a deployment and each
/// recovered copy of it, which share their deployment id.
pub fn find_recovery_digest(links: &[SignedLink]) -> Option<Digest> {
    (links.iter().map(|signed| &signed.link.proposal))
        .rfind(|proposal| matches!(proposal.kind, LinkKind::Recovery { .. }))
        .map(Hashable::digest)
}

/// Writes `body`, the encoded task history of `certified`, to `directory`, and deletes the earlier states of the
/// same epoch. Those of other epochs remain, because `certified` may be the state of a recovered copy.
pub fn write_history_file(
    directory: &Path,
    certified: &CertifiedState,
    body: &[u8],
) -> Result<(), FileError> {
    (create_durable_directory(directory))
        .map_err(|cause| FileError::new("create", directory, cause))?;
    let epoch = find_recovery_digest(&certified.links)
        .map_or_else(|| "genesis".to_owned(), |digest| digest.to_string());
    let prefix = format!("{:010}-{epoch}-", certified.state.recovery_count);
    // The padding makes the order of an epoch's names that of its states.
    let path = directory.join(format!("{prefix}{:020}.bin", certified.state.log_index));
    write_file_atomically(&path, body)?;
    for other in list_history_paths(directory)? {
        let name = other.file_name().and_then(OsStr::to_str);
        if other < path && name.is_some_and(|name| name.starts_with(&prefix)) {
            (ignore_not_found(fs::remove_file(&other)))
                .map_err(|cause| FileError::new("delete", &other, cause))?;
        }
    }
    Ok(())
}

fn includes_entry(certified: &CertifiedState, entry: &TaskEntry) -> bool {
    let version = entry
        .latest_definition()
        .map_or(1, |latest| latest.spec.version);
    match certified.state.tasks.get(&entry.task_id) {
        Some(task) => {
            task.spec_version() >= version
                && task.last_round.is_some() >= entry.last_round.is_some()
        }
        None => (certified
            .links
            .iter()
            .flat_map(|signed| &signed.link.deleted_tasks))
        .chain(&certified.state.deleted_tasks)
        .any(|(task_id, _)| *task_id == entry.task_id),
    }
}
