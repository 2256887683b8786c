//! Checks the history of the last epoch, once a seed has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_protocol::{Certificate, Document, Outcome, RoundNumber};
use onesum_sim::checker::Checker;
use onesum_sim::history::{DocumentKind, Event, RunEnd};
use onesum_sim::{Scenario, Shard};
use tokio::time::{Instant, sleep};

use super::Simulation;
use super::seal_checker::SealChecker;
use crate::network::{HostFault, Rule};
use crate::plan::{Profile, SeedPlan};
use crate::trace;

/// The time beyond its intake time for which a round may be open: for a lease takeover and the flush.
const CLOSE_SLACK: Duration = Duration::from_secs(5);

impl Simulation {
    /// Ends the requests that are still open, since a recorder holds only finished exchanges.
    pub(super) async fn stop_aggregators(&self) {
        let crash = Rule::Hosts(HostFault::Crash, self.cluster.plan.list_aggregators());
        let _guard = self.cluster.network.add_rule(crash);
        sleep(Duration::from_millis(1)).await;
    }

    pub(super) fn check_timeline(&self, seed_plan: &SeedPlan) {
        let (plan, timeline) = (self.cluster.plan, self.cluster.timeline.lock());
        let mut failures = timeline.list_early_closes(plan.round_duration);
        if seed_plan.profile == Profile::CrashLoop {
            let get_limit = |round| {
                let extension_time = seed_plan.compute_round_extension_time(plan, round);
                plan.get_max_intake_time() + extension_time + CLOSE_SLACK
            };
            failures.extend(timeline.list_late_closes(get_limit, Instant::now()));
        }
        (failures.iter()).for_each(|failure| self.cluster.history.record_failure(failure));
    }

    pub(super) fn check_history(&self, last_round: RoundNumber) {
        self.phones.flush_records();
        let scenario = Scenario {
            phone_count: self.phones.count_phones(),
            ..self.scenario.clone()
        };
        let task = self.delegate.list_specs();
        let mut checker = Checker::new(task.clone(), &scenario);
        let (mut outcomes, mut seals) = (
            BTreeMap::new(),
            SealChecker::new(self.cluster.plan.replica_set.quorum_size()),
        );
        while let Ok(event) = self.events.lock().try_recv() {
            // The checker reports a certificate that is invalid, or that differs from another.
            if let Event::Document(document) = &event
                && document.kind == DocumentKind::Outcome
                && let Ok(certificate) = Certificate::<Outcome>::from_bytes(&document.bytes)
            {
                outcomes.insert(document.round, certificate.statement);
            }
            if let Event::Replica(exchange) = &event {
                seals.add_exchange(exchange);
            }
            checker.add_event(event);
        }
        checker.add_event(Event::End(RunEnd {
            shard: Shard::WHOLE,
            first_round: self.cluster.get_first_round(),
            last_round,
        }));
        let report = checker.finish();
        report.violations.iter().for_each(trace::record_violation);
        seals
            .list_violations(self.cluster.get_first_round())
            .for_each(trace::record_violation);
        for outcome in outcomes.values() {
            self.trainer.check_outcome(outcome);
            self.delegate.check_outcome(&task, outcome);
        }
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
