//! The one merge of a task's facts, from its records, the replicas' log and its ledger marks.
//!
//! A fact is never invented. One that no source has stays unknown, and a later source can add it.

use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{RoundNumber, TaskDefinition, TaskId, get_round_range};
use onesum_quorum::{CertifiedState, TaskPlan};

use crate::task_record::{TaskRecord, TaskRecords};

impl TaskRecord {
    /// Returns a record with the facts of both, which are of one task. The later one says whether the task is
    /// live, since a recovery can return to an earlier state.
    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        let (mut later, earlier) = match other.log_position > self.log_position {
            true => (other.clone(), self),
            false => (self.clone(), other),
        };
        (earlier.versions.iter()).for_each(|version| later.insert_version(version));
        if later.has_ended && earlier.has_ended {
            later.last_round = later.last_round.or(earlier.last_round);
            later.first_retained_round =
                later.first_retained_round.max(earlier.first_retained_round);
            let get_round =
                |one: &Self| (one.last_outcome.as_ref()).map(|last| last.statement.round());
            if get_round(earlier) > get_round(&later) {
                later.last_outcome.clone_from(&earlier.last_outcome);
            }
        }
        later
    }

    /// Adds `version`, unless the record has its spec. The latest spec stays the last.
    pub(super) fn insert_version(&mut self, version: &TaskVersion) {
        if (self.versions.iter()).any(|held| held.definition == version.definition) {
            return;
        }
        let is_original = !self.is_first_task() && version.definition.spec.version == 1;
        let is_later = |held: &TaskVersion| is_original || held.first_round > version.first_round;
        if let Some(index) = self.versions.iter().position(is_later) {
            return self.versions.insert(index, version.clone());
        }
        // A recovery has undone the reshape to `version`.
        let epoch_start = *get_round_range(self.log_position.0).start();
        let latest = TaskVersion {
            first_round: epoch_start.max(version.first_round),
            definition: self.latest_definition().clone(),
        };
        self.versions.extend([version.clone(), latest]);
    }
}

/// Returns the records that the verified state `certified` adds to `records`, or changes.
pub fn list_changed_records(records: &TaskRecords, certified: &CertifiedState) -> Vec<TaskRecord> {
    let live = list_live_records(records, certified).filter(TaskRecord::has_first_version);
    (live.chain(list_removed_records(records, certified))).collect()
}

/// Returns the records of the tasks whose first spec neither `records` nor the verified state `certified`
/// has. The log forgets that spec after a reshape.
pub fn list_incomplete_records(
    records: &TaskRecords,
    certified: &CertifiedState,
) -> Vec<TaskRecord> {
    (list_live_records(records, certified).filter(|record| !record.has_first_version())).collect()
}

/// Lists each task that the log has deleted, with the round after its last.
pub fn list_deleted_tasks(
    certified: &CertifiedState,
) -> impl Iterator<Item = (TaskId, RoundNumber)> {
    (certified.links.iter())
        .flat_map(|signed| &signed.link.deleted_tasks)
        .chain(&certified.state.deleted_tasks)
        .copied()
}

fn list_live_records(
    records: &TaskRecords,
    certified: &CertifiedState,
) -> impl Iterator<Item = TaskRecord> {
    let state = &certified.state;
    let log_position = (state.recovery_count, state.log_index);
    state.tasks.iter().filter_map(move |(task_id, task)| {
        let held = records.get(task_id);
        let plan = &(task.plan.clone()).or_else(|| Some(plan_original_spec(held?)))?;
        let mut versions = held.map(|held| held.versions.clone()).unwrap_or_default();
        if versions.last().map(|last| &last.definition) != Some(&plan.definition) {
            let undescribed = task.next_round.advance_by(task.descriptors.len() as u64);
            let described = task.descriptors.iter().filter_map(|one| match task.plan {
                Some(_) => Some((one.round, task.find_definition(one.round)?)),
                None => Some((one.round, plan.definition.clone())),
            });
            for (round, definition) in described.chain([(undescribed, plan.definition.clone())]) {
                if (versions.last()).is_none_or(|last| last.definition != definition) {
                    let is_original = task.is_created() && definition.spec.version == 1;
                    versions.push(match is_original && versions.is_empty() {
                        true => build_first_version(definition),
                        false => TaskVersion {
                            first_round: round,
                            definition,
                        },
                    });
                }
            }
        }
        let last_outcome = certified.outcomes.get(task_id).filter(|_| task.has_ended());
        let has_ended = task.has_ended() && task.is_created();
        let record = TaskRecord {
            log_position: held.map_or(log_position, |held| held.log_position),
            versions,
            round_settings: plan.round_settings,
            last_round: task.last_round,
            has_ended,
            last_outcome: last_outcome.cloned(),
            first_retained_round: None,
        };
        let Some(held) = held else {
            return Some(record);
        };
        let mut record = record.merge(held);
        // Another quorum may have signed the copy that the record has.
        let get_statement = |one: &TaskRecord| one.last_outcome.as_ref().map(|last| last.statement);
        if get_statement(held) == get_statement(&record) {
            record.last_outcome.clone_from(&held.last_outcome);
        }
        (*held != record && held.log_position < log_position).then_some(TaskRecord {
            log_position,
            ..record
        })
    })
}

/// Ends each task that the log lacks. It has been deleted, or dropped by a recovery from a state before its creation.
fn list_removed_records(
    records: &TaskRecords,
    certified: &CertifiedState,
) -> impl Iterator<Item = TaskRecord> {
    let state = &certified.state;
    let log_position = (state.recovery_count, state.log_index);
    records.iter().filter_map(move |(task_id, held)| {
        if held.log_position >= log_position || state.tasks.contains_key(task_id) {
            return None;
        }
        let last_round = held.last_round.or_else(|| {
            let (_, end_round) = list_deleted_tasks(certified).find(|(id, _)| id == task_id)?;
            end_round.previous()
        });
        (!held.has_ended || last_round != held.last_round).then(|| TaskRecord {
            log_position,
            last_round,
            has_ended: true,
            ..held.clone()
        })
    })
}

/// `definition` has version 1 of a created task's spec.
pub(super) fn build_first_version(definition: TaskDefinition) -> TaskVersion {
    TaskVersion {
        first_round: RoundNumber::FIRST,
        definition,
    }
}

/// A recovery from a state before the first task's reshapes returns that task to the trust file's spec.
fn plan_original_spec(record: &TaskRecord) -> TaskPlan {
    let mut definition = record.latest_definition().clone();
    definition.spec.version = 1;
    TaskPlan {
        definition,
        previous_spec: None,
        round_settings: record.round_settings,
    }
}
