//! The operator's commands on a test cluster.

use std::path::Path;

use onesum_admin::{
    ActivationOptions, Admin, AdminError, NewStore, RestoreOptions, StoreChange, VerifiedLedger,
};
use onesum_protocol::{Outcome, REPLICA_COUNT, RoundNumber};
use onesum_state::Dependencies;
use onesum_storage::StoreId;
use onesum_storage::testing::{FaultInjector, MemoryLedger};
use onesum_testing::wait_for_value;

use super::harness::Cluster;

impl Cluster {
    pub fn connect_admin(&self) -> Admin {
        self.connect_admin_on(self.open_dependencies(&FaultInjector::new()))
    }

    pub fn connect_admin_on(&self, dependencies: Dependencies) -> Admin {
        Admin::new(
            dependencies,
            self.trust().clone(),
            self.settings.receipt_key.clone(),
        )
    }

    pub async fn verify_ledger(&self) -> VerifiedLedger<'static> {
        self.verify_ledger_on(self.open_dependencies(&FaultInjector::new()))
            .await
    }

    /// It leaks the connection that the result borrows.
    pub async fn verify_ledger_on(&self, dependencies: Dependencies) -> VerifiedLedger<'static> {
        let admin = Box::leak(Box::new(self.connect_admin_on(dependencies)));
        admin.verify_ledger().await.unwrap()
    }

    /// Runs `onesum restore`, and the `onesum activate` that it prints. Returns whether it printed one.
    pub async fn restore_and_activate(&self, backup: Option<&Path>) -> Result<bool, AdminError> {
        let report = self
            .connect_admin()
            .restore(self.build_restore_options(backup))
            .await?;
        match report.replaced_ledger_id {
            Some(id) => {
                (self
                    .connect_admin()
                    .activate(&id, ActivationOptions::default()))
                .await
            }
            None => Ok(false),
        }
    }

    pub fn build_restore_options(&self, backup: Option<&Path>) -> RestoreOptions {
        let addresses =
            (0..self.stores.len()).map(|index| format!("blobs/{index}").parse().unwrap());
        RestoreOptions {
            backup: backup.map(Path::to_owned),
            store_addresses: addresses.collect(),
        }
    }

    /// Empties the ledger, and restores it without a backup.
    pub async fn replace_ledger(&self) {
        self.ledger.restore_snapshot(&MemoryLedger::new());
        self.restore_and_activate(None).await.unwrap();
    }

    /// Gives the store with `index` an empty disk, and runs `onesum set-store --format`.
    pub async fn replace_disk(&self, index: usize) {
        self.stores[index].clear();
        self.format_store(index).await;
    }

    pub async fn format_store(&self, index: usize) {
        let change = StoreChange {
            address: None,
            zone: None,
            is_formatted: true,
        };
        (self
            .verify_ledger()
            .await
            .set_store(StoreId(index as u16), change)
            .await)
            .unwrap();
    }

    pub async fn add_store(&self, address: &str, zone: &str) -> StoreId {
        (self
            .verify_ledger()
            .await
            .add_store(describe_new_store(address, zone))
            .await)
            .unwrap()
    }

    /// Begins the next epoch after the replicas' last outcome. They keep their marks.
    pub async fn recover_task(&mut self) {
        let last = self.enclave.connect().fetch_last_outcome().await.unwrap();
        self.begin_epoch(last.as_ref().map(|last| &last.statement))
            .await;
    }

    pub async fn begin_epoch(&mut self, last_outcome: Option<&Outcome>) {
        let admin = self.connect_admin();
        let enclave = &mut self.enclave;
        let epoch = enclave.fixture.trust.task.recovery_count() + 1;
        enclave.fixture =
            (enclave.fixture).recover(last_outcome, RoundNumber(epoch * 1_000_000 + 1));
        enclave.permit_epoch();
        let (task, quorum) = (&enclave.fixture.trust.task, enclave.connect());
        quorum.generate_ratchet().await.unwrap();
        wait_for_value(async || quorum.fetch_replica_states(REPLICA_COUNT).await.ok()).await;
        let map = admin.begin_recovery(None, &task.to_chain()).await.unwrap();
        self.settings.trust.task = task.clone();
        for &id in map.stores.keys() {
            self.connect_admin().adopt_store(id, None).await.unwrap();
        }
    }

    pub async fn abort_round(&self, round: u64) -> Result<(), AdminError> {
        self.verify_ledger()
            .await
            .abort_round(RoundNumber(round))
            .await
    }
}

pub fn describe_new_store(address: &str, zone: &str) -> NewStore {
    NewStore {
        address: address.parse().unwrap(),
        zone: Some(zone.parse().unwrap()),
        expected_id: None,
        local_volume: None,
    }
}
