//! Configuration, enrolment, finding a round, and quantization.

use std::collections::HashSet;
use std::time::Duration;

use onesum_mobile::{
    DataType, HttpReply, HttpRequest, Participant, ParticipantConfig, Step, TensorSet,
};
use onesum_protocol::api::{CurrentRound, ErrorCode};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Credential, Document, EpochChain, SigningKey};
use onesum_tensors::Schema;

use crate::support::{
    ROUND, TENSOR_NAME, announce_round, build_reply, build_schema, enrol_participant,
    expect_request, generate_tensor,
};
use crate::{App, ELEMENT_COUNT, assert_error, build_problem, generate_update, get_host};

#[test]
fn invalid_config_names_its_cause() {
    let app = App::create_unenrolled();
    let open_with = |edit: fn(&mut ParticipantConfig)| {
        let mut config = app.config.clone();
        edit(&mut config);
        Participant::new(config)
    };
    assert_error!(
        open_with(|config| config.trust_toml.clear()),
        InvalidConfig,
        "trust file"
    );
    assert_error!(
        open_with(|config| config.urls.clear()),
        InvalidConfig,
        "no server URL"
    );
    assert_error!(
        open_with(|config| config.urls.push("sum.invalid".into())),
        InvalidConfig,
        "sum.invalid"
    );
    assert_error!(
        open_with(|config| config.directory = "state".into()),
        InvalidConfig,
        "absolute"
    );
    assert_error!(
        open_with(|config| config.schema_json = Some(build_schema(7).to_json())),
        InvalidConfig,
        "model version"
    );
    assert!(app.directory.path().read_dir().unwrap().next().is_none());
}

#[test]
fn config_text_may_have_a_byte_order_mark_and_crlf() {
    let mut app = App::create_unenrolled();
    let expected = app.launch().get_task();
    for text in [
        &mut app.config.trust_toml,
        app.config.schema_json.as_mut().unwrap(),
    ] {
        *text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    }
    assert_eq!(app.launch().get_task(), expected);
}

#[test]
fn only_the_authoritys_credential_for_this_key_is_installed() {
    let app = App::create_unenrolled();
    let public_key = app.launch().get_public_key().unwrap().parse().unwrap();
    let install = |credential: Credential| app.launch().install_credential(credential.to_bytes());
    let (authority, other_key) = (&app.fixture.enrolment_key, SigningKey::generate());

    let request = expect_request(install(Credential::issue(&other_key, public_key)));
    let chain = app.fixture.trust.task.to_chain().to_bytes();
    assert_error!(
        app.reply(&request, crate::support::build_reply(200, chain)),
        InvalidCredential,
        "authority"
    );
    assert_error!(
        install(Credential::issue(authority, other_key.public_key())),
        InvalidCredential,
        "another key"
    );
    assert_eq!(app.launch().get_device_id(), Ok(None));
    assert_error!(app.prepare(ROUND, &generate_update(1)), NotEnrolled);

    let credential = Credential::issue(authority, public_key);
    install(credential).unwrap();
    let device_id = credential.enrolment.device_id.to_string();
    assert_eq!(app.launch().get_device_id(), Ok(Some(device_id)));
}

#[test]
fn credential_of_a_rotated_enrolment_key_is_installed_once_the_device_has_the_chain() {
    let mut app = App::create_unenrolled();
    app.fixture =
        (app.fixture).change_roster(None, |next| next.enrolment_key = SigningKey::generate());
    let public_key = app.launch().get_public_key().unwrap().parse().unwrap();
    let credential = Credential::issue(&app.fixture.enrolment_key, public_key).to_bytes();
    let request = expect_request(app.launch().install_credential(credential));
    assert_eq!(app.launch().get_device_id(), Ok(None));
    let chain = app.fixture.trust.task.to_chain().to_bytes();
    app.reply(&request, crate::support::build_reply(200, chain))
        .unwrap();
    app.prepare(ROUND, &generate_update(1)).unwrap();
}

#[test]
fn unselected_device_prepares_nothing() {
    let mut app = App::create();
    app.fixture = Fixture::with_parameters(|parameters| {
        parameters.dimension = ELEMENT_COUNT as u32 + 1;
        parameters.selection_ppm = 1;
    });
    (app.config.trust_toml, app.config.schema_json) = (app.fixture.trust.to_toml(), None);
    assert_eq!(app.launch().is_selected(&app.find_round(ROUND)), Ok(false));
    assert_error!(app.prepare(ROUND, &generate_update(1)), NotSelected);
    assert!(app.list_files().is_empty());
}

