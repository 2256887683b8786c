//! `onesum repair` and `remove-store`: restore the copies of blobs, and say whether a store may go.

use std::process::ExitCode;

use anyhow::bail;
use onesum_admin::{LostResults, RepairMode};
use onesum_storage::{RepairReport, StoreId, StoreState};

use super::operator::run_on_verified_ledger;
use crate::output::print_line;
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also read every copy, and rewrite those that are corrupt
    #[arg(long)]
    scrub: bool,
    /// Accept the loss of the files that no store and no backup has, also for later runs
    #[arg(long)]
    accept_lost_results: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    /// The store's name in `onesum status`, such as store-3
    #[arg(value_name = "STORE")]
    id: StoreId,
    /// Remove it even if the other stores lack the files of a finished round
    #[arg(long)]
    accept_lost_results: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mode = match arguments.scrub {
        true => RepairMode::Scrub,
        false => RepairMode::List,
    };
    let display = ProgressDisplay::start();
    display.show_step("comparing the stores".into());
    let lost_results = select_lost_results(arguments.accept_lost_results);
    let (report, missing, map) = run_on_verified_ledger(&arguments.aggregator, async |ledger| {
        let report = ledger.repair_stores(mode).await?;
        // A store that is down may have the files.
        let missing = match report.unreachable_backends.is_empty() {
            true => ledger.list_missing_files(lost_results).await?,
            false => Vec::new(),
        };
        Ok((report, missing, ledger.fetch_map().await?))
    })?;
    display.finish();

    print_report(&report)?;
    for (task, files) in &missing {
        for rounds in &files.rounds {
            let (first, last) = (rounds.start, rounds.end.0 - 1);
            print_line(format_args!(
                "in no store: files of rounds {first} to {last} of the task {task}"
            ))?;
        }
        for (digest, task) in &files.schemas {
            print_line(format_args!(
                "in no store: the schema {digest} of the task {task}"
            ))?;
        }
    }
    if !report.is_complete() {
        bail!("some store lacks a blob; replace no other store until a repair succeeds");
    }
    if !missing.is_empty() && lost_results == LostResults::Refuse {
        bail!(
            "every store lacks the files listed above; restore a backup, or pass --accept-lost-results if they are lost for good"
        );
    }
    let stores = (map.stores.values()).filter(|store| store.state == StoreState::Active);
    let archive_count = stores.clone().filter(|store| store.is_archive).count();
    print_line(match (archive_count, stores.count()) {
        (1, 1) => "the only store has every blob, and must keep its disk",
        (1, _) => bail!(
            "one store has the only copy of every result and certificate, and must keep its disk; move them with `onesum remove-store`, or add two stores to the archive with `onesum configure --archive`, and repeat this command"
        ),
        _ => "every blob has all its copies; one store can be replaced",
    })?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_removal(
    RemovalArguments {
        id,
        accept_lost_results,
        aggregator,
    }: RemovalArguments,
) -> anyhow::Result<ExitCode> {
    let lost_results = select_lost_results(accept_lost_results);
    let display = ProgressDisplay::start();
    display.show_step(format!("moving the blobs of {id}"));
    let (store, report, map) = run_on_verified_ledger(&aggregator, async |ledger| {
        let store = ledger.fetch_map().await?.stores.remove(&id);
        let report = ledger.remove_store(id, lost_results).await?;
        Ok((store, report, ledger.fetch_map().await?))
    })?;
    display.finish();

    print_report(&report)?;
    if map.stores.contains_key(&id) {
        let remedy = match report.has_copied_readable_blobs() {
            true => "restore a backup and run this command again, or pass --accept-lost-results",
            false => "run this command again",
        };
        bail!("another store lacks a blob, so {id} is still read; keep its disk, and {remedy}");
    }
    let location = store
        .map(|store| format!(" ({})", store.address))
        .unwrap_or_default();
    print_line(format_args!(
        "{id} is removed, and can be stopped{location}"
    ))?;
    Ok(ExitCode::SUCCESS)
}

fn select_lost_results(is_accepted: bool) -> LostResults {
    match is_accepted {
        true => LostResults::Accept,
        false => LostResults::Refuse,
    }
}

fn print_report(report: &RepairReport) -> anyhow::Result<()> {
    print_line(format_args!("copies written: {}", report.copied_count))?;
    if report.failed_count > 0 {
        print_line(format_args!("blobs not copied: {}", report.failed_count))?;
    }
    for backend in &report.unreachable_backends {
        print_line(format_args!("unusable store: {backend}"))?;
    }
    for name in &report.unreadable {
        print_line(format_args!("no readable copy: {name}"))?;
    }
    for name in &report.unrecoverable {
        print_line(format_args!("no intact copy: {name}"))?;
    }
    Ok(())
}
