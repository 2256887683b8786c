//! Restarts the replica on a binary that its host's administrator has staged.
//!
//! The roster must accept a binary before a replica runs it, and the permit for that arrives with the binary. So the
//! restart comes later, and this call saves a second visit to the host. The caller chooses only the time.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use bytes::Bytes;
use onesum_fs::sync_parent_directory;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::binary::MeasuredBinary;
use crate::error::map_file_error;
use crate::proxy::CallQueue;
use crate::{LauncherConfig, LauncherError};

/// `POST` takes the 32 bytes of the staged binary's measurement. The launcher installs that binary and exits.
pub const ACTIVATION_PATH: &str = "/v1/activation";

/// Returns the path at which the successor of the binary at `binary_path` is staged.
pub fn get_staged_path(binary_path: &Path) -> PathBuf {
    binary_path.with_added_extension("staged")
}

/// Returns the route of [`ACTIVATION_PATH`], which cancels `shutdown`.
pub(crate) fn build_router(
    config: LauncherConfig,
    queue: CallQueue,
    shutdown: CancellationToken,
) -> Router {
    Router::new()
        .route(ACTIVATION_PATH, post(receive_activation))
        .with_state((Arc::new(config), queue, shutdown))
}

async fn receive_activation(
    State((config, queue, shutdown)): State<(Arc<LauncherConfig>, CallQueue, CancellationToken)>,
    measurement: Bytes,
) -> (StatusCode, String) {
    let refuse = |reason: String| (StatusCode::CONFLICT, reason);
    let roster = match config.read_trust() {
        Ok(trust) => queue.fetch_roster(trust.task.deployment_id()).await,
        Err(error) => return refuse(error.to_string()),
    };
    // No retirement reaches the host's trust file, or removes a staged binary.
    if !roster.is_some_and(|roster| roster.measurements.iter().any(|one| one.0 == *measurement)) {
        return refuse("the replica's roster does not list that measurement".to_owned());
    }
    match spawn_blocking(move || install_staged_binary(&config, &measurement)).await {
        Ok(Ok(true)) => {
            tracing::info!("shutting down, since the staged enclave binary is installed");
            shutdown.cancel();
            (StatusCode::OK, String::new())
        }
        Ok(Ok(false)) => refuse("the staged binary has another measurement".to_owned()),
        Ok(Err(error)) => refuse(error.to_string()),
        Err(error) => refuse(error.to_string()),
    }
}

/// Returns `false` if the staged binary does not have `measurement`. The next start must accept it.
fn install_staged_binary(
    config: &LauncherConfig,
    measurement: &[u8],
) -> Result<bool, LauncherError> {
    let path = config.resolve_binary_path()?;
    let staged_path = get_staged_path(&path);
    if MeasuredBinary::load(&staged_path, &config.read_trust()?)?
        .measurement
        .0
        != measurement
    {
        return Ok(false);
    }
    (fs::rename(&staged_path, &path).and_then(|()| sync_parent_directory(&path)))
        .map_err(map_file_error("replace", &path))?;
    Ok(true)
}
