//! A phone with only its first trust file finds a task, follows its reshape, and gets a credential of a later key.

use std::sync::Arc;

use onesum_mobile::{
    AbortReason, DataType, HttpRequest, OnesumError, Participant, Step, TensorSet, UploadStatus,
};
use onesum_protocol::api::{ErrorCode, encode_base64};
use onesum_protocol::catalogue::{Catalogue, TaskEntry, TaskPhase};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Credential, Document, EnrolmentReply, EnrolmentRequest, RoundNumber, SigningKey, TaskSpec,
};
use onesum_tensors::Schema;

use crate::support::{
    ROUND, TENSOR_NAME, announce_round, build_reply, build_schema, create_fixture, expect_request,
    generate_tensor, get_entry,
};
use crate::{App, assert_error, build_problem, generate_update};

pub fn apply_schema(spec: &mut TaskSpec, schema: &Schema) {
    let shaped =
        TaskSpec::from_parameters(&spec.name, create_fixture(schema).trust.task.parameters());
    *spec = TaskSpec {
        version: spec.version,
        ..shaped
    };
}

pub fn describe_task(fixture: &Fixture, state: TaskPhase) -> TaskEntry {
    let task = &fixture.trust.task;
    TaskEntry {
        name: onesum_client::get_task_name(task).into(),
        task_id: task.id(),
        state,
        last_round: None,
        round_settings: Fixture::ROUND_SETTINGS,
        versions: task.versions().into(),
    }
}

impl App {
    pub fn create_task(
        &self,
        created_task_count: u64,
        edit: impl FnOnce(&mut TaskSpec),
    ) -> Fixture {
        (self.fixture).for_versions(&[self.fixture.define_task(created_task_count, "de", edit)])
    }

    fn open_task(&self) -> Arc<Participant> {
        self.launch().open_task("de".into()).unwrap()
    }

    /// Answers each request of `findTask` with the entry or the chain of `task`.
    fn find_task(&self, task: &Fixture) -> Result<(), OnesumError> {
        let entry = serde_json::to_vec(&describe_task(task, TaskPhase::Active)).unwrap();
        let mut step = self.launch().find_task("de".into())?;
        while let Step::Send { request } = &step {
            let body = match request.url.ends_with("/catalogue/de") {
                true => entry.clone(),
                false => task.trust.task.to_chain().to_bytes(),
            };
            step = self.reply(request, build_reply(200, body))?;
        }
        assert!(matches!(step, Step::TaskFound { name } if name == "de"));
        Ok(())
    }

    /// Runs `findRound` against the service of `task`, and returns the round and the last segments of the paths.
    fn serve_round(
        &self,
        task: &Fixture,
        number: u64,
        schemas: &[&Schema],
    ) -> (Arc<onesum_mobile::OpenRound>, Vec<String>) {
        let (mut step, mut paths) = (self.open_task().find_round(), Vec::new());
        loop {
            let request = match step {
                Step::RoundFound { round } => return (round, paths),
                step => expect_request::<()>(Ok(step)),
            };
            let path = request
                .url
                .split_once(&task.trust.build_base_path().unwrap())
                .unwrap()
                .1;
            let mut segments = path.rsplit('/');
            let (name, kind) = (segments.next().unwrap(), segments.next().unwrap());
            let schema = schemas
                .iter()
                .find(|schema| schema.digest().to_string() == name);
            let reply = match (kind, schema) {
                ("rounds", _) => build_reply(200, announce_round(task, RoundNumber(number))),
                ("catalogue", _) => build_reply(
                    200,
                    serde_json::to_vec(&describe_task(task, TaskPhase::Active)).unwrap(),
                ),
                (_, Some(schema)) => build_reply(200, schema.to_json()),
                (_, None) => build_problem(ErrorCode::NotFound),
            };
            paths.push(kind.to_owned());
            step = self.open_task().handle_reply(&request.id, reply).unwrap();
        }
    }
}

#[test]
fn a_phone_finds_a_task_and_follows_its_reshape_and_its_schemas() {
    let (app, [small, large]) = (App::create(), [5, 8].map(build_schema));
    assert_error!(app.launch().open_task("de".into()), UnknownTask);
    assert_error!(app.launch().open_task("../de".into()), InvalidArgument);
    let created = app.create_task(1, |spec| apply_schema(spec, &small));
    app.find_task(&created).unwrap();
    let join_round = |task: &Fixture, number, element_count: usize| {
        let (round, paths) = app.serve_round(task, number, &[&small, &large]);
        let (tensors, elements) = (TensorSet::new(), generate_tensor(element_count, 1));
        let shape = vec![element_count as u32];
        (tensors.add_tensor(
            TENSOR_NAME.into(),
            DataType::Float32,
            shape,
            bytemuck::cast_slice(&elements),
        ))
        .unwrap();
        let update = app
            .open_task()
            .quantize_tensors(&tensors, 1, None, Some(number))
            .unwrap();
        let request = expect_request(app.open_task().prepare_update(&round, &update, None));
        let receipt = task.sign_receipt(RoundNumber(number), &get_entry(&request));
        assert_error!(
            app.reply(&request, build_reply(200, receipt.to_bytes())),
            InvalidArgument
        );
        let step = app
            .open_task()
            .handle_reply(&request.id, build_reply(200, receipt.to_bytes()));
        assert!(matches!(step, Ok(Step::Saved { .. })));
        paths
    };
    assert_eq!(join_round(&created, 1, 5), ["rounds", "schemas", "rounds"]);
    let reshaped = created.reshape_task(3, |spec| apply_schema(spec, &large));
    assert_eq!(
        join_round(&reshaped, 3, 8),
        ["rounds", "catalogue", "schemas", "rounds"]
    );
    assert_eq!(app.serve_round(&reshaped, 4, &[]).1, ["rounds"]);
    let info = app.open_task().get_task();
    assert_eq!((&*info.name, info.dimension), ("de", 9));
    assert_eq!(app.open_task().list_rounds().unwrap(), [1, 3]);
    assert!(app.launch().list_uploads().unwrap().is_empty());
}

