//! The open round: its announcement, its clock, group commit and receipts.

mod announcer;
mod chain;
mod claims;
mod committer;
mod confirmation;
mod loss;
mod peer_interval;
mod queue;
mod receipts;
mod scheduler;
mod timer;
mod watermark;

pub(crate) use announcer::{Announcements, run_announcer};
pub(crate) use committer::run_committer;
pub(crate) use loss::run_loss_detector;
pub(crate) use queue::CommitQueue;
pub(crate) use receipts::Membership;
pub(crate) use scheduler::run_scheduler;
pub(crate) use timer::IntakeTimer;
#[cfg(test)]
pub(crate) use timer::{ClockStep, IntakeStatus};
#[cfg(test)]
pub(crate) use watermark::Watermark;
pub(crate) use watermark::Watermarks;
