//! Asks each aggregator separately for results and receipts, so that their answers can disagree.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{join, join_all};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::RefusedUpload;
use onesum_sim::{FetchStatus, PublicReader};
use rand::seq::IndexedRandom;

use crate::client::create_client;
use crate::cluster::{Cluster, DirectTransport};
use crate::network::{Host, HostFault, sleep_randomly};
use crate::phones::Phones;
use crate::plan::PhonePlan;
use crate::trace;

/// The time between two requests to one aggregator, in milliseconds.
const REQUEST_INTERVAL_MS: Range<f64> = 50.0..2_000.0;

pub struct Observer {
    cluster: Arc<Cluster>,
    reader: PublicReader,
}

impl Observer {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let transport = Arc::new(DirectTransport(cluster.clone()));
        let reader = PublicReader::new(
            cluster.get_recording_trust(),
            cluster.urls.clone(),
            cluster.clock,
            transport,
            cluster.history.clone(),
        );
        Self { cluster, reader }
    }

    /// Sends random requests to the aggregator with `index`, until the future is dropped.
    pub async fn poll_aggregator(&self, index: usize, phones: &Phones) {
        join(
            self.send_random_requests(index, phones),
            self.look_up_after_rollbacks(index, phones),
        )
        .await;
    }

    /// Asks for the latest receipts at once, before the aggregator's next probe can repair anything.
    async fn look_up_after_rollbacks(&self, index: usize, phones: &Phones) {
        loop {
            self.cluster.rollbacks.wait_for_rollback().await;
            let look_up = |(round, device_id)| self.reader.look_up_receipt(index, round, device_id);
            join_all(phones.list_recent_phones().into_iter().map(look_up)).await;
        }
    }

    async fn send_random_requests(&self, index: usize, phones: &Phones) {
        loop {
            sleep_randomly(REQUEST_INTERVAL_MS).await;
            // An epoch's first round opens only once the replicas have signed its link.
            let first_round = self.cluster.get_first_round().0;
            let rounds = first_round..=self.cluster.get_last_round().0.max(first_round);
            let round = match rounds.clone().nth_back(1) {
                Some(closed_round) if rand::random() => RoundNumber(closed_round),
                _ => RoundNumber(rand::random_range(rounds)),
            };
            match phones
                .list_recent_phones()
                .choose(&mut rand::rng())
                .copied()
                .filter(|_| rand::random_bool(0.3))
            {
                Some((round, device_id)) => {
                    self.reader.look_up_receipt(index, round, device_id).await
                }
                None => _ = self.reader.fetch_result(index, round).await,
            }
        }
    }

    /// Asks every aggregator once for the result of `round`.
    pub async fn request_result(&self, round: RoundNumber) {
        for index in 0..self.cluster.urls.len() {
            self.reader.fetch_result(index, round).await;
        }
    }

    /// Returns the refusals of the rounds up to `last_round`.
    pub async fn fetch_refusals(&self, last_round: RoundNumber) -> Vec<RefusedUpload> {
        let client = create_client(&self.cluster, PhonePlan::RELIABLE, None);
        let mut refusals = Vec::new();
        for round in (self.cluster.get_first_round().0..=last_round.0).map(RoundNumber) {
            match client.fetch_refusals(round).await {
                Ok(listed) => refusals.extend(listed),
                Err(error) => trace::record_violation(format!(
                    "cannot fetch the refusals of round {round}: {error}"
                )),
            }
        }
        for refusal in &refusals {
            let suffix = if refusal.is_confirmed {
                ""
            } else {
                ", unconfirmed"
            };
            trace::add_count(format!("refusals listed: {:?}{suffix}", refusal.reason), 1);
        }
        refusals
    }

    /// Waits until every running aggregator has served the whole result of `round`.
    pub async fn wait_for_result(&self, round: RoundNumber) {
        let is_running = |&index: &usize| {
            let has_fault =
                |fault| (self.cluster.network).has_fault(Host::Aggregator(index), fault);
            !has_fault(HostFault::Crash) && !has_fault(HostFault::Pause)
        };
        for index in (0..self.cluster.urls.len()).filter(is_running) {
            self.wait_for_result_at(index, round).await;
        }
    }

    /// Waits until the aggregator with `index` has served the whole result of `round`.
    pub async fn wait_for_result_at(&self, index: usize, round: RoundNumber) {
        while self.reader.fetch_result(index, round).await != FetchStatus::Complete {
            sleep_randomly(REQUEST_INTERVAL_MS).await;
        }
    }
}
