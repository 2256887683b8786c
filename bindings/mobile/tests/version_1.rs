//! An app's directory as release f86b687 wrote it. `fixtures/v1/README.md` describes its contents.

use std::fs;

use onesum_mobile::{
    HttpReply, HttpRequest, OnesumError, Participant, ParticipantConfig, ReplyBody, Step,
    UploadStatus,
};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_testing::extract_fixture;

#[test]
fn version_1_directory_keeps_its_uploads_result_and_history() {
    let directory = tempfile::tempdir().unwrap();
    extract_fixture("v1/local", directory.path());
    let resolve = |name| directory.path().join(name);
    let participant = Participant::new(ParticipantConfig {
        directory: resolve("mobile").to_str().unwrap().to_owned(),
        trust_toml: fs::read_to_string(resolve("task/trust.toml")).unwrap(),
        urls: vec!["https://aggregator.test".to_owned()],
        schema_json: None,
        max_failure_count: 1,
    })
    .unwrap();
    let send_reply = |step, status, bytes| {
        let reply = HttpReply {
            status,
            retry_after: None,
            body: ReplyBody::InMemory { bytes },
        };
        participant
            .handle_reply(&expect_request(step).id, reply)
            .unwrap()
    };

    let uploads = participant.list_uploads().unwrap();
    let statuses: Vec<_> = uploads
        .iter()
        .map(|upload| (upload.round, upload.status))
        .collect();
    assert_eq!(
        statuses,
        [(1, UploadStatus::Saved), (2, UploadStatus::Pending)]
    );

    let result = participant.verify_result(1).unwrap();
    assert!(result.is_receipt_included() && result.is_audited());
    assert_eq!(result.get_member_count(), 1_002);

    let problem = Problem::new(ErrorCode::NoReceipt, "the device has no receipt");
    let lookup = participant.resume_upload(2).unwrap();
    let upload = send_reply(
        lookup,
        problem.status,
        serde_json::to_vec(&problem).unwrap(),
    );
    let body = fs::read(expect_request(upload).body_path.unwrap()).unwrap();
    assert_eq!(body.len() as u64, participant.get_task().upload_bytes);

    let announcement = fs::read(resolve("current-round.reply")).unwrap();
    let Step::RoundFound { round } = send_reply(participant.find_round(), 200, announcement) else {
        panic!("expected round 2");
    };
    participant.delete_round(2).unwrap();
    let repeated =
        participant.prepare_integers(&round, bytemuck::cast_slice(&[10, 20, 30, 40]), None);
    assert!(
        matches!(repeated, Err(OnesumError::UpdateReused(_))),
        "{repeated:?}"
    );
}

fn expect_request(step: Step) -> HttpRequest {
    match step {
        Step::Send { request } => request,
        step => panic!("expected a request, got {step:?}"),
    }
}
