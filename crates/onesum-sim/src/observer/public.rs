//! Asks each aggregator separately for outcomes, lists, sums and receipts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use onesum_client::HttpTransport;
use onesum_protocol::{DeviceId, RoundNumber};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::{EventLog, FetchStatus, PublicReader};
use crate::phone::Fleet;
use crate::seed::derive_rng;
use crate::{Shard, SimulationError};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const LOOKUP_INTERVAL: Duration = Duration::from_millis(25);
/// All nodes are asked about the same device for this long, so that their answers can disagree.
const LOOKUP_SLOT_US: u64 = 200_000;
/// Lookups between two requests for the open round.
const LOOKUP_BATCH_SIZE: usize = 8;
/// The share of lookups that are for the round before the open one.
const CLOSED_ROUND_SHARE: f64 = 0.25;
/// After this many requests without any reply, the final sweep takes a node to be gone for good.
const MAX_UNANSWERED_COUNT: u32 = 5;
const SWEEP_CONCURRENCY: usize = 4;

pub(crate) struct PublicObserver {
    fleet: Arc<Fleet>,
    log: EventLog,
    reader: PublicReader,
    /// This shard's devices. Only their lookups can be ordered against their phones' requests.
    device_ids: Vec<DeviceId>,
}

impl PublicObserver {
    pub fn new(fleet: Arc<Fleet>, shard: Shard, log: EventLog) -> Result<Self, SimulationError> {
        let transport = HttpTransport::new(fleet.trust.tls_authority.as_deref(), &fleet.urls)?;
        let phones = shard.list_phones(fleet.scenario.phone_count);
        Ok(Self {
            reader: PublicReader::new(
                fleet.trust.clone(),
                fleet.urls.clone(),
                fleet.clock,
                Arc::new(transport),
                log.clone(),
            ),
            device_ids: (phones.map(|index| fleet.population.derive_device_id(index))).collect(),
            fleet,
            log,
        })
    }

    /// Observes `rounds` until it is dropped.
    pub async fn observe_rounds(&self, rounds: Range<u64>) {
        let observe_node = |node| {
            join(
                self.follow_results(node, rounds.clone()),
                self.look_up_receipts(node, rounds.clone()),
            )
        };
        join_all((0..self.fleet.urls.len()).map(observe_node)).await;
    }

    /// Fetches every result from every node again, once the faults have ended. This shows that
    /// results survived the loss of disks, and that no node is left unable to serve them.
    pub async fn sweep_results(&self, rounds: Range<u64>) {
        let sweep_node = async |node| {
            let deadline = Instant::now() + self.fleet.scenario.generator.get_timeout();
            let fetches = stream::iter(rounds.clone().map(RoundNumber))
                .map(|round| self.fetch_until(node, round, deadline))
                .buffer_unordered(SWEEP_CONCURRENCY);
            match fetches.try_collect::<()>().await {
                Err((round, FetchStatus::Refused(_))) => self.log.record_failure(format!(
                    "{} does not serve the result of round {round}",
                    self.fleet.urls[node]
                )),
                Err(_) => tracing::warn!("{} does not answer", self.fleet.urls[node]),
                // The checker needs an open round that is later than every `result_expired`.
                Ok(()) => {
                    while Instant::now() < deadline
                        && self.reader.fetch_open_round(node).await.is_none()
                    {
                        sleep(RETRY_INTERVAL).await;
                    }
                }
            }
        };
        join_all((0..self.fleet.urls.len()).map(sweep_node)).await;
    }

    async fn fetch_until(
        &self,
        node: usize,
        round: RoundNumber,
        deadline: Instant,
    ) -> Result<(), (RoundNumber, FetchStatus)> {
        let mut unanswered_count = 0;
        loop {
            let fetched = self.reader.fetch_result(node, round).await;
            unanswered_count += u32::from(fetched == FetchStatus::NoReply);
            if fetched == FetchStatus::Complete {
                return Ok(());
            }
            if unanswered_count == MAX_UNANSWERED_COUNT || Instant::now() >= deadline {
                return Err((round, fetched));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Fetches each result as it appears and, with it, an earlier one.
    async fn follow_results(&self, node: usize, rounds: Range<u64>) {
        let mut rng = derive_rng(self.fleet.scenario.seed, "revisit", &[node as u64]);
        for round in rounds.clone() {
            while self.reader.fetch_result(node, RoundNumber(round)).await != FetchStatus::Complete
            {
                sleep(RETRY_INTERVAL).await;
            }
            let earlier_round = RoundNumber(rng.random_range(rounds.start..=round));
            self.reader.fetch_result(node, earlier_round).await;
        }
    }

    async fn look_up_receipts(&self, node: usize, rounds: Range<u64>) {
        let mut open_round = RoundNumber(rounds.start);
        loop {
            open_round = self
                .reader
                .fetch_open_round(node)
                .await
                .unwrap_or(open_round);
            for _ in 0..LOOKUP_BATCH_SIZE {
                sleep(LOOKUP_INTERVAL).await;
                let slot = self.fleet.clock.read().0 / LOOKUP_SLOT_US;
                let mut rng = derive_rng(self.fleet.scenario.seed, "lookup", &[slot]);
                let round = open_round.0 - u64::from(rng.random_bool(CLOSED_ROUND_SHARE));
                let round = RoundNumber(round.clamp(rounds.start, rounds.end - 1));
                if let Some(&device_id) = self.device_ids.choose(&mut rng) {
                    self.reader.look_up_receipt(node, round, device_id).await;
                }
            }
        }
    }
}
