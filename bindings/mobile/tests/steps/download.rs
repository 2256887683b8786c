//! From a round's number to its verified result.

use std::fs;
use std::path::Path;

use onesum_client::{DeviceFile, DeviceStore};
use onesum_mobile::{
    AbortReason, DataType, HttpReply, HttpRequest, OnesumError, ReplyBody, Step, TensorSet,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Certificate, Document, Hashable, MemberList, ModelDigest, Outcome, Verdict};
use onesum_tensors::Model;

use crate::support::{
    Publication, ROUND, TENSOR_NAME, build_first_outcome, build_reply, build_schema,
    expect_request, generate_tensor,
};
use crate::{App, ELEMENT_COUNT, assert_error, build_problem, generate_update, get_host};

#[test]
fn tensors_come_back_as_their_mean() {
    let (app, tensor) = (App::create(), generate_tensor(ELEMENT_COUNT, 1));
    let (participant, tensors) = (app.launch(), TensorSet::new());
    let (shape, elements) = (vec![ELEMENT_COUNT as u32], bytemuck::cast_slice(&tensor));
    tensors
        .add_tensor(TENSOR_NAME.into(), DataType::Float32, shape, elements)
        .unwrap();
    let update = participant
        .quantize_tensors(&tensors, 50, None, None)
        .unwrap();
    let submission =
        app.save_upload(participant.prepare_update(&app.find_round(ROUND), &update, None));
    let tensors = [onesum_tensors::Tensor::new(
        TENSOR_NAME,
        [ELEMENT_COUNT],
        &tensor[..],
    )];
    let file = DeviceFile::open(Path::new(&app.config.directory).join("device.json")).unwrap();
    let encoded = build_schema(ELEMENT_COUNT)
        .encode(&tensors, 50, file.device().signing_key(), Model::None)
        .unwrap();
    let publication = Publication::new(&app.fixture, submission, ModelDigest::NONE);

    assert_error!(
        participant.verify_result(ROUND.0),
        InvalidArgument,
        "outcome"
    );
    assert!(download_until(&app, &publication, "nothing").is_none());
    assert_eq!(
        app.list_files(),
        [
            "2.outcome",
            "2.previous-outcome",
            "2.proof",
            "2.sum",
            "2.upload"
        ]
    );
    let result = app.launch().verify_result(ROUND.0).unwrap();
    assert!(result.is_receipt_included() && !result.is_audited());

    let mut sum = vec![0_i64; encoded.values.len()];
    result.copy_sum(bytemuck::cast_slice_mut(&mut sum)).unwrap();
    assert!(
        sum.into_iter()
            .eq(encoded.values.iter().map(|&value| i64::from(value)))
    );
    let (mean, mut output) = (
        result.decode_mean(false).unwrap(),
        vec![0_f32; ELEMENT_COUNT],
    );
    mean.copy_tensor(TENSOR_NAME, bytemuck::cast_slice_mut(&mut output))
        .unwrap();
    assert_eq!(mean.get_total_weight(), 50);
    assert!(
        output
            .iter()
            .zip(tensor)
            .all(|(actual, expected)| (actual - expected).abs() < 1e-6)
    );
    assert_error!(
        mean.copy_tensor(TENSOR_NAME, &mut [0; 4]),
        InvalidArgument,
        "has 396"
    );
    assert_error!(
        mean.copy_tensor("bias", &mut []),
        InvalidArgument,
        "\"bias\""
    );
}

#[test]
fn unfinished_upload_cannot_skip_the_inclusion_check() {
    let app = App::create();
    app.prepare(ROUND, &generate_update(1)).unwrap();
    assert_error!(
        app.launch().download_result(ROUND.0, false),
        InvalidArgument,
        "resumeUpload"
    );
}

#[test]
fn pending_outcome_is_polled_without_limit_and_an_abort_is_a_result() {
    let app = App::create_unenrolled();
    let mut request = expect_request(app.launch().download_result(1, false));
    for _ in 0..2 * app.config.max_failure_count {
        request = expect_request(app.reply(&request, build_problem(ErrorCode::OutcomePending)));
        assert!(!request.delay.is_zero());
    }
    let outcome = app.fixture.certify(build_first_outcome(&app.fixture));
    app.store_chain();
    let step = app.reply(&request, build_reply(200, outcome.to_bytes()));
    assert!(matches!(step, Ok(Step::Downloaded { round: 1 })));
    let result = app.launch().verify_result(1).unwrap();
    assert_eq!(result.get_abort_reason(), Some(AbortReason::TooFewMembers));
    assert_error!(result.copy_sum(&mut []), RoundAborted, "too few members");
}

#[test]
fn invalid_files_are_not_stored() {
    let (app, publication) = create_member();
    for url_part in ["2/outcome", "1/outcome", "2/sum"] {
        let request = download_until(&app, &publication, url_part).unwrap();
        let files = app.list_files();
        let ReplyBody::InMemory { mut bytes } = publication.serve_request(&request).body else {
            unreachable!()
        };
        *bytes.last_mut().unwrap() ^= 1;
        for body in [bytes, vec![0; request.max_reply_bytes as usize + 1]] {
            let retry = expect_request(app.reply(&request, build_reply(200, body)));
            assert!(retry.url.contains(url_part) && get_host(&retry) != get_host(&request));
        }
        assert_eq!(app.list_files(), files);
    }
}

