//! An operator's work on the blob stores: repair, removal, backup and restore.
//!
//! A backup holds only what the aggregators cannot rebuild: the outcome certificates, the
//! results, the published models and the revocations. It holds no secret and no update.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, DeviceId, Digest, Document, RoundNumber, Task};
use onesum_storage::{
    BackendConfig, BlobError, BlobName, BlobStore, CheckpointLocation, CheckpointStore, CopyCheck,
    RepairReport, StoreChanges, StoreId,
};

use crate::admin::Admin;
use crate::blobs::{
    OUTCOME_GROUP_SIZE, RESULTS, build_outcome_directory, build_outcome_group_directory,
    locate_checkpoint, parse_round,
};
use crate::config::AggregatorConfig;
use crate::error::{AggregatorError, Result};
use crate::ledger::RoundLog;
use crate::ledger_admin::LedgerAdmin;
use crate::recovery::LostRevocations;

const MANIFEST_FILE: &str = "backup.bin";
const BLOB_DIRECTORY: &str = "blobs";

/// How long a store drains before its blobs are copied. An aggregator that has not seen the change
/// by then refuses uploads, and the writes that began before it have ended.
const DRAIN_DURATION: Duration = Duration::from_secs(5);

/// An operator's connection to the ledger and the stores. Every command can be
/// repeated after an error, and continues where it stopped.
pub struct StorageAdmin {
    admin: Admin,
    ledger_admin: LedgerAdmin,
    round_duration: Duration,
    blobs: BlobStore,
    task: Task,
    retained_rounds: u64,
}

/// How thoroughly [`StorageAdmin::repair_stores`] looks for bad copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMode {
    /// Compares listings, which finds missing copies.
    List,
    /// Reads every copy, which also finds corrupt ones.
    Scrub,
}

/// Which sums and member lists [`StorageAdmin::write_backup`] leaves in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultRetention {
    /// All that it has ever copied there.
    All,
    /// Those of the last `retained_rounds`.
    RetainedRounds,
}

/// What a restore did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreReport {
    /// What it copied, if it had a backup.
    pub backup: Option<BackupReport>,
    /// Whether the ledger became the task's.
    pub is_ledger_adopted: bool,
}

/// What a backup or a restore copied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupReport {
    /// The last round, outside a gap, whose certificate the backup holds.
    pub last_round: Option<RoundNumber>,
    /// The blobs that the destination lacked.
    pub copied_count: usize,
    /// The revoked devices.
    pub revoked_count: usize,
    /// Listed blobs of which the source has no intact copy.
    pub unreadable: Vec<BlobName>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BackupManifest {
    pub task_digest: Digest,
    /// The first round without an outcome when the backup began.
    pub pending_round: RoundNumber,
    pub revoked_devices: Vec<DeviceId>,
    /// How many revoke commands `revoked_devices` includes.
    pub revocation_count: u64,
}

impl Document for BackupManifest {
    const NAME: &'static str = "backup manifest";
    const MAGIC: [u8; 4] = *b"1SBK";
    const VERSION: u8 = 2;
}

/// The fields of [`BackupManifest`] before `revocation_count`.
#[derive(BorshSerialize, BorshDeserialize)]
struct BackupManifestV1(Digest, RoundNumber, Vec<DeviceId>);

impl Document for BackupManifestV1 {
    const NAME: &'static str = BackupManifest::NAME;
    const MAGIC: [u8; 4] = BackupManifest::MAGIC;
}

impl From<BackupManifestV1> for BackupManifest {
    fn from(
        BackupManifestV1(task_digest, pending_round, revoked_devices): BackupManifestV1,
    ) -> Self {
        Self {
            task_digest,
            pending_round,
            revoked_devices,
            revocation_count: 0,
        }
    }
}

