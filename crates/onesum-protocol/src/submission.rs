//! A device's whole computation for a round: clip, encapsulate, mask, prove and sign.

use hpke::rand_core::CryptoRng;
use onesum_crypto::{
    ClippedUpdate, Restart, RoundParameters, Seed, UpdateError, UploadClaim, prepare_upload,
};
use zeroize::Zeroizing;

use crate::encapsulation::{build_upload_id, encapsulate_seed};
use crate::{
    Device, Digest, EncapsulationError, Entry, MigrationRequired, Round, RoundNumber, Update,
    Version,
};

/// What a device uploads. Neither `entry` nor `body` reveals anything about the update.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The signed entry.
    pub entry: Entry,
    /// The masked update with its proof.
    pub body: Vec<u8>,
    /// Whether the update was scaled down to the task's `norm_bound`. Never send this to a server.
    pub is_clipped: bool,
}

/// Masks `update` for `round`, and signs the model that [`Round::with_model`] set.
///
/// The caller must never submit the same update in a second round: two sums that differ in one
/// member would reveal that member. `onesum-client` enforces this.
pub fn prepare_submission(
    round: &Round,
    device: &Device,
    update: &(impl Update + ?Sized),
    rng: &mut impl CryptoRng,
) -> Result<Submission, SubmissionError> {
    let mut randomness = Zeroizing::new([0; 32]);
    rng.fill_bytes(randomness.as_mut());
    allocate_submission(round, |body| {
        write_submission(round, device, update, &randomness, body, prepare_upload)
    })
}

/// Runs [`write_submission`], through `write`, on a new body.
pub(crate) fn allocate_submission(
    round: &Round,
    write: impl FnOnce(&mut [u8]) -> Result<(Entry, bool), SubmissionError>,
) -> Result<Submission, SubmissionError> {
    let mut body = vec![0; round.task().layout().upload_size()];
    let (entry, is_clipped) = write(&mut body)?;
    Ok(Submission {
        entry,
        body,
        is_clipped,
    })
}

/// Overwrites `body`, with `write_body` as each attempt's [`prepare_upload`]. Returns the entry, and
/// whether the update was clipped.
pub(crate) fn write_submission(
    round: &Round,
    device: &Device,
    update: &(impl Update + ?Sized),
    randomness: &[u8; 32],
    body: &mut [u8],
    write_body: impl Fn(
        &RoundParameters,
        &[u8],
        Seed,
        &ClippedUpdate,
        &mut [u8],
    ) -> Result<UploadClaim, Restart>,
) -> Result<(Entry, bool), SubmissionError> {
    if round.task().version() == Version::V1 {
        return Err(MigrationRequired.into());
    }
    if !round.is_selected(device.id()) {
        return Err(SubmissionError::NotSelected(round.number()));
    }
    let layout = round.task().layout();
    let randomness = hedge_randomness(round, device, randomness);
    let (values, exact_ranges) = (update.as_values(), update.exact_ranges());
    let clipped = ClippedUpdate::new(layout, values, exact_ranges, &randomness)?;
    let parameters = round.to_parameters();
    let mut attempt_index = 0;
    loop {
        let ephemeral_ikm = clipped.derive_key_material(&randomness, attempt_index);
        let (encapsulation, seed) = encapsulate_seed(round, device.id(), &ephemeral_ikm)?;
        let id = build_upload_id(device.id(), &encapsulation);
        if let Ok(claim) = write_body(&parameters, &id, seed, &clipped, body) {
            let (commitment, body_digest) =
                (claim.commitment.to_bytes(), Digest(claim.body_digest));
            let entry = Entry::sign(round, device, encapsulation, commitment, body_digest);
            return Ok((entry, clipped.is_clipped() | update.is_clipped()));
        }
        attempt_index += 1;
    }
}

/// Mixes in the device key, so that a seed stays secret even if `randomness` is predictable.
fn hedge_randomness(round: &Round, device: &Device, randomness: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(
        "onesum v2 hedged randomness",
    ));
    hasher
        .update(randomness)
        .update(device.signing_key().to_seed().as_ref())
        .update(&round.descriptor_digest().0)
        .update(&round.model_digest().0);
    Zeroizing::new(hasher.finalize().into())
}

/// Why no submission could be prepared.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmissionError {
    #[error("this device is not selected for round {0}; try again in a later round")]
    NotSelected(RoundNumber),
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    #[error(transparent)]
    Update(#[from] UpdateError),
    #[error(transparent)]
    Encapsulation(#[from] EncapsulationError),
}
