//! A repeated submission gets the receipt of the saved attempt, and only an equal update does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{ClientError, DeviceFile, DeviceStore, SubmitOptions, prepare_upload};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Credential, RoundNumber};
use onesum_tensors::{Model, Schema, Tensor};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::mock::{Fault, Mock};
use crate::privacy::build_fixture;

fn build_first_round_options() -> SubmitOptions {
    SubmitOptions {
        round: Some(RoundNumber::FIRST),
        ..SubmitOptions::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_zero_update_recovers_its_receipt_and_still_joins_later_rounds() {
    let mock = Mock::new(1);
    let (client, device) = (mock.build_client(1), mock.build_device());
    let submit_zero = async |options| client.submit(device.clone(), [0], &options).await;
    let receipt = submit_zero(build_first_round_options()).await.unwrap();
    mock.abort_round();
    assert_eq!(
        submit_zero(build_first_round_options()).await.unwrap(),
        receipt
    );
    let later_receipt = submit_zero(SubmitOptions::default()).await.unwrap();
    assert_eq!(later_receipt.statement.round, RoundNumber(2));
}

#[tokio::test(start_paused = true)]
async fn an_update_that_is_prepared_again_gets_the_first_receipt() {
    let mock = Mock::new(1);
    let (device, round) = (
        mock.build_device(),
        mock.fixture.derive_round(RoundNumber::FIRST),
    );
    let client = mock.build_client(1).with_device(device.clone());
    let upload_value = async |value| {
        let upload = prepare_upload(&*device, &round, &[value]).unwrap();
        client.upload(&upload).await
    };
    assert_eq!(
        upload_value(1).await.unwrap(),
        upload_value(1).await.unwrap()
    );
    assert!(matches!(
        upload_value(2).await,
        Err(ClientError::ConflictingUpdate(_))
    ));
}

#[tokio::test(start_paused = true)]
async fn a_second_credential_adds_no_second_member_to_a_round() {
    let (mock, directory) = (Mock::new(1), TempDir::new().unwrap());
    let path = directory.path().join("device.json");
    let public_key = DeviceFile::generate_key(&path).unwrap();
    let enrol_device = || {
        // Earlier releases gave a key a new id each time.
        let id_key = onesum_protocol::DeviceIdKey::from_enrolment_key(
            &onesum_protocol::SigningKey::generate(),
        );
        let credential =
            Credential::issue_with_id_key(&mock.fixture.enrolment_key, &id_key, public_key);
        Arc::new(DeviceFile::install_credential(&path, credential).unwrap())
    };
    let (client, options) = (mock.build_client(1), build_first_round_options());
    let submit_value = |value| client.submit(enrol_device(), [value], &options);

    let receipt = submit_value(1).await.unwrap();
    assert_eq!(submit_value(1).await.unwrap(), receipt);
    assert!(matches!(
        submit_value(2).await,
        Err(ClientError::ConflictingUpdate(_))
    ));
    let round = mock.fixture.derive_round(RoundNumber::FIRST);
    let error = prepare_upload(&*enrol_device(), &round, &[2]).unwrap_err();
    assert!(error.to_string().contains("another credential"), "{error}");
    assert_eq!(mock.count_members(), 1);

    mock.abort_round();
    assert_eq!(submit_value(1).await.unwrap(), receipt);
    let options = SubmitOptions::default();
    client.submit(enrol_device(), [2], &options).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn equal_tensors_with_another_metric_do_not_get_the_first_receipt() {
    for noise_multiplier in [0, 2] {
        let text = format!(
            r#"{{"version": 2, "value_bits": 16, "max_weight": 1, "clip": 1, "clip_norm": 1,
                "noise_multiplier": {noise_multiplier}, "min_member_count": 4000, "metrics": {{"loss": 20}},
                "tensors": [{{"name": "w", "dtype": "float64", "shape": [8]}}]}}"#
        );
        let schema = Schema::from_json(&text).unwrap();
        let mock = Mock::with_fixture(build_fixture(&schema, 4_000));
        let (client, device) = (mock.build_client(1), mock.build_device());
        let submit_loss = async |loss| {
            let tensors = [Tensor::new("w", [8], vec![0.25; 8])];
            let metrics = BTreeMap::from([("loss".into(), loss)]);
            let key = device.device().signing_key();
            let update = schema.encode_with_metrics(&tensors, &metrics, 1, key, Model::None);
            let options = build_first_round_options();
            client
                .submit(device.clone(), update.unwrap(), &options)
                .await
        };
        assert_eq!(
            submit_loss(2.0).await.unwrap(),
            submit_loss(2.0).await.unwrap()
        );
        assert!(matches!(
            submit_loss(9.0).await,
            Err(ClientError::ConflictingUpdate(_))
        ));
        mock.abort_round();
        match submit_loss(9.0).await {
            Err(ClientError::UpdateReused { receipt: None, .. }) if noise_multiplier == 0 => {}
            Err(ClientError::ConflictingUpdate(_)) if noise_multiplier > 0 => {}
            result => panic!("expected no receipt, got {result:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_slower_of_two_overlapping_submissions_gets_the_receipt() {
    for has_earlier_attempt in [false, true] {
        let (mock, options) = (Mock::new(1), build_first_round_options());
        let (client, device) = (mock.build_client(1), mock.build_device());
        if has_earlier_attempt {
            prepare_upload(
                &*device,
                &mock.fixture.derive_round(RoundNumber::FIRST),
                &[1],
            )
            .unwrap();
        }
        mock.inject_once("/current", Fault::Hang);
        let submit_update = || client.submit(device.clone(), [1], &options);
        let (slow_result, receipt) = tokio::join!(submit_update(), async {
            sleep(Duration::from_secs(1)).await;
            let receipt = submit_update().await.unwrap();
            mock.abort_round();
            receipt
        });
        assert_eq!(slow_result.unwrap(), receipt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rerun_for_an_expired_round_does_not_report_the_update_as_unsaved() {
    let (mock, options) = (Mock::new(1), build_first_round_options());
    let (client, device) = (mock.build_client(1), mock.build_device());
    client.submit(device.clone(), [1], &options).await.unwrap();
    mock.abort_round();
    mock.inject_always("/1/updates/", Fault::Reject(ErrorCode::ResultExpired, None));
    let error = client.submit(device, [1], &options).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::ResultExpired));
}
