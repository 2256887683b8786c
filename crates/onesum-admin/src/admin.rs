//! An operator's commands. Each is a ledger write that the running aggregators act on.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_protocol::{
    Certificate, DeviceId, EpochChain, OWNER_THRESHOLD, Outcome, QUORUM_SIZE, REPLICA_COUNT,
    RoundNumber, SignedEpoch, SigningKey, Statement, Task, Trust, generate_secret,
};
use onesum_quorum::{Quorum, QuorumError, ReplicaError, SharedMembers};
use onesum_state::ClusterAccess;
use onesum_state::error::{AggregatorError, LedgerMismatch};
use onesum_state::ledger::{
    Clock, Head, RecoveryScope, RoundLog, StoredEndpoints, StoredIdentity,
    build_witnessed_epoch_start, compute_duration_after_close, read_ratchet_id,
    read_revoked_devices, read_store_locations, write_permit,
};
use onesum_state::recovery::{KnownState, LedgerMarks, build_witness, plan_epoch};
use onesum_state::retry::RETRY_INTERVAL;
use onesum_storage::{CommitStatus, Ledger, StoreChanges, StoreId};
use onesum_transport::ClientTls;
use tokio::time::Instant;
use url::Url;

use crate::inspection::ReplicaInspection;

/// A task that takes uploads writes its clock within this time, also while its leader changes.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(3);

/// Outlasts the restart of a replica.
const GENERATION_TIMEOUT: Duration = Duration::from_secs(60);

/// An operator's connection to the ledger. Every command can be repeated after an error.
pub struct Admin {
    /// The ledger.
    pub ledger: Arc<dyn Ledger>,
    trust: Trust,
}

