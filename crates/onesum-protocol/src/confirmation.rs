//! A device's statement that a service is not behind its [`Witness`](crate::Witness).
//!
//! After a reboot, the replicas cannot tell whether their disks were reverted. Aggregators then decide
//! no round until enough devices have made that comparison.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Credential, Device, DeviceId, Digest, Document, EntryError, Hashable, Signature, Task, TaskId,
};

/// One device's signature on the nonce of a wait. It names no round, and nothing that the device has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceConfirmation {
    /// From the reply that the device compared with its witness.
    pub nonce: Digest,
    /// The device's credential.
    pub credential: Credential,
    /// The device's signature on the task's id, the epoch's digest, `nonce` and its id.
    pub signature: Signature,
}

impl Document for DeviceConfirmation {
    const NAME: &'static str = "device confirmation";
    const MAGIC: [u8; 4] = *b"1SDC";
    const VERSION: u8 = 2;
}

#[derive(BorshSerialize)]
struct ConfirmationStatement {
    /// After a recovery, all tasks have the same `epoch_digest`.
    task_id: TaskId,
    epoch_digest: Digest,
    nonce: Digest,
    device_id: DeviceId,
}

impl Hashable for ConfirmationStatement {
    const CONTEXT: &'static str = "onesum v3 device confirmation";
}

impl DeviceConfirmation {
    /// Signs `nonce` for the epoch `task`.
    pub fn sign(task: &Task, nonce: Digest, device: &Device) -> Self {
        let statement = ConfirmationStatement {
            task_id: task.id(),
            epoch_digest: task.epoch_digest(),
            nonce,
            device_id: device.id(),
        };
        Self {
            nonce,
            credential: *device.credential(),
            signature: device.signing_key().sign(&statement),
        }
    }

    /// Returns the signer, if it is enrolled and has signed for the epoch `task`.
    pub fn verify(&self, task: &Task) -> Result<DeviceId, EntryError> {
        let statement = ConfirmationStatement {
            task_id: task.id(),
            epoch_digest: task.epoch_digest(),
            nonce: self.nonce,
            device_id: self.credential.enrolment.device_id,
        };
        task.verify_device_signature(&self.credential, &statement, &self.signature)
    }
}

impl Task {
    /// Returns the id in `credential`, if this task accepts it and its key has signed `statement`.
    pub(crate) fn verify_device_signature(
        &self,
        credential: &Credential,
        statement: &impl Hashable,
        signature: &Signature,
    ) -> Result<DeviceId, EntryError> {
        let enrolment = credential.enrolment;
        if !self.accepts_credential(credential) {
            return Err(EntryError::InvalidCredential);
        }
        (enrolment.device_key.verify(statement, signature))
            .map_err(|_| EntryError::InvalidSignature)?;
        if enrolment.device_key.has_weak_encoding() {
            return Err(EntryError::WeakDeviceKey);
        }
        Ok(enrolment.device_id)
    }
}
