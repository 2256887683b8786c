//! An operator's work on the blob stores: repair and removal. `backup` adds backup and restore.

use std::collections::BTreeSet;
use std::time::Duration;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber, SigningKey, Task, Trust};
use onesum_state::blobs::{
    RESULTS, list_archive_directories, locate_checkpoint, needs_repair, parse_round,
};
use onesum_state::error::{AggregatorError, Result};
use onesum_state::ledger::{Head, RoundLog};
use onesum_state::store_binding::StoreBinder;
use onesum_state::{ClusterAccess, Dependencies};
use onesum_storage::{
    BlobError, BlobName, BlobStore, CheckpointLocation, CheckpointStore, CopyCheck, RepairReport,
    StoreChanges, StoreId,
};

use crate::admin::Admin;
use crate::ledger_admin::LedgerAdmin;

/// How long a store drains before its blobs are copied, so that most writes in flight end first. One
/// that ends later notices the change, and is repeated.
const DRAIN_DURATION: Duration = Duration::from_secs(5);

/// An operator's connection to the ledger and the stores. Every command can be
/// repeated after an error, and continues where it stopped.
pub struct StorageAdmin {
    #[doc(hidden)]
    pub admin: Admin,
    #[doc(hidden)]
    pub ledger_admin: LedgerAdmin,
    pub(crate) round_duration: Duration,
    #[doc(hidden)]
    pub blobs: BlobStore,
    #[doc(hidden)]
    pub binder: StoreBinder,
    pub(crate) task: Task,
    pub(crate) retained_rounds: u64,
}

/// How thoroughly [`StorageAdmin::repair_stores`] looks for bad copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMode {
    /// Compares listings, which finds missing copies.
    List,
    /// Reads every copy, which also finds corrupt ones.
    Scrub,
}

/// What [`StorageAdmin::remove_store`] does if the archive lacks files that an earlier disk of the store may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostResults {
    /// It fails with [`AggregatorError::DiskMissing`].
    Refuse,
    /// It removes the store.
    Accept,
}

