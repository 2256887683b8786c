//! The check-in and the model's download, with a cache that fails.

use std::time::{Duration, SystemTime};

use onesum_mobile::{HttpReply, HttpRequest, Selection, Step};
use onesum_protocol::api::{CheckInReply, ErrorCode, UpcomingRound};
use onesum_protocol::{Digest, Document, ModelDigest, Reservation};

use crate::support::{ROUND, announce_round, build_reply, expect_request};
use crate::{App, assert_error, build_problem};

const CACHE_URL: &str = "https://cache.invalid";
const FILE: &[u8] = b"a model";

pub fn build_schedule(app: &App, model: Option<ModelDigest>) -> Vec<u8> {
    let reply = CheckInReply {
        spec_version: 1,
        needs_confirmation: false,
        task_digest: app.fixture.trust.task.digest(),
        has_models: true,
        round_duration_ms: 600_000,
        elapsed_ms: 0,
        pending_round: ROUND,
        models: model.map(|model| (ROUND, model)).into_iter().collect(),
        rounds: vec![UpcomingRound {
            round: ROUND,
            selection_seed: Digest::default(),
            opens_in_ms: 0,
            deadline_in_ms: 600_000,
            max_deadline_in_ms: 600_000,
            selection_ppm: onesum_protocol::SELECT_ALL_PPM,
        }],
    };
    serde_json::to_vec(&reply).unwrap()
}

/// Grants the reservation that `step` requests, which must not go to a cache.
pub fn grant_reservation(app: &App, step: Step) -> Selection {
    let request = expect_request(Ok::<_, onesum_mobile::OnesumError>(step));
    assert!(request.url.ends_with("/reservation") && !request.url.starts_with(CACHE_URL));
    let body = std::fs::read(request.body_path.as_ref().unwrap()).unwrap();
    let reservation = Reservation::from_bytes(&body).unwrap();
    reservation.verify(&app.fixture.trust.task, ROUND).unwrap();
    match app.reply(&request, build_reply(204, Vec::new())) {
        Ok(Step::Selected { selection }) => selection,
        _ => panic!("the reservation was granted"),
    }
}

#[test]
fn refused_reservation_selects_no_round_and_a_failed_one_is_repeated() {
    let app = App::create();
    let send_schedule = |step| {
        let schedule = build_schedule(&app, Some(ModelDigest::hash_model(FILE)));
        app.reply(&expect_request(step), build_reply(200, schedule))
    };
    let check_in = || {
        expect_request(send_schedule(
            app.launch().check_in(Duration::ZERO, 1_250_000),
        ))
    };
    let step = app.reply(&check_in(), build_problem(ErrorCode::ReservationRefused));
    assert!(matches!(send_schedule(step), Ok(Step::NotSelected { .. })));
    grant_reservation(&app, send_schedule(app.fail(&check_in())).unwrap());
}

#[test]
fn a_reservation_with_an_invalid_credential_fetches_the_chain() {
    let app = App::create();
    let digest = ModelDigest::hash_model(FILE);
    let rotated = (app.fixture).change_roster(None, |next| {
        next.enrolment_key = onesum_protocol::SigningKey::generate()
    });
    assert!(!app.launch().needs_enrolment().unwrap());
    let mut step = app.launch().check_in(Duration::ZERO, 1_250_000);
    // Each URL gets two schedules, two reservations and one request for the chain.
    for _ in 0..5 * app.config.urls.len() {
        let request = expect_request(step);
        let reply = match request.url.rsplit('/').next().unwrap() {
            "reservation" => build_problem(ErrorCode::InvalidCredential),
            "epochs" => build_reply(200, rotated.trust.task.to_chain().to_bytes()),
            _ => build_reply(200, build_schedule(&app, Some(digest))),
        };
        step = app.reply(&request, reply);
    }
    assert_error!(step, InvalidCredential);
    assert!(app.launch().needs_enrolment().unwrap());
}

#[test]
fn wrong_model_from_a_cache_is_discarded_and_an_aggregator_serves_the_right_one() {
    let mut app = App::create();
    app.config.download_urls = vec![CACHE_URL.into()];
    assert_eq!(app.launch().get_task().download_hosts, ["cache.invalid"]);
    let digest = ModelDigest::hash_model(FILE);
    let check_in = |model| {
        let step = app.launch().check_in(Duration::from_secs(300), 1_250_000);
        let request = expect_request(step);
        assert!(request.url.starts_with(CACHE_URL));
        let reply = build_reply(200, build_schedule(&app, model));
        app.launch().handle_reply(&request.id, reply).unwrap()
    };
    assert!(matches!(check_in(None), Step::NotSelected { .. }));
    let selection = grant_reservation(&app, check_in(Some(digest)));
    assert!(selection.upload_in >= Duration::from_secs(300));

    let mut request = expect_request(app.launch().download_model(selection.clone()));
    assert!(request.url.starts_with(CACHE_URL));
    while request.url.starts_with(CACHE_URL) {
        let reply = build_reply(200, b"another model".to_vec());
        request = expect_request(app.launch().handle_reply(&request.id, reply));
    }
    assert_error!(
        app.launch().open_model(ROUND.0),
        InvalidArgument,
        "downloadModel"
    );
    let step = (app.launch()).handle_reply(&request.id, build_reply(200, FILE.to_vec()));
    for step in [step, app.launch().download_model(selection)] {
        assert!(matches!(step, Ok(Step::ModelDownloaded { .. })));
    }
    assert_eq!(
        app.launch().open_model(ROUND.0).unwrap().get_digest(),
        digest.to_string()
    );
}

