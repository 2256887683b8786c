//! The parts of an upload before its body: the envelope slots and the proof, and what is kept of them.
//!
//! Bytes that do not match the entry's digests are never a verdict, since anyone could have sent them.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{
    BatchVerifier, BodyValidator, CheckedSeeds, ExpandedProof, Header, Proof, Rejection,
    RoundParameters, UploadId, compute_envelopes_digest,
};
use serde::{Deserialize, Serialize};

use crate::{Digest, Entry, Round, RoundSecretKey};

/// The envelope slots and the proof of an upload, which match its entry. Clones share their data.
#[derive(Clone)]
pub struct UploadPrefix(Arc<PrefixData>);

struct PrefixData {
    parameters: RoundParameters,
    entry: Entry,
    header: Header,
    proof: Proof,
    bytes: Vec<u8>,
}

impl UploadPrefix {
    /// Parses the first [`Round::body_offset`] bytes of the upload that the validated `entry` signed.
    pub fn parse(round: &Round, entry: &Entry, bytes: &[u8]) -> Result<Self, UploadError> {
        if bytes.len() != round.body_offset() {
            return Err(UploadError::Damaged);
        }
        let parameters = round.to_parameters();
        let (slots, proof) = bytes.split_at(bytes.len() - parameters.proof_size());
        let envelopes_digest = hash_slots(slots, round.seed_count());
        let (proof, header) = decode_proof(&parameters, entry, envelopes_digest, proof)?;
        Ok(Self(Arc::new(PrefixData {
            parameters,
            entry: *entry,
            header,
            proof,
            bytes: bytes.to_vec(),
        })))
    }

    /// The upload's entry.
    pub fn entry(&self) -> &Entry {
        &self.0.entry
    }

    /// The upload's header.
    pub fn header(&self) -> &Header {
        &self.0.header
    }

    /// The upload's proof.
    pub fn proof(&self) -> &Proof {
        &self.0.proof
    }

    /// The parsed bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// Creates the validator of the upload's body.
    ///
    /// # Panics
    /// If the operating system has no random source.
    pub fn create_validator(&self) -> BodyValidator {
        BodyValidator::new(&self.0.proof).expect("the operating system provides random bytes")
    }

    /// Verifies the proof alone, as an aggregator does when a replica accuses it.
    ///
    /// # Panics
    /// If the operating system has no random source.
    pub fn verify_proof(&self) -> bool {
        let mut verifier = BatchVerifier::new(&self.0.parameters)
            .expect("the operating system provides random bytes");
        verifier.add_proof(&ExpandedProof::new(self.0.proof.clone()));
        verifier.finalize().invalid_indexes.is_empty()
    }

    /// Returns what is stored of the upload until its round's outcome.
    pub fn to_member(&self) -> Member {
        Member {
            entry: self.0.entry,
            header: self.0.header.to_bytes(),
            envelopes: self.split_bytes().0.to_vec(),
        }
    }

    /// Returns what the replica at `replica_index` needs to vote on the upload.
    pub fn to_view(&self, replica_index: u8) -> UploadView {
        let seed_count = self.0.parameters.seed_count() as u8;
        UploadView {
            member: self.to_member().to_view(seed_count, replica_index),
            proof: self.split_bytes().1.to_vec(),
        }
    }

    /// Whether the slot of `replica_index` holds an envelope, which need not open.
    pub fn has_envelope(&self, replica_index: u8) -> bool {
        let seed_count = self.0.parameters.seed_count() as u8;
        (list_envelopes(self.split_bytes().0, seed_count).nth(replica_index.into()))
            .is_some_and(|envelope| !envelope.is_empty())
    }

    fn split_bytes(&self) -> (&[u8], &[u8]) {
        let bytes = self.as_bytes();
        bytes.split_at(bytes.len() - self.0.parameters.proof_size())
    }
}

impl fmt::Debug for UploadPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "UploadPrefix(of {})", self.entry().device_id())
    }
}

/// What is stored of an upload besides the sum of bodies. The proof is not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The entry.
    pub entry: Entry,
    /// The encoded header.
    pub header: Vec<u8>,
    /// One slot for each seed. A slot of zeros holds no envelope.
    pub envelopes: Vec<u8>,
}

impl Member {
    /// The header has a digest of each seed, and two more.
    pub(crate) fn count_seeds(&self) -> u8 {
        (self.header.len() / size_of::<Digest>()).saturating_sub(2) as u8
    }

    /// Returns the member with only the envelope of `replica_index`.
    pub fn to_view(&self, seed_count: u8, replica_index: u8) -> MemberView {
        let envelope = list_envelopes(&self.envelopes, seed_count).nth(replica_index.into());
        MemberView {
            entry: self.entry,
            header: self.header.clone(),
            envelopes_digest: hash_slots(&self.envelopes, seed_count),
            envelope: match envelope {
                None | Some([]) => Envelope::Missing,
                Some(envelope) => Envelope::Direct(envelope.to_vec()),
            },
        }
    }
}

