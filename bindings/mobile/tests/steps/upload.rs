//! From a prepared upload to its receipt or refusal.

use std::{fs, thread};

use onesum_client::{GROUP_HEADER, ROUTE_HEADER};
use onesum_mobile::{HttpReply, HttpRequest, OnesumError, Step, UploadInfo, UploadStatus};
use onesum_protocol::api::{ErrorCode, OFFSET_HEADER, Problem};

use crate::support::{
    ROUND, announce_round, build_reply, enrol_participant, expect_request, get_entry,
    read_submission,
};
use crate::{App, assert_error, build_problem, encode_problem, generate_update, get_host};

#[test]
fn upload_names_the_trusted_receipt_keys() {
    let app = App::create();
    let request = expect_request(app.prepare(ROUND, &generate_update(1)));
    let (name, expected) = app.fixture.trust.build_receipt_keys_header();
    assert_eq!(request.headers.get(name), Some(&expected));
}

#[test]
fn receipt_is_kept_and_the_body_deleted() {
    let app = App::create();
    let request = expect_request(app.prepare(ROUND, &generate_update(1)));
    let entry = get_entry(&request);
    let base_path = app.fixture.trust.build_base_path().unwrap();
    assert!(
        request
            .url
            .contains(&format!("{base_path}/rounds/2/updates/"))
    );
    crate::support::assert_valid_submission(&app.fixture, &read_submission(&request));
    assert_status(&app, UploadStatus::Pending);

    app.grant_receipt(&request, &entry).unwrap();
    assert_eq!(app.list_files(), ["2.upload"]);
    let later_steps = [
        app.launch().resume_upload(ROUND.0),
        app.fail(&request),
        app.reply(&request, build_problem(ErrorCode::RoundClosed)),
    ];
    for step in later_steps {
        assert!(matches!(step, Ok(Step::Saved { round: 2, .. })), "{step:?}");
    }
    assert_status(&app, UploadStatus::Saved);
}

#[test]
fn broken_upload_resumes_at_the_same_url() {
    let app = App::create();
    let first = expect_request(app.prepare(ROUND, &generate_update(1)));
    let body = read_body(&first);
    for (lookup, offset) in [
        (app.fail(&first), 100),
        (app.launch().resume_upload(ROUND.0), 300),
    ] {
        let lookup = expect_request(lookup);
        assert_eq!((&*lookup.method, &lookup.url), ("GET", &first.url));
        let resumed = expect_request(app.reply(&lookup, report_prefix(offset)));
        assert_eq!((&*resumed.method, &resumed.url), ("PUT", &first.url));
        assert_eq!(resumed.headers[OFFSET_HEADER], offset.to_string());
        assert_eq!(read_body(&resumed), body[offset as usize..]);
    }
    assert_eq!(app.list_files(), ["2.body", "2.body-from-300", "2.upload"]);
}

#[test]
fn overloaded_aggregator_is_left_at_once_and_a_silent_one_after_three_failures() {
    let app = App::create();
    let upload = expect_request(app.prepare(ROUND, &generate_update(1)));
    let lookup = expect_request(app.reply(&upload, build_problem(ErrorCode::Overloaded)));
    assert_ne!(get_host(&lookup), get_host(&upload));

    let mut request = upload.clone();
    for is_same_host in [true, true, false] {
        request = expect_request(app.fail(&request));
        assert_eq!(get_host(&request) == get_host(&upload), is_same_host);
    }
}

#[test]
fn upload_gives_up_only_without_progress() {
    let app = App::create();
    let mut upload = expect_request(app.prepare(ROUND, &generate_update(1)));
    let break_upload = |upload: &HttpRequest, offset| {
        let lookup = expect_request(Ok::<_, OnesumError>(app.fail(upload)?));
        app.reply(&lookup, report_prefix(offset))
    };
    for offset in 1..=30 {
        upload = expect_request(break_upload(&upload, offset));
    }
    for _ in 1..app.config.max_failure_count {
        upload = expect_request(break_upload(&upload, 30));
    }
    assert_error!(break_upload(&upload, 30), Unavailable, "connection reset");
    assert_status(&app, UploadStatus::Pending);
    let lookup = expect_request(app.launch().resume_upload(ROUND.0));
    app.grant_receipt(&lookup, &get_entry(&lookup)).unwrap();
    assert_status(&app, UploadStatus::Saved);
}

