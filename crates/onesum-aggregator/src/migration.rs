//! What `onesum migrate` reads from and writes to the ledger of a stopped deployment.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{MIN_MEMBER_COUNT, ModelDigest, RoundNumber, Task, Trust, v1};
use onesum_storage::CommitStatus;

use crate::admin::Admin;
use crate::error::{AggregatorError, Result};
use crate::ledger::{Clock, Head, build_epoch_start};

/// The progress of a ledger that any release wrote.
#[derive(Clone, Debug)]
pub struct LedgerSnapshot {
    /// Whether the ledger names the task of protocol version 1, which no aggregator of this release runs.
    pub is_version_1: bool,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The round that takes uploads.
    pub open_round: RoundNumber,
    /// The members of `open_round`.
    pub member_count: u32,
    head: Head,
}

impl LedgerSnapshot {
    /// Whether the trainer assigns models, if the rounds show it. One device could make a round of
    /// release 0.2.0 have no model, so only a full cohort shows that there are none.
    pub fn infer_has_models(&self) -> Option<bool> {
        let last_round = (self.head.last_certificate())
            .map(|last| (last.statement.model_digest, last.statement.members.count));
        let open_round = (self.head.get_model(self.open_round), self.member_count);
        let mut rounds = last_round.into_iter().chain([open_round]);
        let assigned_models = self.head.models.values().map(|model| model.value.0);
        let mut models = assigned_models.chain(rounds.clone().map(|(model, _)| model));
        if models.any(|model| model != ModelDigest::default()) {
            return Some(true);
        }
        (rounds.any(|(_, member_count)| member_count >= MIN_MEMBER_COUNT)).then_some(false)
    }

    /// Whether an aggregator wrote the round's clock between `earlier` and this snapshot.
    pub fn has_clock_changed(&self, earlier: &Self) -> bool {
        self.head.clock.version != earlier.head.clock.version
    }
}

impl Admin {
    /// Reads the ledger of `task` or of its version 1 predecessor. Returns `None` if it is empty.
    pub async fn read_snapshot(&self, task: &Task) -> Result<Option<LedgerSnapshot>> {
        let parameters = task.parameters();
        let old_task = v1::build_task(parameters).expect("the parameters are those of a task");
        let (head, is_version_1) = match Head::read(&*self.ledger, &old_task).await {
            Err(AggregatorError::WrongTask { .. }) => (self.read_head().await?, false),
            head => (head?, true),
        };
        let Some(head) = head else {
            return Ok(None);
        };
        let members = (self.read_members(head.open_round(), parameters.max_clients)).await?;
        let member_count = members.read().count();
        Ok(Some(LedgerSnapshot {
            is_version_1,
            pending_round: head.pending_round(),
            open_round: head.open_round(),
            member_count,
            head,
        }))
    }

    /// Moves the version 1 ledger of `snapshot` to the task of `trust`, whose first round lasts
    /// `round_duration`. The old release refuses the ledger from then on.
    ///
    /// Returns the connection for that task, or `None` if an aggregator has run since `snapshot`.
    pub async fn migrate_ledger(
        &self,
        snapshot: &LedgerSnapshot,
        trust: &Trust,
        round_duration: Duration,
    ) -> Result<Option<Self>> {
        let head = &snapshot.head;
        let start = build_epoch_start(Some(head), &trust.task, Clock::start(round_duration));
        let status = self.ledger.commit(head.require_same_clock(start)).await?;
        Ok((status != CommitStatus::Conflict)
            .then(|| Self::new(Arc::clone(&self.ledger), trust.clone())))
    }
}
