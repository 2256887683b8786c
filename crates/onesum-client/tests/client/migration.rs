//! Devices, tickets and bundles of earlier releases, after `onesum migrate`.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    Bundle, ClientError, DeviceFile, DeviceStore, MemoryDevice, PreparedUpload, RollbackError,
    RowCheck, SampleKey, SubmitOptions, UploadTicket, Wait, WitnessStore, load_latest_trust, npy,
    prepare_upload, read_receipt_file, read_trust_file, record_progress, verify_outcome,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Credential, Document, ModelDigest, RoundNumber, legacy};
use onesum_testing::extract_fixture;
use tempfile::TempDir;

use crate::false_replies::encode_check_in;
use crate::mock::{Deployment, Mock};
use crate::witness::{expect_rollback, submit_value};

fn build_old_service() -> Arc<Mock> {
    Mock::with_fixture(Fixture::with_legacy_parameters(|parameters| {
        parameters.dimension = 1
    }))
}

/// Returns `old` after a genesis that follows the outcome of `last_round`.
fn migrate(old: &Mock, last_round: u64, first_round: u64) -> Arc<Mock> {
    old.append_link(last_round, |last| {
        old.fixture.migrate(last, RoundNumber(first_round))
    })
}

/// Aborts `round_count` rounds of `old`, and returns a device that holds the last outcome.
fn witness_outcomes(old: &Mock, round_count: usize) -> Arc<MemoryDevice> {
    let outcome = (0..round_count).map(|_| old.abort_round()).last().unwrap();
    let (task, device) = (&old.fixture.trust.task, old.build_device());
    let certificate = old.fixture.certify(outcome).to_bytes();
    let verified = verify_outcome(task, outcome.round(), &certificate).unwrap();
    record_progress(&*device, task, Some(&verified)).unwrap();
    device
}

