//! Runs the `onesum` binary in a temporary directory, on reserved ports.

mod program;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::LazyLock;
use std::time::Duration;

use onesum_client::{Client, ClientOptions};
use onesum_cluster::{PortReservation, ProcessEntry, layout};
use onesum_protocol::{Digest, Trust};
use onesum_testing::wait_until;
pub use program::get_program;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use url::Url;

/// Bounds every wait, with slack for a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The working directory of a test's commands. The deployment is its subdirectory `task`.
pub struct Workspace {
    directory: TempDir,
    /// Most deployments reserve their own ports, and concurrent suites share few blocks.
    ports: LazyLock<PortReservation>,
}

/// Returns `--no-models` unless `options` have a schema or concern models, since most tests run no trainer.
pub fn select_model_option(options: &str) -> &'static str {
    match ["--schema", "-models", "--trainer"].map(|option| options.contains(option)) {
        [false, false, false] => "--no-models",
        _ => "",
    }
}

impl Workspace {
    pub fn new() -> Self {
        Self {
            directory: TempDir::new().unwrap(),
            ports: LazyLock::new(|| PortReservation::acquire().unwrap()),
        }
    }

    /// Creates a workspace and runs `onesum init task` with a small dimension and `options`.
    pub fn with_deployment(options: &str) -> Self {
        let workspace = Self::new();
        workspace.initialize(options);
        workspace
    }

    pub fn initialize(&self, options: &str) -> String {
        let base_port = self.get_base_port();
        let dimension = match options.contains("--schema") {
            true => "",
            false => "--dimension 100",
        };
        let models = select_model_option(options);
        self.expect_success(&format!(
            "init task {dimension} {models} --base-port {base_port} {options}"
        ))
    }

    pub fn get_base_port(&self) -> u16 {
        self.ports.get_base_port()
    }

    pub fn resolve(&self, path: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(path)
    }

    pub fn read_text(&self, path: &str) -> String {
        fs::read_to_string(self.resolve(path)).unwrap()
    }

    pub fn write_file(&self, path: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.resolve(path), contents).unwrap();
    }

    pub fn read_trust(&self) -> Trust {
        Trust::from_toml(&self.read_text("task/trust.toml")).unwrap()
    }

    /// Writes `new-enclave`, a working enclave binary with another measurement, and returns that.
    pub fn write_new_enclave_binary(&self) -> Digest {
        let path = Path::new(get_program()).with_file_name(layout::ENCLAVE_BINARY_FILE);
        let contents = [fs::read(path).unwrap(), b"next release".to_vec()].concat();
        self.write_file("new-enclave", &contents);
        Digest::hash_bytes(&contents)
    }

    /// Returns a device's client of `urls`, with the trust file as it is now.
    pub fn build_client(&self, urls: Vec<Url>) -> Client {
        Client::with_options(self.read_trust(), urls, build_client_options()).unwrap()
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(get_program());
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory);
        command
    }

    /// Returns the command's standard output.
    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the command's standard error, which must contain `expected_message`.
    #[track_caller]
    pub fn expect_failure(
        &self,
        arguments: &str,
        expected_code: i32,
        expected_message: &str,
    ) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{arguments}: {stderr}"
        );
        assert!(stderr.contains(expected_message), "{arguments}: {stderr}");
        stderr
    }

    /// Starts `onesum up host_directory`, without waiting until it is ready.
    pub fn start_supervisor(&self, host_directory: &str) -> Supervisor {
        let command = self.build_command(&format!("up {host_directory}"));
        self.spawn_supervisor(host_directory, command)
    }

    pub fn spawn_supervisor(&self, host_directory: &str, mut command: Command) -> Supervisor {
        let directory = self.resolve(host_directory);
        let log = File::create(directory.join("up.log")).unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        Supervisor {
            process: ChildGuard(command.spawn().unwrap()),
            directory,
        }
    }
}

/// Kills a process when the test ends, however it ends.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A running `onesum up`.
pub struct Supervisor {
    process: ChildGuard,
    directory: PathBuf,
}

impl Supervisor {
    /// Waits until the supervisor reports readiness, and returns `processes.json`.
    pub fn wait_until_ready(&mut self) -> Vec<ProcessEntry> {
        wait_until("the supervisor is ready", || {
            let log = fs::read_to_string(self.directory.join("up.log")).unwrap();
            assert!(self.process.0.try_wait().unwrap().is_none(), "{log}");
            log.contains("ready; ")
        });
        self.read_processes()
    }

    pub fn read_processes(&self) -> Vec<ProcessEntry> {
        serde_json::from_slice(&fs::read(self.directory.join("processes.json")).unwrap()).unwrap()
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.process.0.id(), signal);
        self.process.0.wait().unwrap()
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.try_into().unwrap()).unwrap(), signal).unwrap();
}

/// Returns a field of `/proc/PID/status`, or `None` if there is no such process.
pub fn read_process_field(pid: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?;
    Some(value.trim().to_owned())
}

pub fn is_alive(pid: u32) -> bool {
    read_process_field(pid, "State").is_some_and(|state| !state.starts_with(['Z', 'X']))
}

pub fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

/// Lists the files in `directory` and below it, sorted.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect();
    files.sort();
    files
}

/// A loaded machine can delay every reply for longer than the default `retry_timeout`.
pub fn build_client_options() -> ClientOptions {
    ClientOptions {
        retry_timeout: TIMEOUT,
        ..ClientOptions::default()
    }
}

/// Returns an HTTP client that trusts only the deployment's authority.
pub fn build_http_client(trust: &Trust) -> reqwest::Client {
    let roots = trust
        .tls_authority
        .iter()
        .map(|pem| reqwest::Certificate::from_pem(pem.as_bytes()).unwrap());
    reqwest::Client::builder()
        .no_proxy()
        .timeout(TIMEOUT)
        .tls_certs_only(roots)
        .build()
        .unwrap()
}

/// Returns whether a `GET` of `url` succeeds.
pub fn probe_url(trust: &Trust, url: &str) -> bool {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let response = runtime.block_on(async { build_http_client(trust).get(url).send().await });
    response.is_ok_and(|response| response.status().is_success())
}
