//! Which of many URLs an upload uses: in a small task, under overload, and after the loss of a zone.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{Client, ClientOptions, GROUP_HEADER, PreparedUpload, Wait};
use onesum_protocol::api::{ErrorCode, OFFSET_HEADER};
use onesum_protocol::{Digest, RoundNumber};
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{Fault, Mock};

const URL_COUNT: usize = 9;

struct Scenario {
    mock: Arc<Mock>,
    upload: PreparedUpload,
}

impl Scenario {
    fn new(group_count: u32) -> Self {
        let mock = Mock::new(1);
        mock.state.lock().upload_group_count = NonZeroU32::new(group_count);
        let round = mock.fixture.derive_round(RoundNumber::FIRST);
        let upload = PreparedUpload::from_submission(&round, mock.fixture.prepare(&round, 0, &[1]));
        Self { mock, upload }
    }

    /// Returns a new client that has fetched the open round.
    async fn build_client(&self, shuffle_urls: bool) -> Client {
        let urls = (0..URL_COUNT).map(|index| format!("http://node{index}").parse().unwrap());
        let options = ClientOptions {
            shuffle_urls,
            ..ClientOptions::default()
        };
        let (trust, mock) = (self.mock.fixture.trust.clone(), self.mock.clone());
        let client = Client::with_transport(trust, urls.collect(), mock, options).unwrap();
        self.mock.prime_client(&client).await;
        client
    }

    /// Uploads with `device_count` entries, each of which the mock must refuse for good.
    async fn upload_entries(&self, device_count: u8) {
        (self.mock).inject_always("/updates/", Fault::Reject(ErrorCode::RoundClosed, None));
        for index in 0..device_count {
            let mut upload = self.upload.clone();
            upload.ticket.entry.header_digest = Digest([index; 32]);
            let result = self.build_client(true).await.upload(&upload).await;
            assert_eq!(result.unwrap_err().code(), Some(ErrorCode::RoundClosed));
        }
    }

