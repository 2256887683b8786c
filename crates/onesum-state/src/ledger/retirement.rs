//! The end of a retired task: its open round finishes, and the later ones close with it, empty.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Document, RoundNumber};
use onesum_storage::Transaction;

use super::head::Head;
use super::keys;
use super::records::LastRound;

impl Head {
    /// Whether the task is retired, and `round` will never have an outcome.
    pub fn is_after_end(&self, round: RoundNumber) -> bool {
        round >= self.pending_round() && self.last_round.is_some_and(|last| round > last)
    }

    /// Whether the task is retired, and all its rounds have an outcome.
    pub fn has_ended(&self) -> bool {
        self.is_after_end(self.pending_round())
    }

    /// Builds the transaction that makes `last_round` the last, unless a round has closed or the links
    /// have changed. It records the retention boundary, which [`Self::find_retention_end`] could lower.
    pub fn build_retirement(&self, last_round: RoundNumber) -> Transaction {
        let transaction = self.require_same_links(self.require_open_round());
        (self.put_retention(transaction, self.retention))
            .put(keys::LAST_ROUND, LastRound(last_round).to_bytes())
    }

    /// Returns the round from which retention counts back. The rounds that a retirement aborts expire no result.
    pub fn find_retention_end(&self) -> RoundNumber {
        let first_empty =
            |last: RoundNumber| RoundNumber(last.0.saturating_sub(DESCRIPTOR_LOOKAHEAD - 2));
        (self.last_round.map(first_empty)).map_or(self.pending_round(), |round| {
            round.min(self.pending_round())
        })
    }
}
