//! Noise, metrics and the accounting. Noise is not seeded, so each tolerance is at least six standard
//! deviations.

mod support;

use std::collections::BTreeMap;

use onesum_crypto::MAX_CLIENTS;
use onesum_protocol::{ModelDigest, SigningKey, Update};
use onesum_tensors::{
    DataType, EncodeError, EncodedUpdate, EncodedValues, Guarantee, Model, Schema,
    SchemaParameters, Tensor, TensorSpec, Values, WeightedMean,
};
use support::{build_task, convert_to_version_2, is_within_bounds};

const CLIP_NORM: f64 = 2.0;
const MAX_WEIGHT: u32 = 50;
const MEMBER_COUNT: u32 = 1_000;

fn build_parameters(float_count: usize, noise_multiplier: f64) -> SchemaParameters {
    SchemaParameters {
        value_bits: 24,
        max_weight: MAX_WEIGHT,
        clip: 100.0,
        clip_norm: Some(CLIP_NORM),
        noise_multiplier,
        min_member_count: None,
        tensors: vec![TensorSpec::new("w", DataType::Float64, [float_count])],
        metrics: [("loss".into(), 10.0), ("is_clipped".into(), 1.0)].into(),
    }
}

fn build_schema(float_count: usize, noise_multiplier: f64) -> Schema {
    Schema::new(build_parameters(float_count, noise_multiplier)).unwrap()
}

/// Returns both versions, each with the index of its weight and its ratio of all variance to that of the noise.
fn list_versions(float_count: usize, noise_multiplier: f64) -> [(Schema, usize, f64); 2] {
    let schema = build_schema(float_count, noise_multiplier);
    [
        (convert_to_version_2(&schema), 0, 1.0),
        (schema, float_count, 25.0 / 24.0),
    ]
}

fn encode_update(
    schema: &Schema,
    floats: &[f64],
    loss: f64,
    weight: u32,
) -> Result<EncodedUpdate, EncodeError> {
    let tensors = [Tensor::new("w", [floats.len()], floats)];
    let (metrics, key) = (
        [("loss".into(), loss)].into(),
        SigningKey::from_seed(&[1; 32]),
    );
    schema.encode_with_metrics(&tensors, &metrics, weight, &key, Model::None)
}

fn add_updates(mut build_update: impl FnMut(u32) -> EncodedUpdate) -> Vec<i64> {
    let mut sum = Vec::new();
    for index in 0..MEMBER_COUNT {
        let update = build_update(index);
        sum.resize(update.values.len(), 0);
        for (sum, &value) in sum.iter_mut().zip(update.values.iter()) {
            *sum += i64::from(value);
        }
    }
    sum
}

fn get_floats(mean: &WeightedMean) -> &[f64] {
    let Values::Float64(floats) = &mean.tensors[0].values else {
        panic!("the tensor is not float64");
    };
    floats
}

fn compute_mean_square(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.map(|value| value * value).sum::<f64>() / count
}

#[test]
fn the_mean_is_unbiased_and_has_the_stated_noise() {
    // The noise has about 1.1 times the norm of the largest mean.
    let (float_count, noise_multiplier) = (20_000, 8.0);
    for (schema, weight_index, variance_ratio) in list_versions(float_count, noise_multiplier) {
        let value = CLIP_NORM / (float_count as f64).sqrt();
        let floats = vec![3.0 * value; float_count];
        let mut sum = add_updates(|_| encode_update(&schema, &floats, 1.0, MAX_WEIGHT).unwrap());
        // A larger weight counts as the most that the members can have, which removes its noise.
        sum[weight_index] *= 2;
        let mean = schema
            .decode_for_model(&sum, Some(MEMBER_COUNT), ModelDigest::NONE)
            .unwrap();

        let errors = || get_floats(&mean).iter().map(|mean| mean - value);
        let deviation =
            variance_ratio.sqrt() * noise_multiplier * CLIP_NORM / f64::from(MEMBER_COUNT);
        assert!((compute_mean_square(errors()).sqrt() / deviation - 1.0).abs() < 0.03);
        assert!(errors().sum::<f64>().abs() < 6.0 * deviation * (float_count as f64).sqrt());
    }
}

