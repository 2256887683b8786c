//! `onesum add-aggregator`, `remove-aggregator` and `add-store`: change the nodes of a deployment, which may be running.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use onesum_admin::{Admin, NewStore};
use onesum_cluster::{Deployment, Host, Node, read_cluster_access};
use onesum_storage::{StoreAddress, Zone};

use super::certificates::print_policy_report;
use super::roster;
use crate::output::{format_up_command, print_line};
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    host: HostArguments,
}

/// The host of a new node.
#[derive(clap::Args)]
pub struct HostArguments {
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
    zone: Option<Zone>,
}

#[derive(clap::Args)]
pub struct RemovalArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The aggregator, such as aggregator-3
    name: String,
}

/// The arguments of a store server's node, or those of a store that needs no node.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").args(["host", "config"]))]
pub struct StoreArguments {
    /// The directory from `onesum init`, which gets the files of a new store server
    #[arg(value_name = "DIR", required_unless_present = "config")]
    directory: Option<PathBuf>,
    /// Instead of DIR: an aggregator's config file; the store is then the empty directory, bucket or running server at --address
    #[arg(long, value_name = "FILE", conflicts_with_all = ["directory", "host", "listen"], requires = "address")]
    config: Option<PathBuf>,
    /// For separate hosts: the name of a new or existing host
    #[arg(long, value_name = "NAME", requires = "address")]
    host: Option<String>,
    /// The host's DNS name or IP address; with --config, a path, a URL or s3://BUCKET[/PREFIX]@ENDPOINT
    #[arg(long, requires = "target")]
    address: Option<String>,
    /// The local address to bind [default: ADDRESS if it is an IP address, else 0.0.0.0]
    #[arg(long, value_name = "IP", requires = "host")]
    listen: Option<IpAddr>,
    /// The store's failure domain; a new host needs it if the others have one [default: the host's or the store's name]
    #[arg(long, requires = "target")]
    zone: Option<Zone>,
}

impl HostArguments {
    pub fn to_host(&self) -> Option<Host> {
        Some(Host {
            name: self.host.clone()?,
            address: self.address.clone()?,
            listen: self.listen,
            zone: self.zone.clone(),
            roles: Vec::new(),
        })
    }
}

pub fn run_add_aggregator(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    print_added_node(deployment.add_aggregator(arguments.host.to_host().as_ref())?)
}

pub fn run_remove_aggregator(arguments: RemovalArguments) -> anyhow::Result<ExitCode> {
    let name = arguments.name;
    let report = (arguments.roster).run_change(async |deployment, options| {
        deployment.remove_aggregator(&name, options).await
    })?;
    let next_step = match report.host {
        None if report.is_repetition => {
            "delete its table from its host's nodes.toml, if that still has one".to_owned()
        }
        None => "a running `onesum up` drains it".to_owned(),
        Some(host) => format!(
            "on host {host}, delete its table from nodes.toml, and its directory once it has exited"
        ),
    };
    print_line(format_args!("removed {name}; {next_step}"))?;
    match report.revocation {
        Ok(report) => print_policy_report("its certificates are revoked", &report)?,
        Err(error) => print_line(format_args!(
            "its certificates stay valid until the next `onesum revoke-node` or `remove-aggregator`, since {error}"
        ))?,
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_add_store(arguments: StoreArguments) -> anyhow::Result<ExitCode> {
    let StoreArguments {
        directory,
        config,
        host,
        address,
        listen,
        zone,
    } = arguments;
    if let Some((config_path, address)) = config.zip(address.as_deref()) {
        return add_existing_store(&config_path, address.parse()?, zone);
    }
    let directory = directory.context("DIR is required")?;
    let arguments = HostArguments {
        host,
        address,
        listen,
        zone,
    };
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let (mut deployment, host) = (Deployment::open(&directory)?, arguments.to_host());
    let addition = async { Ok(deployment.add_store(&program, host.as_ref()).await?) };
    print_added_node(runtime::block_on(addition)?)
}

fn add_existing_store(
    config_path: &Path,
    address: StoreAddress,
    zone: Option<Zone>,
) -> anyhow::Result<ExitCode> {
    let access = read_cluster_access(config_path)?;
    let store = NewStore {
        address: address.clone(),
        zone,
        expected_id: None,
        local_volume: None,
    };
    let id = runtime::block_on(async {
        let admin = Admin::connect(&access).await?;
        let ledger = admin.verify_ledger().await?;
        // A default zone beside declared ones could count one failure domain as two.
        let mut stores = ledger.fetch_map().await?.stores.into_iter();
        if store.zone.is_none()
            && let Some((id, other)) = stores.find(|(id, other)| other.zone != Zone::from(*id))
        {
            bail!(
                "{id} is in zone {}; give the new store's zone with --zone",
                other.zone
            );
        }
        Ok(ledger.add_store(store).await?)
    })?;
    print_line(format_args!("added {id} at {address}"))?;
    Ok(ExitCode::SUCCESS)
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
