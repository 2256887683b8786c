//! Creates a backup, or brings one up to date.

use std::path::Path;

use onesum_protocol::{Document, Task};
use onesum_state::blobs::{
    RESULTS, build_outcome_directory, list_archive_directories, parse_round,
};
use onesum_state::error::Result;
use onesum_state::ledger::{Decisions, Head, Retention, read_decisions, read_store_locations};
use onesum_storage::StoreId;

use super::contents::{BackupReport, copy_blobs, group_rounds};
use super::directory::BackupDirectory;
use super::manifest::BackupManifest;
use crate::storage_admin::StorageAdmin;

/// Which sums and member lists [`StorageAdmin::write_backup`] leaves in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultRetention {
    /// All that it has ever copied there.
    All,
    /// Those of the last `retained_rounds`.
    RetainedRounds,
}

impl StorageAdmin {
    /// Creates a backup in `directory`, or brings the one there up to date. It is safe during a round.
    /// It fails, and changes nothing, if the ledger is behind that backup, or behind a replica that answers.
    pub async fn write_backup(
        &self,
        directory: &Path,
        retention: ResultRetention,
    ) -> Result<BackupReport> {
        let (backup, task) = (BackupDirectory::open(directory)?, &self.task);
        let _lock = backup.acquire_lock()?;
        let mut manifest = self.build_manifest(&backup, task).await?;
        self.ledger_admin.check_ledger().await?;
        self.binder.restrict_stores().await?;

        if let Some(certificate) = &manifest.last_certificate {
            // The latest certificate reaches the stores only some time after the ledger.
            let round_directory = build_outcome_directory(certificate.statement.round());
            let content = certificate.to_bytes().into();
            backup.blobs.put(&round_directory, content).await?;
        }
        let mut names = backup.list_blobs().await?;
        names.append(&mut manifest.blobs);
        names.retain(|name| !manifest.is_expired(name));
        let (mut is_listing_complete, mut first_stored_round) = (true, manifest.pending_round);
        for directory in list_archive_directories(manifest.pending_round) {
            let listing = self.blobs.read_listing(&directory).await?;
            is_listing_complete &= listing.is_complete;
            if directory == RESULTS {
                let rounds = listing.names.iter().filter_map(parse_round);
                first_stored_round = rounds.fold(first_stored_round, Ord::min);
            }
            names.extend(listing.names);
        }
        let has_expired = async |round| {
            let head = self.read_head().await?;
            Ok(self.select_retention(&head).is_expired(round))
        };
        let contents = copy_blobs(&self.blobs, &backup.blobs, names, has_expired).await?;

        // A running aggregator may have deleted the results that expired during the copy.
        let head = self.read_head().await?;
        manifest.retention.merge(&self.select_retention(&head));
        // An earlier release deleted results without recording a boundary.
        (manifest.retention).raise_boundary(&head.retention, first_stored_round);
        let mut report = contents.build_report(task, &manifest);
        if is_listing_complete {
            let rounds = contents.find_incomplete_rounds(task, &manifest, &manifest.retention);
            manifest.lost_rounds = group_rounds(rounds);
            report = BackupReport {
                unreadable: report.unreadable,
                ..contents.build_report(task, &manifest)
            };
        }
        let intact = contents.intact.into_iter();
        manifest.blobs = intact.filter(|name| !manifest.is_expired(name)).collect();
        backup.write_manifest(&manifest)?;

        if retention == ResultRetention::RetainedRounds {
            for name in backup.blobs.list(RESULTS).await? {
                if manifest.is_expired(&name) {
                    backup.blobs.delete(&name).await?;
                }
            }
        }
        Ok(report)
    }

    /// Returns the retention by which maintenance would delete.
    fn select_retention(&self, head: &Head) -> Retention {
        // A restored ledger can hold an earlier, smaller setting until a node has replaced it.
        let has_own_setting = head.retention.get_retained_rounds() >= Some(self.retained_rounds);
        match has_own_setting && (head.retention).permits_deletion(&self.task, head.pending_round())
        {
            true => head.retention.clone(),
            false => head.get_recorded_retention(),
        }
    }

    /// Gives `manifest` the boundary of this configuration if it has no retention: it, or its ledger,
    /// was last written by a release before 0.4.
    pub(super) fn apply_configured_retention(&self, manifest: &mut BackupManifest) {
        if manifest.retention == Retention::default() {
            let boundary = (self.task).count_back(manifest.pending_round, self.retained_rounds);
            manifest.retention = Retention::from_boundary(boundary);
        }
    }

    /// Returns the manifest of `backup` with the ledger's current records.
    async fn build_manifest(
        &self,
        backup: &BackupDirectory,
        task: &Task,
    ) -> Result<BackupManifest> {
        let head = self.read_head().await?;
        let task_digest = task.root().digest();
        let previous = backup.find_manifest(task)?;
        let mut previous = previous.unwrap_or_else(|| BackupManifest::new(task_digest));
        previous.drop_forked_retention(task);
        let mut manifest = BackupManifest {
            pending_round: head.pending_round(),
            // Read after the head, so that it includes every command that the head counts.
            decisions: read_decisions(&*self.admin.ledger).await?,
            commands: head.get_lineage().commands,
            epochs: task.to_chain(),
            last_certificate: head.last_certificate().cloned(),
            store_changes: head.get_store_changes(),
            retention: self.select_retention(&head),
            ..BackupManifest::new(task_digest)
        };
        if let Some(records) = manifest.find_regression(&previous) {
            let reason = format!("it has {records} that the ledger lost; restore it first");
            return Err(backup.describe_error(reason));
        }
        manifest.decisions = merge_unchanged(&manifest.decisions, &previous.decisions)
            .map_err(|reason| backup.describe_error(reason))?;
        let stores = self.blobs.stores();
        if stores.has_configured_stores(&previous.store_locations) {
            // A restore without this backup can have undone its changes, or lost later ones.
            let (changes, (used_ids, _)) = (&mut previous.store_changes, stores.list_ids());
            changes.draining = None;
            changes.removed.retain(|id| !used_ids.contains(id));
            (changes.added).retain(|id, _| used_ids.contains(id) || changes.removed.contains(id));
            manifest.store_changes.merge(changes);
            manifest.store_locations = previous.store_locations;
        }
        // A store that an earlier release removed has no record, and is known only by its index.
        for (name, id) in (stores.list_configured_names().into_iter()).zip((0..).map(StoreId)) {
            let assigned_id = stores.find_assigned_id(&name);
            let saved_id = manifest.store_locations.entry(name).or_insert(id);
            *saved_id = assigned_id.unwrap_or(*saved_id);
        }
        (manifest.store_locations).extend(read_store_locations(&*self.admin.ledger).await?);
        manifest.retention.merge(&previous.retention);
        self.apply_configured_retention(&mut manifest);
        let certificates = (previous.last_certificate.into_iter()).chain(manifest.last_certificate);
        Ok(BackupManifest {
            last_certificate: certificates.max_by_key(|one| one.statement.round()),
            blobs: previous.blobs,
            lost_rounds: previous.lost_rounds,
            ..manifest
        })
    }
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
