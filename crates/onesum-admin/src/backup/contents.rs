//! Copies blobs between a backup and the stores, and finds the rounds that the destination lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt};
use onesum_protocol::{Certificate, Digest, Document, Outcome, RoundNumber, Task};
use onesum_state::blobs::{LOG_STATES, OUTCOMES, can_expire, list_result_names, parse_round};
use onesum_state::catalogue::is_record_superseded;
use onesum_storage::{BlobError, BlobName, BlobStore};

use super::manifest::{BackupManifest, SavedRetention};
use crate::archive_check::{group_rounds, has_required_pages};
use crate::error::Result;

/// Each copy holds one blob in memory.
const CONCURRENT_COPY_COUNT: usize = 4;

/// After this many read errors in a row, the source as a whole has failed.
const MAX_CONSECUTIVE_ERROR_COUNT: usize = 32;

/// What a backup or a restore copied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupReport {
    /// The last round that the backup covers. An unfinished backup may have added parts of later ones.
    pub last_round: Option<RoundNumber>,
    /// The blobs of which the destination had no intact copy.
    pub copied_count: usize,
    /// The revoked devices.
    pub revoked_count: usize,
    /// Listed blobs of which neither the source nor the destination has an intact copy.
    pub unreadable: Vec<BlobName>,
    /// The finished rounds that lack their certificate or a retained file, other than `lost_rounds`.
    pub incomplete_rounds: Vec<Range<RoundNumber>>,
    /// Those of which every store had lost that file when the backup was written.
    pub lost_rounds: Vec<Range<RoundNumber>>,
    /// The backup's damaged files of rounds that have expired, of which no store has a copy.
    pub damaged_files: Vec<BlobName>,
    /// The schemas that neither the backup nor the stores have, each with the name of its task.
    pub lost_schemas: BTreeMap<Digest, String>,
    /// The name of each created task, with its own report or the reason for which it has none.
    pub tasks: Vec<(String, Result<BackupReport, String>)>,
}

/// What the destination of a copy holds. Each blob has been checked against its digest.
#[derive(Default)]
pub(super) struct Contents {
    pub intact: BTreeSet<BlobName>,
    pub unreadable: Vec<BlobName>,
    /// The rounds of the `unreadable` blobs whose read failed, so that a copy may still exist.
    pub failed_rounds: BTreeSet<RoundNumber>,
    /// The intact certificates, of any epoch. Their signatures have not been checked.
    pub certificates: Vec<Certificate<Outcome>>,
    copied_count: usize,
}

/// Copies each of `names` of which `destination` has no intact copy. It skips a result that it cannot
/// read if `has_expired` reports that its round has expired meanwhile.
pub(super) async fn copy_blobs<F: Future<Output = Result<bool>>>(
    source: &BlobStore,
    destination: &BlobStore,
    names: BTreeSet<BlobName>,
    has_expired: impl Fn(BlobName) -> F,
) -> Result<Contents> {
    let copy_blob = async |name: BlobName| {
        // After any error, including that of a bad sector, the copy is written again.
        if let Ok(content) = destination.get(&name).await {
            return Ok::<_, BlobError>((name, Ok((content, false))));
        }
        let content = source.get(&name).await;
        if let Ok(content) = &content {
            destination.put(&name.directory, content.clone()).await?;
        }
        Ok((name, content.map(|content| (content, true))))
    };
    let mut copies = (futures::stream::iter(names).map(copy_blob)).buffered(CONCURRENT_COPY_COUNT);
    let (mut contents, mut error_count) = (Contents::default(), 0);
    while let Some((name, copy)) = copies.try_next().await? {
        if copy.is_err() && can_expire(&name) && has_expired(name.clone()).await? {
            continue;
        }
        let (content, is_copied) = match copy {
            Err(BlobError::NotFound(_)) => {
                contents.unreadable.push(name);
                continue;
            }
            // One bad sector must not end the copy, but the failure of the whole source does.
            Err(_)
                if error_count < MAX_CONSECUTIVE_ERROR_COUNT
                    && source.list(LOG_STATES).await.is_ok() =>
            {
                error_count += 1;
                contents.failed_rounds.extend(parse_round(&name));
                contents.unreadable.push(name);
                continue;
            }
            copy => copy?,
        };
        error_count = 0;
        if name.directory.starts_with(OUTCOMES) {
            (contents.certificates).push(Certificate::from_bytes(&content)?);
        }
        contents.copied_count += usize::from(is_copied);
        contents.intact.insert(name);
    }
    Ok(contents)
}

