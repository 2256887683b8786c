//! The enclave's second decision in a round: how it ended.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{decode_versioned, encode, hash_versioned, is_fully_encoded};
use crate::{
    Certificate, DecodeError, Descriptor, Digest, Document, Hashable, MemberSet, ModelDigest,
    Release, Round, RoundNumber, Statement, Task, Version, v1,
};

/// How a round ended. Each outcome names the previous one, so outcomes form a single chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The round's protocol version, which selects the encoding.
    pub version: Version,
    /// The round's descriptor.
    pub descriptor: Descriptor,
    /// The digest of the previous round's outcome. It is zero in round 1, and the epoch's digest in
    /// the first round of a later epoch.
    pub previous_digest: Digest,
    /// The receipted members.
    pub members: MemberSet,
    /// The plain BLAKE3 digest of the encoded member list.
    pub list_digest: Digest,
    /// The model that every member signed. It is [`ModelDigest::NONE`] in version 1.
    pub model_digest: ModelDigest,
    /// Whether a sum was published.
    pub verdict: Verdict,
}

impl Outcome {
    /// Whether the two are different outcomes of one round, or are of consecutive rounds and not
    /// linked. Both must be of one epoch.
    pub fn contradicts(&self, other: &Self) -> bool {
        let is_unlinked = |earlier: &Self, later: &Self| {
            later.round() == earlier.round().next() && later.previous_digest != earlier.digest()
        };
        (self.round() == other.round() && self != other)
            || is_unlinked(self, other)
            || is_unlinked(other, self)
    }

    /// Builds an outcome with the version and the model of `round`. A version 1 abort cannot name
    /// a release, so its `released` is dropped.
    pub fn new(
        round: &Round,
        previous_digest: Digest,
        members: MemberSet,
        list_digest: Digest,
        mut verdict: Verdict,
    ) -> Self {
        let version = round.task().version();
        if let (Version::V1, Verdict::Aborted { released, .. }) = (version, &mut verdict) {
            *released = None;
        }
        Self {
            version,
            descriptor: *round.descriptor(),
            previous_digest,
            members,
            list_digest,
            model_digest: round.model_digest(),
            verdict,
        }
    }

    /// The round's number.
    pub fn round(&self) -> RoundNumber {
        self.descriptor.round
    }

    /// The release that a published outcome must match.
    pub fn to_release(&self) -> Option<Release> {
        let Verdict::Published {
            commitment_sum,
            binding,
            ..
        } = self.verdict
        else {
            return None;
        };
        Some(self.build_release(commitment_sum, binding))
    }

    /// Whether a replica may vote for this outcome, given the round's decided `release`.
    ///
    /// `None` must mean that no release can be decided any more.
    pub fn is_consistent_with(&self, release: Option<&Release>) -> bool {
        let Verdict::Aborted { reason, released } = self.verdict else {
            return self.to_release().as_ref() == release;
        };
        let decided = release.map(|release| release.members);
        reason.permits_release(self.members, decided)
            && (self.version == Version::V1 || released == decided)
    }

    pub(crate) fn build_release(&self, commitment_sum: [u8; 32], binding: SumBinding) -> Release {
        let (key_digest, masked_sum_digest) = match binding {
            SumBinding::V1 { blinding_sum } => {
                (v1::hash_blinding_sum(&blinding_sum), Digest::default())
            }
            SumBinding::V2 {
                key_digest,
                masked_sum_digest,
            } => (key_digest, masked_sum_digest),
        };
        Release {
            version: self.version,
            descriptor: self.descriptor,
            members: self.members,
            commitment_sum,
            key_digest,
            masked_sum_digest,
            model_digest: self.model_digest,
        }
    }
}

impl BorshSerialize for Outcome {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.descriptor, self.previous_digest).serialize(writer)?;
        (self.members, self.list_digest).serialize(writer)?;
        if self.version == Version::V2 {
            self.model_digest.serialize(writer)?;
        }
        self.verdict.write_fields(self.version, writer)
    }
}

impl BorshDeserialize for Outcome {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let version = read_field(reader)?;
        Ok(Self {
            version,
            descriptor: read_field(reader)?,
            previous_digest: read_field(reader)?,
            members: read_field(reader)?,
            list_digest: read_field(reader)?,
            model_digest: match version {
                Version::V1 => ModelDigest::NONE,
                Version::V2 => read_field(reader)?,
            },
            verdict: Verdict::read_fields(version, reader)?,
        })
    }
}

impl Hashable for Outcome {
    const CONTEXT: &'static str = "onesum v2 outcome";

    fn digest(&self) -> Digest {
        match self.version {
            Version::V1 => hash_versioned("onesum v1 outcome", self),
            Version::V2 => hash_versioned(Self::CONTEXT, self),
        }
    }
}

