//! Restores missing and corrupt copies from intact ones.
//!
//! Repair only adds copies, so concurrent repairs are safe. It cannot tell a blob that lost copies
//! from one whose delete missed a backend, and restores both: delete expired blobs first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::fan_out::FanOut;
use super::name::{is_internal_blob, parse_list_directory};
use super::store_client::StoreClient;
use super::{BackendError, BlobError, BlobName, BlobStore};
use crate::StoreId;

/// A copy counts as missing only if two listings this far apart lack it. Puts and deletes of other
/// processes finish in between.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);

/// What [`BlobStore::repair`] or [`BlobStore::scrub`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairReport {
    /// The count of copies written.
    pub copied_count: usize,
    /// The count of blobs that still lack a copy, because a read or write failed or is stalled.
    pub failed_count: usize,
    /// The blobs among `failed_count` whose read failed on every backend that may have them.
    pub unreadable: Vec<BlobName>,
    /// Listed blobs of which no backend has an intact copy: lost, or deleted meanwhile.
    pub unrecoverable: Vec<BlobName>,
    /// The backends that could not be listed, and were skipped. A draining one does not count.
    pub unreachable_backends: Vec<String>,
    /// The draining store, if a listing of it failed or found a wrong label. A blob that only this
    /// store has is then in no listing, so its removal must check that the archive lacks nothing.
    pub unreachable_draining_store: Option<StoreId>,
}

/// For each blob, the listed stores that lack it.
type MissingCopies = BTreeMap<BlobName, Vec<Arc<StoreClient>>>;

impl RepairReport {
    /// Returns whether every backend that is not draining now has every listed blob. See also
    /// [`Self::unreachable_draining_store`].
    pub fn is_complete(&self) -> bool {
        self.failed_count == 0
            && self.unrecoverable.is_empty()
            && self.unreachable_backends.is_empty()
    }

    /// Like [`Self::is_complete`], for the blobs of which some backend has a readable copy.
    pub fn has_copied_readable_blobs(&self) -> bool {
        self.failed_count == self.unreadable.len() && self.unreachable_backends.is_empty()
    }

    fn record_failed_read(&mut self, name: BlobName) {
        self.failed_count += 1;
        self.unreadable.push(name);
    }
}

impl BlobStore {
    /// Copies the blobs in and below `directory` to the backends that lack them.
    ///
    /// If nothing is missing, this costs one listing per backend and reads no content. Otherwise
    /// it takes at least two seconds, and holds one blob in memory at a time.
    pub async fn repair(&self, directory: &str) -> Result<RepairReport, BlobError> {
        self.repair_where(directory, |_| true).await
    }

    /// Like [`repair`](Self::repair), for the blobs whose name satisfies `is_needed`.
    pub async fn repair_where(
        &self,
        directory: &str,
        is_needed: impl Fn(&BlobName) -> bool,
    ) -> Result<RepairReport, BlobError> {
        let directory = parse_list_directory(directory)?;
        let mut report = RepairReport::default();
        let candidates = self
            .find_missing_copies(directory, &is_needed, &mut report)
            .await?;
        if candidates.is_empty() {
            return Ok(report);
        }
        tokio::time::sleep(CONFIRMATION_DELAY).await;
        let had_unlisted_source = report.unreachable_draining_store.is_some();
        let first_unreachable = std::mem::take(&mut report.unreachable_backends);
        for (name, targets) in self
            .find_missing_copies(directory, &is_needed, &mut report)
            .await?
        {
            // The copies before this one can have taken hours.
            if !is_needed(&name) {
                continue;
            }
            if !candidates.contains_key(&name) {
                // Only a store that both listings reached shows that the blob's put is in flight.
                let is_unconfirmed = had_unlisted_source
                    || (targets.iter()).any(|one| first_unreachable.contains(&one.name));
                report.failed_count += usize::from(is_unconfirmed);
                continue;
            }
            if targets.iter().any(|client| client.is_writing(&name)) {
                report.failed_count += 1;
                continue;
            }
            match self.get(&name).await {
                Ok(content) => write_copies(&name, content, targets, &mut report).await,
                Err(BlobError::NotFound(_)) => report.unrecoverable.push(name),
                Err(_) => report.record_failed_read(name),
            }
        }
        Ok(report)
    }

