//! A service whose replicas' hosts have rebooted asks each transfer for a confirmation.

use std::time::Duration;

use onesum_mobile::{HttpReply, HttpRequest, OnesumError, Step};
use onesum_protocol::api::{
    CheckInReply, CurrentRound, ErrorCode, LAST_RECEIPT_HEADER, Problem, decode_base64,
    encode_base64,
};
use onesum_protocol::{DeviceConfirmation, Digest, Document, Receipt, RoundNumber};

use crate::check_in::build_schedule;
use crate::support::{
    ROUND, announce_round, build_first_outcome, build_reply, expect_request, get_entry,
};
use crate::{App, build_problem, encode_problem, generate_update};

const NONCE: Digest = Digest([7; 32]);

fn serve_request(app: &App, request: &HttpRequest, is_reverted: bool) -> HttpReply {
    if request.url.ends_with("/check-in") {
        let reply = CheckInReply {
            spec_version: 1,
            needs_confirmation: true,
            ..serde_json::from_slice(&build_schedule(app, None)).unwrap()
        };
        build_reply(200, serde_json::to_vec(&reply).unwrap())
    } else if request.url.ends_with("/current") {
        let round = if is_reverted {
            RoundNumber::FIRST
        } else {
            ROUND
        };
        let outcome = app.fixture.certify(build_first_outcome(&app.fixture));
        let current = CurrentRound {
            confirmation_nonce: Some(NONCE),
            last_outcome: (!is_reverted).then(|| encode_base64(&outcome)),
            ..serde_json::from_slice(&announce_round(&app.fixture, round)).unwrap()
        };
        build_reply(200, serde_json::to_vec(&current).unwrap())
    } else if request.url.ends_with("/epochs") {
        build_reply(200, app.fixture.trust.task.to_chain().to_bytes())
    } else if request.url.contains("/outcome") {
        encode_problem(&Problem {
            needs_confirmation: true,
            ..Problem::new(ErrorCode::OutcomePending, "")
        })
    } else {
        if request.url.ends_with("/confirmation") {
            let body = std::fs::read(request.body_path.as_ref().unwrap()).unwrap();
            let confirmation = DeviceConfirmation::from_bytes(&body).unwrap();
            confirmation.verify(&app.fixture.trust.task).unwrap();
            assert_eq!((confirmation.nonce, &*request.method), (NONCE, "POST"));
        }
        build_problem(ErrorCode::Unavailable)
    }
}

/// Returns the last path segments of the transfer's first five requests.
fn list_requests(app: &App, mut step: Step, is_reverted: bool) -> String {
    let mut names = Vec::new();
    while let (Step::Send { request }, ..5) = (step, names.len()) {
        let path = request.url.split('?').next().unwrap();
        names.push(path.rsplit('/').next().unwrap().to_owned());
        step = (app.reply(&request, serve_request(app, &request, is_reverted))).unwrap();
    }
    names.join(" ")
}

#[test]
fn the_last_receipt_goes_with_a_confirmation_an_upload_and_the_witness_of_a_later_round() {
    let [confirmation, witness] = [false, true].map(|is_later_round_prepared| {
        let app = App::create();
        let upload = expect_request(app.prepare(ROUND, &generate_update(1)));
        app.grant_receipt(&upload, &get_entry(&upload)).unwrap();
        app.launch().delete_round(ROUND.0).unwrap();
        if is_later_round_prepared {
            let upload = expect_request(app.prepare(ROUND.next(), &generate_update(2)));
            assert!(upload.headers.contains_key(LAST_RECEIPT_HEADER));
        }
        let request = expect_request(Ok::<_, OnesumError>(app.launch().find_round()));
        expect_request(app.reply(&request, serve_request(&app, &request, false)))
    });
    for (request, path) in [(confirmation, "/confirmation"), (witness, "/witness")] {
        assert!(request.url.ends_with(path), "{}", request.url);
        let receipt: Receipt = decode_base64(&request.headers[LAST_RECEIPT_HEADER]).unwrap();
        assert_eq!(receipt.statement.round, ROUND);
    }
}

#[test]
fn each_transfer_confirms_once_unless_the_service_is_behind_the_witness() {
    let app = App::create();
    let check_in = || (app.launch().check_in(Duration::ZERO, 1_250_000)).unwrap();
    let download = app.launch().download_result(ROUND.0, false).unwrap();
    for (step, is_reverted, expected) in [
        (check_in(), false, "check-in current confirmation check-in"),
        (
            app.launch().find_round(),
            false,
            "current confirmation current",
        ),
        (
            download,
            false,
            "outcome current confirmation outcome outcome",
        ),
        (
            check_in(),
            true,
            "check-in current witness check-in current",
        ),
    ] {
        assert_eq!(list_requests(&app, step, is_reverted), expected);
    }

    let app = App::create_unenrolled();
    assert_eq!(
        list_requests(&app, app.launch().find_round(), false),
        "current epochs current"
    );
}
