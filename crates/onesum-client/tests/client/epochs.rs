//! A client with the first trust file follows recoveries.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    Bundle, Client, ClientError, Gap, MemoryDevice, RequestError, RollbackError, SubmitOptions,
    Wait, WitnessStore,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    Document, EpochChain, EpochError, ModelDigest, RoundNumber, SignedEpoch, SigningKey,
};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION};
use crate::witness::submit_value;

pub const FIRST_ROUND: u64 = 1_000_001;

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
    assert_eq!(result.await.unwrap().member_count(), 1);
}

pub fn expect_gap<T>(result: Result<T, ClientError>) -> (u64, u64) {
    match result.map(drop) {
        Err(ClientError::RoundInGap(Gap {
            round, next_round, ..
        })) => (round.0, next_round.0),
        result => panic!("expected a gap, got {result:?}"),
    }
}

fn expect_request_error<T>(result: Result<T, ClientError>) -> RequestError {
    match result.map(drop) {
        Err(ClientError::RequestsFailed(mut failures)) => failures.remove(0).error,
        result => panic!("expected failed requests, got {result:?}"),
    }
}

fn get_epoch_number(client: &Client) -> u64 {
    client.get_latest_trust().task.epoch_number()
}

#[tokio::test(start_paused = true)]
async fn a_follower_yields_the_certificates_in_a_gap_and_skips_the_rest() {
    let mock = Mock::new(1);
    (0..3).for_each(|_| _ = mock.abort_round());
    // The owners had only round 1, and the second recovery came before any outcome.
    let recovered = mock.recover(1, FIRST_ROUND).recover(1, 2 * FIRST_ROUND);
    recovered.abort_round();
    let mut follower = recovered
        .build_client(NODE_COUNT)
        .follow_outcomes(RoundNumber::FIRST);
    for round in 1..=3 {
        let result = follower.fetch_next_result(Wait::UntilFinal).await.unwrap();
        assert_eq!(result.round().0, round);
    }
    assert_eq!(
        expect_gap(follower.fetch_next_result(Wait::UntilFinal).await),
        (4, 2 * FIRST_ROUND)
    );
    let result = follower.fetch_next_result(Wait::UntilFinal).await.unwrap();
    assert_eq!(result.round().0, 2 * FIRST_ROUND);
    assert_eq!(
        recovered.count_requests(""),
        5 + 2 * NODE_COUNT,
        "four outcomes, the chain, and each aggregator's word on the gap of each epoch"
    );
}

#[tokio::test(start_paused = true)]
async fn a_trainer_learns_the_next_round_and_assigns_its_model() {
    let recovered = Mock::new(1).recover(0, FIRST_ROUND);
    let (model, key) = (ModelDigest([1; 32]), &recovered.fixture.trainer_key);
    let result = recovered
        .build_client(1)
        .assign_model(RoundNumber(2), model, key)
        .await;
    assert_eq!(expect_gap(result), (2, FIRST_ROUND));
    let client = recovered.build_client(1);
    client
        .assign_model(RoundNumber(FIRST_ROUND), model, key)
        .await
        .unwrap();
    assert_eq!(
        client.fetch_open_round().await.unwrap().announced_model,
        model
    );
}

