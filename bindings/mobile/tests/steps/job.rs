//! Whole jobs against a scripted service.

use std::fs;
use std::time::Duration;

use onesum_mobile::{DataType, FailureCause, JobEvent, JobRun, JobStep};
use onesum_protocol::api::{CurrentRound, ErrorCode, encode_base64};
use onesum_protocol::{AbortReason, Certificate, Document, Outcome, Verdict};
use onesum_tensors::{Schema, SchemaParameters, Values};

use crate::job_service::{Job, ROUND_DURATION, TIME_LIMIT, train_model};
use crate::privacy::create_noisy_app;
use crate::support::{
    ROUND, TENSOR_NAME, announce_model, build_reply, build_schema, generate_tensor,
};
use crate::tasks::apply_schema;
use crate::{App, ELEMENT_COUNT, build_problem, get_host};

pub fn build_saved_event(round: u64, is_repeated: bool) -> JobEvent {
    JobEvent::Saved {
        round,
        is_clipped: false,
        is_repeated,
    }
}

fn train_with_other_data(training: &onesum_mobile::Training) -> Result<(), String> {
    let change = generate_tensor(ELEMENT_COUNT, 10);
    (training.set_change_bytes(
        TENSOR_NAME.into(),
        DataType::Float32,
        bytemuck::cast_slice(&change),
    ))
    .map_err(|error| error.to_string())
}

impl Job {
    pub fn create() -> Self {
        Self::new(App::create_unenrolled())
    }

    /// Returns a job that has the receipt of [`ROUND`].
    pub fn create_saved() -> Self {
        let mut job = Self::create();
        job.complete_run();
        assert_eq!(job.take_events(), [build_saved_event(ROUND.0, false)]);
        job
    }

    pub fn take_events(&mut self) -> Vec<JobEvent> {
        std::mem::take(&mut self.events)
    }

    /// Completes a run whose only event is a failure, and returns the backoff.
    #[track_caller]
    fn expect_failure(&mut self, expected_cause: FailureCause, text: &str) -> Duration {
        let backoff = self.complete_run();
        let events = self.take_events();
        assert!(
            matches!(&events[..], [JobEvent::Failed { cause, reason }] if *cause == expected_cause && reason.contains(text)),
            "{events:?}"
        );
        backoff
    }

    /// Kills runs ever later, until one has written `ROUND.kind`.
    pub fn run_until_file(&mut self, kind: &str) {
        let path = self.app.build_task_path(&format!("{ROUND}.{kind}"));
        for step_count in 1.. {
            assert_eq!(self.execute_steps(step_count), None);
            if path.exists() {
                return;
            }
        }
    }

    fn decode_upload(&self) -> onesum_tensors::WeightedMean {
        let publication = self.publication.as_ref().unwrap();
        let files = onesum_client::ResultFiles {
            epochs: None,
            outcome: publication.outcome.clone().into(),
            previous_outcome: Some(publication.previous_outcome.clone().into()),
            sum: Some(publication.sum.clone().into()),
            inclusion_proof: None,
            members: None,
        };
        let result = files.verify(&self.task.trust, ROUND, None).unwrap();
        let sum = result.sum.unwrap();
        (build_schema(ELEMENT_COUNT).decode_for_model(sum.values(), None, self.model.digest()))
            .unwrap()
    }
}

#[test]
fn a_kill_after_any_step_loses_neither_the_round_nor_an_event() {
    for step_count in 1.. {
        let mut job = Job::create();
        let is_uncut = job.execute_steps(step_count).is_some();
        job.complete_run();
        job.events.dedup();
        assert_eq!(job.take_events(), [build_saved_event(ROUND.0, false)]);
        assert_eq!(job.list_round_files(), ["2.upload"]);
        // Only a kill during the training repeats it.
        assert!(job.training_count <= 2 && job.count_requests("PUT", "/reservation") <= 2);

        job.publish_round();
        job.next_round_in = Some(ROUND_DURATION);
        let is_check_uncut = job.execute_steps(step_count).is_some();
        job.complete_run();
        job.events.dedup();
        assert!(
            matches!(&job.events[..], [JobEvent::Checked { report }] if report.is_receipt_included && report.member_count == 1_000),
            "{:?}",
            job.events
        );
        assert_eq!(job.list_round_files(), [""; 0]);
        if is_uncut && is_check_uncut {
            let mean = job.decode_upload();
            let Values::Float32(values) = &mean.tensors[0].values else {
                panic!("the schema has float32");
            };
            let expected = generate_tensor(ELEMENT_COUNT, 9);
            assert!((values.iter().zip(expected)).all(|(one, other)| (one - other).abs() < 1e-4));
            assert_eq!(mean.total_weight, 100);
            break;
        }
    }
}

