//! A clip norm that holds for one model instead of the whole task. `spec/protocol.md` defines it.
//!
//! A model states it in the first line of its settings, and its digest ends with it. So a device or an
//! analyst that has only the digest still scales as every member does, and no outcome is decoded wrongly.

use half::bf16;
use onesum_protocol::ModelDigest;

use crate::budget::MAX_VALUE;
use crate::schema::{Encoding, Version};
use crate::{IS_CLIPPED_METRIC, Schema, SchemaParameters};

const SETTINGS_PREFIX: &str = "onesum_clip_norm=";

/// Precedes the clip norm in a digest. The 208 bits before it are those of the hash.
const DIGEST_TAG: [u8; 4] = *b"clip";
const TAG_START: usize = 26;

/// The relative error up to which a clip norm counts as applied. It exceeds that of [`round_to_six_digits`].
const NORM_TOLERANCE: f64 = 1e-4;

/// Why a schema cannot apply a model's smaller clip norm as the model states it.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ClipNormError {
    #[error(
        "the schema's clip_norm is {clip_norm}, but its clips permit a norm of only {max_norm}, so devices would apply only that fraction of a model's smaller clip norm; reshape the task to a schema whose clip_norm is {max_norm}"
    )]
    ExceedsClips { clip_norm: f64, max_norm: f64 },
    #[error(
        "with value_bits {value_bits} and this many integers, a model's smaller clip norm would clip floats below their clip; reshape the task to a schema with lower value_bits, which onesum.Schema and `onesum schema` choose if it has the metric is_clipped"
    )]
    SaturatesFloats { value_bits: u32 },
}

/// A positive clip norm with the 8 significant bits of a `bfloat16`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RoundClipNorm(bf16);

impl RoundClipNorm {
    /// The values that [`Self::new`] takes.
    pub const RANGE: std::ops::RangeInclusive<f64> = 1e-30..=1e30;

    /// Rounds `clip_norm`, unless it is outside [`Self::RANGE`].
    pub fn new(clip_norm: f64) -> Option<Self> {
        // The direct conversion from `f64` differs between processors.
        (Self::RANGE.contains(&clip_norm)).then(|| Self(bf16::from_f32(clip_norm as f32)))
    }

    /// The clip norm.
    pub fn get(self) -> f64 {
        self.0.into()
    }

    /// Returns the clip norm of the model with `digest`, if it has its own.
    pub fn from_digest(digest: ModelDigest) -> Option<Self> {
        let bits = digest.0[TAG_START..].strip_prefix(&DIGEST_TAG)?;
        Self::from_bits(u16::from_le_bytes(bits.try_into().ok()?))
    }

    /// Splits the settings in a model file into its clip norm and the trainer's own settings.
    pub(crate) fn split_settings(settings: &[u8]) -> (Option<Self>, &[u8]) {
        let split = || {
            let (digits, rest) =
                (settings.strip_prefix(SETTINGS_PREFIX.as_bytes())?).split_at_checked(4)?;
            let bits = u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
            Some((Some(Self::from_bits(bits)?), rest.strip_prefix(b"\n")?))
        };
        split().unwrap_or((None, settings))
    }

    /// The inverse of [`Self::split_settings`].
    pub(crate) fn join_settings(self, settings: &str) -> String {
        format!("{SETTINGS_PREFIX}{:04x}\n{settings}", self.0.to_bits())
    }

    pub(crate) fn write_to_digest(self, digest: &mut ModelDigest) {
        let (tag, bits) = digest.0[TAG_START..].split_at_mut(DIGEST_TAG.len());
        tag.copy_from_slice(&DIGEST_TAG);
        bits.copy_from_slice(&self.0.to_le_bytes());
    }

    fn from_bits(bits: u16) -> Option<Self> {
        let value = bf16::from_bits(bits);
        (value.is_normal() && value.is_sign_positive()).then_some(Self(value))
    }
}

impl Schema {
    /// Whether a model's [`RoundClipNorm`] replaces this schema's `clip_norm`.
    pub fn takes_round_clip_norm(&self) -> bool {
        self.version == Version::V3 && self.parameters().clip_norm.is_some()
    }

    /// Fails unless devices apply any clip norm of `model` as it is stated. Call it before the model is assigned.
    pub fn check_model_clip_norm(&self, model: ModelDigest) -> Result<(), ClipNormError> {
        self.check_float_scale(self.compute_float_scale(model))
    }

