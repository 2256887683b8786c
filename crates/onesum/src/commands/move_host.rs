//! `onesum move-host` and `onesum set-addresses`: give separate hosts new addresses.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use onesum_cluster::{Deployment, Host, OperatorStep, set_host_addresses};

use super::roster::{print_step, report_step};
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The host that moves while the others serve
    #[arg(requires = "address", required_unless_present = "hosts")]
    name: Option<String>,
    /// Its new DNS name or IP address
    #[arg(long, requires = "name")]
    address: Option<String>,
    /// The local address to bind [default: ADDRESS if it is an IP address, else 0.0.0.0]
    #[arg(long, value_name = "IP", requires = "name")]
    listen: Option<IpAddr>,
    /// Instead of NAME, before a restore: a hosts file with new addresses; the command then reaches no node
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    hosts: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct HostArguments {
    /// The file that `onesum move-host` names
    #[arg(value_name = "FILE")]
    list_file: PathBuf,
    /// This host's directory
    #[arg(value_name = "HOST_DIR")]
    directory: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    if let Some(path) = arguments.hosts {
        let list_path = deployment.move_stopped_hosts(&Host::read_all(&path)?)?;
        print_step(OperatorStep::SetAddresses(&list_path))?;
    }
    if let Some((name, address)) = arguments.name.zip(arguments.address) {
        let host = Host {
            name,
            address,
            listen: arguments.listen,
            zone: None,
            roles: Vec::new(),
        };
        runtime::block_on(async { Ok(deployment.move_host(&host, &report_step).await?) })?;
        print_line(
            "If the host has an etcd member, restart the other aggregators one at a time. If it has a store, run `onesum repair`.",
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_on_host(arguments: HostArguments) -> anyhow::Result<ExitCode> {
    for path in set_host_addresses(&arguments.directory, &arguments.list_file)? {
        print_line(format_args!("wrote {}", path.display()))?;
    }
    Ok(ExitCode::SUCCESS)
}
