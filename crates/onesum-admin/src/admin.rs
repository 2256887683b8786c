//! An operator's connection to a ledger that nothing has vouched for.

use onesum_protocol::{DeviceId, RoundNumber, SigningKey, Task, Trust};
use onesum_quorum::SharedMembers;
use onesum_state::catalogue::TaskRecord;
use onesum_state::ledger::{Head, LedgerTrust, RoundLog, read_map, read_revoked_devices};
use onesum_state::recovery::{History, LedgerMarks, record_log_state};
use onesum_state::{ClusterAccess, Dependencies, StateError};
use onesum_storage::{BlobStore, ClusterMap, Ledger, LedgerId, StoreSet};

use crate::error::Result;

/// An operator's connection to the ledger, the stores and the replicas. Each command works in the epoch
/// in which it finds the ledger.
pub struct Admin {
    pub(crate) dependencies: Dependencies,
    pub(crate) trust: Trust,
    pub(crate) receipt_key: SigningKey,
    /// `None` for the first task.
    pub(crate) record: Option<TaskRecord>,
}

impl Admin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(access: &ClusterAccess) -> Result<Self> {
        let trust = access.load_trust()?;
        let dependencies = access.open_dependencies(&trust).await?;
        let receipt_key = access.load_receipt_key(&trust)?;
        Ok(Self::new(dependencies, trust, receipt_key))
    }

    /// Like [`Self::connect`], and creates a missing SQLite file, for a format or a restore.
    pub async fn create(access: &ClusterAccess) -> Result<Self> {
        access.create_ledger().await?;
        Self::connect(access).await
    }

    /// Uses parts that the caller opened. `trust` and the quorum may be in any epoch.
    pub fn new(dependencies: Dependencies, trust: Trust, receipt_key: SigningKey) -> Self {
        dependencies.blobs.stores().skip_silent_stores();
        Self {
            dependencies,
            trust,
            receipt_key,
            record: None,
        }
    }

    /// Returns the trust with the ledger's chain. Fails if the ledger belongs to another task.
    pub async fn read_trust(&self) -> Result<Trust> {
        let head = self.find_head().await?;
        Ok(Trust::clone(
            head.as_ref().map_or(&self.trust, |head| &head.trust),
        ))
    }

    /// Returns the ledger's id, as `onesum activate` takes it.
    pub async fn read_ledger_id(&self) -> Result<LedgerId> {
        Ok(self.get_ledger().read_id().await?)
    }

    /// Returns the ledger's map, which may be older than the task's.
    pub async fn read_map(&self) -> Result<ClusterMap> {
        Ok((read_map(self.get_ledger()).await?).ok_or(StateError::EmptyLedger)?)
    }

    /// Returns the ledger's open round.
    pub async fn read_open_round(&self) -> Result<RoundNumber> {
        Ok(self.read_head().await?.open_round())
    }

    /// Reads the members of a round without an outcome, in a task with `max_clients`.
    pub async fn read_members(
        &self,
        round: RoundNumber,
        max_clients: u32,
    ) -> Result<SharedMembers> {
        let log = RoundLog::read(self.get_ledger(), round, max_clients).await?;
        Ok(log.members().clone())
    }

    /// Returns the devices that this ledger has revoked, in ascending order.
    pub async fn list_revoked_devices(&self) -> Result<Vec<DeviceId>> {
        self.read_head().await?;
        Ok(read_revoked_devices(self.get_ledger()).await?)
    }

    pub(crate) fn get_ledger(&self) -> &dyn Ledger {
        &*self.dependencies.ledger
    }

    pub(crate) fn get_endpoints(&self) -> &[String] {
        &self.dependencies.ledger_endpoints
    }

    pub(crate) fn get_blobs(&self) -> &BlobStore {
        &self.dependencies.blobs
    }

    pub(crate) fn get_stores(&self) -> &StoreSet {
        self.dependencies.blobs.stores()
    }

    pub(crate) fn get_root_task(&self) -> &Task {
        self.trust.task.root()
    }

    /// Returns a value that the next read binds to the ledger's epoch.
    pub(crate) fn open_trust(&self) -> LedgerTrust {
        LedgerTrust::new(self.trust.clone())
    }

    /// Returns the replicas' register in the ledger's epoch. Only replicas of the ledger's chain count.
    pub(crate) async fn open_marks(&self) -> Result<LedgerMarks> {
        let trust = self.open_trust();
        Head::read(self.get_ledger(), &trust).await?;
        let quorum = (self.dependencies.quorum).with_trust(Trust::clone(&trust.get()));
        Ok(LedgerMarks::new(
            trust,
            self.receipt_key.clone(),
            quorum,
            self.dependencies.ledger.clone(),
            self.get_endpoints().to_vec(),
            self.get_stores().clone(),
        ))
    }

    /// Like [`Self::open_marks`]. A ledger without a genesis first takes the replicas', if they have one.
    pub(crate) async fn open_marks_with_genesis(&self) -> Result<LedgerMarks> {
        let marks = self.open_marks().await?;
        let links = marks.trust.get_links();
        if links.is_some_and(|links| !links.has_epoch_link() && !links.awaits_recovery())
            && marks.quorum.fetch_state().await.is_ok()
        {
            record_log_state(self.get_ledger(), &marks.trust, &marks.quorum).await?;
        }
        Ok(marks)
    }

    /// Compares certificates with the ledger, the stores and the replicas of `marks`.
    pub(crate) fn build_history(&self, marks: &LedgerMarks) -> History {
        History {
            trust: marks.trust.clone(),
            ledger: marks.ledger.clone(),
            quorum: marks.quorum.clone(),
            blobs: self.get_blobs().clone(),
        }
    }

    pub(crate) async fn read_head(&self) -> Result<Head> {
        Ok(Head::read_required(self.get_ledger(), &self.open_trust()).await?)
    }

    /// Returns `None` if the ledger is empty.
    pub(crate) async fn find_head(&self) -> Result<Option<Head>> {
        Ok(Head::read(self.get_ledger(), &self.open_trust()).await?)
    }
}
