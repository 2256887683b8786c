//! Runs an operator's commands, each as a process of its own.

use std::ops::Range;
use std::sync::Arc;

use onesum_admin::{Admin, AdminError};
use tokio::time::sleep;

use super::POLL_INTERVAL;
use crate::cluster::{Cluster, connect_admin};
use crate::network::sleep_randomly;
use crate::trace;

/// The share of commands whose first run gets a time at which it is killed.
const KILL_SHARE: f64 = 0.4;
/// That time, in milliseconds.
const KILL_DELAY_MS: Range<f64> = 20.0..8_000.0;

/// Runs `command` once, over the network. Dropping the future kills the process.
pub async fn run_command<T>(
    cluster: &Arc<Cluster>,
    name: &str,
    command: impl AsyncFnOnce(&Admin) -> Result<T, AdminError>,
) -> Result<T, AdminError> {
    trace::record_event(format_args!("`onesum {name}` starts"));
    let (admin, _exit_guard) = connect_admin(cluster);
    let result = command(&admin).await;
    match &result {
        Ok(_) => trace::record_event(format_args!("`onesum {name}` succeeds")),
        Err(error) => trace::record_event(format_args!("`onesum {name}` fails: {error}")),
    }
    result
}

/// Repeats `command` until it succeeds.
pub async fn repeat_command<T>(
    cluster: &Arc<Cluster>,
    name: &str,
    command: impl AsyncFn(&Admin) -> Result<T, AdminError>,
) -> T {
    loop {
        match run_command(cluster, name, &command).await {
            Ok(output) => return output,
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Like [`repeat_command`], and may first kill a run at any point.
pub async fn repeat_command_with_kill<T>(
    cluster: &Arc<Cluster>,
    name: &str,
    command: impl AsyncFn(&Admin) -> Result<T, AdminError>,
) -> T {
    if rand::random_bool(KILL_SHARE) {
        tokio::select! {
            // The operator does not see the result, and repeats the command.
            _ = run_command(cluster, name, &command) => {}
            () = sleep_randomly(KILL_DELAY_MS) => {
                trace::record_event(format_args!("`onesum {name}` is killed"));
                trace::add_count("commands killed", 1);
            }
        }
    }
    repeat_command(cluster, name, command).await
}
