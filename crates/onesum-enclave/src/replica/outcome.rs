//! Which outcomes are valid, and the public certificate of the one that was decided.
//!
//! Validation needs the decided release but not the entries, so a replica can vote straight after
//! a restart, and after the ledger is lost.

use onesum_protocol::{AbortReason, Certificate, Hashable, Outcome, Statement, Task};

use super::Replica;
use crate::message::{Confirmation, Refusal, Reply, Value};
use crate::state::ActiveState;

impl Replica {
    pub(super) fn validate_outcome(
        &self,
        state: &ActiveState,
        outcome: &Outcome,
        release: Option<&Confirmation>,
    ) -> Result<(), Refusal> {
        let (task, round) = (self.boot.task(), state.next_round());
        let (derived_round, _) = state.ratchet.derive_round(task, round);
        let previous_digest = (state.last_outcome.as_ref())
            .map(|last| last.statement.digest())
            .or(task.epoch().map(Hashable::digest));
        if outcome.descriptor != *derived_round.descriptor()
            || !outcome.belongs_to(task)
            || outcome.previous_digest != previous_digest.unwrap_or_default()
        {
            return Err(Refusal::BrokenChain);
        }
        let decided = release
            .map(|release| self.boot.verify_proof(release))
            .transpose()?;
        let decided = decided.filter(|decided| decided.round == round);
        if !is_justified(outcome, decided.map(|decided| decided.value), task) {
            return Err(Refusal::UnjustifiedVerdict);
        }
        Ok(())
    }

    /// The only source of the votes that devices verify on an outcome.
    pub(super) fn sign_outcome(&self, confirmation: &Confirmation) -> Result<Reply, Refusal> {
        let decided = self.boot.verify_proof(confirmation)?;
        let Value::Outcome(outcome) = &decided.value else {
            return Err(Refusal::from_invalid_certificate("it confirms no outcome"));
        };
        self.require_next_round(decided.round)?;
        Ok(Reply::Vote(self.boot.sign_vote(outcome)))
    }

    pub(super) fn adopt_outcome(
        &mut self,
        certificate: &Certificate<Outcome>,
    ) -> Result<Reply, Refusal> {
        let mut state = self.require_caught_up()?.clone();
        (certificate.verify(self.boot.task())).map_err(Refusal::from_invalid_certificate)?;
        state.record_outcome(certificate);
        self.replace_state(state);
        Ok(Reply::Done)
    }
}

/// Whether the verdict agrees with the member count and with the round's `decided_release`.
fn is_justified(outcome: &Outcome, decided_release: Option<Value>, task: &Task) -> bool {
    let (member_count, parameters) = (outcome.members.count, task.parameters());
    match outcome.verdict.abort_reason() {
        _ if member_count > parameters.max_clients => false,
        Some(AbortReason::TooFewMembers) if member_count >= parameters.min_member_count => false,
        _ => decided_release.is_some_and(|release| release.permits_outcome(outcome)),
    }
}
