//! `onesum recover --backup`: continues a deployment whose separate hosts have all lost their disks.

use std::path::Path;

use onesum_admin::{Admin, AdminError, RestoreOptions, RestoreReport, StoreChange};
use onesum_storage::ClusterId;

use crate::owners::read_request;
use crate::storage_plan::build_storage_plan;
use crate::{ClusterError, Deployment, RecoveryOptions, RecoveryReport, layout};

impl Deployment {
    /// Formats the empty storage, restores `backup`, and [recovers](Self::recover). The first restore gives the
    /// recovery its base, and the second adds what needs the replicas. The call can be repeated after a failure.
    pub async fn recover_from_backup(
        &self,
        backup: &Path,
        program: &Path,
        options: &RecoveryOptions,
        request_permits: impl FnOnce(&Path),
    ) -> Result<(RecoveryReport, RestoreReport), ClusterError> {
        self.require_current_release()?;
        if !self.spec.topology.has_separate_hosts() {
            let reason = "--backup needs separate hosts; on one host, run `onesum restore` before and after the recovery";
            return Err(ClusterError::InvalidOption(reason.to_owned()));
        }
        self.read_owner_keys(&options.owner_key_files)?;
        let plan = build_storage_plan(
            &self.spec,
            &read_request(&self.authority_directory.join(layout::GENESIS_FILE))?,
        )?;
        let addresses = Vec::from_iter(plan.stores.iter().map(|store| store.address.clone()));
        let connection = self.connect_ledger(program).await?;
        let access = &connection.access;
        // A ledger or a store with other contents fails here, unless an earlier call has formatted it.
        let cluster_id = ClusterId::generate(&mut rand::rng());
        match Admin::create(access).await?.format(&plan, cluster_id).await {
            Ok(_) | Err(AdminError::OtherMap) => {}
            Err(error) => return Err(error.into()),
        }
        let restore_backup = async || {
            let options = RestoreOptions {
                backup: Some(backup.to_owned()),
                store_addresses: addresses.clone(),
            };
            Admin::create(access).await?.restore(options).await
        };
        restore_backup().await?;
        let mut report = self.recover(program, options, request_permits).await?;
        for (id, address) in
            (report.excluded_stores).extract_if(.., |(_, address)| addresses.contains(address))
        {
            let change = StoreChange {
                address: Some(address),
                ..StoreChange::default()
            };
            Admin::connect(access)
                .await?
                .verify_ledger()
                .await?
                .set_store(id, change)
                .await?;
        }
        Ok((report, restore_backup().await?))
    }
}
