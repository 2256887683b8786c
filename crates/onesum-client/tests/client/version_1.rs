//! Files that release f86b687 wrote, with its trust file and with the migrated one.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    Bundle, BundleError, Client, ClientError, DeviceFile, DeviceStore, SubmitOptions, UploadTicket,
    npy, read_receipt_file, read_trust_file,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Document, Hashable, ModelDigest, RoundNumber, TaskParameters, Trust, hash_update, legacy,
};
use onesum_testing::extract_fixture;
use tempfile::TempDir;

use crate::migration::assert_update_is_used;
use crate::mock::{Fault, Mock};

/// Returns the files, their trust file, and that of the task after a migration in round 2.
fn extract_deployment() -> (TempDir, Trust, Trust) {
    let directory = TempDir::new().unwrap();
    extract_fixture("v1/local", directory.path());
    let old_trust = read_trust_file(directory.path().join("task/trust.toml")).unwrap();
    let parameters = TaskParameters {
        first_round: RoundNumber(3),
        ..old_trust.task.parameters().clone()
    };
    let new_trust = Trust {
        version: 2,
        url_key: Fixture::new(1).trust.url_key,
        task: legacy::build_task(parameters).unwrap(),
        ..old_trust.clone()
    };
    (directory, old_trust, new_trust)
}

#[test]
fn a_bundle_verifies_with_either_trust_file_and_is_rewritten_unchanged() {
    let (directory, old_trust, new_trust) = extract_deployment();
    let [original, copy] = ["bundle", "copy"].map(|name| directory.path().join(name));
    let receipt = read_receipt_file(directory.path().join("receipts/1-0.receipt")).unwrap();
    for trust in [old_trust, new_trust] {
        let bundle = Bundle::read(&original, &trust.task).unwrap();
        let result = bundle.audit(&trust, Some(&receipt)).unwrap();
        assert!(result.is_receipt_included);
        assert_eq!(
            result.sum.unwrap().values(),
            [1_011, -499_480, 2_149_630_631_177, -2_149_631_131_608]
        );

        bundle.write(&copy, &trust.task).unwrap();
        for entry in fs::read_dir(&copy).unwrap() {
            let name = entry.unwrap().file_name();
            assert_eq!(
                fs::read(copy.join(&name)).unwrap(),
                fs::read(original.join(&name)).unwrap()
            );
        }
        for opening in ["", "0"] {
            fs::write(copy.join("opening.bin"), opening).unwrap();
            assert!(matches!(
                Bundle::read(&copy, &trust.task),
                Err(ClientError::Bundle(BundleError::UnexpectedOpening))
            ));
        }
    }
}

#[test]
fn the_old_trust_file_is_refused_online_and_for_a_new_bundle() {
    let (directory, old_trust, _) = extract_deployment();
    let bundle = directory.path().join("bundle");
    fs::write(bundle.join("bundle.json"), r#"{"version": 2, "round": 3}"#).unwrap();
    for error in [
        Bundle::read(&bundle, &old_trust.task).err(),
        Client::new(old_trust, vec!["http://node0.invalid".parse().unwrap()]).err(),
    ] {
        let message = error.unwrap().to_string();
        assert!(message.contains("use the new trust file"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_from_before_the_migration_recovers_its_receipt() {
    let (directory, _, trust) = extract_deployment();
    let resolve = |name| directory.path().join(name);
    let update = npy::read_update(&resolve("updates/1-0.npy"), &trust.task).unwrap();
    let mock = Mock::with_fixture(Fixture {
        trust,
        ..Fixture::new(4)
    });
    let expected = read_receipt_file(resolve("receipts/1-0.receipt")).unwrap();
    mock.inject_once("GET /1/updates/", Fault::Answer(200, expected.to_bytes()));
    let device = Arc::new(DeviceFile::open(resolve("devices/0.json")).unwrap());
    let client = mock.build_new_client().with_device(device.clone());
    let receipt = client
        .fetch_receipt(RoundNumber::FIRST, device.device().id())
        .await;
    assert_eq!(receipt.unwrap(), Some(expected));
    let mut attempt = device.load_history().unwrap().attempts()[0];
    assert_update_is_used(&device, &update);

    // Only a task with the test's keys has a genesis, and so an open round.
    let mock = Mock::with_fixture(Fixture::with_parameters(|parameters| {
        (parameters.dimension, parameters.first_round) = (4, RoundNumber(3));
    }));
    let (device, round) = (
        mock.build_device(),
        mock.fixture.derive_round(RoundNumber::FIRST),
    );
    let entry = mock.fixture.sign_cheap_entry(&round, 0);
    (attempt.task_digest, attempt.entry_digest) = (round.task().digest(), entry.digest());
    attempt.update_hash = hash_update(device.device().signing_key(), &update);
    device.record_attempt(attempt).unwrap();
    (mock.state.lock().members).insert((round.number(), entry.device_id()), entry);
    let result = mock
        .build_new_client()
        .submit(device, update, &SubmitOptions::default())
        .await;
    let Err(ClientError::UpdateReused { receipt, .. }) = result else {
        panic!("{result:?}");
    };
    assert_eq!(
        receipt,
        Some(Box::new(mock.fixture.sign_receipt(round.number(), &entry)))
    );
}

#[test]
fn a_ticket_of_every_version_is_read() {
    let (round, model_digest) = (RoundNumber(2), ModelDigest([1; 32]));
    let sign_entry = |fixture: Fixture| fixture.sign_cheap_entry(&fixture.derive_round(round), 0);
    let old_entry = || legacy::Entry(sign_entry(Fixture::with_legacy_parameters(|_| {})));
    let current = UploadTicket {
        round,
        entry: sign_entry(Fixture::new(1)),
        model_digest,
        upload_size: 7,
    };
    for (bytes, expected) in [
        (
            borsh::to_vec(&(b"1SUT\x01", round, old_entry())).unwrap(),
            UploadTicket::from_legacy_entry(round, old_entry(), ModelDigest::NONE),
        ),
        (
            borsh::to_vec(&(b"1SUT\x02", round, old_entry(), model_digest)).unwrap(),
            UploadTicket::from_legacy_entry(round, old_entry(), model_digest),
        ),
        (current.to_bytes(), current),
    ] {
        assert_eq!(UploadTicket::from_bytes(&bytes), Ok(expected));
        assert_eq!(UploadTicket::from_bytes(&expected.to_bytes()), Ok(expected));
    }
}
