//! `onesum init`.

use std::fs;

use onesum_admin::Admin;
use onesum_client::read_key_file;
use onesum_cluster::read_cluster_access;
use onesum_cluster::{Deployment, layout};
use onesum_protocol::{TaskParameters, Trust, ValueType};
use onesum_storage::TaskSettings;
use rustix::process::Signal;

use crate::support::{Workspace, get_mode, list_files};

#[test]
fn defaults_describe_the_full_size_task() {
    let workspace = Workspace::new();
    let output = workspace.expect_success("init task");
    assert!(output.contains("http://127.0.0.1:7400"), "{output}");
    let trust = workspace.read_trust();
    let task = trust.task.parameters();
    assert_eq!(
        (
            task.dimension,
            task.value_bits,
            task.max_clients,
            task.selection_ppm
        ),
        (2_000_000, 32, 65_535, 1_000_000)
    );
    assert_eq!((trust.version, task.first_round.0), (3, 1));
    assert_eq!((task.min_member_count, task.norm_bound), (1_000, None));
    assert_eq!(trust.tls_authority, None);
    assert!(
        workspace
            .read_text("task/aggregator-0/storage-plan.toml")
            .contains("round_seconds = 180")
    );
}

#[test]
fn suggested_commands_quote_their_path() {
    let workspace = Workspace::new();
    for command in ["init", "add-aggregator"] {
        let output = workspace.build_command(command).arg("my task").output();
        let output = String::from_utf8(output.unwrap().stdout).unwrap();
        let suggestion = shlex::split(output.split('`').nth(1).unwrap()).unwrap();
        assert_eq!(suggestion.len(), 3, "{output}");
        assert!(workspace.resolve(&suggestion[2]).is_dir(), "{output}");
    }
}

#[test]
fn options_reach_the_trust_file_and_the_configs() {
    let workspace = Workspace::with_deployment(
        "--value-bits 16 --max-clients 5000 --round-seconds 7 --retained-rounds 9 --selection-rate 0.0133 --tls \
         --aggregators 1 --staging-memory-mib 3 --min-member-count 1200 --norm-bound 50000",
    );
    let trust = workspace.read_trust();
    let task = trust.task.parameters();
    assert_eq!(
        (
            task.dimension,
            task.value_bits,
            task.max_clients,
            task.selection_ppm
        ),
        (100, 16, 5000, 13_300)
    );
    assert_eq!(
        (task.min_member_count, task.norm_bound),
        (1_200, Some(50_000))
    );
    assert!(trust.tls_authority.is_some());
    let config = workspace.read_text("task/aggregator-0/config.toml");
    assert!(config.contains("memory_bytes = 3145728"), "{config}");
    let settings = read_task_settings(&workspace, "task");
    assert_eq!((settings.round_seconds, settings.retained_rounds), (7, 9));
    assert!(!workspace.resolve("task/aggregator-1").exists());
}

#[test]
fn a_schema_sets_the_dimension_the_norm_bound_and_the_digest() {
    let text = r#"{"version": 2, "noise_multiplier": 0, "value_bits": 24, "max_weight": 10, "clip": 0.5,
                   "tensors": [{"name": "weight", "dtype": "float32", "shape": [3, 4]}]}"#;
    let workspace = Workspace::new();
    workspace.write_file("model.json", text);
    let output = workspace.expect_success("init task --schema model.json");
    let (schema, task) = (
        onesum_tensors::Schema::from_json(text).unwrap(),
        workspace.read_trust().task,
    );
    schema.check_task(&task).unwrap();
    assert!(task.parameters().norm_bound.is_some());
    let expected = format!("Each upload is {} bytes.", task.compute_upload_size(4));
    assert!(output.contains(&expected), "{output}");

    let command = "init other --schema model.json --norm-bound 5";
    workspace.expect_failure(command, 1, "set the schema's clip_norm");
    workspace.write_file(
        "model.json",
        text.replace(r#""version": 2"#, r#""version": 1"#),
    );
    workspace.expect_failure("init other --schema model.json", 1, "format version 1");
    workspace.write_file("model.json", text.replace("float32", "complex64"));
    workspace.expect_failure("init other --schema model.json", 1, "complex64");
}

#[test]
fn a_schema_of_this_release_makes_a_float_task_whose_uploads_fit_the_replica_count() {
    let text = r#"{"version": 3, "noise_multiplier": 0, "value_bits": 24, "max_weight": 10, "clip": 0.5,
                   "tensors": [{"name": "weight", "dtype": "float32", "shape": [30, 40]}]}"#;
    let workspace = Workspace::new();
    workspace.write_file("model.json", text);
    let output = workspace.expect_success("init task --schema model.json --replicas 6");
    let task = workspace.read_trust().task;
    (onesum_tensors::Schema::from_json(text)
        .unwrap()
        .check_task(&task))
    .unwrap();
    assert!(matches!(
        task.parameters().value_type,
        ValueType::Floats { .. }
    ));
    assert_eq!(task.voting_keys().len(), 6);
    let expected = format!("Each upload is {} bytes.", task.compute_upload_size(6));
    assert!(
        output.contains(&expected) && output.contains("enclave-5"),
        "{output}"
    );
}

