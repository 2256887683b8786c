//! Who the replicas and owners are, and how many replicas make a quorum.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DelegatedKey, Digest, Hashable, OWNER_KEY_COUNT, PublicKey};

/// The limit on a roster's `measurements`.
const MAX_MEASUREMENT_COUNT: usize = 16;

/// The limit on a roster's `enrolment_keys`. An entry is checked against each.
const MAX_ENROLMENT_KEY_COUNT: usize = 2;

/// The limit on a roster's `delegated_enrolment_keys`, for the same reason.
const MAX_DELEGATED_KEY_COUNT: usize = 3;

/// The number of replicas, with its quorum. Two quorums share at least two replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReplicaSet {
    /// Four replicas, with a quorum of three.
    ThreeOfFour,
    /// Six replicas, with a quorum of four.
    FourOfSix,
}

impl ReplicaSet {
    /// Returns the set with `replica_count` replicas.
    pub fn from_count(replica_count: usize) -> Result<Self, RosterError> {
        match replica_count {
            4 => Ok(Self::ThreeOfFour),
            6 => Ok(Self::FourOfSix),
            _ => Err(RosterError::UnsupportedReplicaCount { replica_count }),
        }
    }

    pub(crate) fn from_valid_count(replica_count: usize) -> Self {
        Self::from_count(replica_count).unwrap_or(Self::ThreeOfFour)
    }

    /// The number of replicas.
    pub fn replica_count(self) -> u8 {
        match self {
            Self::ThreeOfFour => 4,
            Self::FourOfSix => 6,
        }
    }

    /// The number of votes in a certificate.
    pub fn quorum_size(self) -> usize {
        usize::from(self.replica_count()) / 2 + 1
    }

    /// The number of replicas that a quorum can omit.
    pub fn spare_count(self) -> usize {
        usize::from(self.replica_count()) - self.quorum_size()
    }
}

/// The keys of a roster that authorize the next link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorities {
    /// The replicas' voting keys, by replica index.
    pub voting_keys: Vec<PublicKey>,
    /// The owners' keys.
    pub owner_keys: [PublicKey; OWNER_KEY_COUNT],
}

impl Authorities {
    /// Checks the keys, and returns the replica set.
    pub fn validate(&self) -> Result<ReplicaSet, RosterError> {
        let replica_set = ReplicaSet::from_count(self.voting_keys.len())?;
        require_distinct_keys(self.voting_keys.iter().chain(&self.owner_keys))?;
        Ok(replica_set)
    }
}

/// The keys and binaries that only a link can change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// The task digest of the first trust file.
    pub deployment_id: Digest,
    /// The voting and owner keys.
    pub authorities: Authorities,
    /// The keys that sign attestations, by replica index.
    pub platform_keys: Vec<PublicKey>,
    /// The keys that sign device credentials: one, or during a rotation the new one and then the old.
    pub enrolment_keys: Vec<PublicKey>,
    /// The keys with which enrolment servers sign credentials, newest first.
    pub delegated_enrolment_keys: Vec<DelegatedKey>,
    /// The digests of the enclave binaries that may join.
    pub measurements: Vec<Digest>,
}

impl Hashable for Roster {
    const CONTEXT: &'static str = "onesum v3 roster";
}

impl Roster {
    /// Checks the keys and the lengths of the lists, and returns the replica set.
    pub fn validate(&self) -> Result<ReplicaSet, RosterError> {
        let replica_set = self.authorities.validate()?;
        if self.platform_keys.len() != self.authorities.voting_keys.len() {
            return Err(RosterError::PlatformKeyCount);
        }
        if !(1..=MAX_MEASUREMENT_COUNT).contains(&self.measurements.len()) {
            return Err(RosterError::MeasurementCount);
        }
        if !(1..=MAX_ENROLMENT_KEY_COUNT).contains(&self.enrolment_keys.len()) {
            return Err(RosterError::EnrolmentKeyCount);
        }
        if self.delegated_enrolment_keys.len() > MAX_DELEGATED_KEY_COUNT {
            return Err(RosterError::DelegatedKeyCount);
        }
        require_distinct_keys(self.platform_keys.iter().chain(self.list_issuer_keys()))?;
        Ok(replica_set)
    }

