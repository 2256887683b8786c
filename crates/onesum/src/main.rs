//! The `onesum` command line: parses arguments and dispatches to one module per command.

mod commands;
mod heap;
mod logging;
mod output;
mod progress;
#[cfg(test)]
mod reference;
mod runtime;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use onesum_cluster::ClusterError;

#[derive(Parser)]
#[command(
    version,
    about,
    after_help = "Exit codes: 0 success, 1 failure, 2 usage, 3 the round was aborted."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Format of the log on standard error; ONESUM_LOG sets its filter
    #[arg(
        long,
        global = true,
        env = logging::LOG_FORMAT_VARIABLE,
        default_value = "text",
        display_order = 100
    )]
    log_format: logging::LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Create a deployment: its keys, trust file and config files
    Init(commands::init::Arguments),
    /// Start and supervise every node of a deployment on this host
    Up(commands::up::Arguments),
    /// Label the stores of a new deployment, and create its ledger
    Format(commands::format::Arguments),
    /// Upgrade a stopped deployment of an earlier release
    Migrate(commands::migrate::Arguments),
    /// Continue a halted deployment in a new epoch, after a public gap
    Recover(commands::recover::Arguments),
    /// Let a replica on a separate host take part in a recovery or a roster change
    Permit(commands::recover::PermitArguments),
    /// Create, list, reshape and retire tasks, and choose who may
    #[command(subcommand)]
    Task(commands::task::Command),
    /// Bind the devices' trust file to the running installation of separate hosts
    PinGenesis(commands::pin_genesis::Arguments),
    /// Issue device credentials
    Enroll(commands::enroll::Arguments),
    /// Get a device's credential from an enrolment server
    EnrollDevice(commands::enroll_device::Arguments),
    /// Add an aggregator to a deployment
    AddAggregator(commands::add_node::Arguments),
    /// Remove an aggregator, and revoke its certificates
    RemoveAggregator(commands::add_node::RemovalArguments),
    /// Create a token with which aggregators join by themselves
    CreateJoinToken(commands::join::TokenArguments),
    /// Add a store to a deployment
    AddStore(commands::add_node::StoreArguments),
    /// Give a separate host a new address
    MoveHost(commands::hosts::MoveArguments),
    /// Rebuild a lost host's aggregators, stores and etcd member
    ReplaceHost(commands::hosts::ReplacementArguments),
    /// Send a separate host the files that other commands have written for it
    UpdateHost(commands::hosts::UpdateArguments),
    /// Apply the files from `onesum update-host` to this host, and restart the nodes that need it
    ApplyUpdate(commands::hosts::ApplicationArguments),
    /// Move a store, or replace its disk
    SetStore(commands::set_store::Arguments),
    /// Change the round duration or the retention, and print the cluster map
    Configure(commands::configure::Arguments),
    /// Move a store's blobs to the others, and stop using it
    RemoveStore(commands::repair::RemovalArguments),
    /// Issue a TLS certificate for a load balancer
    IssueCertificate(commands::issue_certificate::Arguments),
    /// Revoke the certificates of a compromised node, and remove it if it is an aggregator
    RevokeNode(commands::certificates::RevocationArguments),
    /// Replace the TLS authority and every node's certificates; devices keep their trust file
    RotateTlsAuthority(commands::certificates::RotationArguments),
    /// Replace the key that signs receipts; devices keep their trust file
    RotateReceiptKey(commands::rollout::RotationArguments),
    /// Replace the enclave binary; devices keep their trust file
    UpgradeEnclave(commands::rollout::UpgradeArguments),
    /// Replace a replica by one with a new platform secret
    ReplaceReplica(commands::roster::ReplacementArguments),
    /// Grow from four replicas to six
    AddReplicas(commands::roster::GrowthArguments),
    /// Replace the key that signs device credentials, in two steps
    RotateEnrolmentKey(commands::roster::EnrolmentArguments),
    /// Give the enrolment servers a new key that expires, or add a server
    DelegateEnrolment(commands::delegate_enrolment::Arguments),
    /// Replace the three owner keys
    RotateOwnerKeys(commands::roster::Arguments),
    /// Refuse the later uploads of devices
    Revoke(commands::revoke::Arguments),
    /// Close a round before its deadline
    Close(commands::close::Arguments),
    /// Permit the abort of a round whose checkpoints are lost
    Abort(commands::abort::Arguments),
    /// Confirm that no replica's disk was reverted, so that results need not wait after a reboot
    Confirm(commands::confirm::Arguments),
    /// Restore the missing copies of blobs
    Repair(commands::repair::Arguments),
    /// Copy the cluster map, certificates, results and revocations to a directory
    Backup(commands::backup::BackupArguments),
    /// Load a backup and the cluster map into the ledger and the stores
    Restore(commands::backup::RestoreArguments),
    /// Make a restored, copied or moved ledger the task's
    Activate(commands::activate::Arguments),
    /// Run one aggregator, from its config file or with a join token
    Aggregator(commands::join::AggregatorArguments),
    /// Run one enclave replica under its launcher
    Enclave(commands::node::Arguments),
    /// Run one blob store
    Store(commands::node::ConfinedArguments),
    /// Run an enrolment server, which gives devices their credentials
    #[command(alias = "enrolment")]
    EnrolmentServer(commands::node::ConfinedArguments),
    /// Run one etcd member, confined to its directory
    Etcd(commands::node::ConfinedArguments),
    /// Run the nodes of Python's LocalCluster
    #[command(hide = true)]
    LocalCluster(commands::init::Arguments),
    /// Time each role's work on one upload or round
    Bench(commands::bench::Arguments),
    /// Publish a model for devices to download, and assign it to rounds
    PublishModel(commands::publish_model::Arguments),
    /// Make a round admit only updates that were trained on one model
    SetModel(commands::set_model::Arguments),
    /// Find a device's next round, and download its model
    CheckIn(commands::check_in::Arguments),
    /// Print the schema of a model's tensors
    Schema(commands::schema::Arguments),
    /// Print the guarantee of differential privacy of a schema, or of a recorded training run
    Privacy(commands::privacy::Arguments),
    /// Upload one update and save its receipt
    Submit(commands::submit::Arguments),
    /// Download a round's result, verify it and write it as a bundle
    Result(commands::result::Arguments),
    /// Check a round's certificate and a private sample of its sum, without downloading the sum
    Check(commands::check::Arguments),
    /// Audit a result bundle, or confirm a fraud proof, offline
    Verify(commands::verify::Arguments),
    /// Show that a model follows from the certified sums in a trainer's archive
    VerifyModel(commands::verify_model::Arguments),
    /// Show an aggregator's view of the service
    Status(commands::status::Arguments),
    /// Load a cluster with simulated phones, and check every answer
    Simulate(commands::simulate::Arguments),
    /// Follow the outcome chain and audit every round
    Audit(commands::audit::Arguments),
    /// List the devices whose uploads failed validation
    Suspects(commands::suspects::Arguments),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    logging::install_logger(arguments.log_format);
    run_command(arguments.command).unwrap_or_else(|error| {
        output::report_error(&error, arguments.log_format);
        if error
            .downcast_ref()
            .is_some_and(ClusterError::is_usage_error)
        {
            ExitCode::from(commands::EXIT_USAGE)
        } else {
            ExitCode::FAILURE
        }
    })
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(arguments) => commands::init::run(arguments),
        Command::Up(arguments) => commands::up::run(arguments),
        Command::Format(arguments) => commands::format::run(arguments),
        Command::Migrate(arguments) => commands::migrate::run(arguments),
        Command::Recover(arguments) => commands::recover::run(arguments),
        Command::PinGenesis(arguments) => commands::pin_genesis::run(arguments),
        Command::Permit(arguments) => commands::recover::run_permit(arguments),
        Command::Task(command) => commands::task::run(command),
        Command::Enroll(arguments) => commands::enroll::run(arguments),
        Command::EnrollDevice(arguments) => commands::enroll_device::run(arguments),
        Command::AddAggregator(arguments) => commands::add_node::run_add_aggregator(arguments),
        Command::RemoveAggregator(arguments) => {
            commands::add_node::run_remove_aggregator(arguments)
        }
        Command::AddStore(arguments) => commands::add_node::run_add_store(arguments),
        Command::MoveHost(arguments) => commands::hosts::run_move(arguments),
        Command::ReplaceHost(arguments) => commands::hosts::run_replacement(arguments),
        Command::UpdateHost(arguments) => commands::hosts::run_update(arguments),
        Command::ApplyUpdate(arguments) => commands::hosts::run_application(arguments),
        Command::SetStore(arguments) => commands::set_store::run(arguments),
        Command::Configure(arguments) => commands::configure::run(arguments),
        Command::RemoveStore(arguments) => commands::repair::run_removal(arguments),
        Command::IssueCertificate(arguments) => commands::issue_certificate::run(arguments),
        Command::RevokeNode(arguments) => commands::certificates::run_revocation(arguments),
        Command::RotateTlsAuthority(arguments) => commands::certificates::run_rotation(arguments),
        Command::RotateReceiptKey(arguments) => commands::rollout::run_key_rotation(arguments),
        Command::UpgradeEnclave(arguments) => commands::rollout::run_enclave_upgrade(arguments),
        Command::ReplaceReplica(arguments) => commands::roster::run_replacement(arguments),
        Command::AddReplicas(arguments) => commands::roster::run_growth(arguments),
        Command::DelegateEnrolment(arguments) => commands::delegate_enrolment::run(arguments),
        Command::RotateEnrolmentKey(arguments) => {
            commands::roster::run_enrolment_rotation(arguments)
        }
        Command::RotateOwnerKeys(arguments) => commands::roster::run_owner_rotation(arguments),
        Command::Revoke(arguments) => commands::revoke::run(arguments),
        Command::Close(arguments) => commands::close::run(arguments),
        Command::Abort(arguments) => commands::abort::run(arguments),
        Command::Confirm(arguments) => commands::confirm::run(arguments),
        Command::Repair(arguments) => commands::repair::run(arguments),
        Command::Backup(arguments) => commands::backup::run_backup(arguments),
        Command::Restore(arguments) => commands::backup::run_restore(arguments),
        Command::Activate(arguments) => commands::activate::run(arguments),
        Command::Aggregator(arguments) => commands::join::run_aggregator(arguments),
        Command::CreateJoinToken(arguments) => commands::join::run_token_creation(arguments),
        Command::Enclave(arguments) => commands::node::run_enclave(arguments),
        Command::EnrolmentServer(arguments) => commands::node::run_enrolment_server(arguments),
        Command::Store(arguments) => commands::node::run_store(arguments),
        Command::Etcd(arguments) => commands::node::run_etcd(arguments),
        Command::LocalCluster(arguments) => commands::local_cluster::run(arguments),
        Command::Bench(arguments) => commands::bench::run(arguments),
        Command::PublishModel(arguments) => commands::publish_model::run(arguments),
        Command::SetModel(arguments) => commands::set_model::run(arguments),
        Command::CheckIn(arguments) => commands::check_in::run(arguments),
        Command::Schema(arguments) => commands::schema::run(arguments),
        Command::Privacy(arguments) => commands::privacy::run(arguments),
        Command::Submit(arguments) => commands::submit::run(arguments),
        Command::Result(arguments) => commands::result::run(arguments),
        Command::Check(arguments) => commands::check::run(arguments),
        Command::Verify(arguments) => commands::verify::run(arguments),
        Command::VerifyModel(arguments) => commands::verify_model::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Simulate(arguments) => commands::simulate::run(arguments),
        Command::Audit(arguments) => commands::audit::run(arguments),
        Command::Suspects(arguments) => commands::suspects::run(arguments),
    }
}
