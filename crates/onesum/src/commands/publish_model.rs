//! `onesum publish-model`: stores a model file for devices to download, and assigns it to rounds.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_client::{ModelFile, read_file, read_key_file, read_text_file};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::compute_max_model_size;
use serde_json::json;

use super::client_arguments::{ClientArguments, parse_round};
use super::plan_arguments::PlanArguments;
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// A safetensors file, or a file of any other format that contains its training settings
    #[arg(value_name = "FILE")]
    model: PathBuf,
    /// A text file with the training settings of a safetensors model
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// Publish the floats of a safetensors model in this type, such as float16 or bfloat16
    #[arg(long, value_name = "TYPE")]
    dtype: Option<onesum_tensors::DataType>,
    /// Replace the schema's clip_norm for a safetensors model
    #[arg(long, value_name = "NORM")]
    clip_norm: Option<f64>,
    /// The open round or one of the next 64; repeatable [default: the first that has no model]
    #[arg(long = "round", value_name = "ROUND", value_parser = parse_round)]
    rounds: Vec<RoundNumber>,
    #[command(flatten)]
    plan: PlanArguments,
    #[command(flatten)]
    client: ClientArguments,
    /// The trainer's private key: DIR/authority/trainer.key
    #[arg(long, value_name = "FILE")]
    trainer_key: PathBuf,
    /// Print one line of JSON for each round
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = arguments.client.build_client(&display)?;
    let trainer_key = read_key_file(&arguments.trainer_key)?;
    runtime::block_on_current_thread(async {
        client.refresh_specs_with_retries().await?;
        let max_size = (client.get_latest_trust().task.list_recent_versions())
            .map(compute_max_model_size)
            .fold(0, usize::max);
        let settings = (arguments.settings.as_ref())
            .map(|path| read_text_file(path, max_size))
            .transpose()?;
        let mut model =
            ModelFile::import(read_file(&arguments.model, max_size)?, settings.as_deref())
                .with_context(|| format!("cannot publish {}", arguments.model.display()))?;
        if let Some(dtype) = arguments.dtype {
            model = model
                .convert_floats(dtype)
                .context("cannot apply --dtype")?;
        }
        if let Some(clip_norm) = arguments.clip_norm {
            model = model
                .with_clip_norm(clip_norm)
                .context("cannot apply --clip-norm")?;
        }
        let model_digest = model.digest();
        let mut rounds = arguments.rounds;
        if rounds.is_empty() {
            rounds.push(client.fetch_schedule().await?.find_round_without_model());
        }
        for round in rounds {
            (client.publish_model_with_plan(round, &model, arguments.plan.to_plan(), &trainer_key))
                .await?;
            display.suspend(|| match arguments.json {
                true => print_line(json!({"round": round, "model_digest": model_digest})),
                false => print_line(format_args!("round {round} has model {model_digest}")),
            })?;
        }
        Ok(ExitCode::SUCCESS)
    })
}
