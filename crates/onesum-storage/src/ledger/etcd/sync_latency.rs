//! Measures how long each member's disk takes to sync its log, from etcd's own metrics.
//!
//! A leader handles no read while it syncs. A scrape costs a member milliseconds, so only a slow read starts them.
//! It also has about 120 kB, which would fill a slow link and keep the reads slow, so the link must be fast.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::member::Member;

/// A read that takes this much longer than the member's round trip may have waited for a disk.
const MIN_READ_DELAY: Duration = Duration::from_millis(20);
/// How long the scrapes continue after such a read.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(30);
/// A longer round trip to most members means a far or congested link, over which no disk is measured.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(20);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

const HISTOGRAM_NAME: &str = "etcd_disk_wal_fsync_duration_seconds";

/// What a member has spent on syncs since its start.
#[derive(Clone, Copy)]
struct SyncTotals {
    seconds: f64,
    count: f64,
}

#[derive(Default)]
pub struct SyncMonitor {
    observation_end: Mutex<Option<Instant>>,
    /// The previous call's scrape of each member.
    totals: Mutex<Vec<Option<SyncTotals>>>,
}

impl SyncMonitor {
    /// Returns each member's mean duration of a sync since the previous call, where that is known. Linearizable
    /// reads have just taken `read_time`, and the members that answered have these `round_trips`.
    pub async fn measure_members(
        &self,
        members: &[Member],
        read_time: Duration,
        round_trips: &[Duration],
    ) -> Vec<Option<Duration>> {
        let is_observing = self.update_observation(members.len(), read_time, round_trips);
        let totals = match is_observing {
            true => join_all(members.iter().map(fetch_totals)).await,
            false => vec![None; members.len()],
        };
        let earlier = std::mem::replace(&mut *self.totals.lock(), totals.clone());
        let compute_mean = |(index, later): (usize, Option<SyncTotals>)| {
            let (earlier, later) = ((*earlier.get(index)?)?, later?);
            // A restart resets the totals.
            let count = Some(later.count - earlier.count).filter(|&count| count > 0.0)?;
            Duration::try_from_secs_f64((later.seconds - earlier.seconds) / count).ok()
        };
        totals.into_iter().enumerate().map(compute_mean).collect()
    }

    /// Returns whether to scrape the members now.
    fn update_observation(
        &self,
        member_count: usize,
        read_time: Duration,
        round_trips: &[Duration],
    ) -> bool {
        let near_count = round_trips
            .iter()
            .filter(|&&one| one <= MAX_ROUND_TRIP)
            .count();
        if near_count <= member_count / 2 {
            return false;
        }
        let mut observation_end = self.observation_end.lock();
        if round_trips
            .iter()
            .all(|&one| read_time >= one + MIN_READ_DELAY)
        {
            *observation_end = Some(Instant::now() + OBSERVATION_PERIOD);
        }
        Some(Instant::now()) < *observation_end
    }
}

async fn fetch_totals(member: &Member) -> Option<SyncTotals> {
    let body = timeout(SCRAPE_TIMEOUT, member.fetch_metrics())
        .await
        .ok()??;
    let text = str::from_utf8(&body).ok()?;
    let find_value = |suffix: &str| {
        let mut lines = text.lines();
        let value = lines.find_map(|line| line.strip_prefix(HISTOGRAM_NAME)?.strip_prefix(suffix));
        value?.parse().ok()
    };
    Some(SyncTotals {
        seconds: find_value("_sum ")?,
        count: find_value("_count ")?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_read_starts_scrapes_only_while_most_members_are_near() {
        let monitor = SyncMonitor::default();
        let is_observing = |read_ms, round_trips_ms: [u64; 3]| {
            let round_trips = round_trips_ms.map(Duration::from_millis);
            monitor.update_observation(3, Duration::from_millis(read_ms), &round_trips)
        };
        assert!(!is_observing(3, [1, 1, 1]));
        assert!(!is_observing(3_000, [900, 1, 800]));
        assert!(!is_observing(3, [1, 1, 1]));
        assert!(is_observing(300, [1, 2, 60]));
        assert!(is_observing(3, [1, 1, 1]));
        assert!(!is_observing(3_000, [900, 700, 800]));
    }
}
