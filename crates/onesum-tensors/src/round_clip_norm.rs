//! A clip norm that holds for one model instead of the whole task. `spec/protocol.md` defines it.
//!
//! A model states it in the first line of its settings, and its digest ends with it. So a device or an
//! analyst that has only the digest still scales as every member does, and no outcome is decoded wrongly.

use half::bf16;
use onesum_protocol::ModelDigest;

use crate::Schema;
use crate::schema::Version;

const SETTINGS_PREFIX: &str = "onesum_clip_norm=";

/// Precedes the clip norm in a digest. The 208 bits before it are those of the hash.
const DIGEST_TAG: [u8; 4] = *b"clip";
const TAG_START: usize = 26;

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

/// Returns the factor of each float's clip, for the result of [`Schema::compute_float_scale`]. A smaller clip norm
/// keeps the clips: they would otherwise shrink a sparse update before its norm is compared with the clip norm.
pub(crate) fn compute_clip_scale(float_scale: f64) -> f64 {
    float_scale.max(1.0)
}
