//! Chooses the URL and the time of each attempt of one operation.
//!
//! Each URL backs off on its own, so a healthy one is tried at once. A URL that served invalid data
//! is not tried again. The operation fails when no URL is left, or when it has made no progress for
//! its retry timeout and every URL has been tried.
//!
//! An [absence claim](RequestError::is_absence_claim) ends the operation only once every URL has been
//! tried: at once if most of them made it, and otherwise when the operation would fail anyway. So does a
//! [provisional reply](Aggregators::fetch_best).
//!
//! Once most URLs agree, one that has just timed out in another operation counts as tried. Otherwise a command
//! that meets many claims would wait for one paused aggregator each time.

use std::time::Duration;

use onesum_protocol::api::ErrorCode;
use tokio::time::{Instant, sleep_until};

use super::Aggregators;
use crate::options::DEFAULT_OUTAGE_TIMEOUT;
use crate::{AbsenceClaim, ClientError, Progress, RequestError, RollbackError, UrlFailure};

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

/// After this many `overloaded` replies the whole service is taken to be busy, and each further one
/// lengthens a pause before the next URL. A long list of URLs then does not multiply the requests.
const MAX_OVERLOADS_WITHOUT_PAUSE: u32 = 2;
const OVERLOAD_PAUSE_STEP: Duration = Duration::from_millis(200);
const MAX_OVERLOAD_PAUSE: Duration = Duration::from_secs(2);

/// An outage can keep a round open and its aggregators overloaded, so no close is certain.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(3_600);

/// It doubles with each timeout, so a slow link gets through.
const FIRST_REPLY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

pub(super) struct Failover<'a> {
    pub(super) aggregators: &'a Aggregators,
    retry_timeout: Duration,
    urls: Vec<UrlState>,
    url_index: usize,
    /// Whether the next attempt must use `url_index`.
    is_pinned: bool,
    failing_since: Option<Instant>,
    /// The `overloaded` replies, from any URL, since the last progress.
    overload_count: u32,
    first_overload_at: Option<Instant>,
    /// No URL is tried before this time.
    paused_until: Instant,
    /// The latest one. It explains any later failure too: a witness halts a reverted service.
    rollback: Option<RollbackError>,
}

#[derive(Clone)]
struct UrlState {
    ready_at: Instant,
    failure_count: u32,
    timeout_count: u32,
    last_error: Option<RequestError>,
    is_excluded: bool,
    has_provisional_reply: bool,
    has_witness: bool,
}

impl<'a> Failover<'a> {
    pub(super) fn new(aggregators: &'a Aggregators, retry_timeout: Duration) -> Self {
        let state = UrlState {
            ready_at: Instant::now(),
            failure_count: 0,
            timeout_count: 0,
            last_error: None,
            is_excluded: false,
            has_provisional_reply: false,
            has_witness: false,
        };
        Self {
            aggregators,
            retry_timeout,
            urls: vec![state; aggregators.urls().len()],
            url_index: aggregators.get_preferred_index(),
            is_pinned: false,
            failing_since: None,
            overload_count: 0,
            first_overload_at: None,
            paused_until: Instant::now(),
            rollback: None,
        }
    }

    /// Waits until a URL may be tried, and returns its index.
    pub(super) async fn wait_for_backoff(&mut self) -> Result<usize, ClientError> {
        let is_pinned =
            std::mem::take(&mut self.is_pinned) && !self.urls[self.url_index].is_excluded;
        let next_url = self.find_next_url(|index| !is_pinned || index == self.url_index);
        let (url_index, ready_at) = next_url.ok_or_else(|| self.summarize_failures())?;
        if ready_at > Instant::now() {
            sleep_until(ready_at).await;
        }
        self.select_url(url_index);
        Ok(url_index)
    }

