//! `onesum check-in`: finds a device's next round, and downloads its model.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use onesum_client::{
    CheckIn, CheckInOptions, Client, DeviceFile, Selection, read_key_file, read_receipt_file,
    read_trust_file, write_file_atomically,
};
use onesum_protocol::ModelDigest;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::EXIT_NOT_SELECTED;
use super::client_arguments::{BYTES_PER_KBIT, ClientArguments};
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The device's file from `onesum enroll`
    #[arg(long, value_name = "FILE")]
    device: PathBuf,
    /// Where to write the round's verified model, for training and for `onesum submit --model`
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Where to also write its tensors with the metadata that Hugging Face Accelerate requires
    #[arg(long, value_name = "FILE", requires = "model")]
    export_pytorch: Option<PathBuf>,
    /// The time that the download and the training take
    #[arg(long, value_name = "SECONDS", default_value_t = CheckInOptions::default().training_time.as_secs())]
    training_seconds: u64,
    /// Assumed uplink speed; the upload time leaves room for two uploads
    #[arg(long, value_name = "KBIT_PER_SECOND", default_value_t = CheckInOptions::default().uplink_bytes_per_second / BYTES_PER_KBIT)]
    uplink_kbps: u64,
    /// Check in again until a round selects the device, instead of exiting with code 4
    #[arg(long)]
    wait: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = arguments.client.build_client(&display)?;
    let device = Arc::new(DeviceFile::open(&arguments.device)?);
    (arguments.model.iter().chain(&arguments.export_pytorch))
        .try_for_each(|path| check_model_path(path))?;
    ensure!(
        arguments.model.is_none() || arguments.model != arguments.export_pytorch,
        "--export-pytorch names the file of --model, which `onesum submit` needs; choose another path"
    );
    let options = CheckInOptions {
        training_time: Duration::from_secs(arguments.training_seconds),
        uplink_bytes_per_second: arguments.uplink_kbps.saturating_mul(BYTES_PER_KBIT),
    };
    runtime::block_on_current_thread(async {
        let mut is_waiting = false;
        loop {
            let check_in = || client.check_in(device.clone(), &options);
            let result = match std::mem::replace(&mut is_waiting, true) {
                true => client.retry_during_outage(check_in).await,
                false => check_in().await,
            };
            let delay = match result? {
                CheckIn::Selected(selection) => {
                    return accept_selection(&client, &selection, &arguments, &display).await;
                }
                CheckIn::ReturnAfter(delay) => delay,
            };
            let seconds = delay.as_secs_f64();
            let message = format!("no round is ready for this device; return in {seconds:.0} s");
            if !arguments.wait {
                display.finish();
                match arguments.json {
                    true => print_line(json!({"round": null, "return_in_seconds": seconds}))?,
                    false => print_line(message)?,
                }
                return Ok(ExitCode::from(EXIT_NOT_SELECTED));
            }
            display.show_step(message);
            sleep(delay).await;
        }
    })
}

/// A model may have any format, so only onesum's own files are known not to be an earlier one.
fn check_model_path(path: &Path) -> anyhow::Result<()> {
    let is_own_file = path.is_file()
        && (DeviceFile::read_public_key(path).is_ok()
            || read_trust_file(path).is_ok()
            || read_key_file(path).is_ok()
            || read_receipt_file(path).is_ok());
    ensure!(
        !is_own_file,
        "--model {} is a device file, a trust file, a key or a receipt; choose another path",
        path.display()
    );
    Ok(())
}

/// Saves the model, and prints the times that remain after its download.
async fn accept_selection(
    client: &Client,
    selection: &Selection,
    arguments: &Arguments,
    display: &ProgressDisplay,
) -> anyhow::Result<ExitCode> {
    let (round, started_at) = (selection.round, Instant::now());
    let digest = Some(selection.announced_model).filter(|&digest| digest != ModelDigest::NONE);
    let mut settings = None;
    if let Some((path, digest)) = arguments.model.as_ref().zip(digest) {
        let model =
            (client.retry_if_waiting(arguments.wait, || client.fetch_model(round, digest))).await?;
        write_file_atomically(path, model.as_bytes())?;
        if let Some(path) = &arguments.export_pytorch {
            let file = (model.export_for_pytorch())
                .context("--export-pytorch needs a safetensors model")?;
            write_file_atomically(path, &file)?;
        }
        settings = model.settings().map(str::to_owned);
    }
    display.finish();

    let [opens_in, upload_in, deadline_in] = [
        selection.opens_in,
        selection.upload_in,
        selection.deadline_in,
    ]
    .map(|time| time.saturating_sub(started_at.elapsed()).as_secs_f64());
    if arguments.json {
        print_line(json!({
            "round": round,
            "model_digest": digest,
            "settings": settings,
            "opens_in_seconds": opens_in,
            "upload_in_seconds": upload_in,
            "deadline_in_seconds": deadline_in,
        }))?;
    } else {
        print_line(format_args!(
            "round {round} opens in {opens_in:.0} s and closes in {deadline_in:.0} s; submit in {upload_in:.0} s"
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}
