//! What a device learns about a round before it derives any secret.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::RoundParameters;

use crate::{
    Certificate, CertificateError, DeviceId, Digest, Document, ENCLAVE_MEMORY_CAP_BYTES, Hashable,
    ModelDigest, PublicKey, QUORUM_SIZE, RoundNumber, SELECT_ALL_PPM, SignatureError, Signed,
    Statement, Task, Trust, Version,
};

const SELECTION_CONTEXT: &str = "onesum v1 selection";

/// A round's public parameters. Every replica derives the same descriptor from the ratchet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The X25519 key to which members encapsulate.
    pub round_public_key: [u8; 32],
    /// The seed of the public cohort selection.
    pub selection_seed: [u8; 32],
}

impl Hashable for Descriptor {
    const CONTEXT: &'static str = "onesum v1 descriptor";
}

impl Statement for Descriptor {
    fn task_digest(&self) -> Digest {
        self.task_digest
    }

    fn belongs_to(&self, task: &Task) -> bool {
        self.task_digest == task.for_round(self.round).digest()
    }
}

/// What a platform attests about an enclave replica that it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnclaveIdentity {
    /// The task.
    pub task_digest: Digest,
    /// The replica's index in the task's `voting_keys`.
    pub replica_index: u8,
    /// The BLAKE3 digest of the enclave binary.
    pub measurement: Digest,
    /// The memory limit that the kernel enforces.
    pub memory_cap_bytes: u64,
    /// The key that signs the replica's votes.
    pub voting_key: PublicKey,
    /// The X25519 key to which other replicas encrypt the ratchet.
    pub transfer_key: [u8; 32],
}

impl Hashable for EnclaveIdentity {
    const CONTEXT: &'static str = "onesum v1 enclave identity";
}

impl Signed<EnclaveIdentity> {
    /// Returns the identity if the pinned platform started a pinned binary as `replica_index`.
    pub fn verify_identity(
        &self,
        trust: &Trust,
        replica_index: u8,
    ) -> Result<&EnclaveIdentity, AnnouncementError> {
        self.verify_in_round(trust, replica_index, trust.task.parameters().first_round)
    }

    /// A platform attests a process, which can outlive an epoch. So an identity names the trust
    /// file's task, or the round's if that is the version 1 task.
    fn verify_in_round(
        &self,
        trust: &Trust,
        replica_index: u8,
        round: RoundNumber,
    ) -> Result<&EnclaveIdentity, AnnouncementError> {
        let task = trust.task.for_round(round);
        let task_digests = [trust.task.root().digest(), task.root().digest()];
        let index = usize::from(replica_index);
        let platform_keys = trust.platform_keys.get(index..=index).unwrap_or_default();
        let identity =
            self.verify(platform_keys)
                .map_err(|source| AnnouncementError::InvalidIdentity {
                    replica_index,
                    source,
                })?;
        if !task_digests.contains(&identity.task_digest)
            || identity.replica_index != replica_index
            || task.parameters().voting_keys.get(index) != Some(&identity.voting_key)
        {
            return Err(AnnouncementError::ForeignIdentity { replica_index });
        }
        if !trust.measurements.contains(&identity.measurement) {
            return Err(AnnouncementError::UnknownMeasurement {
                replica_index,
                measurement: identity.measurement,
            });
        }
        if identity.memory_cap_bytes > ENCLAVE_MEMORY_CAP_BYTES {
            return Err(AnnouncementError::MemoryCapTooLarge {
                replica_index,
                cap_bytes: identity.memory_cap_bytes,
            });
        }
        Ok(identity)
    }
}

/// A certified descriptor with the attested identity of each voter.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The descriptor and its votes.
    pub certificate: Certificate<Descriptor>,
    /// The voters' identities, in the order of the votes.
    pub identities: [Signed<EnclaveIdentity>; QUORUM_SIZE],
}

impl Document for Announcement {
    const NAME: &'static str = "round announcement";
    const MAGIC: [u8; 4] = *b"1SAN";
}

