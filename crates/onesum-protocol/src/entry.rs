//! A member's entry, and the one rule that admits it.
//!
//! Aggregator, enclave and auditor all call [`Round::validate_entries`]. If an entry could earn a
//! receipt and then be refused by the enclave, one device could stop a round.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::Commitment;

use crate::signing::SignatureClaim;
use crate::{
    Credential, Device, DeviceId, Digest, Document, Encapsulation, Hashable, ModelDigest, Round,
    Signature, Version,
};

/// Entries per signature batch. Larger batches save little time and cost the enclave memory.
const SIGNATURE_BATCH_SIZE: usize = 256;

/// Everything about a member except its masked update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The device's credential.
    pub credential: Credential,
    /// The encapsulation of the member's secrets.
    pub encapsulation: Encapsulation,
    /// The encoded commitment to the update.
    pub commitment: [u8; 32],
    /// The digest of the body's header, which holds the digests of the rest.
    pub body_digest: Digest,
    /// The device's signature on the other fields, the descriptor digest and the model digest.
    pub signature: Signature,
}

impl Hashable for Entry {
    const CONTEXT: &'static str = "onesum v1 entry";
}

impl Document for Entry {
    const NAME: &'static str = "entry";
    const MAGIC: [u8; 4] = *b"1SEN";
}

impl Entry {
    /// The length of an encoded entry, without a document header.
    pub const SIZE: usize = 272;

    /// Signs an entry for `round`.
    pub fn sign(
        round: &Round,
        device: &Device,
        encapsulation: Encapsulation,
        commitment: [u8; 32],
        body_digest: Digest,
    ) -> Self {
        let credential = *device.credential();
        let mut entry = Self {
            credential,
            encapsulation,
            commitment,
            body_digest,
            signature: Signature([0; 64]),
        };
        entry.signature = device.signing_key().sign(&entry.to_statement(round));
        entry
    }

    /// The member's id.
    pub fn device_id(&self) -> DeviceId {
        self.credential.enrolment.device_id
    }

    fn to_statement(self, round: &Round) -> EntryStatement {
        EntryStatement {
            version: round.task().version(),
            common: CommonFields {
                descriptor_digest: round.descriptor_digest(),
                credential: self.credential,
                encapsulation: self.encapsulation,
                commitment: self.commitment,
                body_digest: self.body_digest,
            },
            model_digest: round.model_digest(),
        }
    }

    /// Whether the device signed this entry for the descriptor and the model of `round`.
    pub fn is_signed_for(&self, round: &Round) -> bool {
        let [_, device_claim] = self.to_claims(round);
        device_claim.verify().is_ok()
    }

    /// Returns the credential's claim, then the device's.
    fn to_claims(self, round: &Round) -> [SignatureClaim; 2] {
        let device_key = self.credential.enrolment.device_key;
        [
            self.credential
                .to_claim(round.task().parameters().enrolment_key),
            SignatureClaim::new(device_key, &self.to_statement(round), self.signature),
        ]
    }
}

/// An entry that passed validation for a round.
#[derive(Clone, Copy, Debug)]
pub struct ValidEntry {
    entry: Entry,
    commitment: Commitment,
    model_digest: ModelDigest,
}

impl ValidEntry {
    /// The entry.
    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    /// The model that the entry signed.
    pub fn model_digest(&self) -> ModelDigest {
        self.model_digest
    }

    /// The decoded commitment.
    pub fn commitment(&self) -> Commitment {
        self.commitment
    }
}

impl Round {
    /// Validates one entry. See [`Round::validate_entries`].
    pub fn validate_entry(&self, entry: &Entry) -> Result<ValidEntry, EntryError> {
        let valid_entries = self.validate_entries(std::slice::from_ref(entry));
        valid_entries
            .map(|entries| entries[0])
            .map_err(|invalid| invalid.source)
    }

    /// Validates each entry's signatures, points and selection. An entry's verdict does not depend
    /// on the other entries; in particular, repeated devices are the caller's concern.
    pub fn validate_entries(&self, entries: &[Entry]) -> Result<Vec<ValidEntry>, InvalidEntry> {
        let mut valid_entries = Vec::with_capacity(entries.len());
        for batch in entries.chunks(SIGNATURE_BATCH_SIZE) {
            let claims = batch.iter().flat_map(|entry| entry.to_claims(self));
            let is_batch_signed = SignatureClaim::verify_batch(claims).is_ok();
            for entry in batch {
                let signatures = if is_batch_signed {
                    Ok(())
                } else {
                    self.check_signatures(entry)
                };
                let valid_entry = signatures.and_then(|()| self.check_fields(entry));
                let index = valid_entries.len();
                valid_entries.push(valid_entry.map_err(|source| InvalidEntry { index, source })?);
            }
        }
        Ok(valid_entries)
    }

    fn check_signatures(&self, entry: &Entry) -> Result<(), EntryError> {
        let [credential_claim, device_claim] = entry.to_claims(self);
        credential_claim
            .verify()
            .map_err(|_| EntryError::InvalidCredential)?;
        device_claim
            .verify()
            .map_err(|_| EntryError::InvalidSignature)
    }

    /// Requires valid signatures.
    fn check_fields(&self, entry: &Entry) -> Result<ValidEntry, EntryError> {
        if entry.credential.enrolment.device_key.has_weak_encoding() {
            return Err(EntryError::WeakDeviceKey);
        }
        if !entry.encapsulation.is_strong() {
            return Err(EntryError::WeakEncapsulation);
        }
        if !self.is_selected(entry.device_id()) {
            return Err(EntryError::NotSelected);
        }
        let commitment =
            Commitment::from_bytes(&entry.commitment).ok_or(EntryError::InvalidCommitment)?;
        Ok(ValidEntry {
            entry: *entry,
            commitment,
            model_digest: self.model_digest(),
        })
    }
}

/// Why an entry was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EntryError {
    #[error("the credential was not issued by this task's enrolment authority")]
    InvalidCredential,
    #[error("the device's signature does not match this entry, round and model")]
    InvalidSignature,
    #[error("the device key is not canonical or has small order")]
    WeakDeviceKey,
    #[error("the encapsulation is not canonical or has small order")]
    WeakEncapsulation,
    #[error("the commitment is not a ristretto255 point")]
    InvalidCommitment,
    #[error("the device is not selected for this round")]
    NotSelected,
}

/// The first refused entry of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("entry {index} is invalid: {source}")]
pub struct InvalidEntry {
    /// The entry's index in the list.
    pub index: usize,
    /// The reason.
    pub source: EntryError,
}

/// What the device signs.
#[derive(BorshSerialize)]
struct EntryStatement {
    #[borsh(skip)]
    version: Version,
    common: CommonFields,
    model_digest: ModelDigest,
}

/// The fields that both versions sign.
#[derive(BorshSerialize)]
struct CommonFields {
    descriptor_digest: Digest,
    credential: Credential,
    encapsulation: Encapsulation,
    commitment: [u8; 32],
    body_digest: Digest,
}

impl Hashable for EntryStatement {
    const CONTEXT: &'static str = "onesum v2 entry statement";

    fn digest(&self) -> Digest {
        match self.version {
            Version::V1 => Digest::hash_in_context("onesum v1 entry statement", &self.common),
            Version::V2 => Digest::hash_in_context(Self::CONTEXT, self),
        }
    }
}
