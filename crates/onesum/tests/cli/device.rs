//! The device's, the trainer's and the auditor's commands against a running cluster.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;

use onesum_client::{MemoryDevice, PreparedUpload, SubmitOptions, Update, npy};
use onesum_cluster::{Enroller, Role};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::{Fault, prepare_faulty_submission};
use onesum_protocol::{Device, Digest, Document, MIN_MEMBER_COUNT, ModelDigest, RoundNumber};
use onesum_tensors::{Model, Schema, Tensor, Values, bf16, format_safetensors, parse_safetensors};
use onesum_testing::extract_fixture;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use url::Url;

use crate::support::{ChildGuard, Supervisor, Workspace, list_files};

const DIMENSION: usize = 100;
const CONFIG_ARGUMENT: &str = "--config task/aggregator-0/config.toml";

/// A running deployment with the device file `device.json`.
struct Service {
    _supervisor: Supervisor,
    workspace: Workspace,
    urls: Vec<Url>,
    /// `--trust` and every `--url`.
    client_arguments: String,
}

impl Service {
    fn start(init_options: &str) -> Self {
        let workspace = Workspace::with_deployment(init_options);
        workspace.expect_success("enroll task --count 1 --output devices");
        fs::rename(
            &list_files(&workspace.resolve("devices"))[0],
            workspace.resolve("device.json"),
        )
        .unwrap();
        let mut supervisor = workspace.start_supervisor("task");
        let aggregators = supervisor
            .wait_until_ready()
            .into_iter()
            .filter(|process| process.role == Role::Aggregator);
        let urls: Vec<Url> = aggregators
            .map(|process| process.url.parse().unwrap())
            .collect();
        let url_arguments: String = urls.iter().map(|url| format!(" --url {url}")).collect();
        Self {
            _supervisor: supervisor,
            workspace,
            urls,
            client_arguments: format!("--trust task/trust.toml{url_arguments}"),
        }
    }

    fn run_for_json(&self, command: &str) -> Value {
        serde_json::from_str(
            &self
                .workspace
                .expect_success(&format!("{command} --json {}", self.client_arguments)),
        )
        .unwrap()
    }

    fn expect_failure(&self, command: &str, expected_code: i32, expected_message: &str) {
        self.workspace.expect_failure(
            &format!("{command} {}", self.client_arguments),
            expected_code,
            expected_message,
        );
    }

    fn enroll_devices(&self, count: u32) -> Vec<Device> {
        let enroller = Enroller::open(&self.workspace.resolve("task")).unwrap();
        (0..count).map(|_| enroller.enroll_device()).collect()
    }

    fn close_round(&self, round: u64) {
        self.workspace
            .expect_success(&format!("close {round} {CONFIG_ARGUMENT}"));
    }

    /// Closes `round`, and returns its summary and its sum.
    fn publish_round(&self, round: u64) -> (Value, Vec<i64>) {
        self.close_round(round);
        let summary = self.run_for_json(&format!("result {round} --output bundle --wait"));
        let sum = npy::read_sum(&self.workspace.resolve("bundle/sum.npy"), DIMENSION);
        (summary, sum.unwrap())
    }

    /// Writes an update that repeats `value`, and returns the command that submits it.
    fn build_submit_command(&self, value: i64, receipt: &str) -> String {
        self.workspace.write_file(
            &format!("update{value}.npy"),
            npy::encode_sum(&[value; DIMENSION]),
        );
        format!("submit update{value}.npy --device device.json --receipt {receipt}")
    }

    /// Submits `[value; DIMENSION]` from each device, through the library.
    fn submit_cohort(&self, devices: &[Device], round: u64, value: i32, model: ModelDigest) {
        self.submit_updates(devices, round, model, |_| [value; DIMENSION]);
    }

