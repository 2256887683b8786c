//! Finds the cluster map for a ledger that has none, or an older one than the task's.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use onesum_protocol::{Certificate, Document, Outcome};
use onesum_state::blobs::build_outcome_group_directory;
use onesum_state::ledger::{Head, build_ledger_start, run_transaction};
use onesum_state::recovery::LedgerMarks;
use onesum_storage::{
    BlobError, BlobStore, ClusterId, ClusterMap, StoreAddress, StoreId, Transaction, Volume,
    VolumeLabel, read_maps,
};

use crate::activation::Register;
use crate::error::{AdminError, Result};
use crate::recovery::derive_cluster_id;
use crate::stored_states::LocalOpener;
use crate::stores::run_volume_call;
use crate::{Admin, ReplicaInspection};

/// What the volumes at some addresses hold.
#[derive(Default)]
struct Survey {
    /// `Err` says why the address has no usable volume.
    labels: BTreeMap<StoreAddress, Result<VolumeLabel, String>>,
    /// The addresses that answered without a label.
    unlabelled: Vec<StoreAddress>,
    maps: Vec<ClusterMap>,
}

impl Admin {
    /// Gives an empty ledger the latest map whose stores exist. The replicas may later name another.
    pub(super) async fn start_empty_ledger(
        &self,
        saved_map: Option<&ClusterMap>,
        addresses: &[StoreAddress],
    ) -> Result<()> {
        if self.find_head().await?.is_some() {
            return Ok(());
        }
        let survey = self.survey_stores(saved_map, addresses).await;
        let mut candidates = Vec::from_iter(
            survey
                .maps
                .iter()
                .filter_map(|map| Some((map, survey.find_store_of(map)?))),
        );
        candidates.sort_by_key(|(map, _)| map.version);
        let Some(&(map, address)) = candidates.last() else {
            let reasons = survey
                .labels
                .values()
                .filter_map(|label| label.clone().err());
            return Err(AdminError::MapMissing(reasons.collect()));
        };
        // A recovery keeps the volume ids, so a store that has yet to join it shows no other cluster.
        let is_unrelated = |other: &ClusterMap| {
            other.cluster_id != map.cluster_id
                && !(survey
                    .maps
                    .iter()
                    .filter(|one| one.cluster_id == map.cluster_id))
                .any(|one| share_volume(one, other))
        };
        if let Some((_, other_address)) = candidates.iter().find(|(other, _)| is_unrelated(other)) {
            return Err(AdminError::MixedClusters(
                address.to_string(),
                other_address.to_string(),
            ));
        }
        self.require_own_certificates(map).await?;
        let start = build_ledger_start(self.get_root_task(), map, None);
        let _conflict_is_another_start = self.get_ledger().commit(start).await?;
        Ok(())
    }

