//! A client with the first trust file follows recoveries.

use std::fs;
use std::sync::Arc;

use onesum_client::{Bundle, ClientError, Gap, MemoryDevice, RequestError, SubmitOptions, Wait};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Document, EpochChain, ModelDigest, ROUNDS_PER_RECOVERY, RoundNumber};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION};
use crate::witness::submit_value;

/// The first rounds after one recovery and after two.
pub const FIRST_ROUND: u64 = ROUNDS_PER_RECOVERY + 1;
pub const SECOND_FIRST_ROUND: u64 = 2 * ROUNDS_PER_RECOVERY + 1;

#[tokio::test(start_paused = true)]
async fn a_device_follows_a_recovery() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    mock.abort_round();
    submit_value(&mock, &device, 1).await.unwrap();
    let recovered = mock.recover(1, 1);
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

pub fn expect_request_error<T>(result: Result<T, ClientError>) -> RequestError {
    match result.map(drop) {
        Err(ClientError::RequestsFailed(mut failures)) => failures.remove(0).error,
        result => panic!("expected failed requests, got {result:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_outcome_of_a_lost_round_gives_its_gap() {
    for uncached_paths in [&["/sum", "/members"][..], &["/1/outcome"]] {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        mock.publish_results();
        let recovered = mock.recover(0, 1);
        // Only the cache, which is node9, has kept the outcomes.
        let aggregator_paths = ["node0 /outcome", "node1 /outcome", "node2 /outcome"];
        assert_eq!(aggregator_paths.len(), NODE_COUNT);
        for pattern in uncached_paths.iter().chain(&aggregator_paths) {
            recovered.inject_always(pattern, Fault::Reject(ErrorCode::RoundInGap, None));
        }
        let (client, round) = (recovered.build_cached_client(), RoundNumber(2));
        let (expected, wait) = ((2, FIRST_ROUND), Wait::NonBlocking);
        assert_eq!(
            expect_gap(client.audit_round(round, None, wait).await),
            expected
        );
        assert_eq!(
            expect_gap(client.fetch_result(round, None, wait).await),
            expected
        );
        assert_eq!(
            expect_gap(client.check_round(round, None, wait).await),
            expected
        );
        let mut follower = client.follow_outcomes(round);
        assert_eq!(expect_gap(follower.fetch_next_result(wait).await), expected);
        assert_eq!(follower.next_round().0, FIRST_ROUND);

        // A device has seen the certificate, so the round does not count as aborted.
        let client = client.with_device(recovered.build_device());
        let error = client.check_round(round, None, wait).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::OutcomeLost), "{error}");
    }
}

/// Audits the published round 2 through URLs that have its outcome, but call its files part of a gap.
async fn audit_round_with_files_in_gap(mock: &Arc<Mock>) -> Result<(), ClientError> {
    mock.inject_always("/sum", Fault::Reject(ErrorCode::RoundInGap, None));
    let client = mock.build_client(NODE_COUNT);
    (client
        .audit_round(RoundNumber(2), None, Wait::NonBlocking)
        .await)
        .map(drop)
}

#[tokio::test(start_paused = true)]
async fn caches_in_place_of_the_aggregators_give_only_a_verified_gap() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let (with_gap, without_gap) = (mock.recover(0, 1), mock.recover(2, 1));
    assert_eq!(
        expect_gap(audit_round_with_files_in_gap(&with_gap).await),
        (2, FIRST_ROUND)
    );
    let error = audit_round_with_files_in_gap(&without_gap)
        .await
        .unwrap_err();
    assert!(matches!(error, ClientError::RequestsFailed(_)), "{error}");
}

#[tokio::test(start_paused = true)]
async fn one_url_s_gap_for_a_file_does_not_outweigh_another_url_s_outage() {
    for outage_pattern in ["node0 /sum", "node1 /sum", "node2 /sum"] {
        let mock = Mock::new(PUBLISHED_DIMENSION);
        mock.publish_results();
        let recovered = mock.recover(0, 1);
        recovered.inject_always(outage_pattern, Fault::Reject(ErrorCode::Overloaded, None));
        let error = audit_round_with_files_in_gap(&recovered).await.unwrap_err();
        assert!(error.is_outage(), "{outage_pattern}: {error}");
    }
}

