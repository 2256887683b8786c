//! The checks on an update that need no round.

use onesum_protocol::{Device, Digest, ModelDigest, Task, Update, UpdateNoise, hash_update};

use crate::ClientError;

/// What is known about an update before it has a round.
#[derive(Clone, Copy)]
pub(crate) struct CheckedUpdate {
    pub(crate) hashes: UpdateHashes,
    pub(crate) identity: UpdateIdentity,
    pub(crate) model_digest: ModelDigest,
    pub(crate) is_clipped: bool,
    pub(crate) has_noise: bool,
    /// The spec that the update has passed.
    pub(crate) spec_digest: Digest,
}

/// The hashes that tie an update to one round. Each is zero if it is unknown, or its input is zero.
#[derive(Clone, Copy)]
pub(crate) struct UpdateHashes {
    /// See [`Attempt::update_hash`](crate::Attempt::update_hash).
    pub(crate) update_hash: Digest,
    /// See [`Attempt::tensor_hash`](crate::Attempt::tensor_hash).
    pub(crate) tensor_hash: Digest,
    /// Of the values with their noise, which a caller can store and submit as a plain array.
    pub(crate) values_hash: Digest,
    /// The model that the update was computed from.
    pub(crate) model_digest: ModelDigest,
    /// See [`Attempt::is_evaluation`](crate::Attempt::is_evaluation).
    pub(crate) is_evaluation: bool,
}

impl UpdateHashes {
    /// Lists the hashes that identify the update. The model of an evaluation replaces its values, so that no
    /// refusal depends on what was measured. `journal/evaluation-identity.md` gives the reasons.
    pub(crate) fn list_identifiers(self) -> impl Iterator<Item = Digest> {
        let hashes = match self.is_evaluation {
            true => [
                Digest(self.model_digest.0),
                self.tensor_hash,
                Digest::default(),
            ],
            false => [self.update_hash, self.tensor_hash, self.values_hash],
        };
        hashes.into_iter().filter(|&hash| hash != Digest::default())
    }

    /// Whether `other`, a later update, holds the same training result or evaluates the same model.
    pub(crate) fn overlaps(self, other: Self) -> bool {
        // A plain array may be the stored values of an evaluation. Only a new evaluation may repeat values by chance.
        let is_same_input = (self.model_digest == other.model_digest || !other.is_evaluation)
            && self.update_hash == other.update_hash
            && self.update_hash != Digest::default();
        is_same_input
            || (self.list_identifiers())
                .any(|hash| other.list_identifiers().any(|other| other == hash))
    }
}

/// What two encodings of one update have in common, so that the receipt of either is that of both.
#[derive(Clone, Copy)]
pub(crate) struct UpdateIdentity {
    /// [`UpdateHashes::update_hash`], except that it is zero for zero tensors with noise.
    pub(crate) source_hash: Digest,
    /// See [`Attempt::noiseless_hash`](crate::Attempt::noiseless_hash).
    pub(crate) noiseless_hash: Option<Digest>,
    /// See [`UpdateHashes::values_hash`].
    pub(crate) values_hash: Digest,
}

impl UpdateIdentity {
    pub(crate) fn is_same_update(self, other: Self) -> bool {
        let noiseless_hashes = self.noiseless_hash.zip(other.noiseless_hash);
        (self.values_hash != Digest::default() && self.values_hash == other.values_hash)
            || (self.source_hash == other.source_hash
                && noiseless_hashes.is_none_or(|(own, other)| own == other))
    }
}

impl CheckedUpdate {
    /// See [`Attempt::has_zero_source`](crate::Attempt::has_zero_source).
    pub(crate) fn has_zero_source(&self) -> bool {
        self.identity.source_hash != self.hashes.update_hash
    }
}

/// Like [`check_update`], with the latest spec of `task` that accepts the update. The error is that of the latest
/// spec with the update's shape, if there is one.
#[cfg(feature = "network")]
pub(crate) fn check_update_in_any_spec(
    task: &Task,
    device: &Device,
    update: &(impl Update + ?Sized),
    given: ModelDigest,
) -> Result<CheckedUpdate, ClientError> {
    let mut shaped_error = None;
    let result = crate::find_spec(task, |spec| {
        match check_update(spec, device, update, given) {
            Err(error) if !is_shape_error(&error) => {
                shaped_error.get_or_insert(error);
                Err(ClientError::ForeignSchema)
            }
            result => result,
        }
    });
    result.map_err(|error| shaped_error.unwrap_or(error))
}

/// Whether `error` says only that the update is for another spec.
#[cfg(feature = "network")]
pub(crate) fn is_shape_error(error: &ClientError) -> bool {
    matches!(
        error,
        ClientError::ForeignSchema | ClientError::Update(onesum_crypto::UpdateError::Length { .. })
    )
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
    let schema_digests = update.schema_digest().zip(task.parameters().schema_digest);
    if schema_digests.is_some_and(|(actual, expected)| actual != expected) {
        return Err(ClientError::ForeignSchema);
    }
    // First, since the check of the norm must not fail for only some training results.
    if let Some(noise) = update.noise() {
        check_noise(task, noise)?;
    }
    let is_clipped = onesum_protocol::check_update(task, update)?;
    if !task.accepts_credential(device.credential()) {
        return Err(ClientError::ForeignCredential);
    }
    let values_hash = hash_update(device.signing_key(), values);
    let hash = update.source_hash().unwrap_or(values_hash);
    let (source_hash, noiseless_hash) = match update.noise() {
        Some(noise) => (
            update.source_hash().unwrap_or_default(),
            noise.noiseless_hash,
        ),
        None => (hash, values_hash),
    };
    Ok(CheckedUpdate {
        hashes: UpdateHashes {
            update_hash: hash,
            tensor_hash: update.tensor_hash().unwrap_or_default(),
            values_hash,
            model_digest: bound,
            is_evaluation: update.is_evaluation() && bound != ModelDigest::NONE,
        },
        identity: UpdateIdentity {
            source_hash,
            noiseless_hash: Some(noiseless_hash),
            values_hash,
        },
        has_noise: update.noise().is_some(),
        spec_digest: task.spec_digest(),
        model_digest: bound,
        is_clipped: is_clipped | update.is_clipped(),
    })
}

/// Returns the zCDP of a round of `task` whose `min_member_count` members all add `noise`.
pub(crate) fn compute_round_zcdp(task: &Task, noise: UpdateNoise) -> Result<f64, ClientError> {
    check_noise(task, noise)?;
    Ok(noise.zcdp_alone / f64::from(task.parameters().min_member_count))
}

/// Checks that `task` has the schema, the bounds and the floor for which `noise` was sized.
fn check_noise(task: &Task, noise: UpdateNoise) -> Result<(), ClientError> {
    if task.parameters().schema_digest != Some(noise.schema_digest)
        || !noise.matches_bounds(task.parameters())
        || !noise.is_sufficient_for(task)
    {
        return Err(ClientError::ForeignSchema);
    }
    Ok(())
}
