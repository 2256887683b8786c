//! `onesum backup` and `onesum restore`: copy the map, certificates, results and revocations out and back.

use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use onesum_admin::{Admin, BackupReport, RestoreOptions, ResultRetention, StoragePlan};
use onesum_state::ClusterAccess;
use onesum_storage::StoreAddress;

use super::operator::run_on_verified_ledger;
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The backup's directory
    #[arg(value_name = "BACKUP_DIR")]
    directory: PathBuf,
    /// Delete the backup's sums and member lists that have passed retained_rounds
    #[arg(long)]
    prune: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The backup's directory; without one, the ledger gets only the cluster map and the epoch
    #[arg(value_name = "BACKUP_DIR")]
    directory: Option<PathBuf>,
    /// Search this store for the cluster map, instead of those in storage-plan.toml; may be repeated
    #[arg(long = "store", value_name = "ADDRESS")]
    store_addresses: Vec<StoreAddress>,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run_backup(arguments: BackupArguments) -> anyhow::Result<ExitCode> {
    let directory = resolve_directory(&arguments.directory)?;
    let retention = match arguments.prune {
        true => ResultRetention::RetainedRounds,
        false => ResultRetention::All,
    };
    let display = ProgressDisplay::start();
    display.show_step("copying blobs".into());
    let report = run_on_verified_ledger(&arguments.aggregator, async |ledger| {
        Ok(ledger.write_backup(&directory, retention).await?)
    })?;
    display.finish();
    print_report(&report)
}

pub fn run_restore(arguments: RestoreArguments) -> anyhow::Result<ExitCode> {
    let mut options = RestoreOptions {
        backup: arguments
            .directory
            .as_deref()
            .map(resolve_directory)
            .transpose()?,
        store_addresses: arguments.store_addresses,
    };
    let access: ClusterAccess = arguments.aggregator.load_config()?;
    onesum_cluster::require_migrated_host(Path::new(".."))?;
    let plan_path = Path::new(StoragePlan::FILE_NAME);
    if options.store_addresses.is_empty() && plan_path.exists() {
        let stores = StoragePlan::load(plan_path)?.stores.into_iter();
        options.store_addresses = stores.map(|store| store.address).collect();
    }
    let display = ProgressDisplay::start();
    display.show_step("copying blobs".into());
    let report =
        runtime::block_on(async { Ok(Admin::create(&access).await?.restore(options).await?) })?;
    display.finish();
    print_restore_report(&report)
}

pub fn print_restore_report(report: &onesum_admin::RestoreReport) -> anyhow::Result<ExitCode> {
    print_line(format_args!("ledger: {}", report.ledger_id))?;
    for (round, model) in &report.missing_models {
        print_line(format_args!(
            "round {round} has model {model}, whose file no store has; onesum.Trainer publishes it again; otherwise repeat `onesum publish-model`"
        ))?;
    }
    match (&report.replaced_ledger_id, &report.replica_error) {
        (Some(id), _) => print_line(format_args!(
            "the task does not use this ledger yet; to switch to it, run `onesum activate --replace {id}`"
        ))?,
        (None, Some(error)) => print_line(error)?,
        (None, None) => print_line("the task uses this ledger")?,
    }
    (report.backup.as_ref()).map_or(Ok(ExitCode::SUCCESS), print_report)
}

/// Loading the config changes the working directory.
fn resolve_directory(directory: &Path) -> anyhow::Result<PathBuf> {
    path::absolute(directory).context("cannot read the working directory")
}

fn print_report(report: &BackupReport) -> anyhow::Result<ExitCode> {
    print_line(format_args!(
        "last round: {}\nblobs copied: {}\nrevoked devices: {}",
        report
            .last_round
            .map_or("none".into(), |round| round.to_string()),
        report.copied_count,
        report.revoked_count
    ))?;
    let mut missing = print_losses(report, "")?;
    let mut failures = Vec::new();
    let task_reports = report
        .tasks
        .iter()
        .filter_map(|(_, result)| result.as_ref().ok());
    if (task_reports.chain([report])).any(|report| !report.damaged_files.is_empty()) {
        failures.push("the backup has the only copy of the damaged files listed above; replace them from another copy of the backup, or delete them".into());
    }
    for (name, result) in &report.tasks {
        match result {
            Ok(report) => {
                let last_round =
                    (report.last_round).map_or("none".into(), |round| round.to_string());
                print_line(format_args!(
                    "task {name}: last round {last_round}, {} blobs copied",
                    report.copied_count
                ))?;
                missing.extend(print_losses(report, &format!(" of the task {name}"))?);
            }
            Err(error) => failures.push(format!(
                "the task {name} was not copied completely: {error}"
            )),
        }
    }
    if !missing.is_empty() {
        failures.push(format!(
            "{} are intact in neither the backup nor the stores that answered, and all else was copied; start any store that is down, or restore a complete copy of the backup",
            missing.join(", and ")
        ));
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(ExitCode::SUCCESS)
}

/// Prints what one task has lost, and describes what a repetition may still copy. `suffix` names the task.
fn print_losses(report: &BackupReport, suffix: &str) -> anyhow::Result<Vec<String>> {
    for name in report.unreadable.iter().chain(&report.damaged_files) {
        print_line(format_args!("no intact copy: {name}{suffix}"))?;
    }
    for (digest, task) in &report.lost_schemas {
        print_line(format_args!(
            "lost from every store, and not in the backup: the schema {digest} of the task {task}; if the task still has it, pass its file to `onesum task reshape --schema`"
        ))?;
    }
    let describe_rounds = |rounds: &std::ops::Range<onesum_protocol::RoundNumber>| {
        format!(
            "files of rounds {} to {}{suffix}",
            rounds.start,
            rounds.end.0 - 1
        )
    };
    for rounds in report.lost_rounds.iter().map(describe_rounds) {
        print_line(format_args!(
            "lost from every store, and not in the backup: {rounds}"
        ))?;
    }
    let mut missing = Vec::from_iter(report.incomplete_rounds.iter().map(describe_rounds));
    if missing.is_empty() && !report.unreadable.is_empty() {
        missing.push(format!("the blobs{suffix} listed above"));
    }
    Ok(missing)
}
