//! `onesum create-join-token` and `onesum aggregator --join`: aggregators that need no offline key.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::value_parser;
use onesum_cluster::{Deployment, JoinOptions, OperatorStep, TokenOptions, run_joined_aggregator};
use onesum_storage::Zone;
use url::Url;

use super::node::{self, ConfinedArguments, report_child_exit};
use super::roster::print_step;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct TokenArguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Where nodes may have their address: a range such as 10.0.0.0/16, or a DNS domain; repeatable
    #[arg(long = "network", value_name = "NETWORK", required = true)]
    networks: Vec<String>,
    /// The new file for the token, which is a secret
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// How long new nodes can join
    #[arg(long, value_name = "N", default_value_t = 30 * 86_400, value_parser = value_parser!(u32).range(1..))]
    valid_seconds: u32,
    /// The lifetime of a node's certificates, which it renews at least every 15 s
    #[arg(long, value_name = "N", default_value_t = 3600, value_parser = value_parser!(u32).range(4..=7 * 86_400))]
    certificate_seconds: u32,
}

#[derive(clap::Args)]
pub struct AggregatorArguments {
    /// The node's config file; relative paths in it start at its directory
    #[arg(long, value_name = "FILE", required_unless_present = "urls", conflicts_with_all = ["urls", "token", "address", "listen", "zone", "directory"])]
    config: Option<PathBuf>,
    /// Run without Landlock even where the node can read the enclave's secrets; only for trials
    #[arg(long, env = "ONESUM_ALLOW_UNCONFINED")]
    allow_unconfined: bool,
    /// Instead of --config: the URL of a permanent aggregator; repeatable
    #[arg(
        long = "join",
        value_name = "URL",
        value_delimiter = ',',
        requires = "token"
    )]
    urls: Vec<Url>,
    /// The file from `onesum create-join-token`
    #[arg(long, value_name = "FILE")]
    token: Option<PathBuf>,
    /// This node's DNS name or IP address [default: the address from which it reaches URL]
    #[arg(long)]
    address: Option<String>,
    /// The address to bind
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:7400")]
    listen: SocketAddr,
    /// The zone whose stores this node reads first
    #[arg(long)]
    zone: Option<Zone>,
    /// Gets this node's files and its spill space
    #[arg(long, value_name = "DIR", default_value = "onesum-aggregator")]
    directory: PathBuf,
}

pub fn run_token_creation(arguments: TokenArguments) -> anyhow::Result<ExitCode> {
    let options = TokenOptions {
        networks: arguments.networks,
        validity: Duration::from_secs(arguments.valid_seconds.into()),
        certificate_seconds: arguments.certificate_seconds,
    };
    let (name, paths) =
        Deployment::open(&arguments.directory)?.create_join_token(&options, &arguments.output)?;
    print_line(format_args!(
        "wrote token {name} to {}",
        arguments.output.display()
    ))?;
    let mut paths = paths.iter().filter(|path| {
        path.starts_with(
            arguments
                .directory
                .join(onesum_cluster::layout::HOSTS_DIRECTORY),
        )
    });
    paths.try_for_each(|path| print_step(OperatorStep::CopyFile(path)))?;
    Ok(ExitCode::SUCCESS)
}

pub fn run_aggregator(arguments: AggregatorArguments) -> anyhow::Result<ExitCode> {
    if let Some(config) = arguments.config {
        return node::run_aggregator(ConfinedArguments::new(config, arguments.allow_unconfined));
    }
    let options = JoinOptions {
        address: (arguments.address).map_or_else(|| find_source_address(&arguments.urls), Ok)?,
        token_path: arguments.token.context("--token is required")?,
        urls: arguments.urls,
        listen: arguments.listen,
        zone: arguments.zone,
        directory: arguments.directory,
    };
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    runtime::block_on_current_thread(async {
        let status =
            run_joined_aggregator(options, &program, runtime::listen_for_shutdown()?).await?;
        Ok(report_child_exit("the aggregator", status))
    })
}

/// Connecting a UDP socket sends nothing, and selects the local address of the route.
fn find_source_address(urls: &[Url]) -> anyhow::Result<String> {
    let find_address = |target: SocketAddr| {
        let socket = std::net::UdpSocket::bind(if target.is_ipv4() {
            "0.0.0.0:0"
        } else {
            "[::]:0"
        })
        .ok()?;
        socket
            .connect(target)
            .and_then(|()| socket.local_addr())
            .ok()
    };
    let mut targets = urls
        .iter()
        .flat_map(|url| url.socket_addrs(|| None).unwrap_or_default());
    let address = targets
        .find_map(find_address)
        .context("no route leads to a --join URL; check it, or pass --address")?;
    Ok(address.ip().to_string())
}
