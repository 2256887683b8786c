//! Limits the uploads that await a verdict to as many as the node has shown that it finishes within
//! a target time. By Little's law, none then waits longer, whichever step is the bottleneck. All tasks
//! share those steps, and so one window. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::backlog::{BacklogLimit, MIN_QUEUED_VALIDATION_TIME, UploadId};
use super::outage::{MAX_VALIDATION_GAP, OutageTimer};
use super::shares::{INITIAL_CAPACITY, MIN_WINDOW_SIZE, ShareId, Shares};
use super::target::Target;

/// The minimum while uploads queue at the replicas. A batch of one upload would waste half of their time.
const MIN_QUEUED_WINDOW_SIZE: usize = 2;

/// With this many busy tasks, the queue is what fills each task's batch. A shorter one would lower the capacity.
const MIN_MANY_TASK_COUNT: usize = 4;

/// Tasks below their share may fill the window to this multiple, while another task's excess drains.
const MAX_OVERFLOW_FACTOR: usize = 2;

/// The longest time that a refused device is told to wait.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

pub(super) struct Window {
    target: Target,
    pub shares: Shares,
    /// The most verdicts within one target time, since the last late one.
    capacity: usize,
    pending: BTreeMap<UploadId, PendingUpload>,
    /// Those within the target time.
    verdict_times: VecDeque<Instant>,
    /// The latest verdict before those.
    expired_verdict_at: Option<Instant>,
    /// The upload of the latest late verdict, and the time of that verdict.
    last_late_verdict: Option<(PendingUpload, Instant)>,
    verdict_count: usize,
    abandoned_count: usize,
    last_validation_at: Instant,
    /// The sum of the gaps between two validations that were no outage and no idle time.
    busy_time: Duration,
    validation_count: usize,
    outages: OutageTimer,
    pub backlog: BacklogLimit,
    next_id: UploadId,
}

#[derive(Clone, Copy)]
struct PendingUpload {
    completed_at: Instant,
    earlier_verdict_count: usize,
    earlier_abandoned_count: usize,
    earlier_busy_time: Duration,
    earlier_validation_count: usize,
    earlier_outage_time: Duration,
    /// The wait behind other uploads' validations, once its own has ended.
    queue_time: Option<Duration>,
}

impl Window {
    pub fn new() -> Self {
        Self {
            target: Target::default(),
            shares: Shares::default(),
            capacity: INITIAL_CAPACITY,
            pending: BTreeMap::new(),
            verdict_times: VecDeque::new(),
            expired_verdict_at: None,
            last_late_verdict: None,
            verdict_count: 0,
            abandoned_count: 0,
            last_validation_at: Instant::now(),
            busy_time: Duration::ZERO,
            validation_count: 0,
            outages: OutageTimer::default(),
            backlog: BacklogLimit::new(),
            next_id: 0,
        }
    }

    /// Returns the most uploads of one task that the window takes now.
    pub fn compute_size(&mut self, share_id: ShareId) -> usize {
        let (now, target) = (Instant::now(), &self.target);
        let share = self.shares.get_mut(share_id);
        let size = self.capacity.min(share.proven_capacity);
        // The cause of a late upload may affect no other task.
        if !target.is_late(share.measure_longest_wait(now)) {
            return size;
        }
        // New uploads compete with the late ones for the CPU, so a whole window would double their wait.
        let recent_count = share.count_recent_verdicts(target.get_duration());
        let stalled_count =
            (self.shares).count_shares(|share| target.is_late(share.measure_longest_wait(now)));
        (recent_count / 2).max(size.min(MIN_WINDOW_SIZE).div_ceil(stalled_count))
    }

    pub fn has_room(&mut self, share_id: ShareId) -> bool {
        let now = Instant::now();
        let own_count = self.shares.get_mut(share_id).measure_occupancy(now) as usize;
        let own_size = self.compute_size(share_id);
        let size = self.capacity.max(own_size);
        let total_count = self.shares.measure_occupancy(now);
        if own_count >= own_size || total_count >= size.saturating_mul(MAX_OVERFLOW_FACTOR) {
            return false;
        }
        (total_count < size && (self.backlog).has_room(self.outages.count_active_validations()))
            || self.shares.is_below_equal_share(share_id, size)
    }

