//! How the replicas generate an epoch's ratchet, which no other party ever holds.
//!
//! Each participant stores a random share and sends it to the others. The hash of all shares is its
//! *candidate*, which it stores in place of the share and never replaces. It activates the
//! candidate once every participant has stored the same one. So a second ratchet needs a second
//! state of every participant.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Certificate, Digest, Hashable, Outcome, REPLICA_COUNT, Signed, Task};

use crate::Secret;
use crate::message::{EncryptedSecret, LedgerMark};

/// A replica's durable progress in the generation of its epoch's ratchet.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    /// The last version 1 outcome, which the first outcome of a migrated task follows.
    pub(crate) previous_outcome: Option<Certificate<Outcome>>,
    pub(crate) stage: Stage,
    /// The ledger mark of an earlier epoch, which the active state starts with.
    pub(crate) ledger_mark: Option<Signed<LedgerMark>>,
}

/// It only moves down this list.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    #[default]
    NotStarted,
    Share(Secret),
    Candidate(Secret),
}

/// A replica that takes part in a generation, as signed with its voting key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Participant {
    /// The epoch's task.
    pub task_digest: Digest,
    /// The signer's index.
    pub replica_index: u8,
    /// An X25519 key whose private half is erased when the generation or the process ends.
    pub generation_key: [u8; 32],
    /// Whether it has stored a candidate.
    pub has_candidate: bool,
    /// The last version 1 outcome, if it has that. It is unverified.
    pub previous_outcome: Option<Certificate<Outcome>>,
}

impl Hashable for Participant {
    const CONTEXT: &'static str = "onesum v3 generation participant";
}

impl Participant {
    /// Lists the indexes of the replicas that generate the ratchet of `task`.
    pub fn list_indexes(task: &Task) -> impl Iterator<Item = u8> + Clone + use<> {
        let absent_index = task.epoch().and_then(|epoch| epoch.absent_replica);
        (0..REPLICA_COUNT as u8).filter(move |index| Some(*index) != absent_index)
    }
}

/// What one participant tells another, signed with its voting key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contribution {
    /// The epoch's task.
    pub task_digest: Digest,
    /// The recipient's [`Participant::generation_key`], so that no other start accepts it.
    pub generation_key: [u8; 32],
    /// How far the signer has come.
    pub content: ContributionContent,
}

impl Hashable for Contribution {
    const CONTEXT: &'static str = "onesum v3 generation contribution";
}

impl Contribution {
    /// Whether the signer has activated the ratchet.
    pub fn is_active(&self) -> bool {
        matches!(self.content, ContributionContent::Active(_))
    }
}

/// A secret is the XOR of two parts. One is encrypted to the recipient's attested transfer key. The
/// other is encrypted to its generation key, so the running process cannot decrypt it again later.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ContributionContent {
    /// The signer's share.
    Share([EncryptedSecret; 2]),
    /// The signer's candidate. It replaces the share, which the signer has erased.
    Candidate([EncryptedSecret; 2]),
    /// The signer has activated the ratchet with this id.
    Active(Digest),
}

/// Returns the statement if replica `replica_index` takes part in `task`'s generation and signed it.
pub(crate) fn verify_participant_signature<'a, T: Hashable>(
    signed: &'a Signed<T>,
    task: &Task,
    replica_index: u8,
) -> Option<&'a T> {
    let index = Participant::list_indexes(task).find(|index| *index == replica_index)?;
    (signed.verify(&[task.parameters().voting_keys[usize::from(index)]])).ok()
}
