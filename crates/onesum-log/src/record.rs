//! The one record that a replica seals. Its ballot key exists nowhere else, so a replica that
//! loses a vote also loses the key with which it could contradict that vote.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DecodeError, Digest, Document, SigningKey, decode_current};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Acceptor, CertifiedState, Command, Lock, ReplicaConfig, StateError, VerifiedState};

/// The version of release 0.5.0. It has the same layout, without [`Command::Group`].
const VERSION_WITHOUT_GROUPS: u8 = 2;

/// Everything that must be durable before a reply.
#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub(crate) state: Option<VerifiedState>,
    pub(crate) acceptor: Acceptor,
    pub(crate) signed_recovery: Option<SignedRecovery>,
    /// Whether `ballot_key` was a member's in a state that the replica adopted.
    pub(crate) has_joined: bool,
    pub(crate) ballot_key: SigningKey,
}

/// The latest genesis or recovery that a replica signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedRecovery {
    pub(crate) recovery_count: u32,
    pub(crate) proposal_digest: Digest,
    pub(crate) link_digest: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredRecord {
    deployment_id: Digest,
    replica_index: u8,
    state: Option<CertifiedState>,
    acceptor: Acceptor,
    signed_recovery: Option<SignedRecovery>,
    has_joined: bool,
    /// It is last, so that no reallocation of the encoder's buffer leaves a copy.
    ballot_seed: BallotSeed,
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct BallotSeed([u8; 32]);

impl Document for StoredRecord {
    const NAME: &'static str = "log record";
    const MAGIC: [u8; 4] = *b"1LRC";
    const VERSION: u8 = 3;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match decode_current(bytes) {
            Err(DecodeError::UnsupportedVersion {
                version: VERSION_WITHOUT_GROUPS,
                ..
            }) => {
                let mut current = Zeroizing::new(bytes.to_vec());
                current[Self::MAGIC.len()] = Self::VERSION;
                decode_current(&current)
            }
            result => result,
        }
    }
}

impl Record {
    pub(crate) fn new(ballot_seed: &[u8; 32]) -> Self {
        Self {
            state: None,
            acceptor: Acceptor::default(),
            signed_recovery: None,
            has_joined: false,
            ballot_key: SigningKey::from_seed(ballot_seed),
        }
    }

    pub(crate) fn encode(&self, config: &ReplicaConfig) -> Zeroizing<Vec<u8>> {
        let stored = StoredRecord {
            deployment_id: config.anchor.deployment_id,
            replica_index: config.replica_index,
            state: self.state.as_ref().map(|state| state.certified().clone()),
            acceptor: self.acceptor.clone(),
            signed_recovery: self.signed_recovery,
            has_joined: self.has_joined,
            ballot_seed: BallotSeed(*self.ballot_key.to_seed()),
        };
        let mut bytes = Zeroizing::new(stored.to_bytes());
        // A replica that a failed migration has started must still run under release 0.5.0.
        let is_group = |lock: &Lock| matches!(lock.proposal.command, Command::Group(_));
        if !self.acceptor.lock.as_ref().is_some_and(is_group) {
            bytes[StoredRecord::MAGIC.len()] = VERSION_WITHOUT_GROUPS;
        }
        bytes
    }

    pub(crate) fn decode(config: &ReplicaConfig, bytes: &[u8]) -> Result<Self, RecordError> {
        let stored = StoredRecord::from_bytes(bytes)?;
        if (stored.deployment_id, stored.replica_index)
            != (config.anchor.deployment_id, config.replica_index)
        {
            return Err(RecordError::OtherReplica);
        }
        let verify_state = |state| VerifiedState::verify(&config.anchor, state);
        Ok(Self {
            state: stored.state.as_ref().map(verify_state).transpose()?,
            acceptor: stored.acceptor,
            signed_recovery: stored.signed_recovery,
            has_joined: stored.has_joined,
            ballot_key: SigningKey::from_seed(&stored.ballot_seed.0),
        })
    }

    /// Returns the held state if `ballot_key` is that of its member at `replica_index`.
    pub(crate) fn get_member_state(&self, replica_index: u8) -> Option<&VerifiedState> {
        let ballot_key = self.ballot_key.public_key();
        (self.state.as_ref()).filter(|held| held.state().has_member(replica_index, ballot_key))
    }

    pub(crate) fn is_replaced(&self, replica_index: u8) -> bool {
        self.has_joined && self.get_member_state(replica_index).is_none()
    }
}

/// Why a replica cannot start from a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RecordError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the record has another deployment_id or replica_index")]
    OtherReplica,
    #[error("the record's state is invalid: {0}")]
    InvalidState(#[from] StateError),
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::fingerprint_layout;

    use super::*;
    use crate::{Request, Response};

    #[test]
    fn a_changed_layout_needs_a_new_version() {
        let fingerprints = [
            fingerprint_layout::<StoredRecord>(),
            fingerprint_layout::<Request>(),
            fingerprint_layout::<Response>(),
            fingerprint_layout::<CertifiedState>(),
        ];
        assert_eq!(
            fingerprints,
            [
                "log record 3: 695ca18b",
                "log request 3: f5b0154a",
                "log response 3: 9f52cf44",
                "certified log state 2: 9b8ede2c"
            ]
        );
    }
}
