//! The recoveries of releases 0.3 and 0.4, which two owners signed alone.
//!
//! Each began a [`Task`] whose digest is that of its [`Epoch`], and every statement named that digest.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Parameters, REPLICA_COUNT};
use crate::{
    Digest, EpochError, Hashable, OWNER_THRESHOLD, PublicKey, RoundNumber, Signature, SigningKey,
    Task, Version,
};

/// The longest chain of those releases.
pub const MAX_EPOCH_COUNT: usize = 64;

/// What changes at the start of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    /// The task digest of the preceding epoch.
    pub previous_digest: Digest,
    /// Above that of the preceding epoch, and of every other chain that the owners know.
    pub recovery_count: u64,
    /// Those of the preceding epoch, except for `first_round`, which ends the gap.
    pub parameters: Parameters,
    /// The first round whose outcome the owners did not have.
    pub gap_start: RoundNumber,
    /// The digest of the outcome of the round before `gap_start`, or zero if `gap_start` is 1.
    pub last_outcome_digest: Digest,
    /// A replica without which the other three generate the ratchet.
    pub absent_replica: Option<u8>,
    /// Random, so that two recoveries of one backup give different epochs.
    pub nonce: [u8; 32],
}

impl Hashable for Epoch {
    const CONTEXT: &'static str = "onesum v2 epoch";
}

/// Who decided an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// The owners alone, by strictly ascending key.
    Owners([(PublicKey, Signature); OWNER_THRESHOLD]),
}

/// An epoch with its signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedEpoch {
    /// It is unverified until [`Trust::with_epochs`](crate::Trust::with_epochs) accepts it.
    pub epoch: Epoch,
    /// The signatures on `epoch`.
    pub authorization: Authorization,
}

impl SignedEpoch {
    /// Signs `epoch` with two of the owner's keys.
    pub fn sign(epoch: Epoch, owner_keys: [&SigningKey; OWNER_THRESHOLD]) -> Self {
        let mut signatures = owner_keys.map(|key| (key.public_key(), key.sign(&epoch)));
        signatures.sort_by_key(|(signer, _)| *signer);
        Self {
            epoch,
            authorization: Authorization::Owners(signatures),
        }
    }

    fn is_authorized(&self, owner_keys: &[PublicKey]) -> bool {
        let Authorization::Owners(signatures) = &self.authorization;
        signatures.is_sorted_by(|left, right| left.0 < right.0)
            && signatures.iter().all(|(signer, signature)| {
                owner_keys.contains(signer) && signer.verify(&self.epoch, signature).is_ok()
            })
    }

    /// Returns the task of this epoch, if it may follow `previous`.
    fn verify_link(&self, previous: &Task, owner_keys: &[PublicKey]) -> Result<Task, EpochError> {
        let (epoch, number) = (&self.epoch, previous.epoch_number() + 1);
        if epoch.previous_digest != previous.digest() || previous.version() != Version::V2 {
            return Err(EpochError::BrokenLink(number));
        }
        if !self.is_authorized(owner_keys) {
            return Err(EpochError::Unauthorized(number));
        }
        let first_round = epoch.parameters.first_round;
        if epoch.recovery_count <= previous.legacy_recovery_count()
            || first_round <= previous.parameters().first_round
            || !(RoundNumber::FIRST..=first_round).contains(&epoch.gap_start)
            || (epoch.absent_replica).is_some_and(|index| usize::from(index) >= REPLICA_COUNT)
        {
            return Err(EpochError::OutOfRange(number));
        }
        // Owners who could name the voting or enrolment keys could certify any sum by themselves.
        let expected_parameters = Parameters {
            first_round,
            ..Parameters::from(previous.parameters())
        };
        if epoch.parameters != expected_parameters {
            return Err(EpochError::ChangedParameters(number));
        }
        Ok(previous.append_legacy_epoch(self))
    }
}

/// Verifies `epochs` from the trust file's `task`, and returns the last one's task.
pub fn verify_epochs(
    epochs: &[SignedEpoch],
    task: &Task,
    owner_keys: &[PublicKey],
) -> Result<Task, EpochError> {
    if epochs.len() > MAX_EPOCH_COUNT {
        return Err(EpochError::TooLong(epochs.len()));
    }
    (epochs.iter()).try_fold(task.root().clone(), |task, signed| {
        signed.verify_link(&task, owner_keys)
    })
}

/// Checks that `offered` ends at the last epoch of `held`, extends it, or has a higher `recovery_count`.
pub(crate) fn check_successor(
    held: &[SignedEpoch],
    offered: &[SignedEpoch],
) -> Result<(), EpochError> {
    // It ignores the signatures, since any two of the owners may sign an epoch.
    let extends = |chain: &[SignedEpoch], prefix: &[SignedEpoch]| {
        (prefix.last()).is_none_or(|last| chain.iter().any(|signed| signed.epoch == last.epoch))
    };
    if extends(offered, held) || get_recovery_count(offered) > get_recovery_count(held) {
        Ok(())
    } else if extends(held, offered) {
        Err(EpochError::Outdated {
            offered: offered.len() as u64,
            known: held.len() as u64,
        })
    } else {
        Err(EpochError::Forked)
    }
}

pub(crate) fn get_recovery_count(epochs: &[SignedEpoch]) -> u64 {
    epochs.last().map_or(0, |last| last.epoch.recovery_count)
}
