//! Deployments on separate hosts, for which different loopback addresses stand in.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::Duration;

use onesum_client::{Client, ClientOptions};
use onesum_launcher::get_memory_directory;
use onesum_protocol::Trust;
use onesum_protocol::api::CURRENT_ROUND_PATH;
use onesum_testing::wait_until;
use rustix::process::Signal;

use crate::support::{ChildGuard, Supervisor, Workspace, get_program, list_files, probe_url};

const SAMPLE_HOSTS: &str = include_str!("../../../../deploy/hosts.toml");
const HOST_NAMES: [&str; 9] = [
    "host-a", "host-b", "host-c", "host-d", "host-e", "host-f", "host-g", "host-h", "host-i",
];

/// Moves each host's directory out of the deployment's, starts it, and waits until all are ready.
fn start_hosts(workspace: &Workspace) -> [Supervisor; 9] {
    let mut supervisors = HOST_NAMES.map(|name| start_host(workspace, name));
    for supervisor in &mut supervisors {
        supervisor.wait_until_ready();
    }
    supervisors
}

fn start_host(workspace: &Workspace, name: &str) -> Supervisor {
    let directory = workspace.resolve("task/hosts").join(name);
    fs::rename(directory, workspace.resolve(name)).unwrap();
    workspace.start_supervisor(name)
}

fn create_hosts() -> Workspace {
    let workspace = Workspace::new();
    workspace.write_file("hosts.toml", SAMPLE_HOSTS.replace("192.0.2.", "127.0.1."));
    workspace.initialize("--hosts hosts.toml");
    workspace
}

#[test]
fn hosts_share_no_secret_but_the_aggregators_receipt_key() {
    let workspace = create_hosts();
    let mut secrets = BTreeSet::new();
    for path in list_files(&workspace.resolve("task")) {
        if path.ends_with("receipt.key") {
            let owner = path
                .parent()
                .unwrap()
                .file_name()
                .unwrap()
                .to_string_lossy();
            assert!(
                owner == "authority" || owner.starts_with("aggregator-"),
                "{owner}"
            );
        } else if path.extension().is_some_and(|extension| extension == "key") {
            assert!(
                secrets.insert(fs::read(&path).unwrap()),
                "{} is a copy",
                path.display()
            );
        } else if path.ends_with("config.toml") || path.ends_with("etcd.yaml") {
            assert!(
                !fs::read_to_string(&path).unwrap().contains("http://"),
                "{}",
                path.display()
            );
        }
    }
    let entries = fs::read_dir(workspace.resolve("task/hosts/host-g")).unwrap();
    let names: BTreeSet<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    assert!(
        names.iter().eq(["enclave-3", "nodes.toml", "trust.toml"]),
        "{names:?}"
    );
    workspace.expect_failure("up task", 1, "hosts/");
    workspace.expect_failure(
        "enroll task/hosts/host-a --count 1 --output devices",
        1,
        "not a host's directory",
    );
}

