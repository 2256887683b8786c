//! Restores missing and corrupt copies from intact ones.
//!
//! Repair only adds copies, so concurrent repairs are safe. It cannot tell a blob that lost copies
//! from one whose delete missed a backend, and restores both: delete expired blobs first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::fan_out::FanOut;
use super::name::{is_health_blob, parse_list_directory};
use super::replica::Replica;
use super::{BackendError, BlobError, BlobName, BlobStore};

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
    /// Listed blobs of which no backend has an intact copy: lost, or deleted meanwhile.
    pub unrecoverable: Vec<BlobName>,
    /// The backends that could not be listed, and were skipped. A draining one does not count.
    pub unreachable_backends: Vec<String>,
}

/// For each blob, the listed replicas that lack it.
type MissingCopies = BTreeMap<BlobName, Vec<Arc<Replica>>>;

impl RepairReport {
    /// Returns whether every backend now has every blob, so that one can be replaced safely.
    pub fn is_complete(&self) -> bool {
        self.failed_count == 0
            && self.unrecoverable.is_empty()
            && self.unreachable_backends.is_empty()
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
                let is_unconfirmed =
                    (targets.iter()).any(|one| first_unreachable.contains(&one.name));
                report.failed_count += usize::from(is_unconfirmed);
                continue;
            }
            if targets.iter().any(|replica| replica.is_writing(&name)) {
                report.failed_count += 1;
                continue;
            }
            match self.get(&name).await {
                Ok(content) => write_copies(&name, content, targets, &mut report).await,
                Err(BlobError::NotFound(_)) => report.unrecoverable.push(name),
                Err(_) => report.failed_count += 1,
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
            .list_replicas(parse_list_directory(directory)?, &mut report)
            .await?;
        let archive_length = listings.len() + report.unreachable_backends.len();
        let replicas: Vec<_> = listings
            .iter()
            .map(|(replica, _)| replica.clone())
            .collect();
        let names: BTreeSet<_> = listings.into_iter().flat_map(|(_, names)| names).collect();
        for name in names.into_iter().filter(is_needed) {
            let mut reads =
                FanOut::start_all(replicas.clone(), |replica| replica.get(name.clone()));
            reads.wait_for_all().await;
            let (targets, errors): (Vec<_>, Vec<_>) = reads.failures.drain(..).unzip();
            if let Some((_, content)) = reads.successes.pop() {
                // A bad sector, or a file system's failed checksum, shows as an I/O error.
                write_copies(&name, content, targets, &mut report).await;
            } else if !errors.iter().all(BackendError::is_absent_copy) {
                report.failed_count += 1;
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
        let listings = self.list_replicas(directory, report).await?;
        let all_names: BTreeSet<_> = listings
            .iter()
            .flat_map(|(_, names)| names)
            .filter(|name| is_needed(name))
            .collect();
        let mut missing_copies = MissingCopies::new();
        let members = self.stores().get_members();
        for (replica, names) in listings
            .iter()
            .filter(|(replica, _)| !members.is_draining(replica))
        {
            for &name in all_names.iter().filter(|name| !names.contains(name)) {
                missing_copies
                    .entry(name.clone())
                    .or_default()
                    .push(replica.clone());
            }
        }
        Ok(missing_copies)
    }

    /// Lists each reachable replica, at least a majority, and records the others in `report`.
    async fn list_replicas(
        &self,
        directory: &str,
        report: &mut RepairReport,
    ) -> Result<Vec<(Arc<Replica>, BTreeSet<BlobName>)>, BlobError> {
        let members = self.stores().get_members();
        let mut listings = FanOut::start_all(members.archive().to_vec(), |replica| {
            replica.list(directory.to_owned())
        });
        listings
            .wait_for_successes(members.get_majority_count())
            .await?;
        listings.wait_for_all().await;
        let unreachable = listings.failures.iter();
        report.unreachable_backends = unreachable
            .filter(|(replica, _)| !members.is_draining(replica))
            .map(|(replica, _)| replica.name.clone())
            .collect();
        let collect_names = |(replica, names): (_, Vec<_>)| {
            (
                replica,
                names
                    .into_iter()
                    .filter(|name| !is_health_blob(name))
                    .collect(),
            )
        };
        Ok(listings.successes.into_iter().map(collect_names).collect())
    }
}

async fn write_copies(
    name: &BlobName,
    content: Bytes,
    targets: Vec<Arc<Replica>>,
    report: &mut RepairReport,
) {
    let mut writes = FanOut::start_all(targets, |replica| {
        replica.put(name.clone(), content.clone())
    });
    writes.wait_for_all().await;
    report.copied_count += writes.successes.len();
    report.failed_count += usize::from(!writes.failures.is_empty());
}
