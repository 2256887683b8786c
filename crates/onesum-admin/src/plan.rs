//! The storage of a new deployment, before `onesum format` has given it ids.

use std::path::Path;

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_quorum::LinkRequest;
use onesum_storage::{StoreAddress, StoreId, Zone};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{AdminError, Result};

/// What `onesum format` turns into the first cluster map. A later edit has no effect on that map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoragePlan {
    /// The duration of a round.
    pub round_seconds: u32,
    /// How many of the latest rounds keep their sum and member list.
    pub retained_rounds: u64,
    /// The members that a round selects devices for, and with which it closes early.
    pub target_member_count: Option<u32>,
    /// The longest duration of a round that is extended for too few members.
    pub max_round_seconds: Option<u32>,
    /// The owners' request for the genesis, which the first aggregator completes.
    #[serde(serialize_with = "encode_request", deserialize_with = "decode_request")]
    pub genesis: LinkRequest,
    /// The stores.
    pub stores: Vec<PlannedStore>,
}

/// One store of a [`StoragePlan`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedStore {
    /// Its name, such as `store-0`.
    pub name: StoreId,
    /// Where it is.
    pub address: StoreAddress,
    /// The stores of one zone may be lost together.
    pub zone: Zone,
    /// Whether it holds results and certificates as well as checkpoints.
    pub is_archive: bool,
}

impl StoragePlan {
    /// The plan's file name, in the directory of an aggregator's configuration.
    pub const FILE_NAME: &str = "storage-plan.toml";

    /// Reads a plan's file.
    pub fn load(path: &Path) -> Result<Self> {
        let describe_error = |reason: String| AdminError::Plan {
            path: path.to_owned(),
            reason,
        };
        let text =
            std::fs::read_to_string(path).map_err(|error| describe_error(error.to_string()))?;
        toml::from_str(&text).map_err(|error| describe_error(error.to_string()))
    }

    /// Returns the content of the plan's file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("TOML can hold every field")
    }
}

fn encode_request<S: Serializer>(request: &LinkRequest, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&encode_base64(request))
}

fn decode_request<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LinkRequest, D::Error> {
    decode_base64(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
