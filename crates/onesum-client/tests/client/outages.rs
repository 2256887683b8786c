//! An outage costs an operation time, but neither its update nor its result.

use std::time::Duration;

use onesum_client::{
    CheckIn, CheckInOptions, ClientError, ClientOptions, DeviceStore, SubmitOptions, Wait,
};
use onesum_protocol::api::{CheckInReply, ErrorCode, UpcomingRound};
use onesum_protocol::{Digest, RoundNumber};
use tokio::time::{Instant, sleep};

use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION};

const OUTAGE_DURATION: Duration = Duration::from_secs(120);

/// Dead aggregators, paused ones, and ones without a quorum of replicas.
const OUTAGE_FAULTS: [Fault; 3] = [
    Fault::RefuseConnection,
    Fault::Hang,
    Fault::Reject(ErrorCode::Unavailable, Some(1)),
];

async fn run_outage(mock: &Mock, pattern: &'static str, fault: Fault, duration: Duration) {
    mock.inject_always(pattern, fault);
    sleep(duration).await;
    mock.clear_faults();
}

fn serve_schedule(mock: &Mock) {
    let reply = CheckInReply {
        spec_version: 1,
        needs_confirmation: false,
        task_digest: mock.fixture.trust.task.digest(),
        has_models: false,
        round_duration_ms: 600_000,
        elapsed_ms: 0,
        pending_round: RoundNumber::FIRST,
        models: Default::default(),
        rounds: vec![UpcomingRound {
            round: RoundNumber::FIRST,
            selection_seed: Digest::default(),
            opens_in_ms: 0,
            deadline_in_ms: 10_000,
            max_deadline_in_ms: 10_000,
            selection_ppm: onesum_protocol::SELECT_ALL_PPM,
        }],
    };
    let body = serde_json::to_vec(&reply).unwrap();
    mock.inject_always("/check-in", Fault::Answer(200, body));
}

async fn check_in_without_training(client: &onesum_client::Client, mock: &Mock) -> CheckIn {
    let options = CheckInOptions {
        training_time: Duration::ZERO,
        ..CheckInOptions::default()
    };
    (client.check_in(mock.build_device(), &options).await).unwrap()
}

