//! Encrypts a replica's durable state for an untrusted disk.

mod earlier_formats;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_protocol::{DecodeError, Digest, Document, EpochChain, RoundNumber, Task, v1};
use zeroize::Zeroizing;

use self::earlier_formats::{StateV1, StateV2, StateV3};
use crate::{DurableState, Secret};

const SEALING_KEY_CONTEXT: &str = "onesum v3 sealing key";
const EARLIER_SEALING_KEY_CONTEXT: &str = "onesum v1 sealing key";

/// The format version that is written.
const CURRENT_VERSION: u8 = 4;

/// Seals one replica's state, in every epoch of one task.
///
/// The key depends only on the root secret. So state survives an upgrade and any change of the
/// parameters by an epoch, and a state of another trust file is not mistaken for a corrupt one.
pub struct Sealer {
    cipher: XChaCha20Poly1305,
    /// Opens format versions 1 and 2, whose key depends on the version 1 task.
    earlier_cipher: XChaCha20Poly1305,
    binding: TaskBinding,
}

/// The trust file's task under which a state was sealed.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct TaskBinding {
    task_digest: Digest,
    first_round: RoundNumber,
}

impl Sealer {
    /// Derives the sealing key.
    pub fn new(root_secret: &Secret, task: &Task) -> Self {
        let task = task.root();
        let base_task = v1::build_task(task.parameters())
            .expect("a task remains valid without the parameters that version 2 added");
        let derive_cipher = |context, input: &[u8]| {
            XChaCha20Poly1305::new(root_secret.derive_secret(context, input).as_bytes().into())
        };
        Self {
            cipher: derive_cipher(SEALING_KEY_CONTEXT, &[]),
            earlier_cipher: derive_cipher(EARLIER_SEALING_KEY_CONTEXT, &base_task.digest().0),
            binding: TaskBinding {
                task_digest: task.digest(),
                first_round: task.parameters().first_round,
            },
        }
    }

    /// Encrypts `state`, which belongs to the last of `epochs`. `randomness` must be fresh; its
    /// first 24 bytes become the public nonce.
    pub fn seal_state(
        &self,
        epochs: &EpochChain,
        state: &DurableState,
        randomness: &Secret,
    ) -> Vec<u8> {
        let content = (self.binding, epochs, state);
        // Sized first, because growing would leave copies of the ratchet in freed memory.
        let plaintext_size = borsh::object_length(&content).expect("the state has a length");
        let mut plaintext = Zeroizing::new(Vec::with_capacity(plaintext_size));
        (content.serialize(&mut *plaintext)).expect("writing to a vector succeeds");
        let nonce: [u8; 24] = std::array::from_fn(|index| randomness.as_bytes()[index]);
        let payload = SealedState::<CURRENT_VERSION>::attach_header(&plaintext);
        let ciphertext = (self.cipher.encrypt(&nonce.into(), payload))
            .expect("the state is far below the cipher's length limit");
        SealedState::<CURRENT_VERSION> { nonce, ciphertext }.to_bytes()
    }

    /// Authenticates and decrypts a state. An old state opens too: catch-up deals with that.
    pub fn unseal_state(&self, bytes: &[u8]) -> Result<(EpochChain, DurableState), UnsealError> {
        let first_round = self.binding.first_round;
        let state = match decrypt_state::<CURRENT_VERSION, _>(&self.cipher, bytes) {
            Ok((binding, epochs, state)) => {
                self.check_binding(binding)?;
                return Ok((epochs, state));
            }
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion { version: 3, .. })) => {
                let (binding, epochs, StateV3(state)) = decrypt_state::<3, _>(&self.cipher, bytes)?;
                self.check_binding(binding)?;
                return Ok((epochs, state));
            }
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion { version: 2, .. })) => {
                let (binding, state) =
                    decrypt_state::<2, (_, StateV2)>(&self.earlier_cipher, bytes)?;
                self.check_binding(binding)?;
                state.upgrade_state(first_round)?
            }
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion { version: 1, .. })) => {
                decrypt_state::<1, StateV1>(&self.earlier_cipher, bytes)?
                    .upgrade_state(first_round)?
            }
            Err(error) => return Err(error),
        };
        Ok((EpochChain::default(), state))
    }

    /// Returns the first round without a vote or an outcome in a state of protocol version 1.
    pub fn read_version_1_round(&self, bytes: &[u8]) -> Result<RoundNumber, UnsealError> {
        Ok(decrypt_state::<1, StateV1>(&self.earlier_cipher, bytes)?.next_round())
    }

    fn check_binding(&self, sealed: TaskBinding) -> Result<(), MigrationError> {
        if sealed != self.binding {
            return Err(MigrationError::OtherTask {
                sealed_first_round: sealed.first_round,
                first_round: self.binding.first_round,
            });
        }
        Ok(())
    }
}

fn decrypt_state<const VERSION: u8, T: BorshDeserialize>(
    cipher: &XChaCha20Poly1305,
    bytes: &[u8],
) -> Result<T, UnsealError> {
    let SealedState { nonce, ciphertext } = SealedState::<VERSION>::from_bytes(bytes)?;
    let payload = SealedState::<VERSION>::attach_header(&ciphertext);
    let plaintext =
        (cipher.decrypt(&nonce.into(), payload)).map_err(|_| UnsealError::NotAuthentic)?;
    borsh::from_slice(&Zeroizing::new(plaintext)).map_err(|_| UnsealError::NotAuthentic)
}

/// Why bytes are not this replica's sealed state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum UnsealError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the sealed state is corrupt, or belongs to another replica")]
    NotAuthentic,
    #[error(transparent)]
    Migration(#[from] MigrationError),
}

/// Why an authentic state contradicts the trust file. Using it could decide one round twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MigrationError {
    #[error(
        "first_round is {first_round}, but the sealed state has reached round {next_round} in protocol version 1, so a stale ledger was migrated; restore that ledger and trust.v1.toml, let release 0.1.0 finish a round, and run `onesum migrate` again"
    )]
    FirstRoundTooEarly {
        first_round: RoundNumber,
        next_round: RoundNumber,
    },
    #[error(
        "the sealed state has no outcome of round {next_round}, which uses protocol version 1; run release 0.2.0 until this replica has reached round {first_round}, and upgrade then"
    )]
    UnfinishedVersion1Round {
        first_round: RoundNumber,
        next_round: RoundNumber,
    },
    #[error(
        "the trust file's task has changed since the state was sealed (first_round was {sealed_first_round} and is {first_round}); restore the trust file with which this replica last ran"
    )]
    OtherTask {
        sealed_first_round: RoundNumber,
        first_round: RoundNumber,
    },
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
