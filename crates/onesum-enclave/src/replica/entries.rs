//! Streams a round's entries into its accumulator.
//!
//! Both requests are compare-and-swap operations on the member set. Concurrent feeders of one list
//! therefore never undo each other's work: a request that lost a race only reports the progress.

use std::sync::Arc;

use onesum_protocol::{Entry, MemberSet, ModelDigest, RoundNumber};

use super::Replica;
use crate::accumulator::Accumulator;
use crate::message::{Refusal, Reply};

/// The round being finalized, and the one that is open meanwhile.
const ACCUMULATED_ROUND_COUNT: u64 = 2;

impl Replica {
    pub(super) fn append_entries(
        &mut self,
        round: RoundNumber,
        model_digest: ModelDigest,
        prefix: MemberSet,
        entries: &[Entry],
    ) -> Result<Reply, Refusal> {
        let state = self.require_round_within(round, ACCUMULATED_ROUND_COUNT)?;
        let progress = self.get_progress(round);
        if prefix != progress || entries.is_empty() {
            return Ok(Reply::Progress(progress));
        }
        if progress.count == 0 {
            let (derived_round, round_key) = state.ratchet.derive_round(self.boot.task(), round);
            let mut accumulator =
                Accumulator::new(derived_round.with_model(model_digest), round_key);
            accumulator.append_entries(model_digest, entries, &self.workers)?;
            self.accumulators.insert(round, Arc::new(accumulator));
        } else if let Some(accumulator) = self.accumulators.get_mut(&round) {
            Arc::make_mut(accumulator).append_entries(model_digest, entries, &self.workers)?;
        }
        Ok(Reply::Progress(self.get_progress(round)))
    }

    pub(super) fn reset_entries(
        &mut self,
        round: RoundNumber,
        expected: MemberSet,
    ) -> Result<Reply, Refusal> {
        self.require_round_within(round, ACCUMULATED_ROUND_COUNT)?;
        if expected == self.get_progress(round) {
            self.accumulators.remove(&round);
        }
        Ok(Reply::Progress(self.get_progress(round)))
    }

    /// Returns the accumulator of `round` if it holds exactly `members`.
    pub(super) fn require_members(
        &self,
        round: RoundNumber,
        members: MemberSet,
    ) -> Result<&Accumulator, Refusal> {
        match self.accumulators.get(&round) {
            Some(accumulator) if accumulator.to_set() == members => Ok(accumulator),
            _ => Err(Refusal::NeedEntries(self.get_progress(round))),
        }
    }

    fn get_progress(&self, round: RoundNumber) -> MemberSet {
        (self.accumulators.get(&round))
            .map(|accumulator| accumulator.to_set())
            .unwrap_or_default()
    }
}
