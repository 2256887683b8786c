//! Encrypts a replica's durable state for an untrusted disk.

mod earlier_formats;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_protocol::{DecodeError, Digest, Document, RoundNumber, Task, TaskId, legacy, v1};
use zeroize::Zeroizing;

use self::earlier_formats::{StateV1, StateV2, StateV3, StateV4, UpgradedState};
use crate::Secret;
use crate::host::encode_exactly;
use crate::state::DurableState;

const SEALING_KEY_CONTEXT: &str = "onesum v3 sealing key";
const EARLIER_SEALING_KEY_CONTEXT: &str = "onesum v1 sealing key";

/// The format version that is written.
const CURRENT_VERSION: u8 = 7;

/// Seals one replica's state.
///
/// The key depends only on the root secret. So state survives an upgrade, and a state of another
/// trust file is not mistaken for a corrupt one.
#[derive(Clone)]
pub(crate) struct Sealer {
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

/// The contents of a sealed state.
pub(crate) struct UnsealedState {
    pub state: DurableState,
    /// `None` in a state of an earlier release.
    pub log_record: Option<Zeroizing<Vec<u8>>>,
}

impl Sealer {
    /// Derives the sealing key. `task` is that of the trust file.
    pub fn new(root_secret: &Secret, task: &Task) -> Self {
        // No earlier release can have sealed a state of a task that has no version 1 form.
        let base_digest = v1::build_task(task.parameters()).map(|base_task| base_task.digest());
        let derive_cipher = |context, input: &[u8]| {
            XChaCha20Poly1305::new(root_secret.derive_secret(context, input).as_bytes().into())
        };
        Self {
            cipher: derive_cipher(SEALING_KEY_CONTEXT, &[]),
            earlier_cipher: derive_cipher(
                EARLIER_SEALING_KEY_CONTEXT,
                &base_digest.unwrap_or_default().0,
            ),
            binding: TaskBinding {
                task_digest: task.digest(),
                first_round: task.parameters().first_round,
            },
        }
    }

    /// Encrypts `state` and `log_record`. `randomness` must be fresh; its first 24 bytes become the
    /// public nonce.
    pub fn seal_state(
        &self,
        state: &DurableState,
        log_record: &[u8],
        randomness: &Secret,
    ) -> Vec<u8> {
        let plaintext = Zeroizing::new(encode_exactly(&(self.binding, state, log_record)));
        let nonce: [u8; 24] = std::array::from_fn(|index| randomness.as_bytes()[index]);
        let payload = SealedState::<CURRENT_VERSION>::attach_header(&plaintext);
        let ciphertext = (self.cipher.encrypt(&nonce.into(), payload))
            .expect("the state is far below the cipher's length limit");
        drop(plaintext);
        let sealed = SealedState::<CURRENT_VERSION> { nonce, ciphertext };
        encode_exactly(&(SealedState::<CURRENT_VERSION>::HEADER, sealed))
    }

    /// Authenticates and decrypts a state of any release.
    pub fn unseal_state(&self, bytes: &[u8]) -> Result<UnsealedState, UnsealError> {
        let version = match decrypt_state::<CURRENT_VERSION, _>(&self.cipher, bytes) {
            Ok((binding, state, log_record)) => {
                let log_record = Some(Zeroizing::new(log_record));
                self.check_binding(binding)?;
                return Ok(UnsealedState { state, log_record });
            }
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion {
                version: version @ 1..=4,
                ..
            })) => version,
            Err(error) => return Err(error),
        };
        let (earlier_state, ledger_mark) = match version {
            1 => decrypt_state::<1, StateV1>(&self.earlier_cipher, bytes)?.upgrade_state(),
            2 => {
                let (binding, state) =
                    decrypt_state::<2, (_, StateV2)>(&self.earlier_cipher, bytes)?;
                self.check_binding(binding)?;
                state.upgrade_state()
            }
            3 => {
                let (binding, epochs, StateV3(state)) = decrypt_state::<3, _>(&self.cipher, bytes)?;
                self.upgrade_epoch_state(version, (binding, epochs, state))?
            }
            _ => self.upgrade_epoch_state(version, decrypt_state::<4, _>(&self.cipher, bytes)?)?,
        };
        let task_id = TaskId(self.binding.task_digest);
        let state = DurableState {
            membership: None,
            ledger_marks: ledger_mark
                .map(|mark| (task_id, mark))
                .into_iter()
                .collect(),
            earlier_state: Some(earlier_state),
        };
        Ok(UnsealedState {
            state,
            log_record: None,
        })
    }

    fn upgrade_epoch_state(
        &self,
        format_version: u8,
        (binding, legacy::Chain(epochs), state): (TaskBinding, legacy::Chain, StateV4),
    ) -> Result<UpgradedState, UnsealError> {
        self.check_binding(binding)?;
        let first_round = (epochs.find_first_round()).unwrap_or(binding.first_round);
        Ok(state.upgrade_state(format_version, first_round))
    }

    fn check_binding(&self, sealed: TaskBinding) -> Result<(), UnsealError> {
        if sealed != self.binding {
            return Err(UnsealError::OtherTask {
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
    #[error("the sealed state does not fit the trust file: {0}")]
    Record(#[from] onesum_log::RecordError),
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
