//! Computes the memory that a node's tasks need from their records, so that a change which is recorded but not
//! yet in force counts too.

use onesum_protocol::{Task, Trust};
use onesum_state::catalogue::TaskRecord;

use crate::config::{MemoryLimit, StagingConfig};
use crate::error::Result;
use crate::ingest::count_slots;
use crate::memory::MemoryBudget;
use crate::node::NodeContext;
use crate::staging_quotas::{Guarantee, StagingBudget};

/// The precision of [`TaskDemand::find_sufficient_budget`].
const BUDGET_STEP_BYTES: u64 = 64 << 20;
/// That search ends at 4 TiB.
const MAX_BUDGET_STEP_COUNT: u64 = 1 << 16;

/// The tasks of a stopped deployment, which each of its aggregators must serve at its next start.
pub struct TaskDemand<'a> {
    file_trust: &'a Trust,
    trusts: Vec<Trust>,
}

impl<'a> TaskDemand<'a> {
    /// `file_trust` is that of the trust file, and `records` are those of the ledger.
    pub fn new<'b>(file_trust: &'a Trust, records: impl Iterator<Item = &'b TaskRecord>) -> Self {
        let trusts = list_running_tasks(file_trust, records);
        Self { file_trust, trusts }
    }

    /// Fails unless an aggregator with these settings starts, and takes the uploads of every task.
    pub fn check_settings(
        &self,
        limit: MemoryLimit,
        max_connections: usize,
        staging: &StagingConfig,
    ) -> Result<()> {
        let (task, has_models) = (
            &self.file_trust.task,
            self.file_trust.has_models == Some(true),
        );
        let plan = MemoryBudget::plan(
            task,
            has_models,
            limit,
            max_connections,
            staging.memory_bytes,
        )?;
        let budget = StagingBudget::new(staging, plan.staging_bytes, plan.unused_bytes);
        let compute_current = |trust: &Trust| {
            let specs = Vec::from_iter(trust.task.list_recent_versions());
            compute_recorded_guarantee(&plan, &budget, trust, &specs)
        };
        match (self.trusts.iter().map(compute_current))
            .collect::<Result<Vec<_>>>()?
            .as_slice()
        {
            // The node's own plan holds the uploads of an only task.
            [only] if only.reserved_bytes == 0 => Ok(()),
            guarantees => budget.check_guarantees(guarantees, 0),
        }
    }

    /// Returns the least `memory_budget_bytes` that passes [`Self::check_settings`], unless `staging` permits none.
    pub fn find_sufficient_budget(
        &self,
        max_connections: usize,
        staging: &StagingConfig,
    ) -> Option<u64> {
        ((1..=MAX_BUDGET_STEP_COUNT).map(|step_count| step_count * BUDGET_STEP_BYTES)).find(
            |&bytes| {
                (self.check_settings(MemoryLimit::Budget(bytes), max_connections, staging)).is_ok()
            },
        )
    }
}

impl NodeContext {
    /// Plans the memory of the task of `trust`, whose unfinished rounds can have any of `specs`.
    pub fn plan_task(&self, trust: &Trust, specs: &[&Task]) -> MemoryBudget {
        plan_task(&self.memory_budget, trust, specs)
    }

    /// Fails if this node cannot serve all tasks once the latest spec of `planned` is recorded. That spec
    /// reshapes the task with its name, if there is one. A change that needs no further memory always passes.
    pub fn check_capacity(&self, planned: &Trust) -> Result<()> {
        let loaded = self.task_records.borrow().clone();
        let records = || loaded.iter().flat_map(|loaded| loaded.records.values());
        let derive_trust = |record: &TaskRecord| record.derive_trust(&self.settings.trust).ok();
        let trusts = list_running_tasks(&self.settings.trust, records());
        let compute_current = |trust: &Trust| {
            self.compute_guarantee(trust, &Vec::from_iter(trust.task.list_recent_versions()))
        };
        let current = (trusts.iter().map(compute_current)).collect::<Result<Vec<_>>>()?;

        let get_name = |trust: &Trust| trust.task.definition().map(|first| first.spec.name.clone());
        let mut next = current.clone();
        match (trusts.iter()).position(|trust| get_name(trust) == get_name(planned)) {
            Some(index) => {
                next[index] =
                    self.compute_guarantee(planned, &[&trusts[index].task, &planned.task])?
            }
            None => next.push(compute_current(planned)?),
        }
        let budget = &self.staging_budget;
        if budget.compute_share(&next, 0) <= budget.compute_share(&current, 0) {
            return Ok(());
        }
        let largest_ended = (records().filter(|record| record.has_ended))
            .max_by_key(|record| record.latest_definition().spec.dimension);
        let cache_bytes = (largest_ended.and_then(derive_trust)).map_or(0, |trust| {
            self.plan_task(&trust, &[&trust.task]).compute_cache_bytes()
        });
        budget.check_guarantees(&next, cache_bytes)
    }

    fn compute_guarantee(&self, trust: &Trust, specs: &[&Task]) -> Result<Guarantee> {
        let recorded =
            compute_recorded_guarantee(&self.memory_budget, &self.staging_budget, trust, specs)?;
        Ok((self.staging_budget).include_held_guarantee(trust.task.id(), recorded))
    }
}

/// Lists the first task, and each other that has not ended. A task whose record is unusable does not run.
fn list_running_tasks<'a>(
    file_trust: &Trust,
    records: impl Iterator<Item = &'a TaskRecord>,
) -> Vec<Trust> {
    let mut trusts = Vec::from_iter(
        (records.filter(|record| !record.has_ended))
            .filter_map(|record| record.derive_trust(file_trust).ok()),
    );
    if trusts.iter().all(|trust| trust.task.definition().is_some()) {
        trusts.push(file_trust.clone());
    }
    trusts
}

fn plan_task(node_plan: &MemoryBudget, trust: &Trust, specs: &[&Task]) -> MemoryBudget {
    let has_models = trust.has_models == Some(true);
    match trust.task.definition() {
        Some(_) => MemoryBudget::plan_later_task(specs, has_models),
        None if trust.task.versions().is_empty() => *node_plan,
        None => node_plan.plan_reshape(specs, has_models),
    }
}

fn compute_recorded_guarantee(
    node_plan: &MemoryBudget,
    budget: &StagingBudget,
    trust: &Trust,
    specs: &[&Task],
) -> Result<Guarantee> {
    let mut share: f64 = 0.0;
    for task in specs {
        share = share.max(1.0 / count_slots(budget, task)? as f64);
    }
    Ok(Guarantee {
        share,
        reserved_bytes: plan_task(node_plan, trust, specs).compute_min_reservation(),
    })
}
