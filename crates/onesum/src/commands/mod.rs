//! One module per command. Each exports its `Arguments` and a synchronous
//! `run(Arguments) -> anyhow::Result<ExitCode>`; an error exits with code 1.

mod client_arguments;
mod delegates;
mod fraud_proof;
mod operator;
mod result_summary;

pub mod abort;
pub mod activate;
pub mod add_node;
pub mod audit;
pub mod backup;
pub mod bench;
pub mod certificates;
pub mod check;
pub mod check_in;
pub mod close;
mod commitment_arguments;
pub mod configure;
pub mod confirm;
pub mod delegate_enrolment;
pub mod enroll;
pub mod enroll_device;
pub mod format;
pub mod hosts;
pub mod init;
pub mod issue_certificate;
pub mod join;
pub mod local_cluster;
pub mod migrate;
pub mod node;
pub mod pin_genesis;
mod plan_arguments;
pub mod privacy;
pub mod publish_model;
pub mod recover;
pub mod repair;
pub mod result;
pub mod revoke;
pub mod rollout;
pub mod roster;
pub mod schema;
pub mod set_model;
pub mod set_store;
pub mod simulate;
pub mod status;
pub mod submit;
pub mod suspects;
pub mod task;
mod tensor_arguments;
pub mod up;
pub mod verify;
pub mod verify_model;

/// The exit code for invalid arguments, as clap also uses it.
pub const EXIT_USAGE: u8 = 2;
/// The exit code for a round that was publicly aborted.
pub const EXIT_ROUND_ABORTED: u8 = 3;
/// The exit code for a check-in that found no round for the device.
pub const EXIT_NOT_SELECTED: u8 = 4;
/// The exit code for a simulation that found no failure, but whose load its generator limited.
pub const EXIT_GENERATOR_LIMITED: u8 = 5;
