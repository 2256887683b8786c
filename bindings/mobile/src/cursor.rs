//! A transfer's position, which drives a [`RetryPolicy`] one request at a time.
//!
//! The cursor is the request's id, so it survives the process without a write to disk. Nothing that
//! correctness needs is in it: losing it costs one lookup.
//!
//! A phone may be suspended for any time, so a transfer ends after a number of failures instead of a timeout.
//! The policy's time counts only the delays, and those grow so that this number lasts for minutes.

use std::fmt::Display;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use onesum_client::{
    CacheFallback, CheckInOptions, ClientError, DEFAULT_RETRY_TIMEOUT, MAX_RETRY_AFTER,
    RequestError, RetryPolicy, UnconfirmedReply, add_jitter,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, RoundNumber};
use serde::{Deserialize, Serialize};

use crate::OnesumError;
use crate::error::Result;
use crate::operation::{ExtraRequest, Operation};

/// Earlier versions are still read, since the platform keeps its requests across an upgrade of the app.
const VERSION: u32 = 6;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// The pause doubles once each URL has failed, or this many: more URLs must not shorten a transfer's life.
const MAX_FAILURES_PER_PAUSE: u32 = 3;

/// Half of the default `max_failure_count`, and enough for [`MAX_PAUSE`].
const MAX_OVERLOAD_FAILURE_COUNT: u32 = 18;

/// About an hour at [`MAX_PAUSE`]. An outage can keep a round open and its aggregators overloaded.
const MAX_OVERLOAD_COUNT: u32 = 400;

/// What a send that broke off is taken to have lost in flight. It bounds the number of tiny advances.
const LOST_BYTES_PER_SEND: u64 = 64 << 10;

/// The caches get no retry after this many failures, after a timeout, or after one that took [`DEFAULT_RETRY_TIMEOUT`].
const MAX_CACHE_FAILURE_COUNT: u32 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cursor {
    version: u32,
    task_digest: Digest,
    pub(crate) operation: Operation,
    /// Where a new policy starts, modulo the number of URLs.
    url_index: u32,
    /// Versions before 4 have none, and a later process may have other URLs. See [`Self::reset_policies`].
    #[serde(default)]
    aggregators: Option<RetryPolicy>,
    #[serde(default)]
    caches: Option<RetryPolicy>,
    /// Set while cacheable requests go to the aggregators.
    #[serde(default)]
    fallback: Option<CacheFallback>,
    /// Whether the request with this id went to a cache.
    #[serde(default)]
    was_at_cache: bool,
    /// The sum of the delays since the policies began.
    #[serde(default)]
    time: Duration,
    /// Failures since the last progress.
    failure_count: u32,
    /// Those at the caches, since the last turn to them.
    #[serde(default)]
    cache_failure_count: u32,
    /// The longest prefix of the current body that is known to have been transferred.
    transferred_bytes: u64,
    /// Whether the current URL may hold part of the upload.
    pub(crate) is_at_prefix_holder: bool,
    /// Whether the request asks for the rest of a file.
    pub(crate) is_resumed_download: bool,
    /// Set while the request is not `operation`'s own.
    #[serde(default)]
    pub(crate) extra_request: Option<ExtraRequest>,
    /// Whether the current URL has been asked for its epochs since the last failure.
    #[serde(default)]
    pub(crate) has_fetched_epochs: bool,
    /// Whether it has given the task's specs since then.
    #[serde(default)]
    pub(crate) has_fetched_specs: bool,
    /// The schemas that the service has said it lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) unserved_schemas: Vec<Digest>,
    /// The name or the id that [`Operation::FindTask`] looks for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) task_name: Option<String>,
    /// The witnessed round whose outcome the current URL has confirmed since the last failure.
    #[serde(default)]
    pub(crate) confirmed_round: Option<RoundNumber>,
    /// The latest rollback since the last success. See [`RetryPolicy::shows_rollback`].
    #[serde(default)]
    pub(crate) rollback: Option<String>,
    /// Whether every earlier send of the upload was refused as `revoked`, so none can still be accepted.
    #[serde(default)]
    pub(crate) is_first_request: bool,
    /// The refusals as `overloaded`.
    #[serde(default)]
    pub(crate) overload_count: u32,
    /// The sends that got `unavailable` or stalled, and the calls of [`Self::leave_group`]. With `overload_count`, it gives [`ROUTE_HEADER`](onesum_client::ROUTE_HEADER).
    #[serde(default)]
    pub(crate) unavailable_count: u32,
    /// The upload's [`GROUP_HEADER`](onesum_client::GROUP_HEADER).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) group_number: Option<u64>,
    /// The most bytes that can have been sent since the longest prefix grew.
    #[serde(default)]
    pub(crate) spent_bytes: u64,
    /// The URL's index and the range of the latest send, until a reply shows what arrived of it.
    #[serde(default)]
    last_send: Option<(usize, Range<u64>)>,
    /// The route of that send.
    #[serde(default)]
    send_route: u32,
    /// Whether the request sends only the last byte, to learn whether the whole body would be refused.
    #[serde(default)]
    pub(crate) is_admission_probe: bool,
    /// Names this transfer's own partial download.
    #[serde(default)]
    pub(crate) download_id: Option<u32>,
    /// The earliest time at which the request can have been sent.
    #[serde(default)]
    pub(crate) start_time: Option<SystemTime>,
    /// Whether the transfer has tried to confirm the open round since its last success.
    #[serde(default)]
    pub(crate) has_tried_confirmation: bool,
    /// The latest round that has refused the reservation of this check-in.
    #[serde(default)]
    pub(crate) refused_round: Option<RoundNumber>,
    /// The requests for evidence about earlier attempts.
    #[serde(default, alias = "refused_outcome_request_count")]
    pub(crate) evidence_request_count: usize,
    /// The indexes of the enrolment URLs that have given a credential, a final refusal or an invalid reply.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    excluded_enrolment_indexes: Vec<usize>,
    /// The latest such reply that had status 403, or the credential of a retired key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    enrolment_refusal: Option<String>,
    /// The wait before the request.
    #[serde(skip)]
    pub(crate) delay: Duration,
    #[serde(skip)]
    limits: RetryLimits,
}

