//! `onesum verify-model`: replays a trainer's archive offline, and finds a model in it.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_client::read_trust_file;
use onesum_training::{ModelReport, OptimizerUse, VerifyOptions, verify_model};

use super::tensor_arguments::with_tensor_file;
use crate::output::print_line;
use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {
    /// A safetensors file
    #[arg(value_name = "FILE")]
    model: PathBuf,
    /// The trainer's state directory
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
    /// The deployment's trust file [default: the archive's copy, which shows only the task's id]
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// The task's name, or its id [default: the archive's]
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
    /// List the rounds that the trainer has left out, instead of failing at the first
    #[arg(long)]
    accept_skipped_rounds: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let trust = arguments.trust.as_ref().map(read_trust_file).transpose()?;
    let options = VerifyOptions {
        trust: trust.as_ref(),
        task: arguments.task.as_deref(),
        accepts_skipped_rounds: arguments.accept_skipped_rounds,
    };
    let display = ProgressDisplay::start();
    display.show_step(format!("replaying {}", arguments.archive.display()));
    let result = with_tensor_file(&arguments.model, |tensors| {
        Ok(verify_model(tensors, &arguments.archive, options))
    });
    display.finish();

    let report = result?.context("verification failed")?;
    match arguments.json {
        true => print_line(serde_json::to_string(&report)?)?,
        false => print_report(&report, trust.is_some())?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &ModelReport, has_own_trust: bool) -> anyhow::Result<()> {
    print_line(format_args!(
        "the model follows from {} certified sums and the initial model {}",
        report.sum_count, report.initial_model_digest
    ))?;
    let source = match has_own_trust {
        true => "",
        false => ", as the archive claims; add --trust to check that",
    };
    print_line(format_args!(
        "task: {} ({}){source}",
        report.task_id, report.task_name
    ))?;
    for OptimizerUse {
        optimizer,
        first_round,
        last_round,
    } in &report.optimizers
    {
        print_line(format_args!(
            "rounds {first_round} to {last_round}: {optimizer}"
        ))?;
    }
    for reshape in &report.reshapes {
        let start = (reshape.first_round).map_or("after the last sum".into(), |round| {
            format!("from round {round}")
        });
        print_line(format_args!(
            "{start}: the schema {}, with {} new values that the trainer initialized, and {} removed",
            reshape.schema_digest, reshape.added_count, reshape.removed_count
        ))?;
    }
    print_line(format_args!("aborted rounds: {}", report.aborted_count))?;
    for round in &report.gap_rounds {
        print_line(format_args!("a recovery's gap begins at round {round}"))?;
    }
    for round in &report.skipped_rounds {
        print_line(format_args!("the trainer skipped round {round}"))?;
    }
    Ok(())
}
