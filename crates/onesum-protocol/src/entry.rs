//! A member's entry, and the one rule that admits it.
//!
//! Aggregator, enclave and auditor all call [`Round::validate_entries`], so an entry that has earned a
//! receipt passes every later check.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{decode_or_convert, encode, read_field};
use crate::signing::SignatureClaim;
use crate::{
    Credential, DecodeError, Device, DeviceId, Digest, Document, Hashable, ModelDigest, PublicKey,
    Round, Signature, Version, legacy,
};

/// Entries per signature batch. Larger batches save little time and cost the enclave memory.
const SIGNATURE_BATCH_SIZE: usize = 256;

/// A member's signed claim to one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The device's credential.
    pub credential: Credential,
    /// The digest of the upload's header, which covers its envelopes, seeds, body and commitments.
    /// In versions 1 and 2, the encapsulation of the member's seed.
    pub header_digest: Digest,
    /// The plain BLAKE3 digest of the upload's proof. In versions 1 and 2, the digest of its body.
    pub proof_digest: Digest,
    /// The device's signature on the other fields, the descriptor digest and the model digest.
    pub signature: Signature,
    /// The commitment, which only an entry of version 1 or 2 has.
    pub legacy_commitment: Option<[u8; 32]>,
}

impl BorshSerialize for Entry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.write_signed_fields(writer)?;
        self.signature.serialize(writer)
    }
}

/// [`legacy::Entry`] decodes an entry of version 1 or 2.
impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            credential: read_field(reader)?,
            header_digest: read_field(reader)?,
            proof_digest: read_field(reader)?,
            signature: read_field(reader)?,
            legacy_commitment: None,
        })
    }
}

impl Hashable for Entry {
    const CONTEXT: &'static str = "onesum v1 entry";
}

impl Document for Entry {
    const NAME: &'static str = "entry";
    const MAGIC: [u8; 4] = *b"1SEN";
    const VERSION: u8 = 2;

    fn to_bytes(&self) -> Vec<u8> {
        encode(&(Self::MAGIC, self.get_document_version(), self))
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, |legacy::Entry(entry)| entry)
    }
}

impl Entry {
    /// The length of an encoded entry of version 3, without a document header.
    pub const SIZE: usize = 240;

    /// Signs an entry for `round`.
    pub fn sign(
        round: &Round,
        device: &Device,
        header_digest: Digest,
        proof_digest: Digest,
    ) -> Self {
        let unsigned = Self {
            credential: *device.credential(),
            header_digest,
            proof_digest,
            signature: Signature([0; 64]),
            legacy_commitment: None,
        };
        unsigned.with_signature(round, device)
    }

    pub(crate) fn with_signature(self, round: &Round, device: &Device) -> Self {
        Self {
            signature: device.signing_key().sign(&EntryStatement(&self, round)),
            ..self
        }
    }

    /// Whether the entry has the form of versions 1 and 2.
    pub fn is_legacy(&self) -> bool {
        self.legacy_commitment.is_some()
    }

    /// The version of a document that holds this entry.
    pub(crate) fn get_document_version(&self) -> u8 {
        if self.is_legacy() { 1 } else { Self::VERSION }
    }

    /// The member's id.
    pub fn device_id(&self) -> DeviceId {
        self.credential.enrolment.device_id
    }

    fn write_signed_fields(&self, writer: &mut impl io::Write) -> io::Result<()> {
        (self.credential, self.header_digest).serialize(writer)?;
        if let Some(commitment) = self.legacy_commitment {
            commitment.serialize(writer)?;
        }
        self.proof_digest.serialize(writer)
    }

    /// Whether the device signed this entry for the descriptor and the model of `round`.
    pub fn is_signed_for(&self, round: &Round) -> bool {
        self.to_device_claim(round).verify().is_ok()
    }

    fn to_device_claim(self, round: &Round) -> SignatureClaim {
        let device_key = self.credential.enrolment.device_key;
        SignatureClaim::new(device_key, &EntryStatement(&self, round), self.signature)
    }
}

/// An entry that passed validation for a round.
#[derive(Clone, Copy, Debug)]
pub struct ValidEntry {
    entry: Entry,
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
}

