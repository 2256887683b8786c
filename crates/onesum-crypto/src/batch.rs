//! Checks the commitments and hashes of many uploads at once, and bisects a batch that fails.
//!
//! The hash check is not monotonic: a subset of a batch that passed can fail, and both halves of
//! one that failed can pass. So an [`AcceptedBatch`] enters a sum whole or not at all.

use std::io;
use std::ops::Range;

use crate::buffer::Buffer;
use crate::executor::Executor;
use crate::header::{Header, create_masked_hasher};
use crate::layout::Layout;
use crate::modular::Modulus;
use crate::pedersen::{Commitment, commit_fields};
use crate::ring::is_within_tolerance;
use crate::round::RoundParameters;
use crate::simd::{Simd, dispatch};
use crate::sum::{RunningSum, SumError};
use crate::tile::{PackedTile, TILE_LENGTH, TILE_SIZE, Tile, add_tile, pack_tile, unpack_tile};
use crate::validator::{InvalidUpload, ProvenUpload, UploadError};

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

/// Adds distinct `uploads` of `round`, and refuses those whose commitment does not match their body.
///
/// An honest upload is never refused. Each other one costs up to `2 * log2(count)` further checks.
pub fn check_batch<U: StagedUpload>(
    round: &RoundParameters,
    uploads: Vec<U>,
) -> Result<BatchOutcome<U>, BatchError> {
    check_batch_on(Executor::CurrentThread, round, uploads)
}

pub(crate) fn check_batch_on<U: StagedUpload>(
    executor: Executor,
    round: &RoundParameters,
    uploads: Vec<U>,
) -> Result<BatchOutcome<U>, BatchError> {
    let mut checker = Checker {
        executor,
        round,
        sum: None,
        errors: vec![None; uploads.len()],
    };
    let members: Vec<_> = uploads
        .iter()
        .enumerate()
        .map(|(index, upload)| Member { index, upload })
        .collect();
    checker.check_all(&members)?;
    let mut outcome = BatchOutcome {
        accepted: AcceptedBatch {
            uploads: Vec::new(),
            sum: checker.sum,
        },
        refused: Vec::new(),
    };
    for (upload, error) in uploads.into_iter().zip(checker.errors) {
        match error {
            Some(error) => outcome.refused.push((upload, error)),
            None => outcome.accepted.uploads.push(upload),
        }
    }
    Ok(outcome)
}

/// Tiles in one read. Their sums stay in cache while every upload is added.
const TILES_PER_READ: usize = 32;

/// Uploads that are read together. One sequential read leaves memory bandwidth unused.
const UPLOADS_PER_PASS: usize = 4;

/// Additions of a tile that make a job of about a millisecond.
const MIN_ADDITIONS_PER_JOB: usize = 16_384;

#[derive(Clone, Copy)]
struct Member<'a> {
    index: usize,
    upload: &'a dyn StagedUpload,
}

struct Checker<'a> {
    executor: Executor,
    round: &'a RoundParameters,
    /// The sum of the batches that have passed.
    sum: Option<RunningSum>,
    errors: Vec<Option<UploadError>>,
}