    /// Returns the index of the candidate URL that may be tried first, and from when. Returns `None` if
    /// there is none, or if the operation is to fail.
    pub(super) fn find_next_url(
        &self,
        is_candidate: impl Fn(usize) -> bool,
    ) -> Option<(usize, Instant)> {
        let url_index = (self.list_usable_urls())
            .filter(|&index| is_candidate(index))
            .min_by_key(|&index| (self.urls[index].ready_at, self.aggregators.is_silent(index)))?;
        let ready_at = self.urls[url_index].ready_at.max(self.paused_until);
        let is_overdue = (self.failing_since)
            .is_some_and(|since| ready_at.max(Instant::now()) - since >= self.retry_timeout);
        let is_absent = 2 * self
            .count_leading_claims()
            .max(self.count_provisional_replies())
            > self.urls.len();
        let has_tried_all = self.urls.iter().enumerate().all(|(index, state)| {
            state.last_error.is_some()
                || state.is_excluded
                || (is_absent && self.aggregators.is_silent(index))
        });
        (!(is_overdue || is_absent) || !has_tried_all).then_some((url_index, ready_at))
    }

    /// Makes `url_index` the current URL, and the first of later operations.
    pub(super) fn select_url(&mut self, url_index: usize) {
        self.url_index = url_index;
        self.aggregators.set_preferred_index(url_index);
    }

    /// Whether the next attempt could go to more than one URL.
    pub(super) fn has_choice(&self) -> bool {
        !self.is_pinned && self.list_usable_urls().nth(1).is_some()
    }

    /// Makes the next attempt go to `url_index`, unless it is excluded.
    pub(super) fn pin_url(&mut self, url_index: usize) {
        (self.url_index, self.is_pinned) = (url_index, true);
    }

    /// The indexes of the URLs that are not excluded, starting at the current one.
    pub(super) fn list_usable_urls(&self) -> impl Iterator<Item = usize> {
        let indexes = (self.url_index..self.urls.len()).chain(0..self.url_index);
        indexes.filter(|&index| !self.urls[index].is_excluded)
    }

    /// How long the current URL may be silent.
    pub(super) fn get_reply_timeout(&self) -> Duration {
        (self.get_extended_timeout(self.url_index)).unwrap_or(FIRST_REPLY_TIMEOUT)
    }

    /// How long `url_index` may be silent, if it has timed out before.
    pub(super) fn get_extended_timeout(&self, url_index: usize) -> Option<Duration> {
        let doubling_count = self.urls[url_index]
            .timeout_count
            .min(MAX_TIMEOUT_DOUBLINGS);
        (doubling_count > 0).then(|| FIRST_REPLY_TIMEOUT * (1 << doubling_count))
    }

    /// Whether the current URL has confirmed the client's witness.
    pub(super) fn has_witness(&self) -> bool {
        self.urls[self.url_index].has_witness
    }

    pub(super) fn record_witness_delivery(&mut self) {
        self.urls[self.url_index].has_witness = true;
    }

    /// Restarts the retry timeout and the current URL's backoff.
    pub(super) fn record_progress(&mut self) {
        self.failing_since = None;
        self.overload_count = 0;
        self.urls[self.url_index].failure_count = 0;
    }

    /// Restarts the retry timeout, unless the caller has lowered it. Only an open round refuses an upload as
    /// `overloaded`, and its close gives the upload a verdict.
    pub(super) fn record_overloaded_upload(&mut self) {
        let duration = self
            .first_overload_at
            .get_or_insert_with(Instant::now)
            .elapsed();
        if self.retry_timeout >= DEFAULT_OUTAGE_TIMEOUT && duration < MAX_OVERLOAD_DURATION {
            self.failing_since = None;
        }
    }

