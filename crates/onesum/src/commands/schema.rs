//! `onesum schema`: prints the schema of a model.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_tensors::{Schema, SchemaParameters, TensorSpec};

use super::tensor_arguments::{collect_metrics, parse_metric, with_tensor_file};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A safetensors file with the names, types and shapes of an update
    #[arg(value_name = "MODEL.safetensors")]
    model: PathBuf,
    /// The Euclidean norm to which a longer update is scaled down
    #[arg(long, value_name = "NORM")]
    clip_norm: f64,
    /// The noise in a sum, as a multiple of --clip-norm times --max-weight; 0 gives exact sums
    #[arg(long, value_name = "FACTOR")]
    noise_multiplier: f64,
    /// The largest magnitude of one float [default: --clip-norm]
    #[arg(long, value_name = "MAGNITUDE")]
    clip: Option<f64>,
    /// The largest weight of one update
    #[arg(long, default_value_t = 1, value_name = "WEIGHT")]
    max_weight: u32,
    /// The fewest members of a published sum, for which the noise is sized [default: 1000]
    #[arg(long, value_name = "COUNT")]
    min_member_count: Option<u32>,
    /// A training metric and its largest magnitude; repeat it for each
    #[arg(long, value_name = "NAME=CLIP", value_parser = parse_metric)]
    metric: Vec<(String, f64)>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let tensors = with_tensor_file(&arguments.model, |tensors| {
        let specs = tensors.iter().map(|raw| {
            let tensor = raw.to_tensor()?;
            Ok(TensorSpec::new(
                tensor.name,
                tensor.values.dtype(),
                tensor.shape,
            ))
        });
        specs.collect()
    })?;
    let schema = Schema::new(SchemaParameters {
        value_bits: i32::BITS,
        max_weight: arguments.max_weight,
        clip: arguments.clip.unwrap_or(arguments.clip_norm),
        clip_norm: Some(arguments.clip_norm),
        noise_multiplier: arguments.noise_multiplier,
        min_member_count: arguments.min_member_count,
        tensors,
        metrics: collect_metrics(&arguments.metric)?,
    })?;
    print_line(schema.limit_upload_size().to_json().trim_end())?;
    Ok(ExitCode::SUCCESS)
}
