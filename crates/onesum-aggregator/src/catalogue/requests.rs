//! The catalogue as devices read it, and a delegate's requests.

use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::{
    Catalogue, MAX_ENTRY_AGE, TaskChange, TaskEntry, TaskPhase, TaskVersion,
};
use onesum_protocol::{
    Digest, FIRST_TASK_NAME, RoundNumber, Task, TaskDefinition, TaskId, TaskRequest, Trust,
};
use onesum_quorum::{CommandError, Quorum, QuorumError, TaskChangeError, VerifiedState};
use onesum_state::StateError;
use onesum_state::catalogue::list_changed_records;
use onesum_state::ledger::{Head, LedgerView};
use onesum_tensors::Schema;

use super::records::{LoadedRecords, RecordSender};
use super::schemas::{Schemas, check_pinned_schema, parse_schema};
use crate::error::Result;
use crate::lifecycle::{Lifecycle, Unready};
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

/// Fails if this node cannot serve the task beside its others.
pub(crate) type CapacityCheck = Box<dyn Fn(Trust) -> Result<()> + Send + Sync>;

/// All parts are the first task's.
pub(crate) struct CatalogueRequests {
    pub records: RecordSender,
    pub schemas: Arc<Schemas>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub lifecycle: Arc<Lifecycle>,
    pub check_capacity: CapacityCheck,
}

impl CatalogueRequests {
    /// Returns a head and the records that include every change which finished before this call.
    pub async fn refresh_records(&self) -> RequestResult<(Arc<Head>, Arc<LoadedRecords>)> {
        self.load_records(self.view.refresh()).await
    }

    /// Returns the head that `read_head` gives, and records that are as recent.
    async fn load_records(
        &self,
        read_head: impl Future<Output = Result<Arc<Head>, StateError>>,
    ) -> RequestResult<(Arc<Head>, Arc<LoadedRecords>)> {
        // Only the replicas and the stores can show that the ledger has lost a task.
        if !self.lifecycle.is_started() {
            return Err(Unready::LedgerUnchecked.into());
        }
        let head = apply_storage_timeout(read_head).await??;
        let is_current = |loaded: &LoadedRecords| loaded.version >= head.catalogue_version;
        let loaded = self.wait_for_records(is_current).await?;
        Ok((head, loaded))
    }

    pub async fn list_tasks(&self) -> RequestResult<Catalogue> {
        let (head, loaded) = self.refresh_records().await?;
        let mut records = Vec::from_iter(loaded.list_created().map(|(_, record)| record));
        records.sort_by_key(|record| record.latest_definition().created_task_count);
        let entries = records
            .iter()
            .map(|record| record.to_entry(&head.map.value));
        let state = self.quorum.get_state().ok_or(Unready::Starting)?;
        // The ledger may have shown this node a creation before the replicas have.
        let position = (state.state().recovery_count, state.state().log_index);
        let later_counts = (records
            .iter()
            .filter(|record| record.log_position > position))
        .map(|record| {
            record
                .latest_definition()
                .created_task_count
                .saturating_add(1)
        });
        Ok(Catalogue {
            created_task_count: later_counts.fold(state.state().created_task_count, u64::max),
            tasks: [describe_first_task(&head, &loaded)]
                .into_iter()
                .chain(entries)
                .collect(),
        })
    }

    /// Every device calls this, so a task that has not ended is served from a view of up to [`MAX_ENTRY_AGE`].
    /// A node that has lost its ledger must not serve a task's former spec, or a name's former task.
    pub async fn find_task(&self, name_or_id: &str) -> RequestResult<TaskEntry> {
        let (head, loaded) = (self.load_records(self.view.refresh_if_older(MAX_ENTRY_AGE))).await?;
        let cached = find_entry(&head, &loaded, name_or_id);
        if let Some(entry) = cached.filter(|entry| entry.state != TaskPhase::Ended) {
            return Ok(entry);
        }
        let (head, loaded) = self.refresh_records().await?;
        find_entry(&head, &loaded, name_or_id).ok_or_else(|| {
            let detail = format!(
                "no task has the name or id {name_or_id:?}; `onesum task list` shows the tasks"
            );
            RequestError::new(ErrorCode::UnknownTask, detail)
        })
    }

