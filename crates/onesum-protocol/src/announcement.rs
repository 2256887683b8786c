//! What a device verifies before it seals a seed: the round's descriptor, and each replica's round key.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Attestation, AttestationError, Certificate, CertificateError, Descriptor, Digest, Document,
    Hashable, ProcessSignatures, PublicKey, Roster, Round, RoundPublicKey, Signed, SigningKey,
    Task, Trust,
};

/// What a replica states about its key for one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundKeyStatement {
    /// The replica's latest link.
    pub link_digest: Digest,
    /// The round.
    pub descriptor_digest: Digest,
    /// The encoded [`RoundPublicKey`].
    #[borsh(deserialize_with = "crate::codec::read_bytes")]
    pub public_key: Vec<u8>,
    /// The process that holds the private key.
    pub attestation: Attestation,
}

impl Hashable for RoundKeyStatement {
    const CONTEXT: &'static str = "onesum v3 round key";
}

/// The key to which devices and other replicas seal one replica's seeds of one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundKey {
    /// It is unverified until [`Self::verify`] accepts it.
    pub statement: RoundKeyStatement,
    /// The signatures on `statement`.
    pub signatures: ProcessSignatures,
}

impl RoundKey {
    /// Signs `public_key` for the round of `descriptor`.
    pub fn sign(
        link_digest: Digest,
        descriptor: &Descriptor,
        public_key: &RoundPublicKey,
        attestation: &Signed<Attestation>,
        voting_key: &SigningKey,
        ballot_key: &SigningKey,
    ) -> Self {
        let statement = RoundKeyStatement {
            link_digest,
            descriptor_digest: descriptor.digest(),
            public_key: public_key.to_bytes(),
            attestation: attestation.statement,
        };
        Self {
            signatures: ProcessSignatures::sign(&statement, attestation, voting_key, ballot_key),
            statement,
        }
    }

    /// The index of the key's holder.
    pub fn replica_index(&self) -> u8 {
        self.statement.attestation.replica_index
    }

    /// The ballot key of the key's holder.
    pub fn ballot_key(&self) -> PublicKey {
        self.statement.attestation.ballot_key
    }

    /// Returns the key, if a replica of the last link of `task` signed it for the round of `descriptor`.
    pub fn verify(
        &self,
        task: &Task,
        descriptor: &Descriptor,
    ) -> Result<RoundPublicKey, AnnouncementError> {
        let link = &task
            .links()
            .last()
            .ok_or(CertificateError::UnknownLink)?
            .link;
        self.verify_under(link.digest(), &link.proposal.roster, descriptor)
    }

    /// Like [`Self::verify`], under the link with `link_digest` and `roster`.
    pub fn verify_under(
        &self,
        link_digest: Digest,
        roster: &Roster,
        descriptor: &Descriptor,
    ) -> Result<RoundPublicKey, AnnouncementError> {
        let (statement, replica_index) = (&self.statement, self.replica_index());
        // A higher index would exclude no seed, and so receive all of them.
        if replica_index >= descriptor.seed_count {
            return Err(AnnouncementError::IndexWithoutSeeds { replica_index });
        }
        if (statement.link_digest, statement.descriptor_digest)
            != (link_digest, descriptor.digest())
        {
            return Err(AnnouncementError::ForeignKey { replica_index });
        }
        (self.signatures).verify(statement, &statement.attestation, roster)?;
        RoundPublicKey::from_bytes(&statement.public_key)
            .ok_or(AnnouncementError::MalformedKey { replica_index })
    }
}

/// A certified descriptor with the round keys that are available. It changes at every join and link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The descriptor and its votes.
    pub certificate: Certificate<Descriptor>,
    /// At least a quorum of the descriptor's `seed_count`, by strictly ascending replica index.
    pub round_keys: Vec<RoundKey>,
}

impl Document for Announcement {
    const NAME: &'static str = "round announcement";
    const MAGIC: [u8; 4] = *b"1SAN";
    const VERSION: u8 = 2;
}

impl Announcement {
    /// Checks the votes and the round keys under the last link of `trust`.
    pub fn verify(&self, trust: &Trust) -> Result<Round, AnnouncementError> {
        let task = &trust.task;
        let descriptor = self.certificate.verify(task)?;
        // An earlier link may have a replica that the owners have since removed.
        if descriptor.is_legacy() || task.link_digest() != Some(self.certificate.link_digest) {
            return Err(AnnouncementError::OutdatedLink);
        }
        (task.for_descriptor(descriptor)).ok_or(AnnouncementError::UnknownSpec)?;
        let round = Round::from_trusted_descriptor(task.clone(), *descriptor);
        let min_count = round.quorum_size();
        if self.round_keys.len() < min_count
            || !(self.round_keys)
                .is_sorted_by(|left, right| left.replica_index() < right.replica_index())
        {
            return Err(AnnouncementError::TooFewKeys { min_count });
        }
        let mut public_keys = vec![None; descriptor.seed_count.into()];
        for round_key in &self.round_keys {
            let public_key = round_key.verify(task, descriptor)?;
            public_keys[usize::from(round_key.replica_index())] = Some(public_key);
        }
        Ok(round.with_round_keys(public_keys))
    }
}

/// Why an announcement or a round key was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AnnouncementError {
    #[error("the round's descriptor is not certified: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the announcement precedes the last link of the known chain")]
    OutdatedLink,
    #[error("the round's spec is none of the task's known versions")]
    UnknownSpec,
    #[error("round_keys must have at least {min_count} keys, by strictly ascending replica index")]
    TooFewKeys { min_count: usize },
    #[error(
        "enclave replica {replica_index} has a round key, but is not below the round's seed_count"
    )]
    IndexWithoutSeeds { replica_index: u8 },
    #[error(
        "the round key of enclave replica {replica_index} belongs to another round, link or process"
    )]
    ForeignKey { replica_index: u8 },
    #[error("the round key of enclave replica {replica_index} is not an X-Wing key")]
    MalformedKey { replica_index: u8 },
    #[error(transparent)]
    Attestation(#[from] AttestationError),
}
