//! Faulty uploads, which are refused before their receipt.

use std::collections::BTreeSet;
use std::sync::Arc;

use onesum_client::PreparedUpload;
use onesum_cluster::{Backend, InitOptions};
use onesum_crypto::testing::Check;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::{Fault, prepare_faulty_submission};
use onesum_protocol::{Device, Round, generate_secret};
use onesum_testing::wait_until_async;

use crate::harness::{ENCLAVES, FLOOR, Service, build_options};
use crate::phones::{Phone, prepare_phones, stream_uploads};
use futures::StreamExt;

/// A uniform update of dimension 101 has a norm near 5.8 * 2^31, so no honest update is clipped.
const NORM_BOUND: u64 = 8 << 31;

fn prepare_faulty_phone(round: &Round, device: &Device, fault: Fault) -> Arc<Phone> {
    let update = vec![1; round.task().layout().dimension()];
    let submission = prepare_faulty_submission(round, device, &update, &generate_secret(), fault);
    let upload = PreparedUpload::from_submission(round, submission.unwrap());
    Arc::new(Phone { update, upload })
}

#[tokio::test(flavor = "multi_thread")]
async fn round_with_every_kind_of_fault_and_one_replica_down_publishes_the_honest_sum() {
    let mut service = Service::start(InitOptions {
        norm_bound: Some(NORM_BOUND),
        ..build_options(Backend::Cluster)
    })
    .await;
    let mut cohort = service.wait_for_round(1).await;
    service.kill_nodes(&ENCLAVES[1..2]);

    // Interleaved, so that faulty uploads share batches with honest ones.
    let mut phones = service.prepare_phones(&cohort.round, FLOOR);
    let faulty_devices = service.enroll_devices(3 * Fault::ALL.len());
    let faults = Fault::ALL.into_iter().cycle();
    for (index, (device, fault)) in faulty_devices.iter().zip(faults).enumerate() {
        phones.insert(
            index * 20,
            prepare_faulty_phone(&cohort.round, device, fault),
        );
    }
    // An upload with one unusable envelope is valid, and the other replicas repair it.
    let faults = faulty_devices.iter().zip(Fault::ALL.into_iter().cycle());
    let invalid = faults.filter(|(_, fault)| fault.failing_check() != Check::Envelope);
    let faulty_ids: BTreeSet<_> = invalid.map(|(device, _)| device.id()).collect();
    let client = service.build_client();
    for (phone, result) in stream_uploads(&client, &phones).collect::<Vec<_>>().await {
        if faulty_ids.contains(&phone.upload.ticket.entry.device_id()) {
            assert_eq!(result.unwrap_err().code(), Some(ErrorCode::InvalidUpload));
        } else {
            cohort.record_upload((phone, result));
        }
    }
    service.publish_round(&cohort).await;

    let suspects = service.run_client_command("suspects --isolated");
    let suspect_ids: BTreeSet<_> = suspects.lines().map(|id| id.parse().unwrap()).collect();
    assert_eq!(suspect_ids, faulty_ids);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_device_is_named_and_revoked() {
    let service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let devices = service.enroll_devices(1);
    let device_id = devices[0].id();
    let assert_refusal_at_every_node = async |upload: &PreparedUpload, expected| {
        for url in service.cluster.get_aggregator_urls() {
            let result = service.build_client_of(vec![url]).upload(upload).await;
            assert_eq!(result.unwrap_err().code(), Some(expected));
        }
    };
    let round = service.wait_for_round(1).await.round;
    assert_eq!(service.run_client_command("suspects --isolated"), "");
    let phone = prepare_faulty_phone(&round, &devices[0], Fault::FlippedBit);
    assert_refusal_at_every_node(&phone.upload, ErrorCode::InvalidUpload).await;
    // A device gets one verdict per round.
    let phone = prepare_phones(&round, &devices).remove(0);
    assert_refusal_at_every_node(&phone.upload, ErrorCode::InvalidUpload).await;

    let suspects = service.run_client_command("suspects --isolated");
    assert_eq!(suspects, format!("{device_id}\n"));
    let edited_list = format!("\u{feff}{device_id}\r\n\r\n");
    service.workspace.write_file("suspects.txt", edited_list);
    service.run_operator_command("revoke --file suspects.txt");
    assert_eq!(service.run_operator_command("revoke --list"), suspects);

    // A node that offers a round has read every earlier write to the ledger.
    service.run_operator_command("close 1");
    let round = service.wait_for_round(2).await.round;
    let phone = prepare_phones(&round, &devices).remove(0);
    assert_refusal_at_every_node(&phone.upload, ErrorCode::Revoked).await;
    service.run_operator_command(&format!("revoke --undo {device_id}"));
    wait_until_async("the device is admitted", async || {
        client.upload(&phone.upload).await.is_ok()
    })
    .await;

    let invalid_list = format!("{suspects}not-an-id\n");
    service.workspace.write_file("invalid.txt", invalid_list);
    service.expect_operator_failure("revoke --file invalid.txt", "line 2 is not a device id");
    assert_eq!(service.run_operator_command("revoke --list"), "");
}
