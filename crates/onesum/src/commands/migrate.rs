//! `onesum migrate`: upgrades a stopped deployment of an earlier release.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{
    Deployment, MigrationOptions, MigrationReport, MigrationWrite, Release, layout,
};
use onesum_storage::{StoreAddress, StoreId};

use super::init::{ModelArguments, PolicyArguments};
use super::recover::OwnerArguments;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    models: ModelArguments,
    #[command(flatten)]
    owners: OwnerArguments,
    /// Declare the rounds that the old release cannot finish a public gap; their receipts get no result
    #[arg(long)]
    abandon_unfinished_rounds: bool,
    /// Use this volume for the store NAME, whatever the aggregators' files and the bindings say; repeat it for each store
    #[arg(long = "store", value_name = "NAME=ADDRESS", value_parser = parse_store)]
    stores: Vec<(StoreId, StoreAddress)>,
}

fn parse_store(text: &str) -> anyhow::Result<(StoreId, StoreAddress)> {
    let (name, address) = text.split_once('=').context("expected NAME=ADDRESS")?;
    Ok((name.parse()?, address.parse()?))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = MigrationOptions {
        min_member_count: arguments.policy.min_member_count,
        norm_bound: arguments.policy.norm_bound,
        has_models: arguments.models.get_choice(),
        abandons_unfinished_rounds: arguments.abandon_unfinished_rounds,
        owner_key_files: arguments.owners.key_files,
        declared_stores: arguments.stores.into_iter().collect(),
        ..MigrationOptions::default()
    };
    let deployment = Deployment::open(&arguments.directory)?;
    let migration = deployment.migrate(&program, &options, |write| {
        print_write(&arguments.directory, &write)
    });
    let report = runtime::block_on(async { Ok(migration.await?) })?;
    print_storage(&report)?;
    print_report(&arguments.directory, &report)?;
    Ok(ExitCode::SUCCESS)
}

fn print_write(directory: &Path, write: &MigrationWrite) -> io::Result<()> {
    let line = match write {
        MigrationWrite::File(path) if path.starts_with(directory.join(layout::HOSTS_DIRECTORY)) => {
            format!("wrote {}; copy it to its host", path.display())
        }
        MigrationWrite::File(path) => format!("wrote {}", path.display()),
        MigrationWrite::Label(id, address) => format!("labelled {id} at {address}"),
        MigrationWrite::MapCopies => "copied the cluster map to the stores".to_owned(),
        MigrationWrite::ReplicaUpdates => "Run `onesum update-host` for each replica's host, and then start its replica with this release.\n\
             This command waits for that, for up to an hour."
            .to_owned(),
        MigrationWrite::Roster => "added this release's enclave binary to the roster".to_owned(),
        MigrationWrite::Ledger => "migrated the ledger".to_owned(),
    };
    print_line(line).map_err(io::Error::other)
}

fn print_storage(report: &MigrationReport) -> anyhow::Result<()> {
    let Some(storage) = &report.storage else {
        return Ok(());
    };
    print_line(format_args!(
        "Rounds last {} s, and {} of them keep their results. `onesum configure` changes both. The stores are:",
        storage.round_seconds, storage.retained_rounds
    ))?;
    for store in &storage.stores {
        let role = if store.is_archive {
            "archive"
        } else {
            "checkpoints only"
        };
        print_line(format_args!(
            "  {} at {} (zone {}, {role})",
            store.name, store.address, store.zone
        ))?;
    }
    for (id, reason) in &report.waiting_stores {
        print_line(format_args!(
            "{id} is not in use yet, and nothing is deleted from it ({reason}).\n\
             After the start, run `onesum set-store {id} --address ADDRESS --config CONFIG`, with --format if its disk is lost."
        ))?;
    }
    for path in &report.absent_configs {
        print_line(format_args!(
            "{} is absent. If that aggregator still exists, copy the file here from its host, and run this command again.",
            path.display()
        ))?;
    }
    Ok(())
}

fn print_report(directory: &Path, report: &MigrationReport) -> anyhow::Result<()> {
    let hosts_directory = directory.join(layout::HOSTS_DIRECTORY);
    // An interrupted run may have written files that this one has not named.
    if hosts_directory.exists() {
        print_line(format_args!(
            "Move every file under {} to its host.",
            hosts_directory.display()
        ))?;
    }
    let task = &report.trust.task;
    let is_upgrade = !matches!(report.old_release, Release::V0_5 | Release::Current);
    if is_upgrade && !report.gap.is_empty() {
        print_line(format_args!(
            "The rounds from {} count as aborted, up to the first of this release.",
            report.gap.start
        ))?;
    }
    print_line(match report.trust.has_models {
        Some(true) => "The task has models: each round waits until the trainer assigns one.",
        _ => "The task has no models, and refuses a trainer's assignment; --models changes that.",
    })?;
    if task.parameters().schema_digest.is_some()
        && matches!(report.old_release, Release::V0_1 | Release::V0_2)
    {
        print_line(
            "The task keeps its version 1 schema, with which one device can rescale the mean, and no migration can change that.\n\
             Set \"version\": 2 and a clip_norm in a copy of the schema, create a task with\n\
             `onesum init NEW_DIR --from DIR --schema COPY --base-port PORT`, and move the devices to it.",
        )?;
    }
    if task.parameters().check_norm_bound().is_err() {
        let option = match task.parameters().schema_digest {
            Some(_) => "--schema FILE".to_owned(),
            None => format!("--norm-bound {}", (1_u64 << 39) - 1),
        };
        print_line(format_args!(
            "No proof enforces the trust file's norm_bound, which is 2^39 or more, so it limits only honest devices.\n\
             Unless a reshape has lowered it, run `onesum task reshape {} default {option}` after the start.",
            directory.display()
        ))?;
    }
    if is_upgrade {
        print_line(
            "After the start, results may wait for min_member_count devices, as after a reboot. If no replica's disk was reverted to a snapshot, `onesum confirm` ends that.\n\
             Delete every backup and snapshot of an enclave-N/data: each holds the old keys of all replicas.",
        )?;
    }
    let trust_path = directory.join(layout::TRUST_FILE).display().to_string();
    let start = format!(
        "Start every node. Uploads continue in round {}, once all four replicas are up.",
        report.gap.end
    );
    print_line(match report.old_release {
        Release::V0_1 => {
            format!("{start} Every device needs this release's client and {trust_path}.")
        }
        Release::V0_2 | Release::V0_3 | Release::V0_4 => {
            format!(
                "{start} Every device needs this release's client, and may keep its trust file."
            )
        }
        Release::V0_5 => format!(
            "Start every node. Each task continues in its open round, and devices keep their client and their trust file.\n\
             Once every replica runs, `onesum upgrade-enclave {} --retire` removes the old binary from the roster.",
            directory.display()
        ),
        Release::Current if report.is_up_to_date => format!(
            "{0} is up to date.\n\
             This command does not see separate hosts. If one has the enclave binary of an earlier release, run\n\
             `onesum upgrade-enclave {0} --activate`, which writes its files again.",
            directory.display()
        ),
        Release::Current => format!("Start every node, and give {trust_path} to every device."),
    })
}
