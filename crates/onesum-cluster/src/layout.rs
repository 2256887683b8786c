//! The names of a deployment's files.
//!
//! A deployment directory holds [`TRUST_FILE`] and [`AUTHORITY_DIRECTORY`]. A host directory holds
//! [`MANIFEST_FILE`], a copy of the trust file, and one directory per node. On one host they are
//! the same directory; separate hosts have theirs under [`HOSTS_DIRECTORY`].

pub(crate) use onesum_client::authority::DEPLOYMENT_FILE;
pub use onesum_client::authority::{
    AUTHORITY_DIRECTORY, DELEGATE_KEY_FILE, DEVICE_ID_KEY_FILE, ENROLMENT_KEY_FILE,
    TRAINER_KEY_FILE,
};
use onesum_protocol::OWNER_KEY_COUNT;
use serde::{Deserialize, Serialize};

/// What devices pin. Its URL key lets the holder read every sum and member list.
pub const TRUST_FILE: &str = "trust.toml";
/// The trust file that `onesum migrate` replaced.
pub const VERSION_1_TRUST_FILE: &str = "trust.v1.toml";
/// The parent of the directories of separate hosts.
pub const HOSTS_DIRECTORY: &str = "hosts";

/// In a host directory: the list of its nodes.
pub const MANIFEST_FILE: &str = "nodes.toml";
/// In a host directory: the running processes, while the host is ready.
pub const PROCESS_LIST_FILE: &str = "processes.json";
/// In a host directory: one log per node.
pub const LOG_DIRECTORY: &str = "logs";
/// In a host directory: the ledger and blobs that the local backend's aggregators share.
pub const STORAGE_DIRECTORY: &str = "storage";

/// In a node's directory: its configuration.
pub const CONFIG_FILE: &str = "config.toml";
/// In the first aggregator's directory: present until the storage has been formatted.
pub const PENDING_FORMAT_FILE: &str = "format.pending";
/// In an etcd member's directory: its configuration.
pub const ETCD_CONFIG_FILE: &str = "etcd.yaml";
/// In a node's directory: everything that the node writes. Emptying it equals replacing its disk.
pub const DATA_DIRECTORY: &str = "data";
/// In an enclave's directory: the secret that stands in for the hardware's keys.
pub const PLATFORM_SECRET_FILE: &str = "platform.key";
/// In an enclave's directory: the measured binary.
pub const ENCLAVE_BINARY_FILE: &str = "onesum-enclave";

/// In an enrolment server's directory: the directory of the next two files, which the server reloads.
pub const ENROLMENT_SECRETS_DIRECTORY: &str = "secrets";
/// The delegated key with which the server signs credentials.
pub const ISSUER_KEYS_FILE: &str = "issuer.key";
/// The token with which an app's backend enrols any key. The authority's directory has it too.
pub const BACKEND_TOKEN_FILE: &str = "enrolment.token";
/// In the authority's directory: the keys of the task's owner, in the trust file's order.
pub const OWNER_KEY_FILES: [&str; OWNER_KEY_COUNT] = ["owner-0.key", "owner-1.key", "owner-2.key"];
/// In the authority's and each aggregator's directory: the key that signs receipts.
pub const RECEIPT_KEY_FILE: &str = "receipt.key";
/// In the authority's and each permanent aggregator's directory, once there is a join token: the key that admits nodes.
pub const JOIN_ISSUER_KEY_FILE: &str = "join-issuer.key";
/// In the authority's directory: the signed request for the first link.
pub const GENESIS_FILE: &str = "genesis.bin";
/// In the authority's directory: the last request that `onesum recover` has signed.
pub const RECOVERY_FILE: &str = "recovery.bin";
/// In the authority's directory, before a host's name: the old and new address of an unfinished `onesum replace-host`.
pub(crate) const REPLACEMENT_FILE_PREFIX: &str = "replacement-of-";
/// In the authority's directory: the chain after the last change of the roster or the policy.
pub const CHAIN_FILE: &str = "chain.bin";
/// In the authority's directory: the replicas' state and the tasks' records after the last change of a task.
pub const TASK_HISTORY_DIRECTORY: &str = "task-history";
/// In the authority's directory: the last request for a roster change, with the chain before it.
pub const ROSTER_CHANGE_FILE: &str = "roster-change.bin";
/// In a separate host's update: every node's address after `onesum move-host`.
pub const ADDRESSES_FILE: &str = "addresses.toml";
/// In the authority's directory: every epoch that an earlier release's `onesum recover` has signed.
pub const EPOCHS_FILE: &str = "epochs.bin";
/// In the authority's directory: the serial numbers of each node's certificates, and of the revoked ones.
pub const CERTIFICATES_DIRECTORY: &str = "certificates";
/// In a store's or an etcd member's directory: the directory of the next two files.
pub const POLICY_DIRECTORY: &str = "policy";
/// The keys from which the node verifies a policy.
pub const TRUST_ANCHOR_FILE: &str = "policy/anchor.bin";
/// The certificates that the node refuses.
pub const REVOCATIONS_FILE: &str = "policy/revocations.bin";
/// In the authority's and each node's directory: the certificate of the TLS authority, and during
/// a rotation that of the next one after it.
pub const TLS_AUTHORITY_FILE: &str = "tls-authority.pem";

