//! Chooses the URL and the time of each request of a transfer, and decides when it ends. No I/O and no
//! clock: the caller passes the time since the transfer began, and can serialize the state between requests.
//!
//! Each URL backs off on its own, so a healthy one is tried at once. A URL that served invalid data
//! is not tried again. The transfer ends when no URL is left, or when it has made no progress for
//! its timeout and every URL has been tried.
//!
//! An [absence claim](RequestError::is_absence_claim) ends the transfer only once every URL has been
//! tried: at once if most of them made it, and otherwise when the transfer would end anyway. So does a
//! [provisional reply](RetryPolicy::record_provisional_reply). Any other refusal, and a
//! [tentative reply](RetryPolicy::record_tentative_reply), ends it once a second URL has repeated it, or every
//! other URL has been asked once more.

use std::time::Duration;

use onesum_protocol::api::ErrorCode;
use serde::{Deserialize, Serialize};

use crate::{AbsenceClaim, ClientError, RequestError};

/// How long a transfer retries by default, if giving up loses nothing.
pub const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a transfer retries by default, if giving up would lose an update or end a wait.
pub const DEFAULT_OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(4);

/// A longer `Retry-After` counts as this.
pub const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

/// After this many `overloaded` replies the whole service is taken to be busy, and each further one
/// lengthens a pause before the next URL. A long list of URLs then does not multiply the requests.
const MAX_OVERLOADS_WITHOUT_PAUSE: u32 = 2;
const OVERLOAD_PAUSE_STEP: Duration = Duration::from_millis(200);
const MAX_OVERLOAD_PAUSE: Duration = Duration::from_secs(2);

/// For an upload, that pause is at least `Retry-After`, up to a limit that each further reply raises by this much.
const SHARED_RETRY_AFTER_STEP: Duration = Duration::from_secs(5);

/// Once this many URLs have refused an upload as `overloaded`, it retries at those, whose connections are open.
/// Another URL waits for `Retry-After` too, within these bounds, and twice as long after each further refusing URL.
const MAX_REFUSING_URLS_WITHOUT_PAUSE: usize = 2;
const MIN_NEW_URL_PAUSE: Duration = Duration::from_secs(1);
const MAX_FIRST_NEW_URL_PAUSE: Duration = Duration::from_secs(5);

/// An outage can keep a round open and its aggregators overloaded, so no close is certain.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(3_600);

/// It doubles with each timeout, so a slow link gets through.
const FIRST_REPLY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// Consecutive broken sends that one aggregator gets before an upload moves to another.
const MAX_SENDS_WITHOUT_PROGRESS: u32 = 3;

/// For a grouped upload, this many stalled sends in a row are put down to their routes, and do not lengthen the
/// timeout. A load balancer gives a new route the same one of three aggregators a third of the time.
const MAX_ROUTES_WITH_FIRST_TIMEOUT: u32 = 4;

/// The least time between two runs of an operation during an outage.
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

/// The state of one transfer at a list of interchangeable URLs: either aggregators or caches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetryPolicy {
    urls: Vec<UrlState>,
    url_index: usize,
    /// Whether the next request must use `url_index`.
    is_pinned: bool,
    /// A cache decides no refusal, so it ends the transfer instead of being outvoted.
    is_cache: bool,
    timeout: Duration,
    /// Replaces `timeout` at the first absence claim.
    absence_timeout: Duration,
    failing_since: Option<Duration>,
    /// The `overloaded` replies, from any URL, since the last progress.
    overload_count: u32,
    first_overload_at: Option<Duration>,
    /// No URL is tried before this time.
    paused_until: Duration,
    /// Sends in a row that added nothing to an upload's prefix.
    broken_send_count: u32,
    /// The same, but only those after which the aggregator reported its prefix.
    #[serde(default)]
    stalled_send_count: u32,
    /// Whether the transfer ends once every URL has been tried, since it only awaits a confirmation.
    #[serde(default)]
    is_confirming: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct UrlState {
    ready_at: Duration,
    failure_count: u32,
    timeout_count: u32,
    standing: Standing,
    has_witness: bool,
    /// Whether its last reply contradicted the witness, or an earlier one did and it then accepted the witness.
    #[serde(default)]
    is_behind: bool,
    /// Whether it has refused the upload as `overloaded`.
    #[serde(default)]
    has_refused_upload: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    #[default]
    Untried,
    Retryable,
    Invalid,
    Unconfirmed(UnconfirmedReply),
}

