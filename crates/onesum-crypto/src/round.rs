//! What all parties to a round agree on, and the identity of one upload in it.

use crate::keystream::derive_digest;
use crate::layout::Layout;

/// The public parameters of one round. Every polynomial, tag and checkpoint is bound to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundParameters {
    pub(crate) layout: Layout,
    pub(crate) digest: [u8; 32],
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

    pub(crate) fn derive_upload_id(&self, id: &[u8]) -> UploadId {
        UploadId(derive_digest("onesum v2 upload id", &[&self.digest, id]))
    }
}

/// The digest of a round's parameters and of the caller's opaque id.
#[derive(Clone, Copy)]
pub(crate) struct UploadId(pub [u8; 32]);
