//! Recovery from a backup, and from an old copy of the ledger.
//!
//! A round with receipts that the copy lacks must be aborted, never reopened.

use std::fs;

use onesum_cluster::Backend;
use onesum_protocol::api::build_outcome_path;
use onesum_protocol::{AbortReason, RoundNumber};

use crate::copies::{
    FIRST_RECOVERED_ROUND, assert_round_is_in_gap, copy_contents, stop_nodes, wait_for_epoch,
    wait_for_halt,
};
use crate::harness::{
    AGGREGATORS, FLOOR, Service, build_options, empty_directory, find_activate_command,
};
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
    // The manifest, the lock, a certificate, a sum, a member list and two pages of commitments.
    assert_eq!(list_files(&service.workspace.resolve("saved")).len(), 7);
    service.fill_round(2, 10).await;

    service.kill_nodes(&AGGREGATORS);
    empty_directory(&service.workspace.resolve("task/storage"));
    service.expect_operator_failure("backup saved", "onesum restore");
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    service.expect_operator_failure("restore saved", "run `onesum format`");
    service.run_operator_command("format");
    service.expect_operator_failure("backup saved", "the task uses another ledger");
    let activate = find_activate_command(&service.run_operator_command("restore"));
    service.expect_operator_failure(&activate, "--accept-lost-revocations");
    service.expect_operator_failure("revoke --list", "may be incomplete");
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
    for command in ["restore saved", &activate, "restore saved", &activate] {
        service.run_operator_command(command);
    }
    service.start_nodes().await;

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

