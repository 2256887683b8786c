//! Reads and writes the records of one round that are outside the head and the log.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Announcement, Document, RoundNumber};
use onesum_storage::{CommitStatus, Ledger, Transaction};
use tokio::time::sleep;

use super::head::Head;
use super::keys;
use super::migration::Refusals;
use super::records::{CoveredPrefix, RangeRecord};
use super::versioned::{Versioned, decode_migrated};
use crate::error::Result;

/// Every node's watch gets an event for each deleted record, ahead of all later commits. These limit
/// the rate to 1,000 records a second, which is several times the rate at which 150 nodes add them.
const DELETION_RECORD_COUNT: NonZeroU16 = NonZeroU16::new(100).unwrap();
const DELETION_INTERVAL: Duration = Duration::from_millis(100);

/// A copy of the refusals of a finished round.
#[derive(BorshSerialize, BorshDeserialize)]
struct RefusalRecord(Vec<RefusedUpload>);

impl Document for RefusalRecord {
    const NAME: &'static str = "refusal list record";
    const MAGIC: [u8; 4] = *b"1SLX";
}

impl From<Refusals> for RefusalRecord {
    fn from(old: Refusals) -> Self {
        Self(old.uploads)
    }
}

impl Head {
    /// Builds the transaction that stores the announcement of `round`, unless a round has ended.
    pub fn build_announcement(
        &self,
        round: RoundNumber,
        announcement: &Announcement,
    ) -> Transaction {
        (self.require_pending_round())
            .put(keys::build_announcement_key(round), announcement.to_bytes())
    }

    /// Builds the transaction that names the sum of a range of the pending round, while that is pending.
    pub fn build_range_record(&self, range_index: usize, record: &RangeRecord) -> Transaction {
        let prefix = keys::build_range_prefix(self.pending_round());
        (self.require_pending_round()).put(format!("{prefix}{range_index}"), record.to_bytes())
    }

    /// Builds the transaction that keeps `uploads` past the pending round's log, while that is pending.
    pub fn build_refusal_record(&self, uploads: Vec<RefusedUpload>) -> Transaction {
        let key = keys::build_refusals_prefix(self.pending_round()) + "list";
        (self.require_pending_round()).put(key, RefusalRecord(uploads).to_bytes())
    }

    /// Builds the transaction that permits the abort of `round`, unless a round has ended.
    pub fn build_abort_request(&self, round: RoundNumber) -> Transaction {
        (self.require_pending_round()).put(keys::build_abort_key(round), Bytes::new())
    }

    /// Builds the transaction that publishes the coverage of `round`, unless a round has closed or ended.
    pub fn build_coverage(&self, round: RoundNumber, prefix: CoveredPrefix) -> Transaction {
        (self.require_same_outcome(self.require_open_round()))
            .put(keys::build_coverage_key(round), prefix.to_bytes())
    }
}

/// Reads the announcement of `round` without verifying it.
pub async fn read_announcement(
    ledger: &dyn Ledger,
    round: RoundNumber,
) -> Result<Option<Announcement>> {
    let record = ledger.get(&keys::build_announcement_key(round)).await?;
    (record.map(|record| Ok(Versioned::decode(&record)?.value))).transpose()
}

/// Reads the range records of `round`, by range index.
pub async fn read_range_records(
    ledger: &dyn Ledger,
    round: RoundNumber,
) -> Result<BTreeMap<usize, RangeRecord>> {
    let prefix = keys::build_range_prefix(round);
    let records = ledger.scan(&prefix, "").await?;
    (records.iter())
        .filter_map(|record| Some((record.key.strip_prefix(&prefix)?.parse().ok()?, record)))
        .map(|(index, record)| Ok((index, Versioned::decode(record)?.value)))
        .collect()
}

/// Whether `onesum abort` has been run for `round`.
pub async fn has_abort_request(ledger: &dyn Ledger, round: RoundNumber) -> Result<bool> {
    Ok(ledger.get(&keys::build_abort_key(round)).await?.is_some())
}

/// Reads the refusals of `round` that the ledger keeps past its log. A device may have several.
pub async fn read_refusals(ledger: &dyn Ledger, round: RoundNumber) -> Result<Vec<RefusedUpload>> {
    let mut uploads = Vec::new();
    for record in ledger.scan(&keys::build_refusals_prefix(round), "").await? {
        uploads.extend(decode_migrated::<Refusals, RefusalRecord>(&record)?.value.0);
    }
    Ok(uploads)
}

/// Deletes the records of the round of `head`'s latest outcome, in small transactions.
pub async fn delete_finished_round(ledger: &dyn Ledger, head: &Head) -> Result<()> {
    let Some(certificate) = head.last_certificate() else {
        return Ok(());
    };
    let prefix = keys::build_round_prefix(certificate.statement.round());
    loop {
        let keys = ledger.list_keys(&prefix, DELETION_RECORD_COUNT).await?;
        if keys.is_empty() {
            return Ok(());
        }
        let is_last = keys.len() < DELETION_RECORD_COUNT.get().into();
        let deletion = (keys.into_iter()).fold(head.require_pending_round(), Transaction::delete);
        // A conflict means that the next outcome has deleted the rest.
        if ledger.commit(deletion).await? == CommitStatus::Conflict || is_last {
            return Ok(());
        }
        sleep(DELETION_INTERVAL).await;
    }
}

/// Deletes the records of the uploads that `round` refused.
pub async fn delete_refusals(ledger: &dyn Ledger, round: RoundNumber) -> Result<()> {
    let deletion = Transaction::new().delete_prefix(keys::build_refusals_prefix(round));
    let _unconditional = ledger.commit(deletion).await?;
    Ok(())
}
