//! The routine check, and fraud proofs.

use std::collections::BTreeSet;

use onesum_client::SAMPLED_ROW_COUNT;
use onesum_mobile::{HttpReply, HttpRequest, OnesumError, Step};
use onesum_protocol::{Document, FraudProof, ModelDigest};

use crate::support::{Publication, ROUND, build_reply, enrol_participant};
use crate::{App, assert_error};

/// The sum has more rows than a sample.
const ELEMENT_COUNT: usize = 60_000;

fn publish_round() -> (App, Publication) {
    let app = App::create_with_size(ELEMENT_COUNT);
    enrol_participant(&app.launch(), &app.fixture);
    let submission = app.save_upload(app.prepare(ROUND, &vec![1; ELEMENT_COUNT + 1]));
    let publication = Publication::new(&app.fixture, submission, ModelDigest::NONE);
    (app, publication)
}

fn download_sample(
    app: &App,
    mut serve: impl FnMut(&HttpRequest) -> HttpReply,
) -> Result<(), OnesumError> {
    let mut step = app.launch().download_sample(ROUND.0)?;
    while let Step::Send { request } = &step {
        step = app.reply(request, serve(request))?;
    }
    assert!(matches!(step, Step::Downloaded { round } if round == ROUND.0));
    Ok(())
}

#[test]
fn a_sample_checks_the_round_and_gives_no_sum() {
    let (app, publication) = publish_round();
    let mut served_bytes = 0;
    let serve = |request: &HttpRequest| {
        let reply = publication.serve_request(request);
        if let onesum_mobile::ReplyBody::InMemory { bytes } = &reply.body {
            served_bytes += bytes.len() as u64;
        }
        reply
    };
    download_sample(&app, serve).unwrap();
    let report = app.launch().check_round(ROUND.0).unwrap();
    assert!(report.is_receipt_included && report.row_count as usize > SAMPLED_ROW_COUNT);
    assert_eq!(
        (
            report.member_count,
            report.checked_rows.len(),
            report.downloaded_bytes
        ),
        (1_000, SAMPLED_ROW_COUNT, served_bytes)
    );
    assert_error!(app.launch().verify_result(ROUND.0), InvalidArgument, "sum");
    assert_eq!(app.launch().get_fraud_proof(ROUND.0), Ok(None));

    app.launch().delete_round(ROUND.0).unwrap();
    let ignore_range = |request: &HttpRequest| match request.url.ends_with("/sum") {
        true => build_reply(200, publication.sum.clone()),
        false => publication.serve_request(request),
    };
    download_sample(&app, ignore_range).unwrap();
    assert_eq!(
        app.launch().check_round(ROUND.0).unwrap().checked_rows,
        report.checked_rows
    );
}

#[test]
fn a_withheld_row_is_requested_again_after_every_restart() {
    let (app, publication) = publish_round();
    let mut withheld_ranges = BTreeSet::new();
    for (status, body) in [(206, vec![0; 100]), (200, vec![0; 100]), (404, Vec::new())] {
        let withhold_rows = |request: &HttpRequest| match request.headers.get("range") {
            Some(range) if !range.starts_with("bytes=0-") => {
                withheld_ranges.insert(range.clone());
                build_reply(status, body.clone())
            }
            _ => publication.serve_request(request),
        };
        assert_error!(download_sample(&app, withhold_rows), InvalidReply);
        assert_error!(
            app.launch().check_round(ROUND.0),
            InvalidArgument,
            "sampled rows"
        );
        app.launch().delete_round(ROUND.0).unwrap();
    }
    assert_eq!(withheld_ranges.len(), 1, "{withheld_ranges:?}");
}

#[test]
fn either_check_stores_the_proof_of_a_wrong_row() {
    for is_sampled in [true, false] {
        let (app, mut publication) = publish_round();
        publication.forge_sum(&app.fixture, |values| {
            values.iter_mut().for_each(|value| *value += 1)
        });
        let participant = app.launch();
        let mut step = match is_sampled {
            true => participant.download_sample(ROUND.0),
            false => participant.download_result(ROUND.0, false),
        };
        while let Ok(Step::Send { request }) = &step {
            step = app.reply(request, publication.serve_request(request));
        }
        let result = match is_sampled {
            true => participant.check_round(ROUND.0).map(drop),
            false => participant.verify_result(ROUND.0).map(drop),
        };
        assert_error!(result, VerificationFailed, "a wrong row");
        let proof = FraudProof::from_bytes(&participant.get_fraud_proof(ROUND.0).unwrap().unwrap());
        let trust = app.fixture.without_genesis().trust;
        assert_eq!(proof.unwrap().verify(&trust).unwrap().round, ROUND);
    }
}
