//! The record of a round's refused uploads.

use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_protocol::api::RefusedUpload;
use onesum_storage::Ledger;
use tokio::sync::Mutex;

use crate::error::Result;
use crate::ledger::read_refusals;

/// The lock keeps a flood of requests to one read of the ledger at a time.
pub(crate) struct RefusalReader(Mutex<Arc<dyn Ledger>>);

impl RefusalReader {
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        Self(ledger.into())
    }

    /// Returns one refusal per device, a confirmed one if there is any, by ascending id.
    pub async fn read_refusals(&self, round: RoundNumber) -> Result<Vec<RefusedUpload>> {
        let ledger = self.0.lock().await;
        let mut uploads = read_refusals(&**ledger, round).await?;
        uploads.sort_by_key(|upload| (upload.device_id, !upload.is_confirmed));
        uploads.dedup_by_key(|upload| upload.device_id);
        Ok(uploads)
    }
}
