//! `onesum update-host`, `apply-update`, `move-host` and `replace-host`: change separate hosts.

use std::ffi::OsString;
use std::io::{self, Read};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::Context;
use onesum_cluster::{
    Deployment, FailureDomains, Host, OperatorStep, apply_host_update, send_host_update,
};
use onesum_storage::Zone;
use zeroize::Zeroizing;

use super::certificates::print_policy_report;
use super::recover::describe_proposal;
use super::roster::{self, print_step, report_step};
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct UpdateArguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The host whose files are in DIR/hosts
    name: String,
    /// Gets the files on its input, such as: ssh HOST onesum apply-update HOST_DIR
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

#[derive(clap::Args)]
pub struct ApplicationArguments {
    /// This host's directory
    #[arg(value_name = "HOST_DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct MoveArguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The host that moves while the others serve
    #[arg(requires = "address", required_unless_present = "hosts")]
    name: Option<String>,
    #[command(flatten)]
    address: AddressArguments,
    /// Instead of NAME, before a restore: a hosts file with new addresses and zones; the command then reaches no node
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    hosts: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ReplacementArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The host that is lost with its disks
    name: String,
    #[command(flatten)]
    address: AddressArguments,
}

#[derive(clap::Args)]
struct AddressArguments {
    /// The host's new DNS name or IP address
    #[arg(long, requires = "name")]
    address: Option<String>,
    /// The local address to bind [default: ADDRESS if it is an IP address, else 0.0.0.0]
    #[arg(long, value_name = "IP", requires = "address")]
    listen: Option<IpAddr>,
    /// The zone of the new address [default: unchanged]
    #[arg(long, requires = "address")]
    zone: Option<Zone>,
}

impl AddressArguments {
    fn into_host(self, name: &str) -> Option<Host> {
        Some(Host {
            name: name.to_owned(),
            address: self.address?,
            listen: self.listen,
            zone: self.zone,
            roles: Vec::new(),
        })
    }
}

pub fn run_update(arguments: UpdateArguments) -> anyhow::Result<ExitCode> {
    let (program, program_arguments) = arguments
        .command
        .split_first()
        .context("COMMAND is required")?;
    let mut command = Command::new(program);
    command.args(program_arguments);
    send_host_update(&arguments.directory, &arguments.name, command)?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_application(arguments: ApplicationArguments) -> anyhow::Result<ExitCode> {
    let mut document = Zeroizing::new(Vec::new());
    io::stdin()
        .read_to_end(&mut document)
        .context("cannot read the input")?;
    let report =
        runtime::block_on(async { Ok(apply_host_update(&arguments.directory, &document).await?) })?;
    for path in report.written_paths {
        print_line(format_args!("wrote {}", path.display()))?;
    }
    for proposal in &report.permitted_proposals {
        print_line(describe_proposal(proposal))?;
    }
    for name in report.restarted_names {
        print_line(format_args!("restarted {name}"))?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_move(arguments: MoveArguments) -> anyhow::Result<ExitCode> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    if let Some(path) = arguments.hosts {
        let names = deployment.move_stopped_hosts(&Host::read_all(&path)?)?;
        print_step(OperatorStep::UpdateHosts(&names))?;
    }
    if let Some(host) = arguments
        .name
        .and_then(|name| arguments.address.into_host(&name))
    {
        runtime::block_on(async { Ok(deployment.move_host(&host, &report_step).await?) })?;
        print_line("If the host has a store, run `onesum repair`.")?;
    }
    let losses = FailureDomains::read(&arguments.directory)?.describe_losses();
    losses.into_iter().try_for_each(print_line)?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_replacement(arguments: ReplacementArguments) -> anyhow::Result<ExitCode> {
    let (name, moved) = (
        &arguments.name,
        arguments.address.into_host(&arguments.name),
    );
    let report = (arguments.roster).run_change(async |deployment, options| {
        deployment.replace_host(name, moved.as_ref(), options).await
    })?;
    print_policy_report(
        "The host is back, and its earlier certificates are revoked. If it has a store, run `onesum repair`.",
        &report,
    )?;
    Ok(ExitCode::SUCCESS)
}
