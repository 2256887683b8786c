//! Where the settings of a task come from.

use onesum_protocol::{RoundSettings, TaskId};
use onesum_storage::{ClusterMap, TaskSettings};

/// Returns the settings in force for `task_id`. Only a created task has `first_settings`.
pub fn select_settings(
    map: &ClusterMap,
    task_id: TaskId,
    first_settings: Option<RoundSettings>,
) -> RoundSettings {
    let convert_settings = |stored: &TaskSettings| RoundSettings {
        round_seconds: stored.round_seconds,
        retained_rounds: stored.retained_rounds,
        target_member_count: stored.target_member_count,
        max_round_seconds: stored.max_round_seconds,
    };
    (map.created_tasks.get(&task_id.0.0).map(convert_settings))
        .or(first_settings)
        .unwrap_or(convert_settings(&map.task))
}
