//! `onesum up`, `add-aggregator` and `remove-aggregator` on one host.

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

use onesum_cluster::{ProcessEntry, Role};
use onesum_protocol::api::CURRENT_ROUND_PATH;
use onesum_testing::wait_until;
use rustix::process::Signal;

use crate::support::{
    ChildGuard, Workspace, is_alive, list_files, probe_url, read_process_field, send_signal,
};

fn is_offering_round(workspace: &Workspace, aggregator: &ProcessEntry) -> bool {
    let trust = workspace.read_trust();
    let path = trust.build_base_path().unwrap() + CURRENT_ROUND_PATH;
    probe_url(&trust, &format!("{}{path}", aggregator.url))
}

/// Returns the listed pids and the launchers' pids.
fn list_pids(processes: &[ProcessEntry]) -> Vec<u32> {
    let enclaves = processes
        .iter()
        .filter(|process| process.role == Role::Enclave);
    let launchers = enclaves.map(|enclave| {
        read_process_field(enclave.pid, "PPid")
            .unwrap()
            .parse()
            .unwrap()
    });
    processes
        .iter()
        .map(|process| process.pid)
        .chain(launchers)
        .collect()
}

#[test]
fn lists_ready_processes_and_stops_them_all() {
    let workspace = Workspace::with_deployment("");
    let mut supervisor = workspace.start_supervisor("task");
    let processes = supervisor.wait_until_ready();

    let json: serde_json::Value =
        serde_json::from_str(&workspace.read_text("task/processes.json")).unwrap();
    let url = format!("http://127.0.0.1:{}", workspace.get_base_port());
    assert_eq!(
        json[0],
        serde_json::json!({"name": "aggregator-0", "role": "aggregator", "pid": processes[0].pid, "url": url})
    );
    let (enrolment_server, others) = processes.split_last().unwrap();
    assert_eq!(enrolment_server.name, "enrolment-0");
    let (aggregators, enclaves) = others.split_at(3);
    assert!(
        aggregators
            .iter()
            .all(|aggregator| is_offering_round(&workspace, aggregator))
    );
    assert_eq!(enclaves.len(), 4);
    for enclave in enclaves {
        let limits = fs::read_to_string(format!("/proc/{}/limits", enclave.pid)).unwrap();
        assert!(
            limits.contains(" 64000000 "),
            "the listed pid is not the capped process: {limits}"
        );
    }
    workspace.expect_failure("up task", 1, "another `onesum up` is running");
    assert_eq!(supervisor.read_processes(), processes);

    let pids = list_pids(&processes);
    send_signal(aggregators[0].pid, Signal::STOP);
    assert!(supervisor.stop(Signal::TERM).success());
    assert!(!pids.into_iter().any(is_alive));
    assert!(!workspace.resolve("task/processes.json").exists());
}

#[test]
fn restarts_every_node_that_dies() {
    let workspace = Workspace::with_deployment("--backend cluster --tls");
    let mut supervisor = workspace.start_supervisor("task");
    let before = supervisor.wait_until_ready();
    assert_eq!(before.len(), 14);
    for process in &before {
        send_signal(process.pid, Signal::KILL);
    }
    wait_until("every node has a new process", || {
        supervisor
            .read_processes()
            .iter()
            .zip(&before)
            .all(|(new, old)| new.pid != old.pid && is_alive(new.pid))
    });
    wait_until("a round is open again", || {
        is_offering_round(&workspace, &before[0])
    });
    assert!(supervisor.stop(Signal::INT).success());
}

#[test]
fn restarts_no_node_that_was_removed_from_the_manifest() {
    let workspace = Workspace::with_deployment("");
    let mut supervisor = workspace.start_supervisor("task");
    let mut processes = supervisor.wait_until_ready();
    let removed = processes.remove(1);
    let manifest = workspace.read_text("task/nodes.toml");
    let tables = (manifest.split("[[node]]")).filter(|table| !table.contains(&removed.name));
    workspace.write_file("task/nodes.toml", Vec::from_iter(tables).join("[[node]]"));
    send_signal(removed.pid, Signal::KILL);
    wait_until("the exit is noticed", || {
        !supervisor.read_processes().contains(&removed)
    });
    assert_eq!(supervisor.read_processes(), processes);
}

#[test]
fn starts_an_added_node_while_it_waits_for_readiness() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    let manifest = workspace.read_text("task/nodes.toml");
    let tables = (manifest.split("[[node]]")).filter(|table| !table.contains("enclave-3"));
    workspace.write_file("task/nodes.toml", Vec::from_iter(tables).join("[[node]]"));
    let mut supervisor = workspace.start_supervisor("task");
    wait_until("the nodes have started", || {
        workspace.resolve("task/logs/aggregator-0.log").exists()
    });
    // The first start needs all four replicas.
    workspace.write_file("nodes.toml", manifest);
    fs::rename(
        workspace.resolve("nodes.toml"),
        workspace.resolve("task/nodes.toml"),
    )
    .unwrap();
    assert_eq!(supervisor.wait_until_ready().len(), 6);
}

