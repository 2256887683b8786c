//! Finds a task by its name, and keeps its specs and their schemas.
//!
//! `DIRECTORY/task-NAME` has the id of the task that the name was last found to mean, and `DIRECTORY/ID/specs`
//! that task's specs. Both come from an unsigned catalogue: see [`onesum_client::select_task`].

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{
    RequestError, WitnessStore, check_status, find_pinned_schema, get_task_name, read_text_file,
    read_versions_file, select_task, verify_entry_reply, verify_schema_reply,
    write_file_atomically,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::{
    CATALOGUE_PATH, Catalogue, TaskPhase, TaskVersions, build_entry_path, build_schema_path,
};
use onesum_protocol::{Digest, Document, FIRST_TASK_NAME, Task, Trust, check_task_name};
use onesum_tensors::Schema;

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_TASK_REPLY_BYTES};
use crate::operation::{ExtraRequest, Operation};
use crate::participant::get_task_id;
use crate::store::RoundStore;
use crate::{HttpReply, HttpRequest, OnesumError, Participant, Step};

pub(crate) const SPECS_FILE: &str = "specs";

/// Bounds the effect of a false spec that never selects the device, which then sees no certificate.
const MAX_SPECS_AGE: Duration = Duration::from_secs(24 * 3_600);

#[uniffi::export]
impl Participant {
    /// Starts a transfer that ends with `TasksListed`.
    pub fn list_tasks(&self) -> Step {
        self.request_catalogue(&self.create_cursor(Operation::FindTask))
    }

    /// Starts a transfer that ends with `TaskFound`, for the latest task with `name`. Run it again after
    /// `TaskRetired`, since a new task can take the name.
    pub fn find_task(&self, name: String) -> Result<Step, OnesumError> {
        check_name(&name)?;
        let mut cursor = self.create_cursor(Operation::FindTask);
        cursor.task_name = Some(name);
        Ok(self.request_catalogue(&cursor))
    }

    /// Returns this device in the task that `findTask` last found for a name, or in a found task with that id.
    /// It needs no network. All tasks share the device's key, history and privacy budget.
    pub fn open_task(&self, name_or_id: String) -> Result<Arc<Participant>, OnesumError> {
        check_name(&name_or_id)?;
        if name_or_id == FIRST_TASK_NAME {
            return self.with_task(self.file_trust.clone());
        }
        let id = match read_text_file(&self.build_name_path(&name_or_id), 64) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => name_or_id.clone(),
            id => id?.to_string(),
        };
        let versions = read_versions_file(&self.get_root_directory().join(id).join(SPECS_FILE))?;
        let trust = select_task(&self.file_trust, &name_or_id, &versions).map_err(|_| {
            OnesumError::UnknownTask(format!(
                "this device has not found the task `{name_or_id}`; run findTask"
            ))
        })?;
        self.with_task(trust)
    }
}

impl Participant {
    /// Returns the task's trust with the specs that any process has stored last, and no link.
    pub(crate) fn load_specs(&self) -> Result<Trust> {
        let versions = read_versions_file(&self.store.get_directory().join(SPECS_FILE))?;
        if versions.is_empty() || versions == self.trust.task.versions() {
            return Ok(self.trust.clone());
        }
        Ok(select_task(
            &self.file_trust,
            &self.trust.task.id().to_string(),
            &versions,
        )?)
    }

    /// Returns the schema of `spec`, if the app, the trust file or the service has given it.
    pub(crate) fn load_schema(&self, spec: &Task) -> Option<Arc<Schema>> {
        let digest = spec.parameters().schema_digest?;
        let read_stored = || {
            let text = read_text_file(
                &self.store.get_directory().join(build_schema_name(digest)),
                MAX_TASK_REPLY_BYTES,
            )
            .ok()?;
            verify_schema_reply(digest, 200, text.as_bytes()).ok()
        };
        (self
            .schema
            .clone()
            .filter(|schema| schema.digest() == digest))
        .or_else(|| {
            read_stored()
                .or_else(|| find_pinned_schema(&self.file_trust, digest))
                .map(Arc::new)
        })
    }

    /// Returns the request for a missing schema of the last two specs, which only can have an open round.
    pub(crate) fn plan_schema_request(&self, cursor: &mut Cursor) -> Result<Option<Step>> {
        let task = self.load_specs()?.task;
        let missing = (task.list_specs().into_iter().take(2))
            .filter(|spec| spec.spec().is_some() && self.load_schema(spec).is_none())
            .filter_map(|spec| spec.parameters().schema_digest)
            .find(|digest| !cursor.unserved_schemas.contains(digest));
        Ok(missing.map(|digest| {
            cursor.extra_request = Some(ExtraRequest::Schema(digest));
            self.build_task_request(cursor, &build_schema_path(digest))
        }))
    }

