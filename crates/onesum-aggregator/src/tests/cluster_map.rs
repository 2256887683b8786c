//! Nodes follow the map of the ledger that it names, and take a lost map back from the stores.

use std::time::Duration;

use onesum_admin::ConfigurationChange;
use onesum_protocol::{Document, ModelDigest, RoundNumber, Signed};
use onesum_quorum::LedgerMark;
use onesum_state::ledger::{CommandHistory, Head, LedgerTrust, Lineage, keys};
use onesum_state::recovery::LedgerSummary;
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryLedger};
use onesum_storage::{Backend, Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};

use super::halts::wait_for_reason;
use super::harness::{Cluster, ROUND_DURATION, crash};
use super::volume_labels::{fetch_status, wait_for_unready_reason};
use crate::{AggregatorConfig, AggregatorError, LedgerMismatch, StateError};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_writes_nothing_to_an_empty_ledger_and_starts_once_that_has_a_map() {
    let cluster = Cluster::new(2);
    let formatted = cluster.ledger.create_snapshot();
    cluster.ledger.restore_snapshot(&MemoryLedger::new());
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum format").await;
    assert_eq!(fetch_status(&node).await.map_version, None);
    assert_eq!(cluster.ledger.scan("", "").await.unwrap(), []);
    assert_eq!(
        cluster.count_blobs("").await,
        cluster.count_blobs("cluster-map").await
    );

    cluster.ledger.restore_snapshot(&formatted);
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test]
async fn every_earlier_schedule_version_needs_a_migration() {
    let cluster = Cluster::new(2);
    let mut schedule = (cluster
        .ledger
        .get(keys::SCHEDULE)
        .await
        .unwrap()
        .unwrap()
        .value)
        .to_vec();
    for version in [1, 2, 3, 4, 5, 6, 7, 8, 10] {
        schedule[4] = version;
        let put = Transaction::new().put(keys::SCHEDULE, schedule.clone());
        let _unconditional = cluster.ledger.commit(put).await.unwrap();
        match Head::read(&cluster.ledger, &LedgerTrust::new(cluster.trust().clone()))
            .await
            .unwrap_err()
        {
            StateError::UnmigratedLedger if version < 6 || version == 8 => {}
            StateError::UnreleasedLedger if (6..=7).contains(&version) => {}
            StateError::CorruptRecord { .. } if version > 9 => {}
            error => panic!("version {version}: {error}"),
        }
    }
}

