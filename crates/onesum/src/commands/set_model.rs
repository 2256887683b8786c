//! `onesum set-model`: assigns a model file's digest to a round.

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use onesum_client::{hash_model_file, read_key_file};
use onesum_protocol::RoundNumber;
use onesum_tensors::check_model_file;
use serde_json::json;

use super::client_arguments::{ClientArguments, parse_round};
use super::plan_arguments::PlanArguments;
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that devices pass to `onesum submit --model`; only its digest is sent
    #[arg(value_name = "FILE")]
    model: PathBuf,
    /// The open round or one of the next 64
    #[arg(long, value_parser = parse_round)]
    round: RoundNumber,
    #[command(flatten)]
    plan: PlanArguments,
    #[command(flatten)]
    client: ClientArguments,
    /// The trainer's private key: DIR/authority/trainer.key
    #[arg(long, value_name = "FILE")]
    trainer_key: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = arguments.client.build_client(&display)?;
    let trainer_key = read_key_file(&arguments.trainer_key)?;
    let (round, model_digest) = (arguments.round, hash_model_file(&arguments.model)?);
    runtime::block_on_current_thread(async {
        // A pipe cannot be read twice.
        if arguments.model.is_file() {
            check_model_file(
                &client.fetch_round_trust(round).await?,
                File::open(&arguments.model)?,
            )?;
        }
        Ok(client
            .assign_model_with_plan(round, model_digest, arguments.plan.to_plan(), &trainer_key)
            .await?)
    })?;
    display.finish();

    if arguments.json {
        print_line(json!({"round": round, "model_digest": model_digest}))?;
    } else {
        print_line(format_args!("round {round} has model {model_digest}"))?;
    }
    Ok(ExitCode::SUCCESS)
}
