//! A task without servers, and the files and processes of the Kotlin programs.

#![allow(dead_code, reason = "each test and benchmark uses a part")]

pub mod jvm;

use std::fs;
use std::path::Path;

use onesum_client::{WitnessFile, record_progress, verify_outcome};
use onesum_mobile::{HttpReply, HttpRequest, Participant, ParticipantConfig, ReplyBody, Step};
use onesum_protocol::api::{CurrentRound, ENTRY_HEADER, decode_base64, encode_base64};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Certificate, Credential, Digest, Document, Entry, Hashable, MIN_MEMBER_COUNT, MemberList,
    ModelDigest, Outcome, RoundNumber, Submission, Trust,
};
use onesum_tensors::{DataType, Schema, SchemaParameters, TensorSpec};

/// The only tensor of [`build_schema`].
pub const TENSOR_NAME: &str = "weights";

/// The round of [`Publication`]. It has a predecessor.
pub const ROUND: RoundNumber = RoundNumber(2);

/// Builds a schema whose updates have one value more than `element_count`, up to 65,000.
pub fn build_schema(element_count: usize) -> Schema {
    let parameters = SchemaParameters {
        value_bits: 24,
        max_weight: 100,
        clip: 1.0,
        clip_norm: None,
        noise_multiplier: 0.0,
        min_member_count: None,
        metrics: Default::default(),
        tensors: vec![TensorSpec::new(
            TENSOR_NAME,
            DataType::Float32,
            [element_count],
        )],
    };
    Schema::new(parameters).unwrap()
}

/// Generates a tensor within the clip that differs for each `seed`.
pub fn generate_tensor(element_count: usize, seed: u32) -> Vec<f32> {
    let compute_element = |index| (f64::from(seed) + index as f64 * 0.37).sin() as f32;
    (0..element_count).map(compute_element).collect()
}

/// Creates a task for `schema`.
pub fn create_fixture(schema: &Schema) -> Fixture {
    Fixture::with_parameters(|parameters| {
        parameters.dimension = schema.dimension() as u32;
        parameters.norm_bound = schema.select_norm_bound(None).ok().flatten();
        parameters.value_type = schema.value_type();
        parameters.schema_digest = Some(schema.digest());
    })
}

/// The same configuration that the Kotlin programs read. No request is sent to its URLs.
pub fn build_config(directory: &Path, trust: &Trust, schema: &Schema) -> ParticipantConfig {
    ParticipantConfig {
        directory: directory.join("state").to_str().unwrap().into(),
        trust_toml: trust.to_toml(),
        urls: ["a", "b", "c"]
            .map(|host| format!("https://{host}.invalid/"))
            .into(),
        schema_json: Some(schema.to_json()),
        max_failure_count: 12,
        download_urls: Vec::new(),
        thread_count: 2,
        enrolment_urls: Vec::new(),
    }
}

/// Installs a credential of the fixture's authority.
pub fn enrol_participant(participant: &Participant, fixture: &Fixture) {
    let public_key = participant.get_public_key().unwrap().parse().unwrap();
    let credential = Credential::issue(&fixture.enrolment_key, public_key);
    participant
        .install_credential(credential.to_bytes())
        .unwrap();
}

/// Gives the device of `config` the fixture's chain, as its first transfer would.
pub fn store_chain(config: &ParticipantConfig, fixture: &Fixture) {
    let file = WitnessFile(Path::new(&config.directory).join("device.json"));
    record_progress(&file, &fixture.trust.task, None).unwrap();
}

/// Checks the body and the proof of an upload to [`ROUND`], as the service does.
pub fn assert_valid_submission(fixture: &Fixture, submission: &Submission) {
    let round = fixture.derive_round(ROUND);
    let prefix = fixture.parse_prefix(&round, submission);
    let mut validator = prefix.create_validator();
    validator.update(&submission.body[round.body_offset()..]);
    assert!(validator.finalize().is_ok() && prefix.verify_proof());
}

/// Builds the body of the reply to `GET BASE/rounds/current`.
pub fn announce_round(fixture: &Fixture, round: RoundNumber) -> Vec<u8> {
    announce_model(fixture, round, ModelDigest::NONE)
}