    /// Replaces the ledger's map by the one that the replicas name, if a store or the backup has that, and
    /// otherwise by a later one from the backup. The stores then follow the ledger's map.
    pub(super) async fn update_map(
        &self,
        marks: &LedgerMarks,
        register: &Register,
        saved_map: Option<&ClusterMap>,
        addresses: &[StoreAddress],
    ) -> Result<()> {
        let plan_update = |head: Arc<Head>| async move {
            let own = &*head.map.value;
            self.get_stores().apply_map(own)?;
            // The stores of another cluster's backup may exist, but this ledger was formatted to replace them.
            let own_saved_map = saved_map.filter(|saved| saved.cluster_id == own.cluster_id);
            let (mut marked, recovered_id) = (None, derive_cluster_id(head.links.epoch_digest));
            let lacks_recovery = !register.has_current_mark()
                && head.links.count_recoveries() > 0
                && own.cluster_id != recovered_id;
            if lacks_recovery || register.find_lost_map(own).is_some() {
                let addresses = [addresses, &list_addresses(own)].concat();
                let maps = self.survey_stores(own_saved_map, &addresses).await.maps;
                // No mark names the map of a recovery until a process has run in its epoch.
                let recovered = (maps.iter().filter(|_| lacks_recovery))
                    .filter(|map| map.cluster_id == recovered_id && share_volume(map, own))
                    .max_by_key(|map| map.version);
                marked = match recovered {
                    Some(map) => Some(map.clone()),
                    None => self.find_marked_map(register, own, &maps).await,
                };
            }
            let later = own_saved_map
                .filter(|saved| saved.version > own.version)
                .cloned();
            // The plan of that format lacks any later `onesum configure`. The map takes the version of the
            // backup whose settings it has, so that a later backup replaces them until the ledger is in service.
            let is_in_service =
                !register.summaries.is_empty() && register.find_lost_map(own).is_none();
            let configured = saved_map
                .filter(|saved| {
                    own_saved_map.is_none()
                        && (own.version == 1 || saved.version > own.version && !is_in_service)
                        && (saved.task != own.task || saved.created_tasks != own.created_tasks)
                })
                .map(|saved| ClusterMap {
                    version: saved.version.max(2),
                    task: saved.task,
                    created_tasks: saved.created_tasks.clone(),
                    ..own.clone()
                });
            let map = marked
                .or(later.filter(|later| register.permits_map(later)))
                .or(configured);
            Ok::<_, AdminError>(map.map(|map| head.put_map(Transaction::new(), &map)))
        };
        run_transaction(self.get_ledger(), &marks.trust, plan_update).await?;
        Ok(())
    }

    /// Returns the map that a recovery must continue, if the ledger has lost a change of its own. Unless a
    /// replica outside `absent_indexes` must have the latest ledger mark, only the stores can show that, and a single one
    /// may hold the change. So each store outside `lost_ids` must answer.
    ///
    /// `open_local` returns the disk of a store server, which then need not run.
    pub async fn find_later_map(
        &self,
        inspection: &ReplicaInspection,
        absent_indexes: &[u8],
        lost_ids: &[StoreId],
        open_local: LocalOpener<'_>,
    ) -> Result<Option<ClusterMap>> {
        let has_mark = (inspection.list_records())
            .filter(|(index, _)| !absent_indexes.contains(index))
            .any(|(_, records)| records.is_member && records.ledger_mark.is_some());
        if has_mark && inspection.has_latest_state(absent_indexes) {
            return Ok(None);
        }
        let own = &self.read_map().await?;
        let survey = self.survey_volumes(Some(own), &[], open_local).await;
        let later = (survey.maps.into_iter())
            .filter(|map| map.cluster_id == own.cluster_id || share_volume(map, own))
            .filter(|map| map.version > own.version)
            // Of two commands with one version, one has failed. This choice deletes no result.
            .max_by_key(|map| (map.version, map.task.retained_rounds));
        for (&id, store) in &later.as_ref().unwrap_or(own).stores {
            if let Some(Err(reason)) = survey.labels.get(&store.address)
                && !survey.unlabelled.contains(&store.address)
                && !lost_ids.contains(&id)
            {
                let reason = reason.clone();
                return Err(AdminError::StoreUnasked { id, reason });
            }
        }
        Ok(later)
    }

    /// Whether each store of `map` has its volume, with another cluster id than `cluster_id`. That need not be the
    /// id of `map`: after a recovery, a separate host's store joins only once the ledger is active.
    pub(crate) async fn has_stores_outside(&self, map: &ClusterMap, cluster_id: ClusterId) -> bool {
        let checks = map.stores.values().map(|store| async move {
            matches!(
                self.read_volume(&store.address, None).await,
                Ok(Some((label, _))) if label.volume_id == store.volume_id && label.cluster_id != cluster_id
            )
        });
        !join_all(checks).await.contains(&false)
    }

    async fn survey_stores(
        &self,
        saved_map: Option<&ClusterMap>,
        addresses: &[StoreAddress],
    ) -> Survey {
        self.survey_volumes(saved_map, addresses, &|_| None).await
    }