#[test]
fn a_pinned_trust_file_takes_no_round_of_a_second_installation_until_the_owners_recover_it() {
    let workspace = Workspace::new();
    let roles = ["\"aggregator\", \"store\", \"etcd\""].into_iter();
    let hosts = (1..)
        .zip(roles.chain(["\"enclave\""; 4]))
        .map(|(number, roles)| {
            let name = HOST_NAMES[number + 1];
            format!(
                "[[host]]\nname = \"{name}\"\naddress = \"127.0.1.{number}\"\nroles = [{roles}]\n"
            )
        });
    workspace.write_file("hosts.toml", String::from_iter(hosts));
    workspace.initialize("--hosts hosts.toml --round-seconds 3600");
    let (originals, names) = (workspace.resolve("originals"), &HOST_NAMES[2..7]);
    fs::rename(workspace.resolve("task/hosts"), &originals).unwrap();
    let install_hosts = || {
        // New machines remember no permit.
        for platform_key in &workspace.read_trust().platform_keys {
            let _absent_at_first = fs::remove_dir_all(get_memory_directory(platform_key));
        }
        let mut supervisors = Vec::from_iter(names.iter().map(|name| {
            let _absent_at_first = fs::remove_dir_all(workspace.resolve(name));
            let mut copy = Command::new("cp");
            let copy = copy.arg("-a").arg(originals.join(name));
            assert!(
                copy.arg(workspace.resolve(name))
                    .status()
                    .unwrap()
                    .success()
            );
            workspace.start_supervisor(name)
        }));
        (supervisors.iter_mut()).for_each(|supervisor| drop(supervisor.wait_until_ready()));
        supervisors
    };
    workspace.expect_failure(
        "enroll task --count 1 --output devices",
        1,
        "onesum pin-genesis",
    );
    // An app can ship this file, and get its credentials from an enrolment server.
    let unpinned = workspace.read_trust();
    let first = install_hosts();
    workspace.expect_success("enroll task --count 1 --output devices");
    let digest = workspace.read_trust().genesis_digest.unwrap();
    let output = workspace.expect_success("pin-genesis task");
    assert!(output.contains(&digest.to_string()), "{output}");
    let url = format!("https://127.0.1.1:{}", workspace.get_base_port());
    // Each client is new, and so has no witness of the first installation.
    let fetch_open_round = |trust: Trust| {
        let options = ClientOptions {
            retry_timeout: Duration::ZERO,
            ..ClientOptions::default()
        };
        let client = Client::with_options(trust, vec![url.parse().unwrap()], options).unwrap();
        let open = tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(client.fetch_open_round());
        open.map(|open| open.round.number().0)
            .map_err(|error| format!("{error:?}"))
    };
    assert_eq!(fetch_open_round(workspace.read_trust()), Ok(1));
    drop(first);

    let _second = install_hosts();
    let error = fetch_open_round(unpinned).unwrap_err();
    assert!(error.contains("GenesisUnpinned"), "{error}");
    let error = fetch_open_round(workspace.read_trust()).unwrap_err();
    assert!(error.contains("OtherGenesis"), "{error}");
    workspace.expect_failure("pin-genesis task", 1, "second installation");
    assert_eq!(workspace.read_trust().genesis_digest, Some(digest));
    run_with_permits(&workspace, "recover task --force", 0..4);
    let store_url = format!("https://127.0.1.1:{}", workspace.get_base_port() + 1);
    workspace.expect_success(&format!(
        "set-store store-0 --address {store_url} --config host-c/aggregator-0/config.toml"
    ));
    let trust = workspace.read_trust();
    let current_url = format!(
        "{url}{}{CURRENT_ROUND_PATH}",
        trust.build_base_path().unwrap()
    );
    wait_until("the recovered service is ready", || {
        probe_url(&trust, &current_url)
    });
    assert_eq!(fetch_open_round(workspace.read_trust()), Ok(1_000_000_001));
}

#[test]
fn each_host_runs_from_its_own_directory_and_a_new_one_joins() {
    let workspace = create_hosts();
    let mut supervisors = start_hosts(&workspace);
    let process_counts = supervisors
        .each_mut()
        .map(|supervisor| supervisor.wait_until_ready().len());
    assert_eq!(process_counts, [3, 3, 3, 1, 1, 1, 1, 1, 1]);

    workspace.expect_failure("add-aggregator task", 2, "separate hosts");
    workspace.expect_failure(
        "add-aggregator task --host host-a --address 127.0.1.11",
        2,
        "127.0.1.1",
    );
    workspace.expect_failure(
        "add-store task --host host-a --address 127.0.1.1",
        2,
        "its own machine",
    );
    workspace.expect_success("add-aggregator task --host host-j --address 127.0.1.10 --zone a");
    workspace.expect_success("add-store task --host host-j --address 127.0.1.10");
    let mut added = start_host(&workspace, "host-j");
    let url = added.wait_until_ready().remove(0).url;
    assert_eq!(
        url,
        format!("https://127.0.1.10:{}", workspace.get_base_port())
    );
    let trust = workspace.read_trust();
    let base_path = trust.build_base_path().unwrap();
    assert!(probe_url(
        &trust,
        &format!("{url}{base_path}{CURRENT_ROUND_PATH}")
    ));
    let command = format!("status --url {url} --trust task/trust.toml");
    wait_until("the added store is healthy", || {
        (workspace.expect_success(&command)).contains("store-3: healthy, zone a, latency ")
    });
    let output = workspace.expect_success(&command);
    assert!(
        output.contains("count only the stores") && !output.contains("any one host"),
        "{output}"
    );
    let output = workspace.expect_success(&format!("{command} --deployment task"));
    for kind in ["host", "zone"] {
        assert!(
            output.contains(&format!(
                "any one {kind} loses no receipt, and intake continues"
            )),
            "{output}"
        );
    }
}

