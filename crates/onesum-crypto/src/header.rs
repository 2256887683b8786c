//! The start of a body: the digests of its two other parts, and a tag that binds them to one seed.

use crate::key::Seed;
use crate::keystream::derive_digest;
use crate::layout::Layout;
use crate::round::UploadId;

/// The first bytes of a body. They are all that the enclave needs of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub(crate) masked_digest: [u8; 32],
    pub(crate) proof_digest: [u8; 32],
    pub(crate) tag: [u8; 32],
}

impl Header {
    /// The size of the encoding in bytes.
    pub const SIZE: usize = 96;

    /// Decodes a header. Only the enclave can check its tag.
    pub fn from_bytes(bytes: &[u8; Self::SIZE]) -> Self {
        let [masked_digest, proof_digest, tag] = bytemuck::cast(*bytes);
        Self {
            masked_digest,
            proof_digest,
            tag,
        }
    }

    /// Encodes the header.
    pub fn to_bytes(&self) -> [u8; Self::SIZE] {
        bytemuck::cast([self.masked_digest, self.proof_digest, self.tag])
    }

    /// Returns the digest that a device signs. It covers the whole body.
    pub fn compute_body_digest(&self) -> [u8; 32] {
        derive_digest("onesum v2 body digest", &[&self.to_bytes()])
    }

    pub(crate) fn new(
        seed: &Seed,
        id: &UploadId,
        masked_digest: [u8; 32],
        proof_digest: [u8; 32],
    ) -> Self {
        let tag = derive_digest(
            "onesum v2 header tag",
            &[&seed.0, &id.0, &masked_digest, &proof_digest],
        );
        Self {
            masked_digest,
            proof_digest,
            tag,
        }
    }
}

/// Whether `body` is the one that `body_digest` covers, for a device that has stored its upload.
pub fn is_body_intact(layout: &Layout, body: &[u8], body_digest: &[u8; 32]) -> bool {
    let Some((header, rest)) = body
        .split_first_chunk()
        .filter(|_| body.len() == layout.upload_size())
    else {
        return false;
    };
    let header = Header::from_bytes(header);
    let (masked, proof) = rest.split_at(rest.len() - layout.proof_size());
    header.compute_body_digest() == *body_digest
        && create_masked_hasher().update(masked).finalize() == header.masked_digest
        && compute_proof_digest(layout, proof) == header.proof_digest
}

/// Starts the digest of `y`. Zeros replace the header, so that a body's aligned chunks are whole
/// subtrees of the hash.
pub(crate) fn create_masked_hasher() -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_derive_key("onesum v2 masked digest");
    hasher.update(&[0; Header::SIZE]);
    hasher
}

/// Returns the digest of `w`, `p` and the padded `h`.
pub(crate) fn compute_proof_digest(layout: &Layout, proof: &[u8]) -> [u8; 32] {
    let padding = vec![0; layout.hash_padding_size()];
    derive_digest("onesum v2 proof digest", &[proof, &padding])
}
