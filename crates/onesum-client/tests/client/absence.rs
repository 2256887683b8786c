//! An unsigned claim that a round or its files do not exist never outweighs a certificate.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{ClientError, ClientOptions, DeviceStore, Wait};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{ErrorCode, Problem};
use tokio::time::{Instant, sleep};

use crate::epochs::{FIRST_ROUND, SECOND_FIRST_ROUND, expect_gap};
use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION};
use crate::witness::submit_value;

const PUBLISHED_ROUND: RoundNumber = RoundNumber(2);

/// Returns a service whose published round is inside a gap.
fn recover_before_published_round() -> Arc<Mock> {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock.recover(0, 1)
}

fn expect_refusal<T>(result: Result<T, ClientError>) -> ErrorCode {
    match result.map(drop) {
        Err(ClientError::Refused(problem)) => problem.code,
        result => panic!("expected a refusal, got {result:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn one_aggregator_with_the_result_outweighs_a_cache_and_all_others() {
    let outcome_patterns = ["node9 2/outcome", "node0 2/outcome", "node1 2/outcome"];
    let sum_patterns = ["node9 /sum", "node0 /sum", "node1 /sum"];
    for (patterns, code) in [
        (outcome_patterns, ErrorCode::RoundInGap),
        (sum_patterns, ErrorCode::ResultExpired),
        (sum_patterns, ErrorCode::OutcomeLost),
    ] {
        let mock = recover_before_published_round();
        for pattern in patterns {
            mock.inject_always(pattern, Fault::Reject(code, None));
        }
        let client = mock.build_cached_client();
        let audit = client.audit_round(PUBLISHED_ROUND, None, Wait::NonBlocking);
        assert!(audit.await.unwrap().0.sum.is_some(), "{code:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_refusal_of_a_cache_is_final() {
    use ErrorCode::{BadRequest, ResultExpired, RoundAborted, RoundClosed};
    for code in [ResultExpired, RoundAborted, RoundClosed, BadRequest] {
        let mock = recover_before_published_round();
        mock.inject_always("node9 /sum", Fault::Reject(code, None));
        let client = mock.build_cached_client();
        let result = client.fetch_result(PUBLISHED_ROUND, None, Wait::NonBlocking);
        assert!(result.await.unwrap().sum.is_some(), "{code:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_cannot_end_the_chain_that_a_follower_reads() {
    let mock = recover_before_published_round();
    mock.inject_always("node9", Fault::Reject(ErrorCode::OutcomePending, None));
    let mut follower = mock.build_cached_client().follow_outcomes(RoundNumber(1));
    follower
        .fetch_next_outcome(Wait::NonBlocking)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_minority_s_claim_waits_for_the_other_aggregators() {
    let mock = recover_before_published_round();
    mock.inject_always("node0 /outcome", Fault::Reject(ErrorCode::RoundInGap, None));
    mock.inject_times("/outcome", 6, Fault::RefuseConnection);
    let client = mock.build_client(NODE_COUNT);
    let outcome = client.fetch_outcome(PUBLISHED_ROUND, Wait::NonBlocking);
    outcome.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_aggregator_cannot_end_a_wait() {
    let mock = Mock::new(1);
    let claim = Fault::Reject(ErrorCode::ResultExpired, None);
    mock.inject_always("node1 /outcome", claim);
    let client = mock.build_client(2);
    let (outcome, expected) = tokio::join!(
        client.fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal),
        async {
            sleep(Duration::from_secs(60)).await;
            mock.abort_round()
        }
    );
    assert_eq!(*outcome.unwrap().outcome(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_dead_aggregator_delays_a_verdict_by_at_most_the_retry_timeout() {
    let retry_timeout = ClientOptions::default().retry_timeout;
    for (node_count, max_delay) in [(NODE_COUNT, Duration::ZERO), (2, retry_timeout)] {
        let (mock, started_at) = (recover_before_published_round(), Instant::now());
        mock.inject_always("node0", Fault::RefuseConnection);
        let client = mock.build_client(node_count);
        let result = client.fetch_outcome(RoundNumber(3), Wait::UntilFinal).await;
        assert_eq!(expect_gap(result), (3, FIRST_ROUND));
        assert!(started_at.elapsed() <= max_delay);
    }
}

#[tokio::test(start_paused = true)]
async fn a_witnessed_round_is_never_reported_as_a_gap() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let device = mock.build_device();
    let fetch_result = async |mock: &Arc<Mock>, round| {
        let client = mock.build_client(1).with_device(device.clone());
        client.fetch_result(round, None, Wait::NonBlocking).await
    };
    fetch_result(&mock, PUBLISHED_ROUND).await.unwrap();

    let recovered = mock.recover(1, 1);
    recovered.state.lock().results.remove(&PUBLISHED_ROUND);
    for _ in 0..2 {
        let result = fetch_result(&recovered, PUBLISHED_ROUND).await;
        assert_eq!(expect_refusal(result), ErrorCode::OutcomeLost);
        expect_gap(fetch_result(&recovered, PUBLISHED_ROUND.next()).await);
    }
    let client = recovered.build_client(1).with_device(device.clone());
    let lookup = client.fetch_receipt(PUBLISHED_ROUND, device.device().id());
    assert_eq!(expect_refusal(lookup.await), ErrorCode::OutcomeLost);

    // An outcome of the new epoch replaces the witnessed one.
    recovered.abort_round();
    (client
        .fetch_outcome(RoundNumber(FIRST_ROUND), Wait::NonBlocking)
        .await)
        .unwrap();
    let result = fetch_result(&recovered, PUBLISHED_ROUND).await;
    assert_eq!(expect_refusal(result), ErrorCode::OutcomeLost);
}

#[tokio::test(start_paused = true)]
async fn a_published_round_is_no_gap_although_its_predecessor_is_reported_as_one() {
    let mock = recover_before_published_round();
    mock.state.lock().results.remove(&RoundNumber::FIRST);
    let client = mock.build_client(NODE_COUNT);
    let result = client.fetch_result(PUBLISHED_ROUND, None, Wait::NonBlocking);
    assert_eq!(expect_refusal(result.await), ErrorCode::OutcomeLost);

    let mut follower = client.follow_outcomes(PUBLISHED_ROUND);
    expect_refusal(follower.fetch_next_outcome(Wait::NonBlocking).await);
    assert_eq!(follower.next_round(), PUBLISHED_ROUND);
}

#[tokio::test(start_paused = true)]
async fn a_follower_yields_an_epoch_that_is_inside_a_later_gap() {
    let first = Mock::new(1).recover(0, 1);
    first.abort_round();
    let second = first.recover(0, 2);
    second.abort_round();
    let mut follower = second.build_client(1).follow_outcomes(RoundNumber::FIRST);
    for (gap_start, next_round) in [(1, FIRST_ROUND), (FIRST_ROUND + 1, SECOND_FIRST_ROUND)] {
        let gap = expect_gap(follower.fetch_next_outcome(Wait::NonBlocking).await);
        assert_eq!(gap, (gap_start, next_round));
        let outcome = follower.fetch_next_outcome(Wait::NonBlocking).await;
        assert_eq!(outcome.unwrap().outcome().round().0, next_round);
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_of_a_lost_round_is_reported_as_reused() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    submit_value(&mock, &device, 1).await.unwrap();
    mock.abort_round();
    mock.inject_always("/1/updates/", Fault::Reject(ErrorCode::OutcomeLost, None));
    assert!(matches!(
        submit_value(&mock, &device, 1).await,
        Err(ClientError::UpdateReused { receipt: None, .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn a_silent_aggregator_delays_a_series_of_claims_once_and_is_asked_again_later() {
    let mock = recover_before_published_round();
    let inject_claims = || {
        for pattern in ["node0 2/outcome", "node1 2/outcome"] {
            mock.inject_always(pattern, Fault::Reject(ErrorCode::OutcomeLost, None));
        }
    };
    inject_claims();
    mock.inject_always("node2", Fault::Hang);
    let (client, started_at) = (mock.build_client(NODE_COUNT), Instant::now());
    let fetch_outcome = || client.fetch_outcome(PUBLISHED_ROUND, Wait::NonBlocking);
    for _ in 0..20 {
        assert_eq!(
            expect_refusal(fetch_outcome().await),
            ErrorCode::OutcomeLost
        );
    }
    assert_eq!(started_at.elapsed().as_secs(), 3);

    mock.clear_faults();
    inject_claims();
    sleep(Duration::from_secs(10)).await;
    fetch_outcome().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_round_that_was_verified_after_its_epoch_is_never_reported_as_a_gap() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let recovered = mock.recover(1, 1);
    let client = recovered.build_client(1).with_device(mock.build_device());
    client.fetch_epochs().await.unwrap();
    let fetch_result = || client.fetch_result(PUBLISHED_ROUND, None, Wait::NonBlocking);
    fetch_result().await.unwrap();
    recovered.state.lock().results.remove(&PUBLISHED_ROUND);
    assert_eq!(expect_refusal(fetch_result().await), ErrorCode::OutcomeLost);
    expect_gap((client.fetch_outcome(PUBLISHED_ROUND.next(), Wait::NonBlocking)).await);
}

#[tokio::test(start_paused = true)]
async fn a_witnessed_certificate_that_most_stores_lack_excludes_no_device() {
    for is_certificate_missing in [false, true] {
        let mock = Mock::new(1);
        let device = mock.build_device();
        mock.abort_round();
        submit_value(&mock, &device, 1).await.unwrap();
        mock.abort_round();
        mock.abort_round();
        let problem = Problem {
            is_certificate_missing,
            ..Problem::new(ErrorCode::Unavailable, "")
        };
        let reply = Fault::Answer(problem.status, serde_json::to_vec(&problem).unwrap());
        mock.inject_always("/1/outcome", reply);
        let result = submit_value(&mock, &device, 2).await;
        assert_eq!(result.is_ok(), is_certificate_missing, "{result:?}");
        let client = mock.build_client(1).with_device(device);
        let result = client
            .fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking)
            .await;
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::Unavailable));
    }
}
