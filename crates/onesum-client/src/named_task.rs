//! Finds a task by its name, and follows its specs and schemas. `specs.rs` has the checks.

use std::collections::BTreeSet;
use std::sync::Arc;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::{MAX_SCHEMA_BYTES, build_entry_path, build_schema_path};
use onesum_protocol::{FIRST_TASK_NAME, RoundNumber, Task, Trust, check_task_name};
use onesum_tensors::Schema;

use crate::{
    Aggregators, Client, ClientError, MAX_CATALOGUE_BYTES, TaskOptionsError, Wait,
    find_pinned_schema, verify_entry_reply, verify_schema_reply,
};

impl Client {
    /// Returns a client of the task with the id `name_or_id`, or else of the latest task with that name. It shares
    /// this client's connections and device, and follows the task's reshapes. `default` needs no request.
    ///
    /// The client stays with that task. Once it is retired, uploads fail with the code `task_retired`, and a
    /// new call finds any successor.
    pub async fn for_task(&self, name_or_id: &str) -> Result<Self, ClientError> {
        check_task_name(name_or_id).map_err(TaskOptionsError::from)?;
        let first = self.for_first_task()?;
        if name_or_id == FIRST_TASK_NAME {
            return Ok(first);
        }
        let path = &build_entry_path(name_or_id);
        let parse = &|status, body: &[u8]| {
            verify_entry_reply(&first.get_latest_trust(), name_or_id, status, body)
        };
        let fetch = |urls: Aggregators| async move {
            urls.with_max_reply_bytes(MAX_CATALOGUE_BYTES)
                .fetch_confirmed(path, parse, |_| true)
                .await
        };
        let trust = match (first.fetch_cacheable(first.begin_operation().await?, fetch)).await? {
            (trust, None) => trust,
            (trust, Some(other)) => Box::pin(self.select_later_entry([trust, other])).await?,
        };
        let is_found_by_name = trust.task.id().to_string() != name_or_id;
        let client = self.with_task_trust(trust, is_found_by_name)?;
        client.load_witness().await?;
        Ok(client)
    }

    /// Chooses between two URLs' entries for one name. Any server can invent a later task, so that needs a certificate.
    async fn select_later_entry(&self, mut entries: [Trust; 2]) -> Result<Trust, ClientError> {
        entries.sort_by_key(|Trust { task, .. }| {
            let created_task_count = task.definition().map(|first| first.created_task_count);
            (created_task_count, task.versions().len())
        });
        let [earlier, later] = entries;
        if earlier.task.id() == later.task.id() {
            return Ok(later);
        }
        let client = self.with_task_trust(later.clone(), false)?;
        let proof = match client.fetch_and_witness_round().await {
            Err(error) if error.code() == Some(ErrorCode::TaskRetired) => {
                let first_round = client
                    .get_latest_trust()
                    .task
                    .root()
                    .parameters()
                    .first_round;
                (client.fetch_outcome(first_round, Wait::NonBlocking).await).map(drop)
            }
            result => result.map(drop),
        };
        match proof {
            Ok(()) | Err(ClientError::RoundInGap(_)) => Ok(later),
            Err(error)
                if error.is_outage()
                    && !list_codes(&error).contains(&Some(ErrorCode::NotFound)) =>
            {
                Err(error)
            }
            Err(_) => Ok(earlier),
        }
    }

    /// Asks each aggregator at most once for the task's specs, and returns whether they have changed. Other
    /// calls do so when a certificate or a check-in names an unknown spec.
    pub async fn refresh_specs(&self) -> bool {
        self.try_refresh_specs().await.unwrap_or(false)
    }

    /// Like [`Self::refresh_specs`], but fails in an outage, since the task may then have a spec that the client lacks.
    pub async fn try_refresh_specs(&self) -> Result<bool, ClientError> {
        self.refresh_specs_from(self.aggregators.without_retries())
            .await
    }