impl Statement for Outcome {
    fn task_digest(&self) -> Digest {
        self.descriptor.task_digest
    }

    fn belongs_to(&self, task: &Task) -> bool {
        self.descriptor.belongs_to(task)
            && self.version == task.for_round(self.round()).version()
            && is_fully_encoded(self)
    }
}

impl Document for Certificate<Outcome> {
    const NAME: &'static str = "outcome certificate";
    const MAGIC: [u8; 4] = *b"1SOC";
    const VERSION: u8 = Version::V2 as u8;

    fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::MAGIC, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(bytes)
    }
}

/// The two ways in which a round ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The sum is public.
    Published {
        /// The sum of the members' commitments.
        commitment_sum: [u8; 32],
        /// What else the release fixed.
        binding: SumBinding,
        /// The plain BLAKE3 digest of the result file.
        sum_digest: Digest,
    },
    /// The round has no public sum.
    Aborted {
        /// Why not.
        reason: AbortReason,
        /// The set whose sum the aggregator could unmask, if any. Version 1 does not record it.
        released: Option<MemberSet>,
    },
}

impl Verdict {
    const PUBLISHED_TAG: u8 = 0;
    const ABORTED_TAG: u8 = 1;

    /// Why the round was aborted, or `None` if its sum is published.
    pub fn abort_reason(&self) -> Option<AbortReason> {
        match *self {
            Self::Published { .. } => None,
            Self::Aborted { reason, .. } => Some(reason),
        }
    }

    /// The set that an aborted round released, if it names one.
    pub fn released_set(&self) -> Option<MemberSet> {
        match *self {
            Self::Published { .. } => None,
            Self::Aborted { released, .. } => released,
        }
    }

    fn write_fields(self, version: Version, writer: &mut impl io::Write) -> io::Result<()> {
        match self {
            Self::Published {
                commitment_sum,
                binding,
                sum_digest,
            } => {
                (Self::PUBLISHED_TAG, commitment_sum).serialize(writer)?;
                match binding {
                    SumBinding::V1 { blinding_sum } => blinding_sum.serialize(writer)?,
                    SumBinding::V2 {
                        key_digest,
                        masked_sum_digest,
                    } => (key_digest, masked_sum_digest).serialize(writer)?,
                }
                sum_digest.serialize(writer)
            }
            Self::Aborted { reason, released } => match version {
                Version::V1 => (Self::ABORTED_TAG, reason).serialize(writer),
                Version::V2 => (Self::ABORTED_TAG, reason, released).serialize(writer),
            },
        }
    }

    fn read_fields(version: Version, reader: &mut impl io::Read) -> io::Result<Self> {
        match read_field(reader)? {
            Self::PUBLISHED_TAG => Ok(Self::Published {
                commitment_sum: read_field(reader)?,
                binding: match version {
                    Version::V1 => SumBinding::V1 {
                        blinding_sum: read_field(reader)?,
                    },
                    Version::V2 => SumBinding::V2 {
                        key_digest: read_field(reader)?,
                        masked_sum_digest: read_field(reader)?,
                    },
                },
                sum_digest: read_field(reader)?,
            }),
            Self::ABORTED_TAG => Ok(Self::Aborted {
                reason: read_field(reader)?,
                released: match version {
                    Version::V1 => None,
                    Version::V2 => read_field(reader)?,
                },
            }),
            tag => Err(io::Error::other(format!(
                "verdict is {tag}; expected 0 or 1"
            ))),
        }
    }
}

fn read_field<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// The certified values that fix a sum even if one member cancels the others' commitments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SumBinding {
    /// In a version 1 outcome.
    V1 {
        /// The sum of the members' blindings.
        blinding_sum: [u8; 32],
    },
    /// In a version 2 outcome.
    V2 {
        /// See [`Release::key_digest`].
        key_digest: Digest,
        /// See [`Release::masked_sum_digest`].
        masked_sum_digest: Digest,
    },
}

/// Why a round has no sum. A timeout is never a reason.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// Fewer than the task's `min_member_count` devices joined.
    TooFewMembers,
    /// The unmasked sum failed verification. In version 2, that takes a faulty server.
    CommitmentMismatch,
    /// The round's checkpoints or ledger records were lost for good.
    StorageLost,
}

impl AbortReason {
    /// Whether a round of `members` can be aborted for this reason after releasing `released`.
    pub(crate) fn permits_release(self, members: MemberSet, released: Option<MemberSet>) -> bool {
        match self {
            Self::TooFewMembers => released.is_none(),
            Self::CommitmentMismatch => released == Some(members),
            Self::StorageLost => true,
        }
    }
}

impl fmt::Display for AbortReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::TooFewMembers => "too few members",
            Self::CommitmentMismatch => "the sum contradicts the members' commitments",
            Self::StorageLost => "the round's storage was lost",
        })
    }
}