/// A member as one replica receives it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberView {
    /// The entry.
    pub entry: Entry,
    /// The encoded header.
    pub header: Vec<u8>,
    /// The digest of all of the device's envelopes.
    pub envelopes_digest: Digest,
    /// The replica's seeds.
    pub envelope: Envelope,
}

/// One replica's encrypted seeds of one upload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Envelope {
    /// The device had no round key of that index.
    Missing,
    /// The device's envelope.
    Direct(Vec<u8>),
    /// The envelopes of two other replicas, each after its sender's index.
    Forwarded([(u8, Vec<u8>); 2]),
}

impl MemberView {
    /// Decrypts the seeds, and compares them with the header that the entry signed. Anyone can seal an
    /// envelope, so no seed may be used without that comparison.
    pub fn open_seeds(
        &self,
        round: &Round,
        replica_index: u8,
        round_key: &RoundSecretKey,
    ) -> Result<CheckedSeeds, ViewError> {
        let header = self.decode_header(&round.to_parameters())?;
        let index = usize::from(replica_index);
        let seeds = match &self.envelope {
            Envelope::Missing => return Err(ViewError::Envelope),
            Envelope::Direct(envelope) => {
                CheckedSeeds::open_envelope(&header, index, round_key, envelope)
            }
            Envelope::Forwarded(envelopes) => {
                let replies = (envelopes.each_ref())
                    .map(|(sender, bytes)| (usize::from(*sender), &bytes[..]));
                CheckedSeeds::open_forwarded(&header, index, round_key, replies)
            }
        };
        seeds.map_err(|_| ViewError::Envelope)
    }

    pub(crate) fn decode_header(&self, parameters: &RoundParameters) -> Result<Header, ViewError> {
        let id = UploadId::new(
            parameters,
            &self.entry.device_id().0,
            &self.envelopes_digest.0,
        );
        Header::from_bytes(&id, &self.header, &self.entry.header_digest.0)
            .map_err(|_| ViewError::Damaged)
    }
}

/// An upload as one replica receives it for its vote: without the body and the others' envelopes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadView {
    /// What the replica receives again when it adds the member.
    pub member: MemberView,
    /// The encoded proof.
    pub proof: Vec<u8>,
}

/// Decodes the proof that `entry` signed, and requires its header to be the signed one.
pub(crate) fn decode_proof(
    parameters: &RoundParameters,
    entry: &Entry,
    envelopes_digest: Digest,
    bytes: &[u8],
) -> Result<(Proof, Header), UploadError> {
    if Digest::hash_bytes(bytes) != entry.proof_digest {
        return Err(UploadError::Damaged);
    }
    let id = UploadId::new(parameters, &entry.device_id().0, &envelopes_digest.0);
    let proof = Proof::from_bytes(&id, bytes)?;
    let header = proof.to_header();
    if header.compute_digest() != entry.header_digest.0 {
        return Err(UploadError::Damaged);
    }
    Ok((proof, header))
}

/// Lists the envelope in each of `slots`, which is empty for a slot of zeros.
fn list_envelopes(slots: &[u8], seed_count: u8) -> impl Iterator<Item = &[u8]> {
    let slot_size = slots.len() / usize::from(seed_count.max(1));
    (slots.chunks(slot_size.max(1))).map(|slot| match slot.iter().all(|&byte| byte == 0) {
        true => &[],
        false => slot,
    })
}

fn hash_slots(slots: &[u8], seed_count: u8) -> Digest {
    Digest(compute_envelopes_digest(&Vec::from_iter(list_envelopes(
        slots, seed_count,
    ))))
}

/// Why an upload was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// This is no verdict: the sender may repeat the transfer.
    #[error("the upload does not have the size or the digests that its entry signed")]
    Damaged,
    /// The device signed an invalid upload.
    #[error(transparent)]
    Invalid(RefusalReason),
}

impl From<Rejection> for UploadError {
    fn from(rejection: Rejection) -> Self {
        Self::Invalid(match rejection {
            Rejection::Damaged => return Self::Damaged,
            Rejection::Encoding => RefusalReason::Encoding,
            Rejection::Link | Rejection::Syndromes => RefusalReason::Link,
            Rejection::Fingerprint(_) | Rejection::LinkShares | Rejection::SyndromeShares => {
                RefusalReason::Seeds
            }
        })
    }
}

/// The check that an upload failed.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
)]
#[cfg_attr(
    feature = "api",
    derive(strum::IntoStaticStr, strum::VariantArray),
    strum(serialize_all = "snake_case")
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RefusalReason {
    #[error("the upload has a non-canonical residue, symbol or scalar")]
    Encoding,
    #[error("the proof does not show that the committed update is within the norm bound")]
    Proof,
    /// Only rounds of version 2 have this reason.
    #[error("the commitment does not match the masked update")]
    Commitment,
    #[error("the masked update is not the one that the proof is about")]
    Link,
    #[error("the seeds in the envelopes are not those of the proof")]
    Seeds,
}

/// Why a replica has no seeds of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ViewError {
    #[error("header or envelopes_digest is not what the entry signed for this round and model")]
    Damaged,
    #[error("the envelope is missing, does not open, or has other seeds than the header")]
    Envelope,
}