impl StorageAdmin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: impl Into<ClusterAccess>) -> Result<Self> {
        let config: &ClusterAccess = &config.into();
        let mut trust = config.load_trust()?;
        let dependencies = config.open_dependencies(&mut trust).await?;
        let receipt_key = config.load_receipt_key(&trust)?;
        let round_duration = Duration::from_secs(config.round_seconds.into());
        Ok(Self::new(
            dependencies,
            trust,
            receipt_key,
            round_duration,
            config.retained_rounds,
        ))
    }

    /// Uses parts that the caller opened. `trust` and `dependencies` must be in the ledger's epoch.
    pub fn new(
        dependencies: Dependencies,
        trust: Trust,
        receipt_key: SigningKey,
        round_duration: Duration,
        retained_rounds: u64,
    ) -> Self {
        dependencies.blobs.stores().skip_silent_stores();
        Self {
            binder: StoreBinder {
                task: trust.task.clone(),
                ledger: dependencies.ledger.clone(),
                stores: dependencies.blobs.stores().clone(),
            },
            admin: Admin::new(dependencies.ledger.clone(), trust.clone()),
            ledger_admin: LedgerAdmin::new(
                dependencies.ledger,
                dependencies.quorum,
                trust.clone(),
                receipt_key,
                dependencies.wall_clock,
            ),
            round_duration,
            blobs: dependencies.blobs,
            task: trust.task,
            retained_rounds,
        }
    }

    /// Fails if the ledger is empty, or has left the epoch in which this command connected.
    pub(crate) async fn read_head(&self) -> Result<Head> {
        (Head::read(&*self.admin.ledger, &self.task).await?).ok_or(AggregatorError::EmptyLedger)
    }

    /// Returns the path or URL of store `id`, unless that is removed or unknown.
    pub fn find_store_name(&self, id: StoreId) -> Option<String> {
        let mut stores = self.blobs.stores().list_handles().into_iter();
        Some(stores.find(|store| store.id() == id)?.name().to_owned())
    }

    /// Counts the stores of the archive, and all stores. A draining one gets no copies, and does not count.
    pub fn count_stores(&self) -> (usize, usize) {
        let (ids, archive_length) = self.blobs.stores().list_ids();
        let draining_id = self.blobs.stores().get_changes().draining;
        let count_ids = |ids: &[StoreId]| ids.iter().filter(|&&id| Some(id) != draining_id).count();
        (count_ids(&ids[..archive_length]), count_ids(&ids))
    }

    /// Copies each result and certificate to every store of the archive that lacks an intact copy, and
    /// gives each checkpoint its two copies. It is safe during a round.
    pub async fn repair_stores(&self, mode: RepairMode) -> Result<RepairReport> {
        let head = self.read_head().await?;
        let pending_round = head.pending_round();
        self.binder.restrict_stores().await?;
        // The stores are ahead of a ledger that was lost or rolled back.
        let results = self.blobs.list(RESULTS).await?;
        let last_round = (results.iter().filter_map(parse_round)).fold(pending_round, Ord::max);
        let mut total = self.repair_checkpoints(mode).await?;
        for directory in list_archive_directories(last_round) {
            let is_needed = |name: &_| needs_repair(&head, name);
            let report = match mode {
                RepairMode::List => self.blobs.repair_where(&directory, is_needed).await?,
                RepairMode::Scrub => self.blobs.scrub_where(&directory, is_needed).await?,
            };
            total.copied_count += report.copied_count;
            total.failed_count += report.failed_count;
            total
                .unreachable_backends
                .extend(report.unreachable_backends);
            total
                .unrecoverable
                .extend(select_listed(&self.blobs, report.unrecoverable).await?);
        }
        total.unreachable_backends.sort();
        total.unreachable_backends.dedup();
        Ok(total)
    }

    /// Moves what store `id` holds to the others, and then stops every aggregator from using it. If the
    /// report is not complete, the store still drains. It is safe during a round, and if the store is lost.
    pub async fn remove_store(
        &self,
        id: StoreId,
        lost_results: LostResults,
    ) -> Result<RepairReport> {
        // A change of a ledger that has lost one would hide that loss.
        self.ledger_admin.require_current_ledger().await?;
        self.binder.restrict_stores().await?;
        let stores = self.blobs.stores();
        let start_draining = |changes: &mut StoreChanges| {
            match changes.draining.replace(id) {
                // A take-over can have replaced a draining store.
                Some(other) if other != id && stores.list_ids().0.contains(&other) => {
                    return Err(AggregatorError::RemovalUnfinished(other));
                }
                _ => stores.apply_changes(changes)?,
            }
            let is_known = stores.list_ids().0.contains(&id) || changes.removed.contains(&id);
            is_known
                .then_some(())
                .ok_or(AggregatorError::UnknownStore(id))
        };
        // A drain cannot be undone, and enlarges the archive's majority. So it is first made only locally.
        let head = self.admin.read_head().await?;
        start_draining(
            &mut head
                .ok_or(AggregatorError::EmptyLedger)?
                .get_store_changes(),
        )?;
        self.check_archive_without(id).await?;
        // The only store of an archive must answer, since nothing else has its blobs.
        self.blobs.list(RESULTS).await?;
        self.check_disk(id, lost_results).await?;
        self.admin.change_stores(start_draining).await?;
        tokio::time::sleep(DRAIN_DURATION).await;
        let report = self.repair_stores(RepairMode::List).await?;
        if report.is_complete() {
            // The store may have restarted during the copy.
            self.check_disk(id, lost_results).await?;
            let remove = |changes: &mut StoreChanges| {
                changes
                    .removed
                    .extend(changes.draining.take_if(|draining| *draining == id));
                Ok(())
            };
            self.admin.change_stores(remove).await?;
            self.ledger_admin.try_persist_head().await;
        }
        Ok(report)
    }

    /// Fails if store `id` is in the archive, and that lacks the certificate or the retained result of a
    /// round from before a change of the store's disk. An empty disk may be a missing mount. An earlier
    /// copy of the disk shows no change, so an archive of one store must lack nothing.
    async fn check_disk(&self, id: StoreId, lost_results: LostResults) -> Result<()> {
        let (ids, archive_length) = self.blobs.stores().list_ids();
        if lost_results == LostResults::Accept || !ids[..archive_length].contains(&id) {
            return Ok(());
        }
        let pending_round = self.read_head().await?.pending_round();
        // The ledger has the latest certificate.
        let mut certified = BTreeSet::from_iter(self.task.count_back(pending_round, 1));
        let mut stored = BTreeSet::new();
        for directory in list_archive_directories(pending_round) {
            let names = self.blobs.read_listing(&directory).await?.names;
            let rounds = names.iter().filter_map(parse_round);
            match directory == RESULTS {
                true => stored.extend(rounds),
                false => certified.extend(rounds),
            }
        }
        // Results may have expired during the listing.
        let head = self.read_head().await?;
        let finished = (1..).map_while(|age| self.task.count_back(pending_round, age));
        let is_incomplete = |round: &RoundNumber| {
            !(certified.contains(round)
                && (stored.contains(round) || head.retention.is_expired(*round)))
        };
        match finished.filter(is_incomplete).min() {
            Some(round)
                if self.blobs.stores().archive_count() == 1
                    || self.binder.has_changed_disk(&head, id, round).await? =>
            {
                Err(AggregatorError::DiskMissing(id, round))
            }
            _ => Ok(()),
        }
    }

    /// Requires every store of the archive other than `removed` to take a write.
    pub(crate) async fn check_archive_without(&self, removed: StoreId) -> Result<()> {
        let stores = self.blobs.stores();
        let (ids, archive_length) = stores.list_ids();
        let is_needed = |id| id != removed && ids[..archive_length].contains(&id);
        for backend in stores.check_backends(is_needed).await {
            if let Some(reason) = backend.error {
                return Err(AggregatorError::ArchiveIncomplete {
                    removed,
                    failed: backend.id,
                    reason,
                });
            }
        }
        Ok(())
    }

    async fn repair_checkpoints(&self, mode: RepairMode) -> Result<RepairReport> {
        let check = match mode {
            RepairMode::List => CopyCheck::Presence,
            RepairMode::Scrub => CopyCheck::Digest,
        };
        let store = CheckpointStore::new(self.blobs.stores().clone());
        let (mut report, mut absent) = (RepairReport::default(), Vec::new());
        for location in self.list_checkpoints().await? {
            match store.restore_copies(&location, check).await {
                Ok(copied_count) => report.copied_count += copied_count,
                Err(error) => absent.push((location, error)),
            }
        }
        // A running aggregator may have superseded a checkpoint since it was listed.
        let current = self.list_checkpoints().await?;
        for (location, error) in absent.into_iter().filter(|(one, _)| current.contains(one)) {
            match error {
                BlobError::NotFound(_) => report.unrecoverable.push(location.name),
                _ => report.failed_count += 1,
            }
        }
        Ok(report)
    }

    /// Lists the checkpoints that the rounds without an outcome need.
    async fn list_checkpoints(&self) -> Result<Vec<CheckpointLocation>> {
        let Some(head) = self.admin.read_head().await? else {
            return Ok(Vec::new());
        };
        let (max_clients, mut locations) = (self.task.parameters().max_clients, Vec::new());
        // No round past the lookahead has been announced, so none has members.
        let rounds = (head.pending_round().0..=head.open_round().0).map(RoundNumber);
        for round in rounds.take(DESCRIPTOR_LOOKAHEAD as usize) {
            let log = RoundLog::read(&*self.admin.ledger, round, max_clients).await?;
            let checkpoints = log.list_checkpoints().into_iter();
            locations.extend(checkpoints.map(|checkpoint| locate_checkpoint(round, checkpoint)));
        }
        Ok(locations)
    }
}

/// Drops the names that a running aggregator has deleted since they were listed.
async fn select_listed(blobs: &BlobStore, names: Vec<BlobName>) -> Result<Vec<BlobName>> {
    let mut listed = Vec::new();
    for name in names {
        let listing = blobs.read_listing(&name.directory).await?;
        if listing.names.contains(&name) || !listing.is_complete {
            listed.push(name);
        }
    }
    Ok(listed)
}
