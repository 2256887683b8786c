//! A deployment for a benchmark that compares executables.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use onesum_cluster::{Cluster, PortReservation};

/// The files of one aggregator with TLS and hour-long rounds. The executable under test writes
/// them, so they have its formats and its defaults.
pub struct Installation {
    binary: PathBuf,
    directory: tempfile::TempDir,
    ports: PortReservation,
}

impl Installation {
    /// Runs `init` with the further `options`.
    pub fn create(binary: &Path, options: &str) -> anyhow::Result<Self> {
        let installation = Self {
            binary: std::path::absolute(binary)?,
            directory: tempfile::tempdir()?,
            ports: PortReservation::acquire()?,
        };
        installation.run_command(&format!(
            "init . --tls --no-models --aggregators 1 --round-seconds 3600 --base-port {} {options}",
            installation.ports.get_base_port()
        ))?;
        Ok(installation)
    }

    pub fn open_cluster(&self) -> anyhow::Result<Cluster> {
        Ok(Cluster::open(self.directory.path(), &self.binary)?)
    }

    pub fn run_command(&self, arguments: &str) -> anyhow::Result<()> {
        run_command(&self.binary, self.directory.path(), arguments)
    }
}

/// Runs `binary` in `directory`, with `arguments` split at spaces.
pub fn run_command(binary: &Path, directory: &Path, arguments: &str) -> anyhow::Result<()> {
    let output = Command::new(binary)
        .current_dir(directory)
        .args(arguments.split(' '))
        .output()?;
    ensure!(
        output.status.success(),
        "onesum {arguments}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
