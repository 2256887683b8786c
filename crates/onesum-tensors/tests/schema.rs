//! The schema's file form, its digest and its validation.

#[allow(dead_code, reason = "each test program uses a part")]
mod support;

use onesum_protocol::testing::{Fixture, generate_mutants};
use onesum_protocol::{Digest, TaskParameters};
use onesum_tensors::{DataType, Schema, SchemaError, SchemaParameters, TaskMismatch, TensorSpec};

const SCHEMA_JSON: &str = r#"{
  "version": 1, "value_bits": 32, "max_weight": 1000, "clip": 0.5,
  "tensors": [
    {"name": "w", "dtype": "float32", "shape": [2, 3]},
    {"name": "n", "dtype": "int64", "shape": [], "max_magnitude": 7}
  ]
}"#;

fn edit_schema(from: &str, to: &str) -> Result<Schema, String> {
    assert!(SCHEMA_JSON.contains(from));
    Schema::from_json(&SCHEMA_JSON.replace(from, to)).map_err(|error| error.to_string())
}

#[test]
fn the_digest_covers_the_documented_bytes() {
    let bytes = [
        &b"\x20\0\0\0\xe8\x03\0\0\x02\0\0\0"[..],
        b"\x01\0\0\0n\x05\0\0\0int64\0\0\0\0\x07\0\0\0\0\0\0\0",
        b"\x01\0\0\0w\x07\0\0\0float32\x02\0\0\0\x02\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\0\0\0\0\0\0\xe0\x3f",
    ];
    let expected = Digest(blake3::derive_key(
        "onesum v1 tensor schema",
        &bytes.concat(),
    ));
    let schema = Schema::from_json(SCHEMA_JSON).unwrap();
    assert_eq!(schema.digest(), expected);
    assert_eq!(Schema::from_json(&schema.to_json()), Ok(schema));

    for (fields, suffix) in [
        (r#""noise_multiplier": 0"#, &b"\0\0\0\0\0\0"[..]),
        (
            r#""noise_multiplier": 0, "clip_norm": 0.5, "metrics": {"m": 2}"#,
            b"\x01\0\0\0\0\0\0\xe0\x3f\0\x01\0\0\0\x01\0\0\0m\0\0\0\0\0\0\0\x40",
        ),
    ] {
        for version in [2, 3] {
            let schema = edit_schema(
                r#""version": 1"#,
                &format!(r#""version": {version}, {fields}"#),
            )
            .unwrap();
            let (context, bytes) = (
                format!("onesum v{version} tensor schema"),
                [&bytes.concat(), suffix].concat(),
            );
            assert_eq!(
                schema.digest(),
                Digest(blake3::derive_key(&context, &bytes))
            );
        }
    }
}

#[test]
fn the_file_form_round_trips_with_any_line_ending() {
    for index in 1..500 {
        let tensors = vec![TensorSpec::new("é \"x\"", DataType::Float32, [1])];
        let clip = f64::from(index).sqrt() / 7e5;
        let schema = Schema::new(SchemaParameters {
            value_bits: 16,
            max_weight: 3,
            clip,
            clip_norm: (index % 2 == 0).then_some(clip / 3.0),
            noise_multiplier: 0.0,
            min_member_count: None,
            metrics: Default::default(),
            tensors,
        })
        .unwrap();
        let windows_text = format!("\u{feff}{}", schema.to_json().replace('\n', "\r\n"));
        assert_eq!(Schema::from_json(&windows_text), Ok(schema));
    }
}

#[test]
fn another_model_version_is_refused_even_at_the_same_dimension() {
    let schema = Schema::from_json(SCHEMA_JSON).unwrap();
    let build_task = |edit: fn(&mut TaskParameters)| {
        let fixture = Fixture::with_parameters(|task| {
            (task.dimension, task.schema_digest) = (8, Some(schema.digest()));
            edit(task);
        });
        fixture.trust.task
    };
    let task = build_task(|_| {});
    assert_eq!(schema.check_task(&task), Ok(()));
    for (from, to) in [
        ("[2, 3]", "[3, 2]"),
        ("\"w\"", "\"v\""),
        ("0.5", "0.25"),
        ("1000", "999"),
        ("float32", "float16"),
    ] {
        let other = edit_schema(from, to).unwrap();
        assert_eq!(other.dimension(), schema.dimension());
        assert!(matches!(
            other.check_task(&task),
            Err(TaskMismatch::Digest { .. })
        ));
    }
    let check_edited = |edit| schema.check_task(&build_task(edit)).unwrap_err();
    assert_eq!(
        check_edited(|task| task.schema_digest = None),
        TaskMismatch::NoSchema(schema.digest())
    );
    assert_eq!(
        check_edited(|task| task.value_bits = 16).to_string(),
        "the task has value_bits 16, but its schema needs 32"
    );
    assert_eq!(
        check_edited(|task| task.dimension = 9).to_string(),
        "the task has dimension 9, but its schema needs 8"
    );
}

#[test]
fn a_norm_bound_that_would_erase_updates_is_refused() {
    let old = Schema::from_json(SCHEMA_JSON).unwrap();
    let new = support::convert_to_version_2(&Schema::new(old.parameters().clone()).unwrap());
    let build_task = |schema: &Schema, norm_bound| {
        let fixture = Fixture::with_parameters(|task| {
            (task.dimension, task.norm_bound) = (schema.dimension() as u32, norm_bound);
            task.schema_digest = Some(schema.digest());
        });
        fixture.trust.task
    };
    assert_eq!(
        new.select_norm_bound(Some(5)),
        Err(SchemaError::ConflictingNormBound(5))
    );
    assert_eq!(
        old.select_norm_bound(None),
        Err(SchemaError::ObsoleteVersion)
    );

    let expected = new.select_norm_bound(None).unwrap().unwrap();
    assert_eq!(new.check_task(&build_task(&new, Some(expected))), Ok(()));
    for actual in [None, Some(5), Some(expected + 1)] {
        assert_eq!(
            new.check_task(&build_task(&new, actual)),
            Err(TaskMismatch::NormBound { actual, expected })
        );
    }
    assert_eq!(old.check_task(&build_task(&old, Some(25_000))), Ok(()));
    let task = build_task(&old, Some(5));
    let message = old.check_task(&task).unwrap_err().to_string();
    assert!(message.contains("would erase updates"), "{message}");
    assert_eq!(old.check_encoding(&task), Ok(()));
    assert_eq!(new.check_task(&task), Err(TaskMismatch::Version1));
    let narrower = Schema::new(SchemaParameters {
        value_bits: 19,
        ..old.parameters().clone()
    });
    assert_eq!(
        narrower.unwrap().check_task(&task),
        Err(TaskMismatch::Version1)
    );
}

#[test]
fn a_task_of_floats_needs_the_version_and_the_value_type_of_its_schema() {
    let schema = Schema::new(Schema::from_json(SCHEMA_JSON).unwrap().parameters().clone()).unwrap();
    assert_eq!(schema.select_norm_bound(None), Ok(None));
    assert_eq!(
        schema.select_norm_bound(Some(5)),
        Err(SchemaError::ConflictingNormBound(5))
    );
    assert_eq!(
        schema.check_task(&support::build_task(&schema, 1_000)),
        Ok(())
    );
    let old_task = support::build_task(&support::convert_to_version_2(&schema), 1_000);
    assert_eq!(schema.check_task(&old_task), Err(TaskMismatch::Version2));
    let fixture = Fixture::with_parameters(|task| {
        (task.dimension, task.schema_digest) = (schema.dimension() as u32, Some(schema.digest()));
    });
    assert!(matches!(
        schema.check_task(&fixture.trust.task),
        Err(TaskMismatch::ValueType { .. })
    ));
}

#[test]
fn a_clip_norm_that_makes_a_step_exceed_a_clip_is_refused() {
    let text = r#"{"version": 2, "noise_multiplier": 0, "value_bits": 32, "max_weight": 1, "clip": 1e6, "clip_norm": 1e6,
        "tensors": [{"name": "large", "dtype": "float32", "shape": [4]},
                    {"name": "small", "dtype": "float32", "shape": [4], "clip": 1e-6}]}"#;
    for text in [text, &text.replace(": 2,", ": 3,")] {
        let message = Schema::from_json(text).unwrap_err().to_string();
        assert!(message.contains("tensor \"small\" is 1e-6"), "{message}");
    }
}

#[test]
fn an_invalid_schema_is_refused_with_its_cause() {
    for (from, to, expected) in [
        (
            "\"version\": 1",
            "\"version\": 4, \"new\": 0",
            "format version 4",
        ),
        (
            "\"version\": 1",
            "\"version\": 1, \"clip_norm\": 1",
            "set \"version\" to 3",
        ),
        (
            "\"version\": 1",
            "\"version\": 2, \"noise_multiplier\": 0, \"clip_norm\": 0",
            "clip_norm is 0e0",
        ),
        (
            "1, \"value_bits\": 32, \"max_weight\": 1000",
            "2, \"noise_multiplier\": 0, \"value_bits\": 32, \"max_weight\": 2147483648",
            "max_weight is 2147483648; expected 1 to 2147483647",
        ),
        ("\"clip\"", "\"clipping\"", "unknown field `clipping`"),
        ("float32", "bool", "unknown variant `bool`"),
        ("\"value_bits\": 32", "\"value_bits\": 1", "value_bits is 1"),
        ("1000", "0", "max_weight is 0"),
        ("0.5", "-1", "the clip of the schema is -1e0"),
        ("\"n\"", "\"w\"", "lists tensor \"w\" twice"),
        (
            "\"float32\"",
            "\"float16\", \"clip\": 1e5",
            "the clip of tensor \"w\" is 1e5",
        ),
        (
            "max_magnitude",
            "clip",
            "tensor \"n\" has type int64, to which clip does not apply",
        ),
        (
            "[2, 3]",
            "[4294967296, 4294967296]",
            "tensor \"w\" takes the update past",
        ),
    ] {
        let message = edit_schema(from, to).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_mutated_schema_is_refused_or_round_trips() {
    let version_2 = SCHEMA_JSON.replace(
        "\"version\": 1",
        "\"version\": 2, \"noise_multiplier\": 0, \"clip_norm\": 0.7",
    );
    for text in [
        SCHEMA_JSON,
        &version_2,
        &version_2.replace("\": 2,", "\": 3,"),
    ] {
        let accepted_count = generate_mutants(text.as_bytes(), 50_000)
            .filter_map(|bytes| Schema::from_json(&String::from_utf8_lossy(&bytes)).ok())
            .inspect(|schema| {
                let copy = Schema::from_json(&schema.to_json()).unwrap();
                assert_eq!(copy.digest(), schema.digest());
            })
            .count();
        assert!((1..25_000).contains(&accepted_count), "{accepted_count}");
    }
}
