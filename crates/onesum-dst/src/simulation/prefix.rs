//! What precedes a seed's own phones and faults: the group's prefix, or the start of an epoch.

use std::time::Duration;

use futures::future::{join, join_all};
use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber};
use tokio::time::sleep;

use super::{LivenessError, RECOVERY_TIMEOUT, Simulation, apply_timeout};
use crate::client::create_client;
use crate::delegate::PREFIX_DIMENSIONS;
use crate::faults::FaultInjector;
use crate::network::sleep_randomly;
use crate::plan::{EpochStart, PhonePlan};
use crate::trace;

const PHONES_PER_FINISHED_ROUND: u32 = 3;
/// Lets every aggregator read the ledger, so that no phone of the prefix is told a stale round or model.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(200);
/// Lets the replicas receive the first members within the prefix, so that no seed repeats that work.
const FEED_DELAY: Duration = Duration::from_millis(300);

impl Simulation {
    pub(super) async fn run_prefix(&self) {
        let plan = self.cluster.plan;
        // This waits for the genesis.
        let _ = create_client(&self.cluster, PhonePlan::RELIABLE, None)
            .fetch_open_round()
            .await;
        if plan.has_prefix_reshape {
            self.delegate.reshape_task(PREFIX_DIMENSIONS).await;
        }
        for _ in 0..plan.finished_round_count {
            let round = self.fill_round(PHONES_PER_FINISHED_ROUND).await;
            self.cluster.close_at_deadline(round).await;
            self.observer.wait_for_result(round).await;
        }
        for _ in 0..plan.pending_round_count {
            let round = self.fill_round(MIN_MEMBER_COUNT).await;
            self.cluster.close_at_deadline(round).await;
        }
        self.fill_round(plan.initial_member_count).await;
    }

    /// Requires the replicas to sign a genesis or recovery under faults, and phones to join its first round.
    pub(super) async fn start_epoch(&self, start: &EpochStart) -> Result<(), LivenessError> {
        trace::add_count("epochs begun under faults", 1);
        let injector = FaultInjector::new(&self.cluster);
        let faults = join_all(start.faults.iter().map(|fault| injector.run_fault(fault)));
        let phones = async {
            while self.phones.run_phone(PhonePlan::RELIABLE).await.is_none() {}
            self.run_phones(start.phone_count).await
        };
        let step = "the first receipts of the epoch";
        (apply_timeout(step, RECOVERY_TIMEOUT, join(faults, phones)).await).map(drop)
    }

    /// Adds `phone_count` members to the open round, and returns that round.
    async fn fill_round(&self, phone_count: u32) -> RoundNumber {
        let round = self.cluster.get_last_round();
        self.trainer.assign_model(round).await;
        sleep(ANNOUNCEMENT_DELAY).await;
        self.run_phones(phone_count).await;
        if phone_count > 0 {
            sleep(FEED_DELAY).await;
        }
        round
    }

    async fn run_phones(&self, phone_count: u32) {
        let run_phone = async |_| {
            sleep_randomly(1.0..400.0).await;
            self.phones.run_phone(PhonePlan::RELIABLE).await
        };
        join_all((0..phone_count).map(run_phone)).await;
    }
}