impl StorageAdmin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: &AggregatorConfig) -> Result<Self> {
        let mut trust = config.load_trust()?;
        let dependencies = config.open_dependencies(&mut trust).await?;
        Ok(Self {
            admin: Admin::new(dependencies.ledger.clone(), trust.clone()),
            ledger_admin: LedgerAdmin::new(
                dependencies.ledger,
                dependencies.quorum,
                trust.clone(),
                config.load_receipt_key(&trust)?,
            ),
            round_duration: Duration::from_secs(config.round_seconds.into()),
            blobs: dependencies.blobs,
            task: trust.task,
            retained_rounds: config.retained_rounds,
        })
    }

    /// Like [`Self::connect`], after moving a ledger that was lost or restored to the replicas' epoch.
    pub async fn connect_for_restore(config: &AggregatorConfig) -> Result<Self> {
        let this = Self::connect(config).await?;
        let Some(chain) = this.ledger_admin.fetch_later_epoch().await else {
            return Ok(this);
        };
        (this.admin.begin_epoch(&chain, this.round_duration)).await?;
        Self::connect(config).await
    }

    /// Copies each result and certificate to every store of the archive that lacks an intact copy, and
    /// gives each checkpoint its two copies. It is safe during a round.
    pub async fn repair_stores(&self, mode: RepairMode) -> Result<RepairReport> {
        let head = self.admin.read_head().await?;
        let pending_round = head.map_or(RoundNumber::FIRST, |head| head.pending_round());
        let mut total = self.repair_checkpoints(mode).await?;
        for directory in list_archive_directories(pending_round) {
            let report = match mode {
                RepairMode::List => self.blobs.repair(&directory).await?,
                RepairMode::Scrub => self.blobs.scrub(&directory).await?,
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
    pub async fn remove_store(&self, id: StoreId) -> Result<RepairReport> {
        let stores = self.blobs.stores();
        let start_draining = |changes: &mut StoreChanges| {
            match changes.draining.replace(id) {
                Some(other) if other != id => {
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
        self.admin.change_stores(start_draining).await?;
        tokio::time::sleep(DRAIN_DURATION).await;
        let report = self.repair_stores(RepairMode::List).await?;
        if report.is_complete() {
            let remove = |changes: &mut StoreChanges| {
                changes
                    .removed
                    .extend(changes.draining.take_if(|draining| *draining == id));
                Ok(())
            };
            self.admin.change_stores(remove).await?;
        }
        Ok(report)
    }

    /// Requires every store of the archive other than `removed` to take a write.
    async fn check_archive_without(&self, removed: StoreId) -> Result<()> {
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

    /// Creates a backup in `directory`, or brings the one there up to date. It is safe during a round.
    pub async fn write_backup(
        &self,
        directory: &Path,
        retention: ResultRetention,
    ) -> Result<BackupReport> {
        let head = self.admin.read_head().await?;
        let head = head.ok_or(AggregatorError::EmptyLedger)?;
        let manifest = BackupManifest {
            task_digest: self.task.root().digest(),
            pending_round: head.pending_round(),
            revoked_devices: self.admin.list_revoked_devices().await?,
            revocation_count: head.get_lineage().revocation_count,
        };
        if directory.join(MANIFEST_FILE).exists() {
            let previous = self.read_manifest(directory)?;
            // Reinstating a device leaves a version, so a ledger without one has lost its records.
            if previous.revocation_count > manifest.revocation_count
                || (head.revocations_version.is_none() && !previous.revoked_devices.is_empty())
            {
                let reason = "it has revocations that the ledger lost; restore it first";
                return Err(describe_backup_error(directory, reason));
            }
        }
        let backup = open_backup(directory)?;
        if let Some(certificate) = head.last_certificate() {
            // The latest certificate reaches the stores only some time after the ledger.
            let round_directory = build_outcome_directory(certificate.statement.round());
            let content = certificate.to_bytes().into();
            backup.put(&round_directory, content).await?;
        }
        let report = copy_archive(&self.blobs, &backup, &self.task, &manifest, |_| true).await?;
        write_manifest(directory, &manifest)
            .map_err(|error| describe_backup_error(directory, error))?;
        if retention == ResultRetention::RetainedRounds {
            for name in backup.list(RESULTS).await? {
                if self.is_expired(&name, &manifest) {
                    backup.delete(&name).await?;
                }
            }
        }
        Ok(report)
    }

    /// Adds the blobs and revocations of the backup in `directory`, if there is one, to the stores and
    /// the ledger. Then makes that ledger the task's, as [`LedgerAdmin::adopt_ledger`] does. Call it
    /// on the result of [`Self::connect_for_restore`].
    pub async fn restore_storage(
        &self,
        directory: Option<&Path>,
        lost_revocations: LostRevocations,
    ) -> Result<RestoreReport> {
        let (mut backup, mut revoked_devices, mut revocation_count) = (None, Vec::new(), 0);
        if let Some(directory) = directory {
            let manifest = self.read_manifest(directory)?;
            let (source, is_retained) = (open_backup(directory)?, |name: &_| {
                !self.is_expired(name, &manifest)
            });
            let copy = copy_archive(&source, &self.blobs, &self.task, &manifest, is_retained);
            backup = Some(copy.await?);
            (revoked_devices, revocation_count) =
                (manifest.revoked_devices, manifest.revocation_count);
        }
        let adoption = self.ledger_admin.restore_ledger(
            &revoked_devices,
            revocation_count,
            self.round_duration,
            lost_revocations,
        );
        Ok(RestoreReport {
            backup,
            is_ledger_adopted: adoption.await?,
        })
    }

    /// Whether `name` is a result that had passed `retained_rounds` when the backup began.
    fn is_expired(&self, name: &BlobName, manifest: &BackupManifest) -> bool {
        let first_retained_round =
            (self.task).count_back(manifest.pending_round, self.retained_rounds);
        name.directory.starts_with(RESULTS)
            && parse_round(name).is_some_and(|round| Some(round) < first_retained_round)
    }

    fn read_manifest(&self, directory: &Path) -> Result<BackupManifest> {
        let path = directory.join(MANIFEST_FILE);
        let bytes = std::fs::read(&path).map_err(|error| describe_backup_error(&path, error))?;
        let manifest = (BackupManifestV1::from_bytes(&bytes).map(BackupManifest::from))
            .or_else(|_| BackupManifest::from_bytes(&bytes))
            .map_err(|error| describe_backup_error(&path, error))?;
        if !self.task.descends_from(manifest.task_digest) {
            let reason = format!(
                "it belongs to task {}, but the trust file describes task {}",
                manifest.task_digest,
                self.task.root().digest()
            );
            return Err(describe_backup_error(directory, reason));
        }
        Ok(manifest)
    }
}

/// Lists the directories of finished rounds' blobs. Each has a short listing.
fn list_archive_directories(pending_round: RoundNumber) -> impl Iterator<Item = String> {
    let groups = 0..=pending_round.0 / OUTCOME_GROUP_SIZE;
    std::iter::once(RESULTS.to_owned()).chain(groups.map(build_outcome_group_directory))
}

async fn copy_archive(
    source: &BlobStore,
    destination: &BlobStore,
    task: &Task,
    manifest: &BackupManifest,
    should_copy: impl Fn(&BlobName) -> bool,
) -> Result<BackupReport> {
    let (mut copied_count, mut unreadable) = (0, Vec::new());
    for directory in list_archive_directories(manifest.pending_round) {
        let present: BTreeSet<_> = destination.list(&directory).await?.into_iter().collect();
        for name in source.list(&directory).await? {
            if present.contains(&name) || !should_copy(&name) {
                continue;
            }
            match source.get(&name).await {
                Ok(content) => {
                    destination.put(&name.directory, content).await?;
                    copied_count += 1;
                }
                Err(BlobError::NotFound(_)) => unreadable.push(name),
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(BackupReport {
        last_round: task.count_back(manifest.pending_round, 1),
        copied_count,
        revoked_count: manifest.revoked_devices.len(),
        unreadable: select_listed(source, unreadable).await?,
    })
}

/// Drops the names that a running aggregator has deleted since they were listed.
async fn select_listed(blobs: &BlobStore, names: Vec<BlobName>) -> Result<Vec<BlobName>> {
    let mut listed = Vec::new();
    for name in names {
        if blobs.list(&name.directory).await?.contains(&name) {
            listed.push(name);
        }
    }
    Ok(listed)
}

fn open_backup(directory: &Path) -> Result<BlobStore> {
    let path = directory.join(BLOB_DIRECTORY);
    Ok(BlobStore::open(&[BackendConfig::Directory { path }], None)?)
}

fn write_manifest(directory: &Path, manifest: &BackupManifest) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    onesum_fs::replace_file(&directory.join(MANIFEST_FILE), &manifest.to_bytes())
}

fn describe_backup_error(path: &Path, reason: impl ToString) -> AggregatorError {
    AggregatorError::Backup {
        path: path.to_owned(),
        reason: reason.to_string(),
    }
}
