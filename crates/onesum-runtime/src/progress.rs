//! Lets a long operation show its caller that it has not stalled.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

tokio::task_local! {
    static PROGRESS_AT: Cell<Instant>;
}

/// Runs `operation`, in which [`measure_stall`] counts from its start or its last [`record_progress`].
pub async fn track_progress<T>(operation: impl Future<Output = T>) -> T {
    PROGRESS_AT.scope(Instant::now().into(), operation).await
}

/// Notes that the operation that is being polled, if any, has completed a step.
pub fn record_progress() {
    let _ = PROGRESS_AT.try_with(|time| time.set(Instant::now()));
}

/// Returns the time without progress of the operation that is being polled, or zero outside of one.
pub fn measure_stall() -> Duration {
    (PROGRESS_AT.try_with(|time| time.get().elapsed())).unwrap_or_default()
}
