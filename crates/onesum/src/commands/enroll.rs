//! `onesum enroll`: issues device credentials.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::ArgGroup;
use onesum_cluster::{ClusterError, Deployment, Enroller};
use onesum_protocol::PublicKey;

use crate::output::{create_progress_bar, print_line};
use crate::runtime;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("devices").required(true))]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Generate this many devices, each a file with its private key and credential
    #[arg(long, value_name = "N", group = "devices", value_parser = parse_count)]
    count: Option<u64>,
    /// Enrol an Ed25519 key that a device keeps, and print the path of its credential
    #[arg(long, value_name = "HEX", group = "devices")]
    public_key: Option<PublicKey>,
    /// Only check that the deployment may enrol devices
    #[arg(long, group = "devices", conflicts_with = "output")]
    check: bool,
    /// Where to write the files; existing ones are kept
    #[arg(long, value_name = "DEVICE_DIR", required_unless_present = "check")]
    output: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Some(output) = arguments.output else {
        Enroller::open(&arguments.directory)?;
        return Ok(ExitCode::SUCCESS);
    };
    let enroller = match Enroller::open(&arguments.directory) {
        Err(error @ ClusterError::GenesisUnpinned(_)) => {
            let mut deployment = Deployment::open(&arguments.directory)?;
            runtime::block_on(async { deployment.pin_genesis(Vec::new()).await.context(error) })?;
            Enroller::open(&arguments.directory)?
        }
        result => result?,
    };
    if let Some(public_key) = arguments.public_key {
        print_line(
            enroller
                .write_credential_file(public_key, &output)?
                .display(),
        )?;
    }
    if let Some(count) = arguments.count {
        let progress = create_progress_bar("enrolling", count);
        enroller.write_device_files(count, &output, |_| progress.inc(1))?;
        progress.finish_and_clear();
        print_line(format_args!(
            "devices enrolled in {}: {count}",
            output.display()
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn parse_count(text: &str) -> Result<u64, &'static str> {
    text.parse()
        .map(NonZeroU64::get)
        .map_err(|_| "expected a number of devices, 1 or more")
}
