//! The samples of `docs/mobile.md` run their jobs against a real cluster.

use std::fs;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use onesum_client::{Client, DeviceFile, DeviceStore, MemoryDevice, SubmitOptions, Wait};
use onesum_cluster::{Cluster, Deployment, Enroller, InitOptions};
use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber};
use onesum_tensors::{DataType, Model, ModelFile, Schema, Tensor, Values};
use onesum_testing::wait_until;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::job_phone::{JobPhone, Platform, get_enrolment_url};
use crate::support::jvm::{Jvm, build_target_path};
use crate::support::{TENSOR_NAME, build_schema, generate_tensor};

const ELEMENT_COUNT: usize = 300;
const RESHAPED_ELEMENT_COUNT: usize = 500;

const MAX_ROUND_SECONDS: u32 = 1_000;

/// What the samples set.
const SAMPLE_WEIGHT: u64 = 20;
const SAMPLE_DECAY: f32 = -0.1;

/// A cluster whose short rounds are extended until the test closes them.
struct Service {
    cluster: Cluster,
    client: Client,
    task_name: &'static str,
    runtime: Runtime,
    directory: TempDir,
}

impl Service {
    fn start(task_name: &'static str) -> Self {
        let (directory, schema) = (TempDir::new().unwrap(), build_schema(ELEMENT_COUNT));
        let options = InitOptions {
            dimension: schema.dimension() as u32,
            norm_bound: schema.select_norm_bound(None).unwrap(),
            value_type: schema.value_type(),
            schema_digest: Some(schema.digest()),
            schema_json: schema.to_trust_entry(),
            round_seconds: 2,
            max_round_seconds: Some(MAX_ROUND_SECONDS),
            has_enrolment_server: true,
            ..InitOptions::default()
        };
        let program = build_target_path("debug/onesum");
        let cluster = Cluster::create(&directory.path().join("task"), &program, options).unwrap();
        let client = Client::new(cluster.get_trust().clone(), cluster.get_aggregator_urls());
        let mut service = Self {
            client: client.unwrap(),
            runtime: Runtime::new().unwrap(),
            cluster,
            task_name,
            directory,
        };
        service.start_nodes();
        if task_name != "default" {
            let create = format!("create --max-round-seconds {MAX_ROUND_SECONDS}");
            service.run_schema_command(&create, ELEMENT_COUNT);
            let client = service.client.for_task(task_name);
            service.client = service.runtime.block_on(client).unwrap();
        }
        service
    }

    fn start_nodes(&mut self) {
        self.cluster.start_all().unwrap();
        let ready = self.cluster.wait_until_ready(Duration::from_secs(120));
        self.runtime.block_on(ready).unwrap();
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = Command::new(build_target_path("debug/onesum"));
        command.args(arguments.split(' '));
        command.current_dir(&self.directory).spawn().unwrap()
    }

    fn run_command(&self, arguments: &str) {
        assert!(self.spawn_command(arguments).wait().unwrap().success());
    }

    fn run_schema_command(&self, verb_and_options: &str, element_count: usize) {
        let path = self.directory.path().join("schema.json");
        fs::write(path, build_schema(element_count).to_json()).unwrap();
        let name = self.task_name;
        self.run_command(&format!(
            "task {verb_and_options} task {name} --schema schema.json"
        ));
    }

    /// Each round has another model, which has the round's shape, and 16 bits in an even round.
    fn publish_model(&self, round: u64) -> ModelFile {
        let element_count = self.fetch_schema(round).parameters().tensors[0].shape[0];
        let values = generate_tensor(element_count, round as u32);
        let model =
            ModelFile::from_tensors([&Tensor::new(TENSOR_NAME, [element_count], values)], "");
        let data_type = [DataType::Float16, DataType::Float32][round as usize % 2];
        let model = model.unwrap().convert_floats(data_type).unwrap();
        let deployment = Deployment::open(self.cluster.get_directory()).unwrap();
        let key = deployment.read_trainer_key().unwrap();
        let publication = self.client.publish_model(RoundNumber(round), &model, &key);
        self.runtime.block_on(publication).unwrap();
        model
    }

