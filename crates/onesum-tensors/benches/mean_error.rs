//! Measures the error of a mean of two million floats, and the size of their upload, in schemas of
//! versions 2 and 3: `cargo bench -p onesum-tensors --bench mean_error`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/support/mod.rs"]
mod support;

use onesum_protocol::{ModelDigest, SigningKey};
use onesum_tensors::{DataType, Model, Schema, SchemaParameters, Tensor, TensorSpec, Values};
use rand::prelude::*;

const FLOAT_COUNT: usize = 2_000_000;

/// Errors are independent, so those of these members are scaled to a whole round.
const SAMPLE_COUNT: u8 = 20;
const MEMBER_COUNT: f64 = 28_000.0;

fn main() {
    println!(
        "version  value_bits  max_weight  noise  upload bytes  update        error in clip_norm  longest run in bounds"
    );
    for (version, value_bits, max_weight, noise_multiplier) in [
        (2, 29, 1, 0.0),
        (3, 12, 1, 0.0),
        (3, 13, 1, 0.0),
        (3, 15, 1, 0.0),
        (3, 20, 1_000, 0.0),
        (2, 32, 1, 5.0),
        (3, 32, 1, 5.0),
    ] {
        let schema = Schema::new(SchemaParameters {
            value_bits,
            max_weight,
            clip: 1.0,
            clip_norm: Some(1.0),
            noise_multiplier,
            min_member_count: Some(20_000),
            tensors: vec![TensorSpec::new("w", DataType::Float64, [FLOAT_COUNT])],
            metrics: Default::default(),
        })
        .unwrap();
        let schema = if version == 2 {
            support::convert_to_version_2(&schema)
        } else {
            schema
        };
        let size = support::build_task(&schema, 40_000).compute_upload_size(4);
        for (name, nonzero_count) in [("dense", FLOAT_COUNT), ("100 values", 100), ("1 value", 1)] {
            let (error, run_ratio) = measure_error(&schema, nonzero_count);
            println!(
                "{version:7}  {value_bits:10}  {max_weight:10}  {noise_multiplier:5}  {size:12}  {name:12}  {error:18.3e}  {run_ratio:21.3}"
            );
        }
    }
}

/// Returns the norm of the mean's error, and the largest ratio of a run's norm to its bound.
fn measure_error(schema: &Schema, nonzero_count: usize) -> (f64, f64) {
    let (mut rng, max_weight) = (StdRng::seed_from_u64(1), schema.parameters().max_weight);
    let runs = support::list_runs(support::build_task(schema, 40_000).layout());
    let (mut sum, mut expected, mut run_ratio) =
        (vec![0; schema.dimension()], vec![0.0; FLOAT_COUNT], 0.0);
    for index in 0..SAMPLE_COUNT {
        let mut floats = vec![0.0; FLOAT_COUNT];
        floats[..nonzero_count].fill_with(|| rng.random_range(-1.0..1.0));
        let norm = compute_norm(floats.iter().copied());
        for (value, expected) in floats.iter_mut().zip(&mut expected) {
            *value /= norm;
            *expected += *value / f64::from(SAMPLE_COUNT);
        }
        let (tensors, key) = (
            [Tensor::new("w", [FLOAT_COUNT], floats)],
            SigningKey::from_seed(&[index; 32]),
        );
        let update = schema
            .encode(&tensors, max_weight, &key, Model::None)
            .unwrap()
            .values;
        for (range, bound) in &runs[..runs.len() - 1] {
            let norm = compute_norm(update[range.clone()].iter().map(|&value| value.into()));
            run_ratio = f64::max(run_ratio, norm / *bound as f64);
        }
        sum.iter_mut()
            .zip(update)
            .for_each(|(sum, value)| *sum += i64::from(value));
    }
    // So few members' weights are lost in their noise. Any larger weight counts as the most that they can have.
    let is_noisy = schema.parameters().noise_multiplier > 0.0;
    if is_noisy {
        sum[FLOAT_COUNT * usize::from(runs[runs.len() - 1].0.len() == 1)] = i64::MAX;
    }
    let mean = schema
        .decode_for_model(&sum, Some(SAMPLE_COUNT.into()), ModelDigest::NONE)
        .unwrap();
    let Values::Float64(mean) = &mean.tensors[0].values else {
        panic!("the mean is not float64");
    };
    let error = compute_norm(
        mean.iter()
            .zip(&expected)
            .map(|(mean, expected)| mean - expected),
    );
    (
        error * (f64::from(SAMPLE_COUNT) / MEMBER_COUNT).sqrt(),
        run_ratio,
    )
}

fn compute_norm(values: impl Iterator<Item = f64>) -> f64 {
    values.map(|value| value * value).sum::<f64>().sqrt()
}
