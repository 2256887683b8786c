//! Conformance and fault tests against real databases, servers and disks.
//!
//! `scripts/install-test-servers` installs the servers, and each test starts its own.

mod backend_conformance;
mod checkpoints;
mod cluster_map;
mod configuration;
mod directory;
mod etcd_faults;
mod fault_injection;
mod health_keys;
mod label_conformance;
mod ledger_conformance;
mod replication;
mod s3_responses;
mod sqlite_processes;
mod store_server;
mod support;
mod zones;
