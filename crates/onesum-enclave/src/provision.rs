//! What a replica starts from, and how it opens its stored state.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_log::{CertifiedState, ReplicaConfig};
use onesum_protocol::{
    Authorities, Digest, EpochChain, PublicKey, Task, TaskParameters, Trust, TrustAnchor, Version,
    legacy,
};

use crate::sealing::{Sealer, UnsealedState};
use crate::state::DurableState;
use crate::{EarlierState, Secret, StartError, UnsealError};

/// The link proposals, by digest, to which the host's administrator has consented.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Permits {
    /// The one that the replica may sign or vote for, until that link is sealed.
    pub unused: Option<Digest>,
    /// Each recent genesis or recovery, also after its use. The replica may follow its log.
    pub recoveries: Vec<Digest>,
}

impl Permits {
    /// Replaces `unused`, as a command on the host does.
    pub fn grant_permit(&mut self, permit: Option<Digest>) {
        self.unused = permit;
        let new_digest = permit.filter(|digest| !self.recoveries.contains(digest));
        self.recoveries.extend(new_digest);
    }
}

/// What the host knows about a start, and no sealed state can show.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HostEvidence {
    /// What the host's administrator permits.
    pub permits: Permits,
    /// Whether the host cannot tell [`StoredState::Current`] from a reverted snapshot.
    pub is_state_unconfirmed: bool,
}

/// What a replica starts from.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Provision {
    /// The source of the voting key and the sealing key.
    pub root_secret: Secret,
    /// The replica's index.
    pub replica_index: u8,
    /// The trust file's task.
    pub task: TaskParameters,
    /// Whether an earlier release created that task, which determines its id.
    pub is_migrated: bool,
    /// The keys that authorize the genesis.
    pub owner_keys: Vec<PublicKey>,
    /// What the disk holds.
    pub stored_state: StoredState,
    /// What else the host knows.
    pub evidence: HostEvidence,
}

impl Provision {
    /// Takes the task and the owners from `trust`.
    pub fn new(
        trust: &Trust,
        replica_index: u8,
        root_secret: Secret,
        stored_state: StoredState,
    ) -> Self {
        let file_trust = trust.with_epochs(&EpochChain::default());
        let task = file_trust.expect("the empty chain is valid").task;
        Self {
            root_secret,
            replica_index,
            task: task.parameters().clone(),
            is_migrated: task.version() != Version::V3,
            owner_keys: trust.owner_keys.clone(),
            stored_state,
            evidence: HostEvidence::default(),
        }
    }

    /// Returns the public part of the stored state if that opens, even if it is a copy.
    pub fn summarize_state(&self) -> Option<StateSummary> {
        let (StoredState::Current(bytes) | StoredState::Foreign(bytes)) = &self.stored_state else {
            return None;
        };
        let sealer = Sealer::new(&self.root_secret, &self.build_task().ok()?);
        let UnsealedState { state, log_record } = sealer.unseal_state(bytes).ok()?;
        if let Some(earlier_state) = state.earlier_state {
            return Some(StateSummary::Earlier(earlier_state));
        }
        let config = self.build_config(&self.build_task().ok()?).ok()?;
        let log = onesum_log::Replica::restore(config, &log_record?, &[0; 32]).ok()?;
        let certified = log.state()?.certified().clone();
        Some(StateSummary::Certified(Box::new(certified)))
    }

    pub(crate) fn build_task(&self) -> Result<Task, StartError> {
        Ok(match self.is_migrated {
            true => legacy::build_task(self.task.clone())?,
            false => Task::new(self.task.clone())?,
        })
    }

    pub(crate) fn build_config(&self, task: &Task) -> Result<ReplicaConfig, StartError> {
        let owner_keys = (self.owner_keys.as_slice().try_into()).map_err(|_| StartError::Owners)?;
        Ok(ReplicaConfig {
            anchor: TrustAnchor {
                deployment_id: task.deployment_id(),
                enrolment_key: self.task.enrolment_key,
                authorities: Authorities {
                    voting_keys: self.task.voting_keys.clone(),
                    owner_keys,
                },
            },
            replica_index: self.replica_index,
            voting_key: self.root_secret.derive_voting_key(),
        })
    }
}

/// The public part of a sealed state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateSummary {
    /// An earlier release sealed it, and the replica has adopted no state of the log.
    Earlier(EarlierState),
    /// The latest state of the log that the replica has stored.
    Certified(Box<CertifiedState>),
}

/// What a replica's disk holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoredState {
    /// No sealed state.
    #[default]
    Missing,
    /// The last stored state.
    Current(Vec<u8>),
    /// A state that was copied, restored or overwritten, so it may lack later votes. Only its public
    /// parts are used.
    Foreign(Vec<u8>),
}

impl StoredState {
    /// Returns the sealed state, if the replica may vote with it.
    pub fn into_current(self) -> Option<Vec<u8>> {
        match self {
            Self::Current(sealed_state) => Some(sealed_state),
            Self::Missing | Self::Foreign(_) => None,
        }
    }

    /// Opens the state. Unless it is current, the replica starts with `ballot_seed` as its key.
    pub(crate) fn open_state(
        &self,
        sealer: &Sealer,
        config: &ReplicaConfig,
        ballot_seed: &Secret,
    ) -> Result<OpenedState, UnsealError> {
        let mut opened = OpenedState {
            log: onesum_log::Replica::start_empty(config.clone(), ballot_seed.as_bytes()),
            state: DurableState::default(),
            is_restored: false,
            copied_state: None,
            report: StartReport::Empty,
        };
        let (bytes, is_current) = match self {
            Self::Missing => return Ok(opened),
            Self::Current(bytes) => (bytes, true),
            Self::Foreign(bytes) => (bytes, false),
        };
        let UnsealedState { state, log_record } = match sealer.unseal_state(bytes) {
            Ok(unsealed) => unsealed,
            Err(error @ UnsealError::OtherTask { .. }) if is_current => return Err(error),
            Err(error) => {
                opened.report = StartReport::Discarded(error.to_string());
                return Ok(opened);
            }
        };
        let restore_log = |record: &[u8]| {
            onesum_log::Replica::restore(config.clone(), record, ballot_seed.as_bytes())
        };
        let log = log_record.map(|record| restore_log(&record)).transpose();
        if is_current {
            (opened.state, opened.report) = (state, StartReport::Restored);
            if let Some(log) = log? {
                (opened.log, opened.is_restored) = (log, true);
            }
        } else {
            opened.state.earlier_state = state.earlier_state.map(|copied| EarlierState {
                is_unconfirmed: true,
                ..copied
            });
            let log = log.ok().flatten();
            opened.copied_state = log.and_then(|log| Some(log.state()?.certified().clone()));
        }
        Ok(opened)
    }
}

/// What a replica takes from its disk.
pub(crate) struct OpenedState {
    pub log: onesum_log::Replica,
    pub state: DurableState,
    /// Whether `log` has the stored record.
    pub is_restored: bool,
    /// The certified state in a copy. It rules out a second genesis, and can be the base of a recovery.
    pub copied_state: Option<CertifiedState>,
    pub report: StartReport,
}

/// What a replica found in its stored state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StartReport {
    /// There was none, or only a copy.
    Empty,
    /// It did not open, for this reason, so the replica starts empty.
    Discarded(String),
    /// It opened.
    Restored,
}