    /// Fails unless [`Self::check_model_clip_norm`] passes for every model.
    pub fn check_every_clip_norm(&self) -> Result<(), ClipNormError> {
        match self.takes_round_clip_norm() {
            true => self.check_float_scale(0.0),
            false => Ok(()),
        }
    }

    /// Returns the fraction of a model's clip norm that devices apply. It is 1 unless the schema's `clip_norm` exceeds the
    /// norm that its clips permit.
    pub fn compute_applied_norm_fraction(&self) -> f64 {
        match (self.check_every_clip_norm(), self.get_max_norm()) {
            (Err(ClipNormError::ExceedsClips { clip_norm, .. }), Some(max_norm)) => {
                max_norm / clip_norm
            }
            _ => 1.0,
        }
    }

    fn check_float_scale(&self, float_scale: f64) -> Result<(), ClipNormError> {
        let parameters = self.parameters();
        let (Some(clip_norm), Some(max_norm)) = (parameters.clip_norm, self.get_max_norm()) else {
            return Ok(());
        };
        // From here on, the clips and the step grow together.
        if float_scale >= 1.0 {
            return Ok(());
        }
        if clip_norm > max_norm * (1.0 + NORM_TOLERANCE) {
            return Err(ClipNormError::ExceedsClips {
                clip_norm,
                max_norm: round_to_six_digits(max_norm),
            });
        }
        let can_saturate = |encoding| match encoding {
            Encoding::Float { clip, step } => {
                let max_magnitude = max_norm.min(clip / float_scale);
                // The margin is for the division's error, which the quantizer clamps.
                max_magnitude * f64::from(parameters.max_weight) / step > f64::from(MAX_VALUE) + 0.5
            }
            Encoding::Integer { .. } => false,
        };
        if self.create_rotation().is_none()
            && (self.segments.iter()).any(|segment| can_saturate(segment.encoding))
        {
            return Err(ClipNormError::SaturatesFloats {
                value_bits: parameters.value_bits,
            });
        }
        Ok(())
    }

    /// Returns the schema's `clip_norm`, or the norm that its clips permit if that is smaller.
    fn get_max_norm(&self) -> Option<f64> {
        self.budget.as_ref()?.clip_norm
    }

    /// Lowers `clip_norm` and `value_bits` until [`Self::check_every_clip_norm`] passes, if the schema has the metric
    /// of adaptive clipping. Any other schema keeps its parameters, and so the digest that earlier releases compute.
    pub(crate) fn fit_round_clip_norms(self) -> Self {
        if !self.parameters().metrics.contains_key(IS_CLIPPED_METRIC) {
            return self;
        }
        let clip_norm = match self.check_every_clip_norm() {
            Ok(()) => return self,
            Err(ClipNormError::ExceedsClips { max_norm, .. }) => Some(max_norm),
            Err(ClipNormError::SaturatesFloats { .. }) => self.parameters().clip_norm,
        };
        let build_candidate = |value_bits| {
            let parameters = SchemaParameters {
                value_bits,
                clip_norm,
                ..self.parameters().clone()
            };
            Self::with_version(parameters, self.version).ok()
        };
        let fitted = ((2..=self.parameters().value_bits).rev())
            .map_while(build_candidate)
            .find(|candidate| candidate.check_every_clip_norm().is_ok());
        fitted.unwrap_or(self)
    }

    /// Returns the factor by which `model` scales the clip norm, and with it the step of the floats.
    /// The integers of an update keep their bounds and their noise.
    pub(crate) fn compute_float_scale(&self, model: ModelDigest) -> f64 {
        match (
            RoundClipNorm::from_digest(model),
            self.parameters().clip_norm,
        ) {
            (Some(own), Some(clip_norm)) if self.takes_round_clip_norm() => own.get() / clip_norm,
            _ => 1.0,
        }
    }
}

fn round_to_six_digits(value: f64) -> f64 {
    format!("{value:.5e}").parse().unwrap_or(value)
}

/// Returns the factor of each float's clip, for the result of [`Schema::compute_float_scale`]. A smaller clip norm
/// keeps the clips: they would otherwise shrink a sparse update before its norm is compared with the clip norm.
pub(crate) fn compute_clip_scale(float_scale: f64) -> f64 {
    float_scale.max(1.0)
}
