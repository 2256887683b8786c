//! How far an upload is behind the lowest rate at which it may hold a contended slot.
//!
//! New bytes reduce the lag, but never below zero, so a fast start does not pay for a later stall.
//! Repeated bytes are not new, except after the first restart at byte 0, which a restarted app makes.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// In bytes per second.
    min_rate: f64,
    /// The time up to which the new bytes have kept `min_rate`.
    on_pace_until: Instant,
    /// The offset from which bytes are new.
    new_offset: usize,
    has_restarted: bool,
}

impl Pace {
    pub fn new(min_rate: f64) -> Self {
        Self {
            min_rate,
            on_pace_until: Instant::now(),
            new_offset: 0,
            has_restarted: false,
        }
    }

    /// Notes a request whose body starts at `offset`.
    pub fn start_request(&mut self, offset: usize) {
        if offset == 0 && self.new_offset > 0 && !self.has_restarted {
            (self.new_offset, self.has_restarted) = (0, true);
        }
    }

    /// Notes that the current request has delivered the bytes before `end_offset`.
    pub fn record_bytes(&mut self, end_offset: usize) {
        let new_bytes = end_offset.saturating_sub(self.new_offset);
        let credit = Duration::from_secs_f64(new_bytes as f64 / self.min_rate);
        self.on_pace_until += credit.min(self.measure_lag());
        self.new_offset += new_bytes;
    }

    pub fn measure_lag(&self) -> Duration {
        self.on_pace_until.elapsed()
    }
}
