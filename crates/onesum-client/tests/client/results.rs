//! Fetching results from aggregators that fail or lie.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{ClientError, RoundResult, Wait};
use onesum_protocol::api::{ErrorCode, RefusalReason, RefusedUpload};
use onesum_protocol::{
    AbortReason, Digest, Document, Hashable, MemberList, RoundNumber, Verdict, VerificationError,
};
use tokio::time::{Instant, sleep};

use crate::mock::{
    Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION, PUBLISHED_MODEL, get_published_round,
};

const ROUND: RoundNumber = RoundNumber(2);

fn build_mock() -> Arc<Mock> {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock
}

async fn check_as_member(mock: &Arc<Mock>, node_count: usize) -> Result<RoundResult, ClientError> {
    let receipt = get_published_round().sign_member_receipt(&mock.fixture);
    let result = mock
        .build_client(node_count)
        .fetch_result(ROUND, Some(&receipt), Wait::NonBlocking)
        .await?;
    assert_eq!(
        result.sum.as_ref().unwrap().values(),
        get_published_round().sum
    );
    assert!(result.is_receipt_included);
    Ok(result)
}

fn flip_last_bit(body: &mut Vec<u8>) {
    let last_byte = body.pop().unwrap();
    body.push(last_byte ^ 1);
}

#[tokio::test(start_paused = true)]
async fn the_phone_check_needs_no_member_list() {
    let mock = build_mock();
    check_as_member(&mock, NODE_COUNT).await.unwrap();
    assert_eq!(
        (mock.count_requests("/members$"), mock.count_requests("")),
        (0, 4)
    );
}

#[tokio::test(start_paused = true)]
async fn the_full_audit_returns_the_members() {
    let (result, _) = build_mock()
        .build_client(1)
        .audit_round(ROUND, None, Wait::NonBlocking)
        .await
        .unwrap();
    assert_eq!(
        result.members.unwrap().entries(),
        get_published_round().members.entries()
    );
}

