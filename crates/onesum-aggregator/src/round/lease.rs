//! Decides which process writes the clock record. It knows nothing of deadlines.
//!
//! The record's last writer holds the lease. Every write requires the record's version, so two
//! processes that both believe that they hold it cost only a conflict.

use std::time::Duration;

use onesum_state::ledger::{ProcessId, RoundTimerRecord};
use tokio::time::Instant;

/// The leader writes the clock this long after the poll that showed its last write: twice a second.
const RENEWAL_DELAY: Duration = Duration::from_millis(400);

/// Another process takes the lease once the clock has not changed for this long.
const LEASE_TIMEOUT: Duration = Duration::from_millis(1_500);

/// A process that has never seen it renewed waits this long instead, so that one which was running
/// beside the last leader comes first.
const RESTART_LEASE_TIMEOUT: Duration = Duration::from_millis(2_500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaseState {
    /// This process holds the lease.
    Held { is_renewal_due: bool },
    /// No process holds it, as after an operator's close.
    Vacant,
    /// Another process holds it.
    Foreign,
    /// Its holder has stopped renewing it.
    Expired,
    /// It has not been renewed since this process started, but another process may yet do that.
    Unknown,
    /// No process that ran beside its holder has taken it, so all of them have restarted.
    Abandoned,
}

#[derive(Default)]
pub(super) struct LeaseObserver {
    /// The latest record, and when this process first read it.
    last_change: Option<(RoundTimerRecord, Instant)>,
    change_count: u64,
    /// The record in the view after this process's last write, and the end of that write.
    last_write: Option<(RoundTimerRecord, Instant)>,
}

impl LeaseObserver {
    /// Takes the clock record as it was at the end of a write, which is a poll before its observation.
    pub fn observe_write(&mut self, now: Instant, clock: &RoundTimerRecord) {
        self.last_write = Some((*clock, now));
    }

    /// Returns the ticks between `clock`, which was the last observation, and a record computed at `now`.
    pub fn count_ticks(&self, now: Instant, clock: &RoundTimerRecord) -> u64 {
        ([self.last_change, self.last_write].into_iter().flatten())
            .filter(|(seen, _)| seen == clock)
            .map(|(_, seen_at)| (now - seen_at).as_millis() as u64)
            .fold(1, u64::max)
    }

    /// Takes the clock record as `process` read it at `now`.
    pub fn observe_clock(
        &mut self,
        now: Instant,
        process: ProcessId,
        clock: &RoundTimerRecord,
    ) -> LeaseState {
        let has_changed = self
            .last_change
            .take_if(|(last, _)| last != clock)
            .is_some();
        self.change_count += u64::from(has_changed);
        // One change proves nothing: a write that was in flight can apply after its writer has died.
        let has_seen_renewal = self.change_count > 1;
        let age = now - self.last_change.get_or_insert((*clock, now)).1;
        match clock.leader {
            None => LeaseState::Vacant,
            Some(leader) if leader == process => LeaseState::Held {
                is_renewal_due: age >= RENEWAL_DELAY,
            },
            Some(_) if has_seen_renewal && age < LEASE_TIMEOUT => LeaseState::Foreign,
            Some(_) if has_seen_renewal => LeaseState::Expired,
            Some(_) if age < RESTART_LEASE_TIMEOUT => LeaseState::Unknown,
            Some(_) => LeaseState::Abandoned,
        }
    }
}
