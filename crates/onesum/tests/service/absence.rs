//! Something is reported as absent for good only if nothing that could hold it is unreachable.

use std::fs;
use std::path::PathBuf;

use onesum_admin::{Admin, AdminError};
use onesum_cluster::{Backend, read_cluster_access};
use onesum_protocol::api::{
    build_members_path, build_model_file_path, build_outcome_path, build_refusals_path,
    build_update_path,
};
use onesum_protocol::{DeviceId, ModelDigest, RoundNumber};
use onesum_state::StateError;
use onesum_testing::{wait_until, wait_until_async};

use crate::backup::{abort_empty_round, lose_storage, recover_task, restore_ledger};
use crate::copies::FIRST_RECOVERED_ROUND;
use crate::harness::{AGGREGATORS, FLOOR, Service, build_options, empty_directory};
use crate::ledger_copies::{replace_sqlite_ledger, save_sqlite_ledger, wait_until_unready};
use crate::support::list_files;

async fn fetch_reply(service: &Service, path: &str) -> String {
    let base_path = service.cluster.get_trust().build_base_path().unwrap();
    service.fetch_text(&(base_path + path)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_absence_is_final_while_a_store_is_down() {
    let mut service = Service::start(build_options(Backend::Cluster)).await;
    recover_task(&mut service, 1).await;
    let round = RoundNumber::FIRST;
    let final_replies = [
        (build_outcome_path(round), "round_in_gap"),
        (
            build_model_file_path(round, ModelDigest::hash_model(b"model")),
            "model_not_published",
        ),
        (build_refusals_path(round), "[]"),
    ];
    service.kill_nodes(&["store-2"]);
    for (path, _) in &final_replies {
        let reply = fetch_reply(&service, path).await;
        assert!(reply.contains("unavailable"), "{path}: {reply}");
        let is_certificate_missing = reply.contains(r#""is_certificate_missing":true"#);
        assert!(
            is_certificate_missing || !path.ends_with("/outcome"),
            "{reply}"
        );
    }
    service.start_nodes().await;
    for (path, expected) in &final_replies {
        wait_until_async(expected, async || {
            fetch_reply(&service, path).await.contains(expected)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certified_file_that_every_store_has_lost_gets_a_final_error() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    abort_empty_round(&service, 1).await;
    lose_storage(&mut service);
    service.replace_storage("restore");
    service.start_nodes().await;
    service.wait_for_outcome(1).await;
    let round = RoundNumber::FIRST;
    for path in [
        build_members_path(round),
        build_update_path(round, DeviceId([1; 16])),
    ] {
        let reply = fetch_reply(&service, &path).await;
        assert!(reply.contains("outcome_lost"), "{path}: {reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sqlite_snapshot_is_restored_while_the_aggregators_run() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    let saved_path = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &saved_path);

    service.kill_nodes(&AGGREGATORS);
    let ledger_directory = service.workspace.resolve("task/storage/ledger");
    empty_directory(&ledger_directory);
    service.cluster.start_all().unwrap();
    wait_until_unready(&service, 0, "onesum restore").await;
    fs::copy(saved_path, ledger_directory.join("ledger.sqlite")).unwrap();
    restore_ledger(&service, "restore");
    service.start_nodes().await;
    service.publish_round(&cohort).await;
}

/// A command that went on would use epoch 0 and no stores once the ledger answers.
#[tokio::test(flavor = "multi_thread")]
async fn a_command_does_not_start_without_the_ledger() {
    let service = Service::create(build_options(Backend::Cluster));
    let config_path = service.cluster.get_config_path(AGGREGATORS[0]);
    let access = read_cluster_access(&config_path).unwrap();
    let error = Admin::connect(&access).await.err();
    assert!(
        matches!(error, Some(AdminError::State(StateError::Ledger(_)))),
        "{error:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_copies_the_certificates_that_a_restored_ledger_lacks() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let saved_path = service.workspace.resolve("saved.sqlite");
    save_sqlite_ledger(&service, &saved_path);
    recover_task(&mut service, 1).await;
    abort_empty_round(&service, FIRST_RECOVERED_ROUND).await;
    let directories = [0, 1, 2].map(|index| {
        (service.workspace).resolve(format!("task/storage/blobs-{index}/outcomes/1000000"))
    });
    let is_complete = |path: &PathBuf| !path.to_string_lossy().contains("/.staging-");
    let has_all_copies = || {
        (directories.iter())
            .all(|directory| directory.exists() && list_files(directory).iter().any(is_complete))
    };
    wait_until("the certificate is archived", has_all_copies);

    service.kill_nodes(&AGGREGATORS);
    replace_sqlite_ledger(&service, &saved_path);
    for directory in &directories[1..] {
        fs::remove_dir_all(directory).unwrap();
    }
    service.expect_operator_failure("repair", "onesum restore");
    restore_ledger(&service, "restore");
    service.run_operator_command("repair");
    assert!(has_all_copies());
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_inside_a_gap_are_repaired() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    abort_empty_round(&service, 1).await;
    recover_task(&mut service, 1).await;
    service.run_operator_command("repair");

    // Repair reads no certificate's content, so a copy of that of round 1 stands for a later one.
    let resolve = |index, round: u64| {
        let path = format!(
            "task/storage/blobs-{index}/outcomes/{}/{round}",
            round / 1000
        );
        service.workspace.resolve(path)
    };
    let source = list_files(&resolve(0, 1)).remove(0);
    let file_name = source.file_name().unwrap();
    fs::create_dir_all(resolve(0, 1000)).unwrap();
    fs::hard_link(&source, resolve(0, 1000).join(file_name)).unwrap();
    abort_empty_round(&service, FIRST_RECOVERED_ROUND).await;
    wait_until("the copy is repaired", || {
        resolve(1, 1000).join(file_name).exists()
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_approves_no_replacement_without_a_second_copy_or_a_ledger() {
    let mut service = Service::create(build_options(Backend::Local));
    service.expect_operator_failure("repair", "the ledger is empty");
    service.edit_storage_plan(|plan| {
        (plan.stores[1..].iter_mut()).for_each(|store| store.is_archive = false)
    });
    service.start_nodes().await;
    service.expect_operator_failure("repair", "the only copy");
    service.expect_operator_failure("configure --archive store-1", "use 1, or at least 3");
    service.run_operator_command("configure --archive store-1,store-2");
    service.run_operator_command("repair");
}
