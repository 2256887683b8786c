//! An extracted deployment that runs under `onesum up`, on the ports on which it was written.

use std::os::unix::fs::symlink;

use onesum_cluster::PortReservation;
use rustix::process::{Pid, Signal, kill_process};

use super::release_0_3::activate_extracted_ledger;
use super::*;
use crate::harness::CONFIG_ARGUMENT;

pub struct Fixture {
    pub supervisors: Vec<ChildGuard>,
    pub workspace: Workspace,
    /// The directory of each host. The first has `aggregator-0`.
    pub hosts: Vec<String>,
    _ports: PortReservation,
}

impl Fixture {
    /// `workspace` has the deployment `task`, and any separate hosts under `hosts/`.
    pub fn open(workspace: Workspace) -> Self {
        let base_port = read_base_port(&workspace.resolve("task"));
        let mut ports = None;
        wait_until("the fixture's ports are free", || {
            ports = PortReservation::acquire_at(base_port);
            ports.is_some()
        });
        let separate_hosts = ('a'..='z').map(|id| format!("hosts/host-{id}"));
        let mut hosts =
            Vec::from_iter(separate_hosts.filter(|one| workspace.resolve(one).exists()));
        if hosts.is_empty() {
            hosts.push("task".to_owned());
        }
        let fixture = Self {
            supervisors: Vec::new(),
            hosts,
            workspace,
            _ports: ports.unwrap(),
        };
        if fixture.workspace.resolve("saved.db").exists() {
            fixture.restore_etcd_members();
        }
        fixture
    }

    pub fn find_node(&self, name: &str) -> Option<String> {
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

    pub fn start_hosts(&mut self) {
        let commands = self.hosts.iter().map(|host| format!("up {host}"));
        self.supervisors = commands
            .map(|one| spawn_command(&self.workspace, &one))
            .collect();
    }

    /// Returns once the supervisors have stopped their nodes.
    pub fn stop_hosts(&mut self) {
        for mut supervisor in self.supervisors.drain(..) {
            kill_process(Pid::from_child(&supervisor.0), Signal::TERM).unwrap();
            supervisor.0.wait().unwrap();
        }
    }

    /// Repeats an operator's command until the nodes that it needs have started. Returns its standard output.
    pub fn wait_for_command(&self, command: &str) -> String {
        let (command, mut output) = (self.format_operator_command(command), Vec::new());
        wait_until(&format!("`{command}` succeeds"), || {
            let result = self.workspace.build_command(&command).output().unwrap();
            output = result.stdout;
            result.status.success()
        });
        String::from_utf8(output).unwrap()
    }

    /// Starts a deployment on SQLite.
    pub fn start_on_copied_ledger(&mut self) {
        self.start_hosts();
        activate_extracted_ledger(&self.workspace, CONFIG_ARGUMENT);
    }

    pub fn wait_for_hosts(&self) {
        for host in &self.hosts {
            let path = self.workspace.resolve(host).join("processes.json");
            wait_until("the host is ready", || path.exists());
        }
    }

    pub fn format_operator_command(&self, command: &str) -> String {
        format!(
            "{command} --config {}/aggregator-0/config.toml",
            self.hosts[0]
        )
    }

    #[track_caller]
    pub fn run_operator_command(&self, command: &str) -> String {
        (self.workspace).expect_success(&self.format_operator_command(command))
    }

    /// Returns the first aggregator's URL.
    pub fn get_url(&self) -> String {
        let manifest = (self.workspace).read_text(&format!("{}/nodes.toml", self.hosts[0]));
        let manifest: toml::Table = manifest.parse().unwrap();
        manifest["node"][0]["url"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn run_client_command(&self, command: &str) -> String {
        let url = self.get_url();
        (self.workspace).expect_success(&format!("{command} --trust device-trust.toml --url {url}"))
    }
}
