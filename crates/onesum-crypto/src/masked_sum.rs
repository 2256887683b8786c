//! The aggregator's sum of validated bodies, and its checkpoint encoding.
//!
//! A checkpoint is the round's digest, the member count as a `u32`, and the sum encoded as a body.

use std::io;

use crate::bodies::{StagedBody, add_encoded_range, write_sum};
use crate::errors::MemberCountError;
use crate::executor::Executor;
use crate::layout::Layout;
use crate::range_sum::CheckpointRange;
use crate::round::RoundParameters;

pub(crate) const CHECKPOINT_HEADER_SIZE: usize = 32 + size_of::<u32>();

/// Why bodies or sums cannot be added.
#[derive(Debug, thiserror::Error)]
pub enum SumError {
    /// An operand has other [`RoundParameters`].
    #[error("a sum or checkpoint belongs to another round or layout")]
    Round,
    /// The sum would have more members than the layout can hold.
    #[error(transparent)]
    MemberCount(#[from] MemberCountError),
    /// The bytes are not the encoding of a sum. The field names the invalid part.
    #[error("the checkpoint has an invalid {0}")]
    Encoding(&'static str),
    /// [`StagedBody::read_range`] failed.
    #[error("cannot read the staged body at index {body_index}: {source}")]
    Read {
        /// The index in `bodies`.
        body_index: usize,
        /// The cause.
        source: io::Error,
    },
}

/// The sum of some bodies. A method that fails leaves it unchanged.
#[derive(Clone)]
pub struct MaskedSum {
    pub(crate) round: RoundParameters,
    pub(crate) member_count: u32,
    /// Canonical. A [`crate::RangeSum`] has only its own range.
    pub(crate) body: Vec<u8>,
}

impl MaskedSum {
    /// Returns the empty sum.
    pub fn new(round: &RoundParameters) -> Self {
        Self::with_size(round, round.layout.body_size())
    }

    pub(crate) fn with_size(round: &RoundParameters, size: usize) -> Self {
        Self {
            round: *round,
            member_count: 0,
            // Lazily zeroed pages would fault twice, since an addition reads before it writes.
            body: std::iter::repeat_n(std::hint::black_box(0), size).collect(),
        }
    }

    /// The number of bodies in the sum.
    pub fn member_count(&self) -> u32 {
        self.member_count
    }

    /// Adds `bodies`, each of which passed a [`crate::BodyValidator`].
    pub fn add_bodies(&mut self, bodies: &[impl StagedBody]) -> Result<(), SumError> {
        let (layout, mut body) = (&self.round.layout, vec![0; self.body.len()]);
        let member_count = add_body_count(layout, self.member_count, bodies.len())?;
        write_sum(
            Executor::CurrentThread,
            layout,
            &self.body,
            bodies,
            &mut body,
        )?;
        (self.member_count, self.body) = (member_count, body);
        Ok(())
    }

    /// Adds the sum of other members of the round.
    pub fn add_sum(&mut self, other: &Self) -> Result<(), SumError> {
        if other.round != self.round {
            return Err(SumError::Round);
        }
        self.member_count = self.add_member_count(other.member_count)?;
        add_encoded_range(
            Executor::CurrentThread,
            &self.round.layout,
            0,
            &mut self.body,
            &other.body,
        )
    }

    /// Returns the size of a checkpoint in bytes.
    pub fn get_checkpoint_size(layout: &Layout) -> usize {
        CHECKPOINT_HEADER_SIZE + layout.body_size()
    }

    /// Overwrites `checkpoint` with the encoding.
    ///
    /// # Panics
    ///
    /// If `checkpoint` is not [`Self::get_checkpoint_size`] bytes long.
    pub fn write_checkpoint(&self, checkpoint: &mut [u8]) {
        let (header, body) = checkpoint.split_at_mut(CHECKPOINT_HEADER_SIZE);
        header.copy_from_slice(&encode_header(&self.round, self.member_count));
        body.copy_from_slice(&self.body);
    }

    /// Decodes the output of [`Self::write_checkpoint`]. It checks only the encoding, so the caller
    /// must check the bytes against a digest.
    pub fn from_checkpoint(round: &RoundParameters, checkpoint: &[u8]) -> Result<Self, SumError> {
        let whole = &CheckpointRange::split(&round.layout, 1)[0];
        Self::new(round).add_range(Executor::CurrentThread, whole, 0, checkpoint)
    }

    /// Adds `bytes`, which are `range` of a checkpoint, to `self.body` from `offset` on. It checks
    /// and adds in one pass, so a failure consumes the sum.
    pub(crate) fn add_range(
        mut self,
        executor: Executor,
        range: &CheckpointRange,
        offset: usize,
        bytes: &[u8],
    ) -> Result<Self, SumError> {
        let header_size = range.count_header_bytes();
        let digest = bytes.first_chunk().filter(|_| header_size > 0);
        if digest.is_some_and(|digest| *digest != self.round.digest) {
            return Err(SumError::Round);
        }
        if bytes.len() != range.to_offsets().len() {
            return Err(SumError::Encoding("size"));
        }
        let (header, addends) = bytes.split_at(header_size);
        if let Some(member_count) = header.last_chunk() {
            self.member_count = self.add_member_count(u32::from_le_bytes(*member_count))?;
        }
        let sums = &mut self.body[offset..][..addends.len()];
        add_encoded_range(
            executor,
            &self.round.layout,
            range.body.start,
            sums,
            addends,
        )?;
        Ok(self)
    }

    fn add_member_count(&self, count: u32) -> Result<u32, MemberCountError> {
        add_body_count(&self.round.layout, self.member_count, count as usize)
    }
}

pub(crate) fn encode_header(round: &RoundParameters, member_count: u32) -> Vec<u8> {
    [&round.digest[..], &member_count.to_le_bytes()].concat()
}

pub(crate) fn add_body_count(
    layout: &Layout,
    member_count: u32,
    body_count: usize,
) -> Result<u32, MemberCountError> {
    let total_count = member_count.saturating_add(body_count.try_into().unwrap_or(u32::MAX));
    layout.shape.check_member_count(total_count)?;
    Ok(total_count)
}
