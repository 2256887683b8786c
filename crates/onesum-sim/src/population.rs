//! The simulated devices. Each has its own id, key and credential, and keeps them over all rounds.

use onesum_protocol::{Device, DeviceId, Digest, SigningKey};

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
        let device_id = self.derive_device_id(phone_index);
        let key_seed = Digest::hash_in_context(
            "onesum simulator device key",
            &(&*self.enrolment_key.to_seed(), device_id),
        );
        let signing_key = SigningKey::from_seed(&key_seed.0);
        Device::enroll_as(&self.enrolment_key, device_id, signing_key)
    }
}

pub(crate) fn derive_device_id(seed: u64, phone_index: u32) -> DeviceId {
    let digest = Digest::hash_in_context("onesum simulator device id", &(seed, phone_index));
    DeviceId(std::array::from_fn(|index| digest.0[index]))
}
