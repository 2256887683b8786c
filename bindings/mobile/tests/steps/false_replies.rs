//! An unsigned reply may delay a job. It never fails a check, deletes a receipt or outlasts its server.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use onesum_mobile::{HttpReply, JobEvent};
use onesum_protocol::api::{CheckInReply, ErrorCode};
use onesum_protocol::catalogue::TaskPhase;
use onesum_protocol::testing::Fixture;
use strum::VariantArray;

use crate::job::build_saved_event;
use crate::job_service::{Job, ROUND_DURATION};
use crate::support::{ROUND, build_reply, build_schema, expect_request};
use crate::tasks::{apply_schema, describe_task};
use crate::{App, ELEMENT_COUNT, build_problem, get_host};

fn encode_entry(task: &Fixture) -> HttpReply {
    build_reply(
        200,
        serde_json::to_vec(&describe_task(task, TaskPhase::Active)).unwrap(),
    )
}

impl Job {
    fn create_task(&self, created_task_count: u64) -> Fixture {
        let schema = build_schema(ELEMENT_COUNT);
        (self.app).create_task(created_task_count, |spec| apply_schema(spec, &schema))
    }

    fn create_named() -> Self {
        let mut job = Self::create();
        (job.config.task_name, job.task) = ("de".into(), job.create_task(1));
        job
    }

    /// Makes the next run look the task's name up again.
    fn fail_three_runs(&mut self) {
        self.fault = Box::new(|_| Some(None));
        for _ in 0..3 {
            self.complete_run();
        }
        self.events.clear();
        self.clear_fault();
    }

    fn list_checked_rounds(&self) -> Vec<u64> {
        let get_round = |event: &JobEvent| match event {
            JobEvent::Checked { report } if report.is_receipt_included => Some(report.round),
            _ => None,
        };
        self.events.iter().filter_map(get_round).collect()
    }

    /// Has the aggregator that gets the request with `index` give `reply` to that request and to each later one.
    /// Returns the count of requests.
    fn replace_replies(&mut self, index: usize, reply: Option<HttpReply>) -> Rc<Cell<usize>> {
        let (request_count, mut false_host) = (Rc::new(Cell::new(0)), None);
        let counter = Rc::clone(&request_count);
        self.fault = Box::new(move |request| {
            if counter.replace(counter.get() + 1) == index {
                false_host = Some(get_host(request).to_owned());
            }
            (false_host.as_deref() == Some(get_host(request))).then(|| reply.clone())
        });
        request_count
    }
}

/// Each error code, and silence.
fn list_false_replies() -> impl Iterator<Item = Option<HttpReply>> {
    (ErrorCode::VARIANTS
        .iter()
        .map(|&code| Some(build_problem(code))))
    .chain([None])
}

#[test]
fn a_job_saves_its_update_whichever_reply_one_aggregator_replaces() {
    // A refused reservation only moves the device to a later round, and the scripted service offers none.
    let refused_reservation = Some(build_problem(ErrorCode::ReservationRefused));
    for reply in list_false_replies().filter(|reply| *reply != refused_reservation) {
        for index in 0.. {
            let mut job = Job::new(App::create());
            (job.config.task_name, job.task) = ("de".into(), job.create_task(1));
            let request_count = job.replace_replies(index, reply.clone());
            job.complete_run();
            assert_eq!(
                job.events,
                [build_saved_event(ROUND.0, false)],
                "{index}: {reply:?}"
            );
            if request_count.get() <= index {
                break;
            }
        }
    }
}

#[test]
fn a_job_checks_its_round_whichever_reply_one_aggregator_replaces() {
    let mut job = Job::create_saved();
    job.publish_round();
    job.next_round_in = Some(ROUND_DURATION);
    let record_path = job.app.build_task_path("2.upload");
    let record = std::fs::read(&record_path).unwrap();
    for reply in list_false_replies() {
        for index in 0.. {
            std::fs::write(&record_path, &record).unwrap();
            let request_count = job.replace_replies(index, reply.clone());
            job.complete_run();
            assert_eq!(job.list_checked_rounds(), [ROUND.0], "{index}: {reply:?}");
            assert_eq!(job.take_events().len(), 1, "{index}: {reply:?}");
            if request_count.get() <= index {
                break;
            }
        }
    }
}

#[test]
fn no_denial_of_a_receipt_s_round_deletes_the_receipt() {
    let mut job = Job::create_saved();
    job.publish_round();
    job.next_round_in = Some(ROUND_DURATION);
    for (url_part, code) in [
        ("/2/outcome", ErrorCode::TaskRetired),
        ("/2/outcome", ErrorCode::UnknownTask),
        ("/1/outcome", ErrorCode::OutcomePending),
    ] {
        job.refuse_requests(url_part, code);
        job.complete_run();
        assert!(
            matches!(job.take_events()[..], [JobEvent::Failed { .. }]),
            "{code:?}"
        );
    }
    job.clear_fault();
    job.complete_run();
    assert_eq!(job.list_checked_rounds(), [ROUND.0]);
}

