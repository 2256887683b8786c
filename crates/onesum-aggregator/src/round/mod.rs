//! Decides how many devices a round selects, and when it closes.
//!
//! The ledger holds facts, and the deadline is a function of them. So every node computes the same
//! deadline, and a write whose reply is lost loses nothing. Only `scheduler` does I/O.

mod cohort;
#[cfg(test)]
mod fleet_tests;
mod grants;
mod grid;
mod intake_time;
mod lease;
mod losses;
mod machine;
mod offers;
mod scheduler;
#[cfg(test)]
mod tests;
mod ticks;
mod timer;

pub(crate) use grants::{GrantDecision, GrantRequest, Grants};
pub(crate) use losses::UploadLosses;
pub(crate) use machine::compute_closing_time_ms;
pub(crate) use offers::{Offer, Timetable};
pub(crate) use onesum_state::ledger::get_deadline_ms;
pub(crate) use scheduler::Scheduler;
pub(crate) use timer::RoundTimer;
