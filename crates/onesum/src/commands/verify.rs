//! `onesum verify`: audits a bundle, or confirms a fraud proof, offline.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use onesum_client::{Bundle, find_pinned_schema, read_receipt_file, read_trust_file};

use super::client_arguments::TaskArgument;
use super::fraud_proof::{FraudArguments, confirm_proof};
use super::result_summary::ResultSummary;
use super::tensor_arguments::DecodeArguments;
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory that `onesum result` wrote, or a fraud proof
    bundle: PathBuf,
    /// The deployment's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    #[command(flatten)]
    task: TaskArgument,
    /// Also check that the result includes this receipt's update
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    decoding: DecodeArguments,
    #[command(flatten)]
    fraud: FraudArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trust = read_trust_file(&arguments.trust)?;
    if arguments.bundle.is_file() {
        ensure!(
            arguments.receipt.is_none() && !arguments.decoding.has_output(),
            "{} is a file, but --receipt and --mean need a bundle's directory",
            arguments.bundle.display()
        );
        confirm_proof(
            &arguments.bundle,
            &trust,
            &arguments.task.name,
            arguments.json,
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    let receipt = arguments
        .receipt
        .as_ref()
        .map(read_receipt_file)
        .transpose()?;
    let file_trust = trust;
    let trust = Bundle::read_trust(&arguments.bundle, &file_trust, &arguments.task.name)
        .context("cannot verify the bundle with this --task")?;
    let mean_writer = arguments.decoding.build_writer(&trust.task)?;
    let display = ProgressDisplay::start();
    display.show_step(format!("verifying {}", arguments.bundle.display()));
    let result = Bundle::read(&arguments.bundle, &trust.task)
        .and_then(|bundle| bundle.audit(&trust, receipt.as_ref()));
    display.finish();

    let result = (result.map_err(|error| arguments.fraud.save_proof(error)))
        .context("verification failed")?;
    let schema_digest = result.outcome.round().task().parameters().schema_digest;
    let schema = schema_digest.and_then(|digest| find_pinned_schema(&file_trust, digest));
    let summary = ResultSummary::from_result(&result)
        .with_mean(mean_writer.write_mean(&result, schema.as_ref())?);
    summary.print(arguments.json)?;
    Ok(summary.exit_code())
}
