//! What a URL that refuses connections or never answers costs, in virtual time and in requests.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{PreparedUpload, SubmitOptions, Wait};
use onesum_protocol::api::{CurrentRound, ErrorCode};
use onesum_protocol::{Document, RoundNumber, SigningKey};
use tokio::time::{Instant, sleep};

use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION};

const DEAD_URL_COSTS_MS: [(Fault, u128); 2] = [(Fault::RefuseConnection, 0), (Fault::Hang, 400)];

async fn submit_update(mock: &Arc<Mock>) -> Duration {
    let (started_at, client) = (Instant::now(), mock.build_client(NODE_COUNT));
    let options = SubmitOptions::default();
    (client.submit(mock.build_device(), vec![1], &options).await).unwrap();
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_healthy_submission_is_two_requests() {
    let mock = Mock::new(1);
    submit_update(&mock).await;
    assert_eq!(mock.count_requests(""), 2);
}

#[tokio::test(start_paused = true)]
async fn a_dead_first_url_costs_a_submission_one_request() {
    for (fault, expected_ms) in DEAD_URL_COSTS_MS {
        let mock = Mock::new(1);
        mock.inject_always("node0", fault);
        assert_eq!(submit_update(&mock).await.as_millis(), expected_ms);
        assert_eq!(mock.count_requests(""), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_url_after_an_overloaded_one_gets_no_body() {
    for (fault, expected_ms) in DEAD_URL_COSTS_MS {
        let mock = Mock::new(1);
        mock.inject_always("PUT node0", Fault::Reject(ErrorCode::Overloaded, Some(5)));
        mock.inject_always("node1", fault);
        assert_eq!(submit_update(&mock).await.as_millis(), expected_ms);
        assert_eq!(mock.count_requests("PUT node1"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_upload_and_a_result_avoid_a_dead_first_url() {
    for (fault, expected_ms) in DEAD_URL_COSTS_MS {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        let round = mock.fixture.derive_round(RoundNumber::FIRST);
        let submission = (mock.fixture).prepare(&round, 0, &[1; PUBLISHED_DIMENSION as usize]);
        let upload = PreparedUpload::from_submission(&round, submission);
        mock.inject_always("node0", fault);
        let started_at = Instant::now();
        (mock.build_client(NODE_COUNT).upload(&upload).await).unwrap();
        assert_eq!(started_at.elapsed().as_millis(), expected_ms);

        mock.publish_results();
        let client = mock.build_client(NODE_COUNT);
        (client
            .fetch_result(RoundNumber(2), None, Wait::NonBlocking)
            .await)
            .unwrap();
        assert_eq!(started_at.elapsed().as_millis(), 2 * expected_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hedge_that_fails_does_not_cancel_a_slow_request() {
    let mock = Mock::new(1);
    let client = mock.build_client(NODE_COUNT);
    let (delay, reply) = (Duration::from_secs(2), (200, mock.describe_open_round()));
    mock.inject_always("node0", Fault::AnswerAfter { delay, reply });
    mock.inject_always("", Fault::Reject(ErrorCode::Unavailable, Some(1)));
    client.fetch_open_round().await.unwrap();
    assert_eq!(mock.count_requests("node0"), 1);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_request_to_a_slow_service_is_hedged() {
    let mock = Mock::new(1);
    let client = mock.build_client(NODE_COUNT);
    let (delay, reply) = (Duration::from_secs(1), (200, mock.describe_open_round()));
    mock.inject_always("", Fault::AnswerAfter { delay, reply });
    for _ in 0..5 {
        client.fetch_open_round().await.unwrap();
    }
    assert_eq!(mock.count_requests(""), NODE_COUNT + 4);
}

#[tokio::test(start_paused = true)]
async fn a_service_that_was_silent_everywhere_is_found_soon_after_its_return() {
    for outage_seconds in [1, 6, 10, 20, 45, 100] {
        let mock = Mock::new(1);
        let round = mock.fixture.derive_round(RoundNumber::FIRST);
        let upload = PreparedUpload::from_submission(&round, mock.fixture.prepare(&round, 0, &[1]));
        let client = mock.build_client(NODE_COUNT);
        mock.inject_always("", Fault::Hang);
        let recovery = async {
            sleep(Duration::from_secs(outage_seconds)).await;
            mock.clear_faults();
            Instant::now()
        };
        let (receipt, recovered_at) = tokio::join!(client.upload(&upload), recovery);
        receipt.unwrap();
        let delay = recovered_at.elapsed();
        assert!(
            delay < Duration::from_secs(9),
            "{outage_seconds}: {delay:?}"
        );
    }
}

/// Makes every aggregator but the first answer `reply` only after the hedge has returned to the first.
fn delay_other_aggregators(mock: &Mock, pattern: &'static str, reply: Vec<u8>) {
    let (delay, reply) = (Duration::from_millis(1_500), (200, reply));
    mock.inject_always(pattern, Fault::AnswerAfter { delay, reply });
}

#[tokio::test(start_paused = true)]
async fn the_fastest_aggregator_cannot_end_the_chain_that_a_follower_reads() {
    let mock = Mock::new(1);
    let certificate = mock.fixture.certify(mock.abort_round()).to_bytes();
    mock.inject_always("node0", Fault::Reject(ErrorCode::OutcomePending, None));
    delay_other_aggregators(&mock, "/outcome", certificate);
    let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
    (follower.fetch_next_outcome(Wait::NonBlocking).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_follower_believes_a_minority_s_pending_only_after_the_retry_timeout() {
    for (failure_count, has_outcome) in [(6, true), (usize::MAX, false)] {
        let mock = Mock::new(1);
        mock.abort_round();
        mock.inject_always("node0", Fault::Reject(ErrorCode::OutcomePending, None));
        mock.inject_times("/outcome", failure_count, Fault::RefuseConnection);
        let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
        let result = follower.fetch_next_outcome(Wait::NonBlocking).await;
        let expected = (!has_outcome).then_some(Some(ErrorCode::OutcomePending));
        assert_eq!(result.err().map(|error| error.code()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn one_dead_url_does_not_delay_the_end_of_a_chain() {
    let (mock, started_at) = (Mock::new(1), Instant::now());
    mock.inject_always("node1", Fault::RefuseConnection);
    let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
    let error = (follower.fetch_next_outcome(Wait::NonBlocking).await).unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::OutcomePending));
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn the_fastest_aggregator_s_untrusted_receipt_key_fails_no_submission() {
    let mock = Mock::new(1);
    let mut current: CurrentRound = serde_json::from_slice(&mock.describe_open_round()).unwrap();
    current.receipt_key = SigningKey::generate().public_key();
    let reply = Fault::Answer(200, serde_json::to_vec(&current).unwrap());
    mock.inject_always("node0 /current", reply);
    delay_other_aggregators(&mock, "/current", mock.describe_open_round());
    submit_update(&mock).await;
    assert_eq!(mock.count_requests("PUT node0"), 0);
}
