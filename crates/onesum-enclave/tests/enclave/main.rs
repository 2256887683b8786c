//! The replica's rules around the decision log, against an aggregator that sends anything.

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
