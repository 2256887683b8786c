//! `onesum add-aggregator`: extends a deployment, which may be running.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use onesum_cluster::{Deployment, Host, Role};

use crate::output::{format_up_command, print_line};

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
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let host = arguments
        .host
        .zip(arguments.address)
        .map(|(name, address)| Host {
            name,
            address,
            listen: arguments.listen,
            roles: vec![Role::Aggregator],
        });
    let (host_directory, node) =
        Deployment::open(&arguments.directory)?.add_aggregator(host.as_ref())?;
    print_line(format_args!(
        "added {} at {}; `{}` starts it, also if already running",
        node.name,
        node.format_url(),
        format_up_command(&host_directory)?
    ))?;
    Ok(ExitCode::SUCCESS)
}
