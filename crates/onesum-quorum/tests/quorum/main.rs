//! The quorum client against in-process replicas with faults.
//!
//! Tokio's clock is paused, so it advances only when every task is waiting for a timeout.

mod announcements;
mod balancing;
mod certification;
mod decisions;
mod genesis;
mod harness;
mod joins;
mod recoveries;
mod repairs;
mod rosters;
mod rounds;
mod tasks;
mod watermarks;
