//! A deployment without aggregators.

use std::sync::Arc;
use std::time::Duration;

use onesum_admin::{
    ActivationOptions, Admin, AdminError, NewStore, PlannedStore, RestoreOptions, RestoreReport,
    StoragePlan, StoreChange,
};
use onesum_quorum::testing::TestReplicas;
use onesum_quorum::{LinkRequest, Quorum, ReplicaLink};
use onesum_state::Dependencies;
use onesum_state::recovery::{LedgerSummary, MarkedMap};
use onesum_storage::testing::{FaultInjector, MemoryBackend, MemoryLedger, MemoryVolumes};
use onesum_storage::{
    Backend, BlobName, BlobStore, ClusterId, ClusterMap, StoreAddress, StoreId, StoreOptions,
    StoreSet, Volume, VolumeLabel, VolumeOpener,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub struct Deployment {
    pub ledger: Arc<MemoryLedger>,
    pub endpoint: &'static str,
    pub volumes: MemoryVolumes,
    pub enclave: TestReplicas,
}

pub fn build_address(name: impl ToString) -> StoreAddress {
    format!("disk-{}", name.to_string()).parse().unwrap()
}

/// Stores 0 to 2 are the archive, and store 3 is outside it.
pub fn build_plan() -> StoragePlan {
    let build_store = |index| PlannedStore {
        name: StoreId(index),
        address: build_address(index),
        zone: StoreId(index).into(),
        is_archive: index < 3,
    };
    StoragePlan {
        target_member_count: None,
        max_round_seconds: None,
        round_seconds: 60,
        retained_rounds: 100,
        genesis: TestReplicas::without_genesis(4, |parameters| parameters.dimension = 1)
            .sign_genesis(),
        stores: (0..4).map(build_store).collect(),
    }
}

pub fn build_new_store(name: &str) -> NewStore {
    NewStore {
        address: build_address(name),
        zone: None,
        expected_id: None,
        local_volume: None,
    }
}

pub fn build_move(name: impl ToString) -> StoreChange {
    StoreChange {
        address: Some(build_address(name)),
        ..StoreChange::default()
    }
}

pub fn build_format() -> StoreChange {
    StoreChange {
        is_formatted: true,
        ..StoreChange::default()
    }
}

pub fn build_restore_options() -> RestoreOptions {
    RestoreOptions {
        backup: None,
        store_addresses: (0..4).map(build_address).collect(),
    }
}

impl Deployment {
    pub fn new() -> Self {
        Self {
            ledger: Arc::default(),
            endpoint: "https://etcd/",
            volumes: MemoryVolumes::new(),
            enclave: TestReplicas::new(1),
        }
    }

    /// Formats the storage, and has the replicas record it.
    pub async fn start() -> Self {
        let deployment = Self::new();
        let admin = deployment.connect();
        admin
            .format(&build_plan(), ClusterId([1; 16]))
            .await
            .unwrap();
        let ledger = admin.verify_ledger().await.unwrap();
        ledger.configure(Default::default()).await.unwrap();
        deployment
    }

    /// Returns the connection of a new process.
    pub fn connect(&self) -> Admin {
        self.connect_through(&FaultInjector::new(), self.enclave.to_links())
    }

    pub fn connect_through(
        &self,
        faults: &FaultInjector,
        links: Vec<Arc<dyn ReplicaLink>>,
    ) -> Admin {
        let (volumes, volume_faults) = (self.volumes.clone(), faults.clone());
        let opener = VolumeOpener::from_fn(move |address| {
            Ok(volume_faults.wrap_volume(Arc::new(volumes.get(address))))
        });
        let fixture = &self.enclave.fixture;
        let trust = fixture.without_genesis().trust;
        let dependencies = Dependencies::new(
            faults.wrap_ledger(self.ledger.clone()),
            vec![self.endpoint.into()],
            StoreSet::new(opener, StoreOptions::default()),
            Quorum::with_links(trust.clone(), links),
            StdRng::seed_from_u64(0),
            Arc::new(Duration::default),
        );
        Admin::new(dependencies, trust, fixture.receipt_key.clone())
    }

    pub fn get_disk(&self, name: impl ToString) -> MemoryBackend {
        self.volumes.get(&build_address(name))
    }

    /// Returns a disk's label and the names of its blobs.
    pub async fn read_disk(&self, name: impl ToString) -> (Option<VolumeLabel>, Vec<BlobName>) {
        let disk = self.get_disk(name);
        (
            disk.read_label().await.unwrap(),
            disk.list("").await.unwrap(),
        )
    }

    /// Replaces the ledger by an empty one with another id.
    pub fn lose_ledger(&mut self) {
        self.ledger = Arc::new(self.ledger.create_snapshot());
        self.ledger.restore_snapshot(&MemoryLedger::new());
    }

    pub async fn open_blobs(&self) -> BlobStore {
        let map = self.connect().read_map().await.unwrap();
        BlobStore::new(
            StoreSet::open(&map, self.volumes.opener(), StoreOptions::default()).unwrap(),
        )
    }

    pub async fn set_store(
        &self,
        index: u16,
        change: StoreChange,
    ) -> Result<ClusterMap, AdminError> {
        let admin = self.connect();
        admin
            .verify_ledger()
            .await?
            .set_store(StoreId(index), change)
            .await
    }

    /// Signs a recovery, and permits it at every replica.
    pub async fn permit_recovery(&self) -> LinkRequest {
        let (admin, owner_keys) = (self.connect(), &self.enclave.fixture.owner_keys);
        let inspection = admin.inspect_replicas().await.unwrap();
        let search = admin.read_stored_states(&inspection, &[], &[], &|_| None, None);
        let records = onesum_admin::OwnerRecords {
            states: search.await.unwrap(),
            ..Default::default()
        };
        let signing =
            admin.sign_recovery([&owner_keys[0], &owner_keys[1]], &records, &inspection, &[]);
        let request = signing.await.unwrap();
        self.enclave.permit_link(&request);
        request
    }

    /// Runs `onesum recover`, and returns the new map.
    pub async fn recover(&self) -> ClusterMap {
        let (admin, request) = (self.connect(), self.permit_recovery().await);
        let inspection = admin.inspect_replicas().await.unwrap();
        let search = admin.find_later_map(&inspection, &[], &[], &|_| None);
        let later_map = search.await.unwrap();
        let map = admin
            .begin_recovery(&request, later_map.as_ref())
            .await
            .unwrap();
        for &id in map.stores.keys() {
            admin.adopt_store(id, None).await.unwrap();
        }
        admin.complete_link().await.unwrap();
        map
    }

    /// Restores without a backup.
    pub async fn restore(&self) -> Result<RestoreReport, AdminError> {
        self.connect().restore(build_restore_options()).await
    }

    /// Activates the ledger with the id that `report` names.
    pub async fn activate(
        &self,
        report: &RestoreReport,
        options: ActivationOptions,
    ) -> Result<bool, AdminError> {
        let replaced_id = report.replaced_ledger_id.as_ref().unwrap();
        self.connect().activate(replaced_id, options).await
    }

    /// Returns the map, after checking that the ledger, three replicas and every store agree on it.
    pub async fn read_agreed_map(&self) -> ClusterMap {
        let map = self.connect().read_map().await.unwrap();
        let states = Quorum::with_links(
            self.connect().read_trust().await.unwrap(),
            self.enclave.to_links(),
        )
        .probe_replicas()
        .await;
        let marks = states
            .into_iter()
            .filter_map(|state| state.ok()?.ledger_mark);
        let summaries = marks.map(|mark| LedgerSummary::decode(&mark.statement.content).unwrap());
        let holders = summaries.filter(|marked| marked.map == MarkedMap::new(&map));
        assert!(holders.count() >= 3, "{map:?}");
        let blobs = self.open_blobs().await;
        assert_eq!(blobs.stores().check_labels().await, []);
        assert_eq!(
            blobs.stores().find_map(map.compute_digest()).await.unwrap(),
            map
        );
        self.connect().verify_ledger().await.unwrap();
        map
    }
}
