//! Why a device's request was not served.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{Credential, RoundNumber, Task};
use onesum_state::{StateError, WallClock};
use tokio::time::{Instant, timeout};

use crate::error::AggregatorError;

/// How long a request waits for the ledger, the stores and the replicas before it is told to retry.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type RequestResult<T> = Result<T, RequestError>;

#[derive(Clone)]
pub(crate) struct RequestError {
    pub problem: Problem,
    /// Logged but not sent, since it names internal addresses and paths.
    pub cause: Option<Arc<AggregatorError>>,
    /// Replaces the usual `Retry-After` of the problem's code.
    pub retry_after: Option<Duration>,
}

impl RequestError {
    pub fn new(code: ErrorCode, detail: impl ToString) -> Self {
        Problem::new(code, detail).into()
    }

    pub fn from_expired_round(round: RoundNumber) -> Self {
        let detail = format!(
            "the sum and member list of round {round} have expired; its outcome certificate is still available"
        );
        Self::new(ErrorCode::ResultExpired, detail)
    }
}

impl From<Problem> for RequestError {
    fn from(problem: Problem) -> Self {
        Self {
            problem,
            cause: None,
            retry_after: None,
        }
    }
}

impl From<AggregatorError> for RequestError {
    fn from(error: AggregatorError) -> Self {
        let mut cause = &error;
        // A member list's cache reads through that of the files, and each wraps the error.
        while let AggregatorError::Shared(shared) = cause {
            cause = shared;
        }
        let detail = match cause {
            AggregatorError::RoundInGap { .. } => return Self::new(ErrorCode::RoundInGap, error),
            AggregatorError::ResultExpired(round) => return Self::from_expired_round(*round),
            AggregatorError::OutcomeLost(_)
            | AggregatorError::ResultLost(_)
            | AggregatorError::CommitmentsLost(_) => {
                return Self::new(ErrorCode::OutcomeLost, error);
            }
            AggregatorError::State(StateError::Quorum(_)) => {
                "too few enclave replicas answered the aggregator; retry here or at another node"
            }
            AggregatorError::OutcomeMissing(_) => {
                "no store that answers has the round's certificate, and one that may have it is down; retry once the operator has started or replaced it"
            }
            _ => "the aggregator's storage is unreachable or busy; retry here or at another node",
        };
        let problem = Problem {
            is_certificate_missing: matches!(cause, AggregatorError::OutcomeMissing(_)),
            ..Problem::new(ErrorCode::Unavailable, detail)
        };
        Self {
            cause: Some(Arc::new(error)),
            ..problem.into()
        }
    }
}

impl From<StateError> for RequestError {
    fn from(error: StateError) -> Self {
        AggregatorError::State(error).into()
    }
}

pub(crate) async fn apply_storage_timeout<T>(
    operation: impl Future<Output = T>,
) -> RequestResult<T> {
    StorageBudget::default().apply_timeout(operation).await
}

/// Refuses a `credential` whose delegated key has expired.
pub(crate) fn check_credential_expiry(
    task: &Task,
    credential: &Credential,
    wall_clock: &WallClock,
) -> RequestResult<()> {
    if task.is_credential_expired(credential, wall_clock().as_secs()) {
        let detail = "the key that issued the credential has expired; enrol the device again";
        return Err(RequestError::new(ErrorCode::CredentialExpired, detail));
    }
    Ok(())
}

/// The part of [`STORAGE_TIMEOUT`] that a request has left.
pub(crate) struct StorageBudget(Duration);

impl Default for StorageBudget {
    fn default() -> Self {
        Self(STORAGE_TIMEOUT)
    }
}

impl StorageBudget {
    /// Bounds `operation` by the budget, and subtracts its duration.
    pub async fn apply_timeout<T>(
        &mut self,
        operation: impl Future<Output = T>,
    ) -> RequestResult<T> {
        let start_time = Instant::now();
        let result = timeout(self.0, operation).await;
        self.0 = self.0.saturating_sub(start_time.elapsed());
        result.map_err(|_| {
            let detail = "the aggregator's storage is not responding; look up the receipt before uploading again";
            RequestError::new(ErrorCode::Unavailable, detail)
        })
    }
}
