//! Recognizes a created task that a recovery has dropped, since its state preceded the creation. No network I/O.
//!
//! The service may have no trace of such a task, and then answers `not_found` under its URL key. That proves
//! nothing, but the recovery's signed link does.

use onesum_protocol::api::{ErrorCode, Problem, TASKS_PATH};
use onesum_protocol::{Hashable, LinkKind, ReceiptStatement, Task, TaskId, Trust, get_round_range};

use crate::{Gap, RequestError};

/// Returns the base path under which to fetch the chain, if `error` may mean that a recovery has dropped the task
/// of `trust`. It is the first task's.
pub fn plan_chain_search(trust: &Trust, error: &RequestError) -> Option<String> {
    let is_possible = error.code() == Some(ErrorCode::NotFound)
        && trust.task.definition().is_some()
        && !is_dropped(&trust.task);
    (trust.url_key.filter(|_| is_possible)).map(|key| format!("{TASKS_PATH}/{}", key.to_segment()))
}

/// Turns `not_found` into `task_retired`, if the chain of `task` shows that a recovery has dropped it.
pub fn explain_dropped_task(task: &Task, error: RequestError) -> RequestError {
    if error.code() != Some(ErrorCode::NotFound) || !is_dropped(task) {
        return error;
    }
    let detail =
        "a recovery has dropped the task, since no backup had it; a new task can take its name";
    RequestError::Problem(Problem::new(ErrorCode::TaskRetired, detail))
}

pub(crate) fn is_dropped(task: &Task) -> bool {
    let (Some(definition), Some(epoch)) = (task.definition(), task.epoch()) else {
        return false;
    };
    (task.links().iter().map(|signed| &signed.link))
        .skip_while(|link| link.digest() != definition.link_digest)
        .skip(1)
        .any(|link| link.digest() == epoch.digest && link.find_boundary(task.id()).is_none())
}

impl Gap {
    /// Returns the gap that contains the round of an authentic `receipt` for another task than `task`, if the chain
    /// of `task` shows that a recovery has dropped that one. It needs no definition, which may be lost too.
    pub fn find_dropped(task: &Task, receipt: &ReceiptStatement) -> Option<Self> {
        let (task_id, round) = (TaskId(receipt.task_digest), receipt.round);
        if task.descends_from(task_id.0) || task.deployment_id() == task_id.0 {
            return None;
        }
        for link in task.links().iter().map(|signed| &signed.link) {
            let next_round = *get_round_range(link.proposal.recovery_count).start();
            let boundary = link.find_boundary(task_id);
            if link
                .deleted_tasks
                .iter()
                .any(|&(deleted_id, _)| deleted_id == task_id)
                || boundary.is_some_and(|boundary| boundary.first_round > round)
            {
                return None;
            }
            if matches!(link.proposal.kind, LinkKind::Recovery { .. }) && next_round > round {
                let epoch_digest = link.digest();
                return Some(Self {
                    round,
                    next_round,
                    epoch_digest,
                });
            }
        }
        None
    }
}