    fn fetch_schema(&self, round: u64) -> Arc<Schema> {
        self.runtime.block_on(async {
            let trust = self.client.fetch_round_trust(RoundNumber(round)).await;
            let schema = self.client.fetch_schema(&trust.unwrap().task).await;
            schema.unwrap().unwrap()
        })
    }

    /// Returns the line that a member prints after its check.
    fn abort_round(&self, round: u64, model: &ModelFile, phone_count: u32) -> String {
        let name = self.task_name;
        self.run_command(&format!(
            "close {round} --task {name} --config task/aggregator-1/config.toml"
        ));
        describe_check(round, model, phone_count)
    }

    /// Like [`Self::abort_round`]. It adds members of weight 0, and checks that the mean is the samples' change.
    fn complete_round(&self, round: u64, model: &ModelFile, phone_count: u32) -> String {
        let schema = self.fetch_schema(round);
        let weights = model.parse_tensors().unwrap()[0]
            .to_tensor()
            .unwrap()
            .values;
        let Some(Values::Float32(weights)) = weights.convert_floats(DataType::Float32) else {
            unreachable!("the model has floats");
        };
        let zero = [Tensor::new(
            TENSOR_NAME,
            [weights.len()],
            vec![0_f32; weights.len()],
        )];
        let enroller = Enroller::open(self.cluster.get_directory()).unwrap();
        let options = SubmitOptions {
            round: Some(RoundNumber(round)),
            ..SubmitOptions::default()
        };
        let submit = async |_| {
            let (device, model) = (enroller.enroll_device(), Model::Digest(model.digest()));
            let update = schema
                .encode(&zero, 0, device.signing_key(), model)
                .unwrap();
            let store = Arc::new(MemoryDevice::new(device));
            self.client.submit(store, update, &options).await.unwrap();
        };
        let result = self.runtime.block_on(async {
            let others = stream::iter(phone_count..MIN_MEMBER_COUNT);
            others.for_each_concurrent(250, submit).await;
            let result = (self.client).fetch_result(RoundNumber(round), None, Wait::UntilFinal);
            result.await.unwrap()
        });

        let sum = result.sum.as_ref().unwrap().values();
        let mean = schema.decode_for_model(sum, Some(MIN_MEMBER_COUNT), model.digest());
        let mean = mean.unwrap();
        assert_eq!(mean.total_weight, SAMPLE_WEIGHT * u64::from(phone_count));
        let Values::Float32(changes) = &mean.tensors[0].values else {
            unreachable!("the schema has float32");
        };
        for (change, weight) in changes.iter().zip(weights.iter()) {
            assert!(
                (change - SAMPLE_DECAY * weight).abs() < 1e-4,
                "{change} for {weight}"
            );
        }
        describe_check(round, model, MIN_MEMBER_COUNT)
    }
}

fn describe_check(round: u64, model: &ModelFile, member_count: u32) -> String {
    let digest = model.digest();
    format!("checked {round} members={member_count} included=true model={digest}")
}

