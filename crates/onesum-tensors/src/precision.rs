//! The default `value_bits`, which trades a large model's precision for the size of its upload.

use onesum_crypto::{Layout, LayoutOptions, RoundParameters, TaskShape, ValueRange};
use onesum_protocol::ValueType;

use crate::budget::MIN_LEVEL;
use crate::{Schema, SchemaParameters};

const MAX_UPLOAD_SIZE: usize = 6_500_000;
const REFERENCE_MAX_CLIENTS: u32 = 65_535;
const REFERENCE_SEED_COUNT: usize = 4;

/// With a `clip_norm`: the level of an update of weight 1. A mean of 1,000 such updates then has an
/// error of at most 6% of `clip_norm`, which is twice what their selection can cause.
const MIN_UNIT_LEVEL: f64 = 0.25;

/// Without a `clip_norm`, typical floats may be far below their clip. They keep 19 bits, and 8 at a weight of 1.
const MIN_CLIP_LEVEL: f64 = ((1 << 18) - 1) as f64;
const MIN_UNIT_CLIP_LEVEL: f64 = 127.0;

impl Schema {
    /// Lowers `value_bits` until an upload is no larger than 6.5 MB, or until fewer bits would erase
    /// the updates that the clips and `max_weight` permit. Only a schema of rotated floats changes: the
    /// size of one with noise follows from the noise.
    #[must_use]
    pub fn limit_upload_size(self) -> Self {
        let max_weight = f64::from(self.parameters().max_weight);
        let min_level = match self.parameters().clip_norm {
            Some(_) => MIN_LEVEL.max(MIN_UNIT_LEVEL * max_weight),
            None => MIN_CLIP_LEVEL.max(MIN_UNIT_CLIP_LEVEL * max_weight),
        };
        let Some((_, mut size)) = self.measure_upload() else {
            return self;
        };
        let mut best = self;
        for value_bits in (2..best.parameters().value_bits).rev() {
            if size <= MAX_UPLOAD_SIZE {
                break;
            }
            let parameters = SchemaParameters {
                value_bits,
                ..best.parameters().clone()
            };
            let Ok(candidate) = Self::new(parameters) else {
                break;
            };
            match candidate.measure_upload() {
                Some((level, _)) if f64::from(level) < min_level => break,
                Some((_, smaller_size)) if smaller_size < size => {
                    (best, size) = (candidate, smaller_size)
                }
                _ => (),
            }
        }
        best
    }

    /// Returns the level and the upload size of rotated floats.
    fn measure_upload(&self) -> Option<(u32, usize)> {
        let ValueType::Floats {
            level,
            scalar_count,
            scalar_bound,
        } = self.value_type()
        else {
            return None;
        };
        let task = TaskShape {
            dimension: self.dimension() - scalar_count as usize,
            max_clients: REFERENCE_MAX_CLIENTS,
            value_range: ValueRange::Floats {
                level,
                scalar_count,
                scalar_bound,
            },
        };
        let layout = Layout::new(&task, &LayoutOptions::default()).ok()?;
        let round = RoundParameters::new(&layout, REFERENCE_SEED_COUNT, &[0; 32], &[0; 32]).ok()?;
        Some((level, round.upload_size()))
    }
}
