//! Builds the first cluster map of a deployment that an earlier release ran.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use onesum_protocol::Task;
use onesum_storage::{
    ClusterId, ClusterMap, Ledger, LedgerConfig, StoreAddress, StoreId, StoreRecord, StoreState,
    TaskSettings, VolumeId, VolumeOpener, Zone,
};

use crate::binding::{Owner, RelativeLocation};
use crate::candidates::{Candidate, Evidence, select_stores};
use crate::error::{ConversionError, Result};
use crate::ledger::LedgerSnapshot;
use crate::node_config::EarlierConfig;
use crate::store_contents::StoreContents;
use crate::store_records::StoreRecords;

/// Everything but the ledger from which the map is built. No method writes.
pub struct MapSources<'a> {
    /// The aggregators' files. There must be one.
    pub configs: &'a [EarlierConfig],
    /// The volumes that the operator has named. Each replaces the other candidates for its store.
    pub declared_stores: &'a BTreeMap<StoreId, StoreAddress>,
    /// The map of an interrupted migration, whose ids are reused.
    pub pending_map: Option<&'a ClusterMap>,
    /// The URLs at which this process reaches the ledger.
    pub ledger_endpoints: &'a [String],
    /// Opens the stores.
    pub opener: &'a VolumeOpener,
    /// Returns the zone of a store's host, if that is known. Any other store is a zone of its own.
    pub find_zone: &'a (dyn Fn(&StoreAddress) -> Option<Zone> + Sync),
}

