//! Follows a task across recoveries: checks an epoch chain, and the claim that a round is in a gap.

use std::fmt;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    Digest, Document, EpochChain, EpochError, Hashable, RoundNumber, Task, Trust,
};

use crate::reply::check_status;
use crate::{RequestError, RollbackError};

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
    /// Returns the gap of `task` that contains `round`.
    pub fn find(task: &Task, round: RoundNumber) -> Option<Self> {
        task.find_gap(round).map(|epoch| Self {
            round,
            next_round: epoch.gap().end,
            epoch_digest: epoch.digest(),
        })
    }

    /// The last round of the gap.
    pub fn last_round(&self) -> RoundNumber {
        self.next_round.previous().unwrap_or(self.round)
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
/// that gap.
pub fn check_round_status<'a>(
    task: &Task,
    round: RoundNumber,
    status: u16,
    body: &'a [u8],
) -> Result<&'a [u8], RequestError> {
    check_status(status, body).map_err(|error| match error.code() {
        Some(ErrorCode::RoundInGap) => Gap::find(task, round)
            .map_or(RequestError::UnprovenGap(round), RequestError::RoundInGap),
        _ => error,
    })
}

/// Tells an authentic chain that is superseded from an invalid one.
pub(crate) fn advance_trust(trust: &Trust, chain: &EpochChain) -> Result<Trust, RequestError> {
    trust.advance_to(chain).map_err(|error| match error {
        EpochError::Outdated { .. } | EpochError::Forked => RollbackError::Epoch(error).into(),
        _ => RequestError::Epoch(error),
    })
}
