//! A transfer's position, and the choice of the next URL and delay after a failure.
//!
//! The cursor is the request's id, so it survives the process without a write to disk. Nothing that
//! correctness needs is in it: losing it costs one lookup.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use onesum_client::{AbsenceClaim, ClientError, RequestError};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, ModelDigest, RoundNumber};
use serde::{Deserialize, Serialize};

use crate::OnesumError;
use crate::download::ResultFile;
use crate::epochs::ExtraRequest;
use crate::error::Result;

/// Earlier versions are still read, since the platform keeps its requests across an upgrade of the app.
const VERSION: u32 = 4;

const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

/// The backoff doubles once each URL has failed, or this many: more URLs must not shorten a transfer's life.
const MAX_FAILURES_PER_BACKOFF: u32 = 3;

/// Half of the default `max_failure_count`, and enough for [`MAX_BACKOFF`].
const MAX_OVERLOAD_FAILURE_COUNT: u32 = 18;

/// About an hour at [`MAX_BACKOFF`]. An outage can keep a round open and its aggregators overloaded.
const MAX_OVERLOAD_COUNT: u32 = 400;

/// What a send that broke off is taken to have lost in flight. It bounds the number of tiny advances.
const LOST_BYTES_PER_SEND: u64 = 64 << 10;

/// An aggregator that may hold part of an upload is left only after this many failures.
const FAILURES_PER_PREFIX_HOLDER: u32 = 3;

/// A transfer turns to the aggregators after this many failures for each cache.
const FAILURES_PER_CACHE: u32 = 4;

/// A slow failure of a cache counts once for each such interval, so one timeout of 30 s is its last.
const CACHE_FAILURE_SECONDS: u64 = 7;

/// After caches have passed on this many errors, each aggregator is asked once: the origin may be one unready
/// node. In a total outage, most requests still go to the caches.
const MAX_ORIGIN_FAILURE_COUNT: u32 = 8;

/// A minority's absence claim is believed once a URL has made it this often, while the others kept failing.
const MAX_ABSENCE_CLAIM_COUNT: usize = 7;

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    FindRound,
    CheckIn {
        training_time: Duration,
        uplink_bytes_per_second: u64,
    },
    Model {
        round: RoundNumber,
        digest: ModelDigest,
    },
    Upload {
        round: RoundNumber,
        is_lookup: bool,
    },
    Download {
        round: RoundNumber,
        file: ResultFile,
        needs_members: bool,
    },
}