/// A reply that another URL may disprove or improve on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnconfirmedReply {
    /// See [`RequestError::is_absence_claim`].
    Absence(AbsenceClaim),
    /// See [`RetryPolicy::record_provisional_reply`].
    Provisional,
    /// A final refusal with this code.
    Refusal(ErrorCode),
    /// See [`RetryPolicy::record_tentative_reply`].
    Tentative,
}

impl RetryPolicy {
    /// Starts at `url_index` of `url_count` aggregators, which must be at least one. The transfer ends after
    /// `timeout` without progress, or `absence_timeout` after an absence claim.
    pub fn new(
        url_count: usize,
        url_index: usize,
        timeout: Duration,
        absence_timeout: Duration,
    ) -> Self {
        Self {
            urls: vec![UrlState::default(); url_count],
            url_index: url_index % url_count,
            is_pinned: false,
            is_cache: false,
            timeout,
            absence_timeout,
            failing_since: None,
            overload_count: 0,
            first_overload_at: None,
            paused_until: Duration::ZERO,
            broken_send_count: 0,
            stalled_send_count: 0,
            is_confirming: false,
        }
    }

    /// Says whether the URLs are download URLs. See [`CacheFallback`].
    #[must_use]
    pub fn with_caches(self, is_cache: bool) -> Self {
        Self { is_cache, ..self }
    }

    /// Whether a deserialized policy is for `url_count` URLs. No other method accepts one that is not.
    pub fn has_url_count(&self, url_count: usize) -> bool {
        self.urls.len() == url_count && self.url_index < url_count
    }

    /// The index of the current URL, to which each recorded event refers.
    pub fn url_index(&self) -> usize {
        self.url_index
    }

    /// Returns the index of the next request's URL and its earliest time, or `None` if the transfer ends.
    ///
    /// Once most URLs agree, or only a confirmation is missing, one that `is_silent` counts as tried. Otherwise a command that meets many
    /// claims would wait for one paused aggregator each time.
    pub fn plan_request(
        &mut self,
        now: Duration,
        is_silent: impl Fn(usize) -> bool,
    ) -> Option<(usize, Duration)> {
        let is_pinned = std::mem::take(&mut self.is_pinned) && self.is_usable(self.url_index);
        self.find_next_url(
            now,
            |index| !is_pinned || index == self.url_index,
            is_silent,
        )
    }

    /// Like [`Self::plan_request`], for an additional request to a URL that `is_candidate`.
    pub fn find_next_url(
        &self,
        now: Duration,
        is_candidate: impl Fn(usize) -> bool,
        is_silent: impl Fn(usize) -> bool,
    ) -> Option<(usize, Duration)> {
        let url_index = (self.list_usable_urls())
            .filter(|&index| is_candidate(index))
            .min_by_key(|&index| (self.urls[index].ready_at, is_silent(index)))?;
        let ready_at = self.urls[url_index].ready_at.max(self.paused_until);
        let is_overdue = (self.failing_since)
            .is_some_and(|since| ready_at.max(now).saturating_sub(since) >= self.timeout);
        let has_reply = self.has_majority() || self.is_confirming;
        let has_tried_all = self.urls.iter().enumerate().all(|(index, state)| {
            state.standing != Standing::Untried || (has_reply && is_silent(index))
        });
        let has_ended = self.has_confirmed_reply() || (has_tried_all && (is_overdue || has_reply));
        (!has_ended).then_some((url_index, ready_at))
    }

    /// Whether most URLs have given the [leading reply](Self::find_leading_reply).
    pub fn has_majority(&self) -> bool {
        (self.count_leading_replies()).is_some_and(|(count, _)| 2 * count > self.urls.len())
    }

    /// Whether two URLs have given the same refusal, or a tentative reply. No other request needs to end then.
    pub fn has_confirmed_reply(&self) -> bool {
        (self.list_unconfirmed_replies())
            .any(|reply| reply.needs_one_confirmation() && self.count_replies(reply) > 1)
    }

    /// Whether a transfer that has failed shows that the service is behind the device's witness.
    ///
    /// A service that is behind halts once it has the witness, so that explains every later failure. Otherwise
    /// the URL may only have lagged, and any that is unreachable may be current.
    pub fn shows_rollback(&self) -> bool {
        let may_be_current = |url: &UrlState| url.standing == Standing::Retryable && !url.is_behind;
        let is_undisputed = !self.urls.iter().any(may_be_current);
        (self.urls.iter()).any(|url| url.is_behind && (url.has_witness || is_undisputed))
    }