#[test]
fn an_old_entry_between_a_download_and_its_check_is_no_verdict() {
    // The second entry is not older, but false.
    for false_increment in [None, Some(2)] {
        let mut job = Job::create_named();
        let reshape =
            |task: &Fixture, increment| task.reshape_task(1, |spec| spec.max_clients += increment);
        let entry = match false_increment {
            None => encode_entry(&job.task),
            Some(increment) => encode_entry(&reshape(&job.task, increment)),
        };
        job.task = reshape(&job.task, 1);
        job.complete_run();
        job.publish_round();
        job.next_round_in = Some(ROUND_DURATION);
        job.refuse_requests("/sum", ErrorCode::Unavailable);
        job.complete_run();

        let request = expect_request(job.app.launch().find_task("de".into()));
        job.app.reply(&request, entry).unwrap();
        job.events.clear();
        job.refuse_requests("/check-in", ErrorCode::TaskRetired);
        job.complete_run();
        assert_eq!(job.list_checked_rounds(), [ROUND.0], "{:?}", job.events);
    }
}

#[test]
fn a_selection_that_a_check_in_invented_is_skipped() {
    let mut job = Job::new(App::create());
    job.has_models = false;
    job.train = |training| {
        let elements = bytemuck::cast_slice(&[0.5_f32; ELEMENT_COUNT]);
        let data_type = onesum_mobile::DataType::Float32;
        (training.set_change_bytes(crate::support::TENSOR_NAME.into(), data_type, elements))
            .map_err(|error| error.to_string())
    };
    let mut reply: CheckInReply = serde_json::from_slice(&job.build_schedule()).unwrap();
    (reply.rounds.iter_mut()).for_each(|one| one.round = one.round.advance_by(1 << 50));
    let mut false_reply = Some(build_reply(200, serde_json::to_vec(&reply).unwrap()));
    job.fault = Box::new(move |_| false_reply.take().map(Some));
    job.complete_run();
    job.complete_run();
    assert!(
        matches!(
            job.events[..],
            [JobEvent::Skipped { .. }, JobEvent::Saved { round: 2, .. }]
        ),
        "{:?}",
        job.events
    );
}

#[test]
fn a_job_drops_a_spec_that_the_service_lacks() {
    // A recovery has dropped the reshape, or it has since been repeated with another shape.
    for is_repeated in [false, true] {
        let mut job = Job::create();
        let dropped = (job.task).reshape_task(1, |spec| apply_schema(spec, &build_schema(7)));
        let request = expect_request(job.app.launch().find_task("default".into()));
        job.app.reply(&request, encode_entry(&dropped)).unwrap();
        if is_repeated {
            job.task = job.task.reshape_task(1, |spec| spec.max_clients += 1);
        }
        job.refuse_requests("/schemas/", ErrorCode::NotFound);
        for _ in 0..if is_repeated { 4 } else { 1 } {
            job.complete_run();
        }
        assert_eq!(job.events.last(), Some(&build_saved_event(ROUND.0, false)));
    }
}

#[test]
fn a_receipt_is_checked_after_another_task_has_taken_the_name() {
    let mut job = Job::create_named();
    job.complete_run();
    job.publish_round();
    job.fail_three_runs();
    let former_directory = (job.app).build_task_path(&format!("../{}", job.task.trust.task.id()));
    let (former_path, publication) = (
        job.task.trust.build_base_path().unwrap(),
        job.publication.take().unwrap(),
    );
    (job.task, job.next_round_in) = (job.create_task(2), Some(ROUND_DURATION));

    // An outage of the former task only defers its check.
    job.refuse_requests("/outcome", ErrorCode::Unavailable);
    job.complete_run();
    assert!(matches!(job.take_events()[..], [JobEvent::Failed { .. }]));
    job.fault = Box::new(move |request| {
        let is_former = request.url.contains(&former_path) && request.url.contains("/rounds/");
        is_former.then(|| Some(publication.serve_request(request)))
    });
    job.complete_run();
    assert_eq!(job.list_checked_rounds(), [ROUND.0]);
    assert!(!former_directory.exists());
}

#[test]
fn a_failing_cache_costs_a_run_one_short_timeout() {
    let mut job = Job::new(App::create());
    job.config.download_urls = vec!["https://cache.invalid".into()];
    job.run_until_file("change");
    job.fault = Box::new(|request| (get_host(request) == "cache.invalid").then_some(None));
    job.requests.clear();
    job.complete_run();
    assert_eq!(job.events, [build_saved_event(ROUND.0, false)]);
    assert_eq!(job.count_requests("GET", "cache.invalid"), 1);
    assert_eq!(job.requests[0].idle_timeout, Some(Duration::from_secs(3)));
}
