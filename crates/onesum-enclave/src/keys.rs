//! 256-bit secrets, and the keys that a replica derives from its root secret.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::SigningKey;
use zeroize::{ZeroizeOnDrop, Zeroizing};

const VOTING_KEY_CONTEXT: &str = "onesum v1 voting key";

/// A uniformly random secret. It is zeroized on drop and cannot be printed.
#[derive(Clone, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Draws a secret from the operating system. Inside the enclave, only a platform calls this.
    pub fn generate() -> Self {
        let mut secret = Self([0; 32]);
        getrandom::fill(&mut secret.0).expect("the operating system provides random bytes");
        secret
    }

    /// Wraps uniformly random bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Exposes the bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Computes BLAKE3 `derive_key(context, self || input)`.
    #[must_use]
    pub fn derive_secret(&self, context: &str, input: &[u8]) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
        Self(hasher.update(&self.0).update(input).finalize().into())
    }

    /// Derives a replica's voting key from its root secret.
    pub fn derive_voting_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.derive_secret(VOTING_KEY_CONTEXT, &[]).0)
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        // `blake3::Hash` compares in constant time.
        *Zeroizing::new(blake3::Hash::from_bytes(self.0)) == other.0
    }
}

impl Eq for Secret {}
