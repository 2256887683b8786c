//! Takes the page faults of staging memory in the background, before uploads write to it.
//!
//! In a virtual machine, a fresh page can cost more CPU time than receiving and validating its bytes.
//! See `journal/resident-staging.md`.

use std::time::Duration;

use futures::future::join_all;
use onesum_state::ledger::LedgerView;

use super::uploads::Staging;
use crate::error::Result;

/// Four workers keep up with 1 GB/s at the highest measured cost of a page.
const MAX_WORKER_COUNT: usize = 4;

/// A worker can briefly hold one slab beyond the budget, so a small budget gets fewer workers.
const BUDGET_BYTES_PER_WORKER: usize = 1 << 30;

/// Staging holds about this much of a round's traffic, with the prefixes of abandoned uploads.
const STAGED_DURATION: Duration = Duration::from_secs(15);

/// Limits that estimate in short rounds, whose uploads must be faster.
const MAX_STAGED_ROUND_SHARE: f64 = 1.0 / 12.0;

impl Staging {
    /// Keeps memory resident for the open uploads and, after a restart, for the load of the last
    /// round in `view`. It never returns.
    pub async fn run_prefaulter(&self, view: &LedgerView) -> Result<()> {
        let head = view.wait_for(|_| true).await;
        let member_count = f64::from(head.count_last_members()) / head.nodes.len().max(1) as f64;
        let round_share = STAGED_DURATION.div_duration_f64(head.get_round_duration());
        let upload_count = member_count * round_share.min(MAX_STAGED_ROUND_SHARE);
        self.pool.expect_uploads(upload_count as usize);

        let worker_count = self.pool.count_budget_bytes() / BUDGET_BYTES_PER_WORKER;
        let workers = 0..worker_count.clamp(1, MAX_WORKER_COUNT);
        join_all(workers.map(|_| self.pool.run_prefault_worker())).await;
        Ok(())
    }
}
