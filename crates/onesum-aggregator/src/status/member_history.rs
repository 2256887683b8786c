//! Samples the open round's member count, for the status page's chart.

use onesum_state::ledger::LedgerView;
use parking_lot::Mutex;

use crate::error::Result;

/// Samples of the member count per round duration.
const SAMPLE_COUNT: u64 = 120;

/// Pairs of elapsed milliseconds and member count.
#[derive(Default)]
pub(crate) struct MemberHistory(Mutex<Vec<(u64, u32)>>);

impl MemberHistory {
    /// Never returns.
    pub async fn run_sampler(&self, view: &LedgerView) -> Result<()> {
        let mut head = view.wait_for(|_| true).await;
        loop {
            let (round, clock) = (head.open_round(), head.clock.value);
            let member_count = view.get_log(round).map_or(0, |log| log.count_members());
            self.0.lock().push((clock.elapsed_ms, member_count));
            let next_ms = clock
                .elapsed_ms
                .saturating_add(clock.compute_duration_ms() / SAMPLE_COUNT);
            head = view
                .wait_for(|head| head.open_round() > round || head.clock.value.elapsed_ms > next_ms)
                .await;
            if head.open_round() > round {
                self.0.lock().clear();
            }
        }
    }

    pub(super) fn list_samples(&self) -> Vec<(u64, u32)> {
        self.0.lock().clone()
    }
}
