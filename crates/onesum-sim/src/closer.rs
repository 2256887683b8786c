//! Ends the rounds of the run's own cluster before their deadlines, as an operator can.

use std::path::PathBuf;

use onesum_protocol::RoundNumber;
use tokio::process::Command;

use crate::SimulationError;

/// Runs `onesum close`, which resolves the paths in an aggregator's config.
pub(crate) struct RoundCloser {
    pub program: PathBuf,
    pub config_path: PathBuf,
    /// `None` for the first task.
    pub task_name: Option<String>,
}

impl RoundCloser {
    /// Does nothing if `round` has closed already.
    pub async fn close_round(&self, round: RoundNumber) -> Result<(), SimulationError> {
        let mut command = Command::new(&self.program);
        command.args(["close", &round.to_string()]);
        command.args(self.task_name.iter().flat_map(|name| ["--task", name]));
        command.arg("--config");
        let output = command.arg(&self.config_path).kill_on_drop(true).output();
        let reason = match output.await {
            Ok(output) if output.status.success() => return Ok(()),
            Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
            Err(error) => error.to_string(),
        };
        Err(SimulationError::Close { round, reason })
    }
}
