//! Measures the outages of the replicas, which delay verdicts but say nothing about capacity. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// Any further time without the end of a validation is an outage of the replicas, not a queue, unless
/// such gaps follow one another. Saturated replicas answer for a whole batch at once, and then for none.
pub(super) const MAX_VALIDATION_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OutageTimer {
    active_validation_count: usize,
    /// Since when the node has awaited the end of any validation.
    gap_start: Option<Instant>,
    /// What a validation took at idle replicas before this gap.
    min_duration: Duration,
    /// The outages in all earlier gaps.
    earlier_time: Duration,
    /// The end of the latest gap that was long enough for an outage.
    long_gap_end: Option<Instant>,
}

impl OutageTimer {
    /// Returns the sum of all outages so far, with one that is in progress.
    pub fn measure_total_time(&self) -> Duration {
        match self.follows_long_gap() {
            true => self.earlier_time,
            false => self.earlier_time + self.measure_excess_gap(),
        }
    }

    fn measure_excess_gap(&self) -> Duration {
        let gap = (self.gap_start).map_or(Duration::ZERO, |start| start.elapsed());
        gap.saturating_sub(self.min_duration.saturating_add(MAX_VALIDATION_GAP))
    }

    /// Whether the current gap began soon after one that was long enough for an outage.
    pub fn follows_long_gap(&self) -> bool {
        (self.gap_start.zip(self.long_gap_end))
            .is_some_and(|(start, end)| start <= end + MAX_VALIDATION_GAP)
    }

    pub fn count_active_validations(&self) -> usize {
        self.active_validation_count
    }

    pub fn start_validation(&mut self) {
        self.active_validation_count += 1;
        self.gap_start.get_or_insert_with(Instant::now);
    }

    /// `min_duration` is what a validation takes at idle replicas.
    pub fn finish_validation(&mut self, min_duration: Duration) {
        self.active_validation_count -= 1;
        self.earlier_time = self.measure_total_time();
        if !self.measure_excess_gap().is_zero() {
            self.long_gap_end = Some(Instant::now());
        }
        self.gap_start = (self.active_validation_count > 0).then(Instant::now);
        self.min_duration = min_duration;
    }

    /// Notes that this node's own link or CPU explains the current gap, which is then no outage.
    pub fn discard_gap(&mut self) {
        self.gap_start = self.gap_start.map(|_| Instant::now());
    }

    /// The gap goes on, since uploads that await their commit need the replicas too.
    pub fn cancel_validation(&mut self) {
        self.active_validation_count -= 1;
    }
}
