//! Deployments of release 0.4.0.

use std::os::unix::fs::symlink;

use onesum_cluster::PortReservation;
use onesum_storage::BackendConfig;
use onesum_testing::{wait_until, wait_until_async};

use super::release_0_4_early::compute_sum;
use super::*;
use crate::harness::AGGREGATORS;
use crate::s3::start_minio;

/// An extracted `v6/NAME`, on the ports on which it ran.
struct Fixture {
    supervisors: Vec<ChildGuard>,
    workspace: Workspace,
    /// The directory of each host. The first has `aggregator-0`.
    hosts: Vec<String>,
    _ports: PortReservation,
}

impl Fixture {
    fn extract(name: &str) -> Self {
        let workspace = Workspace::new();
        extract_fixture(&format!("v6/{name}"), &workspace.resolve(""));
        let spec = workspace.read_text("task/authority/deployment.toml");
        let base_port = spec.parse::<toml::Table>().unwrap()["topology"]["base_port"].as_integer();
        let mut ports = None;
        wait_until("the fixture's ports are free", || {
            ports = PortReservation::acquire_at(base_port.unwrap() as u16);
            ports.is_some()
        });
        let fixture = Self {
            supervisors: Vec::new(),
            hosts: match name {
                "hosts" => ('a'..='h').map(|id| format!("hosts/host-{id}")).collect(),
                _ => vec!["task".to_owned()],
            },
            workspace,
            _ports: ports.unwrap(),
        };
        if fixture.workspace.resolve("saved.db").exists() {
            fixture.restore_etcd_members();
        }
        fixture
    }

    fn find_node(&self, name: &str) -> Option<String> {
        let mut paths = self.hosts.iter().map(|host| format!("{host}/{name}"));
        paths.find(|path| self.workspace.resolve(path).exists())
    }

    fn restore_etcd_members(&self) {
        for name in ETCD_MEMBERS {
            let directory = self.workspace.resolve(self.find_node(name).unwrap());
            let snapshot = self.workspace.resolve("saved.db");
            fs::copy(snapshot, directory.with_file_name("saved.db")).unwrap();
            symlink(directory, self.workspace.resolve(name)).unwrap();
        }
        restore_etcd_snapshot(&self.workspace.resolve(""));
    }

    fn spawn_command(&self, arguments: &str) -> ChildGuard {
        let mut command = self.workspace.build_command(arguments);
        // A proxy in the environment must not receive requests for a loopback server.
        command.env("NO_PROXY", "*").stdout(Stdio::null());
        ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
    }

    fn start_hosts(&mut self) {
        let commands = self.hosts.iter().map(|host| format!("up {host}"));
        self.supervisors = commands.map(|one| self.spawn_command(&one)).collect();
    }

    /// The replicas know that an extracted SQLite ledger is a copy.
    fn activate_ledger(&self) {
        wait_until("the ledger is activated", || {
            let command = self.format_operator_command("restore --take-over-stores");
            let mut command = self.workspace.build_command(&command);
            command.output().unwrap().status.success()
        });
    }

    fn format_operator_command(&self, command: &str) -> String {
        format!(
            "{command} --config {}/aggregator-0/config.toml",
            self.hosts[0]
        )
    }

    #[track_caller]
    fn run_operator_command(&self, command: &str) -> String {
        (self.workspace).expect_success(&self.format_operator_command(command))
    }

    #[track_caller]
    fn run_client_command(&self, command: &str) {
        let manifest = (self.workspace).read_text(&format!("{}/nodes.toml", self.hosts[0]));
        let manifest: toml::Table = manifest.parse().unwrap();
        let url = manifest["node"][0]["url"].as_str().unwrap();
        (self.workspace).expect_success(&format!("{command} --trust task/trust.toml --url {url}"));
    }

