//! One installation of the app in `kotlin/test/Phone.kt`.

use std::fs;
use std::path::PathBuf;

use onesum_client::DeviceFile;
use onesum_cluster::Enroller;

use crate::support::jvm::Jvm;

pub struct Phone {
    pub directory: PathBuf,
    pub stack_name: &'static str,
    pub weight: u32,
    pub enroller: Enroller,
    /// The output of every launch so far.
    pub log: Vec<String>,
}

impl Phone {
    /// Launches the app, and sends SIGKILL when it reaches `kill_point`.
    pub fn run_until(&mut self, kill_point: &str) {
        self.launch(kill_point, "waiting");
    }

    /// Launches the app, and returns its last line.
    pub fn run_to_end(&mut self) -> String {
        let mut jvm = self.start_jvm("none");
        while self.read_line(&mut jvm).is_some() {}
        self.log.last().cloned().unwrap_or_default()
    }

    /// Launches the app, and returns it, still running, once it prints a line with `line_prefix`.
    pub fn launch(&mut self, kill_point: &str, line_prefix: &str) -> Jvm {
        let mut jvm = self.start_jvm(kill_point);
        while let Some(line) = self.read_line(&mut jvm) {
            if line.starts_with(line_prefix) {
                return jvm;
            }
        }
        panic!(
            "the app exited before {line_prefix:?} at {kill_point}: {:#?}",
            self.log
        );
    }

    /// Returns the URL and the offset or range of each request with `method` and `url_part`.
    pub fn list_requests(&self, method: &str, url_part: &str) -> Vec<(&str, &str)> {
        let prefix = format!("request {method} ");
        let requests = self
            .log
            .iter()
            .filter_map(|line| line.strip_prefix(&prefix)?.split_once(' '));
        requests.filter(|(url, _)| url.contains(url_part)).collect()
    }

    pub fn open_device(&self) -> DeviceFile {
        DeviceFile::open(self.directory.join("state/device.json")).unwrap()
    }

    /// Reads an array that the app wrote.
    pub fn read_output<T: bytemuck::Pod>(&self, name: &str) -> Vec<T> {
        bytemuck::pod_collect_to_vec(&fs::read(self.directory.join(name)).unwrap())
    }

    fn start_jvm(&self, kill_point: &str) -> Jvm {
        let arguments = [self.stack_name, &self.weight.to_string(), kill_point];
        Jvm::start("Phone", &self.directory, &arguments)
    }

    /// Also answers a request for a credential.
    pub fn read_line(&mut self, jvm: &mut Jvm) -> Option<String> {
        let line = jvm.read_line()?;
        if let Some(key) = line.strip_prefix("enrol ") {
            let path = self
                .enroller
                .write_credential_file(key.parse().unwrap(), &self.directory);
            jvm.write_line(path.unwrap().to_str().unwrap());
        }
        self.log.push(line.clone());
        Some(line)
    }
}