    pub fn add_arrival(&mut self, share_id: ShareId) -> UploadId {
        self.next_id += 1;
        let share = self.shares.get_mut(share_id);
        share.arrival_times.insert(self.next_id, Instant::now());
        share.arriving_count += 1;
        share.record_admission();
        self.backlog.add_arrival(self.next_id);
        self.next_id
    }

    pub fn add_complete_upload(
        &mut self,
        share_id: ShareId,
        commit_interval: Duration,
    ) -> UploadId {
        self.next_id += 1;
        let share = self.shares.get_mut(share_id);
        share.completion_times.insert(self.next_id, Instant::now());
        share.commit_interval = commit_interval;
        self.target.commit_interval = self.shares.find_max_commit_interval();
        self.backlog.busy_task_count =
            (self.shares).count_shares(|share| !share.completion_times.is_empty());
        self.outages.start_validation();
        self.backlog.record_complete_upload();
        let upload = PendingUpload {
            completed_at: Instant::now(),
            earlier_verdict_count: self.verdict_count,
            earlier_abandoned_count: self.abandoned_count,
            earlier_busy_time: self.busy_time,
            earlier_validation_count: self.validation_count,
            earlier_outage_time: self.outages.measure_total_time(),
            queue_time: None,
        };
        self.pending.insert(self.next_id, upload);
        self.next_id
    }

    pub fn record_view_age(&mut self, view_age: Duration) {
        if view_age > MAX_VALIDATION_GAP {
            self.outages.discard_gap();
        }
    }

    /// Only the first call for an upload counts.
    pub fn record_validation(&mut self, id: UploadId, min_duration: Duration) {
        let Some(upload) = (self.pending.get_mut(&id)).filter(|upload| upload.queue_time.is_none())
        else {
            return;
        };
        self.validation_count += 1;
        let is_saturated = self.outages.follows_long_gap();
        self.outages.finish_validation(min_duration);
        let gap = std::mem::replace(&mut self.last_validation_at, Instant::now()).elapsed();
        if gap <= MAX_VALIDATION_GAP || is_saturated {
            self.busy_time += gap;
        }
        let wait = (self.busy_time - upload.earlier_busy_time).min(upload.completed_at.elapsed());
        let queue_time = *upload.queue_time.insert(wait.saturating_sub(min_duration));
        let queue_length = self.outages.count_active_validations();
        (self.backlog).record_validation(queue_time, min_duration, queue_length);
    }

    /// Removes an arrival, or a complete upload that has its verdict.
    pub fn remove_upload(&mut self, share_id: ShareId, id: UploadId) {
        let share = self.shares.get_mut(share_id);
        share.arrival_times.remove(&id);
        share.completion_times.remove(&id);
        share.arriving_count -= usize::from(self.backlog.remove_arrival(id));
        self.record_validation(id, Duration::ZERO);
        let Some(upload) = self.pending.remove(&id) else {
            return;
        };
        let latency = self.measure_wait(upload);
        self.verdict_count += 1;
        let upload_count = self.pending.len()
            + (self.verdict_count - upload.earlier_verdict_count)
            + (self.abandoned_count - upload.earlier_abandoned_count);
        let queue_time = upload.queue_time.unwrap_or_default();
        // With a peak count, the window shrank without need.
        let peak_count = (self.target).record_verdict(latency, queue_time, upload_count);
        self.capacity = self.capacity.max(peak_count.unwrap_or(0));
        self.verdict_times.push_back(Instant::now());
        let (recent_count, target) = (self.count_recent_verdicts(), self.target.get_duration());
        // Verdicts come in batches, and the work on the oldest began after the batch before it.
        let work_time =
            (self.expired_verdict_at).map_or(target, |time| time.elapsed().min(target + latency));
        let mut capacity = self.scale_to_target(recent_count, work_time);
        // So small a window shows that the replicas are saturated. It was sized for half of the target.
        let is_late = self.target.is_late(latency)
            || (self.capacity <= MIN_WINDOW_SIZE && queue_time > target / 2);
        if is_late {
            self.last_late_verdict = Some((upload, Instant::now()));
        }
        // A whole queue can get its verdicts at once, although the work on it took much longer.
        if let Some((late_upload, verdict_at)) = self.last_late_verdict
            && verdict_at.elapsed() <= target
        {
            capacity = capacity.min(self.measure_capacity_since(late_upload));
        }
        capacity = match queue_time > latency / 4 {
            true => self.limit_queued_capacity(capacity),
            false => capacity.max(MIN_WINDOW_SIZE),
        };
        if is_late || capacity > self.capacity {
            self.capacity = capacity;
        }
        let share = self.shares.get_mut(share_id);
        share.record_verdict();
        let own_capacity = (capacity.max(peak_count.unwrap_or(0)))
            .saturating_mul(share.count_recent_verdicts(target))
            / recent_count.max(1);
        share.proven_capacity = share.proven_capacity.max(own_capacity);
    }

