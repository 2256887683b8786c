//! Whether the stores have the open round's checkpoints and batch files, as far as this node has seen.

use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_state::ledger::{Head, LedgerView};
use onesum_storage::ClusterMap;
use parking_lot::Mutex;

use crate::lifecycle::Unready;

#[derive(Default)]
pub(crate) struct CheckpointHealth {
    /// The map of the last check, and whether that found no blob of the open round to be lost.
    pub last_check: Mutex<Option<(Arc<ClusterMap>, bool)>>,
    /// The latest round that has lost a blob, until a check finds all its batch files.
    pub suspect_round: Mutex<Option<RoundNumber>>,
}

impl CheckpointHealth {
    /// Records that a blob of `round` is lost. If `round` is open, it takes no upload until a check finds all its blobs.
    pub fn report_loss(&self, round: RoundNumber) {
        let mut suspect_round = self.suspect_round.lock();
        *suspect_round = suspect_round.max(Some(round));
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
        if self.is_suspect(head.open_round()) {
            return Some(false);
        }
        let last_check = self.last_check.lock();
        let (map, is_intact) = last_check.as_ref()?;
        head.map.value.keeps_stores_of(map).then_some(*is_intact)
    }
}
