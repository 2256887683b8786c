//! The record of a round's refused uploads: its log until the outcome, and then a result file.
//!
//! No certificate names that file, so its loss would look like a round without refusals. The ledger
//! therefore keeps a copy.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Document, RoundNumber};
use onesum_state::blobs::{RESULTS, build_round_directory};
use onesum_state::ledger::{Head, LedgerView, RoundLog, read_refusals};
use onesum_storage::{BlobName, BlobStore, Ledger, Listing};
use tokio::sync::Mutex;

use crate::error::{AggregatorError, Result};

/// Bounds the ledger's copy, so that a fleet of faulty devices cannot fill the ledger.
const MAX_RECORDED_REFUSAL_COUNT: usize = 4_096;

#[derive(BorshSerialize, BorshDeserialize)]
struct RefusalList(Vec<RefusedUpload>);

impl Document for RefusalList {
    const NAME: &'static str = "refusal list";
    const MAGIC: [u8; 4] = *b"1SRF";
}

pub(crate) struct RefusalReader {
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub view: Arc<LedgerView>,
    /// Keeps a flood of requests to one read of the storage at a time.
    pub read_lock: Mutex<()>,
}

impl RefusalReader {
    /// Returns one refusal per device, a confirmed one if there is any, by ascending id.
    pub async fn read_refusals(&self, round: RoundNumber) -> Result<Vec<RefusedUpload>> {
        let head = self.view.refresh().await?;
        let mut uploads = match self.view.get_log(round) {
            Ok(log) => log.list_refusals(),
            Err(_) if round > head.open_round() || head.retention.is_expired(round) => Vec::new(),
            Err(_) => self.read_stored_refusals(round).await?,
        };
        uploads.sort_by_key(|upload| (upload.device_id, !upload.is_confirmed));
        uploads.dedup_by_key(|upload| upload.device_id);
        Ok(uploads)
    }

    /// Most rounds have no such file. That is accepted from the whole archive, or from a store that
    /// has the sum or member list, which the same finalization wrote.
    async fn list_refusal_files(&self, round: RoundNumber) -> Result<Vec<BlobName>> {
        let directory = build_round_directory(RESULTS, round);
        let Listing {
            mut names,
            is_complete,
            ..
        } = self.blobs.read_listing(&directory).await?;
        let has_result = names.iter().any(|name| name.directory == directory);
        if !(is_complete || has_result) {
            return Err(AggregatorError::ListingIncomplete(directory));
        }
        names.retain(|name| name.directory == build_refusal_directory(round));
        Ok(names)
    }

    /// A round has several files if a restored ledger finalized it again.
    async fn read_stored_refusals(&self, round: RoundNumber) -> Result<Vec<RefusedUpload>> {
        let _guard = self.read_lock.lock().await;
        let mut uploads = read_refusals(&*self.ledger, round).await?;
        let names = self.list_refusal_files(round).await?;
        if names.is_empty() && uploads.len() == MAX_RECORDED_REFUSAL_COUNT {
            return Err(AggregatorError::ResultLost(round));
        }
        for name in names {
            uploads.extend(RefusalList::from_bytes(&self.blobs.get(&name).await?)?.0);
        }
        Ok(uploads)
    }
}

/// Stores the refusals of the pending round's `log`, if it has any. This must precede its outcome.
pub(crate) async fn store_refusals(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    head: &Head,
    log: &RoundLog,
) -> Result<()> {
    let mut list = RefusalList(log.list_refusals());
    if !list.0.is_empty() {
        let directory = build_refusal_directory(log.round());
        blobs.put(&directory, list.to_bytes().into()).await?;
        list.0.truncate(MAX_RECORDED_REFUSAL_COUNT);
        // A conflict means that another node has recorded the outcome, and so the list.
        let _status = ledger.commit(head.build_refusal_record(list.0)).await?;
    }
    Ok(())
}

/// It is inside the round's results, with which it is repaired, backed up and deleted.
fn build_refusal_directory(round: RoundNumber) -> String {
    build_round_directory(RESULTS, round) + "/refusals"
}
