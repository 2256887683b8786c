//! Drives the exported API with scripted replies. The participant is reopened before every call, as
//! if the app were killed between any two.

mod check;
mod check_in;
mod confirmation;
mod download;
mod epochs;
mod false_replies;
mod job;
mod job_service;
mod model;
mod privacy;
mod setup;
#[path = "../support/mod.rs"]
mod support;
mod tasks;
mod upload;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use onesum_mobile::{
    HttpReply, HttpRequest, OnesumError, OpenRound, Participant, ParticipantConfig, Step,
};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, Entry, ModelDigest, RoundNumber, Submission};
use support::{ROUND, announce_model, build_reply, expect_request, read_submission};
use tempfile::TempDir;

const ELEMENT_COUNT: usize = 99;

/// Asserts that a result is an error of the given variant, whose message contains `$text`.
#[macro_export]
macro_rules! assert_error {
    ($result:expr, $variant:ident $(, $text:expr)?) => {
        match $result.map(drop) {
            Err(onesum_mobile::OnesumError::$variant(_message)) => {
                $(assert!(_message.contains($text), "{_message}");)?
            }
            result => panic!("expected {}, got {result:?}", stringify!($variant)),
        }
    };
}

struct App {
    directory: TempDir,
    fixture: Fixture,
    config: ParticipantConfig,
}

impl App {
    fn create_unenrolled() -> Self {
        Self::create_with_size(ELEMENT_COUNT)
    }

    fn create_with_size(element_count: usize) -> Self {
        Self::create_with_schema(support::build_schema(element_count))
    }

    fn create_with_schema(schema: onesum_tensors::Schema) -> Self {
        let directory = TempDir::new().unwrap();
        let fixture = support::create_fixture(&schema);
        let config = support::build_config(directory.path(), &fixture.trust, &schema);
        Self {
            directory,
            fixture,
            config,
        }
    }

    fn create() -> Self {
        let app = Self::create_unenrolled();
        support::enrol_participant(&app.launch(), &app.fixture);
        app.store_chain();
        app
    }

    fn store_chain(&self) {
        support::store_chain(&self.config, &self.fixture);
    }

    fn launch(&self) -> Participant {
        Participant::new(self.config.clone()).unwrap()
    }

    fn reply(&self, request: &HttpRequest, reply: HttpReply) -> Result<Step, OnesumError> {
        self.launch().handle_reply(&request.id, reply)
    }

    /// Answers `request`, and the next request at each other URL, with `code`.
    fn refuse_at_each_url(
        &self,
        request: &HttpRequest,
        code: ErrorCode,
    ) -> Result<Step, OnesumError> {
        let first_step = self.reply(request, build_problem(code));
        (1..self.config.urls.len()).fold(first_step, |step, _| {
            self.reply(&expect_request(step), build_problem(code))
        })
    }

    /// Answers `request`, and the request at another URL that confirms the refusal, with `code`.
    fn refuse_twice(&self, request: &HttpRequest, code: ErrorCode) -> Result<Step, OnesumError> {
        let second = expect_request(self.reply(request, build_problem(code)));
        assert_eq!(second.method, "GET");
        assert_ne!(get_host(&second), get_host(request));
        self.reply(&second, build_problem(code))
    }

    fn fail(&self, request: &HttpRequest) -> Result<Step, OnesumError> {
        self.launch()
            .handle_failure(&request.id, "connection reset".into())
    }

    fn find_round(&self, round: RoundNumber) -> Arc<OpenRound> {
        self.find_round_with_model(round, ModelDigest::NONE)
    }

    fn find_round_with_model(&self, round: RoundNumber, model: ModelDigest) -> Arc<OpenRound> {
        let request = expect_request::<()>(Ok(self.launch().find_round()));
        self.store_chain();
        match self.reply(
            &request,
            build_reply(200, announce_model(&self.fixture, round, model)),
        ) {
            Ok(Step::RoundFound { round }) => round,
            step => panic!("expected a round, got {step:?}"),
        }
    }

    fn prepare(&self, round: RoundNumber, update: &[i32]) -> Result<Step, OnesumError> {
        let round = self.find_round(round);
        self.launch()
            .prepare_integers(&round, bytemuck::cast_slice(update), None, None)
    }

    /// Answers an upload or a lookup in [`ROUND`] with the receipt of `entry`.
    fn grant_receipt(&self, request: &HttpRequest, entry: &Entry) -> Result<Step, OnesumError> {
        let receipt = self.fixture.sign_receipt(ROUND, entry);
        self.reply(request, build_reply(200, receipt.to_bytes()))
    }

    /// Finishes the upload that `step` starts.
    fn save_upload(&self, step: Result<Step, OnesumError>) -> Submission {
        let request = expect_request(step);
        let submission = read_submission(&request);
        assert!(matches!(
            self.grant_receipt(&request, &submission.entry),
            Ok(Step::Saved { .. })
        ));
        submission
    }

    fn build_task_path(&self, name: &str) -> std::path::PathBuf {
        let task_digest = self.fixture.trust.task.digest().to_string();
        Path::new(&self.config.directory)
            .join(task_digest)
            .join(name)
    }

    fn list_files(&self) -> Vec<String> {
        let entries = fs::read_dir(self.build_task_path("")).unwrap();
        let get_name = |entry: fs::DirEntry| entry.file_name().into_string().unwrap();
        let mut names: Vec<_> = entries.map(Result::unwrap).map(get_name).collect();
        names.sort();
        names
    }
}

fn generate_update(seed: i32) -> Vec<i32> {
    (0..=ELEMENT_COUNT as i32)
        .map(|index| seed + index)
        .collect()
}

fn build_problem(code: ErrorCode) -> HttpReply {
    encode_problem(&Problem::new(code, "the server's detail"))
}

fn encode_problem(problem: &Problem) -> HttpReply {
    build_reply(problem.status, serde_json::to_vec(problem).unwrap())
}

fn get_host(request: &HttpRequest) -> &str {
    request.url.split('/').nth(2).unwrap()
}
