//! Device credentials. Without them an aggregator could invent 999 members and read the thousandth.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signing::SignatureClaim;
use crate::{
    DeviceId, DeviceIdKey, Document, Hashable, PublicKey, RoundNumber, Signature, SigningKey, Task,
};

/// What the enrolment authority signs. It names no task, so it outlives a change of model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// The device's pseudonym.
    pub device_id: DeviceId,
    /// The key that signs the device's entries.
    pub device_key: PublicKey,
}

impl Hashable for Enrolment {
    const CONTEXT: &'static str = "onesum v1 enrolment";
}

/// The enrolment authority's statement that a key belongs to one real device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// The device's id and key.
    pub enrolment: Enrolment,
    /// The authority's signature.
    pub signature: Signature,
}

impl Document for Credential {
    const NAME: &'static str = "credential";
    const MAGIC: [u8; 4] = *b"1SCR";
}

impl Credential {
    /// Enrols `device_key` under the id that `enrolment_key` always gives it. After a rotation of that
    /// key, use [`Self::issue_with_id_key`].
    pub fn issue(enrolment_key: &SigningKey, device_key: PublicKey) -> Self {
        let id_key = DeviceIdKey::from_enrolment_key(enrolment_key);
        Self::issue_with_id_key(enrolment_key, &id_key, device_key)
    }

    /// Enrols `device_key` under the id that `id_key` gives it.
    pub fn issue_with_id_key(
        enrolment_key: &SigningKey,
        id_key: &DeviceIdKey,
        device_key: PublicKey,
    ) -> Self {
        let enrolment = Enrolment {
            device_id: id_key.derive_id(device_key),
            device_key,
        };
        Self::sign(enrolment_key, enrolment)
    }

    /// Signs `enrolment` as it is.
    pub fn sign(enrolment_key: &SigningKey, enrolment: Enrolment) -> Self {
        Self {
            enrolment,
            signature: enrolment_key.sign(&enrolment),
        }
    }

    /// Whether the holder of `enrolment_key` issued this credential.
    pub fn is_issued_by(&self, enrolment_key: PublicKey) -> bool {
        self.to_claim(enrolment_key).verify().is_ok()
    }

    pub(crate) fn to_claim(self, enrolment_key: PublicKey) -> SignatureClaim {
        SignatureClaim::new(enrolment_key, &self.enrolment, self.signature)
    }
}

impl Task {
    /// The enrolment keys of the last link, or the trust file's before the genesis.
    pub fn enrolment_keys(&self) -> &[PublicKey] {
        let first_key = std::slice::from_ref(&self.parameters().enrolment_key);
        (self.roster()).map_or(first_key, |roster| &roster.enrolment_keys)
    }

    /// Lists [`Self::delegated_enrolment_keys`], then [`Self::enrolment_keys`].
    pub(crate) fn list_issuer_keys(&self) -> Vec<PublicKey> {
        match self.roster() {
            Some(roster) => roster.list_issuer_keys().copied().collect(),
            None => self.enrolment_keys().to_vec(),
        }
    }

    /// Whether an enrolment key or a delegated key of the last link issued `credential`. Only a caller
    /// with a clock can check [`Self::is_credential_expired`].
    pub fn accepts_credential(&self, credential: &Credential) -> bool {
        (self.list_issuer_keys().into_iter()).any(|key| credential.is_issued_by(key))
    }

    /// Lists the enrolment keys of each link under which `round` could take uploads, latest first. A
    /// member keeps its receipt if its key is retired during the round.
    pub(crate) fn list_round_enrolment_keys(&self, round: RoundNumber) -> Vec<PublicKey> {
        let mut keys = Vec::new();
        for (link_index, signed) in self.links().iter().enumerate().rev() {
            for key in signed.link.proposal.roster.list_issuer_keys() {
                if self.is_round_of_link(link_index, round, false) && !keys.contains(key) {
                    keys.push(*key);
                }
            }
        }
        match self.links() {
            [] => self.enrolment_keys().to_vec(),
            _ => keys,
        }
    }
}

/// A credential with its private key.
#[derive(Clone, Debug)]
pub struct Device {
    credential: Credential,
    signing_key: SigningKey,
}

impl Device {
    /// Pairs a credential with its key, or returns `None` if the credential names another key.
    pub fn new(credential: Credential, signing_key: SigningKey) -> Option<Self> {
        (credential.enrolment.device_key == signing_key.public_key()).then_some(Self {
            credential,
            signing_key,
        })
    }

    /// Generates a key and enrols it.
    #[cfg(feature = "os-rng")]
    pub fn enroll(enrolment_key: &SigningKey) -> Self {
        let signing_key = SigningKey::generate();
        Self {
            credential: Credential::issue(enrolment_key, signing_key.public_key()),
            signing_key,
        }
    }

    /// Enrols an existing key under a chosen id, for devices that must be reproducible.
    pub fn enroll_as(
        enrolment_key: &SigningKey,
        device_id: DeviceId,
        signing_key: SigningKey,
    ) -> Self {
        let enrolment = Enrolment {
            device_id,
            device_key: signing_key.public_key(),
        };
        Self {
            credential: Credential::sign(enrolment_key, enrolment),
            signing_key,
        }
    }

    /// The device's pseudonym.
    pub fn id(&self) -> DeviceId {
        self.credential.enrolment.device_id
    }

    /// The credential.
    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// The private key.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }
}
