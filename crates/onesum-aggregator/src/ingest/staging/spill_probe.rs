//! Tells whether the disk of the spill file works, and notices when it works again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use onesum_runtime::run_blocking;
use onesum_state::retry::FailureLog;
use tokio::time::sleep;

use super::uploads::Staging;
use crate::error::{AggregatorError, Result};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

impl Staging {
    /// Whether no body can be staged. A disk that is only short of space leaves fewer slots.
    pub fn is_failing(&self) -> bool {
        self.pool.spill_file.is_broken() || self.slot_count() == 0
    }

    /// Repeats the spill file's failed writes until they succeed.
    ///
    /// Fails once a broken disk has been replaced. The file and its bodies are then lost, and a confined
    /// process may create no other, so the node must restart.
    pub async fn run_spill_probe(&self, failures: &FailureLog) -> Result<()> {
        loop {
            sleep(PROBE_INTERVAL).await;
            let pool = Arc::clone(&self.pool);
            if pool.spill_file.is_broken()
                && run_blocking(move || pool.spill_file.is_disk_replaced()).await
            {
                return Err(AggregatorError::Staging(io::Error::other(
                    "the disk of staging.spill_directory was replaced; restart the process so that it uses the new one",
                )));
            }
            if self.pool.spill_file.find_chunk_limit().is_none() {
                continue;
            }
            let pool = Arc::clone(&self.pool);
            if let Err(error) = run_blocking(move || pool.spill_file.retry_failed_chunks()).await {
                failures.report_failure("spill", &AggregatorError::Staging(error));
            }
        }
    }
}
