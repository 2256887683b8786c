//! Drives a [`RetryPolicy`] on tokio's clock, and keeps the errors that an operation reports.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Aggregators;
use crate::{
    AbsenceClaim, ClientError, Progress, RequestError, RetryPolicy, RollbackError,
    UnconfirmedReply, UrlFailure,
};

pub(super) struct Failover<'a> {
    pub(super) aggregators: &'a Aggregators,
    pub(super) policy: RetryPolicy,
    started_at: Instant,
    last_errors: Vec<Option<RequestError>>,
    /// The latest one. See [`RetryPolicy::shows_rollback`].
    rollback: Option<RollbackError>,
}

impl<'a> Failover<'a> {
    pub(super) fn new(aggregators: &'a Aggregators, retry_timeout: Duration) -> Self {
        let (url_count, url_index) = (aggregators.urls().len(), aggregators.get_preferred_index());
        let absence_timeout = aggregators.options.retry_timeout;
        Self {
            aggregators,
            policy: RetryPolicy::new(url_count, url_index, retry_timeout, absence_timeout)
                .with_caches(aggregators.is_cache),
            started_at: Instant::now(),
            last_errors: vec![None; url_count],
            rollback: None,
        }
    }

    /// The policy's time.
    pub(super) fn measure_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Waits until a URL may be tried, and returns its index.
    pub(super) async fn wait_for_backoff(&mut self) -> Result<usize, ClientError> {
        let (aggregators, now) = (self.aggregators, self.measure_time());
        let next_url = (self.policy).plan_request(now, |index| aggregators.is_silent(index));
        let (url_index, ready_at) = next_url.ok_or_else(|| self.summarize_failures())?;
        if ready_at > now {
            sleep_until(self.started_at + ready_at).await;
        }
        self.select_url(url_index);
        Ok(url_index)
    }

    /// See [`RetryPolicy::find_next_url`].
    pub(super) fn find_next_url(
        &self,
        is_candidate: impl Fn(usize) -> bool,
    ) -> Option<(usize, Instant)> {
        let is_silent = |index| self.aggregators.is_silent(index);
        let (url_index, ready_at) =
            (self.policy).find_next_url(self.measure_time(), is_candidate, is_silent)?;
        Some((url_index, self.started_at + ready_at))
    }

    /// Makes `url_index` the current URL, and the first of later operations.
    pub(super) fn select_url(&mut self, url_index: usize) {
        self.policy.select_url(url_index);
        self.aggregators.set_preferred_index(url_index);
    }

    /// Records the current URL's failure. Returns an error if no other attempt could succeed.
    pub(super) fn record_failure(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<(), ClientError> {
        if !(self.policy).record_failure(&error, retry_after, self.started_at.elapsed()) {
            return Err(error.into());
        }
        self.keep_error(error);
        Ok(())
    }

    /// See [`RetryPolicy::delay_url`].
    pub(super) fn delay_url(&mut self, error: RequestError, retry_after: Option<Duration>) {
        (self.policy).delay_url(&error, retry_after, self.started_at.elapsed());
        self.keep_error(error);
    }

    pub(super) fn summarize_failures(&self) -> ClientError {
        let is_believed = |reply| match reply {
            UnconfirmedReply::Absence(AbsenceClaim::Retired) if self.aggregators.is_waiting => {
                self.policy.has_majority()
            }
            UnconfirmedReply::Absence(_) | UnconfirmedReply::Refusal(_) => true,
            UnconfirmedReply::Provisional | UnconfirmedReply::Tentative => false,
        };
        if let Some((url_index, reply)) = self.policy.find_leading_reply()
            && is_believed(reply)
            && let Some(claim) = &self.last_errors[url_index]
        {
            return claim.clone().into();
        }
        if let Some(rollback) = &self.rollback
            && self.policy.shows_rollback()
        {
            return ClientError::Rollback(rollback.clone());
        }
        let errors = self.aggregators.urls().iter().zip(&self.last_errors);
        let failures = errors.filter_map(|(url, error)| {
            Some(UrlFailure {
                url: url.clone(),
                error: error.clone()?,
            })
        });
        ClientError::RequestsFailed(failures.collect())
    }

    /// Keeps the current URL's error for the summary, and tells later operations about a dead URL.
    fn keep_error(&mut self, error: RequestError) {
        let (aggregators, url_index) = (self.aggregators, self.policy.url_index());
        if error.to_unconfirmed_reply().is_none() {
            let url = &aggregators.urls()[url_index];
            aggregators.report_progress(Progress::RequestFailed { url, error: &error });
        }
        match &error {
            RequestError::Connection(_) => aggregators.forget_reply(url_index),
            RequestError::Timeout(_) => aggregators.record_timeout(url_index),
            RequestError::Rollback(rollback) => self.rollback = Some(rollback.clone()),
            _ => {}
        }
        self.last_errors[url_index] = Some(error);
    }
}
