//! What a device submits: values, and what their encoder knows about them.

use std::ops::Range;

use crate::ModelDigest;

/// Any owner of an update's values, such as `Vec<i32>`, `Arc<[i32]>` or encoded tensors. The values
/// must not change during a submission.
pub trait Update {
    /// The values.
    fn as_values(&self) -> &[i32];

    /// The only model under which the update may be submitted, or `None` if the caller names it.
    fn bound_model(&self) -> Option<ModelDigest> {
        None
    }

    /// The disjoint ranges of values that hold exact integers, which clipping must not scale.
    fn exact_ranges(&self) -> &[Range<usize>] {
        &[]
    }

    /// Whether the encoder already scaled the update down to the norm bound.
    fn is_clipped(&self) -> bool {
        false
    }
}

impl<T: AsRef<[i32]> + ?Sized> Update for T {
    fn as_values(&self) -> &[i32] {
        self.as_ref()
    }
}
