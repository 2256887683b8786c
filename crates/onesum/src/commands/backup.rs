//! `onesum backup` and `onesum restore`: copy certificates, results and revocations out and back.

use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use onesum_admin::{BackupReport, ForeignStores, LostRevocations, ResultRetention, StorageAdmin};
use onesum_aggregator::{AggregatorConfig, AggregatorError};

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
    /// The backup's directory; without one, only the ledger is adopted
    #[arg(value_name = "BACKUP_DIR")]
    directory: Option<PathBuf>,
    /// Adopt the ledger even if it and the backup lack the latest revoke commands
    #[arg(long)]
    accept_lost_revocations: bool,
    /// Bind this config's stores even if another ledger has them, or the ledger has recorded others
    #[arg(long)]
    take_over_stores: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run_backup(arguments: BackupArguments) -> anyhow::Result<ExitCode> {
    let directory = resolve_directory(&arguments.directory)?;
    let retention = match arguments.prune {
        true => ResultRetention::RetainedRounds,
        false => ResultRetention::All,
    };
    let report = run_copy(&arguments.aggregator, async |config| {
        let admin = StorageAdmin::connect(config).await?;
        admin.write_backup(&directory, retention).await
    })?;
    print_report(&report)
}

pub fn run_restore(arguments: RestoreArguments) -> anyhow::Result<ExitCode> {
    let directory = arguments
        .directory
        .as_deref()
        .map(resolve_directory)
        .transpose()?;
    let lost_revocations = match arguments.accept_lost_revocations {
        true => LostRevocations::Accept,
        false => LostRevocations::Refuse,
    };
    let foreign_stores = match arguments.take_over_stores {
        true => ForeignStores::TakeOver,
        false => ForeignStores::Refuse,
    };
    let report = run_copy(&arguments.aggregator, async |config| {
        let admin = StorageAdmin::connect_for_restore(config, directory.as_deref()).await?;
        admin
            .restore_storage(directory.as_deref(), lost_revocations, foreign_stores)
            .await
    })?;
    if report.has_unused_store_changes {
        print_line(
            "stores: this config lists others than the backup, whose added and removed stores are ignored",
        )?;
    }
    print_line(match report.is_ledger_adopted {
        true => "ledger: adopted; aggregators on any other ledger stop",
        false => "ledger: already the task's",
    })?;
    report
        .backup
        .as_ref()
        .map_or(Ok(ExitCode::SUCCESS), print_report)
}

/// Loading the config changes the working directory.
fn resolve_directory(directory: &Path) -> anyhow::Result<PathBuf> {
    path::absolute(directory).context("cannot read the working directory")
}

fn run_copy<T>(
    aggregator: &super::node::Arguments,
    copy: impl AsyncFnOnce(&AggregatorConfig) -> Result<T, AggregatorError>,
) -> anyhow::Result<T> {
    let config = aggregator.load_config()?;
    let display = ProgressDisplay::start();
    display.show_step("copying blobs".into());
    let report = runtime::block_on(async { Ok(copy(&config).await?) })?;
    display.finish();
    Ok(report)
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
    for name in &report.unreadable {
        print_line(format_args!("no intact copy: {name}"))?;
    }
    for rounds in &report.lost_rounds {
        let (first, last) = (rounds.start, rounds.end.0 - 1);
        print_line(format_args!(
            "lost from every store, and not in the backup: files of rounds {first} to {last}"
        ))?;
    }
    let mut missing: Vec<_> = (report.incomplete_rounds.iter())
        .map(|rounds| format!("files of rounds {} to {}", rounds.start, rounds.end.0 - 1))
        .collect();
    if missing.is_empty() && !report.unreadable.is_empty() {
        missing.push("the blobs listed above".into());
    }
    ensure!(
        missing.is_empty(),
        "{} are intact in neither the backup nor the stores that answered, and all else was copied; start any store that is down, or restore a complete copy of the backup",
        missing.join(", and ")
    );
    Ok(ExitCode::SUCCESS)
}
