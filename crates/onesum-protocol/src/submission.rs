//! A device's whole computation for a round: encapsulate, commit, mask and sign.

use hpke::rand_core::CryptoRng;
use onesum_crypto::UpdateError;
use onesum_crypto::v1::{commit_update, mask_update};

use crate::{Device, Digest, EncapsulationError, Entry, MemberSecrets, Round, RoundNumber};

/// What a device uploads. Neither field reveals anything about the update.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The signed entry.
    pub entry: Entry,
    /// The masked update.
    pub body: Vec<u8>,
}

/// Masks `update` for `round` with fresh secrets from `rng`.
///
/// The caller must never submit the same update in a second round: two sums that differ in one
/// member would reveal that member. `onesum-client` enforces this.
pub fn prepare_submission(
    round: &Round,
    device: &Device,
    update: &[i32],
    rng: &mut impl CryptoRng,
) -> Result<Submission, SubmissionError> {
    if !round.is_selected(device.id()) {
        return Err(SubmissionError::NotSelected(round.number()));
    }
    let layout = round.task().layout();
    let (encapsulation, secrets) = MemberSecrets::encapsulate(round, device.id(), rng)?;
    let commitment = commit_update(layout, update, &secrets.blinding)?;
    let mut body = vec![0; layout.upload_size()];
    mask_update(
        layout,
        &round.descriptor_digest().0,
        &secrets.mask_seed,
        update,
        &mut body,
    )?;
    let entry = Entry::sign(
        round,
        device,
        encapsulation,
        commitment.to_bytes(),
        Digest::hash_bytes(&body),
    );
    Ok(Submission { entry, body })
}

/// Why no submission could be prepared.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmissionError {
    #[error("this device is not selected for round {0}; try again in a later round")]
    NotSelected(RoundNumber),
    #[error(transparent)]
    Update(#[from] UpdateError),
    #[error(transparent)]
    Encapsulation(#[from] EncapsulationError),
}
