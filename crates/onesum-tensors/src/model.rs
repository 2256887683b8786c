//! The one digest of a model's named tensors and training settings, for devices and trainers.

use std::collections::BTreeMap;

use onesum_protocol::{Digest, ModelDigest};

use crate::{EncodeError, RoundClipNorm, Tensor};

const CONTEXT: &str = "onesum v2 model tensors";

// The digest is defined on little-endian elements, and is computed from their memory.
const _: () = assert!(cfg!(target_endian = "little"));

/// What an update was trained on. It has no default, since a round without a model lets the server
/// isolate a device by giving it a different one.
#[derive(Clone, Copy, Debug)]
pub enum Model<'a> {
    /// The update depends on nothing that the server sent.
    None,
    /// The model before training.
    Tensors {
        /// All its tensors, in any order, including frozen ones that the schema lacks.
        tensors: &'a [Tensor<'a>],
        /// The training settings, exactly as the server sent them. Empty if it sent none.
        settings: &'a [u8],
    },
    /// A digest that this device computed earlier, for example before it trained in place. Never
    /// pass a digest from a server.
    Digest(ModelDigest),
}

impl Model<'_> {
    /// Computes the digest that a device signs and a trainer assigns to a round.
    pub fn compute_digest(&self) -> Result<ModelDigest, EncodeError> {
        match *self {
            Self::None => Ok(ModelDigest::NONE),
            Self::Digest(digest) => Ok(digest),
            Self::Tensors { tensors, settings } => {
                let mut hasher = ModelHasher::default();
                for tensor in tensors {
                    hasher.add_tensor(tensor)?;
                }
                Ok(hasher.finalize(settings))
            }
        }
    }
}

/// Computes the digest of [`Model::Tensors`] from one tensor at a time, and keeps no element.
#[derive(Clone, Debug, Default)]
pub struct ModelHasher {
    /// Each tensor's type, shape and element digest, by name.
    tensors: BTreeMap<String, (String, Vec<u64>, Digest)>,
}

impl ModelHasher {
    /// Adds a tensor. A repeated name is an error.
    pub fn add_tensor(&mut self, tensor: &Tensor<'_>) -> Result<(), EncodeError> {
        let dtype = tensor.values.dtype().to_string();
        self.add_bytes(
            &tensor.name,
            &dtype,
            &tensor.shape,
            tensor.values.as_bytes(),
        )
    }

    /// Adds a tensor of any type, such as `bool` or `uint8`. `dtype` is NumPy's name for it, and
    /// `elements` are little-endian and in C order.
    pub fn add_bytes(
        &mut self,
        name: &str,
        dtype: &str,
        shape: &[usize],
        elements: &[u8],
    ) -> Result<(), EncodeError> {
        if self.tensors.contains_key(name) {
            return Err(EncodeError::Duplicate(name.into()));
        }
        let shape = shape.iter().map(|&length| length as u64).collect();
        let description = (dtype.into(), shape, Digest::hash_bytes(elements));
        self.tensors.insert(name.into(), description);
        Ok(())
    }

    /// Returns the digest of the added tensors with the training `settings`.
    pub fn finalize(&self, settings: &[u8]) -> ModelDigest {
        let mut digest =
            ModelDigest(Digest::hash_in_context(CONTEXT, &(&self.tensors, settings)).0);
        if let (Some(clip_norm), _) = RoundClipNorm::split_settings(settings) {
            clip_norm.write_to_digest(&mut digest);
        }
        digest
    }
}
