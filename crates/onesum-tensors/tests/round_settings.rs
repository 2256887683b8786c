//! A model's own clip norm, its 16-bit form, and schemas that have only metrics.

use std::collections::BTreeMap;

use onesum_protocol::{ModelDigest, SigningKey};
use onesum_tensors::{
    ClipNormError, DataType, Model, ModelFile, Schema, SchemaError, Tensor, Values, WeightedMean,
    f16,
};
use serde_json::json;

const LENGTH: usize = 400;

fn build_schema(noise_multiplier: f64) -> Schema {
    let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": 1, "clip_norm": 1,
        "noise_multiplier": noise_multiplier, "metrics": {"is_clipped": 1},
        "tensors": [{"name": "weights", "dtype": "float64", "shape": [LENGTH]}]});
    Schema::from_json(&text.to_string()).unwrap()
}

fn build_model() -> ModelFile {
    let tensors = [
        Tensor::new("weights", [3], vec![0.1_f32, 1e6, f32::NEG_INFINITY]),
        Tensor::new("count", [], vec![70_000_i64]),
    ];
    ModelFile::from_tensors(&tensors, "rate = 1").unwrap()
}

/// Returns the mean of `member_count` updates, each with `metrics` and a change of norm `norm`.
fn compute_mean(
    schema: &Schema,
    model: ModelDigest,
    (norm, metrics): (f64, &BTreeMap<String, f64>),
    member_count: u32,
) -> WeightedMean {
    let change = [Tensor::new("weights", [LENGTH], vec![norm / 20.0; LENGTH])];
    let change = &change[..schema.parameters().tensors.len()];
    let (mut sum, key) = (vec![0; schema.dimension()], SigningKey::generate());
    for _ in 0..member_count {
        let update =
            (schema.encode_with_metrics(change, metrics, 1, &key, Model::Digest(model))).unwrap();
        (sum.iter_mut().zip(&update.values)).for_each(|(sum, &value)| *sum += i64::from(value));
    }
    schema
        .decode_for_model(&sum, Some(member_count), model)
        .unwrap()
}

#[test]
fn the_digest_alone_gives_the_clip_norm_of_encoding_and_decoding() {
    for (noise_multiplier, member_count, tolerance) in [(0.0, 1, 1e-4), (0.5, 1_000, 0.05)] {
        let schema = build_schema(noise_multiplier);
        for (clip_norm, norm) in [(0.25_f64, 0.125), (0.25, 0.5), (64.0, 40.0), (64.0, 100.0)] {
            let digest = build_model().with_clip_norm(clip_norm).unwrap().digest();
            let mean = compute_mean(&schema, digest, (norm, &BTreeMap::new()), member_count);
            let Values::Float64(values) = &mean.tensors[0].values else {
                panic!("the schema has float64");
            };
            let actual = values.iter().sum::<f64>() / 20.0;
            assert!(
                (actual / clip_norm.min(norm) - 1.0).abs() < tolerance,
                "{actual} for {clip_norm} and {norm}"
            );
            let error = mean.metrics["is_clipped"] - f64::from(norm > clip_norm);
            assert!(error.abs() < tolerance, "{error}");
        }
    }
}

#[test]
fn a_clip_norm_changes_the_digest_and_leaves_the_trainers_settings() {
    let model = build_model();
    let clipped = model.with_clip_norm(0.3).unwrap();
    let downloaded = ModelFile::from_bytes(clipped.as_bytes().clone()).unwrap();
    assert_eq!(
        (model.clip_norm(), downloaded.clip_norm()),
        (None, Some(0.30078125))
    );
    assert_eq!(
        (downloaded.digest(), downloaded.settings()),
        (clipped.digest(), Some("rate = 1"))
    );
    assert_eq!(clipped.digest().0[26..], *b"clip\x9a\x3e");
    let other = clipped.with_clip_norm(0.5).unwrap();
    assert_ne!(other.digest().0[..26], clipped.digest().0[..26]);
    assert_eq!(other.digest(), model.with_clip_norm(0.5).unwrap().digest());
    for clip_norm in [0.0, -1.0, f64::NAN, 1e31] {
        assert!(
            model
                .with_clip_norm(clip_norm)
                .unwrap_err()
                .to_string()
                .contains("clip_norm is")
        );
    }
}

#[test]
fn a_model_in_16_bits_has_the_digest_of_its_rounded_tensors() {
    let halved = build_model().convert_floats(DataType::Float16).unwrap();
    let tensors = [
        Tensor::new(
            "weights",
            [3],
            vec![f16::from_f32(0.1), f16::MAX, f16::NEG_INFINITY],
        ),
        Tensor::new("count", [], vec![70_000_i64]),
    ];
    let expected = Model::Tensors {
        tensors: &tensors,
        settings: b"rate = 1",
    };
    assert_eq!(halved.digest(), expected.compute_digest().unwrap());
    let clipped = build_model().with_clip_norm(2.0).unwrap();
    assert_eq!(
        clipped
            .convert_floats(DataType::BFloat16)
            .unwrap()
            .clip_norm(),
        Some(2.0)
    );
}

