//! Follows a task across its links: checks a chain, and the claim that a round is in a gap.

use std::fmt;

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{
    Digest, Document, EpochChain, RoundNumber, Task, Trust, VerifiedOutcome, Witness,
};

use crate::dropped_task::is_dropped;
use crate::reply::check_status;
use crate::witness::{is_in_chain, merge_progress, proves_outcome};
use crate::{RequestError, RollbackError, verify_outcome};

/// A round without a certificate in the gap of a verified epoch. It counts as aborted, and so does
/// every later round before `next_round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The round that was asked for.
    pub round: RoundNumber,
    /// The first round after the recovery.
    pub next_round: RoundNumber,
    /// The digest of the epoch that the recovery began.
    pub epoch_digest: Digest,
}

impl Gap {
    /// Returns the gap of `task` that contains `round`. It ends with the round's own epoch: the signed
    /// gap of a later recovery may span epochs that have certificates.
    pub fn find(task: &Task, round: RoundNumber) -> Option<Self> {
        task.find_gap(round)?;
        task.find_next_epoch(round).map(|epoch| Self {
            round,
            next_round: epoch.first_round,
            epoch_digest: epoch.digest,
        })
    }

    /// The last round of the gap.
    pub fn last_round(&self) -> RoundNumber {
        self.next_round.previous().unwrap_or(self.round)
    }

    /// Returns the error for a round that is known to have a certificate, and so is not aborted.
    pub fn to_lost_outcome(&self) -> RequestError {
        let detail = format!(
            "round {} has an outcome, but the service has lost its certificate; only the restore of a backup can return it",
            self.round
        );
        RequestError::Problem(Problem::new(ErrorCode::OutcomeLost, detail))
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            round, next_round, ..
        } = self;
        write!(
            formatter,
            "round {round} is in the gap of a recovery, so it counts as aborted and has no sum; the task continues at round {next_round}"
        )
    }
}

/// Verifies the reply to `GET BASE/epochs`, and returns `trust` at the chain's last epoch.
///
/// Send that request after an error that [suggests a new epoch](RequestError::suggests_new_epoch).
pub fn verify_epochs_reply(trust: &Trust, status: u16, body: &[u8]) -> Result<Trust, RequestError> {
    advance_trust(trust, &EpochChain::from_bytes(check_status(status, body)?)?)
}

/// Like [`check_status`] for a request about `round`. It believes `round_in_gap` only if `task` has
/// that gap, as it does `not_found` for a task that a recovery has dropped.
pub fn check_round_status<'a>(
    task: &Task,
    round: RoundNumber,
    status: u16,
    body: &'a [u8],
) -> Result<&'a [u8], RequestError> {
    check_status(status, body).map_err(|error| match error.code() {
        Some(ErrorCode::RoundInGap) => Gap::find(task, round)
            .map_or(RequestError::UnprovenGap(round), RequestError::RoundInGap),
        Some(ErrorCode::NotFound) if is_dropped(task) => {
            Gap::find(task, round).map_or(error, RequestError::RoundInGap)
        }
        _ => error,
    })
}

/// Verifies the reply to a request for the outcome of `round`, and checks it against the device's
/// witness. Neither `outcome_pending` nor `round_in_gap` is believed for a round that it shows finished.
pub fn verify_outcome_reply(
    task: &Task,
    known: &Witness,
    round: RoundNumber,
    status: u16,
    body: &[u8],
) -> Result<VerifiedOutcome, RequestError> {
    let body = check_round_status(task, round, status, body).map_err(|error| match error {
        _ if !proves_outcome(known, task, round) => error,
        RequestError::RoundInGap(gap) => gap.to_lost_outcome(),
        _ if error.code() == Some(ErrorCode::OutcomePending) => {
            RollbackError::MissingOutcome(round).into()
        }
        _ => error.disprove_denial(round),
    })?;
    let outcome = verify_outcome(task, round, body)?;
    merge_progress(&mut known.clone(), task, Some(&outcome))?;
    // An outcome of an ended epoch no longer restricts uploads, but still has one history.
    if (known.outcome.iter())
        .any(|held| is_in_chain(held, task) && held.statement.contradicts(outcome.outcome()))
    {
        return Err(RollbackError::ConflictingOutcome(round).into());
    }
    Ok(outcome)
}

/// Like [`verify_outcome_reply`], for the round of [`find_unlinked_round`](crate::find_unlinked_round). A
/// certificate that most stores lack counts as `outcome_lost`, or one store's outage would exclude the device.
pub fn verify_witnessed_outcome_reply(
    task: &Task,
    known: &Witness,
    round: RoundNumber,
    status: u16,
    body: &[u8],
) -> Result<(), RequestError> {
    match verify_outcome_reply(task, known, round, status, body) {
        Err(RequestError::Problem(problem)) if problem.is_certificate_missing => Err(
            RequestError::Problem(Problem::new(ErrorCode::OutcomeLost, problem.detail)),
        ),
        result => result.map(drop),
    }
}

/// Tells an authentic chain that is superseded from an invalid one.
pub(crate) fn advance_trust(trust: &Trust, chain: &EpochChain) -> Result<Trust, RequestError> {
    trust
        .advance_to(chain)
        .map_err(|error| match error.is_superseded() {
            true => RollbackError::Epoch(error).into(),
            false => RequestError::Epoch(error),
        })
}