    /// Reads the volumes at `addresses` and those of `saved_map`, and then those that their latest maps name.
    async fn survey_volumes(
        &self,
        saved_map: Option<&ClusterMap>,
        addresses: &[StoreAddress],
        open_local: LocalOpener<'_>,
    ) -> Survey {
        let mut survey = Survey {
            maps: Vec::from_iter(saved_map.cloned()),
            ..Survey::default()
        };
        let mut pending = [
            addresses,
            &saved_map.map(list_addresses).unwrap_or_default(),
        ]
        .concat();
        while !pending.is_empty() {
            pending.sort();
            pending.dedup();
            let results = join_all(
                pending
                    .iter()
                    .map(|address| self.read_volume(address, open_local(address))),
            )
            .await;
            for (address, result) in std::mem::take(&mut pending).into_iter().zip(results) {
                if matches!(result, Ok(None)) {
                    survey.unlabelled.push(address.clone());
                }
                let result = result.and_then(|found| Ok(found.ok_or("the volume has no label")?));
                let label = result.map(|(label, maps)| {
                    pending.extend(maps.first().into_iter().flat_map(list_addresses));
                    survey.maps.extend(maps);
                    label
                });
                let label = label.map_err(|reason| format!("{address}: {reason}"));
                survey.labels.insert(address, label);
            }
            pending.retain(|address| !survey.labels.contains_key(address));
        }
        survey
    }

    /// Returns `None` for an unlabelled volume.
    async fn read_volume(
        &self,
        address: &StoreAddress,
        local_volume: Option<Arc<dyn Volume>>,
    ) -> Result<Option<(VolumeLabel, Vec<ClusterMap>)>, String> {
        let volume = (local_volume.map_or_else(|| self.get_stores().opener().open(address), Ok))
            .map_err(|error| error.to_string())?;
        let read = async {
            match volume.read_label().await? {
                Some(label) => Ok(Some((label, read_maps(&*volume).await?))),
                None => Ok(None),
            }
        };
        (run_volume_call(read).await).map_err(|error| error.to_string())
    }

    /// A map names no task, so only a certificate can show that the disks are another task's.
    async fn require_own_certificates(&self, map: &ClusterMap) -> Result<()> {
        for store in map.stores.values().filter(|store| store.is_archive) {
            let read_first = async {
                let volume = self.get_stores().opener().open(&store.address)?;
                let blobs = BlobStore::from_backends(vec![
                    volume.open_backend(Some(map.get_label(store))),
                ])?;
                let names = blobs.list(&build_outcome_group_directory(0)).await?;
                match names.first() {
                    Some(name) => blobs.get(name).await.map(Some),
                    None => Ok::<_, BlobError>(None),
                }
            };
            if let Ok(Some(content)) = read_first.await
                && let Ok(certificate) = Certificate::<Outcome>::from_bytes(&content)
            {
                // Without a ledger, the keys of the replicas after a roster change are unknown.
                let task = self.get_root_task();
                let has_task_id = certificate.statement.descriptor.task_id() == task.id();
                return match has_task_id || certificate.has_votes_of(task) {
                    true => Ok(()),
                    false => Err(AdminError::OtherTask(store.address.to_string())),
                };
            }
        }
        Ok(())
    }
}

impl Survey {
    /// Returns the address of a store of `map` that has the label which `map` expects.
    fn find_store_of<'a>(&self, map: &'a ClusterMap) -> Option<&'a StoreAddress> {
        (map.stores.values())
            .find(|store| self.labels.get(&store.address) == Some(&Ok(map.get_label(store))))
            .map(|store| &store.address)
    }
}

fn list_addresses(map: &ClusterMap) -> Vec<StoreAddress> {
    Vec::from_iter(map.stores.values().map(|store| store.address.clone()))
}

fn share_volume(left: &ClusterMap, right: &ClusterMap) -> bool {
    (left.stores.values()).any(|one| {
        right
            .stores
            .values()
            .any(|other| other.volume_id == one.volume_id)
    })
}