impl Admin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: impl Into<ClusterAccess>) -> Result<Self, AggregatorError> {
        let config: &ClusterAccess = &config.into();
        let trust = config.load_trust()?;
        Ok(Self::new(config.open_ledger(&trust).await?, trust))
    }

    /// Uses a ledger that the caller opened.
    pub fn new(ledger: Arc<dyn Ledger>, trust: Trust) -> Self {
        Self { ledger, trust }
    }

    /// Permits a public abort of a closed round whose checkpoints are lost. If the finalizer can
    /// read them after all, it publishes the round instead.
    pub async fn abort_round(&self, round: RoundNumber) -> Result<(), AggregatorError> {
        loop {
            let head = self.read_head().await?;
            let head =
                head.filter(|head| (head.pending_round()..head.open_round()).contains(&round));
            let head = head.ok_or(AggregatorError::NotAbortable(round))?;
            if self.ledger.commit(head.build_abort_request(round)).await? != CommitStatus::Conflict
            {
                return Ok(());
            }
        }
    }

    /// Closes `round` before its deadline if it is open. The next round gets the remaining time besides
    /// `round_duration`, so that no later deadline moves earlier.
    pub async fn close_round(
        &self,
        round: RoundNumber,
        round_duration: Duration,
    ) -> Result<(), AggregatorError> {
        while let Some(head) = self.read_head().await?
            && head.open_round() == round
        {
            let duration = compute_duration_after_close(&head, round_duration);
            let close = head.build_close(round.next(), Clock::start(duration));
            let _read_back = self.ledger.commit(close).await?;
        }
        Ok(())
    }

    /// Returns the id for a new store at `url`: `first_id`, or the next one if a take-over gave that to a
    /// store of the aggregators' `stores`.
    pub async fn select_store_id(
        &self,
        first_id: StoreId,
        url: &Url,
    ) -> Result<StoreId, AggregatorError> {
        let StoreChanges { added, removed, .. } = self.read_store_changes().await?;
        let ids = read_store_locations(&*self.ledger).await?;
        let is_free = |id: &StoreId| {
            let is_directory =
                (ids.iter()).any(|(name, other)| other == id && name.starts_with('/'));
            // A ledger that has lost its changes cannot show that no `add-store` created this store.
            (added.is_empty() && removed.is_empty() && !is_directory)
                || added.contains_key(id)
                || ids.get(url.as_str().trim_end_matches('/')) == Some(id)
                || !ids.values().any(|other| other == id)
        };
        ((first_id.0..=u16::MAX).map(StoreId).find(is_free))
            .ok_or(AggregatorError::StoreIdUsed(first_id))
    }

    /// Has every aggregator use the store server at `url`. Until that answers, they use the others.
    pub async fn add_store(&self, id: StoreId, url: &Url) -> Result<(), AggregatorError> {
        let is_bound = StoredIdentity::read(&*self.ledger, id)
            .await?
            .value()
            .is_some();
        self.change_stores(|changes| {
            // Only the entry of a store that has never answered may be replaced.
            let previous_url = changes.added.insert(id, url.to_string());
            if changes.removed.contains(&id) || (is_bound && previous_url != Some(url.to_string()))
            {
                return Err(AggregatorError::StoreIdUsed(id));
            }
            Ok(())
        })
        .await
    }

    /// Reads how the stores differ from those in the aggregators' configuration.
    pub async fn read_store_changes(&self) -> Result<StoreChanges, AggregatorError> {
        let head = self.read_head().await?;
        Ok(head
            .ok_or(AggregatorError::EmptyLedger)?
            .get_store_changes())
    }

    /// Applies `edit` to the ledger's changes of the stores. A conflict applies it again.
    pub async fn change_stores(
        &self,
        edit: impl Fn(&mut StoreChanges) -> Result<(), AggregatorError>,
    ) -> Result<(), AggregatorError> {
        loop {
            let head = self.read_head().await?;
            let head = head.ok_or(AggregatorError::EmptyLedger)?;
            let mut changes = head.get_store_changes();
            edit(&mut changes)?;
            let change = head.build_store_changes(changes);
            if self.ledger.commit(change).await? != CommitStatus::Conflict {
                return Ok(());
            }
        }
    }

    /// Returns the revoked devices, in ascending order.
    pub async fn list_revoked_devices(&self) -> Result<Vec<DeviceId>, AggregatorError> {
        (self.read_head().await?).ok_or(AggregatorError::EmptyLedger)?;
        read_revoked_devices(&*self.ledger).await
    }

    /// Returns the round that takes uploads.
    pub async fn read_open_round(&self) -> Result<RoundNumber, AggregatorError> {
        let head = self.read_head().await?;
        Ok(head.ok_or(AggregatorError::EmptyLedger)?.open_round())
    }

    /// Whether an aggregator keeps the round's clock running, as one does while any takes uploads. It
    /// observes the ledger for three to six seconds.
    pub async fn is_clock_running(&self) -> Result<bool, AggregatorError> {
        let read_tick_count = async || -> Result<_, AggregatorError> {
            Ok((self.read_head().await?).map(|head| head.clock.value.tick_count))
        };
        // An aggregator may take the first period to notice that the task has just halted.
        for _ in 0..2 {
            let tick_count = read_tick_count().await?;
            tokio::time::sleep(MAX_TICK_INTERVAL).await;
            if read_tick_count().await? == tick_count {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads the records of the replicas at `enclave_urls`, by replica index. It changes no replica.
    pub async fn inspect_replicas(
        &self,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<ReplicaInspection, AggregatorError> {
        let quorum = self.connect_replicas(enclave_urls, tls).await?;
        let calls = (0..REPLICA_COUNT as u8).map(|index| quorum.inspect_replica(index));
        Ok(ReplicaInspection(join_all(calls).await))
    }

    /// Returns why `onesum restore` is due instead of a recovery, if it is. `inspection` is that of the
    /// replicas at `enclave_urls`, none of which this brings into another epoch.
    pub async fn compare_with_replicas(
        &self,
        inspection: &ReplicaInspection,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<Option<LedgerMismatch>, AggregatorError> {
        let trust = self.read_trust().await?;
        if inspection.find_later_epoch(&trust).is_some() {
            return Ok(Some(LedgerMismatch::LostEpoch));
        }
        let is_foreign = LedgerMarks::build_foreign_mark_predicate(self.ledger.read_id().await?);
        // The replicas that generated the ledger's ratchet are in its epoch.
        let has_ratchet = read_ratchet_id(&*self.ledger).await?.is_some();
        let (mut held_marks, mut foreign_count) = (BTreeMap::new(), 0);
        for (index, records) in inspection.list_records().filter(|(_, one)| one.has_state) {
            if records.task.digest() == trust.task.digest() {
                held_marks.insert(index, records.ledger_mark.clone());
            } else if records.task.recovery_count() == trust.task.recovery_count() {
                // Only a recovery ends a fork that these replicas cannot enter.
                foreign_count += usize::from(has_ratchet);
            } else if let Some(mark) = &records.ledger_mark {
                foreign_count += usize::from(is_foreign(&mark.statement).unwrap_or(has_ratchet));
            }
        }
        if foreign_count >= QUORUM_SIZE {
            return Ok(Some(LedgerMismatch::OtherLedger));
        }
        let quorum = (self.connect_replicas(enclave_urls, tls).await?).to_observer();
        // Two replicas with state catch up the others. Without a quorum, no restore is possible.
        let has_quorum = held_marks.len() >= QUORUM_SIZE
            || (held_marks.len() == QUORUM_SIZE - 1
                && inspection.list_records().count() >= QUORUM_SIZE);
        if !has_quorum {
            return Ok(None);
        }
        let unused_key = SigningKey::generate();
        let marks = LedgerMarks::new(trust, unused_key, quorum, self.ledger.clone());
        marks.find_mismatch(&held_marks).await
    }

    /// Whether the ledger has recorded endpoints, but none of this connection's. It may then be a file copy.
    pub async fn has_new_endpoints(&self) -> Result<bool, AggregatorError> {
        let stored = StoredEndpoints::read(&*self.ledger).await?;
        let urls = self.ledger.list_endpoints();
        Ok(stored.version().is_some() && !urls.iter().any(|url| stored.contains(url)))
    }

    /// Returns the open round's duration without extensions, unless the ledger is empty, or the wait after
    /// a reboot may have raised it.
    pub async fn read_round_duration(&self) -> Result<Option<Duration>, AggregatorError> {
        Ok((self.read_head().await?)
            .filter(|head| head.unconfirmed_start.is_none())
            .map(|head| Duration::from_millis(head.clock.value.duration_ms)))
    }

    /// Reads the members of a round without an outcome, in a task with `max_clients`.
    pub async fn read_members(
        &self,
        round: RoundNumber,
        max_clients: u32,
    ) -> Result<SharedMembers, AggregatorError> {
        let log = RoundLog::read(&*self.ledger, round, max_clients).await?;
        Ok(Arc::clone(log.members()))
    }

    /// Signs the epoch that supersedes the ledger's, that of `known_epochs`, and any that a witness
    /// has shown. Returns the trust at that epoch, for [`Self::begin_epoch`]. It writes nothing.
    /// The gap begins after `replica_outcome` at the earliest, if that is of the continued history.
    pub async fn sign_recovery(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        known_epochs: &EpochChain,
        replica_outcome: Option<&Certificate<Outcome>>,
        absent_replica: Option<u8>,
    ) -> Result<Trust, AggregatorError> {
        let (trust, head) = self.read_epoch_and_head().await?;
        let witness = head.as_ref().and_then(Head::merge_witnesses);
        let witness = witness.as_ref();
        let other_tasks = (witness.map(|witness| &witness.epochs).into_iter())
            .chain([known_epochs])
            .map(|chain| Ok(trust.with_epochs(chain)?.task))
            .collect::<Result<Vec<_>, AggregatorError>>()?;
        let outcomes: Vec<_> = (replica_outcome.into_iter())
            .chain(witness.and_then(|witness| witness.outcome.as_ref()))
            .chain(head.as_ref().and_then(Head::last_certificate))
            .map(|certificate| certificate.statement)
            .collect();
        let known = KnownState {
            task: &trust.task,
            other_tasks: &other_tasks,
            outcomes: &outcomes,
            last_round: (head.as_ref().map(Head::open_round))
                .max(witness.and_then(|witness| witness.find_last_round()))
                .max(replica_outcome.map(|last| last.statement.round()))
                .unwrap_or(RoundNumber::FIRST),
        };
        let (previous, epoch) = plan_epoch(&known, absent_replica, *generate_secret());
        let mut chain = previous.to_chain();
        chain.0.push(SignedEpoch::sign(epoch, owner_keys));
        Ok(trust.with_epochs(&chain)?)
    }

    /// Lets this ledger have the ratchet of the epoch `task` generated. Call it only for an epoch
    /// that has had none, and before [`Self::begin_epoch`].
    pub async fn permit_generation(&self, task: &Task) -> Result<(), AggregatorError> {
        write_permit(&*self.ledger, task).await
    }

    /// Lets aggregators with `trust_path` and `enclave_urls` bring those replicas into the epoch `task`,
    /// whichever ledger they name.
    pub async fn record_recovery_scope(
        &self,
        task: &Task,
        trust_path: &Path,
        enclave_urls: &[Url; REPLICA_COUNT],
    ) -> Result<(), AggregatorError> {
        let scope = RecoveryScope::new(&*self.ledger, task, trust_path, enclave_urls).await?;
        scope.write_record(&*self.ledger).await
    }

    /// Brings those of the replicas at `enclave_urls` that answer into the ledger's epoch, whichever ledger
    /// they name.
    pub async fn relay_epoch(
        &self,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<(), AggregatorError> {
        let quorum = self.connect_replicas(enclave_urls, tls).await?;
        quorum.probe_replicas().await;
        Ok(())
    }

    /// Has the replicas at `enclave_urls` generate the ratchet of the ledger's epoch. Unlike
    /// [`Self::permit_generation`], it stores no permission that a copy of the ledger would carry.
    /// Call it only for an epoch that this process has signed.
    pub async fn generate_ratchet(
        &self,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<(), AggregatorError> {
        let quorum = self.connect_replicas(enclave_urls, tls).await?;
        let deadline = Instant::now() + GENERATION_TIMEOUT;
        loop {
            match quorum.generate_ratchet().await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    pub(crate) async fn connect_replicas(
        &self,
        enclave_urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<Quorum, AggregatorError> {
        onesum_transport::resolve_url_names(enclave_urls).await;
        Ok(Quorum::connect(
            self.read_trust().await?,
            enclave_urls,
            tls,
        )?)
    }

    /// Moves the ledger to the last epoch of `chain`, whose first round lasts `round_duration`.
    /// Every round without an outcome is dropped, and running aggregators restart.
    pub async fn begin_epoch(
        &self,
        chain: &EpochChain,
        round_duration: Duration,
    ) -> Result<(), AggregatorError> {
        self.begin_epoch_after(None, chain, round_duration).await
    }

    /// Like [`Self::begin_epoch`]. The epoch erases `replica_outcome` at the replicas, so the same
    /// transaction makes it the pending witness if the ledger lacks it. An aggregator then stores it.
    pub async fn begin_epoch_after(
        &self,
        replica_outcome: Option<&Certificate<Outcome>>,
        chain: &EpochChain,
        round_duration: Duration,
    ) -> Result<(), AggregatorError> {
        loop {
            let (trust, head) = self.read_epoch_and_head().await?;
            let task = trust.advance_to(chain)?.task;
            if task == trust.task {
                return Ok(());
            }
            let last_round =
                (head.as_ref().and_then(Head::last_certificate)).map(|last| last.statement.round());
            let witness = replica_outcome
                .filter(|last| Some(last.statement.round()) > last_round)
                .filter(|last| last.statement.belongs_to(&task))
                .map(|last| build_witness(last.clone()));
            let clock = Clock::start(round_duration);
            let start = build_witnessed_epoch_start(head.as_ref(), witness, &task, clock);
            let _read_back = self.ledger.commit(start).await?;
        }
    }

    /// Returns the trust at the ledger's epoch.
    pub async fn read_trust(&self) -> Result<Trust, AggregatorError> {
        Ok(self.read_epoch_and_head().await?.0)
    }

    /// Fails if the ledger belongs to another task.
    pub async fn read_head(&self) -> Result<Option<Head>, AggregatorError> {
        Ok(self.read_epoch_and_head().await?.1)
    }

    async fn read_epoch_and_head(&self) -> Result<(Trust, Option<Head>), AggregatorError> {
        let mut trust = self.trust.clone();
        loop {
            match Head::read(&*self.ledger, &trust.task).await {
                Err(AggregatorError::EpochChanged(chain)) if chain != trust.task.to_chain() => {
                    trust = trust.with_epochs(&chain)?;
                }
                result => return Ok((trust, result?)),
            }
        }
    }
}

/// Returns the replicas' latest epoch, if it follows that of `quorum`.
pub(crate) async fn fetch_later_epoch(quorum: &Quorum) -> Option<EpochChain> {
    // A quorum may omit the one replica in that epoch, and a probe omits those that are slow.
    let failures = match quorum.fetch_replica_states(QUORUM_SIZE).await {
        Err(QuorumError::NoQuorum { failures }) => failures,
        _ => Vec::new(),
    };
    let probes = quorum.probe_replicas().await.into_iter();
    (failures.into_iter().map(|(_, error)| error))
        .chain(probes.filter_map(Result::err))
        .filter_map(|error| match error {
            ReplicaError::LaterEpoch(chain) => Some(chain),
            _ => None,
        })
        .max_by_key(EpochChain::recovery_count)
}
