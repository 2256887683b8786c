//! Files that release f86b687 wrote, with its trust file and with the migrated one.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    Bundle, BundleError, Client, ClientError, DeviceFile, SubmitOptions, UploadTicket, npy,
    read_receipt_file, read_trust_file,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, ModelDigest, RoundNumber, Task, TaskParameters, Trust};
use onesum_testing::extract_fixture;
use tempfile::TempDir;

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
        version: Trust::VERSION,
        url_key: Fixture::new(1).trust.url_key,
        task: Task::new(parameters).unwrap(),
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
    let update = npy::read_update(&resolve("updates/1-0.npy"), trust.task.layout()).unwrap();
    let mock = Mock::with_fixture(Fixture {
        trust,
        ..Fixture::new(4)
    });
    let mut current: serde_json::Value =
        serde_json::from_slice(&fs::read(resolve("current-round.reply")).unwrap()).unwrap();
    current["model_digest"] = ModelDigest::NONE.to_string().into();
    current["receipt_key"] = mock.fixture.trust.receipt_keys[0].to_string().into();
    let expected = read_receipt_file(resolve("receipts/1-0.receipt")).unwrap();
    mock.inject_once("/current", Fault::Answer(200, current.to_string().into()));
    mock.inject_once("GET /1/updates/", Fault::Answer(200, expected.to_bytes()));

    let device = Arc::new(DeviceFile::open(resolve("devices/0.json")).unwrap());
    let result = mock
        .build_client(1)
        .submit(device, update, &SubmitOptions::default())
        .await;
    let Err(ClientError::UpdateReused { receipt, .. }) = result else {
        panic!("{result:?}");
    };
    assert_eq!(receipt, Some(Box::new(expected)));
}

#[test]
fn a_ticket_of_either_version_is_read() {
    let fixture = Fixture::new(1);
    let round = RoundNumber(2);
    let entry = fixture.sign_cheap_entry(&fixture.derive_round(round), 0);
    let mut expected = UploadTicket {
        round,
        entry,
        model_digest: ModelDigest::NONE,
    };
    let version_1 = borsh::to_vec(&(b"1SUT\x01", round, entry)).unwrap();
    assert_eq!(UploadTicket::from_bytes(&version_1), Ok(expected));
    expected.model_digest = ModelDigest([1; 32]);
    assert_eq!(UploadTicket::from_bytes(&expected.to_bytes()), Ok(expected));
}
