//! Divides a node's window among its tasks. No I/O.
//!
//! A task may fill the whole window while no other uses it. In a full window, a task with less than an
//! equal share is still admitted, and the others are refused until the total fits again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::backlog::UploadId;

/// A node with fewer uploads refuses none, unless even those queue at the replicas.
pub(crate) const MIN_WINDOW_SIZE: usize = 16;
/// What a starting node is assumed to finish within the target time, as uploads and as one task's bytes.
pub(super) const INITIAL_CAPACITY: usize = 300;
const INITIAL_CAPACITY_BYTES: usize = 1 << 30;

/// A new upload is in the window for this long, since a small one is complete by then. One that
/// stalls therefore keeps nobody out.
const ARRIVAL_DURATION: Duration = Duration::from_millis(750);
/// What a typical device sends in that time. A larger upload counts only with this share of its bytes.
const ARRIVAL_BYTES: f64 = 1e6;

/// A task's earlier admissions fade with this time constant.
const ADMISSION_MEMORY: Duration = Duration::from_secs(2);

/// Identifies one start of a task at this node.
pub(super) type ShareId = u64;

/// One task's uploads in the window.
pub(super) struct Share {
    arrival_weight: f64,
    /// The most uploads that this task has had of any capacity. Verdicts on another task's small uploads
    /// do not show that the node finishes as many large ones.
    pub proven_capacity: usize,
    /// The uploads that are not complete, however old.
    pub arriving_count: usize,
    /// The faded count of admissions, as of the latest one, and the time of that.
    admissions: (f64, Instant),
    /// The starts of the arriving uploads within [`ARRIVAL_DURATION`].
    pub arrival_times: BTreeMap<UploadId, Instant>,
    /// When each upload that awaits its verdict became complete.
    pub completion_times: BTreeMap<UploadId, Instant>,
    /// Those within the target time.
    verdict_times: VecDeque<Instant>,
    pub commit_interval: Duration,
    /// When the last refused device was told to return.
    pub last_retry_at: Instant,
}

#[derive(Default)]
pub(super) struct Shares {
    by_id: BTreeMap<ShareId, Share>,
    next_id: ShareId,
}

impl Share {
    /// Counts the uploads in the window. Each that arrives counts with its weight.
    pub fn measure_occupancy(&mut self, now: Instant) -> f64 {
        while let Some(oldest) = self.arrival_times.first_entry()
            && now - *oldest.get() >= ARRIVAL_DURATION
        {
            oldest.remove();
        }
        self.completion_times.len() as f64 + self.arrival_times.len() as f64 * self.arrival_weight
    }

    /// Returns how long the oldest complete upload has awaited its verdict.
    pub fn measure_longest_wait(&self, now: Instant) -> Duration {
        (self.completion_times.values().next()).map_or(Duration::ZERO, |&time| now - time)
    }

    pub fn record_admission(&mut self) {
        self.admissions = (self.count_recent_admissions() + 1.0, Instant::now());
    }

    pub fn record_verdict(&mut self) {
        self.verdict_times.push_back(Instant::now());
    }

    pub fn count_recent_verdicts(&mut self, target: Duration) -> usize {
        let old_count = (self.verdict_times).partition_point(|time| time.elapsed() > target);
        self.verdict_times.drain(..old_count);
        self.verdict_times.len()
    }

    fn count_recent_admissions(&self) -> f64 {
        let (count, counted_at) = self.admissions;
        count * (-counted_at.elapsed().div_duration_f64(ADMISSION_MEMORY)).exp()
    }

    fn count_uploads(&self) -> usize {
        self.arriving_count + self.completion_times.len()
    }
}

impl Shares {
    pub fn add_share(&mut self, upload_size: usize) -> ShareId {
        let share = Share {
            arrival_weight: (ARRIVAL_BYTES / upload_size as f64).min(1.0),
            proven_capacity: (INITIAL_CAPACITY_BYTES / upload_size)
                .clamp(MIN_WINDOW_SIZE, INITIAL_CAPACITY),
            arriving_count: 0,
            admissions: (0.0, Instant::now()),
            arrival_times: BTreeMap::new(),
            completion_times: BTreeMap::new(),
            verdict_times: VecDeque::new(),
            commit_interval: Duration::ZERO,
            last_retry_at: Instant::now(),
        };
        self.next_id += 1;
        self.by_id.insert(self.next_id, share);
        self.next_id
    }

    pub fn remove_share(&mut self, id: ShareId) {
        self.by_id.remove(&id);
    }

    pub fn get_mut(&mut self, id: ShareId) -> &mut Share {
        (self.by_id.get_mut(&id)).expect("a share is removed only with its last reference")
    }

    pub fn count_shares(&self, is_counted: impl Fn(&Share) -> bool) -> usize {
        self.by_id.values().filter(|one| is_counted(one)).count()
    }

    /// Counts the uploads of all tasks in the window.
    pub fn measure_occupancy(&mut self, now: Instant) -> usize {
        let occupancies = (self.by_id.values_mut()).map(|share| share.measure_occupancy(now));
        occupancies.sum::<f64>() as usize
    }

    /// Returns the longest commit interval that a complete upload may wait for.
    pub fn find_max_commit_interval(&self) -> Duration {
        let waiting = (self.by_id.values()).filter(|share| !share.completion_times.is_empty());
        (waiting.map(|share| share.commit_interval).max()).unwrap_or_default()
    }

    /// Whether task `id` is admitted to a full window of `window_size`. That never raises the largest
    /// task's uploads, so the window overflows only while that task's excess drains.
    ///
    /// A task whose uploads take long to send has many in progress at a low rate, so its rate counts too.
    pub fn is_below_equal_share(&mut self, id: ShareId, window_size: usize) -> bool {
        let count_admissions = |share: &Share| share.count_recent_admissions() as usize;
        self.has_less_than_mean(id, window_size, Share::count_uploads)
            || (self.has_less_than_mean(id, usize::MAX, count_admissions)
                && 2.0 * self.get_mut(id).measure_occupancy(Instant::now()) < window_size as f64)
    }

    /// Compares the tasks by `count`, of whose total at most `max_total` is divided.
    fn has_less_than_mean(
        &mut self,
        id: ShareId,
        max_total: usize,
        count: fn(&Share) -> usize,
    ) -> bool {
        let own_count = count(self.get_mut(id));
        let (mut task_count, mut total_count, mut max_count) = (usize::from(own_count == 0), 0, 0);
        for count in self.by_id.values().map(count) {
            task_count += usize::from(count > 0);
            total_count += count;
            max_count = max_count.max(count);
        }
        own_count + 1 < max_count && own_count * task_count < max_total.min(total_count)
    }
}
