//! Runs a script that creates, reshapes and retires tasks, and restores stale backups.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use onesum_admin::{Admin, AdminError};
use onesum_client::{Client, ClientError, RequestError, TaskOptions, TaskOptionsError};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::catalogue::{TaskEntry, TaskPhase};
use onesum_protocol::{Document, MIN_MEMBER_COUNT, Receipt, RoundNumber, TaskId};
use onesum_state::catalogue::TaskHistory;
use tokio::time::{Instant, sleep};

use super::task_checker::{TaskChecker, get_spec_version};
use super::{FAULT_PHASE_TIMEOUT, LivenessError, RECOVERY_TIMEOUT, Simulation, apply_timeout};
use crate::client::create_client;
use crate::cluster::{AuthorityFiles, Cluster};
use crate::devices::LongLivedDevice;
use crate::faults::{FaultInjector, StorageSnapshot};
use crate::network::sleep_randomly;
use crate::operator::{Backup, repeat_command};
use crate::plan::{DiskLoss, PhonePlan, SeedPlan, TaskChange, TaskStep};
use crate::trace;

const TASK_NAMES: [&str; 3] = ["first", "second", "third"];
/// The script closes most rounds of a created task earlier.
const ROUND_SECONDS: u32 = 30;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the prefix of a group leaves to each script.
#[derive(Default)]
pub(super) struct TaskState {
    checker: TaskChecker,
    receipts: Vec<(TaskId, Arc<LongLivedDevice>, Receipt)>,
    authority: AuthorityFiles,
    snapshot: Option<StorageSnapshot>,
    /// How many rounds of each task the script has closed.
    close_counts: BTreeMap<TaskId, u32>,
}

struct TaskRunner<'a> {
    simulation: &'a Simulation,
    cluster: &'a Arc<Cluster>,
    state: &'a mut TaskState,
}

impl Simulation {
    /// Creates a task, and publishes a sum in it.
    pub(super) async fn run_task_prefix(&self) {
        let mut state = self.tasks.lock().await;
        let mut runner = TaskRunner::new(self, &mut state);
        let client = runner.create_client();
        // This waits for the genesis.
        let _ = client.fetch_open_round().await;
        for entry in runner.fetch_entries().await {
            runner.state.checker.record_entry(entry);
        }
        let create = TaskChange::Create { retained_rounds: 4 };
        let Some(TaskEntry { task_id, .. }) = runner.change_task(create).await else {
            return;
        };
        let submit = async |_| {
            sleep_randomly(1.0..400.0).await;
            submit_update(&self.cluster, task_id).await
        };
        join_all((1..MIN_MEMBER_COUNT).map(submit)).await;
        runner.finish_round(task_id).await;
    }

    pub(super) async fn run_task_script(&self, plan: &SeedPlan) {
        let mut state = self.tasks.lock().await;
        let mut runner = TaskRunner::new(self, &mut state);
        let injector = FaultInjector::new(&self.cluster);
        let faults = join_all(plan.faults.iter().map(|fault| injector.run_fault(fault)));
        let (result, _) = join(runner.run_steps(&injector, &plan.task_steps), faults).await;
        result.unwrap_or_else(trace::record_violation);
        runner.read_events();
    }
}

impl<'a> TaskRunner<'a> {
    fn new(simulation: &'a Simulation, state: &'a mut TaskState) -> Self {
        Self {
            simulation,
            cluster: &simulation.cluster,
            state,
        }
    }

    async fn run_steps(
        &mut self,
        injector: &FaultInjector<'_>,
        steps: &[TaskStep],
    ) -> Result<(), LivenessError> {
        let backup = Backup::new();
        for &step in [TaskStep::WriteBackup].iter().chain(steps) {
            trace::record_event(format_args!("STEP {step:?}"));
            let timeout = match step {
                TaskStep::LoseDisks { .. } => FAULT_PHASE_TIMEOUT + self.compute_inherited_time(),
                _ => FAULT_PHASE_TIMEOUT,
            };
            let run = self.run_step(injector, &backup, step);
            apply_timeout(&format!("the step {step}"), timeout, run).await?;
        }
        Ok(())
    }

    /// Returns the most time that the script's closes have added to a retired task's unfinished round.
    /// A close gives a round's remaining time to the next, and the script never closes such a round.
    fn compute_inherited_time(&self) -> Duration {
        let active_task_ids = self.list_active_tasks();
        let close_counts = (self.state.checker.list_unfinished_rounds().into_iter())
            .filter(|(task_id, _)| !active_task_ids.contains(task_id))
            .filter_map(|(task_id, _)| self.state.close_counts.get(&task_id).copied());
        Duration::from_secs(ROUND_SECONDS.into()) * close_counts.max().unwrap_or(0)
    }

