//! Creates a backup, or brings one up to date.

use std::path::Path;

use onesum_protocol::Document;
use onesum_state::blobs::{
    COMMITMENTS, SCHEMAS, build_outcome_directory, list_archive_directories, needs_repair,
};
use onesum_state::catalogue::{archive_record, list_missing_schemas, read_records};
use onesum_state::ledger::{Decisions, read_decisions};
use onesum_state::recovery::record_log_state;
use onesum_storage::ClusterMap;

use super::contents::{BackupReport, copy_blobs};
use super::directory::BackupDirectory;
use super::manifest::{BackupManifest, SavedRetention};
use crate::VerifiedLedger;
use crate::archive_check::{CertifiedHead, group_rounds};
use crate::error::Result;

/// Which sums and member lists [`VerifiedLedger::write_backup`] leaves in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultRetention {
    /// All that it has ever copied there.
    All,
    /// Those of the last `retained_rounds`.
    RetainedRounds,
}

impl VerifiedLedger<'_> {
    /// Creates a backup in `directory`, or brings the one there up to date. It is safe during a round.
    /// It fails, and changes nothing, if the ledger is behind that backup.
    pub async fn write_backup(
        &self,
        directory: &Path,
        retention: ResultRetention,
    ) -> Result<BackupReport> {
        let backup = BackupDirectory::open(directory);
        let _lock = backup.acquire_lock()?;
        let records = self.list_created_tasks().await?;
        if retention == ResultRetention::RetainedRounds {
            self.free_space(&backup).await?;
            for record in &records {
                let free = async {
                    let task = self.admin.connect_task(record).await?;
                    task.verify_ledger()
                        .await?
                        .free_space(&backup.open_task(record))
                        .await
                };
                let _reported_by_its_copy = free.await;
            }
        }
        let all_records = read_records(self.admin.get_ledger()).await?;
        let is_unrepaired = self.admin.read_unrepaired_version().await?.is_some();
        let (manifest, mut report) = self.copy_task(&backup, is_unrepaired).await?;
        // This manifest says which rounds of the created tasks the backup has, so it replaces another only after them.
        if !backup.has_manifest() {
            backup.write_manifest(&manifest)?;
        }
        report.lost_schemas =
            list_missing_schemas(&backup.blobs, &self.admin.trust, &all_records).await?;
        // One task's failure must leave no other without a backup.
        for record in records {
            let write = async {
                let (task, backup) = (
                    self.admin.connect_task(&record).await?,
                    backup.open_task(&record),
                );
                let _lock = backup.acquire_lock()?;
                let ledger = task.verify_ledger().await?;
                let (manifest, report) = ledger.copy_task(&backup, is_unrepaired).await?;
                complete_backup(&backup, &manifest, retention, report).await
            };
            let result = write.await.map_err(|error| error.to_string());
            report.tasks.push((record.name().into(), result));
        }
        complete_backup(&backup, &manifest, retention, report).await
    }

    /// Deletes the results in `backup` that have expired so far, since the copy may need their space.
    async fn free_space(&self, backup: &BackupDirectory) -> Result<()> {
        let Some(mut previous) = backup.find_manifest(&self.get_task())? else {
            return Ok(());
        };
        let manifest = (self.build_manifest(backup, &self.fetch_certified_head().await?)).await?;
        let mut names = backup.list_expiring_blobs().await?;
        names.retain(|name| manifest.is_expired(name));
        if names.is_empty() {
            return Ok(());
        }
        // A page of commitments expires by the pending round, which only a complete copy may raise.
        previous.blobs.retain(|name| !manifest.is_expired(name));
        previous.retention.first_retained_round = manifest.retention.first_retained_round;
        // A restore must not expect a deleted file. But a full disk takes the manifest only after the deletions.
        let is_written = backup.write_manifest(&previous).is_ok();
        for name in &names {
            backup.blobs.delete(name).await?;
        }
        if !is_written {
            backup.write_manifest(&previous)?;
        }
        Ok(())
    }

    /// Copies this task's blobs, and returns the manifest for [`complete_backup`].
    /// With `is_unrepaired`, a slow store may have the only copy of a file, so each listing waits for it.
    async fn copy_task(
        &self,
        backup: &BackupDirectory,
        is_unrepaired: bool,
    ) -> Result<(BackupManifest, BackupReport)> {
        let certified = self.fetch_certified_head().await?;
        let mut manifest = self.build_manifest(backup, &certified).await?;
        let (task, blobs) = (&self.get_task(), self.admin.get_blobs());

        for certificate in certified
            .certificates
            .iter()
            .chain(&manifest.last_certificate)
        {
            // The latest certificate reaches the stores only some time after the ledger.
            let round_directory = build_outcome_directory(certificate.statement.round());
            let content = certificate.to_bytes().into();
            backup.blobs.put(&round_directory, content).await?;
        }
        let mut schemas = Vec::new();
        if self.admin.record.is_none() {
            for record in read_records(self.admin.get_ledger()).await?.values() {
                archive_record(&backup.blobs, record).await?;
            }
            schemas = match is_unrepaired {
                true => blobs.list_every_store(SCHEMAS).await?,
                false => blobs.list(SCHEMAS).await?,
            };
        }
        let mut names = backup.list_blobs().await?;
        names.extend(schemas);
        names.append(&mut manifest.blobs);
        names.retain(|name| !manifest.is_expired(name));
        let mut is_listing_complete = true;
        for directory in list_archive_directories(blobs, task, manifest.pending_round).await? {
            let listing = blobs.read_listing(&directory).await?;
            is_listing_complete &= listing.is_complete;
            names.extend(listing.names);
            if is_unrepaired && !listing.is_complete {
                names.extend(blobs.list_every_store(&directory).await?);
            }
        }
        let has_expired = async |name| Ok(!needs_repair(&self.read_head().await?, &name));
        let contents = copy_blobs(blobs, &backup.blobs, names, has_expired).await?;

        // A running aggregator may have deleted the results that expired during the copy.
        let head = self.read_head().await?;
        manifest.apply_ledger_retention(task, &head);
        let mut report = contents.build_report(task, &manifest);
        if is_listing_complete {
            let rounds = contents.find_incomplete_rounds(task, &manifest, &manifest.retention);
            manifest.lost_rounds = group_rounds(&rounds - &contents.failed_rounds);
            report = BackupReport {
                unreadable: report.unreadable,
                ..contents.build_report(task, &manifest)
            };
        }
        let pending_round = manifest.pending_round.max(head.pending_round());
        contents.report_missing_pages(
            &mut report,
            task,
            &manifest,
            pending_round,
            is_listing_complete,
        );
        let intact = contents.intact.into_iter();
        manifest.blobs = intact.filter(|name| !manifest.is_expired(name)).collect();
        Ok((manifest, report))
    }

    /// Returns the manifest of `backup` with the ledger's current records.
    async fn build_manifest(
        &self,
        backup: &BackupDirectory,
        certified: &CertifiedHead,
    ) -> Result<BackupManifest> {
        let (head, marks) = (&certified.head, &self.marks);
        let mut shared = BackupManifest::new(head.trust.task.root().digest());
        if self.admin.record.is_none() {
            // Fetched after the head, so that it has that head's outcome.
            shared.log_state = Some(marks.quorum.fetch_state().await?.certified().clone());
            record_log_state(&*marks.ledger, &marks.trust, &marks.quorum).await?;
            // Read after the head, so that it includes every command that the head counts.
            shared.decisions = read_decisions(&*marks.ledger).await?;
            shared.commands = head.get_lineage().commands;
            shared.map = Some(ClusterMap::clone(&head.map.value));
        }
        let task = &self.get_task();
        let task_digest = task.root().digest();
        let previous = backup.find_manifest(task)?;
        let mut previous = previous.unwrap_or_else(|| BackupManifest::new(task_digest));
        previous.drop_forked_retention(task);
        let mut manifest = BackupManifest {
            pending_round: certified.pending_round,
            epochs: task.to_chain(),

            last_certificate: certified.certificates.last().cloned(),
            retention: SavedRetention {
                retained_rounds: Some(head.settings.retained_rounds),
                ..previous.retention
            },
            ..shared
        };
        if let Some(records) = manifest.find_regression(&previous) {
            let reason = format!("it has {records} that the ledger lost; restore it first");
            return Err(backup.describe_error(reason));
        }
        manifest.decisions = merge_unchanged(&manifest.decisions, &previous.decisions)
            .map_err(|reason| backup.describe_error(reason))?;
        manifest.apply_ledger_retention(task, head);
        let certificates = (previous.last_certificate.into_iter()).chain(manifest.last_certificate);
        Ok(BackupManifest {
            last_certificate: certificates.max_by_key(|one| one.statement.round()),
            blobs: previous.blobs,
            lost_rounds: previous.lost_rounds,
            ..manifest
        })
    }
}

