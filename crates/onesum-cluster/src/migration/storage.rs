//! Chooses the cluster map of a migration, and labels its stores.
//!
//! The map is saved in the authority's directory before any label is written. While every config is of an
//! earlier release, that release can still run, so each call builds the map again and reuses only its random ids.
//! Once a config is converted, the saved map is final. It then also serves a ledger that is restored from before
//! the upgrade.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_admin::{PlannedStore, StoragePlan};
use onesum_fs::ignore_not_found;
use onesum_migrate::{ConversionError, LabelStatus, LedgerSnapshot, MapSources, label_store};
use onesum_quorum::LinkRequest;
use onesum_state::StateError;
use onesum_state::ledger::read_map;
use onesum_storage::{
    ClusterMap, StoreAddress, StoreId, StoreOptions, StoreRecord, StoreSet, TaskSettings,
    VolumeOpener, Zone,
};
use tokio::time::{sleep, timeout};
use url::Url;

use super::aggregators::AggregatorFiles;
use super::writes::{MigrationWrite, WriteReporter};
use super::{MigrationError, MigrationOptions};
use crate::files::{self, Mode};
use crate::ledger_connection::{LedgerConnection, POLL_INTERVAL};
use crate::process::NodeProcess;
use crate::readiness::is_listening;
use crate::{ClusterError, Deployment, Role, layout, manifest};

/// How long the stores of one host may take to start. A slower one counts as unreachable.
const STORE_START_TIMEOUT: Duration = Duration::from_secs(30);

/// What a migration does with the ledger and the stores.
pub(super) enum StorageStep {
    /// It labels the stores of this map, and writes the map to the ledger.
    Migrate(ClusterMap),
    /// The deployment has never run, so its storage is formatted with these stores and settings.
    Format(BTreeMap<StoreId, StoreRecord>, TaskSettings),
    /// The ledger has this map already.
    Keep(ClusterMap),
    /// The ledger is empty, and no config needs a map.
    Skip,
}

impl StorageStep {
    pub fn build_plan(&self, genesis: &LinkRequest) -> Option<StoragePlan> {
        let (stores, settings) = self.get_contents()?;
        let plan_store = |(&name, store): (&StoreId, &StoreRecord)| PlannedStore {
            name,
            address: store.address.clone(),
            zone: store.zone.clone(),
            is_archive: store.is_archive,
        };
        Some(StoragePlan {
            round_seconds: settings.round_seconds,
            retained_rounds: settings.retained_rounds,
            target_member_count: settings.target_member_count,
            max_round_seconds: settings.max_round_seconds,
            genesis: genesis.clone(),
            stores: stores.iter().map(plan_store).collect(),
        })
    }

    fn get_contents(&self) -> Option<(&BTreeMap<StoreId, StoreRecord>, TaskSettings)> {
        match self {
            Self::Migrate(map) | Self::Keep(map) => Some((&map.stores, map.task)),
            Self::Format(stores, settings) => Some((stores, *settings)),
            Self::Skip => None,
        }
    }
}

