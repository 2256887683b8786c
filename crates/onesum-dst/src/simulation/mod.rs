//! One seed: the prefix, the faults, the recovery, and the verdict on the history.

mod disaster;
mod gap_checker;
mod load;
mod prefix;
mod seal_checker;
mod task_checker;
mod tasks;
mod verdict;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, join4, maybe_done};
use onesum_protocol::RoundNumber;
use onesum_sim::history::Event;
use onesum_sim::{EventLog, Scenario};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use self::tasks::TaskState;
use crate::cluster::{Cluster, supervise_aggregator};
use crate::delegate::{Delegate, SEED_DIMENSIONS};
use crate::devices::LongLivedDevice;
use crate::faults::FaultInjector;
use crate::network::{Host, HostFault, Rule, RuleGuard};
use crate::observer::Observer;
use crate::operator::{close_round, run_operator};
use crate::phones::Phones;
use crate::plan::{GroupPlan, PhonePlan, Profile, SeedPlan, Trigger};
use crate::trace;
use crate::trainer::Trainer;

/// Determines the devices and their updates. A round may end under the floor.
const SCENARIO: &str = "phone_count = 1\nexpected_outcome = 'aborted'";

/// Bounds each step that waits for no deadline, once the faults have ended. It covers a call that
/// was lost just before, its timeout, and the takeover by another node.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(45);
/// Bounds the faults, some of which wait for a close or for a replica's catch-up.
const FAULT_PHASE_TIMEOUT: Duration = Duration::from_secs(280);

/// In one of this many seeds, the first aggregator has an old receipt key from its next start on.
const OLD_KEY_SEED_INTERVAL: u64 = 3;

/// The clients and the history of one epoch, on a cluster.
pub struct Simulation {
    cluster: Arc<Cluster>,
    scenario: Scenario,
    phones: Phones,
    trainer: Trainer,
    delegate: Delegate,
    observer: Observer,
    events: Arc<Mutex<UnboundedReceiver<Event>>>,
    /// Keeps the prefix's full rounds from their release.
    release_delay: Mutex<Option<RuleGuard>>,
    tasks: tokio::sync::Mutex<TaskState>,
}

/// A step did not end in time.
#[derive(Debug, thiserror::Error)]
#[error("waited {limit:?} for {step}")]
struct LivenessError {
    step: String,
    limit: Duration,
}

impl Simulation {
    /// Starts a cluster and runs the prefix of a group.
    pub async fn start(plan: GroupPlan) -> Self {
        trace::record_event(format_args!("{plan:?}"));
        let (history, events) = EventLog::create_channel();
        let cluster = Arc::new(Cluster::new(plan, history));
        cluster.format_storage().await;
        for index in 0..plan.aggregator_count {
            tokio::spawn(supervise_aggregator(cluster.clone(), index));
        }
        let simulation = Self::new(cluster, Arc::new(events.into()));
        if plan.has_task_scripts {
            let result =
                apply_timeout("the prefix", RECOVERY_TIMEOUT, simulation.run_task_prefix());
            result.await.unwrap_or_else(trace::record_violation);
        } else if plan.has_prefix {
            let delay = Rule::Hosts(HostFault::DelayedRelease, plan.list_replicas());
            *simulation.release_delay.lock() = Some(simulation.cluster.network.add_rule(delay));
            let result = apply_timeout("the prefix", RECOVERY_TIMEOUT, simulation.run_prefix());
            if let Err(error) = result.await {
                simulation.cluster.history.record_failure(error);
            }
        }
        simulation
    }

    /// Runs `seed` to its end, and records its violations and counters in the trace.
    pub async fn run_seed(&self, seed: u64) {
        let (plan, start) = (SeedPlan::draw(self.cluster.plan, seed), Instant::now());
        trace::record_event(format_args!("seed {seed} has the profile {}", plan.profile));
        trace::add_count(format!("seeds with the profile {}", plan.profile), 1);
        if seed.is_multiple_of(OLD_KEY_SEED_INTERVAL) && plan.profile != Profile::TaskChanges {
            *self.cluster.outdated_host.lock() = Some(Host::Aggregator(0));
        }
        match &plan.disaster {
            None if plan.profile == Profile::TaskChanges => self.run_task_script(&plan).await,
            None => self.run_last_epoch(&plan, async {}).await,
            Some(disaster) => self.run_disaster(&plan, disaster).await,
        }
        if plan.profile == Profile::Overload {
            self.check_receipt_waits(start);
        }
        let elapsed_seconds = start.elapsed().as_secs();
        trace::add_count("virtual seconds after the prefix", elapsed_seconds);
    }

    fn new(cluster: Arc<Cluster>, events: Arc<Mutex<UnboundedReceiver<Event>>>) -> Self {
        let scenario = Scenario::from_toml(SCENARIO).expect("SCENARIO is valid");
        Self {
            phones: Phones::new(cluster.clone(), scenario.clone()),
            trainer: Trainer::new(cluster.clone()),
            delegate: Delegate::new(cluster.clone()),
            observer: Observer::new(cluster.clone()),
            release_delay: Mutex::default(),
            tasks: Default::default(),
            events,
            scenario,
            cluster,
        }
    }

