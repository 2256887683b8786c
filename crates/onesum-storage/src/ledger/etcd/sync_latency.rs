//! Measures how long each member's disk takes to sync its log, from etcd's own metrics.
//!
//! A leader handles no read while it syncs. A scrape costs a member milliseconds, so only a slow read starts them.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::member::Member;

/// A read that takes this much longer than the member's round trip may have waited for a disk.
const MIN_READ_DELAY: Duration = Duration::from_millis(20);
/// How long the scrapes continue after such a read.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(30);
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
    /// Returns each member's mean duration of a sync since the previous call, where that is known. `read_delay`
    /// is the time by which linearizable reads have just exceeded the longest round trip.
    pub async fn measure_members(
        &self,
        members: &[Member],
        read_delay: Duration,
    ) -> Vec<Option<Duration>> {
        if read_delay >= MIN_READ_DELAY {
            *self.observation_end.lock() = Some(Instant::now() + OBSERVATION_PERIOD);
        }
        let is_observing = Some(Instant::now()) < *self.observation_end.lock();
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
