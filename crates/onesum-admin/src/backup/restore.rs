//! Returns a backup's content to the stores and the ledger.

use std::collections::BTreeSet;
use std::path::Path;

use onesum_protocol::Witness;
use onesum_state::ClusterAccess;
use onesum_state::certificates::read_latest_certificate;
use onesum_state::error::{AggregatorError, Result};
use onesum_state::ledger::Retention;
use onesum_state::recovery::{LostRevocations, build_witness};
use onesum_state::store_binding::ForeignStores;
use onesum_storage::{BlobError, BlobStore, CommitStatus, StoreChanges, open_ledger};

use super::contents::{BackupReport, Contents, copy_blobs};
use super::directory::BackupDirectory;
use super::manifest::BackupManifest;
use crate::storage_admin::StorageAdmin;

/// What a restore did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreReport {
    /// What it copied, if it had a backup.
    pub backup: Option<BackupReport>,
    /// Whether the ledger became the task's.
    pub is_ledger_adopted: bool,
    /// Whether the backup's added and removed stores were left out, since `stores` is another list.
    pub has_unused_store_changes: bool,
}

impl StorageAdmin {
    /// Like [`Self::connect`], after moving a ledger that was lost or restored to the replicas' epoch.
    /// `directory` is the backup, if there is one.
    pub async fn connect_for_restore(
        config: impl Into<ClusterAccess>,
        directory: Option<&Path>,
    ) -> Result<Self> {
        let config: &ClusterAccess = &config.into();
        // No other command with a config replaces a lost SQLite file.
        open_ledger(&config.ledger, Some(&config.internal_tls)).await?;
        let this = match (Self::connect(config.clone()).await, directory) {
            (Err(AggregatorError::Blob(BlobError::Configuration(_))), Some(directory)) => {
                Self::restore_added_stores(config, directory).await?;
                Self::connect(config.clone()).await?
            }
            (result, _) => result?,
        };
        let Some(chain) = this.ledger_admin.fetch_later_epoch().await else {
            return Ok(this);
        };
        (this.admin.begin_epoch(&chain, this.round_duration)).await?;
        Self::connect(config.clone()).await
    }

    /// Gives the ledger the backup's changes of the stores, without which the archive lacks some.
    async fn restore_added_stores(config: &ClusterAccess, directory: &Path) -> Result<()> {
        // This connection writes no blob.
        let this = Self::connect(ClusterAccess {
            archive_store_count: Some(1),
            ..config.clone()
        })
        .await?;
        this.binder.check_store_tasks().await?;
        let mut manifest = BackupDirectory::open(directory)?.read_manifest(&this.task)?;
        this.select_store_changes(&mut manifest);
        manifest.retention = Retention::default();
        this.restore_settings(&manifest).await.map(drop)
    }

    /// Adds the content of the backup in `directory`, if there is one, to the stores and the ledger.
    /// Then makes that ledger the task's, as [`crate::LedgerAdmin::adopt_ledger`] does. Call it on
    /// the result of [`Self::connect_for_restore`].
    pub async fn restore_storage(
        &self,
        directory: Option<&Path>,
        lost_revocations: LostRevocations,
        foreign_stores: ForeignStores,
    ) -> Result<RestoreReport> {
        self.binder.check_store_tasks().await?;
        if foreign_stores == ForeignStores::Refuse {
            self.binder.check_store_epochs().await?;
        }
        let (mut manifest, mut report) = (BackupManifest::new(self.task.root().digest()), None);
        let mut has_unused_store_changes = false;
        let removed_ids = self.ledger_admin.fetch_removed_stores().await?;
        let backup = directory.map(BackupDirectory::open).transpose()?;
        let mut retention = Retention::default();
        if let Some(backup) = &backup {
            manifest = backup.read_manifest(&self.task)?;
            manifest.drop_forked_retention(&self.task);
            has_unused_store_changes = self.select_store_changes(&mut manifest);
            retention = self.restore_settings(&manifest).await?;
        }
        self.binder.remove_unlisted_stores(&removed_ids).await?;
        let replaced_ids = match foreign_stores {
            ForeignStores::Refuse => BTreeSet::new(),
            ForeignStores::TakeOver => {
                self.check_new_stores().await?;
                self.binder.list_replaced_stores().await?
            }
        };
        // A failed take-over must leave those stores to the ledger, which `self.blobs` follows.
        let select_blobs = || {
            self.binder.exclude_stores(&replaced_ids);
            match replaced_ids.is_empty() {
                true => self.blobs.clone(),
                false => BlobStore::new(self.blobs.stores().clone()),
            }
        };
        if let Some(backup) = &backup {
            let blobs = select_blobs();
            self.record_witnesses(backup, &manifest, &blobs).await?;
            self.apply_configured_retention(&mut manifest);
            manifest.retention.merge(&retention);
            let contents = Self::restore_blobs(backup, &manifest, &blobs).await?;
            let trust = self.admin.read_trust().await?;
            let task = match trust.with_epochs(&manifest.epochs)?.task {
                earlier if trust.task.descends_from(earlier.digest()) => trust.task,
                later_or_forked => later_or_forked,
            };
            report = Some(contents.build_report(&task, &manifest));
        }
        // The replicas may have returned during the copy.
        let removed_ids = self.ledger_admin.fetch_removed_stores().await?;
        (self.binder.restore_removals(&removed_ids, foreign_stores)).await?;
        let adoption = self.ledger_admin.restore_ledger(
            &manifest.decisions,
            &manifest.commands,
            self.round_duration,
            lost_revocations,
        );
        let is_ledger_adopted = adoption.await.map_err(|error| match error {
            AggregatorError::Quorum(cause) => AggregatorError::RestoreUnfinished(cause),
            error => error,
        })?;
        self.ledger_admin.require_no_halt(&select_blobs()).await?;
        if let Some(&id) = replaced_ids.first() {
            self.check_archive_without(id).await?;
        }
        self.binder.remove_unlisted_stores(&replaced_ids).await?;
        self.binder.bind_stores(foreign_stores).await?;
        Ok(RestoreReport {
            backup: report,
            is_ledger_adopted,
            has_unused_store_changes,
        })
    }

