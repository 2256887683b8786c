//! Walks the outcome chain in order, as a trainer or an auditor does.

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{RoundNumber, VerifiedOutcome};

use crate::result::get_abort_reason;
use crate::{Client, ClientError, Gap, RequestError, RoundResult, Wait};

/// Yields each round once, in order, and checks each outcome's link to the one before it.
///
/// A call that fails or is cancelled does not advance, so no round is ever skipped. The exception is
/// [`ClientError::RoundInGap`]: it reports the rest of a recovery's gap once, and the next call returns
/// the first round after it.
pub struct OutcomeFollower {
    client: Client,
    next_round: RoundNumber,
    previous: Option<VerifiedOutcome>,
    /// Whether it has waited for an outcome or returned one. Until then a failure may be that of a wrong URL.
    has_started: bool,
}

impl Client {
    /// Follows the outcomes from `first_round` on.
    pub fn follow_outcomes(&self, first_round: RoundNumber) -> OutcomeFollower {
        OutcomeFollower {
            client: self.clone(),
            next_round: first_round,
            previous: None,
            has_started: false,
        }
    }
}

impl OutcomeFollower {
    /// The round that the next call returns.
    pub fn next_round(&self) -> RoundNumber {
        self.next_round
    }

    /// Returns the next outcome. Outcomes remain after their sums have expired.
    pub async fn fetch_next_outcome(&mut self, wait: Wait) -> Result<VerifiedOutcome, ClientError> {
        let outcome = self.peek_outcome(wait).await?;
        self.advance(&outcome);
        Ok(outcome)
    }

    /// Returns the next outcome with its verified sum, if it has one.
    pub async fn fetch_next_result(&mut self, wait: Wait) -> Result<RoundResult, ClientError> {
        let outcome = self.peek_outcome(wait).await?;
        let (is_waiting, fetch_sum) = (self.is_waiting(wait), || self.client.fetch_sum(&outcome));
        let sum = match get_abort_reason(&outcome) {
            None => match self.client.retry_if_waiting(is_waiting, fetch_sum).await {
                // The round exists, so no refusal of its sum is the end of the chain.
                Err(ClientError::Refused(problem)) => {
                    let error = RequestError::Problem(problem);
                    return Err(error.disprove_denial(self.next_round).into());
                }
                Err(ClientError::RoundInGap(gap)) => {
                    self.skip_gap(&gap);
                    return Err(ClientError::RoundInGap(gap));
                }
                sum => Some(sum?),
            },
            Some(_) => None,
        };
        self.advance(&outcome);
        Ok(RoundResult {
            are_commitments_added: false,
            outcome,
            sum,
            members: None,
            is_receipt_included: false,
        })
    }

    /// Continues after `gap`. The files of an outcome that came from a cache can fail with one.
    pub fn skip_gap(&mut self, gap: &Gap) {
        self.next_round = gap.next_round;
    }

    async fn peek_outcome(&mut self, wait: Wait) -> Result<VerifiedOutcome, ClientError> {
        let result = self.fetch_linked_outcome(wait).await;
        if let Err(ClientError::RoundInGap(gap)) = &result {
            self.skip_gap(gap);
        }
        result
    }

    async fn fetch_linked_outcome(&mut self, wait: Wait) -> Result<VerifiedOutcome, ClientError> {
        let client = &self.client;
        let fetch = || client.fetch_outcome_and_report_wait(self.next_round, wait);
        let result = client.retry_if_waiting(self.is_waiting(wait), fetch).await;
        self.has_started |= matches!(result, Ok((_, true)));
        let mut result = result.map(|(outcome, _)| outcome);
        // The caller takes a pending outcome for the end of the chain, so every aggregator is asked.
        if (result.as_ref()).is_err_and(|error| error.code() == Some(ErrorCode::OutcomePending)) {
            result = self.client.confirm_pending_outcome(self.next_round).await;
        }
        let outcome = result?;
        if self.previous.is_none() {
            let fetch = || client.fetch_previous_outcome(&outcome);
            self.previous = client
                .retry_if_waiting(self.is_waiting(wait), fetch)
                .await?;
        }
        outcome.verify_chain(self.previous.as_ref())?;
        Ok(outcome)
    }

    fn is_waiting(&self, wait: Wait) -> bool {
        self.has_started && wait == Wait::UntilFinal
    }

    fn advance(&mut self, outcome: &VerifiedOutcome) {
        self.has_started = true;
        self.next_round = self.next_round.next();
        self.previous = Some(outcome.clone());
    }
}