#[test]
fn final_refusal_is_remembered_and_uses_up_the_update() {
    type Variant = fn(String) -> OnesumError;
    let cases: [(_, Variant); 5] = [
        (ErrorCode::InvalidUpload, OnesumError::InvalidUpload),
        (ErrorCode::WrongModel, OnesumError::WrongModel),
        (ErrorCode::RoundClosed, OnesumError::RoundClosed),
        (ErrorCode::RoundFull, OnesumError::RoundFull),
        (ErrorCode::Revoked, OnesumError::Revoked),
    ];
    for (code, build_error) in cases {
        let (app, expected) = (App::create(), build_error("the server's detail".into()));
        let request = expect_request(app.prepare(ROUND, &generate_update(1)));
        assert_eq!(app.refuse_twice(&request, code).unwrap_err(), expected);
        assert_eq!(app.list_files(), ["2.upload"]);
        assert_eq!(app.launch().resume_upload(ROUND.0).unwrap_err(), expected);
        assert_status(&app, UploadStatus::Refused);

        app.launch().delete_round(ROUND.0).unwrap();
        assert_eq!(app.launch().list_rounds(), Ok(vec![]));
        assert_error!(app.prepare(ROUND.next(), &generate_update(1)), UpdateReused);
    }
}

#[test]
fn expired_round_is_not_reported_as_a_refusal() {
    let app = App::create();
    let lookup = expect_request(app.fail(&expect_request(app.prepare(ROUND, &generate_update(1)))));
    let code = ErrorCode::ResultExpired;
    for step in [
        app.refuse_at_each_url(&lookup, code),
        app.reply(&lookup, build_problem(code)),
    ] {
        assert_error!(step, ResultExpired);
        assert_status(&app, UploadStatus::Expired);
    }
    assert_eq!(app.list_files(), ["2.upload"]);
    assert_error!(app.launch().resume_upload(ROUND.0), ResultExpired);
    assert_eq!(app.launch().list_rounds(), Ok(vec![]));
    assert_error!(app.prepare(ROUND.next(), &generate_update(1)), UpdateReused);
}

#[test]
fn restored_phone_takes_only_updates_trained_afterwards() {
    let (old_phone, new_phone) = (App::create(), App::create_unenrolled());
    let [old_path, new_path] =
        [&old_phone, &new_phone].map(|app| format!("{}/device.json", app.config.directory));
    fs::create_dir_all(&new_phone.config.directory).unwrap();
    fs::copy(old_path, new_path).unwrap();
    let prepare = |app: &App, round, seed, token: &str| {
        let (round, update) = (app.find_round(round), generate_update(seed));
        app.launch().prepare_integers(
            &round,
            bytemuck::cast_slice(&update),
            Some(token.into()),
            None,
        )
    };
    let old_token = old_phone.launch().begin_training().unwrap();
    old_phone.save_upload(prepare(&old_phone, ROUND, 1, &old_token));

    assert_error!(
        prepare(&new_phone, ROUND.next(), 1, &old_token),
        StaleUpdate
    );
    let new_token = new_phone.launch().begin_training().unwrap();
    expect_request(prepare(&new_phone, ROUND.next(), 2, &new_token));
}

#[test]
fn forged_receipt_saves_nothing() {
    let mut app = App::create();
    let request = expect_request(app.prepare(ROUND, &generate_update(1)));
    app.fixture.receipt_key = app.fixture.enrolment_key.clone();
    // A later policy could have the key.
    let epochs = expect_request(app.grant_receipt(&request, &get_entry(&request)));
    assert!(epochs.url.ends_with("/epochs"), "{}", epochs.url);
    let chain = onesum_protocol::Document::to_bytes(&app.fixture.trust.task.to_chain());
    let repeated = expect_request(app.reply(&epochs, build_reply(200, chain)));
    let lookup = expect_request(app.grant_receipt(&repeated, &get_entry(&request)));
    assert_ne!(get_host(&lookup), get_host(&request));
    assert_status(&app, UploadStatus::Pending);
}

#[test]
fn earlier_attempts_receipt_counts_only_for_the_same_update() {
    for (seed, status) in [(1, UploadStatus::Saved), (2, UploadStatus::Refused)] {
        let app = App::create();
        let first_entry = get_entry(&expect_request(app.prepare(ROUND, &generate_update(1))));
        app.launch().delete_round(ROUND.0).unwrap();
        let upload = expect_request(app.prepare(ROUND, &generate_update(seed)));
        let lookup =
            expect_request(app.reply(&upload, build_problem(ErrorCode::ConflictingUpdate)));
        let step = app.grant_receipt(&lookup, &first_entry);
        assert_eq!(
            matches!(step, Err(OnesumError::ConflictingUpdate(_))),
            seed == 2
        );
        assert_status(&app, status);
    }
}

