//! Background transfer: the caller sends the requests, and keeps only files between steps.

use std::fs;
use std::sync::Arc;

use futures::{StreamExt, stream};
use http::Request;
use onesum_client::{
    ClientError, DeviceFile, MemoryDevice, OpenRound, RequestError, SubmitOptions, UploadStep,
    UploadTicket, prepare_upload, record_progress, verify_outcome,
};
use onesum_protocol::api::{CURRENT_ROUND_PATH, ErrorCode, Problem};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{AbortReason, Document, Hashable, RoundNumber, Verdict};
use tempfile::TempDir;

use crate::mock::{Fault, Mock, PUBLISHED_DIMENSION, get_published_round};

/// Sends a lookup, or with `(body, offset, end)` an upload that breaks off at `end`.
async fn send_request(
    mock: &Mock,
    ticket: &UploadTicket,
    upload: Option<(&[u8], usize, usize)>,
) -> (u16, Vec<u8>) {
    let mut request =
        Request::get(mock.fixture.trust.build_base_path().unwrap() + &ticket.build_path());
    let (mut headers, mut stream) = (ticket.build_headers(0), None);
    if let Some((body, offset, end)) = upload {
        request = request
            .method("PUT")
            .header("content-length", body.len() - offset);
        headers = ticket.build_headers(offset as u64);
        stream = Some(stream::iter([Ok(body[offset..end].to_vec().into())]).boxed());
    }
    let request = headers.into_iter().fold(request, |request, (name, value)| {
        request.header(name, value)
    });
    mock.serve(0, request.body(stream).unwrap()).await
}

#[tokio::test]
async fn an_upload_survives_a_restart_between_any_two_steps() {
    let (mock, directory) = (Mock::new(100), TempDir::new().unwrap());
    let (trust, get_path) = (&mock.fixture.trust, |name| directory.path().join(name));
    DeviceFile::create(get_path("device"), &mock.fixture.derive_device(0)).unwrap();
    let open_device = || DeviceFile::open(get_path("device")).unwrap();
    let (status, reply) = mock
        .serve(
            0,
            Request::get(trust.build_base_path().unwrap() + CURRENT_ROUND_PATH)
                .body(None)
                .unwrap(),
        )
        .await;
    let round = OpenRound::verify_reply(trust, status, &reply)
        .unwrap()
        .round;
    let prepare = |update| prepare_upload(&open_device(), &round, &[update; 100]).unwrap();
    let interpret = |ticket: &UploadTicket, (status, reply): (u16, Vec<u8>)| {
        ticket.interpret_reply(trust, &open_device(), status, &reply)
    };

    let prepared = prepare(5);
    prepared.write_body(&get_path("body")).unwrap();
    let ticket = UploadTicket::from_bytes(&prepared.ticket.to_bytes()).unwrap();
    let body = fs::read(get_path("body")).unwrap();
    send_request(&mock, &ticket, Some((&body, 0, 77))).await;
    assert_eq!(
        interpret(&ticket, send_request(&mock, &ticket, None).await).unwrap(),
        UploadStep::Send { offset: 77 }
    );
    let saved = UploadStep::Saved(Box::new(
        mock.fixture.sign_receipt(round.number(), &ticket.entry),
    ));
    assert_eq!(
        interpret(
            &ticket,
            send_request(&mock, &ticket, Some((&body, 77, body.len()))).await
        )
        .unwrap(),
        saved
    );

    let (repeated, different) = (prepare(5), prepare(6));
    let upload = Some((&repeated.body[..], 0, body.len()));
    assert_eq!(
        interpret(
            &repeated.ticket,
            send_request(&mock, &repeated.ticket, upload).await
        )
        .unwrap(),
        UploadStep::LookUp
    );
    assert_eq!(
        interpret(
            &repeated.ticket,
            send_request(&mock, &repeated.ticket, None).await
        )
        .unwrap(),
        saved
    );
    let conflict = interpret(
        &different.ticket,
        send_request(&mock, &different.ticket, None).await,
    );
    assert!(matches!(conflict, Err(ClientError::ConflictingUpdate(_))));
}

