//! `onesum revoke-node`: ends the access of a compromised aggregator.

use std::path::PathBuf;
use std::process::ExitCode;

use super::rollout::report_step;
use super::roster;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The aggregator's name, such as aggregator-1
    name: String,
    /// Its client.pem, if an earlier release issued that on a separate host
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments {
        roster,
        name,
        certificate,
    } = &arguments;
    let report = roster.run_change(async |deployment, options| {
        deployment
            .revoke_node(name, certificate.as_deref(), options)
            .await
    })?;
    print_line(format_args!(
        "{name} is removed, and its certificate is revoked"
    ))?;
    for (url, error) in &report.failures {
        print_line(format_args!(
            "{url} has not stored the revocation, so the aggregators keep sending it: {error}"
        ))?;
    }
    let next_step = "restart each etcd member and then each aggregator, one at a time, and run `onesum rotate-receipt-key --retire`. Also replace any S3 credentials";
    report_step(&report.written_paths, next_step)
}
