//! `onesum delegate-enrolment`: renews the key of the enrolment servers, or adds a server.

use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use onesum_cluster::{DEFAULT_DELEGATION_DAYS, OperatorStep};

use super::add_node::HostArguments;
use super::roster::{self, print_step};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The days until the new key and its credentials expire
    #[arg(long, value_name = "N", default_value_t = DEFAULT_DELEGATION_DAYS, value_parser = value_parser!(u32).range(1..=3650))]
    days: u32,
    #[command(flatten)]
    host: HostArguments,
    /// Second step, after a leak: refuse the credentials of every earlier delegated key now
    #[arg(long, conflicts_with_all = ["days", "host"])]
    retire: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if arguments.retire {
        (arguments.roster).run_change(async |deployment, options| {
            deployment.retire_delegated_keys(options).await
        })?;
        print_line(
            "The earlier keys' credentials get no further receipt. A registered device renews its own without a token.",
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    let validity = Duration::from_hours(24) * arguments.days;
    let host = arguments.host.to_host();
    let report = arguments.roster.run_change(async |deployment, options| {
        (deployment.delegate_enrolment(validity, host.as_ref(), options)).await
    })?;
    for path in &report.key_paths {
        print_line(format_args!("wrote {}", path.display()))?;
    }
    if let Some((host_directory, node)) = &report.new_server {
        print_step(OperatorStep::StartNode(host_directory, node))?;
    }
    print_line(format_args!(
        "The new key expires in {} days. Move each file under hosts/ to its host; a server needs no restart.",
        arguments.days
    ))?;
    Ok(ExitCode::SUCCESS)
}
