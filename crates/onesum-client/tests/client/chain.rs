//! A device follows the chain of links from its trust file, and refuses every other chain.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    ClientError, DeviceFile, RequestError, RollbackError, SubmitOptions, Wait, prepare_upload,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AnnouncementError, CertificateError, ChainError, DecodeError, Document, EpochChain, EpochError,
    ModelDigest, RoundNumber, SignedLink, SigningKey,
};
use tempfile::TempDir;

use crate::epochs::expect_request_error;
use crate::mock::{Fault, Mock, NODE_COUNT, PUBLISHED_DIMENSION, get_published_round};
use crate::witness::{create_device_file, expect_rollback, submit_value};

/// Replaces replica 0 after the outcome of `last_round`.
pub fn replace_replica(mock: &Mock, last_round: u64) -> Arc<Mock> {
    let edit = |next: &mut Fixture| {
        (next.voting_keys[0], next.platform_keys[0]) =
            (SigningKey::generate(), SigningKey::generate());
    };
    mock.append_link(last_round, |last| mock.fixture.change_roster(last, edit))
}

/// Returns the error of a submission that has neither changed the device's file nor sent a body.
async fn submit_without_effect(service: &Arc<Mock>, device: &Arc<DeviceFile>) -> ClientError {
    let (contents, options) = (fs::read(device.path()).unwrap(), SubmitOptions::default());
    let result = (service
        .build_new_client()
        .submit(device.clone(), vec![9], &options))
    .await;
    assert!(fs::read(device.path()).unwrap() == contents);
    assert_eq!(service.count_requests("PUT /updates/"), 0);
    result.unwrap_err()
}