#[test]
fn invalid_hosts_files_write_nothing() {
    let workspace = Workspace::new();
    for (original, replacement, expected_code, expected_message) in [
        ("[\"enclave\"]", "[]", 2, "5 enclave nodes; expected 4 or 6"),
        ("\"etcd\"", "\"etcd\", \"etcd\"", 2, "4 etcd nodes"),
        ("\"store\"", "\"store\", \"store\"", 2, "its own machine"),
        ("host-d", "host-c", 2, "two hosts are named host-c"),
        ("host-d", "../d", 2, "host name"),
        ("zone = \"a\"", "zone = \"a b\"", 1, "invalid zone \"a b\""),
        ("zone = \"a\"", "", 2, "host host-a has no zone"),
        ("zone = \"c\"", "zone = \"A\"", 2, "differ only in case"),
        ("9\"\nzone = \"c\"", "9\"", 2, "host host-i has no zone"),
        (
            "192.0.2.2",
            "192.0.2.1",
            2,
            "has the address of host host-a in zone a",
        ),
        ("192.0.2.4", "192.0.2.4:80", 2, "without a scheme or port"),
        (
            "roles = [\"enclave\"]",
            "role = \"enclave\"",
            1,
            "unknown field `role`",
        ),
    ] {
        workspace.write_file(
            "hosts.toml",
            SAMPLE_HOSTS.replacen(original, replacement, 1),
        );
        workspace.expect_failure(
            "init task --hosts hosts.toml",
            expected_code,
            expected_message,
        );
        assert!(!workspace.resolve("task").exists());
    }
}