#[test]
fn killed_supervisor_leaves_nothing_and_can_start_again() {
    let workspace = Workspace::with_deployment("--backend cluster --aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    let processes = supervisor.wait_until_ready();
    let pids = list_pids(&processes);
    // A stopped enclave cannot notice that its input has closed.
    send_signal(processes[1].pid, Signal::STOP);
    supervisor.stop(Signal::KILL);
    wait_until("every node has ended", || {
        !pids.iter().copied().any(is_alive)
    });

    fs::rename(workspace.resolve("task"), workspace.resolve("moved")).unwrap();
    let processes = workspace.start_supervisor("moved").wait_until_ready();
    assert!(processes.iter().all(|process| !pids.contains(&process.pid)));
}

#[test]
fn port_in_use_is_reported_before_any_node_starts() {
    let workspace = Workspace::with_deployment("");
    let address = format!("127.0.0.1:{}", workspace.get_base_port() + 4);
    let _listener = TcpListener::bind(&address).unwrap();
    workspace.expect_failure(
        "up task",
        1,
        &format!("enclave-1 cannot listen on {address}"),
    );
    assert!(!workspace.resolve("task/logs").exists());
}

#[test]
fn missing_deployment_and_missing_etcd_are_named() {
    let workspace = Workspace::with_deployment("--backend cluster");
    workspace.expect_failure("up missing", 1, "onesum init");
    let output = workspace
        .build_command("up task")
        .env("PATH", workspace.resolve("missing"))
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("etcd: it is not on PATH"));
}

#[test]
fn role_that_cannot_start_fails_with_its_log() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    workspace.expect_success("format --config task/aggregator-0/config.toml");
    fs::remove_file(workspace.resolve("task/aggregator-0/receipt.key")).unwrap();
    let stderr = workspace.expect_failure("up task", 1, "aggregator-0 exited during start-up");
    assert!(stderr.contains("receipt.key"), "{stderr}");
}

#[test]
fn first_start_with_a_broken_replica_fails_with_its_log() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    assert!(!workspace.resolve("task/enclave-0/data").exists());
    fs::remove_file(workspace.resolve("task/enclave-2/platform.key")).unwrap();
    let stderr = workspace.expect_failure("up task", 1, "enclave-2 exited during start-up");
    assert!(stderr.contains("platform.key"), "{stderr}");
}

#[test]
fn one_broken_replica_does_not_prevent_a_later_start_up() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    supervisor.wait_until_ready();
    supervisor.stop(Signal::TERM);
    fs::remove_file(workspace.resolve("task/enclave-2/platform.key")).unwrap();
    let processes = workspace.start_supervisor("task").wait_until_ready();
    assert!(processes.iter().all(|process| process.name != "enclave-2"));
}

#[test]
fn added_aggregator_joins_the_running_deployment() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    let before = supervisor.wait_until_ready();
    workspace.expect_failure(
        "add-aggregator task --host a --address 127.0.0.2",
        2,
        "one host",
    );
    workspace.expect_success("add-aggregator task");
    wait_until("the aggregator is listed", || {
        supervisor.read_processes().len() > before.len()
    });
    let mut processes = supervisor.read_processes();
    let added = processes.pop().unwrap();
    assert_eq!((added.name.as_str(), processes), ("aggregator-1", before));
    wait_until("it offers the round", || {
        is_offering_round(&workspace, &added)
    });
}

#[test]
fn removed_aggregator_exits_and_the_next_one_takes_its_port() {
    let workspace = Workspace::with_deployment("--aggregators 2");
    let mut supervisor = workspace.start_supervisor("task");
    let mut processes = supervisor.wait_until_ready();
    let removed = processes.remove(0);

    workspace.expect_success("remove-aggregator task aggregator-0");
    workspace.expect_failure("remove-aggregator task aggregator-1", 2, "only aggregator");
    wait_until("the aggregator is unlisted", || {
        supervisor.read_processes() == processes
    });
    assert!(!is_alive(removed.pid) && !workspace.resolve("task/aggregator-0").exists());
    let log = workspace.read_text("task/up.log");
    assert!(
        log.contains("aggregator-0 exited (exit status: 0)"),
        "{log}"
    );

    workspace.expect_success("add-aggregator task");
    wait_until("an aggregator offers the round at that port", || {
        is_offering_round(&workspace, &removed)
    });
}

