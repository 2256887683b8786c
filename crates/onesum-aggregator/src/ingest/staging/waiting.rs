//! The devices that were refused a slot, so that later arrivals cannot overtake one for a whole round.
//!
//! Most refused devices go to another node. So a slot is kept free only for one that keeps returning.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use onesum_protocol::{DeviceId, RoundNumber};
use tokio::time::Instant;

pub(super) type UploadKey = (RoundNumber, DeviceId);

/// A device at the front gets a reservation once its refusals span this time.
const MIN_WAIT: Duration = Duration::from_secs(5);

/// A device leaves the front this long after its last request. It keeps its rank for the round.
const FRONT_LIFETIME: Duration = Duration::from_secs(10);

/// At most one slot in this many is reserved.
const RESERVED_DIVISOR: usize = 32;

#[derive(Default)]
pub(super) struct WaitingDevices {
    /// The times of each device's first and last refusal.
    refusal_times: HashMap<UploadKey, (Instant, Instant)>,
    /// The longest waits among the devices that were refused lately, each with its start.
    front: BTreeSet<(Instant, UploadKey)>,
}

impl WaitingDevices {
    pub fn record_refusal(&mut self, key: UploadKey, slot_count: usize) {
        let now = Instant::now();
        let (first, last) = self.refusal_times.entry(key).or_insert((now, now));
        *last = now;
        self.front.insert((*first, key));
        while self.front.len() > slot_count.div_ceil(RESERVED_DIVISOR) {
            self.front.pop_last();
        }
    }

    pub fn record_admission(&mut self, key: UploadKey) {
        if let Some((first, _)) = self.refusal_times.remove(&key) {
            self.front.remove(&(first, key));
        }
    }

    /// Whether `key` has a reservation, or gets one if it keeps returning.
    pub fn is_at_front(&self, key: UploadKey) -> bool {
        (self.refusal_times.get(&key)).is_some_and(|&(first, _)| self.front.contains(&(first, key)))
    }

    /// Counts the free slots that `key` must leave to devices that were refused before it.
    pub fn count_reservations_before(&self, key: UploadKey) -> usize {
        let rank = self.refusal_times.get(&key).map(|&(first, _)| (first, key));
        (self.front.iter())
            .take_while(|&&other| rank.is_none_or(|rank| other < rank))
            .filter_map(|(_, other)| self.refusal_times.get(other))
            .filter(|&&(first, last)| last - first >= MIN_WAIT)
            .count()
    }

    /// Forgets the rounds before `open_round`, and takes the devices that have left from the front.
    pub fn remove_expired(&mut self, open_round: RoundNumber) {
        (self.refusal_times).retain(|&(round, _), _| round >= open_round);
        self.front.retain(|(_, key)| {
            (self.refusal_times.get(key)).is_some_and(|(_, last)| last.elapsed() < FRONT_LIFETIME)
        });
    }
}