#[test]
fn concurrent_preparations_use_up_one_update() {
    let app = &App::create();
    let results: Vec<_> = thread::scope(|scope| {
        let prepare =
            |seed| scope.spawn(move || (seed, app.prepare(ROUND, &generate_update(seed))));
        [1, 2, 3, 4]
            .map(prepare)
            .map(|thread| thread.join().unwrap())
            .into()
    });
    assert_eq!(results.iter().filter(|(_, step)| step.is_ok()).count(), 1);
    for (seed, step) in results.into_iter().filter(|(_, step)| step.is_err()) {
        assert_error!(step, AlreadyPrepared);
        expect_request(app.prepare(ROUND.advance_by(seed as u64), &generate_update(seed)));
    }
}

#[test]
fn preparation_that_was_killed_is_cleaned_up_and_repeatable() {
    let app = App::create();
    app.prepare(ROUND, &generate_update(1)).unwrap();
    fs::rename(
        app.build_task_path("2.upload"),
        app.build_task_path(".tmp-onesum-0-1.upload"),
    )
    .unwrap();
    assert_eq!(app.launch().list_uploads(), Ok(vec![]));
    assert!(app.list_files().is_empty());
    app.save_upload(app.prepare(ROUND, &generate_update(1)));
}

#[test]
fn damaged_files_are_storage_errors() {
    let app = App::create();
    let lookup = expect_request(app.fail(&expect_request(app.prepare(ROUND, &generate_update(1)))));
    fs::write(app.build_task_path("2.body"), [0]).unwrap();
    assert_error!(app.reply(&lookup, report_prefix(100)), Storage, "2.body");
    fs::write(app.build_task_path("2.upload"), "1SUR").unwrap();
    assert_error!(app.launch().resume_upload(ROUND.0), Storage, "2.upload");
    app.launch().delete_round(ROUND.0).unwrap();
    assert_error!(
        app.launch().resume_upload(ROUND.0),
        InvalidArgument,
        "no upload"
    );
}

#[test]
fn body_is_sent_again_after_wrong_digest_only_if_it_is_intact() {
    let app = App::create();
    let upload = expect_request(app.prepare(ROUND, &generate_update(1)));
    let lookup = expect_request(app.reply(&upload, build_problem(ErrorCode::WrongDigest)));
    let body = read_body(&expect_request(app.reply(&lookup, report_prefix(0))));
    // The header, the masked update and the proof each have their own digest.
    for index in [95, 96, body.len() - 1] {
        let mut damaged = body.clone();
        damaged[index] ^= 1;
        fs::write(app.build_task_path("2.body"), damaged).unwrap();
        assert_error!(app.reply(&lookup, report_prefix(0)), Storage, "damaged");
        assert_status(&app, UploadStatus::Pending);
    }
    app.launch().delete_round(ROUND.0).unwrap();
    app.save_upload(app.prepare(ROUND, &generate_update(1)));
}

fn read_body(request: &HttpRequest) -> Vec<u8> {
    fs::read(request.body_path.as_ref().unwrap()).unwrap()
}

fn report_prefix(byte_count: u64) -> HttpReply {
    encode_problem(&Problem::new(ErrorCode::NoReceipt, "").with_received_bytes(byte_count))
}

#[track_caller]
fn assert_status(app: &App, status: UploadStatus) {
    let round = ROUND.0;
    assert_eq!(
        app.launch().list_uploads(),
        Ok(vec![UploadInfo {
            round,
            status,
            is_clipped: false,
            is_repeated: false,
        }])
    );
}

#[test]
fn revocation_is_not_final_while_an_earlier_request_may_arrive() {
    let app = App::create();
    let first = expect_request(app.prepare(ROUND, &generate_update(1)));
    let lookup = expect_request(app.fail(&first));
    let second = expect_request(app.reply(&lookup, build_problem(ErrorCode::NoReceipt)));
    assert_error!(app.refuse_twice(&second, ErrorCode::Revoked), Revoked);
    assert_status(&app, UploadStatus::Pending);

    let lookup = expect_request(app.launch().resume_upload(ROUND.0));
    app.grant_receipt(&lookup, &get_entry(&first)).unwrap();
    assert_status(&app, UploadStatus::Saved);
}