#[tokio::test(start_paused = true)]
async fn another_url_s_error_hides_no_epoch_from_a_trainer() {
    for code in [ErrorCode::NotFound, ErrorCode::Unavailable] {
        let recovered = Mock::new(1).recover(0, FIRST_ROUND);
        recovered.inject_always("node0", Fault::Reject(code, None));
        let (client, key) = (recovered.build_client(2), &recovered.fixture.trainer_key);
        let assignment = client.assign_model(RoundNumber(FIRST_ROUND), ModelDigest([1; 32]), key);
        assignment.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_trainer_that_cannot_fetch_the_epochs_reports_an_outage() {
    let recovered = Mock::new(1).recover(0, FIRST_ROUND);
    let (client, key) = (recovered.build_client(1), &recovered.fixture.trainer_key);
    let assign_model = || client.assign_model(RoundNumber(FIRST_ROUND), ModelDigest([1; 32]), key);
    recovered.inject_always("/epochs", Fault::Reject(ErrorCode::Unavailable, None));
    assert_eq!(
        assign_model().await.unwrap_err().code(),
        Some(ErrorCode::Unavailable)
    );
    recovered.clear_faults();
    assign_model().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_receipt_in_a_gap_gets_a_final_answer() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let receipt = submit_value(&mock, &device, 1).await.unwrap();
    let recovered = mock.recover(0, FIRST_ROUND);
    let client = recovered
        .build_client(NODE_COUNT)
        .with_device(device.clone());
    let result = client.fetch_result(RoundNumber::FIRST, Some(&receipt), Wait::UntilFinal);
    assert_eq!(expect_gap(result.await), (1, FIRST_ROUND));
    assert!(matches!(
        submit_value(&mock, &device, 2).await,
        Err(ClientError::Rollback(_))
    ));
    assert!(matches!(
        submit_value(&recovered, &device, 1).await,
        Err(ClientError::UpdateReused { receipt: None, .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_replaces_what_the_device_knew() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    (0..3).for_each(|_| _ = mock.abort_round());
    let receipt = submit_value(&mock, &device, 1).await.unwrap();
    let recovered = Mock::new(1).recover(0, 2);
    let new_receipt = submit_value(&recovered, &device, 2).await.unwrap();
    assert_eq!(new_receipt.statement.round, RoundNumber(2));
    let client = recovered.build_client(1).with_device(device);
    assert!(matches!(
        client
            .fetch_result(RoundNumber(4), Some(&receipt), Wait::UntilFinal)
            .await,
        Err(ClientError::ReceiptSuperseded(RoundNumber(4)))
    ));
}

#[tokio::test(start_paused = true)]
async fn a_gap_counts_only_if_the_verified_chain_has_it() {
    let recovered = Mock::new(1).recover(0, FIRST_ROUND);
    let round = recovered.abort_round().round();
    recovered.inject_always("node0 /outcome", Fault::Reject(ErrorCode::RoundInGap, None));
    let result = recovered
        .build_client(1)
        .fetch_outcome(round, Wait::UntilFinal)
        .await;
    assert_eq!(
        expect_request_error(result),
        RequestError::UnprovenGap(round)
    );
    let client = recovered.build_client(NODE_COUNT);
    client.fetch_outcome(round, Wait::UntilFinal).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_invalid_chain_changes_nothing() {
    let recovered = Mock::new(1)
        .recover(0, FIRST_ROUND)
        .recover(0, 2 * FIRST_ROUND);
    let chain = recovered.fixture.trust.task.to_chain();
    let keys = [&recovered.fixture.owner_keys[0], &SigningKey::generate()];
    let forged = EpochChain(vec![SignedEpoch::sign(chain.0[0].epoch.clone(), keys)]);
    let mut truncated = chain.to_bytes();
    truncated.pop();
    for (body, message) in [
        (forged.to_bytes(), "epoch 1 is not signed"),
        (
            EpochChain(chain.0[1..].into()).to_bytes(),
            "epoch 1 does not follow",
        ),
        (truncated, "epoch chain"),
        (EpochChain::default().to_bytes(), "different task"),
    ] {
        recovered.inject_once("/epochs", Fault::Answer(200, body));
        let (client, device) = (recovered.build_client(1), recovered.build_device());
        let result = client
            .submit(device.clone(), vec![1], &SubmitOptions::default())
            .await;
        let error = expect_request_error(result).to_string();
        assert!(error.contains(message), "{error}");
        assert_eq!(get_epoch_number(&client), 0);
        assert_eq!(
            device.load_witness(&client.trust().task).unwrap(),
            Default::default()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_replayed_or_forked_chain_gets_the_witness_and_no_upload() {
    let mock = Mock::new(1);
    let (first, device) = (mock.recover(0, FIRST_ROUND), mock.build_device());
    let second = first.recover(0, 2 * FIRST_ROUND);
    submit_value(&second, &device, 1).await.unwrap();
    let known = device.load_witness(&mock.fixture.trust.task).unwrap();

    let replayed = first;
    for _ in 0..FIRST_ROUND {
        replayed.close_round();
    }
    let forked = mock.recover(0, 3 * FIRST_ROUND);
    let outdated = EpochError::Outdated {
        offered: 1,
        known: 2,
    };
    for (service, expected) in [
        (mock, RollbackError::EpochEnded(RoundNumber::FIRST)),
        (replayed, RollbackError::Epoch(outdated)),
        (forked, RollbackError::Epoch(EpochError::Forked)),
    ] {
        match submit_value(&service, &device, 2).await {
            Err(ClientError::Rollback(error)) => assert_eq!(error, expected),
            result => panic!("expected {expected}, got {result:?}"),
        }
        assert_eq!(service.count_requests("PUT"), 0);
        assert_eq!(service.state.lock().witnesses[0].epochs, known.epochs);
        assert_eq!(
            device.load_witness(&service.fixture.trust.task).unwrap(),
            known
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_carries_the_epochs_that_its_round_needs() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let recovered = mock.recover(2, FIRST_ROUND);
    let device = Arc::new(MemoryDevice::new(mock.fixture.derive_device(0)));
    let update = vec![1; PUBLISHED_DIMENSION as usize];
    let client = recovered.build_client(1);
    let receipt = client
        .submit(device, update, &SubmitOptions::default())
        .await
        .unwrap();
    recovered.abort_round();
    recovered.abort_round();

    let (trust, directory) = (mock.get_trust_file(), TempDir::new().unwrap());
    let get_path = |name| directory.path().join(name);
    let audit = |receipt| Bundle::read(directory.path(), &trust.task)?.audit(&trust, receipt);
    for (round, has_epochs, has_previous) in [
        (2, false, true),
        (FIRST_ROUND + 1, true, true),
        (FIRST_ROUND, true, false),
    ] {
        let client = recovered.build_client(1);
        let (_, bundle) = client
            .audit_round(RoundNumber(round), None, Wait::NonBlocking)
            .await
            .unwrap();
        bundle.write(directory.path(), &trust.task).unwrap();
        assert_eq!(get_path("epochs.bin").exists(), has_epochs);
        assert_eq!(get_path("previous-outcome.bin").exists(), has_previous);
        assert_eq!(audit(None).unwrap().round().0, round);
    }
    assert!(audit(Some(&receipt)).unwrap().is_receipt_included);

    let encoded_chain = fs::read(get_path("epochs.bin")).unwrap();
    for index in 0..encoded_chain.len() {
        let mut altered = encoded_chain.clone();
        altered[index] ^= 1;
        fs::write(get_path("epochs.bin"), altered).unwrap();
        assert!(audit(None).is_err(), "byte {index}");
    }
    fs::remove_file(get_path("epochs.bin")).unwrap();
    assert!(audit(None).is_err());
}