/// Stops runs until one has been stopped. The app may be between two runs.
fn stop_one_run(phone: &mut JobPhone) {
    wait_until("the system has stopped a run", || {
        phone.stop_run();
        phone.has_printed("stopped")
    });
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn android_sample_joins_ten_rounds_through_kills_a_paused_aggregator_and_a_reshape() {
    let service = Service::start("de");
    service.run_schema_command("reshape", RESHAPED_ELEMENT_COUNT);
    let mut phone = JobPhone::install(&service.cluster, Platform::Android);
    wait_until("the app has a key", || {
        phone.get_state_directory().join("device.json").exists()
    });
    phone.restart();
    stop_one_run(&mut phone);

    // The app is killed in each round, as soon as it has written this file.
    let kill_kinds = ["selection", "model", "change", "body", "upload"];
    let mut last_line = String::new();
    for (round, kind) in (1..=10).zip(kill_kinds.into_iter().cycle()) {
        let (model, saved_line) = (service.publish_model(round), format!("saved {round}"));
        wait_until("the app has reached the point of its kill", || {
            phone
                .list_round_files()
                .contains(&format!("{round}.{kind}"))
                || phone.has_printed(&saved_line)
        });
        phone.restart();
        match round {
            3 => service.cluster.pause("aggregator-0").unwrap(),
            6 => service.cluster.resume("aggregator-0").unwrap(),
            _ => {}
        }
        phone.wait_for_line(&saved_line);
        if round > 1 {
            phone.wait_for_line(&last_line);
        }
        last_line = match round {
            1 | 10 => service.complete_round(round, &model, 1),
            _ => service.abort_round(round, &model, 1),
        };
    }
    phone.wait_for_line(&last_line);
    assert_eq!(
        service.fetch_schema(10).dimension(),
        build_schema(RESHAPED_ELEMENT_COUNT).dimension()
    );
    wait_until("the app has deleted its rounds", || {
        phone.list_round_files().is_empty()
    });
}

#[test]
#[ignore = "needs a JVM and a Swift compiler; run make test-mobile"]
fn both_samples_follow_new_keys_and_a_new_replica_with_their_first_trust_file() {
    let mut service = Service::start("de");
    let mut phones =
        [Platform::Android, Platform::Ios].map(|one| JobPhone::install(&service.cluster, one));
    stop_one_run(&mut phones[1]);
    let model = service.publish_model(1);
    wait_until("the iOS app has trained", || {
        phones[1].list_round_files().contains(&"1.change".into())
            || phones[1].has_printed("saved 1")
    });
    phones[1].restart();
    for phone in &mut phones {
        phone.wait_for_line("saved 1");
        phone.kill();
    }
    // The phones check this round, and its receipt, only under the later chain and policy.
    let first_line = service.complete_round(1, &model, 2);

    service.run_command("rotate-receipt-key task");
    service.run_command("rotate-receipt-key task --activate");
    service.run_command("rotate-enrolment-key task");
    for index in 0..service.cluster.get_aggregator_urls().len() {
        (service.cluster.kill(&format!("aggregator-{index}"))).unwrap();
    }
    service.start_nodes();
    let mut replacement = service.spawn_command("replace-replica task 0");
    wait_until("the replica is replaced", || {
        service.cluster.load_added_nodes().unwrap();
        let _ = service.cluster.start("enclave-0-1");
        replacement.try_wait().unwrap().is_some()
    });
    assert!(replacement.wait().unwrap().success());
    let enroller = Enroller::open(service.cluster.get_directory()).unwrap();
    for phone in &mut phones {
        let key = DeviceFile::read_public_key(phone.get_state_directory().join("device.json"));
        phone.deliver_credential(&enroller.issue_credential(key.unwrap()).unwrap());
        phone.restart();
    }

    let model = service.publish_model(2);
    phones
        .iter()
        .for_each(|phone| phone.wait_for_line("saved 2"));
    let line = service.abort_round(2, &model, 2);
    let first_trust = service.cluster.get_trust();
    for phone in &phones {
        phone.wait_for_line(&first_line);
        phone.wait_for_line(&line);
        let file = DeviceFile::open(phone.get_state_directory().join("device.json")).unwrap();
        let receipt = (service.client).fetch_receipt(RoundNumber(2), file.device().id());
        let receipt = service.runtime.block_on(receipt).unwrap().unwrap();
        assert!(receipt.verify(&first_trust.receipt_keys).is_err());
        assert!(!(first_trust.task).accepts_credential(file.device().credential()));
    }
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn desktop_sample_follows_its_task_through_an_outage_of_every_aggregator() {
    let mut service = Service::start("default");
    let (cluster, model) = (&service.cluster, service.publish_model(1));
    let mut app = Jvm::start(
        "Sample2Kt",
        cluster.get_directory(),
        &[
            cluster.get_aggregator_urls()[0].as_str(),
            &get_enrolment_url(cluster),
            service.directory.path().join("phone").to_str().unwrap(),
        ],
    );
    assert!(app.read_line().unwrap().starts_with("Saved(round=1,"));
    for index in 0..cluster.get_aggregator_urls().len() {
        (service.cluster.kill(&format!("aggregator-{index}"))).unwrap();
    }
    service.start_nodes();
    service.abort_round(1, &model, 1);
    let line = std::iter::from_fn(|| app.read_line())
        .find(|line| !line.starts_with("Failed(cause=UNAVAILABLE"))
        .unwrap();
    assert!(
        line.starts_with("Checked(") && line.contains("isReceiptIncluded=true"),
        "{line}"
    );
}
