//! The service's promises and the operator's procedures, on real processes and sockets.
//!
//! Rounds last an hour and end with `onesum close`, except where the deadline itself is tested.

mod absence;
mod backup;
mod backup_manifest;
mod browser;
mod client_verdicts;
mod collusion;
mod copies;
mod crashes;
#[path = "../support/delay.rs"]
mod delay;
mod devices;
mod distance;
mod enrolment;
mod harness;
mod histories;
mod join_tokens;
mod joins;
mod ledger_copies;
mod limits;
mod migration;
mod models;
mod monitoring;
mod moves;
#[path = "../support/nginx.rs"]
mod nginx;
mod node_revocation;
mod phones;
mod reboots;
mod recoveries;
mod replacement;
mod reshapes;
mod restores;
mod rollout;
mod rosters;
mod rounds;
mod s3;
mod supply;
#[path = "../support/mod.rs"]
#[allow(dead_code, reason = "the command-line tests use the rest")]
mod support;
mod tasks;
mod thief;
mod tls_rotation;
mod training;
mod url_key;
mod validation;
mod volumes;