impl Operation {
    /// Whether the request is the same for every device.
    fn is_cacheable(self) -> bool {
        match self {
            Self::CheckIn { .. } | Self::Model { .. } => true,
            Self::Download { file, .. } => file != ResultFile::Proof,
            Self::FindRound | Self::Upload { .. } => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cursor {
    version: u32,
    task_digest: Digest,
    pub(crate) operation: Operation,
    /// Reduced modulo the number of URLs at each use, since a later process may have fewer.
    url_index: u32,
    /// Like `url_index`, for the download URLs.
    #[serde(default)]
    cache_index: u32,
    /// The failures of caches. An aggregator's error that a cache passed on is not one.
    #[serde(default)]
    cache_failure_count: u32,
    /// Failures since the last progress.
    failure_count: u32,
    /// The errors that caches passed on, and then those of the aggregators that were asked instead.
    #[serde(default)]
    origin_failure_count: u32,
    /// The URLs whose latest failure was an invalid reply.
    #[serde(default)]
    invalid_url_indexes: BTreeSet<u32>,
    /// Only version 1 has it.
    #[serde(default, rename = "invalid_reply_count", skip_serializing)]
    _invalid_reply_count: u32,
    /// The longest prefix of the current body that is known to have been transferred.
    transferred_bytes: u64,
    /// Whether the current URL may hold part of the upload.
    pub(crate) is_at_prefix_holder: bool,
    /// Whether the request asks for the rest of a file.
    pub(crate) is_resumed_download: bool,
    /// Set while the request is not `operation`'s own.
    #[serde(default)]
    pub(crate) extra_request: Option<ExtraRequest>,
    /// Whether the current URL has given its epochs since the last failure.
    #[serde(default)]
    pub(crate) has_fetched_epochs: bool,
    /// The witnessed round whose outcome the current URL has confirmed since the last failure.
    #[serde(default)]
    pub(crate) confirmed_round: Option<RoundNumber>,
    /// The latest rollback since the last success. It explains any later failure too: a witness halts
    /// a reverted service.
    #[serde(default)]
    pub(crate) rollback: Option<String>,
    /// The URLs that have confirmed the witness.
    #[serde(default)]
    witnessed_url_indexes: Vec<u32>,
    /// The URL and the kind of each absence claim since the last success.
    #[serde(default)]
    absence_claims: Vec<(u32, AbsenceClaim)>,
    /// The URLs that were left although they answered.
    #[serde(default)]
    skipped_url_count: u32,
    /// Whether no earlier request of the upload exists, so none can still be accepted.
    #[serde(default)]
    pub(crate) is_first_request: bool,
    /// The value of [`ROUTE_HEADER`](onesum_client::ROUTE_HEADER).
    #[serde(default)]
    pub(crate) overload_count: u32,
    /// The most bytes that can have been sent since the longest prefix grew.
    #[serde(default)]
    pub(crate) spent_bytes: u64,
    /// The URL's index and the range of the latest send, until a reply shows what arrived of it.
    #[serde(default)]
    last_send: Option<(u32, Range<u64>)>,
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
    /// The requests for evidence about earlier attempts.
    #[serde(default, alias = "refused_outcome_request_count")]
    pub(crate) evidence_request_count: usize,
    /// The wait before the request.
    #[serde(skip)]
    pub(crate) delay: Duration,
}

/// When a transfer gives up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryLimits {
    pub(crate) url_count: u32,
    pub(crate) cache_count: u32,
    pub(crate) max_failure_count: u32,
}

impl Cursor {
    pub(crate) fn new(task_digest: Digest, operation: Operation, url_index: u32) -> Self {
        Self {
            version: VERSION,
            task_digest,
            operation,
            url_index,
            cache_index: url_index,
            cache_failure_count: 0,
            failure_count: 0,
            origin_failure_count: 0,
            invalid_url_indexes: BTreeSet::new(),
            _invalid_reply_count: 0,
            transferred_bytes: 0,
            is_at_prefix_holder: false,
            is_resumed_download: false,
            extra_request: None,
            has_fetched_epochs: false,
            confirmed_round: None,
            rollback: None,
            witnessed_url_indexes: Vec::new(),
            absence_claims: Vec::new(),
            skipped_url_count: 0,
            is_first_request: false,
            overload_count: 0,
            spent_bytes: 0,
            last_send: None,
            is_admission_probe: false,
            download_id: None,
            start_time: None,
            has_tried_confirmation: false,
            evidence_request_count: 0,
            delay: Duration::ZERO,
        }
    }

    pub(crate) fn from_request_id(request_id: &str, task_digest: Digest) -> Result<Self> {
        serde_json::from_str::<Self>(request_id)
            .ok()
            .filter(|cursor| (1..=VERSION).contains(&cursor.version) && cursor.task_digest == task_digest)
            .ok_or_else(|| {
                OnesumError::InvalidArgument(
                    "requestId is not the id of a request of this task and release; resume the transfer".into(),
                )
            })
    }

    pub(crate) fn to_request_id(&self) -> String {
        let cursor = Self {
            version: VERSION,
            start_time: Some(SystemTime::now() + self.delay),
            ..self.clone()
        };
        serde_json::to_string(&cursor).expect("every field has a JSON representation")
    }

    pub(crate) fn select_url<'a, T>(
        &self,
        urls: &'a [T],
        cache_urls: &'a [T],
        limits: RetryLimits,
    ) -> &'a T {
        match self.is_at_cache(limits) {
            true => &cache_urls[self.cache_index as usize % cache_urls.len()],
            false => &urls[self.url_index as usize % urls.len()],
        }
    }

    fn is_at_cache(&self, limits: RetryLimits) -> bool {
        let is_cacheable = match self.extra_request {
            Some(request) => matches!(request, ExtraRequest::AttemptMembers(..)),
            None => self.operation.is_cacheable(),
        };
        is_cacheable
            && self.cache_failure_count / FAILURES_PER_CACHE < limits.cache_count
            && self.origin_failure_count < MAX_ORIGIN_FAILURE_COUNT
    }

    pub(crate) fn has_delivered_witness(&self, limits: RetryLimits) -> bool {
        (self.witnessed_url_indexes).contains(&(self.url_index % limits.url_count))
    }

    pub(crate) fn record_witness_delivery(&mut self, limits: RetryLimits) {
        (self.witnessed_url_indexes).push(self.url_index % limits.url_count);
    }

    /// Forgets the failures, and stays at the current URL.
    pub(crate) fn record_success(&mut self) {
        *self = Self {
            origin_failure_count: match self.origin_failure_count {
                0..MAX_ORIGIN_FAILURE_COUNT => 0,
                _ => MAX_ORIGIN_FAILURE_COUNT,
            },
            cache_index: self.cache_index,
            cache_failure_count: self.cache_failure_count,
            ..Self::new(self.task_digest, self.operation, self.url_index)
        };
    }

