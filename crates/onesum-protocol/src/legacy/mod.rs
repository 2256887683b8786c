//! What releases 0.1 to 0.4 stored, as far as their results, receipts and records need it.
//!
//! A [`Document`](crate::Document) of theirs decodes into today's type. Where they nested a value in
//! another structure, it has no version, so its wrapper here names the old encoding.

mod epoch;
mod result;
mod sum;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::epoch::{Authorization, Epoch, MAX_EPOCH_COUNT, SignedEpoch, verify_epochs};
pub(crate) use self::epoch::{check_successor, get_recovery_count};
pub(crate) use self::result::{build_layout, compute_max_result_size, sum_commitments, verify_sum};
pub use self::result::{compute_max_opening_size, join_result, split_result};
pub use self::sum::{decode_sum, encode_sum};
use crate::codec::read_field;
use crate::{
    Certificate, Digest, EpochChain, Hashable, MemberSet, ModelDigest, PublicKey, RoundNumber,
    Task, TaskError, TaskParameters, Version, Vote,
};

/// The number of replicas in every deployment of those releases.
pub const REPLICA_COUNT: usize = 4;

/// The number of votes in each of their certificates.
pub const QUORUM_SIZE: usize = 3;

/// Validates `parameters` as the task of a version 2 trust file.
pub fn build_task(parameters: TaskParameters) -> Result<Task, TaskError> {
    Task::with_version(parameters, Version::V2)
}

/// The encoding of [`TaskParameters`] in version 2.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `TaskParameters`")]
pub struct Parameters {
    pub dimension: u32,
    pub value_bits: u32,
    pub max_clients: u32,
    pub selection_ppm: u32,
    pub schema_digest: Option<Digest>,
    pub enrolment_key: PublicKey,
    pub voting_keys: [PublicKey; REPLICA_COUNT],
    pub min_member_count: u32,
    pub norm_bound: Option<u64>,
    pub first_round: RoundNumber,
}

impl Hashable for Parameters {
    const CONTEXT: &'static str = "onesum v2 task";
}

/// The parameters must be those of a valid task.
impl From<&TaskParameters> for Parameters {
    fn from(parameters: &TaskParameters) -> Self {
        Self {
            dimension: parameters.dimension,
            value_bits: parameters.value_bits,
            max_clients: parameters.max_clients,
            selection_ppm: parameters.selection_ppm,
            schema_digest: parameters.schema_digest,
            enrolment_key: parameters.enrolment_key,
            voting_keys: std::array::from_fn(|index| parameters.voting_keys[index]),
            min_member_count: parameters.min_member_count,
            norm_bound: parameters.norm_bound,
            first_round: parameters.first_round,
        }
    }
}

/// A nested descriptor, which has no `seed_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descriptor(pub crate::Descriptor);

impl BorshSerialize for Descriptor {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(descriptor) = self;
        (descriptor.task_digest, descriptor.round).serialize(writer)?;
        (descriptor.spec_digest, descriptor.selection_seed).serialize(writer)
    }
}

impl BorshDeserialize for Descriptor {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(crate::Descriptor {
            task_digest: read_field(reader)?,
            round: read_field(reader)?,
            spec_digest: read_field(reader)?,
            selection_seed: read_field(reader)?,
            seed_count: 0,
        }))
    }
}

/// A nested certificate of a descriptor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DescriptorCertificate(pub Certificate<crate::Descriptor>);

impl BorshSerialize for DescriptorCertificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Descriptor(self.0.statement).serialize(writer)?;
        (self.0.votes.iter()).try_for_each(|vote| vote.serialize(writer))
    }
}

impl BorshDeserialize for DescriptorCertificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (Descriptor(statement), votes): (_, [Vote; QUORUM_SIZE]) = read_field(reader)?;
        Ok(Self(Certificate {
            statement,
            link_digest: Digest::default(),
            votes: votes.into(),
        }))
    }
}

/// A nested entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Entry(pub crate::Entry);

impl Entry {
    /// The length of its encoding.
    pub const SIZE: usize = 272;
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(crate::Entry {
            credential: read_field(reader)?,
            header_digest: read_field(reader)?,
            legacy_commitment: Some(read_field(reader)?),
            proof_digest: read_field(reader)?,
            signature: read_field(reader)?,
        }))
    }
}

/// A nested chain of epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain(pub EpochChain);

impl BorshSerialize for Chain {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.legacy_epochs().serialize(writer)
    }
}

impl BorshDeserialize for Chain {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_field(reader)
            .map(EpochChain::from_legacy_epochs)
            .map(Self)
    }
}

/// A nested witness.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Witness(pub crate::Witness);

impl BorshSerialize for Witness {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(witness) = self;
        let descriptor = witness.descriptor.clone().map(DescriptorCertificate);
        (witness.epochs.legacy_epochs(), &witness.outcome, descriptor).serialize(writer)
    }
}

impl BorshDeserialize for Witness {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (Chain(epochs), outcome, descriptor): (_, _, Option<DescriptorCertificate>) =
            read_field(reader)?;
        Ok(Self(crate::Witness {
            epochs,
            outcome,
            descriptor: descriptor.map(|certificate| certificate.0),
        }))
    }
}

/// A release decision, as a replica sealed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    /// The round's protocol version, which selects the encoding.
    pub version: Version,
    /// The round's descriptor.
    pub descriptor: crate::Descriptor,
    /// The released set.
    pub members: MemberSet,
    /// The sum of the members' commitments.
    pub commitment_sum: [u8; 32],
    /// The digest of the key sum. In version 1, that of the blinding sum.
    pub key_digest: Digest,
    /// The digest of the sum of the uploads. It is zero in version 1.
    pub masked_sum_digest: Digest,
    /// The model that every member signed. It is [`ModelDigest::NONE`] in version 1.
    pub model_digest: ModelDigest,
}

impl BorshSerialize for Release {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, Descriptor(self.descriptor), self.members).serialize(writer)?;
        (self.commitment_sum, self.key_digest).serialize(writer)?;
        match self.version {
            Version::V1 => Ok(()),
            _ => (self.masked_sum_digest, self.model_digest).serialize(writer),
        }
    }
}

impl BorshDeserialize for Release {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, Descriptor(descriptor), members, commitment_sum, key_digest) =
            read_field(reader)?;
        let (masked_sum_digest, model_digest) = match version {
            Version::V1 => Default::default(),
            _ => read_field(reader)?,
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
