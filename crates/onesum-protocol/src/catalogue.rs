//! The calls with which devices discover tasks, and delegates change them.
//!
//! No reply is signed. A certified descriptor binds the id, the spec and the name of a [`TaskDefinition`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{RoundNumber, RoundSettings, Signed, TaskDefinition, TaskId, TaskRequest};

/// `GET` returns the [`Catalogue`]. `POST` takes a [`TaskChange`], and returns a [`TaskEntry`].
pub const CATALOGUE_PATH: &str = "/catalogue";

/// The longest time for which an aggregator serves a task's entry from before a change.
pub const MAX_ENTRY_AGE: Duration = Duration::from_millis(500);

/// `GET` returns the replicas' latest state and the tasks' records, which the owners keep for a recovery.
pub const TASK_HISTORY_PATH: &str = "/task-history";

/// `GET` returns the [`TaskEntry`] with that id, or else the latest with that name.
pub fn build_entry_path(name_or_id: &str) -> String {
    format!("{CATALOGUE_PATH}/{name_or_id}")
}

/// The limit on the JSON of a schema.
pub const MAX_SCHEMA_BYTES: usize = 1 << 20;

/// `GET` returns the JSON of the schema with the `schema_digest` of a spec.
pub fn build_schema_path(schema_digest: impl std::fmt::Display) -> String {
    format!("{CATALOGUE_PATH}/schemas/{schema_digest}")
}

/// Every task that a deployment has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    /// What the next [`TaskRequest::Create`] must name.
    pub created_task_count: u64,
    /// The first task, and then the others in the order of their creation.
    pub tasks: Vec<TaskEntry>,
}

impl Catalogue {
    /// Returns the task with the id `name_or_id`, or else the latest with that name.
    pub fn find_task(&self, name_or_id: &str) -> Option<&TaskEntry> {
        let task_id = name_or_id.parse().ok().map(TaskId);
        (self.tasks.iter().find(|task| Some(task.task_id) == task_id))
            .or_else(|| self.tasks.iter().rfind(|task| task.name == name_or_id))
    }
}

/// One task in a [`Catalogue`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskEntry {
    /// A later task can take the name of one that has ended.
    pub name: String,
    /// The permanent id.
    pub task_id: TaskId,
    /// Whether the task takes uploads.
    pub state: TaskPhase,
    /// Once the task is retired, no later round exists.
    pub last_round: Option<RoundNumber>,
    /// The settings in force.
    pub round_settings: RoundSettings,
    /// Each spec, oldest first. The first task has none until it is reshaped, since its spec is in the trust file.
    pub versions: Vec<TaskVersion>,
}

impl TaskEntry {
    /// Returns the definition with the spec of `round`, unless the task has no version.
    pub fn find_definition(&self, round: RoundNumber) -> Option<&TaskDefinition> {
        TaskVersion::find_definition(&self.versions, round)
    }

    /// The definition with the latest spec, unless the task has no version.
    pub fn latest_definition(&self) -> Option<&TaskDefinition> {
        self.versions.last().map(|version| &version.definition)
    }
}

/// Where a task is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "api", derive(strum::IntoStaticStr))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "api", strum(serialize_all = "snake_case"))]
pub enum TaskPhase {
    /// It runs rounds.
    Active,
    /// It finishes its open round, and aborts the later ones.
    Retiring,
    /// It serves only its results.
    Ended,
}

impl TaskPhase {
    /// Returns the phase of a task that may be retired, and may have no round left.
    pub fn new(is_retired: bool, has_ended: bool) -> Self {
        match (is_retired, has_ended) {
            (_, true) => Self::Ended,
            (true, false) => Self::Retiring,
            (false, false) => Self::Active,
        }
    }
}

/// One spec of a task.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct TaskVersion {
    /// The first round that has the spec.
    pub first_round: RoundNumber,
    /// The task with that spec, in base64.
    #[serde(with = "base64_document")]
    pub definition: TaskDefinition,
}

impl TaskVersion {
    /// Returns the definition of the last of `versions` that begins by `round`, or else of the first.
    pub fn find_definition(versions: &[Self], round: RoundNumber) -> Option<&TaskDefinition> {
        let version = versions.iter().rfind(|one| one.first_round <= round);
        Some(&version.or(versions.first())?.definition)
    }
}

/// A task's [`TaskEntry::versions`], as a bundle, a trainer's archive or a phone stores them.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct TaskVersions(pub Vec<TaskVersion>);

impl crate::Document for TaskVersions {
    const NAME: &'static str = "list of task versions";
    const MAGIC: [u8; 4] = *b"1STV";
}

/// A delegate's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TaskChange {
    /// The request, in base64.
    #[serde(with = "base64_document")]
    pub request: Signed<TaskRequest>,
    /// The JSON of the schema that the request's spec names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema: Option<String>,
}

mod base64_document {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::Document;
    use crate::codec::{decode_base64, encode_base64};

    pub fn serialize<S: Serializer>(
        document: &impl Document,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&encode_base64(document))
    }

    pub fn deserialize<'de, T: Document, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        decode_base64(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
