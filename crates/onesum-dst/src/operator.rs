//! The commands that the manual asks of an operator after a restore.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use http::Request;
use onesum_admin::LostRevocations;
use onesum_client::Transport;
use onesum_protocol::{DeviceId, RoundNumber};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, DirectTransport, connect_ledger_admin};
use crate::network::{HostFault, Rule};
use crate::trace;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Aborts each round whose checkpoints are lost, and adopts the ledger or confirms a reboot if an aggregator
/// asks for that. A seed has too few devices to confirm one.
pub async fn run_operator(cluster: &Arc<Cluster>) -> ! {
    loop {
        sleep(POLL_INTERVAL).await;
        abort_unreadable_rounds(cluster).await;
        if cluster.rollbacks.includes_ledger()
            && is_command_requested(cluster, "onesum restore").await
        {
            adopt_ledger(cluster).await;
        }
        if cluster.has_rebooted.load(Ordering::Relaxed)
            && has_reply_with(cluster, "v1/status", "onesum confirm").await
            && connect_ledger_admin(cluster)
                .confirm_replicas()
                .await
                .is_ok()
        {
            trace::add_count("reboots confirmed", 1);
        }
        let outdated_host = *cluster.outdated_host.lock();
        if let Some(host) = outdated_host
            && cluster.rollbacks.includes_ledger()
            && is_command_requested(cluster, "install the current trust file").await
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
    while !is_command_requested(cluster, "onesum recover").await {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns once the command has been acknowledged.
pub async fn revoke_devices(cluster: &Arc<Cluster>, device_ids: &[DeviceId]) {
    while (connect_ledger_admin(cluster)
        .revoke_devices(device_ids)
        .await)
        .is_err()
    {
        sleep(POLL_INTERVAL).await;
    }
    trace::record_event("the operator has revoked devices");
    cluster.revoked_devices.lock().extend(device_ids);
}

async fn abort_unreadable_rounds(cluster: &Cluster) {
    let closed_rounds = (cluster.get_first_round().0..cluster.get_last_round().0).map(RoundNumber);
    for round in closed_rounds.filter(|&round| cluster.rollbacks.may_need_abort_command(round)) {
        // The command is refused once the round has an outcome.
        if cluster.get_admin().abort_round(round).await.is_ok() {
            trace::record_event(format_args!("the operator permits aborting round {round}"));
        }
    }
}

/// Whether an aggregator that is not ready names `command` as the remedy.
async fn is_command_requested(cluster: &Arc<Cluster>, command: &str) -> bool {
    has_reply_with(cluster, "readyz", command).await
}

/// Whether any aggregator's reply to `GET path` contains `text`.
async fn has_reply_with(cluster: &Arc<Cluster>, path: &str, text: &str) -> bool {
    let fetch_reason = async |url: &url::Url| {
        let request = Request::get(format!("{url}{path}")).body(None).ok()?;
        let response = DirectTransport(cluster.clone()).send(request).await.ok()?;
        response.into_body().try_next().await.ok()?
    };
    for url in cluster.urls.iter() {
        if let Ok(Some(reason)) = timeout(POLL_INTERVAL, fetch_reason(url)).await
            && String::from_utf8_lossy(&reason).contains(text)
        {
            return true;
        }
    }
    false
}

/// There is no backup, so the operator first repeats the revocations.
async fn adopt_ledger(cluster: &Arc<Cluster>) {
    let admin = connect_ledger_admin(cluster);
    let revoked_devices = cluster.revoked_devices.lock().clone();
    if !revoked_devices.is_empty() {
        let _unconfirmed = admin.revoke_devices(&revoked_devices).await;
    }
    let duration = cluster.plan.round_duration;
    if let Ok(true) = admin.adopt_ledger(duration, LostRevocations::Accept).await {
        trace::record_event("the operator has adopted the ledger");
        trace::add_count("ledgers adopted", 1);
    }
}
