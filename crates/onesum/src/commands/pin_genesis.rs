//! `onesum pin-genesis`: binds the devices' trust file to the running installation.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_cluster::{Deployment, layout};
use url::Url;

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// An aggregator or a load balancer; the default is the addresses of the deployment's aggregators
    #[arg(long = "url", value_name = "URL", value_parser = super::client_arguments::parse_url)]
    urls: Vec<Url>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut deployment = Deployment::open(&arguments.directory)?;
    let digest = runtime::block_on(async { Ok(deployment.pin_genesis(arguments.urls).await?) })?;
    let path = arguments.directory.join(layout::TRUST_FILE);
    print_line(format_args!(
        "{} pins the genesis {digest}. Give it to devices.",
        path.display()
    ))?;
    Ok(ExitCode::SUCCESS)
}
