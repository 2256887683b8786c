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

/// Pins the genesis of the deployment in `directory`, if it needs that and is running.
pub fn pin_if_running(directory: &std::path::Path) {
    // An enrolment needs neither the lock nor the TLS authority.
    let Some(mut deployment) = Deployment::open(directory)
        .ok()
        .filter(Deployment::needs_genesis_pin)
    else {
        return;
    };
    if let Err(error) = runtime::block_on(async { Ok(deployment.pin_genesis(Vec::new()).await?) }) {
        tracing::warn!(
            "the trust file pins no genesis yet ({error:#}); once the hosts run, use `onesum pin-genesis DIR` before you give it to devices"
        );
    }
}
