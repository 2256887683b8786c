//! An operator's commands whose effect must outlast a restore of the ledger. Each returns only once
//! three replicas hold a mark of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{DeviceId, EpochChain, QUORUM_SIZE, REPLICA_COUNT, SigningKey, Trust};
use onesum_quorum::{Quorum, ReplicaError, ReplicaState};
use onesum_state::error::{AggregatorError, LedgerMismatch, Result};
use onesum_state::ledger::{
    Clock, CommandHistory, DecisionVersion, Decisions, Head, StoredEndpoints, build_ledger_start,
    has_uncounted_merge, merge_decisions, read_decisions, read_latest_version, read_ratchet_id,
    read_shards, set_uncounted_merge, write_command,
};
use onesum_state::recovery::{History, LedgerMarks, LostRevocations};
use onesum_state::{ClusterAccess, WallClock};
use onesum_storage::{BlobStore, CommitStatus, Ledger, StoreId};
use onesum_transport::ClientTls;
use url::Url;

use crate::admin::{Admin, fetch_later_epoch};

/// An operator's connection to the ledger and the replicas. Every command can be repeated after an error.
pub struct LedgerAdmin {
    ledger: Arc<dyn Ledger>,
    trust: Trust,
    quorum: Quorum,
    marks: LedgerMarks,
    wall_clock: WallClock,
}

