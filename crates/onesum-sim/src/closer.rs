//! Ends the rounds of the run's own cluster before their deadlines, as an operator can.

use std::path::PathBuf;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::SimulationError;

/// Outlasts a fault that stops a quorum of the replicas.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const NO_QUORUM_MESSAGE: &str = "cannot be compared with a quorum";

/// Runs `onesum close`, which resolves the paths in an aggregator's config.
pub(crate) struct RoundCloser {
    pub program: PathBuf,
    pub config_path: PathBuf,
    /// `None` for the first task.
    pub task_name: Option<String>,
}

impl RoundCloser {
    /// Does nothing if `round` has closed already. It repeats the command while that reaches no quorum.
    pub async fn close_round(&self, round: RoundNumber) -> Result<(), SimulationError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.run_command(round).await {
                Err(reason) if reason.contains(NO_QUORUM_MESSAGE) && Instant::now() < deadline => {
                    tracing::warn!(%round, "repeating a close: {reason}");
                    sleep(RETRY_DELAY).await;
                }
                result => return result.map_err(|reason| SimulationError::Close { round, reason }),
            }
        }
    }

    async fn run_command(&self, round: RoundNumber) -> Result<(), String> {
        let mut command = Command::new(&self.program);
        command.args(["close", &round.to_string()]);
        command.args(self.task_name.iter().flat_map(|name| ["--task", name]));
        command.arg("--config");
        let output = command.arg(&self.config_path).kill_on_drop(true).output();
        let output = output.await.map_err(|error| error.to_string())?;
        match output.status.success() {
            true => Ok(()),
            false => Err(String::from_utf8_lossy(&output.stderr).trim().to_owned()),
        }
    }
}
