//! Checks the commitments and hashes of many uploads at once, and isolates those that fail.
//!
//! The hash check is not monotonic: a subset of a batch that passed can fail, and every upload of
//! one that failed can pass. So an [`AcceptedBatch`] enters a sum whole or not at all.

mod bodies;
mod screening;

use std::io;
use std::ops::Range;

use self::bodies::{add_bodies, is_stored_intact};
use self::screening::HashScreen;
use crate::executor::Executor;
use crate::pedersen::{Commitment, commit_fields};
use crate::ring::list_mismatches;
use crate::round::RoundParameters;
use crate::sum::{RunningSum, SumError};
use crate::validator::{InvalidUpload, ProvenUpload, UploadError};

/// Hashing a sum takes about as long as adding this many bodies.
const ADDITIONS_PER_HASH: usize = 12;

/// About 20 ms of a batch's work. More threads would also wait for the same memory bandwidth, and
/// count that time as CPU time. See `journal/ingest-roofline.md`.
const TILE_ADDITIONS_PER_THREAD: usize = 1 << 18;

/// An upload whose proof holds, with its stored body.
pub trait StagedUpload: Sync {
    /// The result of validating the body.
    fn proven_upload(&self) -> &ProvenUpload;

    /// Returns exactly the bytes of the body in `range`, which is at most 64 KiB long. Unless they
    /// are contiguous in memory, it copies them to `scratch`.
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]>;
}

/// Why a batch could not be checked. No upload gets a verdict.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    /// [`StagedUpload::read_range`] failed.
    #[error("cannot read a staged body: {0}")]
    Read(#[from] io::Error),
    /// The uploads cannot be in one sum of this round.
    #[error(transparent)]
    Sum(#[from] SumError),
}

/// The verdicts on a batch. Each upload is in exactly one of the fields, in its original order.
pub struct BatchOutcome<U> {
    /// The uploads that passed.
    pub accepted: AcceptedBatch<U>,
    /// The others. [`UploadError::Damaged`] means that the stored body changed after validation.
    pub refused: Vec<(U, UploadError)>,
}

/// A disjoint union of batches that passed, with its sum.
///
/// Only [`RunningSum::add_batch`] uses the sum, and it consumes the batch:
///
/// ```compile_fail,E0382
/// # use onesum_crypto::{AcceptedBatch, RunningSum};
/// fn add_twice(sum: &mut RunningSum, batch: AcceptedBatch<()>) {
///     let _ = sum.add_batch(batch);
///     let _ = sum.add_batch(batch);
/// }
/// ```
pub struct AcceptedBatch<U> {
    pub(crate) uploads: Vec<U>,
    /// `None` if there are no uploads.
    pub(crate) sum: Option<RunningSum>,
}

impl<U> AcceptedBatch<U> {
    /// The uploads.
    pub fn uploads(&self) -> &[U] {
        &self.uploads
    }

    /// Discards the sum. To remove an upload, call this and check the others again.
    pub fn into_uploads(self) -> Vec<U> {
        self.uploads
    }
}

/// What became of each upload of a batch. It is in exactly one of the fields, in its original order.
pub struct BatchVerdicts<U> {
    /// The uploads that passed. A subset of them has not passed.
    pub accepted: Vec<U>,
    /// See [`BatchOutcome::refused`].
    pub refused: Vec<(U, UploadError)>,
}

/// Adds distinct `uploads` of `round`, and refuses those whose commitment does not match their body.
///
/// An honest upload is never refused. However many others there are, a body is read at most six
/// times and hashed by itself at most once.
pub fn check_batch<U: StagedUpload>(
    round: &RoundParameters,
    uploads: Vec<U>,
) -> Result<BatchOutcome<U>, BatchError> {
    let mut sum = RunningSum::new(round);
    let BatchVerdicts { accepted, refused } =
        check_batch_on(Executor::CurrentThread, &mut sum, uploads)?;
    let accepted = AcceptedBatch {
        sum: (!accepted.is_empty()).then_some(sum),
        uploads: accepted,
    };
    Ok(BatchOutcome { accepted, refused })
}

/// Checks `uploads` of the round of `sum`, and overwrites `sum`. It is then the sum of the accepted
/// uploads, or meaningless if there are none.
pub(crate) fn check_batch_on<U: StagedUpload>(
    executor: Executor,
    sum: &mut RunningSum,
    uploads: Vec<U>,
) -> Result<BatchVerdicts<U>, BatchError> {
    let round = sum.round;
    let member_count = uploads.len().try_into().unwrap_or(u32::MAX);
    (round.layout.shape.check_member_count(member_count)).map_err(SumError::from)?;
    if (uploads.iter()).any(|upload| upload.proven_upload().round_digest != round.digest) {
        return Err(SumError::Round.into());
    }
    let addition_count = (uploads.len() + ADDITIONS_PER_HASH) * round.layout.tile_count();
    let mut checker = Checker {
        executor: executor.limit_job_count(addition_count.div_ceil(TILE_ADDITIONS_PER_THREAD)),
        round: &round,
        sum,
        errors: vec![None; uploads.len()],
    };
    let members = uploads.iter().enumerate();
    checker.check_members(
        members
            .map(|(index, upload)| Member { index, upload })
            .collect(),
    )?;
    let mut verdicts = BatchVerdicts {
        accepted: Vec::new(),
        refused: Vec::new(),
    };
    for (upload, error) in uploads.into_iter().zip(checker.errors) {
        match error {
            Some(error) => verdicts.refused.push((upload, error)),
            None => verdicts.accepted.push(upload),
        }
    }
    Ok(verdicts)
}

#[derive(Clone, Copy)]
struct Member<'a> {
    index: usize,
    upload: &'a dyn StagedUpload,
}

