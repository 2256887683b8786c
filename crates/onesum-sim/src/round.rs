//! One round: starts its phones on schedule, observes its end, and audits its result.

use std::collections::HashMap;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use onesum_client::{Client, Wait};
use onesum_protocol::{Hashable, RoundNumber, Verdict};
use tokio::sync::{Barrier, SetOnce, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, LocalPoolHandle, TaskTracker};

use crate::audit::{Audit, audit_round};
use crate::closer::RoundCloser;
use crate::discrepancy::{check_phone, check_refusal};
use crate::history::{PhoneRecord, Timestamp};
use crate::phone::{Cohort, Fleet, run_phone};
use crate::plan::PhonePlan;
use crate::prover::AheadProver;
use crate::report::{
    Measures, RoundReport, ServerCost, Traffic, convert_to_ms, count_peak_uploads,
};
use crate::resources::{Monitor, Snapshot};
use crate::schedule::{Opening, RoundPoller};
use crate::workers::Workers;
use crate::{OutcomeKind, Shard, SimulationError};

/// The discrepancies that a round's report spells out.
const MAX_LISTED_DISCREPANCIES: usize = 20;

/// Runs rounds, several of which overlap: one round's downloads go on while the next uploads.
pub(crate) struct RoundRunner {
    pub fleet: Arc<Fleet>,
    /// The first round with the spec of `fleet`.
    pub first_round: RoundNumber,
    pub shard: Shard,
    /// The generator's own client, which is neither paced nor recorded.
    pub observer: Client,
    pub poller: RoundPoller,
    /// Present if the scenario has `cluster.close_rounds`.
    pub closer: Option<RoundCloser>,
    /// Present if the scenario has `generator.prove_ahead`.
    pub prover: Option<AheadProver>,
    pub monitor: Monitor,
    /// A phone and its connections stay on one of these threads, so a paced write wakes no other.
    pub link_threads: LocalPoolHandle,
    /// Separate from the phones' workers, so that an audit does not delay the next round.
    pub audit_workers: Arc<Workers>,
    pub on_phone_submitted: Arc<dyn Fn() + Send + Sync>,
}

/// Everything that the generator saw of one round.
pub(crate) struct FinishedRound {
    pub opening: Opening,
    pub deadline: Timestamp,
    pub published_at: Timestamp,
    pub counters_at_result: Counters,
    pub audit: Audit,
    pub records: Vec<PhoneRecord>,
}

/// The run's cumulative counters at one moment.
#[derive(Clone)]
pub(crate) struct Counters {
    snapshot: Snapshot,
    download_count: u64,
}

impl Counters {
    pub fn subtract(&self, earlier: &Self) -> ServerCost {
        ServerCost {
            processes: self.snapshot.subtract(&earlier.snapshot),
            download_count: self.download_count.saturating_sub(earlier.download_count),
            ..ServerCost::default()
        }
    }
}

impl RoundRunner {
    /// Returns the runner of `round`, among those of one task's specs in order.
    pub fn select(runners: &[Arc<Self>], round: RoundNumber) -> &Arc<Self> {
        (runners.iter().rfind(|runner| runner.first_round <= round)).unwrap_or(&runners[0])
    }

    /// With `generator.prove_ahead`, makes the task's first round wait at `barrier` before it starts.
    pub fn start_together(&mut self, barrier: &Arc<Barrier>) {
        if let Some(prover) = &mut self.prover {
            prover.barrier = Some(barrier.clone());
        }
    }

    /// Closes the rounds before `first_round`, if the scenario has `cluster.close_rounds`. Returns the open round.
    pub async fn skip_to_first_round(&self) -> Result<Opening, SimulationError> {
        let mut opening = self.poller.wait_for(Some).await;
        while let Some(closer) = self
            .closer
            .as_ref()
            .filter(|_| opening.round < self.first_round)
        {
            closer.close_round(opening.round).await?;
            let overrun_timeout = self.fleet.scenario.generator.get_timeout();
            opening = self
                .poller
                .wait_for_closing(opening, overrun_timeout)
                .await?
                .next;
        }
        Ok(opening)
    }

    pub async fn read_counters(&self) -> Counters {
        Counters {
            download_count: self.fleet.download_count.load(Ordering::Relaxed),
            snapshot: self.monitor.take_snapshot().await,
        }
    }

