//! Whether the stores have the open round's checkpoints and batch files, as far as this node has seen.
//!
//! A node that finds a loss writes a notice to the ledger. Every node then checks for itself.

use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_state::ledger::{Head, LedgerView};
use onesum_storage::{BlobName, ClusterMap, CommitStatus, Ledger, Version};
use parking_lot::Mutex;

use crate::error::Result;
use crate::lifecycle::Unready;

#[derive(Default)]
pub(crate) struct CheckpointHealth {
    /// The map of the last check, and whether that found no blob of the open round to be lost.
    pub last_check: Mutex<Option<(Arc<ClusterMap>, bool)>>,
    /// The latest round that has lost a blob, until a check finds all its batch files.
    suspect_round: Mutex<Option<RoundNumber>>,
    /// The ledger's latest loss notice that [`Self::suspect_round`] reflects.
    applied_notice: Mutex<Option<Version>>,
    /// The blob for which this node wrote its latest notice.
    announced_blob: Mutex<Option<BlobName>>,
}

impl CheckpointHealth {
    /// Records that a blob of `round` is lost. If `round` is open, it takes no upload until a check finds all its blobs.
    pub fn report_loss(&self, round: RoundNumber) {
        let mut suspect_round = self.suspect_round.lock();
        *suspect_round = suspect_round.max(Some(round));
    }

    /// Tells every node that all stores lack `blob`, if `round` is open in `head`. A repeated call writes nothing.
    pub async fn announce_loss(
        &self,
        ledger: &dyn Ledger,
        head: &Head,
        round: RoundNumber,
        blob: &BlobName,
    ) -> Result<()> {
        if round == head.open_round()
            && self.announced_blob.lock().as_ref() != Some(blob)
            && ledger.commit(head.build_loss_notice()).await? != CommitStatus::Conflict
        {
            *self.announced_blob.lock() = Some(blob.clone());
        }
        Ok(())
    }

    /// Makes the open round suspect if `head` has a new notice. A check must begin after this.
    pub fn apply_notice(&self, head: &Head) {
        let mut applied_notice = self.applied_notice.lock();
        if *applied_notice != head.loss_notice {
            self.report_loss(head.open_round());
            *applied_notice = head.loss_notice;
        }
    }

    /// Whether the open round has lost a blob, or a node has said so since the last check.
    pub fn has_loss(&self, head: &Head) -> bool {
        *self.applied_notice.lock() != head.loss_notice || self.is_suspect(head.open_round())
    }

    /// Ends the suspicion of `round`, whose blobs a check has found.
    pub fn clear_loss(&self, round: RoundNumber) {
        self.suspect_round.lock().take_if(|one| *one == round);
        *self.announced_blob.lock() = None;
    }

    pub fn is_suspect(&self, round: RoundNumber) -> bool {
        *self.suspect_round.lock() == Some(round)
    }

    /// Fails if a checkpoint or a batch file is lost, or no check has followed the start or a change of the stores.
    pub fn check_open_round(&self, view: &LedgerView, head: &Head) -> Result<(), Unready> {
        let is_empty =
            || (view.get_log(head.open_round())).is_ok_and(|log| log.count_members() == 0);
        match self.find_result(head) {
            Some(true) => Ok(()),
            _ if is_empty() => Ok(()),
            Some(false) => Err(Unready::CheckpointLost),
            None => Err(Unready::StoresUnchecked),
        }
    }

    pub fn find_result(&self, head: &Head) -> Option<bool> {
        if self.has_loss(head) {
            return Some(false);
        }
        let last_check = self.last_check.lock();
        let (map, is_intact) = last_check.as_ref()?;
        head.map.value.keeps_stores_of(map).then_some(*is_intact)
    }
}
