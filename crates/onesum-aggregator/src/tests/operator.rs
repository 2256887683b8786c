//! The operator's commands on a test cluster.

use std::path::Path;

use onesum_admin::{
    ActivationOptions, Admin, AdminError, NewStore, RestoreOptions, StoreChange, VerifiedLedger,
};
use onesum_protocol::{OWNER_THRESHOLD, RoundNumber, Signed, SigningKey};
use onesum_quorum::{LedgerMark, LinkRequest};
use onesum_state::Dependencies;
use onesum_storage::StoreId;
use onesum_storage::testing::{FaultInjector, MemoryLedger};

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

    pub fn get_owner_keys(&self) -> [&SigningKey; OWNER_THRESHOLD] {
        let owner_keys = &self.enclave.fixture.owner_keys;
        [&owner_keys[2], &owner_keys[0]]
    }

    /// Runs `onesum recover` up to the permits, which it leaves to the caller.
    pub async fn begin_recovery(&mut self, absent_indexes: &[u8]) -> LinkRequest {
        let admin = self.connect_admin();
        let inspection = admin.inspect_replicas().await.unwrap();
        let search = admin.read_stored_states(&inspection, absent_indexes, &[], &|_| None, None);
        let records = onesum_admin::OwnerRecords {
            states: search.await.unwrap(),
            request: self.recovery_request.clone(),
            ..Default::default()
        };
        let search = admin.find_later_map(&inspection, absent_indexes, &[], &|_| None);
        let later_map = search.await.unwrap();
        let signing =
            admin.sign_recovery(self.get_owner_keys(), &records, &inspection, absent_indexes);
        let request = signing.await.unwrap();
        for &id in admin
            .begin_recovery(&request, later_map.as_ref())
            .await
            .unwrap()
            .stores
            .keys()
        {
            admin.adopt_store(id, None).await.unwrap();
        }
        self.recovery_request.insert(request).clone()
    }

    /// Runs all of `onesum recover`. The replicas keep their marks.
    pub async fn recover_task(&mut self) {
        let request = self.begin_recovery(&[]).await;
        self.enclave.permit_link(&request);
        let task = self.connect_admin().complete_link().await.unwrap().task;
        self.enclave.fixture.trust.task = task.clone();
        self.settings.trust.task = task;
    }

    /// Lists the replicas' marks, whichever chain they hold.
    pub async fn list_ledger_marks(&self) -> Vec<Option<Signed<LedgerMark>>> {
        let inspection = self.connect_admin().inspect_replicas().await.unwrap();
        Vec::from_iter(
            inspection
                .list_records()
                .map(|(_, records)| records.ledger_mark.clone()),
        )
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