    /// Runs the round to its last download. `next_opening` receives the next round as it opens.
    pub async fn run_round(
        &self,
        opening: Opening,
        next_opening: oneshot::Sender<Opening>,
    ) -> Result<FinishedRound, SimulationError> {
        let (round, fleet) = (opening.round, &self.fleet);
        let (opening, proved_uploads) = match &self.prover {
            Some(prover) => prover.start_round(self, round).await?,
            None => (opening, HashMap::new()),
        };
        tracing::info!(
            "round {round} is open for {:.1} s",
            opening.window.as_secs_f64()
        );
        let overrun_timeout = fleet.scenario.generator.get_timeout();
        let cohort = Arc::new(Cohort {
            fleet: fleet.clone(),
            round,
            selection_seed: opening.selection_seed,
            duration: opening.duration,
            closed: CancellationToken::new(),
            published_at: SetOnce::new(),
            proved_uploads: proved_uploads.into(),
        });

        let observe_closing = async {
            let closing = self
                .poller
                .wait_for_closing(opening, overrun_timeout)
                .await?;
            cohort.closed.cancel();
            // Nothing listens after the last round.
            let _ = next_opening.send(closing.next);
            Ok(closing.deadline)
        };
        let observe_result = async {
            let time_limit = opening.compute_time_limit(overrun_timeout);
            let outcome = timeout(
                time_limit,
                self.observer.fetch_outcome(round, Wait::UntilFinal),
            )
            .await;
            let published_at = Instant::now();
            let outcome = outcome.map_err(|_| SimulationError::Timeout {
                round,
                awaited: "outcome",
                timeout: time_limit,
            })??;
            let counters = self.read_counters().await;
            cohort
                .published_at
                .set(published_at)
                .expect("a round has one outcome");
            tracing::info!(
                "round {round} ended with {} members",
                outcome.outcome().members.count
            );
            let audit = audit_round(
                &cohort,
                &self.observer,
                &self.audit_workers,
                &outcome,
                self.shard,
            )
            .await?;
            Ok::<_, SimulationError>((published_at, counters, audit))
        };
        let run_phones = self.run_phones(&cohort, opening);
        let (deadline, (published_at, counters_at_result, audit), records) =
            tokio::try_join!(observe_closing, observe_result, run_phones)?;
        Ok(FinishedRound {
            opening,
            deadline: fleet.clock.convert(deadline),
            published_at: fleet.clock.convert(published_at),
            counters_at_result,
            audit,
            records,
        })
    }

    async fn run_phones(
        &self,
        cohort: &Arc<Cohort>,
        opening: Opening,
    ) -> Result<Vec<PhoneRecord>, SimulationError> {
        let (fleet, shard) = (self.fleet.clone(), self.shard);
        let draw_plans = move || {
            let mut plans = PhonePlan::draw_shard(
                &fleet.scenario,
                fleet.get_upload_size(),
                opening.round,
                shard,
            );
            plans.sort_by_cached_key(|plan| plan.compute_start(opening.window));
            plans
        };
        let (mut phones, active_phones) = (Vec::new(), TaskTracker::new());
        for plan in self.fleet.workers.run(draw_plans).await {
            let start = opening.seen_at + plan.compute_start(opening.window);
            if start > Instant::now() {
                sleep_until(start).await;
            }
            let (activity, on_submitted) = (active_phones.token(), self.on_phone_submitted.clone());
            let cohort = cohort.clone();
            let phone = move || run_phone(cohort, plan, start, activity, move || on_submitted());
            phones.push(AbortOnDropHandle::new(
                self.link_threads.spawn_pinned(phone),
            ));
        }
        if let Some(closer) = &self.closer {
            active_phones.close();
            active_phones.wait().await;
            closer.close_round(opening.round).await?;
        }
        let mut records = Vec::with_capacity(phones.len());
        for phone in phones {
            records.push((phone.await).unwrap_or_else(|error| resume_unwind(error.into_panic())));
        }
        records.sort_unstable_by_key(|record| record.phone_index);
        Ok(records)
    }
}

impl FinishedRound {
    /// Checks every phone and reports the round. `earlier` is from the previous round's result.
    pub fn build_report(&self, earlier: &Counters) -> RoundReport {
        let Audit {
            outcome,
            members,
            cpu_time,
            refused_devices,
            sum_check,
        } = &self.audit;
        let outcome = outcome.outcome();
        let mut discrepancies = Vec::from_iter(sum_check.clone().and_then(Result::err));
        let mut traffic = Traffic::default();
        for record in &self.records {
            let listed_digest = members.find_entry(record.device_id).map(Hashable::digest);
            discrepancies.extend(check_phone(record, outcome, listed_digest).err());
            let is_refused = refused_devices.contains(&record.device_id);
            discrepancies.extend(check_refusal(record, is_refused).err());
            traffic.add_phone(record, listed_digest.is_some(), self.deadline);
        }
        let (kind, abort_reason) = match outcome.verdict {
            Verdict::Published { .. } => (OutcomeKind::Published, None),
            Verdict::Aborted { reason, .. } => (OutcomeKind::Aborted, Some(reason)),
        };
        RoundReport {
            round: outcome.round(),
            outcome: kind,
            abort_reason,
            outcome_digest: outcome.digest(),
            model_digest: outcome.model_digest,
            member_count: members.count(),
            is_sum_exact: *sum_check == Some(Ok(())),
            discrepancy_count: discrepancies.len() as u64,
            discrepancies: discrepancies
                .iter()
                .take(MAX_LISTED_DISCREPANCIES)
                .map(ToString::to_string)
                .collect(),
            window_seconds: self.opening.window.as_secs_f64(),
            audit_cpu_ms: convert_to_ms(*cpu_time),
            measures: Measures {
                deadline_to_result_ms: convert_to_ms(
                    self.published_at.measure_since(self.deadline),
                ),
                peak_open_uploads: count_peak_uploads(&self.records),
                server: self.counters_at_result.subtract(earlier),
                traffic,
            },
        }
    }
}
