//! What the authority remembers of the tasks, so that a recovery from an older backup undoes no change of one.
//!
//! Each state has its own file, so commands that run at once need no lock, and none replaces a later state.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use onesum_client::{Client, RequestError, verify_schema_reply};
use onesum_fs::ignore_not_found;
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::catalogue::TaskEntry;
use onesum_protocol::{Digest, Document, TrustAnchor};
use onesum_quorum::{CertifiedState, VerifiedState};
use onesum_state::catalogue::{TaskHistory, TaskRecord, list_deleted_tasks};

use crate::files::{self, Mode};
use crate::{ClusterError, layout};

/// Keeps a state of the replicas' log that includes `entry` in the authority's directory, if `directory` has one.
/// `client` is of the first task.
pub async fn store_task_history(
    directory: &Path,
    client: &Client,
    entry: &TaskEntry,
) -> Result<(), ClusterError> {
    let authority_directory = directory.join(layout::AUTHORITY_DIRECTORY);
    if !authority_directory.join(layout::DEPLOYMENT_FILE).exists() {
        return Ok(());
    }
    let anchor = (client.get_latest_trust().to_anchor())
        .map_err(|_| ClusterError::MigrationRequired(directory.to_owned()))?;
    let fetch = client.fetch_task_history(|body| verify_history(&anchor, entry, body));
    let history = (fetch.await).map_err(|error| ClusterError::ChainUnavailable(error.into()))?;
    let state = &history.certified.state;
    // The padding makes the order of the names that of the states.
    let name = format!("{:010}-{:020}.bin", state.recovery_count, state.log_index);
    let path = (authority_directory.join(layout::TASK_HISTORY_DIRECTORY)).join(name);
    files::replace_files(
        std::slice::from_ref(&path),
        &history.to_bytes(),
        Mode::Public,
    )?;
    for earlier in list_paths(&authority_directory)?
        .iter()
        .filter(|one| **one < path)
    {
        ignore_not_found(fs::remove_file(earlier))
            .map_err(files::map_io_error("delete", earlier))?;
    }
    for record in &history.records {
        match store_schemas(&authority_directory, client, record).await {
            // Another task's schema may be lost, which must not fail this task's change.
            Err(error) if record.compute_id() != entry.task_id => {
                tracing::warn!(task = record.name(), %error, "cannot keep the task's schema");
            }
            result => result?,
        }
    }
    Ok(())
}

/// Keeps each schema that a round of the task of `record` can still have.
async fn store_schemas(
    authority_directory: &Path,
    client: &Client,
    record: &TaskRecord,
) -> Result<(), ClusterError> {
    for digest in record.list_live_schemas() {
        let path = build_schema_path(authority_directory, digest);
        if path.exists() {
            continue;
        }
        let task = record.derive_trust(&client.get_latest_trust())?.task;
        let mut specs = task.list_specs().into_iter();
        let Some(spec) = specs.find(|spec| spec.parameters().schema_digest == Some(digest)) else {
            continue;
        };
        let schema = (client.fetch_schema(spec).await)
            .map_err(|error| ClusterError::ChainUnavailable(error.into()))?;
        if let Some(schema) = schema {
            files::replace_files(&[path], schema.to_compact_json().as_bytes(), Mode::Public)?;
        }
    }
    Ok(())
}

/// Reads the intact schemas that [`store_task_history`] has kept for `history`.
pub(crate) fn read_task_schemas(
    authority_directory: &Path,
    history: &TaskHistory,
) -> Result<Vec<(Digest, Vec<u8>)>, ClusterError> {
    let mut schemas = Vec::new();
    for digest in history
        .records
        .iter()
        .flat_map(TaskRecord::list_live_schemas)
    {
        let path = build_schema_path(authority_directory, digest);
        let json = ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
        let intact = json.filter(|json| verify_schema_reply(digest, 200, json).is_ok());
        schemas.extend(intact.map(|json| (digest, json)));
    }
    Ok(schemas)
}

fn build_schema_path(authority_directory: &Path, digest: Digest) -> PathBuf {
    (authority_directory.join(layout::TASK_HISTORY_DIRECTORY)).join(format!("schema-{digest}.json"))
}

/// Reads what [`store_task_history`] has kept.
pub(crate) fn read_task_histories(
    authority_directory: &Path,
) -> Result<Vec<TaskHistory>, ClusterError> {
    let read_history = |path: &PathBuf| {
        let bytes = fs::read(path).map_err(files::map_io_error("read", path))?;
        TaskHistory::from_bytes(&bytes).map_err(|error| ClusterError::from_contents(path, error))
    };
    list_paths(authority_directory)?
        .iter()
        .map(read_history)
        .collect()
}

fn list_paths(authority_directory: &Path) -> Result<Vec<PathBuf>, ClusterError> {
    let directory = authority_directory.join(layout::TASK_HISTORY_DIRECTORY);
    let list = || {
        let entries = ignore_not_found(fs::read_dir(&directory))?
            .into_iter()
            .flatten();
        entries
            .map(|entry| Ok(entry?.path()))
            .collect::<std::io::Result<Vec<_>>>()
    };
    let mut paths = list().map_err(files::map_io_error("list", &directory))?;
    // A temporary file has the same extension. It is another command's, or that of a killed one.
    let is_history = |name: &str| name.ends_with(".bin") && !name.starts_with('.');
    paths.retain(|path| {
        path.file_name()
            .and_then(OsStr::to_str)
            .is_some_and(is_history)
    });
    Ok(paths)
}

fn verify_history(
    anchor: &TrustAnchor,
    entry: &TaskEntry,
    body: &[u8],
) -> Result<TaskHistory, RequestError> {
    let history = TaskHistory::from_bytes(body)?;
    let detail = match VerifiedState::verify(anchor, &history.certified) {
        Ok(_) if includes_entry(&history.certified, entry) => return Ok(history),
        Ok(_) => format!("the log's state lacks the change of task {}", entry.name),
        Err(error) => format!("the log's state is invalid: {error}"),
    };
    Err(RequestError::Problem(Problem::new(
        ErrorCode::Unavailable,
        detail,
    )))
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
        None => list_deleted_tasks(certified).any(|(task_id, _)| task_id == entry.task_id),
    }
}