impl Announcement {
    /// Checks the votes and the voters' identities against `trust`.
    pub fn verify(&self, trust: &Trust) -> Result<Round, AnnouncementError> {
        let descriptor = self.certificate.verify(&trust.task)?;
        for (vote, identity) in self.certificate.votes.iter().zip(&self.identities) {
            identity.verify_in_round(trust, vote.replica_index, descriptor.round)?;
        }
        Ok(Round::from_trusted_descriptor(
            trust.task.clone(),
            *descriptor,
        ))
    }
}

/// Why an announcement or an enclave identity was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AnnouncementError {
    #[error("the round's descriptor is not certified: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the identity of enclave replica {replica_index} is not attested: {source}")]
    InvalidIdentity {
        replica_index: u8,
        source: SignatureError,
    },
    #[error(
        "the identity given for enclave replica {replica_index} belongs to another replica or task"
    )]
    ForeignIdentity { replica_index: u8 },
    #[error(
        "enclave replica {replica_index} runs the binary {measurement}, which is not in the trust file's measurements"
    )]
    UnknownMeasurement {
        replica_index: u8,
        measurement: Digest,
    },
    #[error(
        "enclave replica {replica_index} has a memory cap of {cap_bytes} bytes; the limit is {ENCLAVE_MEMORY_CAP_BYTES}"
    )]
    MemoryCapTooLarge { replica_index: u8, cap_bytes: u64 },
}

/// A round whose descriptor is known to come from the enclave.
#[derive(Clone, Debug)]
pub struct Round {
    task: Task,
    descriptor: Descriptor,
    descriptor_digest: Digest,
    model_digest: ModelDigest,
}

impl Round {
    /// Wraps a descriptor that the caller derived itself or took from a verified certificate.
    /// Devices use [`Announcement::verify`].
    pub fn from_trusted_descriptor(task: Task, descriptor: Descriptor) -> Self {
        Self {
            task: task.for_round(descriptor.round).clone(),
            descriptor,
            descriptor_digest: descriptor.digest(),
            model_digest: ModelDigest::NONE,
        }
    }

    /// Sets the model that entries sign. A version 1 round has no model, and is unchanged.
    ///
    /// A device passes the digest that it computed from what it trained on, never a server's.
    #[must_use]
    pub fn with_model(self, model_digest: ModelDigest) -> Self {
        match self.task.version() {
            Version::V1 => self,
            Version::V2 => Self {
                model_digest,
                ..self
            },
        }
    }

    /// The model that entries sign: [`ModelDigest::NONE`] until [`Self::with_model`] sets it.
    pub fn model_digest(&self) -> ModelDigest {
        self.model_digest
    }

    /// Derives the parameters of the round's batches and sums. They do not depend on the model.
    pub fn to_parameters(&self) -> RoundParameters {
        RoundParameters::new(self.task.layout(), &self.descriptor_digest.0)
    }

    /// The task that the round belongs to: see [`Task::for_round`].
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// The round's number.
    pub fn number(&self) -> RoundNumber {
        self.descriptor.round
    }

    /// The descriptor.
    pub fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    /// The digest that binds entries, secrets and masks to this round.
    pub fn descriptor_digest(&self) -> Digest {
        self.descriptor_digest
    }

    /// Whether the device is in this round's cohort.
    pub fn is_selected(&self, device_id: DeviceId) -> bool {
        (self.task).is_selected(&self.descriptor.selection_seed, device_id)
    }
}

impl Task {
    /// Whether the device is in the cohort of the round that has `selection_seed`.
    pub fn is_selected(&self, selection_seed: &[u8; 32], device_id: DeviceId) -> bool {
        let digest = Digest::hash_in_context(SELECTION_CONTEXT, &(selection_seed, device_id));
        let sample = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        sample % u64::from(SELECT_ALL_PPM) < u64::from(self.parameters().selection_ppm)
    }
}
