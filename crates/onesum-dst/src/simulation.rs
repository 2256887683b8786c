//! One seed: the prefix, the faults, the recovery, and the verdict on the history.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3, maybe_done};
use onesum_protocol::{Certificate, Document, MIN_MEMBER_COUNT, Outcome, RoundNumber};
use onesum_sim::checker::Checker;
use onesum_sim::history::{DocumentKind, Event, RunEnd};
use onesum_sim::{EventLog, Scenario, Shard};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, supervise_aggregator};
use crate::faults::FaultInjector;
use crate::network::{HostFault, Rule, RuleGuard, sleep_randomly};
use crate::observer::Observer;
use crate::phones::Phones;
use crate::plan::{GroupPlan, PhonePlan, Profile, SeedPlan, list_replicas};
use crate::trace;
use crate::trainer::Trainer;

/// Determines the devices and their updates. A round may end under the floor.
const SCENARIO: &str = "phone_count = 3200\nexpected_outcome = 'aborted'";
const PHONES_PER_FINISHED_ROUND: u32 = 3;
/// Lets every aggregator read the ledger, so that no phone of the prefix is told a stale round or model.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(200);
/// Lets the replicas receive the first members within the prefix, so that no seed repeats that work.
const FEED_DELAY: Duration = Duration::from_millis(300);

/// Bounds each step that waits for no deadline, once the faults have ended. It covers a call that
/// was lost just before, its timeout, and the takeover by another node.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(45);
/// Bounds the faults, some of which wait for a close or for a replica's catch-up.
const FAULT_PHASE_TIMEOUT: Duration = Duration::from_secs(280);
/// The time beyond its intake time for which a round may be open: for a lease takeover and the flush.
const CLOSE_SLACK: Duration = Duration::from_secs(5);
const ABORT_COMMAND_INTERVAL: Duration = Duration::from_secs(2);

