//! The copy of the tasks that the owners keep, for a recovery after the loss of every host.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document};
use onesum_quorum::CertifiedState;
use onesum_storage::Ledger;

use super::schemas::store_ledger_schema;
use super::storage::merge_record;
use crate::error::Result;
use crate::ledger::keys;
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
    /// Reads the JSON of each live schema of the records that `ledger` has.
    pub async fn read_ledger_schemas(&self, ledger: &dyn Ledger) -> Result<Vec<(Digest, Vec<u8>)>> {
        let mut schemas = Vec::new();
        for digest in self.records.iter().flat_map(TaskRecord::list_live_schemas) {
            let [_, content_key] = keys::build_schema_keys(digest);
            let record = ledger.get(&content_key).await?;
            schemas.extend(record.map(|record| (digest, record.value.to_vec())));
        }
        Ok(schemas)
    }

    /// Gives `ledger` the records, and the JSON of `schemas`. It needs no store.
    pub async fn restore_records(
        &self,
        ledger: &dyn Ledger,
        schemas: &[(Digest, Vec<u8>)],
    ) -> Result<()> {
        for (digest, json) in schemas {
            store_ledger_schema(ledger, *digest, json.clone().into()).await?;
        }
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