/// When a transfer gives up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RetryLimits {
    pub(crate) url_count: usize,
    pub(crate) cache_count: usize,
    pub(crate) max_failure_count: u32,
}

impl Cursor {
    pub(crate) fn new(
        task_digest: Digest,
        operation: Operation,
        url_index: u32,
        limits: RetryLimits,
    ) -> Self {
        let mut cursor = Self {
            version: VERSION,
            task_digest,
            operation,
            url_index,
            aggregators: None,
            caches: None,
            fallback: None,
            was_at_cache: false,
            time: Duration::ZERO,
            failure_count: 0,
            cache_failure_count: 0,
            transferred_bytes: 0,
            is_at_prefix_holder: false,
            is_resumed_download: false,
            extra_request: None,
            has_fetched_epochs: false,
            has_fetched_specs: false,
            unserved_schemas: Vec::new(),
            task_name: None,
            confirmed_round: None,
            rollback: None,
            is_first_request: false,
            overload_count: 0,
            unavailable_count: 0,
            send_route: 0,
            group_number: None,
            spent_bytes: 0,
            last_send: None,
            is_admission_probe: false,
            download_id: None,
            start_time: None,
            has_tried_confirmation: false,
            refused_round: None,
            evidence_request_count: 0,
            excluded_enrolment_indexes: Vec::new(),
            enrolment_refusal: None,
            delay: Duration::ZERO,
            limits,
        };
        cursor.reset_policies();
        cursor
    }

