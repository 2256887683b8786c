//! Honest updates fit the task's bounds, and no accepted upload exceeds its share of the mean.

mod support;

use onesum_crypto::MAX_CLIENTS;
use onesum_protocol::{ModelDigest, SigningKey, Task};
use onesum_tensors::DataType::{Float64, Int32};
use onesum_tensors::{Model, Schema, SchemaParameters, Tensor, TensorSpec, Values};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use support::{build_task, convert_to_version_2, is_within_bounds, list_runs};

const CLIP: f64 = 0.5;
const MAX_MAGNITUDE: i32 = 5;
const HONEST_COUNT: u32 = 1_000;

fn build_schema(
    value_bits: u32,
    max_weight: u32,
    clip_norm: Option<f64>,
    float_count: usize,
) -> Schema {
    let integers = TensorSpec {
        max_magnitude: Some(MAX_MAGNITUDE as u64),
        ..TensorSpec::new("integers", Int32, [1])
    };
    Schema::new(SchemaParameters {
        value_bits,
        max_weight,
        clip: CLIP,
        clip_norm,
        noise_multiplier: 0.0,
        min_member_count: None,
        metrics: Default::default(),
        tensors: vec![TensorSpec::new("floats", Float64, [float_count]), integers],
    })
    .unwrap()
}

/// Returns schemas with their float counts.
fn list_schemas() -> Vec<(Schema, usize)> {
    let mut schemas = Vec::new();
    for value_bits in [2, 8, 16, 32] {
        for max_weight in [1, 600, 60_000, u32::MAX >> 1] {
            for clip_norm in [None, Some(1e-3), Some(0.7), Some(1e9)] {
                for float_count in [1, 50, 3_000] {
                    let schema = build_schema(value_bits, max_weight, clip_norm, float_count);
                    schemas.push((convert_to_version_2(&schema), float_count));
                    schemas.push((schema, float_count));
                }
            }
        }
    }
    schemas
}

fn encode_update(schema: &Schema, floats: &[f64], integer: i32, weight: u32) -> Vec<i32> {
    let tensors = [
        Tensor::new("floats", [floats.len()], floats),
        Tensor::new("integers", [1], vec![integer]),
    ];
    let update = schema.encode(
        &tensors,
        weight,
        &SigningKey::from_seed(&[1; 32]),
        Model::None,
    );
    update.unwrap().values.into_vec()
}

fn decode_sum(schema: &Schema, sum: &[i64]) -> (Vec<f64>, i32) {
    let mean = schema
        .decode_for_model(sum, Some(HONEST_COUNT + 1), ModelDigest::NONE)
        .unwrap();
    match (&mean.tensors[0].values, &mean.tensors[1].values) {
        (Values::Float64(floats), Values::Int32(integers)) => (floats.to_vec(), integers[0]),
        _ => panic!("{mean:?}"),
    }
}

fn compute_norm(values: impl IntoIterator<Item = f64>) -> f64 {
    let squares = values.into_iter().map(|value| value * value);
    squares.sum::<f64>().sqrt()
}

/// Returns the longest accepted upload that has the direction of `update` in each run.
fn stretch_runs(task: &Task, update: &[i32], sign: f64) -> Vec<i64> {
    let stretch_run = |(range, bound): (std::ops::Range<usize>, u64)| {
        let run: &[i32] = &update[range];
        let norm = compute_norm(run.iter().map(|&value| value.into())).max(1.0);
        run.iter()
            .map(move |&value| (sign * 3.0 * bound as f64 / norm * f64::from(value)) as i64)
    };
    list_runs(task.layout())
        .into_iter()
        .flat_map(stretch_run)
        .collect()
}

fn add_hostile_upload(honest: &[i32], hostile: Vec<i64>) -> Vec<i64> {
    let pairs = honest.iter().zip(hostile);
    pairs
        .map(|(&value, hostile)| i64::from(HONEST_COUNT) * i64::from(value) + hostile)
        .collect()
}

