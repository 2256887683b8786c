//! The bounds, faults and rule changes of one model check.

/// A fault. Its parameter is a replica index, and it affects that index's newest process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process ends, and an empty one starts.
    LoseDisk(u8),
    /// A process starts on a file copy, and so is empty. The original keeps running.
    CopyDisk(u8),
    /// Like `CopyDisk`, but the host does not detect the copy, so the record is restored.
    CloneVolume(u8),
    /// Every process restarts from its record.
    RestartAll,
}

/// A rule that a negative control removes. The state machine has no switch for any of them, so the
/// model uses its knowledge of the keys to produce what the weaker rule would accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A replica that loses its disk keeps its ballot key.
    DerivedBallotKey,
    /// A restart erases the votes, and keeps the ballot key.
    VolatileVotes,
    /// A restart erases the ballot key.
    VolatileBallotKey,
    /// A removed member's acknowledgements count for its index.
    NoMembershipCheck,
    /// A lock decides the command.
    NoHoldPhase,
    /// The offer of a process that has ended is valid in later states.
    ReplayableOffer,
    /// Every host permits whatever the owners sign.
    NoPermit,
}

/// A roster that the owners have signed. Its new replicas run from the start.
#[derive(Clone, Copy, Debug)]
pub struct RosterPlan {
    /// The platform generation of each index.
    pub generations: &'static [u8],
    /// Whether the new replicas are hostile, in which case no administrator writes a permit.
    pub is_hostile: bool,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub replica_count: u8,
    /// Whether replica 0 signs every statement. It does not answer in the progress check.
    pub has_hostile_replica: bool,
    /// They occur in this order, each at any step.
    pub faults: Vec<Fault>,
    /// Whether a disk is lost only while a healthy quorum remains. Progress must then need no recovery.
    pub limits_disk_losses: bool,
    /// The limit on the recoveries that the aggregator completes. All have `recovery_count` 1, and
    /// the administrators permit each of them.
    pub max_recovery_attempts: u8,
    pub roster_plan: Option<RosterPlan>,
    /// Whether the log starts with a delegate's active task and its ended one, whose commands compete too.
    pub has_created_tasks: bool,
    /// Whether each acknowledgement and adoption is a step. Otherwise a quorum acts in one step.
    pub has_single_acks: bool,
    /// The aggregator uses the ballots below this bound.
    pub ballot_count: u8,
    /// The aggregator proposes at this many log indexes.
    pub index_count: u64,
    pub weakening: Option<Weakening>,
}

impl Scenario {
    pub fn has_weakening(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}
