//! The enclave's second decision in a round: how it ended.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{decode_versioned, encode, hash_versioned, is_fully_encoded, read_field};
use crate::{
    Certificate, DecodeError, Descriptor, Digest, Document, Hashable, MemberSet, ModelDigest,
    Release, Round, RoundNumber, Statement, Task, Version, legacy,
};

/// How a round ended. Each outcome names the previous one, so outcomes form a single chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The round's protocol version, which selects the encoding.
    pub version: Version,
    /// The round's descriptor.
    pub descriptor: Descriptor,
    /// The digest of the last known outcome, which is the previous round's unless a gap precedes this
    /// round. It is zero if there is none. In version 2, an epoch's first outcome has the epoch's digest.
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

    /// Builds an outcome with the version and the model of `round`.
    pub fn new(
        round: &Round,
        previous_digest: Digest,
        members: MemberSet,
        list_digest: Digest,
        verdict: Verdict,
    ) -> Self {
        Self {
            version: round.task().version(),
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

    /// The release that a published outcome of version 3 must match.
    pub fn to_release(&self) -> Option<Release> {
        let Verdict::Published {
            binding: SumBinding::V3 {
                row_sums_digest, ..
            },
            ..
        } = self.verdict
        else {
            return None;
        };
        Some(Release {
            descriptor: self.descriptor,
            members: self.members,
            model_digest: self.model_digest,
            row_sums_digest,
        })
    }

    /// Whether a replica may vote for this outcome, given the round's decided `release`.
    ///
    /// `None` must mean that no release can be decided any more.
    pub fn is_consistent_with(&self, release: Option<&Release>) -> bool {
        let Verdict::Aborted { reason, released } = self.verdict else {
            return release.is_some() && self.to_release().as_ref() == release;
        };
        let decided = release.map(|release| release.members);
        reason.permits_release(self.members, decided) && released == decided
    }
}

impl BorshSerialize for Outcome {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.version.serialize(writer)?;
        match self.version {
            Version::V3 => self.descriptor.serialize(writer)?,
            _ => legacy::Descriptor(self.descriptor).serialize(writer)?,
        }
        (self.previous_digest, self.members, self.list_digest).serialize(writer)?;
        if self.version != Version::V1 {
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
            descriptor: match version {
                Version::V3 => read_field(reader)?,
                _ => read_field::<legacy::Descriptor>(reader)?.0,
            },
            previous_digest: read_field(reader)?,
            members: read_field(reader)?,
            list_digest: read_field(reader)?,
            model_digest: match version {
                Version::V1 => ModelDigest::NONE,
                Version::V2 | Version::V3 => read_field(reader)?,
            },
            verdict: Verdict::read_fields(version, reader)?,
        })
    }
}

impl Hashable for Outcome {
    const CONTEXT: &'static str = "onesum v3 outcome";

    fn digest(&self) -> Digest {
        match self.version {
            Version::V1 => hash_versioned("onesum v1 outcome", self),
            Version::V2 => hash_versioned("onesum v2 outcome", self),
            Version::V3 => hash_versioned(Self::CONTEXT, self),
        }
    }
}

impl Statement for Outcome {
    const ENDS_ROUND: bool = true;

    fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    fn is_legacy(&self) -> bool {
        self.version != Version::V3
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
    const VERSION: u8 = Version::V3 as u8;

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
        /// What the sum must open.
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

    /// The plain BLAKE3 digest of the result file, if the sum is published.
    pub fn sum_digest(&self) -> Option<Digest> {
        match *self {
            Self::Published { sum_digest, .. } => Some(sum_digest),
            Self::Aborted { .. } => None,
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
                binding,
                sum_digest,
            } => {
                Self::PUBLISHED_TAG.serialize(writer)?;
                match binding {
                    SumBinding::V1 {
                        commitment_sum,
                        blinding_sum,
                    } => {
                        (commitment_sum, blinding_sum).serialize(writer)?;
                    }
                    SumBinding::V2 {
                        commitment_sum,
                        key_digest,
                        masked_sum_digest,
                    } => {
                        (commitment_sum, key_digest, masked_sum_digest).serialize(writer)?;
                    }
                    SumBinding::V3 {
                        row_sums_digest,
                        rows_digest,
                    } => {
                        (row_sums_digest, rows_digest).serialize(writer)?;
                    }
                }
                sum_digest.serialize(writer)
            }
            Self::Aborted { reason, released } => match version {
                Version::V1 => (Self::ABORTED_TAG, reason).serialize(writer),
                Version::V2 | Version::V3 => {
                    (Self::ABORTED_TAG, reason, released).serialize(writer)
                }
            },
        }
    }

    fn read_fields(version: Version, reader: &mut impl io::Read) -> io::Result<Self> {
        match read_field(reader)? {
            Self::PUBLISHED_TAG => Ok(Self::Published {
                binding: match version {
                    Version::V1 => SumBinding::V1 {
                        commitment_sum: read_field(reader)?,
                        blinding_sum: read_field(reader)?,
                    },
                    Version::V2 => SumBinding::V2 {
                        commitment_sum: read_field(reader)?,
                        key_digest: read_field(reader)?,
                        masked_sum_digest: read_field(reader)?,
                    },
                    Version::V3 => SumBinding::V3 {
                        row_sums_digest: read_field(reader)?,
                        rows_digest: read_field(reader)?,
                    },
                },
                sum_digest: read_field(reader)?,
            }),
            Self::ABORTED_TAG => Ok(Self::Aborted {
                reason: read_field(reader)?,
                released: match version {
                    Version::V1 => None,
                    Version::V2 | Version::V3 => read_field(reader)?,
                },
            }),
            tag => Err(io::Error::other(format!(
                "verdict is {tag}; expected 0 or 1"
            ))),
        }
    }
}

/// The certified values that fix a sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SumBinding {
    /// In a version 1 outcome.
    V1 {
        /// The sum of the members' commitments.
        commitment_sum: [u8; 32],
        /// The sum of the members' blindings.
        blinding_sum: [u8; 32],
    },
    /// In a version 2 outcome.
    V2 {
        /// The sum of the members' commitments.
        commitment_sum: [u8; 32],
        /// The digest of the sum of their keys.
        key_digest: Digest,
        /// The digest of the sum of their uploads.
        masked_sum_digest: Digest,
    },
    /// In a version 3 outcome.
    V3 {
        /// See [`Release::row_sums_digest`].
        row_sums_digest: Digest,
        /// Covers each row's size and digest. The replicas sign it unchecked, which makes a wrong row provable.
        rows_digest: Digest,
    },
}

impl SumBinding {
    pub(crate) fn get_commitment_sum(self) -> Option<[u8; 32]> {
        match self {
            Self::V1 { commitment_sum, .. } | Self::V2 { commitment_sum, .. } => {
                Some(commitment_sum)
            }
            Self::V3 { .. } => None,
        }
    }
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
    /// The unmasked sum failed verification. From version 2 on, that takes a faulty server.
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