#[tokio::test(flavor = "multi_thread")]
async fn backup_survives_the_loss_of_all_stores_under_the_ledger() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let old_cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&old_cohort).await;
    service.run_operator_command("backup saved");
    for index in 0..3 {
        empty_directory(
            &service
                .workspace
                .resolve(format!("task/storage/blobs-{index}")),
        );
    }
    service.expect_operator_failure("restore saved", "onesum set-store store-");
    for index in 0..3 {
        service.run_operator_command(&format!("set-store store-{index} --format"));
    }
    let output = service.run_operator_command("restore saved");
    assert!(output.contains("the task uses this ledger"), "{output}");
    service.start_nodes().await;
    old_cohort.assert_published(&service.build_client()).await;
    service
        .publish_round(&service.fill_round(2, FLOOR).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_ledger_takes_its_map_from_the_stores() {
    let restore = |service: &mut Service| {
        service.run_operator_command("configure --retained-rounds 77");
        empty_directory(&service.workspace.resolve("task/storage/ledger"));
        service
            .expect_operator_failure("format", "if only the ledger is lost, run `onesum restore`");
        service.activate_ledger(
            &service.run_operator_command("restore"),
            "--accept-lost-revocations",
        );
        service.run_operator_command(&format!("revoke {DEVICE_ID}"));
        assert!(
            service
                .run_operator_command("configure")
                .contains("retained_rounds: 77\n")
        );
    };
    check_ledger_recovery(Backend::Local, |_| {}, restore).await;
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
        restore_ledger(service, "restore");
    };
    check_ledger_recovery(Backend::Local, save, restore).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_recover_from_an_old_etcd_snapshot() {
    check_ledger_recovery(Backend::Cluster, save_etcd_ledger, replace_etcd_ledger).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_keeps_expired_results_unless_it_is_pruned() {
    let service = Service::start(build_options(Backend::Local)).await;
    service
        .publish_round(&service.fill_round(1, FLOOR).await)
        .await;
    service.run_operator_command("backup saved");
    service.run_operator_command("configure --retained-rounds 1");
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

#[tokio::test(flavor = "multi_thread")]
async fn backup_keeps_and_restores_the_retained_results_before_a_gap() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.publish_round(&cohort).await;
    recover_task(&mut service, 1).await;
    service.run_operator_command("backup saved --prune");
    let saved_results = service.workspace.resolve("saved/blobs/results/1");
    assert_eq!(list_files(&saved_results).len(), 2);

    lose_storage(&mut service);
    service.replace_storage("restore saved");
    wait_for_epoch(&mut service, 1).await;
    cohort.assert_published(&service.build_client()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_moves_an_empty_ledger_to_the_epoch_of_the_replicas() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    recover_task(&mut service, 1).await;
    service.fill_round(FIRST_RECOVERED_ROUND, 5).await;

    lose_storage(&mut service);
    service.replace_storage("restore");
    wait_for_epoch(&mut service, 1).await;
    (service.expect_abort(FIRST_RECOVERED_ROUND, AbortReason::StorageLost)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_continues_after_it_is_restored_into_a_recovered_copy() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    service.start_nodes().await;
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    service.run_operator_command("backup saved");

    redeploy_image(&mut service);
    recover_task(&mut service, 1).await;
    service.run_operator_command("restore saved");
    let output = service.run_operator_command("backup saved");
    assert!(output.contains("revoked devices: 1"), "{output}");
}

/// Both recoveries of the image begin at the same round, so the backup has a second certificate of it.
#[tokio::test(flavor = "multi_thread")]
async fn restored_certificates_of_a_forked_epoch_are_not_served() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    recover_task(&mut service, 1).await;
    abort_empty_round(&service, FIRST_RECOVERED_ROUND).await;
    service.run_operator_command("backup saved");
    let saved_ledger = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &saved_ledger);

    redeploy_image(&mut service);
    recover_task(&mut service, 1).await;
    recover_task(&mut service, 2).await;
    service.run_operator_command("restore saved");
    assert_round_is_in_gap(&service, FIRST_RECOVERED_ROUND).await;

    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &saved_ledger);
    restore_ledger(&service, "restore");
    wait_for_epoch(&mut service, 2).await;
    abort_empty_round(&service, 2_000_000_001).await;
    assert_round_is_in_gap(&service, FIRST_RECOVERED_ROUND).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_recovery_supersedes_an_epoch_that_only_the_replicas_know() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    recover_task(&mut service, 1).await;
    lose_storage(&mut service);
    let authority = service.workspace.resolve("task/authority");
    fs::remove_file(authority.join("recovery.bin")).unwrap();

    service.run_operator_command("format");
    (service.workspace).expect_failure("recover task", 1, "onesum restore");
    // A recovery that reached the replicas would continue their epoch instead of forking from it.
    service.kill_nodes(&crate::harness::ENCLAVES);
    let directories = crate::harness::ENCLAVES.map(|name| service.cluster.get_data_directory(name));
    for directory in &directories {
        fs::rename(directory, directory.with_extension("unmounted")).unwrap();
    }
    service.workspace.expect_success("recover task --force");
    for directory in &directories {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("unmounted"), directory).unwrap();
    }
    wait_for_halt(&mut service).await;
    service.workspace.expect_success("recover task");
    wait_for_epoch(&mut service, 2).await;

    lose_storage(&mut service);
    service.run_operator_command("format");
    fs::remove_file(authority.join("recovery.bin")).unwrap();
    service.workspace.expect_success("recover task --force");
    // The replicas' marks name the lost map.
    restore_ledger(&service, "restore");
    wait_for_epoch(&mut service, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn certificate_that_every_store_has_lost_gets_a_final_error() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    for round in 1..=2 {
        abort_empty_round(&service, round).await;
    }
    lose_storage(&mut service);
    service.replace_storage("restore");
    service.start_nodes().await;

    let base_path = service.cluster.get_trust().build_base_path().unwrap();
    let path = base_path + &build_outcome_path(RoundNumber(1));
    // The reply is not final while a store is slow to list its files.
    let reply = onesum_testing::wait_for_value(async || {
        Some(service.fetch_text(&path).await).filter(|reply| !reply.contains("\"unavailable\""))
    })
    .await;
    assert!(reply.contains("outcome_lost"), "{reply}");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_does_not_replace_the_restore_of_a_lost_revocation() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let saved_path = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &saved_path);
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &saved_path);
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;

    (service.workspace).expect_failure("recover task", 1, "onesum restore");
}

pub async fn recover_task(service: &mut Service, epoch: u64) {
    service.workspace.expect_success("recover task --force");
    wait_for_epoch(service, epoch).await;
}

pub async fn abort_empty_round(service: &Service, round: u64) {
    service.wait_for_round(round).await;
    service.run_operator_command(&format!("close {round}"));
    service.wait_for_outcome(round).await;
}

/// Runs `restore_command`, and then the activation that it names.
pub fn restore_ledger(service: &Service, restore_command: &str) {
    service.activate_ledger(&service.run_operator_command(restore_command), "");
}

/// Stops the aggregators, and deletes the local ledger and stores.
pub fn lose_storage(service: &mut Service) {
    service.kill_nodes(&AGGREGATORS);
    empty_directory(&service.workspace.resolve("task/storage"));
}

/// Stops every node, and replaces the deployment with its copy in `image`.
fn redeploy_image(service: &mut Service) {
    stop_nodes(service);
    empty_directory(&service.workspace.resolve("task"));
    copy_contents(service, "image", "task");
}
