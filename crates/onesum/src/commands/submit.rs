//! `onesum submit`: uploads one update and saves its receipt.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::{fs, io, thread};

use anyhow::{Context, bail, ensure};
use onesum_client::{
    Client, ClientError, DeviceFile, DeviceStore, ModelFile, SubmitOptions, SubmitReport,
    hash_model_file, npy, read_file, read_receipt_file, write_file_atomically,
};
use onesum_protocol::api::{ErrorCode, compute_max_model_size};
use onesum_protocol::{Document, ModelDigest, Receipt, RoundNumber, Task};
use serde_json::json;

use super::client_arguments::{
    BYTES_PER_KBIT, ClientArguments, apply_round_spec, may_depend_on_spec, parse_round,
    select_timeout,
};
use super::tensor_arguments::EncodeArguments;
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

/// Each thread has its own scratch memory, and more gain little.
const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

#[derive(clap::Args)]
pub struct Arguments {
    /// An .npy file of integers with the task's dimension, flattened in C order; or a safetensors file
    update: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
    /// The device's file from `onesum enroll`; the submission is recorded in it
    #[arg(long, value_name = "FILE")]
    device: PathBuf,
    /// Where to write the signed receipt
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
    /// The model file that the update was trained on, with any training settings from the server
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    #[command(flatten)]
    encoding: EncodeArguments,
    /// From now on, have the device refuse updates without noise, and rounds that would raise its zCDP above this
    #[arg(long, value_name = "ZCDP")]
    privacy_budget: Option<f64>,
    /// Let a device file that was copied or restored spend its privacy budget again; pass it once, never on every run
    #[arg(long)]
    renew_privacy_budget: bool,
    /// From now on, keep the device's rounds in each task at least this many rounds apart
    #[arg(long, value_name = "ROUNDS")]
    min_separation: Option<u32>,
    /// Join only this round, waiting for it to open if necessary
    #[arg(long, value_parser = parse_round)]
    round: Option<RoundNumber>,
    /// Start at a random time within the round, to spread a fleet's load
    #[arg(long)]
    pace: bool,
    /// Wait for a round that selects this device instead of failing
    #[arg(long, conflicts_with = "round")]
    wait_for_selection: bool,
    /// Assumed uplink speed; a round with too little time left for it is skipped
    #[arg(long, value_name = "KBIT_PER_SECOND", default_value_t = SubmitOptions::default().uplink_bytes_per_second / BYTES_PER_KBIT)]
    uplink_kbps: u64,
    /// The most threads that prepare the upload [default: the available cores, up to 4]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

enum UpdateFile {
    Tensors(Box<onesum_tensors::EncodedUpdate>),
    Integers(Vec<i32>),
}

/// The result of a submission, and why the zero update has replaced its tensors, if it has.
type Submission = (Result<SubmitReport, ClientError>, Option<String>);

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = (arguments.client).build_submission_client(&display, arguments.round)?;
    let finder = select_timeout(&client, arguments.round);
    let device =
        Arc::new(DeviceFile::open(&arguments.device)?.with_update_file(&arguments.update)?);
    if let Some(max_zcdp) = arguments.privacy_budget {
        device.update_privacy_budget(max_zcdp, None)?;
    }
    if arguments.renew_privacy_budget {
        device.renew_privacy_budget()?;
    }
    if let Some(round_count) = arguments.min_separation {
        device.set_min_separation(round_count)?;
    }
    let path = &arguments.receipt;
    check_receipt_path(path)
        .with_context(|| format!("cannot write the receipt to {}", path.display()))?;
    let model = arguments.model.as_ref().map(hash_model_file).transpose()?;
    let core_count = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let thread_count = (arguments.threads).unwrap_or(core_count.min(MAX_DEFAULT_THREAD_COUNT));
    let submit_with_model = |model| {
        let options = SubmitOptions {
            round: arguments.round,
            model,
            uplink_bytes_per_second: arguments.uplink_kbps.saturating_mul(BYTES_PER_KBIT),
            pace: arguments.pace,
            wait_for_selection: arguments.wait_for_selection,
            thread_count,
        };
        let (device, device_key) = (device.clone(), device.device().signing_key());
        let read_update = async |spec: &Task| {
            let path = &arguments.update;
            Ok(
                match (arguments.encoding)
                    .encode_file(&finder, path, spec, device_key, model)
                    .await?
                {
                    Some(update) => UpdateFile::Tensors(update.into()),
                    None => UpdateFile::Integers(npy::read_update(path, spec)?),
                },
            )
        };
        let submit_file = async |file| match file {
            UpdateFile::Tensors(update) => {
                let invalid_reason = update.invalid_reason.as_ref().map(ToString::to_string);
                let submission = client.submit_with_report(device.clone(), *update, &options);
                (submission.await, invalid_reason)
            }
            UpdateFile::Integers(update) => {
                let submission = client.submit_with_report(device.clone(), update, &options);
                (submission.await, None)
            }
        };
        runtime::block_on_current_thread(submit_in_any_spec(
            &finder,
            arguments.round,
            read_update,
            submit_file,
        ))
    };
    let (mut result, mut invalid_reason) = submit_with_model(model.unwrap_or(ModelDigest::NONE))?;
    // The submission has found a reshape, and has not used the update.
    if matches!(result, Err(ClientError::ForeignSchema))
        && client.get_latest_trust().task.versions() != client.trust().task.versions()
    {
        (result, invalid_reason) = submit_with_model(model.unwrap_or(ModelDigest::NONE))?;
    }
    // Neither error has used the update.
    if let Err(
        ClientError::WrongModel {
            announced: expected,
            ..
        }
        | ClientError::InconsistentModel {
            bound: expected, ..
        },
    ) = result
        && let Some(path) = &arguments.model
        && hash_published_form(path, &client.get_latest_trust().task) == Some(expected)
    {
        (result, invalid_reason) = submit_with_model(expected)?;
    }
    display.finish();
    if let Err(
        error @ ClientError::UpdateReused {
            receipt: Some(receipt),
            ..
        },
    ) = &result
    {
        save_receipt(path, receipt)?;
        bail!("{error}. Its receipt is now in {}", path.display());
    }
    let report = result?;
    save_receipt(path, &report.receipt)?;

