//! The lines of a history: the phones' records, and what the observers and the fault schedule saw.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use onesum_cluster::Role;
use onesum_enclave::message;
use onesum_protocol::{DeviceId, RoundNumber};
use serde::{Deserialize, Serialize};

use super::{Clock, Exchange, PhoneRecord, Timestamp};
use crate::{FaultKind, Shard};

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the types document the variants")]
pub enum Event {
    Phone(PhoneRecord),
    Observation(Observation),
    Document(ServedDocument),
    Replica(Box<ReplicaExchange>),
    Fault(FaultRecord),
    Revert(Revert),
    StorageLoss(StorageLoss),
    DiskScan(DiskScan),
    /// Something did not return to service in time after a fault, or a node exited by itself.
    RecoveryFailure(String),
    End(RunEnd),
}

/// One request of an observer to one aggregator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// The round that was asked about.
    pub round: RoundNumber,
    /// The device that was asked about, or zero.
    pub device_id: DeviceId,
    /// The request and its reply.
    pub exchange: Exchange,
}

/// The parts of a result. Each is verified against those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are routes of the public API")]
pub enum DocumentKind {
    Outcome,
    #[strum(serialize = "member list")]
    Members,
    Sum,
}

/// A part of a result, the first time that an observer was served these bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedDocument {
    /// The round that was asked for.
    pub round: RoundNumber,
    /// The part that was asked for.
    pub kind: DocumentKind,
    /// The aggregator's index in the list of URLs.
    pub node: u16,
    /// The reply's body.
    #[serde(with = "base64_bytes")]
    pub bytes: Vec<u8>,
}

/// A request of the hostile observer or an aggregator to a replica, with the reply. Keys are erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaExchange {
    /// The replica.
    pub replica_index: u8,
    /// The replica's next round.
    pub round: RoundNumber,
    /// When the reply arrived.
    pub end: Timestamp,
    /// What was asked.
    #[serde(with = "base64_borsh")]
    pub request: message::Request,
    /// What came back.
    #[serde(with = "base64_borsh")]
    pub reply: message::Reply,
}

/// A fault that the run injected and ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// What was done.
    pub kind: FaultKind,
    /// The role of the targets, unless they are all nodes.
    pub role: Option<Role>,
    /// The nodes or blob directories.
    pub targets: Vec<String>,
    /// Whether the first target was the leader of its role.
    pub hits_leader: bool,
    /// When the fault began.
    pub start: Timestamp,
    /// When its targets were restarted, resumed or reconnected.
    pub end: Timestamp,
}

impl FaultRecord {
    /// Names the kind and role, as in `partition etcd leader`.
    pub fn format_class(&self) -> String {
        let suffix = if self.hits_leader { " leader" } else { "" };
        match self.role {
            Some(role) => format!("{} {role}{suffix}", self.kind),
            None => self.kind.to_string(),
        }
    }
}

/// A replica got an earlier state or a clone, in a way that it cannot detect. It may therefore
/// contradict, after `start`, a vote that it gave before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revert {
    /// The replica.
    pub replica_index: u8,
    /// When the earlier state or the clone appeared.
    pub start: Timestamp,
    /// When the last vote that it may lack can have been recorded.
    pub end: Timestamp,
}

impl Revert {
    /// Begins at the time of `clock`.
    pub fn new(replica_index: usize, clock: Clock, duration: Duration) -> Self {
        let start = clock.read();
        Self {
            replica_index: replica_index as u8,
            start,
            end: Timestamp(start.0 + duration.as_micros() as u64),
        }
    }
}

/// What a rollback or loss of the ledger or of all stores has destroyed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StorageLoss {
    /// A member, a checkpoint or the close of this round. Nothing else justifies a `storage_lost` abort.
    Members(RoundNumber),
    /// Possibly the served certificates of these rounds. The replicas may hold other votes for the same outcomes.
    Certificates(RangeInclusive<RoundNumber>),
    /// Possibly every copy of the results of these rounds.
    Results(RangeInclusive<RoundNumber>),
}

/// One search of the cluster's files for plain updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskScan {
    /// The bytes that were read.
    pub byte_count: u64,
    /// The files that hold the start of a plain update.
    pub exposing_paths: Vec<PathBuf>,
}

/// The last line of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEnd {
    /// The phones that the history holds.
    pub shard: Shard,
    /// The first round that they took part in.
    pub first_round: RoundNumber,
    /// The last round whose phones have all finished. It precedes `first_round` if there is none.
    pub last_round: RoundNumber,
}

mod base64_bytes {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(&STANDARD.encode(bytes))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Vec<u8>, D::Error> {
        (STANDARD.decode(String::deserialize(input)?)).map_err(Error::custom)
    }
}

pub(super) mod base64_borsh {
    use borsh::{BorshDeserialize, BorshSerialize};
    use serde::{Deserializer, Serializer, de, ser};

    use super::base64_bytes;

    pub fn serialize<S: Serializer>(
        value: &impl BorshSerialize,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        base64_bytes::serialize(&borsh::to_vec(value).map_err(ser::Error::custom)?, output)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: BorshDeserialize>(
        input: D,
    ) -> Result<T, D::Error> {
        borsh::from_slice(&base64_bytes::deserialize(input)?).map_err(de::Error::custom)
    }
}
