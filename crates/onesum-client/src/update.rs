//! The checks on an update that need no round.

use onesum_crypto::clip_outside_ranges;
use onesum_protocol::{Device, Digest, ModelDigest, Task, Update};
use zeroize::Zeroizing;

use crate::ClientError;
use crate::device::hash_update;

/// What is known about an update before it has a round.
pub(crate) struct CheckedUpdate {
    /// The hash of the caller's values, before clipping.
    pub(crate) hash: Digest,
    pub(crate) model_digest: ModelDigest,
    /// The values to mask, if the task has a norm bound. They are copied whether or not they exceed
    /// it, so that the time does not reveal `is_clipped`.
    pub(crate) bounded_values: Option<Zeroizing<Vec<i32>>>,
    pub(crate) is_clipped: bool,
}

/// Refuses what every round of `task` would refuse. `given` is the model that the caller named.
pub(crate) fn check_update(
    task: &Task,
    device: &Device,
    update: &(impl Update + ?Sized),
    given: ModelDigest,
) -> Result<CheckedUpdate, ClientError> {
    let (values, bound) = (update.as_values(), update.bound_model().unwrap_or(given));
    if given != bound && given != ModelDigest::NONE {
        return Err(ClientError::InconsistentModel { bound, given });
    }
    task.layout().check_update(values)?;
    if !device
        .credential()
        .is_issued_by(task.parameters().enrolment_key)
    {
        return Err(ClientError::ForeignCredential);
    }
    let mut checked = CheckedUpdate {
        hash: hash_update(device, values),
        model_digest: bound,
        bounded_values: None,
        is_clipped: false,
    };
    if let Some(norm_bound) = task.layout().norm_bound() {
        let values = checked.bounded_values.insert(values.to_vec().into());
        checked.is_clipped = clip_outside_ranges(values, update.exact_ranges(), norm_bound)?;
    }
    Ok(checked)
}
