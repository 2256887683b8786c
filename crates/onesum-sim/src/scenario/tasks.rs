//! The `[tasks]` table, and the plan of each task that a run creates.

use serde::{Deserialize, Serialize};

use super::{Scenario, ScenarioError, check_range};
use crate::FaultSettings;

/// The replicas' log holds this many, with the first.
const MAX_TASK_COUNT: u32 = 64;

/// The `[tasks]` table. The rest of the scenario describes the first task, and the phones of all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TaskSettings {
    /// The tasks that have phones, with the first.
    pub count: u32,
    /// The further tasks that get no phone and no model.
    pub idle_count: u32,
    /// The task of rank R has `phone_count` over R to this power. The first task has rank 1.
    pub zipf_exponent: f64,
    /// The fewest phones in a round of a created task.
    pub min_phone_count: u32,
    /// The created tasks take these in turn. The default is the first task's.
    pub dimensions: Vec<u32>,
    /// With `assign_models`, the tasks' first rounds start evenly over this time, and not together.
    pub stagger_seconds: f64,
    /// The last tasks, which are created one by one during the first round of the others.
    pub late_count: u32,
    /// The last tasks, whose dimension grows by a half as early as the service allows.
    pub reshaped_count: u32,
    /// The first created tasks, which are retired during their last round.
    pub retired_count: u32,
    /// If it is not 0, the run measures the service's CPU time for this long before and after it creates the tasks.
    pub idle_seconds: f64,
    /// The run fails if a replica's resident memory has exceeded this.
    pub max_replica_bytes: Option<u64>,
}

impl Default for TaskSettings {
    fn default() -> Self {
        Self {
            count: 1,
            idle_count: 0,
            zipf_exponent: 1.0,
            min_phone_count: 1_200,
            dimensions: Vec::new(),
            stagger_seconds: 0.0,
            late_count: 0,
            reshaped_count: 0,
            retired_count: 0,
            idle_seconds: 0.0,
            max_replica_bytes: None,
        }
    }
}

/// What happens to one created task.
#[derive(Clone, Debug)]
pub(crate) struct TaskPlan {
    pub name: String,
    pub dimension: u32,
    /// It has the task's own `phone_count` and `seed`.
    pub scenario: Scenario,
    /// The time from the start of the run to its creation, in rounds.
    pub start_delay: f64,
    pub is_idle: bool,
    pub is_reshaped: bool,
    pub is_retired: bool,
}

impl TaskSettings {
    /// The tasks beside the first.
    pub(crate) fn count_created_tasks(&self) -> u32 {
        self.count - 1 + self.idle_count
    }

    /// Whether tasks are created, reshaped or retired while phones run.
    pub(crate) fn has_changes(&self) -> bool {
        self.late_count + self.reshaped_count + self.retired_count > 0
    }

    pub(super) fn validate(&self) -> Result<(), ScenarioError> {
        check_range("tasks.count", self.count, 1..=MAX_TASK_COUNT)?;
        check_range(
            "tasks.idle_count",
            self.idle_count,
            0..=MAX_TASK_COUNT - self.count,
        )?;
        check_range("tasks.zipf_exponent", self.zipf_exponent, 0.0..=10.0)?;
        check_range(
            "tasks.min_phone_count",
            self.min_phone_count,
            1..=super::MAX_PHONE_COUNT,
        )?;
        for (key, seconds) in [
            ("tasks.idle_seconds", self.idle_seconds),
            ("tasks.stagger_seconds", self.stagger_seconds),
        ] {
            check_range(key, seconds, 0.0..=super::MAX_SECONDS)?;
        }
        [
            ("tasks.late_count", self.late_count),
            ("tasks.reshaped_count", self.reshaped_count),
            ("tasks.retired_count", self.retired_count),
        ]
        .into_iter()
        .try_for_each(|(key, count)| check_range(key, count, 0..=self.count - 1))
    }
}

impl Scenario {
    /// Returns the phones that each round of each task schedules, the first task's first.
    pub fn list_phone_counts(&self) -> Vec<u32> {
        let compute_count = |rank: u32| {
            let count =
                f64::from(self.phone_count) / f64::from(rank).powf(self.tasks.zipf_exponent);
            (count as u32).max(self.tasks.min_phone_count)
        };
        let created = (2..=self.tasks.count).map(compute_count);
        [self.phone_count].into_iter().chain(created).collect()
    }

    /// Plans the created tasks, beside a first task of `first_dimension`.
    pub(crate) fn plan_tasks(&self, first_dimension: u32) -> Vec<TaskPlan> {
        let (tasks, phone_counts) = (&self.tasks, self.list_phone_counts());
        let mut dimensions = tasks.dimensions.iter().copied().cycle();
        let plan_task = |index: u32| {
            let is_idle = index >= tasks.count;
            let late_rank = (index + 1 + tasks.late_count).saturating_sub(tasks.count);
            let mut generator = self.generator.clone();
            generator.model_delay_seconds +=
                tasks.stagger_seconds * f64::from(index) / f64::from(tasks.count);
            TaskPlan {
                name: format!("task-{index}"),
                dimension: dimensions.next().unwrap_or(first_dimension),
                scenario: Scenario {
                    phone_count: *phone_counts
                        .get(index as usize)
                        .unwrap_or(&tasks.min_phone_count),
                    seed: self.seed.wrapping_add(u64::from(index) << 32),
                    faults: FaultSettings::default(),
                    generator,
                    ..self.clone()
                },
                start_delay: match is_idle {
                    true => 0.0,
                    false => f64::from(late_rank) / f64::from(tasks.late_count.max(1)),
                },
                is_idle,
                is_reshaped: !is_idle && index + tasks.reshaped_count >= tasks.count,
                is_retired: index <= tasks.retired_count,
            }
        };
        (1..=tasks.count_created_tasks()).map(plan_task).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staggered_tasks_get_their_first_models_in_turn() {
        let text = "phone_count = 1\ntasks = { count = 3, stagger_seconds = 60 }\ngenerator.model_delay_seconds = 5";
        let plans = Scenario::from_toml(text).unwrap().plan_tasks(5);
        let delays = (plans.iter()).map(|plan| plan.scenario.generator.model_delay_seconds);
        assert_eq!(Vec::from_iter(delays), [25.0, 45.0]);
    }

    #[test]
    fn each_task_has_its_share_of_phones_and_its_events() {
        let text = "phone_count = 6000\n[tasks]\ncount = 6\nidle_count = 1\ndimensions = [10, 20]\n\
                    late_count = 2\nreshaped_count = 3\nretired_count = 1";
        let describe = |plan: TaskPlan| {
            let flags = [plan.is_idle, plan.is_reshaped, plan.is_retired].map(u8::from);
            (
                plan.scenario.phone_count,
                plan.dimension,
                plan.start_delay,
                flags,
            )
        };
        let plans = Scenario::from_toml(text).unwrap().plan_tasks(5);
        assert_eq!(
            Vec::from_iter(plans.into_iter().map(describe)),
            [
                (3_000, 10, 0.0, [0, 0, 1]),
                (2_000, 20, 0.0, [0, 0, 0]),
                (1_500, 10, 0.0, [0, 1, 0]),
                (1_200, 20, 0.5, [0, 1, 0]),
                (1_200, 10, 1.0, [0, 1, 0]),
                (1_200, 20, 0.0, [1, 0, 0]),
            ]
        );
    }
}
