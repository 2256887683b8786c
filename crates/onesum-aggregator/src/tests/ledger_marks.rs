//! What the replicas hold about the ledger: under unknown keys, about a ledger in use, and in bulk.

use onesum_protocol::{AbortReason, DeviceId, ModelDigest, RoundNumber, SigningKey};
use onesum_storage::testing::{CallKind, Fault, MemoryLedger};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_until_async;

use super::halts::wait_for_reason;
use super::harness::{Cluster, crash};
use crate::ledger::Head;
use crate::models::MAX_LEAD_ROUND_COUNT;
use crate::{AggregatorError, LostRevocations, Settings};

/// Activates a new receipt key, and returns the settings of a host that has missed that.
fn rotate_receipt_key(cluster: &mut Cluster) -> Settings {
    let old_settings = cluster.settings.clone();
    let settings = &mut cluster.settings;
    settings.receipt_key = SigningKey::generate();
    (settings.trust.receipt_keys).push(settings.receipt_key.public_key());
    old_settings
}

async fn adopt_ledger(cluster: &Cluster) -> Result<bool, AggregatorError> {
    let admin = cluster.connect_ledger_admin();
    (admin.adopt_ledger(cluster.settings.round_duration, LostRevocations::Refuse)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_receipt_under_an_unknown_key_aborts_its_round() {
    let mut cluster = Cluster::new(1);
    let old_settings = rotate_receipt_key(&mut cluster);
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.fill_round(&node, 1).await;
    crash(node).await;

    cluster.ledger.restore_snapshot(&snapshot);
    cluster.settings = old_settings;
    let node = cluster.start_node().await;
    assert_eq!(cluster.read_head().await.open_round(), RoundNumber(2));
    (cluster.assert_aborted(&node, 1, AbortReason::StorageLost)).await;
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_receipt_under_a_retired_key_aborts_its_round() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.fill_round(&node, 1).await;
    crash(node).await;
    // A mark has room for fewer keys.
    for _ in 0..10 {
        rotate_receipt_key(&mut cluster);
        cluster.settings.trust.receipt_keys = vec![cluster.settings.receipt_key.public_key()];
        crash(cluster.start_node().await).await;
    }

    cluster.ledger.restore_snapshot(&snapshot);
    let node = cluster.start_node().await;
    assert_eq!(cluster.read_head().await.open_round(), RoundNumber(2));
    (cluster.assert_aborted(&node, 1, AbortReason::StorageLost)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_revocation_under_an_unknown_key_keeps_the_node_unready() {
    let mut cluster = Cluster::new(1);
    let old_settings = rotate_receipt_key(&mut cluster);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    let admin = cluster.connect_ledger_admin();
    admin.revoke_devices(&[DeviceId([1; 16])]).await.unwrap();

    cluster.ledger.restore_snapshot(&snapshot);
    let new_settings = std::mem::replace(&mut cluster.settings, old_settings);
    let new_key = new_settings.receipt_key.public_key().to_string();
    wait_for_reason(&cluster.spawn_node().await, &new_key).await;
    let error = adopt_ledger(&cluster).await.unwrap_err();
    assert!(error.to_string().contains(&new_key), "{error}");

    cluster.settings = new_settings;
    wait_for_reason(&cluster.spawn_node().await, "lost 1 revoke command").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn evidence_under_an_unknown_key_does_not_stop_an_intact_ledger() {
    let mut cluster = Cluster::new(1);
    let old_settings = rotate_receipt_key(&mut cluster);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;

    cluster.settings = old_settings;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_permitted_model_assignment_returns_to_a_restored_or_new_ledger() {
    let mut cluster = Cluster::with_models(1);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    let model_count = MAX_LEAD_ROUND_COUNT + 1;
    for round in (1..=model_count).map(RoundNumber) {
        let put = Head::put_model(Transaction::new(), round, ModelDigest([1; 32]));
        let _ = cluster.ledger.commit(put).await.unwrap();
    }
    assert!(!adopt_ledger(&cluster).await.unwrap());

    cluster.ledger.restore_snapshot(&snapshot);
    assert!(!adopt_ledger(&cluster).await.unwrap());
    assert_eq!(cluster.read_head().await.models.len() as u64, model_count);
    cluster.ledger = MemoryLedger::new().create_snapshot();
    assert!(adopt_ledger(&cluster).await.unwrap());
    assert_eq!(cluster.read_head().await.models.len() as u64, model_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_ledger_is_not_adopted_while_an_aggregator_uses_the_marked_one() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let live_ledger = std::mem::replace(&mut cluster.ledger, MemoryLedger::new().create_snapshot());
    let error = adopt_ledger(&cluster).await.unwrap_err();
    assert!(error.to_string().contains("another ledger"), "{error}");

    cluster.ledger = live_ledger;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoke_command_without_devices_is_not_lost_with_the_ledger() {
    let cluster = Cluster::new(1);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    (cluster.connect_ledger_admin().revoke_devices(&[]).await).unwrap();
    cluster.ledger.restore_snapshot(&snapshot);
    assert!(!adopt_ledger(&cluster).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn another_ledger_is_not_adopted_while_an_aggregator_is_starting_on_the_marked_one() {
    let mut cluster = Cluster::new(1);
    let replicas = cluster.enclave.replicas.clone();
    replicas.iter().for_each(|replica| replica.set_paused(true));
    let node = cluster.spawn_node().await;
    let _fault = (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::ListBlobs, "outcomes/")
    });
    replicas
        .iter()
        .for_each(|replica| replica.set_paused(false));
    let probe = node.state.upgrade().unwrap().replica_probe.clone();
    // The second report follows the start's own write of the marks.
    for _ in 0..2 {
        wait_until_async("three replicas hold a mark", async || {
            let report = probe.wait_for_report(probe.get_report().as_ref()).await;
            let states = report.states.iter().flatten();
            states.filter(|state| state.ledger_mark.is_some()).count() >= 3
        })
        .await;
    }

    cluster.ledger = MemoryLedger::new().create_snapshot();
    let error = adopt_ledger(&cluster).await.unwrap_err();
    assert!(error.to_string().contains("another ledger"), "{error}");
    wait_for_reason(&node, "starting").await;
}