#[test]
fn a_retired_task_is_final_and_only_a_recovery_returns_its_name_to_it() {
    let app = App::create();
    let [retired, successor] =
        [1, 2].map(|count| app.create_task(count, |spec| spec.schema_digest = None));
    assert_error!(app.find_task(&app.fixture), InvalidReply, "another task");
    app.find_task(&retired).unwrap();
    let prepare = |task: &Fixture, seed| {
        let (round, update) = (app.serve_round(task, ROUND.0, &[]).0, generate_update(seed));
        (app.open_task()).prepare_integers(&round, bytemuck::cast_slice(&update), None, None)
    };
    let (request, earlier) = (expect_request(prepare(&retired, 1)), app.open_task());
    let refuse = |request: HttpRequest| {
        earlier.handle_reply(&request.id, build_problem(ErrorCode::TaskRetired))
    };
    let third = expect_request(refuse(expect_request(refuse(request))));
    assert_error!(refuse(third), TaskRetired);
    assert_eq!(
        earlier.list_uploads().unwrap()[0].status,
        UploadStatus::Refused
    );

    app.find_task(&successor).unwrap();
    assert_error!(prepare(&successor, 1), UpdateReused);
    expect_request(prepare(&successor, 2));
    assert_error!(app.find_task(&retired), InvalidReply, "another task");
    assert_eq!(
        app.open_task().get_task().digest,
        successor.trust.task.id().to_string()
    );
    let by_id = app.launch().open_task(retired.trust.task.id().to_string());
    assert_error!(by_id.unwrap().resume_upload(ROUND.0), TaskRetired);
    // A recovery from a backup that lacks the successor revives the first task.
    app.find_task(&retired.recover_created_task(1)).unwrap();

    let tasks = vec![
        describe_task(&retired, TaskPhase::Ended),
        describe_task(&successor, TaskPhase::Active),
    ];
    let catalogue = serde_json::to_vec(&Catalogue {
        created_task_count: 3,
        tasks,
    })
    .unwrap();
    let step = app.reply(
        &expect_request::<()>(Ok(app.launch().list_tasks())),
        build_reply(200, catalogue),
    );
    assert!(matches!(step, Ok(Step::TasksListed { names }) if names == ["de"]));
}

#[test]
fn an_enrolment_ends_only_after_every_url_has_refused_it() {
    let mut app = App::create_unenrolled();
    app.config.urls.truncate(1);
    app.config.enrolment_urls = vec!["https://a.invalid".into(), "https://b.invalid".into()];
    let public_key = app.launch().get_public_key().unwrap().parse().unwrap();
    let credential = Credential::issue(&app.fixture.enrolment_key, public_key);
    let body = serde_json::to_vec(&EnrolmentReply {
        credential: encode_base64(&credential),
        device_id: credential.enrolment.device_id,
        expires_at: Default::default(),
    })
    .unwrap();
    let stale_replies: [fn() -> _; 3] = [
        || build_problem(ErrorCode::InvalidSignature),
        || build_problem(ErrorCode::NotFound),
        || build_reply(200, "a captive portal"),
    ];
    for build_stale_reply in stale_replies {
        let first = expect_request(app.launch().enroll(None));
        let second = expect_request(app.reply(&first, build_stale_reply()));
        assert_ne!(second.url, first.url);
        let retry = expect_request(app.fail(&second));
        assert_eq!(retry.url, second.url);
        let step = app.reply(&retry, build_reply(200, body.clone()));
        assert!(matches!(step, Ok(Step::Enrolled)));

        let refusal = || build_problem(ErrorCode::EnrolmentRefused);
        assert_error!(app.reply(&second, refusal()), InvalidCredential);
        let second = expect_request(app.reply(&first, refusal()));
        assert_error!(app.reply(&second, build_stale_reply()), InvalidCredential);
    }
}

