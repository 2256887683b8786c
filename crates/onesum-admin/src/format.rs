//! `onesum format`: labels the volumes of a plan, and gives an empty ledger its first map, its
//! first round and the request for the genesis.
//!
//! The ledger holds the cluster id before any volume has a label, so a repetition writes the same labels.
//! It gets its map only after every volume has one, so no repetition labels a disk that was emptied later.

use std::collections::BTreeMap;

use onesum_state::StateError;
use onesum_state::ledger::{build_ledger_start, read_map};
use onesum_storage::{
    ClusterId, ClusterMap, CommitStatus, LabelCondition, LedgerId, StoreId, StoreRecord,
    StoreState, TaskSettings, Transaction, VolumeId,
};

use crate::error::{AdminError, Result};
use crate::stores::derive_id;
use crate::{Admin, StoragePlan};

/// The cluster id of an unfinished format.
const PENDING_ID_KEY: &str = "format/cluster-id";

/// What [`Admin::format`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormatStatus {
    /// The ledger was empty, and now has the plan's map.
    Formatted,
    /// The ledger had a map with the plan's stores, so nothing was written.
    AlreadyFormatted,
}

impl Admin {
    /// Applies `plan`. It needs no replica. `cluster_id` must be random; an unfinished format keeps its own.
    pub async fn format(&self, plan: &StoragePlan, cluster_id: ClusterId) -> Result<FormatStatus> {
        let ledger = self.get_ledger();
        // This order shows the id or the map of a concurrent format.
        let pending_id = self.read_pending_id().await?;
        if let Some(map) = read_map(ledger).await? {
            self.read_trust().await?;
            return compare_with_plan(&map, plan);
        }
        let ledger_id = ledger.read_id().await?;
        let mut map = self.build_first_map(plan, pending_id.unwrap_or(cluster_id), &ledger_id)?;
        if pending_id.is_none() {
            // After the loss of the ledger and of one store, that store must not join a new cluster.
            let result = self.require_no_labels(&map).await;
            if result.is_ok() {
                let claim = Transaction::new().require_absent(PENDING_ID_KEY);
                let _read_back =
                    (ledger.commit(claim.put(PENDING_ID_KEY, cluster_id.0.to_vec()))).await?;
            }
            let pending_id = self.read_pending_id().await?;
            if let Some(map) = read_map(ledger).await? {
                return compare_with_plan(&map, plan);
            }
            let pending_id = pending_id
                .ok_or_else(|| result.err().unwrap_or(StateError::LedgerRewound.into()))?;
            map = self.build_first_map(plan, pending_id, &ledger_id)?;
        }
        for (&id, store) in &map.stores {
            let target = self.open_target(id, &store.address)?;
            (target.write_label(map.get_label(store), LabelCondition::Empty)).await?;
        }
        self.get_stores().write_map(&map).await?;
        let start = build_ledger_start(self.get_root_task(), &map, Some(&plan.genesis))
            .delete(PENDING_ID_KEY);
        match ledger.commit(start).await? {
            CommitStatus::Applied(_) => Ok(FormatStatus::Formatted),
            CommitStatus::Conflict => compare_with_plan(&self.read_map().await?, plan),
        }
    }

    async fn read_pending_id(&self) -> Result<Option<ClusterId>> {
        let Some(record) = self.get_ledger().get(PENDING_ID_KEY).await? else {
            return Ok(None);
        };
        let bytes = (record.value[..].try_into()).map_err(|_| StateError::CorruptRecord {
            key: PENDING_ID_KEY.into(),
            reason: "it does not have 16 bytes".into(),
        })?;
        Ok(Some(ClusterId(bytes)))
    }

    async fn require_no_labels(&self, map: &ClusterMap) -> Result<()> {
        for (&id, store) in &map.stores {
            let target = self.open_target(id, &store.address)?;
            if let Some(found) = target.read_label().await? {
                let address = store.address.to_string();
                return Err(AdminError::VolumeInUse { id, address, found });
            }
        }
        Ok(())
    }

    fn build_first_map(
        &self,
        plan: &StoragePlan,
        cluster_id: ClusterId,
        ledger_id: &LedgerId,
    ) -> Result<ClusterMap> {
        let mut stores = BTreeMap::new();
        for store in &plan.stores {
            let record = StoreRecord {
                volume_id: VolumeId(derive_id(&("planned store", cluster_id, store.name))),
                address: store.address.clone(),
                zone: store.zone.clone(),
                is_archive: store.is_archive,
                state: StoreState::Active,
            };
            if stores.insert(store.name, record).is_some() {
                return Err(AdminError::RepeatedStore(store.name));
            }
        }
        let last_id = stores.keys().next_back();
        let map = ClusterMap {
            cluster_id,
            version: 1,
            ledger_id: ledger_id.clone(),
            ledger_endpoints: self.get_endpoints().to_vec(),
            next_store_id: StoreId(last_id.map_or(0, |id| id.0.saturating_add(1))),
            stores,
            created_tasks: BTreeMap::new(),
            task: TaskSettings {
                round_seconds: plan.round_seconds,
                retained_rounds: plan.retained_rounds,
                target_member_count: plan.target_member_count,
                max_round_seconds: plan.max_round_seconds,
            },
        };
        map.validate()?;
        Ok(map)
    }
}

fn compare_with_plan(map: &ClusterMap, plan: &StoragePlan) -> Result<FormatStatus> {
    let planned = BTreeMap::from_iter(plan.stores.iter().map(|store| (store.name, &store.address)));
    let actual = map.stores.iter().map(|(&id, store)| (id, &store.address));
    (actual.eq(planned).then_some(FormatStatus::AlreadyFormatted)).ok_or(AdminError::OtherMap)
}
