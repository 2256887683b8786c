//! The catalogue of a deployment's tasks, and a delegate's requests that change it.

use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::{
    CATALOGUE_PATH, Catalogue, MAX_ENTRY_AGE, MAX_SCHEMA_BYTES, TaskChange, TaskEntry,
    build_entry_path, build_schema_path,
};
use onesum_protocol::{FIRST_TASK_NAME, Signed, SigningKey, TaskId, TaskRequest, check_task_name};

use crate::reply::parse_json;
use crate::{
    Client, ClientError, MAX_CATALOGUE_BYTES, RequestError, TaskOptions, TaskOptionsError,
    check_status, verify_schema_reply,
};

/// Each further attempt follows the creation of another task.
const MAX_ATTEMPT_COUNT: usize = 64;

impl Client {
    /// Lists every task that the deployment has had. The list is unsigned.
    pub async fn fetch_catalogue(&self) -> Result<Catalogue, ClientError> {
        let parse = |status, body: &[u8]| {
            let catalogue: Catalogue = parse_json(check_status(status, body)?)?;
            catalogue
                .tasks
                .iter()
                .try_for_each(|entry| self.check_entry(entry))?;
            Ok(catalogue)
        };
        let aggregators = self.aggregators.with_max_reply_bytes(MAX_CATALOGUE_BYTES);
        aggregators.fetch(CATALOGUE_PATH, parse).await
    }

    /// Returns the task with the id `name_or_id`, or else the latest with that name. Each of its definitions
    /// has that name and id, but only a certified descriptor shows that the task exists.
    pub async fn fetch_task(&self, name_or_id: &str) -> Result<TaskEntry, ClientError> {
        check_task_name(name_or_id).map_err(TaskOptionsError::from)?;
        let parse = |status, body: &[u8]| {
            let entry: TaskEntry = parse_json(check_status(status, body)?)?;
            self.check_entry(&entry)?;
            (entry.name == name_or_id || entry.task_id.to_string() == name_or_id)
                .then_some(entry)
                .ok_or(RequestError::UnknownTask)
        };
        let path = build_entry_path(name_or_id);
        let fetch = |aggregators: crate::Aggregators| {
            let (path, parse) = (&path, &parse);
            async move {
                aggregators
                    .with_max_reply_bytes(MAX_CATALOGUE_BYTES)
                    .fetch(path, parse)
                    .await
            }
        };
        self.fetch_cacheable(self.aggregators.clone(), fetch).await
    }