impl MapSources<'_> {
    /// Returns the map of the unmigrated ledger of `snapshot`. Each store keeps its id.
    pub async fn build_map(
        &self,
        ledger: &dyn Ledger,
        snapshot: &LedgerSnapshot,
    ) -> Result<ClusterMap> {
        let records = StoreRecords::read(ledger).await?;
        let task = self.select_task_settings(records.retained_rounds)?;
        let ledger_endpoints = self.merge_endpoints(&records)?;
        let candidates = self.inspect_candidates(&snapshot.task, &records).await?;
        let evidence = Evidence {
            records: &records,
            owner: Owner {
                task: &snapshot.task,
                ledger_id: ledger.read_id().await?,
                generation: snapshot.decode_lineage()?.generation,
            },
            cluster_id: self.pending_map.map(|map| map.cluster_id),
        };
        let selected = select_stores(&candidates, &evidence)?;
        let addresses = selected.iter().map(|(&id, one)| (id, &one.address));
        let mut stores = self.describe_stores(addresses, &records);
        for (id, store) in &mut stores {
            store.volume_id = self
                .find_volume_id(*id, selected[id])
                .unwrap_or(store.volume_id);
        }
        let last_id = stores.keys().copied().chain(records.list_ids()).max();
        let map = ClusterMap {
            created_tasks: Default::default(),
            cluster_id: (evidence.cluster_id)
                .unwrap_or_else(|| ClusterId::generate(&mut rand::rng())),
            version: records.compute_map_version(),
            ledger_id: evidence.owner.ledger_id,
            ledger_endpoints,
            next_store_id: StoreId(last_id.map_or(0, |id| id.0.saturating_add(1))),
            stores,
            task,
        };
        map.validate()?;
        let archive = Vec::from_iter(map.list_archive_ids().into_iter().map(|id| selected[&id]));
        let missing =
            (archive.iter()).filter(|one| one.find_data().is_none() && one.declared_id.is_none());
        let missing = Vec::from_iter(missing.map(|one| one.to_string()));
        match 2 * missing.len() < archive.len() {
            true => Ok(map),
            false => Err(ConversionError::ArchiveMissing(missing)),
        }
    }

    /// Returns the stores and settings of a deployment of `task` whose ledger is empty, for its first start
    /// to format. It fails unless every store is empty too.
    pub async fn plan_first_start(
        &self,
        task: &Task,
    ) -> Result<(BTreeMap<StoreId, StoreRecord>, TaskSettings)> {
        let records = StoreRecords::default();
        let candidates = self.inspect_candidates(task, &records).await?;
        if let Some(used) = candidates.iter().find(|one| one.find_data().is_some()) {
            return Err(ConversionError::LedgerLost(used.address.to_string()));
        }
        self.require_equal("stores", |config| {
            Vec::from_iter(config.stores.iter().map(StoreAddress::to_string))
        })?;
        let mut addresses = BTreeMap::from_iter((0..).map(StoreId).zip(&self.configs[0].stores));
        addresses.extend(
            self.declared_stores
                .iter()
                .map(|(&id, address)| (id, address)),
        );
        let stores = self.describe_stores(addresses.into_iter(), &records);
        Ok((stores, self.select_task_settings(0)?))
    }

    /// Takes the largest retention, as the aggregators of 0.4 did.
    fn select_task_settings(&self, recorded_retention: u64) -> Result<TaskSettings> {
        let retentions = self.configs.iter().map(|config| config.retained_rounds);
        Ok(TaskSettings {
            target_member_count: None,
            max_round_seconds: None,
            round_seconds: self.require_equal("round_seconds", |config| config.round_seconds)?,
            retained_rounds: retentions.fold(recorded_retention, u64::max),
        })
    }

    fn require_equal<T: PartialEq + std::fmt::Debug>(
        &self,
        key: &'static str,
        get_value: impl Fn(&EarlierConfig) -> T,
    ) -> Result<T> {
        let first = get_value(&self.configs[0]);
        match self.configs.iter().all(|config| get_value(config) == first) {
            true => Ok(first),
            false => Err(self.describe_setting(key, get_value)),
        }
    }

    fn describe_setting<T: std::fmt::Debug>(
        &self,
        key: &'static str,
        get_value: impl Fn(&EarlierConfig) -> T,
    ) -> ConversionError {
        let describe_value =
            |one: &EarlierConfig| format!("{}: {:?}", one.path.display(), get_value(one));
        let values = self.configs.iter().map(describe_value).collect();
        ConversionError::Setting { key, values }
    }

    /// A copy of etcd has the original's id. So an aggregator's endpoints count only if one of them is known to
    /// reach this ledger.
    fn merge_endpoints(&self, records: &StoreRecords) -> Result<Vec<String>> {
        let mut merged = BTreeSet::from_iter(self.ledger_endpoints.iter().cloned());
        let is_known = |url| self.ledger_endpoints.contains(url) || records.endpoints.contains(url);
        let listed = Vec::from_iter(self.configs.iter().map(|one| one.ledger.list_endpoints()));
        for urls in &listed {
            if urls != self.ledger_endpoints && !urls.iter().any(is_known) {
                let key = "the ledger's endpoints, or have none of the deployment's";
                return Err(self.describe_setting(key, |config| config.ledger.list_endpoints()));
            }
            merged.extend(urls.iter().cloned());
        }
        Ok(merged.into_iter().collect())
    }

    /// Reads every candidate, except those that the ledger knows only as a removed store.
    async fn inspect_candidates(
        &self,
        task: &Task,
        records: &StoreRecords,
    ) -> Result<Vec<Candidate>> {
        let mut added = BTreeMap::new();
        for (&id, url) in &records.changes.added {
            added.insert(id, url.parse().map_err(onesum_storage::MapError::from)?);
        }
        let listed = self.configs.iter().flat_map(|config| &config.stores);
        let addresses = listed
            .chain(added.values())
            .chain(self.declared_stores.values());
        let inspect_address = async |address: &StoreAddress| {
            let relative_location = self.find_relative_location(address);
            let location = (relative_location.as_ref()).map_or_else(
                || format_location(address),
                |location| location.text.clone(),
            );
            let found =
                (records.identities.iter()).filter(|(_, one)| one.locations.contains(&location));
            let known_ids =
                BTreeSet::from_iter(found.map(|(&id, _)| id).chain(list_keys(&added, address)));
            let recorded_ids = &known_ids - &records.changes.removed;
            let declared_id = list_keys(self.declared_stores, address).next();
            if recorded_ids.is_empty() && !known_ids.is_empty() && declared_id.is_none() {
                return None;
            }
            let find_index = |config: &EarlierConfig| {
                let mut stores = (0..=u16::MAX).map(StoreId).zip(&config.stores);
                stores.find_map(|(id, listed)| (listed == address).then_some(id))
            };
            let read_contents =
                async || StoreContents::read(&*self.opener.open(address)?, task).await;
            Some(Candidate {
                address: address.clone(),
                relative_location,
                declared_id,
                recorded_ids,
                listed_ids: self.configs.iter().filter_map(find_index).collect(),
                contents: read_contents().await,
            })
        };
        let inspections = BTreeSet::from_iter(addresses)
            .into_iter()
            .map(inspect_address);
        Ok(join_all(inspections).await.into_iter().flatten().collect())
    }

    fn find_relative_location(&self, address: &StoreAddress) -> Option<RelativeLocation> {
        let config = &self.configs[0];
        match (&config.ledger, address) {
            (LedgerConfig::Sqlite { path: ledger_path }, StoreAddress::Directory { path }) => {
                let store_path = config.resolve_storage_root().join(path);
                Some(RelativeLocation::new(
                    &config.resolve_path(ledger_path),
                    &store_path,
                ))
            }
            _ => None,
        }
    }

    /// Gives each store a new volume id. The archive is the first stores by id, and a draining one
    /// among them does not count towards its size.
    fn describe_stores<'a>(
        &self,
        addresses: impl Iterator<Item = (StoreId, &'a StoreAddress)>,
        records: &StoreRecords,
    ) -> BTreeMap<StoreId, StoreRecord> {
        let recorded_count = records.count.map_or(0, |count| count.archive_count);
        let counts = self
            .configs
            .iter()
            .map(|config| config.archive_count as u64);
        let mut remaining_count = counts.fold(recorded_count, u64::max);
        let describe_store = |(id, address): (StoreId, &StoreAddress)| {
            let (is_draining, is_archive) =
                (records.changes.draining == Some(id), remaining_count > 0);
            remaining_count -= u64::from(is_archive && !is_draining);
            let store = StoreRecord {
                volume_id: VolumeId::generate(&mut rand::rng()),
                address: address.clone(),
                zone: (self.find_zone)(address).unwrap_or_else(|| id.into()),
                is_archive,
                state: match is_draining {
                    true => StoreState::Draining,
                    false => StoreState::Active,
                },
            };
            (id, store)
        };
        addresses.map(describe_store).collect()
    }

    /// Returns the volume id that an interrupted migration gave `candidate`. A store that is now at another
    /// address gets a new one, so that no two volumes have the same label.
    fn find_volume_id(&self, id: StoreId, candidate: &Candidate) -> Option<VolumeId> {
        let label = candidate
            .contents
            .as_ref()
            .ok()
            .and_then(|contents| contents.label);
        let pending =
            (self.pending_map?.stores.get(&id)).filter(|store| store.address == candidate.address);
        (label.map(|label| label.volume_id)).or(pending.map(|store| store.volume_id))
    }
}

fn list_keys<'a>(
    addresses: &'a BTreeMap<StoreId, StoreAddress>,
    address: &'a StoreAddress,
) -> impl Iterator<Item = StoreId> + 'a {
    (addresses.iter()).filter_map(move |(&id, other)| (other == address).then_some(id))
}

/// Returns the name under which release 0.4 recorded `address`.
fn format_location(address: &StoreAddress) -> String {
    match address {
        StoreAddress::Bucket {
            endpoint,
            bucket,
            key_prefix,
        } => format!("{endpoint}/{bucket}/{key_prefix}"),
        _ => address.to_string(),
    }
}
