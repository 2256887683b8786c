//! The devices that were refused a slot, so that later arrivals cannot overtake one for a whole round.
//!
//! Most refused devices go to another node. So a slot is kept free only for one that keeps returning.

use std::collections::HashMap;
use std::time::Duration;

use onesum_protocol::{DeviceId, RoundNumber};
use tokio::time::Instant;

pub(super) type UploadKey = (RoundNumber, DeviceId);

/// A device gets a reservation once its refusals span this time.
const MIN_WAIT: Duration = Duration::from_secs(5);

/// A reservation ends this long after the device's last request. It keeps its rank for the round.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(10);

/// At most one slot in this many is reserved.
const RESERVED_DIVISOR: usize = 32;

#[derive(Default)]
pub(super) struct WaitingDevices {
    /// The times of each device's first and last refusal.
    refusal_times: HashMap<UploadKey, (Instant, Instant)>,
    /// Each with the time of its first refusal, in that order.
    reservations: Vec<(Instant, UploadKey)>,
}

impl WaitingDevices {
    pub fn record_refusal(&mut self, key: UploadKey) {
        let now = Instant::now();
        self.refusal_times.entry(key).or_insert((now, now)).1 = now;
    }

    pub fn record_admission(&mut self, key: UploadKey) {
        if self.refusal_times.remove(&key).is_some() {
            self.reservations.retain(|&(_, other)| other != key);
        }
    }

    /// Counts the free slots that `key` must leave to devices that were refused before it.
    pub fn count_reservations_before(&self, key: UploadKey) -> usize {
        match self.refusal_times.get(&key) {
            Some(&(first, _)) => (self.reservations).partition_point(|&other| other < (first, key)),
            None => self.reservations.len(),
        }
    }

    /// Forgets the rounds before `open_round`, and gives the reservations to the longest waits.
    pub fn assign_reservations(&mut self, open_round: RoundNumber, slot_count: usize) {
        (self.refusal_times).retain(|&(round, _), _| round >= open_round);
        self.reservations = (self.refusal_times.iter())
            .filter(|&(_, &(first, last))| {
                last - first >= MIN_WAIT && last.elapsed() < RESERVATION_LIFETIME
            })
            .map(|(&key, &(first, _))| (first, key))
            .collect();
        self.reservations.sort_unstable();
        (self.reservations).truncate(slot_count.div_ceil(RESERVED_DIVISOR));
    }
}
