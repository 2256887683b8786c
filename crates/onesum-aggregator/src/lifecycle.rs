//! Whether the process has finished starting or has begun to stop, and why it may not be ready.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use onesum_protocol::api::ErrorCode;
use onesum_state::LedgerMismatch;
use onesum_storage::StoreId;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::request_error::RequestError;

pub(crate) struct Lifecycle {
    /// Cancelled when the process is asked to stop.
    pub draining: CancellationToken,
    started: CancellationToken,
    has_failed: AtomicBool,
    /// Why the process does not finish starting, if its ledger is the cause.
    pub ledger_mismatch: Mutex<Option<LedgerMismatch>>,
}

impl Lifecycle {
    pub fn new(draining: CancellationToken) -> Self {
        Self {
            draining,
            started: CancellationToken::new(),
            has_failed: false.into(),
            ledger_mismatch: Mutex::default(),
        }
    }

    /// Whether the task waits for its restart after a fatal error.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Acquire)
    }

    pub fn set_failed(&self, has_failed: bool) {
        self.has_failed.store(has_failed, Release);
    }

    /// Whether the revocations are loaded, and the ledger has been checked against the replicas.
    pub fn is_started(&self) -> bool {
        self.started.is_cancelled()
    }

    pub fn mark_started(&self) {
        self.started.cancel();
    }

    pub async fn wait_until_started(&self) {
        self.started.cancelled().await;
    }
}

/// Why a node takes no new uploads.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Unready {
    #[error("the aggregator is shutting down")]
    Draining,
    #[error("the aggregator is starting")]
    Starting,
    #[error("the task has failed at this aggregator, and will restart; see the aggregator's log")]
    Failed,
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
    #[error("the aggregator has yet to find the open round's checkpoints in the current stores")]
    StoresUnchecked,
    #[error(
        "the stores have lost a checkpoint or a batch file of the open round; bring back a store that holds it or, if it is lost for good, run `onesum close` and `onesum abort`"
    )]
    CheckpointLost,
    #[error(
        "the disk of the aggregator's staging.spill_directory is full, broken or hung; free space there, or repair it and restart the aggregator"
    )]
    SpillFailing,
    #[error("{0}, or retire a task")]
    MemoryShortage(String),
    #[error("the aggregator reaches no quorum of working enclave replicas")]
    ReplicasUnreachable,
    #[error(
        "the task is halted: {0} enclave replicas are no members of the log, because their disks were lost or restored from a copy, and too few members remain to admit them; put the original disks back, or run `onesum recover`"
    )]
    QuorumLost(usize),
    #[error(
        "the task is halted: {0} enclave replicas run on states that other hosts have since replaced; start the replicas on their latest hosts, or run `onesum recover`"
    )]
    ReplicasReplaced(usize),
    #[error(
        "the task is halted: the enclave replicas hold another chain of links than the ledger, because they serve another ledger, or one of the two was restored; correct `ledger` and `enclave_urls`, or run `onesum recover`"
    )]
    OtherChain,
    #[error(
        "the enclave replicas have yet to sign the genesis, which needs all of them up once, each with its permit; if one has lost its disk or its permit since `onesum init` or `onesum migrate`, run `onesum recover`"
    )]
    AwaitingGenesis,
    #[error(
        "the enclave replicas have yet to sign the ledger's recovery; if `onesum recover` is waiting for them, run `onesum permit` on their hosts; if one has lost its state since, run `onesum recover` again and permit only its new request; otherwise correct `ledger` and `enclave_urls`"
    )]
    AwaitingRecovery,
    #[error(
        "the task is halted: the enclave replicas lack or contradict a certificate from a device, a backup, a store or the ledger, or lack a device's receipt, so the deployment was reverted to a snapshot or started from a copy; run `onesum recover`"
    )]
    RolledBack,
    #[error(
        "the policy has retired the aggregator's receipt key, so devices refuse it; give it the active receipt.key, and restart it"
    )]
    ReceiptKeyRetired,
    #[error("the enclave has not announced the open round")]
    NotAnnounced,
    #[error("the task is retired, and takes no more uploads; its results remain available")]
    Retired,
}

impl From<Unready> for RequestError {
    fn from(reason: Unready) -> Self {
        match reason {
            Unready::Retired => Self::new(ErrorCode::TaskRetired, reason),
            _ => Self::new(ErrorCode::Unavailable, reason),
        }
    }
}
