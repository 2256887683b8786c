//! A task's spec changes between two rounds, for devices that hold only their first trust file.

use std::sync::Arc;

use onesum_client::{Client, Wait};
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::catalogue::build_schema_path;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_tensors::Schema;
use onesum_testing::wait_for_value;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, apply_timeout, build_options};
use crate::support::build_http_client;

/// The first round of a spec that is decided during round 1.
const FIRST_RESHAPED_ROUND: u64 = 1 + DESCRIPTOR_LOOKAHEAD;

impl Service {
    async fn connect_versions(&self, name: &str) -> Client {
        let first = self.build_client();
        let entry = apply_timeout(first.fetch_task(name)).await.unwrap();
        let trust = first.trust().for_versions(&entry.versions).unwrap();
        Client::new(Arc::new(trust), self.cluster.get_aggregator_urls()).unwrap()
    }

    async fn skip_rounds(&self, client: &Client, name: &str, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.run_operator_command(&format!("close {number} --task {name}"));
            let outcome = client.fetch_outcome(RoundNumber(number), Wait::UntilFinal);
            apply_timeout(outcome).await.unwrap();
        }
    }
}

/// Rounds of both specs are unfinished at once, while every aggregator is killed.
async fn check_reshape(mut service: Service, name: &str, old_dimension: usize) {
    let command = format!("task reshape task {name} --dimension 3000 --max-clients 1001");
    service.workspace.expect_success(&command);
    let command = format!("task reshape task {name} --dimension 5");
    (service.workspace).expect_failure(&command, 1, "before the last reshape");
    let client = service.connect_versions(name).await;
    let last_round = FIRST_RESHAPED_ROUND - 1;
    service.skip_rounds(&client, name, 1..last_round).await;

    let old_cohort = service
        .fill_task_round(&client, last_round, FLOOR + 2)
        .await;
    assert_eq!(old_cohort.sum.len(), old_dimension);
    service.run_operator_command(&format!("close {last_round} --task {name}"));
    let mut cohort = service
        .fill_task_round(&client, FIRST_RESHAPED_ROUND, 100)
        .await;
    assert_eq!(cohort.sum.len(), 3000);
    service.kill_nodes(&AGGREGATORS);
    service.kill_nodes(&ENCLAVES[..1]);
    service.start_nodes().await;
    let phones = service.prepare_phones(&cohort.round, FLOOR - 98);
    cohort.upload_all(&client, &phones[1..]).await;
    let error = client.upload(&phones[0].upload).await.unwrap_err();
    assert!(error.to_string().contains("max_clients"), "{error}");
    service.run_operator_command("repair");
    service.run_operator_command(&format!("close {FIRST_RESHAPED_ROUND} --task {name}"));
    old_cohort.assert_published(&client).await;
    cohort.assert_published(&client).await;

    // The spec continues after a recovery, and the results of both stay verifiable.
    service.kill_nodes(&AGGREGATORS);
    service.workspace.expect_success("recover task --force");
    service.start_nodes().await;
    let recovered = service.fill_task_round(&client, 1_000_000_001, 1).await;
    assert_eq!(recovered.sum.len(), 3000);
    old_cohort.assert_published(&client).await;
    cohort.assert_published(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_created_task_changes_its_spec_between_two_full_rounds() {
    let service = Service::start(build_options(Backend::Local)).await;
    service.create_task("de", "--dimension 7").await;
    (service.workspace).expect_failure("task reshape task de --models", 1, "trainer_keys");
    check_reshape(service, "de", 7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_task_changes_its_spec_but_not_what_protects_its_devices() {
    let service = Service::start(InitOptions {
        selection_rate: 0.999_999,
        ..build_options(Backend::Local)
    })
    .await;
    let command = "task reshape task default --selection-rate 1";
    (service.workspace).expect_failure(command, 1, "cannot weaken the selection rate");
    check_reshape(service, "default", 101).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_is_served_by_every_node_and_held_to_the_delegates_noise_limit() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let write_schema = |name: &str, noise_multiplier: f64| {
        let json = serde_json::json!({
            "version": 3, "value_bits": 32, "max_weight": 1, "clip": 1.0, "clip_norm": 1.0, "noise_multiplier": noise_multiplier,
            "tensors": [{"name": "embedding", "dtype": "float32", "shape": [50, 4]}],
        });
        service.workspace.write_file(name, json.to_string());
        Schema::from_json(&json.to_string()).unwrap()
    };
    let (weak, schema) = (
        write_schema("weak.json", 0.499),
        write_schema("schema.json", 0.5),
    );
    let command = "task add-delegate task --key team.key --min-noise-multiplier 0.5";
    service.workspace.expect_success(command);
    let url = service.get_url();
    let create = format!("task create de --trust task/trust.toml --url {url} --key team.key");
    for options in ["--dimension 7", "--schema weak.json"] {
        (service.workspace).expect_failure(
            &format!("{create} {options}"),
            1,
            "min_noise_multiplier",
        );
    }
    service
        .workspace
        .expect_success(&format!("{create} --schema schema.json"));
    service.kill_nodes(&AGGREGATORS);
    service.start_nodes().await;

    let client = service.connect_versions("de").await;
    let task = &client.trust().task;
    assert_eq!(schema.check_task(task), Ok(()));
    let base_path = client.trust().build_base_path().unwrap();
    for url in service.cluster.get_aggregator_urls() {
        let fetch_schema = async |schema: &Schema| {
            let url = url.join(&(base_path.clone() + &build_schema_path(schema.digest())));
            let response = build_http_client(client.trust())
                .get(url.unwrap())
                .send()
                .await;
            response.ok().filter(|response| response.status() != 503)
        };
        let response = wait_for_value(async || fetch_schema(&schema).await).await;
        let served = Schema::from_json(&response.text().await.unwrap()).unwrap();
        assert_eq!(served.digest(), schema.digest());
        assert_eq!(
            wait_for_value(async || fetch_schema(&weak).await)
                .await
                .status(),
            404
        );
    }
}
