//! The values that aggregators store in the replicas, to detect a ledger that has lost data.

use std::io::{self, Read, Write};
use std::num::NonZeroU64;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, MemberSet, RoundNumber, Signed, TaskId};

use super::EpochId;

/// The longest [`LedgerMark::content`] of the trust file's task.
pub const MAX_LEDGER_MARK_BYTES: usize = 8192;

/// The same for a created task. Each status and each sealed state has the marks of all tasks.
pub const MAX_CREATED_MARK_BYTES: usize = 5120;

/// The most swaps in one [`Request::SwapWatermarks`](super::Request::SwapWatermarks). Each refusal can hold a mark.
pub const MAX_GROUPED_SWAP_COUNT: usize = 64;

/// Precedes a [`Watermark::generation`] above 0. No [`Exclusion`] has this tag.
const GENERATION_TAG: u8 = 3;

/// The fields of one [`Request::SwapWatermark`](super::Request::SwapWatermark).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the request documents the fields")]
pub struct WatermarkSwap {
    pub epoch: EpochId,
    pub mark_digest: Option<Digest>,
    pub expected: Option<Watermark>,
    pub new: Signed<Watermark>,
}

/// A prefix of a round's verdicts that devices may have been told. A ledger without it has lost data.
///
/// A receipt key signs it, so that a faulty replica cannot forge one. Only a catch-up verifies that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermark {
    /// The task.
    pub task_id: TaskId,
    /// The round.
    pub round: RoundNumber,
    /// The committed prefix.
    pub members: MemberSet,
    /// The generation of the writer's ledger. Earlier releases had no such field, so 0 is not encoded, and their
    /// signatures stay valid.
    pub generation: u64,
    /// What it says of the other devices.
    pub exclusion: Exclusion,
}

impl BorshSerialize for Watermark {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.task_id, self.round, self.members).serialize(writer)?;
        if self.generation > 0 {
            (GENERATION_TAG, self.generation).serialize(writer)?;
        }
        self.exclusion.serialize(writer)
    }
}

impl BorshDeserialize for Watermark {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (task_id, round, members, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (generation, tag) = match tag {
            GENERATION_TAG => <(NonZeroU64, u8)>::deserialize_reader(reader)
                .map(|(generation, tag)| (generation.get(), tag))?,
            _ => (0, tag),
        };
        Ok(Self {
            task_id,
            round,
            members,
            generation,
            exclusion: Exclusion::deserialize_variant(reader, tag)?,
        })
    }
}

/// Which devices can no longer join a watermark's round.
///
/// Release 0.3 sealed a `bool`, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Exclusion {
    /// The round is open, and has refused no device.
    None,
    /// The round is closed, so the watermark has its whole member list.
    All,
    /// The round is open, and has refused `count` devices.
    Refused {
        /// At least 1.
        count: u32,
        /// The end of a hash chain over their ids, in the order of the round's log.
        digest: Digest,
    },
}

impl Exclusion {
    /// Whether the round is closed.
    pub fn is_final(self) -> bool {
        self == Self::All
    }

    /// Counts the refused devices that this names.
    pub fn count_refusals(self) -> u32 {
        match self {
            Self::None | Self::All => 0,
            Self::Refused { count, .. } => count,
        }
    }
}

impl Hashable for Watermark {
    const CONTEXT: &'static str = "onesum v1 replica watermark";
}

/// What aggregators record about their ledger outside it. No outcome or recovery erases it.
///
/// A receipt key signs it, so that a faulty replica cannot forge one. Only a catch-up verifies that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerMark {
    /// Opaque to replicas.
    pub task_digest: Digest,
    /// Orders the marks, for a replica that catches up.
    pub sequence: u64,
    /// Opaque to replicas.
    pub content: Vec<u8>,
}

impl Hashable for LedgerMark {
    const CONTEXT: &'static str = "onesum v2 replica ledger mark";
}
