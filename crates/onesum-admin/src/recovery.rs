//! The steps of `onesum recover` that use the ledger, the stores or the replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_protocol::{
    Digest, EpochChain, Hashable, LinkKind, OWNER_THRESHOLD, ROUNDS_PER_RECOVERY, SignedLink,
    SigningKey, Trust, Version, Witness, generate_secret,
};
use onesum_quorum::{CertifiedState, LinkRequest, RecoveryBase, VerifiedState};
use onesum_state::ledger::{Head, begins_epoch, compute_epoch_digest};
use onesum_state::recovery::{LedgerSummary, read_archived_states, read_log_state};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{ClusterId, ClusterMap, LabelCondition, StoreId, Volume};
use tokio::time::sleep;

use crate::error::{AdminError, Result};
use crate::inspection::select_latest;
use crate::links::index_owner_keys;
use crate::stores::derive_id;
use crate::verified_ledger::MAX_ATTEMPT_COUNT;
use crate::{Admin, ReplicaInspection};

/// A task that takes uploads writes its clock within this time, also while its leader changes.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(3);

impl Admin {
    /// Whether an aggregator keeps the round's clock running, as one does while any takes uploads. It
    /// observes the ledger for three to six seconds.
    pub async fn is_clock_running(&self) -> Result<bool> {
        let read_tick_count = async || -> Result<_> {
            Ok((self.find_head().await?).map(|head| head.clock.value.tick_count))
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

    /// Reads the records of each replica, whichever chain it holds. It changes no replica.
    pub async fn inspect_replicas(&self) -> Result<ReplicaInspection> {
        let quorum = (self.dependencies.quorum).with_trust(self.read_trust().await?);
        let calls = (0..quorum.replica_count() as u8).map(|index| quorum.inspect_replica(index));
        Ok(ReplicaInspection {
            results: join_all(calls).await,
            quorum_size: quorum.quorum_size(),
        })
    }

    /// Returns why the ledger needs `onesum restore` or `onesum activate` instead of a recovery, if it does.
    pub async fn compare_with_replicas(
        &self,
        inspection: &ReplicaInspection,
    ) -> Result<Option<LedgerMismatch>> {
        let (marks, ledger_id) = (self.open_marks().await?, self.read_ledger_id().await?);
        let links = marks.trust.get_links().ok_or(StateError::EmptyLedger)?;
        if inspection.find_later_epoch(&links).is_some() {
            return Ok(Some(LedgerMismatch::LostEpoch));
        }
        let (mut held_marks, mut foreign_ids) = (BTreeMap::new(), Vec::new());
        for (index, records) in inspection.list_records().filter(|(_, one)| one.is_member) {
            let task = &records.trust.task;
            if compute_epoch_digest(task, None) == links.epoch_digest {
                held_marks.insert(index, records.ledger_mark.clone());
                continue;
            }
            // The replicas that signed the ledger's link are in its epoch. Until some have, only another
            // recovery ends a fork that these replicas cannot enter.
            let is_fork = task.recovery_count() == links.count_recoveries();
            let marked_id = (records.ledger_mark.as_ref())
                .and_then(|mark| LedgerSummary::decode(&mark.statement.content).ok())
                .map(|marked| marked.ledger_id);
            foreign_ids.extend(
                marked_id.filter(|id| links.has_epoch_link() || (!is_fork && *id != ledger_id)),
            );
        }
        if foreign_ids.len() >= inspection.quorum_size {
            return Ok(foreign_ids.pop().map(LedgerMismatch::OtherLedger));
        }
        // Without a quorum of members, no replica can join, so no activation is possible.
        match held_marks.len() >= inspection.quorum_size {
            true => Ok(marks.find_mismatch(&held_marks).await?),
            false => Ok(None),
        }
    }

    /// Signs the request for a recovery that supersedes the ledger's epoch, `known_request`, the replicas of
    /// `inspection`, and whatever a witness has shown. It writes nothing.
    ///
    /// The replicas `absent_indexes` take no part. If no state is known, the request is for another genesis.
    pub async fn sign_recovery(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        known_request: Option<&LinkRequest>,
        inspection: &ReplicaInspection,
        absent_indexes: &[u8],
    ) -> Result<LinkRequest> {
        let head = self.read_head().await?;
        let requests = Vec::from_iter(head.links.pending.iter().chain(known_request));
        let recorded = read_log_state(self.get_ledger()).await?;
        let (anchor, held_chain) = (head.trust.to_anchor()?, head.trust.task.to_chain());
        self.get_stores().apply_map(&head.map.value)?;
        // The stores may be stopped or lost. `onesum restore` has then given the ledger their state, if they had one.
        let archived = read_archived_states(self.get_blobs(), &anchor).await;
        let known_states: Vec<_> = (requests
            .iter()
            .filter_map(|request| find_base_state(request)))
        .chain(recorded.as_ref().map(|record| &record.value))
        .filter_map(|certified| VerifiedState::verify(&anchor, certified).ok())
        .chain(archived.unwrap_or_default())
        .collect();
        // A fork must lose no known outcome and no roster change. A replica accepts no earlier state than its own.
        let replica_outcomes =
            (inspection.list_records()).filter_map(|(_, one)| one.last_outcome.as_ref());
        let outcomes = Vec::from_iter(replica_outcomes.chain(head.last_certificate()));
        let is_lossless = |state: &&VerifiedState| {
            let links = state.chain().links();
            let is_kept = |held: &SignedLink| {
                held.link.proposal.kind != LinkKind::RosterChange
                    || links.iter().any(|signed| signed.link == held.link)
            };
            held_chain.links().iter().all(is_kept)
                && (head.trust.task.with_chain(state.chain()))
                    .is_ok_and(|task| outcomes.iter().all(|outcome| outcome.belongs_to(&task)))
        };
        let preferred =
            (known_states.iter().filter(is_lossless)).chain(inspection.find_latest_state());
        let base_state = select_latest(preferred).or(select_latest(known_states.iter()));

        let witness = head.merge_witnesses().unwrap_or_default();
        let known_count = (known_states.iter().chain(inspection.find_latest_state()))
            .map(|state| state.state().recovery_count)
            .chain(
                requests
                    .iter()
                    .map(|request| request.to_proposal().recovery_count),
            )
            .chain([count_witnessed_recoveries(&witness)])
            .chain(
                (self.read_created_heads().await?.iter())
                    .filter_map(Head::merge_witnesses)
                    .map(|witness| count_witnessed_recoveries(&witness)),
            )
            .fold(head.trust.task.recovery_count(), u32::max);
        let absent_indexes = Vec::from_iter(BTreeSet::from_iter(absent_indexes.iter().copied()));
        let replica_set =
            base_state.map_or(head.trust.task.replica_set(), VerifiedState::replica_set);
        if absent_indexes.len() > base_state.map_or(0, |_| replica_set.spare_count())
            || absent_indexes.last() >= Some(&replica_set.replica_count())
        {
            return Err(AdminError::InvalidAbsentIndexes {
                spare_count: replica_set.spare_count(),
                replica_count: replica_set.replica_count(),
            });
        }
        let (base, roster) = match base_state {
            Some(state) => {
                let base = RecoveryBase::State {
                    certified: Box::new(state.certified().clone()),
                    absent_indexes,
                    nonce: *generate_secret(),
                };
                (base, state.state().roster.clone())
            }
            None => (
                plan_genesis(&head, &requests, &witness)?,
                head.trust.to_roster()?,
            ),
        };
        let owners = index_owner_keys(&roster, owner_keys)?;
        Ok(LinkRequest::sign_recovery(
            base,
            known_count.saturating_add(1),
            owners,
        ))
    }

    /// Moves the ledger to the epoch of `request`, and returns its map. The same transaction gives the map a
    /// new cluster id and this ledger, so each store fails every request until it is adopted. Running
    /// aggregators restart the task. Every round without an outcome is dropped once the replicas have signed.
    ///
    /// If no replica has a ledger mark, only the stores can show that the ledger has lost a change of the
    /// map. `local_volumes` are the disks of store servers, which need not run.
    pub async fn begin_recovery(
        &self,
        request: &LinkRequest,
        local_volumes: &[Arc<dyn Volume>],
    ) -> Result<ClusterMap> {
        let inspection = self.inspect_replicas().await?;
        let has_mark = (inspection.list_records())
            .filter(|(index, _)| !request.to_proposal().absent_indexes().contains(index))
            .any(|(_, records)| records.is_member && records.ledger_mark.is_some());
        let (ledger_id, proposal) = (self.read_ledger_id().await?, request.to_proposal());
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.read_head().await?;
            if head.links.epoch_digest == proposal.digest() {
                return Ok(Arc::unwrap_or_clone(head.map.value));
            }
            if !begins_epoch(&proposal) || proposal.recovery_count <= head.links.count_recoveries()
            {
                return Err(AdminError::OutdatedRequest);
            }
            let latest = match has_mark {
                true => ClusterMap::clone(&head.map.value),
                false => self.find_latest_map(&head.map.value, local_volumes).await,
            };
            let map = ClusterMap {
                cluster_id: derive_cluster_id(proposal.digest()),
                version: latest.version.saturating_add(1),
                ..self.bind_map(&latest, &ledger_id)
            };
            let start = head.put_map(head.build_recovery_request(request), &map);
            let _read_back = self.get_ledger().commit(start).await?;
        }
        Err(StateError::LedgerContended.into())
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

    /// Moves the ledger to the replicas' epoch, if that is later than its own. The map stays.
    pub(crate) async fn follow_replicas(&self) -> Result<()> {
        let inspection = self.inspect_replicas().await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.read_head().await?;
            let Some(records) = inspection.find_later_epoch(&head.links) else {
                return Ok(());
            };
            let start = head.build_epoch_start(&records.trust.task, None);
            let _read_back = self.get_ledger().commit(start).await?;
        }
        Err(StateError::LedgerContended.into())
    }
}

fn find_base_state(request: &LinkRequest) -> Option<&CertifiedState> {
    match request {
        LinkRequest::Recovery {
            base: RecoveryBase::State { certified, .. },
            ..
        } => Some(certified),
        _ => None,
    }
}

/// Returns the highest `recovery_count` that a link or a round number in `witness` shows.
fn count_witnessed_recoveries(witness: &Witness) -> u32 {
    let last_round = witness.find_last_round().map_or(0, |round| round.0);
    let round_count = last_round.saturating_sub(1) / ROUNDS_PER_RECOVERY;
    let link_counts =
        (witness.epochs.links().iter()).map(|signed| signed.link.proposal.recovery_count);
    link_counts.fold(round_count.try_into().unwrap_or(u32::MAX), u32::max)
}

/// Returns the base of an earlier attempt at the genesis. If none is known, it continues the latest epoch and
/// outcome of an earlier release that `head` or `witness` has.
fn plan_genesis(head: &Head, requests: &[&LinkRequest], witness: &Witness) -> Result<RecoveryBase> {
    let attempt = requests.iter().find_map(|request| match request {
        LinkRequest::Recovery {
            base: base @ RecoveryBase::Genesis { .. },
            ..
        } => Some(base.clone()),
        _ => None,
    });
    if let Some(base) = attempt {
        return Ok(base);
    }
    let chains = [witness.epochs.clone(), head.trust.task.to_chain()];
    let epochs = (chains.iter().map(|chain| chain.legacy_epochs()))
        .max_by_key(|epochs| epochs.last().map(|signed| signed.epoch.recovery_count));
    let chain = EpochChain::from_legacy_epochs(epochs.unwrap_or_default().to_vec());
    let trust: Trust = head.trust.with_epochs(&chain)?;
    if trust.task.version() == Version::V3 {
        return Ok(RecoveryBase::for_new_task(&trust)?);
    }
    let last_outcome = (witness.outcome.iter().chain(head.last_certificate()))
        .filter(|certificate| certificate.verify(&trust.task).is_ok())
        .max_by_key(|certificate| certificate.statement.round());
    let next_round = last_outcome.map(|last| last.statement.round().next());
    let first_round = trust.task.parameters().first_round;
    let first_round = next_round.map_or(first_round, |round| round.max(first_round));
    Ok(RecoveryBase::for_migration(
        &trust,
        last_outcome.cloned(),
        first_round,
    )?)
}

/// Returns the cluster id that the recovery which began the epoch `epoch_digest` gave the storage.
pub(crate) fn derive_cluster_id(epoch_digest: Digest) -> ClusterId {
    ClusterId(derive_id(&("recovered cluster", epoch_digest)))
}
