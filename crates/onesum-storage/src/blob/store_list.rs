//! The stores under one version of the cluster map.

use std::sync::Arc;

use super::store_client::StoreClient;
use crate::placement::Requirement;
use crate::{ClusterMap, StoreId, Zone};

pub(super) struct StoreList {
    /// `None` for the stores of [`StoreSet::from_backends`](super::StoreSet::from_backends).
    pub map: Option<Arc<ClusterMap>>,
    /// In the order of their ids.
    pub clients: Vec<Arc<StoreClient>>,
    /// Those of `clients` that hold results. It is never empty.
    pub archive: Vec<Arc<StoreClient>>,
    pub checkpoint_requirement: Requirement,
    pub archive_requirement: Requirement,
    draining_id: Option<StoreId>,
}

impl StoreList {
    pub fn new(
        map: Option<Arc<ClusterMap>>,
        clients: Vec<Arc<StoreClient>>,
        archive_ids: &[StoreId],
    ) -> Self {
        let draining_id = map.as_ref().and_then(|map| map.find_draining_store());
        let mut archive = clients.clone();
        archive.retain(|client| archive_ids.contains(&client.id));
        let [zones, archive_zones]: [Vec<&Zone>; 2] = [&clients, &archive].map(|clients| {
            let active = clients.iter().filter(|one| Some(one.id) != draining_id);
            active.map(|client| &client.zone).collect()
        });
        Self {
            checkpoint_requirement: Requirement::for_checkpoint(&zones),
            archive_requirement: Requirement::for_archive(archive.len(), &archive_zones),
            map,
            clients,
            archive,
            draining_id,
        }
    }

    pub fn get_majority_count(&self) -> usize {
        self.archive_requirement.store_count
    }

    pub fn is_draining(&self, client: &StoreClient) -> bool {
        self.draining_id == Some(client.id)
    }

    pub fn find_client(&self, id: StoreId) -> Option<Arc<StoreClient>> {
        self.clients.iter().find(|client| client.id == id).cloned()
    }
}
