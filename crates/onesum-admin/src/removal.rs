//! `onesum remove-store`: drains a store, copies its blobs to the others, and drops it from the map.

use std::time::Duration;

use onesum_state::blobs::RESULTS;
use onesum_storage::{BlobStore, ClusterMap, RepairReport, StoreId, StoreOptions, StoreSet};

use crate::archive_check::LostResults;
use crate::error::{AdminError, Result};
use crate::{RepairMode, VerifiedLedger};

/// How long a store drains before its blobs are copied, so that most writes in flight end first. One
/// that ends later notices the change, and is repeated.
const DRAIN_DURATION: Duration = Duration::from_secs(5);

impl VerifiedLedger<'_> {
    /// Moves what store `id` holds to the others, and then stops every aggregator from using it. If the
    /// report lacks a blob whose loss `lost_results` does not accept, the store still drains.
    /// It is safe during a round, and if the store is lost.
    pub async fn remove_store(
        &self,
        id: StoreId,
        lost_results: LostResults,
    ) -> Result<RepairReport> {
        let is_removed = |map: &ClusterMap| id < map.next_store_id && !map.stores.contains_key(&id);
        let start_removal = |map: &mut ClusterMap| match is_removed(map) {
            true => Ok(()),
            false => Ok(map.start_removal(id)?),
        };
        let mut planned = self.fetch_map().await?;
        if is_removed(&planned) {
            // The replicas may lack the last step.
            return self
                .change_map(start_removal)
                .await
                .map(|_| RepairReport::default());
        }
        // A drain cannot be undone, and enlarges the archive's majority. So it is first made only locally.
        start_removal(&mut planned)?;
        let (store, opener) = (planned.get_store(id)?, self.admin.get_stores().opener());
        let must_check = store.is_archive && lost_results == LostResults::Refuse;
        let planned_stores = StoreSet::open(&planned, opener.clone(), StoreOptions::default())?;
        planned_stores.skip_silent_stores();
        check_archive_without(&planned_stores, id).await?;
        let planned_blobs = BlobStore::new(planned_stores);
        // The only store of an archive must answer, since it is needed for a majority.
        planned_blobs.list(RESULTS).await?;
        if must_check {
            let may_lack_files = !planned_blobs.read_listing(RESULTS).await?.is_complete;
            (self.check_archive(&planned_blobs, id, may_lack_files)).await?;
        }

        self.change_map(start_removal).await?;
        tokio::time::sleep(DRAIN_DURATION).await;
        let copied_map = self.fetch_map().await?;
        let report = self.repair_stores(RepairMode::List).await?;
        let is_copied = match lost_results {
            LostResults::Refuse => report.is_complete(),
            LostResults::Accept => report.has_copied_readable_blobs(),
        };
        if !is_copied {
            return Ok(report);
        }
        if must_check && !is_removed(&copied_map) {
            // Only the stores that remain count now.
            let mut remaining = copied_map.clone();
            remaining.finish_removal(id)?;
            let stores = StoreSet::open(&remaining, opener.clone(), StoreOptions::default())?;
            (self.check_archive(&BlobStore::new(stores), id, true)).await?;
        }
        let finish_removal = |map: &mut ClusterMap| match is_removed(map) {
            true => Ok(()),
            // A store that was formatted since the copy lacks its blobs again.
            false if !map.keeps_stores_of(&copied_map) => Err(AdminError::StoreChanged(id)),
            false => map.finish_removal(id).map_err(AdminError::from),
        };
        self.change_map(finish_removal).await?;
        if lost_results == LostResults::Accept
            && let Err(error) = self.list_missing_files(lost_results).await
        {
            tracing::warn!(%error, "cannot record the accepted losses, so `onesum repair` will report them");
        }
        Ok(report)
    }

    /// Fails if `blobs` lacks a file of any task. Even a store `id` that answers does not show that it is lost,
    /// since that may run on a copy of its disk. With `may_lack_files`, it also fails if store `id` may have
    /// the last copy of a file that the ledger does not name.
    async fn check_archive(
        &self,
        blobs: &BlobStore,
        id: StoreId,
        may_lack_files: bool,
    ) -> Result<()> {
        for (task, missing) in self
            .list_missing_files_in(blobs, LostResults::Refuse)
            .await?
        {
            if let Some(rounds) = missing.rounds.first() {
                let round = rounds.start;
                return Err(AdminError::ResultsMissing { id, round, task });
            }
            if let Some(task) = missing.schemas.into_values().next() {
                return Err(AdminError::SchemaMissing { id, task });
            }
        }
        let mut has_unnamed_files = self.has_unnamed_files().await?;
        for record in self.list_created_tasks().await? {
            let task = self.admin.connect_task(&record).await?;
            has_unnamed_files |= task.verify_ledger().await?.has_unnamed_files().await?;
        }
        match may_lack_files
            && has_unnamed_files
            && self.admin.read_unrepaired_version().await?.is_some()
        {
            true => Err(AdminError::ArchiveUnrepaired(id)),
            false => Ok(()),
        }
    }

    /// Whether the task may have models, or certificates in a gap.
    async fn has_unnamed_files(&self) -> Result<bool> {
        let head = self.read_head().await?;
        let (task, pending_round) = (&head.trust.task, head.pending_round());
        let has_gap = task.count_rounds_before(pending_round) + 1 < pending_round.0;
        let mut versions = self.admin.record.iter().flat_map(|record| &record.versions);
        Ok(has_gap
            || head.trust.has_models != Some(false)
            || versions.any(|one| !one.definition.spec.trainer_keys.is_empty()))
    }
}

/// Requires every store of the archive other than `removed` to take a write, and enough others for a checkpoint.
async fn check_archive_without(stores: &StoreSet, removed: StoreId) -> Result<()> {
    let (archive_ids, backends) = (
        stores.list_archive_ids(),
        stores.check_backends(|id| id != removed).await,
    );
    let is_working =
        |id| (backends.iter()).any(|backend| backend.id == id && backend.error.is_none());
    let has_enough_stores = stores.can_replicate_checkpoints(is_working);
    for backend in backends {
        if let Some(reason) = backend.error
            && (archive_ids.contains(&backend.id) || !has_enough_stores)
        {
            return Err(AdminError::ArchiveIncomplete {
                removed,
                failed: backend.id,
                reason,
            });
        }
    }
    Ok(())
}