impl Admin {
    /// Makes the check of [`LedgerAdmin::check_ledger`] with the replicas at `enclave_urls`. It also fails
    /// for a ledger whose epoch has run on other replicas.
    pub async fn check_ledger(
        &self,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<(), AggregatorError> {
        let quorum = self.connect_replicas(enclave_urls, tls).await?;
        let (ledger, trust) = (self.ledger.clone(), self.read_trust().await?);
        let (unused_key, unused_clock) = (SigningKey::generate(), Arc::new(Duration::default));
        let admin = LedgerAdmin::new(ledger, quorum, trust, unused_key, unused_clock);
        let has_ratchet = read_ratchet_id(&*self.ledger).await?.is_some();
        let states = match admin.probe_until_answered().await {
            Some(states) => states,
            None => admin.quorum.to_observer().probe_replicas().await,
        };
        let earlier = (states.iter()).filter(|state| **state == Err(ReplicaError::OtherLedger));
        if has_ratchet && earlier.count() >= QUORUM_SIZE - 1 && !states.iter().any(Result::is_ok) {
            return Err(LedgerMismatch::OtherLedger.into());
        }
        admin.check_states(states).await
    }
}

impl LedgerAdmin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: impl Into<ClusterAccess>) -> Result<Self> {
        let config: &ClusterAccess = &config.into();
        let mut trust = config.load_trust()?;
        let dependencies = config.open_dependencies(&mut trust).await?;
        let receipt_key = config.load_receipt_key(&trust)?;
        Ok(Self::new(
            dependencies.ledger,
            dependencies.quorum,
            trust,
            receipt_key,
            dependencies.wall_clock,
        ))
    }

    /// Uses parts that the caller opened. `trust` and `quorum` must be in the ledger's epoch.
    pub fn new(
        ledger: Arc<dyn Ledger>,
        quorum: Quorum,
        trust: Trust,
        receipt_key: SigningKey,
        wall_clock: WallClock,
    ) -> Self {
        Self {
            marks: LedgerMarks::new(trust.clone(), receipt_key, quorum.clone(), ledger.clone()),
            quorum,
            ledger,
            trust,
            wall_clock,
        }
    }

    /// States that no replica's disk was reverted, so that decisions need not wait for uploads.
    pub async fn confirm_replicas(&self) -> Result<()> {
        // This refuses an unmigrated ledger.
        self.read_head().await?;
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

    /// Fails if a replica that answers shows that the ledger is not the task's, or has lost records.
    pub async fn check_ledger(&self) -> Result<()> {
        let states = self.quorum.to_observer().probe_replicas().await;
        self.check_states(states).await
    }

    /// Like [`Self::check_ledger`], and also fails if no holder of the latest mark may have answered.
    pub(crate) async fn require_current_ledger(&self) -> Result<()> {
        let states = self.probe_until_answered().await;
        self.check_states(states.ok_or(AggregatorError::LedgerUnchecked)?)
            .await
    }

    /// Returns the first of several probes that fewer than a quorum of replicas miss.
    async fn probe_until_answered(&self) -> Option<Vec<Result<ReplicaState, ReplicaError>>> {
        /// The timeout of one probe is short for a busy replica.
        const PROBE_COUNT: usize = 5;
        for _ in 0..PROBE_COUNT {
            let states = self.quorum.to_observer().probe_replicas().await;
            let unreachable =
                (states.iter()).filter(|state| matches!(state, Err(ReplicaError::Link(_))));
            if unreachable.count() < QUORUM_SIZE {
                return Some(states);
            }
        }
        None
    }

    async fn check_states(&self, states: Vec<Result<ReplicaState, ReplicaError>>) -> Result<()> {
        if (states.iter()).any(|state| matches!(state, Err(ReplicaError::LaterEpoch(_)))) {
            return Err(LedgerMismatch::LostEpoch.into());
        }
        // A file copy of etcd has the marks' id. An intact ledger has closed each round with an outcome.
        let urls = self.ledger.list_endpoints();
        if !urls.is_empty()
            && let Some(head) = self.read_head().await?
            && (states.iter().flatten()).any(|state| state.next_round > head.open_round())
            && let stored = StoredEndpoints::read(&*self.ledger).await?
            && !urls.iter().any(|url| stored.contains(url))
        {
            return Err(LedgerMismatch::OtherEndpoints.into());
        }
        let marks = ((0..).zip(states))
            .filter_map(|(index, state)| Some((index, state.ok()?.ledger_mark)))
            .collect();
        (self.marks.find_mismatch(&marks).await?).map_or(Ok(()), |mismatch| Err(mismatch.into()))
    }

    /// Makes this ledger the task's, and returns whether it was not. Aggregators on it become ready,
    /// and those on any other stop. An empty ledger's first round lasts `round_duration`.
    pub async fn adopt_ledger(
        &self,
        round_duration: Duration,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        self.restore_ledger(
            &Decisions::default(),
            &CommandHistory::default(),
            round_duration,
            lost_revocations,
        )
        .await
    }

    /// Like [`Self::adopt_ledger`], after merging a backup's decisions and their commands into the ledger.
    pub(crate) async fn restore_ledger(
        &self,
        saved_decisions: &Decisions,
        saved_commands: &CommandHistory,
        round_duration: Duration,
        lost_revocations: LostRevocations,
    ) -> Result<bool> {
        self.initialize_ledger(round_duration).await?;
        let old_commands = self.require_head().await?.get_lineage().commands;
        let mut commands = old_commands.clone();
        commands.merge(saved_commands);
        let old_decisions = read_decisions(&*self.ledger).await?;
        let decisions = old_decisions.merge(saved_decisions);
        // No history may stand for two sets of devices, or a later restore would take one for the other.
        let devices = decisions.list_revoked_devices();
        if (commands == old_commands && devices != old_decisions.list_revoked_devices())
            || (commands == *saved_commands && devices != saved_decisions.list_revoked_devices())
        {
            set_uncounted_merge(&*self.ledger, true).await?;
        }
        if decisions != old_decisions {
            merge_decisions(&*self.ledger, saved_decisions).await?;
        }
        self.merge_commands(saved_commands).await?;
        let adoption = (self.marks).adopt_ledger(saved_commands.uncounted_digest, lost_revocations);
        let is_adopted = adoption.await?;

        let adopted_commands = self.require_head().await?.get_lineage().commands;
        let has_accepted_loss = lost_revocations == LostRevocations::Accept
            && commands.count_lost_commands(&adopted_commands) > 0;
        if has_accepted_loss || has_uncounted_merge(&*self.ledger).await? {
            while !self.confirm_revocations(&[], true).await? {}
            set_uncounted_merge(&*self.ledger, false).await?;
        }
        Ok(is_adopted)
    }

    /// Adds `saved` to the ledger's commands.
    async fn merge_commands(&self, saved: &CommandHistory) -> Result<()> {
        loop {
            let head = self.require_head().await?;
            let mut lineage = head.get_lineage();
            lineage.commands.merge(saved);
            if lineage == head.get_lineage() {
                return Ok(());
            }
            let _read_back = self
                .ledger
                .commit(head.build_lineage_change(lineage))
                .await?;
        }
    }

    /// Compares certificates with the ledger, the replicas and the stores `blobs`.
    pub fn build_history(&self, blobs: &BlobStore) -> History {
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
    pub async fn initialize_ledger(&self, round_duration: Duration) -> Result<()> {
        if self.read_head().await?.is_none() {
            let start = build_ledger_start(
                &*self.ledger,
                &self.trust.task,
                Clock::start(round_duration),
            );
            let _read_back = self.ledger.commit(start).await?;
        }
        Ok(())
    }

    /// Has the replicas record the ledger as it is, which running aggregators do only within seconds.
    pub(crate) async fn try_persist_head(&self) {
        let attempt = async { self.marks.persist_head(&self.require_head().await?).await };
        if let Err(error) = attempt.await {
            tracing::warn!(%error, "the replicas have not recorded the change; an aggregator repeats that");
        }
    }

    /// Returns the stores that the marks of the replicas that answer list as removed.
    pub(crate) async fn fetch_removed_stores(&self) -> Result<BTreeSet<StoreId>> {
        self.marks.fetch_removed_stores().await
    }

    /// Returns the replicas' latest epoch, if the ledger has lost its start.
    pub(crate) async fn fetch_later_epoch(&self) -> Option<EpochChain> {
        fetch_later_epoch(&self.quorum).await
    }

    async fn set_revoked(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<()> {
        // A command that changes nothing must not count, or a restore would report it as lost.
        if device_ids.is_empty() {
            return self.read_head().await.map(drop);
        }
        loop {
            let lineage = self.read_head().await?.map(|head| head.get_lineage());
            let commands = lineage.unwrap_or_default().commands;
            write_command(&*self.ledger, device_ids, is_revoked, |latest| {
                self.choose_version(latest, &commands)
            })
            .await?;
            let confirmation = self.confirm_revocations(device_ids, is_revoked).await;
            if confirmation.map_err(|error| AggregatorError::RevocationUnconfirmed(error.into()))? {
                return Ok(());
            }
        }
    }

    /// Returns a version that is later than `latest` and than all `commands`, which include any that
    /// the ledger has lost for good.
    fn choose_version(
        &self,
        latest: DecisionVersion,
        commands: &CommandHistory,
    ) -> DecisionVersion {
        (latest.join(commands.find_last_version()))
            .advance_to(self.trust.task.recovery_count(), (self.wall_clock)())
    }

    /// Counts one more command, in the ledger and then at the replicas. Returns `false` if another
    /// command, or a restore, came between.
    async fn confirm_revocations(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<bool> {
        // Counting on a ledger that has lost a command would hide that loss.
        let marks = self.marks.fetch_marks().await?;
        let head = self.marks.reconcile_ledger(&marks).await?;
        let first_bytes = device_ids.iter().map(|device_id| device_id.0[0]).collect();
        let revoked = read_shards(&*self.ledger, first_bytes).await?;
        if (device_ids.iter()).any(|id| revoked.binary_search(id).is_ok() != is_revoked) {
            return Ok(false);
        }
        let (mut lineage, latest) = (
            head.get_lineage(),
            read_latest_version(&*self.ledger).await?,
        );
        let version = self.choose_version(latest, &lineage.commands);
        lineage.commands.add_command(version);
        let change = head.build_lineage_change(lineage.clone());
        if self.ledger.commit(change).await? == CommitStatus::Conflict {
            return Ok(false);
        }
        match self.read_head().await? {
            Some(head)
                if (head.get_lineage().commands).count_lost_commands(&lineage.commands) == 0 =>
            {
                self.marks.persist_head(&head).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }

    async fn require_head(&self) -> Result<Head> {
        self.read_head().await?.ok_or(AggregatorError::EmptyLedger)
    }

    /// Fails if the ledger belongs to another task.
    async fn read_head(&self) -> Result<Option<Head>> {
        Head::read(&*self.ledger, &self.trust.task).await
    }
}
