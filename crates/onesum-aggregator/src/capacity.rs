//! Computes the memory that a node's tasks need from their records, so that a change which is recorded but not
//! yet in force counts too.

use onesum_protocol::{Task, Trust};
use onesum_state::catalogue::TaskRecord;

use crate::error::Result;
use crate::ingest::count_slots;
use crate::memory::MemoryBudget;
use crate::node::NodeContext;
use crate::staging_quotas::Guarantee;

impl NodeContext {
    /// Plans the memory of the task of `trust`, whose unfinished rounds can have any of `specs`.
    pub fn plan_task(&self, trust: &Trust, specs: &[&Task]) -> MemoryBudget {
        let has_models = trust.has_models == Some(true);
        match trust.task.definition() {
            Some(_) => MemoryBudget::plan_later_task(specs, has_models),
            None if trust.task.versions().is_empty() => self.memory_budget,
            None => self.memory_budget.plan_reshape(specs, has_models),
        }
    }

    /// Fails if this node cannot serve all tasks once the latest spec of `planned` is recorded. That spec
    /// reshapes the task with its name, if there is one. A change that needs no further memory always passes.
    pub fn check_capacity(&self, planned: &Trust) -> Result<()> {
        let loaded = self.task_records.borrow().clone();
        let records = || loaded.iter().flat_map(|loaded| loaded.records.values());
        // A task whose record is unusable does not run.
        let derive_trust = |record: &TaskRecord| record.derive_trust(&self.settings.trust).ok();
        let mut trusts = Vec::from_iter(
            records()
                .filter(|record| !record.has_ended)
                .filter_map(derive_trust),
        );
        if trusts.iter().all(|trust| trust.task.definition().is_some()) {
            trusts.push(self.settings.trust.clone());
        }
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
        let mut share: f64 = 0.0;
        for task in specs {
            share = share.max(1.0 / count_slots(&self.staging_budget, task)? as f64);
        }
        let recorded = Guarantee {
            share,
            reserved_bytes: self.plan_task(trust, specs).compute_min_reservation(),
        };
        Ok((self.staging_budget).include_held_guarantee(trust.task.id(), recorded))
    }
}
