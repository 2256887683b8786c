//! `onesum enroll-device`: gets a credential from an enrolment server, as a device does.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_client::{DeviceStore, enroll_device, read_text_file, read_trust_file};
use onesum_protocol::MAX_ENROLMENT_REQUEST_BYTES;

use super::client_arguments::UrlArguments;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
#[command(mut_arg("urls", |url| url.help("An enrolment server's base URL; repeat it for failover")))]
pub struct Arguments {
    /// The device's file. A missing one is created with a new key, and an enrolled one is renewed
    #[arg(long, value_name = "FILE")]
    device: PathBuf,
    /// The deployment's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    #[command(flatten)]
    urls: UrlArguments,
    /// The app's attestation or the backend's token; a renewal needs neither
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trust = read_trust_file(&arguments.trust)?;
    let token = (arguments.token_file.as_deref())
        .map(|path| read_text_file(path, MAX_ENROLMENT_REQUEST_BYTES))
        .transpose()?;
    let (options, urls) = (arguments.urls.build_options(), arguments.urls.urls);
    let device = runtime::block_on(async {
        Ok(enroll_device(&arguments.device, &trust, urls, token, options).await?)
    })?;
    print_line(format_args!("enrolled device {}", device.device().id()))?;
    Ok(ExitCode::SUCCESS)
}
