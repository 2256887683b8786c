//! Whether the process has finished starting or has begun to stop, and why it may not be ready.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use onesum_protocol::api::ErrorCode;
use onesum_state::LedgerMismatch;
use onesum_storage::StoreId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::request_error::RequestError;

#[derive(Default)]
pub(crate) struct Lifecycle {
    /// Cancelled when the process is asked to stop.
    pub draining: CancellationToken,
    is_started: AtomicBool,
    /// Why the process does not finish starting, if its ledger is the cause.
    pub ledger_mismatch: Mutex<Option<LedgerMismatch>>,
}

impl Lifecycle {
    /// Whether the revocations are loaded, and the ledger has been checked against the replicas.
    pub fn is_started(&self) -> bool {
        self.is_started.load(Acquire)
    }

    pub fn mark_started(&self) {
        self.is_started.store(true, Release);
    }
}

/// Why a node takes no new uploads.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Unready {
    #[error("the aggregator is shutting down")]
    Draining,
    #[error("the aggregator is starting")]
    Starting,
    #[error("the aggregator cannot read the ledger")]
    LedgerUnreachable,
    #[error("the aggregator has yet to check the ledger against the enclave replicas")]
    LedgerUnchecked,
    #[error(transparent)]
    LedgerMismatch(LedgerMismatch),
    #[error(
        "the volume of {0} is empty or another store's; mount its own disk, or run `onesum set-store {0}` as the aggregator's log describes"
    )]
    WrongLabel(StoreId),
    #[error("the aggregator cannot write to its storage")]
    StorageFailing,
    #[error(
        "the disk of the aggregator's staging.spill_directory is full, broken or hung; free space there, or repair it and restart the aggregator"
    )]
    SpillFailing,
    #[error("the aggregator reaches fewer than three working enclave replicas")]
    ReplicasUnreachable,
    #[error(
        "the task is halted: {0} of the 4 enclave replicas have no state, because their disks were lost, or restored from a copy; put the original disks back, or run `onesum recover`"
    )]
    QuorumLost(usize),
    #[error(
        "the task is halted: the enclave replicas hold another ratchet than the ledger records; use the ledger with which they ran, or run `onesum recover`"
    )]
    OtherRatchet,
    #[error(
        "{0} enclave replicas started without their state, and do not admit each other. If two were replaced, stop their old processes, create the file predecessor.stopped in the state_directory of one, and restart it; otherwise run `onesum recover`"
    )]
    ReplicasNotAdmitted(usize),
    #[error(
        "the task is halted: {0} enclave replicas run on states that other hosts have since replaced; start the replicas on their latest hosts, or run `onesum recover`"
    )]
    ReplicasReplaced(usize),
    #[error(
        "the enclave replicas have yet to generate their ratchet, which needs all of them up once"
    )]
    AwaitingRatchet,
    #[error(
        "the task is halted: the enclave replicas lack or contradict a certificate from a device, a backup, a store or the ledger, or lack a device's receipt, so the deployment was reverted to a snapshot or started from a copy; run `onesum recover`"
    )]
    RolledBack,
    #[error(
        "the enclave replicas are in an earlier epoch than the ledger; if `onesum recover` is waiting for them, run `onesum permit` on their hosts; if they have lost their state since, the task is halted, so run `onesum recover` and permit only its new epoch; otherwise correct `ledger` and `enclave_urls`"
    )]
    EpochNotPermitted,
    #[error(
        "the task is halted: enclave replicas are in an epoch that the last recovery did not know of, because the ledger and the authority's directory were restored; run `onesum recover` again"
    )]
    EpochForked,
    #[error("the enclave has not announced the open round")]
    NotAnnounced,
}

impl From<Unready> for RequestError {
    fn from(reason: Unready) -> Self {
        Self::new(ErrorCode::Unavailable, reason)
    }
}