#[test]
fn the_largest_honest_update_is_within_the_norm_bound() {
    let mut rng = StdRng::seed_from_u64(1);
    let sparse = build_schema(2, 1, Some(1e-3), 1 << 20);
    let sparse = [convert_to_version_2(&sparse), sparse].map(|schema| (schema, 1 << 20));
    for (schema, float_count) in list_schemas().into_iter().chain(sparse) {
        let floats: Vec<_> = (0..float_count)
            .map(|_| rng.random_range(-9.0..9.0))
            .collect();
        let update = encode_update(
            &schema,
            &floats,
            -MAX_MAGNITUDE,
            schema.parameters().max_weight,
        );
        assert!(
            is_within_bounds(&build_task(&schema, MAX_CLIENTS), &update),
            "{schema:?}"
        );
    }
}

#[test]
fn an_accepted_upload_moves_the_mean_by_at_most_its_share() {
    let mut rng = StdRng::seed_from_u64(2);
    for (schema, float_count) in list_schemas() {
        let SchemaParameters {
            max_weight,
            clip_norm,
            ..
        } = *schema.parameters();
        let max_norm = (CLIP * (float_count as f64).sqrt()).min(clip_norm.unwrap_or(f64::MAX));
        let task = build_task(&schema, 65_535);
        let factor = match task.parameters().norm_bound {
            Some(_) => 6.2,
            None => 8.0,
        };
        let weight_direction = encode_update(&schema, &vec![0.0; float_count], 0, max_weight);
        for weight in [
            max_weight,
            max_weight.div_ceil(100),
            max_weight.div_ceil(1_000),
        ] {
            let floats = vec![[0.01, CLIP][rng.random_range(0..2)]; float_count];
            let honest = encode_update(&schema, &floats, 3, weight);
            let (honest_mean, _) =
                decode_sum(&schema, &add_hostile_upload(&honest, vec![0; honest.len()]));
            let share = f64::from(max_weight) / (f64::from(weight) * f64::from(HONEST_COUNT));
            let max_shift = factor * max_norm * share;

            let mut directions = vec![weight_direction.clone(); 2];
            let with_integer =
                encode_update(&schema, &vec![0.0; float_count], MAX_MAGNITUDE, max_weight);
            for (value, with_integer) in directions[1].iter_mut().zip(with_integer) {
                *value = with_integer - *value;
            }
            directions.push(encode_update(
                &schema,
                &vec![-CLIP; float_count],
                0,
                max_weight,
            ));
            directions.push((0..schema.dimension()).map(|_| rng.random()).collect());
            for (direction, sign) in directions.iter().flat_map(|d| [(d, 1.0), (d, -1.0)]) {
                let sum = add_hostile_upload(&honest, stretch_runs(&task, direction, sign));
                let (mean, integer) = decode_sum(&schema, &sum);
                let shift = compute_norm(mean.iter().zip(&honest_mean).map(|(a, b)| a - b));
                assert!(shift <= max_shift, "{shift} > {max_shift} in {schema:?}");
                assert!(integer.abs() <= MAX_MAGNITUDE);
                if weight == max_weight && max_weight <= 60_000 {
                    assert!((integer - 3).abs() <= 1, "{integer} in {schema:?}");
                }
            }
        }
    }
}

#[test]
fn the_weight_of_an_accepted_upload_counts_as_about_three_members_at_most() {
    let schema = build_schema(32, 600, None, 4);
    let (task, weight_direction) = (
        build_task(&schema, 65_535),
        encode_update(&schema, &[0.0; 4], 0, 600),
    );
    let honest = encode_update(&schema, &[0.01; 4], 0, 600);
    for sign in [1.0, -1.0] {
        let sum = add_hostile_upload(&honest, stretch_runs(&task, &weight_direction, sign));
        let (mean, _) = decode_sum(&schema, &sum);
        assert!((mean[0] / 0.01 - 1.0).abs() < 0.0033, "{mean:?}");
    }
}