impl Checker<'_> {
    fn check_all(&mut self, members: &[Member]) -> Result<(), BatchError> {
        let member_count = members.len().try_into().unwrap_or(u32::MAX);
        self.round
            .layout
            .shape
            .check_member_count(member_count)
            .map_err(SumError::from)?;
        if members
            .iter()
            .any(|member| member.upload.proven_upload().round_digest != self.round.digest)
        {
            return Err(SumError::Round.into());
        }
        self.check_members(members)
    }

    fn check_members(&mut self, members: &[Member]) -> Result<(), BatchError> {
        let mut remaining = Vec::new();
        self.filter_commitments(members, self.compute_discrepancy(members), &mut remaining);
        if remaining.is_empty() {
            return Ok(());
        }
        let sum = self.add_members(&remaining)?;
        if is_within_tolerance(
            &sum.compute_hash(self.executor),
            &sum.hash_sum,
            sum.member_count,
        ) {
            match &mut self.sum {
                Some(total) => total.merge(sum)?,
                None => self.sum = Some(sum),
            }
        } else if let [member] = remaining[..] {
            self.errors[member.index] = Some(self.diagnose_upload(member.upload)?);
        } else {
            // Otherwise each level of the recursion would hold a model-sized sum.
            drop(sum);
            let (left, right) = remaining.split_at(remaining.len() / 2);
            self.check_members(left)?;
            self.check_members(right)?;
        }
        Ok(())
    }

    /// Collects groups whose `discrepancy` is zero, so that their union's is too. It reads no body,
    /// and gets each right half's discrepancy by subtraction.
    fn filter_commitments<'a>(
        &mut self,
        members: &[Member<'a>],
        discrepancy: Commitment,
        remaining: &mut Vec<Member<'a>>,
    ) {
        if discrepancy == Commitment::default() {
            remaining.extend(members);
        } else if let [member] = members {
            self.errors[member.index] = Some(InvalidUpload::Commitment.into());
        } else {
            let (left, right) = members.split_at(members.len() / 2);
            let left_discrepancy = self.compute_discrepancy(left);
            self.filter_commitments(left, left_discrepancy, remaining);
            self.filter_commitments(right, discrepancy - left_discrepancy, remaining);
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

    fn add_members(&self, members: &[Member]) -> io::Result<RunningSum> {
        let layout = &self.round.layout;
        let mut sum = RunningSum::new(self.round);
        sum.member_count = members.len() as u32;
        (sum.hash_sum, sum.commitment_sum) = self.add_claims(members);
        let job_length = self.executor.get_job_length(
            layout.tile_count(),
            (MIN_ADDITIONS_PER_JOB / members.len()).max(TILES_PER_READ),
        );
        let jobs = sum
            .tiles
            .chunks_mut(job_length)
            .zip((0..).step_by(job_length));
        let results = self.executor.run_jobs(jobs, |(tiles, first_index)| {
            add_bodies(layout, members, first_index, tiles)
        });
        results.into_iter().collect::<io::Result<()>>()?;
        Ok(sum)
    }

    /// Distinguishes a wrong hash from a body that changed in storage.
    fn diagnose_upload(&self, upload: &dyn StagedUpload) -> io::Result<UploadError> {
        let tile_count = self.round.layout.tile_count();
        let (mut hasher, mut scratch) = (create_masked_hasher(), Vec::new());
        for start in (0..tile_count).step_by(TILES_PER_READ) {
            let tiles = read_tiles(
                upload,
                start..tile_count.min(start + TILES_PER_READ),
                &mut scratch,
            )?;
            hasher.update(tiles.as_flattened());
        }
        let is_intact = hasher.finalize() == upload.proven_upload().masked_digest;
        Ok(if is_intact {
            InvalidUpload::Commitment.into()
        } else {
            UploadError::Damaged
        })
    }
}

fn read_tiles<'a>(
    upload: &'a dyn StagedUpload,
    indices: Range<usize>,
    scratch: &'a mut Vec<u8>,
) -> io::Result<&'a [PackedTile]> {
    let (start, size) = (
        Header::SIZE + indices.start * TILE_SIZE,
        indices.len() * TILE_SIZE,
    );
    let bytes = upload.read_range(start..start + size, scratch)?;
    if bytes.len() != size {
        return Err(io::Error::other(format!(
            "read_range returned {} bytes; expected {size}",
            bytes.len()
        )));
    }
    Ok(bytes.as_chunks().0)
}

/// Writes the sum of the members' tiles from `first_index` on.
fn add_bodies(
    layout: &Layout,
    members: &[Member],
    first_index: usize,
    output: &mut [PackedTile],
) -> io::Result<()> {
    let mut sums = Buffer::<Tile>::new(TILES_PER_READ);
    let mut scratches: [Vec<u8>; UPLOADS_PER_PASS] = Default::default();
    for (output, start) in output
        .chunks_mut(TILES_PER_READ)
        .zip((first_index..).step_by(TILES_PER_READ))
    {
        let sums = &mut sums[..output.len()];
        sums.as_flattened_mut().fill(0);
        for members in members.chunks(UPLOADS_PER_PASS) {
            let mut addends = [[].as_slice(); UPLOADS_PER_PASS];
            for ((addend, member), scratch) in addends.iter_mut().zip(members).zip(&mut scratches) {
                *addend = read_tiles(member.upload, start..start + output.len(), scratch)?;
            }
            dispatch!(|simd| add_packed_tiles(
                simd,
                layout,
                start,
                sums,
                &addends[..members.len()]
            ));
        }
        for (sum, packed) in sums.iter().zip(output) {
            dispatch!(|_simd| pack_tile(sum, packed));
        }
    }
    Ok(())
}

#[inline(always)]
fn add_packed_tiles<S: Simd>(
    simd: S,
    layout: &Layout,
    first_index: usize,
    sums: &mut [Tile],
    addends: &[&[PackedTile]],
) {
    let mut tile = [0; TILE_LENGTH];
    for (offset, sum) in sums.iter_mut().enumerate() {
        let modulus = Modulus::new(simd, layout.get_tile_prime(first_index + offset));
        for addend in addends {
            unpack_tile(&addend[offset], &mut tile);
            add_tile(modulus, sum, &tile);
        }
    }
}
