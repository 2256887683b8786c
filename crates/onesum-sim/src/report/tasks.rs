//! The part of a report that covers the tasks beside the first.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Component, Distribution, RoundReport, ServerCost, Traffic, list_round_failures};
use crate::Scenario;

/// The tasks that a run has created.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CreatedTasks {
    /// Each task that had phones.
    pub tasks: Vec<TaskReport>,
    /// What the phones of all of them saw.
    pub traffic: Traffic,
    /// From each of their rounds' deadlines until the generator held the outcome.
    pub deadline_to_result: Distribution,
    /// The whole run, per member of any task, with the first.
    pub server: ServerCost,
    /// Present if the scenario has `tasks.idle_seconds`.
    pub idle: Option<IdleCost>,
}

/// One created task.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskReport {
    /// Its name.
    pub name: String,
    /// The dimension of each of `rounds`.
    pub dimensions: Vec<u32>,
    /// Each round that was checked. They have no figures of the server.
    pub rounds: Vec<RoundReport>,
    /// Whether the run retired it, and the service then listed it as ended.
    pub has_ended: bool,
    /// What ended its rounds early.
    pub error: Option<String>,
}

/// The service's CPU time without any phone, in cores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdleCost {
    /// With only the first task.
    pub first_task_cores: f64,
    /// What each created task added.
    pub cores_per_task: f64,
    /// `cores_per_task` by component.
    pub cores_per_task_by_component: std::collections::BTreeMap<Component, f64>,
}

impl IdleCost {
    /// Takes two intervals of `duration`, between which `task_count` tasks were created.
    pub(crate) fn compare(
        before: &ServerCost,
        after: &ServerCost,
        duration: Duration,
        task_count: usize,
    ) -> Self {
        let mut cost = Self::default();
        for (name, usage) in &after.processes {
            let convert_to_cores =
                |seconds: Option<f64>| seconds.unwrap_or(0.0) / duration.as_secs_f64();
            if usage.component != Component::Generator {
                let earlier = convert_to_cores(
                    before
                        .processes
                        .get(name)
                        .and_then(|usage| usage.cpu_seconds),
                );
                let added =
                    (convert_to_cores(usage.cpu_seconds) - earlier) / task_count.max(1) as f64;
                cost.first_task_cores += earlier;
                cost.cores_per_task += added;
                *cost
                    .cores_per_task_by_component
                    .entry(usage.component)
                    .or_default() += added;
            }
        }
        cost
    }
}

impl CreatedTasks {
    /// Lists the rounds of all tasks.
    pub fn list_rounds(&self) -> impl Iterator<Item = &RoundReport> {
        self.tasks.iter().flat_map(|task| &task.rounds)
    }

    /// Derives the totals from `tasks`. The first task's rounds had `first_member_count` members in all.
    pub(super) fn complete(&mut self, first_member_count: u64) {
        let (mut traffic, mut delays) = (Traffic::default(), Distribution::default());
        for RoundReport { measures, .. } in self.list_rounds() {
            traffic += measures.traffic.clone();
            delays.record(Duration::from_secs_f64(
                measures.deadline_to_result_ms / 1e3,
            ));
        }
        (self.server).compute_ratios(first_member_count + traffic.member_count, None);
        (self.traffic, self.deadline_to_result) = (traffic, delays);
    }

    pub(super) fn list_failures(&self, scenario: &Scenario) -> Vec<String> {
        let mut failures = Vec::new();
        for task in &self.tasks {
            let own = list_round_failures(&task.rounds, scenario)
                .into_iter()
                .chain(task.error.clone());
            failures.extend(own.map(|failure| format!("{}: {failure}", task.name)));
        }
        failures
    }
}
