//! What a ledger mark says about its own task.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{RoundSettings, TaskDefinition};

use crate::ledger::Head;

/// The facts of a task that the log lacks, and that the ledger and the stores can lose together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkedTask {
    /// Version 1 of a created task, which binds its id. The log forgets it after a reshape.
    pub first_definition: Option<TaskDefinition>,
    /// The settings in force.
    pub settings: RoundSettings,
    /// The version of a cluster map under which they were.
    pub map_version: u64,
}

impl MarkedTask {
    pub(super) fn new(head: &Head) -> Self {
        Self {
            first_definition: head.trust.task.definition().cloned(),
            settings: head.settings,
            map_version: head.map.value.version,
        }
    }

    /// Whether these settings are those of `other`, or have replaced them.
    pub(super) fn includes(&self, other: &Self) -> bool {
        self.first_definition == other.first_definition
            && (self.settings == other.settings || self.map_version > other.map_version)
    }
}
