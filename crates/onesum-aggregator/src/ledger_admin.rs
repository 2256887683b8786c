//! An operator's commands whose effect must outlast a restore of the ledger. Each returns only once
//! three replicas hold a mark of it.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{DeviceId, EpochChain, QUORUM_SIZE, SigningKey, Trust};
use onesum_quorum::{Quorum, QuorumError, ReplicaError};
use onesum_storage::{BlobStore, CommitStatus, Ledger};

use crate::config::AggregatorConfig;
use crate::error::{AggregatorError, Result};
use crate::ledger::{
    Clock, Head, Lineage, SavedRevocations, build_epoch_start, merge_revocations,
    read_revoked_devices, record_reinstatements, write_revocations,
};
use crate::recovery::{History, LedgerMarks, LostRevocations};

/// An operator's connection to the ledger and the replicas. Every command can be repeated after an error.
pub struct LedgerAdmin {
    ledger: Arc<dyn Ledger>,
    trust: Trust,
    quorum: Quorum,
    marks: LedgerMarks,
}

impl LedgerAdmin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: &AggregatorConfig) -> Result<Self> {
        let mut trust = config.load_trust()?;
        let dependencies = config.open_dependencies(&mut trust).await?;
        let receipt_key = config.load_receipt_key(&trust)?;
        Ok(Self::new(
            dependencies.ledger,
            dependencies.quorum,
            trust,
            receipt_key,
        ))
    }

    /// Uses parts that the caller opened. `trust` and `quorum` must be in the ledger's epoch.
    pub fn new(
        ledger: Arc<dyn Ledger>,
        quorum: Quorum,
        trust: Trust,
        receipt_key: SigningKey,
    ) -> Self {
        Self {
            marks: LedgerMarks::new(trust.clone(), receipt_key, quorum.clone(), ledger.clone()),
            quorum,
            ledger,
            trust,
        }
    }

    /// States that no replica's disk was reverted, so that decisions need not wait for uploads.
    pub async fn confirm_replicas(&self) -> Result<()> {
        let states = self.quorum.fetch_replica_states(QUORUM_SIZE).await?;
        let starts: Vec<_> = (states.iter())
            .filter_map(|(index, state)| Some((*index, state.unconfirmed_start?)))
            .collect();
        Ok(self.quorum.confirm_states(&starts).await?)
    }

    /// Refuses the devices' uploads from now on. Updates that are already receipted stay.
    pub async fn revoke_devices(&self, device_ids: &[DeviceId]) -> Result<()> {
        self.set_revoked(device_ids, true).await
    }

    /// Undoes [`Self::revoke_devices`].
    pub async fn reinstate_devices(&self, device_ids: &[DeviceId]) -> Result<()> {
        self.set_revoked(device_ids, false).await
    }

    /// Makes this ledger the task's, and returns whether it was not. Aggregators on it become ready,
    /// and those on any other stop. An empty ledger's first round lasts `round_duration`.
    pub async fn adopt_ledger(
        &self,
        round_duration: Duration,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        self.restore_ledger(
            SavedRevocations::default(),
            round_duration,
            lost_revocations,
        )
        .await
    }

    /// Like [`Self::adopt_ledger`], after merging `saved` into the ledger.
    pub(crate) async fn restore_ledger(
        &self,
        saved: SavedRevocations<'_>,
        round_duration: Duration,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        self.initialize_ledger(round_duration).await?;
        let head = self
            .read_head()
            .await?
            .ok_or(AggregatorError::EmptyLedger)?;
        let old_count = head.get_lineage().revocation_count;
        let old_devices = read_revoked_devices(&*self.ledger, "").await?;
        let (saved_count, saved_devices) = (saved.revocation_count, saved.revoked_devices);
        merge_revocations(&*self.ledger, old_count, saved).await?;
        self.raise_revocation_count(saved_count).await?;
        let is_adopted = self.marks.adopt_ledger(lost_revocations).await?;

        // No count may stand for two sets of devices, or a later restore would take one for the other.
        let count = self.raise_revocation_count(saved_count).await?;
        let devices = read_revoked_devices(&*self.ledger, "").await?;
        let is_count_reused = match count == saved_count {
            true => devices != saved_devices,
            false => count == old_count && devices != old_devices,
        };
        while is_count_reused && !self.confirm_revocations(&[], true).await? {}
        Ok(is_adopted)
    }

    /// Returns the ledger's count of revoke commands, after raising it to `min_count`. A count of 0 gets
    /// the digest of the devices that an old backup has revoked.
    async fn raise_revocation_count(&self, min_count: u64) -> Result<u64> {
        loop {
            let head = (self.read_head().await?).ok_or(AggregatorError::EmptyLedger)?;
            let mut lineage = head.get_lineage();
            lineage.revocation_count = lineage.revocation_count.max(min_count);
            let lineage = lineage.include_uncounted_revocations(&*self.ledger).await?;
            if lineage == head.get_lineage() {
                return Ok(lineage.revocation_count);
            }
            let _read_back = (self.ledger.commit(head.build_lineage_change(lineage))).await?;
        }
    }

    /// Compares certificates with the ledger, the replicas and the stores `blobs`.
    pub(crate) fn build_history(&self, blobs: &BlobStore) -> History {
        History {
            task: self.trust.task.clone(),
            ledger: self.ledger.clone(),
            quorum: self.quorum.clone(),
            blobs: blobs.clone(),
        }
    }

    /// Resolves the pending witness. If the task is halted, this fails once the replicas hold the halt.
    pub(crate) async fn require_no_halt(&self, blobs: &BlobStore) -> Result<()> {
        let head = self.build_history(blobs).resolve_pending_witness().await?;
        if head.rollback.is_none() {
            return Ok(());
        }
        self.marks.persist_head(&head).await?;
        Err(AggregatorError::Halted)
    }

    /// Opens the first round, for `round_duration`, if the ledger is empty.
    pub(crate) async fn initialize_ledger(&self, round_duration: Duration) -> Result<()> {
        if self.read_head().await?.is_none() {
            let start = build_epoch_start(None, &self.trust.task, Clock::start(round_duration));
            let _read_back = self.ledger.commit(start).await?;
        }
        Ok(())
    }

    /// Returns the replicas' latest epoch, if the ledger has lost its start.
    pub(crate) async fn fetch_later_epoch(&self) -> Option<EpochChain> {
        // A quorum may omit the one replica in that epoch, and a probe omits those that are slow.
        let failures = match self.quorum.fetch_replica_states(QUORUM_SIZE).await {
            Err(QuorumError::NoQuorum { failures }) => failures,
            _ => Vec::new(),
        };
        let probes = self.quorum.probe_replicas().await.into_iter();
        (failures.into_iter().map(|(_, error)| error))
            .chain(probes.filter_map(Result::err))
            .filter_map(|error| match error {
                ReplicaError::LaterEpoch(chain) => Some(chain),
                _ => None,
            })
            .max_by_key(EpochChain::recovery_count)
    }

    async fn set_revoked(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<()> {
        self.read_head().await?;
        // A command that changes nothing must not count, or a restore would report it as lost.
        if device_ids.is_empty() {
            return Ok(());
        }
        loop {
            if !is_revoked {
                record_reinstatements(&*self.ledger, device_ids).await?;
            }
            write_revocations(&*self.ledger, device_ids, is_revoked).await?;
            let confirmation = self.confirm_revocations(device_ids, is_revoked).await;
            if confirmation.map_err(|error| AggregatorError::RevocationUnconfirmed(error.into()))? {
                return Ok(());
            }
        }
    }

    /// Counts one more command, in the ledger and then at the replicas. Returns `false` if another
    /// command, or a restore, came between.
    async fn confirm_revocations(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<bool> {
        // Counting on a ledger that has lost a command would hide that loss.
        let marks = self.marks.fetch_marks().await?;
        let head = self.marks.reconcile_ledger(&marks).await?;
        let revoked = read_revoked_devices(&*self.ledger, "").await?;
        if (device_ids.iter()).any(|id| revoked.binary_search(id).is_ok() != is_revoked) {
            return Ok(false);
        }
        let lineage = Lineage {
            revocation_count: head.get_lineage().revocation_count.saturating_add(1),
            ..head.get_lineage()
        };
        if self
            .ledger
            .commit(head.build_lineage_change(lineage))
            .await?
            == CommitStatus::Conflict
        {
            return Ok(false);
        }
        match self.read_head().await? {
            Some(head) if head.get_lineage().revocation_count >= lineage.revocation_count => {
                self.marks.persist_head(&head).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// Fails if the ledger belongs to another task.
    async fn read_head(&self) -> Result<Option<Head>> {
        Head::read(&*self.ledger, &self.trust.task).await
    }
}