#[test]
fn an_enrolment_asks_another_url_after_a_credential_of_a_foreign_or_retired_key() {
    let mut app = App::create_unenrolled();
    app.config.enrolment_urls = vec!["https://a.invalid".into(), "https://b.invalid".into()];
    let public_key = app.launch().get_public_key().unwrap().parse().unwrap();
    let issue_credential = |key: &SigningKey| {
        let credential = Credential::issue(key, public_key);
        let reply = EnrolmentReply {
            credential: encode_base64(&credential),
            device_id: credential.enrolment.device_id,
            expires_at: Default::default(),
        };
        build_reply(200, serde_json::to_vec(&reply).unwrap())
    };
    let rotated =
        (app.fixture).change_roster(None, |next| next.enrolment_key = SigningKey::generate());
    let first = expect_request(app.launch().enroll(None));
    let lookup = expect_request(app.reply(&first, issue_credential(&SigningKey::generate())));
    let chain = rotated.trust.task.to_chain().to_bytes();
    let after_foreign_key = expect_request(app.reply(&lookup, build_reply(200, chain)));
    let after_retired_key =
        expect_request(app.reply(&first, issue_credential(&app.fixture.enrolment_key)));
    for second in [after_foreign_key, after_retired_key] {
        assert!(
            second.method == "PUT" && second.url != first.url,
            "{}",
            second.url
        );
        let step = app.reply(&second, issue_credential(&app.fixture.enrolment_key));
        assert_error!(step, InvalidCredential, "retired");
        let step = app.reply(&second, issue_credential(&rotated.enrolment_key));
        assert!(matches!(step, Ok(Step::Enrolled)));
    }
}

#[test]
fn a_credential_of_a_later_enrolment_key_is_installed_without_another_call() {
    let mut app = App::create_unenrolled();
    assert_error!(app.launch().enroll(None), InvalidConfig, "enrolmentUrls");
    app.config.enrolment_urls = vec!["https://enrol.invalid".into()];
    let rotated =
        (app.fixture).change_roster(None, |next| next.enrolment_key = SigningKey::generate());
    let serve_chain = |request: HttpRequest| {
        assert!(request.url.ends_with("/epochs"));
        app.reply(
            &request,
            build_reply(200, rotated.trust.task.to_chain().to_bytes()),
        )
    };
    let request = expect_request(app.launch().enroll(Some("attestation".into())));
    assert!(request.url.starts_with("https://enrol.invalid/"));
    let body = std::fs::read(request.body_path.as_ref().unwrap()).unwrap();
    let sent: EnrolmentRequest = serde_json::from_slice(&body).unwrap();
    assert_eq!(sent.token.as_deref(), Some("attestation"));
    assert_error!(
        app.reply(&request, build_problem(ErrorCode::InvalidSignature)),
        InvalidCredential
    );

    let public_key = app.launch().get_public_key().unwrap().parse().unwrap();
    let credential = Credential::issue(&rotated.enrolment_key, public_key);
    let reply = EnrolmentReply {
        credential: encode_base64(&credential),
        device_id: credential.enrolment.device_id,
        expires_at: Default::default(),
    };
    let retry = expect_request(app.fail(&request));
    let step = app.reply(
        &retry,
        build_reply(200, serde_json::to_vec(&reply).unwrap()),
    );
    assert!(app.launch().needs_enrolment().unwrap());
    assert!(matches!(
        serve_chain(expect_request(step)),
        Ok(Step::Enrolled)
    ));
    assert!(!app.launch().needs_enrolment().unwrap());

    let retired = Credential::issue(&app.fixture.enrolment_key, public_key);
    let step = app.launch().install_credential(retired.to_bytes());
    assert_error!(
        serve_chain(expect_request(step)),
        InvalidCredential,
        "not issued"
    );
    assert_eq!(
        app.launch().get_device_id().unwrap(),
        Some(credential.enrolment.device_id.to_string())
    );
}

#[test]
fn only_the_first_tasks_chain_shows_that_a_recovery_has_dropped_a_task() {
    let app = App::create();
    let created = app.create_task(1, |spec| spec.schema_digest = None);
    app.find_task(&created).unwrap();
    let chain_path = app.fixture.trust.build_base_path().unwrap() + "/epochs";
    let run_transfer = |mut step: Step, deployment: &Fixture| {
        while let Step::Send { request } = &step {
            let reply = match request.url.ends_with(&chain_path) {
                true => build_reply(200, deployment.trust.task.to_chain().to_bytes()),
                false => build_problem(ErrorCode::NotFound),
            };
            step = app.open_task().handle_reply(&request.id, reply)?;
        }
        Ok::<_, OnesumError>(step)
    };
    let download = || app.open_task().download_result(ROUND.0, false).unwrap();
    assert!(run_transfer(download(), &app.fixture).is_err());

    let recovered = app.fixture.recover(None, 1);
    run_transfer(download(), &recovered).unwrap();
    let result = app.open_task().verify_result(ROUND.0).unwrap();
    assert_eq!(result.get_abort_reason(), Some(AbortReason::RoundInGap));
    assert_error!(
        run_transfer(app.open_task().find_round(), &recovered),
        TaskRetired
    );
}
