//! The faults that a plan can hold.

use std::time::Duration;

use super::{Action, Script, Trigger};
use crate::network::{Host, Rule};

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub start: Trigger,
    pub duration: Duration,
}

/// A rollback restores the disk as it was at `snapshot`, or an empty disk if that is `None`.
#[derive(Clone, Debug)]
pub enum FaultKind {
    Rule(Rule),
    /// The rule never ends.
    PermanentRule(Rule),
    CrashLoop {
        aggregator_index: usize,
        uptime: Duration,
    },
    OperatorClose,
    /// The owners add a measurement to the roster.
    RosterChange,
    /// A proposer asks for votes against the pending round's release or outcome, in ever later ballots.
    RivalProposer,
    /// An attacker replays requests, and shows false chains to every party.
    Forger {
        hostile_index: usize,
    },
    StoreRollback {
        store_index: usize,
        snapshot: Option<Trigger>,
    },
    ReplicaRollback {
        replica_index: usize,
        snapshot: Option<Trigger>,
        /// Whether its host notices the old state, so that the replica gets a new ballot key.
        is_detected: bool,
    },
    /// The replicas' hosts lose their memory, as do `other_hosts`. No disk is reverted.
    Reboot {
        replica_indexes: Vec<usize>,
        other_hosts: Vec<Host>,
    },
    /// A second instance runs beside the replica. Then one of the two is removed.
    ReplicaClone {
        replica_index: usize,
        disk: CloneDisk,
        keeps_original: bool,
    },
    /// The storage is down for the fault's duration, which can be zero.
    StorageRollback {
        restore: Restore,
        snapshot: Option<Trigger>,
    },
    SiteLoss(SiteLoss),
    /// The aggregator restarts on a copy of the ledger, while the others use the original.
    ForkedLedger {
        aggregator_index: usize,
        snapshot: Option<Trigger>,
        /// Whether the copy replaces the original. If not, the aggregator returns to that at the end.
        is_adopted: bool,
    },
    /// The operator revokes devices, the ledger is restored to before that, and the devices upload.
    LostRevocation(Restore),
    OperatorScript(Script),
}

/// Storage is restored to its state at the fault's start, and replicas lose their state meanwhile.
#[derive(Clone, Debug)]
pub struct SiteLoss {
    /// The rule between the snapshot and the loss. It leaves the new watermarks on few replicas.
    pub first_partition: (Rule, Duration),
    /// The replicas of each set are lost at once, when those of the set before have caught up.
    pub lost_replica_sets: Vec<Vec<usize>>,
    pub replica_disk: ReplicaDisk,
    pub restore: Restore,
    /// The rule after the restore, for the fault's duration. It can hide the remaining watermarks.
    pub second_partition: Rule,
}

/// What a second instance of a replica starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloneDisk {
    Empty,
    /// The instance notices the copy, and gets a new ballot key.
    FileCopy,
    /// The two instances share one ballot key.
    BlockCopy,
}

/// Where a lost replica starts again, without a state.
#[derive(Clone, Copy, Debug)]
pub enum ReplicaDisk {
    SameHost,
    NewHost,
}

#[derive(Clone, Copy, Debug)]
pub struct Restore {
    pub scope: StorageScope,
    pub stops_aggregators: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum StorageScope {
    Ledger,
    AllStores,
    LedgerAndStores,
}

impl FaultKind {
    /// Whether the fault can lose every copy of a result.
    pub(super) fn restores_stores(&self) -> bool {
        match self {
            Self::StorageRollback { restore, .. } | Self::SiteLoss(SiteLoss { restore, .. }) => {
                restore.scope.includes_stores()
            }
            Self::OperatorScript(script) => {
                (script.actions.iter()).any(|action| matches!(action, Action::LoseStorage))
            }
            _ => false,
        }
    }
}

impl StorageScope {
    pub fn includes_ledger(self) -> bool {
        self != Self::AllStores
    }

    pub fn includes_stores(self) -> bool {
        self != Self::Ledger
    }
}
