//! Ed25519 over message digests, verified by the ZIP-215 rules so that batch and single
//! verification accept exactly the same signatures.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use once_cell::race::OnceBox;
use rand::SeedableRng;
use rand::rngs::StdRng;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::codec::define_byte_string;
use crate::{DecodeError, Digest, Document, Hashable};

const BATCH_SEED_CONTEXT: &str = "onesum v1 signature batch seed";

/// Draws 256 bits from the operating system.
///
/// # Panics
/// If the operating system has no random source, since no key can then be made safely.
#[cfg(feature = "os-rng")]
pub fn generate_secret() -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    getrandom::fill(secret.as_mut()).expect("the operating system provides random bytes");
    secret
}

/// An Ed25519 private key. It is zeroized on drop and never printed.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// Generates a random key.
    #[cfg(feature = "os-rng")]
    pub fn generate() -> Self {
        Self::from_seed(&generate_secret())
    }

    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(seed))
    }

    /// Returns the seed, for storage.
    pub fn to_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// Encodes the key as the contents of a key file.
    pub fn to_file_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(KeyFile(self.0.to_bytes()).to_bytes())
    }

    /// Decodes the contents of a key file.
    pub fn from_file_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        KeyFile::from_bytes(bytes).map(|file| Self::from_seed(&file.0))
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs the digest of `message`.
    pub fn sign(&self, message: &impl Hashable) -> Signature {
        Signature(self.0.sign(&message.digest().0).to_bytes())
    }
}

impl Drop for SigningKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(for {})", self.public_key())
    }
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct KeyFile([u8; 32]);

impl Document for KeyFile {
    const NAME: &'static str = "signing key";
    const MAGIC: [u8; 4] = *b"1SKY";
}

define_byte_string!(
    /// An encoded Ed25519 public key.
    PublicKey,
    32
);

impl PublicKey {
    /// Checks a signature on the digest of `message`.
    pub fn verify(
        &self,
        message: &impl Hashable,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        SignatureClaim::new(*self, message, *signature).verify()
    }

    /// Whether the key is canonical and not of small order. Anyone can sign for a small-order key.
    pub fn is_strong(&self) -> bool {
        !self.has_weak_encoding() && CompressedEdwardsY(self.0).decompress().is_some()
    }

    /// The opposite of [`Self::is_strong`] for a key that is known to be a point, such as one that
    /// verified a signature. It saves decompressing the key again.
    pub(crate) fn has_weak_encoding(&self) -> bool {
        static TORSION: OnceBox<[[u8; 32]; 8]> = OnceBox::new();
        let torsion =
            TORSION.get_or_init(|| Box::new(EIGHT_TORSION.map(|point| point.compress().0)));

        // A point and its negation have one order, and the top bit is the sign.
        let mut positive_point = self.0;
        positive_point[31] &= 0x7f;
        !is_reduced(&self.0) || torsion.contains(&positive_point)
    }
}

define_byte_string!(
    /// An encoded Ed25519 signature.
    Signature,
    64
);

/// Why a signature was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SignatureError {
    #[error("the signature does not match")]
    Mismatch,
    #[error("the signing key {0} is not trusted for this statement")]
    UntrustedSigner(PublicKey),
}

/// A statement with one signature and the key that made it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What is claimed. It is unverified until [`Signed::verify`] returns it.
    pub statement: T,
    /// The key that signed.
    pub signer: PublicKey,
    /// The signature on the statement's digest.
    pub signature: Signature,
}

impl<T: Hashable> Signed<T> {
    /// Signs `statement`.
    pub fn sign(statement: T, key: &SigningKey) -> Self {
        let signature = key.sign(&statement);
        Self {
            statement,
            signer: key.public_key(),
            signature,
        }
    }

    /// Returns the statement if one of `trusted_signers` signed it.
    pub fn verify(&self, trusted_signers: &[PublicKey]) -> Result<&T, SignatureError> {
        if !trusted_signers.contains(&self.signer) {
            return Err(SignatureError::UntrustedSigner(self.signer));
        }
        self.signer.verify(&self.statement, &self.signature)?;
        Ok(&self.statement)
    }
}

/// A signature that has yet to be checked, alone or in a batch.
pub(crate) struct SignatureClaim {
    key: PublicKey,
    digest: Digest,
    signature: Signature,
}

impl SignatureClaim {
    pub(crate) fn new(key: PublicKey, message: &impl Hashable, signature: Signature) -> Self {
        Self {
            key,
            digest: message.digest(),
            signature,
        }
    }

    pub(crate) fn verify(&self) -> Result<(), SignatureError> {
        self.to_item()
            .verify_single()
            .map_err(|_| SignatureError::Mismatch)
    }

    /// The coefficients are expanded from a hash of the whole batch, so no signer can know them
    /// before it has chosen its signatures, and the check needs no random source.
    pub(crate) fn verify_batch(claims: impl Iterator<Item = Self>) -> Result<(), SignatureError> {
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        let mut transcript = blake3::Hasher::new_derive_key(BATCH_SEED_CONTEXT);
        for claim in claims {
            transcript
                .update(&claim.key.0)
                .update(&claim.digest.0)
                .update(&claim.signature.0);
            verifier.queue(claim.to_item());
        }
        verifier
            .verify(StdRng::from_seed(transcript.finalize().into()))
            .map_err(|_| SignatureError::Mismatch)
    }

    fn to_item(&self) -> ed25519_zebra::batch::Item {
        (self.key.0.into(), self.signature.0.into(), &self.digest.0).into()
    }
}

/// Whether the low 255 bits of a little-endian field element are below 2^255 - 19.
fn is_reduced(encoding: &[u8; 32]) -> bool {
    let [lowest, middle @ .., highest] = encoding;
    *lowest < 0xed || middle.iter().any(|&byte| byte != 0xff) || highest & 0x7f != 0x7f
}
