//! Estimates how often the other nodes commit, from their batch counts in the log.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::ledger::ProcessId;

/// An estimate spans this many of the node's own commits, as many as make a lasting limit.
const WINDOW_COMMIT_COUNT: usize = 2;

/// Holds the batch counts that were seen after each of the latest commits.
#[derive(Default)]
pub(super) struct PeerIntervalEstimator {
    samples: VecDeque<(Instant, BTreeMap<ProcessId, u32>)>,
}

impl PeerIntervalEstimator {
    /// Takes the other processes' batch counts after a commit. Returns the mean time between the
    /// batches of one of them, over those that appended any.
    pub fn estimate_interval(
        &mut self,
        batch_counts: BTreeMap<ProcessId, u32>,
    ) -> Option<Duration> {
        let interval = self.samples.front().and_then(|(time, earlier_counts)| {
            // The counts of a new round are lower, which reads as no batch.
            let new_counts = batch_counts.iter().map(|(process, count)| {
                count.saturating_sub(earlier_counts.get(process).copied().unwrap_or(0))
            });
            let peer_count = new_counts.clone().filter(|&count| count > 0).count();
            (time.elapsed() * peer_count as u32).checked_div(new_counts.sum())
        });
        self.samples.push_back((Instant::now(), batch_counts));
        if self.samples.len() > WINDOW_COMMIT_COUNT {
            self.samples.pop_front();
        }
        interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_peers_that_append_count() {
        let processes = [1, 2, 3].map(ProcessId);
        let mut estimator = PeerIntervalEstimator::default();
        for (batch_counts, expected_ms) in [
            ([9, 9, 9], None),
            ([10, 12, 9], Some(500)),
            ([10, 12, 9], Some(1_000)),
            ([10, 12, 9], None),
            ([1, 1, 0], None),
        ] {
            let interval =
                estimator.estimate_interval(processes.into_iter().zip(batch_counts).collect());
            assert_eq!(interval, expected_ms.map(Duration::from_millis));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
