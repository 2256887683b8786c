//! The hash by which a device recognizes a training result under any weight and schema.

use onesum_protocol::{Digest, SigningKey};
use zeroize::Zeroizing;

use crate::{Tensor, Values};

const HASH_KEY_CONTEXT: &str = "onesum v1 tensor hash key";

/// Elements hashed at a time: 16 BLAKE3 chunks, which fill the widest SIMD implementation.
const BLOCK_LENGTH: usize = 2048;

/// Returns `None` if every element is zero. The hash depends on neither the tensors' order and
/// shapes, nor the width of their types, nor any tensor that is zero.
pub(crate) fn hash_tensors(device_key: &SigningKey, tensors: &[&Tensor<'_>]) -> Option<Digest> {
    let key = Zeroizing::new(blake3::derive_key(HASH_KEY_CONTEXT, &*device_key.to_seed()));
    // The addition turns negative zero into zero.
    let encode_float = |value: f64| (value + 0.0).to_bits();
    let hash_tensor = |tensor: &&Tensor<'_>| match &tensor.values {
        Values::BFloat16(values) => hash_elements(&key, values, |value| encode_float(value.into())),
        Values::Float16(values) => hash_elements(&key, values, |value| encode_float(value.into())),
        Values::Float32(values) => hash_elements(&key, values, |value| encode_float(value.into())),
        Values::Float64(values) => hash_elements(&key, values, encode_float),
        Values::Int32(values) => hash_elements(&key, values, |value| i64::from(value) as u64),
        Values::Int64(values) => hash_elements(&key, values, |value| value as u64),
    };
    let mut hashes: Vec<_> = (tensors.iter())
        .filter_map(|tensor| {
            Some([
                blake3::hash(tensor.name.as_bytes()).into(),
                hash_tensor(tensor)?,
            ])
        })
        .collect();
    hashes.sort_unstable();
    (!hashes.is_empty())
        .then(|| blake3::keyed_hash(&key, hashes.as_flattened().as_flattened()).into())
}

fn hash_elements<T: Copy>(
    key: &[u8; 32],
    elements: &[T],
    encode_element: impl Fn(T) -> u64,
) -> Option<[u8; 32]> {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(key));
    let mut block = Zeroizing::new([[0; 8]; BLOCK_LENGTH]);
    let mut set_bits = 0;
    for chunk in elements.chunks(BLOCK_LENGTH) {
        for (bytes, &element) in block.iter_mut().zip(chunk) {
            let word = encode_element(element);
            *bytes = word.to_le_bytes();
            set_bits |= word;
        }
        hasher.update(block[..chunk.len()].as_flattened());
    }
    (set_bits != 0).then(|| hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nonzero_tensors_names_and_elements_change_the_hash() {
        let key = SigningKey::generate();
        let hash = |tensors: &[Tensor<'_>]| hash_tensors(&key, &tensors.iter().collect::<Vec<_>>());
        let zeros = Tensor::new("c", [2], vec![0.0, -0.0]);
        let expected = hash(&[
            Tensor::new("a", [2], vec![0.5_f32, 0.0]),
            Tensor::new("b", [1], vec![-3_i32]),
        ]);
        let mut tensors = [
            Tensor::new("b", [1], vec![-3_i64]),
            Tensor::new("a", [1, 2], vec![0.5, -0.0]),
            zeros.clone(),
        ];
        assert_eq!(hash(&tensors), expected);
        tensors[0].name = "c".into();
        tensors[2].name = "b".into();
        assert_ne!(hash(&tensors), expected);
        tensors[0] = Tensor::new("b", [1], vec![3_i64]);
        assert_ne!(hash(&tensors), expected);
        assert_eq!(hash(&[zeros]), None);
    }
}
