//! Decides how long uploads queue before they are committed.
//!
//! A commit costs two copies of the sum in the stores, and one event at every node. So the interval
//! grows with the sum and with the node count, up to the configured maximum.

use std::time::Duration;

/// Keeps a batch record near 560 KB, well under etcd's request limit.
pub(super) const MAX_BATCH_SIZE: usize = 2_048;

/// Smaller sums are cheap to store, so their interval shrinks in proportion.
const FULL_INTERVAL_SUM_SIZE: usize = 8 << 20;

/// However small the sum is, the whole cluster commits once in this time, on average.
const MIN_CLUSTER_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Pacing {
    max_interval: Duration,
    /// The mean time between two commits of the cluster, unless `max_interval` requires a shorter one.
    cluster_interval: Duration,
    /// Queued uploads hold staging slots, so a queue of this length is committed at once.
    pub urgent_length: usize,
}

impl Pacing {
    pub fn new(max_interval: Duration, sum_size: usize, staging_slot_count: usize) -> Self {
        let size_ratio = sum_size as f64 / FULL_INTERVAL_SUM_SIZE as f64;
        Self {
            max_interval,
            cluster_interval: max_interval.mul_f64(size_ratio).max(MIN_CLUSTER_INTERVAL),
            urgent_length: (staging_slot_count / 4).clamp(1, MAX_BATCH_SIZE),
        }
    }

    /// Returns the time from the start of one of a node's commits to the start of the next.
    pub fn compute_interval(&self, node_count: usize) -> Duration {
        (self.cluster_interval.mul_f64(node_count.max(1) as f64)).min(self.max_interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_grows_with_the_sum_and_the_node_count_up_to_the_maximum() {
        let compute_interval_ms = |sum_size, node_count| {
            let pacing = Pacing::new(Duration::from_secs(1), sum_size, 100);
            pacing.compute_interval(node_count).as_millis()
        };
        assert_eq!(
            [0, 1, 3, 13, 128].map(|node_count| compute_interval_ms(1_000, node_count)),
            [50, 50, 150, 650, 1_000]
        );
        assert_eq!(compute_interval_ms(1 << 20, 3), 375);
        assert_eq!(compute_interval_ms(16 << 20, 1), 1_000);
    }
}
