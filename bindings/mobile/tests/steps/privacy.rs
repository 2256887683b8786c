//! Repeated tensors, restored directories and refunds, in a task with noise.

use std::fs;
use std::time::Duration;

use onesum_client::DeviceFile;
use onesum_mobile::{DataType, HttpReply, HttpRequest, OnesumError, Step, TensorSet};
use onesum_protocol::api::{CheckInReply, CurrentRound, ErrorCode, encode_base64};
use onesum_protocol::{Certificate, Document, ModelDigest, Outcome, RoundNumber};
use onesum_tensors::{Schema, SchemaParameters};

use crate::check_in::build_schedule;
use crate::support::{
    Publication, ROUND, TENSOR_NAME, announce_round, build_first_outcome, build_reply,
    build_schema, enrol_participant, expect_request, generate_tensor, read_submission,
};
use crate::{App, ELEMENT_COUNT, assert_error, build_problem};

pub fn create_noisy_app() -> App {
    let parameters = SchemaParameters {
        clip_norm: Some(1.0),
        noise_multiplier: 5.0,
        ..build_schema(ELEMENT_COUNT).parameters().clone()
    };
    let app = App::create_with_schema(Schema::new(parameters).unwrap());
    enrol_participant(&app.launch(), &app.fixture);
    app
}

fn prepare_tensor(
    app: &App,
    round: RoundNumber,
    seed: u32,
    weight: u32,
) -> Result<Step, OnesumError> {
    let (participant, tensors) = (app.launch(), TensorSet::new());
    let (token, elements) = (
        participant.begin_training()?,
        generate_tensor(ELEMENT_COUNT, seed),
    );
    let shape = vec![ELEMENT_COUNT as u32];
    tensors.add_tensor(
        TENSOR_NAME.into(),
        DataType::Float32,
        shape,
        bytemuck::cast_slice(&elements),
    )?;
    let update = participant.quantize_tensors(&tensors, weight, None, None)?;
    participant.prepare_update(&app.find_round(round), &update, Some(token))
}

#[test]
fn repeated_tensors_are_replaced_under_any_weight() {
    let app = create_noisy_app();
    for (round, weight) in [(ROUND, 5), (ROUND.next(), 6)] {
        assert_eq!(
            expect_request(prepare_tensor(&app, round, 1, weight)).method,
            "PUT"
        );
    }
    let uploads = app.launch().list_uploads().unwrap();
    assert_eq!(
        Vec::from_iter(uploads.iter().map(|upload| upload.is_repeated)),
        [false, true]
    );
}

#[test]
fn restored_directory_has_no_budget_until_it_is_renewed() {
    let app = create_noisy_app();
    app.launch().set_privacy_budget(100.0, None).unwrap();
    let [path, backup] =
        ["device.json", "backup"].map(|name| format!("{}/{name}", app.config.directory));
    fs::copy(&path, &backup).unwrap();
    prepare_tensor(&app, ROUND, 1, 5).unwrap();
    fs::rename(backup, path).unwrap();

    assert_error!(
        prepare_tensor(&app, ROUND.next(), 2, 5),
        PrivacyBudgetExceeded,
        "restored"
    );
    app.launch().renew_privacy_budget().unwrap();
    expect_request(prepare_tensor(&app, ROUND.next(), 2, 5));
}

/// Runs the transfer that `step` starts, with `serve` for any request but its own, and returns their paths.
fn run_transfer(
    app: &App,
    mut step: Step,
    own_reply: &[u8],
    serve: impl Fn(&HttpRequest) -> HttpReply,
) -> Vec<String> {
    let mut paths = Vec::new();
    while let Step::Send { request } = &step {
        let reply = match request.url.ends_with("/current") || request.url.ends_with("/check-in") {
            true => build_reply(200, own_reply),
            false => {
                paths.push(request.url.split_once("/rounds/").unwrap().1.to_owned());
                serve(request)
            }
        };
        step = app.reply(request, reply).unwrap();
    }
    paths
}

