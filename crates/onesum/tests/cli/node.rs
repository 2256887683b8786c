//! Single nodes: their config files, signals and confinement, and the handle that controls them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};

use onesum_cluster::{Backend, Cluster, InitOptions};
use onesum_testing::{wait_until, wait_until_async};
use rustix::process::{Pid, Resource, getrlimit, prlimit};

use crate::support::{
    ChildGuard, TIMEOUT, Workspace, build_http_client, get_program, is_alive, read_process_field,
};

fn build_options(backend: Backend) -> InitOptions {
    InitOptions {
        dimension: 100,
        aggregator_count: 1,
        backend,
        has_models: Some(false),
        ..InitOptions::default()
    }
}

async fn start_local_cluster(workspace: &Workspace) -> Cluster {
    let mut cluster = Cluster::create(
        &workspace.resolve("task"),
        Path::new(get_program()),
        build_options(Backend::Local),
    )
    .unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster
}

#[test]
fn unknown_config_key_is_reported_by_name_and_line() {
    let workspace = Workspace::with_deployment("--backend cluster");
    for role in ["aggregator", "enclave", "store"] {
        let path = format!("task/{role}-0/config.toml");
        workspace.write_file(
            &path,
            format!(
                "# a comment\nmin_clients = 2\n{}",
                workspace.read_text(&path)
            ),
        );
        let stderr = workspace.expect_failure(
            &format!("{role} --config {path}"),
            1,
            "unknown field `min_clients`",
        );
        assert!(
            stderr.contains("line 2") && stderr.contains(&path),
            "{stderr}"
        );
    }
}

#[test]
fn empty_file_path_is_reported_with_its_config_file_and_field() {
    let workspace = Workspace::with_deployment("--backend cluster");
    for (role, field) in [
        ("aggregator", "trust"),
        ("aggregator", "receipt_key"),
        ("aggregator", "authority"),
        ("aggregator", "private_key"),
        ("enclave", "trust"),
        ("enclave", "platform_secret"),
        ("store", "certificate"),
        ("store", "private_key"),
        ("store", "client_authority"),
    ] {
        let text = workspace.read_text(&format!("task/{role}-0/config.toml"));
        let prefix = format!("{field} = ");
        let line = text.lines().find(|line| line.starts_with(&prefix)).unwrap();
        let empty_field = format!("{prefix}\"\"");
        let path = format!("task/{role}-0/empty.toml");
        workspace.write_file(&path, text.replace(line, &empty_field));
        let command = format!("{role} --config {path}");
        let stderr = workspace.expect_failure(&command, 1, "expected a file path");
        assert!(
            stderr.contains(&empty_field) && stderr.contains(&path),
            "{stderr}"
        );
    }
}

#[test]
fn json_log_format_covers_the_final_error() {
    let stderr = Workspace::new().expect_failure(
        "store --config missing.toml --log-format json",
        1,
        "missing.toml",
    );
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&stderr).unwrap()["level"],
        "ERROR"
    );
}

#[tokio::test]
async fn nodes_accept_crlf_and_a_byte_order_mark_and_exit_cleanly_on_sigterm() {
    let workspace = Workspace::new();
    let mut cluster = Cluster::create(
        &workspace.resolve("task"),
        Path::new(get_program()),
        build_options(Backend::Cluster),
    )
    .unwrap();
    let names = ["aggregator-0", "enclave-0", "store-0"];
    let host_files = ["task/trust.toml", "task/nodes.toml"].map(|path| workspace.resolve(path));
    for path in names
        .map(|name| cluster.get_config_path(name))
        .iter()
        .chain(&host_files)
    {
        fs::write(
            path,
            format!(
                "\u{feff}{}",
                fs::read_to_string(path).unwrap().replace('\n', "\r\n")
            ),
        )
        .unwrap();
    }
    cluster.load_added_nodes().unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    for name in names {
        cluster.terminate(name).unwrap();
        wait_until("the node has exited", || !cluster.is_running(name));
        assert!(cluster.kill(name).unwrap().unwrap().success(), "{name}");
    }
}

