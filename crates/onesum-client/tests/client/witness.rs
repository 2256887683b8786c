//! A device refuses a service that was reverted to a snapshot or started again from a copy.

use std::sync::Arc;

use onesum_client::{ClientError, DeviceFile, DeviceStore, SubmitOptions, prepare_upload};
use onesum_protocol::{Receipt, Round, RoundNumber};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, NODE_COUNT};

/// Submits `[value]` with a new client, as a new process would.
pub async fn submit_value(
    mock: &Arc<Mock>,
    device: &Arc<impl DeviceStore>,
    value: i32,
) -> Result<Receipt, ClientError> {
    let (client, options) = (mock.build_client(NODE_COUNT), SubmitOptions::default());
    client.submit(device.clone(), vec![value], &options).await
}

fn create_device_file(mock: &Mock, directory: &TempDir) -> Arc<DeviceFile> {
    let path = directory.path().join("device.json");
    Arc::new(DeviceFile::create(path, &mock.fixture.derive_device(0)).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_reverted_service_gets_the_outcome_and_no_upload() {
    let (mock, reverted, directory) = (Mock::new(1), Mock::new(1), TempDir::new().unwrap());
    let device = create_device_file(&mock, &directory);
    let outcome = mock.abort_round();
    submit_value(&mock, &device, 1).await.unwrap();
    assert_eq!(mock.count_requests("POST"), 0);

    let device = Arc::new(DeviceFile::open(device.path()).unwrap());
    let error = submit_value(&reverted, &device, 2).await.unwrap_err();
    assert_eq!(reverted.count_requests("/updates/"), 0);
    let witnesses = reverted.state.lock().witnesses.clone();
    assert_eq!(witnesses.len(), NODE_COUNT, "one for each aggregator");
    assert_eq!(witnesses[0].outcome, Some(mock.fixture.certify(outcome)));
    assert_eq!(
        witnesses[0].descriptor, None,
        "it would reveal participation"
    );
    assert!(error.to_string().contains("round 1"), "{error}");

    mock.abort_round();
    let receipt = submit_value(&mock, &device, 2).await.unwrap();
    assert_eq!(receipt.statement.round, RoundNumber(3));
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_other_keys_gets_the_descriptor_and_no_upload() {
    let (mock, copy) = (Mock::new(1), Mock::new(1));
    copy.state.lock().ratchet_id = 1;
    let device = mock.build_device();
    submit_value(&mock, &device, 1).await.unwrap();
    for value in [1, 2] {
        submit_value(&copy, &device, value).await.unwrap_err();
    }
    assert_eq!(copy.count_requests("PUT"), 0);
    let descriptor = *mock.fixture.derive_round(RoundNumber::FIRST).descriptor();
    assert_eq!(
        copy.state.lock().witnesses[0].descriptor,
        Some(mock.fixture.certify(descriptor))
    );
}

#[tokio::test(start_paused = true)]
async fn a_lagging_aggregator_costs_a_retry() {
    for node_count in [1, NODE_COUNT] {
        let mock = Mock::new(1);
        let (device, old_reply) = (mock.build_device(), mock.describe_open_round());
        mock.abort_round();
        submit_value(&mock, &device, 1).await.unwrap();
        mock.abort_round();
        mock.inject_times("node0 /current", 2, Fault::Answer(200, old_reply));
        let (client, options) = (mock.build_client(node_count), SubmitOptions::default());
        let receipt = client.submit(device, vec![2], &options).await.unwrap();
        assert_eq!(receipt.statement.round, RoundNumber(3));
        assert_eq!(mock.count_requests("PUT"), 2);
    }
}

#[test]
fn an_update_is_tied_to_one_descriptor() {
    let mock = Mock::new(1);
    let (device, round) = (
        mock.build_device(),
        mock.fixture.derive_round(RoundNumber::FIRST),
    );
    let mut descriptor = *round.descriptor();
    descriptor.round_public_key = mock.fixture.derive_round_key(RoundNumber(9)).public_key();
    let other_round = Round::from_trusted_descriptor(round.task().clone(), descriptor);
    prepare_upload(&*device, &round, &[1]).unwrap();
    assert!(matches!(
        prepare_upload(&*device, &other_round, &[1]),
        Err(ClientError::UpdateReused { .. })
    ));
    prepare_upload(&*device, &round, &[1]).unwrap();
}
