//! The copy of the tasks that the owners keep, for a recovery after the loss of every host.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::Document;
use onesum_quorum::CertifiedState;
use onesum_storage::Ledger;

use super::storage::merge_record;
use crate::error::Result;
use crate::task_record::TaskRecord;

/// A state of the replicas' log, and the records that have what the log has forgotten. It is unverified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TaskHistory {
    /// A quorum of replicas has held it.
    pub certified: CertifiedState,
    /// They include each change up to that state.
    pub records: Vec<TaskRecord>,
}

impl Document for TaskHistory {
    const NAME: &'static str = "task history";
    const MAGIC: [u8; 4] = *b"1STH";
}

impl TaskHistory {
    /// Merges the records into `ledger`. It needs no store.
    pub async fn restore_records(&self, ledger: &dyn Ledger) -> Result<()> {
        let position = (
            self.certified.state.recovery_count,
            self.certified.state.log_index,
        );
        for record in (self.records.iter()).filter(|record| record.log_position <= position) {
            merge_record(ledger, None, record).await?;
        }
        Ok(())
    }
}
