//! `onesum privacy`: prints a schema's guarantee of differential privacy.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use onesum_tensors::DEFAULT_DISHONEST_SHARE;
use serde_json::json;

use super::tensor_arguments::read_schema;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A schema with a noise_multiplier above 0
    schema: PathBuf,
    /// The number of rounds that one device takes part in
    #[arg(long, value_name = "COUNT")]
    rounds: u32,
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
    let schema = read_schema(&arguments.schema)?;
    ensure!(
        schema.parameters().noise_multiplier > 0.0,
        "{} has no noise, and so no guarantee; set its noise_multiplier above 0",
        arguments.schema.display()
    );
    let guarantee = schema.compute_guarantee(arguments.rounds, arguments.dishonest_share)?;
    let (zcdp, delta) = (guarantee.zcdp, arguments.delta);
    let epsilon = guarantee.compute_epsilon(delta)?;
    match arguments.json {
        true => print_line(json!({"zcdp": zcdp, "epsilon": epsilon, "delta": delta}))?,
        false => print_line(format_args!(
            "zCDP {zcdp:.4}; epsilon {epsilon:.3} at delta {delta:e}"
        ))?,
    }
    Ok(ExitCode::SUCCESS)
}