#[test]
fn a_key_that_has_moved_to_the_map_names_the_commands() {
    for key in [
        "stores",
        "archive_store_count",
        "retained_rounds",
        "round_seconds",
    ] {
        let result = serde_json::from_str::<AggregatorConfig>(&format!(r#"{{"{key}": 3}}"#));
        let error = result.unwrap_err().to_string();
        assert!(
            error.contains("`onesum migrate`") && error.contains("`onesum configure`"),
            "{error}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_round_duration_applies_from_the_next_round_without_a_restart() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    let change = ConfigurationChange {
        round_seconds: Some(500),
        ..Default::default()
    };
    cluster
        .verify_ledger()
        .await
        .configure(change)
        .await
        .unwrap();
    wait_for_value(async || (fetch_status(&node).await.map_version == Some(2)).then_some(())).await;
    let read_duration =
        async || Duration::from_millis(cluster.read_head().await.clock.value.duration_ms);
    assert_eq!(read_duration().await, ROUND_DURATION);
    cluster
        .control_rounds()
        .pass_deadlines(RoundNumber(1))
        .await
        .unwrap();
    assert_eq!(read_duration().await, Duration::from_secs(500));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_takes_a_lost_map_back_from_the_stores() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.add_store("blobs/3", "d").await;
    cluster.replace_disk(0).await;
    let expected = cluster.read_head().await.map.value;

    cluster.ledger.restore_snapshot(&snapshot);
    let outage = faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::GetBlob, "cluster-map/")
    });
    let dependencies = cluster.open_dependencies(&faults);
    let node = cluster
        .spawn_node_with(|default| *default = dependencies)
        .await;
    wait_for_reason(&node, "has lost version 3 of the cluster map").await;
    outage.release().await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    assert_eq!(cluster.read_head().await.map.value, expected);
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_map_of_the_marked_version_keeps_a_node_unready() {
    let cluster = Cluster::new(2);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.add_store("blobs/3", "d").await;
    cluster.ledger.restore_snapshot(&snapshot);
    cluster.set_retained_rounds(7).await;
    wait_for_reason(
        &cluster.spawn_node().await,
        "another cluster map of version 2",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_gives_the_map_to_a_store_that_missed_it() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    faults.inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
    let admin =
        cluster.connect_admin_on(cluster.open_with_faulty_store(2, &faults, &FaultInjector::new()));
    let change = ConfigurationChange {
        retained_rounds: Some(7),
        ..Default::default()
    };
    admin
        .verify_ledger()
        .await
        .unwrap()
        .configure(change)
        .await
        .unwrap();
    let count_copies = async || cluster.stores[2].list("cluster-map/2").await.unwrap().len();
    assert_eq!(count_copies().await, 0);
    let _node = cluster.start_node().await;
    wait_until_async("the store has the map", async || count_copies().await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_copy_of_the_ledger_that_no_replica_has_marked() {
    let mut cluster = Cluster::new(2);
    let expected = format!(
        "onesum activate --replace {}",
        cluster.ledger.read_id().await.unwrap()
    );
    cluster.ledger = cluster.ledger.create_snapshot();
    wait_for_unready_reason(&cluster.spawn_node().await, &expected).await;
    let states = cluster.enclave.connect().probe_replicas().await;
    assert!(
        states
            .iter()
            .flatten()
            .all(|state| state.ledger_mark.is_none())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_uses_only_ledger_endpoints_that_the_map_lists() {
    let mut cluster = Cluster::new(2);
    let [old, new] = ["https://old.invalid", "https://new.invalid"].map(String::from);
    cluster
        .edit_map(|map| map.ledger_endpoints = vec![old.clone()])
        .await;
    cluster.ledger_endpoints = vec![old.clone()];
    let first = cluster.start_node().await;
    // A file copy of etcd has the id of the original, so one unknown endpoint may be a copy's.
    cluster.ledger_endpoints = vec![old.clone(), new.clone()];
    let second = cluster.spawn_node().await;
    wait_for_reason(&second, "lacks one of the ledger's `endpoints`").await;

    cluster
        .edit_map(|map| map.ledger_endpoints = vec![old.clone(), new.clone()])
        .await;
    cluster.assert_next_round_publishes(&second).await;
    cluster
        .edit_map(|map| map.ledger_endpoints = vec![new.clone()])
        .await;
    let error = first.task.await.unwrap().unwrap_err();
    assert!(
        matches!(
            error,
            AggregatorError::State(StateError::LedgerMismatch(LedgerMismatch::OtherEndpoints(
                _
            )))
        ),
        "{error}"
    );
}

/// Gives every replica `content` as its mark, as an earlier release left it.
async fn store_earlier_mark(cluster: &Cluster, content: Vec<u8>) {
    let mark = LedgerMark {
        task_digest: cluster.trust().task.digest(),
        sequence: 1,
        content,
    };
    let (signed, quorum) = (
        Signed::sign(mark, &cluster.settings.receipt_key),
        cluster.enclave.connect(),
    );
    for index in 0..4 {
        let held = quorum.swap_ledger_mark(index, None, signed.clone()).await;
        assert_eq!(held.unwrap().held.as_ref(), Some(&signed));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_start_after_a_migration_compares_and_replaces_a_mark_of_release_0_4() {
    let model = ModelDigest([1; 32]);
    for (revocation_count, change_count, expected_reason) in [
        (0, 0_u64, None),
        (1, 0, Some("has lost 1 revoke command")),
        (0, 1, Some("has lost version 2 of the cluster map")),
    ] {
        let cluster = Cluster::with_models(2);
        let lineage = Lineage {
            generation: 0,
            commands: CommandHistory::from_count(revocation_count, None),
        };
        let models = vec![(RoundNumber::FIRST, model)];
        let progress = (
            cluster.ledger.read_id().await.unwrap(),
            lineage,
            RoundNumber::FIRST,
            models,
        );
        let (evidence, setting) = ((0_u8, false, 0_u32), ("test", 70_000_u64, 1_u64, true));
        let fields = (
            *b"1SLU\x03",
            progress,
            evidence,
            setting,
            change_count,
            0_u32,
        );
        store_earlier_mark(&cluster, borsh::to_vec(&fields).unwrap()).await;

        match expected_reason {
            Some(reason) => wait_for_reason(&cluster.spawn_node().await, reason).await,
            None => crash(cluster.start_node().await).await,
        }
        let states = cluster.enclave.connect().probe_replicas().await;
        let marks = states
            .into_iter()
            .filter_map(|state| state.unwrap().ledger_mark);
        let current_count = (marks
            .filter(|mark| LedgerSummary::from_bytes(&mark.statement.content).is_ok()))
        .count();
        let restored_model = cluster.read_head().await.find_model(RoundNumber::FIRST);
        match expected_reason {
            Some(_) => assert_eq!((current_count, restored_model), (0, None)),
            None => assert!(current_count >= 3 && restored_model == Some(model)),
        }
        // The ledger and the config files were from before the mark's retention.
        let retained_rounds = cluster.read_head().await.map.value.task.retained_rounds;
        assert_eq!(retained_rounds == 70_000, expected_reason.is_none());
    }
}