    pub(crate) fn from_request_id(
        request_id: &str,
        task_digest: Digest,
        limits: RetryLimits,
    ) -> Result<Self> {
        let mut cursor = serde_json::from_str::<Self>(request_id)
            .ok()
            .filter(|cursor| (1..=VERSION).contains(&cursor.version) && cursor.task_digest == task_digest)
            .ok_or_else(|| {
                OnesumError::InvalidArgument(
                    "requestId is not the id of a request of this task and release; resume the transfer".into(),
                )
            })?;
        cursor.limits = limits;
        let has_url_count = |policy: &Option<RetryPolicy>, url_count| {
            (policy.as_ref()).map_or(url_count == 0, |policy| policy.has_url_count(url_count))
        };
        if !has_url_count(&cursor.aggregators, limits.url_count)
            || !has_url_count(&cursor.caches, limits.cache_count)
        {
            (cursor.aggregators, cursor.caches) = (None, None);
            cursor.reset_policies();
        }
        Ok(cursor)
    }

    pub(crate) fn to_request_id(&self) -> String {
        let cursor = Self {
            version: VERSION,
            was_at_cache: self.find_cache_index().is_some(),
            start_time: Some(SystemTime::now() + self.delay),
            ..self.clone()
        };
        serde_json::to_string(&cursor).expect("every field has a JSON representation")
    }

    pub(crate) fn select_url<'a, T>(&self, urls: &'a [T], cache_urls: &'a [T]) -> &'a T {
        match self.find_cache_index() {
            Some(index) => &cache_urls[index],
            None => &urls[self.get_url_index()],
        }
    }

    /// Selects among `url_count` enrolment URLs, so that each failure moves on to another that is not excluded.
    pub(crate) fn select_enrolment_index(&self, url_count: usize) -> Option<usize> {
        let indexes = Vec::from_iter(
            (0..url_count).filter(|index| !self.excluded_enrolment_indexes.contains(index)),
        );
        let position = self.url_index as usize + self.failure_count as usize;
        Some(indexes[position.checked_rem(indexes.len())?])
    }

    /// Like [`Self::record_error`], for one of `url_count` enrolment URLs. A URL may be outdated or of another
    /// deployment, so a final error ends the transfer only once every URL has given one.
    pub(crate) fn record_enrolment_error(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
        url_count: usize,
    ) -> Result<()> {
        if error.is_retryable() {
            return self.record_failure(error, retry_after);
        }
        if matches!(&error, RequestError::Problem(problem) if problem.status == 403)
            || error == RequestError::RetiredIssuer
        {
            self.enrolment_refusal = Some(error.to_string());
        }
        self.exclude_enrolment_url(url_count);
        match self.select_enrolment_index(url_count) {
            Some(_) => Ok(()),
            None => Err((self.enrolment_refusal.take()).map_or_else(
                || ClientError::from(error).into(),
                OnesumError::InvalidCredential,
            )),
        }
    }

    /// Excludes the current one of `url_count` enrolment URLs.
    pub(crate) fn exclude_enrolment_url(&mut self, url_count: usize) {
        let url_index = self.select_enrolment_index(url_count);
        self.excluded_enrolment_indexes.extend(url_index);
    }

    /// Whether an enrolment has excluded some of its `url_count` URLs, but not all.
    pub(crate) fn can_continue_enrolment(&self, url_count: usize) -> bool {
        !self.excluded_enrolment_indexes.is_empty()
            && self.select_enrolment_index(url_count).is_some()
    }

    /// Returns a new cursor for `operation`, which keeps the excluded enrolment URLs.
    pub(crate) fn switch_operation(self, operation: Operation) -> Self {
        Self {
            excluded_enrolment_indexes: self.excluded_enrolment_indexes,
            enrolment_refusal: self.enrolment_refusal,
            ..Self::new(self.task_digest, operation, self.url_index, self.limits)
        }
    }

    /// Any other operation than a check-in has the defaults.
    pub(crate) fn get_check_in_options(&self) -> CheckInOptions {
        match self.operation {
            Operation::CheckIn {
                training_time,
                uplink_bytes_per_second,
            } => CheckInOptions {
                training_time,
                uplink_bytes_per_second,
            },
            _ => CheckInOptions::default(),
        }
    }

    /// The policy of the aggregators.
    pub(crate) fn get_policy(&mut self) -> &mut RetryPolicy {
        (self.aggregators.as_mut()).expect("both constructors create the policies")
    }

