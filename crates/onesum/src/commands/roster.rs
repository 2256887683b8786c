//! `onesum replace-replica`, `add-replicas`, `rotate-owner-keys` and `rotate-enrolment-key`: changes of the roster, which devices follow by themselves.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{
    ClusterError, Deployment, FailureDomains, Host, LinkOptions, OperatorStep, ReplicaChangeReport,
    Role,
};

use super::add_node::HostArguments;
use super::recover::{OwnerArguments, request_permits};
use crate::output::{format_up_command, print_line};
use crate::runtime;

/// The arguments of every command that changes the roster.
#[derive(clap::Args)]
#[group(id = "roster")]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    #[command(flatten)]
    owners: OwnerArguments,
}

#[derive(clap::Args)]
pub struct BinaryArguments {
    /// The enclave binary [default: onesum-enclave beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ReplacementArguments {
    #[command(flatten)]
    roster: Arguments,
    /// The replica's index, as `onesum status` shows it
    index: u8,
    #[command(flatten)]
    host: HostArguments,
    #[command(flatten)]
    binary: BinaryArguments,
}

#[derive(clap::Args)]
pub struct GrowthArguments {
    #[command(flatten)]
    roster: Arguments,
    /// For separate hosts: a hosts file with the two new hosts, whose role is "enclave"
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    #[command(flatten)]
    binary: BinaryArguments,
}

#[derive(clap::Args)]
pub struct EnrolmentArguments {
    #[command(flatten)]
    roster: Arguments,
    /// Second step, once the devices have new credentials: refuse those of the old key
    #[arg(long)]
    retire: bool,
}

impl Arguments {
    /// Opens the deployment, and runs `command` on it.
    pub fn run_change<T>(
        &self,
        command: impl AsyncFnOnce(&mut Deployment, &LinkOptions<'_>) -> Result<T, ClusterError>,
    ) -> anyhow::Result<T> {
        let options = LinkOptions {
            program: &std::env::current_exe().context("cannot find the onesum binary")?,
            owner_key_files: &self.owners.key_files,
            request_step: &report_step,
        };
        let mut deployment = Deployment::open(&self.directory)?;
        runtime::block_on(async { Ok(command(&mut deployment, &options).await?) })
    }

    fn print_report(&self, report: &ReplicaChangeReport) -> anyhow::Result<ExitCode> {
        print_line("The roster has changed. Devices keep their trust file.")?;
        match &report.removed {
            Some((name, Some(host))) => {
                (report.written_paths.iter())
                    .try_for_each(|path| print_step(OperatorStep::CopyFile(path)))?;
                print_line(format_args!(
                    "On host {host}, stop {name} and destroy every copy of its directory."
                ))?;
            }
            Some((name, None)) => print_line(format_args!(
                "Deleted {name}; a running `onesum up` stops it."
            ))?,
            None => {}
        }
        (FailureDomains::read(&self.directory)?
            .describe_losses()
            .into_iter())
        .try_for_each(print_line)?;
        Ok(ExitCode::SUCCESS)
    }
}

impl BinaryArguments {
    pub fn resolve_path(self) -> anyhow::Result<PathBuf> {
        Ok(self
            .binary
            .map_or_else(onesum_launcher::find_enclave_binary, Ok)?)
    }
}

pub fn run_replacement(arguments: ReplacementArguments) -> anyhow::Result<ExitCode> {
    let (binary, host) = (arguments.binary.resolve_path()?, arguments.host.to_host());
    let report = arguments.roster.run_change(async |deployment, options| {
        (deployment.replace_replica(arguments.index, host.as_ref(), &binary, options)).await
    })?;
    arguments.roster.print_report(&report)
}

pub fn run_growth(arguments: GrowthArguments) -> anyhow::Result<ExitCode> {
    let binary = arguments.binary.resolve_path()?;
    let hosts = (arguments.hosts.as_deref().map(Host::read_all)).transpose()?;
    let check_hosts = |hosts: Vec<Host>| {
        let has_only_replicas = hosts.iter().all(|host| host.roles == [Role::Enclave]);
        (<[Host; 2]>::try_from(hosts)
            .ok()
            .filter(|[first, second]| has_only_replicas && first.name != second.name))
        .ok_or_else(|| {
            let reason =
                r#"the hosts file must have exactly two hosts, each with roles = ["enclave"]"#;
            ClusterError::InvalidOption(reason.to_owned())
        })
    };
    let hosts = hosts.map(check_hosts).transpose()?;
    let report = arguments.roster.run_change(async |deployment, options| {
        deployment
            .add_replicas(hosts.as_ref(), &binary, options)
            .await
    })?;
    arguments.roster.print_report(&report)
}

pub fn run_owner_rotation(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let paths = arguments
        .run_change(async |deployment, options| deployment.rotate_owner_keys(options).await)?;
    for path in paths {
        print_line(format_args!("wrote {}", path.display()))?;
    }
    print_line(
        "The earlier owner keys can sign nothing more. Keep the new ones apart, and run `onesum backup`.",
    )?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_enrolment_rotation(arguments: EnrolmentArguments) -> anyhow::Result<ExitCode> {
    print_line(arguments.roster.run_change(async |deployment, options| {
        if arguments.retire {
            deployment.retire_enrolment_key(options).await?;
            return Ok("The old key's credentials get no further receipt. Their receipts and results stay valid.");
        }
        deployment.rotate_enrolment_key(options).await?;
        Ok("`onesum enroll` now uses the new key. Once the devices have new credentials, run this command with --retire.")
    })?)?;
    Ok(ExitCode::SUCCESS)
}

/// Prints `step`. A closed output must not end the command that waits for it.
pub fn report_step(step: OperatorStep) {
    print_step(step).unwrap_or_else(|error| tracing::warn!("{error:#}"));
}

pub fn print_step(step: OperatorStep) -> anyhow::Result<()> {
    match step {
        OperatorStep::UpdateHosts(names) => print_line(format_args!(
            "Run `onesum update-host` for each of these hosts: {}. Stop a moved host's nodes before that, and start a moved or new host afterwards.",
            names.join(", ")
        )),
        OperatorStep::Permit(path) => {
            request_permits(path);
            Ok(())
        }
        OperatorStep::CopyFile(path) => print_line(format_args!(
            "Move {} to its host; the aggregator needs no restart.",
            path.display()
        )),
        OperatorStep::StartNode(host_directory, node) => print_line(format_args!(
            "Added {} at {}. Move a directory under hosts/ to its host; `{}` starts the node, also if already running.",
            node.name,
            node.format_url(),
            format_up_command(host_directory)?
        )),
    }
}