#[tokio::test]
async fn handle_pauses_kills_and_starts_nodes_by_name() {
    let workspace = Workspace::new();
    let mut cluster = start_local_cluster(&workspace).await;

    for name in ["aggregator-0", "enclave-3"] {
        let pid = cluster.get_pid(name).unwrap();
        let is_stopped = || read_process_field(pid, "State").unwrap().starts_with('T');
        cluster.pause(name).unwrap();
        wait_until("the node is stopped", is_stopped);
        cluster.resume(name).unwrap();
        wait_until("the node runs", || !is_stopped());
        cluster.kill(name).unwrap();
        wait_until("the node has ended", || !is_alive(pid));
        assert_eq!(cluster.get_pid(name), None);
        assert!(cluster.pause(name).is_err());
        cluster.start(name).unwrap();
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }
    assert!(cluster.start("aggregator-9").is_err());

    let pid = cluster.get_pid("aggregator-0").unwrap();
    drop(cluster);
    assert!(!is_alive(pid));
}

#[tokio::test]
async fn aggregator_that_starts_on_a_full_disk_waits_for_space() {
    let workspace = Workspace::new();
    let mut cluster = start_local_cluster(&workspace).await;
    cluster.kill("aggregator-0").unwrap();

    // With this soft limit and SIGXFSZ ignored, every write to a file fails.
    let script = r#"trap '' XFSZ; ulimit -S -f 0; exec "$0" aggregator --config "$1""#;
    let aggregator = Command::new("sh")
        .args(["-c", script, get_program()])
        .arg(cluster.get_config_path("aggregator-0"))
        .stderr(Stdio::piped())
        .spawn();
    let mut aggregator = ChildGuard(aggregator.unwrap());
    let mut log = BufReader::new(aggregator.0.stderr.take().unwrap()).lines();
    assert!(
        log.any(|line| line.is_ok_and(|line| line.contains("retried") && line.contains("SQLite"))),
        "the aggregator exited"
    );

    let (pid, limit) = (Pid::from_child(&aggregator.0), getrlimit(Resource::Fsize));
    prlimit(Some(pid), Resource::Fsize, limit).unwrap();
    let url = cluster.get_aggregator_urls()[0].join("readyz").unwrap();
    let client = build_http_client(cluster.get_trust());
    wait_until_async("the aggregator is ready", async || {
        let response = client.get(url.clone()).send().await;
        response.is_ok_and(|response| response.status().is_success())
    })
    .await;
}

#[test]
fn route_hook_redirects_every_link() {
    let workspace = Workspace::new();
    let mut proxies = Vec::new();
    let cluster = Cluster::create_with_routes(
        &workspace.resolve("task"),
        Path::new(get_program()),
        build_options(Backend::Cluster),
        |link| {
            let proxy = SocketAddr::new(link.address.ip(), link.address.port() + 32);
            proxies.push((link.clone(), proxy));
            proxy
        },
    )
    .unwrap();
    // The aggregator calls 4 enclaves, 3 stores and 3 etcd members, which each have a peer address.
    assert_eq!(proxies.len(), 13);
    for (link, proxy) in proxies {
        let caller = link.source.as_deref().unwrap_or("etcd-0");
        let config = fs::read_to_string(cluster.get_config_path(caller)).unwrap();
        assert!(
            config.contains(&format!("https://{proxy}")),
            "{link:?} in {config}"
        );
    }
}

#[test]
fn revoke_reads_a_standard_input_that_it_cannot_open_again() {
    let (mut sender, receiver) = std::os::unix::net::UnixStream::pair().unwrap();
    std::io::Write::write_all(&mut sender, "\u{feff}\r\nnot an id\r\n".as_bytes()).unwrap();
    drop(sender);
    let workspace = Workspace::new();
    let mut command = workspace.build_command("revoke --file - --config config.toml");
    let output = command.stdin(std::os::fd::OwnedFd::from(receiver)).output();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains("line 2 is not a device id"), "{message}");
}
