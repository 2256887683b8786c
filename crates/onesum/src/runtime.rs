//! The async runtime and shutdown signals. A command starts the runtime itself, so that a node
//! can confine its process while it still has one thread.

use std::time::Duration;

use anyhow::Context;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Bounds the wait at exit for blocking tasks, such as a write to a disk that hangs.
const BLOCKING_TASK_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `future` to completion on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_to_completion(&mut Builder::new_multi_thread(), future)
}

/// Like [`block_on`], with `thread_count` workers instead of one per core.
pub fn block_on_threads<T>(
    thread_count: usize,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run_to_completion(
        Builder::new_multi_thread().worker_threads(thread_count),
        future,
    )
}

fn run_to_completion<T>(
    builder: &mut Builder,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = (builder.enable_all().build()).context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(BLOCKING_TASK_TIMEOUT);
    result
}

/// Runs `future` on the calling thread. A client command has one request in flight, for example,
/// and a worker per core would only slow its start.
pub fn block_on_current_thread<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .build()
        .context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Returns a token that the first SIGTERM or SIGINT cancels. A second one exits with code 1.
pub fn listen_for_shutdown() -> anyhow::Result<CancellationToken> {
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut receive_signal = async move || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let shutdown = CancellationToken::new();
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        receive_signal().await;
        tracing::info!("shutting down; a second signal exits at once");
        trigger.cancel();
        receive_signal().await;
        std::process::exit(1);
    });
    Ok(shutdown)
}
