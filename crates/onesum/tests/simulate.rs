//! `onesum simulate` against real processes.
//!
//! Every phone starts as its round opens. A round that must fill lasts an hour, and is closed early.

#[path = "support/cores.rs"]
mod cores;
#[path = "support/program.rs"]
mod program;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use onesum_cluster::{Cluster, Deployment, InitOptions, PortReservation, RecoveryOptions};
use onesum_protocol::api::{STATUS_PATH, Status};
use onesum_protocol::{AbortReason, ModelDigest};
use onesum_sim::Behavior;
use onesum_sim::history::{AttemptResult, Event, PhoneRecord, read_history};
use onesum_sim::report::{AttemptResultKind, Component, Report, RoundReport};
use onesum_testing::wait_until_async;
use program::get_program;

const SCENARIO: &str = r"
phone_count = 1400
cluster = { dimension = 101, round_seconds = 3600, close_rounds = true, tls = true }
arrivals.stampede_share = 1.0
downloads = { member_share = 0.1, verify_share = 0.1, window_share = 0.0 }
generator.reuse_segments = true

[dropouts]
before_upload_share = 0.02
during_upload_share = 0.02
silent_share = 0.02
one_byte_short_share = 0.02
after_upload_share = 0.02

[retries]
broken_connection_share = 0.02
lost_reply_share = 0.02
duplicate_share = 0.02
heavy_share = 0.01
heavy_repeat_count = 3

[misbehaving]
stall_share = 0.01
restart_share = 0.01
resume_share = 0.01
interval_seconds = 0.5
";

const FAULTY_SCENARIO: &str = r"
phone_count = 1200
assign_models = true
cluster = { dimension = 101, round_seconds = 3600, close_rounds = true, norm_bound = 1_000_000, min_member_count = 1050 }
arrivals.stampede_share = 1.0
downloads = { member_share = 0.02, window_share = 0.0 }

[faulty]
wrong_key_share = 0.01
flipped_bit_share = 0.01
wrong_commitment_share = 0.01
wrong_opening_share = 0.01
wrong_seed_share = 0.01
damaged_envelope_share = 0.01
oversized_noise_share = 0.01
oversized_norm_share = 0.01
wrong_model_share = 0.01
";

const TASKS_SCENARIO: &str = r#"
phone_count = 1010
cluster = { dimension = 31, round_seconds = 3600, close_rounds = true }
arrivals.stampede_share = 1.0
downloads = { member_share = 0.02, verify_share = 0.2, window_share = 0.0 }
faults = { concurrency = 1, kinds = ["kill"], max_gap_seconds = 6.0, max_duration_seconds = 1.0, deadline_share = 0.0 }
generator.reuse_segments = true

[tasks]
count = 3
idle_count = 5
min_phone_count = 1010
dimensions = [7, 20]
reshaped_count = 1
retired_count = 1
max_replica_bytes = 52_000_000
"#;

const SHARDED_TASKS_SCENARIO: &str = r"
phone_count = 1210
enrolled_count = 100_000
assign_models = true
tasks = { count = 2, min_phone_count = 1210, dimensions = [7] }
deployment = { trainer_key = 'cluster/authority/trainer.key', delegate_key = 'cluster/authority/delegate.key' }
arrivals.stampede_share = 1.0
downloads = { member_share = 0.02, window_share = 0.0, model_bytes_per_value = 2 }
generator = { reuse_segments = true, prove_ahead = true }
";

fn create_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    fs::write(directory.path().join("faulty.toml"), FAULTY_SCENARIO).unwrap();
    directory
}

/// Starts the command in `directory`. `arguments` are separated by spaces.
fn start_simulate(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(get_program());
    command
        .arg("simulate")
        .args(arguments.split(' '))
        .current_dir(directory)
        .env("TMPDIR", directory);
    command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[track_caller]
fn assert_exit_code(child: Child, expected: i32) {
    let output = child.wait_with_output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(expected), "{text}");
}

