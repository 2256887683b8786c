//! Encrypts seeds to one replica, with HPKE (RFC 9180) and the hybrid post-quantum KEM X-Wing.
//!
//! An envelope is the encapsulation and the ciphertext. It has no index and no count. Anyone can
//! seal one, so its seeds mean nothing until [`crate::CheckedSeeds`] compares them with a header.

use std::fmt;

use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use zeroize::Zeroizing;

use crate::constant_time::declassify;
use crate::errors::SeedError;
use crate::keystream::{Keystream, derive_digest};

type Kem = hpke::kem::XWing;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;

pub(crate) type Seed = [u8; 32];

const ENCAPSULATION_SIZE: usize = 1120;
const TAG_SIZE: usize = 16;

/// The sender's index in the `info` of a device's envelope.
const DEVICE_INDEX: u8 = u8::MAX;

/// One replica's public key for one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundPublicKey(<Kem as hpke::Kem>::PublicKey);

impl RoundPublicKey {
    /// The size of the encoding in bytes.
    pub const ENCODED_SIZE: usize = 1216;

    /// Returns `None` unless `bytes` are an X-Wing encapsulation key.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Deserializable::from_bytes(bytes).ok().map(Self)
    }

    /// Encodes the key.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.to_bytes().to_vec()
    }
}

/// One replica's private key for one round. It is zeroized on drop.
#[derive(Clone)]
pub struct RoundSecretKey(<Kem as hpke::Kem>::PrivateKey);

impl RoundSecretKey {
    /// Derives the key with HPKE's `DeriveKeyPair`.
    pub fn derive(key_material: &[u8; 32]) -> Self {
        Self(Kem::derive_keypair(key_material).0)
    }

    /// Opens a stream that only the holder of this key can compute, and that is unique to `input`.
    pub(crate) fn open_private_stream(&self, input: &[u8; 32]) -> Keystream {
        let mut material = Zeroizing::new([*input; 2]);
        self.0.write_exact(&mut material[0]);
        Keystream::new("onesum v3 wrapped seeds", material.as_flattened(), 0)
    }

    /// Returns the key to which devices and other replicas seal.
    pub fn to_public_key(&self) -> RoundPublicKey {
        RoundPublicKey(Kem::sk_to_pk(&self.0))
    }
}

impl fmt::Debug for RoundSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("RoundSecretKey")
            .finish_non_exhaustive()
    }
}

/// Returns the digest that an [`crate::UploadId`] covers. `envelopes` are in the order of the
/// replicas, and an empty one stands for a replica without a round key.
pub fn compute_envelopes_digest(envelopes: &[impl AsRef<[u8]>]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("onesum v3 envelopes");
    for envelope in envelopes.iter().map(AsRef::as_ref) {
        hasher
            .update(&(envelope.len() as u64).to_le_bytes())
            .update(envelope);
    }
    hasher.finalize().into()
}

pub(crate) const fn compute_envelope_size(seed_count: usize) -> usize {
    ENCAPSULATION_SIZE + seed_count * size_of::<Seed>() + TAG_SIZE
}

/// What an envelope is bound to.
#[derive(Clone, Copy)]
pub(crate) struct EnvelopeContext {
    pub member_digest: [u8; 32],
    /// `None` for the device.
    pub sender_index: Option<usize>,
    pub recipient_index: usize,
}

impl EnvelopeContext {
    /// The envelope is a function of the arguments, so no replica but the sender may know `secret`.
    pub fn seal_seeds(self, key: &RoundPublicKey, seeds: &[Seed], secret: &[u8]) -> Vec<u8> {
        let (info, plaintext) = (self.build_info(), seeds.as_flattened());
        let material = Zeroizing::new(derive_digest(
            "onesum v3 envelope material",
            &[&info, &key.to_bytes(), plaintext, secret],
        ));
        let mut randomness = Keystream::new("onesum v3 envelope randomness", &*material, 0);
        let (encapsulation, mut ciphertext) = hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(
            &OpModeS::Base,
            &key.0,
            &info,
            plaintext,
            &[],
            &mut randomness,
        )
        .expect("X-Wing encapsulates to every key, and the plaintext is short");
        declassify(&mut ciphertext);
        let mut envelope = [&encapsulation.to_bytes()[..], &ciphertext].concat();
        declassify(&mut envelope);
        envelope
    }

    /// Returns exactly `seed_count` seeds, concatenated.
    pub fn open_seeds(
        self,
        key: &RoundSecretKey,
        envelope: &[u8],
        seed_count: usize,
    ) -> Result<Zeroizing<Vec<u8>>, SeedError> {
        if envelope.len() != compute_envelope_size(seed_count) {
            return Err(SeedError::Envelope);
        }
        let (encapsulation, ciphertext) = envelope.split_at(ENCAPSULATION_SIZE);
        Deserializable::from_bytes(encapsulation)
            .and_then(|encapsulation| {
                hpke::single_shot_open::<Aead, Kdf, Kem>(
                    &OpModeR::Base,
                    &key.0,
                    &encapsulation,
                    &self.build_info(),
                    ciphertext,
                    &[],
                )
            })
            .map(Zeroizing::new)
            .map_err(|_| SeedError::Envelope)
    }

    fn build_info(self) -> Vec<u8> {
        let indexes = [
            self.sender_index.map_or(DEVICE_INDEX, |index| index as u8),
            self.recipient_index as u8,
        ];
        [&b"onesum v3 envelope"[..], &self.member_digest, &indexes].concat()
    }
}
