//! Returns each task's settings to a ledger that has lost the cluster map, from the replicas' marks.

use onesum_protocol::RoundSettings;
use onesum_state::ledger::select_settings;
use onesum_state::recovery::{LedgerMarks, LedgerSummary, MarkedTask, fetch_task_summaries};
use onesum_storage::{ClusterMap, TaskSettings};

use crate::error::Result;

/// Gives `map` the last acknowledged settings of each task in the log, and at least the version that they are from.
/// A lower `retained_rounds` would delete results for good. `first_summaries` are those of the first task.
///
/// Returns `false` if the settings are unknown, because the marks are of an earlier release.
pub(crate) async fn restore_marked_settings(
    marks: &LedgerMarks,
    first_summaries: &[LedgerSummary],
    map: &mut ClusterMap,
) -> Result<bool> {
    let Some(first) = select_latest_task(first_summaries) else {
        return Ok(false);
    };
    map.task = convert_settings(first.settings);
    let (state, trust) = (marks.quorum.fetch_state().await?, marks.trust.get());
    for (&task_id, task) in &state.state().tasks {
        let Some(plan) = task.plan.as_ref().filter(|_| task.is_created()) else {
            continue;
        };
        let trust = state.to_trust(&trust)?;
        let summaries = fetch_task_summaries(&marks.quorum, &trust, &plan.definition).await?;
        let Some(marked) = select_latest_task(&summaries) else {
            continue;
        };
        map.version = map.version.max(marked.map_version);
        if select_settings(map, task_id, Some(plan.round_settings)) != marked.settings {
            (map.created_tasks).insert(task_id.0.0, convert_settings(marked.settings));
        }
    }
    Ok(true)
}

fn select_latest_task(summaries: &[LedgerSummary]) -> Option<&MarkedTask> {
    (summaries.iter().filter_map(|marked| marked.task.as_ref())).max_by_key(|task| task.map_version)
}

pub(crate) fn convert_settings(settings: RoundSettings) -> TaskSettings {
    TaskSettings {
        round_seconds: settings.round_seconds,
        retained_rounds: settings.retained_rounds,
        target_member_count: settings.target_member_count,
        max_round_seconds: settings.max_round_seconds,
    }
}