struct Checker<'a> {
    executor: Executor,
    round: &'a RoundParameters,
    /// The only model-sized memory. Each step overwrites it.
    sum: &'a mut RunningSum,
    errors: Vec<Option<UploadError>>,
}

impl Checker<'_> {
    /// Ends with the sum of the members that have no error.
    fn check_members(&mut self, mut members: Vec<Member>) -> io::Result<()> {
        self.refuse_wrong_commitments(&mut members);
        let mismatches = self.add_and_compare(&members)?;
        if mismatches.is_empty() {
            return Ok(());
        }

        let screen = HashScreen::new(self.executor, self.round, &mismatches, &mut self.sum.tiles);
        let verdicts = screen.test_uploads(self.executor, &list_uploads(&members))?;
        if verdicts.contains(&false) {
            self.refuse_wrong_hashes(&mut members, verdicts)?;
            if self.add_and_compare(&members)?.is_empty() {
                return Ok(());
            }
        }

        // The remaining errors are small, or cancel in the screen's sum.
        let verdicts = (members.iter())
            .map(|member| Ok(self.add_and_compare(&[*member])?.is_empty()))
            .collect::<io::Result<_>>()?;
        self.refuse_wrong_hashes(&mut members, verdicts)?;
        // Each has passed as a batch of one, so their sum needs no hash check.
        if !members.is_empty() {
            self.add_members(&members)?;
        }
        Ok(())
    }

    /// Adds `members`, and returns the indices of the coefficients at which the hash check fails.
    fn add_and_compare(&mut self, members: &[Member]) -> io::Result<Vec<usize>> {
        if members.is_empty() {
            return Ok(Vec::new());
        }
        self.add_members(members)?;
        let hash = self.sum.compute_hash(self.executor);
        Ok(list_mismatches(&hash, &self.sum.hash_sum, self.sum.member_count).collect())
    }

    fn add_members(&mut self, members: &[Member]) -> io::Result<()> {
        self.sum.member_count = members.len() as u32;
        (self.sum.hash_sum, self.sum.commitment_sum) = self.add_claims(members);
        let (layout, uploads) = (&self.round.layout, list_uploads(members));
        add_bodies(self.executor, layout, &uploads, &mut self.sum.tiles)
    }

    /// Removes the members whose verdict is `false`, and then those whose commitment matched only
    /// together with theirs.
    fn refuse_wrong_hashes(
        &mut self,
        members: &mut Vec<Member>,
        verdicts: Vec<bool>,
    ) -> io::Result<()> {
        let failed = (members.iter().zip(verdicts)).filter(|(_, has_passed)| !has_passed);
        let layout = &self.round.layout;
        let diagnoses = self.executor.run_jobs(failed, |(member, _)| {
            (member.index, is_stored_intact(layout, member.upload))
        });
        for (index, is_intact) in diagnoses {
            self.errors[index] = Some(if is_intact? {
                InvalidUpload::Commitment.into()
            } else {
                UploadError::Damaged
            });
        }
        members.retain(|member| self.errors[member.index].is_none());
        self.refuse_wrong_commitments(members);
        Ok(())
    }

    /// Leaves members whose discrepancy is zero in total. It reads no body.
    fn refuse_wrong_commitments(&mut self, members: &mut Vec<Member>) {
        self.bisect_commitments(members, self.compute_discrepancy(members));
        members.retain(|member| self.errors[member.index].is_none());
    }

    /// Gets each right half's discrepancy by subtraction.
    fn bisect_commitments(&mut self, members: &[Member], discrepancy: Commitment) {
        if discrepancy == Commitment::default() {
            return;
        }
        if let [member] = members {
            self.errors[member.index] = Some(InvalidUpload::Commitment.into());
        } else {
            let (left, right) = members.split_at(members.len() / 2);
            let left_discrepancy = self.compute_discrepancy(left);
            self.bisect_commitments(left, left_discrepancy);
            self.bisect_commitments(right, discrepancy - left_discrepancy);
        }
    }

    /// Returns `Pedersen(sum(h)) - sum(C)`.
    fn compute_discrepancy(&self, members: &[Member]) -> Commitment {
        let (hash_sum, commitment_sum) = self.add_claims(members);
        commit_fields(&hash_sum, self.round.layout.hash_field_bits()) - commitment_sum
    }

    fn add_claims(&self, members: &[Member]) -> (Vec<u64>, Commitment) {
        let mut hash_sum = vec![0; self.round.layout.hash_length()];
        let mut commitment_sum = Commitment::default();
        for upload in members.iter().map(|member| member.upload.proven_upload()) {
            commitment_sum += upload.commitment;
            for (sum, value) in hash_sum.iter_mut().zip(upload.hash.iter()) {
                *sum += u64::from(*value);
            }
        }
        (hash_sum, commitment_sum)
    }
}

fn list_uploads<'a>(members: &[Member<'a>]) -> Vec<&'a dyn StagedUpload> {
    members.iter().map(|member| member.upload).collect()
}