#[test]
fn the_upload_starts_within_the_run_and_the_next_run_follows_the_deadline() {
    let mut job = Job::create();
    job.next_round_in = Some(2 * TIME_LIMIT);
    assert!(job.complete_run() <= 2 * TIME_LIMIT - Duration::from_secs(60));
    assert_eq!(job.count_requests("PUT", "/reservation"), 0);

    job.next_round_in = None;
    let next_run_in = job.complete_run();
    let waited: Duration = job.requests.iter().map(|request| request.delay).sum();
    assert!((Duration::from_secs(60)..TIME_LIMIT).contains(&waited));
    assert!(waited + next_run_in > ROUND_DURATION);
    assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
}

#[test]
fn a_round_that_closes_before_the_upload_is_skipped_and_the_next_one_is_joined() {
    for kind in ["selection", "change", "upload"] {
        let mut job = Job::create();
        job.refuse_requests("/updates/", ErrorCode::Unavailable);
        job.run_until_file(kind);
        job.clear_fault();
        job.open_next_round();
        job.complete_run();
        assert!(matches!(job.events[0], JobEvent::Skipped { round: 2, .. }));
        // An update that was prepared belongs to its round.
        match kind {
            "upload" => assert!(matches!(
                job.events[1..],
                [JobEvent::Skipped { round: 3, .. }]
            )),
            _ => assert_eq!(job.events[1..], [build_saved_event(3, false)]),
        }
        assert_eq!(
            job.list_round_files()
                .iter()
                .find(|name| name.starts_with('2')),
            None
        );
    }
}

#[test]
fn a_pending_result_delays_no_round() {
    let mut job = Job::create_saved();
    job.open_next_round();
    job.train = train_with_other_data;
    job.complete_run();
    assert_eq!(job.events, [build_saved_event(3, false)]);
    assert_eq!(job.count_requests("GET", "/outcome"), 0);
}

#[test]
fn without_noise_a_repeated_or_weightless_change_does_not_count_towards_the_floor() {
    let train_without_data: fn(&_) -> _ = |training| {
        train_with_other_data(training)?;
        training.set_weight(0);
        Ok(())
    };
    for train in [train_model, train_without_data] {
        let mut job = Job::create_saved();
        job.open_next_round();
        job.train = train;
        // The second run does not train for that round again.
        for _ in 0..2 {
            assert!(job.complete_run() > Duration::from_secs(60));
        }
        assert!(matches!(
            job.take_events()[..],
            [JobEvent::Skipped { round: 3, .. }]
        ));
        assert_eq!((job.uploads.len(), job.training_count), (1, 2));

        job.open_next_round();
        job.train = train_with_other_data;
        job.complete_run();
        assert_eq!(job.events, [build_saved_event(4, false)]);
    }
}

#[test]
fn a_repeated_change_joins_the_round_after_an_abort() {
    let mut job = Job::create_saved();
    job.publish_round();
    let publication = job.publication.as_mut().unwrap();
    let mut outcome: Outcome = Certificate::from_bytes(&publication.outcome)
        .unwrap()
        .statement;
    outcome.verdict = Verdict::Aborted {
        reason: AbortReason::StorageLost,
        released: None,
    };
    let certificate = job.task.certify(outcome);
    publication.outcome = certificate.to_bytes();
    let announcement = announce_model(&job.task, ROUND.next(), job.model.digest());
    let mut current: CurrentRound = serde_json::from_slice(&announcement).unwrap();
    current.last_outcome = Some(encode_base64(&certificate));
    job.fault = Box::new(move |request| {
        let reply = build_reply(200, serde_json::to_vec(&current).unwrap());
        request.url.ends_with("/current").then_some(Some(reply))
    });
    job.complete_run();
    let events = job.take_events();
    assert!(
        matches!(
            events[..],
            [JobEvent::Checked { .. }, JobEvent::Saved { round: 3, .. }]
        ),
        "{events:?}"
    );
}

