//! The aggregator's client of the enclave replicas.
//!
//! Each method of [`Quorum`] makes one bounded attempt, which the caller may repeat or cancel. It
//! verifies each reply, and returns as soon as enough replicas have answered: one slow, dead or
//! lying replica costs little time and changes no result.
//!
//! | Modules | Job |
//! |---|---|
//! | `link`, `connection`, `quorum`, `gather` | Calls to one replica, and to all |
//! | `state`, `proposer` | The latest state of the decision log, and the decision of one command |
//! | `link_request`, `joins` | Changes of the members |
//! | `status`, `catch_up`, `confirmation`, `watermark`, `inspection` | What each replica holds beside the log |
//! | `announcement`, `certification`, `tally`, `balancer`, `slots` | A round's intake |
//! | `batches`, `feed`, `repair`, `forwarding` | Giving each replica its members' seeds |
//! | `release`, `outcome` | A round's end |

mod announcement;
mod balancer;
mod batches;
mod catch_up;
mod certification;
mod confirmation;
mod connection;
mod decision_queue;
mod error;
mod feed;
mod forwarding;
mod gather;
mod inspection;
mod joins;
mod link;
mod link_request;
mod outcome;
mod proposer;
mod quorum;
mod release;
mod repair;
mod slots;
mod state;
mod status;
mod tally;
mod tasks;
#[cfg(feature = "testing")]
pub mod testing;
mod watermark;

pub use balancer::BatchSlot;
pub use batches::{BatchSource, RoundMembers, SharedMembers, SourceError, StoredBatch};
pub use certification::{BatchRejection, Certification};
pub use error::{QuorumError, ReplicaError};
pub use inspection::ReplicaRecords;
pub use link::{HttpLink, LinkError, LinkReply, ReplicaLink};
pub use link_request::LinkRequest;
pub use onesum_enclave::message::{
    Exclusion, LedgerMark, MAX_CREATED_MARK_BYTES, MAX_LEDGER_MARK_BYTES, Refusal, Status,
    Watermark,
};
pub use onesum_log::{
    BaseExtension, CertifiedState, CommandError, RecoveryBase, TaskChangeError, TaskPlan,
    VerifiedState,
};
pub use quorum::Quorum;
pub use release::ReleasedSums;
pub use status::ReplicaState;
pub use watermark::SwapReply;