/// Known issue: One device can scale a mean by up to 73% through its weight, if typical weights are a
/// hundredth of `max_weight`. So can a permitted update.
/// Remedy: Keep `max_weight` near the typical weight.
#[test]
#[should_panic(expected = "known issue: one weight scales the mean")]
fn one_weight_scales_the_mean_by_under_a_percent_if_typical_weights_are_small() {
    let schema = build_schema(32, 60_000, None, 4);
    let mut hostile = encode_update(&schema, &[0.0; 4], 0, 60_000);
    hostile.iter_mut().for_each(|value| *value = -*value);
    assert!(is_within_bounds(
        &build_task(&schema, MAX_CLIENTS),
        &hostile
    ));

    let honest = encode_update(&schema, &[0.01; 4], 0, 600);
    let sum: Vec<_> = (honest.iter().zip(&hostile))
        .map(|(&a, &b)| i64::from(HONEST_COUNT) * i64::from(a) + i64::from(b))
        .collect();
    let factor = decode_sum(&schema, &sum).0[0] / 0.01;
    assert!(
        (factor - 1.0).abs() < 0.01,
        "known issue: one weight scales the mean by {factor}"
    );
}

/// So no check of an upload can end the known issue above, and keep the weighted mean.
#[test]
fn a_permitted_update_scales_the_mean_as_far_as_any_accepted_weight() {
    let schema = build_schema(32, 60_000, None, 4);
    let honest = encode_update(&schema, &[0.01; 4], 0, 600);
    let compute_factor = |update: Vec<i32>, scale: f64| {
        let sum: Vec<_> = (honest.iter().zip(update))
            .map(|(&a, b)| i64::from(HONEST_COUNT) * i64::from(a) + (scale * f64::from(b)) as i64)
            .collect();
        decode_sum(&schema, &sum).0[0] / 0.01
    };
    let hostile_factor = compute_factor(encode_update(&schema, &[0.0; 4], 0, 60_000), -3.21);
    let permitted_factor = compute_factor(encode_update(&schema, &[0.1; 4], 0, 60_000), 1.0);
    assert!(
        1.4 < hostile_factor && hostile_factor < permitted_factor,
        "{hostile_factor}, {permitted_factor}"
    );
}

#[test]
fn only_a_large_model_trades_precision_for_upload_size() {
    // The float count, `max_weight` and `clip_norm`; then the expected bits and units of 10 kB.
    for (float_count, max_weight, clip_norm, expected) in [
        (500_000, 1_000, None, (32, 350)),
        (2_000_000, 1, Some(CLIP), (13, 642)),
        (2_000_000, 10, Some(10.0 * CLIP), (10, 652)),
        (2_000_000, 1_000, Some(10.0 * CLIP), (17, 829)),
        (2_000_000, 1_000, None, (19, 1_086)),
        (2_000_000, 60_000, None, (24, 1_232)),
        (2_000_000, u32::MAX >> 1, None, (32, 1_359)),
        (4_000_000, 1, Some(CLIP), (12, 1_256)),
    ] {
        let schema = build_schema(32, max_weight, clip_norm, float_count).limit_upload_size();
        let size = (build_task(&schema, 65_535).compute_upload_size(4) + 5_000) / 10_000;
        assert_eq!((schema.parameters().value_bits, size), expected);
    }
}

#[test]
fn clip_norm_scales_all_floats_alike_and_repeats_on_one_device() {
    let schema = build_schema(16, 10, Some(0.25), 2);
    let update = encode_update(&schema, &[0.3, -0.4], 2, 7);
    assert_eq!(update, encode_update(&schema, &[0.3, -0.4], 2, 7));
    let sum: Vec<_> = update.into_iter().map(i64::from).collect();
    let (mean, integer) = decode_sum(&schema, &sum);
    assert!(
        compute_norm([mean[0] - 0.15, mean[1] + 0.2]) < 1e-5,
        "{mean:?}"
    );
    assert_eq!(integer, 2);
}