#[test]
fn round_and_request_of_another_task_are_refused() {
    let (app, mut other_app) = (App::create(), App::create());
    other_app.fixture = Fixture::new(ELEMENT_COUNT as u32 + 1);
    other_app.config.trust_toml = other_app.fixture.trust.to_toml();
    other_app.config.schema_json = None;

    let (round, update) = (other_app.find_round(ROUND), generate_update(1));
    let step = app
        .launch()
        .prepare_integers(&round, bytemuck::cast_slice(&update), None, None);
    assert_error!(step, InvalidArgument, "another task");
    assert_error!(
        app.fail(&expect_request(other_app.prepare(ROUND, &update))),
        InvalidArgument,
        "requestId"
    );
    assert_error!(
        app.launch().handle_failure("", String::new()),
        InvalidArgument,
        "requestId"
    );
}

#[test]
fn update_of_another_schema_is_refused_and_stays_usable() {
    let mut parameters = build_schema(ELEMENT_COUNT).parameters().clone();
    parameters.clip *= 4.0;
    let (app, other_app) = (
        App::create(),
        App::create_with_schema(Schema::new(parameters).unwrap()),
    );
    enrol_participant(&other_app.launch(), &other_app.fixture);
    let (tensors, elements) = (TensorSet::new(), generate_tensor(ELEMENT_COUNT, 1));
    let (shape, bytes) = (vec![ELEMENT_COUNT as u32], bytemuck::cast_slice(&elements));
    (tensors.add_tensor(TENSOR_NAME.into(), DataType::Float32, shape, bytes)).unwrap();
    let update = (other_app.launch().quantize_tensors(&tensors, 5, None, None)).unwrap();
    let prepare_in =
        |app: &App| (app.launch()).prepare_update(&app.find_round(ROUND), &update, None);
    assert_error!(prepare_in(&app), InvalidConfig, "another schema_digest");
    assert!(app.list_files().is_empty());
    expect_request(prepare_in(&other_app));
}

#[test]
fn invalid_announcements_are_tried_once_at_each_url() {
    let app = App::create_unenrolled();
    let forged = build_reply(200, announce_round(&Fixture::new(1), ROUND));
    let first = expect_request::<()>(Ok(app.launch().find_round()));
    let second =
        expect_request(app.reply(&first, build_reply(200, "<html>Sign in to Wi-Fi</html>")));
    // An announcement of another task could be of a later epoch, until the chain shows otherwise.
    let reply_with_forgery = |request: &HttpRequest| {
        let epochs = expect_request(app.reply(request, forged.clone()));
        assert!(epochs.url.ends_with("/epochs") && get_host(&epochs) == get_host(request));
        let chain = build_reply(200, EpochChain::default().to_bytes());
        app.reply(&expect_request(app.reply(&epochs, chain)), forged.clone())
    };
    let third = expect_request(reply_with_forgery(&second));
    assert_eq!(
        HashSet::from([&first, &second, &third].map(get_host)).len(),
        3
    );
    assert_error!(reply_with_forgery(&third), InvalidReply);
}

#[test]
fn delay_follows_a_bounded_retry_after() {
    let app = App::create();
    let request = expect_request::<()>(Ok(app.launch().find_round()));
    let cases = [
        ("7", 7_000),
        ("86400", 60_000),
        ("Fri, 01 Jan 2100 00:00:00 GMT", 250),
    ];
    for (header, minimum_ms) in cases {
        let reply = HttpReply {
            retry_after: Some(header.into()),
            ..build_problem(ErrorCode::Overloaded)
        };
        let (delay, minimum) = (
            expect_request(app.reply(&request, reply)).delay,
            Duration::from_millis(minimum_ms),
        );
        assert!(
            (minimum..=minimum + Duration::from_millis(250)).contains(&delay),
            "{header}: {delay:?}"
        );
    }
}