    /// Creates a task. An option that is not set has the default of `onesum init`, and the round settings
    /// default to those of the first task.
    pub async fn create_task(
        &self,
        name: &str,
        options: &TaskOptions,
        delegate_key: &SigningKey,
    ) -> Result<TaskEntry, ClientError> {
        let spec = options.build_spec(name, &self.trust.trainer_keys)?;
        let spec_digest = spec.compute_digest().map_err(TaskOptionsError::from)?;
        let mut attempt_count = 0;
        loop {
            let catalogue = self.fetch_catalogue().await?;
            let first = find_entry(&catalogue, FIRST_TASK_NAME)?;
            let created_task_count = catalogue.created_task_count;
            let request = TaskRequest::Create {
                deployment_id: self.trust.task.deployment_id(),
                created_task_count,
                spec: spec.clone(),
                round_settings: options.select_round_settings(first.round_settings),
            };
            let has_effect = |entry: &TaskEntry| {
                (entry.latest_definition()).is_some_and(|one| {
                    (one.created_task_count, one.first_spec_digest)
                        == (created_task_count, spec_digest)
                })
            };
            attempt_count += 1;
            match self
                .send_change(request, options, delegate_key, has_effect)
                .await
            {
                Err(error)
                    if error.code() == Some(ErrorCode::StaleRequest)
                        && attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }

    /// Gives a task a new spec, from the next round that is described, which is eight rounds after the first
    /// without an outcome. An option that is not set keeps its value. It returns once no aggregator can serve
    /// the task without that spec.
    pub async fn reshape_task(
        &self,
        name: &str,
        options: &TaskOptions,
        delegate_key: &SigningKey,
    ) -> Result<TaskEntry, ClientError> {
        let catalogue = self.fetch_catalogue().await?;
        let entry = find_entry(&catalogue, name)?;
        let latest = self.trust.describe_latest_spec(entry);
        // A reshape to the same spec gives the service that schema again.
        let is_schema_lost = match options.schema.as_ref().map(|schema| schema.digest()) {
            Some(digest)
                if latest.schema_digest == Some(digest) && entry.latest_definition().is_some() =>
            {
                let aggregators =
                    (self.aggregators.without_retries()).with_max_reply_bytes(MAX_SCHEMA_BYTES);
                let parse = |status, body: &[u8]| verify_schema_reply(digest, status, body);
                (aggregators.fetch(&build_schema_path(digest), parse).await).is_err()
            }
            _ => false,
        };
        let spec = options.reshape_spec(&latest, &self.trust.trainer_keys, is_schema_lost)?;
        let (task_id, expected) = (entry.task_id, spec.clone());
        let has_effect = |entry: &TaskEntry| {
            entry.task_id == task_id
                && entry
                    .versions
                    .iter()
                    .any(|one| one.definition.spec == expected)
        };
        let request = TaskRequest::Reshape { task_id, spec };
        let entry = (self.send_change(request, options, delegate_key, has_effect)).await?;
        tokio::time::sleep(MAX_ENTRY_AGE).await;
        Ok(entry)
    }

    /// Makes a task's open round its last with uploads. Its results remain available.
    pub async fn retire_task(
        &self,
        name: &str,
        delegate_key: &SigningKey,
    ) -> Result<TaskEntry, ClientError> {
        let catalogue = self.fetch_catalogue().await?;
        let entry = find_entry(&catalogue, name)?;
        if entry.last_round.is_some() {
            return Err(TaskOptionsError::Retired(entry.name.clone()).into());
        }
        let (task_id, version) = (
            entry.task_id,
            entry
                .latest_definition()
                .map_or(1, |latest| latest.spec.version),
        );
        let has_effect = |entry: &TaskEntry| entry.task_id == task_id && entry.last_round.is_some();
        let request = TaskRequest::Retire { task_id, version };
        self.send_change(request, &TaskOptions::default(), delegate_key, has_effect)
            .await
    }

    /// An aggregator refuses a request that the log has decided, so a repetition after a lost reply counts as
    /// a success once the catalogue has an entry for which `has_effect` holds.
    async fn send_change(
        &self,
        request: TaskRequest,
        options: &TaskOptions,
        delegate_key: &SigningKey,
        has_effect: impl Fn(&TaskEntry) -> bool,
    ) -> Result<TaskEntry, ClientError> {
        let change = TaskChange {
            request: Signed::sign(request, delegate_key),
            schema: options
                .schema
                .as_ref()
                .map(|schema| schema.to_compact_json()),
        };
        let body = serde_json::to_vec(&change).expect("a change has only string keys");
        let parse = |status, body: &[u8]| {
            let entry = match check_status(status, body) {
                Err(RequestError::Problem(problem))
                    if !problem.retry && problem.code != ErrorCode::NotFound =>
                {
                    return Ok(Err(ClientError::Refused(problem)));
                }
                body => parse_json(body?)?,
            };
            self.check_entry(&entry)?;
            has_effect(&entry)
                .then_some(Ok(entry))
                .ok_or(RequestError::UnknownTask)
        };
        let aggregators = self.aggregators.with_max_reply_bytes(MAX_CATALOGUE_BYTES);
        let result = aggregators.post(CATALOGUE_PATH, body.into(), parse).await?;
        let replay_codes = [
            ErrorCode::StaleRequest,
            ErrorCode::TaskConflict,
            ErrorCode::UnknownTask,
        ]
        .map(Some);
        if !result
            .as_ref()
            .is_err_and(|error| replay_codes.contains(&error.code()))
        {
            return result;
        }
        let entries = self.fetch_catalogue().await?.tasks;
        entries.into_iter().find(has_effect).map_or(result, Ok)
    }

    fn check_entry(&self, entry: &TaskEntry) -> Result<(), RequestError> {
        let is_first_task = entry.task_id == TaskId(self.trust.task.deployment_id());
        let is_consistent = is_first_task == (entry.name == FIRST_TASK_NAME)
            && (is_first_task || !entry.versions.is_empty())
            && check_task_name(&entry.name).is_ok()
            && (entry.versions.iter().map(|version| &version.definition))
                .all(|one| one.spec.name == entry.name && one.compute_id() == entry.task_id);
        is_consistent.then_some(()).ok_or(RequestError::UnknownTask)
    }
}

fn find_entry<'a>(catalogue: &'a Catalogue, name: &str) -> Result<&'a TaskEntry, ClientError> {
    let detail = format!("no task has the name or id {name:?}; `onesum task list` shows the tasks");
    (catalogue.find_task(name)).ok_or_else(|| {
        ClientError::Refused(onesum_protocol::api::Problem::new(
            ErrorCode::UnknownTask,
            detail,
        ))
    })
}