#[test]
fn upload_to_replaced_round_keys_can_be_prepared_again() {
    let (app, update) = (App::create(), generate_update(1));
    let request = expect_request(app.prepare(ROUND, &update));
    assert_error!(
        app.reply(&request, build_problem(ErrorCode::StaleRoundKeys)),
        StaleRoundKeys
    );
    assert!(app.list_files().is_empty());
    app.save_upload(app.prepare(ROUND, &update));
}

#[test]
fn an_untrusted_receipt_key_is_accepted_as_the_answer_only_from_the_last_url() {
    let app = App::create();
    let body = crate::announce_model(&app.fixture, ROUND, Default::default());
    let mut current: onesum_protocol::api::CurrentRound = serde_json::from_slice(&body).unwrap();
    current.receipt_key = onesum_protocol::SigningKey::generate().public_key();
    let mut step = Ok(app.launch().find_round());
    let mut urls = std::collections::BTreeSet::new();
    while let Ok(Step::Send { request }) = &step {
        assert!(urls.insert(request.url.clone()));
        step = app.reply(
            request,
            crate::build_reply(200, serde_json::to_vec(&current).unwrap()),
        );
    }
    assert_eq!(urls.len(), app.config.urls.len());
    assert!(matches!(step, Ok(Step::RoundFound { .. })));
}

/// Starts an upload of over 1.6 MB.
fn prepare_large_upload() -> (App, HttpRequest) {
    let mut app = App::create_with_size(300_000);
    app.config.max_failure_count = 36;
    enrol_participant(&app.launch(), &app.fixture);
    let update = vec![1; app.launch().get_task().dimension as usize];
    let request = expect_request(app.prepare(ROUND, &update));
    (app, request)
}

#[test]
fn a_large_upload_changes_its_route_after_three_sends_that_add_nothing_to_its_prefix() {
    let mut app = App::create_with_size(300_000);
    app.config.urls.truncate(1);
    enrol_participant(&app.launch(), &app.fixture);
    let update = vec![1; app.launch().get_task().dimension as usize];
    let mut upload = expect_request(app.prepare(ROUND, &update));
    // The first send leaves the prefix.
    for send_index in 0..=3 {
        let lookup = expect_request(app.fail(&upload));
        upload = expect_request(app.reply(&lookup, report_prefix(1_000)));
        assert_eq!(upload.headers.contains_key(ROUTE_HEADER), send_index == 3);
    }
}

#[test]
fn unavailable_changes_the_route() {
    let (app, upload) = prepare_large_upload();
    let lookup = expect_request(app.reply(&upload, build_problem(ErrorCode::Unavailable)));
    let upload = expect_request(app.reply(&lookup, report_prefix(0)));
    assert_eq!(upload.headers[ROUTE_HEADER], "1");
}

#[test]
fn a_group_s_route_changes_after_a_send_without_progress_and_after_a_failed_lookup() {
    let app = App::create();
    let mut current: serde_json::Value =
        serde_json::from_slice(&announce_round(&app.fixture, ROUND)).unwrap();
    current["upload_group_count"] = 1.into();
    let request = expect_request::<()>(Ok(app.launch().find_round()));
    app.store_chain();
    let Ok(Step::RoundFound { round }) = app.reply(&request, build_reply(200, current.to_string()))
    else {
        panic!("expected a round");
    };
    let update = generate_update(1);
    let upload = expect_request(app.launch().prepare_integers(
        &round,
        bytemuck::cast_slice(&update),
        None,
        None,
    ));
    assert!(upload.headers.contains_key(GROUP_HEADER));

    let lookup = expect_request(app.fail(&upload));
    assert!(!lookup.headers.contains_key(ROUTE_HEADER));
    let upload = expect_request(app.reply(&lookup, report_prefix(0)));
    assert_eq!(upload.headers[ROUTE_HEADER], "1");
    let lookup = expect_request(app.fail(&upload));
    assert_eq!(expect_request(app.fail(&lookup)).headers[ROUTE_HEADER], "2");
}

#[test]
fn overloaded_changes_the_route_and_costs_one_byte_after_the_first_body() {
    let (app, mut upload) = prepare_large_upload();
    let body = read_body(&upload);
    for refusal_count in 1..=12 {
        let lookup = expect_request(app.reply(&upload, build_problem(ErrorCode::Overloaded)));
        upload = expect_request(app.reply(&lookup, report_prefix(0)));
        assert!(read_body(&upload) == body[body.len() - 1..]);
        for request in [&lookup, &upload] {
            assert_eq!(request.headers[ROUTE_HEADER], refusal_count.to_string());
        }
    }
    let admitted = expect_request(app.reply(&upload, build_problem(ErrorCode::WrongOffset)));
    assert_eq!(
        (&admitted.url, admitted.delay),
        (&upload.url, Default::default())
    );
    assert!(read_body(&admitted) == body);
}

