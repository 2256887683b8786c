//! Sums of encoded updates decode to the weighted mean of the original tensors.

mod support;

use onesum_protocol::{Digest, ModelDigest, SigningKey, ValueType};
use onesum_tensors::DataType::{Float16, Float32, Float64, Int32, Int64};
use onesum_tensors::{
    DecodeError, EncodeError, Model, Schema, SchemaParameters, Tensor, TensorSpec, Values, f16,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use support::{build_task, convert_to_version_2, is_within_bounds};

fn build_schema(value_bits: u32, max_weight: u32, clip: f64, tensors: &[TensorSpec]) -> Schema {
    Schema::new(SchemaParameters {
        value_bits,
        max_weight,
        clip,
        clip_norm: None,
        noise_multiplier: 0.0,
        min_member_count: None,
        metrics: Default::default(),
        tensors: tensors.to_vec(),
    })
    .unwrap()
}

/// Version 1 rounds to exactly `value_bits`, however few, which makes the rounding visible.
fn build_version_1_schema(
    value_bits: u32,
    max_weight: u32,
    clip: f64,
    tensors: &[TensorSpec],
) -> Schema {
    let text = (build_schema(value_bits, 1, clip, tensors).to_json())
        .replace(r#""version": 3"#, r#""version": 1"#)
        .replace(
            r#""max_weight": 1"#,
            &format!(r#""max_weight": {max_weight}"#),
        );
    Schema::from_json(&text)
        .unwrap()
        .accept_unbounded_weight(true)
}

fn derive_key(device_index: usize) -> SigningKey {
    SigningKey::from_seed(&Digest::hash_bytes(&device_index.to_le_bytes()).0)
}

/// Adds updates as a round does, after the checks of the range and the norm.
fn add_updates<'a>(
    schema: &Schema,
    members: impl IntoIterator<Item = (Vec<Tensor<'a>>, u32)>,
) -> Vec<i64> {
    let task = build_task(schema, 65_535);
    let mut sum = vec![0; schema.dimension()];
    for (index, (tensors, weight)) in members.into_iter().enumerate() {
        let update = schema
            .encode(&tensors, weight, &derive_key(index), Model::None)
            .unwrap();
        assert!(is_within_bounds(&task, &update.values));
        sum.iter_mut()
            .zip(update.values)
            .for_each(|(total, value)| *total += i64::from(value));
    }
    sum
}

fn decode_first_floats(schema: &Schema, sum: &[i64]) -> Vec<f64> {
    match schema
        .decode_for_model(sum, None, ModelDigest::NONE)
        .unwrap()
        .tensors
        .remove(0)
        .values
    {
        Values::Float64(values) => values.into_owned(),
        values => panic!("expected float64, got {}", values.dtype()),
    }
}

fn build_model() -> (Schema, Vec<Tensor<'static>>) {
    let tensors = vec![
        Tensor::new(
            "linear.weight",
            [2, 3],
            vec![0.5_f32, -0.25, 0.0, 1.0, -2.0, 0.125],
        ),
        Tensor::new("norm.batch_count", [], vec![123_456_789_012_i64]),
        Tensor::new(
            "norm.running_mean",
            [2],
            vec![f16::from_f32(0.75), f16::from_f32(-1.5)],
        ),
        Tensor::new("empty", [0, 4], Vec::<f64>::new()),
        Tensor::new("steps", [2], vec![i32::MIN, i32::MAX]),
    ];
    let describe =
        |tensor: &Tensor| TensorSpec::new(&tensor.name, tensor.values.dtype(), &tensor.shape[..]);
    (
        build_schema(
            32,
            100,
            2.0,
            &tensors.iter().map(describe).collect::<Vec<_>>(),
        ),
        tensors,
    )
}

#[test]
fn parameters_buffers_and_scalars_keep_their_types_shapes_and_order() {
    let (schema, mut tensors) = build_model();
    let compute_mean = |schema: &Schema, tensors: &Vec<Tensor>| {
        let sum = add_updates(schema, [(tensors.clone(), 100), (tensors.clone(), 99)]);
        let mean = schema
            .decode_for_model(&sum, None, ModelDigest::NONE)
            .unwrap();
        (mean.tensors, mean.total_weight)
    };
    assert_eq!(
        compute_mean(&convert_to_version_2(&schema), &tensors),
        (tensors.clone(), 199)
    );
    // The rotation gives every float an error of about 2^-28 clips, which only a larger one absorbs.
    tensors[0].values = vec![0.5_f32, -0.375, 1.5, 1.0, -2.0, 0.75].into();
    assert_eq!(compute_mean(&schema, &tensors), (tensors, 199));
}

#[test]
fn tensors_are_matched_by_name() {
    let (schema, mut tensors) = build_model();
    let expected = schema.encode(&tensors, 7, &derive_key(0), Model::None);
    tensors.reverse();
    assert_eq!(
        schema.encode(&tensors, 7, &derive_key(0), Model::None),
        expected
    );

    let mut parameters = schema.parameters().clone();
    parameters.tensors.reverse();
    let reordered = Schema::new(parameters).unwrap();
    assert_eq!(reordered.digest(), schema.digest());
    assert_eq!(
        reordered.encode(&tensors, 7, &derive_key(0), Model::None),
        expected
    );
}

#[test]
fn a_wrong_tensor_is_refused_by_name() {
    let (schema, tensors) = build_model();
    let describe_error = |edit: fn(&mut Vec<Tensor>)| {
        let mut tensors = tensors.clone();
        edit(&mut tensors);
        schema
            .encode(&tensors, 1, &derive_key(0), Model::None)
            .unwrap_err()
            .to_string()
    };
    assert_eq!(
        describe_error(|tensors| drop(tensors.remove(2))),
        r#"tensor "norm.running_mean" is in the schema but was not given"#
    );
    assert_eq!(
        describe_error(|tensors| tensors.push(Tensor::new("extra", [], vec![0_i32]))),
        r#"tensor "extra" is not in the schema"#
    );
    assert_eq!(
        describe_error(|tensors| tensors.push(tensors[4].clone())),
        r#"tensor "steps" was given twice"#
    );
    assert_eq!(
        describe_error(|tensors| tensors[0].shape = vec![3, 2]),
        r#"tensor "linear.weight" has shape [3, 2]; expected [2, 3]"#
    );
    assert_eq!(
        describe_error(|tensors| tensors[1].shape = vec![1]),
        r#"tensor "norm.batch_count" has shape [1]; expected []"#
    );
    assert_eq!(
        describe_error(|tensors| tensors[0].values = vec![0_f64; 6].into()),
        r#"tensor "linear.weight" has type float64; expected float32"#
    );
    assert_eq!(
        describe_error(|tensors| tensors[0].values = vec![0_f32; 5].into()),
        r#"tensor "linear.weight" has 5 values, but its shape holds 6"#
    );
}

#[test]
fn nan_and_infinity_are_refused_with_their_index() {
    for invalid in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY] {
        let mut floats = vec![9.0; 3000];
        floats[2500] = invalid;
        for values in [
            Values::from(
                floats
                    .iter()
                    .map(|&value| f16::from_f64(value))
                    .collect::<Vec<_>>(),
            ),
            Values::from(floats.iter().map(|&value| value as f32).collect::<Vec<_>>()),
            Values::from(&floats[..]),
        ] {
            let schema = build_schema(32, 1, 1.0, &[TensorSpec::new("w", values.dtype(), [3000])]);
            let result = schema.encode(
                &[Tensor::new("w", [3000], values)],
                1,
                &derive_key(0),
                Model::None,
            );
            assert_eq!(
                result,
                Err(EncodeError::NotFinite {
                    name: "w".into(),
                    index: 2500
                })
            );
        }
    }
}

#[test]
fn clipped_values_are_counted_per_tensor() {
    let wide = TensorSpec {
        clip: Some(100.0),
        ..TensorSpec::new("wide", Float32, [2])
    };
    let schema = build_schema(32, 1, 1.0, &[TensorSpec::new("narrow", Float32, [4]), wide]);
    let tensors = [
        Tensor::new("narrow", [4], vec![1.0_f32, 1.5, f32::MIN, -1.0]),
        Tensor::new("wide", [2], vec![50.0_f32, -100.0]),
    ];
    let update = schema
        .encode(&tensors, 1, &derive_key(0), Model::None)
        .unwrap();
    assert_eq!(update.clipped_counts, [("narrow".into(), 2)]);
    assert_eq!(update.count_clipped(), 2);
    let mean = schema
        .decode_for_model(
            &add_updates(&schema, [(tensors.to_vec(), 1)]),
            None,
            ModelDigest::NONE,
        )
        .unwrap();
    assert_eq!(
        mean.tensors[0].values,
        vec![1.0_f32, 1.0, -1.0, -1.0].into()
    );
    assert_eq!(mean.tensors[1], tensors[1]);
}

#[test]
fn the_mean_is_right_for_every_member_count() {
    let schema = build_schema(24, 500, 1.0, &[TensorSpec::new("w", Float64, [1])]);
    let mut rng = StdRng::seed_from_u64(1);
    for member_count in (1..40).chain([999, 1_000, 28_000]) {
        let members: Vec<(f64, u32)> = (0..member_count)
            .map(|_| (rng.random_range(-1.0..1.0), rng.random_range(1..=500)))
            .collect();
        let total_weight: f64 = members.iter().map(|&(_, weight)| f64::from(weight)).sum();
        let expected = members
            .iter()
            .map(|&(value, weight)| value * f64::from(weight))
            .sum::<f64>()
            / total_weight;
        let sum = add_updates(
            &schema,
            members
                .iter()
                .map(|&(value, weight)| (vec![Tensor::new("w", [1], vec![value])], weight)),
        );
        let worst_error = f64::from(member_count) * 500.0 / 8_388_607.0 / total_weight;
        assert!((decode_first_floats(&schema, &sum)[0] - expected).abs() < worst_error);
    }
}

#[test]
fn extreme_values_and_weights_never_wrap_at_any_width() {
    let specs = [
        TensorSpec::new("w", Float32, [2]),
        TensorSpec::new("n", Int64, [2]),
    ];
    let tensors = vec![
        Tensor::new("w", [2], vec![3.0_f32, -3.0]),
        Tensor::new("n", [2], vec![i64::MIN, i64::MAX]),
    ];
    for value_bits in 2..=32 {
        let version_1 = [1, 60_000, u32::MAX]
            .map(|max_weight| build_version_1_schema(value_bits, max_weight, 3.0, &specs));
        let version_3 = [1, 60_000, u32::MAX >> 1]
            .map(|max_weight| build_schema(value_bits, max_weight, 3.0, &specs));
        let version_2 = version_3.each_ref().map(convert_to_version_2);
        for schema in [version_1, version_2, version_3].concat() {
            let max_weight = schema.parameters().max_weight;
            let mut sum = add_updates(&schema, [(tensors.clone(), max_weight)]);
            sum.iter_mut().for_each(|value| *value *= 500_000);
            let mean = schema
                .decode_for_model(&sum, None, ModelDigest::NONE)
                .unwrap();
            assert_eq!(
                (&mean.tensors[1], mean.total_weight),
                (&tensors[1], 500_000 * u64::from(max_weight))
            );
            let Values::Float32(floats) = &mean.tensors[0].values else {
                panic!("{mean:?}");
            };
            // All members have one rounding error, which is less than a step.
            let step = match schema.value_type() {
                // The rotation adds the errors of both floats, divided by the root of their number.
                ValueType::Floats { level, .. } => 3.0 * 2_f32.sqrt() / level as f32,
                _ => 3.0 / (2_f32.powi(value_bits as i32 - 1) - 1.0).max(700.0),
            };
            assert!(
                floats[0] >= 3.0 - step && floats[1] <= step - 3.0,
                "{floats:?}"
            );
        }
    }
}

#[test]
fn the_largest_level_survives_every_dither() {
    // Without the final clamp, about one value in eight million would round up to 2^31 and wrap.
    let schema = build_version_1_schema(32, 1, 0.3, &[TensorSpec::new("w", Float32, [1 << 22])]);
    let tensors = [Tensor::new("w", [1 << 22], vec![1.0_f32; 1 << 22])];
    for index in 0..8 {
        let update = schema
            .encode(&tensors, 1, &derive_key(index), Model::None)
            .unwrap();
        assert!(
            update.values[1..]
                .iter()
                .all(|&value| value >= i32::MAX - 1)
        );
    }
}

#[test]
fn integer_means_with_large_example_counts_are_exact() {
    let schema = build_schema(16, 60_000, 1.0, &[TensorSpec::new("n", Int64, [])]);
    let mut rng = StdRng::seed_from_u64(2);
    let members: Vec<(i64, u32)> = (0..5_000)
        .map(|_| (rng.random(), rng.random_range(59_000..=60_000)))
        .collect();
    let sum = add_updates(
        &schema,
        members
            .iter()
            .map(|&(value, weight)| (vec![Tensor::new("n", [], vec![value])], weight)),
    );
    let mean = schema
        .decode_for_model(&sum, None, ModelDigest::NONE)
        .unwrap();
    let total_weight: i128 = members.iter().map(|&(_, weight)| i128::from(weight)).sum();
    let total: i128 = members
        .iter()
        .map(|&(value, weight)| i128::from(value) * i128::from(weight))
        .sum();
    let expected = (2 * total + total_weight).div_euclid(2 * total_weight) as i64;
    assert_eq!(i128::from(mean.total_weight), total_weight);
    assert_eq!(mean.tensors[0].values, vec![expected].into());
}

#[test]
fn a_weight_or_an_integer_beyond_its_bound_is_refused() {
    let spec = TensorSpec {
        max_magnitude: Some(1_000),
        ..TensorSpec::new("n", Int32, [2])
    };
    let schema = build_version_1_schema(32, 60_000, 1.0, &[spec]);
    assert_eq!(schema.dimension(), 3);
    let encode = |values: Vec<i32>, weight| {
        schema.encode(
            &[Tensor::new("n", [2], values)],
            weight,
            &derive_key(0),
            Model::None,
        )
    };
    assert_eq!(
        encode(vec![1_000, -1_000], 60_000).unwrap().values[..],
        [60_000, 60_000_000, -60_000_000]
    );
    assert_eq!(
        encode(vec![0, 0], 60_001),
        Err(EncodeError::WeightTooLarge { max_weight: 60_000 })
    );
    assert_eq!(
        encode(vec![0, -1_001], 1),
        Err(EncodeError::Overflow {
            name: "n".into(),
            index: 1,
            max_magnitude: 1_000
        })
    );
}

#[test]
fn rounding_is_unbiased_below_one_step() {
    const MEMBER_COUNT: usize = 40_000;
    let schema = build_version_1_schema(4, 1, 7.0, &[TensorSpec::new("w", Float64, [4])]);
    let values = [0.01_f64, -0.3, 2.5, 0.0];
    let members = (0..MEMBER_COUNT).map(|_| (vec![Tensor::new("w", [4], &values[..])], 1));
    let means = decode_first_floats(&schema, &add_updates(&schema, members));
    for (mean, value) in means.into_iter().zip(values) {
        let fraction = value - value.floor();
        let standard_error = (fraction * (1.0 - fraction) / MEMBER_COUNT as f64).sqrt();
        assert!(
            (mean - value).abs() <= 4.0 * standard_error,
            "{mean} for {value}"
        );
    }
}

#[test]
fn equal_tensors_give_equal_updates_on_one_device_only() {
    let schema = build_version_1_schema(8, 1, 1.0, &[TensorSpec::new("w", Float16, [200])]);
    let tensors = [Tensor::new("w", [200], vec![f16::from_f32(0.5); 200])];
    assert_eq!(
        schema.encode(&tensors, 1, &derive_key(0), Model::None),
        schema.encode(&tensors, 1, &derive_key(0), Model::None)
    );
    assert_ne!(
        schema.encode(&tensors, 1, &derive_key(0), Model::None),
        schema.encode(&tensors, 1, &derive_key(1), Model::None)
    );
}

#[test]
fn rounding_errors_identify_a_members_tensor_only_with_its_private_key() {
    const MEMBER_COUNT: usize = 100;
    const ELEMENT_COUNT: usize = 5_000;
    let schema =
        build_version_1_schema(4, 1, 7.0, &[TensorSpec::new("w", Float64, [ELEMENT_COUNT])]);
    let levels = [0.5, -0.5];
    let build_tensors = |level: f64| {
        vec![Tensor::new(
            "w",
            [ELEMENT_COUNT],
            vec![level; ELEMENT_COUNT],
        )]
    };
    // The levels cancel, so the sum holds only rounding errors.
    let members = (0..MEMBER_COUNT).map(|index| (build_tensors(levels[index % 2]), 1));
    let sum = add_updates(&schema, members);
    let correlate_errors = |key: &SigningKey, level: f64| -> f64 {
        let update = schema
            .encode(&build_tensors(level), 1, key, Model::None)
            .unwrap();
        let pairs = update.values.into_iter().zip(&sum).skip(1);
        pairs
            .map(|(value, &total)| (f64::from(value) - level) * total as f64)
            .sum()
    };
    let count_identified = |get_key: fn(usize) -> SigningKey| {
        let is_identified = |&index: &usize| {
            let scores = levels.map(|level| correlate_errors(&get_key(index), level));
            scores[index % 2] > scores[1 - index % 2]
        };
        (0..MEMBER_COUNT).filter(is_identified).count()
    };
    assert_eq!(count_identified(derive_key), MEMBER_COUNT);
    let guessed_count =
        count_identified(|index| SigningKey::from_seed(&derive_key(index).public_key().0));
    assert!((35..=65).contains(&guessed_count), "{guessed_count}");
}

#[test]
fn rounding_errors_do_not_drift_over_hundreds_of_rounds() {
    let schema = build_version_1_schema(8, 1, 1.0, &[TensorSpec::new("w", Float64, [1])]);
    let mut drift = 0.0;
    for round in 0..900 {
        let value = 0.002 + f64::from(round) * 1e-9;
        let sum = add_updates(&schema, [(vec![Tensor::new("w", [1], vec![value])], 1)]);
        drift += decode_first_floats(&schema, &sum)[0] - value;
    }
    // Four standard deviations of 900 independent errors. A constant dither would drift by 1.8.
    assert!(drift.abs() < 4.0 * 30.0 * 0.5 / 127.0, "{drift}");
}

#[test]
fn an_array_of_another_length_is_refused() {
    let schema = build_schema(16, 1, 1.0, &[TensorSpec::new("w", Float32, [2])]);
    assert_eq!(
        schema.decode_for_model(&[1], None, ModelDigest::NONE),
        Err(DecodeError::WrongLength {
            expected: 3,
            actual: 1
        })
    );
}

#[test]
fn every_sum_decodes_to_values_within_the_limits() {
    let specs = [
        TensorSpec::new("a", Float64, [2]),
        TensorSpec::new("b", Int32, []),
        TensorSpec::new("c", Int64, []),
    ];
    let mut rng = StdRng::seed_from_u64(3);
    for build in [build_schema, build_version_1_schema] {
        for value_bits in [2, 16, 32] {
            let schema = build(value_bits, 60_000, 0.5, &specs);
            for _ in 0..2_000 {
                let mut draw_value = || {
                    let values = [i64::MIN, i64::MAX, 0, rng.random()];
                    values[rng.random_range(0..4)] >> (rng.random_range(0..3) * 30)
                };
                let sum: Vec<_> = (0..schema.dimension()).map(|_| draw_value()).collect();
                let mean = schema
                    .decode_for_model(&sum, Some(1_000), ModelDigest::NONE)
                    .unwrap();
                assert!(mean.total_weight <= 1_000 * 60_000);
                let floats = decode_first_floats(&schema, &sum);
                assert!(floats.iter().all(|value| value.abs() <= 0.5), "{floats:?}");
            }
        }
    }
}

#[test]
fn a_round_without_weight_has_a_mean_of_zero() {
    let specs = [
        TensorSpec::new("a", Float64, []),
        TensorSpec::new("b", Int32, []),
    ];
    let schema = build_version_1_schema(32, 1, 1.0, &specs);
    for weight in [0, -1, i64::MIN] {
        let mean = schema
            .decode_for_model(&[weight, 5, 5, 5], None, ModelDigest::NONE)
            .unwrap();
        assert_eq!(mean.total_weight, 0);
        assert_eq!(mean.tensors[0].values, vec![0.0_f64].into());
        assert_eq!(mean.tensors[1].values, vec![0_i32].into());
    }
}

#[test]
fn a_version_1_sum_with_more_weight_than_its_members_can_have_has_no_mean() {
    let schema = build_version_1_schema(32, 60_000, 0.5, &[TensorSpec::new("w", Float64, [1])]);
    let build_member = |_| (vec![Tensor::new("w", [1], vec![0.01])], 600);
    let mut sum = add_updates(&schema, (0..1_000).map(build_member));
    for (weight_sum, expected) in [(60_060_000, 60_060_000), (60_060_001, 0), (i64::MAX, 0)] {
        sum[0] = weight_sum;
        let mean = schema
            .decode_for_model(&sum, Some(1_001), ModelDigest::NONE)
            .unwrap();
        assert_eq!(mean.total_weight, expected);
        assert_eq!(mean.tensors[0].values == vec![0.0].into(), expected == 0);
    }
}

#[test]
fn weights_far_below_max_weight_give_the_right_mean() {
    const ELEMENT_COUNT: usize = 1_000;
    let schema = build_schema(
        32,
        60_000,
        1.0,
        &[TensorSpec::new("w", Float64, [ELEMENT_COUNT])],
    );
    let build_member = |index: u32| {
        let (value, weight) = [(0.01, 1), (-0.02, 3)][index as usize % 2];
        (
            vec![Tensor::new(
                "w",
                [ELEMENT_COUNT],
                vec![value; ELEMENT_COUNT],
            )],
            weight,
        )
    };
    // Rotated floats have at most 29 bits.
    for (schema, tolerance) in [(convert_to_version_2(&schema), 1e-6), (schema, 8e-6)] {
        let sum = add_updates(&schema, (0..1_000).map(build_member));
        assert_eq!(
            schema
                .decode_for_model(&sum, None, ModelDigest::NONE)
                .unwrap()
                .total_weight,
            2_000
        );
        for mean in decode_first_floats(&schema, &sum) {
            assert!((mean + 0.0125).abs() < tolerance, "{mean}");
        }
    }
}

/// At level 2, a step is half of the largest root mean square. The members' floats are far smaller.
#[test]
fn coarse_steps_give_an_unbiased_mean_with_the_stated_error() {
    const FLOAT_COUNT: usize = 20_000;
    const MEMBER_COUNT: usize = 1_000;
    let schema = Schema::new(SchemaParameters {
        clip_norm: Some(1.0),
        ..build_schema(2, 1, 1.0, &[TensorSpec::new("w", Float64, [FLOAT_COUNT])])
            .parameters()
            .clone()
    })
    .unwrap();
    assert!(matches!(
        schema.value_type(),
        ValueType::Floats { level: 2, .. }
    ));
    let mut floats = vec![0.0; FLOAT_COUNT];
    (floats[0], floats[FLOAT_COUNT - 1]) = (0.3, -0.1);
    let members =
        (0..MEMBER_COUNT).map(|_| (vec![Tensor::new("w", [FLOAT_COUNT], &floats[..])], 1));
    let mean = decode_first_floats(&schema, &add_updates(&schema, members));
    let errors = Vec::from_iter(mean.iter().zip(&floats).map(|(mean, value)| mean - value));
    let max_norm = 1.0 / (2.0 * 2.0 * (MEMBER_COUNT as f64).sqrt());
    let norm = errors.iter().map(|error| error * error).sum::<f64>().sqrt();
    assert!(norm < max_norm, "{norm}");
    let max_error = 6.0 * max_norm / (FLOAT_COUNT as f64).sqrt();
    assert!(errors.iter().all(|error| error.abs() < max_error));
}

#[test]
fn integers_that_exceed_a_run_of_scalars_give_a_task_of_integers() {
    let floats = TensorSpec::new("w", Float64, [2]);
    for (specs, has_scalars) in [
        (
            vec![floats.clone(), TensorSpec::new("n", Int32, [1_000])],
            true,
        ),
        (vec![floats, TensorSpec::new("n", Int32, [9_000])], false),
        (vec![TensorSpec::new("n", Int32, [2])], false),
    ] {
        let schema = build_schema(8, 3, 1.0, &specs);
        assert_eq!(schema.value_type() != ValueType::Integers, has_scalars);
        let tensors = Vec::from_iter(specs.iter().map(|spec| match spec.dtype {
            Int32 => Tensor::new("n", &spec.shape[..], vec![i32::MIN; spec.shape[0]]),
            _ => Tensor::new("w", [2], vec![0.0; 2]),
        }));
        let sum = add_updates(&schema, [(tensors.clone(), 3), (tensors.clone(), 2)]);
        assert_eq!(
            schema
                .decode_for_model(&sum, None, ModelDigest::NONE)
                .unwrap()
                .tensors,
            tensors
        );
    }
}

/// A device recognizes an update by the hash of its values. Release 0.4.0 gave these hashes.
#[test]
fn a_version_2_schema_keeps_its_digest_and_its_values() {
    let (schema, tensors) = build_model();
    let schema = convert_to_version_2(&schema);
    let update = schema
        .encode(&tensors, 7, &derive_key(0), Model::None)
        .unwrap();
    let values_digest = Digest::hash_bytes(bytemuck::cast_slice(&update.values));
    assert_eq!(
        [schema.digest(), values_digest].map(|digest| digest.to_string()),
        [
            "9b5b296649db2391e890401c3df92ca9e9841ade93284722eefaf7e4ababb336",
            "03265b92f97e25fea51bf5d7fb9f02346eb5f2bbf7f0b539c13d964a5a16393d"
        ]
    );
}
