//! `onesum configure`: changes the settings in the cluster map.

use onesum_protocol::RoundPlan;
use onesum_storage::{ClusterMap, StoreId};

use crate::VerifiedLedger;
use crate::error::{AdminError, Result};
use crate::marked_settings::convert_settings;

/// The arguments of [`VerifiedLedger::configure`]. The default changes nothing.
#[derive(Clone, Debug, Default)]
pub struct ConfigurationChange {
    /// The duration of each round that opens from now on.
    pub round_seconds: Option<u32>,
    /// How many of the latest rounds keep their results. An expired result stays expired.
    pub retained_rounds: Option<u64>,
    /// The members that a round selects devices for. 0 removes the target.
    pub target_member_count: Option<u32>,
    /// The longest duration of a round that is extended for too few members. 0 restores the default.
    pub max_round_seconds: Option<u32>,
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
        let changes_plan = [
            change.round_seconds,
            change.target_member_count,
            change.max_round_seconds,
        ] != [None; 3];
        // The map's own check names a zero duration.
        if changes_plan && change.round_seconds != Some(0) {
            let head = self.read_head().await?;
            let plan = RoundPlan {
                target_member_count: replace_option(None, change.target_member_count),
                duration_seconds: change.round_seconds.or(Some(head.settings.round_seconds)),
                max_duration_seconds: replace_option(
                    head.settings.max_round_seconds,
                    change.max_round_seconds,
                ),
            };
            let limits = head.trust.task.for_round(head.open_round()).parameters();
            plan.validate(limits.min_member_count, limits.max_clients)?;
        }
        let apply_settings = |map: &mut ClusterMap| {
            let task = match &self.admin.record {
                None => &mut map.task,
                Some(record) => (map.created_tasks.entry(record.compute_id().0.0))
                    .or_insert(convert_settings(record.round_settings)),
            };
            task.round_seconds = change.round_seconds.unwrap_or(task.round_seconds);
            task.retained_rounds = change.retained_rounds.unwrap_or(task.retained_rounds);
            task.target_member_count =
                replace_option(task.target_member_count, change.target_member_count);
            task.max_round_seconds =
                replace_option(task.max_round_seconds, change.max_round_seconds);
        };
        let apply_change = |map: &mut ClusterMap| {
            if changes_plan || change.retained_rounds.is_some() {
                apply_settings(map);
            }
            if let Some(endpoints) = &change.ledger_endpoints {
                map.ledger_endpoints.clone_from(endpoints);
            }
            for &id in &change.archive_ids {
                map.get_store(id)?;
                (map.stores.entry(id)).and_modify(|store| store.is_archive = true);
            }
            Ok(())
        };
        // A store that joins the archive is as empty as a formatted one. See `set_store` for the two records.
        let map = self.fetch_map().await?;
        let is_outside = |id| map.stores.get(id).is_some_and(|store| !store.is_archive);
        if !change.archive_ids.iter().any(is_outside) {
            return self.change_map(apply_change).await;
        }
        self.admin.record_unrepaired_store().await?;
        let map = self.change_map(apply_change).await?;
        self.admin.record_unrepaired_store().await?;
        Ok(map)
    }

    /// Returns the settings in force for this connection's task.
    pub async fn read_settings(&self) -> Result<onesum_protocol::RoundSettings> {
        Ok(self.read_head().await?.settings)
    }
}

/// Returns `change` if there is one, where 0 means `None`.
fn replace_option(current: Option<u32>, change: Option<u32>) -> Option<u32> {
    change.or(current).filter(|&value| value > 0)
}
