//! The rule that a device never follows a service back in time.
//!
//! A service that is reverted to a snapshot, or started again from a copy, opens a round a second
//! time, and the difference of the two sums reveals the devices that joined only one. So a device
//! keeps the latest certified statements that it has seen, and uploads only to a round after them.
//!
//! Every function takes statements that are already verified, and does no network I/O.

use onesum_protocol::{
    Certificate, Descriptor, EpochError, EpochKind, Hashable, Outcome, Round, RoundNumber,
    Statement, Task, TaskId, Trust, VerifiedOutcome, Witness,
};

use crate::{ClientError, WitnessStore};

/// How a reply contradicts a [`Witness`]. An aggregator that lags by a moment causes it too.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RollbackError {
    #[error("the aggregator's chain is superseded: {0}")]
    Epoch(EpochError),
    #[error("round {0} belongs to an epoch that a recovery has ended")]
    EpochEnded(RoundNumber),
    #[error("round {0} is announced by a roster that a later link has replaced")]
    OutdatedLink(RoundNumber),
    #[error("round {round} is presented as open, but round {finished} already has an outcome")]
    RoundFinished {
        round: RoundNumber,
        finished: RoundNumber,
    },
    #[error("round {round} is presented as open, but round {opened} has already opened")]
    LaterRoundOpened {
        round: RoundNumber,
        opened: RoundNumber,
    },
    #[error("round {0} has another descriptor than the one that this device holds")]
    ConflictingDescriptor(RoundNumber),
    #[error("the outcome of round {0} contradicts the outcome that this device holds")]
    ConflictingOutcome(RoundNumber),
    #[error("the aggregator lacks the outcome of round {0}, which this device has witnessed")]
    MissingOutcome(RoundNumber),
}

impl RollbackError {
    /// Returns what to `POST` to the aggregator that caused this error.
    ///
    /// The descriptor names a round that the device prepared an upload for, so it is included only
    /// if nothing else shows the contradiction. An outcome of an earlier epoch shows none.
    pub fn select_evidence(&self, mut known: Witness) -> Witness {
        let needs_descriptor = matches!(
            self,
            Self::LaterRoundOpened { .. } | Self::ConflictingDescriptor(_)
        );
        known.descriptor.take_if(|_| !needs_descriptor);
        known.outcome.take_if(|held| {
            let descriptor = &held.statement.descriptor;
            !descriptor.is_legacy()
                && Some(descriptor.round) < known.epochs.find_first_round_of(descriptor.task_id())
        });
        known
    }
}

/// Returns `trust` at the latest chain that the device has verified in any task, unless it is at a later one already.
pub fn load_latest_trust(store: &dyn WitnessStore, trust: &Trust) -> Result<Trust, ClientError> {
    let epochs = store.load_task_view(&trust.task)?.latest_chain;
    Ok(trust.advance_to(&epochs).unwrap_or_else(|_| trust.clone()))
}

/// Adds the epochs of `task`, and `outcome` if it is of the latest, to the device's witness. Fails if
/// either contradicts the witness. Of an earlier epoch's outcome, the store keeps only the round.
pub fn record_progress(
    store: &dyn WitnessStore,
    task: &Task,
    outcome: Option<&VerifiedOutcome>,
) -> Result<(), ClientError> {
    let update = |known: &mut _| merge_progress(known, task, outcome);
    store.update_witness_with_outcome(task, &update, outcome.map(VerifiedOutcome::outcome))
}

/// Applies [`record_progress`] to `known`.
pub(crate) fn merge_progress(
    known: &mut Witness,
    task: &Task,
    outcome: Option<&VerifiedOutcome>,
) -> Result<(), RollbackError> {
    match merge_epochs(known, task) {
        Err(RollbackError::Epoch(EpochError::Outdated { .. })) => Ok(()),
        Err(error) => Err(error),
        Ok(()) => merge_outcome(known, task, outcome.map(VerifiedOutcome::certificate)),
    }
}

/// Whether `known` holds the outcome of `round`, or a later one whose outcome chain includes it.
pub(crate) fn proves_outcome(known: &Witness, task: &Task, round: RoundNumber) -> bool {
    (known.outcome.as_ref()).is_some_and(|held| {
        let held_round = held.statement.round();
        is_in_chain(held, task)
            && (find_sequence_start(task, held_round)..=held_round).contains(&round)
    })
}

/// Returns the round of the witnessed outcome, if an outcome of `later_round` would replace that one
/// without naming it. The caller must first check the service's outcome of the returned round.
pub fn find_unlinked_round(
    known: &Witness,
    task: &Task,
    later_round: RoundNumber,
) -> Option<RoundNumber> {
    Some(find_current_outcome(known, task)?.round()).filter(|round| round.next() < later_round)
}

/// Checks that an aggregator whose latest outcome is `last_outcome` is not behind `known`.
///
/// Only a reply that has just arrived must pass, since the witness may advance afterwards.
pub(crate) fn check_last_outcome(
    known: &Witness,
    task: &Task,
    last_outcome: Option<&Certificate<Outcome>>,
) -> Result<(), RollbackError> {
    match find_current_outcome(known, task).map(Outcome::round) {
        Some(round) if last_outcome.map(|last| last.statement.round()) < Some(round) => {
            Err(RollbackError::MissingOutcome(round))
        }
        _ => Ok(()),
    }
}