fn close_round(cluster: &Cluster, task_name: &str, round: u64) {
    let mut command = Command::new(get_program());
    command.args(["close", &round.to_string(), "--task", task_name, "--config"]);
    let output = command
        .arg(cluster.get_config_path("aggregator-0"))
        .output();
    assert!(output.unwrap().status.success());
}

fn read_report(directory: &Path) -> Report {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

#[tokio::test]
async fn several_tasks_give_exact_sums_through_a_reshape_a_retirement_and_kills() {
    let _permit = cores::reserve_cores().await;
    let directory = create_directory();
    fs::write(directory.path().join("tasks.toml"), TASKS_SCENARIO).unwrap();
    assert_exit_code(
        start_simulate(directory.path(), "tasks.toml --report report.json"),
        0,
    );

    let report = read_report(directory.path());
    let is_exact = |round: &RoundReport| round.is_sum_exact && round.member_count == 1010;
    assert_eq!(
        report
            .list_all_rounds()
            .filter(|round| is_exact(round))
            .count(),
        4
    );
    let tasks = report.created_tasks.unwrap().tasks;
    assert_eq!(
        Vec::from_iter(
            tasks
                .into_iter()
                .map(|task| (task.dimensions, task.has_ended))
        ),
        [(vec![7], true), (vec![20, 30], false)]
    );
}

#[tokio::test]
async fn phones_of_every_behavior_give_an_exact_sum() {
    let _permit = cores::reserve_cores().await;
    let directory = create_directory();
    assert_exit_code(
        start_simulate(
            directory.path(),
            "scenario.toml --report report.json --history history.jsonl",
        ),
        0,
    );

    let report = read_report(directory.path());
    assert!(report.passed && report.rounds[0].is_sum_exact);
    let measures = &report.overall.measures;
    assert_eq!(measures.traffic.behaviors.0.len(), 14);
    assert_eq!(
        measures.traffic.excess_wait.count_samples(),
        (measures.traffic.endings).get_count(AttemptResultKind::Receipted)
    );
    assert!(measures.traffic.check_cpu.count_samples() > 0);
    let components = [
        Component::Aggregator,
        Component::Enclave,
        Component::Launcher,
    ];
    assert!(
        measures
            .server
            .cpu_ms_per_update_by_component
            .keys()
            .eq(&components)
    );

    let history = fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    let (_, events) = read_history(history.as_bytes()).unwrap();
    let records: Vec<_> = events
        .filter_map(|event| match event.unwrap() {
            Event::Phone(record) => Some(record),
            _ => None,
        })
        .collect();
    assert_eq!(records.len(), 1400);
    let assert_some_phone = |behavior, predicate: fn(&PhoneRecord) -> bool| {
        assert!(
            records
                .iter()
                .any(|record| record.behavior == behavior && predicate(record)),
            "{behavior:?}"
        );
    };
    assert_some_phone(Behavior::BreaksConnection, |record| {
        record.list_uploads().any(|upload| upload.offset > 0)
    });
    assert_some_phone(Behavior::LosesReply, |record| {
        record
            .exchanges
            .iter()
            .any(|exchange| exchange.is_reply_lost)
    });
    assert_some_phone(Behavior::SendsDuplicate, |record| {
        record.list_receipts().count() >= 2
    });
    assert_some_phone(Behavior::RestartsRepeatedly, |record| {
        record
            .list_uploads()
            .filter(|upload| upload.offset == 0)
            .count()
            >= 2
    });
    assert_some_phone(Behavior::ResumesRepeatedly, |record| {
        (record.list_uploads()).any(|upload| upload.offset > 0 && upload.sent_bytes == 1)
    });
    assert_some_phone(Behavior::StopsOneByteShort, |record| {
        record.attempt_result == AttemptResult::DroppedOut
    });
}

/// Checks that every round publishes the exact sum of the honest phones, and rejects all others.
fn run_faulty_phones(assignment: &str) -> Report {
    let directory = create_directory();
    let arguments = format!("faulty.toml --report report.json --set {assignment}");
    assert_exit_code(start_simulate(directory.path(), &arguments), 0);
    let report = read_report(directory.path());
    for round in &report.rounds {
        let mut faulty_counts = round.measures.traffic.behaviors.0.clone();
        faulty_counts.retain(|behavior, _| behavior.is_faulty());
        assert_eq!(faulty_counts.len(), 8);
        assert!(round.measures.traffic.behaviors.0[&Behavior::DamagedEnvelope] > 0);
        assert_eq!(round.measures.traffic.rejected.0, faulty_counts);
        assert_eq!(
            u64::from(round.member_count),
            1200 - faulty_counts.values().sum::<u64>()
        );
        assert!(round.is_sum_exact && round.model_digest != ModelDigest::NONE);
    }
    report
}

#[tokio::test]
async fn every_round_publishes_despite_faulty_phones() {
    let _permit = cores::reserve_cores().await;
    let rounds = run_faulty_phones("round_count=3").rounds;
    assert_eq!(rounds.len(), 3);
    assert_ne!(rounds[0].model_digest, rounds[1].model_digest);
}

#[tokio::test]
async fn a_round_publishes_with_one_replica_down() {
    let _permit = cores::reserve_cores().await;
    let processes = run_faulty_phones("faults.down_replica=1")
        .overall
        .measures
        .server
        .processes;
    assert!(processes.contains_key("enclave-0") && !processes.contains_key("enclave-1"));
}

#[tokio::test]
async fn six_replicas_publish_with_one_down_and_one_lying() {
    let _permit = cores::reserve_cores().await;
    let report = run_faulty_phones(
        "cluster.replica_count=6 --set faults.down_replica=1 --set faults.corrupted_replica=4",
    );
    assert!(report.corruption.unwrap().detected_count > 0);
    assert!((report.overall.measures.server.processes).contains_key("enclave-5"));
}

#[tokio::test]
async fn a_lying_replica_refuses_no_honest_phone() {
    let _permit = cores::reserve_cores().await;
    let corruption = run_faulty_phones("faults.corrupted_replica=2")
        .corruption
        .unwrap();
    assert!(
        (1..=corruption.corrupted_count).contains(&corruption.detected_count),
        "{corruption:?}"
    );
}

#[tokio::test]
async fn unexpected_aborts_of_consecutive_rounds_exit_with_code_3() {
    let _permit = cores::reserve_cores().await;
    let directory = create_directory();
    let arguments = "scenario.toml --report report.json --set phone_count=20 --set round_count=2 --set cluster.round_seconds=5 --set cluster.close_rounds=false";
    assert_exit_code(start_simulate(directory.path(), arguments), 3);
    let rounds = read_report(directory.path()).rounds;
    assert_eq!(rounds[1].round, rounds[0].round.next());
    assert!(
        rounds
            .iter()
            .all(|round| round.abort_reason == Some(AbortReason::TooFewMembers))
    );
}

#[tokio::test]
async fn a_run_that_its_generator_limits_exits_with_code_5_and_counts_the_late_phones() {
    let _permit = cores::reserve_cores().await;
    let directory = create_directory();
    // One upload at a time, of over a second each.
    let scenario = r#"
        phone_count = 100
        expected_outcome = "aborted"
        cluster = { dimension = 101, round_seconds = 10 }
        arrivals = { stampede_share = 1.0, burst_seconds = 0.0 }
        links = { median_uplink_mbit_s = 0.1, sigma = 0.0 }
        downloads.member_share = 0.0
        generator.max_active_phones = 1
    "#;
    fs::write(directory.path().join("slow.toml"), scenario).unwrap();
    let run = start_simulate(directory.path(), "slow.toml --report report.json");
    assert_exit_code(run, 5);
    let report = read_report(directory.path());
    assert!(report.is_limited_by_generator && !report.passed && report.failures.is_empty());
    let summary = report.to_string();
    assert!(summary.contains("LIMITED BY THE GENERATOR") && !summary.contains("PASSED"));
    let traffic = report.overall.measures.traffic;
    assert!(traffic.late_from_lag_count >= 80);
    assert!(traffic.on_time.phone_count == 100 && traffic.on_time.share <= Some(0.2));
}

#[tokio::test]
async fn regenerated_bodies_get_receipts_from_a_cluster_on_the_base_port() {
    run_slow_phones("generator.prove_ahead=false").await;
}

#[tokio::test]
async fn uploads_of_floats_that_were_proved_ahead_get_receipts() {
    run_slow_phones(
        "generator.prove_ahead=true --set assign_models=true --set cluster.float_level=2 --set cluster.dimension=1_800_001",
    )
    .await;
}

async fn run_slow_phones(assignment: &str) {
    let _permit = cores::reserve_cores().await;
    let (directory, ports) = (create_directory(), PortReservation::acquire().unwrap());
    // A body of over 5.2 MB takes over 20 s, so it has two windows.
    let scenario = r#"
        phone_count = 8
        expected_outcome = "aborted"
        cluster = { dimension = 800_000, round_seconds = 3600, close_rounds = true, directory = "cluster" }
        arrivals = { stampede_share = 1.0, burst_seconds = 0.0 }
        links = { median_uplink_mbit_s = 2.0, sigma = 0.0 }
        retries.broken_connection_share = 0.5
        downloads.member_share = 0.0
        generator = { reuse_segments = true, unmodified_share = 0.0 }
    "#;
    fs::write(directory.path().join("slow.toml"), scenario).unwrap();
    let base_port = ports.get_base_port();
    let arguments = format!(
        "slow.toml --report report.json --set cluster.base_port={base_port} --set {assignment}"
    );
    assert_exit_code(start_simulate(directory.path(), &arguments), 0);
    let report = read_report(directory.path());
    assert!(report.task.upload_bytes > 5_200_000);
    assert_eq!(report.rounds[0].member_count, 8);
    let cluster = Cluster::open(&directory.path().join("cluster"), get_program().as_ref());
    assert_eq!(
        cluster.unwrap().get_aggregator_urls()[0].port(),
        Some(base_port)
    );
}

#[tokio::test]
async fn a_recovered_deployment_passes_the_run_and_the_check_of_its_history() {
    let _permit = cores::reserve_cores().await;
    let temporary = create_directory();
    let directory = temporary.path();
    let options = InitOptions {
        dimension: 101,
        round_seconds: 3600,
        has_models: Some(true),
        ..InitOptions::default()
    };
    let (path, program) = (directory.join("cluster"), get_program());
    let mut cluster = Cluster::create(&path, program.as_ref(), options).unwrap();
    let deployment = Deployment::open(&path).unwrap();
    let options = RecoveryOptions::default();
    let task = deployment.recover(program.as_ref(), &options, |_| {}).await;
    let first_round = task.unwrap().task.parameters().first_round.0;
    cluster.start_all().unwrap();
    (cluster.wait_until_ready(Duration::from_secs(120)).await).unwrap();

    // The epoch's first round awaits its model, so the run joins it. It has no previous outcome.
    let arguments = format!(
        "scenario.toml {} --history history.jsonl --set assign_models=true \
         --set deployment.trainer_key='cluster/authority/trainer.key'",
        format_target_arguments(&cluster),
    );
    let run = start_simulate(directory, &arguments);
    wait_for_members(&cluster, "default").await;
    close_round(&cluster, "default", first_round);
    assert_exit_code(run, 0);
    assert_exit_code(start_simulate(directory, "--check history.jsonl"), 0);
}

fn format_target_arguments(cluster: &Cluster) -> String {
    let urls: String = (cluster.get_aggregator_urls().iter())
        .map(|url| format!(" --url {url}"))
        .collect();
    format!("--trust cluster/trust.toml --enrolment-key cluster/authority/enrolment.key{urls}")
}

/// Waits until the task's open round has more members than one of two shards has phones.
async fn wait_for_members(cluster: &Cluster, task_name: &str) {
    let path = format!("{STATUS_PATH}?task={task_name}");
    let status_url = cluster.get_aggregator_urls()[0].join(&path).unwrap();
    let http_client = onesum_transport::build_client(None).unwrap();
    wait_until_async("the open round has 1,200 members", async || {
        let response = http_client.get(status_url.clone()).send().await.unwrap();
        let status = response.json::<Status>().await.ok();
        (status.and_then(|status| status.open_round))
            .is_some_and(|round| round.member_count >= 1_200)
    })
    .await;
}

#[tokio::test]
async fn shards_share_tasks_and_download_models_on_selected_devices() {
    let _permit = cores::reserve_cores().await;
    let temporary = create_directory();
    let directory = temporary.path();
    fs::write(directory.join("tasks.toml"), SHARDED_TASKS_SCENARIO).unwrap();
    let options = InitOptions {
        dimension: 11,
        round_seconds: 3600,
        selection_rate: 0.1,
        has_models: Some(true),
        ..InitOptions::default()
    };
    let mut cluster =
        Cluster::create(&directory.join("cluster"), get_program().as_ref(), options).unwrap();
    cluster.start_all().unwrap();
    (cluster.wait_until_ready(Duration::from_secs(120)).await).unwrap();

    let target = format_target_arguments(&cluster);
    let shards = [0, 1].map(|index| {
        let arguments = format!("tasks.toml {target} --shard {index}/2 --report {index}.json");
        start_simulate(directory, &arguments)
    });
    for task_name in ["default", "task-1"] {
        wait_for_members(&cluster, task_name).await;
        close_round(&cluster, task_name, 1);
    }
    (shards.into_iter()).for_each(|shard| assert_exit_code(shard, 0));
    let merge = start_simulate(directory, "--merge 0.json 1.json --report report.json");
    assert_exit_code(merge, 0);

    let report = read_report(directory);
    let rounds = Vec::from_iter(report.list_all_rounds());
    assert_eq!(rounds.len(), 2);
    for (round, model_bytes) in rounds.into_iter().zip([22, 14]) {
        let traffic = &round.measures.traffic;
        assert!(round.is_sum_exact);
        assert_eq!(traffic.member_count, u64::from(round.member_count));
        assert_eq!(traffic.model_bytes.phone_count, 1210);
        assert_eq!(traffic.model_bytes.compute_mean(), Some(model_bytes));
    }
}

#[tokio::test]
async fn shards_of_a_running_deployment_merge_into_one_report() {
    let _permit = cores::reserve_cores().await;
    let temporary = create_directory();
    let directory = temporary.path();
    let options = InitOptions {
        dimension: 101,
        round_seconds: 3600,
        has_models: Some(false),
        ..InitOptions::default()
    };
    let mut cluster =
        Cluster::create(&directory.join("cluster"), get_program().as_ref(), options).unwrap();
    cluster.start_all().unwrap();
    cluster
        .wait_until_ready(Duration::from_secs(120))
        .await
        .unwrap();

    let target = format_target_arguments(&cluster);
    let mut shards = [0, 1].map(|index| {
        start_simulate(
            directory,
            &format!(
                "scenario.toml {target} --start-round 2 --shard {index}/2 --report {index}.json"
            ),
        )
    });
    for shard in &mut shards {
        let mut lines = BufReader::new(shard.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("waiting for round 2")));
    }
    close_round(&cluster, "default", 1);
    wait_for_members(&cluster, "default").await;
    close_round(&cluster, "default", 2);
    shards
        .into_iter()
        .for_each(|shard| assert_exit_code(shard, 0));

    assert_exit_code(start_simulate(directory, "--merge 0.json"), 1);
    assert_exit_code(
        start_simulate(directory, "--merge 1.json 0.json --report report.json"),
        0,
    );
    let round = read_report(directory).rounds.remove(0);
    assert!(round.is_sum_exact);
    assert_eq!(
        round.measures.traffic.member_count,
        u64::from(round.member_count)
    );
    assert!(round.measures.server.cpu_ms_per_update > Some(0.0));
}
