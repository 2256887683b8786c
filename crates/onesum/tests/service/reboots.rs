//! Disk snapshots that are reverted, and reboots, which a host cannot tell from a reverted snapshot.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use onesum_client::{CheckInOptions, DeviceFile, MemoryDevice, SubmitOptions, Wait};
use onesum_cluster::Backend;
use onesum_protocol::RoundNumber;
use onesum_protocol::api::ErrorCode;

use crate::copies::{
    assert_round_is_in_gap, copy_contents, erase_host_memory, revert_to_snapshot, stop_nodes,
};
use crate::harness::{AGGREGATORS, FLOOR, Service, build_options};
use crate::recoveries::recover_and_publish;

/// Leaves every node stopped, and round 1 closed without an outcome.
fn close_round_before_reboot(service: &mut Service) {
    service.kill_nodes(&AGGREGATORS);
    service.run_operator_command("close 1");
    stop_nodes(service);
    erase_host_memory(service);
}

#[tokio::test(flavor = "multi_thread")]
async fn reverted_snapshot_halts_without_any_device() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    stop_nodes(&mut service);
    copy_contents(&service, "task", "snapshot");
    service.start_nodes().await;
    service.run_operator_command("close 1");
    service.wait_for_outcome(1).await;

    stop_nodes(&mut service);
    revert_to_snapshot(&service);
    recover_and_publish(&mut service, 1).await;
    assert_round_is_in_gap(&service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_deployment_decides_once_enough_devices_have_uploaded() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let first = service.fill_round(1, FLOOR).await;
    close_round_before_reboot(&mut service);
    service.start_nodes().await;
    let mut second = service.fill_round(2, FLOOR / 2).await;

    // A restart neither ends the wait nor begins it again.
    stop_nodes(&mut service);
    service.start_nodes().await;
    let client = service.build_client();
    let phones = service.prepare_phones(&second.round, FLOOR / 2);
    second.upload_all(&client, &phones[1..]).await;
    let outcome = client
        .fetch_outcome(RoundNumber(1), Wait::NonBlocking)
        .await;
    assert_eq!(outcome.unwrap_err().code(), Some(ErrorCode::OutcomePending));

    second.upload_all(&client, &phones[..1]).await;
    first.assert_published(&client).await;
    service.publish_round(&second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_deployment_decides_once_enough_devices_have_polled() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    close_round_before_reboot(&mut service);
    service.start_nodes().await;

    let client = service.build_client();
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..CheckInOptions::default()
    };
    let poll_service = async |(index, device)| {
        let device = Arc::new(MemoryDevice::new(device));
        let client = client.with_device(device.clone());
        match index % 3 {
            0 => drop(client.check_in(device, &options).await.unwrap()),
            1 => drop(client.fetch_open_round().await.unwrap()),
            _ => drop(
                client
                    .fetch_outcome(RoundNumber(1), Wait::NonBlocking)
                    .await,
            ),
        }
    };
    let devices = service.enroll_devices(FLOOR).into_iter().enumerate();
    (stream::iter(devices).for_each_concurrent(16, poll_service)).await;
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_snapshot_halts_once_a_device_with_a_lost_receipt_polls() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    stop_nodes(&mut service);
    copy_contents(&service, "task", "snapshot");
    service.start_nodes().await;
    let (path, device) = (
        service.workspace.resolve("device.json"),
        service.enroll_devices(1).remove(0),
    );
    let store = Arc::new(DeviceFile::create(&path, &device).unwrap());
    let client = service.build_client();
    let update = vec![1; client.trust().task.parameters().dimension as usize];
    (client
        .submit(store, update, &SubmitOptions::default())
        .await)
        .unwrap();

    stop_nodes(&mut service);
    revert_to_snapshot(&service);
    erase_host_memory(&service);
    service.start_nodes().await;
    let client = (service.build_client()).with_device(Arc::new(DeviceFile::open(path).unwrap()));
    (client
        .fetch_outcome(RoundNumber(1), Wait::NonBlocking)
        .await)
        .unwrap_err();
    recover_and_publish(&mut service, 1).await;
    assert_round_is_in_gap(&service, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebooted_deployment_decides_once_an_operator_confirms() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let cohort = service.fill_round(1, FLOOR).await;
    stop_nodes(&mut service);
    erase_host_memory(&service);
    service.start_nodes().await;
    let reason = service.fetch_status().await.delay_reason.unwrap();
    assert!(reason.contains("onesum confirm"), "{reason}");
    let metrics = service.fetch_text("/metrics").await;
    assert!(
        metrics.contains("\nonesum_awaiting_confirmation 1\n"),
        "{metrics}"
    );
    service.run_operator_command("confirm");
    service.publish_round(&cohort).await;
}