    fn submit_updates<U: Update + Send + 'static>(
        &self,
        devices: &[Device],
        round: u64,
        model: ModelDigest,
        build_update: impl Fn(&Device) -> U,
    ) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = self.workspace.build_client(self.urls.clone());
            let options = SubmitOptions {
                round: Some(RoundNumber(round)),
                model,
                ..SubmitOptions::default()
            };
            // Each batch stays well within the usual limit of 1,024 file descriptors.
            for batch in devices.chunks(200) {
                let mut submissions = JoinSet::new();
                for device in batch {
                    let (client, options) = (client.clone(), options.clone());
                    let store = Arc::new(MemoryDevice::new(device.clone()));
                    let update = build_update(device);
                    submissions.spawn(async move {
                        client.submit(store, update, &options).await.unwrap()
                    });
                }
                submissions.join_all().await;
            }
        });
    }

    /// Uploads a body in which `device` flipped a bit before it signed, and returns the refusal.
    fn submit_faulty_update(&self, device: &Device) -> Option<ErrorCode> {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = self.workspace.build_client(self.urls.clone());
            let round = client.fetch_open_round().await.unwrap().round;
            let submission = prepare_faulty_submission(
                &round,
                device,
                &[1; DIMENSION],
                &[0; 32],
                Fault::FlippedBit,
            );
            let upload = PreparedUpload::from_submission(&round, submission.unwrap());
            client.upload(&upload).await.unwrap_err().code()
        })
    }
}

#[test]
fn a_published_round_and_an_aborted_one_are_verified_and_audited() {
    let service = Service::start("--round-seconds 3600 --tls");
    let workspace = &service.workspace;
    let cohort = service.enroll_devices(MIN_MEMBER_COUNT - 1);
    let submit_first = service.build_submit_command(-7, "first.receipt");
    assert_eq!(service.run_for_json(&submit_first)["round"], 1);
    service.submit_cohort(&cohort, 1, i32::MAX, ModelDigest::NONE);
    service.close_round(1);
    service.submit_cohort(&cohort, 2, 1, ModelDigest::NONE);
    service.close_round(2);

    // The update of round 1 stays out of round 2, but its receipt is recovered.
    let receipt = fs::read(workspace.resolve("first.receipt")).unwrap();
    fs::remove_file(workspace.resolve("first.receipt")).unwrap();
    service.expect_failure(&submit_first, 1, "already saved in round 1");
    assert_eq!(
        fs::read(workspace.resolve("first.receipt")).unwrap(),
        receipt
    );
    assert_eq!(
        service.run_for_json(&format!("{submit_first} --round 1"))["round"],
        1
    );

    let published =
        service.run_for_json("result 1 --output published --wait --receipt first.receipt");
    assert_eq!(
        [
            &published["outcome"],
            &published["member_count"],
            &published["receipt_included"]
        ],
        [&json!("published"), &json!(1_000), &json!(true)]
    );
    let sum = npy::read_sum(&workspace.resolve("published/sum.npy"), DIMENSION).unwrap();
    assert_eq!(sum, [999 * i64::from(i32::MAX) - 7; DIMENSION]);
    check_offline_verification(workspace, &sum);
    let report = service.run_for_json("check 1 --receipt first.receipt --device device.json");
    assert_eq!(
        [
            &report["outcome_digest"],
            &report["receipt_included"],
            &report["audited"]
        ],
        [&published["outcome_digest"], &json!(true), &json!(false)]
    );
    assert_ne!(report["checked_rows"], json!([]));
    assert!((1_000..30_000).contains(&report["downloaded_bytes"].as_u64().unwrap()));
    service.expect_failure("check 2 --wait --device device.json", 3, "");
    service.expect_failure("check 3 --device device.json", 1, "add --wait");

    service.expect_failure(
        "result 2 --output aborted --wait --receipt first.receipt",
        1,
        "the receipt is for round 1",
    );
    service.expect_failure("result 2 --output aborted --wait", 3, "");
    workspace.expect_failure("verify aborted --trust task/trust.toml", 3, "");
    assert!(!workspace.resolve("aborted/sum.npy").exists());

    assert_eq!(
        workspace.expect_success(&format!("audit --to 2 {}", service.client_arguments)),
        "round 1: published, 1000 members; verified\n\
         round 2: aborted (too few members), 999 members; verified\n"
    );
}