    /// Returns the JSON of a schema that some task has had.
    pub async fn find_schema(&self, digest: Digest) -> RequestResult<Bytes> {
        let is_cached = (self.view.head().zip(self.records.borrow().clone()))
            .is_some_and(|(head, loaded)| has_schema(&head, &loaded, digest));
        let is_known = is_cached || {
            let (head, loaded) = self.refresh_records().await?;
            has_schema(&head, &loaded, digest)
        };
        let original = (self.view.head()).map(|head| head.trust.select_round_spec(RoundNumber(0)));
        let json =
            match original.filter(|trust| trust.task.parameters().schema_digest == Some(digest)) {
                Some(Trust {
                    schema: Some(json), ..
                }) => Some(json.into()),
                // A trust file may have only the digest of its schema.
                Some(_) => self.schemas.read_schema(digest).await?,
                None if is_known => Some((self.schemas.read_schema(digest).await?).ok_or_else(|| {
                    let detail = format!(
                        "no store that answers has the schema {digest}; start the stores, restore a backup, or pass its file to `onesum task reshape --schema`"
                    );
                    RequestError::new(ErrorCode::Unavailable, detail)
                })?),
                _ => None,
            };
        let detail = || format!("the deployment has no schema with the digest {digest}");
        json.ok_or_else(|| RequestError::new(ErrorCode::NotFound, detail()))
    }

    /// Has the log decide `change`, and returns once the catalogue shows it.
    pub async fn change_task(&self, change: &TaskChange) -> RequestResult<TaskEntry> {
        let request = &change.request;
        let (head, loaded) = self.refresh_records().await?;
        let trust = head.trust.clone();
        // A stranger's request must cause no call to the replicas that the ledger's policy can avoid.
        let known = self.quorum.get_state().ok_or(Unready::Starting)?;
        let is_delegate = |key| {
            known
                .state()
                .list_delegates()
                .iter()
                .any(|one| one.key == key)
        };
        let is_policy_current = known.chain().policy() == trust.task.policy();
        if request.verify(&[request.signer]).is_err()
            || (is_policy_current && !is_delegate(request.signer))
        {
            return Err(reject_change(TaskChangeError::Unauthorized));
        }
        let state = apply_storage_timeout(self.quorum.fetch_state())
            .await?
            .map_err(StateError::from)?;
        if let Err(error) = state.state().check_task_request(request) {
            if matches!(error, TaskChangeError::NameInUse)
                && is_name_awaiting_deletion(&state, &request.statement)
            {
                let detail = "the ended task with this name keeps it until that task is archived";
                return Err(RequestError::new(ErrorCode::Unavailable, detail));
            }
            return Err(self.reject_once_recorded(error).await?);
        }
        if let TaskRequest::Create { spec, .. } | TaskRequest::Reshape { spec, .. } =
            &request.statement
        {
            let definition = match spec.name.as_str() {
                FIRST_TASK_NAME => TaskDefinition::for_first_task(trust.task.id().0, spec.clone()),
                _ => TaskDefinition {
                    first_spec_digest: spec.compute_digest().unwrap_or_default(),
                    created_task_count: state.state().created_task_count,
                    link_digest: trust.task.link_digest().unwrap_or_default(),
                    spec: spec.clone(),
                },
            };
            let is_first_task = definition.is_first_task();
            let planned = match is_first_task {
                true => {
                    // The log cannot compare these, since only the trust file has the first task's.
                    let latest = trust.describe_latest_spec(&describe_first_task(&head, &loaded));
                    if spec.trainer_keys != latest.trainer_keys {
                        return Err(reject_change(TaskChangeError::OtherTrainers));
                    }
                    (trust.task.check_first_task_spec(spec)).and_then(|()| {
                        trust.for_versions(&[TaskVersion {
                            first_round: head.open_round(),
                            definition,
                        }])
                    })
                }
                false => trust.for_task(&definition),
            };
            let planned =
                planned.map_err(|error| RequestError::new(ErrorCode::LimitExceeded, error))?;
            let task = planned.task.clone();
            (self.check_capacity)(planned)
                .map_err(|error| RequestError::new(ErrorCode::LimitExceeded, error))?;
            if let Some(schema) = self.check_schema(&head, &task, change).await? {
                if is_first_task {
                    check_pinned_schema(&trust, &schema)?;
                }
                if change.schema.is_some() {
                    self.schemas.store_schema(&schema).await?;
                }
            }
        }
        let decision = apply_storage_timeout(self.quorum.decide_task_request(request)).await?;
        let task_id = match decision {
            Err(QuorumError::InvalidCommand(CommandError::InvalidTaskChange(error))) => {
                return Err(self.reject_once_recorded(error).await?);
            }
            decision => decision.map_err(StateError::from)?,
        };
        self.wait_until_recorded().await?;
        self.find_task(&task_id.to_string()).await
    }

    /// Returns the schema of the planned `task`, from `change` or else as it is stored, if it fits every field
    /// of that task's spec.
    async fn check_schema(
        &self,
        head: &Head,
        task: &Task,
        change: &TaskChange,
    ) -> RequestResult<Option<Schema>> {
        let json = match (&change.schema, task.parameters().schema_digest) {
            (Some(json), _) => return parse_schema(task, json).map(Some),
            (None, None) => return Ok(None),
            (None, Some(digest)) => self.find_schema(digest).await,
        };
        // A trust file may have only the digest of its schema, but it pins what depends on that schema.
        let is_pinned = task.id() == head.trust.task.id()
            && task.parameters().schema_digest
                == task.for_round(RoundNumber(0)).parameters().schema_digest;
        match json {
            Ok(json) => parse_schema(task, &String::from_utf8_lossy(&json)).map(Some),
            Err(error) if error.problem.code != ErrorCode::NotFound => Err(error),
            Err(_) if is_pinned => Ok(None),
            Err(_) => {
                let detail = "the deployment lacks the schema of the spec's schema_digest, and the request has none";
                Err(RequestError::new(ErrorCode::BadRequest, detail))
            }
        }
    }