/// Enrols `device` in another task, whose round must refuse `update`.
pub fn assert_update_is_used(device: &DeviceFile, update: &[i32]) {
    let fixture = Fixture::new(update.len() as u32);
    let credential = Credential::issue(
        &fixture.enrolment_key,
        device.device().signing_key().public_key(),
    );
    let device = DeviceFile::install_credential(device.path(), credential).unwrap();
    let result = prepare_upload(&device, &fixture.derive_round(RoundNumber(3)), update);
    assert!(
        matches!(result, Err(ClientError::UpdateReused { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_device_joins_the_round_whose_number_the_genesis_reuses() {
    let old = build_old_service();
    let device = witness_outcomes(&old, 2);
    let descriptor = old
        .fixture
        .certify(*old.fixture.derive_round(RoundNumber(3)).descriptor());
    let add_descriptor = |known: &mut onesum_protocol::Witness| {
        known.descriptor = Some(descriptor.clone());
        Ok(())
    };
    (device.update_witness(&old.fixture.trust.task, &add_descriptor)).unwrap();

    let migrated = migrate(&old, 2, 3);
    let receipt = submit_value(&migrated, &device, 1).await.unwrap();
    migrated.abort_round();
    let client = migrated.build_new_client().with_device(device);
    let result = client.fetch_result(RoundNumber(3), Some(&receipt), Wait::NonBlocking);
    assert!(result.await.unwrap().is_receipt_included);
}

#[tokio::test(start_paused = true)]
async fn a_migrated_copy_cannot_replace_the_witnessed_outcome() {
    let round = RoundNumber(2);
    for (last_round, expected) in [
        (1, RollbackError::MissingOutcome(round)),
        (4, RollbackError::ConflictingOutcome(round)),
    ] {
        let (device, copy) = (
            witness_outcomes(&build_old_service(), 2),
            build_old_service(),
        );
        let known = device.load_witness(&copy.fixture.trust.task).unwrap();
        copy.state.lock().ratchet_id = 1;
        (0..last_round).for_each(|_| _ = copy.abort_round());
        let migrated = migrate(&copy, last_round, last_round + 1);
        migrated.abort_round();
        assert_eq!(
            expect_rollback(submit_value(&migrated, &device, 1).await),
            expected
        );
        assert_eq!(
            device.load_witness(&copy.fixture.trust.task).unwrap(),
            known
        );

        submit_value(&migrated.recover(last_round + 1, 1), &device, 1)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_recovery_replaces_what_the_device_knew() {
    let old = build_old_service();
    let device = witness_outcomes(&old, 3);
    let entry = (old.fixture).sign_cheap_entry(&old.fixture.derive_round(RoundNumber(4)), 0);
    let receipt = old.fixture.sign_receipt(RoundNumber(4), &entry);
    let recovered = Mock::with_fixture(old.fixture.recover_legacy(None, RoundNumber(2)));
    recovered.abort_round();
    (0..2).for_each(|_| _ = recovered.abort_round());
    let migrated = migrate(&recovered, 4, 5);
    assert_eq!(
        submit_value(&migrated, &device, 1)
            .await
            .unwrap()
            .statement
            .round
            .0,
        5
    );

    let client = migrated.build_new_client().with_device(device);
    let result = client
        .fetch_result(RoundNumber(4), Some(&receipt), Wait::NonBlocking)
        .await;
    assert!(
        matches!(result, Err(ClientError::ReceiptSuperseded(RoundNumber(4)))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_old_ticket_recovers_its_receipt_and_is_never_sent() {
    let (old, round) = (build_old_service(), RoundNumber::FIRST);
    let entry = (old.fixture).sign_cheap_entry(&old.fixture.derive_round(round), 0);
    let ticket = UploadTicket::from_legacy_entry(round, legacy::Entry(entry), ModelDigest::NONE);
    let upload = PreparedUpload {
        ticket,
        body: vec![0; 100].into(),
        is_clipped: false,
        is_repeated: false,
    };
    let reopened = migrate(&old, 0, 1);
    let error = reopened
        .build_new_client()
        .upload(&upload)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::RoundClosed), "{error}");

    old.abort_round();
    let finished = migrate(&old, 1, 2);
    (finished.state.lock().members).insert((round, entry.device_id()), entry);
    let receipt = finished.build_new_client().upload(&upload).await.unwrap();
    assert_eq!(receipt, old.fixture.sign_receipt(round, &entry));
    assert_eq!(
        reopened.count_requests("PUT") + finished.count_requests("PUT"),
        0
    );
}

#[test]
fn a_bundle_of_release_0_4_verifies_and_is_rewritten_unchanged() {
    for (archive, name, receipt_name) in [
        ("v6/local", "bundle", "1-0"),
        ("v6/local", "bundle-aborted", "2-0"),
        ("v6/recovered", "bundle-finished", "1000001-0"),
    ] {
        let directory = TempDir::new().unwrap();
        extract_fixture(archive, directory.path());
        let resolve = |name: &str| directory.path().join(name);
        let trust = read_trust_file(resolve("task/trust.toml")).unwrap();
        let receipt =
            read_receipt_file(resolve(&format!("receipts/{receipt_name}.receipt"))).unwrap();
        let bundle = Bundle::read(&resolve(name), &trust.task).unwrap();
        let result = bundle.audit(&trust, Some(&receipt)).unwrap();
        assert!(result.is_receipt_included);

        let mut rows = RowCheck::new(result.outcome, &SampleKey::generate());
        if let Some(sum) = &bundle.files.sum {
            assert_eq!(rows.next_range(), None);
            assert!(!rows.apply_bytes(0, &sum[1..]).unwrap() && rows.apply_bytes(0, sum).unwrap());
        }
        let report = rows
            .finish(&trust, &bundle.files, Some(&receipt), 0)
            .unwrap();
        assert_eq!(report.checked_rows.len(), usize::from(result.sum.is_some()));

        bundle.write(&resolve("copy"), &trust.task).unwrap();
        for entry in fs::read_dir(resolve(name)).unwrap().map(Result::unwrap) {
            let copy = fs::read(resolve("copy").join(entry.file_name())).unwrap();
            assert!(copy == fs::read(entry.path()).unwrap(), "{entry:?}");
        }
    }
}

#[test]
fn a_device_file_of_release_0_4_keeps_its_history_budget_and_witness() {
    let next_task = Fixture::new(4);
    for archive in ["v6/local", "v6/recovered"] {
        let directory = TempDir::new().unwrap();
        extract_fixture(archive, directory.path());
        let resolve = |name: &str| directory.path().join(name);
        let read_json = || {
            serde_json::from_slice::<serde_json::Value>(
                &fs::read(resolve("devices/0.json")).unwrap(),
            )
            .unwrap()
        };
        let (trust, original) = (
            read_trust_file(resolve("task/trust.toml")).unwrap(),
            read_json(),
        );
        let device = DeviceFile::open(resolve("devices/0.json")).unwrap();
        let (witness, history) = (
            device.load_witness(&trust.task).unwrap(),
            device.load_history().unwrap(),
        );
        assert_eq!(history.attempts().len(), 3);

        // A witness of another task makes this release write the file.
        record_progress(&device, &next_task.trust.task, None).unwrap();
        assert_ne!(read_json()["version"], original["version"]);
        assert_eq!(read_json()["privacy_budget"], original["privacy_budget"]);
        assert_eq!(device.load_history().unwrap(), history);
        assert_eq!(device.load_witness(&trust.task).unwrap(), witness);
        let latest = load_latest_trust(&device, &trust).unwrap();
        witness.verify(&latest).unwrap();
        assert!(
            device
                .has_witnessed_outcome(&latest.task, RoundNumber::FIRST)
                .unwrap()
        );

        if archive == "v6/local" {
            let update = npy::read_update(&resolve("updates/3-0.npy"), &trust.task).unwrap();
            assert_update_is_used(&device, &update);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_trust_file_from_before_the_migration_follows_a_reshape() {
    let (old, directory) = (build_old_service(), TempDir::new().unwrap());
    let legacy_round = old.abort_round().round();
    let migrated = migrate(&old, 1, 2);
    let mock = migrated.append_link(1, |_| {
        (migrated.fixture).reshape_task(2, |spec| spec.dimension = 3)
    });
    mock.inject_always("/check-in", encode_check_in(&mock, RoundNumber(2)));
    let deployment = Deployment::new([&mock]);

    // Each call is the first of its client, which has no link.
    deployment.build_client().fetch_schedule().await.unwrap();
    let (client, options) = (deployment.build_client(), SubmitOptions::default());
    (client
        .submit(mock.build_device(), vec![2; 3], &options)
        .await)
        .unwrap();
    for (round, dimension) in [(legacy_round, 1), (mock.abort_round().round(), 3)] {
        let (auditor, path) = (deployment.build_client(), directory.path().join("bundle"));
        assert!(auditor.refresh_specs().await);
        let (_, bundle) = (auditor.audit_round(round, None, Wait::NonBlocking).await).unwrap();
        (bundle.write(&path, &auditor.get_latest_trust().task)).unwrap();
        let trust = Bundle::read_trust(&path, &old.fixture.trust, "default").unwrap();
        let result = Bundle::read(&path, &trust.task)
            .unwrap()
            .audit(&trust, None);
        assert_eq!(
            result
                .unwrap()
                .outcome
                .round()
                .task()
                .parameters()
                .dimension,
            dimension
        );
    }
}