    /// Charges all of `range`, since the HTTP stack does not say how much it sent.
    pub(crate) fn record_send(&mut self, range: Range<u64>, limits: RetryLimits) {
        self.spent_bytes = (self.spent_bytes).saturating_add(range.end.saturating_sub(range.start));
        self.last_send = Some((self.url_index % limits.url_count, range));
    }

    /// Records that the current URL holds `byte_count` bytes of the upload. A send that advanced its
    /// prefix is progress, although an aggregator has lost a longer one.
    pub(crate) fn record_upload_prefix(&mut self, byte_count: u64, limits: RetryLimits) {
        if let Some((url_index, range)) = self.last_send.take()
            && url_index == self.url_index % limits.url_count
            && byte_count > range.start
        {
            let unsent_bytes = range.end.saturating_sub(byte_count + LOST_BYTES_PER_SEND);
            self.spent_bytes = self.spent_bytes.saturating_sub(unsent_bytes);
            self.failure_count = 0;
        }
        self.record_prefix(byte_count);
    }

    /// Forgets the failures if the prefix has grown, so that a slow link is never given up on.
    pub(crate) fn record_prefix(&mut self, byte_count: u64) {
        if byte_count > self.transferred_bytes {
            (self.transferred_bytes, self.failure_count, self.spent_bytes) = (byte_count, 0, 0);
        }
    }

    /// Precedes [`Self::record_failure`]. Only an open round refuses an upload as `overloaded`, so the
    /// transfer lasts until its close, unless the app has lowered `max_failure_count`.
    pub(crate) fn record_overloaded_upload(&mut self) {
        self.overload_count = self.overload_count.saturating_add(1);
        if self.overload_count <= MAX_OVERLOAD_COUNT {
            self.failure_count = self.failure_count.min(MAX_OVERLOAD_FAILURE_COUNT - 1);
        }
    }

    /// Counts an error, unless it is a final refusal of the aggregators, which ends the transfer.
    pub(crate) fn record_error(
        &mut self,
        error: RequestError,
        retry_after: Option<Duration>,
        limits: RetryLimits,
    ) -> Result<()> {
        let is_unconfirmed = match error.to_absence_claim() {
            Some(claim) => !self.confirm_absence(claim, limits),
            None => {
                let is_refusal = !error.is_retryable()
                    && !matches!(error.code(), None | Some(ErrorCode::NotFound));
                let is_stale = matches!(error, RequestError::StaleReply(_));
                (is_refusal || is_stale) && self.leave_caches(limits)
            }
        };
        if is_unconfirmed {
            return Ok(());
        }
        let error = match ClientError::from(error) {
            ClientError::Reply(error) => error,
            refusal => return Err(refusal.into()),
        };
        // Only a missing reply leaves open that the device's own link is at fault.
        self.is_at_prefix_holder &= matches!(error, RequestError::Connection(_));
        let is_at_cache = self.is_at_cache(limits);
        if is_at_cache && matches!(error.code(), None | Some(ErrorCode::NotFound)) {
            self.cache_index = self.cache_index % limits.cache_count + 1;
            self.cache_failure_count =
                (self.cache_failure_count).saturating_add(self.weigh_cache_failure());
            return self.schedule_retry(&error.to_string(), retry_after, limits);
        }
        if is_at_cache || self.origin_failure_count >= MAX_ORIGIN_FAILURE_COUNT {
            self.origin_failure_count = self.origin_failure_count.saturating_add(1)
                % (MAX_ORIGIN_FAILURE_COUNT + limits.url_count);
        }
        if error.is_retryable() {
            return self.record_failure(&error.to_string(), retry_after, limits);
        }
        (self.invalid_url_indexes).insert(self.url_index % limits.url_count);
        if (0..limits.url_count).all(|index| self.invalid_url_indexes.contains(&index)) {
            return Err(self.explain_failure(ClientError::Reply(error).into()));
        }
        self.schedule_retry(&error.to_string(), retry_after, limits)
    }

    /// A download that has advanced was not silent, however long it took.
    fn weigh_cache_failure(&self) -> u32 {
        if self.transferred_bytes > 0 && self.failure_count == 0 {
            return 1;
        }
        let duration = (self.start_time.and_then(|time| time.elapsed().ok())).unwrap_or_default();
        (duration.as_secs() / CACHE_FAILURE_SECONDS).clamp(1, FAILURES_PER_CACHE.into()) as u32
    }