    /// Forgets the failures, and stays at the current URL.
    pub(crate) fn record_success(&mut self) {
        *self = Self {
            aggregators: self.aggregators.take(),
            caches: self.caches.take(),
            fallback: self.fallback,
            ..Self::new(
                self.task_digest,
                self.operation,
                self.url_index,
                self.limits,
            )
        };
        self.reset_policies();
    }

    /// Charges all of `range`, since the HTTP stack does not say how much it sent.
    pub(crate) fn record_send(&mut self, range: Range<u64>) {
        self.spent_bytes = (self.spent_bytes).saturating_add(range.end.saturating_sub(range.start));
        self.last_send = Some((self.get_url_index(), range));
        self.send_route = self.compute_route();
    }

    /// Returns the value of [`ROUTE_HEADER`](onesum_client::ROUTE_HEADER).
    pub(crate) fn compute_route(&self) -> u32 {
        self.overload_count.saturating_add(self.unavailable_count)
    }

    /// Records that the current URL holds `byte_count` bytes of the upload. A send that advanced its
    /// prefix is progress, although an aggregator has lost a longer one.
    pub(crate) fn record_upload_prefix(&mut self, byte_count: u64) {
        if let Some((url_index, range)) = self.last_send.take()
            && url_index == self.get_url_index()
        {
            if byte_count > range.start {
                let unsent_bytes = range.end.saturating_sub(byte_count + LOST_BYTES_PER_SEND);
                self.spent_bytes = self.spent_bytes.saturating_sub(unsent_bytes);
                self.get_policy().record_advancing_send();
                self.record_progress();
            } else if self.compute_route() == self.send_route {
                let is_grouped = self.group_number.is_some();
                let step = self.get_policy().count_stalled_send(byte_count, is_grouped);
                self.unavailable_count = self.unavailable_count.saturating_add(step.into());
            }
        }
        self.record_prefix(byte_count);
    }

    /// Like [`Self::record_upload_prefix`], after a request with only the last byte, which was not meant to arrive.
    pub(crate) fn record_probe_reply(&mut self, byte_count: u64) {
        self.last_send = None;
        self.record_prefix(byte_count);
    }

    /// Changes a grouped upload's route through a load balancer. An aggregator that seems healthy but takes no
    /// uploads would otherwise stop the whole task.
    pub(crate) fn leave_group(&mut self) {
        let step = self.group_number.is_some().into();
        self.unavailable_count = self.unavailable_count.saturating_add(step);
    }

    /// Forgets the failures if the prefix has grown, so that a slow link is never given up on.
    pub(crate) fn record_prefix(&mut self, byte_count: u64) {
        if byte_count > self.transferred_bytes {
            (self.transferred_bytes, self.spent_bytes, self.start_time) = (byte_count, 0, None);
            self.record_progress();
        }
    }

    /// Precedes [`Self::record_error`]. Only an open round refuses an upload as `overloaded`, so the
    /// transfer lasts until its close, unless the app has lowered `max_failure_count`.
    pub(crate) fn record_overloaded_upload(&mut self) {
        self.overload_count = self.overload_count.saturating_add(1);
        if self.overload_count <= MAX_OVERLOAD_COUNT {
            self.failure_count = self.failure_count.min(MAX_OVERLOAD_FAILURE_COUNT - 1);
        }
    }

