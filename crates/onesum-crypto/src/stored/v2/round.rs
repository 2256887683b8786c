//! What all parties to a round agree on.

use super::layout::Layout;
use crate::keystream::derive_digest;

/// The public parameters of one round. Every polynomial is bound to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundParameters {
    pub(super) layout: Layout,
    pub(super) digest: [u8; 32],
}

impl RoundParameters {
    /// `context` identifies the round, such as by the digest of its descriptor.
    pub fn new(layout: &Layout, context: &[u8; 32]) -> Self {
        let task = [
            layout.dimension() as u64,
            layout.value_bits().into(),
            layout.max_clients().into(),
            layout.norm_bound().unwrap_or(0),
        ];
        Self {
            layout: *layout,
            digest: derive_digest(
                "onesum v2 round parameters",
                &[context, bytemuck::bytes_of(&task)],
            ),
        }
    }

    /// The task's layout.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }
}
