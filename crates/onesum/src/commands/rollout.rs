//! `onesum rotate-receipt-key` and `onesum upgrade-enclave`: changes that take several steps.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_cluster::{Deployment, MeasurementChange};

use super::roster::{self, BinaryArguments};
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct RotationArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// Second step, once the policy has the new key: give it to the aggregators
    #[arg(long, conflicts_with = "retire")]
    activate: bool,
    /// Last step, once every aggregator has restarted: end the earlier keys' receipts with the open round
    #[arg(long)]
    retire: bool,
}

#[derive(clap::Args)]
pub struct UpgradeArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    #[command(flatten)]
    binary: BinaryArguments,
    /// Second step, once the roster accepts the binary: give it to the replicas, and restart those of separate hosts in turn
    #[arg(long, conflicts_with = "retire")]
    activate: bool,
    /// Last step, once every replica runs the binary: accept no other
    #[arg(long)]
    retire: bool,
}

pub fn run_key_rotation(arguments: RotationArguments) -> anyhow::Result<ExitCode> {
    if arguments.activate {
        let next_step =
            "or on one host restart the aggregators in turn; --retire then ends the old key";
        let mut deployment = Deployment::open(&arguments.roster.directory)?;
        return report_step(&deployment.activate_receipt_key()?, next_step);
    }
    if arguments.retire {
        let key = (arguments.roster).run_change(async |deployment, options| {
            deployment.retire_receipt_keys(options).await
        })?;
        print_line(format_args!(
            "Only the receipt key {key} stays valid. The earlier keys' receipts count in no round after the open one."
        ))?;
        return Ok(ExitCode::SUCCESS);
    }
    let paths = (arguments.roster)
        .run_change(async |deployment, options| deployment.stage_receipt_key(options).await)?;
    report_step(&paths, "and run this command with --activate")
}

pub fn run_enclave_upgrade(arguments: UpgradeArguments) -> anyhow::Result<ExitCode> {
    let binary = arguments.binary.resolve_path()?;
    if arguments.activate {
        let next_step = "or on one host restart the enclaves in turn; --retire then removes the old binary from the roster";
        let deployment = Deployment::open(&arguments.roster.directory)?;
        let activation = async { Ok(deployment.activate_enclave_binary(&binary).await?) };
        return report_step(&runtime::block_on(activation)?, next_step);
    }
    let change = match arguments.retire {
        false => MeasurementChange::Add,
        true => MeasurementChange::RetireOthers,
    };
    let paths = arguments.roster.run_change(async |deployment, options| {
        (deployment.change_measurements(&binary, change, options)).await
    })?;
    if arguments.retire {
        print_line("The roster accepts no other binary.")?;
        return Ok(ExitCode::SUCCESS);
    }
    report_step(&paths, "and run this command with --activate")
}

pub fn report_step(written_paths: &[PathBuf], next_step: &str) -> anyhow::Result<ExitCode> {
    for path in written_paths {
        print_line(format_args!("wrote {}", path.display()))?;
    }
    print_line(format_args!(
        "next: run `onesum update-host` for any host under hosts/, {next_step}"
    ))?;
    Ok(ExitCode::SUCCESS)
}