#[test]
fn broken_download_resumes_and_a_corrupted_prefix_is_discarded() {
    let (mut app, publication) = create_member();
    app.config.urls.truncate(1);
    let request = download_until(&app, &publication, "2/sum").unwrap();
    let path = request.download_path.clone().unwrap();
    let resume_with = |contents: &[u8]| {
        fs::write(&path, &contents[..40]).unwrap();
        let resumed = expect_request(app.fail(&request));
        assert_eq!(resumed.headers["range"], "bytes=40-");
        fs::write(&path, contents).unwrap();
        let body = ReplyBody::InFile { path: path.clone() };
        expect_request(app.reply(
            &resumed,
            HttpReply {
                body,
                ..build_reply(206, [])
            },
        ))
    };
    let restarted = resume_with(&[7; 100]);
    assert!(restarted.url.ends_with("2/sum") && restarted.headers.is_empty());
    assert!(resume_with(&publication.sum).url.contains("2/members/"));
    assert!(!fs::exists(&path).unwrap());
}

#[test]
fn repeated_reply_does_not_replace_a_later_file() {
    let (app, publication) = create_member();
    let request = download_until(&app, &publication, "2/outcome").unwrap();
    for _ in 0..2 {
        let next = expect_request(app.reply(&request, publication.serve_request(&request)));
        assert!(next.url.contains("1/outcome"));
    }
}

#[test]
fn refused_proof_falls_back_to_the_list_which_proves_an_omission() {
    let (app, mut publication) = create_member();
    publication.members = MemberList::default();
    let (round, previous) = (
        app.fixture.derive_round(ROUND),
        build_first_outcome(&app.fixture),
    );
    let outcome =
        app.fixture
            .build_aborted_outcome(&round, previous.digest(), &publication.members);
    publication.outcome = app.fixture.certify(outcome).to_bytes();

    let request = download_until(&app, &publication, "2/members/").unwrap();
    let request = expect_request(app.reply(&request, build_problem(ErrorCode::NotMember)));
    assert!(request.url.ends_with("2/members"));
    app.reply(&request, publication.serve_request(&request))
        .unwrap();
    assert_error!(app.launch().verify_result(ROUND.0), ReceiptOmitted);
}

#[test]
fn certified_sum_that_is_wrong_fails_verification() {
    let (app, mut publication) = create_member();
    publication.forge_sum(&app.fixture, |values| values[3] += 1);
    download_until(&app, &publication, "nothing");
    assert_error!(
        app.launch().verify_result(ROUND.0),
        VerificationFailed,
        "a wrong row"
    );
}

#[test]
fn expired_result_ends_the_transfer() {
    let (app, publication) = create_member();
    let request = download_until(&app, &publication, "2/sum").unwrap();
    assert_error!(
        app.refuse_at_each_url(&request, ErrorCode::ResultExpired),
        ResultExpired
    );
}

#[test]
fn abort_names_its_released_set() {
    let (app, mut publication) = create_member();
    let mut outcome = read_outcome(&publication);
    outcome.verdict = Verdict::Aborted {
        reason: onesum_protocol::AbortReason::CommitmentMismatch,
        released: Some(outcome.members),
    };
    publication.outcome = app.fixture.certify(outcome).to_bytes();
    download_until(&app, &publication, "nothing");
    let released = app
        .launch()
        .verify_result(ROUND.0)
        .unwrap()
        .get_released_set()
        .unwrap();
    assert_eq!(
        (released.count, released.root),
        (1_000, outcome.members.root.to_string())
    );
}

fn read_outcome(publication: &Publication) -> Outcome {
    Certificate::<Outcome>::from_bytes(&publication.outcome)
        .unwrap()
        .statement
}

fn create_member() -> (App, Publication) {
    let (app, update) = (App::create(), generate_update(1));
    let submission = app.save_upload(app.prepare(ROUND, &update));
    let publication = Publication::new(&app.fixture, submission, ModelDigest::NONE);
    (app, publication)
}

/// Serves requests, and returns the first whose URL contains `url_part`.
pub fn download_until(app: &App, publication: &Publication, url_part: &str) -> Option<HttpRequest> {
    let mut step: Result<Step, OnesumError> = app.launch().download_result(ROUND.0, false);
    while let Step::Send { request } = step.unwrap() {
        if request.url.contains(url_part) {
            return Some(request);
        }
        step = app.reply(&request, publication.serve_request(&request));
    }
    None
}

#[test]
fn concurrent_downloads_have_their_own_files_and_leave_none() {
    let (app, publication) = create_member();
    let first = download_until(&app, &publication, "2/sum").unwrap();
    let first_path = first.download_path.as_ref().unwrap();
    fs::write(first_path, &publication.sum[..40]).unwrap();
    let second = download_until(&app, &publication, "2/sum").unwrap();
    let second_path = second.download_path.as_ref().unwrap();
    assert_ne!(first_path, second_path);
    assert_eq!(second.headers["range"], "bytes=40-");
    assert_eq!(fs::read(second_path).unwrap(), publication.sum[..40]);

    for (request, path) in [(&first, first_path), (&second, second_path)] {
        fs::write(path, &publication.sum).unwrap();
        let body = ReplyBody::InFile { path: path.clone() };
        let reply = HttpReply {
            body,
            ..build_reply(200, [])
        };
        assert!(
            expect_request(app.reply(request, reply))
                .url
                .contains("2/members/")
        );
    }
    assert!(!app.list_files().concat().contains("partial"));
}