pub struct Simulation {
    cluster: Arc<Cluster>,
    scenario: Scenario,
    phones: Phones,
    trainer: Trainer,
    observer: Observer,
    events: Mutex<UnboundedReceiver<Event>>,
    /// Keeps the prefix's full rounds from their release.
    release_delay: Mutex<Option<RuleGuard>>,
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
        for index in 0..plan.aggregator_count {
            tokio::spawn(supervise_aggregator(cluster.clone(), index));
        }
        let scenario = Scenario::from_toml(SCENARIO).expect("SCENARIO is valid");
        let delay = Rule::Hosts(HostFault::DelayedRelease, list_replicas());
        let simulation = Self {
            release_delay: Mutex::new(Some(cluster.network.add_rule(delay))),
            phones: Phones::new(cluster.clone(), scenario.clone()),
            trainer: Trainer::new(cluster.clone()),
            observer: Observer::new(cluster.clone()),
            events: events.into(),
            scenario,
            cluster,
        };
        if let Err(error) =
            apply_timeout("the prefix", RECOVERY_TIMEOUT, simulation.run_prefix()).await
        {
            simulation.cluster.history.record_failure(error);
        }
        simulation
    }

    /// Runs `seed` to its end, and records its violations and counters in the trace.
    pub async fn run_seed(&self, seed: u64) {
        let (plan, start) = (SeedPlan::draw(self.cluster.plan, seed), Instant::now());
        trace::record_event(format_args!("seed {seed} has the profile {}", plan.profile));
        trace::add_count(format!("seeds with the profile {}", plan.profile), 1);
        let injector = FaultInjector::new(&self.cluster);
        let poll_aggregator = |index| self.observer.poll_aggregator(index, &self.phones);
        let result = tokio::select! {
            result = self.run_phases(&plan, &injector) => result,
            _ = join_all((0..self.cluster.urls.len()).map(poll_aggregator)) => unreachable!("polling never ends"),
            never = self.send_abort_commands() => never,
            never = self.trainer.assign_awaited_models() => never,
        };
        trace::add_count(
            "virtual seconds after the prefix",
            start.elapsed().as_secs(),
        );
        let last_round = result.unwrap_or_else(|error| {
            self.cluster.history.record_failure(error);
            RoundNumber(self.cluster.plan.finished_round_count)
        });
        self.check_timeline(plan.profile);
        self.stop_aggregators().await;
        self.check_history(last_round);
    }

    async fn run_prefix(&self) {
        let run_phone = async |_| {
            sleep_randomly(1.0..400.0).await;
            self.phones.run_phone(PhonePlan::RELIABLE).await
        };
        let fill_round = async |phone_count| {
            let round = self.cluster.get_last_round();
            if self.cluster.plan.has_models {
                self.trainer.assign_model(round).await;
            }
            sleep(ANNOUNCEMENT_DELAY).await;
            join_all((0..phone_count).map(&run_phone)).await;
            if phone_count > 0 {
                let model = self.trainer.get_last_model();
                self.cluster.feed_replicas(model).await;
                sleep(FEED_DELAY).await;
            }
            round
        };
        let plan = self.cluster.plan;
        for _ in 0..plan.finished_round_count {
            let round = fill_round(PHONES_PER_FINISHED_ROUND).await;
            self.cluster.close_round(round).await;
            self.observer.wait_for_result(round).await;
        }
        for _ in 0..plan.pending_round_count {
            let round = fill_round(MIN_MEMBER_COUNT).await;
            self.cluster.close_round(round).await;
        }
        fill_round(plan.initial_member_count).await;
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
        let release = async {
            injector.wait_for_trigger(plan.first_release).await;
            self.release_delay.lock().take();
        };
        let mut clients = pin!(maybe_done(join3(phones, assignments, release)));
        let mut faults = pin!(self.run_faults(plan, injector));
        tokio::select! {
            result = &mut faults => result?,
            () = &mut clients => faults.await?,
        }
        let step = "the phones and the trainer to finish";
        apply_timeout(step, self.get_round_timeout(), clients).await?;

        let last_round = (self.phones.find_last_round()).expect("a phone has a receipt");
        self.cluster.close_round(last_round).await;
        for round in (1..=last_round.0).rev().map(RoundNumber) {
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
            FAULT_PHASE_TIMEOUT,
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
            self.get_round_timeout(),
            self.cluster.wait_for_close(round),
        )
        .await
    }

    fn get_round_timeout(&self) -> Duration {
        self.cluster.plan.get_max_intake_time() + RECOVERY_TIMEOUT
    }

    /// Acts as the operator after a rollback of the stores alone.
    async fn send_abort_commands(&self) -> ! {
        loop {
            sleep(ABORT_COMMAND_INTERVAL).await;
            let closed_rounds = (1..self.cluster.get_last_round().0).map(RoundNumber);
            for round in
                closed_rounds.filter(|&round| self.cluster.rollbacks.may_need_abort_command(round))
            {
                // The command is refused once the round has an outcome.
                if self.cluster.admin.abort_round(round).await.is_ok() {
                    trace::record_event(format_args!(
                        "the operator permits aborting round {round}"
                    ));
                }
            }
        }
    }

    /// Ends the requests that are still open, since a recorder holds only finished exchanges.
    async fn stop_aggregators(&self) {
        let crash = Rule::Hosts(HostFault::Crash, self.cluster.plan.list_aggregators());
        let _guard = self.cluster.network.add_rule(crash);
        sleep(Duration::from_millis(1)).await;
    }

    fn check_timeline(&self, profile: Profile) {
        let (plan, timeline) = (self.cluster.plan, self.cluster.timeline.lock());
        let mut failures = timeline.list_early_closes(plan.round_duration);
        if profile == Profile::CrashLoop {
            failures.extend(
                timeline.list_late_closes(plan.get_max_intake_time() + CLOSE_SLACK, Instant::now()),
            );
        }
        (failures.iter()).for_each(|failure| self.cluster.history.record_failure(failure));
    }

    fn check_history(&self, last_round: RoundNumber) {
        self.phones.flush_records();
        let mut checker = Checker::new(self.cluster.trust.task.clone(), &self.scenario);
        let mut outcomes = BTreeMap::new();
        while let Ok(event) = self.events.lock().try_recv() {
            // The checker reports a certificate that is invalid, or that differs from another.
            if let Event::Document(document) = &event
                && document.kind == DocumentKind::Outcome
                && let Ok(certificate) = Certificate::<Outcome>::from_bytes(&document.bytes)
            {
                outcomes.insert(document.round, certificate.statement);
            }
            checker.add_event(event);
        }
        checker.add_event(Event::End(RunEnd {
            shard: Shard::WHOLE,
            first_round: RoundNumber::FIRST,
            last_round,
        }));
        let report = checker.finish();
        report.violations.iter().for_each(trace::record_violation);
        outcomes
            .values()
            .for_each(|outcome| self.trainer.check_outcome(outcome));
        let coverage = report.coverage;
        trace::add_count("rounds", coverage.round_count);
        trace::add_count(
            "rounds published with the exact sum",
            coverage.exact_sum_count,
        );
        trace::add_count("rounds aborted", coverage.abort_count);
        trace::add_count(
            "rounds aborted as storage_lost",
            coverage.storage_lost_count,
        );
        trace::add_count("receipts checked", coverage.receipt_count);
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