#[test]
fn the_retry_after_of_an_unavailable_url_delays_only_that_url() {
    let app = App::create();
    let mut requests = vec![expect_request::<()>(Ok(app.launch().find_round()))];
    for index in 0..3 {
        let reply = HttpReply {
            retry_after: Some("30".into()),
            ..build_problem(ErrorCode::Unavailable)
        };
        requests.push(expect_request(app.reply(&requests[index], reply)));
    }
    assert_eq!(
        HashSet::<_>::from_iter(requests[..3].iter().map(get_host)).len(),
        3
    );
    let delays = Vec::from_iter(requests.iter().map(|request| request.delay.as_secs()));
    assert!(matches!(delays[..], [0, 0, 0, 29..=30]), "{delays:?}");
}

#[test]
fn same_tensors_cannot_join_a_second_round() {
    let app = App::create();
    let prepare = |round, byte_offset: usize| {
        let mut buffer = vec![0; byte_offset];
        buffer.extend(bytemuck::cast_slice::<_, u8>(&generate_tensor(
            ELEMENT_COUNT,
            1,
        )));
        let (tensors, shape) = (TensorSet::new(), vec![ELEMENT_COUNT as u32]);
        tensors.add_tensor(
            TENSOR_NAME.into(),
            DataType::Float32,
            shape,
            &buffer[byte_offset..],
        )?;
        let update = app.launch().quantize_tensors(&tensors, 5, None, None)?;
        app.launch()
            .prepare_update(&app.find_round(round), &update, None)
    };
    expect_request(prepare(ROUND, 0));
    assert_error!(prepare(ROUND.next(), 1), UpdateReused, "round 2");
}

#[test]
fn invalid_tensor_is_named() {
    let app = App::create();
    let quantize = |data_type, length, byte_count| {
        let tensors = TensorSet::new();
        tensors.add_tensor(
            TENSOR_NAME.into(),
            data_type,
            vec![length],
            &vec![0; byte_count],
        )?;
        app.launch().quantize_tensors(&tensors, 1, None, None)
    };
    assert_error!(
        quantize(DataType::Float32, 99, 395),
        InvalidUpdate,
        "\"weights\" has 395 bytes"
    );
    assert_error!(
        quantize(DataType::Float32, 99, 392),
        InvalidUpdate,
        "\"weights\" has 98 values"
    );
    assert_error!(
        quantize(DataType::Float32, 98, 392),
        InvalidUpdate,
        "\"weights\" has shape [98]"
    );
    assert_error!(
        quantize(DataType::Float16, 99, 198),
        InvalidUpdate,
        "\"weights\" has type float16"
    );
}

#[test]
fn announcement_ages_before_and_after_its_reply_is_handled() {
    let (app, update) = (App::create(), generate_update(1));
    let mut current: CurrentRound =
        serde_json::from_slice(&announce_round(&app.fixture, ROUND)).unwrap();
    (current.duration_ms, current.remaining_ms) = (50, 50);
    let reply = build_reply(200, serde_json::to_vec(&current).unwrap());
    for [reply_delay_ms, use_delay_ms] in [[60, 0], [0, 60]] {
        let request = expect_request::<()>(Ok(app.launch().find_round()));
        std::thread::sleep(Duration::from_millis(reply_delay_ms));
        let Ok(Step::RoundFound { round }) = app.reply(&request, reply.clone()) else {
            panic!("expected a round");
        };
        std::thread::sleep(Duration::from_millis(use_delay_ms));
        assert!(!round.has_time_for_upload(u64::MAX) && round.get_remaining_time().is_zero());
        let step =
            (app.launch()).prepare_integers(&round, bytemuck::cast_slice(&update), None, None);
        assert_error!(step, NotSelected, "deadline");
    }
    expect_request(app.prepare(ROUND.next(), &update));
}

#[test]
fn transfer_outlasts_three_minutes_whatever_the_url_count() {
    let mut app = App::create();
    app.config.max_failure_count = 36;
    app.config.urls = (0..12)
        .map(|index| format!("https://host{index}.invalid"))
        .collect();
    let (mut step, mut total_delay) = (Ok(app.launch().find_round()), Duration::ZERO);
    while let Ok(Step::Send { request }) = &step {
        total_delay += request.delay;
        step = app.fail(request);
    }
    assert_error!(step, Unavailable);
    assert!(total_delay >= Duration::from_secs(180), "{total_delay:?}");
}
