//! What the replicas hold about the ledger: under unknown keys, about a ledger in use, and in bulk.

use onesum_admin::{ConfigurationChange, ResultRetention};
use onesum_protocol::{AbortReason, DeviceId, Document, ModelDigest, RoundNumber, SigningKey};
use onesum_state::blobs::build_outcome_directory;
use onesum_state::ledger::Head;
use onesum_state::recovery::MAX_LEAD_ROUND_COUNT;
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryBackend, MemoryLedger};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_until_async;

use super::halts::wait_for_reason;
use super::harness::{Cluster, crash};
use super::witnesses::witness_outcome;
use crate::Settings;

/// Activates a new receipt key, and returns the settings of a host that has missed that.
fn rotate_receipt_key(cluster: &mut Cluster) -> Settings {
    let old_settings = cluster.settings.clone();
    let settings = &mut cluster.settings;
    settings.receipt_key = SigningKey::generate();
    (settings.trust.receipt_keys).push(settings.receipt_key.public_key());
    old_settings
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
    let admin = cluster.verify_ledger().await;
    admin.revoke_devices(&[DeviceId([1; 16])]).await.unwrap();

    cluster.ledger.restore_snapshot(&snapshot);
    let new_settings = std::mem::replace(&mut cluster.settings, old_settings);
    let new_key = new_settings.receipt_key.public_key().to_string();
    wait_for_reason(&cluster.spawn_node().await, &new_key).await;
    let error = cluster.restore_and_activate(None).await.unwrap_err();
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
    assert!(!cluster.restore_and_activate(None).await.unwrap());

    cluster.ledger.restore_snapshot(&snapshot);
    assert!(!cluster.restore_and_activate(None).await.unwrap());
    assert_eq!(cluster.read_head().await.models.len() as u64, model_count);
    cluster.ledger = MemoryLedger::new().create_snapshot();
    assert!(cluster.restore_and_activate(None).await.unwrap());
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
    cluster.restore_and_activate(None).await.unwrap();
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
async fn another_ledger_is_not_activated_while_an_aggregator_uses_the_marked_one() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let live_ledger = std::mem::replace(&mut cluster.ledger, MemoryLedger::new().create_snapshot());
    let error = cluster.restore_and_activate(None).await.unwrap_err();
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
    (cluster.verify_ledger().await.revoke_devices(&[]).await).unwrap();
    cluster.ledger.restore_snapshot(&snapshot);
    assert!(!cluster.restore_and_activate(None).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn another_ledger_is_not_activated_while_an_aggregator_is_starting_on_the_marked_one() {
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
    let error = cluster.restore_and_activate(None).await.unwrap_err();
    assert!(error.to_string().contains("another ledger"), "{error}");
    wait_for_reason(&node, "starting").await;
}

/// Starts and stops a node, after `round_count` rounds.
async fn run_rounds(cluster: &Cluster, round_count: u64) {
    let node = cluster.start_node().await;
    for _ in 0..round_count {
        let round = cluster.fetch_open_round(&node).await.number();
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    crash(node).await;
}

async fn configure_retention(cluster: &Cluster, retained_rounds: u64) {
    let change = ConfigurationChange {
        retained_rounds: Some(retained_rounds),
        ..Default::default()
    };
    cluster
        .verify_ledger()
        .await
        .configure(change)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retention_that_was_lowered_and_then_raised_outlasts_a_snapshot_from_in_between() {
    let cluster = Cluster::new(1);
    run_rounds(&cluster, 0).await;
    configure_retention(&cluster, 2).await;
    run_rounds(&cluster, 3).await;
    let snapshot = cluster.ledger.create_snapshot();
    // The second value is set on a ledger that is behind the mark.
    for (retained_rounds, round_count) in [(100, 3), (200, 0)] {
        cluster.ledger.restore_snapshot(&snapshot);
        configure_retention(&cluster, retained_rounds).await;
        run_rounds(&cluster, round_count).await;
        cluster.ledger.restore_snapshot(&snapshot);
        run_rounds(&cluster, 0).await;
        let head = cluster.read_head().await;
        assert_eq!(head.map.value.task.retained_rounds, retained_rounds);
        assert_eq!(head.retention.first_retained_round, Some(RoundNumber(2)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_a_snapshot_keeps_a_later_retention() {
    let mut cluster = Cluster::new(1);
    run_rounds(&cluster, 0).await;
    configure_retention(&cluster, 1).await;
    let snapshot = cluster.ledger.create_snapshot();
    configure_retention(&cluster, 100).await;
    run_rounds(&cluster, 3).await;
    cluster.ledger.restore_snapshot(&snapshot);
    cluster.recover_task().await;
    wait_for_reason(
        &cluster.spawn_node().await,
        "lost version 3 of the cluster map",
    )
    .await;
    cluster.restore_and_activate(None).await.unwrap();
    run_rounds(&cluster, 1).await;
    let head = cluster.read_head().await;
    assert_eq!(head.map.value.task.retained_rounds, 100);
    assert!(!head.retention.is_expired(RoundNumber::FIRST));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_on_a_snapshot_hides_no_lost_change_of_the_stores() {
    let mut cluster = Cluster::new(1);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    let id = cluster.add_store("blobs/3", "d").await;
    cluster.ledger.restore_snapshot(&snapshot);
    cluster.recover_task().await;
    wait_for_reason(
        &cluster.spawn_node().await,
        "lost version 2 of the cluster map",
    )
    .await;
    cluster.restore_and_activate(None).await.unwrap();
    cluster.start_node().await;
    assert!(cluster.read_head().await.map.value.stores.contains_key(&id));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_of_a_recovered_copy_do_not_halt_the_original() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    let backup = tempfile::tempdir().unwrap();
    (cluster
        .verify_ledger()
        .await
        .write_backup(backup.path(), ResultRetention::All)
        .await)
        .unwrap();

    let mut copy = Cluster::new(1);
    copy.ledger.restore_snapshot(&cluster.ledger);
    (copy.stores.iter().zip(&cluster.stores))
        .for_each(|(copy, original)| copy.restore_snapshot(original));
    copy.recover_task().await;
    let round = RoundNumber(1_000_000_001);
    let content = witness_outcome(&copy.enclave.fixture, round.0)
        .outcome
        .unwrap()
        .to_bytes();
    let blobs = copy.open_dependencies(&FaultInjector::new()).blobs;
    (blobs
        .put(&build_outcome_directory(round), content.into())
        .await)
        .unwrap();

    let swap_disks = || {
        (copy.stores.iter().zip(&cluster.stores))
            .for_each(|(copy, original)| copy.swap_contents(original))
    };
    swap_disks();
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum set-store store-0").await;
    let error = cluster
        .restore_and_activate(Some(backup.path()))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
    swap_disks();
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_test_on_the_live_replicas_changes_no_mark_while_every_aggregator_is_down() {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    let live_ledger = cluster.ledger.clone();
    let live_id = live_ledger.read_id().await.unwrap();
    for ledger in [
        live_ledger.create_snapshot(),
        MemoryLedger::new().create_snapshot(),
    ] {
        cluster.ledger = ledger;
        let report = cluster
            .connect_admin()
            .restore(cluster.build_restore_options(None))
            .await;
        assert_eq!(report.unwrap().replaced_ledger_id, Some(live_id.clone()));
        wait_for_reason(&cluster.spawn_node().await, "onesum activate").await;
    }
    cluster.ledger = live_ledger;
    cluster.close_round().await;
    cluster
        .assert_published(&cluster.start_node().await, &phones)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_activation_of_a_restore_test_is_undone_without_loss_if_no_aggregator_has_run_on_it() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    let live_ledger = std::mem::replace(&mut cluster.ledger, MemoryLedger::new().create_snapshot());
    for ledger in [cluster.ledger.clone(), live_ledger] {
        cluster.ledger = ledger;
        assert!(cluster.restore_and_activate(None).await.unwrap());
    }
    cluster.close_round().await;
    (cluster.assert_published(&cluster.start_node().await, &phones)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_of_an_earlier_epoch_is_used_once_the_operator_adopts_it() {
    let mut cluster = Cluster::new(1);
    crash(cluster.start_node().await).await;
    let originals = Vec::from_iter(cluster.stores.iter().map(MemoryBackend::create_snapshot));
    cluster.recover_task().await;
    (cluster.stores.iter().zip(&originals))
        .for_each(|(store, original)| store.restore_snapshot(original));
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum set-store store-0").await;
    for index in 0..3 {
        let change = onesum_admin::StoreChange {
            address: None,
            zone: None,
            is_formatted: false,
        };
        (cluster
            .verify_ledger()
            .await
            .set_store(onesum_storage::StoreId(index), change)
            .await)
            .unwrap();
    }
    cluster.assert_next_round_publishes(&node).await;
}