    /// Removes a complete upload whose round closed during its validation. The close has emptied the
    /// queue before any verdict could be late, so the rate of validations limits the capacity instead.
    pub fn abandon_upload(&mut self, share_id: ShareId, id: UploadId) {
        let completion_times = &mut self.shares.get_mut(share_id).completion_times;
        completion_times.remove(&id);
        let own_count = completion_times.len();
        let Some(upload) = self.pending.remove(&id) else {
            return;
        };
        self.abandoned_count += 1;
        self.outages.cancel_validation();
        // Replicas that have stopped answering show no rate, however many uploads wait for them.
        let busy_time = self.busy_time - upload.earlier_busy_time;
        if busy_time.min(upload.completed_at.elapsed()) < MIN_QUEUED_VALIDATION_TIME {
            return;
        }
        let validation_count = self.validation_count - upload.earlier_validation_count;
        let capacity =
            self.limit_queued_capacity(self.scale_to_target(validation_count, busy_time));
        // Other tasks' uploads stay in the queue, and their verdicts show whether it is too long.
        if own_count > capacity {
            self.capacity = self.capacity.min(capacity);
        }
    }

    /// Returns a refused device's delay. Devices return at the rate of the node's capacity, so
    /// however many wait, their retries do not become the load. Each task with such devices has an
    /// equal part of that rate.
    pub fn schedule_retry(&mut self, share_id: ShareId, max_delay: Duration) -> Duration {
        let now = Instant::now();
        let waiting_count = self.shares.count_shares(|share| share.last_retry_at > now);
        let share = self.shares.get_mut(share_id);
        let task_count = waiting_count + usize::from(share.last_retry_at <= now);
        let capacity = (self.capacity.max(MIN_WINDOW_SIZE) as f64 / task_count as f64)
            .min(share.proven_capacity as f64);
        let delay = (share.last_retry_at.duration_since(now)
            + self.target.get_duration().div_f64(capacity))
        .min(max_delay.min(MAX_RETRY_DELAY));
        share.last_retry_at = now + delay;
        delay
    }

    /// Returns the part of `capacity` that counts while the replicas are saturated, since a burst at
    /// another node can halve this node's share of them.
    fn limit_queued_capacity(&self, capacity: usize) -> usize {
        let limit = match self.backlog.busy_task_count {
            MIN_MANY_TASK_COUNT.. => capacity - capacity / 5,
            _ => capacity / 2,
        };
        limit.max(MIN_QUEUED_WINDOW_SIZE)
    }

    /// Returns the verdicts per target time since `upload` became complete.
    fn measure_capacity_since(&self, upload: PendingUpload) -> usize {
        let verdict_count = self.verdict_count - upload.earlier_verdict_count;
        self.scale_to_target(verdict_count, self.measure_wait(upload))
    }

    /// Returns the time since `upload` became complete, without the outages of the replicas.
    fn measure_wait(&self, upload: PendingUpload) -> Duration {
        let outage_time =
            (self.outages.measure_total_time()).saturating_sub(upload.earlier_outage_time);
        upload.completed_at.elapsed().saturating_sub(outage_time)
    }

    /// Returns the events per target time, if there were `event_count` in `duration`.
    fn scale_to_target(&self, event_count: usize, duration: Duration) -> usize {
        (event_count as f64 * self.target.get_duration().div_duration_f64(duration)) as usize
    }

    fn count_recent_verdicts(&mut self) -> usize {
        let target = self.target.get_duration();
        let old_count = (self.verdict_times).partition_point(|time| time.elapsed() > target);
        let expired_at = self.verdict_times.drain(..old_count).next_back();
        self.expired_verdict_at = expired_at.or(self.expired_verdict_at);
        self.verdict_times.len()
    }
}