fn check_offline_verification(workspace: &Workspace, sum: &[i64]) {
    let verify = "verify published --trust task/trust.toml --receipt first.receipt";
    let expect_rejection = |path: &str, contents: &[u8], expected_message: &str| {
        let original = fs::read(workspace.resolve(path)).unwrap();
        workspace.write_file(path, contents);
        workspace.expect_failure(verify, 1, expected_message);
        workspace.write_file(path, original);
    };
    expect_rejection(
        "published/sum.npy",
        &npy::encode_sum(&[sum[0] + 1; DIMENSION]),
        "sum.npy differs",
    );
    expect_rejection(
        "published/bundle.json",
        br#"{"version": 3, "round": 2}"#,
        "round 2",
    );
    for (path, expected_message) in [
        ("published/members.bin", "the member list differs"),
        ("published/result.bin", "the sum differs"),
        ("published/outcome.bin", "is invalid"),
        ("first.receipt", "not authentic"),
    ] {
        let mut contents = fs::read(workspace.resolve(path)).unwrap();
        *contents.last_mut().unwrap() ^= 1;
        expect_rejection(path, &contents, expected_message);
    }

    let key_file = list_files(&workspace.resolve("task"))
        .into_iter()
        .find(|path| path.ends_with("receipt.key"));
    let receipt_key =
        onesum_protocol::SigningKey::from_file_bytes(&fs::read(key_file.unwrap()).unwrap())
            .unwrap();
    let mut statement = onesum_client::read_receipt_file(workspace.resolve("first.receipt"))
        .unwrap()
        .statement;
    statement.entry_digest = Digest::default();
    expect_rejection(
        "first.receipt",
        &onesum_protocol::Receipt::sign(statement, &receipt_key).to_bytes(),
        "omits the receipted update",
    );
    assert!(
        workspace
            .expect_success(verify)
            .contains("with the receipted update")
    );
}

#[test]
fn a_device_that_becomes_faulty_is_refused_and_no_new_device_is_blamed() {
    let service = Service::start("--round-seconds 3600");
    let workspace = &service.workspace;
    let devices = service.enroll_devices(MIN_MEMBER_COUNT + 1);
    let (faulty, old_cohort, new_cohort) =
        (&devices[0], &devices[..devices.len() - 1], &devices[1..]);
    service.submit_cohort(old_cohort, 1, 1, ModelDigest::NONE);
    service.publish_round(1);
    assert_eq!(service.run_for_json("suspects")["suspect_count"], 0);

    service.submit_cohort(new_cohort, 2, 2, ModelDigest::NONE);
    assert_eq!(
        service.submit_faulty_update(faulty),
        Some(ErrorCode::InvalidUpload)
    );
    assert_eq!(service.publish_round(2).1, [2_000; DIMENSION]);
    assert_eq!(service.run_for_json("suspects --to 1")["suspect_count"], 0);

    service.submit_cohort(old_cohort, 3, 3, ModelDigest::NONE);
    service.publish_round(3);
    for (options, expected) in [("", json!(3)), ("--ignore-published", json!(null))] {
        let suspect = &service.run_for_json(&format!("suspects {options}"))["suspects"][0];
        assert_eq!(suspect["last_refused_round"], 2);
        assert_eq!(suspect["later_published_round"], expected);
    }

    let mut suspects =
        workspace.build_command(&format!("suspects --isolated {}", service.client_arguments));
    let mut suspects = ChildGuard(suspects.stdout(Stdio::piped()).spawn().unwrap());
    let mut revoke = workspace.build_command(&format!("revoke --file - {CONFIG_ARGUMENT}"));
    revoke.stdin(suspects.0.stdout.take().unwrap());
    assert_eq!(revoke.output().unwrap().stdout, b"devices revoked: 1\n");
    assert_eq!(
        workspace.expect_success(&format!("revoke --list {CONFIG_ARGUMENT}")),
        format!("{}\n", faulty.id())
    );
}

#[test]
fn a_round_admits_and_certifies_only_its_assigned_model() {
    let service = Service::start("--round-seconds 3600 --models");
    let workspace = &service.workspace;
    workspace.write_file("model.bin", "weights");
    workspace.write_file("other.bin", "other weights");
    let model = ModelDigest::hash_model(b"weights");
    let format_assignment =
        |file, key| format!("set-model {file} --round 1 --trainer-key task/authority/{key}.key");
    service.expect_failure(
        &format_assignment("model.bin", "receipt"),
        1,
        "trainer_keys",
    );
    service.expect_failure(&format_assignment("absent.bin", "trainer"), 1, "absent.bin");
    for _ in 0..2 {
        let assignment = service.run_for_json(&format_assignment("model.bin", "trainer"));
        assert_eq!(assignment, json!({"round": 1, "model_digest": model}));
    }
    service.expect_failure(&format_assignment("other.bin", "trainer"), 1, "model");

    let submit = service.build_submit_command(5, "receipt");
    service.expect_failure(
        &submit,
        1,
        "the task has models, but this update names none",
    );
    let expected = format!("round 1 expects model {model}");
    service.expect_failure(&format!("{submit} --model other.bin"), 1, &expected);
    let device: Value = serde_json::from_str(&workspace.read_text("device.json")).unwrap();
    assert_eq!(device["history"], json!([]));
    assert_eq!(
        service.run_for_json(&format!("{submit} --model model.bin"))["clipped"],
        false
    );

    service.submit_cohort(&service.enroll_devices(MIN_MEMBER_COUNT - 1), 1, 1, model);
    let (summary, sum) = service.publish_round(1);
    assert_eq!(summary["model_digest"], json!(model));
    assert_eq!(sum, [1_004; DIMENSION]);
    let line = workspace.expect_success("verify bundle --trust task/trust.toml --receipt receipt");
    assert!(line.ends_with(&format!("; model {model}\n")), "{line}");
}

