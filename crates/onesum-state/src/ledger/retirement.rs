//! The end of a retired task: its open round finishes, and the later ones close with it, empty.

use onesum_protocol::{Certificate, DESCRIPTOR_LOOKAHEAD, Document, Outcome, RoundNumber};
use onesum_quorum::CertifiedState;
use onesum_storage::Transaction;

use super::head::Head;
use super::keys;
use super::records::LastRound;
use super::retention::Retention;
use crate::task_record::TaskRecord;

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
    /// have changed.
    pub fn build_retirement(&self, last_round: RoundNumber) -> Transaction {
        put_last_round(
            self.require_same_links(self.require_open_round()),
            last_round,
        )
    }

    /// Extends `transaction` to give the task the last round that it has in the verified state `certified`.
    /// Each write that moves the pending round by several rounds needs this, or the rounds that a retirement
    /// aborts would expire results.
    pub fn put_retirement(
        &self,
        transaction: Transaction,
        certified: Option<&CertifiedState>,
    ) -> Transaction {
        let task = certified.and_then(|one| one.state.tasks.get(&self.trust.task.id()));
        match task.and_then(|task| task.last_round) {
            Some(last_round) => put_last_round(transaction, last_round),
            None => transaction,
        }
    }

    /// Returns the round from which retention counts back.
    pub fn find_retention_end(&self) -> RoundNumber {
        limit_retention_end(self.find_uncertified_round(), self.last_round)
    }

    /// Returns the later of the recorded boundary and the one that follows from the settings, unless the
    /// recorded one is final.
    pub(super) fn compute_retention(&self) -> Retention {
        let derived = (!self.is_final).then(|| self.derive_retention(self.find_retention_end()));
        self.get_recorded_retention()
            .max(derived.unwrap_or_default())
    }

    fn derive_retention(&self, end_round: RoundNumber) -> Retention {
        Retention {
            first_retained_round: (self.trust.task)
                .count_back(end_round, self.settings.retained_rounds),
        }
    }

    /// Builds the transaction that makes this the final head of the ended task of `record`, unless it is that.
    /// `stored` is the stores' latest certificate, for a record that has none.
    ///
    /// One write has the last outcome, the last round and the boundary, so no head derives a boundary from
    /// only some of them. It also finishes the rounds whose outcomes are lost.
    pub(super) fn build_final_head(
        &self,
        record: &TaskRecord,
        stored: Option<&Certificate<Outcome>>,
    ) -> Option<Transaction> {
        let get_round = |certificate: &Certificate<Outcome>| certificate.statement.round();
        let unrecorded = (record.last_outcome.as_ref().or(stored))
            .filter(|last| Some(get_round(last)) > self.last_certificate().map(get_round));
        let uncertified_round = (unrecorded.iter().map(|last| get_round(last).next()))
            .fold(self.find_uncertified_round(), Ord::max);
        let last_round =
            (record.last_round.or(self.last_round)).unwrap_or(RoundNumber(uncertified_round.0 - 1));
        let retention = match (record.first_retained_round, &record.last_outcome) {
            (first_retained_round @ Some(_), _) => Retention {
                first_retained_round,
            },
            (None, Some(_)) if !self.is_final => {
                self.derive_retention(limit_retention_end(uncertified_round, Some(last_round)))
            }
            // The task may have had other settings in the rounds that are unknown.
            (None, _) => Retention::default(),
        };
        let retention = retention.max(self.get_recorded_retention());
        if self.is_final
            && (unrecorded, Some(last_round), retention) == (None, self.last_round, self.retention)
        {
            return None;
        }
        let transaction = self.require_same_links(self.require_pending_round());
        let transaction = put_last_round(self.put_retention(transaction, retention), last_round)
            .put(keys::FINAL, Vec::new());
        Some(match unrecorded {
            Some(certificate) => transaction.put(keys::OUTCOME, certificate.to_bytes()),
            None => transaction,
        })
    }
}

fn put_last_round(transaction: Transaction, last_round: RoundNumber) -> Transaction {
    transaction.put(keys::LAST_ROUND, LastRound(last_round).to_bytes())
}

/// The rounds that a retirement aborts expire no result.
fn limit_retention_end(end_round: RoundNumber, last_round: Option<RoundNumber>) -> RoundNumber {
    let first_empty =
        |last: RoundNumber| RoundNumber(last.0.saturating_sub(DESCRIPTOR_LOOKAHEAD - 2));
    last_round.map_or(end_round, |last| end_round.min(first_empty(last)))
}
