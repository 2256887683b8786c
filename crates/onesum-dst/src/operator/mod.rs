//! An operator who runs the commands that the aggregators' messages and the manual ask for.

mod backup;
mod command;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use http::Request;
use onesum_admin::{ActivationOptions, Admin, AdminError, RepairMode, StoreChange};
use onesum_client::Transport;
use onesum_protocol::{DeviceId, Digest, Roster, RoundNumber};
use onesum_storage::{StoreId, Volume, read_maps};
use tokio::time::{sleep, timeout};

pub use self::backup::Backup;
use self::backup::list_restore_sources;
pub use self::command::{repeat_command, repeat_command_with_kill, run_command};
use crate::cluster::{Cluster, DirectTransport, find_store_host};
use crate::network::{HostFault, Rule};
use crate::trace;

const NEW_MEASUREMENT: Digest = Digest([9; 32]);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Aborts each round whose checkpoints are lost. Restores the ledger, replaces a store's disk, installs a trust
/// file, permits a recovery or confirms a reboot if an aggregator asks for that. A seed has too few devices to confirm one.
pub async fn run_operator(cluster: &Arc<Cluster>) -> ! {
    loop {
        sleep(POLL_INTERVAL).await;
        if cluster.rollbacks.includes_ledger()
            && is_command_requested(cluster, &["onesum restore", "onesum activate"]).await
        {
            restore_ledger(cluster).await;
        }
        replace_lost_disks(cluster).await;
        abort_unreadable_rounds(cluster).await;
        for replica in &cluster.replicas {
            // A new host has the replica's keys, but not the record of the recoveries that it permitted.
            if replica.is_permit_missing()
                && has_reply_with(cluster, "v1/status", &["onesum permit"]).await
            {
                replica.grant_missing_permit();
            }
        }
        let confirm = async |admin: &Admin| admin.verify_ledger().await?.confirm_replicas().await;
        if cluster.has_rebooted.load(Ordering::Relaxed)
            && has_reply_with(cluster, "v1/status", &["onesum confirm"]).await
            && run_command(cluster, "confirm", confirm).await.is_ok()
        {
            trace::add_count("reboots confirmed", 1);
        }
        let outdated_host = *cluster.outdated_host.lock();
        if let Some(host) = outdated_host
            && cluster.rollbacks.includes_ledger()
            && is_command_requested(cluster, &["install the current trust file"]).await
        {
            trace::add_count("trust files installed on request", 1);
            *cluster.outdated_host.lock() = None;
            let _restart = (cluster.network).add_rule(Rule::Hosts(HostFault::Crash, vec![host]));
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Waits until an aggregator reports that the task is halted.
pub async fn wait_for_halt(cluster: &Arc<Cluster>) {
    while !is_command_requested(cluster, &["onesum recover"]).await {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns once the command has been acknowledged.
pub async fn revoke_devices(cluster: &Arc<Cluster>, device_ids: &[DeviceId]) {
    repeat_command(cluster, "revoke", async |admin| {
        admin
            .verify_ledger()
            .await?
            .revoke_devices(device_ids)
            .await
    })
    .await;
    cluster.revoked_devices.lock().extend(device_ids);
}

/// Returns once the ledger has the request of `onesum upgrade-enclave`, which the aggregators complete.
pub async fn change_roster(cluster: &Arc<Cluster>) {
    let add_measurement = |roster: &mut Roster| {
        roster.measurements.retain(|&held| held != NEW_MEASUREMENT);
        roster.measurements.push(NEW_MEASUREMENT);
    };
    repeat_command_with_kill(cluster, "upgrade-enclave", async |admin| {
        begin_roster_change(cluster, admin, add_measurement).await
    })
    .await;
}

/// Returns once the ledger's roster is one that `edit` does not change.
pub async fn complete_roster_change(
    cluster: &Arc<Cluster>,
    name: &str,
    edit: impl Fn(&mut Roster),
) {
    repeat_command_with_kill(cluster, name, async |admin| {
        // Another command can replace the pending link.
        while begin_roster_change(cluster, admin, &edit).await? {
            admin.complete_link().await?;
        }
        Ok(())
    })
    .await;
}

/// Returns whether `edit` changes the roster.
async fn begin_roster_change(
    cluster: &Cluster,
    admin: &Admin,
    edit: impl FnOnce(&mut Roster),
) -> Result<bool, AdminError> {
    let (ledger, owner_keys) = (admin.verify_ledger().await?, cluster.list_owner_keys());
    let Some(request) = ledger
        .sign_roster_change(owner_keys.each_ref(), edit)
        .await?
    else {
        return Ok(false);
    };
    cluster.permit_link(&request);
    ledger.begin_roster_change(&request).await.map(|()| true)
}

/// Closes `round` before its deadline if it is open.
pub async fn close_round(cluster: &Arc<Cluster>, round: RoundNumber) -> Result<(), AdminError> {
    cluster.timeline.lock().permit_early_close(round);
    run_command(cluster, &format!("close {round}"), async |admin| {
        admin.verify_ledger().await?.close_round(round).await
    })
    .await
}

/// Formats the empty disk of store `id`.
pub async fn format_store(admin: &Admin, id: StoreId) -> Result<(), AdminError> {
    let change = StoreChange {
        is_formatted: true,
        ..StoreChange::default()
    };
    let ledger = admin.verify_ledger().await?;
    ledger.set_store(id, change).await.map(drop)
}

/// Returns once `onesum repair` has found every copy of every blob.
pub async fn repair_stores(cluster: &Arc<Cluster>) {
    let repair = async |admin: &Admin| {
        let ledger = admin.verify_ledger().await?;
        ledger.repair_stores(RepairMode::List).await
    };
    while !(repeat_command(cluster, "repair", &repair).await).is_complete() {
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether an aggregator's status names the command for the disk of store `id`.
pub async fn is_disk_reported(cluster: &Arc<Cluster>, id: StoreId) -> bool {
    has_reply_with(cluster, "v1/status", &[&format!("`onesum set-store {id}`")]).await
}

/// Empties and formats each disk that a fault has left without its store's label, once an aggregator reports it.
async fn replace_lost_disks(cluster: &Arc<Cluster>) {
    let Some(head) = cluster.read_ledger().read_head().await else {
        return;
    };
    for &id in head.map.value.stores.keys() {
        let Ok(_guard) = cluster.store_maintenance.try_lock() else {
            return;
        };
        let (map, store) = (&head.map.value, &head.map.value.stores[&id]);
        let disk = &cluster.stores[find_store_host(&store.address)];
        if disk.read_label().await.ok().flatten() == Some(map.get_label(store))
            || !is_disk_reported(cluster, id).await
        {
            continue;
        }
        let replace_disk = async |admin: &Admin| {
            // A restored ledger may have had an outdated map.
            if admin
                .verify_ledger()
                .await?
                .fetch_map()
                .await?
                .stores
                .get(&id)
                != Some(store)
            {
                return Ok(());
            }
            if let Err(AdminError::VolumeInUse { .. }) = format_store(admin, id).await {
                disk.clear();
            }
            format_store(admin, id).await?;
            trace::add_count("lost disks replaced on request", 1);
            Ok(())
        };
        let _repeated =
            run_command(cluster, &format!("set-store {id} --format"), replace_disk).await;
    }
}

async fn abort_unreadable_rounds(cluster: &Arc<Cluster>) {
    let Some(head) = cluster.read_ledger().read_head().await else {
        return;
    };
    let closed_rounds = (head.pending_round().0..head.open_round().0).map(RoundNumber);
    for round in closed_rounds.filter(|&round| cluster.rollbacks.may_need_abort_command(round)) {
        let abort = async |admin: &Admin| admin.verify_ledger().await?.abort_round(round).await;
        let _repeated = run_command(cluster, &format!("abort {round}"), abort).await;
    }
}

/// Whether an aggregator that is not ready names one of `commands` as the remedy.
async fn is_command_requested(cluster: &Arc<Cluster>, commands: &[&str]) -> bool {
    has_reply_with(cluster, "readyz", commands).await
}

/// Whether any aggregator's reply to `GET path` contains one of `texts`.
async fn has_reply_with(cluster: &Arc<Cluster>, path: &str, texts: &[&str]) -> bool {
    let fetch_reason = async |url: &url::Url| {
        let request = Request::get(format!("{url}{path}")).body(None).ok()?;
        let response = DirectTransport(cluster.clone()).send(request).await.ok()?;
        response.into_body().try_next().await.ok()?
    };
    for url in cluster.urls.iter() {
        if let Ok(Some(reason)) = timeout(POLL_INTERVAL, fetch_reason(url)).await
            && (texts.iter()).any(|text| String::from_utf8_lossy(&reason).contains(text))
        {
            return true;
        }
    }
    false
}

/// Runs `restore` without a backup, and then `activate` if that asks for it.
async fn restore_ledger(cluster: &Arc<Cluster>) {
    let restore = async |admin: &Admin| admin.restore(list_restore_sources(cluster).await).await;
    let replaced_id = match run_command(cluster, "restore", restore).await {
        Ok(report) => report.replaced_ledger_id,
        Err(AdminError::StoresNotRestored {
            replaced_ledger_id, ..
        }) => replaced_ledger_id,
        Err(AdminError::MapMissing(_)) if !has_any_map(cluster).await => {
            cluster.stores.iter().for_each(|disk| disk.clear());
            return cluster.format_storage().await;
        }
        Err(_) => None,
    };
    let Some(replaced_id) = replaced_id else {
        return;
    };
    let options = ActivationOptions {
        accepts_lost_revocations: true,
        accepts_lost_map: cluster.rollbacks.includes_stores(),
        revoked_devices: cluster.revoked_devices.lock().clone(),
    };
    let activate = async |admin: &Admin| admin.activate(&replaced_id, options).await;
    if let Ok(true) = run_command(cluster, "activate", activate).await {
        trace::add_count("ledgers activated", 1);
    }
}

async fn has_any_map(cluster: &Cluster) -> bool {
    for disk in &cluster.stores {
        if read_maps(disk).await.is_ok_and(|maps| !maps.is_empty()) {
            return true;
        }
    }
    false
}
