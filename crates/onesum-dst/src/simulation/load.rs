//! Rounds under load: the check of the overload profile, and one large round on many aggregators.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::{RECOVERY_TIMEOUT, Simulation, apply_timeout};
use crate::client::create_client;
use crate::plan::{OVERLOAD_START, PhonePlan};
use crate::trace;

/// The longest time from a last byte to its receipt, at a node that has met its capacity before.
const MAX_RECEIPT_WAIT: Duration = Duration::from_secs(3);
/// The phones of a large round start evenly over this first share of it.
const ARRIVAL_ROUND_SHARE: f64 = 0.85;

impl Simulation {
    /// Requires admission to have kept every wait short since the overload began.
    pub(super) fn check_receipt_waits(&self, prefix_end: Instant) {
        let waits = self.cluster.receipt_waits.lock();
        let measured = (waits.iter()).filter(|wait| wait.start >= prefix_end + OVERLOAD_START);
        let longest = measured.map(|wait| wait.end - wait.start).max();
        if let Some(longest) = longest.filter(|&longest| longest > MAX_RECEIPT_WAIT) {
            trace::record_violation(format!(
                "an admitted upload waited {longest:?} for its receipt; the limit is {MAX_RECEIPT_WAIT:?}"
            ));
        }
    }

    /// Runs `max_clients` phones in the first round, checks its history, and counts its costs.
    pub async fn run_large_round(&self) {
        let (cluster, phone_count) = (&self.cluster, self.cluster.plan.max_clients);
        let client = create_client(cluster, PhonePlan::RELIABLE, None);
        let _waits_for_the_genesis = client.fetch_open_round().await;
        let (round, start) = (cluster.get_last_round(), Instant::now());
        let first_request_count = cluster.count_ledger_requests();
        let interval = cluster.plan.round_duration.mul_f64(ARRIVAL_ROUND_SHARE) / phone_count;
        let starts =
            stream::iter(0..phone_count).then(|index| sleep_until(start + interval * index));
        let run_phone = async |()| _ = self.phones.run_phone(PhonePlan::RELIABLE).await;
        starts.for_each_concurrent(None, run_phone).await;
        cluster.wait_for_close(round).await;

        let node_seconds = start.elapsed().as_secs_f64() * cluster.urls.len() as f64;
        let request_count = cluster.count_ledger_requests() - first_request_count;
        trace::add_count(
            "ledger requests per aggregator and minute",
            (request_count as f64 / node_seconds * 60.0) as u64,
        );
        let mut waits: Vec<_> = (cluster.receipt_waits.lock().iter())
            .map(|wait| (wait.end - wait.start).as_millis() as u64)
            .collect();
        waits.sort();
        let p99_wait = waits.get(waits.len() * 99 / 100).copied();
        trace::add_count("ms from last byte to receipt, p99", p99_wait.unwrap_or(0));
        let result = self.observer.wait_for_result_at(0, round);
        if let Err(error) = apply_timeout("the result", RECOVERY_TIMEOUT, result).await {
            cluster.history.record_failure(error);
        }
        self.stop_aggregators().await;
        self.check_history(round);
    }
}
