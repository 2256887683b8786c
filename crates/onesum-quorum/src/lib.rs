//! The aggregator's client of the enclave replicas.
//!
//! Each method of [`Quorum`] makes one bounded attempt, which the caller may repeat or cancel. It
//! asks all four replicas at once, catches up those that need it, verifies each reply, and returns
//! as soon as enough have answered: one slow or dead replica adds no delay. A validation query
//! needs only one replica.

mod catch_up;
mod confirmation;
mod decisions;
mod epoch_entry;
mod error;
mod feed;
mod fencing;
mod gather;
mod generation;
mod inspection;
mod link;
mod proposer;
mod quorum;
mod status;
#[cfg(feature = "testing")]
pub mod testing;
mod validation;
mod watermark;

pub use error::{QuorumError, ReplicaError};
pub use feed::SharedMembers;
pub use inspection::ReplicaRecords;
pub use link::{HttpLink, LinkError, LinkReply, ReplicaLink};
pub use onesum_enclave::message::{
    Exclusion, LedgerMark, MAX_LEDGER_MARK_BYTES, Refusal, Watermark,
};
pub use quorum::Quorum;
pub use status::ReplicaState;
