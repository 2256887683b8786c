//! When uploads that keep the minimum rate still lose their slots: only while they may cost a round its floor.
//! No I/O. See `journal/bugs/slow-uploads-shut-out-phones.md`.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use tokio::time::Instant;

/// Preemption starts this fraction of a round after the first refusal, and takes only uploads that need longer.
const ROUND_DIVISOR: u32 = 4;

/// An upload is new until its rate has been measured for this long.
pub(super) const MIN_MEASURED_DURATION: Duration = Duration::from_secs(5);

/// Preemption ends once one slot in this many is free or has a new upload. It takes the uploads that would finish
/// last, so if all devices are slow, the same slots change hands and the other uploads finish.
const SLOT_DIVISOR: usize = 8;

/// The state of one round.
pub(super) struct Preemption {
    pub round: RoundNumber,
    pub has_floor: bool,
    /// `None` before the first refusal.
    due_at: Option<Instant>,
    /// The refusals for lack of a slot, since the last sweep.
    refusal_count: usize,
}

impl Preemption {
    pub fn new(round: RoundNumber) -> Self {
        Self {
            round,
            has_floor: false,
            due_at: None,
            refusal_count: 0,
        }
    }

    pub fn record_refusal(&mut self, round_duration: Duration) {
        (self.due_at)
            .get_or_insert_with(|| Instant::now() + compute_protected_duration(round_duration));
        self.refusal_count += 1;
    }

    /// Returns the refusals since the last call that may each cost another upload its slot.
    pub fn take_due_count(&mut self) -> usize {
        let is_due = !self.has_floor && self.due_at.is_some_and(|time| time <= Instant::now());
        std::mem::take(&mut self.refusal_count) * usize::from(is_due)
    }
}

/// Returns how many of `slot_count` slots preemption may make available to new uploads.
pub(super) fn count_preemptible_slots(slot_count: usize) -> usize {
    // A single slot would otherwise finish no slow upload.
    slot_count.div_ceil(SLOT_DIVISOR).min(slot_count / 2)
}

/// An upload that takes at most this long is never preempted.
pub(super) fn compute_protected_duration(round_duration: Duration) -> Duration {
    round_duration / ROUND_DIVISOR
}
