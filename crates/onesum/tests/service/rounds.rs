//! Who is a member of a round, and when it is published.

use std::time::Duration;

use futures::future::join_all;
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::AbortReason;
use onesum_protocol::api::ErrorCode;
use onesum_testing::wait_until_async;
use tokio::time::sleep;

use crate::harness::{FLOOR, Service, build_options};
use crate::phones::start_upload;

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
async fn min_member_count_of_1200_aborts_1100_members_and_publishes_1200() {
    let service = Service::start(InitOptions {
        min_member_count: 1_200,
        ..build_options(Backend::Local)
    })
    .await;
    service.fill_round(1, 1_100).await;
    service.run_operator_command("close 1");
    let member_count = service.expect_abort(1, AbortReason::TooFewMembers).await;
    assert_eq!(member_count, 1_100);

    let cohort = service.fill_round(2, 1_200).await;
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
