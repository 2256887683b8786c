//! The proof that a ledger is the task's, and the one way to change the cluster map of such a ledger.

use std::sync::Arc;

use onesum_protocol::Task;
use onesum_quorum::{QuorumError, ReplicaError};
use onesum_state::ledger::Head;
use onesum_state::recovery::{HeldMarks, LedgerMarks};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{ClusterMap, CommitStatus};

use crate::Admin;
use crate::error::{AdminError, Result};

/// Each conflict is another command's change or a round's outcome.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 64;

/// A ledger that a quorum of replicas has named as the task's, at endpoints that its map lists.
pub struct VerifiedLedger<'a> {
    pub(crate) admin: &'a Admin,
    pub(crate) marks: LedgerMarks,
    /// Prevents construction without the comparison.
    _proof: (),
}

impl Admin {
    /// Compares the ledger with a quorum of replicas, and gives it what it can take from them without an operator.
    pub async fn verify_ledger(&self) -> Result<VerifiedLedger<'_>> {
        self.read_head().await?;
        let ledger = VerifiedLedger {
            admin: self,
            marks: self.open_marks_with_genesis().await?,
            _proof: (),
        };
        let Err(error) = ledger.fetch_head().await else {
            return Ok(ledger);
        };
        // The link of a newly formatted ledger stays pending if the replicas have recovered since.
        if matches!(error, AdminError::LinkPending) {
            let (inspection, head) = (self.inspect_replicas().await?, self.read_head().await?);
            if inspection.find_later_epoch(&head.links).is_some() {
                return Err(LedgerMismatch::LostEpoch.into());
            }
        }
        Err(error)
    }
}

impl VerifiedLedger<'_> {
    /// Returns the task's current map.
    pub async fn fetch_map(&self) -> Result<ClusterMap> {
        Ok(Arc::unwrap_or_clone(self.fetch_head().await?.map.value))
    }

    /// Applies `edit` to the current map, and returns the result once a quorum of replicas holds its digest.
    /// After a conflict it applies `edit` to the map that has won, so no change is lost.
    pub(crate) async fn change_map(
        &self,
        edit: impl Fn(&mut ClusterMap) -> Result<()>,
    ) -> Result<ClusterMap> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.fetch_head().await?;
            let mut map = ClusterMap::clone(&head.map.value);
            edit(&mut map)?;
            if map != *head.map.value {
                map.version = map.version.saturating_add(1);
                map.validate()?;
                self.marks.stores.write_map(&map).await?;
                let change = head.build_map_change(&map);
                if self.marks.ledger.commit(change).await? == CommitStatus::Conflict {
                    continue;
                }
            }
            let head = self.read_head().await?;
            if head.map.value.version < map.version {
                return Err(StateError::LedgerRewound.into());
            }
            self.marks.persist_head(&head).await?;
            return Ok(map);
        }
        Err(StateError::LedgerContended.into())
    }

    /// Repeats the comparison, and makes the stores follow the head's map.
    pub(crate) async fn fetch_head(&self) -> Result<Head> {
        if !self.admin.has_ended() {
            match fetch_marks(&self.marks).await {
                Ok(held_marks) => return Ok(self.marks.reconcile_ledger(&held_marks).await?),
                // The log deletes a task only after its record and its head are final.
                Err(AdminError::ReplicasUnavailable(_))
                    if self.admin.has_ended_since_connection().await? => {}
                Err(error) => return Err(error),
            }
        }
        let head = self.read_head().await?;
        self.marks.stores.apply_map(&head.map.value)?;
        Ok(head)
    }

    /// Fails if the ledger has left the epoch in which it was verified.
    pub(crate) async fn read_head(&self) -> Result<Head> {
        Ok(self.marks.read_head().await?)
    }

    /// Returns the task with the latest chain that this command has read.
    pub(crate) fn get_task(&self) -> Task {
        self.marks.trust.get().task.clone()
    }
}

/// Like [`LedgerMarks::fetch_marks`], with an error that names the operator's remedy.
pub(crate) async fn fetch_marks(marks: &LedgerMarks) -> Result<HeldMarks> {
    let is_later = |(_, error): &(u8, _)| matches!(error, ReplicaError::LaterEpoch(_));
    marks.fetch_marks().await.map_err(|error| match error {
        StateError::Quorum(QuorumError::NoQuorum { failures }) if failures.iter().any(is_later) => {
            LedgerMismatch::LostEpoch.into()
        }
        StateError::Quorum(error) => AdminError::ReplicasUnavailable(error),
        StateError::LinkPending => AdminError::LinkPending,
        error => error.into(),
    })
}
