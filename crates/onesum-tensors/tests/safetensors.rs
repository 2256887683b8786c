//! Safetensors files, and tensors of type `bfloat16`.

use onesum_protocol::{ModelDigest, SigningKey};
use onesum_tensors::{
    DataType, Model, RawTensor, SafetensorsError, Schema, SchemaParameters, Tensor, TensorSpec,
    Values, bf16, format_safetensors, hash_safetensors, parse_safetensors,
};

fn build_tensors() -> [Tensor<'static>; 2] {
    let halves = [0.5, -0.25, 0.0078125].map(bf16::from_f32).to_vec();
    [
        Tensor::new("bias", [3], halves),
        Tensor::new("count", [], vec![7_i64]),
    ]
}

#[test]
fn a_file_has_the_tensors_and_the_digest_that_were_written_at_any_alignment() {
    let tensors = build_tensors();
    let file = format_safetensors(tensors.iter().rev()).unwrap();
    let settings = b"learning_rate=0.1";
    let model = Model::Tensors {
        tensors: &tensors,
        settings,
    };
    for offset in 0..2 {
        let buffer = [&vec![0; offset][..], &file].concat();
        let parsed = parse_safetensors(&buffer[offset..]).unwrap();
        let parsed: Vec<_> = parsed.iter().map(|raw| raw.to_tensor().unwrap()).collect();
        assert_eq!(parsed, tensors);
        assert_eq!(
            hash_safetensors(&buffer[offset..], settings).unwrap(),
            model.compute_digest().unwrap()
        );
    }
}

#[test]
fn a_truncated_file_and_a_type_that_no_schema_has_are_errors() {
    let file = format_safetensors([RawTensor {
        name: "mask".into(),
        dtype: "bool".into(),
        shape: vec![2],
        elements: &[0, 1],
    }])
    .unwrap();
    let error = parse_safetensors(&file).unwrap()[0]
        .to_tensor()
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "tensor \"mask\" has the unsupported type bool"
    );
    for length in 0..file.len() {
        let result = parse_safetensors(&file[..length]);
        assert!(matches!(result, Err(SafetensorsError::Format(_))));
    }
}

#[test]
fn the_mean_of_bfloat16_tensors_is_float32() {
    let schema = Schema::new(SchemaParameters {
        value_bits: 32,
        max_weight: 1,
        clip: 1.0,
        clip_norm: None,
        noise_multiplier: 0.0,
        min_member_count: None,
        metrics: Default::default(),
        tensors: vec![TensorSpec::new("bias", DataType::BFloat16, [3])],
    })
    .unwrap();
    let update = schema.encode(
        &build_tensors()[..1],
        1,
        &SigningKey::from_seed(&[1; 32]),
        Model::None,
    );
    let sum: Vec<_> = update
        .unwrap()
        .values
        .iter()
        .map(|&value| value.into())
        .collect();
    let Values::Float32(mean) = schema
        .decode_for_model(&sum, None, ModelDigest::NONE)
        .unwrap()
        .tensors
        .remove(0)
        .values
    else {
        panic!("the mean is not float32");
    };
    for (mean, expected) in mean.iter().zip([0.5, -0.25, 0.0078125]) {
        assert!((mean - expected).abs() < 1e-8, "{mean}");
    }
}
