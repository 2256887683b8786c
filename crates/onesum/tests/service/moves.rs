//! Separate hosts are updated, replaced and get new addresses, for which other loopback addresses stand in.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use onesum_client::Client;
use onesum_cluster::{Cluster, Enroller, Role};
use onesum_protocol::Device;
use onesum_testing::{wait_until, wait_until_async};

use crate::copies::FIRST_RECOVERED_ROUND;
use crate::harness::{FLOOR, empty_directory};
use crate::phones::{Cohort, prepare_phones};
use crate::support::{ChildGuard, TIMEOUT, Workspace, get_program};

const HOSTS: &str = include_str!("../../../../deploy/hosts.toml");
const CONFIG_ARGUMENT: &str = "--config host-c/aggregator-2/config.toml";

/// A deployment whose hosts' directories are beside `task`.
struct Hosts {
    running: BTreeMap<String, Cluster>,
    workspace: Workspace,
}

impl Hosts {
    fn list_names() -> impl Iterator<Item = String> {
        ('a'..='i').map(|letter| format!("host-{letter}"))
    }

    /// Runs `update-host` for each host that has files in the deployment's directory, and returns the output.
    /// Meanwhile it restarts the nodes that exit, as a supervisor does.
    fn update_hosts(&mut self) -> String {
        let (workspace, mut output) = (&self.workspace, String::new());
        for name in Self::list_names()
            .filter(|name| workspace.resolve(format!("task/hosts/{name}")).exists())
        {
            let command = format!(
                "update-host task {name} -- {} apply-update {name}",
                get_program()
            );
            let mut process = workspace
                .build_command(&command)
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            wait_until(&command, || {
                self.running
                    .get_mut(&name)
                    .map(Cluster::start_all)
                    .transpose()
                    .unwrap();
                process.try_wait().unwrap().is_some()
            });
            let result = process.wait_with_output().unwrap();
            assert!(
                result.status.success()
                    && !workspace.resolve(format!("task/hosts/{name}")).exists(),
                "{command}"
            );
            output += str::from_utf8(&result.stdout).unwrap();
        }
        output
    }

    /// Starts every node that is not running.
    fn start_nodes(&mut self) {
        for name in Self::list_names() {
            let directory = self.workspace.resolve(&name);
            let open_host = || Cluster::open(&directory, get_program().as_ref()).unwrap();
            (self
                .running
                .entry(name)
                .or_insert_with(open_host)
                .start_all())
            .unwrap();
        }
    }

    async fn wait_until_ready(&self) {
        for cluster in self.running.values() {
            cluster.wait_until_ready(TIMEOUT).await.unwrap();
        }
    }

    /// Returns a client of the running aggregators.
    fn build_client(&self) -> Client {
        let urls = self.running.values().flat_map(Cluster::get_aggregator_urls);
        self.workspace.build_client(urls.collect())
    }

    /// Repeats an operator's command until the nodes that have just started answer it.
    fn run_operator_command(&self, command: &str) {
        wait_until(command, || {
            let mut command = self
                .workspace
                .build_command(&format!("{command} {CONFIG_ARGUMENT}"));
            let output = command.output().unwrap();
            eprint!("{}", String::from_utf8_lossy(&output.stderr));
            output.status.success()
        });
    }

    /// Starts `command`, and returns it with its output once it has printed the step that it waits for.
    fn start_command(&self, command: &str) -> (ChildGuard, impl Iterator<Item = String> + use<>) {
        let mut command = self.workspace.build_command(command);
        let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(process.0.stdout.take().unwrap())
            .lines()
            .map(Result::unwrap);
        lines.next().unwrap();
        (process, lines)
    }