fn get_spent_zcdp(app: &App) -> f64 {
    let file = DeviceFile::open(format!("{}/device.json", app.config.directory)).unwrap();
    file.compute_spent_privacy().unwrap().zcdp
}

fn build_later_schedule(app: &App) -> Vec<u8> {
    let mut reply: CheckInReply = serde_json::from_slice(&build_schedule(app, None)).unwrap();
    (reply.pending_round, reply.rounds[0].round) = (ROUND.next(), ROUND.next());
    serde_json::to_vec(&reply).unwrap()
}

#[test]
fn check_in_refunds_an_aborted_round_once_it_has_the_certificate() {
    let app = create_noisy_app();
    prepare_tensor(&app, RoundNumber::FIRST, 1, 5).unwrap();
    let abort = app.fixture.certify(build_first_outcome(&app.fixture));
    let check_in = |reply: HttpReply| {
        let step = app.launch().check_in(Duration::ZERO, 1_250_000).unwrap();
        run_transfer(&app, step, &build_later_schedule(&app), |_| reply.clone()).len()
    };
    assert_eq!(check_in(build_problem(ErrorCode::RoundAborted)), 3);
    assert!(get_spent_zcdp(&app) > 0.0);
    for expected_count in [1, 0] {
        assert_eq!(check_in(build_reply(200, abort.to_bytes())), expected_count);
        assert_eq!(get_spent_zcdp(&app), 0.0);
    }
}

#[test]
fn refused_upload_is_refunded_only_if_the_member_list_lacks_the_device() {
    for (is_member, is_check_in) in [(false, true), (false, false), (true, true)] {
        let app = create_noisy_app();
        let request = expect_request(prepare_tensor(&app, ROUND, 1, 5));
        let round = app.fixture.derive_round(ROUND);
        let submission = match is_member {
            true => read_submission(&request),
            false => (app.fixture).prepare(
                &round,
                0,
                &vec![0; round.task().parameters().dimension as usize],
            ),
        };
        assert_error!(app.refuse_twice(&request, ErrorCode::RoundFull), RoundFull);
        let publication = Publication::new(&app.fixture, submission, ModelDigest::NONE);
        let serve = |request: &HttpRequest| publication.serve_request(request);
        let paths = if is_check_in {
            let step = app.launch().check_in(Duration::ZERO, 1_250_000).unwrap();
            run_transfer(&app, step, &build_later_schedule(&app), serve)
        } else {
            let mut current: CurrentRound =
                serde_json::from_slice(&announce_round(&app.fixture, ROUND.next())).unwrap();
            let outcome = Certificate::<Outcome>::from_bytes(&publication.outcome).unwrap();
            current.last_outcome = Some(encode_base64(&outcome));
            let reply = serde_json::to_vec(&current).unwrap();
            run_transfer(&app, app.launch().find_round(), &reply, serve)
        };
        assert_eq!(paths.last().unwrap(), "2/members");
        assert_eq!(get_spent_zcdp(&app) > 0.0, is_member);
    }
}

#[test]
fn check_in_fetches_the_link_that_its_evidence_names() {
    let app = create_noisy_app();
    prepare_tensor(&app, RoundNumber::FIRST, 1, 5).unwrap();
    let grown = app.fixture.grow(None);
    let abort = grown.certify(build_first_outcome(&app.fixture));
    let mut step = app.launch().check_in(Duration::ZERO, 1_250_000);
    while let Ok(Step::Send { request }) = &step {
        let body = match request.url.rsplit('/').next().unwrap() {
            "check-in" => build_later_schedule(&app),
            "epochs" => grown.trust.task.to_chain().to_bytes(),
            _ => abort.to_bytes(),
        };
        step = app.reply(request, build_reply(200, body));
    }
    assert_eq!(get_spent_zcdp(&app), 0.0);
}
