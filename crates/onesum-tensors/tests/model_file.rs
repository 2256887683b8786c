//! The digest of a model file determines its bytes, and equals that of its tensors.

use onesum_protocol::ModelDigest;
use onesum_tensors::{Model, ModelFile, ModelFileError, RawTensor, Tensor};
use safetensors::Dtype;
use safetensors::tensor::TensorView;

const SETTINGS: &str = "{\"learning_rate\": 0.1}\r\n";

fn build_tensors() -> [Tensor<'static>; 2] {
    [
        Tensor::new("bias", [1], vec![0.5_f32]),
        Tensor::new("steps", [], vec![7_i64]),
    ]
}

fn serialize_with_library(metadata: &[(&str, &str)]) -> Vec<u8> {
    let tensors = build_tensors();
    let views = (tensors.iter().zip([Dtype::F32, Dtype::I64])).map(|(tensor, dtype)| {
        let view = TensorView::new(dtype, tensor.shape.clone(), tensor.values.as_bytes());
        (&tensor.name, view.unwrap())
    });
    let metadata = (metadata.iter()).map(|&(key, value)| (key.to_owned(), value.to_owned()));
    safetensors::serialize(views, Some(metadata.collect())).unwrap()
}

#[test]
fn tensor_file_has_the_documented_bytes_and_the_digest_of_its_tensors() {
    let tensors = &build_tensors();
    let file = ModelFile::from_tensors(tensors, "é\n").unwrap();
    let header = concat!(
        r#"{"__metadata__":{"onesum_settings":"é\n"},"#,
        r#""steps":{"dtype":"I64","shape":[],"data_offsets":[0,8]},"#,
        r#""bias":{"dtype":"F32","shape":[1],"data_offsets":[8,12]}}    "#,
    );
    let length = &160_u64.to_le_bytes();
    let expected = [
        length,
        header.as_bytes(),
        &7_i64.to_le_bytes(),
        &0.5_f32.to_le_bytes(),
    ]
    .concat();
    assert_eq!(file.as_bytes(), &expected);
    assert_eq!(
        file.parse_tensors().unwrap(),
        tensors.each_ref().map(RawTensor::from)
    );

    let model = Model::Tensors {
        tensors,
        settings: file.settings().unwrap().as_bytes(),
    };
    assert_eq!(model.compute_digest().unwrap(), file.digest());
    assert_eq!(ModelFile::hash_reader(&*expected).unwrap(), file.digest());
}

#[test]
fn import_converts_safetensors_and_keeps_any_other_file() {
    let expected = ModelFile::from_tensors(build_tensors().iter().rev(), SETTINGS).unwrap();
    let foreign = serialize_with_library(&[("format", "pt")]);
    let imported = ModelFile::import(foreign.clone(), Some(SETTINGS)).unwrap();
    assert_eq!(imported.as_bytes(), expected.as_bytes());
    let reimported = ModelFile::import(imported.as_bytes().clone(), None).unwrap();
    assert_eq!(reimported.digest(), expected.digest());

    // A device that has such a file from elsewhere names the digest of its bytes.
    let foreign_digest = ModelFile::hash_reader(&*foreign).unwrap();
    assert_eq!(foreign_digest, ModelDigest::hash_model(&foreign));
    let truncated = ModelFile::import(foreign[..foreign.len() - 1].to_vec(), None);
    assert!(matches!(truncated, Err(ModelFileError::Safetensors(_))));

    let opaque = ModelFile::import("a TFLite model", None).unwrap();
    assert_eq!(opaque.digest(), ModelDigest::hash_model(b"a TFLite model"));
    assert_eq!(opaque.settings(), None);
    let error = ModelFile::import("a TFLite model", Some(SETTINGS)).unwrap_err();
    assert!(matches!(error, ModelFileError::SettingsWithoutTensors));
}

#[test]
fn no_other_file_has_the_digest_of_a_tensor_file() {
    let file = ModelFile::from_tensors(&build_tensors(), SETTINGS).unwrap();
    let bytes = file.as_bytes().to_vec();
    let header_end = bytes.len() - size_of::<f32>() - size_of::<i64>();
    let mut variants = vec![
        [&*bytes, b" "].concat(),
        serialize_with_library(&[("onesum_settings", SETTINGS), ("variant", "1")]),
    ];
    for index in 0..bytes.len() {
        variants.push(bytes[..index].to_vec());
        let mut variant = bytes.clone();
        for change in [1, b' ' ^ b'\n', 0x80] {
            variant[index] = bytes[index] ^ change;
            variants.push(variant.clone());
        }
    }
    let mut padded = [&bytes[..header_end], &[b' '; 8], &bytes[header_end..]].concat();
    padded[0] += 8;
    let error = ModelFile::from_bytes(padded).unwrap_err();
    assert!(matches!(error, ModelFileError::NotCanonical));
    for variant in variants {
        let digest = ModelFile::hash_reader(&*variant).ok();
        assert_ne!(digest, Some(file.digest()), "{}", variant.escape_ascii());
    }
}