#[test]
fn no_file_is_at_a_path_where_a_node_keeps_data() {
    for options in ["", "--backend cluster"] {
        let workspace = Workspace::with_deployment(options);
        let directory = workspace.resolve("task");
        for path in list_files(&directory) {
            let mut names = path.strip_prefix(&directory).unwrap().iter();
            let is_data =
                |name| name == layout::STORAGE_DIRECTORY || name == layout::DATA_DIRECTORY;
            assert!(!names.any(is_data), "{}", path.display());
        }
    }
}

#[test]
fn trust_file_lists_the_authoritys_keys_and_a_new_url_key() {
    let [workspace, other] = [(); 2].map(|()| Workspace::with_deployment(""));
    let trust = workspace.read_trust();
    assert_ne!(trust.url_key, other.read_trust().url_key);
    let authority = workspace.resolve("task/authority");
    let read_public_key = |name| read_key_file(authority.join(name)).unwrap().public_key();
    assert_eq!(
        trust.owner_keys,
        layout::OWNER_KEY_FILES.map(read_public_key)
    );
    let deployment = Deployment::open(&workspace.resolve("task")).unwrap();
    let trainer_key = deployment.read_trainer_key().unwrap();
    assert_eq!(trust.trainer_keys, [trainer_key.public_key()]);
}

#[test]
fn secrets_are_readable_only_by_their_owner() {
    let workspace = Workspace::with_deployment("--tls --backend cluster");
    let mut secrets = list_files(&workspace.resolve("task"));
    secrets.retain(|path| path.extension().is_some_and(|extension| extension == "key"));
    // The authority has 10, each aggregator 3, each enclave and the enrolment server 2, and each store and etcd member 1.
    assert_eq!(secrets.len(), 10 + 3 * 3 + 5 * 2 + 6);
    for path in secrets {
        assert_eq!(get_mode(&path), 0o600, "{}", path.display());
    }
}

#[test]
fn invalid_options_are_usage_errors_and_write_nothing() {
    let workspace = Workspace::new();
    for (options, expected_message) in [
        ("--dimension 0", "dimension"),
        ("--value-bits 33", "value_bits"),
        ("--max-clients 999", "at least 1000"),
        ("--max-clients 500001", "max_clients"),
        ("--min-member-count 999", "min_member_count is 999"),
        ("--min-member-count 65536", "min_member_count is 65536"),
        ("--norm-bound 0", "norm_bound"),
        ("--norm-bound 549755813888", "only a bound below 2^39"),
        ("--round-seconds 0", "round_seconds"),
        ("--base-port 65533", "65535"),
        ("--selection-rate 1.5", "selection_rate"),
        ("--selection-rate NaN", "selection_rate"),
        ("--replicas 5", "5 enclave nodes; expected 4 or 6"),
        ("--replicas 4000000000", "4000000000 enclave nodes"),
        ("--aggregators 0", "0 aggregator nodes"),
        ("--aggregators 4000000000", "4000000000 aggregator nodes"),
        ("--schema model.json --dimension 5", "--schema"),
        (
            "--staging-memory-mib 1 --staging-spill-mib 0",
            "staging budget",
        ),
        ("--memory-budget-mib 300", "need at least"),
        ("--staging-memory-mib 0", "staging.memory_bytes is 0"),
        ("--min-clients 2", "unexpected argument"),
    ] {
        workspace.expect_failure(&format!("init task {options}"), 2, expected_message);
        assert!(!workspace.resolve("task").exists(), "{options}");
    }
}

#[test]
fn a_memory_budget_that_limits_rounds_or_exceeds_the_host_gives_a_warning() {
    for (budget_mib, expected_message) in [(726, "holds rounds of"), (999_999_999, "but the host")]
    {
        let workspace = Workspace::new();
        workspace.expect_failure(
            &format!("init task --memory-budget-mib {budget_mib}"),
            0,
            expected_message,
        );
    }
}

#[test]
fn existing_contents_are_never_overwritten() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.resolve("task")).unwrap();
    workspace.initialize("");
    let read_files = || -> Vec<_> {
        list_files(&workspace.resolve("task"))
            .iter()
            .map(|path| fs::read(path).unwrap())
            .collect()
    };
    let before = read_files();
    workspace.expect_failure("init task", 1, "never overwritten");
    assert!(read_files() == before);
}