    /// Whether this roster only drops measurements of `previous`, or enrolment keys other than the newest.
    pub fn is_retirement_from(&self, previous: &Self) -> bool {
        let mut retired = previous.clone();
        (retired.measurements).retain(|measurement| self.measurements.contains(measurement));
        (retired.enrolment_keys).truncate(self.enrolment_keys.len().max(1));
        (retired.delegated_enrolment_keys).truncate(self.delegated_enrolment_keys.len().max(1));
        *self == retired && self != previous
    }

    /// Whether this roster has a key or a measurement that the change from `previous` to `next` removed.
    pub(crate) fn restores_removal(&self, previous: &Self, next: &Self) -> bool {
        let [own, previous, next] = [self, previous, next].map(|roster| {
            let authorities = &roster.authorities;
            let keys = (authorities
                .voting_keys
                .iter()
                .chain(&authorities.owner_keys))
            .chain(&roster.platform_keys)
            .chain(roster.list_issuer_keys());
            let measurements = roster.measurements.iter().map(|digest| digest.0);
            BTreeSet::from_iter(keys.map(|key| key.0).chain(measurements))
        });
        (previous.difference(&next)).any(|removed| own.contains(removed))
    }

    /// Lists every key that signs credentials. The one that most devices have comes first.
    pub(crate) fn list_issuer_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let delegated_keys = self.delegated_enrolment_keys.iter().map(|one| &one.key);
        delegated_keys.chain(&self.enrolment_keys)
    }

    /// The size and the quorum of a roster that [`Self::validate`] has accepted.
    pub fn replica_set(&self) -> ReplicaSet {
        ReplicaSet::from_valid_count(self.platform_keys.len())
    }

    /// Returns the platform key and the voting key of `replica_index`.
    pub(crate) fn get_replica_keys(&self, replica_index: u8) -> Option<[PublicKey; 2]> {
        let index = usize::from(replica_index);
        let voting_key = self.authorities.voting_keys.get(index)?;
        Some([*self.platform_keys.get(index)?, *voting_key])
    }

    /// Checks that `next` may replace this roster, and lists the indexes that get a new replica.
    pub fn list_new_indexes(&self, next: &Self) -> Result<Vec<u8>, RosterError> {
        let replica_set = next.validate()?;
        if next.deployment_id != self.deployment_id {
            return Err(RosterError::OtherDeployment);
        }
        if next.platform_keys.len() < self.platform_keys.len() {
            return Err(RosterError::FewerReplicas);
        }
        let is_in_use = |key: &PublicKey| {
            self.platform_keys.contains(key) || self.authorities.voting_keys.contains(key)
        };
        (0..replica_set.replica_count())
            .filter(|&index| next.get_replica_keys(index) != self.get_replica_keys(index))
            .map(|replica_index| {
                let mut keys = next.get_replica_keys(replica_index).into_iter().flatten();
                match keys.any(|key| is_in_use(&key)) {
                    true => Err(RosterError::ReusedKey { replica_index }),
                    false => Ok(replica_index),
                }
            })
            .collect()
    }
}

fn require_distinct_keys<'a>(
    mut keys: impl Iterator<Item = &'a PublicKey>,
) -> Result<(), RosterError> {
    let mut seen_keys = BTreeSet::new();
    match keys.find(|&key| !key.is_strong() || !seen_keys.insert(key)) {
        Some(&key) => Err(RosterError::WeakOrRepeatedKey { key }),
        None => Ok(()),
    }
}

/// Why a roster was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RosterError {
    #[error("voting_keys has {replica_count} entries; expected 4 or 6")]
    UnsupportedReplicaCount { replica_count: usize },
    #[error("platform_keys and voting_keys differ in length")]
    PlatformKeyCount,
    #[error("measurements must have 1 to {MAX_MEASUREMENT_COUNT} entries")]
    MeasurementCount,
    #[error("the key {key} is weak or repeated")]
    WeakOrRepeatedKey { key: PublicKey },
    #[error("deployment_id is that of another deployment")]
    OtherDeployment,
    #[error("the number of replicas cannot decrease")]
    FewerReplicas,
    #[error("the new replica {replica_index} has a key of the current roster")]
    ReusedKey { replica_index: u8 },
    #[error("enrolment_keys must have 1 or 2 entries; retire the old key before the next rotation")]
    EnrolmentKeyCount,
    #[error(
        "delegated_enrolment_keys has over {MAX_DELEGATED_KEY_COUNT} entries; run `onesum delegate-enrolment --retire`"
    )]
    DelegatedKeyCount,
}
