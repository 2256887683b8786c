//! Restores and recoveries that must not give a round a second history, or end a healthy one.

use std::fs;

use onesum_cluster::{Backend, layout};
use onesum_protocol::AbortReason;
use onesum_testing::{wait_for_value, wait_until_async};

use crate::copies::{
    FIRST_RECOVERED_ROUND, copy_contents, renew_permits, stop_nodes, wait_for_epoch, wait_for_halt,
};
use crate::harness::{
    AGGREGATORS, CONFIG_ARGUMENT, ENCLAVES, FLOOR, Service, build_options, empty_directory,
    find_activate_command,
};
use crate::ledger_copies::{replace_sqlite_ledger, save_sqlite_ledger, wait_until_unready};
use crate::support::build_http_client;

/// Stops the nodes, and replaces the deployment by a file copy of `source`.
fn replace_deployment(service: &mut Service, source: &str) {
    stop_nodes(service);
    empty_directory(&service.workspace.resolve("task"));
    copy_contents(service, source, "task");
}

/// Runs `restore`, `recover` and `restore` on stopped nodes, and returns the output of `recover`.
async fn rebuild_from_backup(service: &mut Service, expected_epoch: u64) -> String {
    service.run_operator_command("restore backup");
    let output = service.workspace.expect_success("recover task");
    let expected_start =
        format!("Epoch {expected_epoch} begins with round {expected_epoch}000000001");
    assert!(output.contains(&expected_start), "{output}");
    wait_for_epoch(service, expected_epoch).await;
    service.run_operator_command("restore backup");
    output
}