    let statement = report.receipt.statement;
    if arguments.json {
        print_line(json!({
            "round": statement.round,
            "device_id": statement.device_id,
            "entry_digest": statement.entry_digest,
            "receipt": path.to_string_lossy(),
            "clipped": report.is_clipped,
            "repeated": report.is_repeated,
            "invalid_reason": invalid_reason,
        }))?;
    } else {
        let note = match invalid_reason {
            Some(reason) => format!(", as the zero update because {reason}"),
            None if report.is_repeated => {
                ", as the zero update because its tensors were submitted to another round".into()
            }
            None if report.is_clipped => ", clipped to the task's norm bound".into(),
            None => String::new(),
        };
        print_line(format_args!(
            "saved in round {}{note}; the receipt is in {}",
            statement.round,
            path.display()
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Submits the file as the spec of `round`, or else of the open round, reads it. A repeated command may have the
/// update of an earlier spec, whose receipt only that spec's encoding recovers.
async fn submit_in_any_spec(
    client: &Client,
    round: Option<RoundNumber>,
    read_update: impl AsyncFn(&Task) -> anyhow::Result<UpdateFile>,
    submit_file: impl AsyncFn(UpdateFile) -> Submission,
) -> anyhow::Result<Submission> {
    let is_retired = |error: &anyhow::Error| {
        (error.downcast_ref().and_then(ClientError::code)) == Some(ErrorCode::TaskRetired)
    };
    let submission = match apply_round_spec(client, round, &read_update).await {
        Ok(file) => submit_file(file).await,
        Err(error) if is_retired(&error) || error.chain().any(may_depend_on_spec) => {
            let (trust, mut file) = (client.get_latest_trust(), None);
            let specs = trust.task.list_specs();
            for spec in specs.iter().filter(|_| specs.len() > 1) {
                file = read_update(spec).await.ok();
                if file.is_some() {
                    break;
                }
            }
            match file {
                None => return Err(error),
                Some(file) => match submit_file(file).await {
                    (Err(ClientError::Update(_) | ClientError::ForeignSchema), _) => {
                        return Err(error);
                    }
                    submission => submission,
                },
            }
        }
        Err(error) => return Err(error),
    };
    // The device recognizes the tensors under any schema, so a second encoding is not uploaded.
    if let Err(ClientError::UpdateReused {
        round,
        receipt: None,
    }) = submission.0
        && (client.get_latest_trust().task.list_specs().len() > 1 || client.refresh_specs().await)
        && let Ok(file) = read_update(client.get_latest_trust().task.for_round(round)).await
        && let repeated @ (Err(ClientError::UpdateReused { .. }), _) = submit_file(file).await
    {
        return Ok(repeated);
    }
    Ok(submission)
}

/// Returns the digest that `publish-model` gives the file, which encodes a safetensors file anew.
fn hash_published_form(path: &Path, task: &Task) -> Option<ModelDigest> {
    // A pipe cannot be read twice.
    let bytes = read_file(
        Some(path).filter(|path| path.is_file())?,
        compute_max_model_size(task),
    );
    Some(ModelFile::import(bytes.ok()?, None).ok()?.digest())
}

/// Fails before the update is used up, and keeps a mistyped path from replacing another file.
fn check_receipt_path(path: &Path) -> anyhow::Result<()> {
    match fs::metadata(path) {
        Ok(metadata) => ensure!(
            metadata.is_file() && (metadata.len() == 0 || read_receipt_file(path).is_ok()),
            "it exists and is not a receipt; choose another path"
        ),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    let directory = std::path::absolute(path)?.with_file_name("");
    fs::create_dir_all(&directory)?;
    tempfile::tempfile_in(directory)?;
    Ok(())
}

fn save_receipt(path: &Path, receipt: &Receipt) -> anyhow::Result<()> {
    write_file_atomically(path, &receipt.to_bytes()).with_context(|| {
        let round = receipt.statement.round;
        format!(
            "the update is saved; run the command again with --round {round} to get its receipt"
        )
    })
}
