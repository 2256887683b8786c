//! Which devices are revoked, as a value that a ledger and a backup can merge in any order.
//!
//! Each device has one *decision*: the latest `onesum revoke` or `onesum revoke --undo` that named it.
//! A merge keeps the later of two, and the revocation if their order is unknown. A [`CommandHistory`] says which
//! commands they include. The replicas hold a copy of that, so a ledger that lacks one is noticed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DeviceId, Digest, Document, RoundNumber};

/// The earlier builds began each epoch after a multiple of this, and some stored only a round.
const OLD_ROUND_BLOCK_SIZE: u64 = 1_000_000;

/// Orders the decisions about one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DecisionVersion {
    /// An earlier build made the decision.
    Migrated {
        /// The epoch in which the decision was in force.
        epoch: u64,
        /// The number of commands after which it was in force.
        command_count: u64,
    },
    /// A command made the decision. The clock matters only for commands of which neither ledger had
    /// the other, as in two copies of a deployment. The epochs of two copies have no order either.
    Command {
        /// The `recovery_count` of the command's epoch.
        epoch: u64,
        /// Exceeds every one that the ledger had, and is at least the Unix time in microseconds.
        sequence: u64,
    },
}

impl Default for DecisionVersion {
    fn default() -> Self {
        Self::from_command_count(RoundNumber::FIRST, 0)
    }
}

impl DecisionVersion {
    /// Returns the version of what an earlier build held at `pending_round`.
    pub fn from_command_count(pending_round: RoundNumber, command_count: u64) -> Self {
        Self::Migrated {
            epoch: pending_round.0 / OLD_ROUND_BLOCK_SIZE,
            command_count,
        }
    }

    /// Returns a later version, for a command in `epoch` at `unix_time`.
    pub fn advance_to(self, epoch: u64, unix_time: Duration) -> Self {
        let sequence = unix_time.as_micros() as u64;
        let successor = match self {
            Self::Migrated { .. } => self,
            Self::Command { epoch, sequence } => Self::Command {
                epoch,
                sequence: sequence.saturating_add(1),
            },
        };
        successor.join(Self::Command { epoch, sequence })
    }

    /// Returns the least version whose epoch and sequence are at least those of both.
    pub fn join(self, other: Self) -> Self {
        match (self.max(other), self.min(other)) {
            (
                Self::Command { epoch, sequence },
                Self::Command {
                    sequence: other, ..
                },
            ) => Self::Command {
                epoch,
                sequence: sequence.max(other),
            },
            (later, _) => later,
        }
    }
}

/// The latest revocation or reinstatement of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevocationRecord {
    /// When the decision was made.
    pub version: DecisionVersion,
    /// `false` for a reinstatement.
    pub is_revoked: bool,
}

impl RevocationRecord {
    /// Returns the later one. If the versions are equal, or if the epochs and the sequences disagree,
    /// the result revokes the device if either does.
    fn merge(self, other: Self) -> Self {
        let version = self.version.join(other.version);
        match (self.version == version, other.version == version) {
            (true, false) => self,
            (false, true) => other,
            _ => Self {
                version,
                is_revoked: self.is_revoked || other.is_revoked,
            },
        }
    }
}

impl Document for DecisionVersion {
    const NAME: &'static str = "decision version";
    const MAGIC: [u8; 4] = *b"1SLD";
}

/// Release 0.3 deleted a revocation to undo it. This shows that a migrated ledger had had all commands
/// of `epoch` up to `command_count`, so that it lacks their devices only because they were reinstated.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Baseline {
    /// The `epoch` and `command_count` of the migrated ledger.
    pub version: DecisionVersion,
    /// The first bytes of the ids that its commands had named.
    pub shards: BTreeSet<u8>,
}

impl Baseline {
    /// Returns the reinstatement that superseded `decision`, given that the ledger lacks `device_id`.
    fn infer_reinstatement(
        &self,
        device_id: DeviceId,
        decision: RevocationRecord,
    ) -> Option<RevocationRecord> {
        let DecisionVersion::Migrated { epoch, .. } = self.version else {
            return None;
        };
        // A count of 0 is that of release 0.2, whose lost commands nothing noticed.
        let first = DecisionVersion::Migrated {
            epoch,
            command_count: 1,
        };
        let is_superseded = (first..self.version).contains(&decision.version)
            && self.shards.contains(&device_id.0[0]);
        is_superseded.then_some(RevocationRecord {
            version: self.version,
            is_revoked: false,
        })
    }
}

/// The revocations and reinstatements that a ledger or a backup holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decisions {
    /// The latest decision about each device that has one.
    pub devices: BTreeMap<DeviceId, RevocationRecord>,
    /// What the ledger of an earlier release showed at its migration.
    pub baseline: Option<Baseline>,
    /// What a backup of release 0.3 shows about the ledger that it is merged with. It is not kept, since
    /// that backup may have followed an accepted loss, which another backup can still make up for.
    #[borsh(skip)]
    pub unverified_baseline: Option<Baseline>,
}

