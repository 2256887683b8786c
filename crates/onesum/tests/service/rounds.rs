//! Who is a member of a round, and when it is published.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use onesum_client::{BodyStream, Client, HttpTransport, RequestError, Transport};
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{AbortReason, Trust};
use onesum_testing::wait_until_async;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use url::Url;

use crate::harness::{FLOOR, Service, build_options};
use crate::phones::{Phone, start_upload};
use crate::support::{build_client_options, build_http_client};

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

/// Every racing upload is open at its aggregator before the deadline. Only its last byte is timed.
#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_race_the_deadline_are_wholly_in_or_wholly_out() {
    let service = Service::start(build_options(Backend::Local)).await;
    let mut cohort = service.fill_round(1, FLOOR).await;
    let urls = service.cluster.get_aggregator_urls();
    let (mut uploads, mut last_bytes) = (Vec::new(), Vec::new());
    let phones = service.prepare_phones(&cohort.round, 150);
    for (phone, url) in phones.iter().zip(urls.iter().cycle()) {
        let transport = Arc::new(WithholdingTransport {
            http: HttpTransport::new(None, &urls).unwrap(),
            last_byte: CancellationToken::new(),
        });
        last_bytes.push(transport.last_byte.clone());
        let (trust, options) = (service.workspace.read_trust(), build_client_options());
        let client = Client::with_transport(trust, vec![url.clone()], transport, options);
        uploads.push(start_upload(&client.unwrap(), phone));
    }
    for (phone, url) in phones.iter().zip(urls.iter().cycle()) {
        wait_for_prefix(service.cluster.get_trust(), url, phone).await;
    }

    // The first upload ends before the deadline and the last after the close. The others span both.
    last_bytes[0].cancel();
    cohort.record_upload(uploads.remove(0).await);
    let (round, remaining) = (cohort.round.number(), Duration::from_millis(500));
    let admin = service.connect_round_control().await;
    admin.set_remaining_time(round, remaining).await.unwrap();
    let (latest_byte, racing_bytes) = last_bytes.split_last().unwrap();
    for last_byte in racing_bytes {
        last_byte.cancel();
        sleep(Duration::from_millis(10)).await;
    }
    service.wait_for_round(2).await;
    latest_byte.cancel();

    let results = join_all(uploads).await;
    assert!(results.last().unwrap().1.is_err());
    for (phone, result) in results {
        match result {
            Err(error) => assert_eq!(error.code(), Some(ErrorCode::RoundClosed), "{error}"),
            receipt => cohort.record_upload((phone, receipt)),
        }
    }
    cohort.assert_published(&service.build_client()).await;
}

/// Sends all of an upload but its last byte, and that once `last_byte` is cancelled.
struct WithholdingTransport {
    http: HttpTransport,
    last_byte: CancellationToken,
}

#[async_trait]
impl Transport for WithholdingTransport {
    async fn send(
        &self,
        mut request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        if let Some(body) = request.body_mut().take() {
            let chunks: Vec<_> = body.try_collect().await.unwrap();
            let mut prefix = Bytes::from(chunks.concat());
            let suffix = prefix.split_off(prefix.len() - 1);
            let suffix = (self.last_byte.clone().cancelled_owned()).map(|()| suffix);
            let body = stream::iter([prefix]).chain(suffix.into_stream());
            *request.body_mut() = Some(body.map(Ok).boxed());
        }
        self.http.send(request).await
    }
}

/// Waits until the aggregator at `url` has staged a part of the phone's upload.
async fn wait_for_prefix(trust: &Trust, url: &Url, phone: &Phone) {
    let path = trust.build_base_path().unwrap() + &phone.upload.ticket.build_path();
    let http_client = build_http_client(trust);
    wait_until_async("the upload is open", async || {
        let response = http_client.get(url.join(&path).unwrap()).send().await;
        let problem: Problem = response.unwrap().json().await.unwrap();
        problem.received_bytes > Some(0)
    })
    .await;
}
