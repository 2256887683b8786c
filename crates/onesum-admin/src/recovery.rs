//! The steps of `onesum recover` that use the ledger, the stores or the replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_protocol::{Digest, Hashable, SignedLink};
use onesum_quorum::{LinkRequest, VerifiedState};
use onesum_state::catalogue::{TaskHistory, read_records};
use onesum_state::ledger::{begins_epoch, compute_epoch_digest, select_settings};
use onesum_state::recovery::{LedgerSummary, read_log_state, store_log_state};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{ClusterId, ClusterMap, LabelCondition, StoreId, Volume};
use tokio::time::sleep;

use crate::error::{AdminError, Result};
use crate::marked_settings::convert_settings;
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

    /// Returns the replicas' latest state with the ledger's records, and the JSON of their live schemas.
    pub async fn read_task_history(&self) -> Result<(TaskHistory, Vec<(Digest, Vec<u8>)>)> {
        let inspection = self.inspect_replicas().await?;
        let state = (inspection.find_latest_state()).ok_or(StateError::LinkPending)?;
        let history = TaskHistory {
            certified: state.certified().clone(),
            records: Vec::from_iter(read_records(self.get_ledger()).await?.into_values()),
        };
        let schemas = history.read_ledger_schemas(self.get_ledger()).await?;
        Ok((history, schemas))
    }

    /// Returns the links of the ledger's head and of its copy of the log's state, and its pending request.
    pub async fn read_ledger_links(&self) -> Result<(Vec<SignedLink>, Option<LinkRequest>)> {
        let head = self.read_head().await?;
        let mut links = head.trust.task.links().to_vec();
        let recorded = read_log_state(self.get_ledger()).await?;
        links.extend(recorded.into_iter().flat_map(|record| record.value.links));
        Ok((links, head.links.pending.clone()))
    }

    /// Gives the ledger the tasks' records in `history` and their `schemas`, which the owners have kept.
    pub async fn restore_task_records(
        &self,
        history: &TaskHistory,
        schemas: &[(Digest, Vec<u8>)],
    ) -> Result<()> {
        Ok(history.restore_records(self.get_ledger(), schemas).await?)
    }

    /// Returns `later_map`, or else the ledger's map, with each task's `retained_rounds` from the marks of
    /// `inspection`, if they have a higher value under no earlier map. Otherwise it returns `later_map` unchanged.
    ///
    /// Each attempt at a recovery raises the map's version, so after the second no mark shows such a setting as lost.
    pub async fn raise_marked_retention(
        &self,
        inspection: &ReplicaInspection,
        later_map: Option<ClusterMap>,
    ) -> Result<Option<ClusterMap>> {
        let mut map = later_map.clone().unwrap_or(self.read_map().await?);
        let keys = self.read_trust().await?.list_known_receipt_keys();
        let marked_tasks = (inspection.list_records())
            .flat_map(|(_, one)| one.ledger_mark.iter().chain(&one.other_ledger_marks))
            .filter_map(|mark| mark.verify(&keys).ok())
            .filter_map(|mark| LedgerSummary::decode(&mark.content).ok()?.task)
            .filter(|marked| marked.map_version >= map.version);
        let (state, mut is_raised) = (inspection.find_latest_state(), false);
        for marked in Vec::from_iter(marked_tasks) {
            let count = marked.settings.retained_rounds;
            let Some(definition) = marked.first_definition else {
                is_raised |= count > map.task.retained_rounds;
                map.task.retained_rounds = map.task.retained_rounds.max(count);
                continue;
            };
            let task_id = definition.compute_id();
            let plan = state.and_then(|state| state.state().tasks.get(&task_id)?.plan.as_ref());
            let Some(plan) = plan else {
                continue;
            };
            let mut settings = select_settings(&map, task_id, Some(plan.round_settings));
            if count > settings.retained_rounds {
                (settings.retained_rounds, is_raised) = (count, true);
                (map.created_tasks).insert(task_id.0.0, convert_settings(settings));
            }
        }
        Ok(if is_raised { Some(map) } else { later_map })
    }

    /// Moves the ledger to the epoch of `request`, and returns its map. The same transaction gives the map a
    /// new cluster id and this ledger, so each store fails every request until it is adopted. Running
    /// aggregators restart the task. Every round without an outcome is dropped once the replicas have signed.
    ///
    /// `later_map` is the result of [`Self::find_later_map`], or of [`Self::raise_marked_retention`].
    pub async fn begin_recovery(
        &self,
        request: &LinkRequest,
        later_map: Option<&ClusterMap>,
    ) -> Result<ClusterMap> {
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
            let latest = (later_map.filter(|later| later.version >= head.map.value.version))
                .unwrap_or(&head.map.value);
            let map = ClusterMap {
                cluster_id: derive_cluster_id(proposal.digest()),
                version: latest.version.saturating_add(1),
                ..self.bind_map(latest, &ledger_id)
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
            let certified = records.state.as_ref().map(VerifiedState::certified);
            // Each created task begins the epoch with this state.
            if let Some(certified) = certified {
                store_log_state(self.get_ledger(), certified).await?;
            }
            let start = head.build_epoch_start(&records.trust.task, None, certified);
            let _read_back = self.get_ledger().commit(start).await?;
        }
        Err(StateError::LedgerContended.into())
    }
}

/// Returns the cluster id that the recovery which began the epoch `epoch_digest` gave the storage.
pub(crate) fn derive_cluster_id(epoch_digest: Digest) -> ClusterId {
    ClusterId(derive_id(&("recovered cluster", epoch_digest)))
}
