//! Divides a node's staging bytes among its tasks, so that no task can take another's.

use onesum_protocol::{Task, Trust};

use crate::config::MemoryLimit;
use crate::error::{AggregatorError, Result};
use crate::ingest::{StagingQuota, compute_max_upload_size, compute_slot_overhead};
use crate::memory::MemoryBudget;
use crate::node::NodeContext;

/// Returns the quota of each of `tasks`, which begin with the first task of `node`.
///
/// The memory that a later task reserves comes from the unused budget, and then from staging. Each task
/// gets room for one upload, and a share of the rest in proportion to the bytes of its largest round.
pub(crate) fn divide_staging(node: &NodeContext, tasks: &[&Trust]) -> Result<Vec<StagingQuota>> {
    let budget = node.memory_budget;
    let unused_bytes = match node.settings.memory_limit {
        MemoryLimit::Budget(bytes) => bytes.saturating_sub(budget.total_bytes),
        MemoryLimit::HostShare(_) => 0,
    };
    let reserved_bytes: u64 = (tasks.iter().skip(1))
        .map(|trust| MemoryBudget::plan_later_task(trust).total_bytes)
        .sum();
    let min_bytes: u64 = tasks
        .iter()
        .map(|trust| compute_upload_bytes(&trust.task))
        .sum();
    let needed_bytes = reserved_bytes.saturating_sub(unused_bytes) + min_bytes;
    let spare_bytes = budget.staging_bytes.checked_sub(needed_bytes).ok_or_else(|| {
        AggregatorError::Config(format!(
            "{} tasks need {} more bytes than the memory budget leaves; raise memory_budget_bytes or staging.memory_bytes",
            tasks.len(),
            needed_bytes - budget.staging_bytes
        ))
    })?;
    let compute_weight =
        |task: &Task| compute_upload_bytes(task) as f64 * f64::from(task.parameters().max_clients);
    let total_weight: f64 = tasks.iter().map(|trust| compute_weight(&trust.task)).sum();
    let plan_quota = |trust: &&Trust| {
        let share = compute_weight(&trust.task) / total_weight;
        let memory_bytes = compute_upload_bytes(&trust.task) + (spare_bytes as f64 * share) as u64;
        StagingQuota::new(&node.settings.staging, memory_bytes, share)
    };
    Ok(tasks.iter().map(plan_quota).collect())
}

/// Returns the memory in which one upload certainly fits, although its last chunk may be partly empty.
fn compute_upload_bytes(task: &Task) -> u64 {
    let upload_size = compute_max_upload_size(task);
    (upload_size + upload_size.min(crate::ingest::CHUNK_SIZE)) as u64 + compute_slot_overhead(task)
}
