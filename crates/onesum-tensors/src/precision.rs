//! The default `value_bits`, which trades a large model's precision for the size of its upload.

use onesum_crypto::Layout;

use crate::{Schema, SchemaParameters};

/// The shape whose honest sums of 32-bit values need an upload of 14.0 MB.
const REFERENCE_DIMENSION: usize = 2_000_000;
const REFERENCE_MAX_CLIENTS: u32 = 65_535;

/// The fewest steps up to a float's clip at a weight of 1, as in a signed byte.
const MIN_UNIT_LEVEL: f64 = 127.0;

impl Schema {
    /// Lowers `value_bits` until an upload is no larger than 14.0 MB, or than one of as many 32-bit
    /// integers. It stops where an update of weight 1 would have fewer than 8 bits. A version 1
    /// schema is unchanged, and so is one with noise, whose size follows from the noise.
    #[must_use]
    pub fn limit_upload_size(self) -> Self {
        let Some(own_size) =
            (self.compute_upload_size()).filter(|_| self.get_noise_plan().is_none())
        else {
            return self;
        };
        let dimension = self.dimension().max(REFERENCE_DIMENSION);
        let reference = Layout::new(dimension, i32::BITS, REFERENCE_MAX_CLIENTS, None);
        let max_size = reference.map_or(own_size, |layout| layout.upload_size());
        let min_level = MIN_UNIT_LEVEL * f64::from(self.parameters().max_weight);
        let candidates = (2..=self.parameters().value_bits)
            .rev()
            .map(|value_bits| SchemaParameters {
                value_bits,
                ..self.parameters().clone()
            })
            .take_while(|parameters| own_size > max_size && parameters.max_level() >= min_level)
            .filter_map(|parameters| {
                let schema = Self::new(parameters).ok()?;
                Some((schema.compute_upload_size()?.max(max_size), schema))
            });
        // The first minimum has the most bits.
        let best = candidates.min_by_key(|&(size, _)| size);
        best.map_or(self, |(_, schema)| schema)
    }

    /// Returns `None` for version 1, which does not determine its task's layout.
    fn compute_upload_size(&self) -> Option<usize> {
        let norm_bound = Some(self.compute_norm_bound()?);
        let layout = Layout::new(
            self.dimension(),
            self.task_value_bits(),
            REFERENCE_MAX_CLIENTS,
            norm_bound,
        );
        Some(layout.ok()?.upload_size())
    }
}
