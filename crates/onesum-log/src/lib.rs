//! The replicas' decision log: one sequence of commands for all tasks. No I/O, clock or threads.
//!
//! The service does not use this crate yet. `spec/decision-log.md` defines its rules.
//!
//! - A [`Replica`] handles each [`Request`], and replies only through [`Transition::commit`].
//! - A [`Proposer`] decides one [`Command`] on a [`VerifiedState`], or completes an earlier lock.
//! - A [`RecoveryRequest`] creates the first state, or a new one after the loss of a quorum.
//! - A device follows a [`LinkChain`] from its [`TrustAnchor`], and verifies outcomes under it.

mod acceptor;
mod boundary;
mod certified;
mod chain;
mod command;
mod decision;
mod link;
mod message;
mod offer;
mod proposer;
mod record;
mod recovery;
mod replica;
mod roster;
mod state;
mod successor;
mod vote;

pub use acceptor::Acceptor;
pub use boundary::{Boundary, BoundaryProof, OutcomeError, OutcomeProof};
pub use certified::{CertifiedState, StateError, VerifiedState};
pub use chain::{ChainError, LinkChain, TrustAnchor};
pub use command::{Command, CommandError, RosterChange, SeedShare};
pub use decision::{Ack, Ballot, BallotNumber, Confirmation, Lock, Proof, Proposal};
pub use link::{Link, LinkKind, LinkProposal, SignedLink};
pub use message::{Refusal, Reply, Request, Response};
pub use offer::{Attestation, Offer, OfferError, OfferStatement};
pub use proposer::{Call, Decision, Proposer};
pub use record::RecordError;
pub use recovery::{RecoveryBase, RecoveryError, RecoveryRequest};
pub use replica::{Host, Replica, ReplicaConfig, Transition};
pub use roster::{Authorities, ReplicaSet, Roster, RosterError};
pub use state::{
    Descriptor, LinkedOutcome, LogState, MAX_PAYLOAD_SIZE, MAX_TASK_COUNT, Outcome,
    OutcomeCertificate, Payload, ROUNDS_PER_RECOVERY, TaskId, TaskState,
};
pub use successor::{StateVote, Successor};
pub use vote::{Vote, VoteError};