#[tokio::test(start_paused = true)]
async fn a_device_follows_a_replacement_and_a_growth_from_its_trust_file() {
    let (mut mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (device, options) = (
        create_device_file(&mock, &directory),
        SubmitOptions::default(),
    );
    for round in 1..=3 {
        let client = mock.build_new_client().with_device(device.clone());
        let receipt = client
            .submit(device.clone(), vec![round as i32], &options)
            .await
            .unwrap();
        mock.abort_round();
        let client = mock.build_new_client().with_device(device.clone());
        let report = client.check_round(RoundNumber(round), Some(&receipt), Wait::NonBlocking);
        assert!(report.await.unwrap().is_receipt_included);
        assert_eq!(
            mock.count_requests("/epochs"),
            1,
            "the device keeps the chain"
        );
        mock = match round {
            1 => replace_replica(&mock, round),
            2 => mock.append_link(round, |last| mock.fixture.grow(last)),
            _ => mock,
        };
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_upload_outlives_its_announcement() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let open = mock.build_client(1).fetch_open_round().await.unwrap();
    let upload =
        prepare_upload(&*device, &open.bind_model(ModelDigest::NONE).unwrap(), &[1]).unwrap();
    let changed = replace_replica(&mock, 0);
    let client = changed.build_client(1).with_device(device);
    client.fetch_open_round().await.unwrap();
    assert_eq!(
        client.upload(&upload).await.unwrap().statement.round,
        RoundNumber::FIRST
    );
}

#[tokio::test(start_paused = true)]
async fn an_upload_to_replaced_round_keys_is_prepared_again_at_most_twice() {
    for (refusal_count, is_saved) in [(2, true), (3, false)] {
        let mock = Mock::new(1);
        mock.inject_times(
            "PUT",
            refusal_count,
            Fault::Reject(ErrorCode::StaleRoundKeys, None),
        );
        let device = mock.build_device();
        let result = submit_value(&mock, &device, 1).await;
        let code = result.err().map(|error| error.code().unwrap());
        assert_eq!(code, (!is_saved).then_some(ErrorCode::StaleRoundKeys));
        assert_eq!(mock.count_requests("PUT"), 3);
        submit_value(&mock, &device, 1).await.unwrap();
        assert_eq!(mock.count_members(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invalid_chain_gets_its_error_and_changes_nothing() {
    let (mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (service, device) = (
        replace_replica(&mock, 0).recover(0, 1),
        create_device_file(&mock, &directory),
    );
    let edit_links = |edit: fn(&mut Vec<SignedLink>)| {
        let mut links = service.fixture.trust.task.links().to_vec();
        edit(&mut links);
        EpochChain::from_links(links).to_bytes()
    };
    let fetch_error = async |chain| {
        service.inject_once("/epochs", Fault::Answer(200, chain));
        expect_request_error::<()>(Err(submit_without_effect(&service, &device).await))
    };
    let fetch_link_error = async |edit| match fetch_error(edit_links(edit)).await {
        RequestError::Epoch(EpochError::InvalidLink(error)) => error,
        error => panic!("expected an invalid link, got {error:?}"),
    };
    assert!(matches!(
        fetch_link_error(|links| links[1].link.proposal.roster.measurements[0].0[0] ^= 1).await,
        ChainError::InvalidOwnerVotes { link_index: 1, .. }
    ));
    assert!(matches!(
        fetch_link_error(|links| links[2].replica_votes.clear()).await,
        ChainError::InvalidReplicaVotes { link_index: 2, .. }
    ));
    assert!(matches!(
        fetch_link_error(|links| links[2].link.boundaries[0].gap_start.0 += 1).await,
        ChainError::InvalidReplicaVotes { link_index: 2, .. }
    ));
    assert_eq!(
        fetch_link_error(|links| drop(links.remove(1))).await,
        ChainError::WrongPreviousDigest { link_index: 1 }
    );
    assert_eq!(
        fetch_error(Fixture::new(2).trust.task.to_chain().to_bytes()).await,
        RequestError::Epoch(ChainError::WrongPreviousDigest { link_index: 0 }.into())
    );
    let mut cut = edit_links(|_| {});
    cut.pop();
    assert!(matches!(
        fetch_error(cut).await,
        RequestError::Decode(DecodeError::Malformed { .. })
    ));
    for truncated in [
        edit_links(|links| links.truncate(2)),
        edit_links(Vec::clear),
    ] {
        assert_eq!(
            fetch_error(truncated).await,
            AnnouncementError::Certificate(CertificateError::UnknownLink).into()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_superseded_chain_gets_its_error_and_the_witness_and_changes_nothing() {
    let (mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (device, recovered) = (create_device_file(&mock, &directory), mock.recover(0, 1));
    let latest = replace_replica(&recovered, 0);
    let round = submit_value(&latest, &device, 1)
        .await
        .unwrap()
        .statement
        .round;

    let truncated = replace_replica(&latest, 0);
    let chain = recovered.fixture.trust.task.to_chain().to_bytes();
    truncated.inject_always("/epochs", Fault::Answer(200, chain));
    for (service, expected) in [
        (
            truncated,
            RollbackError::Epoch(EpochError::Outdated {
                offered: 2,
                known: 3,
            }),
        ),
        (
            replace_replica(&recovered, 0),
            RollbackError::Epoch(EpochError::Forked),
        ),
        (
            replace_replica(&mock, 0).recover(0, 1),
            RollbackError::Epoch(EpochError::Forked),
        ),
        (
            recovered.recover(0, 2),
            RollbackError::Epoch(EpochError::OmitsRosterChange),
        ),
        (recovered, RollbackError::OutdatedLink(round)),
        (mock, RollbackError::EpochEnded(RoundNumber::FIRST)),
    ] {
        let error = submit_without_effect(&service, &device).await;
        assert_eq!(expect_rollback::<()>(Err(error)), expected);
        assert_eq!(
            service.state.lock().witnesses[0].epochs,
            latest.fixture.trust.task.to_chain()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_saw_a_withheld_replacement_returns_once_the_owners_repeat_it() {
    let (mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (device, recovered) = (create_device_file(&mock, &directory), mock.recover(0, 1));
    (submit_value(&replace_replica(&mock, 0), &device, 1).await).unwrap();

    let error = submit_without_effect(&recovered, &device).await;
    assert_eq!(
        expect_rollback::<()>(Err(error)),
        RollbackError::Epoch(EpochError::OmitsRosterChange)
    );
    let repeated = replace_replica(&recovered, 0);
    let receipt = submit_value(&repeated, &device, 2).await.unwrap();
    assert_eq!(receipt.statement.round, RoundNumber(1_000_000_001));
}

#[tokio::test(start_paused = true)]
async fn a_roster_change_cannot_reopen_the_witnessed_round() {
    let (mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (device, round) = (
        create_device_file(&mock, &directory),
        mock.abort_round().round(),
    );
    submit_value(&mock, &device, 1).await.unwrap();
    let reverted = replace_replica(&Mock::new(1), 0);
    reverted.state.lock().ratchet_id = 1;
    (0..3).for_each(|_| _ = reverted.abort_round());
    let error = submit_without_effect(&reverted, &device).await;
    assert_eq!(
        expect_rollback::<()>(Err(error)),
        RollbackError::MissingOutcome(round)
    );
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_ahead_of_the_device_still_compares_the_witnessed_outcome() {
    let (mock, copy) = (Mock::new(1), Mock::new(1));
    let device = mock.build_device();
    mock.abort_round();
    mock.build_client(1)
        .with_device(device.clone())
        .fetch_open_round()
        .await
        .unwrap();
    copy.state.lock().ratchet_id = 1;
    (0..3).for_each(|_| _ = copy.abort_round());
    let client = replace_replica(&copy, 3).build_client(1);
    client.fetch_epochs().await.unwrap();
    assert_eq!(
        expect_rollback(client.with_device(device).fetch_open_round().await),
        RollbackError::ConflictingOutcome(RoundNumber::FIRST)
    );
}

#[tokio::test(start_paused = true)]
async fn owners_and_aggregators_cannot_void_a_receipt_of_a_published_round() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    mock.publish_results();
    let receipt = get_published_round().sign_member_receipt(&mock.fixture);
    // The gap starts at round 1, so no replica that holds the outcome signs the link.
    let mut links = mock.recover(0, 1).fixture.trust.task.links().to_vec();
    links[1].replica_votes.clear();
    mock.inject_always(
        "/epochs",
        Fault::Answer(200, EpochChain::from_links(links).to_bytes()),
    );
    mock.inject_always("/outcome", Fault::Reject(ErrorCode::RoundInGap, None));
    let (client, round) = (mock.build_client(NODE_COUNT), receipt.statement.round);
    assert!(matches!(
        expect_request_error(
            client
                .fetch_result(round, Some(&receipt), Wait::NonBlocking)
                .await
        ),
        RequestError::Epoch(EpochError::InvalidLink(ChainError::InvalidReplicaVotes {
            link_index: 1,
            ..
        }))
    ));
}
