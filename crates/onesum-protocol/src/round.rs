//! What a device learns about a round before it derives any secret.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::RoundParameters;

use crate::{
    DeviceId, Digest, Hashable, ModelDigest, ReplicaSet, RoundNumber, RoundPublicKey, Statement,
    Task, TaskId, Version, legacy,
};

/// What is fixed about a round. It names no key, so it survives every change of replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    /// The [`Task::digest`] of the round's task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The [`Task::spec_digest`]. In versions 1 and 2, the round's X25519 key.
    pub spec_digest: Digest,
    /// The seed of the public cohort selection.
    pub selection_seed: [u8; 32],
    /// The number of replicas when the round was described. A higher index must get no seed.
    /// It is 0 in versions 1 and 2.
    pub seed_count: u8,
}

impl Descriptor {
    /// The task of a version 3 round.
    pub fn task_id(&self) -> TaskId {
        TaskId(self.task_digest)
    }

    /// Whether the round is of version 1 or 2.
    pub fn is_legacy(&self) -> bool {
        self.seed_count == 0
    }
}

impl Hashable for Descriptor {
    const CONTEXT: &'static str = "onesum v3 descriptor";

    fn digest(&self) -> Digest {
        match self.is_legacy() {
            true => Digest::hash_in_context("onesum v1 descriptor", &legacy::Descriptor(*self)),
            false => Digest::hash_in_context(Self::CONTEXT, self),
        }
    }
}

impl Statement for Descriptor {
    const ENDS_ROUND: bool = false;

    fn descriptor(&self) -> &Descriptor {
        self
    }

    fn is_legacy(&self) -> bool {
        Self::is_legacy(self)
    }

    fn belongs_to(&self, task: &Task) -> bool {
        let task = task.for_round(self.round);
        self.task_digest == task.digest()
            && match task.version() {
                Version::V1 | Version::V2 => self.is_legacy(),
                Version::V3 => ReplicaSet::from_count(self.seed_count.into())
                    .is_ok_and(|replica_set| replica_set <= task.replica_set()),
            }
    }
}

/// A round whose descriptor is known to come from the enclave.
#[derive(Clone, Debug)]
pub struct Round {
    task: Task,
    descriptor: Descriptor,
    descriptor_digest: Digest,
    model_digest: ModelDigest,
    round_keys: Arc<[Option<RoundPublicKey>]>,
}

impl Round {
    /// Wraps a descriptor that the caller derived itself or took from a verified certificate, and whose spec `task` has.
    /// Devices use [`Announcement::verify`](crate::Announcement::verify).
    pub fn from_trusted_descriptor(task: Task, descriptor: Descriptor) -> Self {
        Self {
            task: (task.for_descriptor(&descriptor))
                .unwrap_or_else(|| task.for_round(descriptor.round))
                .clone(),
            descriptor,
            descriptor_digest: descriptor.digest(),
            model_digest: ModelDigest::NONE,
            round_keys: Arc::default(),
        }
    }

    /// Sets the model that entries sign. A version 1 round has no model, and is unchanged.
    ///
    /// A device passes the digest that it computed from what it trained on, never a server's.
    #[must_use]
    pub fn with_model(self, model_digest: ModelDigest) -> Self {
        match self.task.version() {
            Version::V1 => self,
            Version::V2 | Version::V3 => Self {
                model_digest,
                ..self
            },
        }
    }

    /// The model that entries sign: [`ModelDigest::NONE`] until [`Self::with_model`] sets it.
    pub fn model_digest(&self) -> ModelDigest {
        self.model_digest
    }

    /// Sets the verified keys to which a submission is sealed, by replica index.
    #[must_use]
    pub fn with_round_keys(self, round_keys: Vec<Option<RoundPublicKey>>) -> Self {
        Self {
            round_keys: round_keys.into(),
            ..self
        }
    }

    /// The keys to which a submission is sealed. Only a round from an announcement has any.
    pub fn round_keys(&self) -> &[Option<RoundPublicKey>] {
        &self.round_keys
    }

    /// Derives the parameters of a version 3 round's uploads and sums. They depend on the model.
    pub fn to_parameters(&self) -> RoundParameters {
        (self.task).derive_parameters(
            self.seed_count(),
            &self.descriptor_digest.0,
            &self.model_digest.0,
        )
    }

    /// The number of seeds in an upload.
    pub fn seed_count(&self) -> u8 {
        self.descriptor.seed_count
    }

    /// The number of replicas below [`Self::seed_count`] that must check an upload's seeds.
    pub fn quorum_size(&self) -> usize {
        ReplicaSet::from_valid_count(self.seed_count().into()).quorum_size()
    }

    /// The size of an upload in bytes: its envelope slots, its proof and its body.
    pub fn upload_size(&self) -> usize {
        self.to_parameters().upload_size()
    }

    /// The size of an upload's envelope slots and proof.
    pub fn body_offset(&self) -> usize {
        self.upload_size() - self.task.layout().body_size()
    }

    /// The task that the round belongs to: see [`Task::for_descriptor`].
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
