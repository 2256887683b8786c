//! One installation of an app around a sample of `docs/mobile.md`.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use onesum_cluster::{Cluster, Role};
use onesum_protocol::{Credential, Document};
use onesum_testing::wait_until;

use crate::support::jvm::build_target_path;

#[derive(Clone, Copy, Debug)]
pub enum Platform {
    Android,
    Ios,
}

pub struct JobPhone {
    platform: Platform,
    directory: PathBuf,
    process: Option<Child>,
}

impl JobPhone {
    pub fn install(cluster: &Cluster, platform: Platform) -> Self {
        let token_path = cluster.get_directory().join("authority/enrolment.token");
        let token = fs::read_to_string(token_path).unwrap();
        Self::install_with_enrolment(cluster, platform, &get_enrolment_url(cluster), token.trim())
    }

    pub fn install_with_enrolment(
        cluster: &Cluster,
        platform: Platform,
        enrolment_url: &str,
        token: &str,
    ) -> Self {
        let directory = (cluster.get_directory()).with_file_name(format!("{platform:?}"));
        let urls = Vec::from_iter(cluster.get_aggregator_urls().into_iter().map(String::from));
        fs::create_dir(&directory).unwrap();
        for (name, contents) in [
            ("trust.toml", cluster.get_trust().to_toml()),
            ("urls.txt", urls.join("\n")),
            ("enrolment-url.txt", enrolment_url.into()),
            ("token.txt", token.into()),
            ("log", String::new()),
        ] {
            fs::write(directory.join(name), contents).unwrap();
        }
        let mut phone = Self {
            platform,
            directory,
            process: None,
        };
        phone.restart();
        phone
    }

    /// Sends SIGKILL, and launches the app again.
    pub fn restart(&mut self) {
        self.kill();
        let (program, app) = match self.platform {
            Platform::Android => ("mobile/java", "onesum.test.JobPhone"),
            Platform::Ios => ("mobile/swift-phone", "JobPhone"),
        };
        let log = File::options()
            .append(true)
            .open(self.directory.join("log"));
        let process = Command::new(build_target_path(program))
            .arg(app)
            .arg(&self.directory)
            .env("XDG_DATA_HOME", self.directory.join("no_backup"))
            .stdin(Stdio::piped())
            .stdout(log.unwrap())
            .spawn();
        self.process = Some(process.expect("scripts/test-mobile has built the apps"));
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            process.wait().unwrap();
        }
    }

    /// Has the system stop the current run, as when the phone is unplugged.
    pub fn stop_run(&mut self) {
        writeln!(self.process.as_ref().unwrap().stdin.as_ref().unwrap()).unwrap();
    }

    /// The app installs it at its next launch.
    pub fn deliver_credential(&self, credential: &Credential) {
        fs::write(self.directory.join("credential"), credential.to_bytes()).unwrap();
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap()
    }

    pub fn get_state_directory(&self) -> PathBuf {
        self.directory.join("no_backup/onesum")
    }

    /// Panics after any event that shows a lost round or a defect.
    pub fn has_printed(&self, expected_line: &str) -> bool {
        let log = self.read_log();
        let complete_lines = log.rsplit_once('\n').unwrap_or_default().0;
        let is_harmless = |line: &str| {
            [
                "saved ",
                "checked ",
                "stopped",
                "Failed(cause=UNAVAILABLE",
                "failed(cause: Onesum.FailureCause.unavailable",
            ]
            .iter()
            .any(|prefix| line.starts_with(prefix))
        };
        assert!(complete_lines.lines().all(is_harmless), "{log}");
        complete_lines.lines().any(|line| line == expected_line)
    }

    pub fn wait_for_line(&self, line: &str) {
        let description = format!("the {:?} app prints {line:?}", self.platform);
        wait_until(&description, || self.has_printed(line));
    }

    /// Returns the names of the files of the job's rounds.
    pub fn list_round_files(&self) -> Vec<String> {
        let list_paths = |directory: &Path| {
            let entries = fs::read_dir(directory).into_iter().flatten().flatten();
            Vec::from_iter(entries.map(|entry| entry.path()))
        };
        (list_paths(&self.get_state_directory()).iter())
            .flat_map(|directory| list_paths(directory))
            .map(|path| path.file_name().unwrap().to_str().unwrap().to_owned())
            .filter(|name| name.starts_with(|first: char| first.is_ascii_digit()))
            .collect()
    }
}

impl Drop for JobPhone {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let log = fs::read_to_string(self.directory.join("log"));
            eprintln!("{:?}\n{}", self.list_round_files(), log.unwrap_or_default());
        }
    }
}

pub fn get_enrolment_url(cluster: &Cluster) -> String {
    let server = (cluster.get_nodes().iter()).find(|node| node.role == Role::Enrolment);
    server.unwrap().url.to_string()
}
