//! A device refuses a service that was reverted to a snapshot or started again from a copy.

use std::sync::Arc;

use onesum_client::{
    Client, ClientError, ClientOptions, DeviceFile, DeviceStore, MAX_WITNESS_COUNT, MemoryDevice,
    Progress, RollbackError, SubmitOptions, Wait, WitnessStore, prepare_upload, record_progress,
    verify_outcome,
};
use onesum_protocol::api::{CurrentRound, ErrorCode};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Document, Receipt, Round, RoundNumber};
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

pub fn create_device_file(mock: &Mock, directory: &TempDir) -> Arc<DeviceFile> {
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
    descriptor.selection_seed[0] ^= 1;
    let other_round = Round::from_trusted_descriptor(round.task().clone(), descriptor)
        .with_round_keys(round.round_keys().into());
    prepare_upload(&*device, &round, &[1]).unwrap();
    assert!(matches!(
        prepare_upload(&*device, &other_round, &[1]),
        Err(ClientError::UpdateReused { .. })
    ));
    prepare_upload(&*device, &round, &[1]).unwrap();
}

pub fn expect_rollback<T>(result: Result<T, ClientError>) -> RollbackError {
    match result.map(drop) {
        Err(ClientError::Rollback(error)) => error,
        result => panic!("expected a rollback, got {result:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_is_witnessed_and_the_error_outlasts_the_halt_that_it_causes() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let (device, round) = (mock.build_device(), mock.abort_round().round());
    let client = mock.build_client(1).with_device(device.clone());
    client
        .fetch_result(round, None, Wait::NonBlocking)
        .await
        .unwrap();

    reverted.inject_once(
        "/current",
        Fault::Answer(200, reverted.describe_open_round()),
    );
    reverted.inject_always("/current", Fault::Reject(ErrorCode::Unavailable, None));
    assert_eq!(
        expect_rollback(submit_value(&reverted, &device, 1).await),
        RollbackError::RoundFinished {
            round,
            finished: round
        }
    );
}

#[tokio::test(start_paused = true)]
async fn a_round_before_the_last_upload_is_refused_without_an_outcome() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let device = mock.build_device();
    mock.close_round();
    submit_value(&mock, &device, 1).await.unwrap();
    assert!(matches!(
        expect_rollback(submit_value(&reverted, &device, 2).await),
        RollbackError::LaterRoundOpened { .. }
    ));
}

#[tokio::test(start_paused = true)]
async fn a_second_outcome_is_refused() {
    let (mock, copy) = (Mock::new(1), Mock::new(1));
    copy.state.lock().ratchet_id = 1;
    let (device, round) = (mock.build_device(), mock.abort_round().round());
    let fetch_outcome = async |mock: &Arc<Mock>| {
        let client = mock.build_client(1).with_device(device.clone());
        client.fetch_outcome(round, Wait::NonBlocking).await
    };
    fetch_outcome(&mock).await.unwrap();
    for _ in 0..2 {
        let last_round = copy.abort_round().round();
        assert_eq!(
            expect_rollback(submit_value(&copy, &device, 1).await),
            RollbackError::ConflictingOutcome(last_round)
        );
    }
    assert_eq!(
        expect_rollback(fetch_outcome(&copy).await),
        RollbackError::ConflictingOutcome(round)
    );
}

#[tokio::test(start_paused = true)]
async fn an_uncertified_last_outcome_is_not_witnessed() {
    let mut forger = Mock::new(1).fixture.clone();
    forger.voting_keys.swap(0, 1);
    let (mock, forged) = (Mock::new(1), Mock::with_fixture(forger));
    forged.abort_round();
    let parse =
        |mock: &Mock| serde_json::from_slice::<CurrentRound>(&mock.describe_open_round()).unwrap();
    let reply = CurrentRound {
        confirmation_nonce: None,
        policy_version: 0,
        last_outcome: parse(&forged).last_outcome,
        ..parse(&mock)
    };
    mock.inject_always(
        "node0 /current",
        Fault::Answer(200, serde_json::to_vec(&reply).unwrap()),
    );
    submit_value(&mock, &mock.build_device(), 1).await.unwrap();
    assert_eq!(mock.count_requests("node0"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_stored_upload_is_looked_up_but_not_sent_after_its_round_has_ended() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let device = mock.build_device();
    let client = mock.build_client(1).with_device(device.clone());
    let round = client
        .fetch_open_round()
        .await
        .unwrap()
        .bind_model(Default::default())
        .unwrap();
    let upload = prepare_upload(&*device, &round, &[1]).unwrap();
    let receipt = client.upload(&upload).await.unwrap();
    mock.abort_round();
    client.fetch_open_round().await.unwrap();

    assert_eq!(client.upload(&upload).await.unwrap(), receipt);
    assert_eq!(
        (mock.count_requests("PUT"), mock.count_requests("POST")),
        (1, 0)
    );
    let client = reverted
        .build_client(NODE_COUNT)
        .with_device(device.clone());
    expect_rollback(client.upload(&upload).await);
    assert_eq!(
        (
            reverted.count_requests("PUT"),
            reverted.count_requests("POST")
        ),
        (0, NODE_COUNT)
    );
    expect_rollback(prepare_upload(&*device, &round, &[2]));
}

#[tokio::test(start_paused = true)]
async fn a_device_file_keeps_the_witnesses_of_its_latest_tasks() {
    let build_mock = |index: usize| {
        Mock::with_fixture(Fixture::with_parameters(|parameters| {
            (parameters.dimension, parameters.schema_digest) = (1, Some(Digest([index as u8; 32])));
        }))
    };
    let mocks: Vec<_> = (0..=MAX_WITNESS_COUNT).map(build_mock).collect();
    let directory = TempDir::new().unwrap();
    let device = create_device_file(&mocks[0], &directory);
    for mock in &mocks {
        mock.abort_round();
        let client = mock.build_client(1).with_device(device.clone());
        client.fetch_open_round().await.unwrap();
    }
    for (index, mock) in mocks.iter().enumerate() {
        let witness = device.load_witness(&mock.fixture.trust.task).unwrap();
        assert_eq!(witness.outcome.is_some(), index > 0);
    }
}

/// Returns a device that holds the outcome of round 1, and has uploaded nothing.
async fn witness_first_outcome(mock: &Arc<Mock>) -> Arc<MemoryDevice> {
    let (device, round) = (mock.build_device(), mock.abort_round().round());
    let client = mock.build_client(1).with_device(device.clone());
    client
        .fetch_outcome(round, Wait::NonBlocking)
        .await
        .unwrap();
    device
}

#[tokio::test(start_paused = true)]
async fn a_second_or_missing_result_sends_the_witness_to_the_aggregators() {
    for (has_outcome, has_cache) in [(true, false), (true, true), (false, false), (false, true)] {
        let (device, copy) = (witness_first_outcome(&Mock::new(1)).await, Mock::new(1));
        copy.state.lock().ratchet_id = 1;
        if has_outcome {
            copy.abort_round();
        }
        let client = match has_cache {
            true => copy.build_cached_client(),
            false => copy.build_client(NODE_COUNT),
        };
        let client = client.with_device(device);
        expect_rollback(
            client
                .fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking)
                .await,
        );
        assert_eq!(copy.count_requests("POST node9"), 0);
        assert_eq!(copy.state.lock().witnesses.len(), NODE_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_round_without_the_witnessed_outcome_gets_the_witness_and_no_upload() {
    let (device, copy) = (witness_first_outcome(&Mock::new(1)).await, Mock::new(1));
    copy.close_round();
    expect_rollback(submit_value(&copy, &device, 1).await);
    assert_eq!(copy.state.lock().witnesses.len(), NODE_COUNT);
    assert!(device.load_history().unwrap().attempts().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_stored_upload_is_not_sent_to_a_service_without_the_witnessed_outcome() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let device = witness_first_outcome(&mock).await;
    let round = mock.fixture.derive_round(RoundNumber(2));
    let upload = prepare_upload(&*device, &round, &[1]).unwrap();
    let build_client = |mock: &Arc<Mock>| mock.build_client(1).with_device(device.clone());
    reverted.close_round();
    expect_rollback(build_client(&reverted).upload(&upload).await);
    assert_eq!(
        (
            reverted.count_requests("PUT"),
            reverted.count_requests("POST")
        ),
        (0, 1)
    );
    build_client(&mock).upload(&upload).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_not_resumed_at_a_service_that_was_reverted_meanwhile() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let device = witness_first_outcome(&mock).await;
    reverted.close_round();
    reverted.inject_once("/current", Fault::Answer(200, mock.describe_open_round()));
    reverted.inject_once("PUT", Fault::RefuseConnection);
    expect_rollback(submit_value(&reverted, &device, 1).await);
    assert_eq!(reverted.count_members(), 0);
    assert_eq!(reverted.state.lock().witnesses.len(), NODE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_two_outcomes_ahead_gets_the_witness_and_no_upload() {
    let (mock, copy) = (Mock::new(1), Mock::new(1));
    let device = witness_first_outcome(&mock).await;
    copy.state.lock().ratchet_id = 1;
    for _ in 0..3 {
        mock.abort_round();
        copy.abort_round();
    }
    expect_rollback(submit_value(&copy, &device, 1).await);
    assert_eq!(copy.state.lock().witnesses.len(), NODE_COUNT);
    let client = copy.build_client(1).with_device(device.clone());
    expect_rollback(
        client
            .fetch_outcome(RoundNumber(3), Wait::NonBlocking)
            .await,
    );
    assert!(device.load_history().unwrap().attempts().is_empty());
    submit_value(&mock, &device, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_service_that_follows_the_witness_gets_a_confirmation() {
    let (mock, reverted) = (Mock::new(1), Mock::new(1));
    let device = mock.build_device();
    mock.abort_round();
    for service in [&mock, &reverted] {
        service.state.lock().confirmation_nonce = Some(Digest([1; 32]));
    }
    mock.build_client(1).fetch_open_round().await.unwrap();
    assert_eq!(mock.count_requests("/confirmation"), 0);
    submit_value(&mock, &device, 1).await.unwrap();
    assert_eq!(mock.count_requests("/confirmation"), 1);

    submit_value(&reverted, &device, 2).await.unwrap_err();
    assert_eq!(reverted.count_requests("/confirmation"), 0);
    assert_eq!(reverted.count_requests("/witness"), NODE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_hides_no_second_outcome_of_the_witnessed_round() {
    let (mock, fork) = (Mock::new(1), Mock::new(1));
    let device = mock.build_device();
    let fetch_outcome = async |service: &Arc<Mock>| {
        let client = service.build_client(1).with_device(device.clone());
        (client.fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking)).await
    };
    let outcome = mock.abort_round();
    fetch_outcome(&mock).await.unwrap();
    fork.state.lock().ratchet_id = 1;
    assert_ne!(fork.abort_round(), outcome);

    let recovered = fork.recover(1, 1);
    submit_value(&recovered, &device, 1).await.unwrap();
    let error = fetch_outcome(&recovered).await.unwrap_err();
    assert!(error.to_string().contains("contradicts"), "{error}");
    submit_value(&recovered, &device, 1).await.unwrap();
}

#[tokio::test]
async fn a_round_that_another_process_sees_end_during_the_masking_is_chosen_again() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let (service, store) = (Arc::clone(&mock), Arc::clone(&device));
    let end_first_round = move |progress: Progress<'_>| {
        if let Progress::Preparing {
            round: round @ RoundNumber::FIRST,
        } = progress
        {
            let task = &service.fixture.trust.task;
            let certificate = service.fixture.certify(service.abort_round());
            let outcome = verify_outcome(task, round, &certificate.to_bytes()).unwrap();
            record_progress(&*store, task, Some(&outcome)).unwrap();
        }
    };
    let options = ClientOptions {
        progress: Some(Arc::new(end_first_round)),
        ..ClientOptions::default()
    };
    let urls = vec!["http://node0.invalid".parse().unwrap()];
    let client = Client::with_transport(mock.get_trust_file(), urls, mock, options).unwrap();
    let receipt = (client.submit(device, vec![1], &SubmitOptions::default())).await;
    assert_eq!(receipt.unwrap().statement.round.0, 2);
}