/// Writes `manifest`, and then deletes or verifies the blobs that have expired by it.
async fn complete_backup(
    backup: &BackupDirectory,
    manifest: &BackupManifest,
    retention: ResultRetention,
    mut report: BackupReport,
) -> Result<BackupReport> {
    backup.write_manifest(manifest)?;

    for name in backup.list_expiring_blobs().await? {
        match retention {
            _ if !manifest.is_expired(&name) => {}
            // A round's pages are up to fifteen times as large as its results.
            _ if name.directory.starts_with(COMMITMENTS) => backup.blobs.delete(&name).await?,
            ResultRetention::RetainedRounds => backup.blobs.delete(&name).await?,
            ResultRetention::All if backup.blobs.get(&name).await.is_err() => {
                report.damaged_files.push(name)
            }
            ResultRetention::All => {}
        }
    }
    Ok(report)
}

/// Merges the decisions of a ledger and of its backup, unless that would change a device of the ledger.
fn merge_unchanged(current: &Decisions, previous: &Decisions) -> Result<Decisions, String> {
    let merged = current.merge(previous);
    let mut changed_ids = (merged.devices.keys().copied())
        .filter(|&device_id| merged.is_revoked(device_id) != current.is_revoked(device_id));
    let Some(first_id) = changed_ids.next() else {
        return Ok(merged);
    };
    Err(format!(
        "it has revocations that the ledger lost, of {} device(s) such as {first_id}; restore it first or, \
         if an earlier release reinstated a device, repeat `onesum revoke --undo` for it",
        1 + changed_ids.count()
    ))
}
