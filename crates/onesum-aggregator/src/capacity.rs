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
    ended_trusts: Vec<Trust>,
}

impl<'a> TaskDemand<'a> {
    /// `file_trust` is that of the trust file, and `records` are those of the ledger.
    pub fn new<'b>(
        file_trust: &'a Trust,
        records: impl Iterator<Item = &'b TaskRecord> + Clone,
    ) -> Self {
        Self {
            file_trust,
            trusts: list_running_tasks(file_trust, records.clone()),
            ended_trusts: list_ended_tasks(file_trust, records),
        }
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
        let cache_bytes = compute_max_cache_bytes(&plan, &self.ended_trusts);
        match (self.trusts.iter().map(compute_current))
            .collect::<Result<Vec<_>>>()?
            .as_slice()
        {
            // The node's own plan holds the uploads of an only task.
            [only] if only.reserved_bytes == 0 && cache_bytes == 0 => Ok(()),
            guarantees => budget.check_guarantees(guarantees, cache_bytes),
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
        let ended_trusts = list_ended_tasks(&self.settings.trust, records());
        let cache_bytes = compute_max_cache_bytes(&self.memory_budget, &ended_trusts);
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

/// Omits the first task, which never becomes read-only.
fn list_ended_tasks<'a>(
    file_trust: &Trust,
    records: impl Iterator<Item = &'a TaskRecord>,
) -> Vec<Trust> {
    (records.filter(|record| record.has_ended && !record.is_first_task()))
        .filter_map(|record| record.derive_trust(file_trust).ok())
        .collect()
}

/// Returns the most that a read of one of `ended_trusts` reserves. That need not follow the dimension, since the
/// models of an evaluation task are larger than its updates.
fn compute_max_cache_bytes(node_plan: &MemoryBudget, ended_trusts: &[Trust]) -> u64 {
    let compute_bytes = |trust: &Trust| {
        let specs = Vec::from_iter(trust.task.list_recent_versions());
        plan_task(node_plan, trust, &specs).compute_cache_bytes()
    };
    ended_trusts.iter().map(compute_bytes).max().unwrap_or(0)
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

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;
    use onesum_protocol::{Digest, SigningKey, ValueType};

    use super::*;
    use crate::INITIAL_MAX_CONNECTIONS;

    #[test]
    fn a_sufficient_budget_holds_the_largest_cache_of_the_ended_tasks() {
        let fixture = Fixture::new(1_000);
        let build_record = |index, name, dimension| TaskRecord {
            log_position: (0, index),
            versions: vec![fixture.define_task(index, name, |spec| {
                (spec.dimension, spec.value_type) = (dimension, ValueType::Integers);
                spec.schema_digest = Some(Digest([1; 32]));
                spec.trainer_keys = vec![SigningKey::generate().public_key()];
            })],
            round_settings: Fixture::ROUND_SETTINGS,
            last_round: None,
            has_ended: true,
            last_outcome: None,
            first_retained_round: None,
        };
        let evaluation = build_record(1, "evaluation", 8);
        let plain = build_record(2, "plain", 1_000);
        let staging = StagingConfig {
            memory_bytes: None,
            resident_bytes: None,
            spill_bytes: 0,
            spill_directory: Default::default(),
        };
        let find_budget = |records: &[&TaskRecord]| {
            TaskDemand::new(&fixture.trust, records.iter().copied())
                .find_sufficient_budget(INITIAL_MAX_CONNECTIONS, &staging)
                .unwrap()
        };
        let expected_bytes = find_budget(&[&evaluation]);
        assert!(expected_bytes > find_budget(&[&plain]));
        assert_eq!(find_budget(&[&evaluation, &plain]), expected_bytes);
    }
}
