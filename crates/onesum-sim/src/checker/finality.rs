//! Checks that a round that was read as final is never pending in a later reply, and has one outcome.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, RoundNumber};

use super::{Promise, Violation};
use crate::history::{Exchange, Reply, Request, Timestamp};

/// The replies about outcomes. Their times must be from one clock.
#[derive(Default)]
pub(super) struct FinalityEvidence {
    first_outcome_ends: BTreeMap<RoundNumber, Timestamp>,
    outcome_digests: BTreeMap<RoundNumber, BTreeSet<Digest>>,
    /// The start of the latest request that got `outcome_pending`, and its node.
    last_pending_starts: BTreeMap<RoundNumber, (Timestamp, u16)>,
}

impl FinalityEvidence {
    pub fn add_exchange(&mut self, round: RoundNumber, exchange: &Exchange) {
        let round = match exchange.request {
            Request::PreviousOutcome => round.previous().unwrap_or(round),
            Request::OtherOutcome(other_round) => other_round,
            _ => round,
        };
        match exchange.reply {
            Some(Reply::Outcome(digest)) => {
                (self.outcome_digests.entry(round).or_default()).insert(digest);
                let end = self.first_outcome_ends.entry(round).or_insert(exchange.end);
                *end = exchange.end.min(*end);
            }
            Some(Reply::Problem(ErrorCode::OutcomePending)) => {
                let last = self.last_pending_starts.entry(round).or_default();
                *last = (exchange.start, exchange.node).max(*last);
            }
            _ => {}
        }
    }

    /// Rounds finalize in order, so an outcome also shows that every earlier round is final.
    pub fn list_violations(&self) -> impl Iterator<Item = Violation> {
        let conflicts = (self.outcome_digests.iter())
            .filter(|(_, digests)| digests.len() > 1)
            .map(|(&round, digests)| {
                let detail = format!("{} different outcomes were served", digests.len());
                Violation::new(Promise::P6, round, detail)
            });
        let late_replies = (self.last_pending_starts.iter()).filter_map(|(&round, &(start, node))| {
            let mut outcomes = self.first_outcome_ends.range(round..);
            let (final_round, _) = outcomes.find(|&(_, &end)| end < start)?;
            let detail = format!(
                "URL {node} answered outcome_pending to a request of {:.3?}, after round {final_round} was read as final",
                start.measure_since(Timestamp::default())
            );
            Some(Violation::new(Promise::P6, round, detail))
        });
        conflicts.chain(late_replies)
    }
}
