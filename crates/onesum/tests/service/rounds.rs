//! Who is a member of a round, and when it is published.

use std::time::Duration;

use futures::future::join_all;
use onesum_client::PreparedUpload;
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, Device, Digest, Entry, Round};
use onesum_testing::wait_until_async;
use tokio::time::sleep;

use crate::harness::{FLOOR, Service, build_options};
use crate::phones::{prepare_phones, start_upload};

#[tokio::test(flavor = "multi_thread")]
async fn round_of_999_is_refused_and_round_of_1000_is_published_at_dimension_1() {
    let service = Service::start(InitOptions {
        dimension: 1,
        ..build_options(Backend::Local)
    })
    .await;
    service.expect_operator_failure("close 2", "the open round is 1");
    service.fill_round(1, FLOOR - 1).await;
    service.run_operator_command("close 1");
    let member_count = service.expect_abort(1, AbortReason::TooFewMembers).await;
    assert_eq!(member_count, FLOOR - 1);

    // Repeating the command does not close the next round.
    service.run_operator_command("close 1");
    let cohort = service.fill_round(2, FLOOR).await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn duplicates_at_every_node_count_once_at_a_prime_dimension() {
    // An upload spans two blocks of the mask and three staging chunks, and fills the last of neither.
    let service = Service::start(InitOptions {
        dimension: 82_003,
        ..build_options(Backend::Local)
    })
    .await;
    let mut cohort = service.wait_for_round(1).await;
    let urls = service.cluster.get_aggregator_urls().into_iter();
    let clients: Vec<_> = urls.map(|url| service.build_client_of(vec![url])).collect();
    for phone in service.prepare_phones(&cohort.round, 50) {
        let uploads = clients.iter().map(|client| start_upload(client, &phone));
        let results = join_all(uploads).await.into_iter();
        let mut receipts: Vec<_> = results.map(|(_, result)| result.unwrap()).collect();
        receipts.dedup();
        assert_eq!(receipts.len(), 1);
        cohort.record_upload((phone, Ok(receipts.remove(0))));
    }
    while cohort.receipts.len() < FLOOR {
        let phones = service.prepare_phones(&cohort.round, 50);
        cohort.upload_all(&service.build_client(), &phones).await;
    }
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_race_the_deadline_are_wholly_in_or_wholly_out() {
    let service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let (mut cohort, phones) = service
        .open_timed_round(Duration::from_secs(30), FLOOR + 300)
        .await;
    let (early_phones, racing_phones) = phones.split_at(FLOOR);
    cohort.upload_all(&client, early_phones).await;
    wait_until_async("the deadline is near", async || {
        let open = client.fetch_open_round().await.unwrap();
        open.round.number() > cohort.round.number() || open.remaining.as_millis() < 500
    })
    .await;

    // The starts span three seconds, and the close is due in the second of them.
    let (last_phone, racing_phones) = racing_phones.split_last().unwrap();
    let mut uploads = Vec::new();
    for phone in racing_phones {
        uploads.push(start_upload(&client, phone));
        sleep(Duration::from_millis(10)).await;
    }
    service.wait_for_round(3).await;
    uploads.push(start_upload(&client, last_phone));
    for (phone, result) in join_all(uploads).await {
        match result {
            Err(error) => assert_eq!(error.code(), Some(ErrorCode::RoundClosed), "{error}"),
            receipt => cohort.record_upload((phone, receipt)),
        }
    }
    assert!(cohort.receipts.len() < phones.len());
    cohort.assert_published(&client).await;
}

/// Returns a correctly signed upload whose body is not the masked form of the committed update.
fn prepare_contradicting_upload(round: &Round, device: &Device) -> PreparedUpload {
    let phone = prepare_phones(round, std::slice::from_ref(device)).remove(0);
    let (mut ticket, body) = (phone.upload.ticket, vec![0x55; phone.upload.body.len()]);
    let (encapsulation, commitment) = (ticket.entry.encapsulation, ticket.entry.commitment);
    let body_digest = Digest::hash_bytes(&body);
    ticket.entry = Entry::sign(round, device, encapsulation, commitment, body_digest);
    PreparedUpload {
        ticket,
        body: body.into(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn faulty_device_aborts_one_round_and_is_then_named_and_revoked() {
    let service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let (devices, faulty_device) = (
        service.enroll_devices(FLOOR),
        service.enroll_devices(1).remove(0),
    );
    let fill_round = async |number| {
        let mut cohort = service.wait_for_round(number).await;
        let phones = prepare_phones(&cohort.round, &devices);
        cohort.upload_all(&client, &phones).await;
        cohort
    };
    let upload = prepare_contradicting_upload(&fill_round(1).await.round, &faulty_device);
    client.upload(&upload).await.unwrap();
    service.run_operator_command("close 1");
    let member_count = service
        .expect_abort(1, AbortReason::CommitmentMismatch)
        .await;
    assert_eq!(member_count, FLOOR + 1);
    assert_eq!(service.run_client_command("suspects --isolated"), "");
    service.publish_round(&fill_round(2).await).await;

    service.run_client_command("result 2 --output bundle --wait");
    let suspects = service.run_client_command("suspects --isolated");
    assert_eq!(suspects, format!("{}\n", faulty_device.id()));
    let edited_list = format!("\u{feff}{}\r\n\r\n", faulty_device.id());
    service.workspace.write_file("suspects.txt", edited_list);
    service.run_operator_command("revoke --file suspects.txt");
    assert_eq!(service.run_operator_command("revoke --list"), suspects);

    // A node that offers a round has read every earlier write to the ledger.
    service.run_operator_command("close 3");
    let round = service.wait_for_round(4).await.round;
    let upload = prepare_contradicting_upload(&round, &faulty_device);
    for url in service.cluster.get_aggregator_urls() {
        let result = service.build_client_of(vec![url]).upload(&upload).await;
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::Revoked));
    }
    service.run_operator_command(&format!("revoke --undo {}", faulty_device.id()));
    wait_until_async("the device is admitted", async || {
        client.upload(&upload).await.is_ok()
    })
    .await;

    let invalid_list = format!("{suspects}not-an-id\n");
    service.workspace.write_file("invalid.txt", invalid_list);
    service.expect_operator_failure("revoke --file invalid.txt", "line 2 is not a device id");
    assert_eq!(service.run_operator_command("revoke --list"), "");
}
