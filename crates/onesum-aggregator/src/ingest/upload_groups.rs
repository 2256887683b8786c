//! Advises devices over how many aggregators to spread a task's uploads. No I/O.
//!
//! Most of the cost of a batch or a commit does not depend on its uploads, so a task should use no more
//! aggregators than its rate needs. See `journal/upload-groups.md`.

use std::num::NonZeroU32;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use tokio::time::Instant;

/// The most uploads per second of one group, if they are small. A higher rate would save fewer batches than it
/// would unbalance the nodes.
const MAX_GROUP_RATE: f64 = 16.0;

/// This many bytes cost an aggregator as much as the rest of an upload.
const BYTES_PER_UPLOAD_COST: f64 = 1e6;

/// A task with more groups would gain little.
const MAX_GROUP_COUNT: u32 = 8;

/// A burst of larger uploads would fill one node's link before any of them showed in the rate.
const MAX_UPLOAD_BYTES: usize = 2 << 20;

/// The time constant of the rate's moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(3);

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Devices crowd at both ends of a round, so its uploads use all aggregators for this long at each.
const ROUND_MARGIN: Duration = Duration::from_secs(5);

/// The open round, as a node's view of the ledger has it.
#[derive(Clone, Copy)]
pub(super) struct RoundProgress {
    pub round: RoundNumber,
    pub member_count: u32,
    pub upload_size: usize,
    pub duration: Duration,
    pub remaining: Duration,
}

/// Follows the rate at which all nodes together add members to one task.
#[derive(Default)]
pub(crate) struct GroupAdvisor {
    last_sample: Option<(Instant, RoundProgress)>,
    members_per_second: f64,
}

impl GroupAdvisor {
    /// Returns `None` if the uploads should use all aggregators.
    pub(super) fn compute_group_count(&mut self, progress: RoundProgress) -> Option<NonZeroU32> {
        let elapsed = progress.duration.saturating_sub(progress.remaining);
        self.update_rate(progress, elapsed);
        let cost = 1.0 + progress.upload_size as f64 / BYTES_PER_UPLOAD_COST;
        let group_count = (self.members_per_second * cost / MAX_GROUP_RATE).ceil() as u32;
        NonZeroU32::new(group_count.max(1)).filter(|_| {
            group_count <= MAX_GROUP_COUNT
                && progress.upload_size <= MAX_UPLOAD_BYTES
                && elapsed.min(progress.remaining) >= ROUND_MARGIN
        })
    }

    fn update_rate(&mut self, progress: RoundProgress, elapsed: Duration) {
        let member_count = f64::from(progress.member_count);
        match (self.last_sample).filter(|(_, last)| last.round == progress.round) {
            Some((sampled_at, _)) if sampled_at.elapsed() < MIN_SAMPLE_INTERVAL => return,
            Some((sampled_at, last)) => {
                let interval = sampled_at.elapsed();
                let rate = (member_count - f64::from(last.member_count)) / interval.as_secs_f64();
                let weight = 1.0 - (-interval.div_duration_f64(AVERAGING_TIME)).exp();
                self.members_per_second += weight * (rate.max(0.0) - self.members_per_second);
            }
            None => {
                self.members_per_second = member_count / elapsed.max(AVERAGING_TIME).as_secs_f64();
            }
        }
        self.last_sample = Some((Instant::now(), progress));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the advice, or 0 without any, after each second of a round that gains `rates[second]` members.
    async fn list_group_counts(upload_size: usize, rates: &[u32]) -> Vec<u32> {
        let (mut advisor, mut group_counts) = (GroupAdvisor::default(), Vec::new());
        let duration = Duration::from_secs(rates.len() as u64);
        let mut progress = RoundProgress {
            round: RoundNumber::FIRST,
            member_count: 0,
            upload_size,
            duration,
            remaining: duration,
        };
        for rate in rates {
            tokio::time::advance(Duration::from_secs(1)).await;
            progress.remaining -= Duration::from_secs(1);
            progress.member_count += rate;
            group_counts.push((advisor.compute_group_count(progress)).map_or(0, u32::from));
        }
        group_counts
    }

    #[tokio::test(start_paused = true)]
    async fn the_group_count_grows_with_the_rate_and_the_upload_size() {
        let cases = [
            (100_000, 0, 1),
            (100_000, 10, 1),
            (100_000, 40, 3),
            (1_500_000, 40, 7),
            (100_000, 200, 0),
            (17_000_000, 0, 0),
        ];
        for (upload_size, rate, expected_count) in cases {
            let group_counts = list_group_counts(upload_size, &[rate; 40]).await;
            assert_eq!(group_counts[30], expected_count, "{upload_size}, {rate}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_and_both_ends_of_a_round_use_all_aggregators() {
        let mut rates = [5; 40];
        rates[10] = 400;
        let group_counts = list_group_counts(100_000, &rates).await;
        assert_eq!(group_counts[..11], [0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 0]);
        assert_eq!(group_counts[33..], [1, 1, 0, 0, 0, 0, 0]);
    }
}