impl Round {
    /// Validates one entry. See [`Round::validate_entries`].
    pub fn validate_entry(&self, entry: &Entry) -> Result<ValidEntry, EntryError> {
        let valid_entries = self.validate_entries(std::slice::from_ref(entry));
        valid_entries
            .map(|entries| entries[0])
            .map_err(|invalid| invalid.source)
    }

    /// Validates each entry's signatures, form and selection. An entry's verdict does not depend
    /// on the other entries; in particular, repeated devices are the caller's concern.
    ///
    /// It accepts only the enrolment keys of the latest link.
    pub fn validate_entries(&self, entries: &[Entry]) -> Result<Vec<ValidEntry>, InvalidEntry> {
        self.validate_with_keys(entries, &self.task().list_issuer_keys())
    }

    /// Like [`Self::validate_entries`], with the enrolment keys of every link of the round.
    pub(crate) fn audit_entries(&self, entries: &[Entry]) -> Result<Vec<ValidEntry>, InvalidEntry> {
        self.validate_with_keys(
            entries,
            &self.task().list_round_enrolment_keys(self.number()),
        )
    }

    fn validate_with_keys(
        &self,
        entries: &[Entry],
        enrolment_keys: &[PublicKey],
    ) -> Result<Vec<ValidEntry>, InvalidEntry> {
        let mut valid_entries = Vec::with_capacity(entries.len());
        for batch in entries.chunks(SIGNATURE_BATCH_SIZE) {
            let device_claims = batch.iter().map(|entry| entry.to_device_claim(self));
            // A credential does not name its issuer. Most share that of the batch's first, and the
            // single checks cover the others.
            let issuer = match (enrolment_keys, batch) {
                ([key], _) => Some(key),
                (keys, [first, _, ..]) => {
                    (keys.iter()).find(|&&key| first.credential.is_issued_by(key))
                }
                _ => None,
            };
            let is_batch_signed = issuer.is_some_and(|&key| {
                let credentials = batch.iter().map(|entry| entry.credential.to_claim(key));
                SignatureClaim::verify_batch(device_claims.chain(credentials)).is_ok()
            });
            for entry in batch {
                let signatures = if entry.is_legacy() != self.descriptor().is_legacy() {
                    Err(EntryError::OtherVersion)
                } else if is_batch_signed {
                    Ok(())
                } else {
                    self.check_signatures(entry, enrolment_keys)
                };
                let valid_entry = signatures.and_then(|()| self.check_fields(entry));
                let index = valid_entries.len();
                valid_entries.push(valid_entry.map_err(|source| InvalidEntry { index, source })?);
            }
        }
        Ok(valid_entries)
    }

    fn check_signatures(
        &self,
        entry: &Entry,
        enrolment_keys: &[PublicKey],
    ) -> Result<(), EntryError> {
        if !(enrolment_keys.iter()).any(|&key| entry.credential.is_issued_by(key)) {
            return Err(EntryError::InvalidCredential);
        }
        entry
            .to_device_claim(self)
            .verify()
            .map_err(|_| EntryError::InvalidSignature)
    }

    /// Requires valid signatures.
    fn check_fields(&self, entry: &Entry) -> Result<ValidEntry, EntryError> {
        if entry.credential.enrolment.device_key.has_weak_encoding() {
            return Err(EntryError::WeakDeviceKey);
        }
        if !self.is_selected(entry.device_id()) {
            return Err(EntryError::NotSelected);
        }
        Ok(ValidEntry {
            entry: *entry,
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
    #[error("the entry has the format of another protocol version than its round; upgrade onesum")]
    OtherVersion,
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
struct EntryStatement<'a>(&'a Entry, &'a Round);

impl BorshSerialize for EntryStatement<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(entry, round) = self;
        round.descriptor_digest().serialize(writer)?;
        entry.write_signed_fields(writer)?;
        match round.task().version() {
            Version::V1 => Ok(()),
            Version::V2 | Version::V3 => round.model_digest().serialize(writer),
        }
    }
}

impl Hashable for EntryStatement<'_> {
    const CONTEXT: &'static str = "onesum v3 entry statement";

    fn digest(&self) -> Digest {
        let context = match self.1.task().version() {
            Version::V1 => "onesum v1 entry statement",
            Version::V2 => "onesum v2 entry statement",
            Version::V3 => Self::CONTEXT,
        };
        Digest::hash_in_context(context, self)
    }
}
