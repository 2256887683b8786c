//! The tasks beside the first: creates, reshapes and retires them as a delegate, and runs their rounds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_client::{Client, TaskOptions};
use onesum_protocol::catalogue::{TaskEntry, TaskPhase};
use onesum_protocol::{RoundNumber, SigningKey};
use tokio::sync::Barrier;
use tokio::time::{Instant, sleep, timeout};

use crate::report::{CreatedTasks, IdleCost, TaskReport};
use crate::resources::{Monitor, Probe};
use crate::round::RoundRunner;
use crate::run::{
    Resources, TaskTarget, create_fleet, create_runner, find_first_opening, train_rounds,
};
use crate::scenario::TaskPlan;
use crate::target::Target;
use crate::{RunOptions, Scenario, SimulationError};

/// The time for the aggregators to start the created tasks, before their idle cost is measured.
const SETTLING_TIME: Duration = Duration::from_secs(5);

const CATALOGUE_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct TaskDriver<'a> {
    scenario: &'a Scenario,
    target: &'a Target,
    options: &'a RunOptions,
    resources: Resources,
    client: Client,
    delegate_key: SigningKey,
    /// A request names the count of the tasks before it, so concurrent ones would conflict.
    creation_lock: tokio::sync::Mutex<()>,
    /// With the runners of each task that starts with the run.
    plans: Vec<(TaskPlan, Option<Vec<Arc<RoundRunner>>>)>,
    idle: Option<IdleCost>,
}

impl<'a> TaskDriver<'a> {
    /// Creates the tasks that start with the run, and prepares their phones. With `generator.prove_ahead`, their
    /// first rounds start together, and with that of `first`.
    pub async fn start(
        scenario: &'a Scenario,
        target: &'a Target,
        options: &'a RunOptions,
        first: &mut RoundRunner,
    ) -> Result<Self, SimulationError> {
        let client_options = scenario.generator.build_client_options();
        let mut driver = Self {
            resources: Resources::start(scenario)?,
            client: Client::with_options(
                target.trust.clone(),
                target.urls.clone(),
                client_options,
            )?,
            delegate_key: target.read_delegate_key(scenario)?,
            creation_lock: Default::default(),
            plans: Vec::new(),
            idle: None,
            scenario,
            target,
            options,
        };
        let idle_duration = Duration::from_secs_f64(scenario.tasks.idle_seconds);
        let measure_idle_cost = async || {
            sleep(SETTLING_TIME).await;
            let earlier = first.read_counters().await;
            sleep(idle_duration).await;
            first.read_counters().await.subtract(&earlier)
        };
        let cost_before = match idle_duration.is_zero() {
            true => None,
            false => Some(measure_idle_cost().await),
        };
        let plans = scenario.plan_tasks(target.trust.task.parameters().dimension);
        let (early, late): (Vec<_>, Vec<_>) =
            plans.into_iter().partition(|plan| plan.start_delay == 0.0);
        let mut entries = Vec::new();
        for plan in &early {
            entries.push(driver.create_task(plan).await?);
        }
        if let Some(before) = cost_before {
            let after = measure_idle_cost().await;
            driver.idle = Some(IdleCost::compare(
                &before,
                &after,
                idle_duration,
                early.len(),
            ));
        }

        let active = Vec::from_iter(
            early
                .into_iter()
                .zip(entries)
                .filter(|(plan, _)| !plan.is_idle),
        );
        let barrier = Arc::new(Barrier::new(1 + active.len()));
        first.start_together(&barrier);
        for (plan, entry) in active {
            let runners = driver.create_runners(&plan, &entry, Some(&barrier)).await?;
            driver.plans.push((plan, Some(runners)));
        }
        driver
            .plans
            .extend(late.into_iter().map(|plan| (plan, None)));
        Ok(driver)
    }

    /// Runs every task's rounds, and adds each task to `report` as it ends. One that fails stops no other.
    pub async fn run_tasks(&self, round_duration: Duration, report: &mut CreatedTasks) {
        report.idle.clone_from(&self.idle);
        report.tasks = vec![TaskReport::default(); self.plans.len()];
        let run_task =
            async |((plan, runners), report): (&(TaskPlan, Option<Vec<_>>), &mut TaskReport)| {
                report.name.clone_from(&plan.name);
                let run = async {
                    let runners = match runners.clone() {
                        Some(runners) => runners,
                        None => {
                            sleep(round_duration.mul_f64(plan.start_delay)).await;
                            self.create_runners(plan, &self.create_task(plan).await?, None)
                                .await?
                        }
                    };
                    self.run_task(plan, &runners, report).await
                };
                let error = run.await.err();
                report.error = error.map(|error| error.to_string());
            };
        join_all(self.plans.iter().zip(&mut report.tasks).map(run_task)).await;
    }