#[test]
fn an_update_over_the_norm_bound_is_saved_and_reported_as_clipped() {
    let service = Service::start("--round-seconds 3600 --norm-bound 100000");
    let submit = service.build_submit_command(1_000_000, "receipt");
    assert_eq!(service.run_for_json(&submit)["clipped"], true);
    let command = format!("{submit} {}", service.client_arguments);
    let line = service.workspace.expect_success(&command);
    assert!(line.starts_with("saved in round 1, clipped"), "{line}");
}

#[test]
fn a_version_1_trust_file_works_only_offline() {
    let workspace = Workspace::new();
    extract_fixture("v1/local", &workspace.resolve(""));
    workspace
        .expect_success("verify bundle --trust task/trust.toml --receipt receipts/1-0.receipt");
    let port = workspace.get_base_port();
    for command in [
        "submit updates/3-0.npy --device devices/unused.json --receipt receipt",
        "result 1 --output result",
        "audit",
        "suspects",
        "status",
    ] {
        let command = format!("{command} --trust task/trust.toml --url http://127.0.0.1:{port}");
        workspace.expect_failure(&command, 1, "use the new trust file");
    }
}

#[test]
fn submit_is_repeatable_and_refuses_bad_input_without_a_change() {
    let service = Service::start("--round-seconds 3600");
    let workspace = &service.workspace;
    let unused_device = workspace.read_text("device.json");
    workspace.write_file("short.npy", npy::encode_sum(&[1; 99]));
    service.expect_failure(
        "submit short.npy --device device.json --receipt r",
        1,
        "it has 99 values",
    );
    service.expect_failure(
        &service.build_submit_command(1 << 31, "r"),
        1,
        "outside the task's range",
    );
    service.expect_failure(
        &service.build_submit_command(1, "device.json"),
        1,
        "is not a receipt",
    );
    service.expect_failure(
        &service.build_submit_command(1, "r --url localhost"),
        2,
        "starts with http://",
    );
    service.expect_failure("result 0 --output bundle", 2, "counting from 1");
    service.expect_failure("result 1 --output bundle", 1, "add --wait");
    service.expect_failure("result 1 --output task", 1, "choose another path");
    service.expect_failure("audit", 1, "round 1 has no outcome yet");
    assert_eq!(workspace.read_text("device.json"), unused_device);

    let build_submit = |index| {
        let command = service.build_submit_command(1, &format!("receipts/{index}"));
        workspace.build_command(&format!("{command} {}", service.client_arguments))
    };
    let commands: Vec<_> = (0..4).map(build_submit).collect();
    let children: Vec<_> = commands
        .into_iter()
        .map(|mut command| ChildGuard(command.stdout(Stdio::null()).spawn().unwrap()))
        .collect();
    for mut child in children {
        assert!(child.0.wait().unwrap().success());
    }
    let mut receipts: Vec<_> = list_files(&workspace.resolve("receipts"))
        .iter()
        .map(|path| fs::read(path).unwrap())
        .collect();
    receipts.dedup();
    assert_eq!(receipts.len(), 1);

    service.expect_failure(
        &service.build_submit_command(2, "second.receipt"),
        1,
        "this update was not saved",
    );
    assert!(!workspace.resolve("second.receipt").exists());
    assert_eq!(
        service.run_for_json("status")["open_round"]["member_count"],
        1
    );
    assert!(
        workspace
            .expect_success(&format!("status --url {}", service.urls[0]))
            .contains("open, 1 members")
    );
}

#[test]
fn a_url_with_the_wrong_scheme_is_explained() {
    for (init_options, wrong_scheme, expected) in [
        ("", "https", "try an http:// URL"),
        ("--tls", "http", "try an https:// URL"),
    ] {
        let service = Service::start(init_options);
        let mut url = service.urls[0].clone();
        url.set_scheme(wrong_scheme).unwrap();
        service
            .workspace
            .expect_failure(&format!("status --url {url}"), 1, expected);
    }
}

