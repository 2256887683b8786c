//! No unsigned reply ends a wait, hides a receipt or outlasts an operation's timeout, also without an honest URL.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{CheckIn, CheckInOptions, ClientError, Wait};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::ErrorCode;
use tokio::time::{sleep, timeout};

use crate::false_replies::{encode_check_in, name_round};
use crate::mock::{Deployment, Fault, Mock, NODE_COUNT};
use crate::tasks::reshape_task;
use crate::witness::submit_value;

const HOUR: Duration = Duration::from_secs(3_600);

/// Runs `operation`, and clears the faults of `mock` after a minute.
async fn run_through_outage<T>(mock: &Arc<Mock>, operation: impl Future<Output = T>) -> T {
    let end_outage = async {
        sleep(Duration::from_secs(60)).await;
        mock.clear_faults();
    };
    tokio::join!(operation, end_outage).0
}

#[tokio::test(start_paused = true)]
async fn a_withheld_predecessor_fails_the_call_and_is_no_end_of_the_chain() {
    for code in [ErrorCode::OutcomePending, ErrorCode::TaskRetired] {
        let mock = Mock::new(1);
        let [_, second] = [(); 2].map(|()| mock.abort_round().round());
        mock.inject_always("/1/outcome", Fault::Reject(code, None));
        let mut follower = mock.build_client(1).follow_outcomes(second);
        let result = timeout(HOUR, follower.fetch_next_outcome(Wait::NonBlocking)).await;
        let error = result.expect("the call ends").unwrap_err();
        assert!(error.is_outage() && error.code() != Some(code), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_majority_ends_a_waiting_follower_with_task_retired() {
    let mock = Mock::new(1);
    let outcomes = [(); 2].map(|()| mock.abort_round());
    let mut follower = (mock.build_client(NODE_COUNT)).follow_outcomes(RoundNumber::FIRST);
    follower.fetch_next_outcome(Wait::UntilFinal).await.unwrap();
    mock.inject_always("node0", Fault::Reject(ErrorCode::TaskRetired, None));
    mock.inject_always("node", Fault::RefuseConnection);
    let second = run_through_outage(&mock, follower.fetch_next_outcome(Wait::UntilFinal)).await;
    assert_eq!(*second.unwrap().outcome(), outcomes[1]);

    mock.inject_always("node0", Fault::RefuseConnection);
    mock.inject_always("node", Fault::Reject(ErrorCode::TaskRetired, None));
    let result = follower.fetch_next_outcome(Wait::UntilFinal).await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::TaskRetired));
}

#[tokio::test(start_paused = true)]
async fn a_lagging_reply_before_an_outage_is_no_rollback() {
    let mock = Mock::new(1);
    let (device, lagging_reply) = (mock.build_device(), mock.describe_open_round());
    let client = mock.build_client(1).with_device(device.clone());
    let round = mock.abort_round().round();
    (client.fetch_outcome(round, Wait::NonBlocking).await).unwrap();
    mock.inject_once("/current", Fault::Answer(200, lagging_reply));
    mock.inject_always("node0", Fault::Reject(ErrorCode::Unavailable, None));
    (run_through_outage(&mock, client.submit(device, vec![1], &name_round(2))).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_gets_its_receipt_from_a_retired_task() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let receipt = submit_value(&mock, &device, 1).await.unwrap();
    mock.abort_round();
    mock.inject_always("/current", Fault::Reject(ErrorCode::TaskRetired, None));
    let client = mock.build_client(NODE_COUNT);
    let result = client.submit(device.clone(), vec![1], &name_round(1)).await;
    assert_eq!(result.unwrap(), receipt);
    assert!(matches!(
        submit_value(&mock, &device, 1).await,
        Err(ClientError::UpdateReused { receipt: Some(recovered), .. }) if *recovered == receipt
    ));
    let result = submit_value(&mock, &device, 2).await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::TaskRetired));
}

#[tokio::test(start_paused = true)]
async fn a_submission_to_a_named_round_outlasts_an_outage_of_its_request_for_specs() {
    let mock = reshape_task(&Mock::new(1), 1, |spec| spec.dimension = 3);
    mock.inject_always("/catalogue/", Fault::RefuseConnection);
    let (client, options) = (Deployment::new([&mock]).build_client(), name_round(1));
    let submission = client.submit(mock.build_device(), vec![2; 3], &options);
    run_through_outage(&mock, submission).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_round_that_a_check_in_invented_ends() {
    let mock = Mock::new(1);
    mock.inject_once("/check-in", encode_check_in(&mock, RoundNumber(1 << 50)));
    mock.inject_once("/reservation", Fault::Answer(204, Vec::new()));
    mock.inject_always("/check-in", encode_check_in(&mock, RoundNumber::FIRST));
    let (client, options) = (mock.build_client(1), CheckInOptions::default());
    let Ok(CheckIn::Selected(selection)) = client.check_in(mock.build_device(), &options).await
    else {
        panic!("the check-in selects every device");
    };
    let result = timeout(HOUR, client.wait_for_upload_time(&selection)).await;
    let message = result.expect("the wait ends").unwrap_err().to_string();
    assert!(message.contains("is not announced"), "{message}");
}
