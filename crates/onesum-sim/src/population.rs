//! The simulated devices. Each has its own id, key and credential, and keeps them over all rounds.
//!
//! With `enrolled_count`, a phone index stands for several devices, whose ids share a prefix.

use onesum_protocol::{Device, DeviceId, Digest, SigningKey};

/// The bytes of a device's id that determine its phone index.
pub(crate) type IdPrefix = [u8; 12];

/// Derives devices from their indexes.
///
/// Device keys depend on the enrolment authority's private key as well as the scenario's seed:
/// credentials are published in member lists, so a key from the seed alone would let anyone use them.
pub struct Population {
    enrolment_key: SigningKey,
    seed: u64,
}

impl Population {
    /// `seed` is the scenario's.
    pub fn new(enrolment_key: SigningKey, seed: u64) -> Self {
        Self {
            enrolment_key,
            seed,
        }
    }

    /// Returns the id of the device with `phone_index`.
    pub fn derive_device_id(&self, phone_index: u32) -> DeviceId {
        derive_device_id(self.seed, phone_index)
    }

    /// Enrols the device with `phone_index`.
    pub fn derive_device(&self, phone_index: u32) -> Device {
        self.enroll_device(self.derive_device_id(phone_index))
    }

    /// Lists the ids of the first `device_count` devices that have `phone_index`.
    pub(crate) fn list_device_ids(
        &self,
        phone_index: u32,
        device_count: u32,
    ) -> impl Iterator<Item = DeviceId> {
        let first_id = u128::from_be_bytes(self.derive_device_id(phone_index).0);
        (0..device_count).map(move |index| DeviceId((first_id ^ u128::from(index)).to_be_bytes()))
    }

    pub(crate) fn enroll_device(&self, device_id: DeviceId) -> Device {
        let key_seed = Digest::hash_in_context(
            "onesum simulator device key",
            &(&*self.enrolment_key.to_seed(), device_id),
        );
        let signing_key = SigningKey::from_seed(&key_seed.0);
        Device::enroll_as(&self.enrolment_key, device_id, signing_key)
    }
}

pub(crate) fn extract_prefix(device_id: DeviceId) -> IdPrefix {
    std::array::from_fn(|index| device_id.0[index])
}

pub(crate) fn derive_device_id(seed: u64, phone_index: u32) -> DeviceId {
    let digest = Digest::hash_in_context("onesum simulator device id", &(seed, phone_index));
    DeviceId(std::array::from_fn(|index| digest.0[index]))
}
