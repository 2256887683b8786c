//! A metric's standard error agrees with the spread of its mean over many rounds.

use std::collections::BTreeMap;

use onesum_protocol::{ModelDigest, SigningKey};
use onesum_tensors::{Model, Schema, WeightedMean};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

const MEMBER_COUNT: u32 = 1_000;
const ROUND_COUNT: usize = 200;

fn build_schema(noise_multiplier: f64, max_weight: u32, metrics: Value) -> Schema {
    let text = json!({"version": 3, "value_bits": 24, "max_weight": max_weight, "clip": 1,
        "noise_multiplier": noise_multiplier, "metrics": metrics, "tensors": []});
    Schema::from_json(&text.to_string()).unwrap()
}

/// Each member's loss is uniform from 1 to 3.
fn run_round(schema: &Schema, weights: [u32; 2], rng: &mut StdRng) -> WeightedMean {
    let (mut sum, key) = (vec![0; schema.dimension()], SigningKey::generate());
    for index in 0..MEMBER_COUNT as usize {
        let metrics = BTreeMap::from([("loss".to_owned(), rng.random_range(1.0..3.0))]);
        let model = Model::Digest(ModelDigest::hash_model(b"model"));
        let update = schema.encode_with_metrics(&[], &metrics, weights[index % 2], &key, model);
        (sum.iter_mut().zip(&update.unwrap().values))
            .for_each(|(sum, &value)| *sum += i64::from(value));
    }
    (schema.decode_for_model(&sum, Some(MEMBER_COUNT), ModelDigest::NONE)).unwrap()
}

/// Returns the reported error, divided by the actual one.
fn measure_error_ratio(schema: &Schema, weights: [u32; 2]) -> f64 {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut reported, mut actual) = (0.0, 0.0);
    for _ in 0..ROUND_COUNT {
        let mean = run_round(schema, weights, rng);
        reported += mean.metric_standard_errors["loss"].powi(2);
        actual += (mean.metrics["loss"] - 2.0).powi(2);
    }
    (reported / actual).sqrt()
}

#[test]
fn with_a_square_the_error_is_that_of_the_sampling_and_the_noise() {
    for noise_multiplier in [0.0, 2.0, 20.0] {
        let schema = build_schema(noise_multiplier, 1, json!({"loss": 4, "loss_squared": 16}));
        // The estimate from 200 rounds has a deviation of 5%.
        let ratio = measure_error_ratio(&schema, [1, 1]);
        assert!((0.75..1.4).contains(&ratio), "{noise_multiplier}: {ratio}");
    }
}

#[test]
fn without_a_square_or_with_unequal_weights_the_error_is_an_upper_bound() {
    let ratio = measure_error_ratio(&build_schema(0.0, 1, json!({"loss": 4})), [1, 1]);
    assert!((4.5..8.0).contains(&ratio), "{ratio}");
    let schema = build_schema(0.0, 40, json!({"loss": 4, "loss_squared": 16}));
    let ratio = measure_error_ratio(&schema, [1, 10]);
    assert!((1.5..3.0).contains(&ratio), "{ratio}");
}

#[test]
fn a_round_without_weight_has_an_infinite_error() {
    let schema = build_schema(0.0, 1, json!({"loss": 4}));
    let mean = run_round(&schema, [0, 0], &mut StdRng::seed_from_u64(1));
    assert_eq!(mean.metric_standard_errors["loss"], f64::INFINITY);
}

#[test]
fn without_a_member_count_the_error_is_nearly_the_same() {
    let schema = build_schema(5.0, 1, json!({"loss": 4, "loss_squared": 16}));
    let (mut sum, key) = (vec![0; schema.dimension()], SigningKey::generate());
    let metrics = BTreeMap::from([("loss".to_owned(), 2.0)]);
    for member_count in 1..=8 * MEMBER_COUNT {
        let update = schema.encode_with_metrics(&[], &metrics, 1, &key, Model::None);
        (sum.iter_mut().zip(&update.unwrap().values))
            .for_each(|(sum, &value)| *sum += i64::from(value));
        if [MEMBER_COUNT, 8 * MEMBER_COUNT].contains(&member_count) {
            let [actual, expected] = [None, Some(member_count)].map(|count| {
                let mean = schema.decode_for_model(&sum, count, ModelDigest::NONE);
                mean.unwrap().metric_standard_errors["loss"]
            });
            assert!(
                (0.8..1.25).contains(&(actual / expected)),
                "{actual} {expected}"
            );
        }
    }
}