    /// A reshape applies only after the rounds that are already described, so it follows at once.
    async fn create_task(&self, plan: &TaskPlan) -> Result<TaskEntry, SimulationError> {
        if !self.options.shard.is_first() {
            return self.wait_for_task(&plan.name).await;
        }
        let min_member_count = self.target.trust.task.parameters().min_member_count;
        let options = TaskOptions {
            dimension: Some(plan.dimension),
            max_clients: Some(plan.scenario.phone_count.max(min_member_count)),
            min_member_count: Some(min_member_count),
            has_models: Some(self.scenario.assign_models),
            selection_rate: plan.scenario.compute_selection_rate(),
            ..TaskOptions::default()
        };
        let (client, key, name) = (&self.client, &self.delegate_key, plan.name.as_str());
        let turn = self.creation_lock.lock().await;
        let entry = client.create_task(name, &options, key).await?;
        drop(turn);
        tracing::info!("created {name}");
        if !plan.is_reshaped {
            return Ok(entry);
        }
        let options = TaskOptions {
            dimension: Some(plan.dimension + plan.dimension.div_ceil(2)),
            ..TaskOptions::default()
        };
        Ok(client.reshape_task(name, &options, key).await?)
    }

    /// Waits until the first shard has created the task.
    async fn wait_for_task(&self, name: &str) -> Result<TaskEntry, SimulationError> {
        let deadline = Instant::now() + self.scenario.generator.get_timeout();
        loop {
            match self.client.fetch_task(name).await {
                Err(_) if Instant::now() < deadline => sleep(CATALOGUE_POLL_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    /// Returns a runner for each spec of the task.
    async fn create_runners(
        &self,
        plan: &TaskPlan,
        entry: &TaskEntry,
        barrier: Option<&Arc<Barrier>>,
    ) -> Result<Vec<Arc<RoundRunner>>, SimulationError> {
        let trust = Arc::new(self.target.trust.for_versions(&entry.versions)?);
        let mut runners = Vec::new();
        for version in &entry.versions {
            let task = TaskTarget {
                name: Some(&plan.name),
                trust: trust.clone(),
                first_round: version.first_round,
                round_duration: Duration::from_secs(entry.round_settings.round_seconds.into()),
                monitor: Monitor::new(Probe::Local(Box::new(Vec::new))),
            };
            let fleet = create_fleet(
                plan.scenario.clone(),
                self.target,
                &task,
                &self.resources,
                self.options,
            )
            .await?;
            let mut runner =
                create_runner(fleet, self.target, task, &self.resources, self.options)?;
            barrier
                .into_iter()
                .for_each(|barrier| runner.start_together(barrier));
            runners.push(Arc::new(runner));
        }
        Ok(runners)
    }

    async fn run_task(
        &self,
        plan: &TaskPlan,
        runners: &[Arc<RoundRunner>],
        report: &mut TaskReport,
    ) -> Result<(), SimulationError> {
        let (first, last) = (&runners[0], &runners[runners.len() - 1]);
        let (trainer_key, round_count) =
            (self.target.trainer_key.as_ref(), self.scenario.round_count);
        let mut opening = find_first_opening(first, None).await?;
        let mut round_counts = vec![round_count];
        if last.closer.is_some() && opening.round.advance_by(round_count.into()) <= last.first_round
        {
            // The rounds in between are closed empty, so that the new spec has one too.
            round_counts.push(1);
        }
        let mut result = Ok(());
        for (index, &round_count) in round_counts.iter().enumerate() {
            if index > 0 {
                opening = last.skip_to_first_round().await?;
            }
            let last_round = opening.round.advance_by(u64::from(round_count) - 1);
            let retirement = async {
                if plan.is_retired && index + 1 == round_counts.len() {
                    self.retire_task(&plan.name, last, last_round).await?;
                    report.has_ended = true;
                }
                Ok(())
            };
            let rounds = train_rounds(
                runners,
                trainer_key,
                opening,
                round_count,
                None,
                &mut report.rounds,
            );
            result = result.and(tokio::try_join!(rounds, retirement).map(drop));
        }
        let find_dimension = |round| {
            last.fleet
                .trust
                .task
                .for_round(round)
                .parameters()
                .dimension
        };
        report.dimensions = Vec::from_iter(
            report
                .rounds
                .iter()
                .map(|round| find_dimension(round.round)),
        );
        result
    }

    /// Retires the task once `last_round` takes uploads, and waits until the service has ended it.
    async fn retire_task(
        &self,
        name: &str,
        runner: &RoundRunner,
        last_round: RoundNumber,
    ) -> Result<(), SimulationError> {
        let opening = (runner.poller)
            .wait_for(|opening| {
                let has_started = opening.has_model || !self.scenario.assign_models;
                (opening.round > last_round || (opening.round == last_round && has_started))
                    .then_some(opening)
            })
            .await;
        self.client.retire_task(name, &self.delegate_key).await?;
        tracing::info!("retired {name}");
        let time_limit = opening.compute_time_limit(self.scenario.generator.get_timeout());
        let wait_for_end = async {
            while self.client.fetch_task(name).await?.state != TaskPhase::Ended {
                sleep(CATALOGUE_POLL_INTERVAL).await;
            }
            Ok(())
        };
        (timeout(time_limit, wait_for_end).await).map_err(|_| SimulationError::Timeout {
            round: last_round,
            awaited: "end of its retired task",
            timeout: time_limit,
        })?
    }
}
