//! The steps of `onesum recover` that use the ledger, the stores or the replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_protocol::{
    Certificate, EpochChain, OWNER_THRESHOLD, Outcome, QUORUM_SIZE, REPLICA_COUNT, RoundNumber,
    SignedEpoch, SigningKey, Statement, Trust, generate_secret,
};
use onesum_state::ledger::{Head, build_epoch_start, read_ratchet_id};
use onesum_state::recovery::{KnownState, LedgerSummary, build_witness, plan_epoch};
use onesum_state::retry::RETRY_INTERVAL;
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{ClusterId, ClusterMap, LabelCondition, StoreId, Volume};
use tokio::time::{Instant, sleep};

use crate::error::{AdminError, Result};
use crate::stores::derive_id;
use crate::verified_ledger::MAX_ATTEMPT_COUNT;
use crate::{Admin, ReplicaInspection};

/// A task that takes uploads writes its clock within this time, also while its leader changes.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(3);

/// Outlasts the restart of a replica.
const GENERATION_TIMEOUT: Duration = Duration::from_secs(60);

impl Admin {
    /// Whether an aggregator keeps the round's clock running, as one does while any takes uploads. It
    /// observes the ledger for three to six seconds.
    pub async fn is_clock_running(&self) -> Result<bool> {
        let read_tick_count = async || -> Result<_> {
            let (_, head) = self.read_epoch_and_head().await?;
            Ok(head.map(|head| head.clock.value.tick_count))
        };
        // An aggregator may take the first period to notice that the task has just halted.
        for _ in 0..2 {
            let tick_count = read_tick_count().await?;
            sleep(MAX_TICK_INTERVAL).await;
            if read_tick_count().await? == tick_count {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads the records of each replica, in its own epoch and with any ratchet. It changes no replica.
    pub async fn inspect_replicas(&self) -> Result<ReplicaInspection> {
        let quorum = self
            .dependencies
            .quorum
            .with_trust(self.read_trust().await?);
        let calls = (0..REPLICA_COUNT as u8).map(|index| quorum.inspect_replica(index));
        Ok(ReplicaInspection(join_all(calls).await))
    }

    /// Returns why the ledger needs `onesum restore` or `onesum activate` instead of a recovery, if it does.
    pub async fn compare_with_replicas(
        &self,
        inspection: &ReplicaInspection,
    ) -> Result<Option<LedgerMismatch>> {
        let marks = self.open_marks().await?;
        let (task, ledger_id) = (&marks.trust.task, self.read_ledger_id().await?);
        if inspection.find_later_epoch(&marks.trust).is_some() {
            return Ok(Some(LedgerMismatch::LostEpoch));
        }
        // The replicas that generated the ledger's ratchet are in its epoch.
        let has_ratchet = read_ratchet_id(self.get_ledger()).await?.is_some();
        let (mut held_marks, mut foreign_ids) = (BTreeMap::new(), Vec::new());
        for (index, records) in inspection.list_records().filter(|(_, one)| one.has_state) {
            let marked_id = (records.ledger_mark.as_ref())
                .and_then(|mark| LedgerSummary::decode(&mark.statement.content).ok())
                .map(|marked| marked.ledger_id);
            // Only a recovery ends a fork that these replicas cannot enter.
            let is_fork = records.task.recovery_count() == task.recovery_count();
            if records.task.digest() == task.digest() {
                held_marks.insert(index, records.ledger_mark.clone());
            } else {
                foreign_ids
                    .extend(marked_id.filter(|id| has_ratchet || (!is_fork && *id != ledger_id)));
            }
        }
        if foreign_ids.len() >= QUORUM_SIZE {
            return Ok(foreign_ids.pop().map(LedgerMismatch::OtherLedger));
        }
        // Two replicas with state catch up the others. Without a quorum, no activation is possible.
        let has_quorum = held_marks.len() >= QUORUM_SIZE
            || (held_marks.len() == QUORUM_SIZE - 1
                && inspection.list_records().count() >= QUORUM_SIZE);
        match has_quorum {
            true => Ok(marks.find_mismatch(&held_marks).await?),
            false => Ok(None),
        }
    }

    /// Signs the epoch that supersedes the ledger's, that of `known_epochs`, and any that a witness
    /// has shown. Returns the trust at that epoch, for [`Self::begin_recovery`]. It writes nothing.
    /// The gap begins after `replica_outcome` at the earliest, if that is of the continued history.
    pub async fn sign_recovery(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        known_epochs: &EpochChain,
        replica_outcome: Option<&Certificate<Outcome>>,
        absent_replica: Option<u8>,
    ) -> Result<Trust> {
        let (trust, head) = self.read_epoch_and_head().await?;
        let witness = head.as_ref().and_then(Head::merge_witnesses);
        let witness = witness.as_ref();
        let other_tasks = (witness.map(|witness| &witness.epochs).into_iter())
            .chain([known_epochs])
            .map(|chain| Ok(trust.with_epochs(chain)?.task))
            .collect::<Result<Vec<_>>>()?;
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

    /// Moves the ledger to the last epoch of `chain`, and returns its map. The same transaction gives the map
    /// a new cluster id and this ledger, so each store fails every request until it is adopted. Every round
    /// without an outcome is dropped, and running aggregators restart.
    ///
    /// The epoch erases `replica_outcome` at the replicas, so that becomes the pending witness if the ledger lacks it.
    pub async fn begin_recovery(
        &self,
        replica_outcome: Option<&Certificate<Outcome>>,
        chain: &EpochChain,
    ) -> Result<ClusterMap> {
        let ledger_id = self.read_ledger_id().await?;
        let build_map = |head: &Head| ClusterMap {
            cluster_id: derive_cluster_id(chain),
            version: head.map.value.version.saturating_add(1),
            ..self.bind_map(&head.map.value, &ledger_id)
        };
        let head = self
            .begin_epoch(replica_outcome, chain, |head| Some(build_map(head)))
            .await?;
        Ok(Arc::unwrap_or_clone(head.map.value))
    }

    /// Gives the volume of store `id` the map's cluster id, after a recovery. `local_volume` is the disk of a store
    /// server, which need not run. Call it only for a volume that no other copy of the deployment uses.
    pub async fn adopt_store(
        &self,
        id: StoreId,
        local_volume: Option<Arc<dyn Volume>>,
    ) -> Result<()> {
        let map = self.read_map().await?;
        let store = map.get_store(id)?;
        let (label, address) = (map.get_label(store), store.address.to_string());
        let target = self.select_target(id, &store.address, local_volume)?;
        let found = match target.read_label().await? {
            None => return Err(AdminError::VolumeUnlabelled { id, address }),
            Some(found) if found.volume_id == store.volume_id => found,
            Some(found) => return Err(AdminError::OtherVolume { id, address, found }),
        };
        target
            .write_label(label, LabelCondition::Labelled(found))
            .await?;
        // A restore needs the body, and the other stores may not be running.
        target.write_map(label, &map).await
    }

    /// Relays the generation of the ratchet of the ledger's epoch. Each participant's host must have permitted it.
    pub async fn generate_ratchet(&self) -> Result<()> {
        let quorum = self.open_marks().await?.quorum;
        let deadline = Instant::now() + GENERATION_TIMEOUT;
        loop {
            match quorum.generate_ratchet().await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    /// Moves the ledger to the last epoch of `chain`, with the map that `build_map` returns, if any.
    pub(crate) async fn begin_epoch(
        &self,
        replica_outcome: Option<&Certificate<Outcome>>,
        chain: &EpochChain,
        build_map: impl Fn(&Head) -> Option<ClusterMap>,
    ) -> Result<Head> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (trust, head) = self.read_epoch_and_head().await?;
            let head = head.ok_or(StateError::EmptyLedger)?;
            let task = trust.advance_to(chain)?.task;
            if task.digest() == trust.task.digest() {
                return Ok(head);
            }
            let last_round = head.last_certificate().map(|last| last.statement.round());
            let witness = replica_outcome
                .filter(|last| Some(last.statement.round()) > last_round)
                .filter(|last| last.statement.belongs_to(&task))
                .map(|last| build_witness(last.clone()));
            let mut start = build_epoch_start(&head, witness, &task);
            if let Some(map) = build_map(&head) {
                start = head.put_map(start, &map);
            }
            let _read_back = self.get_ledger().commit(start).await?;
        }
        Err(StateError::LedgerContended.into())
    }
}

/// Returns the cluster id that the recovery to the last epoch of `chain` gives the storage.
pub(crate) fn derive_cluster_id(chain: &EpochChain) -> ClusterId {
    let epoch = chain.0.last().map(|link| &link.epoch);
    ClusterId(derive_id(&("recovered cluster", epoch)))
}
