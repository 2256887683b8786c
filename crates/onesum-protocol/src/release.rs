//! The enclave's first decision in a round: which sum of keys to release.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{CertifiedSum, Commitment};

use crate::codec::{decode_versioned, encode, hash_versioned, is_fully_encoded};
use crate::{
    Certificate, DecodeError, Descriptor, Digest, Document, Hashable, MemberSet, ModelDigest,
    Statement, Task, VerificationError, Version,
};

/// The decision to release the key sum of one member set. It holds nothing secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    /// The round's protocol version, which selects the encoding.
    pub version: Version,
    /// The round's descriptor.
    pub descriptor: Descriptor,
    /// The released set.
    pub members: MemberSet,
    /// The sum of the members' commitments.
    pub commitment_sum: [u8; 32],
    /// The digest of the key sum. In version 1, that of the blinding sum.
    pub key_digest: Digest,
    /// The aggregator's [`crate::MaskedSum::compute_digest`], which fixes the result
    /// before the key is known. It is zero in version 1.
    pub masked_sum_digest: Digest,
    /// The model that every member signed. It is [`ModelDigest::NONE`] in version 1.
    pub model_digest: ModelDigest,
}

impl Release {
    pub(crate) fn decode_commitment_sum(&self) -> Result<Commitment, VerificationError> {
        Commitment::from_bytes(&self.commitment_sum).ok_or(VerificationError::MalformedOpening)
    }

    pub(crate) fn to_certified_sum(self) -> Result<CertifiedSum, VerificationError> {
        Ok(CertifiedSum {
            member_count: self.members.count,
            commitment_sum: self.decode_commitment_sum()?,
            key_digest: self.key_digest.0,
            masked_sum_digest: self.masked_sum_digest.0,
        })
    }
}

impl BorshSerialize for Release {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.descriptor, self.members).serialize(writer)?;
        (self.commitment_sum, self.key_digest).serialize(writer)?;
        match self.version {
            Version::V1 => Ok(()),
            Version::V2 => (self.masked_sum_digest, self.model_digest).serialize(writer),
        }
    }
}

impl BorshDeserialize for Release {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, descriptor, members, commitment_sum, key_digest) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (masked_sum_digest, model_digest) = match version {
            Version::V1 => Default::default(),
            Version::V2 => BorshDeserialize::deserialize_reader(reader)?,
        };
        Ok(Self {
            version,
            descriptor,
            members,
            commitment_sum,
            key_digest,
            masked_sum_digest,
            model_digest,
        })
    }
}

impl Hashable for Release {
    const CONTEXT: &'static str = "onesum v2 release";

    fn digest(&self) -> Digest {
        match self.version {
            Version::V1 => hash_versioned("onesum v1 release", self),
            Version::V2 => hash_versioned(Self::CONTEXT, self),
        }
    }
}

impl Statement for Release {
    fn task_digest(&self) -> Digest {
        self.descriptor.task_digest
    }

    fn belongs_to(&self, task: &Task) -> bool {
        self.descriptor.belongs_to(task)
            && self.version == task.for_round(self.descriptor.round).version()
            && is_fully_encoded(self)
    }
}

impl Document for Certificate<Release> {
    const NAME: &'static str = "release certificate";
    const MAGIC: [u8; 4] = *b"1SRL";
    const VERSION: u8 = Version::V2 as u8;

    fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::MAGIC, self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(bytes)
    }
}