#[test]
fn an_outage_keeps_the_trained_change_and_the_backoff_grows_until_a_run_succeeds() {
    let mut job = Job::create();
    job.run_until_file("change");
    let training_count = job.training_count;
    job.fault = Box::new(|_| Some(None));
    let backoffs = [(); 12].map(|()| job.expect_failure(FailureCause::Unavailable, "reset"));
    assert!(backoffs[0] <= Duration::from_secs(10) && backoffs[..9].is_sorted());
    assert!((1_800..=3_600).contains(&backoffs[11].as_secs()));

    let mut job = Job::create();
    job.run_until_file("change");
    job.refuse_requests("/current", ErrorCode::Unavailable);
    job.expect_failure(FailureCause::Unavailable, "");
    job.clear_fault();
    job.complete_run();
    assert_eq!(job.take_events(), [build_saved_event(ROUND.0, false)]);
    assert_eq!(job.training_count, training_count);
    job.fault = Box::new(|_| Some(None));
    assert!(job.expect_failure(FailureCause::Unavailable, "") <= Duration::from_secs(10));
}

#[test]
fn a_silent_aggregator_costs_a_round_one_short_timeout_also_across_a_kill() {
    let mut job = Job::new(App::create());
    let mut silent_host = None;
    job.fault = Box::new(move |request| {
        (silent_host.get_or_insert(get_host(request).to_owned()) == get_host(request))
            .then_some(None)
    });
    assert_eq!(job.execute_steps(6), None);
    job.complete_run();
    assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
    assert_eq!(job.requests[0].idle_timeout, Some(Duration::from_secs(3)));
    assert_eq!(job.count_requests("GET", get_host(&job.requests[0])), 1);
    assert_eq!(job.count_requests("PUT", get_host(&job.requests[0])), 0);
}

#[test]
fn a_failed_or_misshapen_training_is_reported_and_keeps_no_file() {
    let mut job = Job::create();
    job.train = |_| Err("out of memory".into());
    job.expect_failure(FailureCause::Training, "out of memory");
    job.train = |_| Ok(());
    job.expect_failure(FailureCause::Training, "weights");
    job.train = |training| {
        training.set_metric("loss".into(), f64::NAN);
        train_model(training)
    };
    job.expect_failure(FailureCause::Training, "loss");
    assert_eq!(job.count_requests("GET", "/current"), 0);
    job.train = |training| {
        let elements = bytemuck::cast_slice(&[f32::NAN; ELEMENT_COUNT]);
        (training.set_change_bytes(TENSOR_NAME.into(), DataType::Float32, elements))
            .map_err(|error| error.to_string())
    };
    job.expect_failure(FailureCause::Training, "weights");
    assert_eq!(job.list_round_files(), [""; 0]);
    assert!(job.uploads.is_empty());
}

#[test]
fn a_spent_privacy_budget_ends_the_run_before_a_reservation_or_a_training() {
    let mut job = Job::new(create_noisy_app());
    let schema = Schema::from_json(job.config.schema_json.as_ref().unwrap()).unwrap();
    job.config.max_zcdp = Some(schema.compute_guarantee(1, 0.05).unwrap().zcdp);
    job.complete_run();
    assert!(matches!(
        job.take_events()[..],
        [JobEvent::Saved { round: 2, .. }]
    ));
    job.open_next_round();
    job.expect_failure(FailureCause::PrivacyBudget, "above its budget");
    assert_eq!(
        (
            job.training_count,
            job.count_requests("PUT", "/reservation")
        ),
        (1, 1)
    );

    job.config.max_zcdp = job.config.max_zcdp.map(|zcdp| 2.0 * zcdp);
    job.complete_run();
    assert!(matches!(
        job.events[..],
        [JobEvent::Saved {
            round: 3,
            is_repeated: true,
            ..
        }]
    ));
}