#[test]
fn a_schema_of_metrics_alone_spends_its_whole_privacy_cost_on_them() {
    let parse_schema = |noise_multiplier: f64, metrics| {
        let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": 1,
            "noise_multiplier": noise_multiplier, "metrics": metrics, "tensors": []});
        Schema::from_json(&text.to_string())
    };
    assert_eq!(parse_schema(0.0, json!({})), Err(SchemaError::NoTensors));
    let metrics = BTreeMap::from([("accuracy".into(), 0.25), ("loss".into(), 0.75)]);
    let measure_error = |schema: &Schema| {
        let mean = compute_mean(schema, ModelDigest::NONE, (0.0, &metrics), 1_000);
        mean.metrics["accuracy"] - 0.25
    };
    let clips = json!({"accuracy": 1, "loss": 1});
    assert!(measure_error(&parse_schema(0.0, clips.clone()).unwrap()).abs() < 2e-3);

    let schema = parse_schema(2.0, clips).unwrap();
    let zcdp = schema.compute_guarantee(1, 0.0).unwrap().zcdp;
    assert!((zcdp * 8.0 - 1.0).abs() < 0.01, "{zcdp}");
    // Each of the three scalars has a deviation of 2 * sqrt(3) in the sum, and the weight adds 3% to the error.
    let variance = (0..100)
        .map(|_| measure_error(&schema).powi(2))
        .sum::<f64>()
        / 100.0;
    let ratio = variance.sqrt() / (1.03 * 2.0 * 3_f64.sqrt() / 1_000.0);
    assert!((0.6..1.45).contains(&ratio), "{ratio}");
}

#[test]
fn a_smaller_clip_norm_keeps_the_clips_and_so_clips_a_sparse_update_by_its_norm() {
    let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": 0.5, "clip_norm": 8,
        "noise_multiplier": 0, "metrics": {"is_clipped": 1},
        "tensors": [{"name": "weights", "dtype": "float64", "shape": [LENGTH]}]});
    let schema = Schema::from_json(&text.to_string()).unwrap();
    // The clip leaves four values of 0.5, whose norm is 1.
    let change = Vec::from_iter((0..LENGTH).map(|index| f64::from(index < 4)));
    let change = [Tensor::new("weights", [LENGTH], change)];
    for (clip_norm, expected, is_clipped) in [(2.0, 0.5, 0.0), (0.5, 0.25, 1.0)] {
        let digest = build_model().with_clip_norm(clip_norm).unwrap().digest();
        let update = schema.encode(&change, 1, &SigningKey::generate(), Model::Digest(digest));
        let sum = Vec::from_iter(update.unwrap().values.iter().copied().map(i64::from));
        let mean = schema.decode_for_model(&sum, Some(1), digest).unwrap();
        let Values::Float64(values) = &mean.tensors[0].values else {
            panic!("the schema has float64");
        };
        assert!((values[0] - expected).abs() < 1e-4, "{}", values[0]);
        assert!((mean.metrics["is_clipped"] - is_clipped).abs() < 1e-4);
    }
}

/// It has too many integers for a rotation.
fn build_schema_with_integers() -> Schema {
    let text = json!({"version": 3, "value_bits": 32, "max_weight": 1, "clip": 0.5, "clip_norm": 20,
        "noise_multiplier": 0, "tensors": [{"name": "weights", "dtype": "float64", "shape": [1_600]},
            {"name": "counts", "dtype": "int32", "shape": [20_000], "max_magnitude": 10}]});
    Schema::from_json(&text.to_string()).unwrap()
}

/// Returns the decoded mean of one float of 0.4 under a model's `clip_norm`, and the count of clipped floats.
fn encode_float_beside_integers(schema: &Schema, clip_norm: f64) -> (f64, usize) {
    let floats = Vec::from_iter((0..1_600).map(|index| f64::from(index == 0) * 0.4));
    let change = [
        Tensor::new("weights", [1_600], floats),
        Tensor::new("counts", [20_000], vec![0_i32; 20_000]),
    ];
    let digest = build_model().with_clip_norm(clip_norm).unwrap().digest();
    let update = schema.encode(&change, 1, &SigningKey::generate(), Model::Digest(digest));
    let update = update.unwrap();
    let sum = Vec::from_iter(update.values.iter().copied().map(i64::from));
    let mean = schema.decode_for_model(&sum, Some(1), digest).unwrap();
    let Values::Float64(values) = &mean.tensors[0].values else {
        panic!("the schema has float64");
    };
    let clipped_count = update.clipped_counts.iter().map(|(_, count)| count).sum();
    (values[0], clipped_count)
}

