//! Decides the epoch that ends a halt, as a pure function of what is still known.

use onesum_protocol::{Epoch, Hashable, Outcome, RoundNumber, Task, TaskParameters};

/// A recovery begins at the round after a multiple of this.
const ROUND_BLOCK_SIZE: u64 = 1_000_000;

/// The fewest rounds between the last known round and the new epoch. A restored backup knows
/// nothing of the rounds after it, and their numbers must not be used again. At 180 s a round, this
/// covers a backup that is 2.8 years old.
const MIN_GAP_ROUND_COUNT: u64 = ROUND_BLOCK_SIZE / 2;

/// What the ledger, the owners and the devices know of a task.
pub(crate) struct KnownState<'a> {
    /// The ledger's epoch.
    pub task: &'a Task,
    /// Epochs that the ledger may have lost, or that began in a copy of the deployment.
    pub other_tasks: &'a [Task],
    /// The ledger's latest outcome.
    pub last_outcome: Option<&'a Outcome>,
    /// The highest round that has opened.
    pub last_round: RoundNumber,
}

/// Returns the epoch that supersedes all of `known`, and the task whose chain it extends.
pub(crate) fn plan_epoch<'a>(
    known: &KnownState<'a>,
    absent_replica: Option<u8>,
    nonce: [u8; 32],
) -> (&'a Task, Epoch) {
    let tasks = || known.other_tasks.iter().chain([known.task]);
    // Certificates of a lost epoch verify only under a chain that includes it.
    let previous = (tasks().filter(|task| task.descends_from(known.task.digest())))
        .max_by_key(|task| task.recovery_count())
        .unwrap_or(known.task);
    let last_round = tasks().fold(known.last_round, |last_round, task| {
        last_round.max(task.parameters().first_round)
    });
    let block_count = (last_round.advance_by(MIN_GAP_ROUND_COUNT).0).div_ceil(ROUND_BLOCK_SIZE);
    let epoch = Epoch {
        previous_digest: previous.digest(),
        recovery_count: (tasks().map(Task::recovery_count).fold(0, u64::max)).saturating_add(1),
        parameters: TaskParameters {
            first_round: RoundNumber(block_count.saturating_mul(ROUND_BLOCK_SIZE)).next(),
            ..previous.parameters().clone()
        },
        gap_start: (known.last_outcome).map_or(RoundNumber::FIRST, |last| last.round().next()),
        last_outcome_digest: known.last_outcome.map(Outcome::digest).unwrap_or_default(),
        absent_replica,
        nonce,
    };
    (previous, epoch)
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    fn plan(task: &Fixture, others: &[&Fixture], last_round: u64) -> (Task, Epoch) {
        let other_tasks: Vec<_> = others
            .iter()
            .map(|other| other.trust.task.clone())
            .collect();
        let known = KnownState {
            task: &task.trust.task,
            other_tasks: &other_tasks,
            last_outcome: None,
            last_round: RoundNumber(last_round),
        };
        let (previous, epoch) = plan_epoch(&known, None, [0; 32]);
        (previous.clone(), epoch)
    }

    #[test]
    fn the_first_round_is_far_above_every_known_round() {
        let fixture = Fixture::new(1);
        let first_rounds = [1, 500_000, 500_001, 1_000_003]
            .map(|last_round| plan(&fixture, &[], last_round).1.parameters.first_round.0);
        assert_eq!(first_rounds, [1_000_001, 1_000_001, 2_000_001, 2_000_001]);
    }

    #[test]
    fn a_lost_epoch_is_extended_and_a_forked_one_is_superseded() {
        let original = Fixture::new(1);
        let [own, fork] =
            [1_000_001, 1_000_002].map(|round| original.recover(None, RoundNumber(round)));
        let (previous, epoch) = plan(&original, &[&own], 5);
        assert_eq!(
            (previous, epoch.recovery_count),
            (own.trust.task.clone(), 2)
        );

        let longer_fork = fork.recover(None, RoundNumber(2_000_001));
        let (previous, epoch) = plan(&own, &[&longer_fork], 1_000_001);
        assert_eq!((previous, epoch.recovery_count), (own.trust.task, 3));
        assert_eq!(epoch.parameters.first_round, RoundNumber(3_000_001));
    }
}
