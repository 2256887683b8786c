//! `onesum verify`: audits a bundle offline.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_client::{Bundle, read_receipt_file, read_trust_file};

use super::result_summary::ResultSummary;
use super::tensor_arguments::DecodeArguments;
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory that `onesum result` wrote
    bundle: PathBuf,
    /// The task's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// Also check that the result includes this receipt's update
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    decoding: DecodeArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trust = read_trust_file(&arguments.trust)?;
    let receipt = arguments
        .receipt
        .as_ref()
        .map(read_receipt_file)
        .transpose()?;
    let mean_writer = arguments.decoding.build_writer(&trust.task)?;
    let display = ProgressDisplay::start();
    display.show_step(format!("verifying {}", arguments.bundle.display()));
    let result = Bundle::read(&arguments.bundle, &trust.task)
        .and_then(|bundle| bundle.audit(&trust, receipt.as_ref()));
    display.finish();

    let result = result.context("verification failed")?;
    let summary = ResultSummary::from_result(&result).with_mean(mean_writer.write_mean(&result)?);
    summary.print(arguments.json)?;
    Ok(summary.exit_code())
}
