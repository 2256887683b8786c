//! Where the settings of a task come from.

use onesum_protocol::{RoundSettings, TaskId};
use onesum_storage::ClusterMap;

/// Returns the settings in force for `task_id`. Only a created task has `first_settings`.
pub fn select_settings(
    map: &ClusterMap,
    task_id: TaskId,
    first_settings: Option<RoundSettings>,
) -> RoundSettings {
    let mut settings = first_settings.unwrap_or(RoundSettings::new(
        map.task.round_seconds,
        map.task.retained_rounds,
    ));
    if let Some(changed) = map.created_tasks.get(&task_id.0.0) {
        (settings.round_seconds, settings.retained_rounds) =
            (changed.round_seconds, changed.retained_rounds);
    }
    settings
}