#[test]
fn replica_that_shares_a_machine_is_refused() {
    let workspace = Workspace::new();
    let expect_refusal = |hosts: String| {
        workspace.write_file("hosts.toml", hosts);
        workspace.expect_failure("init task --hosts hosts.toml", 2, "would share a machine");
        assert!(!workspace.resolve("task").exists());
    };
    for roles in [
        "aggregator",
        r#"store", "store"#,
        r#"etcd", "etcd"#,
        "enclave",
    ] {
        let roles = format!(r#"["enclave", "{roles}"]"#);
        expect_refusal(SAMPLE_HOSTS.replacen(r#"["enclave"]"#, &roles, 1));
    }
    for (first, second) in [
        ("192.0.2.11", "192.0.2.11"),
        ("192.0.2.11", "::ffff:192.0.2.11"),
        ("2001:db8::1", "2001:DB8:0::1"),
        ("a.test", "A.test."),
        ("localhost", "127.0.0.1"),
        ("192.0.2.11", "a.test\"\nlisten = \"192.0.2.11"),
    ] {
        // The address of an aggregator's host, and that of another replica's.
        for other_address in ["192.0.2.1", "192.0.2.5"] {
            expect_refusal(
                SAMPLE_HOSTS
                    .replace(other_address, first)
                    .replace("192.0.2.4", second),
            );
        }
    }
}

#[test]
fn aggregator_is_not_added_to_a_replicas_machine() {
    let workspace = create_hosts();
    let files = list_files(&workspace.resolve("task/hosts"));
    for name in ["host-d", "host-j"] {
        let command = format!("add-aggregator task --host {name} --address 127.0.1.4");
        workspace.expect_failure(&command, 2, "would share a machine with enclave-0");
    }
    assert_eq!(list_files(&workspace.resolve("task/hosts")), files);
}

#[test]
fn added_node_has_the_zone_of_its_host() {
    let workspace = create_hosts();
    let command = "add-aggregator task --host host-j --address 127.0.1.10";
    workspace.expect_failure(command, 2, "host host-j has no zone");
    workspace.expect_success(&format!("{command} --zone e"));
    workspace.expect_failure(&format!("{command} --zone a"), 2, "host host-j in zone e");
    workspace.expect_success(command);

    let file: toml::Table = (workspace
        .read_text("task/authority/deployment.toml")
        .parse())
    .unwrap();
    let nodes = file["topology"]["node"].as_array().unwrap().iter();
    let zones = nodes.filter(|node| node["role"].as_str() == Some("aggregator"));
    let zones = Vec::from_iter(zones.map(|node| node["host"]["zone"].as_str().unwrap()));
    assert_eq!(zones, ["a", "b", "c", "e", "e"]);
}

#[test]
fn removed_aggregator_frees_its_port_and_gets_no_new_secret() {
    let workspace = create_hosts();
    let add_aggregator = |host: &str, address: &str| {
        let command = format!("add-aggregator task --host {host} --address {address} --zone a");
        let output = workspace.expect_success(&command);
        let url = format!("https://{address}:{};", workspace.get_base_port());
        assert!(output.contains(&url), "{output}");
    };
    add_aggregator("first", "127.0.1.11");
    workspace.expect_failure(
        "remove-aggregator task aggregator-0",
        2,
        "formats the storage",
    );
    fs::remove_file(workspace.resolve("task/hosts/host-a/aggregator-0/format.pending")).unwrap();
    for name in ["aggregator-3", "aggregator-0"] {
        workspace.expect_success(&format!("remove-aggregator task {name}"));
    }
    assert!(!(workspace.read_text("task/hosts/host-a/nodes.toml")).contains("aggregator"));
    add_aggregator("second", "127.0.1.11");
    // The store and the etcd member of this host have higher ports.
    add_aggregator("host-a", "127.0.1.1");

    // Staging needs running replicas, so the current key stands for a staged one.
    let [key, staged_key] = ["receipt.key", "receipt.staged.key"]
        .map(|name| workspace.resolve("task/authority").join(name));
    fs::copy(key, staged_key).unwrap();
    workspace.expect_success("rotate-receipt-key task --activate");
    for removed_path in ["first", "host-a/aggregator-0"] {
        assert!(!workspace.resolve("task/hosts").join(removed_path).exists());
    }
    for name in ["aggregator-0", "store-0"] {
        let command = format!("remove-aggregator task {name}");
        workspace.expect_failure(&command, 2, "expected one of aggregator-1, aggregator-2");
    }
}

#[test]
fn tasks_that_run_side_by_side_share_no_machine_of_a_replica() {
    let workspace = create_hosts();
    let first_hosts = workspace.read_text("hosts.toml");
    // Only the machines without a replica are those of the first task.
    let move_replicas = |subnet: u8| {
        (4..=9).fold(first_hosts.clone(), |hosts, number| {
            hosts.replace(&format!("0.1.{number}"), &format!("0.{subnet}.{number}"))
        })
    };
    let expect_refusal = |source: &str, hosts: String, other_node: &str| {
        workspace.write_file("other.toml", hosts);
        let command = format!("init refused --from {source} --hosts other.toml");
        workspace.expect_failure(&command, 2, &format!("with {other_node} of task"));
        assert!(!workspace.resolve("refused").exists());
    };
    let hosts = move_replicas(2);
    expect_refusal("task", hosts.replace("0.1.1", "0.1.4"), "enclave-0");
    expect_refusal("task", hosts.replace("0.2.5", "0.1.5"), "enclave-1");
    let swapped_hosts = hosts.replace("0.1.1", "0.2.1").replace("0.2.4", "0.1.1");
    expect_refusal("task", swapped_hosts, "aggregator-0");

    workspace.write_file("second.toml", hosts);
    workspace.expect_success("init second --from task --hosts second.toml --base-port 7500");
    for (directory, address) in [("second", "127.0.1.7"), ("task", "127.0.2.7")] {
        for command in ["add-aggregator", "add-store"] {
            let command = format!("{command} {directory} --host new --address {address} --zone d");
            workspace.expect_failure(&command, 2, "with enclave-3 of task");
        }
        let hosts = move_replicas(3).replace("127.0.1.1", address);
        expect_refusal(directory, hosts, "enclave-3");
    }
    // The error names this file, for when the other task has ended.
    fs::remove_file(workspace.resolve("second/authority/other-tasks.toml")).unwrap();
    workspace.expect_success("add-aggregator second --host new --address 127.0.1.7 --zone d");
}

#[test]
fn command_that_needs_a_missing_secret_fails_and_writes_nothing() {
    let workspace = create_hosts();
    let addition = "add-aggregator task --host host-j --address 127.0.1.10 --zone a";
    for (name, command) in [
        ("genesis.bin", addition),
        ("receipt.key", addition),
        ("tls-authority.key", addition),
        ("enrolment.key", "init next --from task"),
    ] {
        let path = workspace.resolve("task/authority").join(name);
        fs::rename(&path, workspace.resolve(name)).unwrap();
        let files = list_files(&workspace.resolve("task/hosts"));
        workspace.expect_failure(command, 1, name);
        assert_eq!(list_files(&workspace.resolve("task/hosts")), files);
        fs::rename(workspace.resolve(name), &path).unwrap();
    }
}

#[test]
fn no_device_is_enrolled_until_the_original_platform_secrets_are_deleted() {
    let workspace = create_hosts();
    let command = "enroll task --count 1 --output devices";
    for name in HOST_NAMES {
        workspace.expect_failure(command, 1, "platform.key is still on this machine");
        fs::remove_dir_all(workspace.resolve("task/hosts").join(name)).unwrap();
    }
    workspace.expect_failure(command, 1, "pins no genesis");
}

#[test]
fn the_commands_that_migrate_names_write_the_files_of_a_restored_replica_again() {
    let workspace = create_hosts();
    let list_paths = || {
        let mut paths = list_files(&workspace.resolve("task/hosts"));
        paths.retain(|path| path.ends_with("onesum-enclave") || path.ends_with("trust.toml"));
        BTreeSet::from_iter(paths)
    };
    let (mut expected_paths, expected_trust) =
        (list_paths(), workspace.read_text("task/trust.toml"));
    expected_paths.retain(|path| {
        HOST_NAMES[3..]
            .iter()
            .any(|name| path.iter().any(|part| part == *name))
    });
    fs::remove_dir_all(workspace.resolve("task/hosts")).unwrap();
    let output = Workspace::with_deployment("").expect_success("migrate task");
    for quoted in output.split("`onesum ").skip(1) {
        workspace.expect_success(quoted.split_once('`').unwrap().0);
    }
    assert_eq!(list_paths(), expected_paths);
    assert_eq!(workspace.read_text("task/trust.toml"), expected_trust);
}

#[test]
fn recovery_refuses_an_empty_key_prefix_and_uses_the_configured_one() {
    let workspace = create_hosts();
    let edit_file = |path: &str, old_text: &str, new_text: &str| {
        let text = fs::read_to_string(workspace.resolve(path)).unwrap();
        assert!(text.contains(old_text), "{text}");
        workspace.write_file(path, text.replace(old_text, new_text));
    };
    for (index, host) in HOST_NAMES[..3].iter().enumerate() {
        let path = format!("task/hosts/{host}/aggregator-{index}/config.toml");
        edit_file(&path, "\"onesum/\"", "\"other/\"");
    }
    let _supervisors = start_hosts(&workspace);

    workspace.expect_failure("recover task --force", 1, "key_prefix");
    let setting = "[aggregator]\nkey_prefix = \"other/\"\n";
    edit_file("task/authority/deployment.toml", "[aggregator]\n", setting);
    let (output, _) = run_with_permits(&workspace, "recover task --force", 0..6);
    assert!(output.contains("Epoch 1 "), "{output}");
}

/// Runs a command that signs a link, and takes each step that it prints: it starts new hosts, moves files to
/// their hosts, and permits the link at `replica_indexes`. Returns its output, and the new hosts' supervisors.
fn run_with_permits(
    workspace: &Workspace,
    command: &str,
    replica_indexes: Range<usize>,
) -> (String, Vec<Supervisor>) {
    let mut command = workspace.build_command(command);
    let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let (mut output, mut supervisors) = (String::new(), Vec::new());
    for line in BufReader::new(process.0.stdout.take().unwrap()).lines() {
        let line = line.unwrap();
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["Added", ..] => {
                let (_, rest) = line.split_once("task/hosts/").unwrap();
                supervisors.push(start_host(workspace, rest.split('`').next().unwrap()));
            }
            ["Move", path, ..] => {
                let destination = path.strip_prefix("task/hosts/").unwrap();
                fs::rename(workspace.resolve(path), workspace.resolve(destination)).unwrap();
            }
            ["Copy", path, ..] => {
                for index in replica_indexes.clone() {
                    let is_waiting = process.0.try_wait().unwrap().is_none();
                    assert!(is_waiting, "replica {index} needed no permit");
                    let config = format!("{}/enclave-{index}/config.toml", HOST_NAMES[3 + index]);
                    workspace.expect_success(&format!("permit {path} --config {config}"));
                }
            }
            _ => {}
        }
        output += &(line + "\n");
    }
    assert!(process.0.wait().unwrap().success(), "{output}");
    (output, supervisors)
}

/// Waits until the first aggregator reports `count` replicas, all healthy.
fn wait_for_replicas(workspace: &Workspace, count: usize) {
    let url = format!("https://127.0.1.1:{}", workspace.get_base_port());
    wait_until("every replica votes", || {
        let status =
            workspace.expect_success(&format!("status --url {url} --trust task/trust.toml"));
        status.matches("replica ").count() == count && status.matches(" voting,").count() == count
    });
}

#[test]
fn roster_changes_wait_for_new_hosts_and_for_permits() {
    let workspace = Workspace::new();
    let hosts = SAMPLE_HOSTS.replace("192.0.2.", "127.0.1.");
    let (first_hosts, added_hosts) =
        hosts.split_at(hosts.find("[[host]]\nname = \"host-h").unwrap());
    workspace.write_file("hosts.toml", first_hosts);
    workspace.write_file("added.toml", added_hosts);
    let output = workspace.initialize("--hosts hosts.toml");
    assert!(output.contains("zone a can lose receipts"), "{output}");
    let mut supervisors = Vec::from_iter(
        HOST_NAMES[..7]
            .iter()
            .map(|name| start_host(&workspace, name)),
    );
    (supervisors.iter_mut()).for_each(|supervisor| drop(supervisor.wait_until_ready()));

    // Each later permit must verify the new owners, whom no host's trust file has.
    run_with_permits(&workspace, "rotate-owner-keys task", 0..3);
    for (command, expected_message) in [
        ("add-replicas task", "separate hosts"),
        ("add-replicas task --hosts hosts.toml", "exactly two hosts"),
        (
            "replace-replica task 3 --host host-a --address 127.0.1.1",
            "would share a machine",
        ),
    ] {
        workspace.expect_failure(command, 2, expected_message);
    }
    let (output, _added) =
        run_with_permits(&workspace, "add-replicas task --hosts added.toml", 0..3);
    assert!(output.contains("any one zone loses no receipt"), "{output}");
    wait_for_replicas(&workspace, 6);

    // The command is interrupted once the new host has its secret.
    let command = "replace-replica task 0 --host host-j --address 127.0.1.10 --zone a";
    let mut process = ChildGuard(
        workspace
            .build_command(command)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
    assert!(
        lines
            .next()
            .unwrap()
            .unwrap()
            .starts_with("Added enclave-0-1 ")
    );
    drop(process);
    let other_command = command
        .replace("task 0", "task 1")
        .replace("host-j", "host-k");
    workspace.expect_failure(&other_command, 2, "enclave-0-1 is unfinished");
    let secret = fs::read(workspace.resolve("task/hosts/host-j/enclave-0-1/platform.key")).unwrap();
    let (output, _new) = run_with_permits(&workspace, command, 1..5);
    assert!(
        output.contains("On host host-d, stop enclave-0 "),
        "{output}"
    );
    assert!(fs::read(workspace.resolve("host-j/enclave-0-1/platform.key")).unwrap() == secret);
    supervisors[3].stop(Signal::TERM);
    wait_for_replicas(&workspace, 6);
}

#[test]
fn recovery_waits_for_permits_and_names_the_stores_that_must_join() {
    let workspace = create_hosts();
    let mut supervisors = start_hosts(&workspace);
    for supervisor in &mut supervisors[7..] {
        supervisor.stop(Signal::TERM);
    }
    let command = "recover task --force --without-replica 4";
    workspace.expect_failure(command, 1, "replica 5 does not answer");
    let (output, _) = run_with_permits(&workspace, &format!("{command} --without-replica 5"), 0..4);
    assert!(output.contains("Epoch 1 "), "{output}");
    let commands = Vec::from_iter(
        output
            .lines()
            .filter_map(|line| line.strip_prefix("  onesum ")),
    );
    assert_eq!(commands.len(), 3, "{output}");
    for command in commands {
        workspace.expect_success(&command.replace("CONFIG", "host-b/aggregator-1/config.toml"));
    }

    let trust = workspace.read_trust();
    let url = format!("https://127.0.1.1:{}", workspace.get_base_port());
    let client = workspace.build_client(vec![url.parse().unwrap()]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("the new epoch's first round opens", || {
        (runtime.block_on(client.fetch_open_round()))
            .is_ok_and(|open| open.round.task().epoch_digest() != trust.task.epoch_digest())
    });
}

#[test]
fn rollout_waits_for_permits_and_writes_only_the_files_to_copy() {
    let workspace = create_hosts();
    let _supervisors = start_hosts(&workspace);
    workspace.write_new_enclave_binary();
    let command = "upgrade-enclave task --binary new-enclave";
    // A quorum's permits suffice.
    run_with_permits(&workspace, command, 0..4);
    let update = format!(
        "update-host task host-d -- {} apply-update host-d",
        get_program()
    );
    workspace.expect_success(&update);
    wait_for_replicas(&workspace, 6);
    // Only host-d has the staged binary, so the other replicas get it as a file.
    let output = workspace.expect_success(&format!("{command} --activate"));
    assert_eq!(output.matches("wrote ").count(), 5, "{output}");
    assert!(!workspace.resolve("task/hosts/host-d").exists());
    let [installed, expected] = ["host-d/enclave-0/onesum-enclave", "new-enclave"]
        .map(|path| fs::read(workspace.resolve(path)).unwrap());
    assert!(installed == expected);
    workspace.expect_failure(
        &format!("{command} --retire"),
        1,
        "replica 1 runs another binary",
    );
    fs::remove_dir_all(workspace.resolve("task/hosts")).unwrap();
    workspace.expect_success(&format!("{command} --activate"));
    for suffix in ["", "--activate"] {
        workspace.expect_success(&format!("rotate-receipt-key task {suffix}"));
    }
    for (host, file) in [
        (
            "host-a",
            ("aggregator-0/receipt.key", "task/authority/receipt.key"),
        ),
        ("host-e", ("enclave-1/onesum-enclave", "new-enclave")),
    ] {
        let host = workspace.resolve("task/hosts").join(host);
        let expected = [file, ("trust.toml", "task/trust.toml")];
        assert_eq!(list_files(&host), expected.map(|(path, _)| host.join(path)));
        for (copy, original) in expected {
            let original = fs::read(workspace.resolve(original)).unwrap();
            assert!(fs::read(host.join(copy)).unwrap() == original, "{copy}");
        }
    }
}

#[test]
fn permit_needs_a_later_link_that_the_owners_of_this_task_signed() {
    let (workspace, other) = (create_hosts(), Workspace::with_deployment(""));
    other.expect_success("recover task --force");
    let permit_path = workspace.resolve("task/hosts/host-d/enclave-0/platform.permit");
    fs::remove_file(&permit_path).unwrap();
    for (contents, expected_message) in [
        (
            fs::read(other.resolve("task/authority/recovery.bin")).unwrap(),
            "not signed by two owners",
        ),
        (
            fs::read(workspace.resolve("task/authority/genesis.bin")).unwrap(),
            "it is the first genesis",
        ),
        (b"text".to_vec(), "file.bin is invalid"),
    ] {
        workspace.write_file("file.bin", contents);
        let command = "permit file.bin --config task/hosts/host-d/enclave-0/config.toml";
        workspace.expect_failure(command, 1, expected_message);
        assert!(!permit_path.exists());
    }
}