    /// Chooses the next request after `error`. Fails if the transfer ends, as it does after a final
    /// refusal of the aggregators.
    pub(crate) fn record_error(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<()> {
        if error.to_unconfirmed_reply().is_some() {
            return match self.confirm_absence(&error)? {
                true => Err(ClientError::from(error).into()),
                false => Ok(()),
            };
        }
        // Only a missing reply leaves open that the device's own link is at fault.
        self.is_at_prefix_holder &= matches!(error, RequestError::Connection(_));
        let now = self.time;
        if self
            .get_current_policy()
            .record_failure(&error, retry_after, now)
        {
            self.schedule_retry(error, retry_after)
        } else if self.was_at_cache {
            self.set_fallback(Some(CacheFallback::WithRetries));
            Ok(())
        } else {
            Err(ClientError::from(error).into())
        }
    }

    /// Like [`Self::record_error`], for a failure that may not be the URL's fault.
    pub(crate) fn record_failure(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<()> {
        let now = self.time;
        self.get_current_policy()
            .delay_url(&error, retry_after, now);
        self.schedule_retry(error, retry_after)
    }

    /// Records an error that [may have cut a body off](RequestError::may_interrupt_body). It counts against the
    /// URL only if no send advances.
    pub(crate) fn record_interrupted_send(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<()> {
        if !self.get_policy().count_broken_send() {
            return self.record_error(error, retry_after);
        }
        self.count_failure(&error, retry_after)
    }

    /// Like [`Self::record_failure`], once the current URL has been sent the witness that it contradicts.
    pub(crate) fn record_rollback(&mut self, retry_after: Option<Duration>) -> Result<()> {
        let (error, now) = (
            RequestError::Connection("the aggregator is behind".into()),
            self.time,
        );
        let policy = self.get_current_policy();
        policy.delay_url(&error, retry_after, now);
        policy.record_rollback();
        self.schedule_retry(error, retry_after)
    }

    /// Records an [unconfirmed reply](RequestError::to_unconfirmed_reply), and returns whether it is final.
    /// Otherwise the next request goes to another aggregator.
    pub(crate) fn confirm_absence(&mut self, claim: &RequestError) -> Result<bool> {
        if self.was_at_cache {
            self.set_fallback(Some(CacheFallback::WithRetries));
            return Ok(false);
        }
        let now = self.time;
        let _may_continue = self.get_policy().record_failure(claim, None, now);
        self.confirm_reply(claim.to_unconfirmed_reply())
    }

    /// Like [`Self::confirm_absence`], for a valid reply that another aggregator may improve on.
    pub(crate) fn confirm_provisional_reply(&mut self) -> Result<bool> {
        let now = self.time;
        let policy = self.get_policy();
        policy.record_provisional_reply(now);
        policy.stop_retrying();
        self.confirm_reply(Some(UnconfirmedReply::Provisional))
    }

    /// Sends the rest of the transfer to another aggregator, without counting a failure.
    pub(crate) fn leave_url(&mut self) {
        self.fallback = Some(CacheFallback::WithRetries);
        self.rotate_url();
    }

    /// Whether the caches have failed this transfer, other than by passing on an outage of their origin.
    pub(crate) fn have_caches_failed(&self) -> bool {
        self.fallback == Some(CacheFallback::WithRetries)
    }

    /// Sends the whole transfer to the aggregators.
    pub(crate) fn skip_caches(&mut self) {
        self.set_fallback(Some(CacheFallback::WithRetries));
    }

    /// Gives each cache only one request.
    pub(crate) fn stop_cache_retries(&mut self) {
        self.caches.iter_mut().for_each(RetryPolicy::stop_retrying);
    }

    /// Returns the index of the aggregator that got the request with this id, unless a cache got it.
    pub(crate) fn find_aggregator_index(&self) -> Option<usize> {
        (!self.was_at_cache).then(|| self.get_url_index())
    }

    /// Moves to the next aggregator, whatever its failures.
    pub(crate) fn rotate_url(&mut self) {
        let url_index = (self.get_url_index() + 1) % self.limits.url_count;
        self.move_to_url(url_index);
    }

    /// The jitter does not grow with `retry_after`, which can be half of the round's remaining time.
    pub(crate) fn set_delay(&mut self, minimum: Duration, retry_after: Option<Duration>) {
        let requested = retry_after.unwrap_or_default().min(MAX_RETRY_AFTER);
        self.delay = requested.saturating_sub(minimum) + add_jitter(minimum);
        self.time = self.time.saturating_add(self.delay);
    }

    /// The policy's timeout, for a request that a server answers at once. A silent aggregator or cache
    /// would otherwise use up the margin of an upload.
    pub(crate) fn get_reply_timeout(&self) -> Option<Duration> {
        let is_prompt = matches!(
            (self.extra_request, self.operation),
            (None, Operation::FindRound | Operation::CheckIn { .. })
                | (
                    Some(
                        ExtraRequest::OpenRound { .. }
                            | ExtraRequest::RoundToConfirm
                            | ExtraRequest::Reservation(_)
                    ),
                    _
                )
        );
        let policy = match self.find_cache_index() {
            Some(_) => &self.caches,
            None => &self.aggregators,
        };
        (policy.as_ref().filter(|_| is_prompt)).map(RetryPolicy::get_reply_timeout)
    }

    /// Recognizes a failure after [`Self::get_reply_timeout`], so that the policy doubles that timeout.
    pub(crate) fn classify_failure(&self, reason: String) -> RequestError {
        match self.get_reply_timeout() {
            Some(timeout) if self.measure_request_age() >= timeout => {
                RequestError::Timeout(timeout)
            }
            _ => RequestError::Connection(reason),
        }
    }

    /// The time since the request can first have been sent.
    pub(crate) fn measure_request_age(&self) -> Duration {
        (self.start_time.and_then(|time| time.elapsed().ok())).unwrap_or_default()
    }

    /// The index of the current aggregator.
    pub(crate) fn get_url_index(&self) -> usize {
        self.aggregators.as_ref().map_or(0, RetryPolicy::url_index)
    }

    /// Returns the cache that gets the next request, if one does.
    fn find_cache_index(&self) -> Option<usize> {
        let is_cacheable = match self.extra_request {
            Some(request) => matches!(request, ExtraRequest::AttemptMembers(..)),
            None => self.operation.is_cacheable(),
        };
        let caches = (self.caches.as_ref()).filter(|_| is_cacheable && self.fallback.is_none());
        caches.map(RetryPolicy::url_index)
    }

    /// Returns the policy of the URL that got the last request.
    fn get_current_policy(&mut self) -> &mut RetryPolicy {
        match (self.was_at_cache, &self.caches) {
            (true, Some(_)) => self.caches.as_mut().expect("it was matched"),
            _ => self.get_policy(),
        }
    }

    /// Starts both policies afresh, at their current URLs.
    fn reset_policies(&mut self) {
        let create_policy = |earlier: &Option<RetryPolicy>, url_count, timeout| {
            let url_index =
                (earlier.as_ref()).map_or(self.url_index as usize, RetryPolicy::url_index);
            (url_count > 0)
                .then(|| RetryPolicy::new(url_count, url_index, timeout, DEFAULT_RETRY_TIMEOUT))
        };
        let timeout = match self.fallback {
            Some(CacheFallback::Once) => Duration::ZERO,
            _ => Duration::MAX,
        };
        self.aggregators = create_policy(&self.aggregators, self.limits.url_count, timeout);
        self.caches = create_policy(&self.caches, self.limits.cache_count, Duration::MAX)
            .map(|policy| policy.with_caches(true));
        (self.time, self.cache_failure_count, self.was_at_cache) = (Duration::ZERO, 0, false);
    }

    fn set_fallback(&mut self, fallback: Option<CacheFallback>) {
        self.fallback = fallback;
        self.reset_policies();
    }

    fn record_progress(&mut self) {
        (self.failure_count, self.cache_failure_count) = (0, 0);
        self.get_current_policy().record_longer_prefix();
    }

    fn move_to_url(&mut self, url_index: usize) {
        self.get_policy().select_url(url_index);
        (
            self.has_fetched_epochs,
            self.has_fetched_specs,
            self.confirmed_round,
        ) = (false, false, None);
    }

    fn confirm_reply(&mut self, reply: Option<UnconfirmedReply>) -> Result<bool> {
        self.is_at_prefix_holder = false;
        let now = self.time;
        match (
            self.get_policy().plan_request(now, |_| false),
            self.get_policy().find_leading_reply(),
        ) {
            (Some((url_index, _)), _) => self.move_to_url(url_index),
            (None, Some((url_index, leading))) if Some(leading) != reply => {
                self.count_failure(&"the aggregators contradict each other", None)?;
                self.move_to_url(url_index);
            }
            (None, _) => return Ok(true),
        }
        Ok(false)
    }

    /// Follows the policy's record of `error`.
    fn schedule_retry(&mut self, error: RequestError, retry_after: Option<Duration>) -> Result<()> {
        let now = self.time;
        if self.was_at_cache {
            self.cache_failure_count = self.cache_failure_count.saturating_add(1);
            if self.cache_failure_count >= MAX_CACHE_FAILURE_COUNT
                || self.measure_request_age() >= DEFAULT_RETRY_TIMEOUT
                || matches!(error, RequestError::Timeout(_))
            {
                self.get_current_policy().stop_retrying();
            }
            let policy = self.get_current_policy();
            let (failed_index, plan) = (policy.url_index(), policy.plan_request(now, |_| false));
            let fallback = CacheFallback::from_code(error.code());
            match plan {
                Some((url_index, _)) => policy.select_url(url_index),
                None => self.set_fallback(Some(fallback)),
            }
            let retry_after = match plan {
                None if fallback == CacheFallback::WithRetries => None,
                _ => select_retry_after(&error, retry_after, failed_index, plan, now),
            };
            return self.count_failure(&error, retry_after);
        }
        self.is_at_prefix_holder =
            self.is_at_prefix_holder && self.get_policy().count_broken_send();
        let (is_pinned, url_index) = (self.is_at_prefix_holder, self.get_url_index());
        let policy = self.get_policy();
        if is_pinned {
            policy.pin_url(url_index);
        }
        // Only the reply that leads can end the transfer, so its URL is asked again.
        let plan = policy.plan_request(now, |_| false);
        let next_index =
            (plan.map(|(url_index, _)| url_index)).or_else(|| Some(policy.find_leading_reply()?.0));
        let has_usable_url = policy.list_usable_urls().next().is_some();
        match next_index {
            Some(url_index) => self.move_to_url(url_index),
            // The outage goes on, so the caches get the next requests.
            None if has_usable_url => self.set_fallback(None),
            None => return Err(self.explain_failure(ClientError::Reply(error).into())),
        }
        let retry_after = select_retry_after(&error, retry_after, url_index, plan, now);
        self.count_failure(&error, retry_after)
    }

    /// Sets the delay, or fails at `max_failure_count`.
    fn count_failure(&mut self, reason: &dyn Display, retry_after: Option<Duration>) -> Result<()> {
        let exponent =
            self.failure_count / (self.limits.url_count as u32).min(MAX_FAILURES_PER_PAUSE);
        let pause = FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(exponent));
        self.failure_count = self.failure_count.saturating_add(1);
        if self.failure_count >= self.limits.max_failure_count {
            return Err(self.explain_failure(OnesumError::Unavailable(format!(
                "{} requests failed without progress; the last: {reason}",
                self.failure_count
            ))));
        }
        self.set_delay(pause.min(MAX_PAUSE), retry_after);
        Ok(())
    }

    fn explain_failure(&self, last_error: OnesumError) -> OnesumError {
        let is_shown = self.aggregators.iter().any(RetryPolicy::shows_rollback);
        (self.rollback.as_ref().filter(|_| is_shown)).map_or(last_error, |reason| {
            OnesumError::Rollback(format!(
                "the service is behind what this device has seen, so it gets no upload: {reason}"
            ))
        })
    }
}

/// Returns the wait that the URL in `plan` has asked for. The `retry_after` of the URL at `failed_index` applies to
/// another only after `overloaded`, since the aggregators share their replicas and stores.
fn select_retry_after(
    error: &RequestError,
    retry_after: Option<Duration>,
    failed_index: usize,
    plan: Option<(usize, Duration)>,
    now: Duration,
) -> Option<Duration> {
    match plan {
        Some((url_index, ready_at))
            if url_index != failed_index && error.code() != Some(ErrorCode::Overloaded) =>
        {
            retry_after.map(|retry_after| retry_after.min(ready_at.saturating_sub(now)))
        }
        _ => retry_after,
    }
}
