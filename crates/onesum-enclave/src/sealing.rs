//! Encrypts a replica's durable state for an untrusted disk.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_protocol::{
    AbortReason, Certificate, DecodeError, Document, Outcome, Release, Task, Verdict,
};
use zeroize::Zeroizing;

use crate::message::Value;
use crate::ratchet::Ratchet;
use crate::{DurableState, Secret};

const SEALING_KEY_CONTEXT: &str = "onesum v1 sealing key";

/// The format version that is written.
const CURRENT_VERSION: u8 = 2;

/// Seals one replica's state in one task. The key does not depend on the binary's measurement, so
/// state survives an upgrade.
pub struct Sealer(XChaCha20Poly1305);

impl Sealer {
    /// Derives the sealing key.
    pub fn new(root_secret: &Secret, task: &Task) -> Self {
        let key = root_secret.derive_secret(SEALING_KEY_CONTEXT, &task.digest().0);
        Self(XChaCha20Poly1305::new(key.as_bytes().into()))
    }

    /// Encrypts `state`. `randomness` must be fresh; its first 24 bytes become the public nonce.
    pub fn seal_state(&self, state: &DurableState, randomness: &Secret) -> Vec<u8> {
        // Sized first, because growing would leave copies of the ratchet in freed memory.
        let plaintext_size = borsh::object_length(state).expect("the state has a length");
        let mut plaintext = Zeroizing::new(Vec::with_capacity(plaintext_size));
        (state.serialize(&mut *plaintext)).expect("writing to a vector succeeds");
        let nonce: [u8; 24] = std::array::from_fn(|index| randomness.as_bytes()[index]);
        let payload = SealedState::<CURRENT_VERSION>::attach_header(&plaintext);
        let ciphertext = (self.0.encrypt(&nonce.into(), payload))
            .expect("the state is far below the cipher's length limit");
        SealedState::<CURRENT_VERSION> { nonce, ciphertext }.to_bytes()
    }

    /// Authenticates and decrypts a state. An old state opens too: catch-up deals with that.
    pub fn unseal_state(&self, bytes: &[u8]) -> Result<DurableState, UnsealError> {
        match self.decrypt_state::<CURRENT_VERSION, _>(bytes) {
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion { version: 1, .. })) => {
                self.decrypt_state::<1, StateV1>(bytes).map(Into::into)
            }
            result => result,
        }
    }

    fn decrypt_state<const VERSION: u8, T: BorshDeserialize>(
        &self,
        bytes: &[u8],
    ) -> Result<T, UnsealError> {
        let SealedState { nonce, ciphertext } = SealedState::<VERSION>::from_bytes(bytes)?;
        let payload = SealedState::<VERSION>::attach_header(&ciphertext);
        let plaintext =
            (self.0.decrypt(&nonce.into(), payload)).map_err(|_| UnsealError::NotAuthentic)?;
        borsh::from_slice(&Zeroizing::new(plaintext)).map_err(|_| UnsealError::NotAuthentic)
    }
}

/// Why bytes are not this replica's sealed state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum UnsealError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the sealed state is corrupt, or belongs to another replica or task")]
    NotAuthentic,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SealedState<const VERSION: u8> {
    nonce: [u8; 24],
    ciphertext: Vec<u8>,
}

impl<const VERSION: u8> Document for SealedState<VERSION> {
    const NAME: &'static str = "sealed state";
    const MAGIC: [u8; 4] = *b"1SSS";
    const VERSION: u8 = VERSION;
}

impl<const VERSION: u8> SealedState<VERSION> {
    const HEADER: [u8; 5] = {
        let [first, second, third, fourth] = Self::MAGIC;
        [first, second, third, fourth, VERSION]
    };

    /// Authenticates the document's magic and version along with `message`.
    fn attach_header(message: &[u8]) -> Payload<'_, 'static> {
        Payload {
            msg: message,
            aad: &Self::HEADER,
        }
    }
}

/// The plaintext of format version 1.
#[derive(BorshDeserialize)]
struct StateV1 {
    ratchet: Ratchet,
    last_outcome: Option<Certificate<Outcome>>,
    voted_release: Option<Release>,
    releases: Vec<Certificate<Release>>,
    voted_outcome: Option<Outcome>,
}

impl From<StateV1> for DurableState {
    fn from(old: StateV1) -> Self {
        // A vote for too few members excluded any release, and a certificate overrode a vote.
        let too_few_members = Verdict::Aborted(AbortReason::TooFewMembers);
        let held_release = old.releases.first().map(|held| held.statement);
        let release = match old.voted_outcome {
            Some(outcome) if outcome.verdict == too_few_members => Some(None),
            _ => held_release.or(old.voted_release).map(Some),
        };
        let votes = [
            release.map(Value::Release),
            old.voted_outcome.map(Value::Outcome),
        ];
        let mut state = Self::new(old.ratchet, old.last_outcome);
        state.registry.is_admitted = true;
        for value in votes.into_iter().flatten() {
            let acceptor = state.acceptors.entry(value.subject()).or_default();
            acceptor.pinned_value = Some(value);
        }
        state
    }
}