impl Contents {
    /// Lists the rounds before the pending round of `manifest` that lack a file that `retention` keeps or,
    /// outside a gap, their certificate.
    pub fn find_incomplete_rounds(
        &self,
        task: &Task,
        manifest: &BackupManifest,
        retention: &SavedRetention,
    ) -> BTreeSet<RoundNumber> {
        let mut incomplete: BTreeSet<_> = self.unreadable.iter().filter_map(parse_round).collect();
        let mut certified = BTreeSet::new();
        for outcome in self.list_outcomes(task) {
            let round = outcome.round();
            let has_files = list_result_names(outcome).all(|name| self.intact.contains(&name));
            certified.insert(round);
            if !has_files && !retention.is_expired(round) {
                incomplete.insert(round);
            }
        }
        let finished = (1..).map_while(|age| task.count_back(manifest.pending_round, age));
        incomplete.extend(finished.filter(|round| !certified.contains(round)));
        incomplete.retain(|&round| round < manifest.pending_round);
        incomplete
    }

    /// Adds the retained rounds of `manifest` that lack a page of commitments to `report`, unless it has them.
    /// `pending_round` is that after the copy, since pages expire during it.
    ///
    /// The manifest does not keep these rounds as lost, so that a restore still fails for a damaged result of one.
    pub fn report_missing_pages(
        &self,
        report: &mut BackupReport,
        task: &Task,
        manifest: &BackupManifest,
        pending_round: RoundNumber,
        is_listing_complete: bool,
    ) {
        let directories = BTreeSet::from_iter(self.intact.iter().map(|one| one.directory.as_str()));
        let is_reported = |round: &RoundNumber| {
            (report.incomplete_rounds.iter().chain(&report.lost_rounds))
                .any(|rounds| rounds.contains(round))
        };
        let rounds = (self.certificates.iter())
            .filter(|one| !has_required_pages(&directories, one, task, pending_round))
            .filter(|one| one.belongs_to(task))
            .map(|one| one.statement.round())
            .filter(|&round| {
                round < manifest.pending_round && !manifest.retention.is_expired(round)
            })
            .filter(|round| !is_reported(round));
        let ranges = group_rounds(rounds.collect());
        match is_listing_complete {
            true => report.lost_rounds.extend(ranges),
            false => report.incomplete_rounds.extend(ranges),
        }
    }

    /// Lists the certified rounds that expired with an outcome in a gap, which `retention` does not count.
    fn find_rounds_expired_in_gap(
        &self,
        task: &Task,
        retention: &SavedRetention,
    ) -> BTreeSet<RoundNumber> {
        let rounds = self.list_outcomes(task).map(Outcome::round);
        let epochs =
            BTreeMap::from_iter(rounds.map(|one| (one, task.for_round(one).epoch_digest())));
        let has_expired = |round: &RoundNumber| {
            (retention.find_expiry_in_gap(task, *round))
                .is_some_and(|expiry_round| epochs.get(&expiry_round) == epochs.get(round))
        };
        epochs.keys().copied().filter(has_expired).collect()
    }

    pub fn build_report(&self, task: &Task, manifest: &BackupManifest) -> BackupReport {
        // The boundary of a release before 0.5 may lag the one by which results were deleted.
        let retention = match manifest.map.is_none() && task.definition().is_none() {
            true => manifest.retention.advance_to(task, manifest.pending_round),
            false => manifest.retention,
        };
        let rounds = &self.find_incomplete_rounds(task, manifest, &retention)
            - &self.find_rounds_expired_in_gap(task, &retention);
        let (lost_rounds, incomplete_rounds) =
            (rounds.into_iter()).partition(|&round| manifest.is_lost(round));
        let mut unreadable = self.unreadable.clone();
        unreadable.retain(|name| {
            !manifest.is_expired(name)
                && !self
                    .intact
                    .iter()
                    .any(|other| is_record_superseded(name, other))
                && !parse_round(name).is_some_and(|one| manifest.is_lost(one))
        });
        BackupReport {
            last_round: (self.list_outcomes(task).map(Outcome::round))
                .filter(|&round| round < manifest.pending_round)
                .max(),
            copied_count: self.copied_count,
            revoked_count: manifest.decisions.list_revoked_devices().len(),
            unreadable,
            incomplete_rounds: group_rounds(incomplete_rounds),
            lost_rounds: group_rounds(lost_rounds),
            damaged_files: Vec::new(),
            lost_schemas: BTreeMap::new(),
            tasks: Vec::new(),
        }
    }

    fn list_outcomes(&self, task: &Task) -> impl Iterator<Item = &Outcome> {
        (self.certificates.iter())
            .filter(|certificate| certificate.belongs_to(task))
            .map(|certificate| &certificate.statement)
    }
}