    async fn run_step(&mut self, injector: &FaultInjector<'_>, backup: &Backup, step: TaskStep) {
        match step {
            TaskStep::Change {
                change,
                is_recorded,
            } => {
                if let Some(entry) = self.change_task(change).await
                    && is_recorded
                {
                    self.store_task_history(&entry).await;
                }
            }
            TaskStep::FinishRounds {
                selector,
                round_count,
            } => {
                if let Some(task_id) = self.select_task(selector) {
                    for _ in 0..round_count {
                        self.finish_round(task_id).await;
                    }
                }
            }
            TaskStep::Submit { selector } => {
                if let Some(task_id) = self.select_task(selector) {
                    self.add_receipt(task_id).await;
                }
            }
            TaskStep::Wait(duration) => sleep(duration).await,
            TaskStep::WriteBackup => {
                while !backup.update(self.cluster).await {
                    sleep(POLL_INTERVAL).await;
                }
                self.state.checker.record_backup();
            }
            TaskStep::SnapshotLedger => {
                self.state.snapshot = Some(StorageSnapshot::take(self.cluster));
            }
            TaskStep::LoseDisks {
                loss,
                operator_delay,
            } => {
                // A ledger from before another loss is no snapshot that the runbook covers.
                injector.lose_disks(loss, self.state.snapshot.take()).await;
                self.state.checker.record_loss(loss);
                sleep(operator_delay).await;
                (injector.run_runbook(loss, backup, &mut self.state.authority)).await;
                self.check_recovery(injector, loss).await;
            }
        }
    }