    /// Runs the seed's phones and faults, and checks the history. `after_start` runs once the epoch
    /// has given receipts.
    async fn run_last_epoch(&self, plan: &SeedPlan, after_start: impl Future<Output = ()>) {
        let run = async {
            if let Some(start) = &plan.epoch_start {
                self.start_epoch(start).await?;
            }
            after_start.await;
            // Its witness must never halt a deployment whose quorum is intact.
            let device = LongLivedDevice::new(&self.cluster);
            let injector = FaultInjector::new(&self.cluster);
            tokio::select! {
                result = self.run_phases(plan, &injector) => result,
                never = run_operator(&self.cluster) => never,
                never = device.follow_rounds() => never,
            }
        };
        let last_round = self.run_observed(run).await.unwrap_or_else(|error| {
            self.cluster.history.record_failure(error);
            RoundNumber(self.cluster.get_first_round().0 - 1)
        });
        self.check_timeline(plan);
        self.stop_aggregators().await;
        self.check_history(last_round);
    }

    /// Runs `future` while the observer polls and the trainer gives each round a model.
    async fn run_observed<T>(&self, future: impl Future<Output = T>) -> T {
        let poll_aggregator = |index| self.observer.poll_aggregator(index, &self.phones);
        tokio::select! {
            output = future => output,
            _ = join_all((0..self.cluster.urls.len()).map(poll_aggregator)) => unreachable!("polling never ends"),
            never = self.trainer.assign_awaited_models() => never,
        }
    }

    async fn permit_releases(&self, injector: &FaultInjector<'_>, trigger: Trigger) {
        injector.wait_for_trigger(trigger).await;
        self.release_delay.lock().take();
    }

    /// Runs the phones and faults, and then requires progress. Returns the last finished round.
    async fn run_phases(
        &self,
        plan: &SeedPlan,
        injector: &FaultInjector<'_>,
    ) -> Result<RoundNumber, LivenessError> {
        let phones = join_all(plan.phones.iter().map(async |&(start, phone)| {
            injector.wait_for_trigger(start).await;
            self.phones.run_phone(phone).await
        }));
        let assignments = join_all(plan.assignments.iter().map(
            async |&(start, lead_round_count)| {
                injector.wait_for_trigger(start).await;
                let round = self.cluster.get_last_round().advance_by(lead_round_count);
                self.trainer.assign_model(round).await
            },
        ));
        let release = self.permit_releases(injector, plan.first_release);
        let reshape = async {
            if let Some(start) = plan.reshape {
                injector.wait_for_trigger(start).await;
                self.delegate.reshape_task(SEED_DIMENSIONS).await;
            }
        };
        let mut clients = pin!(maybe_done(join4(phones, assignments, release, reshape)));
        let mut faults = pin!(self.run_faults(plan, injector));
        tokio::select! {
            result = &mut faults => result?,
            () = &mut clients => faults.await?,
        }
        let step = "the phones and the trainer to finish";
        apply_timeout(step, self.get_round_timeout(plan), clients).await?;

        let last_round = (self.phones.find_last_round()).expect("a phone has a receipt");
        apply_timeout(
            "`onesum close`",
            RECOVERY_TIMEOUT,
            self.close_round(last_round),
        )
        .await?;
        for round in (self.cluster.get_first_round().0..=last_round.0)
            .rev()
            .map(RoundNumber)
        {
            if self.cluster.rollbacks.may_have_lost_result(round) {
                self.observer.request_result(round).await;
            } else {
                let step = format!("every aggregator to serve the result of round {round}");
                apply_timeout(
                    &step,
                    RECOVERY_TIMEOUT,
                    self.observer.wait_for_result(round),
                )
                .await?;
            }
        }
        let refusals = self.observer.fetch_refusals(last_round);
        self.phones
            .check_refusals(&apply_timeout("the refusals", RECOVERY_TIMEOUT, refusals).await?);
        Ok(last_round)
    }

    /// Returns once a new phone has a receipt after the last transient fault, and its round has
    /// closed without an operator.
    async fn run_faults(
        &self,
        plan: &SeedPlan,
        injector: &FaultInjector<'_>,
    ) -> Result<(), LivenessError> {
        let faults = join_all(plan.faults.iter().map(|fault| injector.run_fault(fault)));
        apply_timeout(
            "the main round to close and the replicas to catch up",
            FAULT_PHASE_TIMEOUT + plan.compute_extension_time(self.cluster.plan),
            faults,
        )
        .await?;
        trace::record_event("all transient faults have ended");
        let get_receipt = async {
            loop {
                if let Some(round) = self.phones.run_phone(PhonePlan::RELIABLE).await {
                    return round;
                }
            }
        };
        let round =
            apply_timeout("a receipt after the faults", RECOVERY_TIMEOUT, get_receipt).await?;
        let step = format!("round {round} to close");
        apply_timeout(
            &step,
            self.get_round_timeout(plan),
            self.cluster.wait_for_close(round),
        )
        .await
    }

    async fn close_round(&self, round: RoundNumber) {
        while close_round(&self.cluster, round).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn get_round_timeout(&self, plan: &SeedPlan) -> Duration {
        let close_count = self.cluster.early_close_count.load(Ordering::Relaxed);
        self.cluster.plan.get_max_intake_time_after(close_count)
            + plan.compute_extension_time(self.cluster.plan)
            + RECOVERY_TIMEOUT
    }
}

async fn apply_timeout<T>(
    step: &str,
    limit: Duration,
    future: impl Future<Output = T>,
) -> Result<T, LivenessError> {
    (timeout(limit, future).await).map_err(|_| LivenessError {
        step: step.to_owned(),
        limit,
    })
}
