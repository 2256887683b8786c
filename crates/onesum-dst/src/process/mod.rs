//! A coordinator starts one worker process per group of seeds, and the worker forks once per seed.

mod coordinator;
mod interposition;
mod worker;

pub use coordinator::run_seeds;
pub use worker::{replay_seed, run_large_round, run_worker};
