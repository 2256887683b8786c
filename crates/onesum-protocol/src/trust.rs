//! The trust file: everything that a device pins before it talks to any server.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, PublicKey, REPLICA_COUNT, Task};

/// The number of `owner_keys` in a version 2 trust file.
pub const OWNER_KEY_COUNT: usize = 3;

/// The contents of `trust.toml`.
///
/// Only `task` is covered by signatures. The other fields can change between rounds, which is how
/// the receipt key is rotated and the enclave binary is upgraded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The file's format version, which is the protocol version of `task`.
    pub version: u32,
    /// The key in the task's URLs. Version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url_key: Option<UrlKey>,
    /// The [`OWNER_KEY_COUNT`] distinct keys of the task's owner. Version 1 has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub owner_keys: Vec<PublicKey>,
    /// The keys that may assign a model to a round. Version 1 has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trainer_keys: Vec<PublicKey>,
    /// Whether the trainer assigns every round a model, or none. Only a file from before release
    /// 0.3 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_models: Option<bool>,
    /// The keys that sign enclave identities, by replica index.
    pub platform_keys: [PublicKey; REPLICA_COUNT],
    /// BLAKE3 digests of the accepted enclave binaries.
    pub measurements: Vec<Digest>,
    /// The keys whose receipts are accepted, current and retired.
    pub receipt_keys: Vec<PublicKey>,
    /// The PEM certificate of a private authority that signs the aggregators' TLS certificates.
    /// Without it, clients use the platform's roots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls_authority: Option<String>,
    /// The JSON of the schema with the task's `schema_digest`, against which a model is checked before it
    /// is published. A task from before release 0.5 has only the digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema: Option<String>,
    /// The task: epoch 0 in the file, and a later one after [`Self::with_epochs`].
    pub task: Task,
}

impl Trust {
    /// The format version of a new trust file. Version 1 is still read.
    pub const VERSION: u32 = 2;
}

/// The 128 random bits in a task's URLs, without which a server reveals no sum, list or receipt.
/// `Debug` does not print them.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct UrlKey(
    #[serde(
        serialize_with = "hex::serialize",
        deserialize_with = "crate::codec::deserialize_hex"
    )]
    pub [u8; 16],
);

impl UrlKey {
    /// Generates a random key.
    #[cfg(feature = "os-rng")]
    pub fn generate() -> Self {
        let random = crate::generate_secret();
        Self(std::array::from_fn(|index| random[index]))
    }

    /// Formats the key as a segment of a path.
    pub fn to_segment(self) -> String {
        hex::encode(self.0)
    }

    /// Whether a request's path `segment` is this key. The time reveals no common prefix.
    pub fn matches_segment(&self, segment: &str) -> bool {
        blake3::hash(segment.as_bytes()) == blake3::hash(self.to_segment().as_bytes())
    }
}

impl fmt::Debug for UrlKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("UrlKey(..)")
    }
}
