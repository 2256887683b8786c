//! A backup lists and verifies its content, never goes back, and has one writer at a time.

use std::fs::{self, File};
use std::path::Path;

use onesum_cluster::Backend;

use crate::backup::{abort_empty_round, lose_storage, recover_task, restore_ledger};
use crate::copies::{FIRST_RECOVERED_ROUND, copy_contents, stop_nodes, wait_for_epoch};
use crate::harness::{AGGREGATORS, Service, build_options, empty_directory};
use crate::ledger_copies::{replace_sqlite_ledger, save_sqlite_ledger, wait_until_unready};
use crate::support::list_files;

async fn start_with_finished_rounds(round_count: u64) -> Service {
    let service = Service::start(build_options(Backend::Local)).await;
    for round in 1..=round_count {
        abort_empty_round(&service, round).await;
    }
    service
}

fn corrupt_files(directory: &Path) {
    for path in list_files(directory) {
        fs::write(path, "corrupt").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_a_lost_ledger_is_refused() {
    let mut service = start_with_finished_rounds(0).await;
    recover_task(&mut service, 1).await;
    for offset in 0..2 {
        abort_empty_round(&service, FIRST_RECOVERED_ROUND + offset).await;
    }
    service.run_operator_command("backup saved");

    lose_storage(&mut service);
    service.run_operator_command("format");
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    service.expect_operator_failure("backup saved", "are in a later epoch");
    restore_ledger(&service, "restore saved");
    wait_for_epoch(&mut service, 1).await;
    service.wait_for_outcome(FIRST_RECOVERED_ROUND).await;
    service.run_operator_command("backup saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_and_restore_replace_corrupt_copies() {
    let mut service = start_with_finished_rounds(1).await;
    service.run_operator_command("repair");
    service.run_operator_command("backup saved");
    corrupt_files(&service.workspace.resolve("saved/blobs/results/1"));
    let output = service.run_operator_command("backup saved");
    assert!(output.contains("blobs copied: 1\n"), "{output}");

    service.kill_nodes(&AGGREGATORS);
    for index in 0..3 {
        let directory = format!("task/storage/blobs-{index}/results/1");
        corrupt_files(&service.workspace.resolve(&directory));
    }
    service.run_operator_command("restore saved");
    service.start_nodes().await;
    service.run_client_command("audit --to 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_names_the_rounds_that_a_partial_copy_lacks() {
    let mut service = start_with_finished_rounds(3).await;
    service.run_operator_command("backup saved");
    let [original, moved] = ["saved/blobs", "moved"].map(|path| service.workspace.resolve(path));
    fs::rename(&original, &moved).unwrap();

    lose_storage(&mut service);
    service.run_operator_command("format");
    service.expect_operator_failure("restore saved", "rounds 1 to 3");
    fs::rename(moved, original).unwrap();
    restore_ledger(&service, "restore saved");
    service.start_nodes().await;
    service.run_client_command("audit --to 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_reports_no_round_of_a_failed_backup() {
    let mut service = start_with_finished_rounds(1).await;
    service.run_operator_command("backup saved");
    for round in 2..=3 {
        abort_empty_round(&service, round).await;
    }
    service.kill_nodes(&AGGREGATORS);
    // A store whose `results` is a file fails the backup after it has saved the latest certificate.
    for index in 0..3 {
        let path = (service.workspace).resolve(format!("task/storage/blobs-{index}/results"));
        fs::remove_dir_all(&path).unwrap();
        fs::write(path, "").unwrap();
    }
    service.expect_operator_failure("backup saved", "too few blob backends");
    assert!(
        service
            .workspace
            .resolve("saved/blobs/outcomes/0/3")
            .exists()
    );

    lose_storage(&mut service);
    service.run_operator_command("format");
    let output = service.run_operator_command("restore saved");
    assert!(output.contains("last round: 1\n"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_reports_a_round_that_every_store_lost() {
    let mut service = start_with_finished_rounds(3).await;
    service.run_operator_command("repair");
    service.kill_nodes(&AGGREGATORS);
    for index in 0..3 {
        let directory = format!("task/storage/blobs-{index}/outcomes/0/2");
        fs::remove_dir_all(service.workspace.resolve(&directory)).unwrap();
    }
    for command in ["backup saved", "restore saved"] {
        let output = service.run_operator_command(command);
        assert!(output.contains("rounds 2 to 2"), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_backup_of_one_directory_is_refused() {
    let service = start_with_finished_rounds(0).await;
    service.run_operator_command("backup saved");
    let lock = File::create(service.workspace.resolve("saved/backup.lock")).unwrap();
    lock.lock().unwrap();
    service.expect_operator_failure("backup saved", "another `onesum backup`");
    lock.unlock().unwrap();
    service.run_operator_command("backup saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_repeats_a_reinstatement_that_the_ledger_lost() {
    const DEVICE_ID: &str = "00112233445566778899aabbccddeeff";
    let mut service = start_with_finished_rounds(0).await;
    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    let saved_path = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &saved_path);
    service.run_operator_command(&format!("revoke --undo {DEVICE_ID}"));
    service.run_operator_command("backup saved");

    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &saved_path);
    restore_ledger(&service, "restore saved");
    assert_eq!(service.run_operator_command("revoke --list").trim(), "");

    service.run_operator_command(&format!("revoke {DEVICE_ID}"));
    service.run_operator_command("restore saved");
    assert_eq!(
        service.run_operator_command("revoke --list").trim(),
        DEVICE_ID
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_is_refused_if_the_ledger_has_as_many_other_revocations() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    service.start_nodes().await;
    service.run_operator_command(&format!("revoke {}", "11".repeat(16)));
    service.run_operator_command("backup saved");

    stop_nodes(&mut service);
    empty_directory(&service.workspace.resolve("task"));
    copy_contents(&service, "image", "task");
    recover_task(&mut service, 1).await;
    service.run_operator_command(&format!("revoke {}", "22".repeat(16)));
    service.expect_operator_failure("backup saved", "that the ledger lost");
    service.run_operator_command("restore saved");
    let output = service.run_operator_command("backup saved");
    assert!(output.contains("revoked devices: 2"), "{output}");
}