impl Decisions {
    /// Takes each device's later decision.
    pub fn merge(&self, other: &Self) -> Self {
        let mut devices = BTreeMap::new();
        for (own, other) in [(self, other), (other, self)] {
            for (&device_id, &decision) in &own.devices {
                let mut baselines = other.baseline.iter().chain(&other.unverified_baseline);
                let rival = (other.devices.get(&device_id).copied()).or_else(|| {
                    baselines.find_map(|one| one.infer_reinstatement(device_id, decision))
                });
                devices.insert(device_id, decision.merge(rival.unwrap_or(decision)));
            }
        }
        Self {
            devices,
            baseline: self.baseline.clone().max(other.baseline.clone()),
            unverified_baseline: None,
        }
    }

    /// Whether the latest decision about `device_id` is a revocation.
    pub fn is_revoked(&self, device_id: DeviceId) -> bool {
        (self.devices.get(&device_id)).is_some_and(|decision| decision.is_revoked)
    }

    /// Lists them in ascending order.
    pub fn list_revoked_devices(&self) -> Vec<DeviceId> {
        let revoked = (self.devices.iter()).filter(|(_, decision)| decision.is_revoked);
        revoked.map(|(&device_id, _)| device_id).collect()
    }
}

/// The revoke commands that a ledger or a backup includes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommandHistory {
    /// By epoch. A command is added only to a ledger that has all earlier ones of its epoch, but a
    /// recovery can lose those of earlier epochs.
    epochs: BTreeMap<u64, EpochCommands>,
    /// The commands of the builds that counted them across epochs.
    pub migrated_count: u64,
    /// The digest of the devices that a release before 0.3 revoked, without counting its commands.
    /// Only a ledger with all of them counted a first command.
    pub uncounted_digest: Option<Digest>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
struct EpochCommands {
    last_sequence: u64,
    /// Only for messages. A command that was never acknowledged can share its count with a later one.
    count: u64,
}

impl CommandHistory {
    /// Returns the history of an earlier build.
    pub fn from_count(migrated_count: u64, uncounted_digest: Option<Digest>) -> Self {
        Self {
            epochs: BTreeMap::new(),
            migrated_count,
            uncounted_digest,
        }
    }

    /// Gives a history of no counted command the digest of the revoked devices in `decisions`.
    pub fn record_uncounted_devices(&mut self, decisions: &Decisions) {
        if self.migrated_count == 0 {
            self.uncounted_digest = hash_revoked_devices(&decisions.list_revoked_devices());
        }
    }

    /// Returns the version of the latest command, or the default if there is none.
    pub fn find_last_version(&self) -> DecisionVersion {
        let versions = self.epochs.iter().map(|(&epoch, commands)| {
            let sequence = commands.last_sequence;
            DecisionVersion::Command { epoch, sequence }
        });
        versions.fold(Default::default(), DecisionVersion::join)
    }

    /// Adds a command whose `version` is later than [`Self::find_last_version`].
    pub fn add_command(&mut self, version: DecisionVersion) {
        if let DecisionVersion::Command { epoch, sequence } = version {
            let commands = self.epochs.entry(epoch).or_default();
            commands.last_sequence = sequence;
            commands.count = commands.count.saturating_add(1);
        }
    }

    /// Adds the commands of `other`. Of two digests it keeps its own.
    pub fn merge(&mut self, other: &Self) {
        for (&epoch, &commands) in &other.epochs {
            let own = self.epochs.entry(epoch).or_default();
            *own = commands.max(*own);
        }
        self.migrated_count = self.migrated_count.max(other.migrated_count);
        self.uncounted_digest = self.uncounted_digest.or(other.uncounted_digest);
    }

    /// Counts the commands of `other` that this history lacks. The uncounted ones count as one.
    pub fn count_lost_commands(&self, other: &Self) -> u64 {
        let lacks_uncounted = self.migrated_count == 0
            && other.uncounted_digest.is_some()
            && other.uncounted_digest != self.uncounted_digest;
        let lost_counts = other.epochs.iter().filter_map(|(epoch, commands)| {
            let own = self.epochs.get(epoch).copied().unwrap_or_default();
            (own.last_sequence < commands.last_sequence)
                .then(|| commands.count.saturating_sub(own.count).max(1))
        });
        (lost_counts.chain([u64::from(lacks_uncounted)])).fold(
            other.migrated_count.saturating_sub(self.migrated_count),
            u64::saturating_add,
        )
    }
}

/// Returns the digest of `device_ids`, which are in ascending order, or `None` if there are none.
pub fn hash_revoked_devices(device_ids: &[DeviceId]) -> Option<Digest> {
    (!device_ids.is_empty())
        .then(|| Digest::hash_in_context("onesum v2 revoked devices", &device_ids))
}
