//! The server's secrets, and the files that hold them.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DelegatedKey, DeviceIdKey, Digest, Document, SigningKey};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::EnrolmentError;

/// A shorter token could be guessed.
const MIN_BACKEND_TOKEN_LENGTH: usize = 32;

/// What an enrolment server needs to issue credentials.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct IssuerKeys {
    #[zeroize(skip)]
    pub(crate) deployment_id: Digest,
    seed: [u8; 32],
    pub(crate) expires_at: u64,
    #[zeroize(skip)]
    pub(crate) id_key: DeviceIdKey,
}

impl Document for IssuerKeys {
    const NAME: &'static str = "enrolment server's keys";
    const MAGIC: [u8; 4] = *b"1SIK";
}

impl IssuerKeys {
    /// Wraps `signing_key`, which expires at the Unix time `expires_at`.
    pub fn new(
        deployment_id: Digest,
        signing_key: &SigningKey,
        expires_at: u64,
        id_key: DeviceIdKey,
    ) -> Self {
        Self {
            deployment_id,
            seed: *signing_key.to_seed(),
            expires_at,
            id_key,
        }
    }

    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, EnrolmentError> {
        let bytes = read_secret(path)?;
        Self::from_bytes(&bytes).map_err(|error| EnrolmentError::from_file(path, error))
    }

    /// Returns the contents of such a file.
    pub fn to_file_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(self.to_bytes())
    }

    /// Returns what the roster must list for these keys' credentials to count.
    pub fn to_delegated_key(&self) -> DelegatedKey {
        DelegatedKey {
            key: self.to_signing_key().public_key(),
            expires_at: self.expires_at,
        }
    }

    /// Returns the key that signs credentials.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.seed)
    }
}

/// Returns the hash of the token in the file at `path`. Comparisons of such hashes are constant-time.
pub(crate) fn read_backend_token(path: &Path) -> Result<blake3::Hash, EnrolmentError> {
    let bytes = read_secret(path)?;
    let text = str::from_utf8(&bytes).map_err(|error| EnrolmentError::from_file(path, error))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    if token.len() < MIN_BACKEND_TOKEN_LENGTH {
        let reason = format!("the token has under {MIN_BACKEND_TOKEN_LENGTH} characters");
        return Err(EnrolmentError::from_file(path, reason));
    }
    Ok(hash_token(token))
}

pub(crate) fn hash_token(token: &str) -> blake3::Hash {
    blake3::derive_key("onesum v3 enrolment token", token.trim().as_bytes()).into()
}

fn read_secret(path: &Path) -> Result<Zeroizing<Vec<u8>>, EnrolmentError> {
    (fs::read(path).map(Zeroizing::new)).map_err(|error| EnrolmentError::from_file(path, error))
}
