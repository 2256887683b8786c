//! Recovery from a backup, and from an old copy of the ledger.
//!
//! In each test, round 2 has receipts that the copy lacks. It must be aborted, never reopened.

use onesum_cluster::Backend;
use onesum_protocol::AbortReason;

use crate::harness::{AGGREGATORS, FLOOR, Service, build_options, empty_directory};
use crate::ledger_copies::{
    replace_etcd_ledger, replace_sqlite_ledger, save_etcd_ledger, save_sqlite_ledger,
    wait_until_unready,
};
use crate::support::{Workspace, list_files};

const DEVICE_ID: &str = "00112233445566778899aabbccddeeff";

#[tokio::test(flavor = "multi_thread")]
async fn backup_survives_the_loss_of_the_ledger_and_all_stores() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    assert!(
        service
            .run_operator_command("backup saved")
            .contains("last round: none")
    );
    let old_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&old_cohort).await;
    assert!(
        service
            .run_operator_command("backup saved")
            .contains("last round: 1\n")
    );
    assert!(
        service
            .run_operator_command("backup saved")
            .contains("blobs copied: 0\n")
    );
    // The manifest, a certificate, a sum and a member list.
    assert_eq!(list_files(&service.workspace.resolve("saved")).len(), 4);
    service.fill_round(2, 10).await;

    service.kill_nodes(&AGGREGATORS);
    empty_directory(&service.workspace.resolve("task/storage"));
    service.expect_operator_failure("backup saved", "the ledger is empty");
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    service.expect_operator_failure("backup saved", "restore it first");
    service.expect_operator_failure("restore", "--accept-lost-revocations");
    service.expect_operator_failure("restore missing", "cannot use the backup");
    let saved = service.workspace.resolve("saved");
    Workspace::with_deployment("").expect_failure(
        &format!(
            "restore {} --config task/aggregator-0/config.toml",
            saved.display()
        ),
        1,
        "it belongs to task",
    );
    service.run_operator_command("restore saved");
    service.run_operator_command("restore saved");

    old_cohort.assert_published(&service.build_client()).await;
    assert_eq!(
        service.run_operator_command("revoke --list").trim(),
        DEVICE_ID
    );
    service.expect_abort(2, AbortReason::StorageLost).await;
    service
        .publish_round(&service.fill_round(3, FLOOR).await)
        .await;
    service.run_client_command("audit --wait --to 3");
}

/// Runs `save` in round 1 and `restore` in round 2, with the aggregators down.
async fn check_ledger_recovery(
    backend: Backend,
    save: impl FnOnce(&Service),
    restore: impl FnOnce(&mut Service),
) {
    let mut service = Service::start(build_options(backend)).await;
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    let old_cohort = service.fill_round(1, FLOOR).await;
    save(&service);
    service.publish_round(&old_cohort).await;
    service.fill_round(2, 10).await;

    service.kill_nodes(&AGGREGATORS);
    restore(&mut service);
    service.start_nodes().await;
    service.expect_abort(2, AbortReason::StorageLost).await;
    old_cohort.assert_published(&service.build_client()).await;
    assert_eq!(
        service.run_operator_command("revoke --list").trim(),
        DEVICE_ID
    );
    service
        .publish_round(&service.fill_round(3, FLOOR).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_recover_from_an_old_sqlite_backup() {
    let save =
        |service: &Service| save_sqlite_ledger(service, &service.workspace.resolve("saved.sqlite"));
    let restore = |service: &mut Service| {
        replace_sqlite_ledger(service, &service.workspace.resolve("saved.sqlite"));
        service.run_operator_command("restore");
    };
    check_ledger_recovery(Backend::Local, save, restore).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_recover_from_an_old_etcd_snapshot() {
    check_ledger_recovery(Backend::Cluster, save_etcd_ledger, replace_etcd_ledger).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_keeps_expired_results_unless_it_is_pruned() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service
        .publish_round(&service.fill_round(1, FLOOR).await)
        .await;
    service.run_operator_command("backup saved");
    for name in AGGREGATORS {
        service.edit_aggregator_config(name, |config| config.retained_rounds = 1);
    }
    service.restart_in_turn(&AGGREGATORS).await;
    for round in 2..=3 {
        service.run_operator_command(&format!("close {round}"));
        service.wait_for_outcome(round).await;
    }

    let saved = service.workspace.resolve("saved");
    let count_first_results = || {
        let paths = list_files(&saved).into_iter();
        (paths.filter(|path| path.starts_with(saved.join("blobs/results/1")))).count()
    };
    service.run_operator_command("backup saved");
    assert_eq!(count_first_results(), 2);
    service.run_operator_command("backup saved --prune");
    assert_eq!(count_first_results(), 0);
}
