//! Runs the asynchronous client from synchronous Python, without the GIL, and in forked children.

use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use onesum_client::resolver;
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict};
use tokio::runtime::{Handle, Runtime};

use crate::errors::{IntoPyResult, WaitTimeoutError};

/// How often a waiting call runs Python's signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Draws the seconds to wait before a call that raised `UnavailableError` is repeated.
#[pyfunction]
pub(crate) fn draw_outage_pause() -> f64 {
    onesum_client::draw_outage_pause().as_secs_f64()
}

/// Waits for `future` without the GIL. An exception from a signal handler cancels the future.
pub(crate) fn block_on<T: Send>(
    py: Python<'_>,
    future: impl Future<Output = impl IntoPyResult<T> + Send> + Send,
) -> PyResult<T> {
    block_on_with_timeout(py, None, future)
}

/// Like [`block_on`], but raises `WaitTimeoutError` after `timeout_seconds`.
pub(crate) fn block_on_with_timeout<T: Send>(
    py: Python<'_>,
    timeout_seconds: Option<f64>,
    future: impl Future<Output = impl IntoPyResult<T> + Send> + Send,
) -> PyResult<T> {
    let timeout = timeout_seconds
        .map(|seconds| convert_seconds("timeout", seconds))
        .transpose()?
        .unwrap_or(Duration::MAX);
    let (runtime, start_time) = (get_runtime(py)?, Instant::now());
    let mut future = Box::pin(future);
    let error = loop {
        let interval = timeout
            .saturating_sub(start_time.elapsed())
            .min(SIGNAL_CHECK_INTERVAL);
        let step = async { tokio::time::timeout(interval, &mut future).await };
        if let Ok(output) = py.detach(|| runtime.block_on(step)) {
            return output.into_py_result();
        }
        if let Err(error) = py.check_signals() {
            break error;
        }
        if start_time.elapsed() >= timeout {
            break WaitTimeoutError::new_err(format!(
                "the call did not finish within its timeout of {timeout:?}"
            ));
        }
    };
    // A connection that returns to its pool may spawn a task.
    let _context = runtime.enter();
    drop(future);
    Err(error)
}

/// Runs `work` on a blocking thread, so that a signal can interrupt the wait for it.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    // The runtime never shuts down, so the only failure is a panic.
    tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

/// Converts the argument `name`, which is in seconds.
pub(crate) fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    match Duration::try_from_secs_f64(seconds) {
        Ok(duration) if duration.as_secs() <= u32::MAX.into() => Ok(duration),
        _ => Err(PyValueError::new_err(format!(
            "{name} is {seconds}; expected 0 to {} seconds",
            u32::MAX
        ))),
    }
}

/// A value whose threads, connections or child processes belong to the process that created it.
/// A forked child neither uses nor drops its copy, since either would disturb the parent.
pub(crate) struct ProcessLocal<T> {
    owner_pid: u32,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub const EMPTY: Self = Self {
        owner_pid: 0,
        value: None,
    };

    pub fn new(value: T) -> Self {
        Self {
            owner_pid: std::process::id(),
            value: Some(value),
        }
    }

    /// Returns the value if this process created it.
    pub fn get_mut(&mut self) -> Option<&mut T> {
        let is_owner = self.owner_pid == std::process::id();
        self.value.as_mut().filter(|_| is_owner)
    }

    /// Returns this process's value, and calls `create` if it has none.
    pub fn get_or_create(&mut self, create: impl FnOnce() -> PyResult<T>) -> PyResult<&mut T> {
        if self.get_mut().is_none() {
            *self = Self::new(create()?);
        }
        Ok(self.get_mut().expect("this process has created the value"))
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get_mut().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}

/// Keeps `os.fork` out of the client's name lookups.
pub(crate) fn register_fork_hooks(py: Python<'_>) -> PyResult<()> {
    let hooks = PyDict::new(py);
    for (name, hook) in [
        ("before", resolver::pause_lookups as fn()),
        ("after_in_parent", resolver::resume_lookups),
        ("after_in_child", resolver::reset_lookups),
    ] {
        hooks.set_item(
            name,
            PyCFunction::new_closure(py, None, None, move |_, _| hook())?,
        )?;
    }
    py.import("os")?
        .call_method("register_at_fork", (), Some(&hooks))?;
    Ok(())
}

/// `os.fork` holds the GIL too, so a child never inherits the mutex in its locked state.
fn get_runtime(_py: Python<'_>) -> PyResult<Handle> {
    static RUNTIME: Mutex<ProcessLocal<Runtime>> = Mutex::new(ProcessLocal::EMPTY);
    let mut runtime = RUNTIME.lock();
    Ok(runtime
        .get_or_create(|| Ok(Runtime::new()?))?
        .handle()
        .clone())
}
