//! An app's directory as release f86b687 wrote it. `fixtures/v1/README.md` describes its contents.

mod support;

use onesum_client::{ClientError, DeviceFile, prepare_upload, read_trust_file};
use onesum_mobile::{OnesumError, Participant, ParticipantConfig, Step, UploadStatus};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Credential, Document, RoundNumber, TaskParameters, Trust, legacy};
use onesum_testing::extract_fixture;
use support::{build_reply, expect_request};
use tempfile::TempDir;

#[test]
fn uploads_and_the_result_verify_with_either_trust_file() {
    let (directory, old_trust, migrated) = extract_directory(3);
    for trust in [old_trust, migrated.trust] {
        let participant = open_participant(&directory, &trust);
        let uploads = participant.list_uploads().unwrap();
        let statuses: Vec<_> = uploads
            .iter()
            .map(|upload| (upload.round, upload.status))
            .collect();
        assert_eq!(
            statuses,
            [(1, UploadStatus::Saved), (2, UploadStatus::Pending)]
        );

        let result = participant.verify_result(1).unwrap();
        assert!(result.is_receipt_included() && result.is_audited());
        let mut sum = [0_i64; 4];
        result.copy_sum(bytemuck::cast_slice_mut(&mut sum)).unwrap();
        assert_eq!(
            sum,
            [1_011, -499_480, 2_149_630_631_177, -2_149_631_131_608]
        );
    }
}

#[test]
fn pending_upload_recovers_its_receipt() {
    let (directory, old_trust, migrated) = extract_directory(3);
    let participant = open_participant(&directory, &migrated.trust);
    let lookup = expect_request(participant.resume_upload(2));
    let record = std::fs::read(
        directory
            .path()
            .join(format!("mobile/{}", old_trust.task.digest()))
            .join("2.upload"),
    )
    .unwrap();
    // The header, the state and the round precede the entry.
    let entry: legacy::Entry = borsh::from_slice(&record[14..]).unwrap();
    let receipt = migrated.sign_receipt(RoundNumber(2), &entry.0);
    let step = participant.handle_reply(&lookup.id, build_reply(200, receipt.to_bytes()));
    assert!(matches!(step, Ok(Step::Saved { round: 2, .. })), "{step:?}");
}

#[test]
fn unsent_upload_is_never_sent_and_its_update_stays_used() {
    // Version 2 takes over an open round that has no receipts.
    for first_round in [2, 3] {
        check_unsent_upload(first_round);
    }
}

fn check_unsent_upload(first_round: u64) {
    let (directory, _, migrated) = extract_directory(first_round);
    let participant = open_participant(&directory, &migrated.trust);
    let lookup = expect_request(participant.resume_upload(2));
    let problem = Problem::new(ErrorCode::NoReceipt, "the device has no receipt");
    let reply = build_reply(problem.status, serde_json::to_vec(&problem).unwrap());
    let step = participant.handle_reply(&lookup.id, reply);
    assert!(matches!(step, Err(OnesumError::RoundClosed(_))), "{step:?}");

    let (next_task, key) = (Fixture::new(4), participant.get_public_key().unwrap());
    let credential = Credential::issue(&next_task.enrolment_key, key.parse().unwrap());
    let device =
        DeviceFile::install_credential(directory.path().join("mobile/device.json"), credential)
            .unwrap();
    let repeated = prepare_upload(
        &device,
        &next_task.derive_round(RoundNumber(3)),
        &[10, 20, 30, 40],
    );
    assert!(
        matches!(repeated, Err(ClientError::UpdateReused { .. })),
        "{repeated:?}"
    );
}

#[test]
fn transfer_with_the_old_trust_file_names_the_migration() {
    let (directory, old_trust, _) = extract_directory(3);
    let participant = open_participant(&directory, &old_trust);
    let request = expect_request::<()>(Ok(participant.find_round()));
    let step = participant.handle_reply(&request.id, build_reply(404, ""));
    assert!(
        matches!(&step, Err(OnesumError::InvalidConfig(message)) if message.contains("migrate")),
        "{step:?}"
    );
}

/// Returns the files, their trust file, and the task after a migration at `first_round`, with an extra
/// receipt key that the tests hold.
fn extract_directory(first_round: u64) -> (TempDir, Trust, Fixture) {
    let (directory, mut migrated) = (
        TempDir::new().unwrap(),
        Fixture::with_legacy_parameters(|_| {}),
    );
    extract_fixture("v1/local", directory.path());
    let old_trust = read_trust_file(directory.path().join("task/trust.toml")).unwrap();
    let parameters = TaskParameters {
        first_round: RoundNumber(first_round),
        ..old_trust.task.parameters().clone()
    };
    migrated.trust.task = legacy::build_task(parameters).unwrap();
    migrated.trust.receipt_keys.extend(&old_trust.receipt_keys);
    (directory, old_trust, migrated)
}

fn open_participant(directory: &TempDir, trust: &Trust) -> Participant {
    Participant::new(ParticipantConfig {
        directory: directory.path().join("mobile").to_str().unwrap().to_owned(),
        trust_toml: trust.to_toml(),
        urls: vec!["https://aggregator.invalid".to_owned()],
        schema_json: None,
        max_failure_count: 1,
        download_urls: Vec::new(),
        thread_count: 1,
        enrolment_urls: Vec::new(),
    })
    .unwrap()
}
