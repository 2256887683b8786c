//! Devices with fixed randomness, with faults, or that drop out.

use std::num::NonZeroUsize;

use onesum_crypto::testing::{Fault, prepare_upload, start_attempt};
use onesum_crypto::{BodyGenerator, CommitmentTable, CommittedUpdate, SeedError, UploadAttempt};

use super::{Fixture, derive_seed};
use crate::submission::{prepare_with, write_prefix};
use crate::{Device, Entry, Round, Submission, SubmissionError};

impl Fixture {
    /// Prepares the submission of device `device_index`, with randomness that repeats across runs.
    pub fn prepare(&self, round: &Round, device_index: u64, update: &[i32]) -> Submission {
        self.prepare_device(round, device_index, update, None)
    }

    /// [`Self::prepare`] on a device with `fault`.
    pub fn prepare_faulty(
        &self,
        round: &Round,
        device_index: u64,
        update: &[i32],
        fault: Fault,
    ) -> Submission {
        self.prepare_device(round, device_index, update, Some(fault))
    }

    fn prepare_device(
        &self,
        round: &Round,
        device_index: u64,
        update: &[i32],
        fault: Option<Fault>,
    ) -> Submission {
        let (device, randomness) = (
            self.derive_device(device_index),
            derive_seed("randomness", device_index),
        );
        prepare_with_fault(round, &device, update, &randomness, fault)
            .expect("the test's update is valid")
    }
}

/// [`crate::prepare_submission`] on a device with `fault`. Its entry and its digests are valid.
pub fn prepare_faulty_submission(
    round: &Round,
    device: &Device,
    update: &[i32],
    randomness: &[u8; 32],
    fault: Fault,
) -> Result<Submission, SubmissionError> {
    prepare_with_fault(round, device, update, randomness, Some(fault))
}

/// Prepares the upload of a hostile device, which scales `update` to `factor` times its bound, as far as the
/// task's `value_bits` allows, and forges its proof.
pub fn prepare_oversized_submission(
    round: &Round,
    device: &Device,
    update: &[i32],
    factor: u32,
) -> Submission {
    let table = CommitmentTable::get_shared(round.task().layout());
    let mut values = update[..round.task().layout().dimension()].to_vec();
    let committed = onesum_crypto::testing::commit_oversized_update(&table, &mut values, factor);
    let (mut body, fault) = (vec![0; round.upload_size()], Some(Fault::OversizedNorm));
    let entry = write_upload(round, device, &committed, &rand::random(), fault, &mut body);
    Submission {
        entry,
        body,
        is_clipped: false,
    }
}

fn prepare_with_fault(
    round: &Round,
    device: &Device,
    update: &[i32],
    randomness: &[u8; 32],
    fault: Option<Fault>,
) -> Result<Submission, SubmissionError> {
    prepare_with(
        round,
        device,
        update,
        randomness,
        NonZeroUsize::MIN,
        |round, device, update, randomness, upload| {
            Ok(write_upload(
                round, device, update, randomness, fault, upload,
            ))
        },
    )
}

/// Overwrites `upload`, of [`Round::upload_size`] bytes, and returns its entry. Both are functions of
/// the arguments.
///
/// # Panics
/// If `round` has no round keys.
pub fn write_upload(
    round: &Round,
    device: &Device,
    update: &CommittedUpdate,
    randomness: &[u8; 32],
    fault: Option<Fault>,
    upload: &mut [u8],
) -> Entry {
    let attempt =
        create_attempt(round, device, update, randomness, fault).expect("round has its keys");
    let (prefix, body) = upload.split_at_mut(round.body_offset());
    let proof = prepare_upload(&attempt, fault, body);
    write_prefix(round, device, attempt.envelopes(), &proof, prefix)
}

/// Returns what regenerates the body of [`write_upload`] with the same arguments, unless `fault` alters it.
///
/// # Panics
/// If `round` has no round keys.
pub fn create_body_generator<'a>(
    round: &Round,
    device: &Device,
    update: &'a CommittedUpdate<'a>,
    randomness: &[u8; 32],
    fault: Option<Fault>,
) -> BodyGenerator<'a> {
    let attempt = create_attempt(round, device, update, randomness, fault);
    attempt.expect("round has its keys").create_body_generator()
}

fn create_attempt<'a>(
    round: &Round,
    device: &Device,
    update: &'a CommittedUpdate<'a>,
    randomness: &[u8; 32],
    fault: Option<Fault>,
) -> Result<UploadAttempt<'a>, SeedError> {
    start_attempt(
        &round.to_parameters(),
        round.round_keys(),
        &device.id().0,
        update,
        randomness,
        fault,
    )
}

/// Returns an entry and the prefix of its upload, for a simulated device that will drop out. Any
/// bytes may follow, and cost the servers as much as those of a real body.
pub fn prepare_dropout(round: &Round, device: &Device) -> (Entry, Vec<u8>) {
    let (envelopes, proof) =
        onesum_crypto::testing::prepare_dropout(&round.to_parameters(), &device.id().0);
    let mut prefix = vec![0; round.body_offset()];
    (
        write_prefix(round, device, &envelopes, &proof, &mut prefix),
        prefix,
    )
}
