//! Encoded tensors in a task with a norm bound.

use onesum_client::{ClientError, MemoryDevice, prepare_upload};
use onesum_protocol::ModelDigest;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, MemberList, RoundNumber, Submission};
use onesum_tensors::{Model, Schema, Tensor, Values, WeightedMean};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// One step of a float is 1, and the integer takes several digits.
const MIXED_SCHEMA: &str = r#"{"version": 1, "value_bits": 16, "max_weight": 1, "clip": 32767,
    "tensors": [{"name": "bias", "dtype": "float64", "shape": [2]},
                {"name": "count", "dtype": "int64", "shape": []}]}"#;

/// Returns the mean of a round whose members all send `tensors` at `max_weight`, and whether the
/// last one was clipped.
fn compute_mean(
    schema: &Schema,
    norm_bound: u64,
    tensors: &[Tensor<'_>],
    member_count: u64,
) -> Result<(WeightedMean, bool), ClientError> {
    let fixture = Fixture::with_parameters(|parameters| {
        parameters.dimension = schema.dimension() as u32;
        parameters.norm_bound = Some(norm_bound);
    });
    let round = fixture.derive_round(RoundNumber::FIRST);
    let (mut members, mut submissions) = (MemberList::default(), Vec::new());
    for device_index in 0..member_count {
        let (device, weight) = (
            fixture.derive_device(device_index),
            schema.parameters().max_weight,
        );
        let update = schema.encode(tensors, weight, device.signing_key(), Model::None);
        let upload = prepare_upload(&MemoryDevice::new(device), &round, &update.unwrap())?;
        members.push(upload.ticket.entry).unwrap();
        submissions.push(Submission {
            entry: upload.ticket.entry,
            body: upload.body.into(),
            is_clipped: upload.is_clipped,
        });
    }
    let (outcome, result) = fixture.publish_sum(&round, Digest::default(), &members, &submissions);
    let sum = outcome.open_rows(round.task(), &result).unwrap();
    let is_clipped = submissions.last().unwrap().is_clipped;
    let schema = schema.clone().accept_unbounded_weight(true);
    Ok((
        schema
            .decode_for_model(&sum, None, ModelDigest::NONE)
            .unwrap(),
        is_clipped,
    ))
}

fn compute_mixed_mean(norm_bound: u64) -> Result<(WeightedMean, bool), ClientError> {
    let tensors = [
        Tensor::new("bias", [2], vec![6_000.0, -8_000.0]),
        Tensor::new("count", [], vec![32_768_i64 + 3_000]),
    ];
    let schema = Schema::from_json(MIXED_SCHEMA).unwrap();
    compute_mean(&schema, norm_bound, &tensors, 1)
}

fn get_first_floats(mean: &WeightedMean) -> &[f64] {
    match &mean.tensors[0].values {
        Values::Float64(values) => values,
        values => panic!("expected float64, got {}", values.dtype()),
    }
}

/// Returns 20,000 nearly normal values of deviation 2e-5, which is 0.66 steps of 16 bits.
fn draw_small_change() -> Vec<f64> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut draw_value = || (0..12).map(|_| rng.random::<f64>() - 0.5).sum::<f64>() * 2e-5;
    (0..20_000).map(|_| draw_value()).collect()
}

/// Returns the least-squares factor from `change` to `mean`.
fn fit_scale(change: &[f64], mean: &WeightedMean) -> f64 {
    let multiply = |other: &[f64]| change.iter().zip(other).map(|(a, b)| a * b).sum::<f64>();
    multiply(get_first_floats(mean)) / multiply(change)
}

#[test]
fn clipping_scales_the_floats_and_keeps_the_weight_and_the_integers() {
    for (norm_bound, expected_norm) in [(20_000, 10_000.0), (5_000, 4_000.0), (3_001, 77.0)] {
        let (mean, is_clipped) = compute_mixed_mean(norm_bound).unwrap();
        assert_eq!((mean.total_weight, is_clipped), (1, norm_bound < 20_000));
        assert_eq!(mean.tensors[1].values, vec![35_768_i64].into());
        let bias = get_first_floats(&mean);
        for (value, direction) in bias.iter().zip([0.6, -0.8]) {
            assert!((value - direction * expected_norm).abs() < 2.0, "{bias:?}");
        }
    }
}

#[test]
fn integers_that_alone_exceed_the_bound_are_an_error() {
    let error = compute_mixed_mean(3_000).unwrap_err();
    assert!(error.to_string().contains("norm_bound of 3000"), "{error}");
}

#[test]
fn a_version_1_update_slightly_over_the_bound_keeps_its_small_values() {
    let text = r#"{"version": 1, "value_bits": 16, "max_weight": 100, "clip": 1,
        "tensors": [{"name": "w", "dtype": "float64", "shape": [20000]}]}"#;
    let change = draw_small_change();
    let tensors = [Tensor::new("w", [change.len()], &change[..])];
    let (mean, is_clipped) =
        compute_mean(&Schema::from_json(text).unwrap(), 145, &tensors, 20).unwrap();
    // The weight leaves a norm of 105 for values of norm 109, nearly all of which are 0 or 1 step.
    let scale = fit_scale(&change, &mean);
    assert!(is_clipped && (0.92..0.97).contains(&scale), "{scale}");
}

#[test]
fn an_update_slightly_over_clip_norm_is_scaled_by_exactly_the_excess() {
    let change = draw_small_change();
    let tensors = [Tensor::new("w", [change.len()], &change[..])];
    let norm = change.iter().map(|value| value * value).sum::<f64>().sqrt();
    for expected_scale in [0.98, 1.02_f64] {
        let text = format!(
            r#"{{"version": 2, "noise_multiplier": 0, "value_bits": 16, "max_weight": 100, "clip": 1, "clip_norm": {},
                "tensors": [{{"name": "w", "dtype": "float64", "shape": [20000]}}]}}"#,
            expected_scale * norm
        );
        let schema = Schema::from_json(&text).unwrap();
        let norm_bound = schema.select_norm_bound(None).unwrap().unwrap();
        let (mean, is_clipped) = compute_mean(&schema, norm_bound, &tensors, 20).unwrap();
        let scale = fit_scale(&change, &mean);
        assert!((scale - expected_scale.min(1.0)).abs() < 0.001, "{scale}");
        assert_eq!(is_clipped, expected_scale < 1.0);
    }
}
