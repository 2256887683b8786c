//! What shows that a statement comes from a permitted binary at one replica index.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest, ENCLAVE_MEMORY_CAP_BYTES, Hashable, PublicKey, Roster, Signature, Signed, SigningKey,
};

/// What a platform states about the process that holds a ballot key.
///
/// A voting key is the same in every binary, so only an attestation of the ballot key shows which
/// binary signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The task digest of the first trust file.
    pub deployment_id: Digest,
    /// The process's replica index.
    pub replica_index: u8,
    /// The digest of its binary.
    pub measurement: Digest,
    /// The memory limit that the kernel enforces.
    pub memory_cap_bytes: u64,
    /// Its ballot key.
    pub ballot_key: PublicKey,
}

impl Hashable for Attestation {
    const CONTEXT: &'static str = "onesum v3 attestation";
}

/// The signatures on a statement that contains an [`Attestation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessSignatures {
    /// The platform key's signature on the attestation.
    pub platform_signature: Signature,
    /// The voting key's signature on the statement.
    pub voting_signature: Signature,
    /// The ballot key's signature on the statement.
    pub ballot_signature: Signature,
}

impl ProcessSignatures {
    /// Signs `statement`, which contains `attestation`.
    pub fn sign(
        statement: &impl Hashable,
        attestation: &Signed<Attestation>,
        voting_key: &SigningKey,
        ballot_key: &SigningKey,
    ) -> Self {
        Self {
            platform_signature: attestation.signature,
            voting_signature: voting_key.sign(statement),
            ballot_signature: ballot_key.sign(statement),
        }
    }

    /// Checks that a process which `roster` permits signed `statement`, which contains `attestation`.
    pub fn verify(
        &self,
        statement: &impl Hashable,
        attestation: &Attestation,
        roster: &Roster,
    ) -> Result<(), AttestationError> {
        let Attestation {
            replica_index,
            measurement,
            memory_cap_bytes,
            ballot_key,
            ..
        } = *attestation;
        let is_signed =
            (roster.get_replica_keys(replica_index)).is_some_and(|[platform_key, voting_key]| {
                (platform_key.verify(attestation, &self.platform_signature)).is_ok()
                    && voting_key.verify(statement, &self.voting_signature).is_ok()
                    && ballot_key.verify(statement, &self.ballot_signature).is_ok()
                    && !ballot_key.has_weak_encoding()
            });
        if !is_signed {
            return Err(AttestationError::InvalidSignature { replica_index });
        }
        if attestation.deployment_id != roster.deployment_id {
            return Err(AttestationError::OtherDeployment { replica_index });
        }
        if !roster.measurements.contains(&measurement) {
            return Err(AttestationError::UnknownMeasurement {
                replica_index,
                measurement,
            });
        }
        if memory_cap_bytes > ENCLAVE_MEMORY_CAP_BYTES {
            return Err(AttestationError::MemoryCapTooLarge {
                replica_index,
                memory_cap_bytes,
            });
        }
        Ok(())
    }
}

/// Why a replica's process is not trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AttestationError {
    #[error(
        "a signature of enclave replica {replica_index} is not that of its platform key, its voting key or a strong ballot key"
    )]
    InvalidSignature { replica_index: u8 },
    #[error("the attestation of enclave replica {replica_index} belongs to another deployment")]
    OtherDeployment { replica_index: u8 },
    #[error(
        "enclave replica {replica_index} runs the binary {measurement}, which is not in the roster's measurements"
    )]
    UnknownMeasurement {
        replica_index: u8,
        measurement: Digest,
    },
    #[error(
        "enclave replica {replica_index} has a memory cap of {memory_cap_bytes} bytes; the limit is {ENCLAVE_MEMORY_CAP_BYTES}"
    )]
    MemoryCapTooLarge {
        replica_index: u8,
        memory_cap_bytes: u64,
    },
}