    /// Records the current URL's failure. Returns an error if no other attempt could succeed.
    pub(super) fn record_failure(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<(), ClientError> {
        let is_cache = self.aggregators.is_cache;
        if error.is_absence_claim() && !is_cache {
            self.record_absence_claim(error);
            return Ok(());
        }
        if error.is_final_refusal() || (is_cache && matches!(error, RequestError::Rollback(_))) {
            return Err(error.into());
        }
        self.urls[self.url_index].is_excluded =
            !error.is_retryable() || (is_cache && matches!(error, RequestError::StaleReply(_)));
        self.delay_url(error, retry_after);
        Ok(())
    }

    /// Records that the current URL gave a valid reply, which another URL may improve on.
    pub(super) fn record_provisional_reply(&mut self) {
        self.failing_since.get_or_insert_with(Instant::now);
        let state = &mut self.urls[self.url_index];
        (state.is_excluded, state.has_provisional_reply) = (true, true);
    }

    /// Whether more URLs gave a provisional reply than made any one absence claim.
    pub(super) fn is_provisional_reply_leading(&self) -> bool {
        self.count_provisional_replies() > self.count_leading_claims()
    }

    fn count_provisional_replies(&self) -> usize {
        let states = self.urls.iter();
        states.filter(|state| state.has_provisional_reply).count()
    }

    fn count_leading_claims(&self) -> usize {
        self.find_leading_claim().map_or(0, |(count, _)| count)
    }

    fn record_absence_claim(&mut self, claim: RequestError) {
        if self.list_absence_claims().next().is_none() {
            self.failing_since = Some(Instant::now());
            self.retry_timeout = self.aggregators.options.retry_timeout;
        }
        let state = &mut self.urls[self.url_index];
        (state.is_excluded, state.last_error) = (true, Some(claim));
    }

    /// Returns a claim of the kind that most URLs have made, after their count.
    fn find_leading_claim(&self) -> Option<(usize, &RequestError)> {
        let kinds = (self.list_absence_claims()).filter_map(RequestError::to_absence_claim);
        let (count, kind) = AbsenceClaim::find_most_frequent(kinds)?;
        let claim =
            (self.list_absence_claims()).find(|claim| claim.to_absence_claim() == Some(kind));
        Some((count, claim?))
    }

    fn list_absence_claims(&self) -> impl Iterator<Item = &RequestError> + Clone {
        (self
            .urls
            .iter()
            .filter_map(|state| state.last_error.as_ref()))
        .filter(|error| error.is_absence_claim())
    }

    /// Records a failure that may not be the current URL's fault, so never excludes it.
    pub(super) fn delay_url(&mut self, error: RequestError, retry_after: Option<Duration>) {
        let url = &self.aggregators.urls()[self.url_index];
        self.aggregators
            .report_progress(Progress::RequestFailed { url, error: &error });
        if matches!(
            error,
            RequestError::Connection(_) | RequestError::Timeout(_)
        ) {
            self.aggregators.forget_reply(self.url_index);
        }
        if matches!(error, RequestError::Timeout(_)) {
            self.aggregators.record_timeout(self.url_index);
        }
        let now = Instant::now();
        self.failing_since.get_or_insert(now);
        if let RequestError::Rollback(rollback) = &error {
            self.rollback = Some(rollback.clone());
        }
        if error.code() == Some(ErrorCode::Overloaded) {
            self.overload_count += 1;
            let step_count = self
                .overload_count
                .saturating_sub(MAX_OVERLOADS_WITHOUT_PAUSE);
            let pause = (OVERLOAD_PAUSE_STEP * step_count).min(MAX_OVERLOAD_PAUSE);
            self.paused_until = now + pause.mul_f64(1.0 + rand::random::<f64>());
        }
        let state = &mut self.urls[self.url_index];
        let backoff = FIRST_BACKOFF
            .saturating_mul(2_u32.saturating_pow(state.failure_count))
            .min(MAX_BACKOFF);
        let delay = retry_after
            .unwrap_or_default()
            .min(MAX_RETRY_AFTER)
            .max(backoff / 2);
        // Jitter only adds, so that Retry-After is honoured and a cohort does not return at once.
        state.ready_at = now + delay.mul_f64(1.0 + rand::random::<f64>());
        state.failure_count += 1;
        state.timeout_count += u32::from(matches!(error, RequestError::Timeout(_)));
        state.last_error = Some(error);
    }

    pub(super) fn summarize_failures(&self) -> ClientError {
        if let Some((_, claim)) = self.find_leading_claim() {
            return claim.clone().into();
        }
        if let Some(rollback) = &self.rollback {
            return ClientError::Rollback(rollback.clone());
        }
        let failures = self
            .aggregators
            .urls()
            .iter()
            .zip(&self.urls)
            .filter_map(|(url, state)| {
                Some(UrlFailure {
                    url: url.clone(),
                    error: state.last_error.clone()?,
                })
            });
        ClientError::RequestsFailed(failures.collect())
    }
}