#[test]
fn metrics_and_the_weight_are_averaged_with_and_without_noise() {
    for noise_multiplier in [0.0, 0.5] {
        let schema = build_schema(4, noise_multiplier);
        let sum = add_updates(|index| {
            let (float, loss, weight) = [(5.0, 99.0, 10), (0.0, 2.0, 40)][index as usize % 2];
            encode_update(&schema, &[float; 4], loss, weight).unwrap()
        });
        let mean = schema
            .decode_for_model(&sum, Some(MEMBER_COUNT), ModelDigest::NONE)
            .unwrap();
        let tolerance = 1e-4 + noise_multiplier / 8.0;
        assert!((mean.total_weight as f64 / 25_000.0 - 1.0).abs() < tolerance);
        assert!(
            (mean.metrics["loss"] - 3.6).abs() < 10.0 * tolerance,
            "{mean:?}"
        );
        assert!(
            (mean.metrics["is_clipped"] - 0.2).abs() < tolerance,
            "{mean:?}"
        );
    }
}

/// Measures the shift of each coordinate between the zero update and the largest one, and its noise.
#[test]
fn the_reported_zcdp_is_that_of_the_encoded_values() {
    const REPEAT_COUNT: usize = 40_000;
    for (schema, _, variance_ratio) in list_versions(2, 3.0) {
        let draw = |floats: &[f64], loss, weight| -> Vec<_> {
            let encode = |_| encode_update(&schema, floats, loss, weight).unwrap();
            (0..REPEAT_COUNT).map(encode).collect()
        };
        let (zeros, largest) = (draw(&[0.0; 2], 0.0, 0), draw(&[9.0, -7.0], 99.0, u32::MAX));
        let costs = (0..schema.dimension()).map(|index| {
            let get_value = |update: &EncodedUpdate| f64::from(update.values[index]);
            let shift = largest.iter().map(get_value).sum::<f64>() / REPEAT_COUNT as f64;
            shift * shift / (2.0 * compute_mean_square(zeros.iter().map(get_value)))
        });
        // The guarantee counts no rounding error as noise.
        let measured = variance_ratio * costs.sum::<f64>() / f64::from(MEMBER_COUNT);
        let reported = schema.compute_guarantee(1, 0.0).unwrap().zcdp;
        assert!(
            (measured / reported - 1.0).abs() < 0.035,
            "{measured} {reported}"
        );
        // The weight and two metrics add 3/64 to the cost of the Gaussian mechanism.
        assert!((1.0..1.004).contains(&(reported / ((1.0 + 3.0 / 64.0) / 18.0))));

        let repeated = schema.compute_guarantee(30, 0.25).unwrap().zcdp;
        assert!((repeated / reported - 40.0).abs() < 1e-9);
        let exact = build_schema(2, 0.0);
        assert_eq!(exact.compute_guarantee(1, 0.0).unwrap().zcdp, f64::INFINITY);
        assert_eq!(exact.compute_guarantee(0, 0.0).unwrap().zcdp, 0.0);
        schema.compute_guarantee(1, 1.0).unwrap_err();
    }
}

#[test]
fn epsilon_is_the_minimum_over_all_orders() {
    for zcdp in [1e-4, 0.02, 1.0, 50.0] {
        for delta in [1e-3_f64, 1e-10] {
            let orders = (1..200_000).map(|index| 1.0 + (f64::from(index) / 1e4 - 10.0).exp());
            let bounds = orders.map(|order| {
                zcdp * order + (1.0 - 1.0 / order).ln() - (delta * order).ln() / (order - 1.0)
            });
            let expected = bounds.fold(f64::INFINITY, f64::min);
            let epsilon = Guarantee { zcdp }.compute_epsilon(delta).unwrap();
            assert!((epsilon - expected).abs() < 1e-6, "{zcdp} {delta}");
        }
    }
    for delta in [0.0, 1.0, f64::NAN] {
        Guarantee { zcdp: 1.0 }.compute_epsilon(delta).unwrap_err();
    }
}

#[test]
fn an_invalid_result_becomes_noise_alone() {
    let schema = build_schema(3, 0.001);
    for (floats, loss) in [([1.0, f64::NAN, 1.0], 1.0), ([1.0; 3], f64::INFINITY)] {
        let update = encode_update(&schema, &floats, loss, MAX_WEIGHT).unwrap();
        assert!(update.invalid_reason.is_some() && update.noise().is_some());
        // At this noise_multiplier, any valid update has values above 30,000.
        assert!(update.values.iter().all(|value| value.abs() < 300));
        assert!(update.values.iter().any(|&value| value != 0));
        encode_update(&build_schema(3, 0.0), &floats, loss, MAX_WEIGHT).unwrap_err();
    }
    let key = SigningKey::generate();
    let result = schema.encode(&[Tensor::new("w", [3], vec![0.0; 3])], 1, &key, Model::None);
    assert_eq!(
        result.unwrap_err().to_string(),
        r#"the metrics are []; expected ["loss"]"#
    );
}

