//! A scripted service for whole jobs, and a driver that skips every delay.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_mobile::{
    DataType, HttpReply, HttpRequest, JobConfig, JobEvent, JobRun, JobStep, Training,
};
use onesum_protocol::api::{CheckInReply, ErrorCode, UpcomingRound, encode_base64};
use onesum_protocol::catalogue::TaskPhase;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Credential, Digest, Document, EnrolmentReply, ModelDigest, RoundNumber, SELECT_ALL_PPM,
    Submission,
};
use onesum_tensors::{ModelFile, Tensor};

use crate::support::{
    Publication, ROUND, TENSOR_NAME, announce_model, build_reply, generate_tensor, read_submission,
};
use crate::tasks::describe_task;
use crate::{App, ELEMENT_COUNT, build_problem};

pub const TIME_LIMIT: Duration = Duration::from_secs(540);
pub const ROUND_DURATION: Duration = Duration::from_secs(3_600);

/// Replaces the service's reply to a request, or makes the request fail.
type Fault = Box<dyn FnMut(&HttpRequest) -> Option<Option<HttpReply>>>;

pub struct Job {
    pub app: App,
    pub config: JobConfig,
    /// The task that the service runs.
    pub task: Fixture,
    pub open_round: RoundNumber,
    /// If set, only the next round selects the device, and opens after this time.
    pub next_round_in: Option<Duration>,
    pub model: ModelFile,
    pub has_models: bool,
    pub publication: Option<Publication>,
    pub fault: Fault,
    pub train: fn(&Training) -> Result<(), String>,
    pub uploads: BTreeMap<RoundNumber, Submission>,
    pub requests: Vec<HttpRequest>,
    pub events: Vec<JobEvent>,
    pub training_count: usize,
    elapsed: Duration,
}

impl Job {
    pub fn new(app: App) -> Self {
        let tensor = Tensor::new(
            TENSOR_NAME,
            [ELEMENT_COUNT],
            generate_tensor(ELEMENT_COUNT, 9),
        );
        Self {
            config: JobConfig {
                trust_toml: app.config.trust_toml.clone(),
                urls: app.config.urls.clone(),
                enrolment_urls: vec!["https://enrol.invalid".into()],
                task_name: "default".into(),
                download_urls: Vec::new(),
                training_seconds: 60,
                uplink_bytes_per_second: 1_250_000,
                max_zcdp: None,
                min_separation: None,
                thread_count: 1,
                schema_json: app.config.schema_json.clone(),
            },
            task: app.fixture.with_trust(app.fixture.trust.clone()),
            app,
            open_round: ROUND,
            next_round_in: None,
            model: ModelFile::from_tensors([&tensor], "settings").unwrap(),
            has_models: true,
            publication: None,
            fault: Box::new(|_| None),
            train: train_model,
            uploads: BTreeMap::new(),
            requests: Vec::new(),
            events: Vec::new(),
            training_count: 0,
            elapsed: Duration::ZERO,
        }
    }

    /// Returns the time to the next run.
    pub fn complete_run(&mut self) -> Duration {
        self.execute_steps(1_000).expect("the run ends")
    }

    /// Executes up to `step_count` steps of a new run. The run never gets the result of the last one.
    pub fn execute_steps(&mut self, step_count: usize) -> Option<Duration> {
        let directory = self.app.config.directory.clone();
        let run = JobRun::new(directory, self.config.clone(), TIME_LIMIT);
        let mut advance: Box<dyn FnOnce(&JobRun) -> JobStep> = Box::new(JobRun::advance);
        for _ in 0..step_count {
            advance = match advance(&run) {
                JobStep::Send { request } => match self.serve_request(request) {
                    Some(reply) => Box::new(|run| run.handle_reply(reply)),
                    None => Box::new(|run| run.handle_failure("connection reset".into())),
                },
                JobStep::Attest { .. } => Box::new(|run| run.handle_attestation(None)),
                JobStep::Train { training } => {
                    self.training_count += 1;
                    match (self.train)(&training) {
                        Ok(()) => Box::new(JobRun::advance),
                        Err(reason) => Box::new(|run| run.handle_failure(reason)),
                    }
                }
                JobStep::Report { event } => {
                    self.events.push(event);
                    Box::new(JobRun::advance)
                }
                JobStep::Finish { next_run_in } => return Some(next_run_in),
            };
        }
        None
    }

    /// Publishes the sum of [`ROUND`], and opens the next round.
    pub fn publish_round(&mut self) {
        let upload = &self.uploads[&ROUND];
        let submission = Submission {
            body: upload.body.clone(),
            ..*upload
        };
        self.publication = Some(Publication::new(
            &self.task,
            submission,
            self.model.digest(),
        ));
        self.open_next_round();
    }

    pub fn open_next_round(&mut self) {
        (self.open_round, self.elapsed) = (self.open_round.next(), Duration::ZERO);
    }

    pub fn count_requests(&self, method: &str, url_part: &str) -> usize {
        (self.requests.iter())
            .filter(|request| request.method == method && request.url.contains(url_part))
            .count()
    }