    /// Runs `command`, which waits until the stopped host `name` is back.
    async fn change_host(&mut self, name: &str, command: &str) {
        let (mut process, _lines) = self.start_command(command);
        self.running.remove(name);
        self.update_hosts();
        self.start_nodes();
        assert!(process.0.wait().unwrap().success());
        self.wait_until_ready().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_move_under_load_and_a_backup_is_restored_at_new_addresses() {
    onesum_transport::raise_open_file_limit();
    let workspace = Workspace::new();
    workspace.write_file("hosts.toml", HOSTS.replace("192.0.2.", "127.0.4."));
    workspace.initialize("--hosts hosts.toml --round-seconds 3600");
    let mut hosts = Hosts {
        running: BTreeMap::new(),
        workspace,
    };
    hosts.update_hosts();
    hosts.start_nodes();
    hosts.wait_until_ready().await;
    hosts.workspace.expect_success("pin-genesis task");
    let enroller = Enroller::open(&hosts.workspace.resolve("task")).unwrap();
    let enroll_devices =
        |count| -> Vec<Device> { (0..count).map(|_| enroller.enroll_device()).collect() };
    for (arguments, expected_message) in [
        (
            "host-z --address 127.0.5.1",
            "no separate host named host-z",
        ),
        ("host-a --address 127.0.4.4", "would share a machine"),
    ] {
        (hosts.workspace).expect_failure(
            &format!("move-host task {arguments}"),
            2,
            expected_message,
        );
    }

    let client = hosts.build_client();
    let mut cohort = Cohort::new(client.fetch_open_round().await.unwrap().round);
    for (name, address) in [("host-a", "127.0.5.1"), ("host-d", "127.0.5.4")] {
        let (phones, command) = (
            prepare_phones(&cohort.round, &enroll_devices(FLOOR / 4)),
            format!("move-host task {name} --address {address}"),
        );
        let move_host = async || hosts.change_host(name, &command).await;
        cohort.upload_during(&client, &phones, move_host).await;
    }
    hosts.run_operator_command("repair");

    let phones = prepare_phones(&cohort.round, &enroll_devices(FLOOR / 4));
    let rotate_keys = async || {
        for command in [
            "rotate-tls-authority task",
            "rotate-receipt-key task",
            "rotate-receipt-key task --activate",
        ] {
            hosts.workspace.expect_success(command);
        }
        (hosts.workspace).expect_failure(
            "rotate-tls-authority task --retire",
            1,
            "from the old authority: aggregator-0, aggregator-1",
        );
        let wrong_host = format!(
            "update-host task host-a -- {} apply-update host-b",
            get_program()
        );
        (hosts.workspace).expect_failure(&wrong_host, 1, "for the nodes of another host");
        assert_eq!(
            hosts
                .update_hosts()
                .matches("restarted aggregator-")
                .count(),
            3
        );
        hosts.wait_until_ready().await;
        hosts
            .workspace
            .expect_success("rotate-tls-authority task --retire");
    };
    cohort.upload_during(&client, &phones, rotate_keys).await;

    (hosts.workspace).expect_failure("replace-host task host-c", 2, "aggregator-2 is running");
    let phones = prepare_phones(&cohort.round, &enroll_devices(FLOOR / 4));
    let replace_host = async || {
        hosts.running.remove("host-c");
        fs::remove_dir_all(hosts.workspace.resolve("host-c")).unwrap();
        hosts
            .change_host("host-c", "replace-host task host-c --address 127.0.5.3")
            .await;
    };
    cohort.upload_during(&client, &phones, replace_host).await;
    hosts.run_operator_command("repair");
    // Without zone b, every quorum needs the moved and the replaced nodes.
    for name in ["host-b", "host-e", "host-h"] {
        hosts.running.remove(name);
    }
    hosts.run_operator_command("close 1");
    cohort.assert_published(&hosts.build_client()).await;
    hosts.run_operator_command("backup saved");

    // Every machine is lost. The new ones get the hosts' directories without their data.
    for name in Hosts::list_names() {
        hosts.running.remove(&name);
        let host = Cluster::open(&hosts.workspace.resolve(name), get_program().as_ref()).unwrap();
        (host.get_nodes().iter())
            .for_each(|node| empty_directory(&host.get_data_directory(&node.name)));
    }
    (hosts.workspace).write_file("new.toml", HOSTS.replace("192.0.2.", "127.0.6."));
    hosts
        .workspace
        .expect_success("move-host task --hosts new.toml");
    hosts.update_hosts();
    hosts.start_nodes();
    let (mut recovery, lines) = hosts.start_command("recover task --backup saved");
    for (name, host) in &hosts.running {
        for node in host
            .get_nodes()
            .iter()
            .filter(|node| node.role == Role::Enclave)
        {
            let command = format!(
                "permit task/authority/recovery.bin --config {name}/{}/config.toml",
                node.name
            );
            hosts.workspace.expect_success(&command);
        }
    }
    let output = Vec::from_iter(lines).join("\n");
    assert!(
        recovery.0.wait().unwrap().success() && !output.contains("set-store"),
        "{output}"
    );
    let client = hosts.build_client();
    wait_until_async("the recovered round is open", async || {
        (client.fetch_open_round().await)
            .is_ok_and(|open| open.round.number().0 == FIRST_RECOVERED_ROUND)
    })
    .await;
    let mut recovered = Cohort::new(client.fetch_open_round().await.unwrap().round);
    let phones = prepare_phones(&recovered.round, &enroll_devices(1));
    recovered.upload_all(&client, &phones).await;
    cohort.assert_published(&client).await;
}
