//! Child processes that end with their test.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command};

use onesum_testing::find_program;
use rustix::process::{Pid, Signal, kill_process};

/// A child that is killed on drop.
pub struct Process(pub Child);

impl Process {
    /// Starts `command` with its output appended to `log_path`.
    pub fn start(command: &mut Command, log_path: &Path) -> Self {
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .unwrap();
        Self(
            command
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    pub fn has_exited(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns a command for the third-party `program`, with an empty environment.
pub fn build_command(program: &str) -> Command {
    let mut command = Command::new(find_program(program));
    command.env_clear();
    command
}