#[test]
fn a_float_that_saturates_under_a_smaller_clip_norm_counts_as_clipped() {
    for clip_norm in [20.0, 16.0, 2.0, 0.5] {
        let (mean, clipped_count) =
            encode_float_beside_integers(&build_schema_with_integers(), clip_norm);
        let is_clipped = (mean - 0.4).abs() > 1e-4;
        assert_eq!(
            clipped_count,
            usize::from(is_clipped),
            "{clip_norm}: {mean}"
        );
    }
}

/// Returns the schema that [`Schema::new`] builds from the parameters of `stored`, with the metric of adaptive clipping.
fn build_adaptive_schema(stored: &Schema) -> Schema {
    let mut parameters = stored.parameters().clone();
    parameters.metrics.insert("is_clipped".into(), 1.0);
    let schema = Schema::new(parameters).unwrap();
    assert_eq!(schema.check_every_clip_norm(), Ok(()));
    assert_eq!(Schema::from_json(&schema.to_json()).as_ref(), Ok(&schema));
    schema
}

fn build_digest(clip_norm: f64) -> ModelDigest {
    build_model().with_clip_norm(clip_norm).unwrap().digest()
}

#[test]
fn a_smaller_clip_norm_keeps_the_clips_of_a_schema_with_many_integers() {
    let schema = build_adaptive_schema(&build_schema_with_integers());
    for clip_norm in [20.0, 16.0, 2.0, 0.5, 0.40625, 0.25, 0.001953125] {
        let (mean, clipped_count) = encode_float_beside_integers(&schema, clip_norm);
        let error = mean / clip_norm.min(0.4) - 1.0;
        assert!(error.abs() < 1e-6, "{clip_norm}: {mean}");
        assert_eq!(clipped_count, 0);
    }
}

#[test]
fn a_stored_schema_refuses_exactly_the_clip_norms_that_saturate_a_float() {
    let schema = build_schema_with_integers();
    let error = Err(ClipNormError::SaturatesFloats { value_bits: 32 });
    assert_eq!(schema.check_every_clip_norm(), error);
    for (clip_norm, expected) in [(40.0, Ok(())), (16.0, Ok(())), (15.5, error), (2.0, error)] {
        let actual = schema.check_model_clip_norm(build_digest(clip_norm));
        assert_eq!(actual, expected, "{clip_norm}");
    }
}

/// The clips permit a norm of 20 times `clip`.
fn build_schema_with_clips(clip: f64, clip_norm: f64) -> Schema {
    let text = json!({"version": 3, "value_bits": 24, "max_weight": 1, "clip": clip, "clip_norm": clip_norm,
        "noise_multiplier": 0, "tensors": [{"name": "weights", "dtype": "float64", "shape": [LENGTH]}]});
    Schema::from_json(&text.to_string()).unwrap()
}

#[test]
fn a_clip_norm_applies_as_stated_if_the_clips_permit_less_than_that_of_the_schema() {
    for (clip, schema_clip_norm) in [(0.5, 10.0), (0.5, 200.0), (1.0 / 3.0, 200.0)] {
        let schema = build_adaptive_schema(&build_schema_with_clips(clip, schema_clip_norm));
        for (norm, expected) in [(1.0, 1.0), (3.0, 2.0)] {
            let mean = compute_mean(&schema, build_digest(2.0), (norm, &BTreeMap::new()), 1);
            let Values::Float64(values) = &mean.tensors[0].values else {
                panic!("the schema has float64");
            };
            let actual = values.iter().sum::<f64>() / 20.0;
            assert!((actual - expected).abs() < 1e-4, "{actual} for {norm}");
        }
    }
}

#[test]
fn a_stored_schema_refuses_a_clip_norm_of_which_it_would_apply_a_fraction() {
    let schema = build_schema_with_clips(0.5, 200.0);
    let expected = ClipNormError::ExceedsClips {
        clip_norm: 200.0,
        max_norm: 10.0,
    };
    assert_eq!(
        schema.check_model_clip_norm(build_digest(2.0)),
        Err(expected)
    );
    for digest in [build_digest(200.0), build_model().digest()] {
        assert_eq!(schema.check_model_clip_norm(digest), Ok(()));
    }
}

#[test]
fn a_schema_without_the_metric_of_adaptive_clipping_keeps_its_digest() {
    for stored in [
        build_schema_with_clips(0.5, 200.0),
        build_schema_with_integers(),
    ] {
        assert_eq!(Schema::new(stored.parameters().clone()), Ok(stored));
    }
}
