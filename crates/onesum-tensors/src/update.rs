//! An encoded update, with what the client must know about it.

use std::ops::{Deref, Range};
use std::{slice, vec};

use onesum_protocol::{Digest, ModelDigest, Update, UpdateNoise};

use crate::EncodeError;
use crate::noise::add_update_noise;

/// An update that is ready to submit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedUpdate {
    /// [`dimension`](crate::Schema::dimension) values, which fit the task's range and bounds.
    pub values: EncodedValues,
    /// Each tensor that had values beyond its clip, with their number, in the schema's order.
    pub clipped_counts: Vec<(String, usize)>,
    /// Why a schema with noise encoded zero in place of the training result. Submit the update all
    /// the same, and never send this to a server.
    pub invalid_reason: Option<EncodeError>,
}

impl EncodedUpdate {
    /// The number of clipped values in all tensors.
    pub fn count_clipped(&self) -> usize {
        self.clipped_counts.iter().map(|(_, count)| count).sum()
    }

    /// The digest of the model that [`encode`](crate::Schema::encode) was given.
    pub fn model_digest(&self) -> ModelDigest {
        self.values.model_digest
    }
}

/// A slice of values that stays bound to its model, so that no submission can omit the digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedValues {
    pub(crate) values: Vec<i32>,
    pub(crate) model_digest: ModelDigest,
    pub(crate) schema_digest: Digest,
    pub(crate) exact_ranges: Vec<Range<usize>>,
    pub(crate) is_clipped: bool,
    pub(crate) source_hash: Option<Digest>,
    pub(crate) tensor_hash: Option<Digest>,
    pub(crate) is_evaluation: bool,
    pub(crate) noise: Option<UpdateNoise>,
}

impl EncodedValues {
    /// Returns the update of weight 0 with fresh noise like that of `update`, if it has any.
    pub fn draw_zero_update(update: &(impl Update + ?Sized)) -> Option<Self> {
        let noise = update.noise()?;
        let mut values = vec![0; update.as_values().len()];
        add_update_noise(&noise, &mut values);
        Some(Self {
            values,
            model_digest: update.bound_model().unwrap_or(ModelDigest::NONE),
            schema_digest: noise.schema_digest,
            exact_ranges: update.exact_ranges().to_vec(),
            is_clipped: false,
            source_hash: None,
            tensor_hash: None,
            is_evaluation: false,
            noise: Some(UpdateNoise {
                noiseless_hash: Digest::default(),
                ..noise
            }),
        })
    }

    /// Takes the values. As a plain vector they name no model, and clipping scales all of them.
    pub fn into_vec(self) -> Vec<i32> {
        self.values
    }
}

impl Deref for EncodedValues {
    type Target = [i32];

    fn deref(&self) -> &[i32] {
        &self.values
    }
}

impl IntoIterator for EncodedValues {
    type Item = i32;
    type IntoIter = vec::IntoIter<i32>;

    fn into_iter(self) -> Self::IntoIter {
        self.values.into_iter()
    }
}

impl<'a> IntoIterator for &'a EncodedValues {
    type Item = &'a i32;
    type IntoIter = slice::Iter<'a, i32>;

    fn into_iter(self) -> Self::IntoIter {
        self.values.iter()
    }
}

impl Update for EncodedValues {
    fn as_values(&self) -> &[i32] {
        &self.values
    }

    fn bound_model(&self) -> Option<ModelDigest> {
        Some(self.model_digest)
    }

    fn schema_digest(&self) -> Option<Digest> {
        Some(self.schema_digest)
    }

    fn exact_ranges(&self) -> &[Range<usize>] {
        &self.exact_ranges
    }

    fn is_clipped(&self) -> bool {
        self.is_clipped
    }

    fn source_hash(&self) -> Option<Digest> {
        self.source_hash
    }

    fn tensor_hash(&self) -> Option<Digest> {
        self.tensor_hash
    }

    fn is_evaluation(&self) -> bool {
        self.is_evaluation
    }

    fn noise(&self) -> Option<UpdateNoise> {
        self.noise
    }
}

impl Update for EncodedUpdate {
    fn as_values(&self) -> &[i32] {
        &self.values
    }

    fn bound_model(&self) -> Option<ModelDigest> {
        self.values.bound_model()
    }

    fn schema_digest(&self) -> Option<Digest> {
        self.values.schema_digest()
    }

    fn exact_ranges(&self) -> &[Range<usize>] {
        self.values.exact_ranges()
    }

    fn is_clipped(&self) -> bool {
        self.values.is_clipped()
    }

    fn source_hash(&self) -> Option<Digest> {
        self.values.source_hash()
    }

    fn tensor_hash(&self) -> Option<Digest> {
        self.values.tensor_hash()
    }

    fn is_evaluation(&self) -> bool {
        self.values.is_evaluation()
    }

    fn noise(&self) -> Option<UpdateNoise> {
        self.values.noise()
    }
}