    /// Records an [absence claim](RequestError::is_absence_claim), and returns whether it is final.
    /// Otherwise the next request goes to another aggregator.
    pub(crate) fn confirm_absence(&mut self, claim: AbsenceClaim, limits: RetryLimits) -> bool {
        if self.leave_caches(limits) {
            return false;
        }
        let (url_index, url_count) = (self.url_index % limits.url_count, limits.url_count as usize);
        self.absence_claims.push((url_index, claim));
        self.is_at_prefix_holder = false;
        self.invalid_url_indexes.remove(&url_index);
        self.rotate_url(limits);
        let latest_claims: BTreeMap<_, _> = self.absence_claims.iter().copied().collect();
        let leading = AbsenceClaim::find_most_frequent(latest_claims.values().copied());
        let Some((claimant_count, _)) = leading.filter(|&(_, kind)| kind == claim) else {
            return false;
        };
        let claim_count = (self.absence_claims.iter())
            .filter(|(index, _)| *index == url_index)
            .count();
        // The URLs take turns, so all were asked between two claims of one.
        latest_claims.len() >= url_count
            || (2 * claimant_count > url_count && claim_count > 1)
            || claim_count >= MAX_ABSENCE_CLAIM_COUNT
    }

    /// Sends the rest of the transfer to the next aggregator, without counting a failure.
    pub(crate) fn leave_url(&mut self, limits: RetryLimits) {
        (self.confirmed_round, self.cache_failure_count) = (None, u32::MAX);
        self.rotate_url(limits);
    }

    /// Moves to the next URL, and returns whether it has yet to be skipped.
    pub(crate) fn skip_url(&mut self, limits: RetryLimits) -> bool {
        self.rotate_url(limits);
        self.skipped_url_count = self.skipped_url_count.saturating_add(1);
        self.skipped_url_count < limits.url_count
    }

    /// Sends the rest of the transfer to the aggregators. Returns whether it was at a cache.
    fn leave_caches(&mut self, limits: RetryLimits) -> bool {
        let was_at_cache = self.is_at_cache(limits);
        if was_at_cache {
            self.cache_failure_count = u32::MAX;
        }
        was_at_cache
    }

    /// Counts a failure, and chooses the next request's URL and delay.
    pub(crate) fn record_failure(
        &mut self,
        reason: &str,
        retry_after: Option<Duration>,
        limits: RetryLimits,
    ) -> Result<()> {
        (self.invalid_url_indexes).remove(&(self.url_index % limits.url_count));
        self.schedule_retry(reason, retry_after, limits)
    }

    fn schedule_retry(
        &mut self,
        reason: &str,
        retry_after: Option<Duration>,
        limits: RetryLimits,
    ) -> Result<()> {
        let exponent = self.failure_count / limits.url_count.min(MAX_FAILURES_PER_BACKOFF);
        let backoff = FIRST_BACKOFF
            .saturating_mul(2_u32.saturating_pow(exponent))
            .min(MAX_BACKOFF);
        self.failure_count = self.failure_count.saturating_add(1);
        if self.failure_count >= limits.max_failure_count {
            return Err(self.explain_failure(OnesumError::Unavailable(format!(
                "{} requests failed without progress; the last: {reason}",
                self.failure_count
            ))));
        }
        self.has_fetched_epochs = false;
        self.confirmed_round = None;
        self.is_at_prefix_holder &= !self
            .failure_count
            .is_multiple_of(FAILURES_PER_PREFIX_HOLDER);
        if !self.is_at_prefix_holder {
            self.rotate_url(limits);
        }
        self.set_delay(backoff, retry_after);
        Ok(())
    }

    fn explain_failure(&self, last_error: OnesumError) -> OnesumError {
        self.rollback.as_ref().map_or(last_error, |reason| {
            OnesumError::Rollback(format!(
                "the service is behind what this device has seen, so it gets no upload: {reason}"
            ))
        })
    }

    pub(crate) fn rotate_url(&mut self, limits: RetryLimits) {
        self.url_index = self.url_index % limits.url_count + 1;
    }

    /// Jitter only adds, so that `Retry-After` is honoured and a cohort does not return at once. It does not
    /// grow with that header, which can be half of the round's remaining time.
    pub(crate) fn set_delay(&mut self, minimum: Duration, retry_after: Option<Duration>) {
        let requested = retry_after.unwrap_or_default().min(MAX_RETRY_AFTER);
        self.delay = requested.max(minimum) + minimum.mul_f64(rand::random());
    }
}
