//! Decides when the open round closes.
//!
//! The ledger holds facts, and the deadline is a function of them. So every node computes the same
//! deadline, and a write whose reply is lost loses nothing. Only `scheduler` does I/O.

mod grid;
mod intake_time;
mod lease;
mod losses;
mod machine;
mod scheduler;
#[cfg(test)]
mod tests;
mod timer;

pub(crate) use grid::estimate_intake_times_ms;
pub(crate) use losses::UploadLosses;
pub(crate) use onesum_state::ledger::get_deadline_ms;
pub(crate) use scheduler::Scheduler;
pub(crate) use timer::RoundTimer;
