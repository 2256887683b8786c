//! The replicas' decision log: one sequence of commands for all tasks. No I/O, clock or threads.
//!
//! `spec/decision-log.md` defines its rules.
//!
//! - A [`Replica`] handles each [`Request`], and replies only through [`Transition::commit`].
//! - A [`Proposer`] decides one [`Command`] on a [`VerifiedState`], or completes an earlier lock.
//! - A [`RecoveryRequest`] creates the first state, or a new one after the loss of a quorum.
//!
//! What devices verify of it, such as links and outcomes, is in `onesum-protocol`.

mod acceptor;
mod certified;
mod command;
mod decision;
mod message;
mod offer;
mod proposer;
mod record;
mod recovery;
mod replica;
mod state;
mod successor;
mod tasks;

pub use acceptor::Acceptor;
pub use certified::{CertifiedState, StateError, VerifiedState};
pub use command::{Command, CommandError, RosterChange, SeedShare};
pub use decision::{Ack, Ballot, BallotNumber, Confirmation, Lock, Proof, Proposal};
pub use message::{Refusal, Reply, Request, Response};
pub use offer::{Offer, OfferError, OfferStatement};
pub use proposer::{Call, Decision, Proposer};
pub use record::RecordError;
pub use recovery::{BaseExtension, RecoveryBase, RecoveryError, RecoveryRequest};
pub use replica::{Host, Replica, ReplicaConfig, Transition};
pub use state::{LogState, TaskState};
pub use successor::{StateVote, Successor};
pub use tasks::{TaskChangeError, TaskPlan};
