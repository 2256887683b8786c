//! The replica's rules around the decision log, against an aggregator that sends anything.

#![allow(
    clippy::single_range_in_vec_init,
    reason = "each range is one list of devices"
)]

mod batches;
mod catch_up;
mod common;
mod entries;
mod formats;
mod links;
mod model;
mod releases;
mod repairs;
mod sealing;
mod tasks;