#[test]
fn replicas_are_replaced_and_added_whether_or_not_the_supervisor_runs() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    workspace.expect_failure("replace-replica task 1", 2, "start the deployment once");
    let mut supervisor = workspace.start_supervisor("task");
    supervisor.wait_until_ready();
    supervisor.stop(Signal::TERM);
    workspace.expect_success("replace-replica task 1");
    let mut supervisor = workspace.start_supervisor("task");
    let before = supervisor.wait_until_ready();
    for command in ["replace-replica task 1", "add-replicas task"] {
        workspace.expect_success(command);
    }
    let command = format!("status --url {}", before[0].url);
    wait_until("six replicas vote", || {
        workspace
            .expect_success(&command)
            .matches(" voting,")
            .count()
            == 6
    });
    let removed = before
        .iter()
        .find(|process| process.name == "enclave-1-1")
        .unwrap();
    wait_until("the removed replica has stopped", || !is_alive(removed.pid));
    assert_eq!(supervisor.read_processes()[0], before[0]);
}

#[test]
fn only_the_first_start_formats_the_storage() {
    for (options, directories) in [
        (
            "--backend cluster",
            &[
                "etcd-0/data",
                "etcd-1/data",
                "etcd-2/data",
                "store-0/data",
                "store-1/data",
                "store-2/data",
            ][..],
        ),
        ("", &["storage"]),
    ] {
        let workspace = Workspace::with_deployment(&format!("--aggregators 1 {options}"));
        let has_label =
            || (list_files(&workspace.resolve("task")).iter()).any(|path| path.ends_with("_label"));
        assert!(!has_label());
        let mut supervisor = workspace.start_supervisor("task");
        let url = supervisor.wait_until_ready().remove(0).url;
        supervisor.stop(Signal::TERM);
        assert!(has_label());

        for directory in directories {
            let path = workspace.resolve("task").join(directory);
            fs::remove_dir_all(&path).unwrap();
            fs::create_dir(path).unwrap();
        }
        let mut supervisor = workspace.start_supervisor("task");
        wait_until("the aggregator names the remedy", || {
            let output = workspace
                .build_command(&format!("status --url {url}"))
                .output();
            String::from_utf8(output.unwrap().stdout)
                .unwrap()
                .contains("onesum restore")
        });
        supervisor.stop(Signal::TERM);
        assert!(!has_label());
    }
}

#[test]
fn local_deployment_starts_node_by_node_without_a_format_command() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    let start_node = |name: &str| {
        let role = name.split_once('-').unwrap().0;
        let mut command =
            workspace.build_command(&format!("{role} --config task/{name}/config.toml"));
        ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let _nodes = [
        "aggregator-0",
        "enclave-0",
        "enclave-1",
        "enclave-2",
        "enclave-3",
    ]
    .map(start_node);
    let url = format!("http://127.0.0.1:{}/readyz", workspace.get_base_port());
    wait_until("the aggregator is ready", || {
        probe_url(&workspace.read_trust(), &url)
    });
    assert!(
        !workspace
            .resolve("task/aggregator-0/format.pending")
            .exists()
    );
}

#[test]
fn first_start_fails_on_a_store_that_is_not_empty() {
    let workspace = Workspace::with_deployment("--backend cluster --aggregators 1");
    workspace.write_file("task/store-1/data/notes.txt", "text");
    let message = workspace.expect_failure("up task", 1, "notes.txt");
    assert!(message.contains("store-1"), "{message}");
    fs::remove_file(workspace.resolve("task/store-1/data/notes.txt")).unwrap();
    workspace.start_supervisor("task").wait_until_ready();
}

#[test]
fn removed_store_frees_its_port_but_not_its_name() {
    let workspace = Workspace::with_deployment("--backend cluster --aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    supervisor.wait_until_ready();
    let add_store = |expected_name: &str| {
        let output = workspace.expect_success("add-store task");
        let url = output
            .strip_prefix(&format!("added {expected_name} at "))
            .expect(&output);
        url.split_once(';').unwrap().0.to_owned()
    };
    let removed_url = add_store("store-3");
    workspace.expect_success("remove-store store-3 --config task/aggregator-0/config.toml");
    assert_ne!(add_store("store-4"), removed_url);

    let mut manifest: toml::Table = workspace.read_text("task/nodes.toml").parse().unwrap();
    (manifest["node"].as_array_mut().unwrap())
        .retain(|node| node["name"].as_str() != Some("store-3"));
    workspace.write_file("task/nodes.toml", manifest.to_string());
    assert_eq!(add_store("store-5"), removed_url);
}

#[test]
fn directory_is_added_as_a_store_while_the_aggregator_runs() {
    let workspace = Workspace::with_deployment("--aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    let url = supervisor.wait_until_ready().remove(0).url;
    workspace.expect_failure("add-store task", 2, "--config and --address");
    let command = "add-store --config task/aggregator-0/config.toml --address";
    let output = workspace.expect_success(&format!("{command} blobs-3/ --zone disk-2"));
    assert_eq!(output, "added store-3 at blobs-3\n");
    workspace.expect_failure(&format!("{command} blobs-4"), 1, "--zone");
    wait_until("the store is healthy", || {
        (workspace.expect_success(&format!("status --url {url}")))
            .contains("store-3: healthy, zone disk-2")
    });
}
