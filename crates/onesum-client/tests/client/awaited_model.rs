//! A device in a task with models, before the trainer has assigned one.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{ClientError, DeviceStore, MemoryDevice, SubmitOptions};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{ModelDigest, Receipt, RoundNumber};
use tokio::time::sleep;

use crate::mock::{Mock, NODE_COUNT};

const MODEL: ModelDigest = ModelDigest([1; 32]);

fn create_mock() -> Arc<Mock> {
    let mut fixture = Fixture::new(3);
    fixture.trust.has_models = Some(true);
    Mock::with_fixture(fixture)
}

async fn submit_update(
    mock: &Arc<Mock>,
    device: &Arc<MemoryDevice>,
    model: ModelDigest,
) -> Result<Receipt, ClientError> {
    let options = SubmitOptions {
        model,
        ..SubmitOptions::default()
    };
    let client = mock.build_client(NODE_COUNT);
    client.submit(device.clone(), [1, -2, 3], &options).await
}

async fn assign_model(mock: &Arc<Mock>) {
    let client = mock.build_client(NODE_COUNT);
    let assignment = client.assign_model(RoundNumber::FIRST, MODEL, &mock.fixture.trainer_key);
    assignment.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_update_without_a_model_fails_locally_and_stays_usable() {
    let mock = create_mock();
    let device = mock.build_device();
    let result = submit_update(&mock, &device, ModelDigest::NONE).await;
    assert!(matches!(result, Err(ClientError::ModelRequired)));
    assert_eq!(mock.count_requests("/rounds/"), 0);

    let open = mock.build_client(1).fetch_open_round().await.unwrap();
    let result = open.bind_model(ModelDigest::NONE);
    assert!(matches!(result, Err(ClientError::ModelRequired)));
    assign_model(&mock).await;
    submit_update(&mock, &device, MODEL).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_device_waits_for_the_assignment_and_then_is_told_to_retry() {
    let mock = create_mock();
    let device = mock.build_device();
    let error = submit_update(&mock, &device, MODEL).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::ModelPending));
    assert_eq!(device.load_history().unwrap().attempts(), []);

    let assign_later = async {
        sleep(Duration::from_secs(5)).await;
        assign_model(&mock).await;
    };
    let (result, ()) = tokio::join!(submit_update(&mock, &device, MODEL), assign_later);
    assert_eq!(result.unwrap().statement.round, RoundNumber::FIRST);
}