    /// Requires the tasks to be there, each receipt to have its answer, and each active task to finish a new round.
    async fn check_recovery(&mut self, injector: &FaultInjector<'_>, loss: DiskLoss) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let entries = self.fetch_entries().await;
            let violations = self.state.checker.compare_catalogue(loss, &entries);
            if violations.is_empty() || Instant::now() > deadline {
                violations.iter().for_each(trace::record_violation);
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        if loss == DiskLoss::AllStores {
            for (task_id, round) in self.state.checker.list_unfinished_rounds() {
                (injector.abort_rounds(&task_id.to_string(), round, round)).await;
            }
        }
        for task_id in self.list_active_tasks() {
            self.finish_round(task_id).await;
        }
        for index in 0..self.state.receipts.len() {
            self.check_receipt(index).await;
        }
    }

    /// Returns the acknowledged entry, unless no task or name qualifies.
    async fn change_task(&mut self, change: TaskChange) -> Option<TaskEntry> {
        let (client, key) = (self.create_client(), &self.cluster.delegate_key);
        let options = TaskOptions {
            dimension: Some(rand::random_range(1..2_000)),
            ..TaskOptions::default()
        };
        let result = match change {
            TaskChange::Create { retained_rounds } => {
                let entries = self.fetch_entries().await;
                let is_free = |name: &&str| {
                    (entries.iter()).all(|one| one.name != *name || one.state == TaskPhase::Ended)
                };
                let name = TASK_NAMES.into_iter().find(is_free)?;
                if entries.iter().any(|entry| entry.name == name) {
                    trace::add_count("task names reused", 1);
                }
                let options = TaskOptions {
                    has_models: Some(false),
                    round_seconds: Some(ROUND_SECONDS),
                    retained_rounds: Some(retained_rounds),
                    ..options
                };
                client.create_task(name, &options, key).await
            }
            TaskChange::Reshape { selector } => {
                let task_id = self.select_task(selector)?;
                let has_dimension = self.state.checker.list_entries().any(|entry| {
                    let dimension = client.trust().describe_latest_spec(entry).dimension;
                    entry.task_id == task_id && Some(dimension) == options.dimension
                });
                match client
                    .reshape_task(&task_id.to_string(), &options, key)
                    .await
                {
                    Err(ClientError::TaskOptions(TaskOptionsError::NoChange)) if has_dimension => {
                        return None;
                    }
                    // An earlier reshape is pending.
                    Err(error) if error.code() == Some(ErrorCode::TaskConflict) => return None,
                    result => result,
                }
            }
            TaskChange::Retire { selector } => {
                let task_id = self.select_task(selector)?.to_string();
                client.retire_task(&task_id, key).await
            }
        };
        let report = |error| trace::record_violation(format!("{change:?} failed: {error}"));
        let entry = result.map_err(report).ok()?;
        let (name, task_id) = (&entry.name, entry.task_id);
        trace::record_event(format_args!("task {name} ({task_id}) has changed"));
        trace::add_count("changes of tasks acknowledged", 1);
        self.state.checker.record_entry(entry.clone());
        Some(entry)
    }

    /// Like the real command, it waits for a history that has the change of `entry`.
    async fn store_task_history(&mut self, entry: &TaskEntry) {
        let client = self.create_client();
        let parse = |body: &[u8]| {
            let history = TaskHistory::from_bytes(body)?;
            let has_change = match history.certified.state.tasks.get(&entry.task_id) {
                Some(task) => {
                    task.spec_version() >= get_spec_version(entry)
                        && task.last_round.is_some() >= entry.last_round.is_some()
                }
                // The log has deleted a retired task, or has yet to create any other.
                None => entry.last_round.is_some(),
            };
            let problem = Problem::new(ErrorCode::Unavailable, "the history lacks the change");
            (has_change.then_some(history)).ok_or(RequestError::Problem(problem))
        };
        match client.fetch_task_history(parse).await {
            Ok(history) => {
                self.state.authority.task_history = Some(history);
                self.state.checker.record_saved_tasks();
            }
            Err(error) => trace::record_violation(format!("no task history: {error}")),
        }
    }

    /// Gets a receipt, closes its round, and checks the result.
    async fn finish_round(&mut self, task_id: TaskId) {
        let round = self.add_receipt(task_id).await;
        let close = async |admin: &Admin| -> Result<_, AdminError> {
            let ledger = admin.verify_ledger().await?;
            (ledger.run_on_task(&task_id.to_string(), async |task| {
                task.close_round(round).await
            }))
            .await
        };
        repeat_command(self.cluster, &format!("close {round}"), close).await;
        *self.state.close_counts.entry(task_id).or_default() += 1;
        self.check_receipt(self.state.receipts.len() - 1).await;
    }

    async fn add_receipt(&mut self, task_id: TaskId) -> RoundNumber {
        let (device, receipt) = submit_update(self.cluster, task_id).await;
        let round = receipt.statement.round;
        self.state.checker.record_receipt(task_id, round);
        (self.state.receipts).push((task_id, device.into(), receipt));
        round
    }

    /// If the catalogue has the task, half of the checks run in a new process, which knows only its id.
    async fn check_receipt(&mut self, index: usize) {
        let (task_id, mut device, receipt) = self.state.receipts[index].clone();
        let is_listed = (self.state.checker.list_entries()).any(|entry| entry.task_id == task_id);
        if is_listed && rand::random() {
            match device.restart().select_task(task_id).await {
                Ok(selected) => device = selected.into(),
                Err(error) => trace::record_violation(format!("no task {task_id}: {error}")),
            }
        }
        let answer = device.fetch_result(&receipt).await;
        self.read_events();
        (self.state.checker).check_answer((task_id, receipt.statement.round), &answer);
    }

    fn read_events(&mut self) {
        while let Ok(event) = self.simulation.events.lock().try_recv() {
            self.state.checker.add_event(event);
        }
    }

    fn list_active_tasks(&self) -> Vec<TaskId> {
        let entries = self.state.checker.list_entries();
        (entries.filter_map(|entry| entry.last_round.is_none().then_some(entry.task_id))).collect()
    }

    fn select_task(&self, selector: usize) -> Option<TaskId> {
        let task_ids = self.list_active_tasks();
        Some(task_ids[selector.checked_rem(task_ids.len())?])
    }

    async fn fetch_entries(&self) -> Vec<TaskEntry> {
        loop {
            match self.create_client().fetch_catalogue().await {
                Ok(catalogue) => return catalogue.tasks,
                Err(error) => trace::record_event(format_args!("no catalogue: {error}")),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn create_client(&self) -> Client {
        create_client(self.cluster, PhonePlan::RELIABLE, None)
    }
}

/// Returns once a new device has a receipt of the task `task_id`.
async fn submit_update(cluster: &Arc<Cluster>, task_id: TaskId) -> (LongLivedDevice, Receipt) {
    loop {
        let submit = async {
            let device = LongLivedDevice::new(cluster).select_task(task_id).await?;
            device
                .submit_update()
                .await
                .map(|receipt| (device, receipt))
        };
        match submit.await {
            Ok(output) => return output,
            Err(error) => trace::record_event(format_args!("no receipt: {error}")),
        }
        sleep(POLL_INTERVAL).await;
    }
}
