//! The digest of what an update was trained on. It crosses the boundary in hexadecimal, so that an
//! app can store it with the trained tensors.

use onesum_protocol::ModelDigest;
use parking_lot::Mutex;

use crate::error::Result;
use crate::{DataType, OnesumError};

/// Returns the digest of a model file's contents, as `onesum set-model` computes it.
#[uniffi::export]
pub fn hash_model(contents: &[u8]) -> String {
    // No round has a damaged tensor file, so the digest of its bytes is refused later.
    let digest = onesum_tensors::ModelFile::hash_bytes(contents);
    (digest.unwrap_or_else(|_| ModelDigest::hash_model(contents))).to_string()
}

/// Computes the digest of a model's named tensors, in any order, without copying them.
#[derive(Debug, Default, uniffi::Object)]
pub struct ModelHasher(Mutex<onesum_tensors::ModelHasher>);

#[uniffi::export]
impl ModelHasher {
    /// Creates a hasher without tensors.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Hashes a tensor before training, in the layout that `TensorSet.addTensor` takes.
    pub fn add_tensor(
        &self,
        name: &str,
        data_type: DataType,
        shape: Vec<u32>,
        elements: &[u8],
    ) -> Result<(), OnesumError> {
        let dtype = onesum_tensors::DataType::from(data_type).to_string();
        let shape: Vec<_> = shape.into_iter().map(|length| length as usize).collect();
        let result = self.0.lock().add_bytes(name, &dtype, &shape, elements);
        result.map_err(|error| OnesumError::InvalidArgument(error.to_string()))
    }

    /// Returns the digest of the tensors with the training `settings`, exactly as the server sent them.
    pub fn compute_digest(&self, settings: Vec<u8>) -> String {
        self.0.lock().finalize(&settings).to_string()
    }
}

pub(crate) fn parse_model(model: Option<String>) -> Result<ModelDigest> {
    model.map_or(Ok(ModelDigest::NONE), |text| text.parse()).map_err(|_| {
        OnesumError::InvalidArgument(
            "model is not a digest; expected the result of hashModel or ModelHasher.computeDigest".into(),
        )
    })
}
