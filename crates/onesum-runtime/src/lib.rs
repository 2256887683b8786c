//! Runs file I/O and CPU-heavy work outside Tokio's worker threads, shares remote calls among callers, and
//! tracks the progress of long operations.
//!
//! Code that the deterministic simulation runs must use [`run_blocking`], not `spawn_blocking`:
//! a result from another thread arrives in an order that the seed does not determine.

mod grouped_call;
mod progress;
mod shared_call;

use tokio::task::JoinError;

pub use crate::grouped_call::GroupedCall;
pub use crate::progress::{measure_stall, record_progress, track_progress};
pub use crate::shared_call::SharedCall;

#[cfg(feature = "simulation")]
thread_local! {
    static IS_INLINE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Runs `work` on the blocking pool and propagates its panic.
///
/// Dropping the future after its first poll does not stop `work`.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    #[cfg(feature = "simulation")]
    if IS_INLINE.get() {
        // A task of its own keeps the call a suspension point, as it is in a product process.
        return unwrap_joined(tokio::spawn(async { work() }).await).await;
    }
    unwrap_joined(tokio::task::spawn_blocking(work).await).await
}

/// Returns the output of a task that nothing aborts, and propagates its panic.
pub async fn unwrap_joined<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Only a runtime shutdown cancels the task, and that drops the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Makes every later [`run_blocking`] call on this thread run its work on the calling runtime.
#[cfg(feature = "simulation")]
pub fn enable_inline_blocking() {
    IS_INLINE.set(true);
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn work_runs_on_another_thread() {
        let thread_id = run_blocking(|| thread::current().id()).await;
        assert_ne!(thread_id, thread::current().id());
    }

    #[tokio::test]
    #[should_panic(expected = "panic in work")]
    async fn a_panic_reaches_the_caller() {
        run_blocking(|| panic!("panic in work")).await
    }

    #[cfg(feature = "simulation")]
    #[tokio::test]
    async fn inline_work_runs_on_the_calling_thread() {
        enable_inline_blocking();
        let thread_id = run_blocking(|| thread::current().id()).await;
        assert_eq!(thread_id, thread::current().id());
    }
}