/// Known issue: If a cache has the certificate of a published round that a recovery has lost, but not its files, a
/// client without a device reports the round as aborted in the gap, as it does without the cache.
/// Remedy: Empty the cache after a recovery from a backup. A device gets `outcome_lost`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn a_round_with_a_cached_certificate_of_publication_does_not_count_as_aborted() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let error = audit_round_with_files_in_gap(&mock.recover(0, 1))
        .await
        .unwrap_err();
    assert_eq!(
        error.code(),
        Some(ErrorCode::OutcomeLost),
        "known issue: {error}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_follower_yields_the_certificates_in_a_gap_and_skips_the_rest() {
    let mock = Mock::new(1);
    (0..3).for_each(|_| _ = mock.abort_round());
    // The owners had only round 1, and the second recovery came before any outcome.
    let recovered = mock.recover(1, 1).recover(1, 2);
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
        (4, SECOND_FIRST_ROUND)
    );
    let result = follower.fetch_next_result(Wait::UntilFinal).await.unwrap();
    assert_eq!(result.round().0, SECOND_FIRST_ROUND);
    assert_eq!(
        recovered.count_requests(""),
        5 + 2 * NODE_COUNT,
        "four outcomes, the chain, and each aggregator's word on the gap of each epoch"
    );
}

#[tokio::test(start_paused = true)]
async fn a_trainer_learns_the_next_round_and_assigns_its_model() {
    let recovered = Mock::new(1).recover(0, 1);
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
async fn another_url_s_error_hides_no_gap_from_a_trainer() {
    for code in [ErrorCode::NotFound, ErrorCode::Unavailable] {
        let recovered = Mock::new(1).recover(0, 1);
        recovered.inject_always("node0", Fault::Reject(code, None));
        let (client, key) = (recovered.build_client(2), &recovered.fixture.trainer_key);
        let assign_model =
            |round| client.assign_model(RoundNumber(round), ModelDigest([1; 32]), key);
        assert_eq!(expect_gap(assign_model(2).await), (2, FIRST_ROUND));
        assign_model(FIRST_ROUND).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_trainer_that_cannot_fetch_the_epochs_reports_an_outage() {
    let recovered = Mock::new(1).recover(0, 1);
    let (client, key) = (recovered.build_client(1), &recovered.fixture.trainer_key);
    let assign_model = || client.assign_model(RoundNumber(2), ModelDigest([1; 32]), key);
    recovered.inject_always("/epochs", Fault::Reject(ErrorCode::Unavailable, None));
    assert_eq!(
        assign_model().await.unwrap_err().code(),
        Some(ErrorCode::Unavailable)
    );
    recovered.clear_faults();
    assert_eq!(expect_gap(assign_model().await), (2, FIRST_ROUND));
}

#[tokio::test(start_paused = true)]
async fn a_receipt_in_a_gap_gets_a_final_answer() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let receipt = submit_value(&mock, &device, 1).await.unwrap();
    let recovered = mock.recover(0, 1);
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
    let (dropped, device) = (mock.recover(0, 1), mock.build_device());
    (0..3).for_each(|_| _ = dropped.abort_round());
    let receipt = submit_value(&dropped, &device, 1).await.unwrap();
    let recovered = mock.recover(0, 2);
    let new_receipt = submit_value(&recovered, &device, 2).await.unwrap();
    assert_eq!(new_receipt.statement.round.0, SECOND_FIRST_ROUND);
    let client = recovered.build_client(1).with_device(device);
    for (round, receipt) in [(2, None), (FIRST_ROUND + 3, Some(&receipt))] {
        let result = client.fetch_result(RoundNumber(round), receipt, Wait::UntilFinal);
        assert_eq!(expect_gap(result.await), (round, SECOND_FIRST_ROUND));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_counts_only_if_the_verified_chain_has_it() {
    let recovered = Mock::new(1).recover(0, 1);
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
async fn a_bundle_carries_the_epochs_that_its_round_needs() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let recovered = mock.recover(2, 1);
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
    for (round, link_count, has_previous) in [
        (2, 1, true),
        (FIRST_ROUND + 1, 2, true),
        (FIRST_ROUND, 2, false),
    ] {
        let client = recovered.build_client(1);
        let (_, bundle) = client
            .audit_round(RoundNumber(round), None, Wait::NonBlocking)
            .await
            .unwrap();
        bundle.write(directory.path(), &trust.task).unwrap();
        let chain = EpochChain::from_bytes(&fs::read(get_path("epochs.bin")).unwrap());
        assert_eq!(chain.unwrap().links().len(), link_count);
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
