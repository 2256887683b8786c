//! The signed chain by which a task continues under a new ratchet.
//!
//! The trust file's task is epoch 0. Each later epoch is a [`Task`] of its own, whose digest is that
//! of its [`Epoch`]. Every descriptor, vote and receipt names that digest, so each round key belongs
//! to exactly one epoch, and no decision needs quorums of two epochs to intersect.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest, Document, Hashable, Outcome, PublicKey, REPLICA_COUNT, RoundNumber, Signature,
    SigningKey, Task, TaskParameters, Trust, Version,
};

/// How many of the trust file's `owner_keys` authorize an epoch.
pub const OWNER_THRESHOLD: usize = 2;

/// The longest chain. It fits in one request to a replica.
pub const MAX_EPOCH_COUNT: usize = 64;

/// What changes at the start of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    /// The task digest of the preceding epoch.
    pub previous_digest: Digest,
    /// Above that of the preceding epoch, and of every other chain that the owners know.
    pub recovery_count: u64,
    /// Those of the preceding epoch, except for `first_round`, which ends the gap.
    pub parameters: TaskParameters,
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

impl Epoch {
    /// The rounds in which an existing certificate stands, and every other round counts as aborted.
    pub fn gap(&self) -> Range<RoundNumber> {
        self.gap_start..self.parameters.first_round
    }

    /// Whether `outcome` is the one after which the gap begins.
    pub fn follows_outcome(&self, outcome: &Outcome) -> bool {
        (outcome.round().next(), outcome.digest()) == (self.gap_start, self.last_outcome_digest)
    }
}

/// Who decided an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// The owners alone, by strictly ascending key.
    Owners([(PublicKey, Signature); OWNER_THRESHOLD]),
}

/// One link of an [`EpochChain`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedEpoch {
    /// It is unverified until [`Trust::with_epochs`] accepts it.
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
        if epoch.recovery_count <= previous.recovery_count()
            || first_round <= previous.parameters().first_round
            || !(RoundNumber::FIRST..=first_round).contains(&epoch.gap_start)
            || (epoch.absent_replica).is_some_and(|index| usize::from(index) >= REPLICA_COUNT)
        {
            return Err(EpochError::OutOfRange(number));
        }
        // Owners who could name the voting or enrolment keys could certify any sum by themselves.
        let expected_parameters = TaskParameters {
            first_round,
            ..previous.parameters().clone()
        };
        if epoch.parameters != expected_parameters {
            return Err(EpochError::ChangedParameters(number));
        }
        Ok(previous.append_epoch(self))
    }
}

/// The epochs after the trust file's task, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochChain(pub Vec<SignedEpoch>);

impl Document for EpochChain {
    const NAME: &'static str = "epoch chain";
    const MAGIC: [u8; 4] = *b"1SEC";
}

impl EpochChain {
    /// Verifies every link from epoch 0 of `task`, and returns the last epoch's task.
    pub fn verify_links(&self, task: &Task, owner_keys: &[PublicKey]) -> Result<Task, EpochError> {
        if self.0.len() > MAX_EPOCH_COUNT {
            return Err(EpochError::TooLong(self.0.len()));
        }
        (self.0.iter()).try_fold(task.root().clone(), |task, link| {
            link.verify_link(&task, owner_keys)
        })
    }

    /// The last epoch's `recovery_count`, which is 0 in epoch 0.
    pub fn recovery_count(&self) -> u64 {
        self.0.last().map_or(0, |link| link.epoch.recovery_count)
    }

    /// Checks that `offered` ends at this chain's last epoch, extends it, or has a higher
    /// `recovery_count`. Both chains must be verified.
    pub fn check_successor(&self, offered: &Self) -> Result<(), EpochError> {
        if offered.extends(self) || offered.recovery_count() > self.recovery_count() {
            Ok(())
        } else if self.extends(offered) {
            Err(EpochError::Outdated {
                offered: offered.0.len() as u64,
                known: self.0.len() as u64,
            })
        } else {
            Err(EpochError::Forked)
        }
    }

    /// Ignores the signatures, since any two of the owners may sign an epoch.
    fn extends(&self, prefix: &Self) -> bool {
        (prefix.0.last()).is_none_or(|last| self.0.iter().any(|link| link.epoch == last.epoch))
    }
}

impl Trust {
    /// Verifies `chain` from epoch 0, and returns this trust with the chain's last epoch as `task`.
    ///
    /// The result may be older than `self`. A device calls [`Self::advance_to`] instead.
    pub fn with_epochs(&self, chain: &EpochChain) -> Result<Self, EpochError> {
        Ok(Self {
            task: chain.verify_links(&self.task, &self.owner_keys)?,
            ..self.clone()
        })
    }

    /// Like [`Self::with_epochs`], but never goes back: see [`EpochChain::check_successor`].
    pub fn advance_to(&self, chain: &EpochChain) -> Result<Self, EpochError> {
        let offered = self.with_epochs(chain)?;
        self.task.to_chain().check_successor(chain)?;
        Ok(offered)
    }
}

/// Why an epoch chain was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EpochError {
    #[error("the chain has {0} epochs; the limit is {MAX_EPOCH_COUNT}")]
    TooLong(usize),
    #[error("epoch {0} does not follow the preceding epoch of the trust file's task")]
    BrokenLink(u64),
    #[error("epoch {0} is not signed by {OWNER_THRESHOLD} of the trust file's owner_keys")]
    Unauthorized(u64),
    #[error(
        "recovery_count, first_round, gap_start or absent_replica of epoch {0} is out of range"
    )]
    OutOfRange(u64),
    #[error("epoch {0} changes a task parameter other than first_round")]
    ChangedParameters(u64),
    #[error("the chain ends at epoch {offered}, but epoch {known} is already known")]
    Outdated { offered: u64, known: u64 },
    #[error("the chain lacks an epoch that is already known, and has no higher recovery_count")]
    Forked,
}
