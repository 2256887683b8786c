//! One upload under network faults: what it costs in time and in bytes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use http::{Request, Response};
use onesum_client::{
    BodyStream, Client, ClientError, ClientOptions, PreparedUpload, RequestError, Transport,
};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{Document, Receipt, RoundNumber, Signed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{Fault, Mock, NODE_COUNT};

const DIMENSION: u32 = 200_000;
const UPLOAD_SIZE: usize = 1_457_904;
const CHUNK_SIZE: usize = 64 << 10;

struct Scenario {
    mock: Arc<Mock>,
    upload: PreparedUpload,
}

impl Scenario {
    fn new() -> Self {
        let mock = Mock::new(DIMENSION);
        let round = mock.fixture.derive_round(RoundNumber::FIRST);
        let submission = mock
            .fixture
            .prepare(&round, 0, &vec![1; DIMENSION as usize]);
        Self {
            mock,
            upload: PreparedUpload::from_submission(&round, submission),
        }
    }

    async fn try_upload(&self, node_count: usize) -> Result<Receipt, ClientError> {
        let client = self.mock.build_client(node_count);
        self.mock.prime_client(&client).await;
        client.upload(&self.upload).await
    }

    /// Returns the seconds that a successful upload took.
    async fn time_upload(&self, node_count: usize) -> f64 {
        let started_at = Instant::now();
        assert_eq!(
            self.try_upload(node_count).await.unwrap(),
            self.sign_receipt()
        );
        started_at.elapsed().as_secs_f64()
    }

    fn sign_receipt(&self) -> Receipt {
        self.mock
            .fixture
            .sign_receipt(RoundNumber::FIRST, &self.upload.ticket.entry)
    }
}

#[tokio::test(start_paused = true)]
async fn a_healthy_upload_is_one_request() {
    let scenario = Scenario::new();
    assert_eq!(scenario.time_upload(NODE_COUNT).await, 0.0);
    assert_eq!(scenario.mock.count_requests(""), 1);
}

#[tokio::test(start_paused = true)]
async fn a_failed_aggregator_s_devices_spread_over_all_others() {
    let mock = Mock::new(1);
    let round = mock.fixture.derive_round(RoundNumber::FIRST);
    let urls = mock.build_client(NODE_COUNT).aggregators().urls().to_vec();
    mock.inject_always("node0", Fault::RefuseConnection);
    let mut fallback_counts = [0; NODE_COUNT];
    // One device in six takes each fallback, so a count of 0 has a probability under 2^-50.
    for index in 0..200 {
        let (trust, options) = (mock.fixture.trust.clone(), ClientOptions::default());
        let client = Client::with_transport(trust, urls.clone(), mock.clone(), options).unwrap();
        mock.prime_client(&client).await;
        let count_uploads = |node| mock.count_requests(&format!("PUT node{node}"));
        let before: [_; NODE_COUNT] = std::array::from_fn(count_uploads);
        let submission = mock.fixture.prepare(&round, index, &[1]);
        let upload = PreparedUpload::from_submission(&round, submission);
        client.upload(&upload).await.unwrap();
        if count_uploads(0) > before[0] {
            for node in 1..NODE_COUNT {
                fallback_counts[node] += count_uploads(node) - before[node];
            }
        }
    }
    assert!(!fallback_counts[1..].contains(&0), "{fallback_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_reply_is_looked_up_without_a_second_upload() {
    for fault in [
        Fault::LoseReply,
        Fault::WithholdReply,
        Fault::MisreportAs(ErrorCode::Unavailable),
    ] {
        let scenario = Scenario::new();
        scenario.mock.inject_once("PUT", fault);
        assert!(scenario.time_upload(NODE_COUNT).await <= 2.0);
        assert_eq!(scenario.mock.count_requests("PUT"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn broken_connections_resume_without_resending_a_byte() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_times("PUT", 6, Fault::CutUploadAfter { chunk_count: 3 });
    assert!(scenario.time_upload(NODE_COUNT).await < 2.0);
    assert_eq!(scenario.mock.count_uploaded_bytes(), UPLOAD_SIZE);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_was_offline_returns_to_the_aggregator_with_its_prefix() {
    for failed_lookup_count in 1..8 {
        let scenario = Scenario::new();
        scenario
            .mock
            .inject_once("PUT", Fault::CutUploadAfter { chunk_count: 15 });
        scenario
            .mock
            .inject_times("GET", failed_lookup_count, Fault::RefuseConnection);
        scenario.time_upload(NODE_COUNT).await;
        assert_eq!(scenario.mock.count_uploaded_bytes(), UPLOAD_SIZE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crashed_aggregator_costs_its_prefix_and_under_a_second() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_once("PUT", Fault::CutUploadAfter { chunk_count: 5 });
    scenario
        .mock
        .inject_always("node0", Fault::RefuseConnection);
    assert!(scenario.time_upload(NODE_COUNT).await < 1.5);
    assert_eq!(
        scenario.mock.count_uploaded_bytes(),
        UPLOAD_SIZE + 5 * CHUNK_SIZE
    );
}

#[tokio::test(start_paused = true)]
async fn a_paused_aggregator_costs_five_seconds() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_once("PUT", Fault::StallUploadAfter { chunk_count: 5 });
    scenario.mock.inject_always("node0", Fault::Hang);
    assert_eq!(scenario.time_upload(NODE_COUNT).await.round(), 5.0);
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_to_a_healthy_aggregator_is_replaced() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_once("PUT", Fault::StallUploadAfter { chunk_count: 5 });
    assert!(scenario.time_upload(1).await < 13.0);
    assert_eq!(scenario.mock.count_uploaded_bytes(), UPLOAD_SIZE);
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_behind_a_large_buffer_is_never_interrupted() {
    for bytes_per_second in [62_500, 16_000] {
        let scenario = Scenario::new();
        scenario.mock.inject_always(
            "PUT",
            Fault::ThrottleUpload {
                buffer_chunk_count: 100,
                bytes_per_second,
            },
        );
        assert!(scenario.time_upload(NODE_COUNT).await > 20.0);
        assert_eq!(scenario.mock.count_requests("PUT"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_finishes_when_a_load_balancer_hides_its_progress() {
    // A buffer that takes the whole body at once hides the rate too, until the timeout has doubled.
    for (buffer_chunk_count, expected_upload_count) in [(12, 1), (100, 3)] {
        let scenario = Scenario::new();
        scenario.mock.inject_always(
            "PUT",
            Fault::ThrottleUpload {
                buffer_chunk_count,
                bytes_per_second: 62_500,
            },
        );
        scenario
            .mock
            .inject_always("GET", Fault::Reject(ErrorCode::NoReceipt, None));
        scenario.time_upload(1).await;
        assert_eq!(scenario.mock.count_requests("PUT"), expected_upload_count);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_after_is_honoured() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_times("PUT", 7, Fault::Reject(ErrorCode::Overloaded, Some(5)));
    scenario.time_upload(2).await;
    // Seven refusals, one accepted request, and its body.
    assert_eq!(scenario.mock.count_requests("PUT"), 9);
    let mut attempt_count = 0;
    for pattern in ["PUT node0", "PUT node1"] {
        let mut requests = scenario.mock.list_requests(pattern);
        // The body follows the request that was not refused.
        requests.dedup_by_key(|request| request.headers.get("onesum-route").cloned());
        attempt_count += requests.len();
        assert!(requests.len() >= 2);
        for pair in requests.windows(2) {
            assert!(pair[1].sent_at - pair[0].sent_at >= Duration::from_secs(5));
        }
    }
    assert_eq!(attempt_count, 8);
}

/// Refuses every upload, and keeps its body as an HTTP stack does that is still sending.
#[derive(Default)]
struct EarlyReplyTransport(Mutex<Option<BodyStream>>);

#[async_trait]
impl Transport for EarlyReplyTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        *self.0.lock() = request.into_body();
        let problem = Problem::new(ErrorCode::RoundClosed, "");
        let body = stream::iter([Ok(serde_json::to_vec(&problem).unwrap().into())]);
        let response = Response::builder().status(problem.status);
        Ok(response.body(body.boxed()).unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn an_early_reply_ends_the_body() {
    let scenario = Scenario::new();
    let transport = Arc::<EarlyReplyTransport>::default();
    let client = Client::with_transport(
        scenario.mock.fixture.trust.clone(),
        vec!["http://node0".parse().unwrap()],
        transport.clone(),
        ClientOptions::default(),
    );
    let error = client.unwrap().upload(&scenario.upload).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::RoundClosed));
    let body = transport.0.lock().take().unwrap();
    assert_eq!(body.count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn one_overloaded_aggregator_costs_no_time() {
    let scenario = Scenario::new();
    let refusal = Fault::Reject(ErrorCode::Overloaded, Some(5));
    scenario.mock.inject_once("PUT", refusal);
    assert_eq!(scenario.time_upload(NODE_COUNT).await, 0.0);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_service_gets_one_upload_per_pause_whatever_its_url_count() {
    let scenario = Scenario::new();
    let refusal = Fault::Reject(ErrorCode::Overloaded, Some(1));
    scenario.mock.inject_times("PUT", 20, refusal);
    scenario.time_upload(NODE_COUNT).await;
    for pair in scenario.mock.list_requests("PUT")[11..=20].windows(2) {
        let pause = pair[1].sent_at - pair[0].sent_at;
        assert!(pause >= Duration::from_secs(2), "{pause:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_gets_a_verdict_after_an_overload_of_over_five_minutes() {
    let scenario = Scenario::new();
    let refusal = Fault::Reject(ErrorCode::Overloaded, Some(30));
    scenario.mock.inject_times("PUT", 11, refusal);
    (scenario.mock).inject_once("PUT", Fault::Reject(ErrorCode::RoundClosed, None));
    let error = scenario.try_upload(1).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::RoundClosed));

    // With a prefix, a lookup precedes each send. Pauses of at most 4 s end within the round.
    let (scenario, refusal) = (Scenario::new(), Fault::Reject(ErrorCode::Overloaded, None));
    (scenario.mock).inject_once("PUT", Fault::CutUploadAfter { chunk_count: 3 });
    scenario.mock.inject_times("PUT", 140, refusal);
    assert_eq!(
        scenario.try_upload(1).await.unwrap(),
        scenario.sign_receipt()
    );
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_upload_fails_after_a_lowered_timeout_or_a_later_outage() {
    for outage_seconds in [299, 300] {
        let Scenario { mock, upload } = Scenario::new();
        let options = ClientOptions {
            outage_timeout: Duration::from_secs(outage_seconds),
            ..ClientOptions::default()
        };
        let urls = vec!["http://node0".parse().unwrap()];
        let client =
            Client::with_transport(mock.fixture.trust.clone(), urls, mock.clone(), options)
                .unwrap();
        mock.inject_times("PUT", 20, Fault::Reject(ErrorCode::Overloaded, Some(30)));
        mock.inject_always("/updates/", Fault::Reject(ErrorCode::Unavailable, Some(30)));
        let expected = match outage_seconds {
            299 => ErrorCode::Overloaded,
            _ => ErrorCode::Unavailable,
        };
        assert_eq!(
            client.upload(&upload).await.unwrap_err().code(),
            Some(expected)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_endless_overload_ends_an_upload_after_an_hour_and_the_outage_timeout() {
    let (scenario, started_at) = (Scenario::new(), Instant::now());
    (scenario.mock).inject_always("PUT", Fault::Reject(ErrorCode::Overloaded, Some(30)));
    let result = timeout(Duration::from_secs(3_900), scenario.try_upload(1)).await;
    assert_eq!(
        result.unwrap().unwrap_err().code(),
        Some(ErrorCode::Overloaded)
    );
    assert!(started_at.elapsed() > Duration::from_secs(3_600));
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_service_gets_no_lookups() {
    let scenario = Scenario::new();
    let problem = Problem::new(ErrorCode::Overloaded, "");
    let refusal = Fault::AnswerAfter {
        delay: Duration::from_millis(80),
        reply: (problem.status, serde_json::to_vec(&problem).unwrap()),
    };
    scenario.mock.inject_times("PUT", 20, refusal);
    scenario.time_upload(NODE_COUNT).await;
    assert_eq!(scenario.mock.count_requests("GET /updates/"), 0);
    assert_eq!(scenario.mock.count_requests("GET"), NODE_COUNT - 1);
}

#[tokio::test(start_paused = true)]
async fn only_a_refusal_changes_the_route_through_a_load_balancer() {
    let scenario = Scenario::new();
    let mock = &scenario.mock;
    mock.inject_times("PUT", 2, Fault::Reject(ErrorCode::Overloaded, Some(1)));
    mock.inject_once("PUT", Fault::CutUploadAfter { chunk_count: 3 });
    scenario.time_upload(1).await;
    let requests = mock.list_requests("");
    let routes: Vec<_> = (requests.iter())
        .map(|request| Some(request.headers.get("onesum-route")?.to_str().unwrap()))
        .collect();
    assert_eq!(routes, [None, Some("1"), Some("2"), Some("2"), Some("2")]);
}

#[tokio::test(start_paused = true)]
async fn an_aggregator_that_is_unavailable_is_left_through_a_load_balancer() {
    let scenario = Scenario::new();
    let mock = &scenario.mock;
    mock.inject_times("PUT", 2, Fault::Reject(ErrorCode::Unavailable, Some(1)));
    scenario.time_upload(1).await;
    let requests = mock.list_requests("PUT");
    let routes: Vec<_> = (requests.iter())
        .map(|request| Some(request.headers.get("onesum-route")?.to_str().unwrap()))
        .collect();
    assert_eq!(routes, [None, Some("1"), Some("2")]);
}

#[tokio::test(start_paused = true)]
async fn a_failing_proxy_gets_a_bounded_number_of_bodies() {
    let scenario = Scenario::new();
    let failure = Fault::AnswerAfter {
        delay: Duration::from_millis(80),
        reply: (502, Vec::new()),
    };
    scenario.mock.inject_always("PUT", failure);
    let error = scenario.try_upload(1).await.unwrap_err().to_string();
    assert!(error.contains("HTTP status 502"), "{error}");
    let sent_bytes = scenario.mock.count_uploaded_bytes();
    assert!(sent_bytes <= (16 << 20) + UPLOAD_SIZE, "{sent_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_proxy_s_413_is_explained_with_the_upload_size() {
    let scenario = Scenario::new();
    let refusal = Fault::Answer(413, b"<html>".to_vec());
    scenario.mock.inject_always("PUT", refusal);
    let error = scenario.try_upload(1).await.unwrap_err().to_string();
    assert!(
        error.contains("proxy") && error.contains("1457904 bytes"),
        "{error}"
    );
    assert_eq!(scenario.mock.count_requests(""), 1);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_upload_probes_few_of_many_urls() {
    let scenario = Scenario::new();
    let urls = (0..10).map(|index| format!("http://node{index}").parse().unwrap());
    let (trust, mock) = (scenario.mock.fixture.trust.clone(), scenario.mock.clone());
    let client = Client::with_transport(trust, urls.collect(), mock, ClientOptions::default());
    scenario.mock.inject_always("", Fault::Hang);
    let client = client.unwrap();
    scenario.mock.prime_client(&client).await;
    let upload = timeout(Duration::from_secs(6), client.upload(&scenario.upload));
    assert!(upload.await.is_err());
    assert_eq!(scenario.mock.count_requests("GET"), 3);
}

#[tokio::test(start_paused = true)]
async fn an_upload_outlasts_an_outage_at_a_bounded_request_rate() {
    let scenario = Scenario::new();
    scenario.mock.inject_always("", Fault::RefuseConnection);
    let recovery = async {
        sleep(Duration::from_secs(200)).await;
        scenario.mock.clear_faults();
    };
    let (seconds, ()) = tokio::join!(scenario.time_upload(NODE_COUNT), recovery);
    assert!(seconds <= 204.0);
    assert!(scenario.mock.count_requests("node0") < 110);
}

#[tokio::test(start_paused = true)]
async fn a_permanent_outage_reports_each_url() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_always("node0", Fault::RefuseConnection);
    scenario
        .mock
        .inject_always("node1", Fault::Reject(ErrorCode::Unavailable, Some(1)));
    assert_eq!(
        scenario.try_upload(2).await.unwrap_err().to_string(),
        "no server gave a usable reply:\n  http://node0.invalid: connection refused\n  http://node1.invalid: unavailable"
    );
}

#[tokio::test(start_paused = true)]
async fn a_corrupted_prefix_restarts_the_upload_once() {
    let scenario = Scenario::new();
    let key = (0, scenario.upload.ticket.entry.header_digest);
    scenario
        .mock
        .state
        .lock()
        .prefixes
        .insert(key, vec![0; CHUNK_SIZE]);
    scenario.mock.inject_once("PUT", Fault::RefuseConnection);
    scenario.time_upload(1).await;
    assert_eq!(
        scenario.mock.count_uploaded_bytes(),
        2 * UPLOAD_SIZE - CHUNK_SIZE
    );

    let scenario = Scenario::new();
    scenario
        .mock
        .inject_always("PUT", Fault::Reject(ErrorCode::WrongDigest, None));
    assert_eq!(
        scenario.try_upload(1).await.unwrap_err().code(),
        Some(ErrorCode::WrongDigest)
    );
    assert_eq!(scenario.mock.count_requests("PUT"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_final_refusal_costs_one_lookup_at_another_aggregator() {
    for code in [
        ErrorCode::RoundClosed,
        ErrorCode::RoundFull,
        ErrorCode::Revoked,
        ErrorCode::InvalidUpload,
        ErrorCode::WrongModel,
    ] {
        let scenario = Scenario::new();
        scenario
            .mock
            .inject_always("/updates/", Fault::Reject(code, None));
        let error = scenario.try_upload(NODE_COUNT).await.unwrap_err();
        assert!(matches!(error, ClientError::Refused(problem) if problem.code == code));
        let count_requests = |pattern| scenario.mock.count_requests(pattern);
        assert_eq!(["PUT", "/updates/"].map(count_requests), [1, 2]);

        let scenario = Scenario::new();
        scenario.mock.inject_once("PUT", Fault::Reject(code, None));
        scenario.try_upload(1).await.unwrap_err();
        assert_eq!(scenario.mock.count_requests(""), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_aggregator_gets_one_request_to_confirm_a_refusal() {
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_once("PUT", Fault::Reject(ErrorCode::RoundClosed, None));
    scenario
        .mock
        .inject_always("node1", Fault::RefuseConnection);
    let error = scenario.try_upload(2).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::RoundClosed));
    assert_eq!(scenario.mock.count_requests("node1"), 1);
}

#[tokio::test(start_paused = true)]
async fn an_invalid_receipt_is_never_accepted() {
    let template = Scenario::new();
    let (fixture, valid) = (&template.mock.fixture, template.sign_receipt());
    let mut forged = valid.clone();
    forged.signature.0[0] ^= 1;
    let untrusted = Signed::sign(valid.statement, &fixture.enrolment_key);
    let other_round = fixture.sign_receipt(RoundNumber(2), &template.upload.ticket.entry);
    let bodies = [forged, untrusted, other_round].map(|receipt| receipt.to_bytes());
    let faults = bodies
        .into_iter()
        .chain([b"<html>".to_vec()])
        .map(|body| Fault::Answer(200, body));
    for fault in faults.chain([Fault::Answer(413, Vec::new()), Fault::EndlessReply]) {
        let scenario = Scenario::new();
        scenario.mock.inject_always("node0", fault);
        assert!(matches!(
            scenario.try_upload(1).await,
            Err(ClientError::RequestsFailed(_))
        ));
        scenario.time_upload(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_aggregator_that_never_progresses_is_left_for_another() {
    for code in [ErrorCode::IncompleteBody, ErrorCode::WrongOffset] {
        let scenario = Scenario::new();
        scenario
            .mock
            .inject_always("PUT node0", Fault::Reject(code, None));
        assert!(scenario.time_upload(2).await < 5.0);
    }
    let scenario = Scenario::new();
    scenario
        .mock
        .inject_always("PUT node0", Fault::CutUploadAfter { chunk_count: 1 });
    scenario
        .mock
        .inject_always("GET node0", Fault::Reject(ErrorCode::NoReceipt, None));
    assert!(scenario.time_upload(2).await < 5.0);
}

#[tokio::test(start_paused = true)]
async fn a_proxy_s_status_during_a_body_is_followed_by_a_lookup_at_the_same_url() {
    for status in [499, 400] {
        let mock = Mock::new(1);
        mock.inject_times(
            "PUT",
            2,
            Fault::Answer(status, b"Client Closed Request".into()),
        );
        let (client, device) = (mock.build_client(NODE_COUNT), mock.build_device());
        (client.submit(device, [1], &Default::default()).await).unwrap();
        assert_eq!(mock.count_requests("PUT node0"), 3);
        assert_eq!(mock.count_requests("GET node0 /updates/"), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_forbids_every_body_is_left_after_three() {
    let mock = Mock::new(1);
    mock.inject_always("PUT", Fault::Answer(403, Vec::new()));
    let (client, device) = (mock.build_client(1), mock.build_device());
    let error = (client.submit(device, [1], &Default::default()).await).unwrap_err();
    assert!(error.to_string().contains("HTTP status 403"), "{error}");
    assert_eq!(mock.count_requests("PUT"), 3);
}
