//! `onesum add-aggregator`, `remove-aggregator` and `add-store`: change the nodes of a deployment, which may be running.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{Deployment, Host, Node};
use onesum_storage::Zone;

use crate::output::{format_up_command, print_line};
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// For separate hosts: the name of a new or existing host
    #[arg(long, value_name = "NAME", requires = "address")]
    host: Option<String>,
    /// The host's DNS name or IP address
    #[arg(long, requires = "host")]
    address: Option<String>,
    /// The local address to bind [default: ADDRESS if it is an IP address, else 0.0.0.0]
    #[arg(long, value_name = "IP", requires = "host")]
    listen: Option<IpAddr>,
    /// The host's failure domain; a new host needs it if the others have one [default: NAME]
    #[arg(long, requires = "host")]
    zone: Option<String>,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The aggregator, such as aggregator-3
    name: String,
}

impl Arguments {
    fn to_host(&self) -> Option<Host> {
        Some(Host {
            name: self.host.clone()?,
            address: self.address.clone()?,
            listen: self.listen,
            zone: self.zone.clone().map(Zone),
            roles: Vec::new(),
        })
    }
}

pub fn run_add_aggregator(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    print_added_node(deployment.add_aggregator(arguments.to_host().as_ref())?)
}

pub fn run_remove_aggregator(arguments: RemovalArguments) -> anyhow::Result<ExitCode> {
    let name = arguments.name;
    let next_step = match Deployment::open(&arguments.directory)?.remove_aggregator(&name)? {
        None => "a running `onesum up` drains it".to_owned(),
        Some(host) => format!(
            "on host {host}, delete its table from nodes.toml, and its directory once it has exited"
        ),
    };
    print_line(format_args!("removed {name}; {next_step}"))?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_add_store(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let (mut deployment, host) = (Deployment::open(&arguments.directory)?, arguments.to_host());
    let addition = async { Ok(deployment.add_store(&program, host.as_ref()).await?) };
    print_added_node(runtime::block_on(addition)?)
}

fn print_added_node((host_directory, node): (PathBuf, Node)) -> anyhow::Result<ExitCode> {
    print_line(format_args!(
        "added {} at {}; `{}` starts it, also if already running",
        node.name,
        node.format_url(),
        format_up_command(&host_directory)?
    ))?;
    Ok(ExitCode::SUCCESS)
}
