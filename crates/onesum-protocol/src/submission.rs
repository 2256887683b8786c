//! A device's whole computation for a round: clip, commit, seal, mask, prove and sign.

use std::num::NonZeroUsize;

use onesum_crypto::{
    CommitmentTable, CommittedUpdate, Proof, SeedError, UpdateError, UploadAttempt, check_norm,
    clip_update,
};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{
    Device, Digest, Entry, MigrationRequired, Round, RoundNumber, Task, Update, ValueType,
};

/// What a device uploads. Neither `entry` nor `body` reveals anything about the update.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The signed entry.
    pub entry: Entry,
    /// The upload: the envelope slots, the proof and the masked update.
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
    prepare_submission_with_threads(round, device, update, rng, NonZeroUsize::MIN)
}

/// [`prepare_submission`], with up to `thread_count` threads.
pub fn prepare_submission_with_threads(
    round: &Round,
    device: &Device,
    update: &(impl Update + ?Sized),
    rng: &mut impl CryptoRng,
    thread_count: NonZeroUsize,
) -> Result<Submission, SubmissionError> {
    let mut randomness = Zeroizing::new([0; 32]);
    rng.fill_bytes(randomness.as_mut());
    prepare_with(
        round,
        device,
        update,
        &randomness,
        thread_count,
        write_upload,
    )
}

/// Returns the error or the `is_clipped` of a submission of `update`, without preparing one.
pub fn check_update(task: &Task, update: &(impl Update + ?Sized)) -> Result<bool, UpdateError> {
    let (values, scalars) = split_update(task, update.as_values())?;
    if let ValueType::Floats { scalar_bound, .. } | ValueType::NoisyFloats { scalar_bound, .. } =
        task.parameters().value_type
        && check_norm(scalars, &[], scalar_bound)?
    {
        return Err(UpdateError::RunNorm {
            run_bound: scalar_bound,
        });
    }
    let is_clipped = match task.parameters().norm_bound {
        Some(norm_bound) => check_norm(values, update.exact_ranges(), norm_bound)?,
        None => false,
    };
    Ok(is_clipped | update.is_clipped())
}

/// Clips and commits `update`, and has `write` fill the upload.
pub(crate) fn prepare_with(
    round: &Round,
    device: &Device,
    update: &(impl Update + ?Sized),
    randomness: &[u8; 32],
    thread_count: NonZeroUsize,
    write: impl FnOnce(
        &Round,
        &Device,
        &CommittedUpdate,
        &[u8; 32],
        &mut [u8],
    ) -> Result<Entry, SeedError>,
) -> Result<Submission, SubmissionError> {
    if round.descriptor().is_legacy() {
        return Err(MigrationRequired.into());
    }
    if !round.is_selected(device.id()) {
        return Err(SubmissionError::NotSelected(round.number()));
    }
    let (task, randomness) = (round.task(), hedge_randomness(round, device, randomness));
    let (values, scalars) = split_update(task, update.as_values())?;
    let (mut copy, mut is_clipped) = (None, update.is_clipped());
    if let Some(norm_bound) = task.parameters().norm_bound {
        let copy = copy.insert(Zeroizing::new(values.to_vec()));
        is_clipped |= clip_update(copy, update.exact_ranges(), norm_bound, &randomness)?;
    } else if task.parameters().value_type != ValueType::Integers {
        let copy = copy.insert(Zeroizing::new(values.to_vec()));
        (task.layout()).clip_runs_with_threads(copy, &randomness, thread_count);
    }
    let values = copy.as_deref().map_or(values, Vec::as_slice);
    let table = CommitmentTable::get_shared_with_threads(task.layout(), thread_count);
    let committed =
        CommittedUpdate::with_threads(&table, values, scalars, &randomness, thread_count)?;
    let mut body = vec![0; round.upload_size()];
    Ok(Submission {
        entry: write(round, device, &committed, &randomness, &mut body)?,
        body,
        is_clipped,
    })
}

/// Checks the length and the range of `update`, and returns its values and its scalars.
fn split_update<'a>(task: &Task, update: &'a [i32]) -> Result<(&'a [i32], &'a [i32]), UpdateError> {
    let (expected, actual) = (task.parameters().dimension as usize, update.len());
    if actual != expected {
        return Err(UpdateError::Length { expected, actual });
    }
    let (values, scalars) = update.split_at(task.layout().dimension());
    // Floats fit their range only after `clip_runs`.
    if task.parameters().value_type == ValueType::Integers {
        task.layout().check_update(values)?;
    }
    Ok((values, scalars))
}

fn write_upload(
    round: &Round,
    device: &Device,
    update: &CommittedUpdate,
    randomness: &[u8; 32],
    upload: &mut [u8],
) -> Result<Entry, SeedError> {
    let (parameters, device_id) = (round.to_parameters(), device.id().0);
    let (prefix, body) = upload.split_at_mut(round.body_offset());
    let mut attempt_index = 0;
    loop {
        let attempt = UploadAttempt::new(
            &parameters,
            round.round_keys(),
            &device_id,
            update,
            randomness,
            attempt_index,
        )?;
        if let Ok(proof) = attempt.prepare_upload(body) {
            return Ok(write_prefix(
                round,
                device,
                attempt.envelopes(),
                &proof,
                prefix,
            ));
        }
        attempt_index += 1;
    }
}

/// Overwrites `prefix` with the envelope slots and the proof, and signs their entry.
pub(crate) fn write_prefix(
    round: &Round,
    device: &Device,
    envelopes: &[Vec<u8>],
    proof: &Proof,
    prefix: &mut [u8],
) -> Entry {
    let proof_bytes = proof.to_bytes();
    prefix.copy_from_slice(&[&encode_slots(round, envelopes)[..], &proof_bytes].concat());
    let header_digest = Digest(proof.to_header().compute_digest());
    Entry::sign(
        round,
        device,
        header_digest,
        Digest::hash_bytes(&proof_bytes),
    )
}

pub(crate) fn encode_slots(round: &Round, envelopes: &[Vec<u8>]) -> Vec<u8> {
    let slot_size = round.to_parameters().envelope_size();
    let mut slots = vec![0; envelopes.len() * slot_size];
    for (slot, envelope) in slots.chunks_mut(slot_size).zip(envelopes) {
        slot[..envelope.len()].copy_from_slice(envelope);
    }
    slots
}

/// Mixes in the device key, so that a seed stays secret even if `randomness` is predictable.
fn hedge_randomness(round: &Round, device: &Device, randomness: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(
        "onesum v3 hedged randomness",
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
    Seeds(#[from] SeedError),
}