#[test]
fn a_task_needs_neither_tensors_nor_models() {
    let parameters = SchemaParameters {
        tensors: Vec::new(),
        metrics: [("loss".into(), 10.0)].into(),
        ..build_schema(1).parameters().clone()
    };
    for has_models in [true, false] {
        let schema = Schema::new(parameters.clone()).unwrap();
        let mut job = Job::new(App::create_with_schema(schema));
        job.has_models = has_models;
        job.train = |training| {
            training.set_metric("loss".into(), 2.5);
            Ok(())
        };
        job.complete_run();
        assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
        assert_eq!(
            job.count_requests("GET", "/models/"),
            usize::from(has_models)
        );
    }
}

#[test]
fn a_wrong_sum_is_reported_once_and_its_files_stay() {
    // In a small sum, a sample can consist of rows that hold only padding.
    let mut job = Job::new(App::create_with_size(60_000));
    job.train = |training| {
        let elements = bytemuck::cast_slice(&[0.5_f32; 60_000]);
        (training.set_change_bytes(TENSOR_NAME.into(), DataType::Float32, elements))
            .map_err(|error| error.to_string())
    };
    job.complete_run();
    job.events.clear();
    job.publish_round();
    let publication = job.publication.as_mut().unwrap();
    publication.forge_sum(&job.task, |values| {
        values.iter_mut().for_each(|value| *value += 1)
    });
    job.next_round_in = Some(ROUND_DURATION);
    job.complete_run();
    job.complete_run();
    let [
        JobEvent::CheckFailed {
            round: 2,
            directory,
            ..
        },
    ] = &job.events[..]
    else {
        panic!("{:?}", job.events);
    };
    assert!(fs::exists(format!("{directory}/2.fraud")).unwrap());
}

#[test]
fn an_unavailable_result_is_checked_later_and_an_expired_one_is_skipped() {
    let mut job = Job::create_saved();
    job.publish_round();
    job.next_round_in = Some(ROUND_DURATION);
    job.refuse_requests("/sum", ErrorCode::Unavailable);
    // The check-in still decides the time of the next run.
    assert!(job.expect_failure(FailureCause::Unavailable, "") > Duration::from_secs(60));
    job.refuse_requests("/sum", ErrorCode::ResultExpired);
    job.complete_run();
    assert!(matches!(
        job.events[..],
        [JobEvent::Skipped { round: 2, .. }]
    ));
    assert_eq!(job.list_round_files(), [""; 0]);
}

#[test]
fn an_expired_credential_is_renewed_once_and_a_revoked_device_stops() {
    let mut job = Job::new(App::create());
    job.refuse_requests("/reservation", ErrorCode::CredentialExpired);
    job.expect_failure(FailureCause::Enrolment, "");
    assert_eq!(job.count_requests("PUT", "/enrolments"), 1);
    job.refuse_requests("/reservation", ErrorCode::Revoked);
    job.expect_failure(FailureCause::Revoked, "");
    assert_eq!(job.training_count, 0);
}

#[test]
fn replaced_round_keys_prepare_the_stored_change_again() {
    let (mut job, mut is_first) = (Job::create(), true);
    job.fault = Box::new(move |request| {
        (request.url.contains("/updates/") && std::mem::take(&mut is_first))
            .then(|| Some(build_problem(ErrorCode::StaleRoundKeys)))
    });
    job.complete_run();
    assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
    assert_eq!(
        (job.training_count, job.count_requests("PUT", "/updates/")),
        (1, 2)
    );
}

