//! Enrolment through a server: its delegated key, the device's request, and the rule for device ids.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::codec::{decode_base64, encode_base64};
use crate::{
    Credential, DecodeError, DeviceId, Digest, Document, Hashable, PublicKey, Signed, SigningKey,
    Task,
};

/// `PUT` takes an [`EnrolmentRequest`] and returns an [`EnrolmentReply`], at an enrolment server.
pub const ENROLMENTS_PATH: &str = "/v1/enrolments";

/// The limit on the body of an [`EnrolmentRequest`].
pub const MAX_ENROLMENT_REQUEST_BYTES: usize = 32 << 10;

/// A key of a roster that an enrolment server holds. Its credentials expire with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DelegatedKey {
    /// The key.
    pub key: PublicKey,
    /// The Unix time in seconds from which aggregators refuse its credentials.
    pub expires_at: u64,
}

impl Task {
    /// The delegated enrolment keys of the last link, newest first.
    pub fn delegated_enrolment_keys(&self) -> &[DelegatedKey] {
        (self.roster()).map_or(&[], |roster| &roster.delegated_enrolment_keys)
    }

    /// Whether a delegated key that has expired at `unix_seconds` issued `credential`.
    pub fn is_credential_expired(&self, credential: &Credential, unix_seconds: u64) -> bool {
        (self.delegated_enrolment_keys().iter())
            .any(|one| one.expires_at <= unix_seconds && credential.is_issued_by(one.key))
    }

    /// Whether the device should enrol its key again: a newer delegated key exists, or the issuer was retired.
    pub fn is_renewal_due(&self, credential: &Credential) -> bool {
        let newest = self.delegated_enrolment_keys().first().map(|one| &one.key);
        !(newest.into_iter().chain(self.enrolment_keys())).any(|&key| credential.is_issued_by(key))
    }
}

/// The secret from which every issuer of a deployment derives the same id for a device key.
///
/// Selection depends on the id, so a device that could compute ids could choose its rounds.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct DeviceIdKey([u8; 32]);

impl Document for DeviceIdKey {
    const NAME: &'static str = "device id key";
    const MAGIC: [u8; 4] = *b"1SDK";
}

impl DeviceIdKey {
    /// Derives the secret from a deployment's first enrolment key.
    pub fn from_enrolment_key(enrolment_key: &SigningKey) -> Self {
        let seed = enrolment_key.to_seed();
        Self(blake3::derive_key("onesum v3 device id key", &*seed))
    }

    /// Returns the id of `device_key`.
    pub fn derive_id(&self, device_key: PublicKey) -> DeviceId {
        let hash = blake3::keyed_hash(&self.0, &device_key.0);
        DeviceId(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// What a device signs to prove that it holds the key to enrol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyPossession {
    /// The deployment in which the signer asks for a credential.
    pub deployment_id: Digest,
    /// The signer.
    pub device_key: PublicKey,
}

impl Hashable for KeyPossession {
    const CONTEXT: &'static str = "onesum v3 key possession";
}

impl Document for Signed<KeyPossession> {
    const NAME: &'static str = "proof of possession";
    const MAGIC: [u8; 4] = *b"1SKP";
}

/// The JSON body of an enrolment. `Debug` is absent, since `token` is a secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentRequest {
    /// The signed [`KeyPossession`], in base64.
    pub proof: String,
    /// The app's attestation, or the backend's token. A key that the server has registered needs none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

impl EnrolmentRequest {
    /// Signs the request for `device_key`.
    pub fn sign(deployment_id: Digest, device_key: &SigningKey, token: Option<String>) -> Self {
        let statement = KeyPossession {
            deployment_id,
            device_key: device_key.public_key(),
        };
        let proof = encode_base64(&Signed::sign(statement, device_key));
        Self { proof, token }
    }

    /// Returns the key whose holder asks for a credential of `deployment_id`.
    pub fn verify_proof(&self, deployment_id: Digest) -> Result<PublicKey, PossessionError> {
        let proof: Signed<KeyPossession> = decode_base64(&self.proof)?;
        let device_key = proof.statement.device_key;
        if proof.statement.deployment_id != deployment_id {
            return Err(PossessionError::OtherDeployment);
        }
        if !device_key.is_strong() {
            return Err(PossessionError::WeakKey);
        }
        (proof.verify(&[device_key])).map_err(|_| PossessionError::InvalidSignature)?;
        Ok(device_key)
    }
}

/// Why a proof of possession was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PossessionError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the proof is for another deployment; check the trust file and the server's URL")]
    OtherDeployment,
    #[error("the device key is not a strong Ed25519 key")]
    WeakKey,
    #[error("the device key did not sign the proof")]
    InvalidSignature,
}

/// The JSON reply to an enrolment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolmentReply {
    /// The [`Credential`], in base64.
    pub credential: String,
    /// The id in the credential, which `onesum revoke` takes.
    pub device_id: DeviceId,
    /// The [`DelegatedKey::expires_at`] of its issuer.
    pub expires_at: u64,
}
