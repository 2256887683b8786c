//! The digest of a model's tensors and training settings.

use std::collections::BTreeSet;

use onesum_protocol::ModelDigest;
use onesum_tensors::{EncodeError, Model, Tensor};

fn compute_digest(tensors: &[Tensor<'_>], settings: &[u8]) -> Result<ModelDigest, EncodeError> {
    Model::Tensors { tensors, settings }.compute_digest()
}

#[test]
fn the_digest_is_of_the_documented_bytes_in_any_tensor_order() {
    let mut tensors = [
        Tensor::new("w", [1, 2], vec![1.0_f32, -2.0]),
        Tensor::new("n", [], vec![7_i32]),
    ];
    let encoding = [
        &b"\x02\0\0\0"[..],
        b"\x01\0\0\0n\x05\0\0\0int32\0\0\0\0",
        blake3::hash(b"\x07\0\0\0").as_bytes(),
        b"\x01\0\0\0w\x07\0\0\0float32\x02\0\0\0\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0",
        blake3::hash(b"\0\0\x80\x3f\0\0\0\xc0").as_bytes(),
        b"\x06\0\0\0lr=0.1",
    ]
    .concat();
    let expected = ModelDigest(blake3::derive_key("onesum v2 model tensors", &encoding));
    assert_eq!(compute_digest(&tensors, b"lr=0.1"), Ok(expected));
    tensors.reverse();
    assert_eq!(compute_digest(&tensors, b"lr=0.1"), Ok(expected));
}

#[test]
fn every_part_of_a_model_changes_its_digest() {
    let base = || Tensor::new("w", [2], vec![0.0_f32; 2]);
    let digests = [
        Model::None.compute_digest(),
        compute_digest(&[], b""),
        compute_digest(&[base()], b""),
        compute_digest(&[base()], b"lr=0"),
        compute_digest(&[base(), Tensor::new("v", [0], Vec::<i32>::new())], b""),
        compute_digest(&[Tensor::new("v", [2], vec![0.0_f32; 2])], b""),
        compute_digest(&[Tensor::new("w", [2, 1], vec![0.0_f32; 2])], b""),
        compute_digest(&[Tensor::new("w", [2], vec![0_i32; 2])], b""),
        compute_digest(&[Tensor::new("w", [2], vec![0.0_f32, -0.0])], b""),
    ]
    .map(Result::unwrap);
    assert_eq!(BTreeSet::from(digests).len(), digests.len());
    assert_eq!(
        compute_digest(&[base(), base()], b""),
        Err(EncodeError::Duplicate("w".into()))
    );
}