    /// Returns the request for the specs if the stored ones `may_be_wrong`, or have passed [`MAX_SPECS_AGE`], unless
    /// the current URL has given its own. They are unsigned, and a recovery can drop a reshape.
    pub(crate) fn plan_specs_request(
        &self,
        cursor: &mut Cursor,
        may_be_wrong: bool,
    ) -> Option<Step> {
        let metadata = self.store.get_directory().join(SPECS_FILE).metadata();
        let is_old = (metadata.and_then(|metadata| metadata.modified()))
            .is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_SPECS_AGE));
        ((may_be_wrong || is_old) && !cursor.has_fetched_specs).then(|| self.request_specs(cursor))
    }

    pub(crate) fn request_specs(&self, cursor: &mut Cursor) -> Step {
        cursor.extra_request = Some(ExtraRequest::Specs);
        self.build_task_request(cursor, &build_entry_path(&self.trust.task.id().to_string()))
    }

    /// The outer error is the device's, and the inner one the server's.
    pub(crate) fn store_specs(
        &self,
        reply: Result<(u16, Vec<u8>), RequestError>,
    ) -> Result<Result<(), RequestError>> {
        let id = self.trust.task.id().to_string();
        match reply
            .and_then(|(status, body)| verify_entry_reply(&self.file_trust, &id, status, &body))
        {
            Ok(trust) => self.write_specs(&trust).map(Ok),
            Err(error) => Ok(Err(error)),
        }
    }

    /// Like [`Self::store_specs`]. A service may lack a schema, which the app must then have.
    pub(crate) fn store_schema(
        &self,
        cursor: &mut Cursor,
        digest: Digest,
        reply: Result<(u16, Vec<u8>), RequestError>,
    ) -> Result<Result<(), RequestError>> {
        match reply
            .and_then(|(status, body)| verify_schema_reply(digest, status, &body).map(|_| body))
        {
            Ok(text) => drop(
                self.store
                    .write_task_file(&build_schema_name(digest), &text)?,
            ),
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                cursor.unserved_schemas.push(digest)
            }
            Err(error) => return Ok(Err(error)),
        }
        Ok(Ok(()))
    }

    pub(crate) fn request_catalogue(&self, cursor: &Cursor) -> Step {
        let path =
            (cursor.task_name.as_deref()).map_or_else(|| CATALOGUE_PATH.into(), build_entry_path);
        self.build_task_request(cursor, &path)
    }

    pub(crate) fn advance_task_search(
        &self,
        mut cursor: Cursor,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let Exchange { retry_after, reply } = Exchange::read(reply, MAX_TASK_REPLY_BYTES)?;
        let result = match (reply, &cursor.task_name) {
            (Ok((status, body)), Some(name)) => self.accept_entry(name, status, &body)?,
            (Ok((status, body)), None) => list_active_names(status, &body),
            (Err(error), _) => Err(error),
        };
        result.or_else(|error| {
            // A recovery that the device has not seen may have lost the task that took the name.
            if let Some(step) = self.plan_extra_request(&mut cursor, &error)? {
                return Ok(step);
            }
            cursor.record_error(error, retry_after)?;
            Ok(self.request_catalogue(&cursor))
        })
    }

    fn accept_entry(
        &self,
        name: &str,
        status: u16,
        body: &[u8],
    ) -> Result<Result<Step, RequestError>> {
        let trust = match verify_entry_reply(&self.file_trust, name, status, body) {
            Ok(trust) => trust,
            Err(error) => return Ok(Err(error)),
        };
        let is_named = get_task_name(&trust.task) == name;
        if is_named && self.witnesses.load_task_view(&trust.task)?.is_name_reused {
            return Ok(Err(RequestError::UnknownTask));
        }
        // Only a request that a certificate or a check-in has prompted may drop a stored spec.
        let directory = self
            .get_root_directory()
            .join(get_task_id(&trust).to_string());
        let stored = read_versions_file(&directory.join(SPECS_FILE)).unwrap_or_default();
        if stored.is_empty() || !stored.starts_with(trust.task.versions()) {
            self.write_specs(&trust)?;
        }
        if is_named {
            write_file_atomically(
                &self.build_name_path(name),
                get_task_id(&trust).to_string().as_bytes(),
            )?;
        }
        Ok(Ok(Step::TaskFound { name: name.into() }))
    }

    fn write_specs(&self, trust: &Trust) -> Result<()> {
        let store = RoundStore::create(
            self.get_root_directory()
                .join(get_task_id(trust).to_string()),
        )?;
        // Opening a task deletes its temporary files.
        let _lock = self.lock_directory()?;
        store.write_task_file(
            SPECS_FILE,
            &TaskVersions(trust.task.versions().to_vec()).to_bytes(),
        )?;
        Ok(())
    }

    fn build_name_path(&self, name: &str) -> PathBuf {
        self.get_root_directory().join(format!("task-{name}"))
    }

    fn build_task_request(&self, cursor: &Cursor, path: &str) -> Step {
        let request = HttpRequest {
            max_reply_bytes: MAX_TASK_REPLY_BYTES as u64,
            ..self.build_request(cursor, path)
        };
        Step::Send { request }
    }
}

fn list_active_names(status: u16, body: &[u8]) -> Result<Step, RequestError> {
    let catalogue: Catalogue = serde_json::from_slice(check_status(status, body)?)
        .map_err(|error| RequestError::InvalidJson(error.to_string()))?;
    let active = (catalogue.tasks.into_iter()).filter(|task| task.state == TaskPhase::Active);
    Ok(Step::TasksListed {
        names: active.map(|task| task.name).collect(),
    })
}

fn build_schema_name(digest: Digest) -> String {
    format!("schema-{digest}")
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    check_task_name(name).map_err(|error| OnesumError::InvalidArgument(error.to_string()))
}
