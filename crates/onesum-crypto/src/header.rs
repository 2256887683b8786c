//! The digests that fix an upload before its first challenge. They outlive the proof.

use crate::errors::Rejection;
use crate::keystream::derive_digest;
use crate::round::{RoundParameters, UploadId};

/// The digests of an upload's seeds, of its body and of its row commitments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub(crate) id: UploadId,
    pub(crate) seed_digests: Vec<[u8; 32]>,
    pub(crate) body_digest: [u8; 32],
    pub(crate) commitments_digest: [u8; 32],
}

impl Header {
    /// The size of the encoding in bytes.
    pub fn get_encoded_size(round: &RoundParameters) -> usize {
        32 * (round.seed_count + 2)
    }

    /// The upload's id.
    pub fn id(&self) -> &UploadId {
        &self.id
    }

    /// Decodes a stored header, and requires it to be the one whose digest the device signed.
    pub fn from_bytes(
        id: &UploadId,
        bytes: &[u8],
        signed_digest: &[u8; 32],
    ) -> Result<Self, Rejection> {
        let ([seed_digests @ .., body_digest, commitments_digest], []) = bytes.as_chunks() else {
            return Err(Rejection::Damaged);
        };
        let header = Self {
            id: *id,
            seed_digests: seed_digests.to_vec(),
            body_digest: *body_digest,
            commitments_digest: *commitments_digest,
        };
        let is_signed =
            seed_digests.len() == id.round.seed_count && header.compute_digest() == *signed_digest;
        is_signed.then_some(header).ok_or(Rejection::Damaged)
    }

    /// Encodes the header.
    pub fn to_bytes(&self) -> Vec<u8> {
        [
            self.seed_digests.as_flattened(),
            &self.body_digest,
            &self.commitments_digest,
        ]
        .concat()
    }

    /// Whether `commitments` are the encoded row commitments that the header names.
    pub fn matches_commitments(&self, commitments: &[u8]) -> bool {
        compute_commitments_digest(commitments) == self.commitments_digest
    }

    /// Returns the digest that the device's entry signs. It covers the [`UploadId`].
    pub fn compute_digest(&self) -> [u8; 32] {
        derive_digest("onesum v3 header", &[&self.id.digest, &self.to_bytes()])
    }
}

pub(crate) fn create_body_hasher() -> blake3::Hasher {
    blake3::Hasher::new_derive_key("onesum v3 body")
}

pub(crate) fn compute_commitments_digest(commitments: &[u8]) -> [u8; 32] {
    derive_digest("onesum v3 row commitments", &[commitments])
}
