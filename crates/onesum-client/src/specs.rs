//! Decides which task a name means, and which spec and schema a round has. No network I/O.
//!
//! A catalogue is unsigned. A task's id binds its name, and a certified descriptor binds the id and the spec of
//! its round. So a false entry can make a call fail, but cannot make it act on a task with another name.

use onesum_protocol::catalogue::{TaskEntry, TaskVersion};
use onesum_protocol::{Digest, FIRST_TASK_NAME, Task, Trust};
use onesum_tensors::Schema;

use crate::reply::{check_status, parse_json};
use crate::{ClientError, RequestError};

/// Bounds a catalogue and an entry. An entry has under 1 kB for each spec.
pub const MAX_CATALOGUE_BYTES: usize = 16 << 20;

/// Returns the name of `task`. That of the trust file's task is `default`.
pub fn get_task_name(task: &Task) -> &str {
    (task.definition()).map_or(FIRST_TASK_NAME, |definition| &definition.spec.name)
}

/// Returns the trust of the task that has `versions`, if it has the name or the id `name_or_id`.
pub fn select_task(
    trust: &Trust,
    name_or_id: &str,
    versions: &[TaskVersion],
) -> Result<Trust, ClientError> {
    let trust = trust.for_versions(versions).map_err(ClientError::Epoch)?;
    let name = get_task_name(&trust.task);
    if name != name_or_id && trust.task.id().to_string() != name_or_id {
        return Err(ClientError::OtherTask {
            expected: name_or_id.into(),
            actual: name.into(),
        });
    }
    Ok(trust)
}

/// Verifies the reply to `GET BASE/catalogue/NAME_OR_ID`, and returns the trust of that task.
///
/// For a task that the caller knows, send that request with its id after an error that
/// [suggests a new spec](RequestError::suggests_new_spec).
pub fn verify_entry_reply(
    trust: &Trust,
    name_or_id: &str,
    status: u16,
    body: &[u8],
) -> Result<Trust, RequestError> {
    let entry: TaskEntry = parse_json(check_status(status, body)?)?;
    // The task may have been created under a link that `trust` lacks.
    select_task(trust, name_or_id, &entry.versions).map_err(|_| RequestError::UnknownTask)
}

/// Verifies the reply to `GET BASE/catalogue/schemas/DIGEST`.
pub fn verify_schema_reply(
    digest: Digest,
    status: u16,
    body: &[u8],
) -> Result<Schema, RequestError> {
    let text = str::from_utf8(check_status(status, body)?).ok();
    (text.and_then(|text| Schema::from_json(text).ok()))
        .filter(|schema| schema.digest() == digest)
        .ok_or(RequestError::DigestMismatch)
}

/// Returns the trust file's schema, if it has `digest`.
pub fn find_pinned_schema(trust: &Trust, digest: Digest) -> Option<Schema> {
    Schema::from_json(trust.schema.as_ref()?)
        .ok()
        .filter(|schema| schema.digest() == digest)
}

/// Calls `check` with each spec of `task`, latest first, until it succeeds. The error is that of the latest.
pub fn find_spec<T, E>(task: &Task, mut check: impl FnMut(&Task) -> Result<T, E>) -> Result<T, E> {
    check(task).or_else(|error| {
        task.list_specs()
            .into_iter()
            .skip(1)
            .find_map(|task| check(task).ok())
            .ok_or(error)
    })
}