/// Adds what came with the open `round` to `known`, and checks that the round is after it.
pub(crate) fn admit_round(
    known: &mut Witness,
    round: &Round,
    last_outcome: Option<&Certificate<Outcome>>,
) -> Result<(), RollbackError> {
    let (task, descriptor) = (round.task(), round.descriptor());
    merge_epochs(known, task)?;
    merge_outcome(known, task, last_outcome)?;
    check_upload(known, task.id(), descriptor.round)?;
    check_descriptor(known, descriptor)
}

/// Checks that an upload for `round` may still be sent.
///
/// Its descriptor needs no check: a round with another one has no key for the upload.
pub(crate) fn check_upload(
    known: &Witness,
    task_id: TaskId,
    round: RoundNumber,
) -> Result<(), RollbackError> {
    if Some(round) < known.epochs.find_first_round_of(task_id) {
        return Err(RollbackError::EpochEnded(round));
    }
    let finished = (known.outcome.as_ref()).map(|outcome| outcome.statement.round());
    let opened = (known.descriptor.as_ref()).map(|descriptor| descriptor.statement.round);
    match (finished, opened) {
        (Some(finished), _) if round <= finished => {
            Err(RollbackError::RoundFinished { round, finished })
        }
        (_, Some(opened)) if round < opened => {
            Err(RollbackError::LaterRoundOpened { round, opened })
        }
        _ => Ok(()),
    }
}

/// Whether the verified `certificate` is under a link or an epoch that the chain of `task` has.
pub(crate) fn is_in_chain(certificate: &Certificate<Outcome>, task: &Task) -> bool {
    certificate.statement.belongs_to(task)
        && (certificate.statement.descriptor.is_legacy()
            || (task.links().iter()).any(|signed| signed.link.digest() == certificate.link_digest))
}

/// Returns the round after the last gap or recovery before `round`. A migration without a gap continues
/// the sequence of the earlier release.
fn find_sequence_start(task: &Task, round: RoundNumber) -> RoundNumber {
    let Some(epoch) = task.for_round(round).epoch() else {
        return RoundNumber::FIRST;
    };
    match epoch.first_round.previous() {
        Some(last) if epoch.kind == EpochKind::Genesis && task.find_gap(last).is_none() => {
            find_sequence_start(task, last)
        }
        _ => epoch.first_round,
    }
}

/// Whether no gap lies between `outcome` and the open round.
fn is_current(outcome: &Outcome, task: &Task) -> bool {
    outcome.round() >= find_sequence_start(task, task.parameters().first_round)
}

/// Returns the witnessed outcome, unless a recovery has ended its epoch.
fn find_current_outcome<'a>(known: &'a Witness, task: &Task) -> Option<&'a Outcome> {
    Some(&known.outcome.as_ref()?.statement).filter(|held| is_current(held, task))
}

/// A genesis or a recovery gives up the open round. Only a recovery can give up an outcome, so a
/// migration or a roster change that reopens the witnessed round is a rollback.
pub(crate) fn merge_epochs(known: &mut Witness, task: &Task) -> Result<(), RollbackError> {
    let epochs = task.to_chain().keep_later_policy(&known.epochs);
    if epochs == known.epochs {
        return Ok(());
    }
    (known.epochs.check_device_successor(&epochs)).map_err(RollbackError::Epoch)?;
    if let Some(held) = (known.outcome.as_ref()).filter(|held| held.verify(task).is_err()) {
        let (outcome, first_round) = (&held.statement, task.parameters().first_round);
        // A recovery of a release before 0.5 could reuse round numbers.
        let is_replaced = outcome.descriptor.is_legacy()
            && (task
                .for_round(find_sequence_start(task, first_round))
                .epoch())
            .is_some_and(|epoch| {
                epoch.kind == EpochKind::LegacyRecovery
                    && epoch.digest != outcome.descriptor.task_digest
            });
        if is_current(outcome, task) && !is_replaced {
            return Err(RollbackError::MissingOutcome(outcome.round()));
        }
        known.outcome = None;
    }
    if epochs.epoch_rank() > known.epochs.epoch_rank() {
        known.descriptor = None;
    }
    known.epochs = epochs;
    Ok(())
}

fn merge_outcome(
    known: &mut Witness,
    task: &Task,
    certificate: Option<&Certificate<Outcome>>,
) -> Result<(), RollbackError> {
    let Some(certificate) = certificate.filter(|offered| is_current(&offered.statement, task))
    else {
        return Ok(());
    };
    let outcome = &certificate.statement;
    check_descriptor(known, &outcome.descriptor)?;
    let held = find_current_outcome(known, task);
    if held.is_some_and(|held| held.contradicts(outcome)) {
        return Err(RollbackError::ConflictingOutcome(outcome.round()));
    }
    if held.is_none_or(|held| held.round() < outcome.round()) {
        known.outcome = Some(certificate.clone());
    }
    Ok(())
}

fn check_descriptor(known: &Witness, descriptor: &Descriptor) -> Result<(), RollbackError> {
    match known.descriptor.as_ref().map(|held| &held.statement) {
        Some(held) if held.round == descriptor.round && held != descriptor => {
            Err(RollbackError::ConflictingDescriptor(descriptor.round))
        }
        _ => Ok(()),
    }
}
