//! The rules of the log, one at a time, on the real state machine.

mod commands;
#[path = "../common/mod.rs"]
mod common;
mod devices;
mod joins;
mod migration;
mod policies;
mod proposer;
mod record;
mod recovery;
mod rosters;
mod tasks;
mod voting;
