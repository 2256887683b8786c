//! The checks on an update that need no round.

use onesum_crypto::ClippedUpdate;
use onesum_protocol::{Device, Digest, ModelDigest, Task, Update};

use crate::ClientError;
use crate::device::hash_update;

/// What is known about an update before it has a round.
pub(crate) struct CheckedUpdate {
    /// The hash of the caller's values, before clipping.
    pub(crate) hash: Digest,
    pub(crate) model_digest: ModelDigest,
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
    let is_clipped = ClippedUpdate::check(task.layout(), values, update.exact_ranges())?;
    if !device
        .credential()
        .is_issued_by(task.parameters().enrolment_key)
    {
        return Err(ClientError::ForeignCredential);
    }
    Ok(CheckedUpdate {
        hash: hash_update(device, values),
        model_digest: bound,
        is_clipped: is_clipped | update.is_clipped(),
    })
}
