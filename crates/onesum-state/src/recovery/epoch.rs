//! Decides the epoch that ends a halt, as a pure function of what is still known.

use onesum_protocol::{Epoch, Hashable, Outcome, RoundNumber, Statement, Task, TaskParameters};

/// A recovery begins at the round after a multiple of this.
const ROUND_BLOCK_SIZE: u64 = 1_000_000;

/// The fewest rounds between the last known round and the new epoch. A restored backup knows
/// nothing of the rounds after it, and their numbers must not be used again. At 180 s a round, this
/// covers a backup that is 2.8 years old.
const MIN_GAP_ROUND_COUNT: u64 = ROUND_BLOCK_SIZE / 2;

/// What the ledger, the owners and the devices know of a task.
pub struct KnownState<'a> {
    /// The ledger's epoch.
    pub task: &'a Task,
    /// Epochs that the ledger may have lost, or that began in a copy of the deployment.
    pub other_tasks: &'a [Task],
    /// Certified outcomes, from the least to the most trusted source.
    pub outcomes: &'a [Outcome],
    /// The highest round that has opened.
    pub last_round: RoundNumber,
}

/// Returns the epoch that supersedes all of `known`, and the task whose chain it extends.
pub fn plan_epoch<'a>(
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
    let first_round = compute_first_round(last_round);
    let known_count = tasks().map(Task::recovery_count).fold(0, u64::max);
    // No round before the previous epoch's gap is in this one, whatever the ledger has lost.
    let previous_start =
        (previous.epoch()).map(|epoch| (epoch.gap_start, epoch.last_outcome_digest));
    let starts = (known.outcomes.iter())
        .filter(|outcome| outcome.belongs_to(previous))
        .map(|outcome| (outcome.round().next(), outcome.digest()));
    let (gap_start, last_outcome_digest) = (previous_start.into_iter().chain(starts))
        .max_by_key(|&(round, _)| round)
        .unwrap_or((RoundNumber::FIRST, Default::default()));
    let epoch = Epoch {
        previous_digest: previous.digest(),
        // Each recovery takes a block, so this also exceeds an epoch of which only a round is known.
        recovery_count: (known_count.saturating_add(1)).max(first_round.0 / ROUND_BLOCK_SIZE),
        parameters: TaskParameters {
            first_round,
            ..previous.parameters().clone()
        },
        gap_start,
        last_outcome_digest,
        absent_replica,
        nonce,
    };
    (previous, epoch)
}

/// Returns the first round of a recovery that knows of no round after `last_round`.
pub(crate) fn compute_first_round(last_round: RoundNumber) -> RoundNumber {
    let block_count = (last_round.advance_by(MIN_GAP_ROUND_COUNT).0).div_ceil(ROUND_BLOCK_SIZE);
    RoundNumber(block_count.saturating_mul(ROUND_BLOCK_SIZE)).next()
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
            outcomes: &[],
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
    fn a_gap_never_begins_before_that_of_the_previous_epoch() {
        let original = Fixture::new(1);
        let round = original.derive_round(RoundNumber(7));
        let outcome =
            original.build_aborted_outcome(&round, Default::default(), &Default::default());
        let lost = original.recover(Some(&outcome), RoundNumber(1_000_001));
        assert!(plan(&original, &[&lost], 1).1.follows_outcome(&outcome));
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