#[test]
fn overloaded_upload_lasts_until_its_verdict_unless_the_app_lowers_the_limit() {
    // The body is under 1 MiB, and 50 of them exceed the send budget.
    let mut app = App::create_with_size(100_000);
    crate::support::enrol_participant(&app.launch(), &app.fixture);
    let update = vec![1; app.launch().get_task().dimension as usize];
    let first = expect_request(app.prepare(ROUND, &update));
    let refuse_repeatedly = |app: &App| {
        (0..50).try_fold(first.clone(), |upload, _| {
            let step = app.reply(&upload, build_problem(ErrorCode::Overloaded))?;
            let step = app.reply(&expect_request::<()>(Ok(step)), report_prefix(0))?;
            Ok::<_, OnesumError>(expect_request::<()>(Ok(step)))
        })
    };
    app.config.max_failure_count = 18;
    assert_error!(refuse_repeatedly(&app), Unavailable, "18 requests");
    app.config.max_failure_count = 36;
    let upload = refuse_repeatedly(&app).unwrap();
    let mut step = Ok(Step::Send {
        request: HttpRequest {
            id: (upload.id).replace("\"overload_count\":50", "\"overload_count\":400"),
            ..upload.clone()
        },
    });
    for _ in 0..18 {
        step = app.reply(&expect_request(step), build_problem(ErrorCode::Overloaded));
    }
    assert_error!(step, Unavailable, "36 requests");
    assert_error!(
        app.refuse_twice(&upload, ErrorCode::RoundClosed),
        RoundClosed
    );
}

#[test]
fn no_body_is_sent_after_the_send_budget() {
    let (app, mut upload) = prepare_large_upload();
    let (upload_size, mut body_count) = (read_body(&upload).len(), 0);
    let error = loop {
        let step = match upload.headers.contains_key(OFFSET_HEADER) {
            true => app.reply(&upload, build_problem(ErrorCode::WrongOffset)),
            false => {
                body_count += 1;
                (app.fail(&upload))
                    .and_then(|step| app.reply(&expect_request::<()>(Ok(step)), report_prefix(0)))
            }
        };
        match step {
            Err(error) => break error,
            step => upload = expect_request(step),
        }
    };
    assert!(matches!(error, OnesumError::Unavailable(_)), "{error:?}");
    assert_eq!(body_count, (16_usize << 20).div_ceil(upload_size).max(10));
    assert_status(&app, UploadStatus::Pending);
}

#[test]
fn one_misrouted_url_does_not_end_an_upload() {
    let mut app = App::create();
    app.config.urls.truncate(2);
    let mut request = expect_request(app.prepare(ROUND, &generate_update(1)));
    let misrouted_host = get_host(&request).to_owned();
    for _ in 0..9 {
        let reply = match &*request.method {
            _ if get_host(&request) == misrouted_host => build_reply(404, "<h1>Not Found</h1>"),
            "PUT" => build_problem(ErrorCode::Overloaded),
            _ => report_prefix(0),
        };
        request = expect_request(app.reply(&request, reply));
    }
}

#[test]
fn request_id_of_version_1_is_still_read() {
    let app = App::create();
    let mut request = expect_request(app.prepare(ROUND, &generate_update(1)));
    request.id = format!(
        r#"{{"version":1,"task_digest":"{}","operation":{{"upload":{{"round":2,"is_lookup":false}}}},"url_index":0,"failure_count":0,"invalid_reply_count":0,"transferred_bytes":0,"is_at_prefix_holder":true,"is_resumed_download":false}}"#,
        app.fixture.trust.task.digest()
    );
    app.save_upload(Ok(Step::Send { request }));
}

#[test]
fn upload_that_advances_below_a_lost_prefix_does_not_give_up() {
    let (app, mut upload) = prepare_large_upload();
    let upload_size = read_body(&upload).len() as u64;
    let offsets = (1..=50).map(|index| index * upload_size / 100);
    for offset in [upload_size * 3 / 4, 0].into_iter().chain(offsets) {
        let lookup = expect_request(app.fail(&upload));
        let host = get_host(&upload).to_owned();
        upload = expect_request(app.reply(&lookup, report_prefix(offset)));
        if offset == 0 {
            upload = expect_request(app.reply(&upload, build_problem(ErrorCode::WrongOffset)));
        }
        assert_eq!(get_host(&upload), host);
    }
}

