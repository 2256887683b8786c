//! `onesum configure`: changes the settings in the cluster map.

use onesum_storage::{ClusterMap, StoreId};

use crate::VerifiedLedger;
use crate::error::{AdminError, Result};

/// The arguments of [`VerifiedLedger::configure`]. The default changes nothing.
#[derive(Clone, Debug, Default)]
pub struct ConfigurationChange {
    /// The duration of each round that opens from now on.
    pub round_seconds: Option<u32>,
    /// How many of the latest rounds keep their results. An expired result stays expired.
    pub retained_rounds: Option<u64>,
    /// All client URLs at which nodes may use the etcd ledger, as the map spells them.
    pub ledger_endpoints: Option<Vec<String>>,
    /// Stores that join the archive. They get its blobs from the next repair.
    pub archive_ids: Vec<StoreId>,
}

impl VerifiedLedger<'_> {
    /// Applies `change`, and returns the map.
    pub async fn configure(&self, change: ConfigurationChange) -> Result<ClusterMap> {
        if let Some(endpoints) = &change.ledger_endpoints {
            let own_endpoints = self.admin.get_endpoints();
            if own_endpoints.is_empty() {
                return Err(AdminError::NoEndpoints);
            }
            // Otherwise no verified connection would remain to correct a mistake.
            if let Some(dropped) = own_endpoints.iter().find(|own| !endpoints.contains(own)) {
                return Err(AdminError::OwnEndpointDropped(dropped.clone()));
            }
        }
        let apply_change = |map: &mut ClusterMap| {
            let task = &mut map.task;
            task.round_seconds = change.round_seconds.unwrap_or(task.round_seconds);
            task.retained_rounds = change.retained_rounds.unwrap_or(task.retained_rounds);
            if let Some(endpoints) = &change.ledger_endpoints {
                map.ledger_endpoints.clone_from(endpoints);
            }
            for &id in &change.archive_ids {
                map.get_store(id)?;
                (map.stores.entry(id)).and_modify(|store| store.is_archive = true);
            }
            Ok(())
        };
        self.change_map(apply_change).await
    }
}
