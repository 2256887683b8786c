//! The trust file: everything that a device pins before it talks to any server.

use serde::{Deserialize, Serialize};

use crate::{Digest, PublicKey, REPLICA_COUNT, Task};

/// The contents of `trust.toml`.
///
/// Only `task` is covered by signatures. The other fields can change between rounds, which is how
/// the receipt key is rotated and the enclave binary is upgraded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// The file's format version, [`Trust::VERSION`].
    pub version: u32,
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
    /// The task.
    pub task: Task,
}

impl Trust {
    /// The format version that this release reads and writes.
    pub const VERSION: u32 = 1;
}