pub(crate) const TLS_AUTHORITY_KEY_FILE: &str = "tls-authority.key";
pub(crate) const STAGED_TLS_AUTHORITY_FILE: &str = "tls-authority.staged.key";
pub(crate) const EARLIER_TLS_AUTHORITIES_DIRECTORY: &str = "earlier-tls-authorities";
pub(crate) const ETCD_PID_FILE: &str = "policy/etcd.pid";
/// Makes a new etcd member join a running cluster. It has the member's id, and is among the data, so that no backup has it.
pub(crate) const ETCD_JOIN_FILE: &str = "data/replacement";
/// In a replica's directory of a host's update: a link that the update permits.
pub(crate) const PERMIT_REQUEST_FILE: &str = "permit-request.bin";
/// Beside that file: an earlier recovery in which the replica took no part, and which it must follow.
pub(crate) const MISSED_RECOVERY_FILE: &str = "missed-recovery.bin";
pub(crate) const URL_KEY_FILE: &str = "url.key";
pub(crate) const STAGED_RECEIPT_KEY_FILE: &str = "receipt.staged.key";
pub(crate) const NEW_REPLICAS_FILE: &str = "new-replicas.toml";
pub(crate) const STAGED_OWNERS_DIRECTORY: &str = "staged-owners";
pub(crate) const STAGED_ENROLMENT_KEY_FILE: &str = "enrolment.staged.key";
pub(crate) const STAGED_ISSUER_KEYS_FILE: &str = "issuer.staged.key";
pub(crate) const MIGRATION_MAP_FILE: &str = "migrated-map.bin";
pub(crate) const OTHER_TASKS_FILE: &str = "other-tasks.toml";
pub(crate) const ENCLAVE_PID_FILE: &str = "enclave.pid";
pub(crate) const RESTART_REQUEST_FILE: &str = ".restart";
pub(crate) const LOCK_FILE: &str = ".lock";

/// The `version` key of the manifest or the deployment file. A value outside `1..=CURRENT` fails to parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub(crate) struct FormatVersion<const CURRENT: u32>(u32);

impl<const CURRENT: u32> FormatVersion<CURRENT> {
    pub const CURRENT: Self = Self(CURRENT);

    pub fn get_number(self) -> u32 {
        self.0
    }
}

impl<const CURRENT: u32> TryFrom<u32> for FormatVersion<CURRENT> {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        ((1..=CURRENT).contains(&version).then_some(Self(version))).ok_or_else(|| {
            format!("this release cannot read format version {version}; upgrade onesum")
        })
    }
}
