//! `onesum repair` and `remove-store`: restore the copies of blobs, and say whether a store may go.

use std::process::ExitCode;

use anyhow::{Context, bail};
use onesum_admin::{Admin, LostResults, RepairMode, StorageAdmin};
use onesum_storage::{RepairReport, StoreId};

use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also read every copy, and rewrite those that are corrupt
    #[arg(long)]
    scrub: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    /// The store's name in `onesum status`, such as store-3
    #[arg(value_name = "STORE")]
    id: StoreId,
    /// Remove it even if it may have had another disk, and the archive lacks earlier rounds
    #[arg(long)]
    accept_lost_results: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.aggregator.load_config()?;
    let mode = match arguments.scrub {
        true => RepairMode::Scrub,
        false => RepairMode::List,
    };
    let display = ProgressDisplay::start();
    display.show_step("comparing the stores".into());
    let (report, store_counts) = runtime::block_on(async {
        let admin = StorageAdmin::connect(&config).await?;
        Ok((admin.repair_stores(mode).await?, admin.count_stores()))
    })?;
    display.finish();

    print_report(&report)?;
    if !report.is_complete() {
        bail!("some store lacks a blob; replace no other store until a repair succeeds");
    }
    // Only the task's ledger lists the checkpoints that need their copies.
    runtime::block_on(async {
        let admin = Admin::connect(&config).await?;
        (admin
            .check_ledger(&config.enclave_urls, &config.internal_tls)
            .await)
            .context("checkpoints may lack copies; replace no store until a repair succeeds")
    })?;
    print_line(match store_counts {
        (1, 1) => "the only store has every blob, and must keep its disk",
        (1, _) => bail!(
            "the first store has the only copy of every result and certificate, and must keep its disk; move them with `onesum remove-store`, or with three stores set archive_store_count = 3 on every aggregator, restart them, and repeat this command"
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
    let lost_results = match accept_lost_results {
        true => LostResults::Accept,
        false => LostResults::Refuse,
    };
    let config = aggregator.load_config()?;
    let display = ProgressDisplay::start();
    display.show_step(format!("moving the blobs of {id}"));
    let (name, report) = runtime::block_on(async {
        let admin = StorageAdmin::connect(&config).await?;
        Ok((
            admin.find_store_name(id),
            admin.remove_store(id, lost_results).await?,
        ))
    })?;
    display.finish();

    print_report(&report)?;
    if !report.is_complete() {
        bail!(
            "another store lacks a blob, so {id} is still read; keep its disk, and run this command again"
        );
    }
    let location = name.map(|name| format!(" ({name})")).unwrap_or_default();
    print_line(format_args!(
        "{id} is removed, and can be stopped{location}"
    ))?;
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &RepairReport) -> anyhow::Result<()> {
    print_line(format_args!("copies written: {}", report.copied_count))?;
    if report.failed_count > 0 {
        print_line(format_args!("blobs not copied: {}", report.failed_count))?;
    }
    for backend in &report.unreachable_backends {
        print_line(format_args!("unreachable store: {backend}"))?;
    }
    for name in &report.unrecoverable {
        print_line(format_args!("no intact copy: {name}"))?;
    }
    Ok(())
}
