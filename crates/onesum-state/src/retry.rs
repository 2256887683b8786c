//! Logs and counts the failures that are retried.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::IntCounterVec;
use tokio::time::{Instant, sleep};

use crate::error::{Result, StepError};

/// The delay before a failed background step is tried again.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The shortest time between two log lines about one failing step.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Clones share their state.
#[derive(Clone)]
pub struct FailureLog {
    failure_counts: IntCounterVec,
    last_logged: Arc<Mutex<HashMap<&'static str, Instant>>>,
}

impl FailureLog {
    /// `failure_counts` must have one label, which takes the step.
    pub fn new(failure_counts: IntCounterVec) -> Self {
        Self {
            failure_counts,
            last_logged: Arc::default(),
        }
    }

    /// Passes a fatal error on. Any other is logged and counted, and the caller may retry on return.
    pub async fn back_off<E: StepError>(&self, step: &'static str, error: E) -> Result<(), E> {
        if error.is_fatal() {
            return Err(error);
        }
        self.report_failure(step, &error);
        sleep(RETRY_INTERVAL).await;
        Ok(())
    }

    /// Repeats `attempt` until it succeeds or its error is fatal.
    pub async fn retry_step<T, E: StepError, F: Future<Output = Result<T, E>>>(
        &self,
        step: &'static str,
        attempt: impl Fn() -> F,
    ) -> Result<T, E> {
        loop {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => self.back_off(step, error).await?,
            }
        }
    }

    /// Counts a failure of `step`, and logs `error` if [`Self::should_log`] allows it.
    pub fn report_failure(&self, step: &'static str, error: &dyn Display) {
        self.failure_counts.with_label_values(&[step]).inc();
        if self.should_log(step) {
            tracing::warn!(step, %error, "step failed and will be retried");
        }
    }

    /// Returns `true` at most once per `LOG_INTERVAL` for each `step`.
    pub fn should_log(&self, step: &'static str) -> bool {
        let mut last_logged = self.last_logged.lock();
        let is_due = last_logged
            .get(step)
            .is_none_or(|time| time.elapsed() >= LOG_INTERVAL);
        if is_due {
            last_logged.insert(step, Instant::now());
        }
        is_due
    }
}
