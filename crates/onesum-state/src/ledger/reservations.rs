//! What the trainer asks of a round, and what the nodes have promised to the devices that checked in.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, RoundPlan};

use super::records::{ProcessId, RoundTimerRecord};

/// The reservations of one round. A node grants one only after its share covers it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservations {
    /// The selection threshold at the first request. Check-ins offer at least this rate until the
    /// demand is measured.
    pub sample_ppm: u32,
    /// Each process writes only its own share. That of a stopped process stays.
    pub shares: BTreeMap<ProcessId, ReservationShare>,
}

impl Document for Reservations {
    const NAME: &'static str = "reservation record";
    const MAGIC: [u8; 4] = *b"1SLV";
}

/// One process's part of [`Reservations`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReservationShare {
    /// The reservations that it has granted, or may grant without another write.
    pub grant_count: u32,
    /// The devices below `sample_ppm` that have sent it a request, whatever the answer.
    pub sample_count: u32,
    /// The end of its latest upload window.
    pub hold: Hold,
}

/// A time before which a round must not close. It has two coordinates, since an earlier round can end
/// early, which shortens the wait for an offset, or late, which uses up a device's sleep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// In the intake time of all rounds: see [`RoundTimerRecord::start_ms`].
    pub task_time_ms: u64,
    /// In the round's own intake time.
    pub round_time_ms: u64,
}

impl Hold {
    /// Returns the earliest hold that covers both.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            task_time_ms: self.task_time_ms.max(other.task_time_ms),
            round_time_ms: self.round_time_ms.max(other.round_time_ms),
        }
    }

    /// Returns the earliest deadline of the round, once it has opened with `clock`.
    pub fn compute_deadline_ms(self, clock: &RoundTimerRecord) -> u64 {
        (self.task_time_ms.saturating_sub(clock.start_ms)).max(self.round_time_ms)
    }
}

/// The trainer's plan of a round.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct PlanRecord(pub RoundPlan);

impl Document for PlanRecord {
    const NAME: &'static str = "plan record";
    const MAGIC: [u8; 4] = *b"1SLJ";
}
