//! Promises that the README's known issues break. Each test panics at its promise's assertion.

use onesum_client::{Client, ClientError, Wait};
use onesum_protocol::api::ErrorCode;

use crate::epochs::FIRST_ROUND;
use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION, get_published_round};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a member of a published sum accepts a gap")]
async fn owners_and_aggregators_cannot_void_a_receipt_of_a_published_round() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let receipt = get_published_round().sign_member_receipt(&mock.fixture);
    let fetch_result = async |client: Client| {
        let round = receipt.statement.round;
        (client.fetch_result(round, Some(&receipt), Wait::NonBlocking)).await
    };
    let published = fetch_result(mock.build_client(NODE_COUNT)).await.unwrap();
    assert!(published.sum.is_some());

    // The epoch's gap starts at round 1. It has the owners' signatures, and no vote of a replica.
    let hostile = mock.recover(0, FIRST_ROUND);
    hostile.inject_always("/outcome", Fault::Reject(ErrorCode::RoundInGap, None));
    let result = fetch_result(hostile.build_client(NODE_COUNT)).await;
    assert!(
        !matches!(result, Err(ClientError::RoundInGap(_))),
        "known issue: a member of a published sum accepts a gap"
    );
}