impl Deployment {
    /// On one host, starts the stopped stores and waits for them. Dropping the result kills them.
    pub(super) async fn start_stores(
        &self,
        program: &Path,
    ) -> Result<Vec<(String, NodeProcess)>, ClusterError> {
        if self.spec.topology.has_separate_hosts() {
            return Ok(Vec::new());
        }
        let mut stores = Vec::new();
        self.start_stopped_nodes(program, Role::Store, &mut stores)?;
        let nodes = manifest::read_manifest(&self.directory)?;
        let wait_for_stores = async {
            for (name, process) in &stores {
                for &address in nodes
                    .iter()
                    .filter(|node| node.name == *name)
                    .flat_map(|node| &node.listen)
                {
                    while !process.has_exited() && !is_listening(address).await {
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
        };
        let _slow_store_is_unreachable = timeout(STORE_START_TIMEOUT, wait_for_stores).await;
        Ok(stores)
    }

    /// Lists the stores of a version 1 ledger, which recorded none.
    pub(super) fn list_version_1_stores(
        &self,
        aggregators: &AggregatorFiles,
    ) -> Result<Vec<StoreAddress>, ClusterError> {
        match (aggregators.earlier_configs.first(), self.read_saved_map()?) {
            (Some(config), _) => Ok(config.stores.clone()),
            (None, Some(map)) => Ok(map
                .stores
                .into_values()
                .map(|store| store.address)
                .collect()),
            (None, None) => Err(self.describe_missing_configs(aggregators)),
        }
    }

    /// Writes nothing.
    pub(super) async fn plan_storage(
        &self,
        connection: &LedgerConnection,
        snapshot: Option<&LedgerSnapshot>,
        aggregators: &AggregatorFiles,
        opener: &VolumeOpener,
        options: &MigrationOptions,
    ) -> Result<StorageStep, ClusterError> {
        let (ledger, saved_map) = (&*connection.ledger, self.read_saved_map()?);
        let sources = MapSources {
            configs: &aggregators.earlier_configs,
            declared_stores: &options.declared_stores,
            pending_map: saved_map.as_ref(),
            ledger_endpoints: &connection.access.ledger.list_endpoints(),
            opener,
            find_zone: &|address| self.find_zone(address),
        };
        let has_sources = !sources.configs.is_empty();
        let step = match (snapshot, &saved_map) {
            (None, _) if !has_sources => StorageStep::Skip,
            (None, _) => {
                // The `init` of releases before 0.3 wrote the replicas' first states.
                if self.trust.has_models.is_some() {
                    self.require_empty_replicas()?;
                }
                let (stores, settings) = sources.plan_first_start(&self.trust.task).await?;
                StorageStep::Format(stores, settings)
            }
            (Some(snapshot), _) if snapshot.is_migrated() => {
                StorageStep::Keep(read_map(ledger).await?.ok_or(StateError::EmptyLedger)?)
            }
            (Some(_), Some(map)) if !has_sources || aggregators.has_converted_config() => {
                StorageStep::Migrate(map.clone())
            }
            (Some(snapshot), _) if has_sources => {
                StorageStep::Migrate(sources.build_map(ledger, snapshot).await?)
            }
            (Some(_), _) => return Err(self.describe_missing_configs(aggregators)),
        };
        for (&id, address) in &options.declared_stores {
            let store = step.get_contents().and_then(|(stores, _)| stores.get(&id));
            if store.is_none_or(|store| store.address != *address) {
                return Err(MigrationError::FinalMap(id).into());
            }
        }
        Ok(step)
    }

    /// Saves `map`, and then labels its stores. Returns the reason for each store that it could not label.
    pub(super) async fn label_stores(
        &self,
        map: &ClusterMap,
        opener: &VolumeOpener,
        writes: &mut WriteReporter<'_>,
    ) -> Result<BTreeMap<StoreId, String>, ClusterError> {
        writes.replace_file(&self.get_saved_map_path(), map.encode(), Mode::Public)?;
        let mut waiting_stores = BTreeMap::new();
        for (&id, store) in &map.stores {
            let (address, label) = (&store.address, map.get_label(store));
            let reason = match label_store(opener, &self.trust.task, id, address, label).await {
                Ok(LabelStatus::Labelled) => {
                    writes.report_write(MigrationWrite::Label(id, address.clone()))?;
                    continue;
                }
                Ok(LabelStatus::Empty) => "it is empty".to_owned(),
                Err(error) => error.to_string(),
            };
            waiting_stores.insert(id, format!("{address}: {reason}"));
        }
        if waiting_stores.len() < map.stores.len() {
            let stores = StoreSet::new(opener.clone(), StoreOptions::default());
            stores.write_map(map).await?;
            writes.report_write(MigrationWrite::MapCopies)?;
        }
        Ok(waiting_stores)
    }

    fn get_saved_map_path(&self) -> PathBuf {
        self.authority_directory.join(layout::MIGRATION_MAP_FILE)
    }

    fn read_saved_map(&self) -> Result<Option<ClusterMap>, ClusterError> {
        let path = self.get_saved_map_path();
        let bytes =
            ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
        let map = bytes.map(|bytes| ClusterMap::decode(&bytes)).transpose();
        map.map_err(|error| ClusterError::from_contents(&path, error))
    }

    fn describe_missing_configs(&self, aggregators: &AggregatorFiles) -> ClusterError {
        let error = match aggregators.paths.is_empty() {
            true => MigrationError::ConfigsMissing(aggregators.absent_paths.clone()),
            false => MigrationError::SavedMapMissing(self.get_saved_map_path()),
        };
        error.into()
    }

    /// A missing mount hides the ledger and the stores of one host together.
    fn require_empty_replicas(&self) -> Result<(), ClusterError> {
        for replica in self.spec.topology.select_nodes(Role::Enclave) {
            let directory = replica
                .resolve_directory(&self.directory)
                .join(layout::DATA_DIRECTORY);
            if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
                return Err(ConversionError::LedgerLost(replica.get_name()).into());
            }
        }
        Ok(())
    }

    /// Returns the zone of the separate host that the URL of a store server names.
    fn find_zone(&self, address: &StoreAddress) -> Option<Zone> {
        let StoreAddress::Server { url } = address else {
            return None;
        };
        let url = Url::parse(url).ok()?;
        let mut nodes =
            (self.spec.topology.nodes.iter()).filter(|node| node.host.is_separate_host());
        let node = nodes.find(|node| {
            (node.host.build_url(node.port, true)).is_ok_and(|own| own.host() == url.host())
        });
        Some(node?.resolve_zone())
    }
}
