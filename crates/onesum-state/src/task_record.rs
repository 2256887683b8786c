//! The record of a task in the [catalogue](crate::catalogue).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{
    Certificate, DecodeError, Document, Outcome, RoundNumber, RoundSettings, TaskDefinition,
    TaskId, Trust,
};

use crate::error::Result;
use crate::format::decode_with_optional_field;

/// The records of a deployment.
pub type TaskRecords = BTreeMap<TaskId, TaskRecord>;

/// One created task, or the first task once it has been reshaped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskRecord {
    /// The `recovery_count` and `log_index` of the state that last changed the record.
    pub log_position: (u32, u64),
    /// Each spec, oldest first. It is never empty.
    #[borsh(deserialize_with = "read_versions")]
    pub versions: Vec<TaskVersion>,
    /// The settings with which the delegate created the task.
    pub round_settings: RoundSettings,
    /// Set once the task is retired.
    pub last_round: Option<RoundNumber>,
    /// Whether the task has no round left, or the log no longer has it.
    pub has_ended: bool,
    /// The last outcome of a task that has ended.
    pub last_outcome: Option<Certificate<Outcome>>,
    /// The final retention boundary of a task that has ended, once it is known. It is round 1 if nothing has expired.
    pub first_retained_round: Option<RoundNumber>,
}

impl Document for TaskRecord {
    const NAME: &'static str = "task record";
    const MAGIC: [u8; 4] = *b"1SLT";
    const VERSION: u8 = 2;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_with_optional_field(bytes)
    }
}

fn read_versions(reader: &mut impl std::io::Read) -> std::io::Result<Vec<TaskVersion>> {
    Some(Vec::deserialize_reader(reader)?)
        .filter(|versions| !versions.is_empty())
        .ok_or_else(|| std::io::Error::other("versions is empty"))
}

impl TaskRecord {
    /// The definition with the latest spec.
    pub fn latest_definition(&self) -> &TaskDefinition {
        &self.versions[self.versions.len() - 1].definition
    }

    /// Whether this is the first task's record, of which only `versions` count.
    pub fn is_first_task(&self) -> bool {
        self.latest_definition().is_first_task()
    }

    /// Whether the task can be derived from `versions`. Only version 1 binds a created task's id.
    pub(crate) fn has_first_version(&self) -> bool {
        self.is_first_task() || self.versions[0].definition.spec.version == 1
    }

    /// The task's name.
    pub fn name(&self) -> &str {
        &self.latest_definition().spec.name
    }

    /// Computes the task's id.
    pub fn compute_id(&self) -> TaskId {
        self.latest_definition().compute_id()
    }

    /// Returns the task's trust, under the chain of `first_trust`.
    pub fn derive_trust(&self, first_trust: &Trust) -> Result<Trust> {
        Ok(first_trust.for_versions(&self.versions)?)
    }
}