#[tokio::test(start_paused = true)]
async fn invalid_data_is_rejected_and_another_url_is_tried() {
    let faults = [
        Fault::EditReply(flip_last_bit),
        Fault::EditReply(|body| body.truncate(20)),
        Fault::EndlessReply,
        Fault::Answer(404, Vec::new()),
        Fault::Hang,
    ];
    for pattern in [
        "node0 /2/outcome",
        "node0 /1/outcome",
        "node0 /sum",
        "node0 /members",
    ] {
        for fault in faults.clone() {
            let mock = build_mock();
            mock.inject_always(pattern, fault);
            assert!(matches!(
                check_as_member(&mock, 1).await,
                Err(ClientError::RequestsFailed(_))
            ));
            check_as_member(&mock, 2).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_round_s_outcome_is_rejected() {
    let mock = build_mock();
    mock.inject_always(
        "/2/outcome",
        Fault::Answer(
            200,
            mock.fixture
                .certify(get_published_round().previous)
                .to_bytes(),
        ),
    );
    let error = check_as_member(&mock, NODE_COUNT).await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains("the outcome is for round 1; expected round 2"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_download_resumes_at_any_aggregator() {
    let mock = build_mock();
    mock.inject_once("/sum", Fault::StallReplyAfter { byte_count: 10 });
    mock.inject_always("/sum", Fault::CutReplyAfter { byte_count: 10 });
    check_as_member(&mock, NODE_COUNT).await.unwrap();
    assert_eq!(
        mock.count_requests("/sum"),
        get_published_round().result.len().div_ceil(10)
    );
}

#[tokio::test(start_paused = true)]
async fn an_honest_aggregator_is_not_blamed_for_another_s_prefix() {
    let mock = build_mock();
    let client = mock.build_client(2);
    let outcome = client
        .fetch_outcome(ROUND, Wait::NonBlocking)
        .await
        .unwrap();
    mock.inject_always("node0 /sum", Fault::CorruptAndCutReply);
    assert_eq!(
        client.fetch_sum(&outcome).await.unwrap().values(),
        get_published_round().sum
    );
}

#[tokio::test(start_paused = true)]
async fn a_false_denial_of_membership_is_settled_by_the_list() {
    let mock = build_mock();
    mock.inject_always("/members/", Fault::Reject(ErrorCode::NotMember, None));
    assert!(
        check_as_member(&mock, NODE_COUNT)
            .await
            .unwrap()
            .members
            .is_some()
    );
}

#[tokio::test(start_paused = true)]
async fn an_omitted_or_replaced_update_is_detected() {
    let mock = build_mock();
    for device_index in [5, 5_000] {
        let receipt = get_published_round().sign_omitted_receipt(&mock.fixture, device_index);
        let result = mock
            .build_client(NODE_COUNT)
            .fetch_result(ROUND, Some(&receipt), Wait::NonBlocking)
            .await;
        assert!(matches!(
            result,
            Err(ClientError::Verification(
                VerificationError::ReceiptOmitted(_)
            ))
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_abort_for_lost_storage_may_omit_a_receipt() {
    let mock = build_mock();
    let receipt = get_published_round().sign_omitted_receipt(&mock.fixture, 5);
    for (reason, is_accepted) in [
        (AbortReason::StorageLost, true),
        (AbortReason::TooFewMembers, false),
    ] {
        let (round, members) = (mock.fixture.derive_round(ROUND), MemberList::default());
        let mut outcome = mock.fixture.build_aborted_outcome(
            &round,
            get_published_round().previous.digest(),
            &members,
        );
        outcome.verdict = Verdict::Aborted {
            reason,
            released: None,
        };
        mock.state
            .lock()
            .results
            .insert(ROUND, (outcome, members, Vec::new()));
        let result = mock
            .build_client(1)
            .fetch_result(ROUND, Some(&receipt), Wait::NonBlocking)
            .await;
        let summary = result
            .ok()
            .map(|result| (result.abort_reason(), result.is_receipt_included));
        assert_eq!(summary, is_accepted.then_some((Some(reason), false)));
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_outlasts_a_long_round_an_outage_and_an_aggregator_that_withholds() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    let client = mock.build_client(2);
    assert_eq!(
        client
            .fetch_outcome(ROUND, Wait::NonBlocking)
            .await
            .unwrap_err()
            .code(),
        Some(ErrorCode::OutcomePending)
    );
    let service = async {
        sleep(Duration::from_secs(1_000)).await;
        mock.inject_always("", Fault::RefuseConnection);
        sleep(Duration::from_secs(100)).await;
        mock.clear_faults();
        mock.inject_always(
            "node0 /outcome",
            Fault::Reject(ErrorCode::OutcomePending, None),
        );
        mock.publish_results();
    };
    let (result, ()) = tokio::join!(client.fetch_result(ROUND, None, Wait::UntilFinal), service);
    assert_eq!(result.unwrap().member_count(), 1_000);
}

#[tokio::test(start_paused = true)]
async fn a_silent_aggregator_does_not_delay_an_awaited_outcome() {
    for silent_index in 0..NODE_COUNT {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        let client = mock.build_client(NODE_COUNT);
        let pattern = format!("node{silent_index} wait_ms");
        mock.inject_always(pattern.leak(), Fault::Hang);
        let service = async {
            sleep(Duration::from_secs(5)).await;
            mock.publish_results();
            Instant::now()
        };
        let (result, published_at) =
            tokio::join!(client.fetch_result(ROUND, None, Wait::UntilFinal), service);
        assert_eq!(result.unwrap().member_count(), 1_000);
        assert!(published_at.elapsed() <= Duration::from_millis(500));
    }
}

#[tokio::test(start_paused = true)]
async fn two_silent_aggregators_do_not_delay_an_awaited_outcome() {
    let mut max_delay = Duration::ZERO;
    for healthy_index in 0..NODE_COUNT {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        let client = mock.build_client(NODE_COUNT);
        for index in (0..NODE_COUNT).filter(|index| *index != healthy_index) {
            mock.inject_always(format!("node{index} wait_ms").leak(), Fault::Hang);
        }
        let service = async {
            sleep(Duration::from_secs(1)).await;
            mock.publish_results();
            Instant::now()
        };
        let (result, published_at) =
            tokio::join!(client.fetch_result(ROUND, None, Wait::UntilFinal), service);
        assert_eq!(result.unwrap().member_count(), 1_000);
        max_delay = max_delay.max(published_at.elapsed());
    }
    assert!(
        max_delay <= Duration::from_secs(5),
        "the outcome was late by {max_delay:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_follower_skips_no_round() {
    let mock = build_mock();
    let mut follower = mock.build_client(1).follow_outcomes(RoundNumber::FIRST);
    assert_eq!(
        follower
            .fetch_next_result(Wait::NonBlocking)
            .await
            .unwrap()
            .abort_reason(),
        Some(AbortReason::TooFewMembers)
    );
    mock.inject_once("/sum", Fault::Reject(ErrorCode::ResultExpired, None));
    assert_eq!(
        follower
            .fetch_next_result(Wait::NonBlocking)
            .await
            .unwrap_err()
            .code(),
        Some(ErrorCode::ResultExpired)
    );
    assert_eq!(
        follower
            .fetch_next_result(Wait::NonBlocking)
            .await
            .unwrap()
            .round(),
        ROUND
    );
    assert_eq!(follower.next_round(), RoundNumber(3));
}

#[tokio::test(start_paused = true)]
async fn a_fork_in_the_chain_is_detected() {
    let mock = build_mock();
    mock.state
        .lock()
        .results
        .get_mut(&ROUND)
        .unwrap()
        .0
        .previous_digest = Digest([1; 32]);
    let followed = mock
        .build_client(1)
        .follow_outcomes(ROUND)
        .fetch_next_result(Wait::NonBlocking)
        .await;
    for result in [followed, check_as_member(&mock, 1).await] {
        assert!(matches!(
            result,
            Err(ClientError::Verification(VerificationError::BrokenChain(
                ROUND
            )))
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_exposes_its_model_and_the_set_that_an_abort_released() {
    let mock = build_mock();
    let published = check_as_member(&mock, 1).await.unwrap();
    assert_eq!(
        (published.model_digest(), published.released_set()),
        (PUBLISHED_MODEL, None)
    );

    let (reason, released) = (
        AbortReason::StorageLost,
        Some(get_published_round().members.to_set()),
    );
    mock.state.lock().results.get_mut(&ROUND).unwrap().0.verdict =
        Verdict::Aborted { reason, released };
    let client = mock.build_client(1);
    let aborted = client.fetch_result(ROUND, None, Wait::NonBlocking).await;
    assert_eq!(aborted.unwrap().released_set(), released);
}

#[tokio::test(start_paused = true)]
async fn the_refusals_of_a_whole_cohort_fit_the_reply_limit() {
    let mock = build_mock();
    let refusal = RefusedUpload {
        device_id: mock.fixture.derive_device(0).id(),
        reason: RefusalReason::Commitment,
        is_confirmed: false,
    };
    let body = serde_json::to_vec(&vec![refusal; 500_000]).unwrap();
    mock.inject_always("node0 /refusals", Fault::EndlessReply);
    mock.inject_always("node1 /refusals", Fault::Answer(200, body));
    let refusals = mock.build_client(2).fetch_refusals(ROUND).await.unwrap();
    assert_eq!(refusals.len(), 500_000);
}

#[tokio::test(start_paused = true)]
async fn absence_claims_confirm_only_those_of_their_own_kind() {
    for pattern in ["node0 /sum", "node1 /sum"] {
        for node_count in [2, NODE_COUNT] {
            let mock = Mock::new(PUBLISHED_DIMENSION);
            mock.publish_results();
            mock.inject_always(pattern, Fault::Reject(ErrorCode::ResultExpired, None));
            mock.inject_always("/sum", Fault::Reject(ErrorCode::OutcomeLost, None));
            let client = mock.build_client(node_count);
            let result = client.fetch_result(RoundNumber(2), None, Wait::NonBlocking);
            assert_eq!(
                result.await.unwrap_err().code(),
                Some(ErrorCode::OutcomeLost)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_cannot_call_the_predecessor_of_a_finished_round_pending() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    mock.inject_always(
        "node9 /1/outcome",
        Fault::Reject(ErrorCode::OutcomePending, None),
    );
    let client = mock.build_cached_client();
    let result = client.fetch_result(RoundNumber(2), None, Wait::NonBlocking);
    let result = tokio::time::timeout(Duration::from_secs(60), result).await;
    assert!(result.unwrap().unwrap().sum.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_follower_s_chain_ends_only_if_every_aggregator_says_pending() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let pending = Fault::Reject(ErrorCode::OutcomePending, None);
    mock.inject_times("/outcome", NODE_COUNT - 1, pending);
    let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
    (follower.fetch_next_outcome(Wait::NonBlocking).await).unwrap();
}