    /// Returns the reply with which an ended transfer ends, if any, after the index of a URL that gave it.
    pub fn find_leading_reply(&self) -> Option<(usize, UnconfirmedReply)> {
        let (_, reply) = self.count_leading_replies()?;
        let index = (self.urls.iter()).position(|url| url.standing == Standing::Unconfirmed(reply));
        Some((index?, reply))
    }

    /// Makes `url_index` the current URL.
    pub fn select_url(&mut self, url_index: usize) {
        self.url_index = url_index;
    }

    /// Makes the next request go to `url_index`, unless it is excluded.
    pub fn pin_url(&mut self, url_index: usize) {
        (self.url_index, self.is_pinned) = (url_index, true);
    }

    /// Whether the next request could go to more than one URL.
    pub fn has_choice(&self) -> bool {
        !self.is_pinned && self.list_usable_urls().nth(1).is_some()
    }

    /// The indexes of the URLs that are not excluded, starting at the current one.
    pub fn list_usable_urls(&self) -> impl Iterator<Item = usize> {
        let indexes = (self.url_index..self.urls.len()).chain(0..self.url_index);
        indexes.filter(|&index| self.is_usable(index))
    }

    /// How long the current URL may be silent.
    pub fn get_reply_timeout(&self) -> Duration {
        (self.get_extended_timeout(self.url_index)).unwrap_or(FIRST_REPLY_TIMEOUT)
    }

    /// How long `url_index` may be silent, if it has timed out before.
    pub fn get_extended_timeout(&self, url_index: usize) -> Option<Duration> {
        let doubling_count = (self.urls[url_index].timeout_count).min(MAX_TIMEOUT_DOUBLINGS);
        (doubling_count > 0).then(|| FIRST_REPLY_TIMEOUT * (1 << doubling_count))
    }

    /// Whether the current URL has confirmed the device's witness.
    pub fn has_witness(&self) -> bool {
        self.urls[self.url_index].has_witness
    }

    /// See [`Self::has_witness`].
    pub fn record_witness_delivery(&mut self) {
        self.urls[self.url_index].has_witness = true;
    }

    /// Records that the current URL's last failure was a [`RequestError::Rollback`], for a caller that has
    /// recorded another error in its place.
    pub fn record_rollback(&mut self) {
        self.urls[self.url_index].is_behind = true;
    }

    /// Records that the current URL asks for an upload's body. Another URL's refusal then ends no retry.
    pub fn record_open_round(&mut self) {
        self.is_confirming = false;
    }

    /// Restarts the timeout and the current URL's backoff.
    pub fn record_progress(&mut self) {
        (self.failing_since, self.overload_count) = (None, 0);
        self.urls[self.url_index].failure_count = 0;
    }

    /// Records that the current URL holds more of an upload than before.
    pub fn record_longer_prefix(&mut self) {
        self.broken_send_count = 0;
        self.record_progress();
    }

    /// Counts a send that broke off, and returns whether the upload stays with the prefix at its URL.
    pub fn count_broken_send(&mut self) -> bool {
        self.broken_send_count =
            self.broken_send_count.wrapping_add(1) % MAX_SENDS_WITHOUT_PROGRESS;
        self.broken_send_count != 0
    }

    /// Records that a send added nothing to the `prefix_bytes` that the current URL then reported. Returns whether
    /// the upload changes its route through a load balancer, and so gives up that prefix.
    ///
    /// An aggregator can pass its checks but get no bodies. A grouped upload is small, so its prefix is worth little.
    pub fn count_stalled_send(&mut self, prefix_bytes: u64, is_grouped: bool) -> bool {
        self.stalled_send_count = self.stalled_send_count.saturating_add(1);
        if is_grouped && self.stalled_send_count <= MAX_ROUTES_WITH_FIRST_TIMEOUT {
            self.urls[self.url_index].timeout_count = 0;
        }
        is_grouped || prefix_bytes == 0 || self.stalled_send_count >= MAX_SENDS_WITHOUT_PROGRESS
    }

    /// Records that a send added to the prefix at its aggregator, which may be shorter than an earlier one.
    pub fn record_advancing_send(&mut self) {
        self.stalled_send_count = 0;
    }

