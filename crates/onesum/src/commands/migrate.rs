//! `onesum migrate`: upgrades a stopped deployment from protocol version 1.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{Deployment, MigrationOptions, MigrationReport, layout};
use onesum_protocol::MIN_MEMBER_COUNT;

use super::init::PolicyArguments;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    policy: PolicyArguments,
}

pub fn run(Arguments { directory, policy }: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = MigrationOptions {
        min_member_count: policy.min_member_count,
        norm_bound: policy.norm_bound,
    };
    let deployment = Deployment::open(&directory)?;
    match runtime::block_on(async { Ok(deployment.migrate(&program, &options).await?) })? {
        Some(report) => print_report(&directory, &report)?,
        None => print_line(format_args!(
            "{} already uses protocol version 2",
            directory.display()
        ))?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_report(directory: &Path, report: &MigrationReport) -> anyhow::Result<()> {
    let hosts_directory = directory.join(layout::HOSTS_DIRECTORY);
    for path in &report.written_paths {
        let instruction = match path.starts_with(&hosts_directory) {
            true => "; copy it to its host",
            false => "",
        };
        print_line(format_args!("wrote {}{instruction}", path.display()))?;
    }
    let (round, member_count) = (report.open_round, report.member_count);
    if member_count < MIN_MEMBER_COUNT {
        print_line(format_args!(
            "\nRound {round} will be publicly aborted: it has {member_count} of the {MIN_MEMBER_COUNT} members that it needs, and takes no more."
        ))?;
    } else {
        print_line(format_args!(
            "\nRound {round} will be finalized with its {member_count} members."
        ))?;
    }
    print_line(format_args!(
        "Protocol version 2 begins with round {}. Start every node, and give {} to every device.",
        round.next(),
        directory.join(layout::TRUST_FILE).display()
    ))
}
