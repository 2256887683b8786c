//! Aggregators that join with a token, and so need no key of the authority's directory.
//!
//! The root certifies one online issuer key once for each token, under the token's name and for its networks.
//! The permanent aggregators have that key. With it they authenticate a token or a ticket, and issue certificates
//! that expire. So the revocation of a token's certificate also ends every node that has joined with it.

mod agent;
mod server;
mod tokens;

use std::collections::BTreeSet;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_aggregator::{AggregatorConfig, StagingConfig};
use onesum_protocol::Document;
use onesum_storage::Zone;
use onesum_transport::pki::SerialNumber;

pub use agent::{JoinOptions, run_joined_aggregator};
pub use server::build_join_router;
pub use tokens::TokenOptions;

/// A load balancer does not forward it.
const JOIN_PATH: &str = "/v2/join";

/// What a token or a ticket permits. A ticket is a node's permission to renew its certificates.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Grant {
    token_name: String,
    /// In a ticket, the node's name and address.
    node: Option<(String, String)>,
    /// In Unix seconds.
    expires_at: u64,
    certificate_seconds: u32,
    /// The token's certificate and the cross certificates.
    chain_pem: String,
    /// The root that has signed the token's certificate.
    root_serial_number: SerialNumber,
}

/// A bearer secret.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct SignedGrant {
    grant: Grant,
    mac: [u8; 32],
}

impl Document for SignedGrant {
    const NAME: &'static str = "join ticket";
    const MAGIC: [u8; 4] = *b"1SJK";
}

impl SignedGrant {
    fn sign(grant: Grant, issuer_key_pem: &str) -> Self {
        let mac = compute_mac(&grant, issuer_key_pem).into();
        Self { grant, mac }
    }

    /// Compares in constant time.
    fn is_authentic(&self, issuer_key_pem: &str) -> bool {
        compute_mac(&self.grant, issuer_key_pem) == self.mac
    }
}

fn compute_mac(grant: &Grant, issuer_key_pem: &str) -> blake3::Hash {
    let key = zeroize::Zeroizing::new(blake3::derive_key(
        "onesum v3 join grant",
        issuer_key_pem.as_bytes(),
    ));
    blake3::keyed_hash(
        &key,
        &borsh::to_vec(grant).expect("a vector takes every write"),
    )
}

/// The contents of a token file, in hexadecimal.
#[derive(BorshSerialize, BorshDeserialize)]
struct JoinToken {
    signed: SignedGrant,
    /// Its last root, which has issued the token, verifies the aggregator that gets the token. The earlier ones in
    /// a token of release 0.5 may have been retired since.
    tls_authority: String,
    revoked_certificates: Vec<SerialNumber>,
}

impl Document for JoinToken {
    const NAME: &'static str = "join token";
    const MAGIC: [u8; 4] = *b"1SJT";
}

#[derive(BorshSerialize, BorshDeserialize)]
struct JoinRequest {
    signed: SignedGrant,
    address: String,
}

impl Document for JoinRequest {
    const NAME: &'static str = "join request";
    const MAGIC: [u8; 4] = *b"1SJQ";
}

#[derive(BorshSerialize, BorshDeserialize)]
struct JoinReply {
    ticket: SignedGrant,
    settings: JoinSettings,
    /// The files that a running aggregator follows, by their paths in its directory.
    followed_files: Vec<(String, Vec<u8>)>,
    /// Those of the current policy.
    revoked_certificates: BTreeSet<SerialNumber>,
}

/// What a node has learned from the replies to one token. It sends no request to these certificates.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct KnownRevocations {
    token_name: String,
    serial_numbers: BTreeSet<SerialNumber>,
}

impl Document for KnownRevocations {
    const NAME: &'static str = "joined node's revocations";
    const MAGIC: [u8; 4] = *b"1SJV";
}

/// What an aggregator reads only at its start.
#[derive(BorshSerialize, BorshDeserialize)]
struct JoinSettings {
    /// It lacks the settings of the new node's host.
    config_toml: String,
    trust_toml: String,
    files: Vec<(String, Vec<u8>)>,
}

impl JoinSettings {
    /// The hosts' trust files differ with their age, but each anchors the same chain.
    fn needs_restart_from(&self, running: &Self) -> bool {
        (&self.config_toml, &self.files) != (&running.config_toml, &running.files)
    }
}

/// Replaces each setting of `config` that belongs to one host.
fn set_host_settings(
    config: &mut AggregatorConfig,
    listen: SocketAddr,
    zone: Option<Zone>,
    spill_bytes: u64,
) {
    (config.server.listen, config.zone) = (listen, zone);
    (
        config.memory_budget_bytes,
        config.thread_count,
        config.storage_root,
    ) = (None, None, None);
    (config.routes, config.store_directories) = Default::default();
    config.staging = StagingConfig {
        memory_bytes: None,
        resident_bytes: None,
        spill_bytes,
        spill_directory: crate::layout::DATA_DIRECTORY.into(),
    };
}

impl Document for JoinReply {
    const NAME: &'static str = "join reply";
    const MAGIC: [u8; 4] = *b"1SJR";
    const VERSION: u8 = 2;
}

fn generate_name_suffix() -> String {
    format!("{:08x}", rand::random::<u32>())
}
