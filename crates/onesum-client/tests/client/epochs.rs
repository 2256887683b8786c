//! A client with the first trust file follows recoveries.

use onesum_client::Wait;
use onesum_protocol::RoundNumber;

use crate::mock::Mock;
use crate::witness::submit_value;

const FIRST_ROUND: u64 = 1_000_001;

#[tokio::test(start_paused = true)]
async fn a_device_follows_a_recovery() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    mock.abort_round();
    submit_value(&mock, &device, 1).await.unwrap();
    let recovered = mock.recover(1, FIRST_ROUND);
    let receipt = submit_value(&recovered, &device, 2).await.unwrap();
    assert_eq!(receipt.statement.round, RoundNumber(FIRST_ROUND));
    recovered.abort_round();
    submit_value(&recovered, &device, 3).await.unwrap();
    assert_eq!(
        recovered.count_requests("/epochs"),
        1,
        "the device keeps the chain"
    );

    let client = recovered.build_client(1);
    let result = client.fetch_result(RoundNumber(FIRST_ROUND), None, Wait::NonBlocking);
    assert_eq!(result.await.unwrap().member_count(), 0);
}