#[test]
fn the_source_hash_depends_on_neither_the_noise_nor_the_metrics() {
    for noise_multiplier in [0.0, 1.0] {
        let schema = build_schema(100, noise_multiplier);
        let encode = |float, loss| encode_update(&schema, &[float; 100], loss, 7).unwrap();
        let first = encode(0.1, 1.0);
        assert_eq!(
            first.values == encode(0.1, 1.0).values,
            noise_multiplier == 0.0
        );
        assert_eq!(first.source_hash(), encode(0.1, 2.0).source_hash());
        assert_ne!(first.source_hash(), encode(0.11, 1.0).source_hash());
        assert_eq!(encode(0.0, 1.0).source_hash(), None);
    }
}

#[test]
fn the_norm_bound_holds_the_largest_update_and_little_more() {
    for float_count in [1, 1_000, 300_000] {
        for noise_multiplier in [0.0, 0.001, 1.0, 1_000.0] {
            for (schema, ..) in list_versions(float_count, noise_multiplier) {
                let task = build_task(&schema, MAX_CLIENTS);
                let mut concentrated = vec![0.0; float_count];
                concentrated[0] = 50.0;
                for floats in [vec![-50.0; float_count], concentrated] {
                    let update = encode_update(&schema, &floats, 99.0, MAX_WEIGHT).unwrap();
                    assert_eq!(update.invalid_reason, None);
                    assert!(
                        is_within_bounds(&task, &update.values),
                        "{float_count} {noise_multiplier}"
                    );
                    let layout = task.layout();
                    let (values, bound) = match task.parameters().norm_bound {
                        Some(bound) => (&update.values[..], bound),
                        None => (
                            &update.values[..layout.values_per_run()],
                            layout.run_bound(),
                        ),
                    };
                    let squares = values.iter().map(|&value| f64::from(value).powi(2));
                    assert!(
                        float_count < 300_000
                            || floats[0] < 0.0
                            || bound as f64 <= 1.3 * squares.sum::<f64>().sqrt()
                    );
                }
            }
        }
    }
}

#[test]
fn one_upload_cannot_cancel_the_weight_of_many_members() {
    let schema = Schema::new(SchemaParameters {
        min_member_count: Some(20_000),
        ..build_parameters(2_000_000, 5.0)
    })
    .unwrap();
    for (schema, weight_index) in [(convert_to_version_2(&schema), 0), (schema, 2_000_000)] {
        let runs = support::list_runs(build_task(&schema, 65_535).layout());
        let (_, bound) = runs
            .into_iter()
            .find(|(range, _)| range.contains(&weight_index))
            .unwrap();
        let mut sum = vec![0; schema.dimension()];
        sum[weight_index] = 3 * bound as i64;
        let total_weight = schema
            .decode_for_model(&sum, None, ModelDigest::NONE)
            .unwrap()
            .total_weight;
        assert!(total_weight < 100 * u64::from(MAX_WEIGHT), "{total_weight}");
    }
}

/// Otherwise a server could tell a repeated update from another one by the sum's noise.
#[test]
fn a_zero_update_has_the_noise_of_an_encoded_one() {
    const REPEAT_COUNT: usize = 20_000;
    for (schema, ..) in list_versions(2, 3.0) {
        let encode = || encode_update(&schema, &[0.0; 2], 0.0, 0).unwrap().values;
        let encoded = Vec::from_iter((0..REPEAT_COUNT).map(|_| encode()));
        let drawn = Vec::from_iter(encoded.iter().flat_map(EncodedValues::draw_zero_update));
        for index in 0..schema.dimension() {
            let [left, right] = [&encoded, &drawn].map(|updates| {
                compute_mean_square(updates.iter().map(|values| f64::from(values[index])))
            });
            assert!(
                (left / right - 1.0).abs() < 0.09,
                "index {index}: {left} {right}"
            );
        }
        let (noise, task) = (encode().noise().unwrap(), build_task(&schema, 65_535));
        assert!(noise.matches_bounds(task.parameters()));
        assert!(!noise.matches_bounds(build_task(&build_schema(2, 4.0), 65_535).parameters()));
    }
}