    /// Answers each request whose URL has `url_part` with `code`.
    pub fn refuse_requests(&mut self, url_part: &'static str, code: ErrorCode) {
        self.fault = Box::new(move |request| {
            (request.url.contains(url_part)).then(|| Some(build_problem(code)))
        });
    }

    pub fn clear_fault(&mut self) {
        self.fault = Box::new(|_| None);
    }

    pub fn list_round_files(&self) -> Vec<String> {
        let mut names = self.app.list_files();
        names.retain(|name| name.starts_with(|first: char| first.is_ascii_digit()));
        names
    }

    fn get_model_digest(&self) -> ModelDigest {
        match self.has_models {
            true => self.model.digest(),
            false => ModelDigest::NONE,
        }
    }

    fn serve_request(&mut self, request: HttpRequest) -> Option<HttpReply> {
        self.elapsed += request.delay;
        let reply = (self.fault)(&request).unwrap_or_else(|| Some(self.build_reply(&request)));
        self.requests.push(request);
        reply
    }

    fn build_reply(&mut self, request: &HttpRequest) -> HttpReply {
        let (url, task) = (&request.url, &self.task);
        let body = if url.ends_with("/enrolments") {
            let key = self.app.launch().get_public_key().unwrap().parse().unwrap();
            let credential = Credential::issue(&task.enrolment_key, key);
            let reply = EnrolmentReply {
                credential: encode_base64(&credential),
                device_id: credential.enrolment.device_id,
                expires_at: Default::default(),
            };
            serde_json::to_vec(&reply).unwrap()
        } else if url.ends_with("/epochs") {
            task.trust.task.to_chain().to_bytes()
        } else if url.contains("/catalogue/") {
            serde_json::to_vec(&describe_task(task, TaskPhase::Active)).unwrap()
        } else if !url.contains(&task.trust.build_base_path().unwrap()) {
            return build_problem(ErrorCode::TaskRetired);
        } else if url.ends_with("/check-in") {
            self.build_schedule()
        } else if url.ends_with("/reservation") || url.ends_with("/witness") {
            return build_reply(204, Vec::new());
        } else if url.contains("/models/") {
            self.model.as_bytes().to_vec()
        } else if url.ends_with("/current") {
            announce_model(task, self.open_round, self.get_model_digest())
        } else if let Some((path, _)) = url.split_once("/updates/") {
            let round = path.rsplit('/').next().unwrap().parse().unwrap();
            if request.method == "PUT" {
                assert_eq!(round, self.open_round);
                let earlier = self.uploads.insert(round, read_submission(request));
                assert!(earlier.is_none(), "round {round} has got a second body");
            }
            match self.uploads.get(&round) {
                Some(upload) => task.sign_receipt(round, &upload.entry).to_bytes(),
                None if round < self.open_round => return build_problem(ErrorCode::RoundClosed),
                None => return build_problem(ErrorCode::NoReceipt),
            }
        } else {
            return match &self.publication {
                Some(publication) => publication.serve_request(request),
                None => build_problem(ErrorCode::OutcomePending),
            };
        };
        build_reply(200, body)
    }

    pub fn build_schedule(&self) -> Vec<u8> {
        let remaining = (self.next_round_in).unwrap_or(ROUND_DURATION - self.elapsed);
        let describe_round =
            |round, opens_in: Duration, deadline_in: Duration, is_selecting| UpcomingRound {
                round,
                selection_seed: Digest::default(),
                opens_in_ms: opens_in.as_millis() as u64,
                deadline_in_ms: deadline_in.as_millis() as u64,
                max_deadline_in_ms: deadline_in.as_millis() as u64,
                selection_ppm: if is_selecting { SELECT_ALL_PPM } else { 0 },
            };
        let is_later = self.next_round_in.is_some();
        let rounds = vec![
            describe_round(self.open_round, Duration::ZERO, remaining, !is_later),
            describe_round(
                self.open_round.next(),
                remaining,
                remaining + ROUND_DURATION,
                is_later,
            ),
        ];
        let models: BTreeMap<_, ModelDigest> = (rounds
            .iter()
            .map(|one| (one.round, self.get_model_digest())))
        .collect();
        let reply = CheckInReply {
            spec_version: self.task.trust.task.spec_version(),
            needs_confirmation: false,
            task_digest: self.task.trust.task.digest(),
            has_models: self.has_models,
            round_duration_ms: ROUND_DURATION.as_millis() as u64,
            elapsed_ms: self.elapsed.as_millis() as u64,
            pending_round: ROUND.advance_by(self.publication.is_some().into()),
            models,
            rounds,
        };
        serde_json::to_vec(&reply).unwrap()
    }
}

/// The change is the model itself, in 64 bits.
pub fn train_model(training: &Training) -> Result<(), String> {
    let mut weights = vec![0_f32; ELEMENT_COUNT];
    let output = bytemuck::cast_slice_mut(&mut weights);
    (training
        .get_model()
        .unwrap()
        .copy_tensor_as_float32(TENSOR_NAME, output))
    .unwrap();
    let change = Vec::from_iter(weights.into_iter().map(f64::from));
    training.set_weight(u32::MAX);
    (training.set_change_bytes(
        TENSOR_NAME.into(),
        DataType::Float64,
        bytemuck::cast_slice(&change),
    ))
    .map_err(|error| error.to_string())
}
