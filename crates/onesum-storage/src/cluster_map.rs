//! The cluster map, which declares the storage of a deployment and the settings that its nodes share.
//!
//! Only a command changes the map. It replaces the whole map, and raises its version by one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::volume::{ClusterId, VolumeId, VolumeLabel};
use crate::{LedgerId, StoreId};

/// All configuration that the nodes of a deployment share.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClusterMap {
    /// The id in the label of each store.
    pub cluster_id: ClusterId,
    /// 1 for the first map, and one more after each change.
    pub version: u64,
    /// The only ledger that nodes may use.
    pub ledger_id: LedgerId,
    /// The client URLs of that ledger. It is empty for SQLite.
    pub ledger_endpoints: Vec<String>,
    /// The stores, including one that is being removed.
    pub stores: BTreeMap<StoreId, StoreRecord>,
    /// The id of the next store that is added. Batch records name stores, so no id is reused.
    pub next_store_id: StoreId,
    /// The settings of the task.
    pub task: TaskSettings,
}

/// What the map declares about one store.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreRecord {
    /// The id in the store's label. A move or a replacement of the disk changes it.
    pub volume_id: VolumeId,
    /// Where the store is.
    pub address: StoreAddress,
    /// The stores of one zone may be lost together.
    pub zone: Zone,
    /// Whether the store holds results and certificates as well as checkpoints.
    pub is_archive: bool,
    /// Whether the store is being removed.
    pub state: StoreState,
}

/// The location of a store, without credentials.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoreAddress {
    /// A directory that every aggregator can open.
    Directory {
        /// A relative path is resolved against each node's storage root, so it moves with the deployment.
        path: String,
    },
    /// An `onesum store` server.
    Server {
        /// The server's base URL.
        url: String,
    },
    /// A key prefix in an S3 bucket.
    Bucket {
        /// The service's URL, without the bucket.
        endpoint: String,
        /// The bucket's name.
        bucket: String,
        /// Prepended to every object key.
        key_prefix: String,
    },
}

/// Whether a store takes new checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoreState {
    /// It is read and written.
    Active,
    /// It is being removed. It is still read, and takes no new checkpoint.
    Draining,
}

/// The name of a failure domain.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Zone(pub String);

/// The settings of a task that can change in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskSettings {
    /// The duration of each round that opens from now on.
    pub round_seconds: u32,
    /// How many of the latest rounds keep their sum and member list.
    pub retained_rounds: u64,
}

impl ClusterMap {
    /// Returns the label that `store` must have.
    pub fn get_label(&self, store: &StoreRecord) -> VolumeLabel {
        VolumeLabel {
            cluster_id: self.cluster_id,
            volume_id: store.volume_id,
        }
    }
}