    /// A client that repeats a request after a lost reply then finds its effect in the catalogue.
    async fn reject_once_recorded(&self, error: TaskChangeError) -> RequestResult<RequestError> {
        self.wait_until_recorded()
            .await
            .map(|()| reject_change(error))
    }

    /// Waits until the catalogue has every change of the latest state that this node knows.
    async fn wait_until_recorded(&self) -> RequestResult<()> {
        let state = self.quorum.get_state().ok_or(Unready::Starting)?;
        let first_task = (state.state().tasks).get(&TaskId(state.state().roster.deployment_id));
        let is_retired = first_task.is_some_and(|task| task.last_round.is_some());
        let has_retirement = |head: &Head| !is_retired || head.last_round.is_some();
        apply_storage_timeout(self.view.wait_for(has_retirement)).await?;
        let is_recorded = |loaded: &LoadedRecords| {
            list_changed_records(&loaded.records, state.certified()).is_empty()
        };
        self.wait_for_records(is_recorded).await.map(drop)
    }

    async fn wait_for_records(
        &self,
        predicate: impl Fn(&LoadedRecords) -> bool,
    ) -> RequestResult<Arc<LoadedRecords>> {
        let mut receiver = self.records.subscribe();
        let waiting = async {
            let loaded = receiver
                .wait_for(|loaded| loaded.as_deref().is_some_and(&predicate))
                .await;
            loaded.ok().and_then(|loaded| loaded.clone())
        };
        Ok(apply_storage_timeout(waiting)
            .await?
            .ok_or(Unready::Starting)?)
    }
}

/// Whether the trust file's spec or one of the catalogue's has the schema `digest`.
fn has_schema(head: &Head, loaded: &LoadedRecords, digest: Digest) -> bool {
    let versions = loaded.records.values().flat_map(|record| &record.versions);
    let original = head.trust.task.for_round(RoundNumber(0)).parameters();
    (versions.map(|version| version.definition.spec.schema_digest))
        .chain([original.schema_digest])
        .any(|held| held == Some(digest))
}

fn describe_first_task(head: &Head, loaded: &LoadedRecords) -> TaskEntry {
    let record = loaded.records.get(&head.trust.task.id());
    TaskEntry {
        name: FIRST_TASK_NAME.into(),
        task_id: head.trust.task.id(),
        state: TaskPhase::new(head.last_round.is_some(), head.has_ended()),
        last_round: head.last_round,
        round_settings: head.settings,
        versions: record.map_or_else(Vec::new, |record| record.versions.clone()),
    }
}

fn find_entry(head: &Head, loaded: &LoadedRecords, name_or_id: &str) -> Option<TaskEntry> {
    let task_id = name_or_id.parse().ok().map(TaskId);
    if name_or_id == FIRST_TASK_NAME || task_id == Some(head.trust.task.id()) {
        return Some(describe_first_task(head, loaded));
    }
    let record = onesum_state::catalogue::find_record(&loaded.records, name_or_id)?;
    Some(record.to_entry(&head.map.value))
}

/// Whether `request` creates a task with the name of one that has ended, and that the log has yet to delete.
fn is_name_awaiting_deletion(state: &VerifiedState, request: &TaskRequest) -> bool {
    let (state, TaskRequest::Create { spec, .. }) = (state.state(), request) else {
        return false;
    };
    spec.name != FIRST_TASK_NAME
        && (state.find_task(&spec.name)).is_some_and(|task_id| state.tasks[&task_id].has_ended())
}

fn reject_change(error: TaskChangeError) -> RequestError {
    use TaskChangeError as Error;
    let code = match error {
        Error::Unauthorized => ErrorCode::InvalidSignature,
        Error::LimitExceeded(_) | Error::TooManyTasks | Error::TooManyDeletedTasks => {
            ErrorCode::LimitExceeded
        }
        Error::OtherTaskCount { .. } | Error::OtherVersion { .. } => {
            let detail = format!("the request is replayed or outdated: {error}");
            return RequestError::new(ErrorCode::StaleRequest, detail);
        }
        Error::UnknownTask => ErrorCode::UnknownTask,
        Error::NameInUse | Error::ReshapePending | Error::Retired | Error::NotCreated => {
            ErrorCode::TaskConflict
        }
        _ => ErrorCode::BadRequest,
    };
    RequestError::new(code, error)
}
