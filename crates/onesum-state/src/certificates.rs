//! Finds the outcome certificates in the stores, whichever epoch or history they are from.

use std::cmp::Reverse;

use onesum_protocol::{Certificate, Document, Outcome, RoundNumber, Task};
use onesum_storage::{BlobError, BlobName, BlobStore};

use crate::blobs::{
    OUTCOME_GROUP_SIZE, OUTCOMES, build_outcome_directory, build_outcome_group_directory,
};
use crate::error::Result;

/// Returns every certificate of `round` that the replicas of `task` have signed.
pub(crate) async fn read_certificates(
    blobs: &BlobStore,
    task: &Task,
    round: RoundNumber,
) -> Result<Vec<Certificate<Outcome>>> {
    let mut certificates = Vec::new();
    for name in blobs.list(&build_outcome_directory(round)).await? {
        certificates.extend(read_certificate(blobs, task, &name).await?);
    }
    Ok(certificates)
}

/// The result of [`find_latest_certificate`].
pub struct CertificateSearch {
    /// The latest certificate that the stores which answered have.
    pub latest: Option<Certificate<Outcome>>,
    /// Whether every store answered. Otherwise another may have the only copy of a later one.
    pub is_complete: bool,
}

/// Finds the latest such certificate from `first_round` on. The search ends at the first later group
/// of rounds that has none.
pub async fn find_latest_certificate(
    blobs: &BlobStore,
    task: &Task,
    first_round: RoundNumber,
    waits_for_slow_stores: bool,
) -> Result<CertificateSearch> {
    let (first_group, mut latest) = (first_round.0 / OUTCOME_GROUP_SIZE, None);
    let mut is_complete = true;
    for group in first_group.. {
        let directory = build_outcome_group_directory(group);
        let listing = (blobs.collect_listing(&directory, waits_for_slow_stores)).await?;
        is_complete &= listing.is_complete;
        let mut names = listing.names;
        names.retain(|name| parse_certified_round(name) >= Some(first_round));
        if names.is_empty() && group > first_group {
            break;
        }
        latest = read_latest_certificate(blobs, task, names)
            .await?
            .or(latest);
    }
    Ok(CertificateSearch {
        latest,
        is_complete,
    })
}

/// Returns the latest such certificate among `names`.
pub async fn read_latest_certificate(
    blobs: &BlobStore,
    task: &Task,
    mut names: Vec<BlobName>,
) -> Result<Option<Certificate<Outcome>>> {
    names.retain(|name| name.directory.starts_with(OUTCOMES));
    names.sort_by_cached_key(|name| Reverse(parse_certified_round(name)));
    for name in names {
        if let Some(certificate) = read_certificate(blobs, task, &name).await? {
            return Ok(Some(certificate));
        }
    }
    Ok(None)
}

fn parse_certified_round(name: &BlobName) -> Option<RoundNumber> {
    name.directory.rsplit('/').next()?.parse().ok()
}

/// A blob that is corrupt on every store, or that the replicas did not sign, proves nothing.
async fn read_certificate(
    blobs: &BlobStore,
    task: &Task,
    name: &BlobName,
) -> Result<Option<Certificate<Outcome>>> {
    match blobs.get(name).await {
        Err(BlobError::NotFound(_)) => Ok(None),
        content => Ok((Certificate::from_bytes(&content?).ok())
            .filter(|certificate: &Certificate<Outcome>| certificate.has_votes_of(task))),
    }
}
