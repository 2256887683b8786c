//! An epoch gets one log, whichever disks are lost or copied.

use std::fs;
use std::path::PathBuf;

use onesum_cluster::Backend;
use onesum_testing::wait_until_async;

use crate::copies::{
    FIRST_RECOVERED_ROUND, copy_contents, erase_host_memory, read_genesis, renew_permits,
    stop_nodes, wait_for_epoch, wait_for_halt,
};
use crate::harness::{ENCLAVES, FLOOR, Service, build_options, empty_directory};

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_the_output_of_init_halts() {
    let mut service = Service::create(build_options(Backend::Local));
    copy_contents(&service, "task", "copy");
    service.start_nodes().await;
    replace_with_copy(&mut service);
    recover_and_publish(&mut service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_from_just_after_a_recovery_halts() {
    check_copy_after_recovery(Backend::Local).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_with_etcd_from_just_after_a_recovery_halts() {
    check_copy_after_recovery(Backend::Cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_that_lost_its_replicas_and_its_ledger_halts() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    stop_nodes(&mut service);
    erase_disks(&service);
    (service.workspace).expect_failure("recover task", 1, "onesum format");
    service.run_operator_command("format");
    recover_and_publish(&mut service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ledger_of_another_genesis_halts() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    stop_nodes(&mut service);
    renew_permits(&service);
    for name in ENCLAVES {
        empty_directory(&service.cluster.get_data_directory(name));
        service.cluster.start(name).unwrap();
    }
    // An aggregator on an empty ledger would do this.
    let quorum = service.connect_quorum(service.workspace.read_trust());
    let genesis = read_genesis(&service);
    wait_until_async("the replicas have a second genesis", async || {
        quorum.complete_link(&genesis).await.is_ok()
    })
    .await;

    wait_for_halt(&mut service).await;
    let output = service.run_operator_command("restore");
    assert!(output.contains("another history"), "{output}");
    service.expect_operator_failure("close 1", "another history");
    recover_and_publish(&mut service, 1).await;
}

async fn check_copy_after_recovery(backend: Backend) {
    let mut service = Service::start(build_options(backend)).await;
    stop_nodes(&mut service);
    service.workspace.expect_success("recover task --force");
    copy_contents(&service, "task", "copy");
    wait_for_epoch(&mut service, 1).await;
    replace_with_copy(&mut service);
    recover_and_publish(&mut service, 2).await;
}

/// Leaves `task` as on a new host to which `copy` was restored.
fn replace_with_copy(service: &mut Service) {
    stop_nodes(service);
    erase_host_memory(service);
    empty_directory(&service.workspace.resolve("task"));
    copy_contents(service, "copy", "task");
}

/// Empties the ledger, the stores and the replicas' disks, as after a reboot on new disks.
fn erase_disks(service: &Service) {
    erase_host_memory(service);
    let storage = fs::read_dir(service.workspace.resolve("task/storage")).unwrap();
    (storage.map(|entry| entry.unwrap().path()))
        .chain(
            ENCLAVES
                .iter()
                .map(|name| service.cluster.get_data_directory(name)),
        )
        .for_each(|directory: PathBuf| empty_directory(&directory));
}

/// Requires a halt, and an exact first round in `epoch` after its recovery.
pub async fn recover_and_publish(service: &mut Service, epoch: u64) {
    wait_for_halt(service).await;
    service.workspace.expect_success("recover task");
    wait_for_epoch(service, epoch).await;
    let first_round = epoch * (FIRST_RECOVERED_ROUND - 1) + 1;
    let cohort = service.fill_round(first_round, FLOOR).await;
    service.publish_round(&cohort).await;
}