#[test]
fn safetensors_files_go_through_a_round_with_noise_and_metrics() {
    let author = Workspace::new();
    let write_tensors = |workspace: &Workspace, path, value: f32| {
        let tensors = [Tensor::new("w", [2, 5], vec![bf16::from_f32(value); 10])];
        workspace.write_file(path, format_safetensors(&tensors).unwrap());
    };
    write_tensors(&author, "model.safetensors", 0.0);
    let text = author.expect_success(
        "schema model.safetensors --clip-norm 1 --noise-multiplier 0.5 --metric loss=4",
    );
    author.write_file("schema.json", &text);
    let guarantee = author.expect_success("privacy schema.json --rounds 1 --json");
    let zcdp = serde_json::from_str::<Value>(&guarantee).unwrap()["zcdp"]
        .as_f64()
        .unwrap();
    assert!((2.1..2.2).contains(&zcdp), "{zcdp}");

    let schema_option = format!("--schema {}", author.resolve("schema.json").display());
    let service = Service::start(&format!("{schema_option} --no-models --round-seconds 3600"));
    let submit = "submit update.safetensors --device device.json --receipt receipt";
    let options = format!("{schema_option} --metric loss=3");
    write_tensors(&service.workspace, "update.safetensors", f32::NAN);
    service.expect_failure(submit, 1, r#"expected ["loss"]"#);
    service.expect_failure(
        &format!("{submit} {schema_option}"),
        1,
        r#"expected ["loss"]"#,
    );
    let report = service.run_for_json(&format!("{submit} {options} --privacy-budget 3"));
    assert!(report["invalid_reason"].as_str().unwrap().contains("NaN"));

    let schema = Schema::from_json(&text).unwrap();
    let tensors = [Tensor::new("w", [2, 5], vec![bf16::from_f32(0.25); 10])];
    let metrics = [("loss".into(), 3.0)].into();
    let devices = service.enroll_devices(MIN_MEMBER_COUNT);
    service.submit_updates(&devices, 1, ModelDigest::NONE, |device| {
        (schema.encode_with_metrics(&tensors, &metrics, 1, device.signing_key(), Model::None))
            .unwrap()
    });
    service.close_round(1);
    let fetch_mean = format!("result 1 --output bundle --wait {schema_option} --mean");
    service.expect_failure(
        &format!("{fetch_mean} device.json"),
        1,
        "choose another path",
    );
    service.run_for_json(&format!("{fetch_mean} mean.safetensors"));
    let summary = service.run_for_json(&format!("{fetch_mean} mean.safetensors"));
    // Each tolerance is at least six standard deviations.
    assert!((summary["metrics"]["loss"].as_f64().unwrap() - 3.0).abs() < 0.13);
    let file = fs::read(service.workspace.resolve("mean.safetensors")).unwrap();
    let mean = parse_safetensors(&file).unwrap()[0].to_tensor().unwrap();
    let Values::Float32(values) = &mean.values else {
        panic!("{mean:?}");
    };
    assert!(values.iter().all(|value| (value - 0.25).abs() < 0.01));

    write_tensors(&service.workspace, "update.safetensors", 0.1);
    service.expect_failure(&format!("{submit} {options}"), 1, "above its budget of 3");

    let submit = format!("{submit} {options} --privacy-budget 100");
    let report = service.run_for_json(&format!("{submit} --weight {}", 1_u64 << 32));
    assert_eq!(report["repeated"], false);
    service.close_round(2);
    let report = service.run_for_json(&format!("{submit} --round 3"));
    assert_eq!(
        (&report["round"], &report["repeated"]),
        (&json!(3), &json!(true))
    );

    let [path, copy] = ["device.json", "copy.json"].map(|name| service.workspace.resolve(name));
    fs::copy(&path, &copy).unwrap();
    fs::rename(copy, path).unwrap();
    service.close_round(3);
    let submit = format!("{submit} --round 4");
    service.expect_failure(&submit, 1, "train a new update");
    write_tensors(&service.workspace, "update.safetensors", 0.2);
    // The kernel's file times can lag behind the clock.
    let file = fs::File::open(service.workspace.resolve("update.safetensors")).unwrap();
    file.set_modified(std::time::SystemTime::now()).unwrap();
    service.expect_failure(&submit, 1, "--renew-privacy-budget");
    let report = service.run_for_json(&format!("{submit} --renew-privacy-budget"));
    assert_eq!(report["repeated"], false);
}