#[test]
fn unusable_noise_settings_name_their_cause() {
    let cases: [(fn(&mut SchemaParameters), _); 7] = [
        (|schema| schema.clip_norm = None, "needs a clip_norm"),
        (
            |schema| schema.noise_multiplier = -1.0,
            "noise_multiplier is -1",
        ),
        (
            |schema| schema.noise_multiplier = f64::NAN,
            "noise_multiplier is NaN",
        ),
        (
            |schema| schema.min_member_count = Some(999),
            "min_member_count is 999",
        ),
        (|schema| schema.max_weight = i32::MAX as u32, "does not fit"),
        (
            |schema| schema.tensors[0].dtype = DataType::Int64,
            "exact integers",
        ),
        (
            |schema| schema.metrics = BTreeMap::from([("a".into(), 0.0)]),
            "metric \"a\"",
        ),
    ];
    for (edit, expected) in cases {
        let mut parameters = build_parameters(4, 1.0);
        edit(&mut parameters);
        let message = Schema::new(parameters).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let schema = build_schema(4, 1.5);
    let text = schema.to_json();
    assert_eq!(Schema::from_json(&text).as_ref(), Ok(&schema));
    let error = Schema::from_json(&text.replace("\"noise_multiplier\": 1.5,", "")).unwrap_err();
    assert!(error.to_string().contains("no noise_multiplier"), "{error}");
    assert_eq!(schema.select_min_member_count(None), Ok(Some(MEMBER_COUNT)));
    schema.select_min_member_count(Some(2_000)).unwrap_err();
}

#[test]
fn a_weight_that_noise_explains_gives_no_mean() {
    for (schema, weight_index, _) in list_versions(4, 5.0) {
        let full_sum = add_updates(|_| encode_update(&schema, &[0.5; 4], 1.0, MAX_WEIGHT).unwrap());
        // The weight's noise has a standard deviation of 4% of this sum's weight, and twice that with
        // four times the members.
        for (percentage, member_count, has_mean) in [
            (1, MEMBER_COUNT, false),
            (15, MEMBER_COUNT, false),
            (30, MEMBER_COUNT, true),
            (30, 4 * MEMBER_COUNT, false),
            (100, 4 * MEMBER_COUNT, true),
        ] {
            let mut sum = full_sum.clone();
            sum[weight_index] = sum[weight_index] * percentage / 100;
            let mean = schema
                .decode_for_model(&sum, Some(member_count), ModelDigest::NONE)
                .unwrap();
            assert_eq!(mean.total_weight > 0, has_mean, "{percentage}%: {mean:?}");
            assert_eq!(get_floats(&mean) != [0.0; 4], has_mean, "{mean:?}");
        }
        assert!(
            schema
                .decode_for_model(&full_sum, None, ModelDigest::NONE)
                .unwrap()
                .total_weight
                > 0
        );
    }
}

#[test]
fn a_full_weight_gives_a_mean_under_any_noise() {
    for (schema, weight_index, _) in list_versions(4, 100.0) {
        let mut sum = vec![0; schema.dimension()];
        sum[weight_index] = i64::MAX;
        let mean = schema
            .decode_for_model(&sum, Some(MEMBER_COUNT), ModelDigest::NONE)
            .unwrap();
        assert_eq!(mean.total_weight, u64::from(MEMBER_COUNT * MAX_WEIGHT));
    }
}

#[test]
fn without_a_member_count_the_tensors_show_how_much_noise_the_weight_has() {
    for (schema, weight_index, _) in list_versions(20_000, 5.0) {
        let mut sum =
            add_updates(|_| encode_update(&schema, &[0.0; 20_000], 0.0, MAX_WEIGHT).unwrap());
        assert!(
            schema
                .decode_for_model(&sum, None, ModelDigest::NONE)
                .unwrap()
                .total_weight
                > 0
        );
        // The noise of 144,000 members, of which the weight is about two standard deviations.
        for (index, value) in sum.iter_mut().enumerate() {
            *value *= if index == weight_index { 1 } else { 12 };
        }
        assert_eq!(
            schema
                .decode_for_model(&sum, None, ModelDigest::NONE)
                .unwrap()
                .total_weight,
            0
        );
    }
}
