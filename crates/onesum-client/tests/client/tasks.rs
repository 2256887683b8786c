//! One device in several tasks: it finds them by name, follows their reshapes, and keeps them apart.

use std::fs;
use std::sync::Arc;

use onesum_client::{
    BudgetError, Bundle, Client, ClientError, DeviceFile, DeviceStore, MAX_WITNESS_COUNT,
    PrivacyBudget, RequestError, RollbackError, SubmitOptions, Wait, WitnessStore, record_progress,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AnnouncementError, CertificateError, DeviceConfirmation, Digest, Document, EntryError,
    EpochError, Receipt, RoundNumber, TaskSpec, Update, VerificationError,
};
use onesum_tensors::Schema;
use tempfile::TempDir;

use crate::chain::replace_replica;
use crate::epochs::expect_request_error;
use crate::mock::{Deployment, Fault, Mock};
use crate::privacy::{build_fixture, build_schema, encode_value};
use crate::witness::{create_device_file, expect_rollback, submit_value};

pub fn create_task(first: &Mock, created_task_count: u64, name: &str) -> Arc<Mock> {
    let version = (first.fixture).define_task(created_task_count, name, |_| {});
    Mock::with_fixture(first.fixture.for_versions(&[version]))
}

/// Returns the service after a reshape, with the same rounds and results.
pub fn reshape_task(mock: &Mock, first_round: u64, edit: impl FnOnce(&mut TaskSpec)) -> Arc<Mock> {
    let reshaped = Mock::with_fixture(mock.fixture.reshape_task(first_round, edit));
    std::mem::swap(&mut *reshaped.state.lock(), &mut *mock.state.lock());
    reshaped
}

async fn find_task(deployment: &Arc<Deployment>, name: &str) -> Client {
    deployment.build_client().for_task(name).await.unwrap()
}

async fn submit(
    client: &Client,
    device: &Arc<DeviceFile>,
    update: impl Update + Send + 'static,
) -> Result<Receipt, ClientError> {
    (client.submit(device.clone(), update, &SubmitOptions::default())).await
}

#[tokio::test(start_paused = true)]
async fn an_outage_does_not_make_an_update_of_a_later_spec_invalid() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let deployment = Deployment::new([&first]);
    let (client, device) = (
        deployment.build_client(),
        create_device_file(&first, &directory),
    );
    let mock = reshape_task(&first, 1, |spec| spec.dimension = 3);
    deployment.tasks.lock()[0] = mock.clone();
    mock.inject_times(
        "/catalogue/",
        6,
        Fault::Reject(ErrorCode::Unavailable, None),
    );
    let options = SubmitOptions {
        round: Some(RoundNumber::FIRST),
        ..SubmitOptions::default()
    };
    let error = submit(&client, &device, vec![2; 3]).await.unwrap_err();
    assert!(error.is_outage(), "{error}");
    (client.submit(device, vec![2; 3], &options).await).unwrap();
    assert_eq!(mock.count_requests("/catalogue"), 7);
}

