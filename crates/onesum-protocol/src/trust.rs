//! The trust file: everything that a device pins before it talks to any server.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Authorities, Digest, MigrationRequired, PublicKey, Roster, Task, TrustAnchor};

/// The number of `owner_keys`.
pub const OWNER_KEY_COUNT: usize = 3;

/// How many of the owners sign a link.
pub const OWNER_THRESHOLD: usize = 2;

/// The contents of `trust.toml`.
///
/// `task` and `owner_keys` verify the genesis. From then on, the chain's latest roster replaces the
/// file's voting keys, owner keys, platform keys and measurements.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The file's format version, which is the protocol version of `task`.
    pub version: u32,
    /// The key in the first task's URLs. Version 1 has none. See [`Self::derive_url_key`].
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
    /// The keys that sign attestations, by replica index.
    pub platform_keys: Vec<PublicKey>,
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
    /// The digest of the deployment's genesis link. A copy of the hosts' directories can sign another
    /// genesis with the same round numbers, which this excludes: see [`Self::with_chain`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_digest: Option<Digest>,
    /// The task: epoch 0 in the file, and a later one after [`Self::with_epochs`].
    pub task: Task,
}

impl Trust {
    /// The format version of a new trust file. Versions 1 and 2 are still read.
    pub const VERSION: u32 = 3;

    /// The `genesis_digest` of separate hosts before their first start. No link has it, so a file that is
    /// shipped too early accepts no installation.
    pub const UNPINNED_DIGEST: Digest = Digest([0; 32]);

    /// Returns the key in the URLs of `task`. That of a created task hashes `url_key` and the task's id.
    pub fn derive_url_key(&self) -> Result<UrlKey, MigrationRequired> {
        let url_key = self.url_key.ok_or(MigrationRequired)?;
        Ok(match self.task.definition() {
            None => url_key,
            Some(_) => url_key.for_task(self.task.id()),
        })
    }

    /// Returns what verifies the deployment's genesis.
    pub fn to_anchor(&self) -> Result<TrustAnchor, MigrationRequired> {
        let parameters = self.task.root().parameters();
        Ok(TrustAnchor {
            deployment_id: self.task.deployment_id(),
            authorities: Authorities {
                voting_keys: parameters.voting_keys.clone(),
                owner_keys: (self.owner_keys[..].try_into()).map_err(|_| MigrationRequired)?,
            },
            enrolment_key: parameters.enrolment_key,
        })
    }

    /// Returns the roster of the file's keys and measurements. [`Task::roster`] is the one in force.
    pub fn to_roster(&self) -> Result<Roster, MigrationRequired> {
        let anchor = self.to_anchor()?;
        Ok(Roster {
            deployment_id: anchor.deployment_id,
            authorities: anchor.authorities,
            platform_keys: self.platform_keys.clone(),
            enrolment_keys: vec![anchor.enrolment_key],
            delegated_enrolment_keys: Vec::new(),
            measurements: self.measurements.clone(),
        })
    }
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

    /// Derives the key of the created task `task_id` from this key of the first task.
    #[must_use]
    pub fn for_task(self, task_id: crate::TaskId) -> Self {
        let digest = Digest::hash_in_context("onesum v3 task url key", &(self, task_id));
        Self(std::array::from_fn(|index| digest.0[index]))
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
