//! A selected device's request that a round count on its upload, and stay open for it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Credential, Device, DeviceId, Digest, Document, EntryError, Hashable, RoundNumber, Signature,
    Task,
};

/// When a device will upload to a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadWindow {
    /// The time from the request to the start of the upload. A device that sleeps starts then.
    pub start_in_ms: u64,
    /// The round's intake time at that start. A device that follows a postponed round starts then.
    pub start_offset_ms: u64,
    /// How long the round must stay open after the start.
    pub length_ms: u64,
}

/// One device's signed [`UploadWindow`]. It depends on no update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    /// The window.
    pub window: UploadWindow,
    /// The device's credential.
    pub credential: Credential,
    /// The device's signature on the task's id, the round, `window` and its own id.
    pub signature: Signature,
}

impl Document for Reservation {
    const NAME: &'static str = "reservation";
    const MAGIC: [u8; 4] = *b"1SRV";
}

#[derive(BorshSerialize)]
struct ReservationStatement {
    task_id: Digest,
    round: RoundNumber,
    window: UploadWindow,
    device_id: DeviceId,
}

impl Hashable for ReservationStatement {
    const CONTEXT: &'static str = "onesum v3 reservation";
}

impl Reservation {
    /// Signs `window` for `round` of `task`.
    pub fn sign(task: &Task, round: RoundNumber, window: UploadWindow, device: &Device) -> Self {
        let statement = ReservationStatement {
            task_id: task.id().0,
            round,
            window,
            device_id: device.id(),
        };
        Self {
            window,
            credential: *device.credential(),
            signature: device.signing_key().sign(&statement),
        }
    }

    /// Returns the signer, if it is enrolled and has signed for `round` of `task`.
    pub fn verify(&self, task: &Task, round: RoundNumber) -> Result<DeviceId, EntryError> {
        let statement = ReservationStatement {
            task_id: task.id().0,
            round,
            window: self.window,
            device_id: self.credential.enrolment.device_id,
        };
        task.verify_device_signature(&self.credential, &statement, &self.signature)
    }
}
