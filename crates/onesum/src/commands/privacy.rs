//! `onesum privacy`: prints the guarantee of differential privacy of a planned run, or of a recorded one.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use onesum_client::read_trust_file;
use onesum_tensors::{DEFAULT_DISHONEST_SHARE, Guarantee};
use onesum_training::{RunPrivacy, compute_run_privacy};
use serde_json::json;

use super::tensor_arguments::read_schema;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A schema with a noise_multiplier above 0
    #[arg(required_unless_present = "archive", requires = "rounds")]
    schema: Option<PathBuf>,
    /// The number of rounds that one device takes part in
    #[arg(long, value_name = "COUNT", requires = "schema")]
    rounds: Option<u32>,
    /// Instead of a schema, a trainer's state directory: reports the device that its rounds have cost most
    #[arg(long, value_name = "DIR", conflicts_with_all = ["schema", "rounds"])]
    archive: Option<PathBuf>,
    /// The deployment's trust file [default: the archive's copy]
    #[arg(long, value_name = "FILE", conflicts_with = "schema")]
    trust: Option<PathBuf>,
    /// The delta for which to give epsilon
    #[arg(long, default_value = "1e-10")]
    delta: f64,
    /// The share of each round's members that is assumed to add no noise
    #[arg(long, default_value_t = DEFAULT_DISHONEST_SHARE, value_name = "SHARE")]
    dishonest_share: f64,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let share = arguments.dishonest_share;
    let (guarantee, run) = match (&arguments.archive, arguments.schema.zip(arguments.rounds)) {
        (Some(directory), _) => {
            let trust = arguments.trust.as_ref().map(read_trust_file).transpose()?;
            let run = compute_run_privacy(directory, trust.as_ref(), share)?;
            ensure!(
                run.guarantee.zcdp.is_finite(),
                "{} has a round without noise, and so no guarantee",
                directory.display()
            );
            (run.guarantee, Some(run))
        }
        (None, Some((path, round_count))) => (plan_guarantee(&path, round_count, share)?, None),
        (None, None) => unreachable!("clap requires a schema with its rounds, or an archive"),
    };
    let (zcdp, delta) = (guarantee.zcdp, arguments.delta);
    let epsilon = guarantee.compute_epsilon(delta)?;
    if arguments.json {
        let mut report = json!({"zcdp": zcdp, "epsilon": epsilon, "delta": delta});
        if let Some(run) = run {
            report["round_count"] = json!(run.round_count);
            report["device_count"] = json!(run.device_count);
            report["max_rounds_per_device"] = json!(run.max_rounds_per_device);
            report["min_separation"] = json!(run.min_separation);
            report["unlisted_rounds"] = json!(run.unlisted_rounds);
            report["gap_rounds"] = json!(run.gap_rounds);
        }
        print_line(report)?;
    } else {
        print_line(format_args!(
            "zCDP {zcdp:.4}; epsilon {epsilon:.3} at delta {delta:e}"
        ))?;
        run.as_ref().map_or(Ok(()), print_run)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn plan_guarantee(
    path: &Path,
    round_count: u32,
    dishonest_share: f64,
) -> anyhow::Result<Guarantee> {
    let schema = read_schema(path)?;
    ensure!(
        schema.parameters().noise_multiplier > 0.0,
        "{} has no noise, and so no guarantee; set its noise_multiplier above 0",
        path.display()
    );
    Ok(schema.compute_guarantee(round_count, dishonest_share)?)
}

fn print_run(run: &RunPrivacy) -> anyhow::Result<()> {
    print_line(format_args!(
        "{} devices joined {} rounds, each at most {}",
        run.device_count, run.round_count, run.max_rounds_per_device
    ))?;
    if let Some(separation) = run.min_separation {
        print_line(format_args!(
            "the smallest separation between a device's rounds is {separation}"
        ))?;
    }
    for round in &run.unlisted_rounds {
        print_line(format_args!(
            "round {round} has no member list, so it counts against every device"
        ))?;
    }
    for round in &run.gap_rounds {
        print_line(format_args!(
            "a recovery's gap begins at round {round}; its rounds are not counted"
        ))?;
    }
    Ok(())
}
