//! What the replicas hold about the ledger: under unknown keys, about a ledger in use, and in bulk.

use std::sync::Arc;

use onesum_admin::{LostRevocations, ResultRetention, StorageAdmin};
use onesum_protocol::{AbortReason, DeviceId, Document, ModelDigest, RoundNumber, SigningKey};
use onesum_state::blobs::build_outcome_directory;
use onesum_state::ledger::Head;
use onesum_state::recovery::MAX_LEAD_ROUND_COUNT;
use onesum_state::store_binding::{ForeignStores, StoreBinder};
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryBackend, MemoryLedger};
use onesum_storage::{Ledger, StoreId, Transaction};
use onesum_testing::wait_until_async;

use super::halts::wait_for_reason;
use super::harness::{Cluster, crash};
use super::witnesses::witness_outcome;
use crate::{AggregatorError, Settings};

/// Activates a new receipt key, and returns the settings of a host that has missed that.
fn rotate_receipt_key(cluster: &mut Cluster) -> Settings {
    let old_settings = cluster.settings.clone();
    let settings = &mut cluster.settings;
    settings.receipt_key = SigningKey::generate();
    (settings.trust.receipt_keys).push(settings.receipt_key.public_key());
    old_settings
}

fn connect_storage_admin(cluster: &Cluster) -> StorageAdmin {
    let (dependencies, settings) = (
        cluster.open_dependencies(&FaultInjector::new()),
        cluster.settings.clone(),
    );
    let (trust, key) = (settings.trust, settings.receipt_key);
    StorageAdmin::new(dependencies, trust, key, settings.round_duration, 100)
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
async fn a_restored_ledger_with_models_of_many_finished_rounds_catches_up() {
    let cluster = Cluster::with_models(1);
    let node = cluster.start_node().await;
    cluster.fetch_open_round(&node).await;
    // A snapshot and the replicas' marks can each hold half of these.
    let round_count = 2 * MAX_LEAD_ROUND_COUNT;
    for round in (1..=round_count + 2).map(RoundNumber) {
        let put = Head::put_model(Transaction::new(), round, ModelDigest([1; 32]));
        let _ = cluster.ledger.commit(put).await.unwrap();
    }
    let snapshot = cluster.ledger.create_snapshot();
    for round in 1..=round_count {
        cluster.close_round().await;
        (cluster.assert_aborted(&node, round, AbortReason::TooFewMembers)).await;
    }
    crash(node).await;

    cluster.ledger.restore_snapshot(&snapshot);
    adopt_ledger(&cluster).await.unwrap();
    let node = cluster.start_node().await;
    for round in round_count + 1..=round_count + 2 {
        let model = cluster.read_head().await.find_model(RoundNumber(round));
        assert_eq!(model, Some(ModelDigest([1; 32])));
        cluster.close_round().await;
        (cluster.assert_aborted(&node, round, AbortReason::TooFewMembers)).await;
    }
    assert!(cluster.read_head().await.models.is_empty());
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
    // A store's first binding needs the listing that fails below.
    let binder = connect_storage_admin(&cluster).binder;
    binder.bind_stores(ForeignStores::Refuse).await.unwrap();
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

/// Starts and stops the node `name` with `retained_rounds`, after `round_count` rounds.
async fn run_with_retention(
    cluster: &mut Cluster,
    name: &str,
    retained_rounds: u64,
    round_count: u64,
) {
    (cluster.settings.name, cluster.settings.retained_rounds) = (name.into(), retained_rounds);
    let node = cluster.start_node().await;
    for _ in 0..round_count {
        let round = cluster.fetch_open_round(&node).await.number();
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    crash(node).await;
    // This records the mark, as a running node does within seconds.
    assert!(!adopt_ledger(cluster).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retention_that_was_lowered_and_then_raised_outlasts_a_snapshot_from_in_between() {
    let mut cluster = Cluster::new(1);
    run_with_retention(&mut cluster, "first", 480, 0).await;
    run_with_retention(&mut cluster, "first", 2, 3).await;
    let snapshot = cluster.ledger.create_snapshot();
    // The second value is set on a ledger that is behind the mark.
    for (retained_rounds, round_count) in [(100, 3), (200, 0)] {
        cluster.ledger.restore_snapshot(&snapshot);
        run_with_retention(&mut cluster, "second", retained_rounds, round_count).await;
        cluster.ledger.restore_snapshot(&snapshot);
        run_with_retention(&mut cluster, "first", 2, 0).await;
        assert!((cluster.read_head().await.retention).has_setting("second", retained_rounds));
    }
}

/// Begins the next epoch after the replicas' last outcome. They keep their marks.
async fn recover_task(cluster: &mut Cluster) {
    let enclave = &mut cluster.enclave;
    let last = enclave.connect().fetch_last_outcome().await.unwrap();
    let last = last.as_ref().map(|last| &last.statement);
    enclave.fixture = enclave.fixture.recover(last, RoundNumber(1_000_001));
    enclave.connect().generate_ratchet().await.unwrap();
    cluster.settings.trust.task = enclave.fixture.trust.task.clone();
    let (chain, duration) = (
        cluster.trust().task.to_chain(),
        cluster.settings.round_duration,
    );
    (cluster.connect_admin().begin_epoch(&chain, duration).await).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_a_snapshot_keeps_a_later_retention() {
    let mut cluster = Cluster::new(1);
    run_with_retention(&mut cluster, "first", 1, 0).await;
    let snapshot = cluster.ledger.create_snapshot();
    run_with_retention(&mut cluster, "second", 100, 3).await;
    cluster.ledger.restore_snapshot(&snapshot);
    recover_task(&mut cluster).await;
    run_with_retention(&mut cluster, "first", 1, 1).await;
    assert!(!(cluster.read_head().await.retention).is_expired(RoundNumber::FIRST));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_a_snapshot_hides_no_lost_change_of_the_stores() {
    let mut cluster = Cluster::new(1);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    let url = "https://store-3.invalid".parse().unwrap();
    (cluster.connect_admin().add_store(StoreId(3), &url).await).unwrap();
    assert!(!adopt_ledger(&cluster).await.unwrap());
    cluster.ledger.restore_snapshot(&snapshot);
    recover_task(&mut cluster).await;
    wait_for_reason(&cluster.spawn_node().await, "lost an `add-store`").await;
    assert!(adopt_ledger(&cluster).await.unwrap());
    cluster.start_node().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_of_a_drill_halt_no_task_whose_ledger_has_not_recorded_them() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let backup = tempfile::tempdir().unwrap();
    (connect_storage_admin(&cluster)
        .write_backup(backup.path(), ResultRetention::All)
        .await)
        .unwrap();
    let live_stores = cluster.stores.clone();
    // A copy of etcd's files has the id of the original.
    for ledger in [MemoryLedger::new().create_snapshot(), MemoryLedger::new()] {
        let round = RoundNumber(1_000_001);
        let drill = cluster.enclave.fixture.recover(None, round);
        cluster.stores = ["d", "e", "f"].map(MemoryBackend::new);
        for (copy, original) in cluster.stores.iter().zip(&live_stores) {
            copy.restore_snapshot(original);
        }
        let blobs = cluster.open_dependencies(&FaultInjector::new()).blobs;
        let binder = StoreBinder {
            task: drill.trust.task.clone(),
            ledger: Arc::new(ledger),
            stores: blobs.stores().clone(),
        };
        binder.bind_stores(ForeignStores::TakeOver).await.unwrap();
        let statement = witness_outcome(&drill, round.0).outcome.unwrap().statement;
        let content = cluster.enclave.fixture.certify(statement).to_bytes();
        (blobs
            .put(&build_outcome_directory(round), content.into())
            .await)
            .unwrap();

        let other = cluster.spawn_node().await;
        wait_for_reason(&other, "bound to another ledger").await;
        let blobs = other.state.upgrade().unwrap().blobs.clone();
        let history = cluster.connect_ledger_admin().build_history(&blobs);
        history.record_stored_certificate().await.unwrap_err();
        crash(other).await;
        let admin = connect_storage_admin(&cluster);
        let restore = admin.restore_storage(
            Some(backup.path()),
            LostRevocations::Refuse,
            ForeignStores::Refuse,
        );
        let error = restore.await.unwrap_err();
        assert!(
            error.to_string().contains("bound to another ledger"),
            "{error}"
        );
    }
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_adoption_by_a_drill_is_undone_without_loss_if_no_aggregator_has_run_on_it() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    let live_ledger = std::mem::replace(&mut cluster.ledger, MemoryLedger::new().create_snapshot());
    for ledger in [cluster.ledger.clone(), live_ledger] {
        cluster.ledger = ledger;
        let admin = connect_storage_admin(&cluster);
        let restore = admin.restore_storage(None, LostRevocations::Refuse, ForeignStores::Refuse);
        assert!(restore.await.unwrap().is_ledger_adopted);
    }
    cluster.close_round().await;
    (cluster.assert_published(&cluster.start_node().await, &phones)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_of_an_earlier_epoch_is_used_at_an_unrecorded_location() {
    let mut cluster = Cluster::new(1);
    crash(cluster.start_node().await).await;
    recover_task(&mut cluster).await;
    let originals = std::mem::replace(&mut cluster.stores, ["d", "e", "f"].map(MemoryBackend::new));
    for (store, original) in cluster.stores.iter().zip(&originals) {
        store.restore_snapshot(original);
    }
    let admin = connect_storage_admin(&cluster);
    (admin
        .restore_storage(None, LostRevocations::Refuse, ForeignStores::Refuse)
        .await)
        .unwrap();
    cluster.start_node().await;
}
