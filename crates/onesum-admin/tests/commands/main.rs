//! The commands, on a ledger, volumes and replicas in memory.

mod activation;
mod chain_limit;
mod concurrency;
mod crashes;
mod harness;
mod marks;
mod policies;
mod recovery;
mod volumes;