/// [`announce_round`] for a round with a model.
pub fn announce_model(fixture: &Fixture, round: RoundNumber, model_digest: ModelDigest) -> Vec<u8> {
    let current = CurrentRound {
        confirmation_nonce: None,
        upload_group_count: None,
        policy_version: 0,
        model_digest,
        round,
        duration_ms: 180_000,
        remaining_ms: 100_000,
        last_outcome: None,
        receipt_key: fixture.receipt_key.public_key(),
        announcement: encode_base64(&fixture.announce(&fixture.derive_round(round))),
    };
    serde_json::to_vec(&current).unwrap()
}

/// Builds a reply without `Retry-After`.
pub fn build_reply(status: u16, bytes: impl Into<Vec<u8>>) -> HttpReply {
    HttpReply {
        status,
        retry_after: None,
        age: None,
        body: ReplyBody::InMemory {
            bytes: bytes.into(),
        },
    }
}

/// Panics unless `step` is a request.
#[track_caller]
pub fn expect_request<E: std::fmt::Debug>(step: Result<Step, E>) -> HttpRequest {
    match step {
        Ok(Step::Send { request }) => request,
        step => panic!("expected a request, got {step:?}"),
    }
}

/// Returns the entry of an upload or a lookup.
pub fn get_entry(request: &HttpRequest) -> Entry {
    decode_base64(&request.headers[ENTRY_HEADER]).unwrap()
}

/// Reads what an upload from offset 0 would send.
pub fn read_submission(request: &HttpRequest) -> Submission {
    Submission {
        entry: get_entry(request),
        body: fs::read(request.body_path.as_ref().unwrap()).unwrap(),
        is_clipped: false,
    }
}

/// The certified result of [`ROUND`], in which one of 1,000 members sent an update.
pub struct Publication {
    pub outcome: Vec<u8>,
    pub previous_outcome: Vec<u8>,
    pub sum: Vec<u8>,
    pub members: MemberList,
}

impl Publication {
    /// Unmasks `submission` as the service does, for a round with `model_digest`.
    pub fn new(fixture: &Fixture, submission: Submission, model_digest: ModelDigest) -> Self {
        let round = fixture.derive_round(ROUND).with_model(model_digest);
        let mut members = MemberList::default();
        members.push(submission.entry).unwrap();
        for index in 1..MIN_MEMBER_COUNT {
            members
                .push(fixture.sign_cheap_entry(&round, index.into()))
                .unwrap();
        }
        let previous = build_first_outcome(fixture);
        let (outcome, sum) =
            fixture.publish_sum(&round, previous.digest(), &members, &[submission]);
        let outcome = fixture.certify(outcome).to_bytes();
        verify_outcome(&fixture.trust.task, ROUND, &outcome).unwrap();
        Self {
            outcome,
            previous_outcome: fixture.certify(previous).to_bytes(),
            sum,
            members,
        }
    }

    /// Has the replicas certify the sum after `alter_values`.
    pub fn forge_sum(&mut self, fixture: &Fixture, alter_values: impl FnOnce(&mut [i64])) {
        let outcome = Certificate::from_bytes(&self.outcome).unwrap().statement;
        let (outcome, sum) = fixture.forge_result(&outcome, &self.sum, alter_values);
        (self.outcome, self.sum) = (fixture.certify(outcome).to_bytes(), sum);
    }

    /// Answers as an honest aggregator would.
    pub fn serve_request(&self, request: &HttpRequest) -> HttpReply {
        let path = request.url.split_once("/rounds/").unwrap().1;
        let body = match path.split_once('?').map_or(path, |(path, _)| path) {
            "1/outcome" => self.previous_outcome.clone(),
            "2/outcome" => self.outcome.clone(),
            "2/sum" if request.download_path.is_none() => {
                let bounds = request.headers["range"]
                    .strip_prefix("bytes=")
                    .unwrap()
                    .split('-');
                let bounds = Vec::from_iter(bounds.map(|bound| bound.parse::<usize>().unwrap()));
                return build_reply(206, &self.sum[bounds[0]..=bounds[1]]);
            }
            "2/sum" => self.sum.clone(),
            "2/members" => self.members.to_bytes(),
            path => {
                let device_id = path.strip_prefix("2/members/").unwrap().parse().unwrap();
                self.members.prove_inclusion(device_id).unwrap().to_bytes()
            }
        };
        build_reply(200, body)
    }
}

/// Aborts round 1, which had no members.
pub fn build_first_outcome(fixture: &Fixture) -> Outcome {
    let round = fixture.derive_round(RoundNumber::FIRST);
    fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default())
}