    /// Restarts the timeout, unless the caller has lowered it. Only an open round refuses an upload as
    /// `overloaded`, and its close gives the upload a verdict.
    pub fn record_overloaded_upload(&mut self, now: Duration) {
        self.record_open_round();
        let duration = now.saturating_sub(*self.first_overload_at.get_or_insert(now));
        if self.timeout >= DEFAULT_OUTAGE_TIMEOUT && duration < MAX_OVERLOAD_DURATION {
            self.failing_since = None;
        }
    }

    /// Ends the transfer once every URL has been tried.
    pub fn stop_retrying(&mut self) {
        self.timeout = Duration::ZERO;
    }

    /// Records that the current URL gave a valid reply, which another URL may improve on.
    pub fn record_provisional_reply(&mut self, now: Duration) {
        self.failing_since.get_or_insert(now);
        self.record_unconfirmed_reply(UnconfirmedReply::Provisional);
    }

    /// Records that the current URL gave a valid reply, which may be outdated. Unlike a provisional reply, it
    /// outweighs every claim and refusal.
    pub fn record_tentative_reply(&mut self) {
        self.record_unconfirmed_reply(UnconfirmedReply::Tentative);
    }

    /// Records the current URL's failure. Returns whether another request could succeed.
    #[must_use]
    pub fn record_failure(
        &mut self,
        error: &RequestError,
        retry_after: Option<Duration>,
        now: Duration,
    ) -> bool {
        if let Some(reply) = error.to_unconfirmed_reply().filter(|_| !self.is_cache) {
            let is_absence = |reply| matches!(reply, UnconfirmedReply::Absence(_));
            if is_absence(reply) && !self.list_unconfirmed_replies().any(is_absence) {
                (self.failing_since, self.timeout) = (Some(now), self.absence_timeout);
            }
            self.record_unconfirmed_reply(reply);
            return true;
        }
        if error.is_final_refusal() || (self.is_cache && matches!(error, RequestError::Rollback(_)))
        {
            return false;
        }
        self.delay_url(error, retry_after, now);
        if !error.is_retryable() || (self.is_cache && matches!(error, RequestError::StaleReply(_)))
        {
            self.urls[self.url_index].standing = Standing::Invalid;
        }
        true
    }

    /// Records a failure that may not be the current URL's fault, so never excludes it.
    pub fn delay_url(
        &mut self,
        error: &RequestError,
        retry_after: Option<Duration>,
        now: Duration,
    ) {
        self.failing_since.get_or_insert(now);
        if error.code() == Some(ErrorCode::Overloaded) {
            self.overload_count = self.overload_count.saturating_add(1);
            let step_count = (self.overload_count).saturating_sub(MAX_OVERLOADS_WITHOUT_PAUSE);
            let mut pause = (OVERLOAD_PAUSE_STEP * step_count).min(MAX_OVERLOAD_PAUSE);
            if self.first_overload_at.is_some() {
                let retry_after = retry_after.unwrap_or_default().min(MAX_RETRY_AFTER);
                self.delay_new_urls(retry_after, now);
                pause = pause.max(retry_after.min(SHARED_RETRY_AFTER_STEP * step_count));
            }
            self.paused_until = now.saturating_add(add_jitter(pause));
        }
        let state = &mut self.urls[self.url_index];
        let backoff = FIRST_BACKOFF
            .saturating_mul(2_u32.saturating_pow(state.failure_count))
            .min(MAX_BACKOFF);
        let delay = (retry_after.unwrap_or_default().min(MAX_RETRY_AFTER)).max(backoff / 2);
        let is_timeout = matches!(error, RequestError::Timeout(_));
        state.ready_at = now.saturating_add(add_jitter(delay));
        state.failure_count = state.failure_count.saturating_add(1);
        state.timeout_count = state.timeout_count.saturating_add(is_timeout.into());
        state.standing = Standing::Retryable;
        state.is_behind =
            matches!(error, RequestError::Rollback(_)) || (state.is_behind && state.has_witness);
    }