#[tokio::test(start_paused = true)]
async fn a_pending_reshape_hides_no_error_of_the_open_rounds_spec() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let mock = reshape_task(&first, 9, |spec| spec.dimension = 3);
    let client = Deployment::new([&mock]).build_client();
    assert!(client.refresh_specs().await);
    let device = onesum_protocol::Device::enroll(&onesum_protocol::SigningKey::generate());
    let device = DeviceFile::create(directory.path().join("foreign.json"), &device);
    let error = submit(&client, &device.unwrap().into(), vec![2])
        .await
        .unwrap_err();
    assert!(matches!(error, ClientError::ForeignCredential), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_device_follows_the_reshape_of_a_created_task_and_of_the_first() {
    for (index, name) in [(0, "default"), (1, "de")] {
        let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
        let deployment = Deployment::new([&first, &create_task(&first, 1, "de")]);
        let (client, device) = (
            find_task(&deployment, name).await,
            create_device_file(&first, &directory),
        );
        let (auditor, late_client) = (
            find_task(&deployment, name).await,
            find_task(&deployment, name).await,
        );
        submit(&client, &device, vec![1]).await.unwrap();

        let mock = reshape_task(&deployment.tasks.lock()[index].clone(), 3, |spec| {
            spec.dimension = 3
        });
        deployment.tasks.lock()[index] = mock.clone();
        mock.abort_round();
        // The update has the later spec, and the open round the earlier one.
        assert!(matches!(
            submit(&client, &device, vec![2; 3]).await,
            Err(ClientError::Update(_))
        ));
        submit(&client, &device, vec![3]).await.unwrap();
        mock.abort_round();
        assert!(matches!(
            submit(&late_client, &device, vec![4]).await,
            Err(ClientError::Update(_))
        ));
        let receipt = submit(&client, &device, vec![2; 3]).await.unwrap();
        assert_eq!(device.load_history().unwrap().attempts().len(), 3);
        mock.abort_round();

        let audit = auditor.audit_round(RoundNumber(3), Some(&receipt), Wait::NonBlocking);
        let (bundle, path) = (audit.await.unwrap().1, directory.path().join("bundle"));
        (bundle.write(&path, &auditor.get_latest_trust().task)).unwrap();
        let trust = Bundle::read_trust(&path, &first.get_trust_file(), name).unwrap();
        let result = Bundle::read(&path, &trust.task)
            .unwrap()
            .audit(&trust, Some(&receipt))
            .unwrap();
        assert_eq!(result.outcome.round().task().parameters().dimension, 3);
        assert!(matches!(
            Bundle::read_trust(&path, &first.get_trust_file(), "fr"),
            Err(ClientError::OtherTask { actual, .. }) if actual == name
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_catalogue_gets_no_update_and_no_result_into_another_task() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (german, french) = (create_task(&first, 1, "de"), create_task(&first, 2, "fr"));
    let (deployment, device) = (
        Deployment::new([&first, &german, &french]),
        create_device_file(&first, &directory),
    );
    let look_up_error = async |entry: Vec<u8>| {
        first.inject_always("/catalogue/", Fault::Answer(200, entry));
        let result = deployment.build_client().for_task("de").await;
        first.clear_faults();
        expect_request_error(result.map(drop))
    };
    let french_entry =
        String::from_utf8(Deployment::encode_entry(&french.fixture.trust.task)).unwrap();
    let mut renamed: onesum_protocol::catalogue::TaskEntry =
        serde_json::from_str(&french_entry).unwrap();
    (renamed.name, renamed.versions[0].definition.spec.name) = ("de".into(), "de".into());
    let mut renamed_later = renamed.clone();
    renamed_later.versions[0].definition.spec.version = 2;
    for entry in [
        french_entry.replace("\"fr\"", "\"de\"").into_bytes(),
        Deployment::encode_entry(&first.fixture.trust.task),
        serde_json::to_vec(&renamed).unwrap(),
        serde_json::to_vec(&renamed_later).unwrap(),
    ] {
        assert_eq!(look_up_error(entry).await, RequestError::UnknownTask);
    }
    let error = deployment
        .build_client()
        .for_task("it")
        .await
        .map(drop)
        .unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::UnknownTask));

    let (client, contents) = (
        find_task(&deployment, "de").await,
        fs::read(device.path()).unwrap(),
    );
    german.inject_always("/current", Fault::Answer(200, french.describe_open_round()));
    assert_eq!(
        expect_request_error(submit(&client, &device, vec![1]).await.map(drop)),
        AnnouncementError::Certificate(CertificateError::WrongTask).into()
    );
    let certificate = french.fixture.certify(french.abort_round());
    german.inject_always("/outcome", Fault::Answer(200, certificate.to_bytes()));
    assert_eq!(
        expect_request_error(
            client
                .fetch_outcome(RoundNumber::FIRST, Wait::NonBlocking)
                .await
                .map(drop)
        ),
        VerificationError::Certificate(CertificateError::WrongTask).into()
    );

    // A spec that the replicas did not certify gets no update, although its dimension is the same.
    german.clear_faults();
    let reshaped = reshape_task(&german, 1, |spec| spec.min_member_count += 1);
    deployment.tasks.lock()[1] = reshaped.clone();
    let invented = german
        .fixture
        .reshape_task(1, |spec| spec.min_member_count += 2);
    reshaped.inject_always(
        "/catalogue/",
        Fault::Answer(200, Deployment::encode_entry(&invented.trust.task)),
    );
    assert_eq!(
        expect_request_error(submit(&client, &device, vec![1]).await.map(drop)),
        AnnouncementError::UnknownSpec.into()
    );
    assert!(fs::read(device.path()).unwrap() == contents);
    reshaped.clear_faults();
    submit(&client, &device, vec![1]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_seen_the_successor_of_a_name_refuses_the_ended_task() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (ended, successor) = (create_task(&first, 1, "de"), create_task(&first, 2, "de"));
    let (deployment, device) = (
        Deployment::new([&first, &ended]),
        create_device_file(&first, &directory),
    );
    let round = ended.abort_round().round();
    let fetch_outcome = async |name: &str| {
        let client = deployment.build_client().with_device(device.clone());
        client
            .for_task(name)
            .await?
            .fetch_outcome(round, Wait::NonBlocking)
            .await
            .map(drop)
    };

    // An invented successor has no certificate, and so cannot lock the device out.
    record_progress(
        &*device,
        &create_task(&first, 9, "de").fixture.trust.task,
        None,
    )
    .unwrap();
    fetch_outcome("de").await.unwrap();
    submit_value(&successor, &device, 1).await.unwrap();
    assert!(
        matches!(fetch_outcome("de").await, Err(ClientError::TaskNameReused(name)) if name == "de")
    );
    let result = submit(&find_task(&deployment, "de").await, &device, vec![2]).await;
    assert!(matches!(result, Err(ClientError::TaskNameReused(_))));
    (fetch_outcome(&ended.fixture.trust.task.id().to_string()).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_task_that_a_recovery_has_lost_frees_its_name() {
    for is_predecessor_revived in [false, true] {
        let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
        let device = create_device_file(&first, &directory);
        let lost = create_task(&first, 2, "de");
        submit_value(&lost, &device, 1).await.unwrap();

        let (first, task) = match is_predecessor_revived {
            true => {
                let revived = create_task(&first, 1, "de").fixture.recover_created_task(1);
                (first, Mock::with_fixture(revived))
            }
            false => {
                let recovered = Mock::with_fixture(first.fixture.recover(None, 1));
                let task = create_task(&recovered, 1, "de");
                (recovered, task)
            }
        };
        let deployment = Deployment::new([&first, &task]);
        let receipt = submit(&find_task(&deployment, "de").await, &device, vec![2]).await;
        assert_eq!(receipt.unwrap().statement.round, RoundNumber(1_000_000_001));
        let view = device.load_task_view(&lost.fixture.trust.task).unwrap();
        assert!(view.is_name_reused);
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_and_a_privacy_budget_count_once_for_all_tasks() {
    let (schema, directory) = (build_schema(1.0), TempDir::new().unwrap());
    let first = Mock::with_fixture(build_fixture(&schema, 4_000));
    let deployment = Deployment::new([
        &first,
        &create_task(&first, 1, "de"),
        &create_task(&first, 2, "fr"),
    ]);
    let device = create_device_file(&first, &directory);
    let [default, german, french] = [
        find_task(&deployment, "default").await,
        find_task(&deployment, "de").await,
        find_task(&deployment, "fr").await,
    ];
    let options = &SubmitOptions::default();
    let submit_tensors = async |client: &Client| {
        (client.submit_with_report(
            device.clone(),
            encode_value(&schema, &*device, 0.5),
            options,
        ))
        .await
    };
    assert!(!submit_tensors(&german).await.unwrap().is_repeated);
    let round_zcdp = device.compute_spent_privacy().unwrap().zcdp;
    (device.set_privacy_budget(PrivacyBudget::new(2.5 * round_zcdp))).unwrap();
    assert!(submit_tensors(&french).await.unwrap().is_repeated);
    assert!(matches!(
        submit_tensors(&default).await,
        Err(ClientError::PrivacyBudget(BudgetError::Exceeded { .. }))
    ));

    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (german, device) = (
        create_task(&first, 1, "de"),
        create_device_file(&first, &directory),
    );
    submit_value(&first, &device, 7).await.unwrap();
    assert!(matches!(
        submit_value(&german, &device, 7).await,
        Err(ClientError::UpdateReused { receipt: None, .. })
    ));
    assert_eq!(german.count_requests("PUT"), 0);
    submit_value(&german, &device, 8).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_fetches_the_schema_of_a_spec_once_and_refuses_another() {
    let (first, [schema, other]) = (Mock::new(1), [1.0, 2.0].map(build_schema));
    let version =
        (first.fixture).define_task(1, "de", |spec| spec.schema_digest = Some(schema.digest()));
    let german = Mock::with_fixture(first.fixture.for_versions(&[version]));
    let deployment = Deployment::new([&first, &german]);
    let client = find_task(&deployment, "de").await;
    let fetch = async || client.fetch_schema(&client.trust().task).await;
    assert!(fetch().await.unwrap().is_none());
    german.inject_once("/schemas/", Fault::Answer(200, other.to_json().into()));
    assert_eq!(
        expect_request_error(fetch().await.map(drop)),
        RequestError::DigestMismatch
    );
    deployment.schemas.lock().push(schema.clone());
    for _ in 0..2 {
        assert_eq!(
            fetch().await.unwrap().as_deref().map(Schema::digest),
            Some(schema.digest())
        );
    }
    assert_eq!(german.count_requests("/schemas/"), 3);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_one_task_has_shown_binds_the_device_in_every_task() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let (changed, device) = (
        replace_replica(&first, 0),
        create_device_file(&first, &directory),
    );
    submit_value(&changed, &device, 1).await.unwrap();
    let contents = fs::read(device.path()).unwrap();

    // The replaced roster goes on, or signs a fork under which it creates a task.
    let fork = replace_replica(&first, 0);
    for (service, expected) in [
        (&first, RollbackError::OutdatedLink(RoundNumber::FIRST)),
        (&fork, RollbackError::Epoch(EpochError::Forked)),
    ] {
        let german = create_task(service, 1, "de");
        let client = find_task(&Deployment::new([service, &german]), "de").await;
        assert_eq!(
            expect_rollback(submit(&client, &device, vec![2]).await),
            expected
        );
        assert_eq!(german.count_requests("PUT"), 0);
    }
    assert!(fs::read(device.path()).unwrap() == contents);
    let client = find_task(
        &Deployment::new([&changed, &create_task(&changed, 1, "de")]),
        "de",
    )
    .await;
    submit(&client, &device, vec![2]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn each_task_has_its_own_rounds_witness_and_receipt() {
    let first = Mock::with_fixture(Fixture::with_parameters(|parameters| {
        parameters.first_round = RoundNumber(500)
    }));
    let (german, directory) = (create_task(&first, 1, "de"), TempDir::new().unwrap());
    let device = create_device_file(&first, &directory);
    first.abort_round();
    let mut receipts = Vec::new();
    for (mock, value) in [(&first, 1), (&german, 2)] {
        receipts.push((
            &mock.fixture.trust.task,
            submit_value(mock, &device, value).await.unwrap(),
        ));
    }
    for ((task, receipt), round) in receipts.into_iter().zip([501, 1]) {
        assert_eq!(receipt.statement.round, RoundNumber(round));
        assert_eq!(device.load_last_receipt(task).unwrap(), Some(receipt));
    }
    let witness = device.load_witness(&german.fixture.trust.task).unwrap();
    assert_eq!(
        (witness.outcome, witness.epochs),
        (None, first.fixture.trust.task.to_chain())
    );

    // Invented tasks displace no witness, and real ones do not repeat the chain in the file.
    let size = fs::metadata(device.path()).unwrap().len();
    for count in 0..MAX_WITNESS_COUNT as u64 {
        record_progress(
            &*device,
            &create_task(&first, 2 + count, "fr").fixture.trust.task,
            None,
        )
        .unwrap();
    }
    assert!(
        (device
            .load_witness(&first.fixture.trust.task)
            .unwrap()
            .outcome)
            .is_some()
    );
    assert!(fs::metadata(device.path()).unwrap().len() < size + 200);
}

#[test]
fn a_confirmation_counts_only_in_its_task_after_a_recovery() {
    let recovered = Mock::new(1).recover(0, 1);
    let [first, german] =
        [&recovered, &create_task(&recovered, 1, "de")].map(|mock| mock.fixture.trust.task.clone());
    assert_eq!(first.epoch_digest(), german.epoch_digest());
    let confirmation =
        DeviceConfirmation::sign(&first, Digest([7; 32]), &recovered.fixture.derive_device(0));
    assert!(confirmation.verify(&first).is_ok());
    assert_eq!(
        confirmation.verify(&german),
        Err(EntryError::InvalidSignature)
    );
}

#[tokio::test(start_paused = true)]
async fn a_minimum_separation_applies_per_task_and_skips_no_gap() {
    let (first, directory) = (Mock::new(1), TempDir::new().unwrap());
    let device = create_device_file(&first, &directory);
    device.set_min_separation(3).unwrap();
    let device = Arc::new(DeviceFile::open(device.path()).unwrap());
    let expect_too_soon = async |mock: &Arc<Mock>, value, expected_round| {
        let result = submit_value(mock, &device, value).await;
        assert!(
            matches!(result, Err(ClientError::TooSoon { earlier, .. }) if earlier.0 == expected_round),
            "{result:?}"
        );
    };
    for _ in 0..2 {
        submit_value(&first, &device, 1).await.unwrap();
    }
    submit_value(&create_task(&first, 1, "de"), &device, 9)
        .await
        .unwrap();
    first.close_round();
    expect_too_soon(&first, 2, 1).await;
    let options = SubmitOptions {
        wait_for_selection: true,
        ..SubmitOptions::default()
    };
    let receipt = first
        .build_client(1)
        .submit(device.clone(), vec![2], &options)
        .await;
    assert_eq!(receipt.unwrap().statement.round, RoundNumber(4));

    // No sum holds the upload of an aborted round.
    first.abort_round();
    submit_value(&first, &device, 3).await.unwrap();
    expect_too_soon(&first.recover(4, 1), 4, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_client_fetches_the_model_of_a_task_that_has_grown() {
    let mock = reshape_task(&Mock::new(1), 1, |spec| spec.dimension = 1_500_000);
    let model = onesum_client::ModelFile::from_bytes(vec![7_u8; 6_000_000]).unwrap();
    mock.inject_always("/models/", Fault::Answer(200, model.as_bytes().to_vec()));
    let client = Deployment::new([&mock]).build_client();
    let fetched = client.fetch_model(RoundNumber::FIRST, model.digest()).await;
    assert_eq!(fetched.unwrap().digest(), model.digest());
}