#[test]
fn upload_whose_prefix_is_lost_after_each_advance_gives_up() {
    let (app, mut upload) = prepare_large_upload();
    for offset in [1, 0].into_iter().cycle().take(2_000) {
        let is_probe = read_body(&upload).len() == 1;
        let step = match is_probe {
            true => app.reply(&upload, build_problem(ErrorCode::WrongOffset)),
            false => Ok(Step::Send { request: upload }),
        };
        let step = step.and_then(|step| {
            let lookup = expect_request(app.fail(&expect_request::<()>(Ok(step))));
            app.reply(&lookup, report_prefix(offset))
        });
        if step.is_err() {
            return assert_error!(step, Unavailable);
        }
        upload = expect_request(step);
    }
    panic!("the upload has not given up");
}

#[test]
fn aggregator_is_left_after_one_lookup_that_times_out() {
    let app = App::create();
    let fail_after_30_seconds = |request: &HttpRequest| {
        let mut id: serde_json::Value = serde_json::from_str(&request.id).unwrap();
        let seconds = &mut id["start_time"]["secs_since_epoch"];
        *seconds = (seconds.as_u64().unwrap() - 30).into();
        expect_request(
            app.launch()
                .handle_failure(&id.to_string(), "timed out".into()),
        )
    };
    let upload = expect_request(app.prepare(ROUND, &generate_update(1)));
    let lookup = fail_after_30_seconds(&upload);
    assert_eq!(get_host(&lookup), get_host(&upload));
    assert_eq!(
        lookup.idle_timeout.map(|timeout| timeout.as_secs()),
        Some(5)
    );
    let next = fail_after_30_seconds(&lookup);
    assert_ne!(get_host(&next), get_host(&upload));
    assert_eq!(next.idle_timeout, None);
}

#[test]
fn a_request_id_of_version_2_is_still_read() {
    let app = App::create();
    let mut request = expect_request(app.prepare(ROUND, &generate_update(1)));
    let mut id: serde_json::Map<_, _> = serde_json::from_str(&request.id).unwrap();
    id.remove("evidence_request_count").unwrap();
    id["version"] = 2.into();
    request.id = serde_json::to_string(&id).unwrap();
    app.save_upload(Ok(Step::Send { request }));
}

#[test]
fn a_damaged_device_file_is_named_and_costs_no_upload() {
    let app = App::create();
    app.prepare(ROUND, &generate_update(1)).unwrap();
    let (participant, path) = (app.launch(), app.build_task_path("../device.json"));
    let contents = fs::read(&path).unwrap();
    fs::write(&path, "{").unwrap();
    assert_error!(participant.list_uploads(), Storage, "device.json");
    fs::write(&path, contents).unwrap();
    assert_eq!(
        participant.list_uploads().unwrap()[0].status,
        UploadStatus::Pending
    );
}

#[test]
fn upload_resumes_after_a_proxy_s_status_during_its_body() {
    let mut app = App::create();
    app.config.urls.truncate(1);
    for (status, round) in [(499, ROUND), (400, ROUND.next())] {
        let mut upload = expect_request(app.prepare(round, &generate_update(status.into())));
        for offset in 1..=5 {
            let lookup = expect_request(app.reply(&upload, build_reply(status, "cut off")));
            upload = expect_request(app.reply(&lookup, report_prefix(offset)));
            assert_eq!(upload.headers[OFFSET_HEADER], offset.to_string());
        }
        let break_upload = |upload: HttpRequest, _| {
            let step = app.reply(&upload, build_reply(403, []))?;
            let lookup = expect_request::<()>(Ok(step));
            Ok::<_, OnesumError>(expect_request(app.reply(&lookup, report_prefix(5))))
        };
        assert_error!((0..3).try_fold(upload, break_upload), InvalidReply, "403");
    }
}

#[test]
fn request_id_is_still_read_after_the_urls_have_changed() {
    let mut app = App::create();
    let upload = expect_request(app.prepare(ROUND, &generate_update(1)));
    app.config.urls = vec!["https://other.invalid".into()];
    assert_eq!(
        get_host(&expect_request(app.fail(&upload))),
        "other.invalid"
    );
}
