//! `onesum recover --backup`: continues a deployment whose separate hosts have all lost their disks.

use std::path::Path;

use onesum_admin::{Admin, AdminError, BackupManifest, RestoreOptions, RestoreReport, StoreChange};
use onesum_quorum::LinkRequest;
use onesum_state::ledger::{Head, LedgerTrust};
use onesum_storage::{ClusterId, ClusterMap, Ledger};

use crate::owners::read_request;
use crate::storage_plan::build_storage_plan;
use crate::{ClusterError, Deployment, RecoveryOptions, RecoveryReport, Role, layout};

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
        let manifest = BackupManifest::read_from(backup, &self.trust.task)?;
        // `onesum remove-store` does not change the deployment file. A store that is newer than the backup stays,
        // unless it is declared lost.
        let mut spec = self.spec.clone();
        spec.topology.nodes.retain(|node| {
            let id = node.get_store_id();
            let is_removed =
                |map: &ClusterMap| id < map.next_store_id && !map.stores.contains_key(&id);
            let is_omitted = options.lost_store_ids.contains(&id)
                || manifest.map.as_ref().is_some_and(is_removed);
            node.role != Role::Store || !is_omitted
        });
        // The new map has none of the lost stores.
        let mut options = options.clone();
        (options.lost_store_ids).retain(|id| {
            !(self.spec.topology.select_nodes(Role::Store)).any(|node| node.get_store_id() == *id)
        });
        let plan = build_storage_plan(
            &spec,
            &read_request(&self.authority_directory.join(layout::GENESIS_FILE))?,
        )?;
        let addresses = Vec::from_iter(plan.stores.iter().map(|store| store.address.clone()));
        let connection = self.connect_ledger(program).await?;
        let access = &connection.access;
        // A ledger or a store with other contents fails here, unless an earlier call has formatted it.
        let cluster_id = ClusterId::generate(&mut rand::rng());
        match Admin::create(access).await?.format(&plan, cluster_id).await {
            Ok(_) | Err(AdminError::OtherMap) => {}
            Err(error @ AdminError::Label { id, .. }) => {
                tracing::warn!("if {id} was removed, repeat the command with --without-store {id}");
                return Err(error.into());
            }
            Err(error) => return Err(error.into()),
        }
        let restore_backup = async || {
            let options = RestoreOptions {
                backup: Some(backup.to_owned()),
                store_addresses: addresses.clone(),
            };
            Admin::create(access).await?.restore(options).await
        };
        let begun = (self.find_begun_recovery(&*connection.ledger, &manifest)).await?;
        match restore_backup().await {
            // The recovery has given the map a cluster id that the stores get only afterwards.
            Err(AdminError::StoresNotRestored { .. }) if begun.is_some() => {}
            result => drop(result?),
        }
        let admin = Admin::connect(access).await?;
        let trust = admin.read_trust().await?;
        let is_recovered =
            !options.is_forced && begun.is_some_and(|request| request.is_in_chain(&trust));
        if is_recovered {
            activate_recovered_ledger(&admin).await?;
        }
        let is_complete = is_recovered && admin.verify_ledger().await.is_ok();
        let mut report = match is_complete {
            true => RecoveryReport {
                task: trust.task,
                excluded_stores: (admin.read_map().await?.stores.iter())
                    .map(|(id, store)| (*id, store.address.clone()))
                    .collect(),
            },
            false => self.recover(program, &options, request_permits).await?,
        };
        activate_recovered_ledger(&Admin::connect(access).await?).await?;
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

    /// Returns the authority's last recovery, if the ledger has it as a pending or complete link, and was formatted
    /// after the backup with `manifest`. An earlier call has then finished the first restore.
    async fn find_begun_recovery(
        &self,
        ledger: &dyn Ledger,
        manifest: &BackupManifest,
    ) -> Result<Option<LinkRequest>, ClusterError> {
        let path = self.authority_directory.join(layout::RECOVERY_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let request = read_request(&path)?;
        let head = Head::read_required(ledger, &LedgerTrust::new(self.trust.clone())).await?;
        let list_volumes =
            |map: &ClusterMap| Vec::from_iter(map.stores.values().map(|store| store.volume_id));
        let saved_volumes = manifest.map.as_ref().map(list_volumes).unwrap_or_default();
        let is_rebuilt =
            (list_volumes(&head.map.value).iter()).all(|id| !saved_volumes.contains(id));
        let is_later = (manifest.epochs.links().iter())
            .all(|signed| signed.link.proposal != request.to_proposal());
        let has_begun =
            head.links.pending.as_ref() == Some(&request) || request.is_in_chain(&head.trust);
        Ok((has_begun && is_later && is_rebuilt).then_some(request))
    }
}

/// Fails with the remedy if surviving replicas have recorded revocations that the backup lacks. It accepts no loss.
async fn activate_recovered_ledger(admin: &Admin) -> Result<(), ClusterError> {
    if admin.find_loss_before_recovery().await.is_none() {
        return Ok(());
    }
    let ledger_id = admin.read_map().await?.ledger_id;
    match admin.activate(&ledger_id, Default::default()).await {
        Err(AdminError::RevocationsLost(lost_count)) => Err(ClusterError::BackupLacksRevocations {
            lost_count,
            ledger_id,
        }),
        result => Ok(result.map(drop)?),
    }
}