    fn list_nodes(&self, pattern: &str) -> BTreeSet<usize> {
        let has_request =
            |index: &usize| self.mock.count_requests(&format!("{pattern} node{index}")) > 0;
        (0..URL_COUNT).filter(has_request).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_uses_as_many_aggregators_as_it_has_groups() {
    for (group_count, expected_counts) in [(1, 1..=1), (3, 3..=3), (0, 6..=9), (u32::MAX, 6..=9)] {
        let scenario = Scenario::new(group_count);
        scenario.upload_entries(60).await;
        let nodes = scenario.list_nodes("PUT");
        assert!(
            expected_counts.contains(&nodes.len()),
            "{group_count}: {nodes:?}"
        );
        for request in scenario.mock.list_requests("/updates/") {
            assert_eq!(request.headers.contains_key(GROUP_HEADER), group_count > 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fixed_order_of_urls_outweighs_the_group() {
    let scenario = Scenario::new(3);
    scenario
        .mock
        .inject_always("/updates/", Fault::Reject(ErrorCode::RoundClosed, None));
    let mut upload = scenario.upload.clone();
    upload.ticket.entry.header_digest = Digest([1; 32]);
    scenario
        .build_client(false)
        .await
        .upload(&upload)
        .await
        .unwrap_err();
    assert_eq!(scenario.list_nodes("PUT"), [0].into());
}

#[tokio::test(start_paused = true)]
async fn the_groups_of_a_lost_aggregator_stay_whole() {
    let scenario = Scenario::new(1);
    scenario.mock.inject_always("node0 /current", Fault::Hang);
    for _ in 0..30 {
        let (client, started_at) = (scenario.build_client(true).await, Instant::now());
        client.upload(&scenario.upload).await.unwrap();
        assert!(started_at.elapsed() <= Duration::from_millis(400));
    }
    // A client that has just had a reply from node 0 sends its body there.
    assert_eq!(scenario.list_nodes("PUT").range(1..).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_refused_group_moves_to_its_backup_at_once_and_then_spreads() {
    let (scenario, started_at) = (Scenario::new(1), Instant::now());
    (scenario.mock).inject_always("PUT node0", Fault::Reject(ErrorCode::Overloaded, Some(5)));
    scenario.upload_entries(60).await;
    let nodes = scenario.list_nodes("PUT");
    assert_eq!((nodes.len(), started_at.elapsed()), (2, Duration::ZERO));

    scenario.mock.clear_faults();
    for index in nodes {
        let refusal = Fault::Reject(ErrorCode::Overloaded, Some(5));
        scenario
            .mock
            .inject_always(format!("PUT node{index}").leak(), refusal);
    }
    scenario.upload_entries(60).await;
    assert!(scenario.list_nodes("PUT").len() > 6);
}

#[tokio::test(start_paused = true)]
async fn a_long_overload_gets_one_request_for_each_retry_after() {
    let scenario = Scenario::new(0);
    (scenario.mock).inject_times("PUT", 20, Fault::Reject(ErrorCode::Overloaded, Some(10)));
    scenario
        .build_client(true)
        .await
        .upload(&scenario.upload)
        .await
        .unwrap();
    for pair in scenario.mock.list_requests("PUT")[3..=20].windows(2) {
        assert!(pair[1].sent_at - pair[0].sent_at >= Duration::from_secs(10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_service_that_is_silent_everywhere_gets_few_requests() {
    let scenario = Scenario::new(0);
    let client = scenario.build_client(true).await;
    scenario.mock.inject_always("", Fault::Hang);
    let request = timeout(
        Duration::from_secs(30),
        client.retry_during_outage(|| client.fetch_open_round()),
    );
    assert!(request.await.is_err());
    let request_count = scenario.mock.count_requests("");
    assert!(request_count <= 15, "{request_count}");
}

#[tokio::test(start_paused = true)]
async fn a_refused_upload_keeps_to_few_urls_and_offers_only_its_last_byte() {
    for (retry_after, max_url_count) in [(1, 6), (30, 4)] {
        let scenario = Scenario::new(0);
        let refusal = Fault::Reject(ErrorCode::Overloaded, Some(retry_after));
        scenario.mock.inject_always("PUT", refusal);
        let client = scenario.build_client(true).await;
        let upload = timeout(Duration::from_secs(30), client.upload(&scenario.upload));
        assert!(upload.await.is_err());
        assert!(scenario.list_nodes("").len() <= max_url_count);
        let sends = scenario.mock.list_requests("PUT");
        assert!(sends.len() > 2);
        assert!(
            sends[1..]
                .iter()
                .all(|send| send.headers["content-length"] == "1")
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_body_follows_an_admitted_last_byte_to_the_same_url() {
    let scenario = Scenario::new(0);
    (scenario.mock).inject_once("PUT", Fault::Reject(ErrorCode::Overloaded, Some(5)));
    scenario
        .build_client(false)
        .await
        .upload(&scenario.upload)
        .await
        .unwrap();
    let sends = scenario.mock.list_requests("PUT node1");
    let has_offsets = Vec::from_iter(
        sends
            .iter()
            .map(|send| send.headers.contains_key(OFFSET_HEADER)),
    );
    assert_eq!(has_offsets, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn two_aggregators_that_always_refuse_only_delay_an_upload() {
    let (scenario, started_at) = (Scenario::new(0), Instant::now());
    for pattern in ["PUT node0", "PUT node1"] {
        (scenario.mock).inject_always(pattern, Fault::Reject(ErrorCode::Overloaded, Some(3_600)));
    }
    scenario
        .build_client(false)
        .await
        .upload(&scenario.upload)
        .await
        .unwrap();
    assert!(started_at.elapsed() <= Duration::from_secs(10));
}

/// The zone is lost after the open round was fetched from node 0, so the body goes to a silent URL.
#[tokio::test(start_paused = true)]
async fn an_upload_outlasts_the_loss_of_any_third_of_its_urls() {
    let scenario = Scenario::new(0);
    let mut max_delay = Duration::ZERO;
    for second in 1..URL_COUNT {
        for third in second + 1..URL_COUNT {
            scenario.mock.clear_faults();
            scenario.mock.state.lock().members.clear();
            for index in [0, second, third] {
                scenario
                    .mock
                    .inject_always(format!("node{index}").leak(), Fault::Hang);
            }
            let (client, started_at) = (scenario.build_client(false).await, Instant::now());
            client.upload(&scenario.upload).await.unwrap();
            max_delay = max_delay.max(started_at.elapsed());
        }
    }
    assert!(max_delay <= Duration::from_secs(7), "{max_delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_healthy_wait_for_an_outcome_makes_only_long_polls() {
    let scenario = Scenario::new(0);
    let client = scenario.build_client(true).await;
    let delay = Duration::from_secs(4);
    let problem = onesum_protocol::api::Problem::new(ErrorCode::OutcomePending, "");
    let reply = (problem.status, serde_json::to_vec(&problem).unwrap());
    for (pattern, delay) in [("wait_ms=4000", delay), ("wait_ms=8000", 2 * delay)] {
        let reply = reply.clone();
        scenario
            .mock
            .inject_always(pattern, Fault::AnswerAfter { delay, reply });
    }
    tokio::select! {
        _ = client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal) => unreachable!(),
        () = sleep(Duration::from_secs(99)) => {}
    }
    let counts = ["/outcome$", "wait_ms"].map(|pattern| scenario.mock.count_requests(pattern));
    assert_eq!(counts, [1, 26]);
}

/// The aggregator's other replies show no fault, as on a path that drops only large packets.
fn list_body_faults() -> [Fault; 4] {
    [
        Fault::StallUploadAfter { chunk_count: 0 },
        Fault::RefuseConnection,
        Fault::CutUploadAfter { chunk_count: 0 },
        Fault::Answer(502, Vec::new()),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_group_leaves_an_aggregator_that_gets_no_body() {
    for fault in list_body_faults() {
        let scenario = Scenario::new(1);
        scenario.mock.inject_always("PUT node0", fault);
        let client = scenario.build_client(true).await;
        client.upload(&scenario.upload).await.unwrap();
        let counts = ["PUT node0", "PUT"].map(|pattern| scenario.mock.count_requests(pattern));
        assert_eq!(counts, [1, 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_s_route_changes_after_each_send_without_progress_and_each_failed_lookup() {
    let cases = list_body_faults().map(|fault| ("PUT", 2, fault));
    for (pattern, count, fault) in
        cases
            .into_iter()
            .chain([("/updates/", 3, Fault::RefuseConnection)])
    {
        let Scenario { mock, upload } = Scenario::new(1);
        mock.inject_times(pattern, count, fault);
        let client = mock.build_client(1);
        mock.prime_client(&client).await;
        client.upload(&upload).await.unwrap();
        let last_send = mock.list_requests("PUT").pop().unwrap();
        let route = last_send.headers["onesum-route"].to_str().unwrap();
        assert!(route.parse::<u32>().unwrap() >= 2, "{pattern}: {route}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_without_a_group_changes_its_route_after_sends_without_progress() {
    let Scenario { mock, upload } = Scenario::new(0);
    mock.inject_times("PUT", 3, Fault::StallUploadAfter { chunk_count: 0 });
    let client = mock.build_client(1);
    client.upload(&upload).await.unwrap();
    let sends = mock.list_requests("PUT");
    assert_eq!(sends.len(), 4);
    assert_eq!(sends[3].headers["onesum-route"], "3");
}

#[tokio::test(start_paused = true)]
async fn a_group_tries_five_routes_within_a_minute() {
    let Scenario { mock, upload } = Scenario::new(1);
    mock.inject_times("PUT", 4, Fault::StallUploadAfter { chunk_count: 0 });
    let client = mock.build_client(1);
    mock.prime_client(&client).await;
    let started_at = Instant::now();
    client.upload(&upload).await.unwrap();
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(60), "{duration:?}");
}