    /// Like [`Self::try_refresh_specs`], but fails only after `retry_timeout`.
    pub async fn refresh_specs_with_retries(&self) -> Result<bool, ClientError> {
        self.refresh_specs_from(self.aggregators.clone()).await
    }

    async fn refresh_specs_from(&self, aggregators: Aggregators) -> Result<bool, ClientError> {
        let known = self.get_latest_trust();
        match self.fetch_specs(aggregators).await {
            Err(error) if error.is_outage() => Err(error),
            _ => Ok(self.get_latest_trust().task.versions() != known.task.versions()),
        }
    }

    async fn fetch_specs(&self, aggregators: Aggregators) -> Result<(), ClientError> {
        let path = build_entry_path(&self.trust.task.id().to_string());
        let parse = |status, body: &[u8]| self.latest_trust.apply_entry_reply(status, body);
        let aggregators = aggregators.with_max_reply_bytes(MAX_CATALOGUE_BYTES);
        let (last, earlier) = (aggregators.fetch_confirmed(&path, parse, Option::is_some)).await?;
        match (last.into_iter().chain(earlier.flatten())).max_by_key(Vec::len) {
            Some(versions) => self.latest_trust.truncate_versions(&versions),
            None => Ok(()),
        }
    }

    /// Returns the schema of `spec`, which is a round's [`task`](onesum_protocol::Round::task). It is `None` if the
    /// spec names none, or if neither the trust file nor the service has it.
    pub async fn fetch_schema(&self, spec: &Task) -> Result<Option<Arc<Schema>>, ClientError> {
        let Some(digest) = spec.parameters().schema_digest else {
            return Ok(None);
        };
        let cached = self.schemas.lock().get(&digest).cloned();
        if cached.is_some() {
            return Ok(cached);
        }
        let (path, parse) = (&build_schema_path(digest), |status, body: &[u8]| {
            verify_schema_reply(digest, status, body)
        });
        let fetch = |urls: Aggregators| async move {
            urls.with_max_reply_bytes(MAX_SCHEMA_BYTES)
                .fetch(path, parse)
                .await
        };
        let schema = match find_pinned_schema(&self.file_trust, digest) {
            Some(schema) => schema,
            None if spec.spec().is_none() => return Ok(None),
            None => match self.fetch_cacheable(self.aggregators.clone(), fetch).await {
                Err(error) if list_codes(&error) == [Some(ErrorCode::NotFound)].into() => {
                    return Ok(None);
                }
                result => result?,
            },
        };
        let schema = Arc::new(schema);
        self.schemas.lock().insert(digest, Arc::clone(&schema));
        Ok(Some(schema))
    }

    /// Returns the trust with the spec and the schema that the catalogue now lists for `round`.
    pub async fn fetch_round_trust(&self, round: RoundNumber) -> Result<Trust, ClientError> {
        self.refresh_specs_with_retries().await?;
        let mut trust = self.get_latest_trust().select_round_spec(round);
        if trust.schema.is_none() {
            trust.schema = self
                .fetch_schema(&trust.task)
                .await?
                .and_then(|schema| schema.to_trust_entry());
        }
        Ok(trust)
    }

    fn for_first_task(&self) -> Result<Self, ClientError> {
        let latest = self.get_latest_trust();
        if latest.task.definition().is_none() {
            return Ok(self.clone());
        }
        let trust = (self.file_trust.for_versions(&[]))
            .and_then(|trust| trust.with_epochs(&latest.task.to_chain()));
        self.with_task_trust(trust.map_err(ClientError::Epoch)?, false)
    }
}

/// Lists the codes with which the URLs have failed.
fn list_codes(error: &ClientError) -> BTreeSet<Option<ErrorCode>> {
    match error {
        ClientError::RequestsFailed(failures) => {
            BTreeSet::from_iter(failures.iter().map(|failure| failure.error.code()))
        }
        error => [error.code()].into(),
    }
}