#[tokio::test(flavor = "multi_thread")]
async fn restoring_rounds_that_the_replicas_lack_halts_the_task() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "image");
    service.start_nodes().await;
    let published = service.fill_round(1, FLOOR).await;
    service.publish_round(&published).await;
    service.run_operator_command("backup backup");

    replace_deployment(&mut service, "image");
    renew_permits(&service);
    service.run_operator_command("format");
    service.cluster.start_all().unwrap();
    let (http, url) = (
        build_http_client(service.cluster.get_trust()),
        service.get_url().join("/readyz").unwrap(),
    );
    wait_until_async("the aggregator is ready or halted", async || {
        let Ok(reply) = http.get(url.clone()).send().await else {
            return false;
        };
        reply.status().is_success() || reply.text().await.unwrap().contains("onesum recover")
    })
    .await;
    service.expect_operator_failure("restore backup", "onesum recover");
    wait_for_halt(&mut service).await;

    let output = service.workspace.expect_success("recover task");
    assert!(output.contains("The rounds from 2 up"), "{output}");
    wait_for_epoch(&mut service, 1).await;
    service.run_operator_command("restore backup");
    let cohort = service.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await;
    service.publish_round(&cohort).await;
    published.assert_published(&service.build_client()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_recovery_from_one_copy_continues_after_the_backup() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.run_operator_command("backup backup");
    stop_nodes(&mut service);
    copy_contents(&service, "task", "copy");

    replace_deployment(&mut service, "copy");
    rebuild_from_backup(&mut service, 1).await;
    let published = service.fill_round(FIRST_RECOVERED_ROUND, FLOOR).await;
    service.publish_round(&published).await;
    service.run_operator_command("backup backup");

    replace_deployment(&mut service, "copy");
    let output = rebuild_from_backup(&mut service, 2).await;
    assert!(output.contains("The rounds from 1000000002 up"), "{output}");
    let cohort = service.fill_round(2_000_000_001, FLOOR).await;
    service.publish_round(&cohort).await;
    published.assert_published(&service.build_client()).await;
    let audit = service.run_client_command("audit");
    assert!(audit.contains("round 1000000001: published"), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recovery_keeps_the_epoch_and_the_certificate_that_only_the_replicas_hold() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS);
    copy_contents(&service, "task/storage/ledger", "ledger");
    service.workspace.expect_success("recover task --force");
    wait_for_epoch(&mut service, 1).await;
    finish_empty_round(&service, FIRST_RECOVERED_ROUND).await;

    erase_ledger_and_certificates(&mut service);
    copy_contents(&service, "ledger", "task/storage/ledger");
    fs::remove_file(service.workspace.resolve("task/authority/recovery.bin")).unwrap();
    let output = service.workspace.expect_success("recover task --force");
    assert!(
        output.contains("Epoch 2 begins with round 2000000001"),
        "{output}"
    );
    // The first recovery changed the cluster map, and this ledger never had that version.
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    restore_and_activate(&service, "restore");
    wait_for_epoch(&mut service, 2).await;
    (service.expect_abort(FIRST_RECOVERED_ROUND, AbortReason::TooFewMembers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_recoveries_of_an_empty_ledger_keep_the_certificate_of_the_replicas() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    finish_empty_round(&service, 1).await;
    erase_ledger_and_certificates(&mut service);
    (service.workspace).expect_failure("recover task --force", 1, "onesum restore");
    service.run_operator_command("restore");
    for gap_start in [2, FIRST_RECOVERED_ROUND] {
        let output = service.workspace.expect_success("recover task --force");
        assert!(
            output.contains(&format!("The rounds from {gap_start} up")),
            "{output}"
        );
    }
    wait_for_epoch(&mut service, 2).await;
    service.expect_abort(1, AbortReason::TooFewMembers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_keeps_the_certificate_of_stopped_replicas() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    finish_empty_round(&service, 1).await;
    stop_nodes(&mut service);
    erase_ledger_and_certificates(&mut service);
    service.run_operator_command("restore");
    for name in ENCLAVES {
        let path =
            (service.cluster.get_config_path(name)).with_file_name(layout::PLATFORM_SECRET_FILE);
        let moved_path = path.with_extension("moved");
        fs::rename(&path, &moved_path).unwrap();
        let message = (service.workspace).expect_failure("recover task --force", 1, "cannot start");
        assert!(
            message.contains(name) && message.contains("platform.key"),
            "{message}"
        );
        fs::rename(moved_path, path).unwrap();
    }
    assert!(
        !service
            .workspace
            .resolve("task/authority/recovery.bin")
            .exists()
    );
    // The port of a stopped aggregator stands for a stopped proxy.
    let path = "task/aggregator-0/config.toml";
    let text = service.workspace.read_text(path);
    service.edit_aggregator_config(AGGREGATORS[0], |config| {
        for url in &mut config.enclave_urls {
            url.set_port(service.get_url().port()).unwrap();
        }
    });
    (service.workspace).expect_failure("recover task", 1, "has another ledger");
    let output = service.workspace.expect_success("recover task --force");
    assert!(output.contains("The rounds from 2 up"), "{output}");
    service.workspace.write_file(path, text);
    wait_for_epoch(&mut service, 1).await;
    service.expect_abort(1, AbortReason::TooFewMembers).await;
}

/// Leaves the latest certificate only at the replicas.
fn erase_ledger_and_certificates(service: &mut Service) {
    service.kill_nodes(&AGGREGATORS);
    erase_ledger(service);
    for index in 0..3 {
        let path = (service.workspace).resolve(format!("task/storage/blobs-{index}/outcomes"));
        if path.exists() {
            empty_directory(&path);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_refuses_while_running_replicas_do_not_answer() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS);
    erase_ledger(&service);
    service.run_operator_command("restore");
    for name in &ENCLAVES[2..] {
        service.cluster.pause(name).unwrap();
    }
    (service.workspace).expect_failure("recover task", 1, "does not answer");

    service.cluster.resume(ENCLAVES[2]).unwrap();
    service.kill_nodes(&ENCLAVES[3..]);
    (service.workspace).expect_failure("recover task", 1, "onesum restore");
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregator_on_the_recovered_ledger_of_a_restore_test_moves_no_replica() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    stop_nodes(&mut service);
    copy_contents(&service, "task", "restore_test");
    service.workspace.expect_success("recover restore_test");
    // The confinement admits only paths within the deployment.
    copy_contents(
        &service,
        "restore_test/storage/ledger",
        "task/storage/restore_test",
    );
    service.start_nodes().await;
    let (name, path) = (AGGREGATORS[0], "task/aggregator-0/config.toml");
    service.kill_nodes(&AGGREGATORS);
    // A replica with a new disk has no mark.
    service.kill_nodes(&ENCLAVES[3..]);
    empty_directory(&service.cluster.get_data_directory(ENCLAVES[3]));
    service.cluster.start(ENCLAVES[3]).unwrap();
    let quorum = service.connect_quorum(service.workspace.read_trust());
    let fetch_epoch = async || {
        Some(
            quorum
                .inspect_replica(3)
                .await
                .ok()?
                .trust
                .task
                .epoch_number(),
        )
    };
    wait_for_value(fetch_epoch).await;
    let text = service.workspace.read_text(path);
    (service.workspace).write_file(path, text.replace("storage/ledger", "storage/restore_test"));
    service.cluster.start(name).unwrap();
    wait_until_unready(&service, 0, "another ledger").await;
    service.expect_operator_failure("close 1000000001", "replica");
    service.kill_nodes(&AGGREGATORS);
    (service.workspace).expect_failure("recover task", 1, "has another ledger");
    assert_eq!(wait_for_value(fetch_epoch).await, 0);
    service.workspace.write_file(path, text);
    service.start_nodes().await;
    service.run_operator_command("close 1");
    service.expect_abort(1, AbortReason::TooFewMembers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_an_earlier_or_empty_disk_joins_the_recovered_epoch_of_etcd() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    let directory = service.cluster.get_data_directory(ENCLAVES[3]);
    let saved_directory = directory.with_extension("saved");
    service.kill_nodes(&ENCLAVES[3..]);
    fs::rename(&directory, &saved_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    // An aggregator would let the empty replica join meanwhile, and the command would have to be repeated.
    service.kill_nodes(&AGGREGATORS);
    service.workspace.expect_success("recover task --force");
    wait_for_epoch(&mut service, 1).await;

    let quorum = service.connect_quorum(service.workspace.read_trust());
    for has_earlier_disk in [true, false] {
        service.kill_nodes(&ENCLAVES[3..]);
        empty_directory(&directory);
        if has_earlier_disk {
            fs::rename(&saved_directory, &directory).unwrap();
        }
        service.kill_nodes(&AGGREGATORS);
        service.start_nodes().await;
        wait_until_async("the replica has the state of epoch 1", async || {
            (quorum.inspect_replica(3).await)
                .is_ok_and(|records| records.is_member && records.trust.task.epoch_number() == 1)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_refuses_a_running_task_whose_aggregators_it_cannot_reach() {
    let service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    // The command now looks for each aggregator at a replica's port.
    let path = service.workspace.resolve("task/authority/deployment.toml");
    let nodes = service.cluster.get_nodes();
    let get_port = |name: &str| {
        let node = nodes.iter().find(|node| node.name == name).unwrap();
        format!("port = {}\n", node.url.port().unwrap())
    };
    let mut text = fs::read_to_string(&path).unwrap();
    for name in AGGREGATORS {
        assert!(text.contains(&get_port(name)), "{text}");
        text = text.replace(&get_port(name), &get_port("enclave-0"));
    }
    fs::write(path, text).unwrap();

    (service.workspace).expect_failure("recover task", 1, "is not halted");
    service.publish_round(&cohort).await;
}

fn erase_ledger(service: &Service) {
    empty_directory(&service.workspace.resolve("task/storage/ledger"));
}

/// Runs `restore_command`, and the `activate` that it names, if any.
fn restore_and_activate(service: &Service, restore_command: &str) {
    let output = service.run_operator_command(restore_command);
    if output.contains("onesum activate") {
        service.activate_ledger(&output, "");
    }
}

fn expect_lost_revocations(service: &Service, restore_command: &str) {
    let command = find_activate_command(&service.run_operator_command(restore_command));
    service.expect_operator_failure(&command, "--accept-lost-revocations");
}

fn revoke_new_device(service: &Service) {
    service.run_operator_command(&format!("revoke {}", service.enroll_devices(1)[0].id()));
}

async fn finish_empty_round(service: &Service, round: u64) {
    service.run_operator_command(&format!("close {round}"));
    service.wait_for_outcome(round).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_refuses_a_ledger_that_the_running_replicas_do_not_name() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let snapshot = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &snapshot);
    finish_empty_round(&service, 1).await;
    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &snapshot);

    (service.workspace).expect_failure("recover task", 1, "onesum restore");
    let output = service.workspace.expect_success("recover task --force");
    assert!(output.contains("The rounds from 2 up"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_certificate_before_a_published_round_is_not_reported_as_aborted() {
    // Without the first `restore`, the gap begins at round 1.
    for is_restored_first in [true, false] {
        let mut service = Service::start(build_options(Backend::Local)).await;
        finish_empty_round(&service, 1).await;
        service.run_operator_command("backup backup");
        finish_empty_round(&service, 2).await;
        finish_empty_round(&service, 3).await;
        service.kill_nodes(&AGGREGATORS);
        empty_directory(&service.workspace.resolve("task/storage"));
        service.replace_storage("restore backup");
        service.start_nodes().await;
        let published = service.fill_round(4, FLOOR).await;
        service.publish_round(&published).await;
        service.run_operator_command("backup backup");

        stop_nodes(&mut service);
        erase_ledger(&service);
        service.erase_replicas(&ENCLAVES);
        service.run_operator_command(if is_restored_first {
            "restore backup"
        } else {
            "restore"
        });
        service.workspace.expect_success("recover task");
        wait_for_epoch(&mut service, 1).await;
        let restore = format!("restore backup {CONFIG_ARGUMENT}");
        service.workspace.build_command(&restore).output().unwrap();
        finish_empty_round(&service, FIRST_RECOVERED_ROUND).await;
        published.assert_published(&service.build_client()).await;
        let audit = format!("audit --trust task/trust.toml --url {}", service.get_url());
        service.workspace.expect_failure(&audit, 1, "round 2");
        assert!((service.run_client_command("audit --from 4")).contains("round 4: published"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_of_stopped_nodes_still_reports_a_lost_revocation() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let snapshot = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &snapshot);
    revoke_new_device(&service);
    service.run_operator_command("backup backup");
    stop_nodes(&mut service);
    replace_sqlite_ledger(&service, &snapshot);

    (service.workspace).expect_failure("recover task", 1, "onesum restore");
    service.workspace.expect_success("recover task --force");
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "lost 1 revoke command").await;
    expect_lost_revocations(&service, "restore");
    restore_and_activate(&service, "restore backup");
    wait_for_epoch(&mut service, 1).await;
    assert_eq!(
        service
            .run_operator_command("revoke --list")
            .lines()
            .count(),
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_of_an_earlier_epoch_does_not_supersede_the_marks() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS);
    erase_ledger(&service);
    restore_and_activate(&service, "restore");
    let snapshot = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &snapshot);

    stop_nodes(&mut service);
    erase_ledger(&service);
    service.erase_replicas(&ENCLAVES);
    service.run_operator_command("restore");
    service.workspace.expect_success("recover task");
    wait_for_epoch(&mut service, 1).await;
    revoke_new_device(&service);

    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &snapshot);
    expect_lost_revocations(&service, "restore");
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_between_a_recovery_and_its_restore_is_not_lost_unnoticed() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    (0..2).for_each(|_| revoke_new_device(&service));
    service.run_operator_command("backup backup");
    stop_nodes(&mut service);
    erase_ledger(&service);
    service.erase_replicas(&ENCLAVES);
    service.run_operator_command("restore");
    service.workspace.expect_success("recover task");
    wait_for_epoch(&mut service, 1).await;
    revoke_new_device(&service);
    service.run_operator_command("restore backup");

    service.kill_nodes(&AGGREGATORS);
    erase_ledger(&service);
    expect_lost_revocations(&service, "restore backup");
}

#[tokio::test(flavor = "multi_thread")]
async fn first_round_of_a_recovery_has_the_configured_duration() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.run_operator_command("configure --round-seconds 7200");
    service.workspace.expect_success("recover task --force");
    wait_for_epoch(&mut service, 1).await;
    assert_eq!(
        service.fetch_status().await.open_round.unwrap().duration_ms,
        7_200_000
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn reinstatement_before_a_recovery_undoes_no_later_revocation() {
    for is_revocation_in_backup in [false, true] {
        let mut service = Service::start(build_options(Backend::Local)).await;
        let (device_id, snapshot) = (
            service.enroll_devices(1)[0].id().to_string(),
            service.workspace.resolve("saved.sqlite"),
        );
        let revoke = format!("revoke {device_id}");
        service.run_operator_command(&revoke);
        service.run_operator_command(&format!("revoke --undo {device_id}"));
        save_sqlite_ledger(&service, &snapshot);
        if is_revocation_in_backup {
            service.run_operator_command(&revoke);
        }
        service.run_operator_command("backup backup");

        stop_nodes(&mut service);
        service.erase_replicas(&ENCLAVES);
        match is_revocation_in_backup {
            true => replace_sqlite_ledger(&service, &snapshot),
            false => erase_ledger(&service),
        }
        service.run_operator_command("restore");
        service.workspace.expect_success("recover task");
        wait_for_epoch(&mut service, 1).await;
        match is_revocation_in_backup {
            true => revoke_new_device(&service),
            false => drop(service.run_operator_command(&revoke)),
        }
        service.expect_operator_failure("backup backup", "restore it first");
        service.run_operator_command("restore backup");
        assert!((service.run_operator_command("revoke --list")).contains(&device_id));
        service.run_operator_command("backup backup");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_of_a_copy_leaves_a_store_outside_its_directory_to_the_original() {
    let mut service = Service::create(build_options(Backend::Local));
    let (link, disk) = (
        service.workspace.resolve("task/storage/blobs-2"),
        service.workspace.resolve("disk"),
    );
    fs::create_dir(&disk).unwrap();
    std::os::unix::fs::symlink(&disk, link).unwrap();
    service.start_nodes().await;
    stop_nodes(&mut service);
    let read_label = |path: &str| service.workspace.read_text(&format!("{path}/_label"));
    let old_labels = ["task/storage/blobs-0", "disk"].map(read_label);

    copy_contents(&service, "task", "restore_test");
    let output = service.workspace.expect_success("recover restore_test");
    assert_eq!(output.matches("onesum set-store").count(), 1, "{output}");
    assert!(
        output.contains("set-store store-2 --address blobs-2"),
        "{output}"
    );
    assert_ne!(read_label("restore_test/storage/blobs-0"), old_labels[0]);
    assert_eq!(["task/storage/blobs-0", "disk"].map(read_label), old_labels);
}
