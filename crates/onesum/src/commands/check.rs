//! `onesum check`: runs the routine check of a round.
//!
//! A run that fails must not let the next one draw another sample. So without a device, the sample's key
//! is in a file from before the first request until the check has passed.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, bail};
use onesum_client::{ClientError, DeviceFile, SampleKey, Wait, read_receipt_file};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{RoundNumber, Task};

use super::EXIT_ROUND_ABORTED;
use super::client_arguments::{ClientArguments, parse_round};
use super::fraud_proof::FraudArguments;
use super::result_summary::{ResultSummary, print_gap};
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The round's number
    #[arg(value_parser = parse_round)]
    round: RoundNumber,
    #[command(flatten)]
    client: ClientArguments,
    /// Wait until the round has an outcome
    #[arg(long)]
    wait: bool,
    /// Also check that the round includes this receipt's update
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Record the outcome in this device file, and derive the sample from its key
    #[arg(long, value_name = "FILE")]
    device: Option<PathBuf>,
    /// Where the sample's key stays until the check has passed [default: $XDG_STATE_HOME/onesum or
    /// ~/.local/state/onesum]
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "device")]
    state_directory: Option<PathBuf>,
    #[command(flatten)]
    fraud: FraudArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (round, display) = (arguments.round, ProgressDisplay::start());
    let receipt = (arguments.receipt.as_ref().map(read_receipt_file)).transpose()?;
    let client = (arguments.client).build_receipt_client(&display, receipt.as_ref())?;
    let (client, key_path) = match &arguments.device {
        Some(path) => (client.with_device(Arc::new(DeviceFile::open(path)?)), None),
        None => {
            let (key, path) = open_sample_key(&arguments, &client.trust().task)
                .context("cannot keep the sample's key; choose another --state-directory")?;
            (client.with_sample_key(key), Some(path))
        }
    };
    let wait = match arguments.wait {
        true => Wait::UntilFinal,
        false => Wait::NonBlocking,
    };
    let result = runtime::block_on_current_thread(async {
        Ok(client.check_round(round, receipt.as_ref(), wait).await)
    })?;
    display.finish();

    let summary = match result {
        Ok(report) => ResultSummary::from_report(report),
        Err(ClientError::RoundInGap(gap)) => {
            print_gap(&gap, arguments.json)?;
            return Ok(EXIT_ROUND_ABORTED.into());
        }
        Err(error) if error.code() == Some(ErrorCode::OutcomePending) => {
            bail!("{error}; add --wait to wait for it")
        }
        Err(error) => {
            let error = arguments.fraud.save_proof(error);
            return Err(error.context(format!("round {round} did not pass the check")));
        }
    };
    // A key that remains only makes the next run check the same rows.
    let _ = key_path.map(fs::remove_file);
    summary.print(arguments.json)?;
    Ok(summary.exit_code())
}

fn open_sample_key(arguments: &Arguments, task: &Task) -> anyhow::Result<(SampleKey, PathBuf)> {
    let state_home = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(env::home_dir()?.join(".local/state")));
    let directory = (arguments.state_directory.clone())
        .or_else(|| Some(state_home?.join("onesum")))
        .context("the user has no home directory")?;
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let path = directory.join(format!("sample-{}-{}.key", task.id(), arguments.round));
    Ok((SampleKey::open_or_create(&path)?, path))
}
