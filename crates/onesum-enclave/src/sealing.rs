//! Encrypts a replica's durable state for an untrusted disk.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use onesum_protocol::v1::{self, Unversioned};
use onesum_protocol::{
    AbortReason, Certificate, DecodeError, Digest, Document, Outcome, Release, RoundNumber, Task,
};
use zeroize::Zeroizing;

use crate::message::Value;
use crate::ratchet::Ratchet;
use crate::{DurableState, Secret};

const SEALING_KEY_CONTEXT: &str = "onesum v1 sealing key";

/// The format version that is written.
const CURRENT_VERSION: u8 = 2;

/// Seals one replica's state in one task.
///
/// The key depends neither on the binary's measurement nor on the parameters that a migration sets.
/// So state survives an upgrade, and a state of another migration is not mistaken for a corrupt one.
pub struct Sealer {
    cipher: XChaCha20Poly1305,
    binding: TaskBinding,
}

/// The task under which a state was sealed. Its `first_round` decides each round's version.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct TaskBinding {
    task_digest: Digest,
    first_round: RoundNumber,
}

impl Sealer {
    /// Derives the sealing key.
    pub fn new(root_secret: &Secret, task: &Task) -> Self {
        let base_task = v1::build_task(task.parameters())
            .expect("a task remains valid without the parameters that version 2 added");
        let key = root_secret.derive_secret(SEALING_KEY_CONTEXT, &base_task.digest().0);
        Self {
            cipher: XChaCha20Poly1305::new(key.as_bytes().into()),
            binding: TaskBinding {
                task_digest: task.digest(),
                first_round: task.parameters().first_round,
            },
        }
    }

    /// Encrypts `state`. `randomness` must be fresh; its first 24 bytes become the public nonce.
    pub fn seal_state(&self, state: &DurableState, randomness: &Secret) -> Vec<u8> {
        let content = (self.binding, state);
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
    pub fn unseal_state(&self, bytes: &[u8]) -> Result<DurableState, UnsealError> {
        let first_round = self.binding.first_round;
        match self.decrypt_state::<CURRENT_VERSION, (TaskBinding, _)>(bytes) {
            Ok((binding, state)) if binding == self.binding => Ok(state),
            Ok((binding, _)) => Err(UnsealError::Migration(MigrationError::OtherTask {
                sealed_first_round: binding.first_round,
                first_round,
            })),
            Err(UnsealError::Decode(DecodeError::UnsupportedVersion { version: 1, .. })) => {
                Ok(self
                    .decrypt_state::<1, StateV1>(bytes)?
                    .migrate_state(first_round)?)
            }
            Err(error) => Err(error),
        }
    }

    fn decrypt_state<const VERSION: u8, T: BorshDeserialize>(
        &self,
        bytes: &[u8],
    ) -> Result<T, UnsealError> {
        let SealedState { nonce, ciphertext } = SealedState::<VERSION>::from_bytes(bytes)?;
        let payload = SealedState::<VERSION>::attach_header(&ciphertext);
        let plaintext =
            (self.cipher.decrypt(&nonce.into(), payload)).map_err(|_| UnsealError::NotAuthentic)?;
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
    #[error(transparent)]
    Migration(#[from] MigrationError),
}

/// Why an authentic state contradicts the trust file. Using it could decide one round twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MigrationError {
    #[error(
        "first_round is {first_round}, but the sealed state has reached round {next_round} in protocol version 1; use the trust file that `onesum migrate` writes, whose first_round follows the open round"
    )]
    FirstRoundTooEarly {
        first_round: RoundNumber,
        next_round: RoundNumber,
    },
    #[error(
        "first_round, min_member_count or norm_bound has changed since the state was sealed (first_round was {sealed_first_round} and is {first_round}); restore the trust file with which this replica last ran"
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

/// The plaintext of format version 1.
#[derive(BorshDeserialize)]
struct StateV1 {
    ratchet: Ratchet,
    last_outcome: Option<Unversioned<Certificate<Outcome>>>,
    voted_release: Option<Unversioned<Release>>,
    releases: Vec<Unversioned<Certificate<Release>>>,
    voted_outcome: Option<Unversioned<Outcome>>,
}

impl StateV1 {
    /// Fails unless every round in which the replica can have voted stays in version 1.
    fn migrate_state(self, first_round: RoundNumber) -> Result<DurableState, MigrationError> {
        let next_round = self.ratchet.round;
        if next_round >= first_round {
            return Err(MigrationError::FirstRoundTooEarly {
                first_round,
                next_round,
            });
        }
        // A vote for too few members excluded any release, and a certificate overrode a vote.
        let outcome = self.voted_outcome.map(|voted| voted.0);
        let held_release = self.releases.first().map(|held| held.0.statement);
        let release = match outcome.and_then(|outcome| outcome.verdict.abort_reason()) {
            Some(AbortReason::TooFewMembers) => Some(None),
            _ => held_release
                .or(self.voted_release.map(|voted| voted.0))
                .map(Some),
        };
        let votes = [release.map(Value::Release), outcome.map(Value::Outcome)];
        let mut state = DurableState::new(self.ratchet, self.last_outcome.map(|last| last.0));
        state.registry.is_admitted = true;
        for value in votes.into_iter().flatten() {
            let acceptor = state.acceptors.entry(value.subject()).or_default();
            acceptor.pinned_value = Some(value);
        }
        Ok(state)
    }
}