    /// Requires each new entry of `stores` to take a write, since a take-over that fails later is not undone.
    async fn check_new_stores(&self) -> Result<()> {
        let stores = self.blobs.stores();
        let mut names = stores.list_configured_names();
        names.retain(|name| !stores.has_assigned_id(name));
        let is_new = |id| {
            self.find_store_name(id)
                .is_some_and(|name| names.contains(&name))
        };
        for backend in stores.check_backends(is_new).await {
            if let Some(reason) = backend.error {
                return Err(AggregatorError::Config(format!(
                    "the new store {} takes no write ({reason}); start it, or correct `stores`",
                    backend.name
                )));
            }
        }
        Ok(())
    }

    /// Gives the ledger the backup's epochs, and the latest certificates of the backup and the stores.
    /// That needs no replica, so a recovery that follows continues after them.
    async fn record_witnesses(
        &self,
        backup: &BackupDirectory,
        manifest: &BackupManifest,
        blobs: &BlobStore,
    ) -> Result<()> {
        self.admin
            .read_trust()
            .await?
            .with_epochs(&manifest.epochs)?;
        let witness = Witness {
            epochs: manifest.epochs.clone(),
            outcome: (manifest.last_certificate.clone())
                .filter(|last| last.has_votes_of(&self.task)),
            descriptor: None,
        };
        let names = Vec::from_iter(backup.list_blobs().await?);
        let latest = read_latest_certificate(&backup.blobs, &self.task, names).await?;
        let witness = witness.merge(&latest.map(build_witness).unwrap_or_default());
        let history = self.ledger_admin.build_history(blobs);
        history.record_witness(&witness).await?;
        history.record_stored_certificate().await
    }

    /// Gives the stores their ids from `manifest`. Drops its changes if they are relative to another
    /// list than `stores`, as in a drill or after an edit, and returns whether there were any.
    fn select_store_changes(&self, manifest: &mut BackupManifest) -> bool {
        let stores = self.blobs.stores();
        for (location, &id) in &manifest.store_locations {
            stores.assign_id(location, id);
        }
        !stores.has_configured_stores(&manifest.store_locations)
            && std::mem::take(&mut manifest.store_changes) != StoreChanges::default()
    }

    /// Merges the store changes and the retention of `manifest` into the ledger, and returns the
    /// merged retention.
    async fn restore_settings(&self, manifest: &BackupManifest) -> Result<Retention> {
        (self.ledger_admin.initialize_ledger(self.round_duration)).await?;
        let has_new_ids = self.binder.record_ids(&manifest.store_locations).await?;
        loop {
            let head = self.read_head().await?;
            let (mut changes, mut retention) =
                (head.get_store_changes(), head.get_recorded_retention());
            changes.merge(&manifest.store_changes);
            retention.merge(&manifest.retention);
            self.blobs.stores().apply_changes(&changes)?;
            let mut transaction =
                head.put_retention(head.build_store_changes(changes.clone()), &retention);
            // The count is relative to the changes, and `stores` may list an added store too.
            if has_new_ids || changes != head.get_store_changes() {
                transaction = head.put_store_count(transaction, self.binder.count_stores(&changes));
            }
            if self.admin.ledger.commit(transaction).await? != CommitStatus::Conflict {
                return Ok(retention);
            }
        }
    }

    async fn restore_blobs(
        backup: &BackupDirectory,
        manifest: &BackupManifest,
        blobs: &BlobStore,
    ) -> Result<Contents> {
        let mut names = backup.list_blobs().await?;
        names.extend(manifest.blobs.iter().cloned());
        names.retain(|name| !manifest.is_expired(name));
        copy_blobs(&backup.blobs, blobs, names, async |_| Ok(false)).await
    }
}