#[test]
fn closed_standard_output_is_not_a_failure() {
    let workspace = Workspace::new();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(
        workspace
            .build_command("init task")
            .stdout(writer)
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn task_from_an_earlier_deployment_keeps_every_setting_that_is_not_given() {
    let workspace = Workspace::with_deployment(
        "--value-bits 16 --max-clients 5000 --min-member-count 1200 --norm-bound 30000 \
         --selection-rate 0.013334 --round-seconds 77 --models --tls",
    );
    workspace.expect_success("init next --from task --dimension 200 --base-port 7500");
    let old = workspace.read_trust();
    let new = Trust::from_toml(&workspace.read_text("next/trust.toml")).unwrap();
    assert_ne!(
        new.task.parameters().voting_keys,
        old.task.parameters().voting_keys
    );
    let expected = TaskParameters {
        dimension: 200,
        voting_keys: new.task.parameters().voting_keys.clone(),
        ..old.task.parameters().clone()
    };
    assert_eq!(*new.task.parameters(), expected);
    assert_eq!(
        (new.has_models, new.tls_authority.is_some()),
        (Some(true), true)
    );
    assert_eq!(read_task_settings(&workspace, "next").round_seconds, 77);
}

#[test]
fn task_from_an_earlier_deployment_has_its_configured_round_settings() {
    let workspace = Workspace::with_deployment("--round-seconds 77");
    let mut supervisor = workspace.start_supervisor("task");
    supervisor.wait_until_ready();
    workspace.expect_success(
        "configure --round-seconds 600 --retained-rounds 10000 --config task/aggregator-0/config.toml",
    );
    supervisor.stop(Signal::TERM);
    let output = workspace.expect_success("init next --from task --base-port 7500");
    assert!(output.contains("according to its cluster map"), "{output}");
    let settings = read_task_settings(&workspace, "next");
    assert_eq!(
        (settings.round_seconds, settings.retained_rounds),
        (600, 10_000)
    );
}

#[test]
fn task_from_a_deployment_whose_ledger_is_down_names_the_settings_that_it_used() {
    let workspace = Workspace::with_deployment("--round-seconds 77 --backend cluster");
    let output = workspace.expect_success("init next --from task --base-port 7500");
    let expected = "round_seconds = 77 and retained_rounds = 480, according to its deployment file, which lacks any later change";
    assert!(output.contains(expected), "{output}");
    assert_eq!(read_task_settings(&workspace, "next").round_seconds, 77);
}

/// Formats the deployment in `directory`, and reads the settings in its cluster map.
fn read_task_settings(workspace: &Workspace, directory: &str) -> TaskSettings {
    workspace.expect_success(&format!(
        "format --config {directory}/aggregator-0/config.toml"
    ));
    let config_path = workspace
        .resolve(directory)
        .join("aggregator-0/config.toml");
    let access = read_cluster_access(&config_path).unwrap();
    let read_map = async { Admin::connect(&access).await?.read_map().await };
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(read_map)
        .unwrap()
        .task
}

#[test]
fn removed_aggregator_supplies_no_settings() {
    let workspace = Workspace::with_deployment("");
    let mut manifest: toml::Table = workspace.read_text("task/nodes.toml").parse().unwrap();
    (manifest["node"].as_array_mut().unwrap())
        .retain(|node| node["name"].as_str() != Some("aggregator-0"));
    workspace.write_file("task/nodes.toml", manifest.to_string());
    let (path, setting) = ("task/aggregator-1/config.toml", "commit_interval_ms = 2500");
    let config = (workspace.read_text(path)).replace("commit_interval_ms = 1100", setting);
    workspace.write_file(path, config);
    workspace.expect_success("add-aggregator task");
    workspace.expect_success("init next --from task --base-port 7500");
    for directory in ["task/aggregator-3", "next/aggregator-0"] {
        let config = workspace.read_text(&format!("{directory}/config.toml"));
        assert!(config.contains(setting), "{directory}: {config}");
    }
}

#[test]
fn task_from_a_deployment_with_a_schema_needs_a_schema() {
    let workspace = Workspace::new();
    onesum_testing::extract_fixture("v2/schema", &workspace.resolve(""));
    workspace.expect_failure("init next --from task", 1, "pass --schema");
}

#[test]
fn trust_file_is_private_because_it_holds_the_url_key() {
    let workspace = Workspace::with_deployment("");
    assert_eq!(get_mode(&workspace.resolve("task/trust.toml")), 0o600);
}

#[test]
fn a_larger_successor_of_a_task_without_a_chosen_bound_clips_no_update() {
    // Release 0.4.0 wrote the norm of the largest update as the bound.
    let earlier = Workspace::new();
    onesum_testing::extract_fixture("v6/local", &earlier.resolve(""));
    assert!(earlier.read_trust().task.parameters().norm_bound.is_some());
    for workspace in [earlier, Workspace::with_deployment("--value-bits 16")] {
        workspace.expect_success("init next --from task --dimension 400000");
        let trust = Trust::from_toml(&workspace.read_text("next/trust.toml")).unwrap();
        assert_eq!(trust.task.parameters().norm_bound, None);
    }
}

#[test]
fn the_largest_task_needs_no_norm_bound() {
    let workspace = Workspace::new();
    workspace.expect_success("init task --dimension 33554432 --max-clients 500000");
    assert_eq!(workspace.read_trust().task.parameters().norm_bound, None);
}
