//! Runs `onesum simulate` in a temporary directory, alone on the machine's cores.

#[path = "../support/cores.rs"]
mod cores;
#[path = "../support/program.rs"]
mod program;

use std::fs::{self, File};
use std::io::BufReader;
use std::process::Stdio;
use std::time::Duration;

use onesum_cluster::{Cluster, InitOptions};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{STATUS_PATH, Status};
use onesum_sim::checker::{CheckReport, Promise};
use onesum_sim::history::{Event, RunEnd, read_history};
use program::get_program;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::SemaphorePermit;
use url::Url;

/// Generous, because it only turns a hang into a failure.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

const EXIT_GENERATOR_LIMITED: i32 = 5;

pub struct Workspace {
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

/// A running `onesum simulate`. Dropping it kills the process.
pub struct Run(Child);

/// A cluster in the workspace's directory `cluster`, which the test controls.
pub struct Deployment {
    pub cluster: Cluster,
}

impl Workspace {
    /// Writes `scenario` to `scenario.toml`.
    pub async fn create(scenario: &str) -> Self {
        let _permit = cores::reserve_cores().await;
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
        Self { directory, _permit }
    }

    /// `arguments` are separated by spaces.
    pub fn start_simulate(&self, arguments: &str) -> Run {
        let child = Command::new(get_program())
            .arg("simulate")
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .env("TMPDIR", self.directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn();
        Run(child.unwrap())
    }

    pub async fn check_histories(&self, names: &str, expected_exit_code: i32) -> CheckReport {
        let run = self.start_simulate(&format!("--report check.json --check {names}"));
        run.assert_exit_code(expected_exit_code).await;
        serde_json::from_slice(&fs::read(self.directory.path().join("check.json")).unwrap())
            .unwrap()
    }

    /// Copies the complete lines of a history that may still be growing, and ends the copy with `round`.
    pub fn copy_history(&self, source: &str, destination: &str, round: RoundNumber) {
        let mut bytes = fs::read(self.directory.path().join(source)).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').unwrap() + 1);
        let end = Event::End(RunEnd {
            shard: "0/1".parse().unwrap(),
            first_round: round,
            last_round: round,
        });
        serde_json::to_writer(&mut bytes, &end).unwrap();
        bytes.push(b'\n');
        fs::write(self.directory.path().join(destination), bytes).unwrap();
    }

    /// Reads the complete lines of a history that may still be growing.
    pub fn read_events(&self, name: &str) -> impl Iterator<Item = Event> {
        let file = File::open(self.directory.path().join(name));
        let history = file.and_then(|file| read_history(BufReader::new(file)));
        history
            .into_iter()
            .flat_map(|(_, events)| events.map_while(Result::ok))
    }
}

impl Run {
    /// A run whose only fault is that a loaded machine delayed its phones counts as exit code 0.
    pub async fn assert_exit_code(self, expected: i32) {
        let output = self.0.wait_with_output().await.unwrap();
        let text =
            String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
        let code = (output.status.code()).map(|code| {
            if code == EXIT_GENERATOR_LIMITED {
                0
            } else {
                code
            }
        });
        assert_eq!(code, Some(expected), "{text}");
    }
}

impl Deployment {
    pub async fn start(workspace: &Workspace, round_seconds: u32) -> Self {
        let options = InitOptions {
            dimension: 30,
            round_seconds,
            has_models: Some(false),
            ..InitOptions::default()
        };
        let directory = workspace.directory.path().join("cluster");
        let mut cluster = Cluster::create(&directory, get_program().as_ref(), options).unwrap();
        cluster.start_all().unwrap();
        cluster.wait_until_ready(WAIT_TIMEOUT).await.unwrap();
        Self { cluster }
    }

    /// Returns the arguments that run the scenario against `urls`, or else against every aggregator.
    pub fn format_arguments(&self, urls: &[Url]) -> String {
        let aggregator_urls = self.cluster.get_aggregator_urls();
        let urls = if urls.is_empty() {
            &aggregator_urls
        } else {
            urls
        };
        let options: String = urls.iter().map(|url| format!(" --url {url}")).collect();
        format!("scenario.toml --deployment cluster{options}")
    }

    pub async fn fetch_status(&self) -> Status {
        let url = self.cluster.get_aggregator_urls()[0]
            .join(STATUS_PATH)
            .unwrap();
        let response = onesum_transport::build_client(None)
            .unwrap()
            .get(url)
            .send()
            .await;
        response.unwrap().json().await.unwrap()
    }
}

#[track_caller]
pub fn assert_violation(report: &CheckReport, promise: Promise, expected_text: &str) {
    let mut violations = report.violations.iter();
    assert!(
        violations.any(|found| found.promise == promise && found.detail.contains(expected_text)),
        "no violation of {promise} says {expected_text:?}:\n{report}"
    );
}