fn build_round_options(round: u64) -> SubmitOptions {
    SubmitOptions {
        round: Some(RoundNumber(round)),
        ..SubmitOptions::default()
    }
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_the_upload_time_outlasts_an_outage() {
    for fault in OUTAGE_FAULTS {
        let mock = Mock::new(1);
        let client = mock.build_client(NODE_COUNT);
        serve_schedule(&mock);
        let CheckIn::Selected(selection) = check_in_without_training(&client, &mock).await else {
            panic!("expected a selection");
        };
        mock.clear_faults();
        let outage = async {
            run_outage(&mock, "", fault, OUTAGE_DURATION).await;
            serve_schedule(&mock);
        };
        let ((), result) = tokio::join!(outage, client.wait_for_upload_time(&selection));
        result.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_submission_to_a_named_round_and_its_rerun_outlast_an_outage() {
    for fault in OUTAGE_FAULTS {
        let (mock, options) = (Mock::new(1), build_round_options(1));
        let (client, device) = (mock.build_client(NODE_COUNT), mock.build_device());
        for pattern in ["", "", "/updates/"] {
            let ((), result) = tokio::join!(
                run_outage(&mock, pattern, fault.clone(), OUTAGE_DURATION),
                client.submit(device.clone(), [1], &options)
            );
            result.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_submission_that_waits_for_the_next_round_outlasts_an_outage() {
    let (mock, options) = (Mock::new(1), SubmitOptions::default());
    mock.set_remaining_time(Duration::from_millis(500));
    let client = mock.build_client(NODE_COUNT);
    let outage = async {
        sleep(Duration::from_millis(100)).await;
        run_outage(&mock, "", Fault::RefuseConnection, OUTAGE_DURATION).await;
    };
    let ((), result) = tokio::join!(outage, client.submit(mock.build_device(), [1], &options));
    assert_eq!(result.unwrap().statement.round, RoundNumber(2));
}

#[tokio::test(start_paused = true)]
async fn a_submission_to_a_named_round_fails_after_the_outage_timeout_or_a_permanent_error() {
    let ClientOptions {
        retry_timeout,
        outage_timeout,
        ..
    } = ClientOptions::default();
    for (fault, expected) in [
        (Fault::RefuseConnection, outage_timeout),
        (Fault::Answer(404, Vec::new()), Duration::ZERO),
    ] {
        let (mock, started_at) = (Mock::new(1), Instant::now());
        let (client, device) = (mock.build_client(NODE_COUNT), mock.build_device());
        mock.inject_always("", fault);
        let result = (client.submit(device.clone(), [1], &build_round_options(1))).await;
        assert!(matches!(result, Err(ClientError::RequestsFailed(_))));
        assert!((expected..expected + 2 * retry_timeout).contains(&started_at.elapsed()));
        assert_eq!(device.load_history().unwrap().attempts(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_call_that_has_waited_outlasts_an_outage_after_the_outcome() {
    for (pattern, is_pending) in [("/sum", true), ("/1/outcome", true), ("/sum", false)] {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        let (client, round) = (mock.build_client(NODE_COUNT), RoundNumber(2));
        let service = async {
            if is_pending {
                sleep(Duration::from_secs(1)).await;
            }
            mock.publish_results();
            run_outage(&mock, pattern, Fault::RefuseConnection, OUTAGE_DURATION).await;
        };
        let mut follower = client.follow_outcomes(round);
        let ((), result, audit, next_result) = tokio::join!(
            service,
            client.fetch_result(round, None, Wait::UntilFinal),
            client.audit_round(round, None, Wait::UntilFinal),
            follower.fetch_next_result(Wait::UntilFinal),
        );
        assert_eq!(
            [result.is_ok(), audit.is_ok(), next_result.is_ok()],
            [is_pending; 3],
            "{pattern}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_outlasts_an_outage_between_two_rounds() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
    follower.fetch_next_outcome(Wait::UntilFinal).await.unwrap();
    let outage = run_outage(&mock, "", Fault::RefuseConnection, OUTAGE_DURATION);
    let ((), outcome) = tokio::join!(outage, follower.fetch_next_outcome(Wait::UntilFinal));
    assert_eq!(outcome.unwrap().outcome().round(), RoundNumber(2));
}

#[tokio::test(start_paused = true)]
async fn a_wait_returns_at_once_to_a_url_that_has_recovered() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    let client = mock.build_client(2);
    let service = async {
        sleep(Duration::from_secs(1)).await;
        let duration = Duration::from_secs(400);
        run_outage(&mock, "node0", Fault::RefuseConnection, duration).await;
        mock.inject_always("node1", Fault::RefuseConnection);
        mock.publish_results();
        Instant::now()
    };
    let waiting = client.fetch_outcome(RoundNumber(2), Wait::UntilFinal);
    let (published_at, result) = tokio::join!(service, waiting);
    result.unwrap();
    assert!(published_at.elapsed() < Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn a_cache_with_an_unready_origin_stops_neither_a_check_in_nor_a_result() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock.inject_always("node9", Fault::Reject(ErrorCode::Unavailable, Some(1)));
    mock.inject_always("node0", Fault::Reject(ErrorCode::Unavailable, Some(1)));
    serve_schedule(&mock);
    let client = mock.build_cached_client();
    check_in_without_training(&client, &mock).await;
    let result = client.fetch_result(RoundNumber(2), None, Wait::NonBlocking);
    assert!(result.await.unwrap().sum.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_failed_cache_delays_neither_a_second_call_nor_an_upload() {
    for fault in [
        Fault::RefuseConnection,
        Fault::Reject(ErrorCode::Unavailable, None),
    ] {
        let mock = Mock::new(1);
        mock.inject_always("node9", fault);
        serve_schedule(&mock);
        let client = mock.build_cached_client();
        check_in_without_training(&client, &mock).await;
        let started_at = Instant::now();
        let CheckIn::Selected(selection) = check_in_without_training(&client, &mock).await else {
            panic!("expected a selection");
        };
        let client = mock.build_cached_client();
        client.wait_for_upload_time(&selection).await.unwrap();
        assert!(started_at.elapsed() < selection.deadline_in);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_call_returns_to_a_cache_that_has_recovered() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock.inject_always("node9", Fault::RefuseConnection);
    let client = mock.build_cached_client();
    let fetch_outcome = || client.fetch_outcome(RoundNumber(2), Wait::NonBlocking);
    fetch_outcome().await.unwrap();
    mock.clear_faults();
    fetch_outcome().await.unwrap();
    // It also has its retries again.
    mock.inject_once("node9", Fault::RefuseConnection);
    fetch_outcome().await.unwrap();
    assert_eq!(
        mock.count_requests("/outcome") - mock.count_requests("node9"),
        1
    );
}

#[tokio::test(start_paused = true)]
async fn a_wait_leaves_a_cache_whose_origin_becomes_unready() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    let client = mock.build_cached_client();
    let service = async {
        sleep(Duration::from_secs(1)).await;
        mock.inject_always("node9", Fault::Reject(ErrorCode::Unavailable, Some(1)));
        mock.publish_results();
        Instant::now()
    };
    let waiting = client.fetch_outcome(RoundNumber(2), Wait::UntilFinal);
    let (published_at, result) = tokio::join!(service, waiting);
    result.unwrap();
    assert!(published_at.elapsed() < Duration::from_secs(60));
}

#[tokio::test(start_paused = true)]
async fn an_outage_behind_a_cache_costs_each_aggregator_one_request() {
    let mock = Mock::new(1);
    mock.inject_always("", Fault::Reject(ErrorCode::Unavailable, Some(1)));
    let client = mock.build_cached_client();
    (client.check_in(mock.build_device(), &CheckInOptions::default()))
        .await
        .unwrap_err();
    let direct_count = mock.count_requests("") - mock.count_requests("node9");
    assert_eq!(direct_count, NODE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_advances_restarts_the_outage_timeout() {
    let mock = Mock::new(400_000);
    let client = mock.build_client(1);
    mock.inject_once("PUT", Fault::Reject(ErrorCode::Unavailable, None));
    let fault = Fault::ThrottleAndCutUpload {
        chunk_count: 45,
        bytes_per_second: 9_000,
    };
    mock.inject_once("PUT", fault);
    let options = SubmitOptions::default();
    let submission = client.submit(mock.build_device(), vec![1; 400_000], &options);
    submission.await.unwrap();
}