#[test]
fn no_damaged_file_stops_the_job() {
    for kind in ["selection", "model", "change", "upload"] {
        let mut job = Job::create();
        job.refuse_requests("/updates/", ErrorCode::Unavailable);
        job.run_until_file(kind);
        job.clear_fault();
        fs::write(job.app.build_task_path(&format!("2.{kind}")), "damaged").unwrap();
        fs::write(
            job.app.build_task_path("../job-default/state.json"),
            "damaged",
        )
        .unwrap();
        job.complete_run();
        if kind == "upload" {
            job.open_next_round();
            job.train = train_with_other_data;
            job.complete_run();
        }
        assert!(
            matches!(job.events[..], [JobEvent::Saved { .. }]),
            "{kind}: {:?}",
            job.events
        );
    }
}

#[test]
fn a_job_moves_from_a_retired_task_to_its_successor() {
    let mut job = Job::create();
    let schema = build_schema(ELEMENT_COUNT);
    let [retired, successor] = [1, 2].map(|count| {
        job.app
            .create_task(count, |spec| apply_schema(spec, &schema))
    });
    let retired_directory = (job.app).build_task_path(&format!("../{}", retired.trust.task.id()));
    (job.config.task_name, job.task) = ("de".into(), retired);
    job.refuse_requests("/catalogue/", ErrorCode::UnknownTask);
    job.expect_failure(FailureCause::NoTask, "");
    job.refuse_requests("/current", ErrorCode::Unavailable);
    job.expect_failure(FailureCause::Unavailable, "");

    job.refuse_requests("/check-in", ErrorCode::TaskRetired);
    job.complete_run();
    assert!(matches!(
        job.take_events()[..],
        [
            JobEvent::Skipped { round: 2, .. },
            JobEvent::Failed {
                cause: FailureCause::NoTask,
                ..
            }
        ]
    ));
    assert!(retired_directory.exists());
    job.clear_fault();
    job.task = successor;
    job.complete_run();
    assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
    assert!(!retired_directory.exists());
}

#[test]
fn a_job_leaves_a_lost_task_with_its_pending_upload() {
    let (mut job, schema) = (Job::create(), build_schema(ELEMENT_COUNT));
    let [lost, successor] = [1, 2].map(|count| {
        job.app
            .create_task(count, |spec| apply_schema(spec, &schema))
    });
    let lost_path = lost.trust.build_base_path().unwrap();
    (job.config.task_name, job.task) = ("de".into(), lost);
    job.refuse_requests("/updates/", ErrorCode::Unavailable);
    job.expect_failure(FailureCause::Unavailable, "");

    job.task = successor;
    job.fault = Box::new(move |request| {
        (request.url.contains(&lost_path)).then(|| Some(build_problem(ErrorCode::NotFound)))
    });
    for _ in 0..2 {
        job.expect_failure(FailureCause::Unavailable, "");
    }
    job.train = train_with_other_data;
    job.complete_run();
    assert!(matches!(job.events[0], JobEvent::Skipped { round: 2, .. }));
    assert_eq!(job.events[1..], [build_saved_event(ROUND.0, false)]);
}

#[test]
fn invalid_settings_and_a_wrong_call_are_reported() {
    let mut job = Job::create();
    job.config.training_seconds = 433;
    job.expect_failure(FailureCause::Config, "at most 432");
    job.config.training_seconds = 0;
    job.config.enrolment_urls.clear();
    job.expect_failure(FailureCause::Enrolment, "enrolmentUrls");

    let job = Job::new(App::create());
    let start_run = |time_limit| {
        let config = onesum_mobile::JobConfig {
            training_seconds: 0,
            ..job.config.clone()
        };
        JobRun::new(job.app.config.directory.clone(), config, time_limit)
    };
    let expect_cause = |step, expected| {
        assert!(
            matches!(step, JobStep::Report { event: JobEvent::Failed { cause, .. } } if cause == expected)
        );
    };
    let (run, expired_run) = (start_run(TIME_LIMIT), start_run(Duration::ZERO));
    assert!(matches!(run.advance(), JobStep::Send { .. }));
    expect_cause(run.handle_attestation(None), FailureCause::Config);
    // The first run has ended, so it no longer holds the job's lock.
    expect_cause(expired_run.advance(), FailureCause::Unavailable);
}
