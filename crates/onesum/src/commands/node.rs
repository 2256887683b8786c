//! `onesum aggregator`, `onesum enclave` and `onesum store`: one node in the foreground.

use std::path::{self, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_aggregator::AggregatorConfig;
use onesum_cluster::{Confinement, confine_aggregator, read_toml};
use onesum_launcher::LauncherConfig;
use onesum_storage::StoreConfig;
use onesum_transport::{ServerConfig, raise_open_file_limit};
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;

use crate::{heap, runtime};

/// File descriptors that clients' connections must leave for storage and for links to other nodes.
const RESERVED_FILE_COUNT: u64 = 512;

#[derive(clap::Args)]
#[group(id = "node")]
pub struct Arguments {
    /// The node's config file; relative paths in it start at its directory
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_aggregator(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config: AggregatorConfig = arguments.load_config()?;
    fit_open_file_limit(&mut config.server);
    // Landlock covers only threads that start afterwards, so this precedes the runtime.
    if confine_aggregator(&config)? == Confinement::Unsupported {
        tracing::warn!(
            "the kernel has no Landlock (Linux 5.13 or later), so this aggregator is not confined; \
             run it as a user that cannot read the enclaves' or the authority's directories"
        );
    }
    serve_node(config, onesum_aggregator::run_aggregator)
}

pub fn run_enclave(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config: LauncherConfig = arguments.load_config()?;
    fit_open_file_limit(&mut config.server);
    // The launcher only relays frames, so its threads seldom contend for the heap.
    heap::use_single_arena();
    serve_node(config, onesum_launcher::run_launcher)
}

pub fn run_store(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config: StoreConfig = arguments.load_config()?;
    fit_open_file_limit(&mut config.server);
    // One thread serves every connection, while up to hundreds do file I/O and allocate little.
    heap::use_single_arena();
    serve_node(config, onesum_storage::run_store)
}

impl Arguments {
    /// Reads the config file, and makes its directory the working directory.
    pub fn load_config<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        let config = read_toml(&self.config)?;
        let mut directory =
            path::absolute(&self.config).context("cannot read the working directory")?;
        directory.pop();
        std::env::set_current_dir(&directory)
            .with_context(|| format!("cannot enter {}", directory.display()))?;
        Ok(config)
    }
}

fn serve_node<C, E: Into<anyhow::Error>>(
    config: C,
    run: impl AsyncFnOnce(C, CancellationToken) -> Result<(), E>,
) -> anyhow::Result<ExitCode> {
    heap::start_heap_trimmer().context("cannot start a thread")?;
    runtime::block_on(async {
        run(config, runtime::listen_for_shutdown()?)
            .await
            .map_err(Into::into)?;
        Ok(ExitCode::SUCCESS)
    })
}

/// Raises the open-file limit to its maximum, and lowers `max_connections` to fit within it.
fn fit_open_file_limit(server: &mut ServerConfig) {
    let limit = raise_open_file_limit();
    let available =
        usize::try_from(limit - RESERVED_FILE_COUNT.min(limit / 2)).unwrap_or(usize::MAX);
    if server.max_connections > available {
        tracing::warn!(
            "the open-file limit of {limit} lowers max_connections to {available}; raise the hard limit"
        );
        server.max_connections = available;
    }
}
