//! Creates a deployment, enrols its devices and runs its processes. Linux only.
//!
//! | Task | Entry point |
//! |---|---|
//! | Generate keys and config files | [`create_deployment`] |
//! | Enrol devices | [`Enroller`] |
//! | Add, replace or remove a node, issue a certificate, rotate a key, upgrade the enclave, migrate, recover | [`Deployment`] |
//! | Start, kill, pause and resume nodes by name | [`Cluster`] |
//! | Keep a host's nodes running | [`supervise`] |
//! | Find the losses that a layout survives | [`FailureDomains`] |
//! | Keep a node from the host's secrets | [`confine_node`] |
//!
//! ```no_run
//! # use std::{path::Path, time::Duration};
//! # use onesum_cluster::{Cluster, ClusterError, InitOptions};
//! # async fn run_example(directory: &Path, onesum_binary: &Path) -> Result<(), ClusterError> {
//! let options = InitOptions { dimension: 1_000, round_seconds: 10, ..InitOptions::default() };
//! let mut cluster = Cluster::create(directory, onesum_binary, options)?;
//! cluster.start_all()?;
//! cluster.wait_until_ready(Duration::from_secs(60)).await?;
//! cluster.kill("aggregator-0")?;
//! # Ok(())
//! # }
//! ```

mod access;
mod certificate_records;
mod chain_file;
mod cluster;
mod confinement;
mod delegates;
mod deployment;
mod enclave_upgrade;
mod enrolment;
mod enrolment_servers;
mod error;
mod etcd;
mod etcd_guard;
mod files;
mod host;
mod host_addresses;
mod host_move;
mod host_resources;
mod host_update;
mod init;
mod join;
pub mod layout;
mod ledger_connection;
mod logs;
mod manifest;
mod migration;
mod new_replicas;
mod node_files;
mod node_revocation;
mod other_tasks;
mod owners;
mod permits;
mod policy_publication;
mod ports;
mod process;
mod readiness;
mod rebuild;
mod receipt_key;
mod recovery;
mod replica_inspection;
mod roster_change;
mod secrets;
mod shared_settings;
mod spec;
mod storage_plan;
mod successor;
mod supervisor;
mod survival;
mod task_history;
mod task_keys;
mod tls_rotation;
mod topology;

pub use access::read_cluster_access;
pub use cluster::Cluster;
pub use confinement::{AccessPolicy, Confinement, WritableDirectories, confine_node};
pub use delegates::list_aggregator_urls;
pub use deployment::Deployment;
pub use enclave_upgrade::{MeasurementChange, require_migrated_host};
pub use enrolment::Enroller;
pub use enrolment_servers::{DEFAULT_DELEGATION_DAYS, DelegationReport};
pub use error::ClusterError;
pub use etcd::find_etcd_program;
pub use etcd_guard::run_guarded_etcd;
pub use files::read_or_generate_key;
pub use files::read_toml;
pub use host::Host;
pub use host_resources::measure_memory_share;
pub use host_update::{UpdateReport, apply_host_update, send_host_update, watch_restart_request};
pub use init::{InitOptions, create_deployment, create_deployment_with_routes};
pub use join::{JoinOptions, TokenOptions, build_join_router, run_joined_aggregator};
pub use manifest::Node;
pub use migration::{MigrationError, MigrationOptions, MigrationReport, MigrationWrite, Release};
pub use new_replicas::ReplicaChangeReport;
pub use node_files::Link;
pub use node_revocation::RemovalReport;
pub use permits::permit_link;
pub use policy_publication::PolicyReport;
pub use ports::PortReservation;
pub use recovery::{RecoveryOptions, RecoveryReport};
pub use roster_change::{LinkOptions, OperatorStep};
pub use storage_plan::{apply_pending_format, cancel_pending_format};
pub use successor::SettingsSource;
pub use supervisor::{ProcessEntry, supervise};
pub use survival::{FailureDomains, StoreLocation};
pub use task_history::find_task_history_directory;
pub use topology::{Backend, Role};