    /// See [`MAX_REFUSING_URLS_WITHOUT_PAUSE`].
    fn delay_new_urls(&mut self, retry_after: Duration, now: Duration) {
        if std::mem::replace(&mut self.urls[self.url_index].has_refused_upload, true) {
            return;
        }
        let refusing_count = (self.urls.iter().filter(|url| url.has_refused_upload)).count();
        let Some(doubling_count) = refusing_count.checked_sub(MAX_REFUSING_URLS_WITHOUT_PAUSE)
        else {
            return;
        };
        let pause = (retry_after.clamp(MIN_NEW_URL_PAUSE, MAX_FIRST_NEW_URL_PAUSE))
            .saturating_mul(2_u32.saturating_pow(doubling_count as u32))
            .min(MAX_RETRY_AFTER);
        // A transfer ends only once every URL has been tried.
        let ends_at = (self.failing_since.unwrap_or(now)).saturating_add(self.timeout);
        let ready_at = now.saturating_add(add_jitter(pause)).min(ends_at);
        for url in self.urls.iter_mut().filter(|url| !url.has_refused_upload) {
            url.ready_at = url.ready_at.max(ready_at);
        }
    }

    fn record_unconfirmed_reply(&mut self, reply: UnconfirmedReply) {
        if reply.needs_one_confirmation() {
            self.is_confirming = true;
            // A failure from before this reply does not count as the one request for its confirmation.
            if !self
                .list_unconfirmed_replies()
                .any(UnconfirmedReply::needs_one_confirmation)
            {
                for url in self.urls.iter_mut().filter(|url| url.is_usable()) {
                    (url.standing, url.ready_at) = (Standing::Untried, Duration::ZERO);
                }
            }
        }
        self.urls[self.url_index].standing = Standing::Unconfirmed(reply);
    }

    fn is_usable(&self, url_index: usize) -> bool {
        self.urls[url_index].is_usable()
    }

    /// Returns the reply that most URLs have given, after their count.
    fn count_leading_replies(&self) -> Option<(usize, UnconfirmedReply)> {
        (self.list_unconfirmed_replies())
            .map(|reply| (self.count_replies(reply), reply))
            .max_by_key(|&(count, reply)| {
                (reply == UnconfirmedReply::Tentative, count, reply.rank())
            })
    }

    fn count_replies(&self, reply: UnconfirmedReply) -> usize {
        (self.list_unconfirmed_replies())
            .filter(|&other| other == reply)
            .count()
    }

    fn list_unconfirmed_replies(&self) -> impl Iterator<Item = UnconfirmedReply> {
        self.urls.iter().filter_map(|url| match url.standing {
            Standing::Unconfirmed(reply) => Some(reply),
            _ => None,
        })
    }
}

impl UrlState {
    fn is_usable(&self) -> bool {
        matches!(self.standing, Standing::Untried | Standing::Retryable)
    }
}

impl UnconfirmedReply {
    fn needs_one_confirmation(self) -> bool {
        matches!(self, Self::Refusal(_) | Self::Tentative)
    }

    /// The higher rank wins a tie. A claim that would end an audit with success loses each.
    fn rank(self) -> (u8, Option<AbsenceClaim>) {
        match self {
            Self::Absence(claim @ (AbsenceClaim::UnknownTask | AbsenceClaim::Retired)) => {
                (0, Some(claim))
            }
            Self::Refusal(_) => (1, None),
            Self::Provisional | Self::Tentative => (2, None),
            Self::Absence(claim) => (3, Some(claim)),
        }
    }
}

/// How the aggregators are asked after a transfer has failed at the caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheFallback {
    /// With retries, since the caches are at fault. A cache's refusal is never final.
    WithRetries,
    /// Each only once, since the caches passed on their origin's temporary error. Otherwise every outage of
    /// the service would send the whole fleet past the caches.
    Once,
}

impl CacheFallback {
    /// `code` is that of the caches' error, if it has one.
    pub fn from_code(code: Option<ErrorCode>) -> Self {
        match code.is_some_and(ErrorCode::is_retryable) {
            true => Self::Once,
            false => Self::WithRetries,
        }
    }
}

impl ClientError {
    /// Whether no URL gave a usable reply in time, but one may do so later.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::RequestsFailed(failures)
            if failures.iter().any(|failure| failure.error.is_retryable()))
    }
}

/// Draws the pause before an operation that has ended in an [outage](ClientError::is_outage) runs again.
pub fn draw_outage_pause() -> Duration {
    add_jitter(OUTAGE_PAUSE)
}

/// Jitter only adds, so that `Retry-After` is honoured and a cohort does not return at once.
pub fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(1.0 + rand::random::<f64>())
}
