//! Helpers that the test suites share. Each panics where a test should fail.

mod fixtures;
mod imports;
mod mounts;
mod reference;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use fixtures::extract_fixture;
pub use imports::check_imports;
pub use mounts::MountNamespace;
pub use reference::{check_reference_page, format_table_row};

/// Generous, because it only turns a hang into a failure.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Blocks the thread until `condition` holds. `description` completes "waiting until".
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < WAIT_TIMEOUT,
            "timed out waiting until {description}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Like [`wait_until`], for a condition that awaits.
pub async fn wait_until_async(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let result = poll_with_timeout(async || condition().await.then_some(())).await;
    assert!(result.is_some(), "timed out waiting until {description}");
}

/// Calls `poll` until it returns a value.
pub async fn wait_for_value<T>(poll: impl AsyncFnMut() -> Option<T>) -> T {
    let result = poll_with_timeout(poll).await;
    result.expect("timed out waiting for a value")
}

/// Awaits `future`, and turns a hang into a failure.
pub async fn apply_timeout<T>(future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(WAIT_TIMEOUT, future).await;
    result.expect("timed out")
}

/// Finds a third-party program on `PATH` or in the repository's `.tools/bin`.
pub fn find_program(name: &str) -> PathBuf {
    std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default())
        .chain([Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/bin")])
        .map(|directory| directory.join(name))
        .find(|path| path.is_file())
        .unwrap_or_else(|| {
            panic!("{name} is not on PATH or in .tools/bin; the Makefile installs it")
        })
}

async fn poll_with_timeout<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> Option<T> {
    let polling = async {
        loop {
            match poll().await {
                Some(value) => return value,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, polling).await.ok()
}