#[test]
fn error_replies_are_classified() {
    let mock = Mock::new(1);
    let device = mock.build_device();
    let ticket = prepare_upload(
        &*device,
        &mock.fixture.derive_round(RoundNumber::FIRST),
        &[1],
    )
    .unwrap()
    .ticket;
    let interpret =
        |status, body: &[u8]| ticket.interpret_reply(&mock.fixture.trust, &*device, status, body);
    let interpret_problem =
        |problem: Problem| interpret(problem.status, &serde_json::to_vec(&problem).unwrap());

    assert_eq!(
        interpret(502, b"<html>").unwrap(),
        UploadStep::Retry(RequestError::UnexpectedStatus(502))
    );
    assert!(matches!(
        interpret(200, b"<html>"),
        Err(ClientError::Reply(_))
    ));
    assert!(matches!(
        interpret_problem(Problem::new(ErrorCode::Overloaded, "")),
        Ok(UploadStep::Retry(_))
    ));
    let excessive_offset = Problem::new(ErrorCode::NoReceipt, "").with_received_bytes(u64::MAX);
    assert_eq!(
        interpret_problem(excessive_offset).unwrap(),
        UploadStep::Send {
            offset: mock.fixture.trust.task.compute_upload_size(4) as u64 - 1
        }
    );
    let refusal =
        interpret_problem(Problem::new(ErrorCode::RoundClosed, "\u{1b}[2Jclosed\n")).unwrap_err();
    assert!(matches!(refusal, ClientError::Refused(problem) if problem.detail == "[2Jclosed"));
}

#[test]
fn downloaded_bytes_are_verified_later() {
    let (fixture, round) = (Fixture::new(PUBLISHED_DIMENSION), get_published_round());
    let receipt = round.sign_member_receipt(&fixture);
    let mut files = round.to_files(&fixture);
    files.members = None;
    assert!(matches!(
        files.verify(&fixture.trust, RoundNumber(2), Some(&receipt)),
        Err(ClientError::MissingFile(_))
    ));
    files.inclusion_proof = Some(
        round
            .members
            .prove_inclusion(receipt.statement.device_id)
            .unwrap()
            .to_bytes()
            .into(),
    );
    let result = files
        .verify(&fixture.trust, RoundNumber(2), Some(&receipt))
        .unwrap();
    assert_eq!(result.sum.unwrap().values(), round.sum);
}

#[test]
fn only_a_certified_abort_without_a_release_frees_an_update_that_was_refused_for_its_size() {
    let (fixture, published) = (Fixture::new(PUBLISHED_DIMENSION), get_published_round());
    let (trust, round) = (&fixture.trust, published.outcome.round());
    let abort = |number| {
        fixture.build_aborted_outcome(
            &fixture.derive_round(number),
            published.previous.digest(),
            &Default::default(),
        )
    };
    let (mut released, mut forked) = (published.outcome, abort(round));
    released.verdict = Verdict::Aborted {
        reason: AbortReason::CommitmentMismatch,
        released: Some(released.members),
    };
    forked.descriptor.selection_seed[0] ^= 1;
    let encode_problem = |code| serde_json::to_vec(&Problem::new(code, "")).unwrap();
    let (too_large, wrong_length, closed) = (
        (413, Vec::new()),
        (400, encode_problem(ErrorCode::WrongLength)),
        (409, encode_problem(ErrorCode::RoundClosed)),
    );
    for ((status, body), outcome, is_usable) in [
        (&too_large, abort(round), true),
        (&wrong_length, abort(round), false),
        (&closed, abort(round), false),
        (&too_large, published.previous, false),
        (&too_large, published.outcome, false),
        (&too_large, released, false),
        (&too_large, forked, false),
    ] {
        let directory = TempDir::new().unwrap();
        let device =
            DeviceFile::create(directory.path().join("device"), &fixture.derive_device(0)).unwrap();
        let prepare_for = |number| {
            prepare_upload(
                &device,
                &fixture.derive_round(RoundNumber(number)),
                &[1; PUBLISHED_DIMENSION as usize],
            )
        };
        let find_owning_round = |number| match prepare_for(number) {
            Err(ClientError::UpdateReused { round, .. }) => round.0,
            result => result.unwrap().ticket.round.0,
        };
        let ticket = prepare_for(2).unwrap().ticket;
        (ticket.interpret_reply(trust, &device, *status, body)).unwrap_err();
        assert_eq!(find_owning_round(3), 2);
        let verified = verify_outcome(
            &trust.task,
            outcome.round(),
            &fixture.certify(outcome).to_bytes(),
        )
        .unwrap();
        record_progress(&device, &trust.task, Some(&verified)).unwrap();
        let expected = if is_usable { 3 } else { 2 };
        assert_eq!(
            [3, 4].map(find_owning_round),
            [expected; 2],
            "{status}, {outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_was_refused_for_its_size_is_usable_after_a_sum_without_it() {
    let mock = Mock::new(PUBLISHED_DIMENSION);
    let client = mock.build_client(1);
    let device = Arc::new(MemoryDevice::new(mock.fixture.derive_device(u64::MAX)));
    let (update, options) = ([1; PUBLISHED_DIMENSION as usize], SubmitOptions::default());
    mock.close_round();
    mock.inject_once("PUT", Fault::Answer(413, Vec::new()));
    (client.submit(device.clone(), update, &options).await).unwrap_err();
    mock.close_round();
    mock.publish_results();
    let receipt = client.submit(device, update, &options).await.unwrap();
    assert_eq!(receipt.statement.round, RoundNumber(3));
}
