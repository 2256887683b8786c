//! What a replica had decided under release 0.4.0 or earlier, and which genesis may continue it.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, Digest, Genesis, GenesisTask, Hashable, Outcome, PublicKey, RoundNumber, Task,
    legacy,
};

use crate::message::Refusal;

/// The progress in a sealed state of an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EarlierState {
    /// The version of the sealed state: 1 for release 0.1.0, up to 4 for 0.4.0.
    pub format_version: u8,
    /// The first round without an outcome.
    pub next_round: RoundNumber,
    /// From this round on, the replica holds no vote and no watermark with a member.
    pub first_unused_round: RoundNumber,
    /// The digest of the outcome before `next_round`, if the state has that.
    pub last_outcome_digest: Option<Digest>,
    /// Whether the state may be older than one that the replica has stored. A genesis that reuses
    /// its round numbers then leaves the replica unconfirmed.
    pub is_unconfirmed: bool,
}

impl EarlierState {
    /// Returns the first task of `genesis`, unless that repeats a round that the replica has used.
    pub(crate) fn check_first_round<'a>(
        &self,
        genesis: &'a Genesis,
    ) -> Result<&'a GenesisTask, Refusal> {
        let first_unused_round = self.first_unused_round;
        (genesis.tasks.first())
            .filter(|start| start.first_round >= first_unused_round)
            .ok_or_else(|| {
                Refusal::EarlierState(format!(
                    "its first_round is below {first_unused_round}, and the replica holds an outcome, a vote or a receipt of the round before that; let the earlier release finish its rounds, and migrate its current ledger"
                ))
            })
    }

    /// Checks that `genesis` repeats no round, and claims no outcome that is not certified.
    /// `task` and `owner_keys` are those of the trust file.
    pub(crate) fn check_genesis(
        &self,
        (task, owner_keys): (&Task, &[PublicKey]),
        genesis: &Genesis,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<(), Refusal> {
        let (start, next_round) = (self.check_first_round(genesis)?, self.next_round);
        let is_continued = match start.gap_start.cmp(&next_round) {
            // The gap then covers the replica's later outcomes, whose certificates stand.
            Ordering::Less => true,
            Ordering::Equal => {
                (self.last_outcome_digest).is_none_or(|digest| digest == start.last_outcome_digest)
            }
            Ordering::Greater => legacy::verify_epochs(&genesis.earlier_epochs, task, owner_keys)
                .is_ok_and(|task| is_certified(&task, start, last_outcome)),
        };
        if !is_continued {
            return Err(Refusal::EarlierState(format!(
                "its gap_start is {}, and the replica's next round is {next_round}; it must follow the replica's last outcome or a later certified one, so migrate the current ledger",
                start.gap_start
            )));
        }
        Ok(())
    }
}

/// Whether the rounds before `start.gap_start` have ended, by an outcome or by the start of the epoch `task`.
fn is_certified(
    task: &Task,
    start: &GenesisTask,
    last_outcome: Option<&Certificate<Outcome>>,
) -> bool {
    let precedes_start = |outcome: &Outcome| {
        outcome.round().next() == start.gap_start && outcome.digest() == start.last_outcome_digest
    };
    start.gap_start == task.parameters().first_round
        || last_outcome.is_some_and(|last| last.verify(task).is_ok_and(precedes_start))
}