#[test]
fn unready_origin_of_a_cache_is_bypassed_with_one_request_to_each_aggregator() {
    let mut app = App::create();
    app.config.download_urls = vec![CACHE_URL.into()];
    app.config.max_failure_count = 18;
    let (mut step, mut direct_urls) = (app.launch().check_in(Duration::ZERO, 1), Vec::new());
    while let Ok(Step::Send { request }) = &step {
        direct_urls.extend((!request.url.starts_with(CACHE_URL)).then(|| request.url.clone()));
        step = app.reply(request, build_problem(ErrorCode::Unavailable));
    }
    direct_urls.sort();
    assert_eq!(direct_urls.len(), app.config.urls.len());
    assert!((direct_urls.iter().zip(&app.config.urls)).all(|(url, base)| url.starts_with(base)));
}

#[test]
fn silent_cache_is_left_after_one_timeout() {
    let mut app = App::create();
    app.config.download_urls = vec![CACHE_URL.into()];
    let first = expect_request(app.launch().check_in(Duration::ZERO, 1));
    let now = SystemTime::now();
    // A start in the future counts as no elapsed time, however slow this test is.
    for (start_time, is_at_cache) in [
        (now + Duration::from_secs(3_600), true),
        (now - Duration::from_secs(30), false),
    ] {
        let mut request = first.clone();
        set_start_time(&mut request, start_time);
        assert_eq!(
            expect_request(app.fail(&request))
                .url
                .starts_with(CACHE_URL),
            is_at_cache
        );
    }
}

#[test]
fn age_of_a_reply_is_subtracted_and_a_stale_check_in_goes_to_an_aggregator() {
    let mut app = App::create();
    app.config.download_urls = vec![CACHE_URL.into()];
    let reply_with_age = |step, body, age: &str| {
        let reply = HttpReply {
            age: Some(age.into()),
            ..build_reply(200, body)
        };
        app.reply(&expect_request(step), reply)
    };
    let check_in = |age| {
        let schedule = build_schedule(&app, Some(ModelDigest::hash_model(FILE)));
        reply_with_age(
            app.launch().check_in(Duration::ZERO, 1_250_000),
            schedule,
            age,
        )
    };
    let selection = grant_reservation(&app, check_in("2").unwrap());
    assert!(selection.deadline_in <= Duration::from_secs(598));
    for age in ["3", "99999999999999999999999"] {
        assert!(!expect_request(check_in(age)).url.starts_with(CACHE_URL));
    }

    let step = reply_with_age(
        Ok(app.launch().find_round()),
        announce_round(&app.fixture, ROUND),
        "100",
    );
    assert!(matches!(step, Ok(Step::RoundFound { round }) if round.get_remaining_time().is_zero()));
}

#[test]
fn latency_of_the_reservation_is_subtracted() {
    let app = App::create();
    let schedule = build_schedule(&app, Some(ModelDigest::hash_model(FILE)));
    let request = expect_request(app.launch().check_in(Duration::ZERO, 1_250_000));
    let mut request = expect_request(app.reply(&request, build_reply(200, schedule)));
    set_start_time(&mut request, SystemTime::now() - Duration::from_secs(20));
    let selection = grant_reservation(&app, Step::Send { request });
    assert!((400..=580).contains(&selection.deadline_in.as_secs()));
}

#[test]
fn reply_timeout_of_a_silent_aggregator_doubles() {
    let mut app = App::create();
    app.config.urls.truncate(1);
    let mut request = expect_request(app.launch().check_in(Duration::ZERO, 1));
    for seconds in [3, 6, 12, 24, 24] {
        let timeout = Duration::from_secs(seconds);
        assert_eq!(request.idle_timeout, Some(timeout));
        set_start_time(&mut request, SystemTime::now() - timeout);
        request = expect_request(app.fail(&request));
    }
}

fn set_start_time(request: &mut HttpRequest, start_time: SystemTime) {
    let mut cursor = request.id.parse::<serde_json::Value>().unwrap();
    cursor["start_time"] = serde_json::to_value(start_time).unwrap();
    request.id = cursor.to_string();
}
