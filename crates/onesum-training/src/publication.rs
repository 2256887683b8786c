//! How a trainer turns its model into the file that devices train on.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_tensors::{DataType, IS_CLIPPED_METRIC, ModelFile, RoundClipNorm, Schema, WeightedMean};
use serde::{Deserialize, Serialize};

use crate::LineageError;

/// The default publishes the model unchanged.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    /// The type of the published floats. The trainer's own model keeps its types.
    pub float_type: Option<HalfType>,
    /// Gives each published model its own clip norm.
    pub clipping: Option<AdaptiveClipping>,
}

/// A float type of 16 bits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names are NumPy's")]
pub enum HalfType {
    BFloat16,
    Float16,
}

/// Moves the clip norm towards a quantile of the updates' norms (Andrew et al., arXiv 1905.03871).
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AdaptiveClipping {
    /// The weighted share of updates that should be within the clip norm.
    pub quantile: f64,
    /// The logarithm of the clip norm moves by this times the error of that share.
    pub learning_rate: f64,
}

/// The latest model under one schema.
#[derive(Clone)]
pub(crate) struct ModelFiles {
    pub(crate) schema: Arc<Schema>,
    pub(crate) model: ModelFile,
    /// That model as devices get it.
    pub(crate) published_model: ModelFile,
}

impl ModelFiles {
    /// The model is published unchanged.
    pub(crate) fn new(schema: Schema, model: ModelFile) -> Self {
        Self {
            schema: schema.into(),
            published_model: model.clone(),
            model,
        }
    }

    /// `clip_norm` applies only if the schema allows adaptive clipping.
    pub(crate) fn replace_model(
        &mut self,
        model: ModelFile,
        publication: Publication,
        clip_norm: Option<f64>,
    ) -> Result<(), LineageError> {
        let clip_norm = clip_norm.filter(|_| publication.check(&self.schema).is_ok());
        self.published_model = publication.build_file(&model, clip_norm)?;
        self.model = model;
        Ok(())
    }
}

impl Publication {
    pub(crate) fn check(&self, schema: &Schema) -> Result<(), LineageError> {
        let Some(clipping) = self.clipping else {
            return Ok(());
        };
        clipping.check_ranges()?;
        (schema.takes_round_clip_norm()
            && schema.parameters().metrics.contains_key(IS_CLIPPED_METRIC))
        .then_some(())
        .ok_or(LineageError::FixedClipNorm)
    }

    fn build_file(
        &self,
        model: &ModelFile,
        clip_norm: Option<f64>,
    ) -> Result<ModelFile, LineageError> {
        let mut file = match self.float_type {
            Some(HalfType::BFloat16) => model.convert_floats(DataType::BFloat16)?,
            Some(HalfType::Float16) => model.convert_floats(DataType::Float16)?,
            None => model.clone(),
        };
        if let Some(clip_norm) = clip_norm {
            file = file.with_clip_norm(clip_norm)?;
        }
        Ok(file)
    }
}

impl AdaptiveClipping {
    /// Fails unless both fields are in their ranges.
    pub fn check_ranges(&self) -> Result<(), LineageError> {
        let is_valid =
            self.quantile > 0.0 && self.quantile < 1.0 && (0.0..=1.0).contains(&self.learning_rate);
        is_valid.then_some(()).ok_or(LineageError::InvalidClipping {
            quantile: self.quantile,
            learning_rate: self.learning_rate,
        })
    }

    /// Returns the clip norm after a round with `mean`. A quotient stands for the exponential function,
    /// which is not correctly rounded, so every machine computes the same bits.
    pub(crate) fn adapt_clip_norm(&self, clip_norm: f64, mean: &WeightedMean) -> f64 {
        // Noise can take the share beyond 0 or 1. Clamping it would bias the quantile.
        let error = mean.metrics[IS_CLIPPED_METRIC] - (1.0 - self.quantile);
        let exponent = (self.learning_rate * error).clamp(-1.0, 1.0);
        scale_clip_norm(clip_norm, (2.0 + exponent) / (2.0 - exponent))
    }
}

/// Returns the clip norm with which devices apply the same norm under `target` as with `clip_norm` under `source`.
pub(crate) fn convert_clip_norm(clip_norm: f64, source: &Schema, target: &Schema) -> f64 {
    let factor = source.compute_applied_norm_fraction() / target.compute_applied_norm_fraction();
    scale_clip_norm(clip_norm, factor)
}

fn scale_clip_norm(clip_norm: f64, factor: f64) -> f64 {
    (clip_norm * factor).clamp(*RoundClipNorm::RANGE.start(), *RoundClipNorm::RANGE.end())
}