    /// Checks the stored data, and publishes `open_round` with the receipts from before the upgrade.
    fn check_service(&self, open_round: u64) {
        let workspace = &self.workspace;
        for host in &self.hosts {
            let path = workspace.resolve(host).join("processes.json");
            wait_until("the host is ready", || path.exists());
        }
        self.run_operator_command("confirm");
        let trust = "--trust task/trust.toml";
        workspace.expect_success(&format!(
            "verify bundle {trust} --receipt receipts/1-0.receipt"
        ));
        workspace.expect_failure(&format!("verify bundle-aborted {trust}"), 3, "");
        self.run_operator_command("restore backup");
        assert_eq!(
            self.run_operator_command("revoke --list"),
            workspace.read_text("revoked-id.txt")
        );
        self.run_operator_command(&format!("close {open_round}"));
        let read_bundle = |name| fs::read(workspace.resolve(name).join("sum.npy")).unwrap();
        for (round, expected) in [(1, "bundle"), (open_round, "bundle-finished")] {
            self.run_client_command(&format!(
                "result {round} --wait --output result --receipt receipts/{round}-0.receipt --device devices/0.json"
            ));
            assert_eq!(read_bundle("result"), read_bundle(expected));
        }
        let update = match workspace.resolve("schema.json").exists() {
            true => "4-0.safetensors --schema schema.json --metric loss=1 --model models/1000002",
            false => {
                assert_eq!(read_sum(workspace, "result"), compute_sum(3, [0; 4], 0));
                "4-0.npy"
            }
        };
        self.run_client_command(&format!(
            "submit updates/{update} --device devices/0.json --receipt next.receipt"
        ));
        self.run_client_command(&format!("audit --from 1 --to {open_round}"));
    }
}

#[test]
fn open_round_goes_on_in_directories() {
    for (name, open_round) in [("local", 3), ("recovered", 1_000_001)] {
        let mut fixture = Fixture::extract(name);
        fixture.workspace.expect_success("migrate task");
        fixture.start_hosts();
        fixture.activate_ledger();
        fixture.check_service(open_round);
    }
}

#[test]
fn open_round_goes_on_with_added_draining_removed_and_moved_stores() {
    let mut fixture = Fixture::extract("stores");
    fixture.workspace.expect_success("migrate task");
    fixture.start_hosts();
    fixture.check_service(3);
    fixture.run_operator_command("remove-store store-3");
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_goes_on_in_a_bucket() {
    let mut fixture = Fixture::extract("bucket");
    let workspace = &fixture.workspace;
    let (_minio, config) = start_minio(workspace);
    for name in AGGREGATORS {
        let path = format!("task/{name}/config.toml");
        let authority = config.authority.as_ref().unwrap();
        let settings = format!("\"{}\"\nauthority = {authority:?}", config.endpoint);
        let text = (workspace.read_text(&path)).replace("\"http://127.0.0.1:16202\"", &settings);
        workspace.write_file(&path, text);
    }
    let bucket = BackendConfig::S3(config).open(None).unwrap();
    let directory = workspace.resolve("bucket/task");
    for path in list_files(&directory) {
        let name = path.strip_prefix(&directory).unwrap().to_str().unwrap();
        let (name, content) = (name.parse().unwrap(), fs::read(&path).unwrap());
        wait_until_async("the object is stored", async || {
            bucket.put(&name, content.clone().into()).await.is_ok()
        })
        .await;
    }
    workspace.expect_success("migrate task");
    fixture.start_hosts();
    fixture.activate_ledger();
    fixture.check_service(3);
}

#[test]
fn open_round_goes_on_on_separate_hosts() {
    let mut fixture = Fixture::extract("hosts");
    let workspace = &fixture.workspace;
    let members = ETCD_MEMBERS.map(|name| {
        let directory = fixture.find_node(name).unwrap();
        fixture.spawn_command(&format!("etcd --config {directory}/etcd.yaml"))
    });
    let output = workspace.expect_success("migrate task");
    drop(members);
    copy_host_files(workspace, &output, "task/", "");
    fixture.start_hosts();
    fixture.check_service(3);
}