    /// Reads every copy of the blobs in and below `directory`, and rewrites those that are corrupt,
    /// unreadable or missing. Unlike [`repair`](Self::repair), this finds damage that no read has met.
    pub async fn scrub(&self, directory: &str) -> Result<RepairReport, BlobError> {
        self.scrub_where(directory, |_| true).await
    }

    /// Like [`scrub`](Self::scrub), for the blobs whose name satisfies `is_needed`.
    pub async fn scrub_where(
        &self,
        directory: &str,
        is_needed: impl Fn(&BlobName) -> bool,
    ) -> Result<RepairReport, BlobError> {
        let mut report = RepairReport::default();
        let listings = self
            .list_stores(parse_list_directory(directory)?, &mut report)
            .await?;
        let archive_length = self.stores().get_list()?.archive.len();
        let clients: Vec<_> = listings.iter().map(|(client, _)| client.clone()).collect();
        let names: BTreeSet<_> = listings.into_iter().flat_map(|(_, names)| names).collect();
        for name in names.into_iter().filter(is_needed) {
            let mut reads = FanOut::start_all(clients.clone(), |client| client.get(name.clone()));
            reads.wait_for_all().await;
            let (targets, errors): (Vec<_>, Vec<_>) = reads.failures.drain(..).unzip();
            if let Some((_, content)) = reads.successes.pop() {
                // A bad sector, or a file system's failed checksum, shows as an I/O error.
                write_copies(&name, content, targets, &mut report).await;
            } else if !errors.iter().all(BackendError::is_absent_copy) {
                report.record_failed_read(name.clone());
            } else if targets.len() == archive_length {
                report.unrecoverable.push(name.clone());
            }
        }
        Ok(report)
    }

    async fn find_missing_copies(
        &self,
        directory: &str,
        is_needed: impl Fn(&BlobName) -> bool,
        report: &mut RepairReport,
    ) -> Result<MissingCopies, BlobError> {
        let listings = self.list_stores(directory, report).await?;
        let all_names: BTreeSet<_> = listings
            .iter()
            .flat_map(|(_, names)| names)
            .filter(|name| is_needed(name))
            .collect();
        let mut missing_copies = MissingCopies::new();
        let stores = self.stores().get_list()?;
        for (client, names) in listings
            .iter()
            .filter(|(client, _)| !stores.is_draining(client))
        {
            for &name in all_names.iter().filter(|name| !names.contains(name)) {
                missing_copies
                    .entry(name.clone())
                    .or_default()
                    .push(client.clone());
            }
        }
        Ok(missing_copies)
    }

    /// Lists each reachable store, at least a majority, and records the others in `report`.
    async fn list_stores(
        &self,
        directory: &str,
        report: &mut RepairReport,
    ) -> Result<Vec<(Arc<StoreClient>, BTreeSet<BlobName>)>, BlobError> {
        let stores = self.stores().get_list()?;
        let mut listings = FanOut::start_all(stores.archive.clone(), |client| {
            client.list(directory.to_owned())
        });
        listings
            .wait_for_successes(stores.get_majority_count())
            .await?;
        listings.wait_for_all().await;
        for (client, _) in &listings.failures {
            if stores.is_draining(client) {
                report.unreachable_draining_store = Some(client.id);
            } else {
                report.unreachable_backends.push(client.name.clone());
            }
        }
        let collect_names = |(client, names): (_, Vec<_>)| {
            (
                client,
                names
                    .into_iter()
                    .filter(|name| !is_internal_blob(name))
                    .collect(),
            )
        };
        Ok(listings.successes.into_iter().map(collect_names).collect())
    }
}

async fn write_copies(
    name: &BlobName,
    content: Bytes,
    targets: Vec<Arc<StoreClient>>,
    report: &mut RepairReport,
) {
    let mut writes = FanOut::start_all(targets, |client| client.put(name.clone(), content.clone()));
    writes.wait_for_all().await;
    report.copied_count += writes.successes.len();
    report.failed_count += usize::from(!writes.failures.is_empty());
}
